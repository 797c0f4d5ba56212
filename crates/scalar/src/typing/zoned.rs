//! Applies the session's time zone, which affects how a `timestamptz` is parsed and printed, which fields it has, and
//! how days are added to it.
//!
//! The zone is added as an argument to the calls that depend on it, so evaluation needs to know nothing of sessions. Nor does the
//! planner, which shares only equal expressions. In UTC nothing is added.

use std::cell::RefCell;

use freshet_plan::{Element, Expr, ExprKind, Function, Type, Value};

use super::coerce::cast;
use super::functions::text;
use crate::{Result, Zone, fold};

thread_local! {
    /// The zone in which expressions are being typed, or `None` for UTC. It is a thread-local because every typing rule
    /// may insert a cast, so the zone would otherwise be a parameter of all of them.
    static SESSION_ZONE: RefCell<Option<Zone>> = const { RefCell::new(None) };
}

/// Runs `work`, and types the expressions that it builds as in a session with this time zone.
pub fn in_time_zone<T>(zone: &Zone, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Zone>);
    impl Drop for Restore {
        fn drop(&mut self) {
            SESSION_ZONE.set(self.0.take());
        }
    }
    let _restore = Restore(SESSION_ZONE.replace((!zone.is_utc()).then(|| zone.clone())));
    work()
}

/// An array of the values of `generate_series`, if the session's zone decides how long its steps are.
pub fn zoned_series([start, stop, step]: [&Expr; 3]) -> Option<Expr> {
    (start.ty == Type::TimestampTz && !is_in_utc() && !is_hours(step)).then(|| {
        let args = vec![start.clone(), stop.clone(), step.clone(), zone_argument()];
        Expr::call(Function::Named("series in zone".to_owned()), args, Type::Array(Element::TimestampTz))
    })
}

/// Whether expressions are being typed in UTC.
pub fn is_in_utc() -> bool {
    SESSION_ZONE.with_borrow(Option::is_none)
}

/// The name of the session's zone, as a literal.
pub(super) fn zone_argument() -> Expr {
    SESSION_ZONE.with_borrow(|zone| text(zone.as_ref().map_or("UTC", Zone::name)))
}

/// A cast that depends on the session's zone, or `None` for any other.
pub(super) fn zoned_cast(expr: &Expr, ty: Type) -> Option<Expr> {
    let is_zoned = |ty| matches!(ty, Type::TimestampTz | Type::Array(Element::TimestampTz));
    let depends = !is_in_utc() && (is_zoned(expr.ty) || is_zoned(ty));
    depends.then(|| Expr::call(Function::Named("cast in zone".to_owned()), vec![expr.clone(), zone_argument()], ty))
}

/// Whether it is a constant interval without days and months.
fn is_hours(span: &Expr) -> bool {
    span.ty == Type::Interval
        && matches!(fold(span.clone()).kind, ExprKind::Literal(Value::Interval { months: 0, days: 0, .. }))
}

/// The call, changed to fail unless the zone that it has at this position is [checked](Zone::checked).
pub(super) fn with_checked_zone(mut call: Expr, at: usize) -> Expr {
    if let ExprKind::Call(_, args) = &mut call.kind {
        let checked = Expr::call(Function::Named("checked zone".to_owned()), vec![args[at].clone()], Type::Text);
        if !args[at].columns().is_empty() || crate::constant(&checked).is_err() {
            args[at] = checked;
        }
    }
    call
}

/// The call of a builtin, changed to see its `timestamptz` arguments in the session's zone.
pub(super) fn zoned_call(function: Function, mut args: Vec<Expr>, ty: Type) -> Result<Expr> {
    let named = |name: &str, args: Vec<Expr>| {
        Expr::call(Function::Named(name.to_owned()), [args, vec![zone_argument()]].concat(), ty)
    };
    let (name, types) = (crate::builtins::name_of(&function), args.iter().map(|arg| arg.ty).collect::<Vec<_>>());
    Ok(match (name, &types[..]) {
        _ if is_in_utc() => Expr::call(function, args, ty),
        // Hours are as long in every zone, and the planner knows more about a plain sum.
        ("+" | "-", _) if args.iter().any(is_hours) => Expr::call(function, args, ty),
        ("+", [Type::TimestampTz, Type::Interval]) => named("add in zone", args),
        ("+", [Type::Interval, Type::TimestampTz]) => named("add in zone", args.into_iter().rev().collect()),
        ("-", [Type::TimestampTz, Type::Interval]) => {
            let backwards = super::unary("-", args.remove(1))?;
            named("add in zone", vec![args.remove(0), backwards])
        }
        ("date_trunc", [_, Type::TimestampTz]) => named("date_trunc in zone", args),
        ("extract", [_, Type::TimestampTz]) => named("extract in zone", args),
        ("date part", [_, Type::TimestampTz]) => named("date part in zone", args),
        ("to_timestamp", [Type::Text, Type::Text]) => named("to_timestamp in zone", args),
        ("age", [Type::TimestampTz, Type::TimestampTz]) => {
            Expr::call(function, args.into_iter().map(|arg| cast(arg, Type::Timestamp)).collect::<Result<_>>()?, ty)
        }
        _ => Expr::call(function, args, ty),
    })
}
