//! Sees to it that a client can follow on from the epoch in a request's reply.
//!
//! The last query of a request has the rows and the `now()` of its transaction, which need not be those of any epoch. If they
//! are not those of the reply's, that epoch is [disowned](freshet_protocol::disowned) before the reply is sent.

use std::time::Duration;

use freshet_plan::Plan;
use freshet_protocol::disowned::{Disowned, Doubt};
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, Timestamp};
use freshet_sql::Statement;
use tokio::time::timeout;

use super::schema::Schema;
use super::select::{patiently, sources};
use super::{Outcome, Rows, Running, Session};
use crate::Result;
use crate::rest::reads_now;

/// If the commit's epoch can't be read within this time, it is disowned unseen.
const SECOND_RUN_MAX: Duration = Duration::from_secs(2);
/// Between attempts to reach a leader.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a query has read.
#[derive(Default)]
pub(super) struct Footprint {
    /// Only those that can be followed, which an append-only table can't.
    sources: Vec<Source>,
    /// The time that it has read, unless it has taken that from its epoch.
    now: Option<Timestamp>,
    sees_own_changes: bool,
}

impl Footprint {
    /// Takes in that of a further query of the same statement.
    pub(super) fn add(&mut self, more: Footprint) {
        self.sources.extend(more.sources);
        self.sources.sort_unstable();
        self.sources.dedup();
        (self.now, self.sees_own_changes) = (self.now.or(more.now), self.sees_own_changes || more.sees_own_changes);
    }
}

impl Session {
    /// `own_time` is its `statement_timestamp()`, if it has read one.
    pub(super) fn note_footprint(
        &mut self,
        running: &Running,
        schema: &Schema,
        plan: &Plan,
        own_time: Option<Timestamp>,
    ) {
        let is_append_only = |it: &Source| matches!(it, Source::Table(id) if schema.catalog().tables[id].key.is_none());
        self.footprint = Footprint {
            sources: sources(plan).into_iter().map(|(source, _)| source).filter(|it| !is_append_only(it)).collect(),
            now: own_time.or(running.now().get().copied().filter(|_| reads_now(plan))),
            sees_own_changes: !self.overlays(running, schema, plan).is_empty(),
        };
    }

    /// For the rows of a last query that has no uncommitted change before it.
    pub(super) async fn vouch_for_time(&mut self, rows: &Rows) -> Result<()> {
        let Footprint { sources, now: Some(now), .. } = std::mem::take(&mut self.footprint) else { return Ok(()) };
        // After a rest no query over `now()` gets a delta anyway, and a write to the log would end that rest.
        if self.sealed_at(rows.epoch).is_some_and(|at| at.time == now || at.may_rest) {
            return Ok(());
        }
        self.disown(rows.epoch, sources.into_iter().map(Doubt::Time).collect()).await
    }

    /// Commits the transaction whose last `query` has begun to give these rows. That runs to its end first, since its error
    /// must undo the transaction. It then runs again, to see whether the commit's epoch has the same rows.
    pub(super) async fn commit_after(&mut self, query: &Statement, mut rows: Rows) -> Result<Rows> {
        rows.find_all().await?;
        let Footprint { sources, sees_own_changes, .. } = std::mem::take(&mut self.footprint);
        let has_ddl = self.transaction.ddl.is_some();
        let may_be_later = !sees_own_changes && !has_ddl && !self.settings.is_repeatable_read();
        self.commit_keeping_settings().await?;
        rows.epoch = self.min_epoch;
        if sources.is_empty() {
            return Ok(rows);
        }
        if let Ok(Some((again, is_same))) = timeout(SECOND_RUN_MAX, self.run_again(query, &rows)).await
            // A later epoch may have what others did because of the commit, which no statement before it can have seen.
            && (is_same || may_be_later && again.epoch == rows.epoch)
        {
            return self.vouch_for_time(&again).await.map(|()| again);
        }
        // The commit may have given the transaction's new relations other ids.
        let doubts = if has_ddl { vec![Doubt::Everything] } else { sources.into_iter().map(Doubt::Rows).collect() };
        self.disown(rows.epoch, doubts).await.map(|()| rows)
    }

    /// The query's rows at the epoch that the `first` ones name, or else at a later one, and whether they are the same.
    async fn run_again(&mut self, query: &Statement, first: &Rows) -> Option<(Rows, bool)> {
        self.transaction.pinned = self.sealed_at(first.epoch);
        let Outcome::Rows(mut again) = self.run(query, &[]).await.ok()? else { return None };
        again.find_all().await.ok()?;
        let running = self.start().ok()?;
        let is_same = again.columns == first.columns
            && again.digest(&running).await.ok()? == first.digest(&running).await.ok()?;
        Some((*again, is_same))
    }

    async fn disown(&self, epoch: Epoch, doubts: Vec<Doubt>) -> Result<()> {
        let (uplink, disowned) = (&self.gateway.uplink, Disowned::new(epoch, doubts));
        let until_logged = async {
            while disowned != Disowned::default() && uplink.disown(disowned.clone()).await.is_err() {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
        };
        patiently("a coordinator", until_logged).await
    }
}
