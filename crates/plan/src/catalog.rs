//! Everything that DDL has made. A version is stored whole, and never changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::version::STORE_VERSION;
use freshet_protocol::{CatalogVersion, Epoch, Name, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Column, Graph, Plan, Pools, PostgresDatabase, PostgresSource, TableSource, Token};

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
    /// The first epoch of earlier versions, as far as anything here refers to them. A version can't know its own.
    pub epochs: BTreeMap<CatalogVersion, Epoch>,
    /// The next table or view gets this number.
    pub next_id: u32,
    /// By name.
    pub tokens: BTreeMap<String, Token>,
    pub pools: Pools,
    /// The default pool's dataflow once the newest build has ended.
    pub graph: Graph,
    /// The default pool's newest build.
    pub build: Option<Build>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    /// `None` for an append-only table.
    pub key: Option<Vec<usize>>,
    /// The columns that refuse NULL, the key's among them.
    pub required: Vec<usize>,
    pub watermark: Option<Watermark>,
    pub retention: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watermark {
    pub column: usize,
    pub delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub name: String,
    /// Its query, as written.
    pub sql: String,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dropped {
    pub id: ViewId,
    pub name: String,
    pub created: CatalogVersion,
    pub dropped: CatalogVersion,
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
    pub fn find(&self, name: &str) -> Option<Relation> {
        let table = || self.tables.iter().find(|(_, table)| table.name == name).map(|(id, _)| Relation::Table(*id));
        let view = || self.views.iter().find(|(_, view)| view.name == name).map(|(id, _)| Relation::View(*id));
        table().or_else(view)
    }

    /// The table of PostgreSQL that a table follows. Such a table takes no other writes.
    pub fn followed(&self, table: TableId) -> Option<&PostgresSource> {
        match self.sources.get(&table)? {
            TableSource::Postgres(source) => Some(source),
            TableSource::Kafka(_) => None,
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

    /// The bytes begin with the version of their format.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(STORE_VERSION, self)).expect("a catalog is plain data")
    }

    /// No bytes are the empty catalog.
    pub fn decode(bytes: &[u8]) -> Result<Catalog, UnreadableCatalog> {
        if bytes.is_empty() {
            return Ok(Catalog::default());
        }
        let (version, bytes) = postcard::take_from_bytes(bytes)?;
        if version != STORE_VERSION {
            return Err(UnreadableCatalog::OtherVersion(version));
        }
        Ok(postcard::from_bytes(bytes)?)
    }
}

/// Why some bytes are not a catalog.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum UnreadableCatalog {
    #[error("it is in store format {0}, and this version of Freshet reads only format {STORE_VERSION}")]
    OtherVersion(u16),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_catalog_of_another_version_is_refused_although_it_would_decode() {
        let bytes = postcard::to_stdvec(&(STORE_VERSION + 1, Catalog::default())).unwrap();
        assert_eq!(Catalog::decode(&bytes), Err(UnreadableCatalog::OtherVersion(STORE_VERSION + 1)));
    }
}
