//! Forgets the keys that neither side will change again, such as those of a window that has closed.

use freshet_protocol::Vnode;
use freshet_state::Tables;

use super::{Join, LEFT, RIGHT};
use crate::{Forget, Horizon, Slots, Watermarks, watermark_of};

impl Forget for Join {
    /// As [`super::Place::rows`] and [`super::Place::matches`].
    fn slots(&self) -> Slots {
        let unordered_indexes: &[u8] = match [LEFT, RIGHT].map(|side| self.shape.always_needs_order(side)) {
            [false, false] => &[0, 1],
            [false, true] => &[0],
            [true, false] => &[1],
            [true, true] => &[],
        };
        Slots { unordered_indexes, indexes: &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11], bags: &[0, 4], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        let keys = self.keys.iter();
        keys.map(|key| watermark_of(&key.left, LEFT, watermarks).min(watermark_of(&key.right, RIGHT, watermarks)))
            .collect()
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, self.shape.sides[LEFT].layout.key(), horizon);
    }
}
