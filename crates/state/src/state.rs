//! Every table of one lane of a worker.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Deref;

use freshet_plan::NodeId;
use freshet_protocol::step::Step;
use freshet_protocol::{VNODES, Vnode};
use smallvec::SmallVec;

use crate::gauge::Gauge;
use crate::loan::Borrowers;
use crate::shared::{OpenTable, OwnedTable, SharedTable};
use crate::table::{Kind, Table, TableName, VnodeSet, Vnodes};
use crate::{Bag, Index, Map};

/// How many tables of each kind a node may have.
pub const SLOTS: u8 = 12;
const _: () =
    assert!(Kind::ALL.len() * (SLOTS as usize) < u64::BITS as usize, "`Node::opened` has a bit for each table");

/// A new one is empty and owns every vnode.
#[derive(Default)]
pub struct State {
    pub(crate) nodes: BTreeMap<NodeId, Node>,
    pub(crate) vnodes: Vnodes,
    pub(crate) borrowers: Borrowers,
    /// The memory beyond which it spills, if it may.
    pub(crate) budget: Option<u64>,
    /// It keeps to one part in so many of that for now.
    pub(crate) budget_parts: Option<u64>,
    /// The vnode at which the search for garbage in sorted runs goes on.
    pub(crate) next_inspected: usize,
    /// As [`State::enter`].
    running: Step,
    oldest: Step,
}

#[derive(Default)]
pub(crate) struct Node {
    /// By kind, then by slot.
    tables: [[OnceCell<OwnedTable>; SLOTS as usize]; Kind::ALL.len()],
    /// A bit for each of those that was ever opened. Every survey of the memory visits all nodes, and most have one table.
    opened: Cell<u64>,
    /// One for each of those, or else none if any may have changed since they were measured.
    gauges: RefCell<SmallVec<[Gauge; 1]>>,
    /// The first step without it. Its tables stay for as long as an earlier one can be returned to.
    pub dropped: Option<Step>,
    /// Its tables are in a [`crate::Loan`].
    pub is_lent: bool,
}

impl Node {
    pub fn lend(&mut self) -> Node {
        assert!(!self.is_lent, "the node is lent already");
        std::mem::replace(self, Node { dropped: self.dropped, is_lent: true, ..Node::default() })
    }

    pub fn take_back(&mut self, node: Node) {
        *self = Node { dropped: self.dropped, ..node };
    }

    pub fn table(&self, name: TableName) -> OpenTable<'_> {
        self.owned_table(name).open()
    }

    fn owned_table(&self, name: TableName) -> &OwnedTable {
        assert!(!self.is_lent, "{name:?} is lent to another thread");
        self.gauges.borrow_mut().clear();
        let cell = &self.tables[name.kind() as usize][usize::from(name.slot())];
        cell.get_or_init(|| {
            self.opened.update(|bits| bits | 1 << (name.kind() as u8 * SLOTS + name.slot()));
            OwnedTable::new(name)
        })
    }

    fn opened_tables(&self) -> impl Iterator<Item = &OwnedTable> {
        let mut bits = self.opened.get();
        std::iter::from_fn(move || {
            let table = self.tables.as_flattened().get(bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            table.get()
        })
    }

    /// Those that were ever opened, in the order of their names.
    pub fn tables(&self) -> impl Iterator<Item = OpenTable<'_>> {
        assert!(!self.is_lent, "the node is lent to another thread");
        self.gauges.borrow_mut().clear();
        self.opened_tables().map(OwnedTable::open)
    }

    /// The sizes of its tables, in the order of their names. None may be open.
    pub fn gauges(&self) -> impl Iterator<Item = Gauge> {
        if self.gauges.borrow().is_empty() {
            self.gauges.borrow_mut().extend(self.tables_to_read().map(|table| Gauge::of(&table)));
        }
        let gauges = self.gauges.borrow();
        (0..gauges.len()).map(move |position| gauges[position])
    }

    /// As [`Node::tables`], but other threads can read a shared table meanwhile.
    pub fn tables_to_read(&self) -> impl Iterator<Item = impl Deref<Target = Table>> {
        assert!(!self.is_lent, "the node is lent to another thread");
        self.opened_tables().map(OwnedTable::read)
    }
}

/// One node's tables. What is changed through them is journaled under one step.
///
/// Any number may be open at once, but each only once. Each kind of table has slots of its own.
#[derive(Clone, Copy)]
pub struct Tables<'a> {
    pub(crate) id: NodeId,
    pub(crate) node: &'a Node,
    pub(crate) vnodes: &'a Vnodes,
    pub(crate) step: Step,
    pub(crate) oldest: Step,
    pub(crate) cache_bytes_max: usize,
}

impl<'a> Tables<'a> {
    fn open(&self, kind: Kind, slot: u8) -> OpenTable<'a> {
        self.node.table(TableName::new(self.id, kind, slot))
    }

    pub fn map(&self, slot: u8) -> Map<'a> {
        Map { table: self.open(Kind::Map, slot), vnodes: self.vnodes, step: self.step }
    }

    pub fn index(&self, slot: u8) -> Index<'a> {
        Index { table: self.open(Kind::Index, slot), vnodes: self.vnodes, step: self.step }
    }

    pub fn bag(&self, slot: u8) -> Bag<'a> {
        Bag(Index { table: self.open(Kind::Bag, slot), vnodes: self.vnodes, step: self.step })
    }

    /// A handle by which other threads can read a map.
    pub fn share_map(&self, slot: u8) -> SharedTable {
        self.node.owned_table(TableName::new(self.id, Kind::Map, slot)).share()
    }

    /// A handle by which other threads can read an index.
    pub fn share_index(&self, slot: u8) -> SharedTable {
        self.node.owned_table(TableName::new(self.id, Kind::Index, slot)).share()
    }

    /// Whether any of them has a part in sorted runs. None may be open.
    pub fn have_spilled(&self) -> bool {
        !self.vnodes.disk.stacks.is_empty() && self.node.tables().any(|table| table.has_spilled())
    }

    /// The step that they are open for.
    pub fn step(&self) -> Step {
        self.step
    }

    /// The earliest step that a restart may go back to.
    pub fn oldest(&self) -> Step {
        self.oldest
    }

    /// How much memory the node may hold in a cache of its own: what the others leave, or else an equal part.
    pub fn cache_room(&self) -> usize {
        let caches = self.vnodes.operator_caches.lock();
        let others: usize = caches.iter().filter(|(node, _)| **node != self.id).map(|(_, bytes)| bytes).sum();
        self.cache_bytes_max.saturating_sub(others).max(self.cache_bytes_max / caches.len().max(1))
    }

    /// Counts the node's cache against the budget, until the operators are next made anew.
    pub fn hold_cache(&self, bytes: usize) {
        self.vnodes.operator_caches.lock().insert(self.id, bytes);
    }

    /// Whether the vnode is owned here. [`Vnode::SHARED`] always is.
    pub fn owns(&self, vnode: Vnode) -> bool {
        self.vnodes.owned[vnode.index()]
    }
}

impl State {
    /// From now on, what is changed in this step's epoch is changed in this step.
    pub fn enter(&mut self, step: Step) {
        self.running = step;
    }

    fn resolve(&self, step: Step) -> Step {
        if step.epoch == self.running.epoch { step.min(self.running) } else { step }
    }

    /// The journals have all that was changed after this.
    pub fn oldest(&self) -> Step {
        self.oldest
    }

    /// Has one node exist only before a step.
    pub fn drop_node_at(&mut self, node: NodeId, step: Step) {
        self.nodes.entry(node).or_default().dropped = Some(step);
    }

    /// A table must see its steps in order if it is changed in them. For reading alone the step is irrelevant.
    pub fn tables(&mut self, node: NodeId, step: impl Into<Step>) -> Tables<'_> {
        self.vnodes.disk.trim();
        let step = self.resolve(step.into());
        let cache_bytes_max = self.operator_cache_bytes_max();
        Tables {
            id: node,
            node: self.nodes.entry(node).or_default(),
            vnodes: &self.vnodes,
            step,
            oldest: self.oldest,
            cache_bytes_max,
        }
    }

    /// Steps back to `checkpoint` and empties all vnodes but those in `keep`, be it [`Vnode::SHARED`]. Those that are
    /// kept but not `owned` are preloaded: they can be loaded, but no scan or save sees them.
    pub fn restart(&mut self, checkpoint: impl Into<Step>, keep: &[Vnode], owned: impl Fn(Vnode) -> bool) {
        let (checkpoint, kept) = (checkpoint.into(), flags(keep));
        (self.running, self.oldest) = (Step::default(), checkpoint);
        let gone = VnodeSet::of(Vnode::all().chain([Vnode::SHARED]).filter(|vnode| !kept[vnode.index()]));
        Vnode::all().for_each(|vnode| self.vnodes.owned[vnode.index()] = owned(vnode));
        self.borrowers.follow(&self.vnodes.owned);
        for node in self.nodes.values_mut() {
            // Even an older mark may be wrong by now: the node may have been born since, in epochs not run here.
            node.dropped = None;
            for mut table in node.tables() {
                table.undo(&self.vnodes, checkpoint);
                table.clear(&self.vnodes, &gone);
            }
        }
        for vnode in Vnode::all().filter(|vnode| !kept[vnode.index()]) {
            self.forget_runs(vnode);
        }
    }

    pub(crate) fn forget_runs(&mut self, vnode: Vnode) {
        let runs = self.vnodes.disk.clear(vnode);
        self.account(vnode, None, &runs);
    }

    /// From `step` on, only the `live` nodes exist. The others' memory is freed once that can't be undone.
    ///
    /// Older sections may bring a dropped node back, so this is due in a generation's first epoch too.
    pub fn retain_nodes(&mut self, step: impl Into<Step>, live: impl Fn(NodeId) -> bool) {
        let step = self.resolve(step.into());
        self.vnodes.operator_caches.lock().clear();
        for (id, node) in &mut self.nodes {
            // A node that was undone to before its first epoch is not live for a while, and then is again.
            node.dropped = if live(*id) { None } else { node.dropped.or(Some(step)) };
        }
    }

    fn discard_node(&mut self, node: NodeId) {
        if let Some(node) = self.nodes.remove(&node) {
            let all = VnodeSet::of(Vnode::all().chain([Vnode::SHARED]));
            node.tables().for_each(|mut table| table.clear(&self.vnodes, &all));
        }
    }

    /// No restart, save or scan will refer to an epoch before this one.
    pub fn forget(&mut self, before: impl Into<Step>) {
        let before = before.into();
        self.oldest = self.oldest.max(before);
        let gone = self.nodes.iter().filter(|(_, node)| node.dropped.is_some_and(|dropped| dropped <= before));
        let gone: Vec<_> = gone.map(|(id, _)| *id).collect();
        gone.into_iter().for_each(|node| self.discard_node(node));
        self.nodes.values().flat_map(Node::tables).for_each(|mut table| table.forget(&self.vnodes, before));
    }

    /// About how many bytes it takes to save the whole vnode. Of its sorted runs, that has only the descriptions.
    pub fn size(&self, vnode: Vnode) -> u64 {
        let descriptions = self.vnodes.disk.stacks.get(vnode.index()).map_or(0, |stack| stack.footprint);
        (self.borrowers.size(&self.vnodes.sizes, vnode) + descriptions) as u64
    }

    /// The memory of the nodes that have been dropped, and not yet forgotten.
    pub fn dropped_bytes(&self) -> u64 {
        let tables = self.nodes.values().filter(|node| node.dropped.is_some()).flat_map(Node::gauges);
        tables.map(|table| table.footprint).sum()
    }

    /// The size of a vnode's sorted runs, before compression.
    pub fn stored_bytes(&self, vnode: Vnode) -> u64 {
        self.vnodes.disk.runs(vnode).iter().map(|run| run.bytes).sum()
    }

    /// The bytes that each node holds, in memory and in sorted runs, journals included.
    pub fn footprints(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let bytes = |node: &Node| node.gauges().map(|table| table.footprint + table.stored_bytes).sum();
        self.nodes.iter().map(move |(id, node)| (*id, bytes(node)))
    }

    /// How many blocks of sorted runs were read for each node since the last call. Those with none are left out.
    pub fn take_misses(&mut self) -> impl Iterator<Item = (NodeId, u64)> {
        let nodes = self.nodes.iter().filter(|(_, node)| node.gauges().any(|table| table.has_misses));
        nodes.map(|(id, node)| (*id, node.tables().map(|mut table| std::mem::take(table.misses.get_mut())).sum()))
    }

    /// How often, in all, a key that no prefetch had announced had to wait for a read.
    pub fn unannounced_reads(&self) -> u64 {
        self.vnodes.disk.unannounced_reads.get()
    }
}

/// For each vnode, whether it is one of these.
pub(crate) fn flags(vnodes: &[Vnode]) -> Vec<bool> {
    let mut flags = vec![false; VNODES + 1];
    vnodes.iter().for_each(|vnode| flags[vnode.index()] = true);
    flags
}
