//! Lets batches leave the store by the clock, where they would otherwise wait for more epochs.
//!
//! A batch is kept until its epoch is in a page, and until it is too old for the log to name. Both go by numbers of epochs,
//! and so take days in a cluster that rests. For a staged batch they take hours in any cluster.

use std::time::Duration;

use freshet_protocol::Epoch;
use tokio::time::Instant;

use super::Leader;
use crate::log::Record;

/// An object is abandoned after as long as [`Config::orphan_epochs`](crate::Config::orphan_epochs) would take at this rate.
/// By default that is 50 s.
const EPOCHS_A_SECOND: u32 = 6;

pub struct Tidying {
    /// When an epoch last had input.
    pub last_input: Instant,
    /// When a gateway may last have held staged writes.
    pub last_staging: Instant,
    /// The epoch that was the newest when the collector passed over a young segment, and when that was.
    passed_over: Option<(Epoch, Instant)>,
    /// The block of the log in which the cluster has last rested, and how many compactions it has had there.
    shortened: (u64, u32),
}

impl Tidying {
    pub fn new(now: Instant) -> Tidying {
        Tidying { last_input: now, last_staging: now, passed_over: None, shortened: (0, 0) }
    }
}

impl Leader {
    pub fn note_young_segment(&mut self, now: Instant) {
        self.tidying.passed_over.get_or_insert((self.ledger.sealed().epoch, now));
    }

    /// The record that gives the young segments up, once no gateway can still mean to offer them.
    pub(super) fn abandon(&mut self, now: Instant) -> Option<Record> {
        let (wait, staged) =
            (Duration::from_secs(self.config.orphan_epochs) / EPOCHS_A_SECOND, self.tidying.last_staging);
        let (before, _) = self.tidying.passed_over.take_if(|(_, since)| now >= staged.max(*since) + wait)?;
        (before > self.ledger.abandoned_before).then_some(Record::Abandoned(before))
    }

    /// Whether the cluster rests, and has yet to delete the log's older blocks. Their files may be what a full directory lacks.
    pub fn wants_short_log(&self) -> bool {
        self.is_resting() && self.tidying.shortened < (self.last_block(), 2)
    }

    /// Says whether this compaction is for [`Leader::wants_short_log`].
    pub fn begin_compaction(&mut self) -> bool {
        let (is_wanted, (block, count)) = (self.wants_short_log(), self.tidying.shortened);
        if is_wanted {
            self.tidying.shortened = (block, count + 1).max((self.last_block(), 1));
        }
        is_wanted
    }

    fn last_block(&self) -> u64 {
        self.ledger.next_entry / self.config.log_block_entries
    }

    /// Whether the input has ended, and its last epochs should become a page however few they are.
    pub fn wants_last_page(&self, now: Instant) -> bool {
        let has_saved_input = || {
            let saved = self.ledger.oldest_checkpoint();
            self.ledger.epochs.iter().take_while(|work| work.epoch <= saved).any(|work| !work.inputs.is_empty())
        };
        now >= self.tidying.last_input + self.config.rest_after / 2 && has_saved_input()
    }
}
