//! Rows as text for a terminal.

use std::cmp::Ordering;

use comfy_table::{CellAlignment, Table};
use freshet_client::{Column, Row};
use serde_json::Value;

/// Lays out cells under their headings. The columns for which `is_number` holds are aligned on the right.
pub fn grid<'a>(
    headings: impl IntoIterator<Item = &'a str>,
    rows: impl IntoIterator<Item = Vec<String>>,
    is_number: impl Fn(usize) -> bool,
) -> String {
    let mut table = Table::new();
    table.load_preset("     ──            ").set_header(headings).add_rows(rows);
    for column in table.column_iter_mut().filter(|column| is_number(column.index)) {
        column.set_cell_alignment(CellAlignment::Right);
    }
    table.trim_fmt()
}

pub fn rows<'a>(columns: &[Column], rows: impl IntoIterator<Item = &'a Row>) -> String {
    let cells = rows.into_iter().map(|row| row.iter().map(text).collect());
    grid(columns.iter().map(|column| column.name.as_str()), cells, |index| is_number(&columns[index]))
}

/// Orders values as a reader expects: numbers by size, also when they come as text.
pub fn compare(left: &Value, right: &Value) -> Ordering {
    let number = |value: &Value| value.as_f64().or_else(|| value.as_str()?.parse().ok());
    match (number(left), number(right)) {
        (Some(left), Some(right)) => left.total_cmp(&right),
        (None, None) => text(left).cmp(&text(right)),
        (left, right) => left.is_none().cmp(&right.is_none()),
    }
}

fn text(value: &Value) -> String {
    match value {
        Value::Null => "NULL".to_owned(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

fn is_number(column: &Column) -> bool {
    ["smallint", "integer", "bigint", "real", "double", "numeric"].iter().any(|name| column.type_name.starts_with(name))
}
