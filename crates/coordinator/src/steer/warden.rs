//! Decides which views must be stopped so that the others can go on.
//!
//! A stop is for good, so a shortage of memory just after workers were lost is first put down to that. But it is excused
//! for long only where results stay fresh meanwhile.

use std::time::Duration;

use freshet_protocol::control::Fault;
use freshet_protocol::results::Failure;
use freshet_protocol::{Generation, ViewId};
use tokio::time::Instant;

use super::{Known, Roster};
use crate::log::{Members, PoolLedger};

/// Batches are withheld from a worker that has used this share of its memory budget.
const MEMORY_SHARE_MAX: f64 = 0.9;
/// If it stays there for this long, and one view holds a third of its state, that view is stopped.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);
/// But for this long after a loss of workers it counts as overload.
const SHORT_HANDED_FOR: Duration = Duration::from_secs(60);
/// An epoch that does not fit stalls all views. So that waits only for workers that are restarted at once, and only if
/// they were half of all.
const RESTART_WAIT_MAX: Duration = Duration::from_secs(4);

impl Known {
    pub fn is_short_of_memory(&self) -> bool {
        self.vitals.is_cache_full
            || self.vitals.resident_bytes as f64 > self.identity.memory_budget as f64 * MEMORY_SHARE_MAX
    }
}

#[derive(Default)]
pub struct Warden {
    /// How many members there were before the last loss, and when that was.
    before_loss: Option<(usize, Instant)>,
    short_of_memory_since: Option<(Generation, Instant)>,
}

impl Warden {
    pub fn note_loss(&mut self, now: Instant, members_before: usize) {
        self.before_loss = Some((members_before, now));
    }

    /// The views that this generation can't go on with.
    pub fn review(&mut self, now: Instant, roster: &Roster, ledger: &PoolLedger) -> Vec<Failure> {
        let members = ledger.members;
        // During a build the culprit is most likely a new view, with which nothing is lost.
        let is_excused = !ledger.is_building() && self.had(now, 2 * members.workers.len(), RESTART_WAIT_MAX);
        let mut stopped = Vec::from_iter(self.hog(now, roster, members).map(Failure::out_of_memory));
        for fault in roster.progress(members).filter_map(|progress| progress?.fault.as_ref()) {
            match fault {
                Fault::OutOfMemory(views) if !is_excused => {
                    stopped.extend(views.iter().copied().map(Failure::out_of_memory));
                }
                Fault::Broken(failures) => stopped.extend_from_slice(failures),
                _ => {}
            }
        }
        stopped
    }

    /// Whether there were this many members until a loss within that time.
    fn had(&self, now: Instant, members: usize, within: Duration) -> bool {
        self.before_loss.is_some_and(|(before, lost)| before >= members && now - lost < within)
    }

    /// A view that keeps a worker at its budget, and so keeps all ingestion shut.
    fn hog(&mut self, now: Instant, roster: &Roster, members: &Members) -> Option<ViewId> {
        let short = members.workers.iter().filter_map(|worker| roster.process(worker));
        let short: Vec<&Known> = short.filter(|known| known.is_short_of_memory()).collect();
        let is_to_blame = !short.is_empty() && !self.had(now, members.workers.len() + 1, SHORT_HANDED_FOR);
        self.short_of_memory_since.take_if(|(generation, _)| !is_to_blame || *generation != members.generation);
        if !is_to_blame
            || now - self.short_of_memory_since.get_or_insert((members.generation, now)).1 <= MEMORY_PATIENCE
        {
            return None;
        }
        let hog = |known: &Known| known.vitals.largest_view.filter(|(_, bytes)| 3 * bytes > known.vitals.state_bytes);
        short.into_iter().filter_map(hog).map(|(view, _)| view).find(|view| !members.has_stopped(*view))
    }
}
