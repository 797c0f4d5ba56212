//! What an unfinished epoch has done to each table and view, copied from their journals after each step.
//!
//! Journals must stay in memory, and are lost with a worker. With this copy they can be forgotten within an epoch, and the
//! last whole epoch can still be read. At the epoch's end it is netted, and becomes the changes that subscribers get.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_plan::NodeId;
use freshet_protocol::step::Step;
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::Changes;
use freshet_state::{Key, Map, State};

use crate::bag::count_of;
use crate::circuit::{Circuit, Role, Vertex};
use crate::history::History;
use crate::lane::Lane;
use crate::ledger::{decode, encode};

/// Its keys are a node and a step. Its values are [`Changes`] of rows, or of entries if the relation is filed by key.
const CHANGES_SLOT: u8 = 1;

/// How many bytes of one epoch's copies each relation has in each owned vnode. With it, a read of a small view need not go
/// through the changes of a large one. It is a cache, which the first read fills, and which lasts while the vnodes stay.
#[derive(Default)]
pub struct CopySizes {
    epoch: Option<Epoch>,
    bytes: BTreeMap<(NodeId, Vnode), usize>,
}

impl CopySizes {
    fn read(copies: &Map, epoch: Epoch) -> CopySizes {
        let mut bytes = BTreeMap::new();
        for vnode in copies.vnodes() {
            copies.for_each(vnode, |key, changes| *bytes.entry((decode(key), vnode)).or_default() += changes.len());
        }
        CopySizes { epoch: Some(epoch), bytes }
    }
}

/// Copies what a step has done to a table or a view.
pub fn copy_step(state: &mut State, sizes: &mut CopySizes, relation: &Vertex, step: Step) {
    let (tables, mut by_vnode) = (state.tables(relation.node, step), BTreeMap::<Vnode, Changes>::new());
    let is_table = matches!(*relation.role.borrow(), Role::Stateful(_));
    tables.map(0).changes_in(step, |vnode, key, old, new| {
        let changes = by_vnode.entry(vnode).or_default();
        if is_table {
            changes.extend(old.map(|row| (row, -1)).into_iter().chain(new.map(|row| (row, 1))));
        } else {
            changes.push(key, new.map_or(0, count_of).wrapping_sub(old.map_or(0, count_of)));
        }
    });
    tables.index(0).changes_in(step, |vnode, _, entry, count| by_vnode.entry(vnode).or_default().push(entry, count));
    let (mut copies, key) = (open(state, step.epoch), encode(&(relation.node, step)));
    for (vnode, changes) in by_vnode {
        copies.put(Key::new(vnode, &key), changes.as_bytes());
        if sizes.epoch == Some(step.epoch) {
            *sizes.bytes.entry((relation.node, vnode)).or_default() += changes.as_bytes().len();
        }
    }
}

fn open(state: &mut State, epoch: Epoch) -> Map<'_> {
    super::open(state, epoch).map(CHANGES_SLOT)
}

/// Gives the history the net changes of an epoch whose steps have all been copied.
pub fn publish(state: &mut State, circuit: &Circuit, epoch: Epoch, history: &mut History) {
    let (vnodes, mut recorder) = (open(state, epoch).vnodes(), history.record_in_pieces(epoch));
    for vnode in vnodes {
        let mut by_view = BTreeMap::<_, Changes>::new();
        // Opening the map anew lets go of what the last vnode has read from disk.
        open(state, epoch).for_each(vnode, |key, changes| {
            let relation = &circuit.vertices[circuit.find(decode(key)).expect("the circuit has changed it")];
            if let Some(view) = relation.history.filter(|view| recorder.wants(*view)) {
                let (all, changes) = (by_view.entry(view).or_default(), Changes::read(changes));
                match &*relation.role.borrow() {
                    Role::Bag(bag) if epoch <= bag.silent_until => {}
                    Role::Bag(bag) => all.extend(changes.map(|(entry, count)| (bag.row_of(entry), count))),
                    _ => all.extend(changes),
                }
            }
        });
        for (view, changes) in by_view {
            recorder.add(view, vnode, &changes.consolidate());
        }
    }
    recorder.finish();
}

/// The changes that lie between a whole epoch and the step that the journals begin after.
pub struct Unjournaled<'a> {
    copies: Map<'a>,
    sizes: &'a CopySizes,
    relation: NodeId,
    upto: Step,
}

impl<'a> Unjournaled<'a> {
    /// `None` if the journals reach back to the epoch.
    pub fn after(lane: &'a mut Lane, relation: NodeId, epoch: Epoch) -> Option<Self> {
        let upto = Some(lane.state.oldest()).filter(|oldest| !oldest.is_end() && oldest.whole_epoch() == epoch)?;
        let copies = open(&mut lane.state, upto.epoch);
        if lane.copy_sizes.epoch != Some(upto.epoch) {
            lane.copy_sizes = CopySizes::read(&copies, upto.epoch);
        }
        Some(Self { copies, sizes: &lane.copy_sizes, relation, upto })
    }

    /// Those of these vnodes that may have any, each with at least their size.
    pub fn sizes(&self, vnodes: Range<Vnode>) -> impl Iterator<Item = (Vnode, usize)> {
        let sizes =
            self.sizes.bytes.range((self.relation, vnodes.start)..(self.relation, vnodes.end.max(vnodes.start)));
        sizes.map(|((_, vnode), bytes)| (*vnode, *bytes))
    }

    /// Adds what takes back those of some vnodes.
    pub fn take_back(&self, vnodes: Range<Vnode>, rows: &mut Changes) {
        for (vnode, _) in self.sizes(vnodes) {
            self.copies.for_each(vnode, |key, changes| {
                let (relation, step): (NodeId, Step) = decode(key);
                if relation == self.relation && step <= self.upto {
                    rows.extend(Changes::read(changes).map(|(row, count)| (row, count.wrapping_neg())));
                }
            });
        }
    }
}
