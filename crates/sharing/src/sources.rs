//! The relations that views read, each held once, under a fingerprint of what it contains.
//!
//! Here a column is known not by its position but by a [`Name`], which stays the same whichever other columns a join
//! comes to keep. So a view's fingerprints do not depend on other views, and its state outlives any replanning.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use freshet_plan::kernel::Strategy;
use freshet_plan::{Aggregate, Expr, Fingerprint, JoinKey, JoinKind, Op, Ranking, Task, Type};
use freshet_protocol::{CatalogVersion, TableId, ViewId};
use serde::Serialize;

use crate::crowds::Crowds;

/// A map in the order of insertion. Its keys are hashes already, so it needs no costly hasher.
pub type IndexMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

/// What stands in `ExprKind::Column`: a position in the leftmost source, or a hash for a column that was joined to it.
pub type Name = usize;

pub type Columns = BTreeMap<Name, Type>;

/// A row passes if all are true.
pub type Conjuncts = BTreeSet<Expr>;

pub fn fingerprint(value: &impl Serialize) -> Fingerprint {
    freshet_limits::interruption_point();
    Fingerprint(xxhash_rust::xxh3::xxh3_128(
        &postcard::to_extend(value, Vec::with_capacity(512)).expect("plans are plain data"),
    ))
}

pub fn columns_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Columns {
    let mut columns = Columns::new();
    for expr in exprs {
        expr.for_each_column(&mut |name, ty| _ = columns.insert(name, ty));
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
        ranking: Option<Ranking>,
        /// As [`freshet_plan::Totals::only_counted`].
        only_counted: bool,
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
/// whoever names its columns gets it, and whoever does not is not harmed by it. Its keys name no other lookup.
///
/// The bound of a sliding window is a lookup too, without keys, in a dimension that has at most one row.
#[derive(Debug, Serialize)]
pub struct Lookup {
    pub source: Fingerprint,
    pub dimension: Fingerprint,
    pub keys: Vec<JoinKey>,
    /// A right column that is NULL only if nothing matched, by its name in the table.
    pub witness: Option<Expr>,
    pub window: Option<Window>,
}

/// Readers of a sliding window do nothing with its dimension but compare `term` to bounds that they compute from it.
#[derive(Clone, Debug, Serialize)]
pub struct Window {
    pub term: Expr,
    /// The dimension is `now()`, which never goes back.
    pub is_clock: bool,
    /// As [`freshet_plan::kernel::Expiry::newest_of`]. It follows from the dimension.
    #[serde(skip)]
    pub newest_of: Option<TableId>,
}

impl Lookup {
    pub fn window(source: Fingerprint, dimension: Fingerprint, window: Window) -> Self {
        Self { source, dimension, keys: Vec::new(), witness: None, window: Some(window) }
    }

    /// The expressions over the source by which the facts of a dimension row are found.
    pub fn fact_side(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().map(|key| &key.left).chain(self.window.iter().map(|window| &window.term))
    }
}

/// What a draft goes by, beside the views that it is of.
#[derive(Default)]
pub struct Context {
    pub crowds: Crowds,
    /// The tables with a retention whose facts a kernel stores, or should, for the sake of views that are not in the draft.
    pub stored_tables: BTreeSet<TableId>,
    /// Those for which the draft needs no [complete](crate::kernel::coverage) store, since its views will move to another.
    pub completed_tables: BTreeSet<TableId>,
}

/// How a source that is a table with a retention came to be read.
pub struct Retention {
    pub table: TableId,
    /// As [`freshet_plan::kernel::Retained::as_of`].
    pub as_of: CatalogVersion,
}

#[derive(Default)]
pub struct Sources {
    /// Each comes after those that it reads.
    pub sources: IndexMap<Fingerprint, Source>,
    /// By alias.
    pub lookups: IndexMap<Fingerprint, Lookup>,
    pub context: Context,
    pub strategy: Strategy,
    /// By source.
    pub retentions: HashMap<Fingerprint, Retention>,
    /// The primary key of each source that is a keyed table.
    pub primary_keys: HashMap<Fingerprint, Columns>,
    /// As [`freshet_plan::Node::reason`], by source.
    pub reasons: HashMap<Fingerprint, String>,
    /// For the views that have been asked about, whether their readers use their definition in their place.
    pub inlined_views: HashMap<ViewId, bool>,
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

    /// Columns in which no two rows of a source agree, if any are known.
    pub fn key(&self, source: Fingerprint) -> Option<Columns> {
        match &self.sources[&source] {
            Source::Aggregate { parts, only_counted: false, .. } if !parts[0].1.group.is_empty() => {
                Some(parts[0].1.group.iter().map(|expr| expr.ty).enumerate().collect())
            }
            _ => self.primary_keys.get(&source).cloned(),
        }
    }

    pub fn is_table(&self, source: Fingerprint) -> bool {
        matches!(self.sources[&source], Source::Step { task: Task::Op(Op::Table(_)), .. })
    }

    /// Whether the source is among [`Context::stored_tables`].
    pub fn is_stored(&self, source: Fingerprint) -> bool {
        self.retentions.get(&source).is_some_and(|it| self.context.stored_tables.contains(&it.table))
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
        let aliases = columns.keys().filter_map(|name| self.looked_up(source, *name));
        aliases.filter_map(|(alias, _)| self.lookups.get_index_of(&alias)).collect()
    }

    /// Puts the lookups that add the most columns last. In a chain of joins, each keeps all columns of those before it.
    pub fn order_lookups(&mut self) {
        // A dimension's width includes that of its own lookups, whose dimensions are deeper and so are counted first.
        let (mut widths, mut deepest_first) = (HashMap::<Fingerprint, usize>::default(), Vec::new());
        for (contents, source) in &self.sources {
            if let Source::Dimension { types, depth, .. } = source {
                widths.insert(*contents, types.len());
                deepest_first.push((std::cmp::Reverse(*depth), *contents));
            }
        }
        deepest_first.sort_unstable();
        for (_, dimension) in deepest_first {
            let nested = self.lookups.values().filter(|lookup| lookup.source == dimension);
            let width =
                nested.fold(widths[&dimension], |width, lookup| width.saturating_add(widths[&lookup.dimension]));
            widths.insert(dimension, width);
        }
        self.lookups.sort_by_key(|_, lookup| widths.get(&lookup.dimension).copied());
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
