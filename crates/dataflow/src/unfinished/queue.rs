//! The records that wait for a later step, in pages under their vnodes.
//!
//! The pages are in a map of the epoch's node. A [`Queue`] lists one vertex's pages, and is only a cache of that map's keys.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use freshet_operators::{Record, Records};
use freshet_plan::NodeId;
use freshet_protocol::step::{Fuel, Step};
use freshet_protocol::{Epoch, Vnode};
use freshet_state::{Key, State, Tables};
use serde::{Deserialize, Serialize};

use crate::ledger::{decode, encode};

const PAGES_SLOT: u8 = 0;
/// A page ends with the record that takes it past this, or past the step's fuel.
const PAGE_BYTES: u64 = 64 << 10;

/// Pages are taken in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Page {
    vnode: Vnode,
    /// `None` for what the vertex has deferred, and otherwise [`freshet_operators::Operator::turn`].
    turn: Option<u8>,
    /// The step that wrote it, and its place among that step's pages. So all copies of the shared vnode have the same keys.
    number: [u32; 3],
}

/// What one vertex has yet to work on, in the vnodes of one lane.
#[derive(Default)]
pub struct Queue {
    pages: BTreeSet<Page>,
    /// The pages of this step, until they are stored.
    unstored: HashMap<(Vnode, Option<u8>), Vec<Vec<u8>>>,
}

impl Queue {
    /// Those that a checkpoint within the epoch has left here.
    pub fn load_all(state: &mut State, epoch: Epoch) -> BTreeMap<NodeId, Queue> {
        let (vnodes, mut queues) =
            (super::open(state, epoch).map(PAGES_SLOT).vnodes(), BTreeMap::<NodeId, Queue>::new());
        for vnode in vnodes {
            super::open(state, epoch).map(PAGES_SLOT).for_each(vnode, |key, _| {
                let (node, page) = decode(key);
                queues.entry(node).or_default().pages.insert(page);
            });
        }
        queues
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.unstored.is_empty()
    }

    pub fn push(&mut self, record: Record, turn: Option<u8>, fuel: Fuel) {
        let pages = self.unstored.entry((record.vnode, turn)).or_default();
        let is_full = |page: &Vec<u8>| page.len() as u64 >= PAGE_BYTES.min(fuel.bytes) && record.vnode != Vnode::SHARED;
        if pages.last().is_none_or(is_full) {
            pages.push(Vec::new());
        }
        record.encode(pages.last_mut().expect("there is a page with room"));
    }

    /// Stores what was pushed. In one step, that may be done once for the records that came, and once for the deferred ones.
    pub fn store(&mut self, node: NodeId, step: Step, tables: Tables) {
        let (mut map, mut unstored) = (tables.map(PAGES_SLOT), Vec::from_iter(std::mem::take(&mut self.unstored)));
        unstored.sort_unstable_by_key(|(place, _)| *place);
        for ((vnode, turn), pages) in unstored {
            for (records, position) in pages.into_iter().zip(0..) {
                let page = Page { vnode, turn, number: [step.read, step.round, position] };
                assert!(self.pages.insert(page), "step {step} has stored a page of {node:?} twice");
                map.put(Key::new(vnode, &encode(&(node, page))), &records);
            }
        }
    }

    /// Removes all records of the shared vnode, and those of other vnodes while `fuel` lasts. It returns them end to end.
    ///
    /// A vnode with deferred records gives only those. Each vnode gives no more than `vnode_fuel` of the turn's kind.
    pub fn take(
        &mut self,
        node: NodeId,
        tables: Tables,
        fuel: &mut Fuel,
        vnode_fuel: impl Fn(Option<u8>) -> Fuel,
    ) -> Vec<u8> {
        let (mut map, mut taken) = (tables.map(PAGES_SLOT), Vec::new());
        loop {
            let shared = self.pages.range(Page { vnode: Vnode::SHARED, turn: None, number: [0; 3] }..).next();
            let Some(&first) = shared.or(self.pages.first().filter(|_| !fuel.is_empty())) else { return taken };
            let mut left = if first.vnode == Vnode::SHARED { Fuel::UNLIMITED } else { vnode_fuel(first.turn) };
            let is_alike = |page: &&Page| (page.vnode, page.turn.is_some()) == (first.vnode, first.turn.is_some());
            while let Some(&page) = self.pages.range(first..).next().filter(is_alike).filter(|_| !left.is_empty()) {
                self.pages.remove(&page);
                let name = encode(&(node, page));
                let (key, mut rows) = (Key::new(page.vnode, &name), 0);
                map.prefetch(&[key]);
                let records = map.get(key).expect("a listed page is stored");
                Records::new(records).visit(|_| rows += 1).expect("a page holds records");
                fuel.burn(rows, records.len() as u64);
                left.burn(rows, records.len() as u64);
                taken.extend_from_slice(records);
                map.remove(key);
            }
        }
    }
}
