//! Turns the stream into batches, for as long as this gateway has the slot.
//!
//! While tables are being copied, their changes from before the copy's position are skipped. The new rows appear in one
//! epoch, and at the same position as all other tables, in one of two ways:
//!
//! - A *blocking* copy is sealed exactly at its own position. The stream is read no further until then, so nothing that
//!   happens later can spoil it.
//! - Otherwise the other tables go on, and the copied tables' later changes are set aside. Once the copy is done and the
//!   stream has passed its position, the next batch includes the copy and those changes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::Kind;
use freshet_protocol::TableId;
use freshet_protocol::gateway::Batch;
use freshet_uplink::{UnstoredWrite, Upload};
use pg_walstream::{ColumnData, LogicalReplicationMessage as Change};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::changes::{Changes, Layout, RowChange};
use super::inspect::Upstream;
use super::sealed::{Commit, Sealed};
use super::slot::Slot;
use super::staged::Staged;
use super::stream::{Message, Stream};
use super::{Followed, RETRY_INTERVAL, Stop};
use crate::Context;

/// How often a position is sealed when no followed table changes, so that PostgreSQL can discard its log.
const IDLE_SEAL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a batch is retried under overload. There must be a limit, because the log refuses a batch whose staged
/// writes have grown too old in the same way, and that never passes.
const OVERLOAD_WAIT_MAX: Duration = Duration::from_secs(600);
/// During a backlog that outlasts so many inspections, its later ends are merged. That overstates the lag.
const ENDS_MAX: usize = 4096;

/// A copy that is under way.
pub(super) struct Copying {
    /// The copy includes the transactions that committed before this position.
    pub position: u64,
    /// The fingerprints of the tables being copied, which are sealed together with the copy.
    pub fingerprints: BTreeMap<TableId, u64>,
    /// Whether nothing else is sealed until the copy is. That must be so if some of the tables already have rows in
    /// Freshet and are not held, since those must not fall behind the other tables.
    pub is_blocking: bool,
    /// The changes of the copied tables from `position` on.
    pub later: Changes,
    pub task: AbortOnDropHandle<Result<Vec<Staged>, Stop>>,
}

/// The part of the stream that was sealed before, but not confirmed. If PostgreSQL has been restored to an earlier
/// point, so has its slot, and this part then has other transactions than the first time.
struct Replay {
    /// Where the slot begins.
    from: u64,
    last_commit: Option<Commit>,
}

/// The transaction that is being read.
struct Transaction {
    /// The position of its commit.
    position: u64,
    has_changes: bool,
    changes_held_table: bool,
    /// One of the tables that it changes which have rows and are not held.
    live_table: Option<TableId>,
}

pub(super) struct Session {
    context: Context,
    slot: Slot,
    /// See [`Sealed::server`].
    server: u64,
    tables: Vec<(Arc<Followed>, Upstream)>,
    /// The layouts of each followed PostgreSQL table's rows, by its OID, once the stream has described them.
    layouts: BTreeMap<u32, Option<Vec<Layout>>>,
    sealed: Sealed,
    sealed_at: Instant,
    /// `None` once the stream has reached the sealed position.
    replay: Option<Replay>,
    /// The stream has sent all transactions that committed before this position. Those that are not sealed are in
    /// `changes`.
    position: u64,
    /// The last of those that changed a published table.
    last_commit: Commit,
    transaction: Option<Transaction>,
    /// The ids of the transactions that have been read since the last batch.
    pub transaction_ids: Vec<u32>,
    changes: Changes,
    pub copying: Option<Copying>,
    /// Where PostgreSQL's log ended at some moments, for as long as that has not been reached. The oldest comes first.
    ends: VecDeque<(u64, Instant)>,
}

impl Session {
    /// `confirmed` is the position at which the slot begins.
    pub fn new(
        (context, slot): (Context, Slot),
        (server, confirmed): (u64, u64),
        sealed: Sealed,
        tables: Vec<(Arc<Followed>, Upstream)>,
        copying: Option<Copying>,
    ) -> Session {
        Session {
            context,
            slot,
            server,
            layouts: tables.iter().flat_map(|(_, upstream)| &upstream.leaves).map(|oid| (*oid, None)).collect(),
            tables,
            last_commit: sealed.last_commit,
            sealed,
            sealed_at: Instant::now(),
            replay: Some(Replay { from: confirmed, last_commit: None }),
            position: confirmed,
            transaction: None,
            transaction_ids: Vec::new(),
            changes: Changes::default(),
            copying,
            ends: VecDeque::new(),
        }
    }

    /// Whether this session follows or copies the table.
    pub fn has(&self, table: TableId) -> bool {
        let is_left_out = self.sealed.is_held(table) && !self.is_copying(table);
        self.tables.iter().any(|(followed, _)| followed.id == table) && !is_left_out
    }

    fn is_copying(&self, table: TableId) -> bool {
        self.copying.as_ref().is_some_and(|copying| copying.fingerprints.contains_key(&table))
    }

    /// The tables whose sealed rows were copied under their present definitions, here and there.
    pub fn copied(&self) -> Vec<Arc<Followed>> {
        let copied = self.tables.iter().filter(|(followed, upstream)| self.sealed.is_copy_of(followed.id, upstream));
        copied.map(|(followed, _)| followed.clone()).collect()
    }

    /// The tables that are held.
    pub fn held(&self) -> Vec<TableId> {
        self.sealed.copies.keys().copied().filter(|table| self.sealed.is_held(*table)).collect()
    }

    pub fn is_blocked(&self) -> bool {
        self.copying.as_ref().is_some_and(|copying| copying.is_blocking)
    }

    /// Notes where the log ended at a moment after which the tables' definitions were found unchanged.
    pub fn aim_at(&mut self, end: u64, moment: Instant) {
        self.ends.truncate(ENDS_MAX);
        self.ends.push_back((end, moment));
    }

    /// Tells the gateways if the sealed batches have reached one of those ends. Returns whether they have.
    pub fn tell_progress(&mut self) -> bool {
        let reached = if self.changes.is_empty() { self.position } else { self.sealed.position };
        let count = self.ends.iter().take_while(|(end, _)| self.replay.is_none() && *end <= reached).count();
        let Some((_, moment)) = self.ends.drain(..count).next_back() else { return false };
        let is_current = |id: &TableId| !self.is_copying(*id) && !self.sealed.is_held(*id);
        self.context.caught_up(self.tables.iter().map(|(followed, _)| followed.id).filter(is_current), moment);
        true
    }

    /// Whether the next batch is to include the copy.
    fn is_copy_due(&self) -> bool {
        let is_due = |copy: &Copying| self.position >= copy.position && (copy.is_blocking || copy.task.is_finished());
        self.copying.as_ref().is_some_and(is_due)
    }

    /// Reads the whole transactions that have arrived. Returns whether it is time to [seal](Session::seal) them.
    pub async fn advance(&mut self, stream: &mut Stream) -> Result<bool, Stop> {
        // A confirmation would destroy the evidence in the replay, so none is sent before that has been checked.
        if self.replay.is_none() {
            stream.sealed = self.sealed.position;
        }
        loop {
            let (message, bytes) = stream.next().await?;
            self.read(message, bytes)?;
            if let Some(replay) = self.replay.take_if(|_| self.position >= self.sealed.position) {
                stream.meanwhile(self.check(replay)).await??;
            }
            let later = self.copying.as_mut().map(|copying| &mut copying.later);
            for changes in later.into_iter().chain([&mut self.changes]).filter(|changes| changes.is_full()) {
                stream.meanwhile(changes.stage(&self.context)).await??;
            }
            // A transaction may have begun, but none of its changes has been read.
            if self.is_blocked() && self.is_copy_due() {
                return Ok(true);
            }
            if self.transaction.is_none() && !(stream.has_commit() && self.changes.staged.is_empty()) {
                break;
            }
            tokio::task::consume_budget().await;
        }
        let has_moved = self.position > self.sealed.position;
        let is_due = has_moved && (!self.changes.is_empty() || self.sealed_at.elapsed() >= IDLE_SEAL_INTERVAL);
        Ok(self.is_copy_due() || is_due && !self.is_blocked())
    }

    /// Ends the session unless the replay has ended with the same transaction as the first time.
    async fn check(&mut self, replay: Replay) -> Result<(), Stop> {
        let expected = Some(self.sealed.last_commit).filter(|commit| commit.position >= replay.from);
        if replay.last_commit == expected {
            return Ok(());
        }
        self.sealed.forget(&self.context, &self.slot, "PostgreSQL's log no longer has what was read").await?;
        Err(Stop::Restart)
    }

    /// Seals what has been read. Returns the tables whose copy that included.
    pub async fn seal(&mut self) -> Result<Vec<TableId>, Stop> {
        let (sequence, copies) = (self.sealed.sequence + 1, self.sealed.copies.clone());
        let mut next =
            Sealed { sequence, server: self.server, position: self.position, last_commit: self.last_commit, copies };
        let writes = self.changes.pack(&self.context).await?;
        let (mut staged, mut copied) = (std::mem::take(&mut self.changes.staged), Vec::new());
        let is_copy_due = self.is_copy_due();
        if let Some(Copying { fingerprints, mut later, task, .. }) = self.copying.take_if(|_| is_copy_due) {
            staged.extend(task.await.map_err(freshet_gateway::Error::internal)??);
            later.stage(&self.context).await?;
            staged.extend(later.staged);
            copied.extend(fingerprints.keys());
            next.copies.extend(fingerprints);
        }
        let mut batch = self.sealed.batch_to(&next, &self.slot);
        batch.writes = staged.into_iter().flat_map(Staged::into_writes).collect();
        if !self.offer(batch, writes).await? {
            return Err(Stop::Restart);
        }
        (self.sealed, self.sealed_at) = (next, Instant::now());
        // A transaction that has only begun belongs to the next batch.
        self.transaction_ids.drain(..self.transaction_ids.len() - usize::from(self.transaction.is_some()));
        Ok(copied)
    }

    /// Seals a batch, with `writes` after its own. One with staged writes was costly to make, so it is retried during
    /// an overload. Any other is given up, and its changes are read again.
    async fn offer(&self, mut batch: Batch, writes: Vec<UnstoredWrite>) -> freshet_gateway::Result<bool> {
        if batch.writes.is_empty() {
            return self.context.seal(Upload { batch, writes }).await;
        }
        let (began, _staging) = (Instant::now(), self.context.gateway.uplink.staging());
        batch.writes.extend(self.context.gateway.uplink.stage(writes).await);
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
                    self.position = self.position.max(position);
                }
                return Ok(());
            }
        };
        let (oid, row) = match &change {
            Change::Insert { relation_id, tuple } if tuple.columns.iter().any(ColumnData::is_unchanged) => {
                return self.apply(*relation_id, |_, _| Err("an insert leaves out a value".to_owned()));
            }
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
                        if layout.upstream.is_partitioned {
                            return Err("a partition was truncated".to_owned());
                        }
                        changes.clear(&layout.followed);
                        Ok(())
                    })?;
                }
                return Ok(());
            }
            other => return Ok(self.note(other)?),
        };
        self.apply(*oid, |changes, layout| changes.add(layout, row, bytes))
    }

    /// Handles a message that changes no rows.
    fn note(&mut self, message: &Change) -> Result<(), String> {
        let open = self.transaction.as_ref().map(|transaction| transaction.position);
        // After the replay, a transaction from before the sealed position would be skipped though it was never read.
        let is_in_order = |position| self.replay.is_some() || position >= self.sealed.position;
        match message {
            Change::Begin { final_lsn, xid, .. } if open.is_none() && is_in_order(*final_lsn) => {
                self.transaction_ids.push(*xid);
                self.transaction = Some(Transaction {
                    position: *final_lsn,
                    has_changes: false,
                    changes_held_table: false,
                    live_table: None,
                });
                self.position = self.position.max(*final_lsn);
            }
            Change::Commit { commit_lsn, end_lsn, timestamp, .. } if open == Some(*commit_lsn) => {
                if let Some(Transaction { position, has_changes: true, .. }) = self.transaction.take() {
                    let commit = Commit { position, time: (*timestamp).max(0) as u64 };
                    match &mut self.replay {
                        Some(replay) => replay.last_commit = Some(commit),
                        None => self.last_commit = commit,
                    }
                }
                self.position = self.position.max(*end_lsn);
            }
            Change::Relation { relation_id, columns, .. } => {
                let tables = self.tables.iter().filter(|(_, upstream)| upstream.leaves.contains(relation_id));
                let layouts =
                    tables.map(|(followed, upstream)| Layout::new(followed.clone(), upstream.clone().into(), columns));
                self.layouts.entry(*relation_id).and_modify(|known| *known = Some(layouts.collect()));
            }
            Change::Type { .. } | Change::Origin { .. } => {}
            _ => return Err("the server sent a message out of order".to_owned()),
        }
        Ok(())
    }

    /// Calls `change` for each table that follows this OID and has yet to get the current transaction.
    fn apply(&mut self, oid: u32, change: impl Fn(&mut Changes, &Layout) -> Result<(), String>) -> Result<(), Stop> {
        let out_of_order = || "the server sent a change without its transaction or its table".to_owned();
        let is_blocked = self.is_blocked();
        let layouts = self.layouts.get(&oid).map_or(Some(&[][..]), Option::as_deref);
        let (transaction, layouts) = self.transaction.as_mut().zip(layouts).ok_or_else(out_of_order)?;
        transaction.has_changes = true;
        let commit = transaction.position;
        // The slot resends transactions that have been sealed but not yet confirmed.
        if commit < self.sealed.position {
            return Ok(());
        }
        for layout in layouts {
            let id = layout.followed.id;
            if self.sealed.is_held(id) {
                transaction.changes_held_table = true;
            } else if self.sealed.has_rows(id) {
                transaction.live_table = Some(id);
            }
            // A blocking copy includes the held tables, and nothing is sealed before it.
            if let Some(table) = transaction.live_table.filter(|_| transaction.changes_held_table && !is_blocked) {
                return Err(Stop::Entangled(table));
            }
            let changes = match self.copying.as_mut().filter(|copying| copying.fingerprints.contains_key(&id)) {
                Some(copying) if commit < copying.position => continue,
                Some(copying) => &mut copying.later,
                None if self.sealed.is_held(id) => continue,
                None => &mut self.changes,
            };
            change(changes, layout).map_err(|why| Stop::Unusable(id, why))?;
        }
        Ok(())
    }
}
