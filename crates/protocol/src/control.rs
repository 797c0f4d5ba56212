//! Between a worker and the coordinator.
//!
//! Reports are cumulative and orders may be repeated, so a new connection, even to a new leader, starts by saying it
//! all again and loses nothing. Every order refers to the generation of the `Start` before it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::relay::{RelayOrder, Relayed, Resume};
use crate::results::Failure;
use crate::status::FailingView;
use crate::status::Usage;
use crate::step::{Part, Step};
use crate::stop::{Culprit, StoppedTable, Suspect};
use crate::team::Replica;
use crate::trace::{Span, VnodeLoad};
use crate::work::Work;
use crate::{
    Address, CatalogRef, CatalogVersion, Epoch, Extent, Generation, Name, Owners, Rank, TableId, ViewId, Vnode,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// First on a connection.
    Hello(Box<Identity>, Progress),
    /// Whenever it changes.
    Progress(Progress),
    /// A few times a second.
    Heartbeat(Box<Vitals>),
    /// The answer to [`Order::Trace`].
    Timeline(Epoch, Vec<Span>),
    /// Of each vnode that it owns in this generation, every few seconds.
    Loads(Generation, Vec<VnodeLoad>),
}

/// One process of a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub name: Name,
    pub address: Address,
    /// What it works for. A process that serves several has an identity for each, and all of them have its name.
    pub replica: Replica,
    /// Tells this process from earlier ones of the same name.
    pub incarnation: u64,
    pub threads: u16,
    pub memory_budget: u64,
}

impl PartialEq for Identity {
    /// Whether it is the same process.
    fn eq(&self, other: &Identity) -> bool {
        self.name == other.name && self.incarnation == other.incarnation
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// What the fields up to `suspect` refer to.
    pub generation: Generation,
    /// The newest finished epoch; `None` while the checkpoint is being loaded.
    pub done: Option<Epoch>,
    /// Counted since the generation began.
    pub late_rows: u64,
    pub saved: Option<Saved>,
    pub relayed: Option<Relayed>,
    /// As in the last [`Order::Relayed`]. A new leader learns it from here, since it may never hear from all members.
    pub settled: Option<Relayed>,
    /// The members have agreed to go no further than this step of an unfinished epoch until it is in a checkpoint.
    pub paused: Option<Step>,
    pub fault: Option<Fault>,
    /// What it is busy with, if that might kill it.
    pub suspect: Option<Suspect>,
    /// The latest [`Hosting`] that is fully loaded.
    pub hosted: Option<Round>,
    /// State read from the store by this process.
    pub loaded_bytes: u64,
    pub draining: bool,
}

/// A worker's part of a checkpoint is durable.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub step: Step,
    /// Its [`crate::index::Index`].
    pub index: Extent,
    /// Counted from the generation's beginning up to `step`.
    pub late_rows: u64,
    /// As [`crate::runs::Capture::journal_bytes`].
    pub journal_bytes: u64,
}

/// Why a worker can't finish this generation's epochs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// Frames to or from these peers were lost with a connection.
    Severed(Vec<Rank>),
    /// These peers do not answer.
    Unreachable(Vec<Rank>),
    /// As [`crate::engine::Halt::Costly`].
    Costly(crate::fork::Fork),
    /// As [`crate::engine::Halt::OutOfMemory`].
    OutOfMemory(Culprit),
    /// As [`crate::engine::Halt::Broken`].
    Broken(Vec<Failure>),
    /// As [`crate::engine::Halt::BrokenTable`].
    BrokenTable(TableId),
    /// It was given bytes that make no sense, and has thrown its state away.
    Malformed(String),
    /// The generation can't resume, since nobody has sent it some of its vnodes' tails.
    LacksTails,
}

impl Fault {
    /// Those whom it names.
    pub fn peers(&self) -> &[Rank] {
        match self {
            Fault::Severed(peers) | Fault::Unreachable(peers) => peers,
            _ => &[],
        }
    }

    /// Whether it came in the middle of a computation, so that the engine can't be asked anything.
    pub fn has_halted_the_engine(&self) -> bool {
        !matches!(self, Fault::Severed(_) | Fault::Unreachable(_))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// What its machine's clock shows.
    pub clock: Option<crate::Timestamp>,
    pub pace: Pace,
    /// What its engine is working for, if no epoch has finished since the last heartbeat.
    pub occupation: Option<crate::stop::Occupation>,
    /// How often it has got further in its input, in this generation. The pairs of a join that explodes do not count, nor
    /// do the rows of an endless series, nor does anything within one call of a function.
    pub advances: u64,
    /// For how long its engine has computed since then.
    pub stuck: Duration,
    /// The share of the time in which the process did not run at all.
    pub frozen: f32,
    /// The same, of the time in which it did not wait for a processor. A crowded machine does not raise it.
    pub stopped: f32,
    pub stolen: Stolen,
    pub cpu_quota: Option<CpuQuota>,
    pub echo: Option<Echo>,
    /// The incarnations of the peers whose last few pings all took long. It begins to time those whenever the leader knocks.
    pub slow_links: Vec<u64>,
    /// Its own payloads, sent and taken. What it relays does not count, so the figure is the same on any route.
    pub exchange_bytes_per_second: u64,
    /// All of its state, wherever that is.
    pub state_bytes: u64,
    /// The part that is in memory.
    pub resident_bytes: u64,
    /// As [`crate::engine::Meter::essential_bytes`].
    pub essential_bytes: u64,
    /// The memory of its copies of others' vnodes. The figures above leave it out, since it is given up whenever it is needed.
    pub copy_bytes: u64,
    /// The relays since the checkpoint take as much of that as they may, or the unsaved changes as much of the store's room.
    pub has_long_tails: bool,
    /// The sorted runs on its local disk, mirrors included.
    pub disk_bytes: u64,
    /// What its part of the last checkpoint refers to in the store.
    pub stored_bytes: u64,
    /// Its local disk has no room for all of its own sorted runs.
    pub is_cache_full: bool,
    /// Why its local disk takes no files, if that is not for lack of room.
    pub disk_error: Option<String>,
    /// The age of its oldest unfinished read of that disk.
    pub disk_wait_ms: u32,
    /// The share of the time in which it lately waited for that disk.
    pub disk_wait_share: f32,
    /// How long it lately waited for each block that it read from there, if it has read any.
    pub disk_read_micros: Option<u32>,
    /// It would have no room for them twice.
    pub is_cache_half_full: bool,
    /// As [`crate::engine::Meter::wants_checkpoint`].
    pub wants_checkpoint: bool,
    /// As [`crate::engine::Meter::has_news_for_sinks`].
    pub has_news_for_sinks: bool,
    /// As [`crate::engine::Meter::next_erasure`].
    pub next_erasure: Option<crate::Deadline>,
    /// It has merges of sorted runs that no checkpoint names yet, or waste to free, so checkpoints are of use even without input.
    pub is_merging: bool,
    /// In blocks of sorted runs read a second, as a moving average.
    pub view_misses: Vec<(ViewId, f32)>,
    /// As [`crate::engine::Meter::failing`].
    pub failing_views: Vec<FailingView>,
    /// As [`crate::engine::Meter::hogs`].
    pub hogs: Vec<ViewId>,
    /// As [`crate::engine::Meter::light_tables`].
    pub light_tables: Vec<TableId>,
    /// In cores, as a moving average.
    pub view_costs: Vec<(ViewId, f32)>,
    /// The cores that the costliest view has used just now.
    pub costliest_view: f32,
    /// How long the store has kept it waiting.
    pub store_wait_ms: u32,
    /// For how long the store has answered none of its reads, although it has repeated them.
    pub store_silence_ms: u32,
    /// For how long its process has waited for a small read and write, which it tries once the store keeps it waiting. It
    /// goes on until they are served, whether or not the worker stays a member.
    pub store_probe_ms: Option<u32>,
    /// Why the store refuses its writes, if it keeps doing so.
    pub store_refusal: Option<String>,
    /// Such as a damaged object, by name.
    pub problem: Option<String>,
    pub usage: Usage,
}

/// The limit that a worker's control group puts on its CPU time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CpuQuota {
    pub cores: f32,
    /// Whether the worker itself has just used most of it.
    pub is_used_up: bool,
}

/// The latest [`Order::Tick`] on this connection. It tells the leader the round trip, and whether it is still heard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Echo {
    pub stamp: u64,
    /// How long ago it came.
    pub age_ms: u64,
}

/// The CPU time that a virtual machine's host has withheld from it in the last ten seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stolen {
    /// As a share of that which the machine has asked for, and of all that it has.
    pub of_wanted: f32,
    pub of_all: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// The share of the time spent computing.
    pub busy: f32,
    /// How many threads computed, on average over all the time. The seats of a process share its threads.
    pub busy_threads: f32,
    /// The wall time that a fixed amount of work lately took, in any unit that all workers share. It is the
    /// same for all seats of a process, unless this one is stuck.
    pub effort: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// The number of the log entry that opened your replica. If it was another before, the replica has started afresh from
    /// another's checkpoint, and you must drop all that you hold, preloaded vnodes too.
    Enroll(u64),
    /// Be a member of this generation. If it is the current one, only the checkpoint is news.
    Start(Box<Assignment>),
    /// Be no member, and drop what you owned.
    Rest,
    /// Epochs come in order from the checkpoint's successor on.
    Run(Box<Work>),
    /// As `Run`, for an epoch whose input is divided, or that the checkpoint lies within.
    RunInParts(Vec<Part>),
    /// This epoch is on its way into the log, and your share of it is likely to have exactly these slices.
    ReadAhead(Epoch, Vec<Extent>),
    /// Write your part of a checkpoint.
    Save(SaveOrder),
    /// Write your part of a checkpoint at this epoch, which all have relayed, in place of any other. That needs no engine.
    SaveRelayed(Epoch),
    Relay(RelayOrder),
    /// All members have relayed this epoch, so the next generation starts from there, or from the checkpoint with a reload.
    Relayed(Relayed),
    /// The log has named this part of yours in a checkpoint.
    Committed(Extent),
    Host(Hosting),
    /// Be ready to take over exactly these vnodes, as far as you have the room.
    Inherit(Inheritance),
    /// Each of these groups of your vnodes is likely to be read by one other worker, so write it side by side from now on.
    Arrange(Vec<Vec<Vnode>>),
    /// Say what you did since this epoch was sealed, which was so long ago.
    Trace(Epoch, Duration),
    /// Behave as on SIGTERM.
    Drain,
    /// The others lack the memory for your state, so keep to one part in so many of your budget: until you leave, or
    /// else for a few seconds.
    Spill(u64),
    /// Members keep dying. Until the next checkpoint, report a [`Progress::suspect`] before you let it take more memory.
    Beware,
    /// You hold nothing that anybody needs.
    Exit,
    /// What you have written since the last checkpoint may not be in the store. Start afresh, as a new incarnation.
    Restart,
    /// Work for exactly these replicas too, each under an identity of its own. Only a pool's first team says this.
    Serve(Vec<Replica>),
    /// A sign of life. A leader that has not been able to write lately is not `sure` that it still leads.
    Tick {
        sure: bool,
        /// Milliseconds since the term began. It comes back as an [`Echo`].
        stamp: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SaveOrder {
    /// It is taken once this step has finished. That is the end of an epoch, or where all members have [paused](Progress::paused).
    pub step: Step,
    /// Whether chains and runs may be merged and rewritten. Not at the end of a move, nor after the store has refused a
    /// checkpoint.
    pub compact: bool,
    /// The new owners of the vnodes of the last [`Order::Arrange`] have loaded them once, and are catching up. So those
    /// are not rewritten. That does not begin sooner, since long chains would slow a recovery meanwhile.
    pub is_moving: bool,
    /// The members upload one after another over this long, so that the epochs' reads do not queue behind a burst.
    pub spread: Duration,
}

impl SaveOrder {
    /// For nothing but the changes, at once.
    pub fn urgent(step: Step) -> SaveOrder {
        SaveOrder { step, compact: false, is_moving: false, spread: Duration::ZERO }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub generation: Generation,
    pub me: Rank,
    pub topology: Topology,
    /// The members that this one talks to.
    pub peers: Vec<(Rank, Contact)>,
    /// How long the leader lets a worker be silent.
    pub failure_timeout: Duration,
    pub owners: Owners,
    pub stopped_since: crate::stop::StoppedSince,
    pub stopped: Vec<Failure>,
    pub stopped_tables: Vec<StoppedTable>,
    /// Whether rows go through the operators a few at a time, and epochs one at a time, to save memory.
    pub is_frugal: bool,
    /// As [`crate::engine::Layout::forked_for`].
    pub forked_for: Vec<crate::ViewId>,
    /// Where the vnodes that it owns are, [`Vnode::SHARED`] among them.
    pub checkpoint: Sources,
    /// If it starts after that checkpoint. It comes with all members' addresses, by rank.
    pub resume: Option<(Resume, Vec<Address>)>,
    /// Its own part of that checkpoint, if it wrote one.
    pub part: Option<Extent>,
    /// At the checkpoint.
    pub catalog: CatalogRef,
    pub built: CatalogVersion,
}

impl Assignment {
    /// The step that the generation starts from.
    pub fn start(&self) -> Step {
        self.resume.as_ref().map_or(self.checkpoint.step, |(resume, _)| resume.epoch.into())
    }
}

/// How the members reach each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    /// For each member, the one that relays all its traffic. A hub is its own.
    pub hub_of: Vec<Rank>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    pub address: Address,
    pub incarnation: u64,
}

/// Where some vnodes are in one checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources {
    pub step: Step,
    /// Each part's index, and the vnodes to look up in it. Before the first checkpoint there are none.
    pub indexes: Vec<(Extent, Vec<Vnode>)>,
}

/// Keep copies of exactly these vnodes, which others own, as of this checkpoint.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hosting {
    pub round: Round,
    pub preloads: Sources,
}

/// The vnodes that a worker would get if their owners were lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    /// All of them, in the newest checkpoint. Their sorted runs are to be on its disk.
    pub sources: Sources,
    /// Those that it would get at once, for the loss of each worker and then of each machine. They are to be in its memory.
    pub losses: Vec<Vec<Vnode>>,
}

/// Orders the [`Hosting`]s of all leaders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(pub crate::Term, pub u64);
