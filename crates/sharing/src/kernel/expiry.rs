//! Finds the facts that a kernel may forget, because they have left the windows of all its readers for good.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::kernel::Expiry;
use freshet_plan::{Comparison, Expr, ExprKind, Fingerprint, Function, Type, Value};
use freshet_scalar::despite_clock_changes;

use crate::demand::Read;
use crate::sources::{Name, Sources};

/// The alias of a window over `now()` by which this reader is done with the oldest facts, if it has one.
pub fn window(sources: &Sources, read: &Read) -> Option<Fingerprint> {
    let lookups = read.lookups(sources).into_iter().filter_map(|index| sources.lookups.get_index(index));
    let clocks = lookups.filter(|(_, lookup)| lookup.window.as_ref().is_some_and(|window| window.is_clock));
    clocks.map(|(alias, _)| *alias).filter(|alias| final_bounds(sources, *alias, read).is_some()).min()
}

/// `None` unless all readers are done with the oldest facts by the first one's [`window`].
pub fn common(sources: &Sources, reads: &[Read]) -> Option<Expiry> {
    let (alias, mut bounds) = (window(sources, reads.first()?)?, BTreeSet::new());
    for read in reads {
        bounds.extend(final_bounds(sources, alias, read)?.iter().map(despite_clock_changes));
    }
    Some(Expiry { term: sources.lookups[&alias].window.as_ref()?.term.clone(), bounds: bounds.into_iter().collect() })
}

/// Bounds that never fall, such that a fact below all of them makes no further difference to the reader.
fn final_bounds(sources: &Sources, alias: Fingerprint, read: &Read) -> Option<Vec<Expr>> {
    let bound = |conjunct: &Expr| {
        let ExprKind::Call(Function::Compare(comparison), sides) = &conjunct.kind else { return None };
        let inner: Option<BTreeMap<Name, Name>> =
            sides[1].columns().into_iter().map(|name| Some((name, sources.on_the_right(alias, name)?))).collect();
        let inner = inner.filter(|inner| !inner.is_empty())?;
        Some((matches!(comparison, Comparison::Gt | Comparison::GtEq), sides[1].remap(&|name| inner[&name])))
    };
    let bounds: Vec<(bool, Expr)> = read.rows.filter.iter().filter_map(bound).collect();
    if let Some((_, lower)) = bounds.iter().find(|(is_lower, bound)| *is_lower && never_falls(bound)) {
        return Some(vec![lower.clone()]);
    }
    // A fact below an upper bound stays in the window, so only an edit of another lookup could concern it.
    let is_final = read.lookups(sources).len() == 1 && bounds.iter().all(|(_, bound)| never_falls(bound));
    (is_final && !bounds.is_empty()).then(|| bounds.into_iter().map(|(_, bound)| bound).collect())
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
