//! Remembers which joins have been narrowed, and how. See [`freshet_sharing::narrowing`].
//!
//! A narrowed join has missed rows, so it stays narrowed even when the stopped view has been dropped. And a view that was
//! planned before the stop was known may count on those rows, so it must not be given the join.

use std::collections::BTreeMap;

use freshet_plan::NodeId;
use freshet_protocol::{Epoch, Vnode};
use freshet_sharing::narrowing::Narrowing;
use freshet_state::{Key, State};

/// Names this state, of which every lane has an equal copy in [`Vnode::SHARED`].
pub const NODE: NodeId = NodeId(u32::MAX - 8);

pub type Narrowings = BTreeMap<NodeId, Narrowing>;

/// Those of the epochs before this one.
pub fn read(state: &mut State, epoch: Epoch) -> Narrowings {
    let map = state.tables(NODE, epoch).map(0);
    let stored = map.get(Key::new(Vnode::SHARED, &[]));
    stored.map_or_else(Narrowings::new, |bytes| postcard::from_bytes(bytes).expect("`write` stored them"))
}

/// Those from this epoch on.
pub fn write(state: &mut State, epoch: Epoch, narrowings: &Narrowings) {
    let bytes = postcard::to_stdvec(narrowings).expect("they are plain data");
    state.tables(NODE, epoch).map(0).put(Key::new(Vnode::SHARED, &[]), &bytes);
}
