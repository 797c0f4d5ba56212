//! `REPEATABLE READ`: all queries of a transaction see the epoch of its first one, and its own writes.
//!
//! A query reads that very epoch while the workers keep it, which the session asks them to. Afterwards, or to see the
//! transaction's writes, it reads a newer one. That is as good only if nobody else has written what it reads in between,
//! and otherwise it fails with 40001.

use std::sync::Arc;
use std::time::Duration;

use freshet_delivery::Version;
use freshet_live::common_lookup;
use freshet_plan::{Catalog, Plan, Relation};
use freshet_protocol::Epoch;
use freshet_protocol::gateway::{Keys, Sealed};
use freshet_protocol::results::{Question, Source};
use freshet_rows::lookup::IndexLayout;
use freshet_sql::{Select, Snapshot};
use freshet_uplink::Uplink;
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::select::sources;
use super::write::tables_behind;
use super::{Rows, Running, Session};
use crate::ingest::hash_key;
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

/// While it is held, the workers are asked to keep the transaction's snapshot.
pub(super) struct KeptSnapshot {
    /// The snapshot's epoch, which the uplink forgets after a few minutes.
    sealed: Option<Sealed>,
    /// What the names stood for then, or after the transaction's own DDL.
    pub version: Arc<Version>,
    _keeper: DropGuard,
}

impl Session {
    /// Starts a client's `SELECT`. The first of a transaction takes its snapshot, if it is to have one.
    pub(super) async fn query(&mut self, running: &Running, version: &Arc<Version>, select: Select) -> Result<Rows> {
        let settings = &self.settings;
        if !settings.is_repeatable_read() || settings.snapshot().is_some() {
            return self.select(running, version, select, self.min_epoch).await;
        }
        // The query may take longer than the workers keep its epoch unasked.
        self.keep_snapshot(version, self.gateway.delivery.visible().epoch);
        let reads_nothing = sources(&select.plan).is_empty();
        let rows = self.select(running, version, select, self.min_epoch).await?;
        // A query that reads nothing has the epoch of the default pool, which may be far behind the other pools.
        let newest = self.gateway.uplink.cluster().sealed_epoch().filter(|_| reads_nothing);
        let epoch = rows.epoch.max(newest.unwrap_or_default());
        self.keep_snapshot(version, epoch);
        self.settings.note_query(epoch);
        Ok(rows)
    }

    fn keep_snapshot(&mut self, version: &Arc<Version>, epoch: Epoch) {
        let (uplink, ended) = (&self.gateway.uplink, CancellationToken::new());
        if self.settings.is_in_transaction() {
            tokio::spawn(ended.clone().run_until_cancelled_owned(keep(uplink.clone(), epoch)));
        }
        let sealed = uplink.cluster().at_or_after(epoch).filter(|at| at.epoch == epoch);
        self.kept = Some(KeptSnapshot { sealed, version: version.clone(), _keeper: ended.drop_guard() });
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
        let (Some(Snapshot { epoch, written }), Some(kept)) = (self.settings.snapshot(), &self.kept) else {
            return running.select(version, select, min_epoch, None).await;
        };
        let relations: Vec<Relation> = sources(&select.plan).into_iter().map(|(source, _)| source.into()).collect();
        // `TRUNCATE` and `CREATE OR REPLACE` give the name to a new relation, and the old rows are gone.
        let is_successor =
            |it: &Relation| kept.version.find(version.catalog.describe(*it).0).is_some_and(|old| old != *it);
        if relations.iter().any(is_successor) {
            return Err(out_of_date("replaced or truncated something that it reads"));
        }
        let tables = tables_behind(&version.catalog, relations.iter().copied());
        let existed = |at: &Sealed, relation: &Relation| match relation {
            Relation::Table(_) => version.catalog.defined_in(*relation).is_some_and(|it| it <= at.catalog.version),
            Relation::View(_) => version.catalog.version <= at.ready,
        };
        let pinned = kept.sealed.filter(|at| tables.is_disjoint(written) && relations.iter().all(|it| existed(at, it)));
        let least = if tables.is_empty() { min_epoch } else { min_epoch.max(*epoch) };
        let keys = match relations[..] {
            [Relation::Table(table)] => keys_read(&version.catalog, &select.plan, Source::Table(table)),
            _ => None,
        };
        let read: Vec<_> = tables.into_iter().map(|table| (table, keys.clone().unwrap_or(Keys::Any))).collect();
        let rows = running.select(version, select, least, pinned).await?;
        if rows.epoch != *epoch
            && !read.is_empty()
            && self.gateway.uplink.last_write_of_others(read, self.writer).await? > *epoch
        {
            return Err(out_of_date("written"));
        }
        Ok(rows)
    }
}

/// The keys of the only rows of a table that matter to the plan, if its conditions list them.
fn keys_read(catalog: &Catalog, plan: &Plan, table: Source) -> Option<Keys> {
    let keys = IndexLayout::of(catalog, table)?.keys(&common_lookup(plan, table, None))?;
    let mut hashes: Vec<_> = keys.iter().map(|key| hash_key(key)).collect();
    hashes.sort_unstable();
    Some(Keys::Hashes(hashes))
}

fn out_of_date(what: &str) -> Error {
    Error::conflict(format!("could not serialize access: since the snapshot, others have {what}"))
        .hint("Begin a new transaction, or use READ COMMITTED. What this one has written remains.")
}
