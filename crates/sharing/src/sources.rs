//! The relations that views read, each held once, under a fingerprint of what it contains.
//!
//! Here a column is known not by its position but by a [`Name`], which stays the same whichever other columns a join
//! comes to keep. So a view's fingerprints do not depend on other views, and its state outlives any replanning.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use freshet_plan::{Aggregate, Cutoff, Expr, ExprKind, Fingerprint, JoinKey, JoinKind, Op, Task, Type};
use freshet_protocol::{CatalogVersion, TableId, ViewId};
use indexmap::IndexMap;
use serde::Serialize;

use crate::crowds::Crowds;

/// What stands in `ExprKind::Column`: a position in the leftmost source, or a hash for a column that was joined to it.
pub type Name = usize;

pub type Columns = BTreeMap<Name, Type>;

/// A row passes if all are true.
pub type Conjuncts = BTreeSet<Expr>;

pub fn fingerprint(value: &impl Serialize) -> Fingerprint {
    freshet_limits::interruption_point();
    Fingerprint(xxhash_rust::xxh3::xxh3_128(&postcard::to_stdvec(value).expect("plans are plain data")))
}

pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Columns {
    let mut columns = Columns::new();
    let mut unread: Vec<&Expr> = exprs.into_iter().collect();
    while let Some(expr) = unread.pop() {
        match &expr.kind {
            ExprKind::Column(name) => drop(columns.insert(*name, expr.ty)),
            ExprKind::Literal(_) => {}
            ExprKind::Call(_, args) => unread.extend(args),
        }
    }
    columns
}

/// Some rows of a source. Expressions over them may also name the columns of the source's [`Lookup`]s.
#[derive(Clone, Debug, Serialize)]
pub struct Rows {
    pub source: Fingerprint,
    pub filter: Conjuncts,
}

/// Any plan, once normalized.
#[derive(Clone, Debug, Serialize)]
pub struct Query {
    pub rows: Rows,
    pub columns: Vec<Expr>,
}

#[derive(Debug, Serialize)]
pub enum Source {
    /// An operator that is taken as it is. A table that forgets covers other rows for views `since` another version.
    Step {
        task: Task,
        inputs: Vec<Query>,
        types: Vec<Type>,
        since: Option<CatalogVersion>,
    },
    /// A keyed table as the right side of lookups. It has lookups of its own, one step further from the facts.
    Dimension {
        table: TableId,
        types: Vec<Type>,
        depth: usize,
    },
    Join(Join),
    /// The sum of its parts, which have the same groups and calls but for their arguments and filters.
    Aggregate {
        parts: Vec<(Rows, Aggregate)>,
        append_only: bool,
        cutoff: Option<Cutoff>,
    },
    Sink(ViewId, Query),
}

/// The left columns keep their names. The right ones are renamed by `alias`, in `condition` too but not in `keys`.
#[derive(Debug, Serialize)]
pub struct Join {
    pub kind: JoinKind,
    pub left: Rows,
    pub right: Rows,
    pub keys: Vec<JoinKey>,
    pub condition: Option<Expr>,
    pub alias: Fingerprint,
}

/// A left join to a keyed table on its whole key. It adds columns and never rows, so it is no source of its own:
/// whoever names its columns gets it, and whoever does not is not harmed by it.
#[derive(Debug, Serialize)]
pub struct Lookup {
    pub source: Fingerprint,
    pub dimension: Fingerprint,
    pub keys: Vec<JoinKey>,
    /// A right column that is NULL only if nothing matched, by its name in the table.
    pub witness: Expr,
}

#[derive(Default)]
pub struct Sources {
    /// Each comes after those that it reads.
    pub sources: IndexMap<Fingerprint, Source>,
    /// By alias. Each comes after those that its keys name.
    pub lookups: IndexMap<Fingerprint, Lookup>,
    pub crowds: Crowds,
    append_only: BTreeSet<Fingerprint>,
    origins: HashMap<Name, (Fingerprint, Name)>,
}

impl Sources {
    pub fn add(&mut self, source: Source, append_only: bool) -> Fingerprint {
        let contents = match &source {
            Source::Sink(view, _) | Source::Step { task: Task::Op(Op::View(view)), .. } => {
                fingerprint(&Op::View(*view))
            }
            // A table is the same whatever columns it gets, since the older ones keep their positions.
            Source::Step { task: task @ Task::Op(Op::Table(_) | Op::Late(_)), since, .. } => {
                fingerprint(&("table", task, since))
            }
            Source::Dimension { table, depth, .. } => fingerprint(&("dimension", table, depth)),
            _ => fingerprint(&source),
        };
        self.sources.entry(contents).or_insert(source);
        if append_only {
            self.append_only.insert(contents);
        }
        contents
    }

    /// Returns its alias.
    pub fn add_lookup(&mut self, lookup: Lookup) -> Fingerprint {
        let alias = fingerprint(&lookup);
        self.lookups.entry(alias).or_insert(lookup);
        alias
    }

    /// An expression over a join's right input, as one over its output.
    pub fn rename(&mut self, alias: Fingerprint, expr: &Expr) -> Expr {
        for inner in expr.columns() {
            let known = self.origins.entry(aliased(alias, inner)).or_insert((alias, inner));
            assert_eq!(*known, (alias, inner), "two columns have one name");
        }
        expr.remap(&|inner| aliased(alias, inner))
    }

    /// The column's name in the right input of the join with this alias, if it comes from there.
    pub fn on_the_right(&self, alias: Fingerprint, name: Name) -> Option<Name> {
        self.origins.get(&name).filter(|origin| origin.0 == alias).map(|origin| origin.1)
    }

    /// The lookup of this source that a column comes from, and the column's name in its dimension.
    pub fn looked_up(&self, source: Fingerprint, name: Name) -> Option<(Fingerprint, Name)> {
        self.origins
            .get(&name)
            .copied()
            .filter(|(alias, _)| self.lookups.get(alias).is_some_and(|lookup| lookup.source == source))
    }

    /// The lookups of a source that these columns need, as positions in [`Sources::lookups`].
    pub fn lookups_for(&self, source: Fingerprint, columns: &Columns) -> BTreeSet<usize> {
        let mut found = BTreeSet::new();
        for (alias, _) in columns.keys().filter_map(|name| self.looked_up(source, *name)) {
            let (index, _, lookup) = self.lookups.get_full(&alias).expect("it was just found");
            if found.insert(index) {
                found.extend(self.lookups_for(source, &columns_of(lookup.keys.iter().map(|key| &key.left))));
            }
        }
        found
    }

    /// Puts the lookups that add the most columns last, since each lookup keeps all columns of those before it.
    pub fn order_lookups(&mut self) {
        let weights: HashMap<_, _> = self.lookups.iter().map(|(alias, lookup)| (*alias, self.weight(lookup))).collect();
        self.lookups.sort_by_key(|alias, _| weights[alias]);
    }

    fn weight(&self, lookup: &Lookup) -> usize {
        let Source::Dimension { types, .. } = &self.sources[&lookup.dimension] else {
            unreachable!("it is a dimension")
        };
        let needed = self.lookups_for(lookup.source, &columns_of(lookup.keys.iter().map(|key| &key.left)));
        let nested = self.lookups.values().filter(|nested| nested.source == lookup.dimension);
        types.len()
            + nested
                .chain(needed.iter().map(|index| &self.lookups[*index]))
                .map(|other| self.weight(other))
                .sum::<usize>()
    }

    /// Whether rows with these expressions, once there, are never retracted.
    pub fn is_append_only<'a>(&self, rows: &'a Rows, exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
        self.append_only.contains(&rows.source)
            && self.lookups_for(rows.source, &columns_of(rows.filter.iter().chain(exprs))).is_empty()
    }
}

/// The top bit sets it apart from any position.
pub fn aliased(alias: Fingerprint, inner: Name) -> Name {
    xxhash_rust::xxh3::xxh3_64_with_seed(&alias.0.to_le_bytes(), inner as u64) as usize | 1 << (usize::BITS - 1)
}
