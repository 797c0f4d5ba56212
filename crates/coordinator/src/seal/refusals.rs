//! Keeps an old attempt at a batch from taking a number that its producer has been told is free.
//!
//! The attempt may have been stuck in a gateway while the producer tried again elsewhere, and was refused. What refused
//! it, such as a stopped or missing table, ends only with a change of the catalog. So an attempt is turned away if both a
//! refusal of its producer and such a change came after its arrival.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_protocol::Epoch;
use freshet_protocol::gateway::Batch;

/// The most producers that are remembered one by one. Beyond it they all count as just refused.
const PRODUCERS_MAX: usize = 4096;

/// The last epoch in which each producer may have been refused. It errs only towards later epochs.
#[derive(Default)]
pub struct Refusals {
    /// For the producers that are not listed. It begins with the first epoch of this leader.
    unlisted: Option<Epoch>,
    listed: BTreeMap<Arc<str>, Epoch>,
}

impl Refusals {
    /// Call it with each epoch before any batch is judged for it.
    pub fn begin(&mut self, epoch: Epoch) {
        if self.unlisted.is_none() || self.listed.len() > PRODUCERS_MAX {
            self.listed.clear();
            self.unlisted = Some(epoch);
        }
    }

    pub fn record(&mut self, producer: Arc<str>, epoch: Epoch) {
        self.listed.insert(producer, epoch);
    }

    /// Whether the batch arrived before a refusal, and before the catalog that has been in effect since `changed`.
    pub fn supersede(&self, batch: &Batch, changed: Epoch) -> bool {
        let (Some(sequence), Some(arrived)) = (&batch.sequence, batch.arrived) else { return false };
        let refused = self.listed.get(&sequence.producer).copied().or(self.unlisted);
        arrived < changed && Some(arrived) < refused
    }
}
