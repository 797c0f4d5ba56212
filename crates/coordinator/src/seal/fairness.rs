//! Shares the room in epochs between producers by rows, however many batches each has waiting.
//!
//! This is start-time fair queueing. A batch's *turn* is where its producer's last batch ends, or the turn now being
//! served if that is later; batches go in by turn. So a producer's own batches keep their order, one that has been quiet
//! goes next, and no batch is too large to come up.
//!
//! By itself that leaves the whole shortfall of an overload to the producers with the most to send, while the others do not
//! wait at all. So batches that have waited long get half of the room, the oldest first, whatever their turns.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_protocol::gateway::Batch;
use freshet_protocol::{Peer, TableId};

/// In rows.
pub type Turn = u64;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Producer {
    Named(Arc<str>),
    /// All that come without a name through one gateway to one table.
    Unnamed(Peer, Option<TableId>),
}

#[derive(Default)]
pub struct Turns {
    serving: Turn,
    /// Of the producers whose last batch ends after `serving`.
    ends: BTreeMap<Producer, Turn>,
    /// While some batch has waited long: the rows that went in by turn, less those that went in by age.
    owed_to_oldest: i64,
}

impl Producer {
    fn of(gateway: &Peer, batch: &Batch) -> Producer {
        match &batch.sequence {
            Some(sequence) => Producer::Named(sequence.producer.clone()),
            None => Producer::Unnamed(gateway.clone(), batch.writes.first().map(|write| write.table)),
        }
    }
}

fn rows(batch: &Batch) -> u64 {
    batch.slices().map(|slice| u64::from(slice.rows)).sum()
}

impl Turns {
    pub fn take(&mut self, gateway: &Peer, batch: &Batch) -> Turn {
        let end = self.ends.entry(Producer::of(gateway, batch)).or_default();
        let turn = self.serving.max(*end);
        *end = turn + rows(batch);
        turn
    }

    /// Gives back the turn of a batch that was refused or was a duplicate. Otherwise a producer that sends a batch again
    /// would stand further back each time.
    pub fn refund(&mut self, gateway: &Peer, batch: &Batch) {
        if let Some(end) = self.ends.get_mut(&Producer::of(gateway, batch)) {
            *end = end.saturating_sub(rows(batch));
        }
    }

    /// Chooses between the batch whose turn it is and the oldest, which has waited long. Returns whether it is the oldest.
    pub fn prefers_oldest(&mut self, next: &Batch, oldest: &Batch) -> bool {
        let is_owed = self.owed_to_oldest > 0;
        self.owed_to_oldest += if is_owed { -(rows(oldest) as i64) } else { rows(next) as i64 };
        is_owed
    }

    /// Moves on to the first turn that still waits. With none, nobody owes anything.
    pub fn advance(&mut self, waiting: Option<Turn>) {
        self.serving = waiting.map_or(0, |turn| turn.max(self.serving));
        if waiting.is_none() {
            self.owed_to_oldest = 0;
        }
        self.ends.retain(|_, end| waiting.is_some() && *end > self.serving);
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::gateway::{Sequence, Write};
    use freshet_protocol::work::{Operation, Slice};
    use freshet_protocol::{Epoch, Extent, Kind, ObjectKey};

    use super::*;

    fn take(turns: &mut Turns, producer: &str, rows: u32) -> Turn {
        turns.take(&Peer::Accepted(0), &batch(producer, rows))
    }

    fn batch(producer: &str, rows: u32) -> Batch {
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let sequence = Some(Sequence { producer: producer.into(), first: 1, last: 1 });
        let slices = vec![Slice::new(extent, rows, 0)];
        let writes = vec![Write {
            table: TableId(0),
            altered: Default::default(),
            operation: Operation::Insert,
            slices,
            event_times: Default::default(),
        }];
        Batch { sequence, writes, ..Batch::default() }
    }

    #[test]
    fn a_batch_that_is_sent_again_keeps_its_turn() {
        let mut turns = Turns::default();
        assert_eq!([100; 2].map(|rows| take(&mut turns, "p", rows)), [0, 100]);
        turns.refund(&Peer::Accepted(0), &batch("p", 100));
        assert_eq!(take(&mut turns, "p", 100), 100);
    }

    #[test]
    fn the_oldest_batches_get_half_of_the_rows_and_shut_nobody_out() {
        let mut turns = Turns::default();
        let choices = [(); 8].map(|()| turns.prefers_oldest(&batch("quiet", 10), &batch("flood", 30)));
        assert_eq!(choices, [false, true, false, false, false, true, false, false]);
    }

    #[test]
    fn a_quiet_producer_does_not_wait_behind_a_flood() {
        let mut turns = Turns::default();
        assert_eq!([100; 4].map(|rows| take(&mut turns, "flood", rows)), [0, 100, 200, 300]);
        turns.advance(Some(100));
        assert_eq!([1, 5000, 1].map(|rows| take(&mut turns, "quiet", rows)), [100, 101, 5101]);
        turns.advance(None);
        assert_eq!(take(&mut turns, "quiet", 1), 0);
    }
}
