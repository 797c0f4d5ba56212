//! Asserts that an operator's net change has no row behind a frontier.
//!
//! Such a row means that the operator, or one that reads it, may have forgotten what the row concerns. The panic stops
//! their views before the epoch is shown.

use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use foldhash::HashMap;
use freshet_plan::Value;
use freshet_rows::{Batch, value_at};

pub struct Overdue {
    /// Each column that has a frontier, with its value.
    frontiers: Vec<(usize, i64)>,
    /// The counts of the rows that were behind one.
    rows: HashMap<Vec<Value>, i64>,
}

impl Overdue {
    pub fn new(frontiers: Vec<(usize, i64)>) -> Self {
        Self { frontiers, rows: HashMap::default() }
    }

    pub fn note(&mut self, batch: &Batch) {
        for &(at, frontier) in &self.frontiers {
            let column = &batch.columns[at];
            // Arrow's kernel serves the usual case.
            let times = column.as_primitive_opt::<TimestampMicrosecondType>();
            if times.is_some_and(|times| arrow::compute::min(times).is_none_or(|least| least >= frontier)) {
                continue;
            }
            let is_behind = |row: &usize| matches!(value_at(column, *row), Value::Int(time) if time < frontier);
            for row in (0..batch.len()).filter(is_behind) {
                let count = self.rows.entry(batch.columns.iter().map(|it| value_at(it, row)).collect()).or_default();
                *count = count.wrapping_add(batch.counts[row]);
            }
        }
    }

    pub fn assert_none(&self) {
        let rows = self.rows.values().filter(|count| **count != 0).count();
        assert!(rows == 0, "{rows} rows have changed behind the frontiers {:?}", self.frontiers);
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::Type;

    use super::*;

    fn check(ty: Type, changes: &[(Value, i64)]) {
        let mut overdue = Overdue::new(vec![(0, 10)]);
        changes
            .iter()
            .for_each(|(time, count)| overdue.note(&Batch::from_values(&[ty], &[(vec![time.clone()], *count)])));
        overdue.assert_none();
    }

    #[test]
    fn nulls_and_changes_that_cancel_are_not_overdue() {
        check(Type::Date, &[(Value::Int(9), 1), (Value::Null, 1), (Value::Int(10), 1), (Value::Int(9), -1)]);
    }

    #[test]
    #[should_panic(expected = "behind the frontiers")]
    fn a_retraction_behind_the_frontier_is_overdue() {
        check(Type::TimestampTz, &[(Value::Int(9), -1), (Value::Int(11), 1)]);
    }
}
