//! The first rows of each partition.
//!
//! Rows are kept in their [`Layout`]'s order, so that "first" is a comparison of bytes. How many are kept depends on
//! the input: all if it retracts, since any may move up; else only as many as are wanted; and if that is one, as in
//! "the latest row of each key", it is the value of a map.

mod shrink;

use freshet_plan::TopN;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{Batch, Changes, key_hash, vnode_of};
use freshet_state::{Index, Key, Map, PREFETCH_KEYS, Rows, Update};

use crate::change::{self, Change, Pending};
use crate::layout::Layout;
use crate::{Context, Emit, Input, Operator, Outbox, OverBudget, Record};

/// Into how many parts a shortlist cuts a partition. More would spread it more evenly, and pass more rows on.
const LANES: usize = 64;

pub struct Top {
    layout: Layout,
    offset: i64,
    /// The offset plus the limit.
    end: Option<i64>,
    append_only: bool,
    in_lanes: bool,
}

impl Top {
    pub fn new(top: &TopN, input: &Input) -> Self {
        let clamp = |rows: u64| rows.min(i64::MAX as u64 / 4) as i64;
        Self {
            layout: Layout::new(&input.types, &top.partition, &top.order),
            offset: clamp(top.offset),
            end: top.limit.map(|limit| clamp(top.offset) + clamp(limit)),
            append_only: input.append_only,
            in_lanes: false,
        }
    }

    /// Yields at least the rows that `top` needs to see, and spreads each partition over many vnodes to find them.
    pub fn shortlist(top: &TopN, input: &Input) -> Self {
        Self { offset: 0, in_lanes: true, ..Self::new(top, input) }
    }

    fn vnode(&self, key: &[u8], row: &[u8]) -> Vnode {
        let lane = if self.in_lanes { key_hash(row) as usize % LANES } else { 0 };
        Vnode(((vnode_of(key).index() + lane * (VNODES / LANES)) % VNODES) as u16)
    }

    fn receive_best(&self, mut best: Map, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut pending, mut keys, mut rows) = (Pending::default(), Vec::new(), Vec::new());
        for records in records.chunks(PREFETCH_KEYS) {
            for change in records.iter().map(Change::read) {
                keys.push(change.key);
                rows.push(change.row);
            }
            best.prefetch(&keys);
            for (key, row) in keys.drain(..).zip(rows.drain(..)) {
                best.update(key, |old, new| {
                    if old.is_some_and(|old| old <= row) {
                        return Update::Keep;
                    }
                    old.inspect(|old| pending.push(key.bytes(), old, -1));
                    pending.push(key.bytes(), row, 1);
                    new.extend_from_slice(row);
                    Update::Put
                });
            }
            if pending.is_full() {
                pending.emit(&self.layout, out)?;
            }
        }
        pending.emit(&self.layout, out)
    }

    fn receive_many(&self, mut index: Index, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut changes = records.iter().map(Change::read).collect();
        let mut pending = Pending::default();
        for partitions in Change::by_key(&mut changes).chunks(PREFETCH_KEYS) {
            index.prefetch(&partitions.iter().map(|changes| changes[0].key).collect::<Vec<Key>>());
            for changes in partitions {
                self.change_partition(&mut index, changes, &mut pending);
                if pending.is_full() {
                    pending.emit(&self.layout, out)?;
                }
            }
        }
        pending.emit(&self.layout, out)
    }

    /// `changes` are netted and in order.
    fn change_partition(&self, index: &mut Index, changes: &[Change], pending: &mut Pending) {
        let key = changes[0].key;
        // Without a limit the output is the input less its first rows.
        let (from, to, sign) = self.end.map_or((0, self.offset, -1), |end| (self.offset, end, 1));
        if self.end.is_none() {
            changes.iter().for_each(|change| pending.push(key.bytes(), change.row, change.count));
        }
        let last = between(index.rows(key), to - 1, to).next();
        let reaches = to > 0 && last.is_none_or(|(last, _)| changes[0].row <= last);
        if !reaches && self.append_only {
            return;
        }
        let before: Changes = between(index.rows(key), from, if reaches { to } else { 0 }).collect();
        for change in changes.iter().take(if self.append_only { to as usize } else { usize::MAX }) {
            index.add(key, change.row, change.count);
        }
        if !reaches {
            return;
        }
        let both = between(index.rows(key), from, to).chain(before.iter().map(|(row, count)| (row, -count)));
        Changes::net(both).iter().for_each(|(row, count)| pending.push(key.bytes(), row, sign * count));
        if self.append_only {
            let surplus: Changes = between(index.rows(key), to, i64::MAX).collect();
            for (row, count) in surplus.iter() {
                index.add(key, row, -count);
            }
        }
    }
}

/// The copies at positions `from..to`.
fn between(rows: Rows<'_>, from: i64, to: i64) -> impl Iterator<Item = (&[u8], i64)> {
    let positioned = rows.iter().scan(0, move |passed: &mut i64, (row, count)| {
        let start = std::mem::replace(passed, *passed + count);
        (start < to).then(|| (row, to.min(start + count) - from.max(start)))
    });
    positioned.filter(|(_, count)| *count > 0)
}

impl Operator for Top {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let encoded = self.layout.encode(batch, outbox);
        let mut send = |key: &[u8], row: &[u8], count| change::send(outbox, self.vnode(key, row), 0, key, row, count);
        match self.end {
            Some(0) => {}
            Some(end) if self.append_only => shrink::shrink(&encoded, end as usize, send),
            _ => encoded.iter().for_each(|(key, row, count)| send(key, row, count)),
        }
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.append_only && (self.offset, self.end) == (0, Some(1)) {
            self.receive_best(context.tables.map(0), records, out)
        } else {
            self.receive_many(context.tables.index(0), records, out)
        }
    }
}
