//! Window functions. A partition's rows are kept in order. The stretch that a change can [`reach`] is computed as it was
//! and as it will be, and the rows that differ are emitted.
//!
//! A rank or a running total depends on every earlier row. So that a row near the end does not cost them all, there is
//! a *mark* every few rows: a row, followed by each call's summary of all rows before it.
//!
//! If the order has a watermark, a partition lets go of the rows far enough behind it whenever it next changes.

mod call;
mod reach;
mod row;
mod tiles;

use std::ops::Bound::{Excluded, Unbounded};

use freshet_plan::{Expr, ExprKind, Type, Value};
use freshet_rows::{Batch, Changes, Codec, Field, array_of, varint, vnode_of};
use freshet_scalar::Result;
use freshet_state::{Index, Key, Rows};

use self::call::{Call, starts_peers};
use self::reach::{Reach, Stretch};
use self::row::{Inputs, Row};
pub use self::tiles::Tiles;
use crate::change::{self, Change, Pending};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Wake, Watermarks, watermark_of};

/// At least so many rows lie between two marks. An appended row costs half as many on average.
const MARK_ROWS: usize = 12;
/// The most repeated rows in a stretch. Each copy takes memory here, while a product can make billions for nothing.
const REPEATS_MAX: u64 = 10_000_000;

pub struct Window {
    layout: Layout,
    calls: Vec<Call>,
    reach: Reach,
    has_marks: bool,
    /// The first sort key, if its watermark puts a front part of each partition out of reach.
    time: Option<Expr>,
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
        let reach = Reach::of(&calls, !inputs.0.iter().any(|(expr, _)| adds_months(expr)));
        let has_marks = reach.unbounded == [true, false] && calls.iter().all(Call::can_summarize);
        let time =
            window.order.first().filter(|sort| !sort.descending && !sort.nulls_first).map(|sort| sort.expr.clone());
        let time = time.filter(|_| has_marks || reach.unbounded == [false; 2]);
        Self { layout, calls, reach, has_marks, time }
    }

    /// Applies the first of a partition's changes and those near it, and says how many that was.
    fn apply(
        &self,
        [index, marks]: &mut [Index; 2],
        changes: &[Change],
        output: &mut Output,
        out: &mut dyn Emit,
    ) -> Result<usize, OverBudget> {
        let key = changes[0].key;
        let stretch = self.reach.stretch(&self.layout, index.rows(key), marks.rows(key), changes);
        if stretch.repeats() > REPEATS_MAX {
            return Err(OverBudget);
        }
        let mut summaries = stretch.mark.map(|mark| self.layout.split(mark).1).unwrap_or_default();
        let summaries: Vec<_> =
            self.calls.iter().map(|_| varint::take_bytes(&mut summaries).unwrap_or_default()).collect();
        let [old, new] = [0, 1].map(|when| stretch.rows(when));
        let values = [&old, &new].map(|(rows, affected)| {
            let mut values = Vec::with_capacity(self.calls.len() * affected.len());
            let calls = self.calls.iter().zip(&summaries);
            calls.for_each(|(call, summary)| call.evaluate(rows, summary, affected.clone(), &mut values));
            values
        });
        output.push_differences(key, &stretch, &values, out);

        let remarks = self.has_marks.then(|| self.remark(marks.rows(key), stretch.mark, &summaries, &new.0));
        let applied = stretch.changes;
        remarks.unwrap_or_default().iter().for_each(|(mark, count)| _ = marks.add(key, mark, count));
        changes[..applied].iter().for_each(|change| _ = index.add(key, change.row, change.count));
        Ok(applied)
    }

    /// The changes that bring the marks after `start` up to date, given all rows from there on.
    fn remark(&self, marks: Rows, start: Option<&[u8]>, summaries: &[&[u8]], rows: &[Row]) -> Changes {
        let stale = marks.range(start.map_or(Unbounded, Excluded), Unbounded);
        let mut changes: Changes = stale.map(|(mark, count)| (mark, -count)).collect();
        let (mut marked, mut latest) = (0, Vec::new());
        for at in MARK_ROWS..rows.len() {
            let is_boundary =
                || if self.reach.peers { starts_peers(rows, at) } else { rows[at - 1].bytes != rows[at].bytes };
            if at < marked + MARK_ROWS || !is_boundary() {
                continue;
            }
            if marked == 0 {
                latest = summaries.iter().map(|summary| summary.to_vec()).collect();
            }
            let mut mark = self.layout.split(rows[at].bytes).0.to_vec();
            for (call, summary) in self.calls.iter().zip(&mut latest) {
                call.summarize(&std::mem::take(summary), &rows[marked..at], summary);
                varint::put_bytes(&mut mark, summary);
            }
            changes.push(&mark, 1);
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
        old_rows.iter().for_each(|(row, count)| _ = index.add(key, row, -count));
        old_marks.iter().for_each(|(mark, count)| _ = marks.add(key, mark, -count));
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

impl Operator for Window {
    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        for (key, row, count) in self.layout.encode(batch, outbox).iter() {
            change::send(outbox, vnode_of(key), 0, key, row, count);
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
        let mut changes = records.iter().map(Change::read).collect();
        let mut output = Output { rows: Pending::default(), values: vec![Vec::new(); self.calls.len()] };
        let horizon = self.time.as_ref().and_then(|time| watermark_of(time, 0, context.watermarks));
        let horizon =
            horizon.map(|time| Codec::new([self.layout.order().fields()[0]]).encode_values(&[Value::Int(time)]));
        for partitions in Change::by_key(&mut changes).chunks(indexes[0].prefetch_keys()) {
            let keys: Vec<_> = partitions.iter().map(|changes| changes[0].key).collect();
            indexes.iter().for_each(|index| index.prefetch(&keys));
            for mut changes in partitions.iter().copied() {
                horizon.as_ref().inspect(|horizon| self.trim(&mut indexes, changes[0].key, horizon));
                while !changes.is_empty() && out.has_fuel() {
                    changes = &changes[self.apply(&mut indexes, changes, &mut output, out)?..];
                    if output.rows.fills(out.fuel()) {
                        self.emit(&mut output, out)?;
                    }
                }
                changes.iter().for_each(|change| change.defer(0, out));
            }
        }
        self.emit(&mut output, out)
    }

    fn wake(&self) -> Wake {
        if self.time.is_some() { Wake::OnWatermark } else { Wake::OnInput }
    }

    fn watermark(&self, _output: u32, column: usize, inputs: &Watermarks) -> Option<i64> {
        self.time.as_ref().filter(|time| time.as_column() == Some(column) && self.reach.looks_only_back())?;
        inputs.column(0, column)
    }
}
