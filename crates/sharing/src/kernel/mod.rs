//! Plans the kernel that serves all readers of one source's lookups. [`freshet_plan::kernel`] says how it runs.
//!
//! While it is planned, a kernel is only its store of facts and the stores of its dimensions. Each reader is an edge from the
//! facts that lists its own lookups. So the stores are shared by their contents like any other node, and a reader comes or
//! goes without a change to the others. `wiring` makes the one operator of all those edges, and `coverage` moves edges from
//! one store to another.

pub mod coverage;
mod expiry;
pub mod wiring;

use std::collections::{BTreeMap, BTreeSet};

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

/// The kernels of one source. There is just one, under `None`, unless every reader is done with old facts by some window.
/// Each of those windows then has a kernel under its alias, since a kernel forgets facts by only one term.
pub struct SourceKernels(pub BTreeMap<Option<Fingerprint>, KernelShape>);

impl SourceKernels {
    /// Each read must need at least one lookup of the source.
    pub fn plan(sources: &Sources, source: Fingerprint, reads: Vec<Read>, reason: &'static str) -> Self {
        let windows: Option<Vec<_>> = reads.iter().map(|read| expiry::window(sources, read)).collect();
        let mut groups = BTreeMap::<_, Vec<Read>>::new();
        for (number, read) in reads.into_iter().enumerate() {
            groups.entry(windows.as_ref().map(|windows| windows[number])).or_default().push(read);
        }
        let plan = |(window, reads): (_, Vec<Read>)| (window, KernelShape::plan(sources, source, &reads, reason));
        Self(groups.into_iter().map(plan).collect())
    }

    /// Which of them serves one of the reads that they were planned for.
    pub fn serving(&self, sources: &Sources, read: &Read) -> Option<Fingerprint> {
        if self.0.contains_key(&None) { None } else { expiry::window(sources, read) }
    }

    /// Whether they have any lookup but sliding windows.
    pub fn look_up_by_key(&self, sources: &Sources) -> bool {
        self.0.values().flat_map(|kernel| &kernel.lookups).any(|alias| sources.lookups[alias].window.is_none())
    }
}

impl KernelShape {
    fn plan(sources: &Sources, source: Fingerprint, reads: &[Read], reason: &'static str) -> Self {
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
        let facts = Read { rows: Rows { source, filter }, columns, lenient: true };
        Self { facts, holds, expiry: expiry::common(sources, reads), lookups, reason }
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
