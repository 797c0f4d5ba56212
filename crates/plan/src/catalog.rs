//! Everything that DDL has made. A version is stored whole, and never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::results::{Failure, Source};
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::version::{self, Unreadable};
use freshet_protocol::{CatalogVersion, Epoch, Name, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Column, Graph, Plan, Policy, Pools, PostgresDatabase, PostgresSource, Statistics, TableSource, Token};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub tables: BTreeMap<TableId, Table>,
    /// Of the tables that gateways feed by themselves.
    pub sources: BTreeMap<TableId, TableSource>,
    /// Databases that no table follows any more. Each stays here until a gateway has dropped its replication slot.
    pub unused_slots: Vec<PostgresDatabase>,
    pub views: BTreeMap<ViewId, View>,
    /// Materialized views that are gone, so that a subscriber who comes back is told. Only the latest are kept.
    pub dropped: Vec<Dropped>,
    /// The names that materialized views had before they were renamed, for their subscribers. A name stays here until its
    /// view is dropped, or something else takes it.
    pub former_names: BTreeMap<String, FormerName>,
    /// A request whose new views are being built, and that takes effect when they are.
    pub pending: Option<PendingSwap>,
    /// The first epoch of earlier versions, as far as anything here refers to them. A version can't know its own.
    pub epochs: BTreeMap<CatalogVersion, Epoch>,
    /// The last version that changed what a relation's readers see other than by its rows: a table's making, name or
    /// columns, or who may see which rows. Subscribers who are affected plan again and get a snapshot.
    pub redefined: BTreeMap<Relation, CatalogVersion>,
    /// The version in which each table was last resumed, if it ever was.
    pub resumed: BTreeMap<TableId, CatalogVersion>,
    /// The next table or view gets this number.
    pub next_id: u32,
    /// By name.
    pub tokens: BTreeMap<String, Token>,
    /// Of the materialized views and keyed tables that have any, by their names. All but administrators see only the
    /// rows that one of a relation's policies passes.
    pub policies: BTreeMap<Relation, BTreeMap<String, Policy>>,
    pub pools: Pools,
    /// What the views were last planned by.
    pub statistics: Statistics,
    /// What became of the last attempt to plan the views again by new statistics.
    pub replan: Option<Replan>,
    /// The default pool's dataflow once the newest build has ended.
    pub graph: Graph,
    /// The default pool's newest build.
    pub build: Option<Build>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    /// All that it has ever had, so that a position keeps its meaning in stored rows and plans. A dropped column has no name.
    /// A row that was written before a column was added ends before it, and is read as NULL there.
    pub columns: Vec<Column>,
    /// `None` for an append-only table.
    pub key: Option<Vec<usize>>,
    /// The columns that refuse NULL, the key's among them.
    pub required: Vec<usize>,
    pub watermark: Option<Watermark>,
    pub retention: Option<Duration>,
    pub alterations: Alterations,
}

/// What `ALTER TABLE` has done to a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alterations {
    /// The last version that changed its name or its columns. A batch that was read with an earlier one is refused.
    pub version: CatalogVersion,
    /// For each column that was added, in order: the number that it took from [`Catalog::next_id`].
    pub added: Vec<u32>,
}

impl Table {
    /// The columns that have not been dropped, each with its position.
    pub fn live_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.name.is_empty())
    }

    /// How many columns it had when [`Catalog::next_id`] was this.
    pub fn width_before(&self, next_id: u32) -> usize {
        self.columns.len() - self.alterations.added.iter().filter(|added| **added >= next_id).count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watermark {
    pub column: usize,
    pub delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub name: String,
    /// Its query as written, but with the present names of the relations that it reads.
    pub sql: String,
    pub definition: Definition,
    pub columns: Vec<Column>,
    /// The tables and views that its SQL names.
    pub reads: Vec<Relation>,
    pub created: CatalogVersion,
    /// `None` for a view that only names a query.
    pub materialized: Option<Materialized>,
    /// An index is a materialized copy of the one relation that it `reads`, filed by the columns of these names. So it
    /// is built, moved and stopped as any view is. No statement can read it by its name.
    pub index: Option<Vec<String>>,
}

/// What is known of a view's definition beside its SQL.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// The names that were listed for its first columns, as in `CREATE VIEW v (a, b)`.
    pub column_names: Vec<String>,
    /// [`Catalog::next_id`] when its SQL was written. The SQL does not see the columns that were added later.
    pub next_id: u32,
    /// The version since which its name stands for it.
    pub named: CatalogVersion,
}

/// A name by which a view can still be followed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormerName {
    pub view: ViewId,
    /// As [`Definition::named`].
    pub named: CatalogVersion,
}

/// A request that replaces views, between the version that starts to build the new ones and the version that swaps them in.
///
/// Until then the catalog is as it was before the request, but that it also has the request's new tables and views, which
/// are *staged*. They go by temporary names, which only `DROP` accepts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingSwap {
    /// The version that staged it.
    pub version: CatalogVersion,
    /// The request's statements. The swap applies them again.
    pub statements: Vec<String>,
    /// [`Catalog::next_id`] before the request.
    pub first_id: u32,
    pub staged: BTreeSet<Relation>,
    /// The tables to which it adds columns, each with its earlier width. Until the swap those columns have no names.
    pub widened: Vec<(TableId, usize)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    pub plan: Plan,
    /// The columns that identify a row: none if there is at most one, `None` if the view is a bag.
    pub key: Option<Vec<usize>>,
    /// The pools that it names, sorted. If there are none, it is in the default pool.
    pub pools: Vec<Name>,
}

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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dropped {
    pub id: ViewId,
    pub name: String,
    pub created: CatalogVersion,
    pub dropped: CatalogVersion,
}

/// A build that only changes how views are computed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Replan {
    /// Its build has this version, and may have ended since.
    Begun { version: CatalogVersion, earlier_statistics: Statistics },
    /// The one by these statistics was cancelled, because the workers had no room for it.
    DidNotFit(Statistics),
}

/// New views, while they are fed the data that came before them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub version: CatalogVersion,
    /// The dataflow to run until the build ends: the older views as they were, and the new ones on nodes of their own.
    /// At its end a node that [`Catalog::graph`] also has keeps its state, though its inputs may change to older
    /// nodes that by then hold the same; the others go.
    pub graph: Graph,
}

impl Catalog {
    /// Has the views planned again by these statistics, in a build with this catalog's version.
    pub fn begin_replan(&mut self, statistics: Statistics) {
        let earlier_statistics = std::mem::replace(&mut self.statistics, statistics);
        self.replan = Some(Replan::Begun { version: self.version, earlier_statistics });
    }

    /// Whether the build with this version is a replan.
    pub fn is_replan(&self, build: CatalogVersion) -> bool {
        matches!(self.replan, Some(Replan::Begun { version, .. }) if version == build)
    }

    /// If the `running` build is a replan, restores the earlier statistics, which cancels it. Returns whether it was one.
    pub fn cancel_replan(&mut self, running: CatalogVersion) -> bool {
        let is_replan = self.is_replan(running);
        if let Some(Replan::Begun { earlier_statistics, .. }) = self.replan.take_if(|_| is_replan) {
            self.statistics = earlier_statistics;
        }
        is_replan
    }

    pub fn find(&self, name: &str) -> Option<Relation> {
        let table = || self.tables.iter().find(|(_, table)| table.name == name).map(|(id, _)| Relation::Table(*id));
        let view = || self.views.iter().find(|(_, view)| view.name == name).map(|(id, _)| Relation::View(*id));
        table().or_else(view).filter(|relation| !self.is_staged(*relation))
    }

    /// Whether it belongs to the [`PendingSwap`], so that no statement can use it yet.
    pub fn is_staged(&self, relation: Relation) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.staged.contains(&relation))
    }

    /// The table of PostgreSQL that a table follows. Such a table takes no other writes.
    pub fn followed(&self, table: TableId) -> Option<&PostgresSource> {
        match self.sources.get(&table)? {
            TableSource::Postgres(source) => Some(source),
            TableSource::Kafka(_) => None,
        }
    }

    /// The version since which a relation has been to its readers what it is now. `None` if it does not exist.
    pub fn defined_in(&self, relation: Relation) -> Option<CatalogVersion> {
        let created = match relation {
            Relation::Table(id) => self.tables.get(&id).map(|_| CatalogVersion(0))?,
            Relation::View(id) => self.views.get(&id)?.created,
        };
        Some(self.redefined.get(&relation).map_or(created, |redefined| created.max(*redefined)))
    }

    /// Brings [`Catalog::redefined`] up to date with how the tables differ from those of the version before.
    pub fn note_redefinitions(&mut self, old: &Catalog) {
        for (id, table) in &self.tables {
            if old.tables.get(id).is_none_or(|old| old.columns != table.columns || old.name != table.name) {
                self.redefined.insert(Relation::Table(*id), self.version);
            }
        }
        self.redefined.retain(|relation, _| match relation {
            Relation::Table(id) => self.tables.contains_key(id),
            Relation::View(id) => self.views.contains_key(id),
        });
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

    /// These views, and all that read them, directly or not.
    pub fn with_readers(&self, views: &[ViewId]) -> BTreeSet<ViewId> {
        let mut found: BTreeSet<_> = views.iter().copied().collect();
        // A view is younger than those that it reads, so one pass in the order of their numbers finds all.
        for (id, view) in self.views.iter().filter(|_| !views.is_empty()) {
            if view.reads.iter().any(|read| matches!(read, Relation::View(read) if found.contains(read))) {
                found.insert(*id);
            }
        }
        found
    }

    /// The views that are stopped, each with the reason: those that the cluster has stopped, those that have missed the
    /// input of a stopped table, and all that read any of them.
    pub fn stopped_views(&self, views: &[Failure], tables: &[StoppedTable]) -> BTreeMap<ViewId, Failure> {
        let mut stopped = BTreeMap::new();
        for failure in views.iter().filter(|failure| self.views.contains_key(&failure.view)) {
            for view in self.with_readers(&[failure.view]) {
                stopped.insert(view, Failure { view, ..failure.clone() });
            }
        }
        for stop in tables {
            let Some(table) = self.tables.get(&stop.table) else { continue };
            let message = format!("it reads the table \"{}\", which was stopped", table.name);
            let readers = self.views.iter().filter(|(_, view)| view.reads.contains(&Relation::Table(stop.table)));
            let readers = self.with_readers(&readers.map(|(id, _)| *id).collect::<Vec<_>>());
            let has_missed_input =
                |view: &ViewId| self.views[view].materialized.is_some() && stop.stops_view_of(self.views[view].created);
            for view in self.with_readers(&readers.into_iter().filter(has_missed_input).collect::<Vec<_>>()) {
                stopped.entry(view).or_insert_with(|| Failure::stopped(view, "source_stopped", &message));
            }
        }
        stopped.retain(|view, _| self.views[view].materialized.is_some());
        stopped
    }

    /// The bytes begin with the version of their format.
    pub fn encode(&self) -> Vec<u8> {
        version::encode(self)
    }

    /// No bytes are the empty catalog.
    pub fn decode(bytes: &[u8]) -> Result<Catalog, Unreadable> {
        if bytes.is_empty() { Ok(Catalog::default()) } else { version::decode(bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catalog_of_another_version_is_refused_although_it_would_decode() {
        let bytes = postcard::to_stdvec(&(version::NEWEST + 1, Catalog::default())).unwrap();
        assert_eq!(Catalog::decode(&bytes), Err(Unreadable::OtherFormat(version::NEWEST + 1)));
    }
}
