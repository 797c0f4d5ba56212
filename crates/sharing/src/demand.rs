//! Decides what each join keeps: the columns that any reader needs, of the rows that any reader may want.
//!
//! With one reader this puts its filters back below the join, where they were. The lookups of a source with many readers
//! become one [kernel](crate::kernel). Those of a source with few form a chain of joins, in which each join can drop the rows that
//! nobody wants. The lookups that are likely to drop the most come first, and otherwise those in narrow tables.
//! A reader asks nothing of the chain after the last lookup that it needs.

use std::collections::{BTreeSet, HashMap};

use freshet_plan::kernel::Strategy;
use freshet_plan::{Expr, Fingerprint, JoinKey, JoinKind};
use freshet_scalar::can_fail;

use crate::kernel::SourceKernels;
use crate::predicates::{implied, is_not_null, selectivity};
use crate::sources::{Columns, Conjuncts, Join, Rows, Source, Sources, aliased, columns_of};

/// A kernel has a fixed cost of three stages, and copies all columns of its dimensions. It pays with so many readers.
pub const KERNEL_READERS_MIN: usize = 4;

/// What someone wants of a source.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Read {
    pub rows: Rows,
    /// The columns that it needs beside those of the filter.
    pub columns: Columns,
    /// As [`freshet_plan::Selection::lenient`].
    pub lenient: bool,
}

impl Read {
    pub fn new<'a>(rows: &Rows, terms: impl IntoIterator<Item = &'a Expr>) -> Self {
        Self { rows: rows.clone(), columns: columns_of(terms), lenient: false }
    }

    /// The lookups that it needs, as positions in [`Sources::lookups`].
    pub fn lookups(&self, sources: &Sources) -> BTreeSet<usize> {
        let mut columns = columns_of(&self.rows.filter);
        columns.extend(&self.columns);
        sources.lookups_for(self.rows.source, &columns)
    }

    /// Of the lookups that it needs, the one that comes last in a chain.
    fn last_lookup(&self, sources: &Sources, order: &ChainOrder) -> Option<usize> {
        self.lookups(sources).into_iter().max_by_key(|lookup| order.get(lookup))
    }

    /// Where it is served.
    pub fn tap(&self, sources: &Sources, shapes: &Shapes) -> Place {
        let source = self.rows.source;
        match self.last_lookup(sources, &shapes.chain_order).and_then(|last| sources.lookups.get_index(last)) {
            None => Place::Source(source),
            Some(_) if shapes.kernels.contains_key(&source) => {
                Place::Kernel(source, shapes.kernels[&source].serving(sources, self))
            }
            Some((alias, _)) => Place::Lookup(*alias),
        }
    }
}

/// Somewhere that rows can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    Source(Fingerprint),
    /// After the lookup with this alias, in a chain of joins.
    Lookup(Fingerprint),
    /// In the kernel whose facts are this source, and that is [`SourceKernels::serving`] the read.
    Kernel(Fingerprint, Option<Fingerprint>),
}

/// A join as it will run.
#[derive(Debug, serde::Serialize)]
pub struct Shape {
    pub kind: JoinKind,
    pub left: Read,
    pub right: Read,
    pub keys: Vec<JoinKey>,
    pub condition: Option<Expr>,
    pub alias: Fingerprint,
    /// True of every row that it yields.
    pub holds: Conjuncts,
    /// Whether its output has the columns of its right input.
    pub yields_right: bool,
}

/// For each lookup in a chain, by its position in [`Sources::lookups`], how many joins of the chain come before it.
type ChainOrder = HashMap<usize, usize>;

#[derive(Default)]
pub struct Shapes {
    chain_order: ChainOrder,
    /// Of each join by its fingerprint, and of each lookup in a chain by its alias.
    pub joins: HashMap<Fingerprint, Shape>,
    /// By source.
    pub kernels: HashMap<Fingerprint, SourceKernels>,
}

pub fn shapes(sources: &Sources) -> Shapes {
    let mut demand = Demand { sources, reads: HashMap::new(), chain_order: ChainOrder::new() };
    let mut shapes = Shapes::default();
    let mut chains: HashMap<Fingerprint, Vec<usize>> = HashMap::new();
    for (index, lookup) in sources.lookups.values().enumerate() {
        chains.entry(lookup.source).or_default().push(index);
    }
    // Readers come first, so that each join knows all of them.
    let mut ordered: Vec<_> = sources.sources.iter().rev().collect();
    ordered.sort_by_key(|(_, source)| if let Source::Dimension { depth, .. } = source { *depth } else { 0 });
    for (&contents, source) in ordered {
        let lookups = chains.remove(&contents).unwrap_or_default();
        shapes.kernels.extend(demand.kernel(contents, &lookups).map(|kernel| (contents, kernel)));
        for index in demand.order_chain(contents, lookups).into_iter().rev() {
            shapes.joins.extend(demand.lookup(index).map(|shape| (shape.alias, shape)));
        }
        match source {
            Source::Dimension { .. } => {}
            Source::Step { inputs, .. } => {
                inputs.iter().for_each(|input| demand.add(Read::new(&input.rows, &input.columns)))
            }
            Source::Sink(_, input) => demand.add(Read::new(&input.rows, &input.columns)),
            Source::Aggregate { parts, .. } => {
                parts.iter().for_each(|(rows, part)| demand.add(Read::new(rows, part.exprs())))
            }
            Source::Join(join) => {
                let readers = demand.reads.remove(&(contents, None)).unwrap_or_default();
                shapes.joins.insert(contents, demand.shape(join, &readers, Conjuncts::new()));
            }
        }
    }
    Shapes { chain_order: demand.chain_order, ..shapes }
}

struct Demand<'a> {
    sources: &'a Sources,
    /// By source and last lookup.
    reads: HashMap<(Fingerprint, Option<usize>), Vec<Read>>,
    chain_order: ChainOrder,
}

impl Demand<'_> {
    fn add(&mut self, read: Read) {
        self.reads.entry((read.rows.source, read.last_lookup(self.sources, &self.chain_order))).or_default().push(read);
    }

    /// Orders the lookups of a source by the share of the rows that its readers are likely to want after each.
    fn order_chain(&mut self, source: Fingerprint, mut lookups: Vec<usize>) -> Vec<usize> {
        let sources = self.sources;
        let reads: Vec<Read> =
            lookups.iter().filter_map(|last| self.reads.remove(&(source, Some(*last)))).flatten().collect();
        let wanted_share = |lookup: &usize| {
            let (alias, _) = sources.lookups.get_index(*lookup).expect("a lookup of this source");
            let tests_it = |conjunct: &&Expr| {
                conjunct.columns().into_iter().all(|name| sources.on_the_right(*alias, name).is_some())
            };
            let of_read = |read: &Read| read.rows.filter.iter().filter(tests_it).map(selectivity).product::<f64>();
            reads.iter().map(of_read).sum::<f64>().min(1.0)
        };
        // The bits of floats that are not negative sort as the floats do.
        lookups.sort_by_cached_key(|lookup| wanted_share(lookup).to_bits());
        self.chain_order.extend(lookups.iter().copied().zip(0..));
        reads.into_iter().for_each(|read| self.add(read));
        lookups
    }

    /// Takes all reads of these lookups of a source, if a kernel is the better way to serve them.
    fn kernel(&mut self, source: Fingerprint, lookups: &[usize]) -> Option<SourceKernels> {
        let sources = self.sources;
        let reads = || lookups.iter().filter_map(|last| self.reads.get(&(source, Some(*last)))).flatten();
        let slides =
            |read: &Read| read.lookups(sources).into_iter().any(|index| sources.lookups[index].window.is_some());
        let reason = match (sources.strategy, reads().count()) {
            (Strategy::NeverKernel, _) | (_, 0) => return None,
            (Strategy::AlwaysKernel, _) => "the strategy is to use kernels",
            (_, KERNEL_READERS_MIN..) => "many views look something up from these rows",
            _ if sources.is_stored(source) => "other views look something up from this table too",
            _ if reads().any(slides) => "a sliding window passes over these rows",
            _ => return None,
        };
        let reads: Vec<Read> =
            lookups.iter().filter_map(|last| self.reads.remove(&(source, Some(*last)))).flatten().collect();
        let kernel = SourceKernels::plan(sources, source, reads, reason);
        kernel.0.values().for_each(|shape| self.add(shape.facts.clone()));
        Some(kernel)
    }

    fn lookup(&mut self, index: usize) -> Option<Shape> {
        let (&alias, lookup) = self.sources.lookups.get_index(index)?;
        let readers = self.reads.remove(&(lookup.source, Some(index)))?;
        let found =
            is_not_null(lookup.witness.as_ref().expect("a window is in a star").remap(&|inner| aliased(alias, inner)));
        let inner = readers.iter().all(|reader| reader.rows.filter.contains(&found));
        let join = Join {
            kind: if inner { JoinKind::Inner } else { JoinKind::Left },
            left: Rows { source: lookup.source, filter: Conjuncts::new() },
            right: Rows { source: lookup.dimension, filter: Conjuncts::new() },
            keys: lookup.keys.clone(),
            condition: None,
            alias,
        };
        Some(self.shape(&join, &readers, inner.then_some(found).into_iter().collect()))
    }

    fn shape(&mut self, join: &Join, readers: &[Read], mut holds: Conjuncts) -> Shape {
        let sources = self.sources;
        let on_the_right = |name| sources.on_the_right(join.alias, name);
        let mut push = |right: bool| {
            let is_movable = |conjunct: &&Expr| {
                !holds.contains(conjunct)
                    && conjunct.columns().into_iter().all(|name| on_the_right(name).is_some() == right)
            };
            let filters = readers.iter().map(|reader| reader.rows.filter.iter().filter(is_movable).cloned().collect());
            let pushed = implied(&filters.collect::<BTreeSet<Conjuncts>>());
            holds.extend(pushed.iter().filter(|conjunct| !can_fail(conjunct)).cloned());
            pushed
        };
        let mut left = Read::new(&join.left, join.keys.iter().map(|key| &key.left));
        let mut right = Read::new(&join.right, join.keys.iter().map(|key| &key.right));
        if join.filters_commute_left() {
            (left.rows.filter, left.lenient) = (push(false), true);
        }
        if join.filters_commute_right() {
            let inner = |conjunct: &Expr| conjunct.remap(&|name| on_the_right(name).expect("a right column"));
            (right.rows.filter, right.lenient) = (push(true).iter().map(inner).collect(), true);
        }

        let mut columns = columns_of(readers.iter().flat_map(|reader| reader.rows.filter.difference(&holds)));
        columns.extend(readers.iter().flat_map(|reader| &reader.columns));
        let yields_right = match join.kind {
            JoinKind::Semi | JoinKind::Anti => false,
            JoinKind::Inner if join.condition.is_some() => columns.keys().any(|name| on_the_right(*name).is_some()),
            _ => true,
        };
        columns.extend(columns_of(&join.condition));
        for (name, ty) in columns {
            match on_the_right(name) {
                Some(inner) => right.columns.insert(inner, ty),
                None => left.columns.insert(name, ty),
            };
        }
        self.add(left.clone());
        self.add(right.clone());
        let Join { kind, alias, .. } = *join;
        Shape {
            kind,
            left,
            right,
            keys: join.keys.clone(),
            condition: join.condition.clone(),
            alias,
            holds,
            yields_right,
        }
    }
}
