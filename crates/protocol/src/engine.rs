//! What a worker needs of the thing that computes. The dataflow implements it, and so does the simulator's model.
//!
//! The engine knows nothing of sockets, the store or faults, and the worker nothing of rows or SQL. The worker calls
//! in this order, and an engine may assert it:
//! - [`Engine::restart`], then [`Engine::load`] for what is missing, then the steps after the checkpoint. If that lies within an
//!   epoch, the first is another round of its part.
//! - Each stage sees epochs in order, and each epoch its stages in order. Stage 0 of a later epoch may run before
//!   deeper stages of an earlier one.
//! - An epoch's steps run one after another. A later epoch runs a stage only when this one has
//!   [cleared](crate::step::Cleared) it, so it may run beside any step of the last part.
//! - An epoch whose `catalog`, `built` or [`Work::is_restoring`] differs from its predecessor's, or that
//!   [`Work::builds_on_finished_epochs`], begins only when all earlier epochs have finished.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;

use crate::kept::KeptId;
use crate::results::{Failure, Question, Reply};
use crate::runs::{Capture, RunChange, RunJob};
use crate::status::FailingView;
use crate::step::{Remaining, Step};
use crate::stop::{Culprit, StoppedTable, Suspect};
use crate::trace::{Hotspot, VnodeLoad};
use crate::work::Work;
use crate::{CatalogVersion, Epoch, ObjectKey, Owners, Rank, Stage, TableId, ViewId, Vnode};

/// An epoch begins only when the one so many before it has finished on this worker. It is enough to hide the barriers'
/// latency in a replay. Joins rely on it to know when every worker has heard of a hot key.
pub const BEGUN_EPOCHS_MAX: usize = 6;

/// Gives a section that has the effect of these, which [`Engine::save`] gave for a vnode that was not whole. `None` if they make
/// no sense.
pub type Summation = fn(&[Bytes]) -> Option<Bytes>;

pub trait Engine: Send {
    /// Starts a generation. Forgets all open epochs and undoes the finished ones after `layout.checkpoint`. Of the
    /// vnodes, only those in `keep` survive; any that is owned now but not kept starts empty.
    ///
    /// A kept vnode is either one that was owned, or one that was preloaded: loaded without being owned. The latter take no
    /// part in any epoch or answer until a layout makes them owned.
    fn restart(&mut self, layout: Layout, keep: &[Vnode]);

    /// Makes this catalog the one for the epochs that begin from now on. After a restart it is called before anything
    /// else, with the catalog of the checkpoint or of a later epoch. Empty bytes are the empty catalog.
    fn set_catalog(&mut self, catalog: Bytes) -> Result<(), Halt>;

    /// Takes out of an epoch's build step what it reads only for views that are dropped or stopped, so that those objects
    /// need not be readable. That changes no result. `catalog` is the epoch's, which need not have been set.
    fn trim(&self, _work: &mut Work, _catalog: &[u8]) {}

    /// Runs stage 0 of a step. `work` has only the inputs of that step, and `slices` are the blocks of [`Work::all_inputs`].
    fn begin(&mut self, work: &Work, step: Step, slices: Vec<Bytes>) -> Result<Next, Halt>;

    /// Copies the state of resumed views out of owned vnodes of a kept checkpoint. It is called right after
    /// [`Engine::begin`], for each of the epoch's [`Work::restores`].
    fn restore(&mut self, epoch: Epoch, kept: KeptId, loads: &[Load]) -> Result<(), Halt>;

    /// Runs a deeper stage on what all workers, this one included, sent to it. The payloads come in any order.
    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: Vec<Bytes>) -> Result<Next, Halt>;

    /// Describes owned vnodes as of the finished step `upto`, although later epochs may have run: those in `whole`
    /// in full, and all others by what changed after `after`. A vnode with nothing to say is left out.
    fn save(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> Vec<(Vnode, Bytes)>;

    /// As [`Engine::save`], but an engine that is short of memory also flushes some vnodes to sorted runs. During a
    /// move (`is_moving`) it flushes only if it must, because the new owners have to fetch those runs.
    ///
    /// If it has much to copy, it gives `None` and leaves the rest to [`Engine::continue_save`].
    fn begin_save(&mut self, after: Step, upto: Step, whole: &[Vnode], _is_moving: bool) -> Option<Capture> {
        Some(Capture { sections: self.save(after, upto, whole), ..Capture::default() })
    }

    /// Does one of about [`Capture::PORTIONS`] parts of the save that has begun, and gives its result after the last. Any call
    /// may come between two of these, but a restart, an adoption or another save gives it up.
    fn continue_save(&mut self) -> Option<Capture> {
        unreachable!("this engine saves at once")
    }

    /// How to make one section of a vnode's consecutive sections of changes, on any thread.
    fn summation(&self) -> Option<Summation> {
        None
    }

    /// The merges of owned vnodes' runs that are due. It is called again only when their changes have been adopted,
    /// or abandoned. Runs that lie in the `sparse` objects should be written again, since they keep much garbage alive.
    fn plan_merges(&mut self, _sparse: &BTreeSet<ObjectKey>) -> Vec<RunJob> {
        Vec::new()
    }

    /// The log has named the checkpoint at this step, and our part of it has these changes. It is called before any
    /// later save or restart.
    fn adopt(&mut self, _checkpoint: Step, _changes: &[RunChange]) {}

    /// An owned vnode is loaded only before the generation's first epoch, a preloaded vnode at any time.
    fn load(&mut self, loads: &[Load]) -> Result<(), Halt>;

    /// No restart or save will refer to a step before this one. Nor will a question refer to an epoch before its
    /// [`Step::whole_epoch`], but for [`Question::Changes`].
    fn forget(&mut self, before: Step);

    /// Has checkpoints flush the state down to one part in so many of the budget, so that other workers need little
    /// memory to take it over. `None` restores the budget.
    fn spill_most(&mut self, _parts: Option<u64>) {}

    /// Keeps the state to this share of the budget, since the process has other engines too.
    fn share_memory(&mut self, _share: f64) {}

    /// Exactly these preloaded vnodes are only a successor's copies, which go when memory is short. No other state has to
    /// make room for them.
    fn note_copies(&mut self, _vnodes: &[Vnode]) {}

    /// Answers for the owned vnodes. The epoch asked about has finished.
    fn answer(&mut self, question: &Question) -> Reply;

    /// About how many bytes [`Engine::save`] would give for the whole vnode.
    fn size(&self, vnode: Vnode) -> u64;

    /// About how much of all vnodes' sizes has been dropped, and is held only until [`Engine::forget`] has passed it.
    fn dropped_bytes(&self) -> u64 {
        0
    }

    /// Called a few times a second.
    fn meter(&mut self) -> Meter;

    /// The operator that has taken the most time since the last call, if any took long. It is called after every job.
    fn take_hotspot(&mut self) -> Option<Hotspot> {
        None
    }

    /// What each owned vnode has cost since the last call.
    fn take_loads(&mut self) -> Vec<VnodeLoad> {
        Vec::new()
    }

    /// A handle by which another thread can answer some questions, whatever the engine is doing.
    fn concurrent_reader(&self) -> Option<Box<dyn ConcurrentReader>> {
        None
    }

    /// If it has a pool of threads, a handle by which stages run beside each other, and beside all other calls.
    fn concurrent_stages(&self) -> Option<Box<dyn ConcurrentStages>> {
        None
    }

    /// A handle by which another thread can watch and interrupt [`Engine::begin`] and [`Engine::resume`].
    fn watchdog(&self) -> Option<Box<dyn Watchdog>> {
        None
    }
}

/// Reads an engine's state from outside, while the engine works.
pub trait ConcurrentReader: Send {
    /// As [`Engine::answer`], or `None` if the engine itself must be asked. The reply is for the engine's layout at the
    /// time, so the caller must discard it if the engine may have been restarted since the question came.
    fn answer(&mut self, question: &Question) -> Option<Reply>;
}

/// Starts stages without waiting for them. The order of calls is that of [`Engine`], in which a stage has run once its
/// [`StageEnd`] has been called. If one halts, all that are running or start later end with the same [`Halt`].
pub trait ConcurrentStages: Send {
    /// If not, the epoch changes the dataflow or feeds a build, and needs [`Engine::begin`].
    fn can_begin(&self, work: &Work) -> bool;

    /// As [`Engine::begin`].
    fn begin(&mut self, work: Work, step: Step, slices: Vec<Bytes>, end: StageEnd);

    /// As [`Engine::resume`]. Another thread calls `payloads`, which may take long.
    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: LazyPayloads, end: StageEnd);

    /// Since the last call.
    fn take_times(&mut self) -> EngineTimes;
}

pub type LazyPayloads = Box<dyn FnOnce() -> Vec<Bytes> + Send>;

/// Takes a stage's outcome, and the operator that it spent the most time in. It is dropped uncalled if the engine panics.
pub type StageEnd = Box<dyn FnOnce(Result<Next, Halt>, Option<Hotspot>) + Send>;

/// What the threads of the pool have done for one engine.
#[derive(Clone, Copy, Debug, Default)]
pub struct EngineTimes {
    /// For how long any of them had a task.
    pub busy: Duration,
    /// The sum over all of them. While spare ones are working too, each counts for less, so that all engines' sums fit the pool.
    pub of_threads: Duration,
    /// Of the tasks that have ended.
    pub cpu: Duration,
}

/// The pool of threads that all engines of a process share.
pub trait SharedThreads: Send + Sync {
    /// Since they were started.
    fn times(&self) -> ThreadTimes;
}

/// What a process's [`SharedThreads`] have done.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// For how long any of them had a task.
    pub busy: Duration,
    /// The sums over the tasks that have ended, without their waits for each other's locks.
    pub wall: Duration,
    pub cpu: Duration,
    /// For how long they have waited for processors.
    pub queued: Duration,
    /// For how long spare ones have worked beside all others.
    pub overlap: Duration,
}

impl ThreadTimes {
    #[must_use]
    pub fn since(self, earlier: ThreadTimes) -> ThreadTimes {
        ThreadTimes {
            busy: self.busy - earlier.busy,
            wall: self.wall - earlier.wall,
            cpu: self.cpu - earlier.cpu,
            queued: self.queued.saturating_sub(earlier.queued),
            overlap: self.overlap - earlier.overlap,
        }
    }
}

/// Watches an engine from outside, while it runs a stage of an epoch.
pub trait Watchdog: Send {
    /// Has the running stage, and all later ones until the next [`Engine::restart`], end with [`Halt::Interrupted`].
    fn interrupt(&mut self);

    /// While this is on, a stage that begins to take memory waits until an inspection has passed its suspect on.
    fn beware(&mut self, is_wary: bool);

    /// Called about every 10 ms while a long job runs. The engine measures its views' CPU time by these calls.
    fn inspect(&mut self) -> Inspection;
}

/// What a [`Watchdog`] has found since it was last asked.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Inspection {
    /// Whom to suspect if the process dies soon.
    pub suspect: Option<Suspect>,
    /// What it is working for right now.
    pub occupation: Option<crate::stop::Occupation>,
    /// The running stage has dealt with more of the rows that it has read.
    pub has_advanced: bool,
    /// The running stage will never return, or not in time, and this is what it would have ended with. The engine is
    /// lost, and only the end of the process frees its thread and its memory.
    pub lost: Option<Halt>,
}

/// Who holds what, in one generation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layout {
    pub me: Rank,
    pub members: usize,
    pub owners: Owners,
    pub checkpoint: Step,
    pub stopped_since: crate::stop::StoppedSince,
    /// Views that must not be computed in this generation, nor those that read them. Their state goes,
    /// and any question about them is answered with this failure.
    pub stopped: Vec<Failure>,
    /// The tables that are stopped or once were. The views that have missed their input are stopped too.
    pub stopped_tables: Vec<StoppedTable>,
    /// Whether rows go through the operators a few at a time, and epochs one at a time, to save memory.
    pub is_frugal: bool,
    /// In a fork, the [views that it was made for](crate::fork::Fork::views). Catalogs from before its adoption do not say.
    pub forked_for: Vec<crate::ViewId>,
    /// As [`Work::ready`] of the checkpoint's epoch.
    pub built: CatalogVersion,
}

/// What [`Engine::save`] gave for a vnode, oldest first, to be applied on top of its state or, if `fresh`, of nothing.
#[derive(Clone, Debug)]
pub struct Load {
    pub vnode: Vnode,
    pub fresh: bool,
    pub sections: Vec<Bytes>,
    pub prepared: Prepared,
}

/// Does the work of a load that needs no engine. Any thread may, while the engine's stages go on.
pub type Prepare = fn(&Load) -> Prepared;

/// What a [`Prepare`] has made of a load's sections, if anything. An engine that finds nothing here does that work itself.
#[derive(Clone, Debug, Default)]
pub struct Prepared(Arc<Mutex<Option<Box<dyn Any + Send>>>>);

impl Prepared {
    pub fn new(work: impl Any + Send) -> Prepared {
        Prepared(Arc::new(Mutex::new(Some(Box::new(work)))))
    }

    /// Only the first to ask gets it.
    pub fn take<T: Any>(&self) -> Option<T> {
        self.0.lock().ok()?.take()?.downcast().ok().map(|work| *work)
    }
}

/// What comes after a stage. All members agree on which it is.
#[derive(Clone, Debug, PartialEq)]
pub enum Next {
    /// The payload for each rank, to be run by the next stage. An empty one is not delivered.
    ///
    /// Unless it says [`Remaining::More`], no later step of this epoch does anything on this worker up to this stage.
    Send(Vec<Bytes>, Remaining),
    /// The step has finished, and all members agree on what remains of its part. `late_rows` counts those among this worker's
    /// live inputs.
    ///
    /// An epoch may skip the exchange altogether by finishing at stage 0, which then counts as passing all stages
    /// once the earlier epochs have. Otherwise all epochs between two changes of the dataflow have equally many.
    Done { late_rows: u64, remaining: Remaining },
}

impl Next {
    pub fn remaining(&self) -> Remaining {
        let (Next::Send(_, remaining) | Next::Done { remaining, .. }) = self;
        *remaining
    }
}

/// The engine can't go on in this generation.
#[derive(Clone, Debug, PartialEq)]
pub enum Halt {
    /// These views hold the others up, and are to be forked off.
    Costly(crate::fork::Fork),
    /// The culprit would take the worker past its memory budget.
    OutOfMemory(Culprit),
    /// These views can't be computed by any worker: they are past a limit, or an operator has a bug and panicked.
    Broken(Vec<Failure>),
    /// Applying this table's input met a bug.
    BrokenTable(TableId),
    /// By [`Watchdog::interrupt`].
    Interrupted,
    /// Bytes that passed their checksum make no sense.
    Malformed(String),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Meter {
    /// State wherever it is, undo records and open epochs.
    pub bytes: u64,
    /// The part of `bytes` that is in memory, and the cache of sorted runs. It is what the memory budget limits.
    pub resident_bytes: u64,
    /// The part of `resident_bytes` that another worker must have in memory to take the state over.
    pub essential_bytes: u64,
    /// The part of `resident_bytes` that is undo records. A checkpoint takes about as much again while it is written.
    pub journal_bytes: u64,
    /// The memory of the [copies](Engine::note_copies), which the figures above leave out.
    pub copy_bytes: u64,
    /// Memory is filling with what only a checkpoint can free, so the next should come early.
    pub wants_checkpoint: bool,
    /// Sinks have changes that they may send only once a checkpoint has them.
    pub has_news_for_sinks: bool,
    /// From when on it has expired values to erase, for which it needs epochs.
    pub next_erasure: Option<crate::Deadline>,
    /// The views that read the most blocks of sorted runs since the last call, and how many.
    pub misses: Vec<(ViewId, u32)>,
    /// The views to stop if the state must shrink: the few that hold a large part of it. There may be none.
    pub hogs: Vec<ViewId>,
    /// The tables from which hardly any of the state comes. Their input is harmless even when memory is full.
    pub light_tables: Vec<TableId>,
    /// The views that took the most time since the last call, in microseconds.
    pub costliest: Vec<(ViewId, u32)>,
    /// The views that are in error at the newest finished epoch. Only one worker knows them.
    pub failing: Vec<FailingView>,
}
