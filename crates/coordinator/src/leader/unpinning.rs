//! Keeps an ordinary restart from filling the store.
//!
//! Downtime is a leap of the time, for which the store keeps all input and the whole log. If that leaves it nearly full, and
//! the clocks agree with the cluster, the leader lets go. Where the leap may have expired a table's rows, it waits for a
//! `DROP`, which is how an operator asks for room.

use freshet_protocol::gateway::TeamRules;
use tokio::time::Instant;

use super::Leader;
use crate::log::{Ledger, Record, Seal};

impl Leader {
    /// The record that ends all pins, if it is due in the entry with this epoch.
    pub(super) fn unpin(&self, now: Instant, seal: Option<&Seal>) -> Option<Record> {
        let has_expiry = || self.ledger.tables.values().any(|table| table.rules.has_expiry);
        let is_due = self.may_unpin(now) && (!has_expiry() || seal.is_some_and(|seal| drops(seal, &self.ledger)));
        is_due.then_some(Record::Unpinned)
    }

    pub(super) fn problem_of_pins(&self, now: Instant) -> Option<String> {
        let left = self.ledger.pins.iter().map(|pin| pin.left).max().filter(|_| self.may_unpin(now))?;
        Some(format!(
            "the store is nearly full, and keeps all input for {} s more, in case the clocks were wrong at a restart and \
             have expired rows. Give it more room. Or see that now() is right and DROP any table or view, which ends that",
            left.as_secs()
        ))
    }

    fn may_unpin(&self, now: Instant) -> bool {
        self.are_pins_tight
            && !self.ledger.pins.is_empty()
            && self.timekeeper.times(now).is_some_and(|times| times.cluster.agrees_with(times.calendar))
    }
}

/// Whether the epoch's catalog lacks one of the ledger's tables or views.
fn drops(seal: &Seal, ledger: &Ledger) -> bool {
    let Some((tables, teams)) = seal.tables.as_ref().zip(seal.teams.as_ref()) else { return false };
    let is_gone = |view| teams.iter().all(|team| !team.views.contains(view));
    ledger.tables.keys().any(|id| tables.iter().all(|table| table.id != *id))
        || ledger.team_rules.iter().any(|TeamRules { views, .. }| views.iter().any(is_gone))
}
