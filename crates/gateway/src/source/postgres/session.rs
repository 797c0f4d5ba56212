//! Turns the stream into batches, for as long as this gateway has the slot.
//!
//! While tables are being copied, their changes from before the copy's position are skipped, and later ones are set
//! aside. Once the copy is done and the stream has passed its position, the next batch includes the copy and those
//! changes. So the new rows appear in one epoch, and at the same position as all other tables.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::TableId;
use freshet_protocol::gateway::{Sequence, Write};
use freshet_uplink::Upload;
use pg_walstream::LogicalReplicationMessage as Change;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::changes::{Changes, Layout, RowChange};
use super::slot::Slot;
use super::stream::{Message, Stream};
use super::{Followed, RETRY_INTERVAL, Stop};
use crate::Kind;
use crate::source::Context;

/// How often a position is sealed when no followed table changes, so that PostgreSQL can discard its log.
const IDLE_SEAL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a batch is retried under overload. There must be a limit, because the log refuses a batch whose staged
/// writes have grown too old in the same way, and that never passes.
const OVERLOAD_WAIT_MAX: Duration = Duration::from_secs(600);

/// The position in PostgreSQL's log that a sequence number stands for. Positions are always even, and a batch's last
/// sequence number is normally its position. A copy may be sealed without the position moving, and then takes the odd
/// number after it.
pub(super) fn position_of(sequence: u64) -> u64 {
    sequence & !1
}

/// A copy that is under way.
pub(super) struct Copying {
    /// The copy includes the transactions that committed before this position.
    pub position: u64,
    /// The fingerprints of the tables being copied, which are sealed together with the copy.
    pub fingerprints: BTreeMap<TableId, u64>,
    /// Whether some of the tables already have rows in Freshet. Those must not fall behind the other tables, so nothing
    /// is sealed until the copy is.
    pub replaces_rows: bool,
    /// The changes of the copied tables from `position` on.
    pub later: Changes,
    pub task: AbortOnDropHandle<Result<Vec<Write>, Stop>>,
}

pub(super) struct Session {
    context: Context,
    slot: Slot,
    /// The followed tables, each with the OID of its table in PostgreSQL.
    tables: Vec<(u32, Arc<Followed>)>,
    /// The layouts of each PostgreSQL table's rows, by its OID, as the stream last described them.
    layouts: BTreeMap<u32, Vec<Layout>>,
    /// The `last` of the newest sealed batch, and when that was sealed.
    sequence: u64,
    sealed_at: Instant,
    /// All transactions that end at or before this position are either sealed or in `changes`.
    position: u64,
    /// The position of the commit of the transaction that is being read.
    transaction: Option<u64>,
    changes: Changes,
    copying: Option<Copying>,
}

impl Session {
    pub fn new(
        context: Context,
        slot: Slot,
        sequence: u64,
        tables: Vec<(u32, Arc<Followed>)>,
        copying: Option<Copying>,
    ) -> Session {
        Session {
            context,
            slot,
            tables,
            layouts: BTreeMap::new(),
            sequence,
            sealed_at: Instant::now(),
            position: position_of(sequence),
            transaction: None,
            changes: Changes::default(),
            copying,
        }
    }

    /// Whether this session follows or copies the table.
    pub fn has(&self, table: TableId) -> bool {
        self.tables.iter().any(|(_, followed)| followed.id == table)
    }

    /// Reads the whole transactions that have arrived, and seals them if it may. Returns the tables whose copy it sealed.
    pub async fn advance(&mut self, stream: &mut Stream) -> Result<Vec<TableId>, Stop> {
        // A slot that was created again begins after the sealed position, and only that gap tells another gateway to
        // copy again. Older servers let a confirmation move the slot back, which would hide the gap. So confirm nothing
        // until the copy is sealed.
        if self.copying.as_ref().is_none_or(|copying| !copying.replaces_rows) {
            stream.sealed = position_of(self.sequence);
        }
        loop {
            let (message, bytes) = stream.next().await?;
            self.read(message, bytes)?;
            let later = self.copying.as_mut().map(|copying| &mut copying.later);
            for changes in later.into_iter().chain([&mut self.changes]).filter(|changes| changes.is_full()) {
                stream.meanwhile(changes.stage(&self.context)).await??;
            }
            if self.transaction.is_none() && !(stream.has_commit() && self.changes.staged.is_empty()) {
                break;
            }
            tokio::task::consume_budget().await;
        }

        let is_copy_ready = self
            .copying
            .as_ref()
            .is_some_and(|copying| copying.task.is_finished() && self.position >= copying.position);
        let copy = if is_copy_ready { self.copying.take() } else { None };
        let has_moved = self.position > self.sequence;
        let is_due = has_moved && (!self.changes.is_empty() || self.sealed_at.elapsed() >= IDLE_SEAL_INTERVAL);
        if copy.is_some() || is_due && self.copying.as_ref().is_none_or(|copying| !copying.replaces_rows) {
            return stream.meanwhile(self.seal(copy)).await?;
        }
        Ok(Vec::new())
    }

    async fn seal(&mut self, copy: Option<Copying>) -> Result<Vec<TableId>, Stop> {
        let (mut upload, mut copied) = (self.changes.take(&self.context).await?, Vec::new());
        if let Some(Copying { fingerprints, mut later, task, .. }) = copy {
            upload.batch.writes.extend(task.await.map_err(crate::Error::internal)??);
            later.stage(&self.context).await?;
            upload.batch.writes.extend(later.staged);
            upload.batch.marks = fingerprints.iter().map(|(id, mark)| (self.slot.copy_mark(*id), *mark)).collect();
            copied.extend(fingerprints.into_keys());
        }
        let (first, last) = (self.sequence + 1, self.position.max(self.sequence + 1));
        assert_eq!(position_of(last), self.position, "a second copy is always sealed at a later position");
        upload.batch.sequence = Some(Sequence { producer: self.slot.producer.clone(), first, last });
        if !self.offer(upload).await? {
            return Err(Stop::Restart);
        }
        self.sequence = last;
        self.sealed_at = Instant::now();
        Ok(copied)
    }

    /// Seals a batch. One with staged writes was costly to make, so it is retried during an overload. Any other is
    /// given up, and its changes are read again.
    async fn offer(&self, upload: Upload) -> crate::Result<bool> {
        if upload.batch.writes.is_empty() {
            return self.context.seal(upload).await;
        }
        let (mut batch, began) = (upload.batch, Instant::now());
        batch.writes.extend(self.context.gateway.uplink.stage(upload.writes).await);
        loop {
            match self.context.seal(Upload { batch: batch.clone(), writes: Vec::new() }).await {
                Err(error) if error.kind == Kind::Overloaded && began.elapsed() < OVERLOAD_WAIT_MAX => {
                    sleep(RETRY_INTERVAL).await;
                }
                outcome => return outcome,
            }
        }
    }

    fn read(&mut self, message: Message, bytes: usize) -> Result<(), Stop> {
        let change = match message {
            Message::Change(change) => change,
            Message::Progress(position) => {
                if self.transaction.is_none() {
                    self.position = self.position.max(position_of(position));
                }
                return Ok(());
            }
        };
        let (oid, row) = match &change {
            Change::Insert { relation_id, tuple } => (relation_id, RowChange { old: None, new: Some(tuple) }),
            Change::Delete { relation_id, old_tuple, .. } => {
                (relation_id, RowChange { old: Some(old_tuple), new: None })
            }
            Change::Update { relation_id, old_tuple, new_tuple, .. } => {
                (relation_id, RowChange { old: old_tuple.as_ref(), new: Some(new_tuple) })
            }
            Change::Truncate { relation_ids, .. } => {
                for oid in relation_ids {
                    self.apply(*oid, |changes, layout| {
                        changes.clear(&layout.followed);
                        Ok(())
                    })?;
                }
                return Ok(());
            }
            other => {
                self.note(other);
                return Ok(());
            }
        };
        self.apply(*oid, |changes, layout| changes.add(layout, row, bytes))
    }

    /// Handles a message that changes no rows.
    fn note(&mut self, message: &Change) {
        match message {
            Change::Begin { final_lsn, .. } => self.transaction = Some(*final_lsn),
            Change::Commit { end_lsn, .. } => {
                self.transaction = None;
                self.position = self.position.max(*end_lsn);
            }
            Change::Relation { relation_id, columns, .. } => {
                let tables = self.tables.iter().filter(|(oid, _)| oid == relation_id);
                let layouts = tables.map(|(_, followed)| Layout::new(followed.clone(), columns));
                self.layouts.insert(*relation_id, layouts.collect());
            }
            _ => {}
        }
    }

    /// Calls `change` for each table that follows this OID and has yet to get the current transaction.
    fn apply(&mut self, oid: u32, change: impl Fn(&mut Changes, &Layout) -> Result<(), String>) -> Result<(), Stop> {
        let out_of_order = || "the server sent a change without its transaction or its table".to_owned();
        let (commit, layouts) = self.transaction.zip(self.layouts.get(&oid)).ok_or_else(out_of_order)?;
        // The slot resends transactions that have been sealed but not yet confirmed.
        if commit < self.position {
            return Ok(());
        }
        for layout in layouts {
            let id = layout.followed.id;
            let changes = match self.copying.as_mut().filter(|copying| copying.fingerprints.contains_key(&id)) {
                Some(copying) if commit < copying.position => continue,
                Some(copying) => &mut copying.later,
                None => &mut self.changes,
            };
            change(changes, layout).map_err(|why| Stop::Unusable(id, why))?;
        }
        Ok(())
    }
}
