//! Compares our values with the text that PostgreSQL prints.
//!
//! Values that SQL holds equal are the same here, such as `1 day` and `24:00:00`, since a query may show either of
//! two that it groups. A `numeric` of a fixed scale has one spelling, which must be PostgreSQL's. Only floats may differ, and
//! only in their last digits.

use std::collections::BTreeMap;

use freshet_plan::{Type, Value};
use freshet_scalar::{print, text};

pub(crate) type Row = Vec<Option<String>>;

pub(crate) fn printed(values: &[Value], types: &[Type]) -> Row {
    values.iter().zip(types).map(|(value, &ty)| (*value != Value::Null).then(|| print(value, ty))).collect()
}

pub(crate) fn show(row: &Row) -> String {
    format!("({})", row.iter().map(|cell| cell.as_deref().unwrap_or("NULL")).collect::<Vec<_>>().join(", "))
}

/// PostgreSQL's short name for the type.
pub(crate) fn short_name(ty: Type) -> String {
    let prefix = if let Type::Array(_) = ty { "_" } else { "" };
    format!("{prefix}{}", freshet_scalar::oid::known_type(ty).name)
}

pub(crate) fn canonical(cell: &str, ty: Type) -> String {
    match ty {
        Type::VarNumeric if cell.contains('.') => cell.trim_end_matches('0').trim_end_matches('.').to_owned(),
        Type::Array(element) if let Ok(items) = text::array_items(cell) => {
            format!(
                "{:?}",
                items.iter().map(|item| item.as_deref().map(|item| canonical(item, element.ty()))).collect::<Vec<_>>()
            )
        }
        Type::Float4 | Type::Float8 if cell == "-0" => "0".to_owned(),
        Type::TimestampTz if let Ok(time) = freshet_scalar::parse(cell, ty) => freshet_scalar::print(&time, ty),
        // An offset of over 16 hours can be read back only as the name of a zone.
        Type::TimestampTz if let Ok(time) = freshet_scalar::parse(&cell.replace('+', " UTC-"), ty) => {
            freshet_scalar::print(&time, ty)
        }
        Type::Interval => text::interval(cell).map_or(cell.to_owned(), |interval| format!("{} us", interval.span())),
        _ => cell.to_owned(),
    }
}

pub(crate) fn is_close(a: &str, b: &str, ty: Type) -> bool {
    let tolerance = match ty {
        Type::Float4 => 1e-6,
        Type::Float8 => 1e-12,
        _ => return a == b,
    };
    let is_near = |(a, b): (f64, f64)| (a - b).abs() <= tolerance * a.abs().min(b.abs()).max(1.0);
    a == b || a.parse().ok().zip(b.parse().ok()).is_some_and(is_near)
}

/// The rows that only the first bag has, and those that only the second has.
pub(crate) fn difference(bags: [&[Row]; 2], types: &[Type]) -> [Vec<Row>; 2] {
    let mut balance = BTreeMap::<Row, isize>::new();
    for (rows, sign) in bags.into_iter().zip([1, -1]) {
        for row in rows {
            let row = row.iter().zip(types).map(|(cell, &ty)| cell.as_deref().map(|cell| canonical(cell, ty)));
            *balance.entry(row.collect()).or_default() += sign;
        }
    }
    let [mut first, mut second] = [1, -1].map(|sign| {
        balance.iter().flat_map(|(row, count)| vec![row.clone(); (count * sign).max(0) as usize]).collect::<Vec<_>>()
    });
    let matches = |a: &Row, b: &Row| {
        a.iter()
            .zip(b)
            .zip(types)
            .all(|((a, b), &ty)| a.as_ref().zip(b.as_ref()).map_or(a == b, |(a, b)| is_close(a, b, ty)))
    };
    first.retain(|row| second.iter().position(|other| matches(row, other)).map(|at| second.swap_remove(at)).is_none());
    [first, second]
}
