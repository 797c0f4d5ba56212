//! Keeps a stop from taking an epoch that a sink of events is owed.
//!
//! Invariant: if a screen may have shown an epoch of a view that a sink of events needs, some replica with the sink's backlog
//! either computes that epoch, or keeps the checkpoint and the log from which it can.
//!
//! A team first tries to compute such epochs itself, as [`Shown`] decides. If it can't, it leaves them to a fork with the cause
//! [`ForkCause::Replay`], and goes on. If that fork can't either, it is *suspended*: it has no members, and so takes no
//! memory, until its pool has workers that may do better.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_protocol::control::Identity;
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::results::Failure;
use freshet_protocol::{Epoch, TableId, ViewId};
use tokio::time::Instant;

use super::Roster;
use super::forking::Remedy;
use super::shown::Shown;
use super::warden::Stops;
use crate::log::ReplicaLedger;

/// A suspended fork judges its pool's workers once none has come or gone for this long.
const WORKERS_SETTLED: Duration = Duration::from_secs(1);

/// One stop of the next generation.
#[derive(Clone, Copy)]
pub struct Halted<'a> {
    /// A table goes by its own number.
    pub id: ViewId,
    pub code: &'a str,
    /// Whether the epoch may well have finished on other workers. Any other failure would have come there too.
    pub depends_on_workers: bool,
}

/// What becomes of a generation whose stops would take owed epochs.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// None would, or the stops now have a fork as their remedy.
    GoOn,
    Suspend,
}

/// Why a fork has no members.
#[derive(Clone)]
pub struct Suspension {
    /// What it has failed for.
    culprits: Vec<ViewId>,
    /// The workers on which it has failed.
    tried: Vec<Identity>,
    /// It has killed them, so a mere restart is no reason to try again.
    has_killed: bool,
    /// The epoch may be one that no screen will show after all.
    awaits_other_pool: bool,
    /// The code of the stop that it would have needed.
    pub code: String,
}

impl Shown {
    /// The newest epoch that the sinks of events are owed of a view or table which is to be stopped.
    pub fn last_owed(&self, stop: Halted, ledger: &ReplicaLedger) -> Epoch {
        let counts_inherited = ledger.is_replay() || stop.depends_on_workers && is_needed(stop.id, ledger);
        self.upto.max(self.elsewhere.upto(stop.id)).max(if counts_inherited { self.inherited } else { Epoch(0) })
    }

    /// Whether this stop would leave out an epoch that is owed, however long it is put off.
    fn takes_owed_epoch(&self, stop: Halted, ledger: &ReplicaLedger) -> bool {
        let (members, table) = (ledger.members, TableId(stop.id.0));
        let has_moved_on = members.stopped.iter().any(|earlier| earlier.view == stop.id && earlier.is_elsewhere());
        if has_moved_on || !is_needed(stop.id, ledger) {
            return false;
        }
        let is_table = ledger.tables.contains_key(&table);
        let from = if members.has_stopped(stop.id) || members.has_stopped_table(table) {
            self.sooner_onset(stop.id, ledger)
        } else if self.elsewhere.goes_on(stop.id) && (is_table || ledger.computes(stop.id)) {
            return true;
        } else if is_table && ledger.is_replay() {
            // It runs one epoch at a time. If it stopped the table, it would have to hold all of its input.
            Some(self.unfinished)
        } else {
            // The stop of a table that has been resumed before is not put off.
            members.stopped_tables.iter().any(|it| it.table == table).then(|| ledger.checkpoint.epoch.next())
        };
        from.is_some_and(|from| from <= self.last_owed(stop, ledger))
    }

    /// Sees to it that these stops take no owed epoch.
    pub fn secure(&mut self, stops: &mut Stops, ledger: &ReplicaLedger) -> Verdict {
        let owed = Vec::from_iter(stops.of_sound().filter(|stop| self.takes_owed_epoch(*stop, ledger)));
        let Some(first) = owed.first() else { return Verdict::GoOn };
        if ledger.is_replay() {
            self.suspension = Some(Suspension {
                culprits: owed.iter().map(|stop| stop.id).collect(),
                tried: ledger.members.workers.clone(),
                has_killed: stops.has_killed,
                awaits_other_pool: owed.iter().any(|stop| self.elsewhere.goes_on(stop.id)),
                code: first.code.to_owned(),
            });
            return Verdict::Suspend;
        }
        // The views of a table go with the fork only if they are to be kept up beside another pool's.
        let takes = |id: &ViewId| {
            let table = TableId(id.0);
            !ledger.tables.contains_key(&table)
                || self.elsewhere.goes_on(*id) && !ledger.members.has_stopped_table(table)
        };
        let views = BTreeSet::from_iter(owed.iter().map(|stop| stop.id).filter(takes));
        for stop in stops.views.iter_mut().filter(|it| views.contains(&it.view) && !ledger.members.has_stopped(it.view))
        {
            *stop = Failure::elsewhere(stop.view);
        }
        // Any other remedy is asked for again.
        stops.remedy = Some(Remedy::Fork(Fork { views: Vec::from_iter(views), cause: ForkCause::Replay }));
        Verdict::GoOn
    }

    /// Whether the fork is to stay without members.
    pub fn stays_suspended(&mut self, now: Instant, roster: &Roster, ledger: &ReplicaLedger) -> bool {
        let Some(suspension) = &self.suspension else { return false };
        let has_settled = now - roster.changed > WORKERS_SETTLED;
        if !suspension.culprits.iter().any(|id| is_needed(*id, ledger))
            || suspension.awaits_other_pool && !suspension.culprits.iter().any(|id| self.elsewhere.goes_on(*id))
            || has_settled && suspension.may_succeed_on(&roster.wanted(now))
        {
            self.suspension = None;
        }
        self.suspension.is_some()
    }
}

impl Suspension {
    fn may_succeed_on(&self, workers: &[Identity]) -> bool {
        let least = |workers: &[Identity]| workers.iter().map(|it| it.memory_budget).min();
        let total = |workers: &[Identity]| workers.iter().map(|it| u128::from(it.memory_budget)).sum::<u128>();
        let is_new = |worker: &Identity| !self.tried.contains(worker);
        least(workers) > least(&self.tried)
            || total(workers) > total(&self.tried)
            || !self.has_killed && workers.iter().any(is_new)
    }
}

/// Whether a sink of events may need a view or table from this team. The rules do not say that of a view which has been dropped.
/// But only a view that some sink needs is computed once it has been stopped, and so can be stopped again.
fn is_needed(id: ViewId, ledger: &ReplicaLedger) -> bool {
    ledger.rules_of(&ledger.id.team).is_some_and(|rules| {
        let is_dropped = || !rules.views.contains(id) && !ledger.tables.contains_key(&TableId(id.0));
        rules.for_events.contains(id) || !rules.for_events.is_empty() && is_dropped()
    })
}
