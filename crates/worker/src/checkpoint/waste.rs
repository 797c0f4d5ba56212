//! Finds the objects that hold more replaced runs than live ones.
//!
//! An object has the runs of many vnodes, and can be collected only when all have been merged away. A worker can't tell
//! whether the rest of an object is garbage or belongs to another worker, so it counts only what its own merges replaced.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::runs::RunChange;
use freshet_protocol::{Extent, ObjectKey};

/// Runs are moved only while the waste is more than this share of the live bytes, in percent. Most objects that are half
/// dead are wholly dead soon after, without any help.
const WASTE_PERCENT_MAX: u64 = 25;

#[derive(Default)]
pub struct Waste {
    /// The replaced bytes in each object that still holds a run of ours.
    by_object: BTreeMap<ObjectKey, u64>,
}

impl Waste {
    /// Notes a checkpoint's changes, and returns the objects whose `live` runs should be written elsewhere.
    pub fn sparse_objects(&mut self, changes: &[RunChange], live: impl Iterator<Item = Extent>) -> BTreeSet<ObjectKey> {
        for extent in changes.iter().flat_map(|change| &change.removed) {
            *self.by_object.entry(extent.object).or_default() += u64::from(extent.len);
        }
        let mut live_bytes: BTreeMap<ObjectKey, u64> = BTreeMap::new();
        for extent in live {
            *live_bytes.entry(extent.object).or_default() += u64::from(extent.len);
        }
        self.by_object.retain(|object, _| live_bytes.contains_key(object));

        let allowed = live_bytes.values().sum::<u64>() / 100 * WASTE_PERCENT_MAX;
        let mut excess = self.by_object.values().sum::<u64>().saturating_sub(allowed);
        let mut objects: Vec<_> = self.by_object.iter().map(|(key, &dead)| (*key, dead, live_bytes[key])).collect();
        objects.sort_by_key(|&(_, dead, live)| live * 1000 / (dead + live));
        let mut sparse = BTreeSet::new();
        for (object, dead, live) in objects {
            if excess == 0 || dead < live {
                break;
            }
            excess = excess.saturating_sub(dead);
            sparse.insert(object);
        }
        sparse
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::{Epoch, Kind, Vnode};

    use super::*;

    fn extents(lens: &[(u64, u32)]) -> Vec<Extent> {
        let object = |nonce| ObjectKey { kind: Kind::State, born: Epoch(1), nonce };
        lens.iter().map(|&(nonce, len)| Extent { object: object(nonce), offset: 0, len }).collect()
    }

    #[test]
    fn the_emptiest_objects_are_cleared_once_the_waste_is_large() {
        let sparse = |live: &[(u64, u32)]| {
            let removed = extents(&[(1, 900), (2, 600), (3, 300), (4, 9999)]);
            let change = RunChange { vnode: Vnode(0), section: Default::default(), added: Vec::new(), removed };
            let sparse = Waste::default().sparse_objects(&[change], extents(live).into_iter());
            sparse.into_iter().map(|object| object.nonce).collect::<Vec<_>>()
        };
        assert_eq!(sparse(&[(1, 100), (2, 400), (3, 700)]), [1, 2]);
        assert_eq!(sparse(&[(1, 100), (2, 400), (3, 700), (5, 3000)]), [1]);
        assert_eq!(sparse(&[(1, 100), (2, 400), (3, 700), (5, 9000)]), [0; 0]);
    }
}
