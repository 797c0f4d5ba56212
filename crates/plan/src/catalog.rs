//! The catalog: everything that DDL has created. Each version is stored whole, and never changes afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::results::{Failure, Source};
use freshet_protocol::status::TeamStatus;
use freshet_protocol::stop::{DROPPED, StoppedTable};
use freshet_protocol::{CatalogVersion, Epoch, Name, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::kernel::Strategy;
use crate::{
    Column, Coverage, GivenUp, Op, PendingSwap, Plan, Plans, Policy, Pools, PostgresDatabase, PostgresSource,
    RowSecurity, TableSource, Token, ZoneName,
};

/// One version of the cluster's tables, views, access rules and dataflow graphs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub version: CatalogVersion,
    /// The schemas other than `public`, each with the number that it took from [`Catalog::next_id`].
    pub schemas: BTreeMap<String, u32>,
    pub comments: BTreeMap<crate::Commented, String>,
    pub tables: BTreeMap<TableId, Table>,
    /// The external source of each table that gateways feed from Kafka or PostgreSQL.
    pub sources: BTreeMap<TableId, TableSource>,
    pub copies: crate::Copies,
    /// Databases that no table follows any more. Each stays here until a gateway has dropped its replication slot.
    pub unused_slots: Vec<PostgresDatabase>,
    /// The options that `CREATE SOURCE` has given a name to. Each table in `sources` has its own copy of them.
    pub named_sources: BTreeMap<String, BTreeMap<String, String>>,
    /// The labels of each [`Declared::Enum`], in their order.
    pub enums: BTreeMap<u64, Vec<String>>,
    pub functions: crate::SqlFunctions,
    pub views: BTreeMap<ViewId, View>,
    /// Materialized views that were dropped, so that a returning subscriber can be told. Only the latest are kept.
    pub dropped: Vec<Dropped>,
    /// The names that materialized views had before they were renamed, for their subscribers. A name stays here until its
    /// view is dropped, or another materialized view takes it.
    pub former_names: BTreeMap<String, FormerName>,
    /// The names that tables and views had before they were renamed, for live queries, each with the version since which
    /// it has meant that relation. A query may read any kind of relation, so a name stays here only until any takes it.
    pub vacated_names: BTreeMap<String, (Relation, CatalogVersion)>,
    /// The requests that replace views, oldest first. Each takes effect once its new views have been backfilled. None
    /// changes what another one reads or changes.
    pub pending: Vec<PendingSwap>,
    /// The latest replacements and moves that were given up, by the versions in which they began.
    pub given_up: BTreeMap<CatalogVersion, GivenUp>,
    /// The views that stayed stopped when a view that they read was resumed, because a backfill would have cost them
    /// rows. They have got new ids with that view, so the pools' own stops no longer name them. `RESUME CASCADE`
    /// also stops a view in all pools by putting it here.
    pub left_stopped: BTreeMap<ViewId, Failure>,
    /// For each materialized view that `RESUME` has given a new id: the id and the version that it was created with.
    pub origins: BTreeMap<ViewId, (ViewId, CatalogVersion)>,
    /// The [origins](Catalog::origin) of the imported views whose rows may differ from their queries', through a fault of an
    /// earlier release. Some may be gone.
    pub outdated: std::collections::BTreeSet<ViewId>,
    /// The epoch at which each earlier version took effect, for the versions that this catalog still refers to. A
    /// version can't list its own epoch, which is decided only after it has been stored.
    pub epochs: BTreeMap<CatalogVersion, Epoch>,
    /// For each relation, the last version that changed anything but its rows for its readers: a table's creation, name
    /// or columns, a row policy or row security. Affected subscribers plan their query again and get a snapshot.
    pub redefined: BTreeMap<Relation, CatalogVersion>,
    /// The version in which each table was last resumed, if it ever was.
    pub resumed: BTreeMap<TableId, CatalogVersion>,
    /// The next table or view gets this number.
    pub next_id: u32,
    /// The access tokens, by name.
    pub tokens: BTreeMap<String, Token>,
    /// The row policies of each materialized view or keyed table that has any, by the policies' names. They apply while
    /// the relation [is protected](Catalog::is_protected).
    pub policies: BTreeMap<Relation, BTreeMap<String, Policy>>,
    /// The names that have row security, whether or not anything has them now.
    pub row_security: BTreeMap<String, RowSecurity>,
    pub pools: Pools,
    pub sinks: crate::Sinks,
    pub coverage: Coverage,
    pub strategy: Strategy,
    /// The last replan that has begun and was not cancelled.
    pub replan: Option<Replan>,
    /// How the pools compute the views. All fields above are definitions, from which the planner derives this.
    pub plans: Plans,
}

/// The definition of a table. A table with a primary key takes upserts and deletes; one without is append-only.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    /// Every column that the table has ever had, so that a position keeps its meaning in stored rows and plans. A
    /// dropped column has an empty name. A row that was written before a column was added is shorter, and reads as NULL
    /// there.
    pub columns: Vec<Column>,
    /// The positions of the primary key's columns, or `None` for an append-only table.
    pub key: Option<Vec<usize>>,
    /// The positions of the `NOT NULL` columns, which include the key's.
    pub required: Vec<usize>,
    /// The text columns that were declared as something else than `text`, by their positions.
    pub declared: BTreeMap<usize, Declared>,
    /// The names that were too long for their columns, as they were written.
    pub whole_names: BTreeMap<usize, String>,
    pub watermark: Option<Watermark>,
    pub retention: Option<Duration>,
    pub expiry: Option<crate::RowExpiry>,
    /// For how long a keyed table keeps the versions of its rows after they are superseded. Once set, it stays set.
    pub history: Option<Duration>,
    /// What a number counts when it is sent for a timestamp. Without it, only likely milliseconds are accepted.
    pub timestamp_unit: Option<TimestampUnit>,
    /// Whether a plain `INSERT` or a `COPY` replaces the row of its key, as `on_conflict = 'replace'` asks. A batch always does.
    pub replaces_rows: bool,
    /// A write leaves its key's row in place if that has a greater value in this column, which is never NULL.
    pub version_column: Option<usize>,
    pub constraints: crate::Constraints,
    pub alterations: Alterations,
}

/// The unit of a count of time since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimestampUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    Nanoseconds,
}

impl TimestampUnit {
    pub const ALL: [Self; 4] = [Self::Seconds, Self::Milliseconds, Self::Microseconds, Self::Nanoseconds];

    /// As it is written in the option `timestamp_unit`.
    pub fn name(self) -> &'static str {
        ["seconds", "milliseconds", "microseconds", "nanoseconds"][self as usize]
    }
}

/// What `ALTER TABLE` has done to a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alterations {
    /// The last version that changed the table's name, columns, timestamp unit, `on_conflict` or policies. A batch that was
    /// decoded with an earlier version is refused.
    pub version: CatalogVersion,
    /// For each added column, in order, the number that it took from [`Catalog::next_id`]. That dates it relative to
    /// the views.
    pub added: Vec<u32>,
    /// The names of the imported views whose plans are right only while this table's times are finite, each under its
    /// [`Catalog::origin`]. The table refuses infinite times until they are gone.
    pub finite_for: BTreeMap<ViewId, String>,
}

impl Table {
    /// The columns that have not been dropped, each with its position.
    pub fn live_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.name.is_empty())
    }

    /// For a column that is [`Declared::SpellingOf`] another, that other's position.
    pub fn spelled_by(&self, column: usize) -> Option<usize> {
        if let Some(Declared::SpellingOf(of)) = self.declared.get(&column) { Some(*of) } else { None }
    }

    /// Adds a column that is [`Declared::SpellingOf`] this one, if it needs one. Tells whether it did.
    pub fn add_spelling(&mut self, of: usize) -> bool {
        let is_needed = self.declared.get(&of) == Some(&Declared::Char(None));
        if is_needed {
            self.declared.insert(self.columns.len(), Declared::SpellingOf(of));
            self.columns.push(Column { name: String::new(), ty: self.columns[of].ty });
        }
        is_needed
    }

    /// Whether a field of this name is for the column. A long name is cut, unless it is known to be another one than was
    /// written for the column.
    pub fn takes_field(&self, column: usize, field: &str) -> bool {
        let is_other = || field != cut_name(field) && self.whole_names.get(&column).is_some_and(|whole| whole != field);
        cut_name(field) == self.columns[column].name && !is_other()
    }

    /// How many columns the table had when [`Catalog::next_id`] had the given value.
    pub fn width_before(&self, next_id: u32) -> usize {
        self.columns.len() - self.alterations.added.iter().filter(|added| **added >= next_id).count()
    }
}

/// The columns of a view or a query that its readers see. See [`Declared::SpellingOf`] for the others.
pub fn visible(columns: &[Column]) -> &[Column] {
    &columns[..columns.iter().rposition(|column| !column.name.is_empty()).map_or(0, |last| last + 1)]
}

/// A table's event-time column, and how far the watermark stays behind that column's values. A row behind the watermark
/// is late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watermark {
    pub column: usize,
    pub delay: Duration,
    /// After so long without a row, the epoch's time counts as the table's newest. The watermark may then be ahead of all its
    /// rows, so once set, this stays set.
    pub idle: Option<Duration>,
}

impl Watermark {
    /// The value of [`Watermark::idle`] once the option has been taken away. It is longer than any that can be written.
    pub const NO_LONGER_IDLE: Duration = Duration::from_secs(2_000 * 366 * 86_400);
}

/// The definition of a plain view, a materialized view or an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub name: String,
    /// The view's query as it was written, except that the relations that it reads have their current names.
    pub sql: String,
    pub definition: Definition,
    pub columns: Vec<Column>,
    /// The tables and views that its SQL names, and after those its [original](View::original), if it is a copy.
    pub reads: Vec<Relation>,
    pub created: CatalogVersion,
    /// `None` for a plain view, which is expanded into each query that reads it.
    pub materialized: Option<Materialized>,
    /// If this is an index, the names of the indexed columns. An index is a materialized copy of the one relation that
    /// it `reads`, so it is backfilled, moved and stopped like any view. No statement can read it by its name.
    pub index: Option<Vec<String>>,
}

impl View {
    /// The view that computes its rows, if it [is a copy](Definition::is_copy).
    pub fn original(&self) -> Option<ViewId> {
        let Op::View(id) = self.materialized.as_ref().filter(|_| self.definition.is_copy)?.plan.op else { return None };
        Some(id)
    }

    /// The tables and views that its SQL names.
    pub fn named_reads(&self) -> &[Relation] {
        &self.reads[..self.reads.len() - usize::from(self.definition.is_copy)]
    }
}

/// What is known of a view's definition beside its SQL.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// The names that were listed for its first columns, as in `CREATE VIEW v (a, b)`.
    pub column_names: Vec<String>,
    /// [`Catalog::next_id`] when its SQL was written. The SQL does not see the columns that were added later.
    pub next_id: u32,
    /// The unqualified names in its subqueries that mean a column of an outer query, each with how many levels out that
    /// is. They must keep their meaning when a view that it reads is replaced.
    pub outer_names: Vec<(String, usize)>,
    /// As [`Table::declared`].
    pub declared: BTreeMap<usize, Declared>,
    /// The version in which the view got its current name.
    pub named: CatalogVersion,
    /// The time zone in which its SQL is read, which is that of the session that made it.
    pub time_zone: ZoneName,
    /// Whether it is an index that no statement has asked for. Gateways make and drop those as the policies need them.
    pub is_automatic: bool,
    /// Whether its plan only reads a view of another schema, which had the plan that its SQL gives.
    pub is_copy: bool,
    /// Whether it has been dropped or replaced, and only runs because a copy depends on it. Nobody can read it, and its
    /// name is only for the status and for `RESUME`.
    pub is_nameless: bool,
    /// Whether it was made over a protected relation, and nobody has turned its own row security on or off since.
    pub is_withheld: bool,
    /// Whether it was made with `history = 'discard'`, so that it may take the name of a view that covers more rows.
    pub discards_history: bool,
    /// The [SQL functions](crate::SqlFunctions) that its SQL calls, also through each other.
    pub calls: BTreeSet<u32>,
}

/// A name that a view had before it was renamed, and under which subscribers can still follow it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerName {
    pub view: ViewId,
    /// The version in which the view got that name.
    pub named: CatalogVersion,
}

/// What a materialized view has beyond a plain view's definition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    pub plan: Arc<Plan>,
    /// The columns that identify a row. The list is empty if the view has at most one row, and `None` if no key is
    /// known.
    pub key: Option<Vec<usize>>,
    /// The pools that the view is assigned to, sorted. If the list is empty, the view is in the default pool.
    pub pools: Vec<Name>,
    /// Where the view's rows are kept.
    pub placement: crate::Placement,
}

/// A table or a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Relation {
    Table(TableId),
    View(ViewId),
}

impl From<Source> for Relation {
    /// Late rows belong to their table.
    fn from(source: Source) -> Relation {
        match source {
            Source::View(id) => Relation::View(id),
            Source::Table(id) | Source::Late(id) => Relation::Table(id),
        }
    }
}

/// A materialized view that was dropped, with the versions between which it existed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dropped {
    pub id: ViewId,
    pub name: String,
    pub created: CatalogVersion,
    pub dropped: CatalogVersion,
    /// It was a former name, which a table or a plain view had taken before that version. Queries by then meant that one.
    pub name_was_taken: bool,
}

/// A backfill that changes how views are computed, but not their results.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replan {
    /// It began in this version, and may have ended since.
    pub version: CatalogVersion,
    /// Cancelling it restores this.
    pub earlier_strategy: Strategy,
}

/// Appended to a table's name, this gives the name of the relation that holds its late rows.
pub const LATE_SUFFIX: &str = "_late";

/// The most bytes that PostgreSQL keeps of an identifier, or of a value of the type `name`.
pub const NAME_BYTES_MAX: usize = 63;

/// As much of a name as PostgreSQL keeps.
pub fn cut_name(name: &str) -> &str {
    &name[..name.floor_char_boundary(NAME_BYTES_MAX)]
}

/// Whether [`cut_name`] could have made this name of a longer one.
pub fn may_be_cut(name: &str) -> bool {
    name.len() <= NAME_BYTES_MAX && name.len() + char::MAX.len_utf8() > NAME_BYTES_MAX
}

/// What a column's declaration says beyond its [`Type`](crate::Type). For an array, it is about each item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Declared {
    /// `char(n)`, with its length if it has one. Its trailing spaces are removed when it is written.
    Char(Option<u32>),
    /// `varchar`. Its trailing spaces count, except in a comparison with a `char(n)`. Those beyond its length are removed
    /// when it is written.
    Varchar(Option<u32>),
    /// A time or a timestamp whose seconds are rounded to so many decimal places when it is written. There are at most 6.
    Places(u8),
    /// A `name`, which is cut to 63 bytes when it is written.
    Name,
    /// A column without a name, which has the values of the one at this position with their trailing spaces. That one is a
    /// `char(n)` whose values have several lengths. In a view, such columns come after all others.
    SpellingOf(usize),
    /// Whether a view's `numeric` has a declared precision in PostgreSQL's sense. It is stored only where the type suggests
    /// otherwise: a computed number usually has the greatest precision, and a declared one a smaller.
    Precision(bool),
    /// A text that is ordered by a list of labels. This is the list's hash, under which the catalog keeps it.
    Enum(u64),
}

impl Declared {
    pub fn is_padded(&self) -> bool {
        matches!(self, Self::Char(_))
    }
}

impl Catalog {
    /// The [`Table::declared`] of a table or a view.
    pub fn declared(&self, relation: Relation) -> &BTreeMap<usize, Declared> {
        match relation {
            Relation::Table(id) => &self.tables[&id].declared,
            Relation::View(id) => &self.views[&id].definition.declared,
        }
    }

    /// Records that the views are planned again by this strategy, in a backfill that has this catalog's version.
    pub fn begin_replan(&mut self, strategy: Strategy) {
        let earlier_strategy = std::mem::replace(&mut self.strategy, strategy);
        self.replan = Some(Replan { version: self.version, earlier_strategy });
    }

    /// Whether the backfill with this version is a replan.
    pub fn is_replan(&self, build: CatalogVersion) -> bool {
        self.replan.is_some_and(|replan| replan.version == build)
    }

    /// Cancels the `running` backfill if it is a replan. Returns whether it was.
    pub fn cancel_replan(&mut self, running: CatalogVersion) -> bool {
        let Some(replan) = self.replan.take_if(|replan| replan.version == running) else { return false };
        self.strategy = replan.earlier_strategy;
        true
    }

    /// The table or view of this name, unless it is only staged.
    pub fn find(&self, name: &str) -> Option<Relation> {
        let table = || self.tables.iter().find(|(_, table)| table.name == name).map(|(id, _)| Relation::Table(*id));
        let view = || self.views.iter().find(|(_, view)| view.name == name).map(|(id, _)| Relation::View(*id));
        table().or_else(view).filter(|relation| self.is_named(*relation))
    }

    /// The table whose late rows go by this name, if there is one. `find` looks up a table or view.
    pub fn find_late_rows(&self, find: impl Fn(&str) -> Option<Relation>, name: &str) -> Option<TableId> {
        match find(name.strip_suffix(LATE_SUFFIX)?)? {
            Relation::Table(id) if self.tables[&id].watermark.is_some() => Some(id),
            _ => None,
        }
    }

    /// The name of the relation that SQL means by this one. A relation keeps a long name whole, since producers,
    /// subscribers and tokens know it by that. But the system catalog shows the name cut, so SQL may use either,
    /// unless the cut one is the whole name of something else.
    pub fn whole_name<'a>(&'a self, name: &'a str) -> &'a str {
        let find = |name: &str| self.find(name);
        if !may_be_cut(self.split_name(name).1) || find(name).is_some() || self.find_late_rows(find, name).is_some() {
            return name;
        }
        let relations = self.tables.keys().map(|id| Relation::Table(*id));
        let relations = relations.chain(self.views.keys().map(|id| Relation::View(*id)));
        let mut alike: Vec<_> = relations
            .filter(|it| self.is_named(*it) && self.cut_qualified_name(self.describe(*it).0) == name)
            .collect();
        let errors_tables: Vec<_> = alike.iter().filter_map(|it| self.errors_table(*it)).collect();
        alike.retain(|it| !errors_tables.contains(it));
        if let [only] = alike[..] { self.describe(only).0 } else { name }
    }

    /// Whether the relation belongs to a [`PendingSwap`], so that no statement can use it yet.
    pub fn is_staged(&self, relation: Relation) -> bool {
        self.pending.iter().any(|pending| pending.staged.contains(&relation))
    }

    /// Whether this very version stages a request, which is then the last of [`Catalog::pending`].
    pub fn stages_request(&self) -> bool {
        self.pending.last().is_some_and(|pending| pending.version == self.version)
    }

    /// Precedes a [vacated name](Catalog::vacated_names) whose schema has come or gone. No query follows the relation by
    /// that name any more, but the name's next bearer must still have its history.
    pub const LAPSED: char = '\0';

    /// Whether a relation that still exists had this name until its schema came or went.
    pub fn has_lapsed(&self, name: &str) -> bool {
        self.vacated_names.contains_key(&format!("{}{name}", Catalog::LAPSED))
    }

    /// Whether the relation can be found by its name, since it is neither staged nor [nameless](Definition::is_nameless).
    pub fn is_named(&self, relation: Relation) -> bool {
        !self.is_staged(relation) && self.defined_in(relation).is_some()
    }

    /// The view that computes this one's rows, which is itself unless it is a copy.
    pub fn original(&self, view: ViewId) -> ViewId {
        self.views[&view].original().unwrap_or(view)
    }

    /// The table of a relation's bad records, if it is fed from Kafka.
    pub fn errors_table(&self, relation: Relation) -> Option<Relation> {
        let Relation::Table(id) = relation else { return None };
        let TableSource::Kafka(source) = self.sources.get(&id)? else { return None };
        Some(Relation::Table(source.errors))
    }

    /// The PostgreSQL table that this table replicates, if any. Such a table takes no other writes.
    pub fn followed(&self, table: TableId) -> Option<&PostgresSource> {
        match self.sources.get(&table)? {
            TableSource::Postgres(source) => Some(source),
            TableSource::Kafka(_) => None,
        }
    }

    /// The version that created the relation or last [redefined](Catalog::redefined) it. `None` if it does not exist for readers.
    pub fn defined_in(&self, relation: Relation) -> Option<CatalogVersion> {
        let created = match relation {
            Relation::Table(id) => self.tables.get(&id).map(|_| CatalogVersion(0))?,
            Relation::View(id) => self.views.get(&id).filter(|view| !view.definition.is_nameless)?.created,
        };
        Some(self.redefined.get(&relation).map_or(created, |redefined| created.max(*redefined)))
    }

    /// Updates [`Catalog::redefined`] for the tables whose name or columns differ from those in `old`, the previous
    /// version, and for the relations that only one of the two protects. Also sets [`Dropped::name_was_taken`] for the views that this version drops.
    pub fn note_redefinitions(&mut self, old: &Catalog) {
        for dropped in self.dropped.iter_mut().filter(|dropped| dropped.dropped == self.version) {
            let vacated_by = old.vacated_names.get(&dropped.name).map(|(relation, _)| *relation);
            let former = old.former_names.get(&dropped.name);
            dropped.name_was_taken = former.is_some_and(|former| vacated_by != Some(Relation::View(former.view)));
        }
        for (id, table) in &self.tables {
            if old.tables.get(id).is_none_or(|old| old.columns != table.columns || old.name != table.name) {
                self.redefined.insert(Relation::Table(*id), self.version);
            }
        }
        let has_other_policies =
            |it: &Relation| old.defined_in(*it).is_some() && self.policies.get(it) != old.policies.get(it);
        let with_other_policies = self.tables.keys().map(|id| Relation::Table(*id)).filter(has_other_policies);
        for relation in Vec::from_iter(self.protected_otherwise(old).chain(with_other_policies)) {
            self.redefined.insert(relation, self.version);
            // The coordinator then refuses each write that was checked against the old policies.
            if let Relation::Table(id) = relation {
                self.tables.entry(id).and_modify(|table| table.alterations.version = self.version);
            }
        }
        self.redefined.retain(|relation, _| match relation {
            Relation::Table(id) => self.tables.contains_key(id),
            Relation::View(id) => self.views.contains_key(id),
        });
    }

    /// Whether a view's rows come from one that is [outdated](Catalog::outdated).
    pub fn is_outdated(&self, view: ViewId) -> bool {
        self.outdated.contains(&self.origin(self.original(view)))
    }

    /// Removes the views that are gone from [`Catalog::outdated`].
    pub fn forget_outdated_views(&mut self) {
        if !self.outdated.is_empty() {
            self.outdated =
                self.views.keys().map(|id| self.origin(*id)).filter(|it| self.outdated.contains(it)).collect();
        }
    }

    /// Whether an imported view is [outdated](Catalog::outdated) or keeps infinite times out of a table. Replacing it then
    /// builds it again, even with the same query.
    pub fn needs_new_plan(&self, view: ViewId) -> bool {
        let origin = self.origin(self.original(view));
        self.is_outdated(view) || self.tables.values().any(|it| it.alterations.finite_for.contains_key(&origin))
    }

    /// Removes the views that are gone from [`Alterations::finite_for`], and gives the others their current names.
    pub fn note_views_of_finite_times(&mut self) {
        if self.tables.values().all(|table| table.alterations.finite_for.is_empty()) {
            return;
        }
        let names = BTreeMap::from_iter(self.views.iter().map(|(id, view)| (self.origin(*id), view.name.clone())));
        for Alterations { finite_for, .. } in self.tables.values_mut().map(|table| &mut table.alterations) {
            *finite_for = finite_for.keys().filter_map(|origin| Some((*origin, names.get(origin)?.clone()))).collect();
        }
    }

    /// The name and the columns of a table or view that exists.
    pub fn describe(&self, relation: Relation) -> (&str, &[Column]) {
        match relation {
            Relation::Table(id) => (&self.tables[&id].name, &self.tables[&id].columns),
            Relation::View(id) => (&self.views[&id].name, &self.views[&id].columns),
        }
    }

    /// The indexes of a view or table.
    pub fn indexes(&self, on: Relation) -> impl Iterator<Item = (ViewId, &View)> {
        self.views
            .iter()
            .filter(move |(_, view)| view.index.is_some() && view.reads == [on])
            .map(|(id, view)| (*id, view))
    }

    /// The id that a view was created with.
    pub fn origin(&self, view: ViewId) -> ViewId {
        self.origins.get(&view).map_or(view, |(origin, _)| *origin)
    }

    /// The version whose backfill decided what a view covers.
    pub fn covers_as_of(&self, view: ViewId) -> CatalogVersion {
        self.origins.get(&view).map_or(self.views[&view].created, |(_, created)| *created)
    }

    /// Everything that a view reads, directly or not.
    pub fn sources_of(&self, view: ViewId) -> BTreeSet<Relation> {
        self.relations_behind(self.views[&view].reads.iter().copied())
    }

    /// These relations, and all that they are computed from.
    pub fn relations_behind(&self, relations: impl IntoIterator<Item = Relation>) -> BTreeSet<Relation> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(relations));
        while let Some(relation) = unvisited.pop() {
            if let (true, Relation::View(id)) = (found.insert(relation), relation) {
                unvisited.extend(self.views.get(&id).into_iter().flat_map(|view| &view.reads));
            }
        }
        found
    }

    /// The tables that Kafka or PostgreSQL feeds, among these relations and all that they read. A table of bad records
    /// stands for the table whose records it has.
    pub fn fed_tables(&self, relations: impl IntoIterator<Item = Relation>) -> Vec<TableId> {
        if self.sources.is_empty() {
            return Vec::new();
        }
        let read = self.relations_behind(relations);
        let is_read = |table| read.contains(&table) || self.errors_table(table).is_some_and(|it| read.contains(&it));
        self.sources.keys().copied().filter(|id| is_read(Relation::Table(*id))).collect()
    }

    /// These views, and all views that read them, directly or indirectly.
    pub fn with_readers(&self, views: &[ViewId]) -> BTreeSet<ViewId> {
        let mut found: BTreeSet<_> = views.iter().copied().collect();
        // A view has a higher id than the views that it reads, so one pass in the order of ids finds them all.
        for (id, view) in self.views.iter().filter(|_| !views.is_empty()) {
            if view.reads.iter().any(|read| matches!(read, Relation::View(read) if found.contains(read))) {
                found.insert(*id);
            }
        }
        found
    }

    /// Like [`TeamCatalog::stopped_views`](crate::TeamCatalog::stopped_views), from the status of any team.
    pub fn stopped_in(&self, team: &TeamStatus) -> BTreeMap<ViewId, Failure> {
        // A dropped table is marked as stopped so that a replay skips it. That must not stop its readers in a catalog
        // which is older than the status, and so still has the table.
        let tables: Vec<_> = team.table_stops.iter().filter(|stop| stop.code != DROPPED).cloned().collect();
        // The same goes for a view that has been dropped, or that the team no longer serves or reads.
        let views = team.view_stops.iter().filter(|stop| stop.code != DROPPED);
        self.stopped_among(&Vec::from_iter(views.cloned()), &tables, |id| {
            self.replicas(id).iter().find(|replica| replica.team == team.name).map(|replica| replica.since)
        })
    }

    /// `computed_since` gives the version from which the team computes a view, or `None` if it does not compute it.
    pub(crate) fn stopped_among(
        &self,
        views: &[Failure],
        tables: &[StoppedTable],
        computed_since: impl Fn(ViewId) -> Option<CatalogVersion>,
    ) -> BTreeMap<ViewId, Failure> {
        let mut stopped = BTreeMap::new();
        for failure in self.left_stopped.values().chain(views).filter(|failure| computed_since(failure.view).is_some())
        {
            for view in self.with_readers(&[failure.view]) {
                stopped.insert(view, Failure { view, ..failure.clone() });
            }
        }
        for stop in tables {
            let Some(table) = self.tables.get(&stop.table) else { continue };
            let message = format!("it reads the table \"{}\", which was stopped", table.name);
            let readers = self.views.iter().filter(|(_, view)| view.reads.contains(&Relation::Table(stop.table)));
            let readers = self.with_readers(&readers.map(|(id, _)| *id).collect::<Vec<_>>());
            let has_missed_input = |view: &ViewId| computed_since(*view).is_some_and(|since| stop.stops_view_of(since));
            for view in self.with_readers(&readers.into_iter().filter(has_missed_input).collect::<Vec<_>>()) {
                stopped.entry(view).or_insert_with(|| Failure::stopped(view, "source_stopped", &message));
            }
        }
        stopped.retain(|view, _| computed_since(*view).is_some());
        stopped
    }
}
