//! Window calls, compiled, and their values over a stretch of one partition.

use std::ops::Range;

use freshet_limits::interruption_point;
use freshet_plan::{Bound, Expr, Frame, Type, Value, WindowCall};
use freshet_rows::{Field, varint};
use freshet_scalar::Result;

use super::row::{Input, Inputs, Row};
use crate::aggregate::Sliding;

pub enum Call {
    RowNumber,
    Rank,
    DenseRank,
    Shift {
        arg: Input,
        offset: i64,
        default: Input,
    },
    First(Input, Edges),
    Last(Input, Edges),
    /// Its summary is a number of rows, and then its value if that is among them.
    Nth(Input, u64, Edges),
    Aggregate(Sliding, Input, Edges),
}

/// A frame's start and end.
pub struct Edges(pub [Edge; 2]);

#[derive(Clone, Copy)]
pub enum Edge {
    Unbounded,
    Rows(i64),
    Peers,
    /// Encoded as the order is.
    Range(Input),
}

impl Call {
    /// `order` is the first field of the window's order.
    pub fn new(call: &WindowCall, order: Option<Field>, inputs: &mut Inputs) -> Self {
        let edges = |Frame { start, end }: &Frame, inputs: &mut Inputs| {
            Edges([start, end].map(|bound| match bound {
                Bound::Unbounded => Edge::Unbounded,
                Bound::Rows(rows) => Edge::Rows(*rows),
                Bound::Peers => Edge::Peers,
                Bound::Range(limit) => {
                    Edge::Range(inputs.add(&[(limit.clone(), order.expect("a range has an order"))]))
                }
            }))
        };
        let value = |expr: &Expr, inputs: &mut Inputs| inputs.add(&[(expr.clone(), Field::row(expr.ty))]);
        match call {
            WindowCall::RowNumber => Call::RowNumber,
            WindowCall::Ntile(_) | WindowCall::SessionFirst { .. } | WindowCall::SessionLast { .. } => {
                unreachable!("ntile and sessions have operators of their own")
            }
            WindowCall::Rank => Call::Rank,
            WindowCall::DenseRank => Call::DenseRank,
            WindowCall::Shift { arg, offset, default } => {
                Call::Shift { arg: value(arg, inputs), offset: *offset, default: value(default, inputs) }
            }
            WindowCall::FirstValue(arg, frame) => Call::First(value(arg, inputs), edges(frame, inputs)),
            WindowCall::LastValue(arg, frame) => Call::Last(value(arg, inputs), edges(frame, inputs)),
            WindowCall::NthValue(arg, skipped, frame) => {
                Call::Nth(value(arg, inputs), (*skipped).into(), edges(frame, inputs))
            }
            WindowCall::Aggregate(call, frame) => {
                let sliding = Sliding::new(call);
                let input = inputs.add(&sliding.inputs);
                Call::Aggregate(sliding, input, edges(frame, inputs))
            }
        }
    }

    pub fn ty(&self) -> Type {
        match self {
            Call::RowNumber | Call::Rank | Call::DenseRank => Type::Int8,
            Call::Shift { arg, .. } | Call::First(arg, _) | Call::Last(arg, _) | Call::Nth(arg, ..) => arg.field.ty,
            Call::Aggregate(sliding, ..) => sliding.ty(),
        }
    }

    /// A frame that holds all the rows that its value depends on.
    pub fn edges(&self) -> [Edge; 2] {
        match self {
            Call::RowNumber => [Edge::Unbounded, Edge::Rows(0)],
            Call::Rank | Call::DenseRank => [Edge::Unbounded, Edge::Peers],
            Call::Shift { offset, .. } => [Edge::Rows(*offset); 2],
            Call::First(_, edges) | Call::Last(_, edges) | Call::Nth(_, _, edges) | Call::Aggregate(_, _, edges) => {
                edges.0
            }
        }
    }

    /// Whether it depends on all earlier rows.
    pub fn is_running(&self) -> bool {
        matches!(self.edges()[0], Edge::Unbounded)
    }

    pub fn can_summarize(&self) -> bool {
        !matches!(self, Call::Aggregate(sliding, ..) if self.is_running() && !sliding.can_summarize())
    }

    /// Appends its value for each of the `wanted` rows.
    pub fn evaluate<'a>(
        &'a self,
        rows: &[Row<'a>],
        summary: &'a [u8],
        wanted: Range<usize>,
        out: &mut Vec<Result<Value>>,
    ) {
        let before = || varint::take(&mut &summary[..]).unwrap_or(0) as i64;
        let pick = |arg: &Input, row: Option<&Row>| {
            // One wide value may be copied to every row.
            interruption_point();
            row.map_or(Value::Null, |row| row.value(*arg))
        };
        match self {
            Call::RowNumber => out.extend(wanted.map(|at| Ok(Value::Int(before() + at as i64 + 1)))),
            Call::Rank | Call::DenseRank => {
                let mut rank = before();
                for at in 0..wanted.end {
                    if starts_peers(rows, at) {
                        rank = if let Call::Rank = self { before() + at as i64 + 1 } else { rank + 1 };
                    }
                    out.extend((at >= wanted.start).then_some(Ok(Value::Int(rank))));
                }
            }
            Call::Shift { arg, offset, default } => out.extend(wanted.map(|at| {
                let other = at.checked_add_signed(*offset as isize).and_then(|other| rows.get(other));
                Ok(other.map_or_else(|| rows[at].value(*default), |other| other.value(*arg)))
            })),
            Call::First(arg, _) if !summary.is_empty() => out
                .extend(wanted.inspect(|_| interruption_point()).map(|_| Ok(arg.field.take_value(&mut &summary[..])))),
            Call::First(arg, edges) => out.extend(wanted.map(|at| Ok(pick(arg, rows[edges.frame(rows, at)].first())))),
            Call::Last(arg, edges) => out.extend(wanted.map(|at| {
                Ok(match rows[edges.frame(rows, at)].last() {
                    None if !summary.is_empty() => arg.field.take_value(&mut &summary[..]),
                    last => pick(arg, last),
                })
            })),
            Call::Nth(arg, skipped, edges) => {
                let mut value = summary;
                let left = skipped.checked_sub(varint::take(&mut value).unwrap_or(0));
                out.extend(wanted.inspect(|_| interruption_point()).map(|at| {
                    Ok(match left {
                        Some(left) => pick(arg, rows[edges.frame(rows, at)].get(left as usize)),
                        None => arg.field.take_value(&mut &value[..]),
                    })
                }));
            }
            Call::Aggregate(sliding, input, edges) => {
                let (mut accumulator, mut held, mut result) = (sliding.resume(summary), 0..0, None);
                for frame in wanted.map(|at| edges.frame(rows, at)) {
                    // Each result may be as large as its whole frame.
                    interruption_point();
                    if frame.start < held.start || frame.end < held.end || frame.start > held.end {
                        (accumulator, held, result) = (sliding.resume(summary), frame.start..frame.start, None);
                    }
                    if frame != held {
                        rows[held.end..frame.end].iter().for_each(|row| accumulator.add(row.input(*input), 1));
                        rows[held.start..frame.start].iter().for_each(|row| accumulator.add(row.input(*input), -1));
                        (held, result) = (frame, None);
                    }
                    out.push(result.get_or_insert_with(|| accumulator.result()).clone());
                }
            }
        }
    }

    /// From the summary of the rows before some, that of those too. There must be some, and they must not start in the
    /// middle of a rank's peers.
    pub fn summarize(&self, summary: &[u8], rows: &[Row], out: &mut Vec<u8>) {
        let before = varint::take(&mut &summary[..]).unwrap_or(0);
        match self {
            _ if !self.is_running() => {}
            Call::RowNumber | Call::Rank => varint::put(out, before + rows.len() as u64),
            Call::DenseRank => {
                varint::put(out, before + (0..rows.len()).filter(|at| starts_peers(rows, *at)).count() as u64)
            }
            Call::Shift { .. } => {}
            Call::First(arg, _) => {
                out.extend_from_slice(if summary.is_empty() { rows[0].input(*arg) } else { summary })
            }
            Call::Last(arg, _) => out.extend_from_slice(rows[rows.len() - 1].input(*arg)),
            Call::Nth(_, skipped, _) if before > *skipped => out.extend_from_slice(summary),
            Call::Nth(arg, skipped, _) => {
                varint::put(out, before + rows.len() as u64);
                out.extend_from_slice(rows.get((skipped - before) as usize).map_or(&[], |row| row.input(*arg)));
            }
            Call::Aggregate(sliding, input, _) => {
                let mut accumulator = sliding.resume(summary);
                rows.iter().for_each(|row| accumulator.add(row.input(*input), 1));
                accumulator.summarize(out);
            }
        }
    }
}

pub fn starts_peers(rows: &[Row], at: usize) -> bool {
    at == 0 || rows[at - 1].order != rows[at].order
}

impl Edges {
    fn frame(&self, rows: &[Row], at: usize) -> Range<usize> {
        let [start, end] = [0, 1].map(|end| {
            let seek =
                |order| rows.partition_point(|row| if end == 1 { row.order <= order } else { row.order < order });
            match self.0[end] {
                Edge::Unbounded => end * rows.len(),
                Edge::Rows(offset) => (at + end).saturating_add_signed(offset as isize).min(rows.len()),
                Edge::Peers => seek(rows[at].order),
                Edge::Range(limit) => seek(rows[at].input(limit)),
            }
        });
        start..end.max(start)
    }
}
