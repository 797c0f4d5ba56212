//! Decides what each join keeps: the columns that any reader needs, of the rows that any reader may want.
//!
//! With one reader this puts its filters back below the join, where they were. All lookups of a source form one chain,
//! narrow tables first, and each reader asks nothing of the chain after the last lookup that it needs.

use std::collections::{BTreeSet, HashMap};

use freshet_plan::{Expr, Fingerprint, JoinKey, JoinKind};

use crate::predicates::{can_fail, implied, is_not_null};
use crate::sources::{Columns, Conjuncts, Join, Rows, Source, Sources, aliased, columns_of};

/// What someone wants of a source.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Read {
    pub rows: Rows,
    /// Besides those of the filter.
    pub columns: Columns,
    /// As [`freshet_plan::Selection::lenient`].
    pub lenient: bool,
}

impl Read {
    pub fn new<'a>(rows: &Rows, exprs: impl IntoIterator<Item = &'a Expr>) -> Self {
        Self { rows: rows.clone(), columns: columns_of(exprs), lenient: false }
    }

    /// The last lookup that it needs, as a position in [`Sources::lookups`].
    pub fn last_lookup(&self, sources: &Sources) -> Option<usize> {
        sources.lookups_for(self.rows.source, &self.all_columns()).pop_last()
    }

    /// The source, or the alias of the lookup, after which it can first be read.
    pub fn first_tap(&self, sources: &Sources) -> Fingerprint {
        let lookup = self.last_lookup(sources).and_then(|index| sources.lookups.get_index(index));
        lookup.map_or(self.rows.source, |(alias, _)| *alias)
    }

    /// Likewise the last, if it needs any lookup: later ones may pass on all its rows and columns anyway. Aggregates
    /// meet there, so that each column is prepared once for all of them, and not again after each lookup.
    pub fn last_tap(&self, sources: &Sources, shapes: &Shapes) -> Fingerprint {
        let Some(first) = self.last_lookup(sources) else { return self.rows.source };
        let (mut tap, columns) = (self.first_tap(sources), self.all_columns());
        for next in sources.lookups.keys().skip(first + 1).filter_map(|alias| shapes.get(alias)) {
            if next.kind == JoinKind::Left
                && next.left.rows.source == self.rows.source
                && next.left.rows.filter.is_empty()
                && columns.keys().all(|name| next.left.columns.contains_key(name))
                && next.left.first_tap(sources) == tap
            {
                tap = next.alias;
            }
        }
        tap
    }

    fn all_columns(&self) -> Columns {
        let mut columns = columns_of(&self.rows.filter);
        columns.extend(&self.columns);
        columns
    }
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
}

/// The shape of each join, by its fingerprint, and of each lookup that is used, by its alias.
pub type Shapes = HashMap<Fingerprint, Shape>;

pub fn shapes(sources: &Sources) -> Shapes {
    let mut demand = Demand { sources, reads: HashMap::new() };
    let mut shapes = HashMap::new();
    let mut chains: HashMap<Fingerprint, Vec<usize>> = HashMap::new();
    for (index, lookup) in sources.lookups.values().enumerate() {
        chains.entry(lookup.source).or_default().push(index);
    }
    // Readers come first, so that each join knows all of them.
    let mut ordered: Vec<_> = sources.sources.iter().rev().collect();
    ordered.sort_by_key(|(_, source)| if let Source::Dimension { depth, .. } = source { *depth } else { 0 });
    for (&contents, source) in ordered {
        for index in chains.remove(&contents).unwrap_or_default().into_iter().rev() {
            shapes.extend(demand.lookup(index).map(|shape| (shape.alias, shape)));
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
                shapes.insert(contents, demand.shape(join, &readers, Conjuncts::new()));
            }
        }
    }
    shapes
}

struct Demand<'a> {
    sources: &'a Sources,
    /// By source and last lookup.
    reads: HashMap<(Fingerprint, Option<usize>), Vec<Read>>,
}

impl Demand<'_> {
    fn add(&mut self, read: Read) {
        self.reads.entry((read.rows.source, read.last_lookup(self.sources))).or_default().push(read);
    }

    fn lookup(&mut self, index: usize) -> Option<Shape> {
        let (&alias, lookup) = self.sources.lookups.get_index(index)?;
        let readers = self.reads.remove(&(lookup.source, Some(index)))?;
        let found = is_not_null(lookup.witness.remap(&|inner| aliased(alias, inner)));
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

        let mut columns =
            columns_of(readers.iter().flat_map(|reader| reader.rows.filter.difference(&holds)).chain(&join.condition));
        columns.extend(readers.iter().flat_map(|reader| &reader.columns));
        for (name, ty) in columns {
            match on_the_right(name) {
                Some(inner) => right.columns.insert(inner, ty),
                None => left.columns.insert(name, ty),
            };
        }
        self.add(left.clone());
        self.add(right.clone());
        let Join { kind, alias, .. } = *join;
        Shape { kind, left, right, keys: join.keys.clone(), condition: join.condition.clone(), alias, holds }
    }
}
