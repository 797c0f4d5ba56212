//! Decides what leaves memory, and takes over the sorted runs that result.
//!
//! A state that fits is never flushed, and pays nothing for all this. Once it outgrows its share of the budget, each
//! checkpoint flushes the vnodes that hold the most. Only the largest tables are flushed: the small ones stay whole in
//! memory and in the sections, so that they never miss, not even after a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_plan::NodeId;
use freshet_protocol::runs::{Capture, RunJob, RunReader};
use freshet_protocol::step::Step;
use freshet_protocol::{VNODES, Vnode};

use crate::compaction::FULL_DISK_GARBAGE_PERCENT;
use crate::disk::Disk;
use crate::record::Reader;
use crate::section::Draft;
use crate::sorted::jobs::{Flush, LiveTables};
use crate::sorted::{RunEdit, SortedRun};
use crate::state::{Node, State};
use crate::table::TableName;

// These are in percent of the budget. The coordinator holds back producers at 90, and open epochs need room too.
/// Flushing begins when this much is held by what can't be evicted.
const FIRST_FLUSH_PERCENT: u64 = 55;
/// As the runs grow, that limit sinks to this, which leaves more for the caches.
const STEADY_FLUSH_PERCENT: u64 = 35;
/// The caches fill the memory up to this.
const CACHED_PERCENT: u64 = 78;
/// But they may always have this much.
const CACHE_PERCENT_MIN: u64 = 16;
/// The operators' own caches may take this much of that.
const OPERATOR_CACHES_PERCENT: u64 = 10;
/// Past this a checkpoint should come early, and a flush does not wait for the end of a move.
const URGENT_PERCENT: u64 = 65;
/// The smallest tables are never flushed, as long as they take no more than this together.
const SMALL_TABLES_PERCENT: u64 = 15;
/// The others may keep this much, however large the journals are. Flushing them all the time would make tiny runs.
const UNFLUSHED_PERCENT_MIN: u64 = 14;
/// One checkpoint flushes at most this much, since a copy of it is in memory meanwhile.
const FLUSH_PERCENT_MAX: u64 = 20;
/// Unless it is urgent, a flush waits until it would free this much. However few its vnodes, it visits all shards and
/// recent changes, and writes an object that every successor must fetch a part of.
const FLUSH_PERCENT_MIN: u64 = 6;
/// One node's journals count as long beyond this.
const LONG_JOURNALS_PERCENT: u64 = 10;

/// A vnode is flushed without need of memory once its newer entries hide this share of its runs, in percent. Only then can
/// a merge drop what they hide, so this is how deletes give back disk.
const SUPERSEDED_PERCENT_MAX: u64 = 50;

/// Nor does it flush more than the journals hold, or this if they hold less. So the time that it takes from the epochs
/// follows the input and not the state.
const FLUSH_BYTES_ALLOWED: u64 = 32 << 20;
/// But it may always flush this much.
const FLUSH_BYTES_MIN: u64 = 1 << 20;

/// How much memory a state holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Memory {
    /// Tables, journals, the descriptions of sorted runs, and caches.
    pub resident_bytes: u64,
    /// The part of those that another worker must have in memory to take the state over.
    pub essential_bytes: u64,
    /// The records in sorted runs, before compression.
    pub stored_bytes: u64,
    pub journal_bytes: u64,
    /// It is near its budget, and a checkpoint would free much.
    pub wants_checkpoint: bool,
}

/// A save that has begun. Until it is finished, the state may change and forget, but must not restart or adopt runs.
pub struct Saving {
    draft: Draft,
    /// As [`Capture::flushed`].
    pub flushed: Vec<Vnode>,
    /// About how much [`State::continue_save`] has to copy in all.
    pub bytes: u64,
    journal_bytes: u64,
}

/// Where the memory is that can't be evicted.
struct Survey {
    /// All of it, with what the state's owner holds besides.
    pinned_bytes: u64,
    /// The part that no flush frees: the descriptions of runs, the tables' directories of shards, and the shared vnode.
    fixed_bytes: u64,
    journal_bytes: u64,
    /// The part of the bags' logs that serves as their journal.
    logged_bytes: u64,
    stored_bytes: u64,
    /// The tables that a flush takes, and the memory of their shards.
    large_tables: BTreeSet<TableName>,
    large_bytes: u64,
    /// The tables that have records in sorted runs.
    spilled_tables: BTreeSet<TableName>,
}

impl State {
    /// From now on, checkpoints flush what would take the state and its owner past `budget` bytes of memory.
    pub fn spill_beyond(&mut self, budget: u64, reader: Arc<dyn RunReader>) {
        assert!(self.vnodes.disk.stacks.is_empty(), "spilling is set up before anything is loaded");
        self.budget = Some(budget);
        self.vnodes.disk = Disk::new(reader, self.share(CACHE_PERCENT_MIN) as usize);
    }

    /// Replaces the budget of a state that may spill.
    pub fn set_budget(&mut self, budget: u64) {
        self.budget = self.budget.and(Some(budget));
    }

    /// Cuts the budget, so that the next checkpoints flush nearly everything, or restores it. Says whether that is a change.
    pub fn spill_most(&mut self, parts: Option<u64>) -> bool {
        std::mem::replace(&mut self.budget_parts, parts) != parts
    }

    /// Whether producers are waiting for room on the disk.
    pub fn is_disk_full(&self) -> bool {
        self.vnodes.disk.reader.is_disk_full()
    }

    /// Whether a node has so many recent changes in memory that any which can wait for a checkpoint should do so.
    pub fn has_long_journals(&self, node: NodeId) -> bool {
        let tables = self.nodes.get(&node).into_iter().flat_map(Node::tables);
        tables.map(|table| (table.journal.footprint() + table.marks.bytes()) as u64).sum::<u64>()
            > self.share(LONG_JOURNALS_PERCENT).max(FLUSH_BYTES_MIN)
    }

    fn budget_bytes(&self) -> u64 {
        self.budget.map_or(u64::MAX, |budget| budget / self.budget_parts.unwrap_or(1).max(1))
    }

    fn share(&self, percent: u64) -> u64 {
        self.budget_bytes() / 100 * percent
    }

    pub(crate) fn operator_cache_bytes_max(&self) -> usize {
        self.share(OPERATOR_CACHES_PERCENT) as usize
    }

    /// As [`State::share`], for what something may keep in any case. It shrinks faster than the fixed memory grows, or
    /// these allowances together would come to fill the budget, and producers would be held back for good.
    fn allowance(&self, percent: u64, fixed_bytes: u64) -> u64 {
        self.budget_bytes().saturating_sub(fixed_bytes + fixed_bytes / 3) / 100 * percent
    }

    fn survey(&self, other_bytes: u64) -> Survey {
        let descriptions: usize = self.vnodes.disk.stacks.iter().map(|stack| stack.footprint).sum();
        let mut pinned_bytes = other_bytes + descriptions as u64;
        let (mut journal_bytes, mut logged_bytes, mut stored_bytes, mut tables) = (0, 0, 0, Vec::new());
        for table in self.nodes.values().flat_map(Node::gauges) {
            pinned_bytes += table.footprint;
            journal_bytes += table.journal_bytes;
            logged_bytes += table.logged_bytes;
            stored_bytes += table.stored_bytes;
            tables.push((table.stored_bytes, table.flushable_bytes, table.name));
        }
        let flushable_bytes: u64 = tables.iter().map(|(_, resident, _)| resident).sum();
        let fixed_bytes = pinned_bytes - other_bytes - journal_bytes - flushable_bytes;
        let spilled_tables = tables.iter().filter(|(stored, ..)| *stored > 0).map(|(.., name)| *name).collect();
        let (mut large_tables, mut large_bytes, mut small_bytes) = (BTreeSet::new(), 0, 0);
        if pinned_bytes > self.share(STEADY_FLUSH_PERCENT) {
            tables.sort_unstable_by_key(|&(stored, resident, name)| (stored + resident, name));
            for (stored, resident, name) in tables {
                small_bytes += stored + resident;
                if resident > 0 && small_bytes > self.allowance(SMALL_TABLES_PERCENT, fixed_bytes) {
                    large_tables.insert(name);
                    large_bytes += resident;
                }
            }
        }
        Survey {
            spilled_tables,
            pinned_bytes,
            fixed_bytes,
            journal_bytes,
            logged_bytes,
            stored_bytes,
            large_tables,
            large_bytes,
        }
    }

    /// How much of the large tables should be flushed.
    fn excess(&self, survey: &Survey) -> u64 {
        let limit = self.share(FIRST_FLUSH_PERCENT).saturating_sub(survey.stored_bytes / 2);
        let excess = survey.pinned_bytes.saturating_sub(limit.max(self.share(STEADY_FLUSH_PERCENT)));
        excess.min(survey.large_bytes.saturating_sub(self.allowance(UNFLUSHED_PERCENT_MIN, survey.fixed_bytes)))
    }

    /// Measures the memory, and gives the caches what is left of the budget. The owner holds `other_bytes` of that.
    pub fn balance_memory(&mut self, other_bytes: u64) -> Memory {
        let survey = self.survey(other_bytes);
        let left = self.share(CACHED_PERCENT).saturating_sub(survey.pinned_bytes);
        let of_operators: usize = self.vnodes.operator_caches.lock().values().sum();
        let room = left.max(self.allowance(CACHE_PERCENT_MIN, survey.fixed_bytes)) as usize;
        self.vnodes.disk.limit_caches(room.saturating_sub(of_operators));
        let can_be_freed = self.excess(&survey) + survey.journal_bytes;
        Memory {
            resident_bytes: survey.pinned_bytes - other_bytes + (self.vnodes.disk.cache_bytes() + of_operators) as u64,
            essential_bytes: (survey.pinned_bytes - other_bytes).saturating_sub(survey.journal_bytes),
            stored_bytes: survey.stored_bytes,
            journal_bytes: survey.journal_bytes,
            wants_checkpoint: survey.pinned_bytes > self.share(URGENT_PERCENT)
                && can_be_freed > self.share(UNFLUSHED_PERCENT_MIN),
        }
    }

    /// The vnodes to flush, in order.
    fn plan_flush(&self, survey: &Survey) -> Vec<Vnode> {
        let ration =
            self.share(FLUSH_PERCENT_MAX).min((survey.journal_bytes + survey.logged_bytes).max(FLUSH_BYTES_ALLOWED));
        // What is beyond the budget holds producers back until it has been flushed.
        let overflow = survey.pinned_bytes.saturating_sub(self.share(100)).min(FLUSH_BYTES_ALLOWED);
        let mut wanted = self.excess(survey).min(ration.max(overflow).max(FLUSH_BYTES_MIN));
        let is_small = wanted < self.share(FLUSH_PERCENT_MIN).min(FLUSH_BYTES_ALLOWED / 2);
        if wanted == 0 || is_small && survey.pinned_bytes <= self.share(URGENT_PERCENT) {
            return Vec::new();
        }
        let mut sizes = vec![0; VNODES + 1];
        for &name in &survey.large_tables {
            for (vnode, shard) in
                self.nodes[&name.node()].table(name).shards.iter().filter(|(_, shard)| !shard.is_empty())
            {
                sizes[vnode.index()] += (size_of_val(shard) + shard.weight().footprint) as u64;
            }
        }
        let is_candidate = |vnode: &Vnode| self.vnodes.owned[vnode.index()] && sizes[vnode.index()] > 0;
        let mut vnodes: Vec<Vnode> = Vnode::all().filter(is_candidate).collect();
        vnodes.sort_by_key(|vnode| std::cmp::Reverse(sizes[vnode.index()]));
        vnodes.retain(|vnode| {
            let is_needed = wanted > 0;
            wanted = wanted.saturating_sub(sizes[vnode.index()]);
            is_needed
        });
        vnodes.sort_unstable();
        vnodes
    }

    /// The vnodes whose runs are largely hidden by what is in memory, in order.
    fn superseded_vnodes(&self) -> Vec<Vnode> {
        let percent =
            if self.vnodes.disk.reader.is_disk_full() { FULL_DISK_GARBAGE_PERCENT } else { SUPERSEDED_PERCENT_MAX };
        let is_superseded = |vnode: &Vnode| {
            let Some(stack) = self.vnodes.disk.stacks.get(vnode.index()) else { return false };
            let (hidden, all) = (stack.superseded_bytes.get(), stack.runs.iter().map(|run| run.bytes).sum::<u64>());
            self.vnodes.owned[vnode.index()] && hidden > 0 && hidden * 100 >= all * percent
        };
        Vnode::all().filter(is_superseded).collect()
    }

    /// Those of the `flushed` vnodes that these tables are most of. It costs little to save what is left of them whole,
    /// and their chains then lose all that the runs have taken over. The others' chains wait until they are wasteful.
    fn mostly_flushed(&self, flushed: &[Vnode], tables: &BTreeSet<TableName>, other_bytes: u64) -> Vec<Vnode> {
        let mut sizes = vec![0; flushed.len()];
        for &name in tables.iter().take_while(|_| !flushed.is_empty()) {
            let table = self.nodes[&name.node()].table(name);
            for (size, vnode) in sizes.iter_mut().zip(flushed) {
                *size += table.shards.get(*vnode).map_or(0, |shard| shard.weight().size as u64);
            }
        }
        let other_bytes = other_bytes / self.vnodes.owned.iter().filter(|is_owned| **is_owned).count() as u64;
        let is_most = |(vnode, size): (&Vnode, u64)| (2 * size >= self.size(*vnode) + other_bytes).then_some(*vnode);
        flushed.iter().zip(sizes).filter_map(is_most).collect()
    }

    /// Begins a [`State::save`] that also flushes some vnodes if memory is short. The owner holds `other_bytes` of the budget.
    ///
    /// Nothing leaves memory before [`State::adopt`], so the checkpoint may be abandoned.
    ///
    /// During a move it flushes only if it must, and does not save those vnodes whole. So their copies at the new owners
    /// catch up by the changes alone.
    pub fn begin_save(
        &self,
        after: impl Into<Step>,
        upto: impl Into<Step>,
        whole: &[Vnode],
        other_bytes: u64,
        is_moving: bool,
    ) -> Saving {
        let (after, upto, survey) = (after.into(), upto.into(), self.survey(other_bytes));
        let can_wait = is_moving && survey.pinned_bytes <= self.share(URGENT_PERCENT);
        let (flushed, tables) = match self.plan_flush(&survey) {
            _ if can_wait => (Vec::new(), &survey.large_tables),
            largest if largest.is_empty() => (self.superseded_vnodes(), &survey.spilled_tables),
            largest => (largest, &survey.large_tables),
        };
        let restarted = if is_moving { Vec::new() } else { self.mostly_flushed(&flushed, tables, other_bytes) };
        let draft = self.describe_changes(after, upto, &[whole, &restarted].concat(), &flushed, tables.clone());
        let bytes = whole.iter().chain(&flushed).map(|vnode| self.size(*vnode)).sum();
        let tables = self.nodes.values().flat_map(Node::tables);
        let journal_bytes = tables
            .map(|table| (table.journal.bytes_between(after, upto) + table.marks.bytes_between(after, upto)) as u64)
            .sum();
        Saving { draft, flushed: restarted, bytes, journal_bytes }
    }

    /// Copies about so many more bytes, and at least one table. Returns whether the save can be finished.
    pub fn continue_save(&self, saving: &mut Saving, bytes: u64) -> bool {
        self.copy_tables(&mut saving.draft, bytes.max(1))
    }

    pub fn finish_save(&self, Saving { draft, flushed: restarted, journal_bytes, .. }: Saving) -> Capture {
        let [sections, set_aside] = draft.finish();
        let sections = sections.into_iter().map(|(vnode, section)| (vnode, section.into())).collect();
        if set_aside.is_empty() {
            return Capture { sections, flushed: restarted, journal_bytes, ..Capture::default() };
        }
        let job_bytes = set_aside.iter().map(|(_, section)| section.len() as u64).sum();
        let flush = |(vnode, section): (Vnode, Vec<u8>)| {
            let stack = self.vnodes.disk.stacks.get(vnode.index());
            Flush { vnode, section, superseded_bytes: stack.map_or(0, |stack| stack.superseded_bytes.take()) }
        };
        let (mut flushes, live): (Vec<Flush>, _) = (set_aside.into_iter().map(flush).collect(), self.live_tables());
        let job: RunJob = Box::new(move |out| {
            flushes.sort_by_key(|flush| out.position_of(flush.vnode));
            flushes.into_iter().map(|flush| flush.run(&live, out)).collect()
        });
        Capture { sections, flushed: restarted, jobs: vec![job], job_bytes, journal_bytes }
    }

    pub(crate) fn live_tables(&self) -> LiveTables {
        let bound = |name: TableName| self.nodes[&name.node()].table(name).expired_below().map(Box::from);
        let tables = Vec::from_iter(self.nodes.values().flat_map(Node::gauges));
        LiveTables(
            tables
                .iter()
                .map(|table| (table.name, table.has_expired_rows.then(|| bound(table.name)).flatten()))
                .collect(),
        )
    }

    /// Takes over the runs of a checkpoint that no restart can undo. Each is given as the section of its
    /// [`freshet_protocol::runs::RunChange`]. The journals must still reach back to the checkpoint.
    pub fn adopt<'a>(&mut self, checkpoint: impl Into<Step>, changes: impl Iterator<Item = (Vnode, &'a [u8])>) {
        let checkpoint = checkpoint.into();
        let mut flushed: BTreeMap<TableName, Vec<Vnode>> = BTreeMap::new();
        for (vnode, section) in changes {
            let edit = RunEdit::read(&mut Reader(section)).expect("a job of this state wrote it");
            let replaced = self.vnodes.disk.apply(vnode, &edit).expect("a job of this state wrote it");
            self.account(vnode, edit.run.as_deref(), &replaced);
            if let Some(run) = edit.run.filter(|_| edit.replaces.is_empty()) {
                self.vnodes.disk.invalidate_bags(vnode);
                for summary in run.tables() {
                    flushed.entry(summary.table).or_default().push(vnode);
                }
            }
        }
        for (name, vnodes) in flushed {
            if let Some(node) = self.nodes.get(&name.node()) {
                node.table(name).drop_flushed(&self.vnodes, checkpoint, &vnodes);
            }
            self.vnodes.disk.trim();
        }
    }

    /// Tells the tables what they have gained and lost in a vnode's runs. A node that has been discarded stays so.
    pub(crate) fn account(&self, vnode: Vnode, added: Option<&SortedRun>, removed: &[Arc<SortedRun>]) {
        let table = |name: TableName| self.nodes.get(&name.node()).map(|node| node.table(name));
        for summary in removed.iter().flat_map(|run| run.tables()) {
            if let Some(mut table) = table(summary.table) {
                table.lose_stored(summary.bytes);
            }
        }
        for summary in added.iter().flat_map(|run| run.tables()) {
            if let Some(mut table) = table(summary.table) {
                table.gain_stored(vnode, summary.bytes);
            }
        }
    }
}
