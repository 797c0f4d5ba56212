//! Window functions. A partition's rows are kept in order. The stretch that a change can [`reach`] is computed as it was
//! and as it will be, and the rows that differ are emitted.
//!
//! A rank or a running total depends on every earlier row. So that a row near the end does not cost them all, there is
//! a *mark* every few rows: a row, followed by each call's summary of all rows before it.
//!
//! If the order has a watermark, a partition lets go of the rows far enough behind it.

mod call;
mod ranges;
mod reach;
mod row;
mod sessions;
mod tiles;

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use freshet_plan::{Expr, ExprKind, Type, Value};
use freshet_protocol::Vnode;
use freshet_rows::{Batch, Changes, Field, array_of, varint, vnode_of};
use freshet_scalar::Result;
use freshet_state::{Index, Key, Tables};

use self::call::{Call, starts_peers};
use self::reach::{Reach, Stretch};
use self::row::{Inputs, Row};
pub use self::sessions::Sessions;
pub use self::tiles::Tiles;
use crate::change::{self, Change, Pending};
use crate::forget::{Forget, Horizon, Slots, horizon_of, keys_of};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Watermarks};

/// The tags of records.
const CHANGE: u8 = 0;
const CURSOR: u8 = 1;
/// At least so many rows lie between two marks. An appended row costs half as many on average.
const MARK_ROWS: usize = 12;
/// The most repeated rows in a stretch. Each copy takes memory here, while a product can make billions for nothing.
const REPEATS_MAX: u64 = 10_000_000;

pub struct Window {
    layout: Layout,
    partition: Vec<Expr>,
    calls: Vec<Call>,
    reach: Reach,
    has_marks: bool,
    /// The first sort key, if its watermark puts a front part of each partition out of reach.
    time: Option<Expr>,
}

/// What is yet to be done for one partition.
struct Partition<'a> {
    key: Key<'a>,
    /// Netted, and in order.
    changes: &'a [Change<'a>],
    /// Where a stretch was cut short: two marks for the next row, as of before the changes and after them. The rows and marks
    /// before it are up to date, and those from it on are as they were.
    cursor: Option<[Vec<u8>; 2]>,
}

impl Partition<'_> {
    fn read_cursor(mut bytes: &[u8]) -> [Vec<u8>; 2] {
        [varint::take_bytes(&mut bytes).expect("a cursor has two marks").to_vec(), bytes.to_vec()]
    }

    fn defer(self, out: &mut dyn Emit) {
        if let Some([old, new]) = self.cursor {
            let mut row = Vec::new();
            varint::put_bytes(&mut row, &old);
            row.extend(new);
            Change { key: self.key, row: &row, count: 1 }.defer(CURSOR, out);
        }
        self.changes.iter().for_each(|change| change.defer(CHANGE, out));
    }
}

/// Rows on their way out, and each call's values for them.
struct Output {
    rows: Pending,
    values: Vec<Vec<Value>>,
}

impl Window {
    pub fn new(window: &freshet_plan::Window, input: &Input) -> Self {
        let order = window.order.first().map(|sort| Field::sort(sort.expr.ty, sort.descending, sort.nulls_first));
        let mut inputs = Inputs::default();
        let calls: Vec<_> = window.calls.iter().map(|call| Call::new(call, order, &mut inputs)).collect();
        let layout = Layout::of_window(&input.types, window, &inputs.0);
        let fall = inputs.0.iter().map(|(expr, _)| freshet_scalar::greatest_fall(expr)).max().unwrap_or(0);
        let reach = Reach::of(&calls, !inputs.0.iter().any(|(expr, _)| adds_months(expr)), fall);
        let has_marks = reach.unbounded == [true, false] && calls.iter().all(Call::can_summarize);
        let time =
            window.order.first().filter(|sort| !sort.descending && !sort.nulls_first).map(|sort| sort.expr.clone());
        let time = time.filter(|_| has_marks || reach.unbounded == [false; 2]);
        Self { layout, partition: window.partition.clone(), calls, reach, has_marks, time }
    }

    /// Works on a partition for as long as there is fuel, and defers the rest.
    fn work_on(
        &self,
        indexes: &mut [Index; 2],
        mut partition: Partition,
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        while (partition.cursor.is_some() || !partition.changes.is_empty()) && out.has_fuel() {
            self.apply(indexes, &mut partition, output, out)?;
            if output.rows.fills(out.fuel()) {
                self.emit(output, out)?;
            }
        }
        partition.defer(out);
        Ok(())
    }

    /// Applies the first of a partition's changes and those near it, or goes on from its cursor.
    fn apply(
        &self,
        [index, marks]: &mut [Index; 2],
        Partition { key, changes, cursor }: &mut Partition,
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (key, resumed) = (*key, cursor.take());
        // Each stored row is emitted twice. And the changes that are left over are copied again, which must be worth it.
        let rows_max = (out.fuel().rows / 2).max(changes.len() as u64).max(1);
        let rows_max = if self.has_marks && self.reach.can_be_cut() { rows_max } else { u64::MAX };
        let from = resumed.as_ref().map(|[old, _]| &old[..]);
        let stretch = self.reach.stretch(&self.layout, index.rows(key), marks.rows(key), changes, from, rows_max);
        if stretch.repeats() > REPEATS_MAX {
            return Err(OverBudget);
        }
        let summaries =
            [0, 1].map(|when| self.summaries(resumed.as_ref().map(|marks| &marks[when][..]).or(stretch.mark)));
        let rows = [0, 1].map(|when| stretch.rows(when));
        let values = [0, 1].map(|when| {
            let (rows, affected) = &rows[when];
            let mut values = Vec::with_capacity(self.calls.len() * affected.len());
            let calls = self.calls.iter().zip(&summaries[when]);
            calls.for_each(|(call, summary)| call.evaluate(rows, summary, affected.clone(), &mut values));
            values
        });
        output.push_differences(key, &stretch, &values, out);

        *cursor = stretch.rest.map(|next| [0, 1].map(|when| self.mark(next, &summaries[when], &rows[when].0)));
        let remarks = self.has_marks.then(|| {
            let start = from.map(|from| Included(self.layout.split(from).0)).or(stretch.mark.map(Excluded));
            let stale = marks.rows(key).range(start.unwrap_or(Unbounded), stretch.rest.map_or(Unbounded, Excluded));
            self.remark(stale, &summaries[1], &rows[1].0)
        });
        let applied = changes.split_off(..stretch.changes).expect("it has taken no more than there are");
        remarks.unwrap_or_default().iter().for_each(|(mark, count)| marks.append(key, mark, count));
        applied.iter().for_each(|change| index.append(key, change.row, change.count));
        Ok(())
    }

    /// Each call's summary in a mark, or at the start of a partition.
    fn summaries<'a>(&self, mark: Option<&'a [u8]>) -> Vec<&'a [u8]> {
        let mut summaries = mark.map(|mark| self.layout.split(mark).1).unwrap_or_default();
        self.calls.iter().map(|_| varint::take_bytes(&mut summaries).unwrap_or_default()).collect()
    }

    /// The mark for a row that follows `rows`, given the summaries of all before those.
    fn mark(&self, row: &[u8], summaries: &[&[u8]], rows: &[Row]) -> Vec<u8> {
        let (mut mark, mut later) = (self.layout.split(row).0.to_vec(), Vec::new());
        for (call, summary) in self.calls.iter().zip(summaries) {
            later.clear();
            if rows.is_empty() {
                later.extend_from_slice(summary)
            } else {
                call.summarize(summary, rows, &mut later)
            }
            varint::put_bytes(&mut mark, &later);
        }
        mark
    }

    /// The changes that replace the `stale` marks by those for these rows.
    fn remark<'a>(&self, stale: impl Iterator<Item = (&'a [u8], i64)>, summaries: &[&[u8]], rows: &[Row]) -> Changes {
        let mut changes: Changes = stale.map(|(mark, count)| (mark, -count)).collect();
        let (mut marked, mut latest) = (0, Vec::new());
        for at in MARK_ROWS..rows.len() {
            let is_boundary =
                || if self.reach.peers { starts_peers(rows, at) } else { rows[at - 1].bytes != rows[at].bytes };
            if at < marked + MARK_ROWS || !is_boundary() {
                continue;
            }
            let later = (marked > 0).then(|| self.summaries(Some(&latest)));
            latest = self.mark(rows[at].bytes, later.as_deref().unwrap_or(summaries), &rows[marked..at]);
            changes.push(&latest, 1);
            marked = at;
        }
        changes.consolidate()
    }

    /// Removes the rows and marks that no change at or after `horizon` can reach.
    fn trim(&self, [index, marks]: &mut [Index; 2], key: Key, horizon: &[u8]) {
        let rows = index.rows(key);
        let Some((last, _)) = rows.range(Unbounded, Excluded(horizon)).next_back() else { return };
        let needed = self.reach.before(&self.layout, rows, marks.rows(key), last);
        let first = needed.entries.first().map_or(last, |entry| entry.row.bytes);
        let old_rows: Changes = rows.range(Unbounded, Excluded(first)).collect();
        let old_marks: Changes = marks.rows(key).range(Unbounded, Excluded(needed.mark.unwrap_or_default())).collect();
        old_rows.iter().for_each(|(row, count)| index.discard(key, row, count));
        old_marks.iter().for_each(|(mark, count)| marks.discard(key, mark, count));
    }

    fn emit(&self, output: &mut Output, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut batch = output.rows.take(&self.layout);
        let calls = self.calls.iter().zip(&mut output.values);
        batch.columns.extend(calls.map(|(call, values)| array_of(call.ty(), &std::mem::take(values))));
        batch.chunks().try_for_each(|batch| out.emit(0, batch))
    }
}

/// A month before March 31 at dawn is earlier than a month before March 30 at noon, so such frames do not slide.
fn adds_months(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Literal(Value::Interval { months, .. }) => *months != 0,
        ExprKind::Call(_, args) => expr.ty != Type::Interval && args.iter().any(adds_months),
        _ => false,
    }
}

impl Output {
    /// `values` are those of the affected rows before and after, call by call.
    fn push_differences(&mut self, key: Key, stretch: &Stretch, values: &[Vec<Result<Value>>; 2], out: &mut dyn Emit) {
        let calls = self.values.len();
        let of = |when: usize, at: usize| values[when][at..].iter().step_by(values[when].len() / calls);
        let mut next = [0, 0];
        for entry in &stretch.entries[stretch.affected.clone()] {
            for copy in 0..entry.counts[0].max(entry.counts[1]) {
                let at = [0, 1].map(|when| (copy < entry.counts[when]).then_some(next[when] + copy as usize));
                if matches!(at, [Some(old), Some(new)] if of(0, old).eq(of(1, new))) {
                    continue;
                }
                for (when, count) in [(0, -1), (1, 1)] {
                    let Some(at) = at[when] else { continue };
                    if let Some(error) = of(when, at).find_map(|value| value.as_ref().err()) {
                        out.error(None, error, count);
                        continue;
                    }
                    self.rows.push(key.bytes(), entry.row.bytes, count);
                    self.values
                        .iter_mut()
                        .zip(of(when, at).flatten())
                        .for_each(|(column, value)| column.push(value.clone()));
                }
            }
            next = [0, 1].map(|when| next[when] + entry.counts[when] as usize);
        }
    }
}

impl Forget for Window {
    fn slots(&self) -> Slots {
        Slots { indexes: &[0, 1], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        horizon_of(self.partition.iter().chain(&self.time), watermarks)
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, self.layout.key(), horizon);
        let [Some(time)] = horizon[self.partition.len()..] else { return };
        let (mut indexes, time) = ([0, 1].map(|slot| tables.index(slot)), self.layout.encode_time(time));
        for (key, _) in keys_of(&indexes[0], vnode).iter() {
            self.trim(&mut indexes, Key::new(vnode, key), &time);
        }
    }
}

impl Operator for Window {
    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }

    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        for (key, row, count) in self.layout.encode(batch, outbox).iter() {
            change::send(outbox, vnode_of(key), CHANGE, key, row, count);
        }
    }

    /// Where a change reaches the end of its partition, each further step would compute all of that again.
    fn division(&self) -> Division {
        if self.reach.unbounded == [false; 2] { Division::ByTurn } else { Division::ByVnode }
    }

    fn turn(&self, record: &Record) -> u8 {
        Change::turn(record)
    }

    fn waits_for_all_input(&self) -> bool {
        self.reach.unbounded != [false; 2]
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut indexes = [0, 1].map(|slot| context.tables.index(slot));
        let tagged = |tag| records.iter().filter(move |record| Change::tag(record) == tag).map(Change::read);
        let mut copies = Vec::new();
        let mut changes = Change::sorted_if_large(tagged(CHANGE).collect(), &mut copies);
        let mut cursors: BTreeMap<_, _> = tagged(CURSOR).map(|it| (it.key, Partition::read_cursor(it.row))).collect();
        let mut output = Output { rows: Pending::default(), values: vec![Vec::new(); self.calls.len()] };
        for partitions in Change::by_key(&mut changes).chunks(indexes[0].prefetch_keys()) {
            let keys: Vec<_> = partitions.iter().map(|changes| changes[0].key).collect();
            indexes.iter().filter(|_| out.has_fuel()).for_each(|index| index.prefetch(&keys));
            for (key, changes) in keys.into_iter().zip(partitions) {
                self.work_on(&mut indexes, Partition { key, changes, cursor: cursors.remove(&key) }, &mut output, out)?;
            }
        }
        for (key, cursor) in cursors {
            self.work_on(&mut indexes, Partition { key, changes: &[], cursor: Some(cursor) }, &mut output, out)?;
        }
        self.emit(&mut output, out)
    }
}
