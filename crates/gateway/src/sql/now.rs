//! Gives a transaction its one `now()`, which all its statements and their defaults share.
//!
//! That is the cluster's time at its first query or write. It is never ahead of the leader's, so the commit's epoch is
//! later. An epoch's time would not do in general, since others' transactions share it, and it may be in a key.
//!
//! Views over `now()` and expiry go by the epochs' times. To agree with them, three kinds of transaction do take the time of
//! the one epoch that they read:
//!
//! - a query that is alone in its transaction;
//! - a write that is alone in it and reads a view over `now()`, unless its table has a default of the time;
//! - one with a snapshot, if anything goes by the epochs' times. Of two such that write one key, only one commits.
//!
//! Any other reads those relations at an epoch that is at least as late as its `now()`.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use freshet_delivery::Route;
use freshet_plan::{Catalog, Formula, Plan, Relation};
use freshet_protocol::{Epoch, Timestamp};
use freshet_sql::Command;

use super::schema::Schema;
use super::select::{patiently, stored_sources};
use super::snapshot::follows_clock;
use super::time_uses::{Columns, Flow, Uses};
use super::write::relations_read;
use super::{Running, Session};
use crate::rest::{changes_with_time, reads_now};
use crate::{Error, Gateway, Result};

/// A new leader whose only two clocks disagree takes 10 s to settle the time.
const TIME_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(15);

/// The latest times that this gateway has taken from the clock.
#[derive(Default)]
pub(super) struct Stamps {
    taken: AtomicI64,
    /// Of those that a query has had as its `now()`.
    shown: AtomicI64,
}

impl Gateway {
    /// The cluster's time, for whatever is stored. Each call gives a later one. It waits until a leader has told that time,
    /// since this machine's clock may be wrong.
    pub async fn stamp(&self) -> Result<Timestamp> {
        let told = tokio::time::timeout(TIME_WAIT_MAX, self.uplink.until(|_| self.uplink.clock().reached())).await;
        let reached =
            told.map_err(|_| Error::unavailable("no coordinator has told this gateway the cluster's time yet"))?;
        let taken = &self.sql.stamps.taken;
        taken.fetch_max(reached.0, Relaxed);
        Ok(Timestamp(taken.fetch_add(1, Relaxed) + 1))
    }
}

impl Session {
    /// Fixes the transaction's `now()` before a query or a write, unless that is left to the epoch which it reads.
    pub(super) async fn fix_now(&mut self, catalog: &Catalog) -> Result<()> {
        let is_of_epoch = || self.is_alone() || self.settings.is_repeatable_read() && changes_with_time(catalog);
        if self.transaction.now.is_none() && !is_of_epoch() {
            self.transaction.now = Some(self.gateway.stamp().await?);
        }
        Ok(())
    }

    /// Has the plans of a statement read the transaction's `now()`. It `is_first` if no earlier statement has fixed that.
    pub(super) fn lend_now(&self, running: &Running, schema: &Schema, command: &Command, is_first: bool) {
        if let Command::Write(write) = command
            && is_first
            && self.is_alone()
            && !schema.catalog().tables[&write.table].constraints.defaults.values().any(|it| it.reads(Formula::NOW))
            && has_view_over_now(&schema.stored.catalog, relations_read(write))
        {
            return;
        }
        let Some(now) = self.transaction.now else { return };
        running.now().get_or_init(|| now);
        if matches!(command, Command::Select(select) if reads_now(&select.plan)) {
            self.gateway.sql.stamps.shown.fetch_max(now.0, Relaxed);
        }
    }

    /// The first epoch whose time is late enough for this plan.
    pub(super) async fn first_timely_epoch(&self, running: &Running, schema: &Schema, plan: &Plan) -> Result<Epoch> {
        let catalog = &schema.stored.catalog;
        let read = || stored_sources(plan, &schema.stored).into_iter().map(|(source, _)| source);
        let is_query = running.statement().get().is_some_and(|it| it.tag() == "SELECT");
        // A view that may fall behind has a time of its own, and a query need not wait for that to catch up.
        let keeps_pace = read().all(|it| Route::of(catalog, it).teams().any(|team| team.is_default()));
        let time = match running.now().get() {
            _ if self.settings.snapshot().is_some() => return Ok(Epoch(0)),
            Some(now) if has_view_over_now(catalog, read().map(Relation::from)) => *now,
            // A write need not wait for rows to expire, since the commit checks that.
            Some(now) if is_query && reads_now(plan) && read().any(|it| follows_clock(catalog, it)) => *now,
            _ if !keeps_pace => return Ok(Epoch(0)),
            // Once its client knows the time, no gateway may give an earlier one, and no history may still change before it.
            Some(now) if is_query && tells_moment(plan, *now) => *now,
            // The epoch's time becomes `now()`, which must not go back.
            None if reads_now(plan) || self.settings.is_repeatable_read() && !self.is_alone() => {
                Timestamp(self.gateway.sql.stamps.shown.load(Relaxed))
            }
            _ => return Ok(Epoch(0)),
        };
        patiently("the next epoch", self.gateway.uplink.until(|cluster| cluster.first_current_from(time))).await
    }
}

/// Whether the plan's values may tell this `now()` from others near it.
fn tells_moment(plan: &Plan, now: Timestamp) -> bool {
    let times = Flow::around(now);
    reads_now(plan) && Uses::of(plan, &times, &Columns::new()).columns.iter().any(Flow::moves)
}

/// Whether one of these relations is a view that reads `now()`, or is computed from one.
pub(super) fn has_view_over_now(catalog: &Catalog, relations: impl IntoIterator<Item = Relation>) -> bool {
    catalog.relations_behind(relations).into_iter().any(|relation| {
        matches!(relation, Relation::View(id)
            if catalog.views.get(&id).and_then(|it| it.materialized.as_ref()).is_some_and(|it| reads_now(&it.plan)))
    })
}
