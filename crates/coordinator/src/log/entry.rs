//! What a log entry says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::control::{Identity, Topology};
use freshet_protocol::gateway::{LateBatch, Sequence, TableRules, TeamRules, WriterId};
use freshet_protocol::kept::{InputAfter, KeptId};
use freshet_protocol::results::Failure;
use freshet_protocol::status::Rebalance;
use freshet_protocol::step::Step;
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::team::Replica;
use freshet_protocol::work::{BuildStep, Work};
use freshet_protocol::{
    CatalogRef, CatalogVersion, Epoch, Extent, Generation, Name, ObjectKey, Owners, TableId, TeamId, Term, Timestamp,
    ViewId,
};
use serde::{Deserialize, Serialize};

use super::{Merged, PageRef};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub term: Term,
    pub leader: Name,
    /// Drawn for each term, so that a leader recognises an entry of its own that landed although the write failed.
    pub nonce: u64,
    /// The nonce of the entry before it, as in [`Ledger::last_nonce`](super::Ledger::last_nonce).
    pub follows: Option<u64>,
    /// None, if the entry only shows that its leader is alive.
    pub records: Vec<Record>,
}

impl Entry {
    /// The objects that the log names from this entry on.
    pub fn new_objects(&self) -> BTreeSet<ObjectKey> {
        let (mut extents, mut segments) = (Vec::new(), Vec::new());
        for record in &self.records {
            match record {
                Record::Seal(Seal { work, .. }) => {
                    extents.extend(work.inputs.iter().map(|input| input.slice.extent));
                    extents.extend(work.catalog.extent.filter(|_| work.catalog.since == work.epoch));
                }
                Record::Replica(_, ReplicaRecord::Checkpoint(checkpoint)) => {
                    extents.extend(checkpoint.parts.iter().map(|(_, index)| index));
                }
                Record::Paged(page) => extents.push(page.extent),
                Record::Merged(merged) => {
                    extents.push(merged.page.extent);
                    segments.extend(&merged.segments);
                }
                Record::Replica(..)
                | Record::Yielding(_)
                | Record::Interrupted
                | Record::SlowStore(_)
                | Record::Skipped(_)
                | Record::Abandoned(_)
                | Record::Unpinned
                | Record::Drain(_)
                | Record::Disowned(_) => {}
            }
        }
        extents.iter().map(|extent| extent.object).chain(segments).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    Seal(Seal),
    /// A change in this replica.
    Replica(Replica, ReplicaRecord),
    /// The inputs of old epochs have moved out of the ledger.
    Paged(PageRef),
    Merged(Merged),
    /// The leader can reach only this much of its cluster, and falls silent so that a standby can try.
    Yielding(Reach),
    /// For a while, something else stood in the store's place. Objects that were written meanwhile are not in this store.
    Interrupted,
    /// The leader's reads of the store lately took this long. A standby that does far better is to take over.
    SlowStore(Duration),
    /// The next epoch's public number leaves out this many. See [`Numbering`](freshet_protocol::Numbering).
    Skipped(u64),
    /// The worker with this incarnation is to hand its vnodes over and leave.
    Drain(u64),
    /// Replies are about to name these epochs beside other rows than theirs.
    Disowned(freshet_protocol::disowned::Disowned),
    /// The log will name no more segments, catalogs or pages that were [begun](ObjectKey::begun) before this epoch.
    Abandoned(Epoch),
    /// No earlier leap of the time can be taken back any more, since the store has no room for what that needs.
    Unpinned,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicaRecord {
    /// The team begins, or begins again, from the default team's checkpoint, which has the keyed tables. It has no
    /// members yet, and these of its views are stopped. It must owe nothing to sinks.
    Opened(Vec<Failure>),
    /// It has neither views nor workers, and no longer keeps anything from being collected.
    Closed,
    Checkpoint(Arc<Checkpoint>),
    /// A new generation. It starts from the newest checkpoint, and governs every epoch after that, replayed or new.
    Members(Arc<Members>),
    /// For the status, once the team has caught up after them.
    Rebalanced(Vec<Rebalance>),
    /// The team has finished an epoch with this catalog. A replay does not take that back. It counts for both twins,
    /// since statements are answered as soon as one has got that far.
    Reached(CatalogVersion),
    /// The checkpoint within an epoch is given up, so the next generation starts from the last whole epoch's.
    Rewound,
    /// Its checkpoint is kept for a while, as a [loan](freshet_protocol::kept::Kept::lent_until).
    Lent,
    /// A twin B begins from the checkpoint of its twin A, with the same stops and no members yet.
    Twinned,
    /// A fork begins from its checkpoint. This generation, which is in the same entry, does without those views.
    Forked(Generation, freshet_protocol::fork::Fork),
    /// The team begins again without members, from its own checkpoint, which has sinks' backlogs. These of its views are
    /// stopped from this epoch on.
    Reopened(Vec<Failure>, Epoch),
}

/// Greater is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    pub any_gateway: bool,
    pub workers: usize,
}

/// An epoch, and what it does to the bookkeeping.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// What all teams have in common, which leaves out their builds.
    pub work: Arc<Work>,
    /// Of the batches that it applies.
    pub sequences: Vec<Sequence>,
    /// Of those that have a proof, in their order.
    pub hashes: Vec<freshet_protocol::replay::HashedBatch>,
    /// Its newest event time in each table with a watermark, but at most its own time.
    pub newest: Vec<(TableId, Timestamp)>,
    /// The tables that got a write whose times were all in the future.
    pub ahead: Vec<TableId>,
    /// The tables in which it has late rows, each with the number of batches that brought some.
    pub late: Vec<(TableId, u64)>,
    /// Those of these batches that are numbered.
    pub late_batches: Vec<LateBatch>,
    /// The tables that it writes.
    pub written: Vec<(TableId, LastWrite)>,
    /// If it changes the catalog.
    pub tables: Option<Vec<TableRules>>,
    pub teams: Option<Vec<TeamRules>>,
    /// The step of each team that has a build, and how far the build has come after it.
    pub builds: BTreeMap<TeamId, (BuildStep, Build)>,
    /// The stopped tables of which it is fed some held input.
    pub resuming: Vec<TableId>,
    /// The rows that admission then allowed to wait. The next leader starts from it.
    pub window: u64,
    /// How far its time is ahead of most nodes' clocks. It is zero if they agree with it.
    pub ahead_by: Duration,
}

/// When a table or a key was last written, and by which SQL session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LastWrite {
    pub epoch: Epoch,
    writer: Option<WriterId>,
    /// The last write of anybody else.
    of_others: Epoch,
}

impl LastWrite {
    pub fn record(&mut self, writer: Option<WriterId>, epoch: Epoch) {
        if self.writer != writer {
            (self.writer, self.of_others) = (writer, self.epoch);
        }
        self.epoch = epoch;
    }

    /// The last write that was no producer's.
    pub fn of_statements(self) -> Epoch {
        if self.writer.is_some() { self.epoch } else { self.of_others }
    }

    pub fn except(self, writer: Option<WriterId>) -> Epoch {
        if writer.is_some() && writer == self.writer { self.of_others } else { self.epoch }
    }
}

/// Feeding old data to new views: first the vnodes, then the retained inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub version: CatalogVersion,
    /// The epoch from which the new views get live input, and the time of its first, at which retention is judged.
    pub since: Epoch,
    pub time: Timestamp,
    pub replay: Vec<TableId>,
    /// Whether it must end in the same epoch as the builds of this version in other teams, as a replan must.
    pub ends_with_others: bool,
    /// Whether a later catalog has [given up](freshet_protocol::ViewId::of_given_up) what it was making for older views.
    pub is_reduced: bool,
    /// The next old input: its epoch, and its position there.
    pub cursor: (Epoch, u64),
    pub next_vnode: u16,
    /// Estimates, for pacing and progress.
    pub scan_rows: u64,
    pub total_rows: u64,
    pub fed_rows: u64,
    /// The first epoch that was fed of each table, as [`Work::original_epoch`].
    pub covers: Vec<(TableId, Epoch)>,
    /// The kept checkpoints that resumed views are yet to be copied from, and the next vnode of those.
    pub restoring: Vec<KeptId>,
    pub next_restored_vnode: u16,
    /// What resumed views have missed.
    pub resumed_input: InputAfter,
}

/// Objects that together hold every vnode at one step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The last that it has in full.
    pub epoch: Epoch,
    /// The step of the next epoch that it has come to, if it has any of that.
    pub within: Option<Step>,
    pub catalog: CatalogRef,
    pub built: CatalogVersion,
    /// Who wrote each part, and its index.
    pub parts: Vec<(Name, Extent)>,
    /// Which part has each vnode. The shared one is with vnode 0.
    pub owners: Owners,
    pub late_rows: u64,
    /// The memory that the state takes at the least. A new leader must know it even if a member has died with the old one.
    pub essential_bytes: u64,
}

impl Checkpoint {
    pub fn step(&self) -> Step {
        self.within.unwrap_or(self.epoch.into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub generation: Generation,
    /// By rank.
    pub workers: Vec<Identity>,
    /// By rank. A worker holds vnodes and reads input in proportion to its weight.
    pub weights: Vec<u32>,
    /// As [`freshet_placement::take_places`] gives them. With none, each worker has the place of its own name.
    pub places: Vec<(Name, Name)>,
    pub owners: Owners,
    pub topology: Topology,
    pub stopped_since: freshet_protocol::stop::StoppedSince,
    /// In the order of their views.
    pub stopped: Vec<Failure>,
    pub stopped_tables: Vec<StoppedTable>,
    /// As [`freshet_protocol::engine::Layout::is_frugal`]. Only a fork ever is.
    pub is_frugal: bool,
    /// The checkpoint that it started from, the relay after that if there was one, and the late rows up to the later of the two.
    pub start: Epoch,
    pub resume: Option<freshet_protocol::relay::Resume>,
    pub late_rows: u64,
}

impl Members {
    /// A worker begins with this weight for each thread. Moves for load change it.
    pub const THREAD_WEIGHT: u32 = 100_000;

    /// Whether these members may go on with an epoch that the former ones have begun: they compute the same views from the
    /// same inputs. Both start from a checkpoint with this catalog.
    pub fn can_continue(&self, former: &Members, catalog: CatalogVersion) -> bool {
        let mut stopped_since = former.stopped_since.clone();
        stopped_since.forget(catalog, self.start);
        (&self.stopped, &self.stopped_since, &self.stopped_tables)
            == (&former.stopped, &stopped_since, &former.stopped_tables)
            && !self.stopped_tables.iter().any(StoppedTable::is_stopped)
    }

    /// The same stops without any worker, for a replica that begins from these members' checkpoint.
    pub fn vacated(&self) -> Members {
        let Members { stopped, stopped_since, stopped_tables, is_frugal, .. } = self.clone();
        Members { stopped, stopped_since, stopped_tables, is_frugal, ..Members::default() }
    }

    pub fn has_stopped(&self, view: ViewId) -> bool {
        self.stopped.binary_search_by_key(&view, |failure| failure.view).is_ok()
    }

    /// Whether the members are not given this epoch's own input to the table.
    pub fn withholds(&self, table: TableId, epoch: Epoch) -> bool {
        self.has_stopped_table(table) && !self.stopped_since.spares(ViewId(table.0), epoch)
    }

    /// Whether the table is stopped, and has not caught up since.
    pub fn has_stopped_table(&self, table: TableId) -> bool {
        self.stopped_tables.iter().any(|stop| stop.table == table && stop.is_stopped())
    }
}
