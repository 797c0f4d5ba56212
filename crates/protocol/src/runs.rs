//! How an engine keeps the state that does not fit in its memory: in *sorted runs*, which are immutable, belong to one
//! vnode each, and lie in the store's objects beside the checkpoints' sections.
//!
//! The engine alone knows what is in a run. The worker places its bytes, names them in checkpoints and copies them to
//! its local disk. A run's life has three steps:
//! 1. The engine gives a [`RunJob`], which the worker runs in the background. It *flushes* changes into new runs, or
//!    *merges* old runs into fewer.
//! 2. The job's [`RunChange`]s become part of a checkpoint.
//! 3. Once the log has named that checkpoint, the engine *adopts* the changes, and frees the memory of what it flushed.
//!
//! So an engine only ever reads runs that a committed checkpoint names, and no restart has to undo one.

use std::sync::Arc;

use bytes::Bytes;

use crate::{Extent, Vnode};

/// A run can't be read or written. The message says which object and why.
#[derive(Clone, Debug, PartialEq)]
pub struct RunError(pub String);

/// Reads parts of runs: from the local disk if they are there, and otherwise from the store.
pub trait RunReader: Send + Sync {
    /// Blocks until all extents have been read, and shows each to `accept` together with its position in `extents`.
    ///
    /// `accept` verifies the checksum and returns false if it is wrong. That extent is then read from the store, and
    /// only if that copy is refused too is it an error.
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError>;

    /// Whether the disk has no room for all runs, so that even a little garbage is worth removing.
    fn is_disk_full(&self) -> bool {
        false
    }

    /// If the runs take much of the disk: how much of it the fronts of sinks' backlogs may have. It then wants to be
    /// [told](Self::note_cold) what it can do without.
    fn room_for_backlogs(&self) -> Option<u64> {
        None
    }

    fn note_cold(&self, _runs: ColdRuns) {}

    /// Puts bytes that can be done without on the local disk, until the result is dropped. `None` if there is no room,
    /// or the disk is slow.
    fn stash(&self, _bytes: &[u8]) -> Option<Arc<dyn Stashed>> {
        None
    }
}

/// What the runs hold for sinks. It needs no room on the local disk, since the store has it.
#[derive(Debug, Default)]
pub struct ColdRuns {
    /// The parts that will not be read soon, in the order of their objects and offsets.
    pub extents: Vec<Extent>,
    /// The share of all runs that is backlogs, also where those lie too close to other state to be left out.
    pub share: f64,
}

/// Bytes on the local disk, and nowhere else.
pub trait Stashed: Send + Sync {
    /// Blocks for a short time at most. The disk may have spoiled them.
    fn read(&self) -> Option<Vec<u8>>;
}

/// Takes the bytes of new runs. All are durable by the time the job's result is used.
pub trait RunWriter {
    /// Says where the bytes will be. It blocks while earlier ones wait for the store, and fails if the job has been
    /// abandoned.
    fn append(&mut self, bytes: &[u8]) -> Result<Extent, RunError>;

    /// A number that nobody else draws, to identify a run.
    fn nonce(&mut self) -> u64;

    /// A job should write the runs of vnodes in the order of these numbers, since neighbours will be read together.
    fn position_of(&self, _vnode: Vnode) -> u32 {
        0
    }
}

/// A flush or a merge. It shares nothing mutable with the engine, so any thread may run it.
pub type RunJob = Box<dyn FnOnce(&mut dyn RunWriter) -> Result<Vec<RunChange>, RunError> + Send>;

/// What a job did to the runs of one vnode.
#[derive(Clone, Debug, PartialEq)]
pub struct RunChange {
    pub vnode: Vnode,
    /// Describes the change to the engine. It goes into the vnode's chain after the checkpoint's other section.
    pub section: Bytes,
    /// Where the new run is, if there is one.
    pub added: Vec<Extent>,
    /// Where the runs were that it replaces.
    pub removed: Vec<Extent>,
}

/// The engine's part of a checkpoint in which it may flush.
#[derive(Default)]
pub struct Capture {
    /// As [`crate::engine::Engine::save`] gives them. Those of the `flushed` vnodes are whole, but for what the jobs write.
    pub sections: Vec<(Vnode, Bytes)>,
    /// The vnodes that are saved whole because they are flushed. Their chains start afresh.
    pub flushed: Vec<Vnode>,
    /// They must have ended before the checkpoint is complete.
    pub jobs: Vec<RunJob>,
    /// About how much the jobs will write.
    pub job_bytes: u64,
    /// The size of the undo records of the epochs since the last checkpoint.
    pub journal_bytes: u64,
}

impl Capture {
    /// An engine divides the copying for a large one into about so many calls.
    pub const PORTIONS: u32 = 64;
}
