//! The model's sorted runs. Each holds a vnode's changes of some epochs, which are then in no section any more.
//!
//! The model has no local disk, and reads its runs straight from the bucket when it loads a vnode or merges. So a run
//! that is collected too early, or named before it is durable, leaves a vnode that nobody can load again.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::runs::{RunChange, RunError, RunJob};
use freshet_protocol::{Epoch, Extent, Vnode};
use serde::{Deserialize, Serialize};

use super::state::Change;
use super::{decode, encode};
use crate::world::Bucket;

/// A vnode is merged when it has this many runs.
const RUNS_MAX: usize = 3;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Run {
    extent: Extent,
    /// It has the changes after the previous run's, up to this epoch.
    upto: Epoch,
}

/// What the model's sections are when it spills.
#[derive(Default, Serialize, Deserialize)]
struct Section {
    /// These runs become the newest, or else take the place of the oldest `replaced`.
    runs: Vec<Run>,
    replaced: Vec<Run>,
    changes: Option<Bytes>,
}

pub struct Runs {
    bucket: Bucket,
    /// Oldest first.
    pub by_vnode: BTreeMap<Vnode, Stack>,
}

#[derive(Default)]
pub struct Stack(Vec<Run>);

fn read(bucket: &Bucket, run: &Run) -> Result<Bytes, RunError> {
    bucket.read(run.extent).ok_or_else(|| RunError(format!("the object {} is missing", run.extent.object)))
}

fn change(vnode: Vnode, run: Run, replaced: Vec<Run>) -> RunChange {
    let removed = replaced.iter().map(|run| run.extent).collect();
    let section = encode(&Section { runs: vec![run], replaced, changes: None });
    RunChange { vnode, section, added: vec![run.extent], removed }
}

impl Runs {
    pub fn new(bucket: Bucket) -> Runs {
        Runs { bucket, by_vnode: BTreeMap::new() }
    }

    fn of(&self, vnode: Vnode) -> &[Run] {
        self.by_vnode.get(&vnode).map_or(&[], |stack| &stack.0)
    }

    /// The vnode's runs hold its changes up to this epoch.
    pub fn flushed_upto(&self, vnode: Vnode) -> Epoch {
        self.of(vnode).last().map_or(Epoch(0), |run| run.upto)
    }

    /// The section for these changes, unless there is nothing to say. A whole one names the vnode's runs too.
    pub fn section(&self, vnode: Vnode, is_whole: bool, changes: Option<Bytes>) -> Option<Bytes> {
        let runs = if is_whole { self.of(vnode).to_vec() } else { Vec::new() };
        (!runs.is_empty() || changes.is_some()).then(|| encode(&Section { runs, changes, ..Section::default() }))
    }

    /// A job that makes a run of each of these vnodes' changes.
    pub fn flush(changes: Vec<(Vnode, Bytes)>, upto: Epoch) -> RunJob {
        Box::new(move |out| {
            let flush = |(vnode, bytes): (Vnode, Bytes)| {
                Ok(change(vnode, Run { extent: out.append(&bytes)?, upto }, Vec::new()))
            };
            changes.into_iter().map(flush).collect()
        })
    }

    /// A job that merges the runs of those of these vnodes that have many.
    pub fn merge(&self, vnodes: impl Iterator<Item = Vnode>) -> Option<RunJob> {
        let due = vnodes.filter(|vnode| self.of(*vnode).len() >= RUNS_MAX);
        let (due, bucket): (Vec<_>, _) = (due.map(|it| (it, self.of(it).to_vec())).collect(), self.bucket.clone());
        if due.is_empty() {
            return None;
        }
        Some(Box::new(move |out| {
            let merge = |(vnode, runs): (Vnode, Vec<Run>)| {
                let mut changes: Vec<Change> = Vec::new();
                for run in &runs {
                    changes.extend(decode::<Vec<Change>>(&read(&bucket, run)?));
                }
                let merged = Run { extent: out.append(&encode(&changes))?, upto: runs[runs.len() - 1].upto };
                Ok(change(vnode, merged, runs))
            };
            due.into_iter().map(merge).collect()
        }))
    }

    /// Applies a section to the vnode's list of runs, and returns its changes.
    pub fn apply(&mut self, vnode: Vnode, section: &[u8]) -> Option<Bytes> {
        let (Section { runs, replaced, changes }, Stack(stack)) =
            (decode(section), self.by_vnode.entry(vnode).or_default());
        assert!(stack.starts_with(&replaced), "a merge of vnode {vnode} replaces runs that it does not have");
        let place = if replaced.is_empty() { stack.len()..stack.len() } else { 0..replaced.len() };
        stack.splice(place, runs);
        assert!(stack.is_sorted_by(|a, b| a.upto < b.upto), "vnode {vnode} has a run twice, or out of order");
        changes
    }

    /// The changes that these sections add to a vnode, oldest first. For a `fresh` one they begin with its runs'.
    pub fn load(&mut self, vnode: Vnode, fresh: bool, sections: &[Bytes]) -> Result<Vec<Bytes>, RunError> {
        if fresh {
            self.by_vnode.remove(&vnode);
        }
        let before = self.flushed_upto(vnode);
        let tail: Vec<Bytes> = sections.iter().filter_map(|section| self.apply(vnode, section)).collect();
        assert!(fresh || self.flushed_upto(vnode) == before, "a flush of vnode {vnode} did not start its chain afresh");
        let runs = self.of(vnode).iter().filter(|_| fresh).map(|run| read(&self.bucket, run));
        runs.chain(tail.into_iter().map(Ok)).collect()
    }
}
