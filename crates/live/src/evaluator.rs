//! One query's state, and its result.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_dataflow::Incremental;
use freshet_protocol::Timestamp;
use freshet_protocol::results::ViewError;
use freshet_rows::Changes;
use freshet_rows::lookup::Collected;

use crate::Query;
use crate::page::Window;
use crate::query::Body;
use crate::stage::{self, ErrorCounts};

/// What a row of a result costs beside its bytes.
const ROW_BYTES: usize = 48;
/// A new evaluator takes its rows in parts of about this size, since it makes several copies of each.
const PART_BYTES: usize = 512 << 10;

/// Why an evaluator can't go on. It must be given no more changes.
#[derive(Debug)]
pub enum Stall {
    /// Too many rows have left its window. Its result is still that of before, and a new evaluator can take over.
    WindowTooShort,
    /// It has passed one of the engine's limits.
    Failed(freshet_scalar::Error),
}

/// A query's result, kept up to date.
pub struct Evaluator {
    query: Arc<Query>,
    state: State,
    errors: ErrorCounts,
}

enum State {
    Rows { rows: BTreeMap<Box<[u8]>, i64>, bytes: usize },
    Page(Window),
    Dataflow(Box<Incremental>),
}

impl Evaluator {
    /// Starts from what the query's lookup found, with its own limit or a greater one. `time` is the value of `now()`.
    pub fn new(query: Arc<Query>, found: Collected, time: Timestamp) -> Result<Evaluator, Stall> {
        let state = match &query.body {
            Body::Rows => State::Rows { rows: BTreeMap::new(), bytes: 0 },
            Body::Page { .. } => State::Page(Window::new(found.bound)),
            Body::Dataflow { plan, source, columns } => {
                State::Dataflow(Incremental::new(plan, *source, columns, time).into())
            }
        };
        let mut evaluator = Evaluator { query, state, errors: ErrorCounts::default() };
        if let State::Page(_) = evaluator.state {
            // A window that has only some of its rows would be too short.
            evaluator.apply(found.rows, time)?;
            return Ok(evaluator);
        }
        let mut part = Changes::default();
        for (row, count) in found.rows.iter() {
            if part.as_bytes().len() >= PART_BYTES {
                evaluator.apply(std::mem::take(&mut part), time)?;
            }
            part.push(row, count);
        }
        evaluator.apply(part, time)?;
        Ok(evaluator)
    }

    /// The sort key beyond which it needs no rows. It can only fall.
    pub fn bound(&self) -> Option<&[u8]> {
        if let State::Page(window) = &self.state { window.bound.as_deref() } else { None }
    }

    /// Takes one epoch's changes of the rows that pass the lookup and are within the bound. Returns the result's changes.
    pub fn apply(&mut self, changes: Changes, time: Timestamp) -> Result<Changes, Stall> {
        let Evaluator { query, state, errors } = self;
        let changes = stage::apply(&query.first_stages, query.layout.pad(changes), errors);
        let output = match (state, &query.body) {
            (State::Rows { rows, bytes }, _) => {
                let changes = changes.consolidate();
                for (row, count) in changes.iter() {
                    freshet_limits::interruption_point();
                    let old = rows.remove(row).inspect(|_| *bytes -= row.len() + ROW_BYTES);
                    let total = old.unwrap_or(0).wrapping_add(count);
                    if total != 0 {
                        rows.insert(row.into(), total);
                        *bytes += row.len() + ROW_BYTES;
                    }
                }
                changes
            }
            (State::Page(window), Body::Page { paging, last_stages, bound_codec }) => {
                let changes = window.apply(paging, &changes, errors).ok_or(Stall::WindowTooShort)?;
                if query.lookup.limit.is_some() {
                    window.shrink(paging, bound_codec);
                }
                stage::apply(last_stages, changes, errors).consolidate()
            }
            (State::Page(_), _) => unreachable!("its state was made for its query"),
            (State::Dataflow(dataflow), _) => dataflow.step(&changes, time).map_err(Stall::Failed)?,
        };
        errors.fatal.take().map_or(Ok(output), |error| Err(Stall::Failed(error)))
    }

    /// Each row once. While it is in error, the rows that fail are left out.
    pub fn result(&mut self) -> Changes {
        match (&mut self.state, &self.query.body) {
            (State::Rows { rows, .. }, _) => rows.iter().map(|(row, count)| (&row[..], *count)).collect(),
            (State::Page(window), Body::Page { last_stages, .. }) => {
                stage::apply(last_stages, window.page.clone(), &mut ErrorCounts::default()).consolidate()
            }
            (State::Page(_), _) => unreachable!("its state was made for its query"),
            (State::Dataflow(dataflow), _) => dataflow.rows(),
        }
    }

    /// The error that the query would give if it were run afresh.
    pub fn error(&mut self) -> Option<ViewError> {
        if let State::Dataflow(dataflow) = &mut self.state { dataflow.error() } else { self.errors.first() }
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let state = match &self.state {
            State::Rows { bytes, .. } => *bytes,
            State::Page(window) => window.bytes(),
            State::Dataflow(dataflow) => dataflow.bytes(),
        };
        state + self.errors.bytes()
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Column, Op, Plan, Type, Value};
    use freshet_protocol::ViewId;
    use freshet_protocol::results::Source;
    use freshet_rows::Codec;

    use super::*;

    /// An index has the row with the column that was added, and the table retracts it as it was stored.
    #[test]
    fn index_revives_deleted_rows() {
        let columns = ["id", "added"].map(|name| Column { name: name.into(), ty: Type::Int8 });
        let plan = Plan { op: Op::View(ViewId(1)), inputs: Vec::new(), types: vec![Type::Int8; 2] };
        let query = Query::new(&plan, Source::View(ViewId(1)), &columns, None);
        let padded = Codec::rows(&[Type::Int8; 2]).encode_values(&[Value::Int(7), Value::Null]);
        let stored = Codec::rows(&[Type::Int8]).encode_values(&[Value::Int(7)]);
        let found = Collected { rows: [(&padded[..], 1)].into_iter().collect(), bound: None };
        let mut evaluator = Evaluator::new(query.into(), found, Timestamp(0)).unwrap();
        evaluator.apply([(&stored[..], -1)].into_iter().collect(), Timestamp(0)).unwrap();
        assert!(evaluator.result().is_empty());
    }
}
