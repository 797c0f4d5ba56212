//! Finds the facts that a kernel may forget, because they have left the windows of all its readers for good.

use std::collections::{BTreeMap, BTreeSet};

use freshet_bounds::rises_with;
use freshet_plan::kernel::Expiry;
use freshet_plan::{Comparison, Expr, ExprKind, Fingerprint, Function};

use crate::demand::Read;
use crate::sources::{Name, Sources};

/// The alias of a window that never goes back, and by which this reader is done with the oldest facts, if it has one.
pub fn window(sources: &Sources, read: &Read) -> Option<Fingerprint> {
    let lookups = read.lookups(sources).into_iter().filter_map(|index| sources.lookups.get_index(index));
    let clocks = lookups.filter(|(_, lookup)| {
        lookup.window.as_ref().is_some_and(|window| window.is_clock || window.newest_of.is_some())
    });
    clocks.map(|(alias, _)| *alias).filter(|alias| final_bounds(sources, *alias, read).is_some()).min()
}

/// `None` unless all readers are done with the oldest facts by the first one's [`window`].
pub fn common(sources: &Sources, reads: &[Read]) -> Option<Expiry> {
    let (alias, mut bounds) = (window(sources, reads.first()?)?, BTreeSet::new());
    for read in reads {
        bounds.extend(final_bounds(sources, alias, read)?);
    }
    let window = sources.lookups[&alias].window.as_ref()?;
    Some(Expiry { term: window.term.clone(), bounds: bounds.into_iter().collect(), newest_of: window.newest_of })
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
    if let Some((_, lower)) = bounds.iter().find(|(is_lower, bound)| *is_lower && rises_with(bound).is_some()) {
        return Some(vec![lower.clone()]);
    }
    // A fact below an upper bound stays in the window, so only an edit of another lookup could concern it. But a table's
    // newest time is NULL while it is empty, and then no fact is in the window yet.
    let is_final = sources.lookups[&alias].window.as_ref()?.is_clock
        && read.lookups(sources).len() == 1
        && bounds.iter().all(|(_, bound)| rises_with(bound).is_some());
    (is_final && !bounds.is_empty()).then(|| bounds.into_iter().map(|(_, bound)| bound).collect())
}
