//! `REPEATABLE READ`: all queries of a transaction see the epoch of its first one, and its own writes.
//!
//! A query reads that very epoch while the workers keep it. Afterwards, or to see the transaction's writes, it reads a
//! newer one. That is as good only if nobody else has written its tables in between, and otherwise it fails with 40001.

use std::sync::Arc;

use freshet_delivery::Version;
use freshet_plan::Relation;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::{Epoch, TableId};
use freshet_sql::{Select, Snapshot};

use super::select::sources;
use super::write::tables_behind;
use super::{Rows, Running, Session};
use crate::{Error, Result};

impl Session {
    /// Starts a query at an epoch that the transaction's isolation level allows, and that is at least `min_epoch` unless
    /// the transaction has a snapshot.
    pub(super) async fn select(
        &self,
        running: &Running,
        version: &Arc<Version>,
        select: Select,
        min_epoch: Epoch,
    ) -> Result<Rows> {
        let Some(Snapshot { epoch, written }) = self.settings.snapshot() else {
            return running.select(version, select, min_epoch, None).await;
        };
        let relations: Vec<Relation> = sources(&select.plan).into_iter().map(|(source, _)| source.into()).collect();
        let tables = tables_behind(&version.catalog, relations.iter().copied());
        let (own, others): (Vec<TableId>, Vec<TableId>) = tables.iter().partition(|table| written.contains_key(table));
        let existed = |at: &Sealed, relation: &Relation| match relation {
            Relation::Table(_) => version.catalog.defined_in(*relation).is_some_and(|it| it <= at.catalog.version),
            Relation::View(_) => version.catalog.version <= at.ready,
        };
        let pinned = self.gateway.uplink.cluster().at_or_after(*epoch);
        let pinned =
            pinned.filter(|at| at.epoch == *epoch && own.is_empty() && relations.iter().all(|it| existed(at, it)));
        let rows = running.select(version, select, min_epoch.max(*epoch), pinned).await?;
        if rows.epoch == *epoch || tables.is_empty() {
            return Ok(rows);
        }
        let own = own.into_iter().map(|table| (vec![table], written[&table]));
        for (tables, known) in own.chain([(others, Some(*epoch))]) {
            if Some(self.gateway.uplink.last_write(tables).await?) > known {
                return Err(Error::conflict("could not serialize access: others have written since the snapshot")
                    .hint("Begin a new transaction, or use READ COMMITTED. What this one has written remains."));
            }
        }
        Ok(rows)
    }

    /// Whether the transaction has a snapshot, and has seen all that was written to this table.
    pub(super) async fn has_seen_all_of(&self, table: TableId) -> Result<bool> {
        let Some(Snapshot { epoch, written }) = self.settings.snapshot() else { return Ok(false) };
        let known = written.get(&table).copied().unwrap_or(Some(*epoch));
        Ok(Some(self.gateway.uplink.last_write(vec![table]).await?) <= known)
    }
}
