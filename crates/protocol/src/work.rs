//! What an epoch consists of. Every view at an epoch is a pure function of this, for that epoch and all before it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::bundle::Bundled;
use crate::kept::{InputAfter, Restore};
use crate::results::Failure;
use crate::{CatalogRef, CatalogVersion, Epoch, Extent, TableId, Timestamp, ViewId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Appends to an append-only table, replaces by key in a keyed one.
    Insert,
    Delete,
    /// As `Insert` into a keyed table, but some columns keep the value that the key's row has. Bit `i` of `kept` stands
    /// for column `i`. It is for sources that leave out large values which have not changed.
    Update {
        kept: u64,
    },
    /// Deletes every row of a keyed table that was written before. Its slice has one row, whose values mean nothing.
    Clear,
}

/// A run of rows from one batch, small enough to be one worker's unit of reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub extent: Extent,
    pub rows: u32,
    /// Its size before compression.
    pub bytes: u32,
    /// Where it is in its block, if that is a bundle. In a backfill it may stand for several neighbours there.
    pub bundled: Option<Bundled>,
}

/// A slice, as the log sealed it into an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub table: TableId,
    pub operation: Operation,
    pub slice: Slice,
    /// How many rows of the epoch come before it. Of two rows with one key, the later wins.
    pub position: u64,
    /// The table's watermark in the epoch that sealed it, if any of its rows is behind that, and so late.
    pub watermark: Option<Timestamp>,
    /// Set if it is an old input that is fed to a build.
    pub replayed: Option<Replayed>,
}

/// Tells which of a build's views an old input is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replayed {
    /// The time of the epoch that sealed it. A resumed view takes only what it has missed.
    pub sealed: Timestamp,
    /// Whether the views that are built from nothing take it.
    pub is_retained: bool,
    /// The epoch that sealed it, as [`Work::original_epoch`].
    pub epoch: Epoch,
}

/// One epoch's share of feeding old data to new views. Over the steps of a build, every retained input from before its
/// catalog version, and every vnode, comes exactly once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildStep {
    /// The catalog version that started the build. Its first epoch has the first step.
    pub version: CatalogVersion,
    /// Inputs of earlier epochs to append-only tables, in no particular order.
    pub inputs: Vec<Input>,
    /// The vnodes whose contents, in keyed tables and older views, are fed now. Those below were fed before.
    pub vnodes: Range<u16>,
    /// About how many rows those have. It is only for admission.
    pub scanned_rows: u64,
    /// A build that resumes views begins with steps that only copy their state. Those have `Some`, if need be with nothing
    /// to copy. No live input reaches the build meanwhile, since later steps feed it as old input.
    pub restores: Option<Vec<Restore>>,
    /// With this step the new views are complete: they are exact at this epoch and from then on.
    pub last: bool,
}

impl BuildStep {
    /// Whether it has old input, or a part of a kept checkpoint.
    pub fn reads_store(&self) -> bool {
        !self.inputs.is_empty() || self.restores.iter().any(|restores| !restores.is_empty())
    }

    /// Takes away all that it [reads](BuildStep::reads_store).
    pub fn read_nothing(&mut self) {
        self.inputs.clear();
        self.restores.iter_mut().for_each(Vec::clear);
    }

    /// If this step ends a replan, a stop of that replan comes too late: its views would switch to operators without state.
    pub fn spare_ended_replan(&self, stops: &mut [Failure]) {
        for stop in stops.iter_mut().filter(|stop| self.last && stop.view == ViewId::of_replan(self.version)) {
            stop.view = ViewId::of_ended_replan(self.version);
        }
    }
}

/// An epoch. The log holds all its inputs; a worker is sent only those that it is to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    pub epoch: Epoch,
    /// The number that it was sealed with, if a restore has given it another.
    pub renumbered_from: Option<Epoch>,
    /// The value of `now()`. It increases with each epoch.
    pub time: Timestamp,
    /// The leaps of that time which a table's retention or history still reaches back to, the oldest first.
    pub leaps: std::sync::Arc<[crate::Leap]>,
    pub catalog: CatalogRef,
    /// Of each table that has one. They come from earlier epochs' rows, and never decrease.
    pub watermarks: Vec<(TableId, Timestamp)>,
    /// For each table with a history, a time from which some view may yet be resumed. What was in force since then must stay.
    pub kept_versions: InputAfter,
    /// The stopped tables with a history in this team, each with the epoch that it has come to. Its inputs are from that
    /// one, its rows expire by that one's time, and its versions date from it. It is empty in the log.
    pub held_since: Vec<(TableId, Replayed)>,
    pub inputs: Vec<Input>,
    /// In one worker's share: the [`Work::rows_by_table`] of all shares together, by which few rows are pooled on few workers.
    /// It is empty in the log. If the rows are costly, it has only the tables with a single one, which backlogs ask for.
    pub table_rows: Vec<(TableId, u64)>,
    /// The [forks](crate::fork) that skip it.
    pub skipped_by: crate::fork::Skippers,
    /// As [`Sealed::may_rest`](crate::gateway::Sealed::may_rest).
    pub may_rest: bool,
    /// If its rows are costly: how few of them are worth a reader of their own. It is only for the coordinator.
    pub reader_rows: Option<u16>,
    /// No worker has any input in this epoch.
    pub quiet: bool,
    /// Present in every epoch from a build's first to its last, if need be with nothing to feed. Each team has its own, so the
    /// log keeps it apart.
    pub build: Option<BuildStep>,
    /// The newest catalog version whose build, if it had one, ended before this epoch. While a build runs, this is the
    /// version before the one that started it.
    pub built: CatalogVersion,
}

impl Work {
    /// The number that it was sealed with. State and plans may hold this one, since no restore changes it.
    pub fn original_epoch(&self) -> Epoch {
        self.renumbered_from.unwrap_or(self.epoch)
    }

    /// The newest catalog version whose views are exact at this epoch.
    pub fn ready(&self) -> CatalogVersion {
        if self.build.as_ref().is_none_or(|step| step.last) { self.catalog.version } else { self.built }
    }

    /// Whether its build step needs all earlier epochs to have finished: it reads their state, or it completes the views.
    /// Any other step only adds input, and overlaps with earlier epochs as live input does.
    pub fn builds_on_finished_epochs(&self) -> bool {
        self.build.as_ref().is_some_and(|step| step.last || !step.vnodes.is_empty()) || !self.restores().is_empty()
    }

    /// Whether its build has yet to copy all the state of the views that it resumes.
    pub fn is_restoring(&self) -> bool {
        self.build.as_ref().is_some_and(|step| step.restores.is_some())
    }

    pub fn restores(&self) -> &[Restore] {
        self.build.as_ref().and_then(|step| step.restores.as_deref()).unwrap_or_default()
    }

    /// How many rows [all inputs](Work::all_inputs) have for each table. A very wide row counts as several.
    pub fn rows_by_table(&self) -> Vec<(TableId, u64)> {
        const ROW_BYTES_MAX: u32 = 1024;
        let mut rows = std::collections::BTreeMap::new();
        for Input { table, slice, .. } in self.all_inputs() {
            *rows.entry(*table).or_default() += u64::from(slice.rows.max(slice.bytes / ROW_BYTES_MAX));
        }
        rows.into_iter().collect()
    }

    /// The live inputs, then the build's.
    pub fn all_inputs(&self) -> impl Iterator<Item = &Input> {
        self.inputs.iter().chain(self.build.iter().flat_map(|step| &step.inputs))
    }
}

/// What the log keeps of an epoch once it has been computed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PastEpoch {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub inputs: Vec<Input>,
}

impl From<&Work> for PastEpoch {
    fn from(work: &Work) -> PastEpoch {
        PastEpoch { epoch: work.epoch, time: work.time, inputs: work.inputs.clone() }
    }
}

/// Consecutive past epochs, oldest first, as one block in the store. Those without retained inputs are left out.
pub type Page = Vec<PastEpoch>;
