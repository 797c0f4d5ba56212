//! A join is linear in each side that it does not count matches of. So that side's rows can be dealt out at will, as
//! long as each share meets all of the other side, and the shares' outputs add up to the answer.

use freshet_plan::{Lanes, Placement};
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{Partitioner, key_hash};
use freshet_state::{Index, Tables};

use super::kept::Kept;
use super::shape::Shape;
use super::side::Side;
use super::{LEFT, RIGHT};

/// So many appended rows go to one lane together, to find the same part of its state in cache.
const RUN_ROWS: usize = 64;
/// There are too few keys of this length to need more than the least number of vnodes. Checkpoints depend on it.
const SHORT_KEY_BYTES: usize = 4;

/// Each is a join of its own, with its own tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Both sides are in their key's vnode.
    Home,
    /// The left side is dealt over the lanes, and the right one is in [`Vnode::SHARED`].
    LeftSpread,
    /// The reverse.
    RightSpread,
}

impl Place {
    pub const ALL: [Place; 3] = [Place::Home, Place::LeftSpread, Place::RightSpread];

    pub fn spreading(side: usize) -> Self {
        if side == LEFT { Place::LeftSpread } else { Place::RightSpread }
    }

    pub fn rows<'a>(self, shape: &Shape, side: usize, tables: Tables<'a>) -> Kept<'a> {
        let slot = 4 * self as u8 + side as u8;
        if side == LEFT && self != Place::RightSpread && shape.is_left_unordered() {
            Kept::Unordered(tables.bag(slot))
        } else if self == Place::Home && !shape.always_needs_order(side) {
            // Format 2 held these rows in an index, and a table's kind is a part of its name.
            Kept::Unordered(tables.index(slot).into())
        } else {
            Kept::Ordered(tables.index(slot))
        }
    }

    pub fn matches<'a>(self, side: usize, tables: Tables<'a>) -> Index<'a> {
        tables.index(4 * self as u8 + 2 + side as u8)
    }

    /// Whether every worker has this side's rows.
    pub fn broadcasts(self, side: usize) -> bool {
        self == Place::spreading(1 - side)
    }

    /// The sides, in the order in which their changes are applied. Those that every worker gets can't wait, so they go first.
    pub fn sides(self) -> [usize; 2] {
        if self == Place::RightSpread { [LEFT, RIGHT] } else { [RIGHT, LEFT] }
    }

    /// The vnode in which a change of this side finds the other side's rows, unless that is the one of its record.
    pub fn lanes(self, side: usize) -> Option<&'static [Vnode]> {
        self.broadcasts(1 - side).then_some(&[Vnode::SHARED])
    }
}

/// Picks the vnodes of one batch's rows.
pub struct Dealer {
    /// For keys of up to [`SHORT_KEY_BYTES`], and for longer ones.
    homes: [Partitioner; 2],
    /// Those of a join without keys. The rows of hot keys are dealt over all vnodes.
    keyless_lanes: usize,
    append_only: bool,
    dealt: usize,
    lane: u64,
}

impl Dealer {
    pub fn new(side: &Side, placement: Placement) -> Self {
        // A join on all vnodes has no seed, as in format 2.
        let placement = if usize::from(placement.vnodes_min) == VNODES { Placement::BY_HASH } else { placement };
        Self {
            homes: [Placement { vnodes_max: placement.vnodes_min, ..placement }, placement]
                .map(|it| Partitioner::new(it, side.layout.key().fields())),
            keyless_lanes: Lanes::KEYLESS_JOIN.of(placement),
            append_only: side.append_only,
            dealt: 0,
            lane: 0,
        }
    }

    #[inline(always)]
    pub fn home(&self, key: &[u8]) -> Vnode {
        self.homes[usize::from(key.len() > SHORT_KEY_BYTES)].vnode(key)
    }

    #[inline]
    pub fn lane(&mut self, key: &[u8], row: &[u8]) -> Vnode {
        let hash = || key_hash(key) ^ key_hash(row).rotate_left(32);
        if !self.append_only {
            // So that a row and its retraction cancel in the state too.
            self.lane = hash();
        } else if self.dealt.is_multiple_of(RUN_ROWS) {
            self.lane = if self.dealt == 0 { hash() } else { self.lane.wrapping_add(1) };
        }
        self.dealt += 1;
        Vnode((self.lane as usize % if key.is_empty() { self.keyless_lanes } else { VNODES }) as u16)
    }
}
