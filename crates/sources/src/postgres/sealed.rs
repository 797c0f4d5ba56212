//! What Freshet's log says of a database that is followed.
//!
//! A position means something only in one history of PostgreSQL's log. After a failover or a restore, the same
//! positions belong to other transactions. So the server and the last transaction are sealed with each position, and
//! once the history is found to be another, that finding is sealed too: the position is [forgotten](Sealed::forget).

use std::collections::BTreeMap;

use freshet_protocol::TableId;
use freshet_protocol::gateway::{Batch, Sequence};
use freshet_uplink::Upload;
use futures::future::{try_join, try_join_all};
use sha2::{Digest, Sha256};

use super::inspect::{OUTDATED, Upstream};
use super::slot::Slot;
use super::{Database, Stop};
use crate::Context;

/// The name of the mark that holds [`Sealed::server`].
pub(super) const SERVER: &str = "server";

/// The value of that mark, which is never 0.
pub(super) fn server_mark(system: &str, timeline: impl std::fmt::Display) -> u64 {
    let digest = Sha256::digest(format!("{system} {timeline}"));
    u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) >> 1 | 1
}

/// The names of the marks that every batch sets.
const MARKS: [&str; 4] = [SERVER, "position", "commit", "commit_time"];

/// This bit of a table's mark says that the table is *held*: it stays as it is while the others go on, until it has been
/// copied again. The other bits are still its fingerprint.
const HELD: u64 = 1 << 63;

/// Identifies a transaction: where its commit is in the log, and when it was.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Commit {
    pub position: u64,
    pub time: u64,
}

#[derive(Clone)]
pub(super) struct Sealed {
    /// The number of the last batch.
    pub sequence: u64,
    /// A hash of the server's system identifier and timeline, or 0 if none has been read. It outlasts the position.
    pub server: u64,
    /// The tables that are copied and not held have all transactions that committed before this position, and no others.
    pub position: u64,
    /// The last of those that changed a published table.
    pub last_commit: Commit,
    /// Each table's fingerprint when it was copied. It is 0 if the table has never had rows.
    pub copies: BTreeMap<TableId, u64>,
}

impl Sealed {
    pub async fn read(context: &Context, slot: &Slot, database: &Database) -> freshet_gateway::Result<Sealed> {
        // The sequence is read first. If the marks or the tables change after that, so does it, and our batch is refused.
        let sequence = context.gateway.position(&slot.producer).await?;
        let read = async |producer| context.gateway.position(&producer).await;
        let marks = try_join_all(MARKS.map(|name| read(slot.mark(name))));
        let copies: Vec<_> = database.tables.keys().map(|id| read(slot.copy_mark(*id))).collect();
        let (marks, copies) = try_join(marks, try_join_all(copies)).await?;
        Ok(Sealed {
            sequence,
            server: marks[0],
            position: marks[1],
            last_commit: Commit { position: marks[2], time: marks[3] },
            copies: database.tables.keys().copied().zip(copies).collect(),
        })
    }

    pub fn has_rows(&self, table: TableId) -> bool {
        self.copies[&table] != 0
    }

    pub fn is_held(&self, table: TableId) -> bool {
        self.copies[&table] & HELD != 0
    }

    /// Whether the table was copied under this definition, so that the stream has told of all its changes since.
    pub fn is_copy_of(&self, table: TableId, upstream: &Upstream) -> bool {
        self.copies[&table] & !HELD == upstream.fingerprint
    }

    /// Seals that these tables are held from the present position on.
    pub async fn hold(&mut self, context: &Context, slot: &Slot, tables: &[TableId]) -> Result<(), Stop> {
        let mut next = Sealed { sequence: self.sequence + 1, ..self.clone() };
        next.copies.iter_mut().filter(|(id, _)| tables.contains(id)).for_each(|(_, mark)| *mark |= HELD);
        if next.copies == self.copies { Ok(()) } else { self.seal(context, slot, next).await }
    }

    /// Seals a batch without writes.
    async fn seal(&mut self, context: &Context, slot: &Slot, next: Sealed) -> Result<(), Stop> {
        if !context.seal(Upload { batch: self.batch_to(&next, slot), writes: Vec::new() }).await? {
            return Err(Stop::Restart);
        }
        *self = next;
        Ok(())
    }

    /// The batch, as yet without writes, that makes the log say `next`.
    pub fn batch_to(&self, next: &Sealed, slot: &Slot) -> Batch {
        let values = [next.server, next.position, next.last_commit.position, next.last_commit.time];
        let copies = next.copies.iter().filter(|(id, mark)| self.copies[id] != **mark);
        let copies = copies.map(|(id, mark)| (slot.copy_mark(*id), *mark));
        Batch {
            sequence: Some(Sequence { producer: slot.producer.clone(), first: self.sequence + 1, last: next.sequence }),
            marks: MARKS.map(|name| slot.mark(name)).into_iter().zip(values).chain(copies).collect(),
            ..Batch::default()
        }
    }

    /// Seals that there is no position, and that every table which has rows must be copied again.
    pub async fn forget(&mut self, context: &Context, slot: &Slot, why: &str) -> Result<(), Stop> {
        let copies = self.copies.iter().map(|(id, mark)| (*id, if *mark == 0 { 0 } else { OUTDATED })).collect();
        let next = Sealed { sequence: self.sequence + 1, position: 0, last_commit: Commit::default(), copies, ..*self };
        self.seal(context, slot, next).await?;
        tracing::warn!(slot = slot.name, "{why}, so all tables are copied again");
        Ok(())
    }
}
