//! Plans the kernel that serves all readers of one source's lookups. [`freshet_plan::kernel`] says how it runs.
//!
//! While it is planned, a kernel is only its store of facts and the stores of its dimensions. Each reader is an edge from the
//! facts that lists its own lookups. So the stores are shared by their contents like any other node, and a reader comes or
//! goes without a change to the others. `wiring` makes the one operator of all those edges, and `coverage` moves edges from
//! one store to another.

pub mod coverage;
mod expiry;
pub mod wiring;

use std::collections::BTreeSet;

use freshet_plan::kernel::Expiry;
use freshet_plan::{Expr, Fingerprint};
use freshet_scalar::can_fail;

use crate::demand::Read;
use crate::predicates::implied;
use crate::sources::{Columns, Conjuncts, Name, Rows, Sources, columns_of};

/// The aliases of the lookups that lead from a source to a dimension, the first one first.
pub type Path = Vec<Fingerprint>;

/// What the readers of a kernel want of its facts.
pub struct KernelShape {
    /// The facts that any reader may want, with the columns that any needs.
    pub facts: Read,
    /// True of each of those facts, so that readers need not check it.
    pub holds: Conjuncts,
    /// Its term is over the source.
    pub expiry: Option<Expiry>,
    /// The lookups of the source itself that any reader uses, by their aliases.
    pub lookups: BTreeSet<Fingerprint>,
    /// As [`freshet_plan::Node::reason`].
    pub reason: &'static str,
}

impl KernelShape {
    /// Each read must need at least one lookup of the source.
    pub fn plan(sources: &Sources, source: Fingerprint, reads: &[Read], reason: &'static str) -> Self {
        let is_own = |name: Name| sources.looked_up(source, name).is_none();
        let own_filter = |read: &Read| {
            read.rows.filter.iter().filter(|conjunct| conjunct.columns().into_iter().all(is_own)).cloned().collect()
        };
        let filter = implied(&reads.iter().map(own_filter).collect());
        // The readers of a table with a retention may come to read a store of all its rows.
        let may_move = sources.retentions.contains_key(&source);
        let holds: Conjuncts = filter.iter().filter(|conjunct| !may_move && !can_fail(conjunct)).cloned().collect();

        let mut columns = columns_of(reads.iter().flat_map(|read| read.rows.filter.difference(&holds)));
        columns.extend(reads.iter().flat_map(|read| &read.columns));
        let lookups: BTreeSet<_> =
            columns.keys().filter_map(|name| Some(sources.looked_up(source, *name)?.0)).collect();
        columns.retain(|name, _| is_own(*name));
        columns.extend(columns_of(lookups.iter().flat_map(|alias| sources.lookups[alias].fact_side())));
        columns.extend(sources.key(source).unwrap_or_default());
        let mut facts = Read { lenient: true, ..Read::new(&Rows { source, filter }, []) };
        facts.add_columns(columns);
        Self { facts, holds, expiry: expiry::common(sources, &lookups, reads), lookups, reason }
    }

    /// Whether it has any lookup but sliding windows.
    pub fn looks_up_by_key(&self, sources: &Sources) -> bool {
        self.lookups.iter().any(|alias| sources.lookups[alias].window.is_none())
    }
}

/// The lookups through which a column is read, and its name at their end.
pub fn origin(sources: &Sources, mut source: Fingerprint, mut name: Name) -> (Path, Name) {
    let mut path = Path::new();
    while let Some((alias, inner)) = sources.looked_up(source, name) {
        path.push(alias);
        (source, name) = (sources.lookups[&alias].dimension, inner);
    }
    (path, name)
}

/// Each of the columns as an expression.
pub fn bare(columns: &Columns) -> Vec<Expr> {
    columns.iter().map(|(name, ty)| Expr::column(*name, *ty)).collect()
}
