//! Compares a view's rows with the right ones, as bags.

use std::cmp::Ordering;

use freshet_client::Row;
use serde_json::Value;

/// Floats are summed in different orders, and an oracle may give a quotient of decimals as a float.
const RELATIVE_ERROR_MAX: f64 = 1e-9;
const ABSOLUTE_ERROR_MAX: f64 = 1e-6;

#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub enum Cell {
    Null,
    /// As text, without the zeros at the end of a fraction.
    Exact(String),
    Near(f64),
}

impl Cell {
    pub fn exact(value: impl ToString) -> Cell {
        let mut text = value.to_string();
        if text.contains('.') && text.starts_with(|first: char| first.is_ascii_digit() || first == '-') {
            text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
        }
        Cell::Exact(text)
    }

    pub fn to_json(&self) -> Value {
        match self {
            Cell::Null => Value::Null,
            Cell::Exact(text) => text.as_str().into(),
            Cell::Near(number) => (*number).into(),
        }
    }

    pub fn from_json(value: &Value, near: bool) -> Cell {
        let number = || value.as_f64().or_else(|| value.as_str()?.parse().ok());
        match (value, near.then(number).flatten()) {
            (Value::Null, _) => Cell::Null,
            (_, Some(number)) => Cell::Near(number),
            (Value::String(text), None) => Cell::exact(text),
            (other, None) => Cell::exact(other),
        }
    }

    fn matches(&self, other: &Cell) -> bool {
        match (self, other) {
            (Cell::Near(a), Cell::Near(b)) => (a - b).abs() <= ABSOLUTE_ERROR_MAX + RELATIVE_ERROR_MAX * a.abs(),
            _ => self == other,
        }
    }
}

/// Describes the first difference, if there is one.
pub fn difference(expected: &[Vec<Cell>], actual: &[Row]) -> Option<String> {
    let width = expected.first().map_or(0, Vec::len);
    let near: Vec<_> = (0..width).map(|at| expected.iter().any(|row| matches!(row[at], Cell::Near(_)))).collect();
    let cell = |(at, value)| Cell::from_json(value, near.get(at) == Some(&true));
    let actual: Vec<Vec<Cell>> = actual.iter().map(|row| row.iter().enumerate().map(cell).collect()).collect();

    // Inexact columns are compared last, so that a rounding error can't reorder rows that differ elsewhere.
    let mut columns: Vec<_> = (0..width).collect();
    columns.sort_by_key(|&at| near[at]);
    let order = |a: &&Vec<Cell>, b: &&Vec<Cell>| {
        let mut orders = columns.iter().filter_map(|&at| a.get(at).partial_cmp(&b.get(at)));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    };
    let (mut expected, mut actual) = (Vec::from_iter(expected), Vec::from_iter(&actual));
    expected.sort_unstable_by(order);
    actual.sort_unstable_by(order);

    let same = |a: &[Cell], b: &[Cell]| a.len() == b.len() && a.iter().zip(b).all(|(a, b)| a.matches(b));
    let at = expected.iter().zip(&actual).take_while(|(a, b)| same(a, b)).count();
    let show = |rows: &[&Vec<Cell>]| match rows.get(at) {
        Some(row) => Value::from_iter(row.iter().map(Cell::to_json)).to_string(),
        None => "no more".to_owned(),
    };
    (at < expected.len().max(actual.len())).then(|| {
        format!(
            "expected {} among {} rows, but got {} among {}",
            show(&expected),
            expected.len(),
            show(&actual),
            actual.len()
        )
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_floats_and_quotients_may_differ_and_only_slightly() {
        let row = |count: u64| vec![Cell::Near(1.0 / 3.0), Cell::exact(count), Cell::exact("12.50")];
        let differs =
            |rows| difference(&[row(100), row(2)], &serde_json::from_value::<Vec<Row>>(rows).unwrap()).is_some();
        assert!(!differs(json!([["0.333333333", 2, "12.5"], [0.3333333333, 100, "12.500"]])));
        assert!(differs(json!([["0.3333", 2, "12.5"], [0.3333333333, 100, "12.5"]])));
        assert!(differs(json!([[0.3333333333, 2, "12.51"], [0.3333333333, 100, "12.5"]])));
        assert!(differs(json!([[0.3333333333, 2, "12.5"], [0.3333333333, 1, "12.5"]])));
        assert!(differs(json!([[0.3333333333, 2, "12.5"], [null, 100, "12.5"]])));
        assert!(differs(json!([[0.3333333333, 2, "12.5"]])));
    }
}
