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

/// Orders values as a reader expects: numbers by size, also when they come as text, and intervals by their length.
pub fn compare(left: &Value, right: &Value) -> Ordering {
    let number = |value: &Value| value.as_f64().or_else(|| value.as_str()?.parse().ok());
    match (number(left), number(right)) {
        (Some(rounded), Some(other)) => rounded.total_cmp(&other).then_with(|| {
            // They round alike, so they have the same sign, and their digits decide.
            let digits = |text: String| (text.find('.').unwrap_or(text.len()), text);
            let order = digits(text(left)).cmp(&digits(text(right)));
            if rounded < 0.0 { order.reverse() } else { order }
        }),
        (None, None) => {
            let key = |text: String| microseconds(&text).ok_or(text);
            key(text(left)).cmp(&key(text(right)))
        }
        (left, right) => left.is_none().cmp(&right.is_none()),
    }
}

/// The length of an interval such as `1 year 2 mons -3 days +04:05:06.7`. As in PostgreSQL, a month has 30 days.
fn microseconds(interval: &str) -> Option<i128> {
    let (mut words, mut total) = (interval.split(' '), 0);
    let whole = |digits: &str| digits.parse::<i64>().ok().map(i128::from);
    while let Some(word) = words.next() {
        total += if let [hours, minutes, seconds] = word.split(':').collect::<Vec<_>>()[..] {
            let seconds = (seconds.parse::<f64>().ok()? * 1e6).round() as i64;
            let time = (whole(hours)?.abs() * 60 + whole(minutes)?) * 60_000_000 + i128::from(seconds);
            if word.starts_with('-') { -time } else { time }
        } else {
            let unit = words.next()?.trim_end_matches('s');
            let (_, days) = [("year", 360), ("mon", 30), ("day", 1)].into_iter().find(|(name, _)| *name == unit)?;
            whole(word)? * days * 86_400_000_000
        };
    }
    Some(total)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_numbers_and_intervals_are_ordered_by_size() {
        let numbers = r#"[-9007199254740993, -9007199254740992, "0.10000000000000000001", "0.10000000000000000002",
            9007199254740992, 9007199254740993, 99999999999999999, 100000000000000000]"#;
        let intervals = r#"["-1 days -01:00:00", "-00:30:00", "-1 days +23:45:00", "09:00:00.5", "2 days", "100:00:00",
            "10 days", "1 mon", "1 year"]"#;
        for ascending in [numbers, intervals] {
            let values: Vec<Value> = serde_json::from_str(ascending).unwrap();
            values.windows(2).for_each(|pair| assert!(compare(&pair[0], &pair[1]).is_lt(), "{pair:?}"));
        }
    }
}
