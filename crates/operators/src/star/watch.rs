//! Finds out which readers a dimension's changes concern, before the changes are sent anywhere.
//!
//! Each worker sees only some of a key's changes. If their counts add up to zero and they all agree on an expression, then
//! they add nothing to the change of that expression. So if every worker finds that, the expression has not changed. A
//! worker that can't tell says that the key concerns all readers, which costs time but is never wrong.

use arrow::array::{ArrayRef, make_comparator};
use arrow::compute::SortOptions;
use freshet_plan::star::Readers;
use freshet_rows::{BATCH_BYTES_MAX, Batch, Codec};
use freshet_scalar::Program;

use super::keys::DistinctKeys;

/// Changes are collected up to this many rows or bytes, so that a retraction and its addition are compared together.
const COLLECTED_ROWS_MAX: usize = 32 * 1024;
const COLLECTED_BYTES_MAX: usize = 4 * BATCH_BYTES_MAX;

pub struct Watcher {
    key: Codec,
    /// For each of the dimension's values, the readers that watch it as it is.
    column_readers: Vec<Readers>,
    expressions: Vec<WatchedExpression>,
    collected: Vec<Batch>,
    rows: usize,
    bytes: usize,
}

struct WatchedExpression {
    program: Program,
    columns: Vec<usize>,
    readers: Readers,
}

/// Two rows with one key, and the number of that key.
#[derive(Clone, Copy)]
struct Pair {
    rows: [u32; 2],
    key: u32,
}

impl Watcher {
    /// A change has the columns of the `key`, and then so many `values`.
    pub fn new(key: Codec, values: usize, watches: &[freshet_plan::star::Watch]) -> Self {
        let (mut column_readers, mut expressions) = (vec![Readers::default(); values], Vec::new());
        for watch in watches {
            match watch.expr.as_column() {
                Some(column) => column_readers[column] |= watch.readers,
                None => expressions.push(WatchedExpression {
                    program: Program::compile(&watch.expr),
                    columns: watch.expr.columns().into_iter().collect(),
                    readers: watch.readers,
                }),
            }
        }
        Self { key, column_readers, expressions, collected: Vec::new(), rows: 0, bytes: 0 }
    }

    /// Calls `report` for some or none of the keys that have changed so far. [`Watcher::flush`] reports the rest.
    pub fn push(&mut self, changes: &Batch, report: impl FnMut(&[u8], Readers)) {
        self.collect(changes.clone());
        if self.rows >= COLLECTED_ROWS_MAX || self.bytes >= COLLECTED_BYTES_MAX {
            self.compare(true, report);
        }
    }

    /// Calls `report` for each changed key that concerns any reader. A key may be reported more than once.
    pub fn flush(&mut self, report: impl FnMut(&[u8], Readers)) {
        self.compare(false, report);
    }

    fn collect(&mut self, changes: Batch) {
        self.rows += changes.len();
        self.bytes += changes.bytes();
        self.collected.push(changes);
    }

    /// If `more_may_come`, rows that have no counterpart yet are kept for the next call, as long as they are few.
    fn compare(&mut self, more_may_come: bool, mut report: impl FnMut(&[u8], Readers)) {
        let collected = std::mem::take(&mut self.collected);
        (self.rows, self.bytes) = (0, 0);
        if collected.is_empty() {
            return;
        }
        let changes = Batch::concat(collected.iter());
        let (key_columns, values) = changes.columns.split_at(self.key.fields().len());
        let keys = DistinctKeys::new(&self.key, key_columns, changes.len());
        let (mut sums, mut pairs) = (vec![0i128; keys.len()], Vec::new());
        for ((key, count), row) in keys.of_row.iter().zip(&changes.counts).zip(0..) {
            sums[*key as usize] += i128::from(*count);
            let first = keys.first_rows[*key as usize];
            if first != row {
                pairs.push(Pair { rows: [first, row], key: *key });
            }
        }
        pairs.retain(|pair| sums[pair.key as usize] == 0);

        let unpaired: Vec<u32> =
            (0..changes.len() as u32).filter(|row| sums[keys.of_row[*row as usize] as usize] != 0).collect();
        let mut of_unpaired = self.all_readers();
        if more_may_come && !unpaired.is_empty() && unpaired.len() <= changes.len() / 2 {
            self.collect(changes.take(unpaired));
            of_unpaired = Readers::default();
        }
        let mut concerned: Vec<_> =
            sums.iter().map(|sum| if *sum == 0 { Readers::default() } else { of_unpaired }).collect();
        self.mark(values, changes.len(), &pairs, &mut concerned);
        for (key, readers) in keys.iter().zip(concerned) {
            // A dimension that is itself a star join may yield pairs with a NULL key, which cancel.
            if let Some(key) = key.filter(|_| !readers.is_empty()) {
                report(key, readers);
            }
        }
    }

    /// Adds to each key the readers that can tell the two rows of any of its pairs apart.
    fn mark(&self, values: &[ArrayRef], len: usize, pairs: &[Pair], concerned: &mut [Readers]) {
        if pairs.is_empty() {
            return;
        }
        let by_column: Vec<Vec<Pair>> = values.iter().map(|column| differing(column, pairs.iter())).collect();
        for (pairs, readers) in by_column.iter().zip(&self.column_readers) {
            pairs.iter().for_each(|pair| concerned[pair.key as usize] |= *readers);
        }
        for expression in &self.expressions {
            let mut suspects = expression.columns.iter().flat_map(|column| &by_column[*column]).peekable();
            if suspects.peek().is_none() {
                continue;
            }
            let (results, failures) = expression.program.evaluate(values, len);
            let changed = if failures.is_empty() { differing(&results, suspects) } else { suspects.copied().collect() };
            changed.iter().for_each(|pair| concerned[pair.key as usize] |= expression.readers);
        }
    }

    fn all_readers(&self) -> Readers {
        let readers = self.column_readers.iter().chain(self.expressions.iter().map(|expression| &expression.readers));
        Readers(readers.fold(0, |all, readers| all | readers.0))
    }
}

/// The pairs whose values in this column are not identical. The comparison tells `-0` from `0`, and a day from 24 hours.
fn differing<'a>(column: &ArrayRef, pairs: impl Iterator<Item = &'a Pair>) -> Vec<Pair> {
    let compare =
        make_comparator(column, column, SortOptions::default()).expect("all of Freshet's types have an order");
    pairs.filter(|Pair { rows: [a, b], .. }| compare(*a as usize, *b as usize).is_ne()).copied().collect()
}
