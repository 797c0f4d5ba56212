//! Finds the facts that a kernel may forget, because they have left the windows of all its readers for good.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::kernel::Expiry;
use freshet_plan::{Comparison, Expr, ExprKind, Fingerprint, Function, Type, Value};
use freshet_scalar::despite_clock_changes;

use crate::demand::Read;
use crate::sources::{Name, Sources};

/// `None` unless, by one of these lookups, all readers want only the facts that are newer than some function of `now()`.
pub fn common(sources: &Sources, lookups: &BTreeSet<Fingerprint>, reads: &[Read]) -> Option<Expiry> {
    lookups.iter().find_map(|alias| {
        let window = sources.lookups[alias].window.as_ref().filter(|window| window.is_clock)?;
        let bounds: BTreeSet<Expr> =
            reads.iter().map(|read| lower_bound(sources, *alias, read)).collect::<Option<_>>()?;
        Some(Expiry { term: window.term.clone(), bounds: bounds.into_iter().collect() })
    })
}

fn lower_bound(sources: &Sources, alias: Fingerprint, read: &Read) -> Option<Expr> {
    read.rows.filter.iter().find_map(|conjunct| {
        let ExprKind::Call(Function::Compare(Comparison::Gt | Comparison::GtEq), sides) = &conjunct.kind else {
            return None;
        };
        let inner: Option<BTreeMap<Name, Name>> =
            sides[1].columns().into_iter().map(|name| Some((name, sources.on_the_right(alias, name)?))).collect();
        let inner = inner.filter(|inner| !inner.is_empty())?;
        Some(sides[1].remap(&|name| inner[&name])).filter(never_falls).as_ref().map(despite_clock_changes)
    })
}

/// Whether this function of `now()` is known never to decrease, except when the clocks of a time zone are changed.
fn never_falls(expr: &Expr) -> bool {
    let is_time = matches!(expr.ty, Type::Timestamp | Type::TimestampTz | Type::Date);
    let is_fixed_span =
        |span: &Expr| matches!(span.kind, ExprKind::Literal(Value::Interval { months: 0, .. } | Value::Int(_)));
    let is_literal = |expr: &Expr| matches!(expr.kind, ExprKind::Literal(_));
    is_time
        && match &expr.kind {
            ExprKind::Column(_) => true,
            ExprKind::Literal(_) => false,
            ExprKind::Call(function, args) => match (function, &args[..]) {
                (Function::Cast | Function::OrNull, [time]) => never_falls(time),
                (Function::Add | Function::Subtract, [time, span]) => is_fixed_span(span) && never_falls(time),
                (Function::Named(name), [time, _]) if name == "cast in zone" => never_falls(time),
                (Function::Named(name), [field, time]) => {
                    name == "date_trunc" && is_literal(field) && never_falls(time)
                }
                (Function::Named(name), [field, time, _]) if name == "date_trunc in zone" => {
                    is_literal(field) && never_falls(time)
                }
                (Function::Named(name), [time, span, _]) => {
                    name == "add in zone" && is_fixed_span(span) && never_falls(time)
                }
                _ => false,
            },
        }
}
