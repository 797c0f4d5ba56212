//! The steps of a query that need no state: filters and projections, from encoded changes to encoded changes.

use std::collections::BTreeMap;

use freshet_operators::{Errors, Evaluator, Predicate};
use freshet_plan::{Expr, Type};
use freshet_protocol::results::ViewError;
use freshet_rows::lookup::{Condition, Lookup, RowLayout};
use freshet_rows::{Batch, Changes, Codec};
use freshet_scalar::Error;

/// Passes the rows that a reader may see. It never reports an error, since that would tell of a hidden row.
pub struct RowFilter(Predicate);

impl RowFilter {
    /// The predicate is over the columns of the view or table.
    pub fn new(predicate: &Expr) -> RowFilter {
        RowFilter(Predicate::new(predicate))
    }

    /// The rows for which the predicate is true.
    pub fn apply(&self, batch: &Batch) -> Batch {
        batch.filter(&self.0.test(batch, None, &mut Unreported))
    }
}

/// A [`RowFilter`] for encoded rows.
///
/// Rows must pass it before they count towards any limit on memory. Otherwise a reader could tune her query to the limit,
/// and learn from a refusal whether one more hidden row passes her conditions.
pub struct EncodedRowFilter {
    filter: RowFilter,
    codec: Codec,
    /// The reader's own conditions, if they must meet no hidden row.
    then: Lookup,
    layout: RowLayout,
}

impl EncodedRowFilter {
    /// `types` are those of the view's or the table's columns.
    pub fn new(types: &[Type], predicate: &Expr) -> EncodedRowFilter {
        EncodedRowFilter {
            filter: RowFilter::new(predicate),
            codec: Codec::rows(types),
            then: Lookup::default(),
            layout: RowLayout::new(types),
        }
    }

    /// Has it also drop the visible rows that fail these conditions.
    pub(crate) fn then_test(&mut self, conditions: impl Iterator<Item = Condition>) {
        self.then.conditions.extend(conditions);
    }

    /// Calls `keep` with the visible ones of the rows that `offer` gives to its argument. It holds only a few at a time.
    pub fn pass(&self, offer: impl FnOnce(&mut dyn FnMut(&[u8], i64)), mut keep: impl FnMut(&[u8], i64)) {
        const UNTESTED_BYTES_MAX: usize = 64 * 1024;
        let mut test = |untested: Changes| self.apply(&untested).iter().for_each(|(row, count)| keep(row, count));
        let mut untested = Changes::default();
        offer(&mut |row, count| {
            untested.push(row, count);
            if untested.as_bytes().len() >= UNTESTED_BYTES_MAX {
                test(std::mem::take(&mut untested));
            }
        });
        test(untested);
    }

    fn apply(&self, changes: &Changes) -> Changes {
        let mut visible = Changes::default();
        for batch in changes.batches(&self.codec) {
            let passed = Changes::from_batch(&self.codec, &self.filter.apply(&batch));
            let wanted = passed.iter().filter(|(row, _)| self.then.matches(&self.layout, row));
            wanted.for_each(|(row, count)| visible.push(row, count));
        }
        visible
    }
}

struct Unreported;

impl Errors for Unreported {
    fn error(&mut self, _: Option<u32>, _: &Error, _: i64) {}
}

pub enum Stage {
    /// Keeps some columns, without decoding them.
    Pick(RowLayout, Vec<usize>),
    Hide(Box<EncodedRowFilter>),
    Compute(Box<Computation>),
}

pub struct Computation {
    input: Codec,
    /// Of the input's columns, for the messages of errors.
    names: Vec<String>,
    step: Step,
}

enum Step {
    Filter(Predicate),
    Project(Evaluator, Codec),
}

impl Stage {
    pub fn hide(input: &[Type], predicate: &Expr) -> Stage {
        Stage::Hide(EncodedRowFilter::new(input, predicate).into())
    }

    pub fn filter(input: &[Type], names: &[String], predicate: &Expr) -> Stage {
        Stage::compute(input, names, Step::Filter(Predicate::new(predicate)))
    }

    pub fn project(input: &[Type], names: &[String], exprs: &[Expr]) -> Stage {
        if let Some(columns) = exprs.iter().map(Expr::as_column).collect() {
            return Stage::Pick(RowLayout::new(input), columns);
        }
        let output: Vec<Type> = exprs.iter().map(|expr| expr.ty).collect();
        Stage::compute(input, names, Step::Project(Evaluator::new(exprs), Codec::rows(&output)))
    }

    pub fn drops_rows(&self) -> bool {
        match self {
            Stage::Pick(..) => false,
            Stage::Hide(_) => true,
            Stage::Compute(computation) => matches!(computation.step, Step::Filter(_)),
        }
    }

    fn compute(input: &[Type], names: &[String], step: Step) -> Stage {
        Stage::Compute(Computation { input: Codec::rows(input), names: names.to_vec(), step }.into())
    }

    fn apply(&self, changes: &Changes, errors: &mut ErrorCounts) -> Changes {
        let mut output = Changes::with_capacity(changes.as_bytes().len());
        match self {
            Stage::Pick(layout, columns) => {
                let mut picked = Vec::new();
                for (row, count) in changes.iter() {
                    picked.clear();
                    for column in columns {
                        let field = layout.field(row, *column);
                        picked.extend_from_slice(field);
                        freshet_limits::note_copied(field.len());
                    }
                    output.push(&picked, count);
                }
            }
            Stage::Hide(filter) => return filter.apply(changes),
            Stage::Compute(computation) => {
                let Computation { input, names, step } = &**computation;
                let errors = &mut errors.in_columns(names);
                for batch in changes.batches(input) {
                    output.append(&match step {
                        Step::Filter(it) => Changes::from_batch(input, &batch.filter(&it.test(&batch, None, errors))),
                        Step::Project(it, codec) => Changes::from_batch(codec, &it.evaluate(&batch, None, errors)),
                    });
                }
            }
        }
        output
    }
}

/// Runs changes through stages in turn. A row that fails is left out and counted.
pub fn apply(stages: &[Stage], changes: Changes, errors: &mut ErrorCounts) -> Changes {
    stages.iter().fold(changes, |changes, stage| stage.apply(&changes, errors))
}

/// How many of a query's present rows fail with each error. Retracting a row cancels its error.
#[derive(Default)]
pub struct ErrorCounts {
    /// By code, message and expression.
    counts: BTreeMap<(String, String, Option<String>), i64>,
    /// An error that belongs to no row, after which rows are missing.
    pub fatal: Option<Error>,
}

impl ErrorCounts {
    /// The same one on every gateway.
    pub fn first(&self) -> Option<ViewError> {
        let (code, message, expression) = self.counts.keys().next()?.clone();
        Some(ViewError { code, message, expression })
    }

    pub fn bytes(&self) -> usize {
        const ERROR_BYTES: usize = 512;
        self.counts.len() * ERROR_BYTES
    }

    /// Where expressions over columns of these names report their errors.
    pub fn in_columns<'a>(&'a mut self, names: &'a [String]) -> impl Errors {
        Named { counts: self, names }
    }
}

struct Named<'a> {
    counts: &'a mut ErrorCounts,
    names: &'a [String],
}

impl Errors for Named<'_> {
    fn error(&mut self, _: Option<u32>, error: &Error, count: i64) {
        if *error == Error::OF_BATCH {
            self.counts.fatal = Some(error.clone());
        }
        let ViewError { code, message, expression } = freshet_dataflow::describe_error(error, self.names);
        let key = (code, message, expression);
        let total = self.counts.counts.remove(&key).unwrap_or(0).wrapping_add(count);
        if total != 0 {
            self.counts.counts.insert(key, total);
        }
    }
}
