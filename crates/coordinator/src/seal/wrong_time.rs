//! While the cluster's time is ahead of the clocks, no batch is taken whose rows only that would keep out of their table.

use freshet_protocol::gateway::{Batch, Times, Write};
use freshet_protocol::work::Operation;

use super::Sealer;
use crate::log::Ledger;

impl Sealer {
    /// Whether a row would expire at once, or be behind a watermark that the clocks have not even come to. Or whether a
    /// statement has found a key free, and would replace the row that setting the time brings back there.
    pub(super) fn is_lost_to_wrong_time(&self, batch: &Batch, ledger: &Ledger) -> bool {
        let Some(Times { cluster, calendar, .. }) = self.wrong_times else { return false };
        let may_miss_rows = batch.read.is_some() && ledger.oldest_pin_before(calendar).is_some();
        let is_lost = |Write { table, event_times, .. }: &Write| {
            let table = ledger.tables.get(table);
            let watermark = table.and_then(|table| table.watermark);
            let is_late = event_times.oldest.is_some() && event_times.oldest < watermark && watermark > Some(calendar);
            let may_replace = may_miss_rows && table.is_some_and(|table| table.rules.has_expiry);
            is_late || may_replace || event_times.next_expiry.is_some_and(|expiry| expiry <= cluster)
        };
        batch
            .writes
            .iter()
            .filter(|write| !matches!(write.operation, Operation::Delete | Operation::Clear))
            .any(is_lost)
    }
}
