//! `REPEATABLE READ`: all queries of a transaction see the epoch of its first one, and its own writes.
//!
//! A query reads that very epoch while the workers keep it, which the session asks them to. Afterwards, or to see the transaction's writes, it reads a
//! newer one. That is as good only if nobody else has written its tables in between, and otherwise it fails with 40001.

use std::sync::Arc;
use std::time::Duration;

use freshet_delivery::Version;
use freshet_plan::Relation;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::{Epoch, TableId};
use freshet_sql::{Select, Snapshot};
use freshet_uplink::Uplink;
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::select::{patiently, sources};
use super::write::tables_behind;
use super::{Rows, Running, Session};
use crate::{Error, Result};

/// How often the workers are asked to keep a snapshot. One whose memory is full lets go of it sooner than this.
const KEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Has every pool keep this epoch readable, for as long as it runs and they are willing to.
async fn keep(uplink: Uplink, epoch: Epoch) {
    loop {
        let status = uplink.cluster().status().cloned().unwrap_or_default();
        let pools: Vec<_> = status.pools.iter().map(|pool| uplink.among([pool.name.clone()])).collect();
        let asked = join_all(pools.iter().map(|pool| pool.ask(Question::Keep { epoch })));
        _ = join(timeout(KEEP_INTERVAL, asked), sleep(KEEP_INTERVAL)).await;
    }
}

impl Session {
    /// Takes the transaction's snapshot, if it is to have one and has none yet.
    pub(super) async fn take_snapshot(&mut self, version: &Version) -> Result<()> {
        let settings = &self.settings;
        if !settings.is_in_transaction() || !settings.is_repeatable_read() || settings.snapshot().is_some() {
            return Ok(());
        }
        let (gateway, mut least) = (&self.gateway, self.min_epoch.max(version.since));
        let kept = async {
            loop {
                let epoch = gateway.delivery.until_readable(&[], least).await.epoch;
                let answers = gateway.uplink.ask(Question::Keep { epoch }).await.answers;
                if answers.iter().all(|answer| answer.reply == Reply::Kept) {
                    return epoch;
                }
                least = epoch.next();
            }
        };
        let (epoch, ended) = (patiently("a snapshot", kept).await?, CancellationToken::new());
        tokio::spawn(ended.clone().run_until_cancelled_owned(keep(gateway.uplink.clone(), epoch)));
        self.snapshot_keeper = Some(ended.drop_guard());
        self.settings.note_query(epoch);
        Ok(())
    }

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
