//! A keyed table whose rows expire, or whose history is kept.
//!
//! Beside its rows it has their keys in the order of their expiry. In each epoch the rows that are due go first, and then the
//! writes apply. A row that is written past its time goes again at once. A stopped table with a history goes by the time of
//! its next batch, which may renew a row.
//!
//! Its first output has its changes. Its second has all the rows that it had when it began to keep a history.

use std::collections::{BTreeMap, BTreeSet};

use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use freshet_operators::{Context, Deadlines, Emit, Errors, Evaluator, Operator, Outbox, OverBudget, Record, Wake};
use freshet_plan::{Expr, Placement, Table, Type, Value};
use freshet_protocol::step::Fuel;
use freshet_protocol::{TableId, Vnode};
use freshet_rows::{Batch, Changes, Codec, vnode_of};
use freshet_scalar::Error;
use freshet_state::{Key, Tables};

use crate::bag::Placer;
use crate::keyed::KeyedTable;

/// The slots of its tables. The map of options is in the shared vnode, and has those that the state is made for.
const ROWS: u8 = 0;
const OPTIONS: u8 = 1;
const DEADLINES: u8 = 1;

/// The chores of a vnode, which come before its writes. They are deferred as a record of one byte, which no write is.
const EXPIRE: u8 = 1;
const REINDEX: u8 = 2;
const BEGIN_HISTORY: u8 = 4;

pub struct ExpiringTable {
    id: TableId,
    table: KeyedTable,
    codec: Codec,
    expiry: Expiry,
    /// The chore that each option brings when it changes, with its encoded value. That is empty if it has never been set.
    options: [(u8, Vec<u8>); 2],
    follows_time: bool,
}

struct Expiry {
    time: Evaluator,
    placer: Placer,
    deadlines: Deadlines,
}

impl Expiry {
    /// Follows some changes of the rows. Returns the vnodes in which that has made any due.
    fn follow(&mut self, context: &Context, changes: &Batch, errors: &mut dyn Errors) -> BTreeSet<Vnode> {
        let (times, keys) = (self.time.evaluate(changes, None, errors), self.placer.keys(changes));
        let (mut index, mut due) = (self.deadlines.open(context.tables), BTreeSet::new());
        let times = times.columns[0].as_primitive::<TimestampMicrosecondType>();
        let entries = times.iter().zip(keys.iter()).zip(changes.counts.iter().copied());
        let mut entries = entries.filter_map(|((time, key), count)| Some(((time?, key), count))).peekable();
        while let Some((entry @ (time, key), count)) = entries.next() {
            // Most updates leave the time as it is.
            if entries.next_if_eq(&(entry, -count)).is_none() {
                self.deadlines.add(&mut index, vnode_of(key), entry, count);
                due.extend((time < context.time.0).then(|| vnode_of(key)));
            }
        }
        due
    }

    /// Removes a vnode's rows that are past their time.
    fn remove_due(&self, context: &Context, vnode: Vnode, removed: &mut Changes) {
        let keys = self.deadlines.take(&mut self.deadlines.open(context.tables), vnode, context.time.0);
        let keys_at_once = context.tables.map(ROWS).prefetch_keys();
        for keys in Vec::from_iter(keys.iter().map(|(key, _)| Key::new(vnode, key))).chunks(keys_at_once) {
            let mut rows = context.tables.map(ROWS);
            rows.prefetch(keys);
            for &key in keys {
                removed.push(rows.get(key).expect("each deadline is that of a row"), -1);
                rows.remove(key);
            }
        }
    }
}

/// It is empty if the table has never had one.
pub fn encoded_expiry(table: &Table) -> Vec<u8> {
    let encode = |time| postcard::to_extend(time, Vec::new()).expect("plans are plain data");
    table.expiry.as_ref().map(|expiry| encode(&expiry.time)).unwrap_or_default()
}

impl ExpiringTable {
    pub fn new(id: TableId, table: &Table, types: &[Type], key: &[usize]) -> Self {
        let never = Expr::literal(Value::Null, Type::TimestampTz);
        let time = table.expiry.as_ref().map(|expiry| &expiry.time);
        Self {
            id,
            table: KeyedTable::new(types, key, freshet_rows::VersionColumn::of(table)),
            codec: Codec::rows(types),
            expiry: Expiry {
                time: Evaluator::new([time.unwrap_or(&never)]),
                placer: Placer::new(types, Some(key), Placement::BY_HASH),
                deadlines: Deadlines::new(DEADLINES, 0),
            },
            options: [(REINDEX, encoded_expiry(table)), (BEGIN_HISTORY, Vec::from_iter(table.history.map(|_| 1)))],
            follows_time: time.is_some_and(|time| *time != never),
        }
    }

    /// Records the options, and returns the chores of those that have changed.
    fn adopt_options(&self, tables: Tables) -> u8 {
        let (mut stored, mut chores) = (tables.map(OPTIONS), 0);
        for (chore, value) in &self.options {
            let key = Key::new(Vnode::SHARED, std::slice::from_ref(chore));
            if stored.get(key).unwrap_or_default() != value {
                stored.put(key, value);
                chores |= chore;
            }
        }
        chores
    }

    /// Does the chores that go over all of a vnode's rows.
    fn revisit(&mut self, context: &Context, vnode: Vnode, chores: u8, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut rows = Changes::default();
        context.tables.map(ROWS).for_each(vnode, |_, row| rows.push(row, 1));
        if chores & REINDEX != 0 {
            self.expiry.deadlines.take(&mut self.expiry.deadlines.open(context.tables), vnode, i64::MAX);
        }
        for rows in rows.batches(&self.codec) {
            if chores & REINDEX != 0 {
                self.expiry.follow(context, &rows, out);
            }
            if chores & BEGIN_HISTORY != 0 {
                out.emit(1, rows)?;
            }
        }
        Ok(())
    }

    /// Does as many vnodes' chores as there is fuel for, and returns the vnodes whose chores it has deferred.
    fn do_chores(
        &mut self,
        context: &Context,
        deferred: &[Record],
        out: &mut dyn Emit,
    ) -> Result<BTreeSet<Vnode>, OverBudget> {
        let due = self.expiry.deadlines.due(&self.expiry.deadlines.open(context.tables), context.epoch, context.time.0);
        let mut by_vnode = BTreeMap::from_iter(due.into_iter().map(|vnode| (vnode, EXPIRE)));
        let mut add = |vnode, chores| *by_vnode.entry(vnode).or_default() |= chores;
        deferred.iter().for_each(|record| add(record.vnode, record.bytes[0]));
        if let chores @ 1.. = self.adopt_options(context.tables) {
            context.tables.map(ROWS).vnodes().into_iter().for_each(|vnode| add(vnode, chores));
        }

        let (mut fuel, mut removed) = (out.fuel(), Changes::default());
        while !fuel.is_empty()
            && let Some((vnode, chores)) = by_vnode.pop_first()
        {
            if chores != EXPIRE {
                fuel.burn(0, context.tables.map(ROWS).size(vnode));
                self.revisit(context, vnode, chores, out)?;
            }
            let before = removed.as_bytes().len();
            self.expiry.remove_due(context, vnode, &mut removed);
            fuel.burn(0, (removed.as_bytes().len() - before) as u64);
        }
        removed.batches(&self.codec).try_for_each(|rows| out.emit(0, rows))?;
        by_vnode.iter().for_each(|(vnode, chores)| out.defer(*vnode, &[&[*chores]]));
        Ok(by_vnode.into_keys().collect())
    }
}

impl Operator for ExpiringTable {
    fn push(&mut self, input: usize, writes: &Batch, outbox: &mut Outbox) {
        self.table.push(input, writes, outbox);
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let context = &Context { time: context.held(self.id).map_or(context.time, |held| held.sealed), ..*context };
        let (chores, mut writes): (Vec<Record>, Vec<Record>) = records.iter().partition(|it| it.bytes.len() == 1);
        let waiting = self.do_chores(context, &chores, out)?;
        for write in writes.extract_if(.., |write| waiting.contains(&write.vnode)) {
            out.defer(write.vnode, &[write.bytes]);
        }
        let mut followed = Followed { expiry: &mut self.expiry, context, out, due: BTreeSet::new() };
        self.table.receive(context, &mut writes, &mut followed)?;
        let mut removed = Changes::default();
        followed.due.into_iter().for_each(|vnode| self.expiry.remove_due(context, vnode, &mut removed));
        removed.batches(&self.codec).try_for_each(|rows| out.emit(0, rows))
    }

    fn wake(&self) -> Wake {
        if self.follows_time { Wake::EveryEpoch } else { Wake::OnInput }
    }
}

/// Passes the table's changes on, and has the deadlines follow them.
struct Followed<'a> {
    expiry: &'a mut Expiry,
    context: &'a Context<'a>,
    out: &'a mut dyn Emit,
    due: BTreeSet<Vnode>,
}

impl Errors for Followed<'_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        self.out.error(output, error, count);
    }
}

impl Emit for Followed<'_> {
    fn emit(&mut self, output: u32, changes: Batch) -> Result<(), OverBudget> {
        self.due.append(&mut self.expiry.follow(self.context, &changes, self.out));
        self.out.emit(output, changes)
    }

    fn fuel(&self) -> Fuel {
        self.out.fuel()
    }

    fn defer(&mut self, vnode: Vnode, parts: &[&[u8]]) {
        self.out.defer(vnode, parts);
    }
}
