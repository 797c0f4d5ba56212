//! Keeps infinite times out of the tables that [`freshet_plan::Alterations::finite_for`] marks.

use arrow::array::ArrayRef;
use freshet_plan::{Table, Type};
use freshet_rows::value_at;

use crate::RowError;

/// Whether the column has times, and they must be finite.
pub(crate) fn must_be_finite(table: &Table, ty: Type) -> bool {
    let item = if let Type::Array(element) = ty { element.ty() } else { ty };
    matches!(item, Type::Date | Type::Timestamp | Type::TimestampTz) && !table.alterations.finite_for.is_empty()
}

/// Whether the text of a time, or of an array of times, has an infinite one.
pub(crate) fn names_infinity(text: &str) -> bool {
    const WORD: &[u8] = b"infinity";
    text.as_bytes().windows(WORD.len()).any(|part| part.eq_ignore_ascii_case(WORD))
}

pub(crate) fn reason(table: &Table) -> String {
    let view = table.alterations.finite_for.values().next().expect("the table is marked");
    format!(
        "an infinite time is refused while the view \"{view}\" has the plan of an earlier version; \
         create it again with CREATE OR REPLACE MATERIALIZED VIEW, and with history = 'discard' if it covers rows that have expired"
    )
}

/// Fails if these columns of a table have an infinite time that it refuses.
pub fn check_finite(table: &Table, columns: &[ArrayRef]) -> Result<(), RowError> {
    for (column, values) in table.columns.iter().zip(columns).filter(|(column, _)| must_be_finite(table, column.ty)) {
        let infinities = ["infinity", "-infinity"].map(|name| freshet_scalar::parse(name, column.ty).ok());
        let is_infinite = |row: &usize| match (value_at(values, *row), column.ty) {
            (array, Type::Array(_)) if values.is_valid(*row) => {
                names_infinity(&freshet_scalar::print(&array, column.ty))
            }
            (time, _) => infinities.contains(&Some(time)),
        };
        if let Some(row) = (0..values.len()).find(is_infinite) {
            return Err(RowError { row: Some(row + 1), column: Some(column.name.clone()), reason: reason(table) });
        }
    }
    Ok(())
}
