//! Turns the errors behind a sink's view into [`Doubt`]s, which go to [`HOME`](crate::ledger::HOME) as the errors themselves do.

use std::collections::BTreeMap;

use arrow::array::ArrayRef;
use freshet_plan::Expr;
use freshet_protocol::backlog::{BacklogId, Doubt, DoubtedRows};
use freshet_rows::{Codec, key_hash};
use freshet_scalar::Program;

use super::lineage::{identity, lineages};
use crate::circuit::Circuit;
use crate::errors::{Origin, Raised};

/// Each failed row is evaluated by itself, so one thread follows no more than these for a backlog in one stage.
const FOLLOWED_ROWS_MAX: usize = 1 << 16;

/// The ways in which the errors of each origin bear on the views of sinks of events.
pub struct Ways(BTreeMap<Origin, Vec<Way>>);

struct Way {
    backlog: BacklogId,
    known: Vec<KnownColumn>,
    is_shared: bool,
}

/// A column of the view whose value follows from the failed row.
struct KnownColumn {
    position: usize,
    /// The columns of the failed row that the program reads.
    inputs: Vec<usize>,
    program: Program,
    codec: Codec,
}

impl Ways {
    pub fn of(circuit: &Circuit) -> Ways {
        let sinks = circuit.catalog.sinks.by_name.values().filter(|sink| sink.run.is_ok() && !sink.settings.is_keyed());
        let mut ways = BTreeMap::<Origin, Vec<Way>>::new();
        for view in sinks.flat_map(|sink| &sink.views).filter(|view| circuit.sinks.contains_key(&view.view)) {
            for (stream, lineage, is_shared) in lineages(circuit.graph(), view) {
                for output in [Some(stream.output), None] {
                    let columns = identity(view).into_iter().zip(&lineage);
                    let known = columns.filter_map(|(at, expr)| Some(KnownColumn::new(at, expr.as_ref()?))).collect();
                    ways.entry((stream.node, output)).or_default().push(Way {
                        backlog: view.backlog,
                        known,
                        is_shared,
                    });
                }
            }
        }
        Ways(ways)
    }

    fn from(&self, origin: Origin) -> impl Iterator<Item = &Way> {
        self.0.get(&origin).into_iter().flatten()
    }
}

impl KnownColumn {
    fn new(position: usize, expr: &Expr) -> KnownColumn {
        let inputs = Vec::from_iter(expr.columns());
        let program = Program::compile_remapped(expr, &|column| inputs.partition_point(|input| *input < column));
        KnownColumn { position, inputs, program, codec: Codec::keys(&[expr.ty]) }
    }
}

impl Way {
    fn doubted_rows(&self, failed_row: &dyn Fn(usize) -> ArrayRef) -> DoubtedRows {
        let (mut columns, mut key) = (Vec::new(), Vec::new());
        for KnownColumn { position, inputs, program, codec } in &self.known {
            let (value, failures) = program.evaluate(&Vec::from_iter(inputs.iter().copied().map(failed_row)), 1);
            if failures.is_empty() {
                columns.push(*position);
                key.extend_from_slice(codec.encode(&[value], 1).get(0));
            }
        }
        DoubtedRows { columns, hash: key_hash(&key), are_shared: self.is_shared }
    }
}

/// The doubts of one stage on one thread.
#[derive(Default)]
pub struct Doubts {
    /// A sum of zero stays, since it tells that a failed row has changed.
    errors: BTreeMap<(BacklogId, DoubtedRows), i64>,
    followed_rows: BTreeMap<BacklogId, usize>,
    /// The sum of each origin's errors that came with their rows.
    explained: BTreeMap<Origin, i128>,
}

impl Doubts {
    pub fn note(&mut self, ways: &Ways, origin: Origin, count: i64, failed_row: &dyn Fn(usize) -> ArrayRef) {
        for way in ways.from(origin) {
            let followed = self.followed_rows.entry(way.backlog).or_default();
            *followed += 1;
            if *followed <= FOLLOWED_ROWS_MAX {
                self.add(way.backlog, way.doubted_rows(failed_row), count);
            }
        }
        *self.explained.entry(origin).or_default() += i128::from(count);
    }

    fn add(&mut self, backlog: BacklogId, rows: DoubtedRows, count: i64) {
        let sum = self.errors.entry((backlog, rows)).or_default();
        *sum = sum.wrapping_add(count);
    }

    /// `raised` are all of the stage's errors. Those that came without a row put all rows in doubt.
    pub fn finish(mut self, ways: &Ways, raised: &Raised) -> Vec<(BacklogId, Doubt)> {
        let mut doubts = Vec::new();
        for (origin, count) in raised.counts() {
            let count = count - self.explained.get(&origin).unwrap_or(&0);
            for way in ways.from(origin).filter(|_| count != 0) {
                match i64::try_from(count).ok() {
                    Some(count) => self.add(
                        way.backlog,
                        DoubtedRows { columns: Vec::new(), hash: key_hash(&[]), are_shared: true },
                        count,
                    ),
                    None => doubts.push((way.backlog, Doubt::Unknown)),
                }
            }
        }
        self.followed_rows.retain(|_, rows| *rows > FOLLOWED_ROWS_MAX);
        doubts.extend(self.followed_rows.keys().map(|backlog| (*backlog, Doubt::Unknown)));
        let known = self.errors.into_iter().filter(|((backlog, _), _)| !self.followed_rows.contains_key(backlog));
        doubts.extend(known.map(|((backlog, rows), count)| (backlog, Doubt::Errors(rows, count))));
        doubts
    }
}
