//! Copies nodes out of the sections of another checkpoint, under new names.

use std::sync::Arc;

use bytes::Bytes;
use freshet_plan::NodeId;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;

use crate::disk::Disk;
use crate::record::Malformed;
use crate::table::Kind;
use crate::{Key, State};

impl State {
    /// A state of its own with just this vnode, as the sections of any checkpoint describe it. It is only for reading.
    pub fn load_aside(&self, vnode: Vnode, sections: &[Bytes]) -> Result<State, Malformed> {
        let mut aside = State::default();
        aside.vnodes.disk = Disk::new(Arc::clone(&self.vnodes.disk.reader), 0);
        aside.load(vnode, true, sections)?;
        Ok(aside)
    }

    /// Adds what the node `from` of another state has in a vnode to the node `to`, as a change of this step.
    pub fn copy_node(&mut self, other: &mut State, vnode: Vnode, from: NodeId, to: NodeId, step: Step) {
        let Some(node) = other.nodes.get(&from) else { return };
        let names: Vec<_> = node.tables().map(|table| table.name).collect();
        let (from, to) = (other.tables(from, step), self.tables(to, step));
        for name in names {
            let slot = name.slot();
            match name.kind() {
                Kind::Map => {
                    let mut map = to.map(slot);
                    from.map(slot).for_each(vnode, |key, value| map.put(Key::new(vnode, key), value));
                }
                Kind::Index => {
                    let mut index = to.index(slot);
                    from.index(slot).for_each_term(vnode, u64::MAX, |key, row, count| index.append(key, row, count));
                }
                Kind::Bag => {
                    let mut bag = to.bag(slot);
                    from.bag(slot).for_each_term(vnode, u64::MAX, |key, row, count| bag.add(key, row, count));
                }
            }
        }
    }
}
