//! A table's expiry changes only when no stop can hold a batch that came before the change.
//!
//! A stop holds the batches since a checkpoint, and `RESUME` applies them under the expiry that the table has by then. So
//! the change waits until every replica has saved the table's batches, and newer batches wait behind it.

use freshet_protocol::TableId;
use freshet_protocol::gateway::Batch;

use super::Sealer;
use crate::log::ReplicaLedger;

impl ReplicaLedger<'_> {
    /// Whether it is given a batch of this table that its checkpoint lacks.
    pub(super) fn has_unsaved(&self, table: TableId) -> bool {
        self.epochs_after(self.checkpoint.epoch).any(|work| work.inputs.iter().any(|input| input.table == table))
    }
}

impl Sealer {
    fn new_expiries(&self) -> impl Iterator<Item = TableId> {
        self.changes.iter().flat_map(|(_, change, _)| change.new_expiries.iter().copied())
    }

    pub(super) fn awaits_new_expiry(&self, batch: &Batch) -> bool {
        self.new_expiries().any(|table| batch.writes.iter().any(|write| write.table == table))
    }

    /// Whether a change of an expiry waits for this replica's next checkpoint.
    pub fn awaits_checkpoint_of(&self, replica: &ReplicaLedger) -> bool {
        self.new_expiries().any(|table| replica.has_unsaved(table))
    }
}
