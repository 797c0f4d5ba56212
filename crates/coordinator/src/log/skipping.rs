//! Lets a busy fork compute several epochs as one. Otherwise a view that is costly in every epoch would never catch up.
//!
//! A *run* is some skipped epochs and the next one, all of one catalog. Its first epoch is given the input of all, since no
//! row is behind that one's watermarks. The last brings time and watermarks up to date, and those between change nothing.
//! The members are sent only whole runs, and save no whole epoch within one.

use std::borrow::Cow;

use freshet_protocol::fork::Skippers;
use freshet_protocol::work::{BuildStep, Input, Work};
use freshet_protocol::{Epoch, Generation};

use super::{Ledger, ReplicaLedger, Seal};

/// A run has no more epochs than this, so that they can all be sent at once.
const RUN_EPOCHS_MAX: u64 = 1024;
/// A fork that has so many runs left to compute skips the epochs of snapshots too. That bounds the lag which they cause.
const OPEN_RUNS_MAX: usize = 8;

impl Ledger {
    /// The forks that are to skip the next epoch. `computed` gives the newest epoch that one has finished.
    /// `is_snapshot` is whether a transaction is going to read the epoch.
    pub fn skipping_forks(
        &self,
        next: &Seal,
        is_snapshot: bool,
        computed: impl Fn(&ReplicaLedger) -> Epoch,
    ) -> Skippers {
        // A new catalog adopts all forks.
        let unadopted =
            self.unadopted_forks().filter_map(|fork| fork.id.team.forked_from()).filter(|_| next.teams.is_none());
        let adopted = unadopted.map(|(_, generation)| Generation(generation.0 - 1)).min().unwrap_or(self.generation);
        if next.teams.is_some() || next.work.epoch.0.is_multiple_of(RUN_EPOCHS_MAX) {
            return Skippers { forks: Vec::new(), adopted };
        }
        let may_skip = |fork: &ReplicaLedger| self.rules_of(&fork.id.team).is_some_and(|rules| rules.may_skip);
        let forks = self.replicas().filter(may_skip).map(|fork| (fork, fork.unskipped_upto(self.sealed().epoch)));
        let is_empty = |step: &BuildStep| {
            !step.last && step.inputs.is_empty() && step.vnodes.is_empty() && step.restores.is_none()
        };
        let (busy, due): (Vec<_>, Vec<_>) = forks.partition(|(fork, last)| {
            let open_runs = || {
                (computed(fork).0 + 1..=last.0).filter(|epoch| !fork.skips(Epoch(*epoch))).take(OPEN_RUNS_MAX).count()
            };
            computed(fork) < *last
                && (!is_snapshot || open_runs() == OPEN_RUNS_MAX)
                && next.builds.get(&fork.id.team).is_none_or(|(step, _)| is_empty(step))
        });
        // A screen needs an epoch that none of its forks has skipped, so none skips what a slower one does not.
        let slowest = due.iter().map(|(_, last)| *last).min();
        let skipping = busy.into_iter().filter(|(_, last)| slowest.is_none_or(|slowest| *last <= slowest));
        Skippers { forks: skipping.map(|(fork, _)| fork.id.team.clone()).collect(), adopted }
    }
}

impl ReplicaLedger<'_> {
    fn skips(&self, epoch: Epoch) -> bool {
        self.id.team.is_fork()
            && (self.checkpoint.epoch.next()..=self.sealed().epoch).contains(&epoch)
            && Ledger::work(self, epoch).skipped_by.contains(&self.id.team)
    }

    /// The newest epoch up to this one that it does not skip.
    fn unskipped_upto(&self, epoch: Epoch) -> Epoch {
        (0..=epoch.0).rev().map(Epoch).find(|epoch| !self.skips(*epoch)).expect("its checkpoint is not skipped")
    }

    /// The first epoch from this one on that it does not skip, or the last before it if no such is sealed yet.
    pub fn nearest_unskipped(&self, epoch: Epoch) -> Epoch {
        let next = (epoch.0..=self.sealed().epoch.0).map(Epoch).find(|epoch| !self.skips(*epoch));
        next.unwrap_or_else(|| self.unskipped_upto(epoch))
    }

    /// An epoch as the members are to run it. All of its run must be sealed.
    pub fn folded<'w>(&self, work: &'w Work) -> Cow<'w, Work> {
        let goes_on = |epoch: &u64| {
            let catalog_of = |epoch| Ledger::work(self, Epoch(epoch)).catalog.version;
            self.skips(Epoch(*epoch)) && catalog_of(*epoch) == catalog_of(epoch + 1)
        };
        let first = Epoch((0..work.epoch.0).rev().take_while(goes_on).last().unwrap_or(work.epoch.0));
        let is_last = !goes_on(&work.epoch.0);
        if first == work.epoch && is_last {
            return Cow::Borrowed(work);
        }
        let mut folded = Work { inputs: Vec::new(), ..work.clone() };
        if first == work.epoch {
            let later = (first.0..).take_while(goes_on).map(|epoch| Epoch(epoch + 1));
            let mut rows = 0;
            for epoch in std::iter::once(first).chain(later) {
                let earlier_rows = rows;
                for input in &self.work(epoch).inputs {
                    let position = earlier_rows + input.position;
                    rows = rows.max(position + u64::from(input.slice.rows));
                    folded.inputs.push(Input { position, ..*input });
                }
            }
        } else if !is_last {
            let first = Ledger::work(self, first);
            (folded.time, folded.watermarks) = (first.time, first.watermarks.clone());
        }
        folded.quiet = folded.inputs.is_empty() && folded.build.is_none();
        Cow::Owned(folded)
    }
}
