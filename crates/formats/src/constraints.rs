//! Applies a table's [`freshet_plan::Constraints`] to rows, however they have arrived.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::interleave;
use freshet_plan::{Expr, Formula, Table, Type, Value};
use freshet_protocol::Timestamp;
use freshet_rows::{array_of, value_at};
use freshet_scalar::{Program, RowFailure};

use crate::RowError;

/// A row that its table does not take.
#[derive(Debug)]
pub struct Violation {
    /// PostgreSQL's name for the condition, and its SQLSTATE.
    pub condition: (&'static str, &'static str),
    pub error: RowError,
}

const CHECK_FAILED: &str = "it violates the check constraint";

impl RowError {
    /// Whether the row was read, and a `CHECK` has refused it.
    pub fn violates_check(&self) -> bool {
        self.reason.starts_with(CHECK_FAILED)
    }
}

impl Violation {
    /// `row` is counted from 0.
    fn new(condition: (&'static str, &'static str), row: usize, column: Option<&str>, reason: String) -> Violation {
        Violation { condition, error: RowError { row: Some(row + 1), column: column.map(str::to_owned), reason } }
    }
}

/// A value of `gen_random_uuid()`.
pub fn random_uuid() -> Value {
    Value::Bytes(uuid::Uuid::new_v4().into_bytes().into())
}

fn evaluate(expr: &Expr, inputs: &[ArrayRef], rows: usize, column: Option<&str>) -> Result<ArrayRef, Violation> {
    let (values, failures) = Program::compile(expr).evaluate(inputs, rows);
    let Some(RowFailure { row, error }) = failures.into_iter().next() else { return Ok(values) };
    Err(Violation::new((error.code.name(), error.code.sqlstate()), row, column, error.message.to_string()))
}

/// The values of a column's default, for so many rows.
pub fn default_values(table: &Table, column: usize, rows: usize, now: Timestamp) -> Result<ArrayRef, Violation> {
    let default = &table.constraints.defaults[&column];
    let mut inputs = vec![array_of(Type::TimestampTz, &vec![Value::Int(now.0); rows])];
    if default.reads(Formula::RANDOM_UUID) {
        inputs.push(array_of(Type::Uuid, &Vec::from_iter((0..rows).map(|_| random_uuid()))));
    }
    evaluate(&default.expr, &inputs, rows, Some(&table.columns[column].name))
}

/// The values with `defaults` in place of those at the `missing` positions, which ascend.
pub(crate) fn with_defaults(values: &ArrayRef, missing: &[usize], defaults: &ArrayRef) -> ArrayRef {
    let mut picks = Vec::from_iter((0..values.len()).map(|row| (0, row)));
    missing.iter().enumerate().for_each(|(default, row)| picks[*row] = (1, default));
    interleave(&[values, defaults], &picks).expect("a default has its column's type")
}

/// Computes the generated columns of whole rows, in place of what those columns have, and tests the table's checks.
pub fn complete_rows(table: &Table, columns: &mut [ArrayRef]) -> Result<(), Violation> {
    let rows = columns[0].len();
    for (&column, formula) in &table.constraints.generated {
        let name = Some(&*table.columns[column].name);
        columns[column] = evaluate(&formula.expr, columns, rows, name)?;
        if table.required.contains(&column)
            && let Some(row) = (0..rows).find(|row| columns[column].is_null(*row))
        {
            return Err(Violation::new(
                ("not_null_violation", "23502"),
                row,
                name,
                "its generated value is NULL".into(),
            ));
        }
    }
    for (name, check) in &table.constraints.checks {
        let outcomes = evaluate(&check.expr, columns, rows, None)?;
        if let Some(row) = outcomes.as_boolean().iter().position(|holds| holds == Some(false)) {
            let reason = format!("{CHECK_FAILED} \"{name}\", which is {}", check.sql);
            return Err(Violation::new(("check_violation", "23514"), row, None, reason));
        }
    }
    Ok(())
}

/// As [`complete_rows`], for a batch. That may have been exported with its generated columns, whose values must then be right.
pub(crate) fn complete_batch(table: &Table, columns: &mut [ArrayRef]) -> Result<(), RowError> {
    let given = columns.to_vec();
    complete_rows(table, columns).map_err(|violation| violation.error)?;
    for (&column, formula) in &table.constraints.generated {
        let (given, computed) = (&given[column], &columns[column]);
        let differs = |row: &usize| given.is_valid(*row) && value_at(given, *row) != value_at(computed, *row);
        if let Some(row) = (0..given.len()).find(differs) {
            let reason = format!("it is generated as {}, which gives another value; leave it out", formula.sql);
            return Err(RowError { row: Some(row + 1), column: Some(table.columns[column].name.clone()), reason });
        }
    }
    crate::check_finite(table, columns)
}
