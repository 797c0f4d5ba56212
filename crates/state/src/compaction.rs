//! Decides which sorted runs to merge: by tiers of size, and whole vnodes once much of them is garbage.
//!
//! Tiers suit a stream. Most keys that are read are recent, and a filter spares a key the runs that lack it, so it is
//! better to have more runs than to write each byte more often.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_protocol::runs::RunJob;
use freshet_protocol::{ObjectKey, Vnode};

use crate::sorted::SortedRun;
use crate::sorted::jobs::{LiveTables, Merge};
use crate::state::State;

/// A tier is merged when it has this many runs.
const TIER_RUNS: usize = 6;
/// A run is merged with the newer ones only if they are this many times as large together. So a byte is written again
/// only when its run grows fivefold.
const NEWER_RATIO_MIN: u64 = 4;
/// With more runs than this, the newest are merged whatever their sizes.
const RUNS_MAX: usize = 24;
/// A vnode is merged whole when this share of it is garbage, in percent.
const GARBAGE_PERCENT_MAX: u64 = 40;
/// While the disk is full, this share is enough for a flush and a merge. Producers are waiting for the space.
pub(crate) const FULL_DISK_GARBAGE_PERCENT: u64 = 1;
/// A job takes on no further vnode after this many bytes, so that its results come within seconds.
const JOB_BYTES: u64 = 256 << 20;
/// One plan looks for dropped and expired tables in about this many tables of runs. The next goes on from there.
const INSPECTED_TABLES: usize = 50_000;

/// The oldest run that is due to be merged with all newer ones, by their sizes.
fn oldest_due(sizes: &[u64]) -> Option<usize> {
    let newest_start = sizes.len().checked_sub(TIER_RUNS)?;
    let is_outgrown = |start: &usize| sizes[*start] * NEWER_RATIO_MIN <= sizes[start + 1..].iter().sum();
    (0..=newest_start).find(is_outgrown).or((sizes.len() > RUNS_MAX).then_some(newest_start))
}

impl State {
    /// A job for the merges that are due in owned vnodes, if any are. Its changes must be adopted or abandoned before
    /// this is called again. Runs in the `sparse` objects are written again in any case.
    pub fn plan_merges(&mut self, sparse: &BTreeSet<ObjectKey>) -> Option<RunJob> {
        let stacks = &self.vnodes.disk.stacks;
        if stacks.is_empty() {
            return None;
        }
        let (live, mut inspected, mut merges) = (self.live_tables(), 0, Vec::new());
        let garbage_percent =
            if self.vnodes.disk.reader.is_disk_full() { FULL_DISK_GARBAGE_PERCENT } else { GARBAGE_PERCENT_MAX };
        for vnode in (self.next_inspected..stacks.len()).chain(0..self.next_inspected) {
            let runs = &stacks[vnode].runs;
            if runs.is_empty() || !self.vnodes.owned[vnode] {
                continue;
            }
            let is_inspected = inspected < INSPECTED_TABLES;
            if is_inspected {
                inspected += runs.iter().map(|run| run.tables().count()).sum::<usize>();
                self.next_inspected = vnode + 1;
            }
            merges.extend(due(Vnode(vnode as u16), runs, is_inspected.then_some(&live), sparse, garbage_percent));
        }
        merges.sort_by_key(|merge| Reverse(stacks[merge.vnode.index()].runs.len()));
        let mut bytes = 0;
        merges.retain(|merge| {
            let has_room = bytes < JOB_BYTES;
            bytes += merge.bytes();
            has_room
        });
        if merges.is_empty() {
            return None;
        }
        let reader = Arc::clone(&self.vnodes.disk.reader);
        Some(Box::new(move |out| {
            // Runs of like size live about equally long. Side by side in an object, they keep little garbage alive.
            merges.sort_by_key(|merge| (merge.includes_oldest, out.position_of(merge.vnode), merge.vnode));
            merges.into_iter().map(|merge| merge.run(&live, &*reader, out)).collect()
        }))
    }
}

fn due(
    vnode: Vnode,
    runs: &[Arc<SortedRun>],
    live: Option<&LiveTables>,
    sparse: &BTreeSet<ObjectKey>,
    garbage_percent: u64,
) -> Option<Merge> {
    let sizes: Vec<u64> = runs.iter().map(|run| run.bytes).collect();
    let garbage: u64 = runs.iter().map(|run| run.garbage_bytes + live.map_or(0, |live| live.dead_bytes(run))).sum();
    let is_wasteful = garbage * 100 >= sizes.iter().sum::<u64>() * garbage_percent;
    let merged = match if is_wasteful { Some(0) } else { oldest_due(&sizes) } {
        Some(start) => start..runs.len(),
        None => {
            let start = runs.iter().position(|run| run.extents.iter().any(|extent| sparse.contains(&extent.object)))?;
            // The newer runs come along if that at most doubles the work.
            let takes_newer = sizes[start + 1..].iter().sum::<u64>() <= sizes[start];
            start..if takes_newer { runs.len() } else { start + 1 }
        }
    };
    Some(Merge { vnode, includes_oldest: merged.start == 0, runs: runs[merged].to_vec() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_stay_few_and_bytes_are_written_seldom() {
        for uneven in [0, 1] {
            let (mut sizes, mut most, mut written) = (Vec::new(), 0, 0);
            for flush in 0..1000 {
                sizes.push(100 + uneven * (flush * flush % 199));
                written += sizes[sizes.len() - 1];
                most = most.max(sizes.len());
                if let Some(start) = oldest_due(&sizes) {
                    let merged = sizes.drain(start..).sum();
                    sizes.push(merged);
                    written += merged;
                }
            }
            let writes = written as f64 / sizes.iter().sum::<u64>() as f64;
            assert!(most <= 20 && writes <= 5.0, "{most} runs, and each byte written {writes} times");
        }
    }
}
