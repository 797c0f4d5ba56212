//! Compares the batches of an epoch in the making with their producers' [running hashes](freshet_protocol::replay).

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_protocol::gateway::{Batch, Sequence};
use freshet_protocol::replay::{Comparison, HashedBatch, Hashes, Likeness};

use crate::log::Ledger;

#[derive(Default)]
pub struct Replays {
    /// Those of the producers that have a batch in this epoch, as it leaves them.
    hashes: BTreeMap<Arc<str>, Hashes>,
    pub applied: Vec<HashedBatch>,
}

impl Replays {
    /// `None` if the batch has no proof. Its number must be used, or be the next.
    pub fn compare(&self, batch: &Batch, ledger: &Ledger) -> Option<Comparison> {
        let (proof, Sequence { producer, last, .. }) = batch.proof.zip(batch.sequence.as_ref())?;
        Some(match self.hashes.get(producer).or_else(|| ledger.hashes.get(producer)) {
            Some(hashes) => hashes.compare(*last, proof),
            None => unhashed(producer, ledger).compare(*last, proof),
        })
    }

    /// Notes that the batch is applied, which has compared so.
    pub fn apply(&mut self, Sequence { producer, last: seq, .. }: &Sequence, comparison: Comparison, ledger: &Ledger) {
        let Comparison { likeness: Likeness::New, hash: Some(hash) } = comparison else {
            panic!("batch {seq} of {producer} is applied although it is {comparison:?}");
        };
        let sealed = || ledger.hashes.get(producer).cloned().unwrap_or_else(|| unhashed(producer, ledger));
        self.hashes.entry(producer.clone()).or_insert_with(sealed).push(*seq, hash);
        self.applied.push(HashedBatch { producer: producer.clone(), seq: *seq, hash });
    }
}

fn unhashed(producer: &str, ledger: &Ledger) -> Hashes {
    Hashes::after_unhashed(ledger.producers.get(producer).map_or(0, |(last, _)| *last))
}
