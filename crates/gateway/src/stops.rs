//! The views and tables that the cluster has stopped: their names for the status, and `ALTER .. RESUME`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_plan::{Catalog, Purpose, Relation, Replica};
use freshet_protocol::results::Failure;
use freshet_protocol::status::{PoolStatus, Status};
use freshet_protocol::stop::{DROPPED, StoppedTable, TABLE_STOPPED};
use freshet_protocol::{CatalogVersion, Epoch, Name, TableId, ViewId};
use freshet_sql::Statement;
use tokio::time::timeout;

use crate::{Error, Gateway, Kind, Result};

/// How long `ALTER TABLE .. RESUME` waits for its table to catch up. The table goes on doing so afterwards.
const CATCH_UP_WAIT_MAX: Duration = Duration::from_secs(120);

/// A stopped view or table, as the status shows it.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Stop {
    pub name: String,
    /// `view` or `table`.
    pub kind: &'static str,
    /// An error code, such as `out_of_memory`. Neither it nor the message ever shows a row's value.
    pub code: String,
    pub message: String,
}

/// What is stopped, as far as one catalog has it.
pub(crate) struct Stopped {
    pub views: BTreeMap<ViewId, Failure>,
    tables: BTreeMap<TableId, StoppedTable>,
    /// The views that one of their pools has stopped while another goes on serving them, each with such a pool.
    replicas: BTreeMap<ViewId, Name>,
    /// For each pool, the views that it should compute and does not, whether it serves them or only reads them.
    in_pools: BTreeMap<Name, BTreeSet<ViewId>>,
}

impl Stopped {
    pub fn of(status: &Status, catalog: &Catalog) -> Stopped {
        // A dropped table is stopped to keep it out of a replay. A catalog that is behind the status may still have it.
        let table_stops: Vec<_> = status.table_stops.iter().filter(|it| it.code != DROPPED).cloned().collect();
        let tables = table_stops.iter().filter(|it| it.is_stopped() && catalog.tables.contains_key(&it.table));
        let mut views = catalog.stopped_views(&status.view_stops, &table_stops);
        let in_pools: BTreeMap<_, _> =
            status.pools.iter().map(|it| (it.name.clone(), stopped_in(it, catalog))).collect();
        let mut replicas = BTreeMap::new();
        for (pool, stopped) in &in_pools {
            for &view in stopped {
                if views.contains_key(&view) {
                    continue;
                }
                let known = catalog.replicas(view);
                if known.iter().all(|replica| in_pools.get(&replica.pool).is_some_and(|it| it.contains(&view))) {
                    let message = format!("it reads a view that the pool \"{pool}\" has stopped");
                    views.insert(view, Failure::stopped(view, "source_stopped", &message));
                } else if known.iter().any(|replica| replica.pool == *pool && replica.purpose == Purpose::Serving) {
                    replicas.insert(view, pool.clone());
                }
            }
        }
        Stopped { views, tables: tables.map(|stop| (stop.table, stop.clone())).collect(), replicas, in_pools }
    }

    /// Names the views that are computed in fewer pools than they should be.
    pub fn problems(&self, catalog: &Catalog) -> Vec<String> {
        self.replicas.iter().map(|(view, pool)| stopped_replica(&catalog.views[view].name, pool)).collect()
    }

    /// The tables, and then the views.
    pub fn list(self, catalog: &Catalog) -> Vec<Stop> {
        let tables = self.tables.into_values().map(|StoppedTable { table, code, message, .. }| Stop {
            name: catalog.tables[&table].name.clone(),
            kind: "table",
            code,
            message,
        });
        let views = self.views.into_values().map(|Failure { view, code, message, .. }| Stop {
            name: catalog.views[&view].name.clone(),
            kind: "view",
            code,
            message,
        });
        tables.chain(views).collect()
    }

    /// Leaves out each `RESUME` of something that is running, or that an earlier statement resumes.
    pub fn without_needless_resumes(mut self, catalog: &Catalog, statements: &[Statement]) -> Result<Vec<Statement>> {
        let mut needed = Vec::new();
        for statement in statements {
            match statement.resumes().and_then(|name| catalog.find(&name)) {
                // Resuming gives a view a new id, which would end the subscriptions that the other pools still serve.
                Some(Relation::View(view)) if self.replicas.contains_key(&view) => {
                    let message = stopped_replica(&catalog.views[&view].name, &self.replicas[&view]);
                    let error = Error::new(Kind::Invalid, "object_not_in_prerequisite_state", message);
                    let hint = "CREATE OR REPLACE builds it again in all its pools, and keeps its subscribers.";
                    return Err(Error { sqlstate: "55000", ..error }.hint(hint));
                }
                Some(relation) if !self.contains(relation) => {
                    // It must still name the right kind of thing.
                    freshet_sql::define(&mut catalog.clone(), std::slice::from_ref(statement))?;
                    continue;
                }
                Some(Relation::View(view)) => {
                    self.check_sources(catalog, view)?;
                    let renewed = catalog.with_readers(&[view]);
                    self.views.retain(|view, _| !renewed.contains(view));
                    for stopped in self.in_pools.values_mut() {
                        stopped.retain(|view| !renewed.contains(view));
                    }
                }
                _ => {}
            }
            needed.push(statement.clone());
        }
        Ok(needed)
    }

    fn contains(&self, relation: Relation) -> bool {
        match relation {
            Relation::Table(table) => self.tables.contains_key(&table),
            Relation::View(view) => self.views.contains_key(&view),
        }
    }

    /// A view can't be resumed while something that it reads is stopped, be it only in one of the view's own pools.
    fn check_sources(&self, catalog: &Catalog, view: ViewId) -> Result<()> {
        let (mut unvisited, mut seen) = (catalog.views[&view].reads.clone(), BTreeSet::new());
        while let Some(source) = unvisited.pop() {
            let (name, kind) = match source {
                Relation::Table(table) => (&catalog.tables[&table].name, "TABLE"),
                Relation::View(view) => {
                    unvisited.extend(catalog.views[&view].reads.iter().filter(|read| seen.insert(**read)));
                    (&catalog.views[&view].name, "MATERIALIZED VIEW")
                }
            };
            if self.contains(source) {
                let message = format!("\"{}\" reads \"{name}\", which is stopped", catalog.views[&view].name);
                let error = Error::new(Kind::Invalid, "object_not_in_prerequisite_state", message);
                let hint = format!("First send ALTER {kind} {name} RESUME, in a request of its own.");
                return Err(Error { sqlstate: "55000", ..error }.hint(hint));
            }
            if let Relation::View(source) = source
                && let Some(pool) = self.pool_that_lacks(source, &catalog.replicas(view))
            {
                let reader = &catalog.views[&view].name;
                let message = format!("\"{reader}\" reads \"{name}\", which the pool \"{pool}\" has stopped");
                let error = Error::new(Kind::Invalid, "object_not_in_prerequisite_state", message);
                let hint =
                    format!("CREATE OR REPLACE of \"{name}\" builds it and its readers again in all their pools.");
                return Err(Error { sqlstate: "55000", ..error }.hint(hint));
            }
        }
        Ok(())
    }

    /// A pool of one of these replicas that has stopped `view`.
    fn pool_that_lacks(&self, view: ViewId, replicas: &[Replica]) -> Option<Name> {
        let has_stopped = |pool: &&Name| self.in_pools.get(*pool).is_some_and(|stopped| stopped.contains(&view));
        replicas.iter().map(|replica| &replica.pool).find(has_stopped).cloned()
    }
}

/// Those of a pool's views that it has stopped, and those that read any of them there.
fn stopped_in(pool: &PoolStatus, catalog: &Catalog) -> BTreeSet<ViewId> {
    let is_here = |view: &ViewId| catalog.replicas(*view).iter().any(|replica| replica.pool == pool.name);
    let stopped: Vec<ViewId> = pool.stopped_views.iter().copied().filter(is_here).collect();
    catalog.with_readers(&stopped).into_iter().filter(is_here).collect()
}

fn stopped_replica(view: &str, pool: &str) -> String {
    format!("the pool \"{pool}\" has stopped \"{view}\", which another pool still serves")
}

impl Error {
    /// For a write to a stopped table, or a read of it.
    pub(crate) fn table_stopped(message: impl std::fmt::Display) -> Error {
        Error { sqlstate: "55000", ..Error::new(Kind::Invalid, TABLE_STOPPED, message) }
            .hint("Its acknowledged batches are kept. ALTER TABLE name RESUME applies them; or TRUNCATE or DROP it.")
    }
}

impl Gateway {
    /// What is stopped, by the coordinator's last word.
    pub(crate) fn stopped(&self, catalog: &Catalog) -> Stopped {
        let status = self.uplink.cluster().status().cloned().unwrap_or_default();
        Stopped::of(&status, catalog)
    }

    /// Waits until the tables that have just been resumed have caught up. Gives an epoch at which they can be read.
    pub(crate) async fn until_resumed(&self, names: &[String], epoch: Epoch) -> Result<Epoch> {
        let version = self.delivery.catalogs().newest().await?;
        let mut readable = epoch;
        for name in names {
            let Some(Relation::Table(table)) = version.find(name) else { continue };
            let resumed: CatalogVersion = version.catalog.resumed.get(&table).copied().unwrap_or_default();
            let outcome = self.uplink.until(|cluster| {
                let status = cluster.status()?;
                let mut stops = status.table_stops.iter().filter(|stop| stop.table == table && stop.is_stopped());
                match stops.clone().find(|stop| stop.version >= resumed) {
                    Some(again) => {
                        Some(Err(Error::table_stopped(format!("\"{name}\" was stopped again: {}", again.message))))
                    }
                    None => stops.next().is_none().then_some(Ok(status.sealed_epoch)),
                }
            });
            let still = |_| Error::unavailable(format!("\"{name}\" is still catching up, and goes on doing so"));
            readable = readable.max(timeout(CATCH_UP_WAIT_MAX, outcome).await.map_err(still)??);
        }
        Ok(readable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_table_is_not_listed_by_a_catalog_that_still_has_it() {
        let (mut catalog, sql) =
            (Catalog::default(), "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT n FROM t");
        freshet_sql::define(&mut catalog, &freshet_sql::parse(sql).unwrap()).unwrap();
        let listed = |code: &str| {
            let stop = StoppedTable {
                table: *catalog.tables.keys().next().unwrap(),
                code: code.to_owned(),
                message: String::new(),
                generation: Default::default(),
                version: catalog.version,
                resumed: None,
            };
            let status = Status { table_stops: vec![stop], ..Status::default() };
            Stopped::of(&status, &catalog).list(&catalog).len()
        };
        assert_eq!((listed("out_of_memory"), listed(DROPPED)), (2, 0));
    }
}
