//! Shares the room in epochs between producers by rows, however many batches each has waiting.
//!
//! This is start-time fair queueing. A batch's *turn* is where its producer's last batch ends, or the turn now being
//! served if that is later; batches go in by turn. So a producer's own batches keep their order, one that has been quiet
//! goes next, and no batch is too large to come up.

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
}

impl Turns {
    pub fn take(&mut self, gateway: &Peer, batch: &Batch) -> Turn {
        let producer = match &batch.sequence {
            Some(sequence) => Producer::Named(sequence.producer.clone()),
            None => Producer::Unnamed(gateway.clone(), batch.writes.first().map(|write| write.table)),
        };
        let end = self.ends.entry(producer).or_default();
        let turn = self.serving.max(*end);
        *end = turn + batch.slices().map(|slice| u64::from(slice.rows)).sum::<u64>();
        turn
    }

    /// Moves on to the first turn that still waits. With none, nobody owes anything.
    pub fn advance(&mut self, waiting: Option<Turn>) {
        self.serving = waiting.map_or(0, |turn| turn.max(self.serving));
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
        let extent = Extent { object: ObjectKey { kind: Kind::Segment, born: Epoch(0), nonce: 0 }, offset: 0, len: 0 };
        let sequence = Some(Sequence { producer: producer.into(), first: 1, last: 1 });
        let slices = vec![Slice { extent, rows }];
        let writes = vec![Write {
            table: TableId(0),
            altered: Default::default(),
            operation: Operation::Insert,
            slices,
            newest: None,
        }];
        turns.take(&Peer::Accepted(0), &Batch { sequence, writes, marks: Vec::new() })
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
