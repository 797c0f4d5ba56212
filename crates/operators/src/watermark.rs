//! A column's watermark is a promise: no change in this epoch or a later one, be it an insertion or a retraction, has
//! a smaller value there. NULLs may still come.
//!
//! Watermarks start at tables and at `now()`, and each node derives its own from those of its inputs. One may be absent
//! in any epoch, and none passes a gate: a node that is being built sees old rows.

use freshet_plan::{Expr, ExprKind, Function, Type, Value};

/// In microseconds, for each input and each of its columns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watermarks(pub Vec<Vec<Option<i64>>>);

impl Watermarks {
    pub fn column(&self, input: usize, column: usize) -> Option<i64> {
        *self.0.get(input)?.get(column)?
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().flatten().all(Option::is_none)
    }
}

/// The watermark of a timestamp that is computed from one input's columns, if it never falls as they rise.
pub fn watermark_of(expr: &Expr, input: usize, watermarks: &Watermarks) -> Option<i64> {
    if let Some(column) = expr.as_column() {
        return watermarks.column(input, column);
    }
    let column = rising_with(expr)?;
    let watermark = watermarks.column(input, column)?;
    let least = freshet_scalar::despite_clock_changes(expr);
    match freshet_scalar::constant(&least.substitute(&|_, ty| Expr::literal(Value::Int(watermark), ty))) {
        Ok(Value::Int(bound)) => Some(bound),
        _ => None,
    }
}

/// The one column that a timestamp depends on, if it never falls as that rises, changes of the clocks apart.
fn rising_with(expr: &Expr) -> Option<usize> {
    if !matches!(expr.ty, Type::Timestamp | Type::TimestampTz) {
        return None;
    }
    let ExprKind::Call(function, args) = &expr.kind else { return expr.as_column() };
    let fixed = |arg: &Expr| arg.columns().is_empty();
    // Adding months is not monotonic: January 30 at noon lands after January 31 at dawn.
    let duration = |arg: &Expr| matches!(arg.kind, ExprKind::Literal(Value::Interval { months: 0, .. }));
    match (function, &args[..]) {
        (Function::Cast | Function::OrNull, [time]) => rising_with(time),
        (Function::Add | Function::Subtract, [time, shift]) if duration(shift) => rising_with(time),
        (Function::Add, [shift, time]) if duration(shift) => rising_with(time),
        (Function::Named(name), [time, shift, _]) if name == "add in zone" && duration(shift) => rising_with(time),
        (Function::Named(name), [time, _]) if name == "cast in zone" => rising_with(time),
        (Function::Named(name), [unit, time, origin @ ..]) if name.starts_with("date_trunc") || name == "date_bin" => {
            rising_with(time).filter(|_| fixed(unit) && origin.iter().all(fixed))
        }
        _ => None,
    }
}
