//! Boxes as sort keys, by which any ordered table finds those that meet a given one. A join's state depends on their bits.
//!
//! A box is a point in four dimensions: its least X and Y, and its negated greatest X and Y. It meets another box if
//! none of the four is above a limit that the other sets. The key is that point's place on the Z-order curve, so each
//! shape has one key whatever its size, and no grid has to suit the data.

use std::ops::Range;

use crate::Rect;

/// The bits of the last dimension. Those of the others are these, shifted left.
const LANE: u128 = u128::MAX / 15;

/// A box, rounded outwards to 32-bit floats. Its big-endian bytes sort as it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BoxKey(pub u128);

impl BoxKey {
    /// It meets nothing.
    pub const NOWHERE: BoxKey = BoxKey(u128::MAX);

    pub fn everywhere() -> BoxKey {
        Self::of(Some(Rect { low: [f64::MIN; 2], high: [f64::MAX; 2] }))
    }

    /// A point that only a box without an end meets.
    pub fn remote() -> BoxKey {
        Self::of(Some(Rect { low: [f64::MAX; 2], high: [f64::MAX; 2] }))
    }

    /// Its place in each of the four dimensions.
    #[inline]
    fn sides(self) -> Sides {
        [3, 2, 1, 0].map(|lane| gather(self.0 >> lane))
    }

    /// The box itself, unless it is empty or reaches the end of the 32-bit floats.
    pub(crate) fn finite(self) -> Option<Rect> {
        let float = |bits: u32| f32::from_bits(if bits >> 31 == 1 { bits ^ 1 << 31 } else { !bits });
        let [west, south, east, north] = self.sides();
        let sides = [west, south, !east, !north].map(float);
        let [west, south, east, north] = sides.map(f64::from);
        sides.iter().all(|side| side.abs() < f32::MAX).then_some(Rect { low: [west, south], high: [east, north] })
    }

    pub fn of(bounds: Option<Rect>) -> BoxKey {
        let Some([low, high]) = bounds.map(|bounds| bounds.rounded()) else { return Self::NOWHERE };
        let sortable = |float: f32| match (float + 0.0).to_bits() {
            bits if bits >> 31 == 0 => bits | 1 << 31,
            bits => !bits,
        };
        let sides = [sortable(low[0]), sortable(low[1]), !sortable(high[0]), !sortable(high[1])];
        BoxKey(sides.into_iter().fold(0, |key, side| key << 1 | spread(side)))
    }

    /// The greatest value in each dimension of a box that meets this one.
    #[inline]
    fn limits(self) -> u128 {
        !((self.0 & (3 * LANE)) << 2 | (self.0 >> 2) & (3 * LANE))
    }

    #[inline]
    pub fn meets(self, other: BoxKey) -> bool {
        let limits = self.limits();
        (0..4).fold(true, |meets, lane| meets & (other.0 & LANE << lane <= limits & LANE << lane))
    }

    /// The least key above `missed` that meets this box, given that `missed` does not.
    pub fn next_meeting(self, missed: BoxKey) -> Option<BoxKey> {
        let (limits, mut raisable, mut too_high) = (self.limits(), 0, 0);
        for lane in (0..4).map(|lane| LANE << lane) {
            let (own, limit) = (missed.0 & lane, limits & lane);
            // The first bit in which they differ, and all later ones.
            let differing = u128::MAX.unbounded_shr((own ^ limit).leading_zeros());
            if own > limit { too_high |= differing } else { raisable |= differing & lane & !own }
        }
        // Setting a bit clears all later ones, which makes every dimension as low as it can be.
        let bit = 1_u128.checked_shl((raisable & !too_high).trailing_zeros())?;
        Some(BoxKey((missed.0 | bit) & !(bit - 1)))
    }
}

type Sides = [u32; 4];

/// Moves bit `n` to bit `4n`.
fn spread(bits: u32) -> u128 {
    let half = |bits: u64| {
        let bits = (bits | bits << 24) & 0x0000_00ff_0000_00ff;
        let bits = (bits | bits << 12) & 0x000f_000f_000f_000f;
        let bits = (bits | bits << 6) & 0x0303_0303_0303_0303;
        u128::from((bits | bits << 3) & 0x1111_1111_1111_1111)
    };
    half(u64::from(bits >> 16)) << 64 | half(u64::from(bits & 0xffff))
}

/// Moves bit `4n` to bit `n`, and drops the others.
#[inline]
fn gather(bits: u128) -> u32 {
    let half = |bits: u64| {
        let bits = bits & 0x1111_1111_1111_1111;
        let bits = (bits | bits >> 3) & 0x0303_0303_0303_0303;
        let bits = (bits | bits >> 6) & 0x000f_000f_000f_000f;
        let bits = (bits | bits >> 12) & 0x0000_00ff_0000_00ff;
        u32::from((bits | bits >> 24) as u16)
    };
    half((bits >> 64) as u64) << 16 | half(bits as u64)
}

/// An R-tree over keys that are in order already, so one pass builds it.
pub struct BoxTree {
    /// The keys, and then each level's boxes around the nodes of the level before.
    levels: Vec<Vec<Node>>,
}

const FANOUT: usize = 8;

/// Some boxes, side by side in each dimension, so that a few instructions test them all. Unused places meet nothing.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Node([[u32; FANOUT]; 4]);

impl Node {
    fn all(boxes: impl IntoIterator<Item = Sides>) -> Vec<Node> {
        let mut nodes = Vec::new();
        for (at, sides) in boxes.into_iter().enumerate() {
            nodes.resize(at / FANOUT + 1, Node([[u32::MAX; FANOUT]; 4]));
            nodes[at / FANOUT].0.iter_mut().zip(sides).for_each(|(lane, side)| lane[at % FANOUT] = side);
        }
        nodes
    }

    fn around(&self) -> Sides {
        self.0.map(|lane| lane.into_iter().fold(u32::MAX, u32::min))
    }

    /// A bit for each box that is within the limits.
    #[inline]
    fn within(&self, limits: Sides) -> u32 {
        let is_within = |at: usize| (0..4).fold(true, |all, lane| all & (self.0[lane][at] <= limits[lane]));
        (0..FANOUT).fold(0, |bits, at| bits | u32::from(is_within(at)) << at)
    }
}

impl BoxTree {
    pub fn new(keys: impl IntoIterator<Item = BoxKey>) -> Self {
        let parents = |level: &Vec<Node>| (level.len() > 1).then(|| Node::all(level.iter().map(Node::around)));
        Self { levels: std::iter::successors(Some(Node::all(keys.into_iter().map(BoxKey::sides))), parents).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.levels.iter().map(|level| size_of_val(&level[..])).sum()
    }

    /// Appends the positions of the keys that meet a box, in order.
    pub fn find(&self, wanted: BoxKey, found: &mut Vec<usize>) {
        self.find_among(wanted, &(0..usize::MAX), found);
    }

    /// As [`BoxTree::find`], among some positions. The keys need be in order only within those.
    pub fn find_among(&self, wanted: BoxKey, among: &Range<usize>, found: &mut Vec<usize>) {
        if !self.levels[0].is_empty() && !among.is_empty() {
            self.find_below(self.levels.len() - 1, 0, (BoxKey(wanted.limits()).sides(), among), found);
        }
    }

    fn find_below(&self, level: usize, node: usize, (limits, among): (Sides, &Range<usize>), found: &mut Vec<usize>) {
        let shift = level as u32 * FANOUT.ilog2();
        let places = among.start >> shift..=(among.end - 1) >> shift;
        let mut within = self.levels[level][node].within(limits);
        while within != 0 {
            let at = node * FANOUT + within.trailing_zeros() as usize;
            match level {
                _ if !places.contains(&at) => {}
                0 => found.push(at),
                _ => self.find_below(level - 1, at, (limits, among), found),
            }
            within &= within - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn both_searches_find_exactly_the_boxes_that_meet() {
        let mut draws = StdRng::seed_from_u64(1);
        let mut rect = || {
            let low = [(); 2].map(|()| f64::from(draws.random_range(-64..64)) / 4.0);
            let scale = draws.random_range(0..8);
            Rect { low, high: low.map(|low| low + f64::from(draws.random_range(0..1 << scale)) / 4.0) }
        };
        let mut stored = Vec::from_iter((0..2000).map(|_| Some(rect())).chain([None]).map(|it| (BoxKey::of(it), it)));
        stored.sort_by_key(|(key, _)| *key);
        let tree = BoxTree::new(stored.iter().map(|(key, _)| *key));
        for wanted in (0..300).map(|_| rect()) {
            let meets = |at: &usize| stored[*at].1.is_some_and(|it| it.gap(&wanted) <= 0.0);
            let (key, expected) = (BoxKey::of(Some(wanted)), Vec::from_iter((0..stored.len()).filter(meets)));
            let (mut in_tree, mut by_skipping, mut at) = (Vec::new(), Vec::new(), 0);
            tree.find(key, &mut in_tree);
            while let Some(&(next, _)) = stored.get(at) {
                by_skipping.extend(key.meets(next).then_some(at));
                at = match key.next_meeting(next) {
                    _ if key.meets(next) => at + 1,
                    Some(least) => stored.partition_point(|(key, _)| *key < least),
                    None => break,
                };
            }
            assert_eq!((&in_tree, &by_skipping), (&expected, &expected), "{wanted:?}");
            let mut among = Vec::new();
            tree.find_among(key, &(70..1025), &mut among);
            assert_eq!(among, Vec::from_iter(expected.into_iter().filter(|at| (70..1025).contains(at))));
            assert!(BoxKey::everywhere().meets(key) && !BoxKey::NOWHERE.meets(key));
        }
        assert!(!BoxKey::everywhere().meets(BoxKey::NOWHERE));
    }
}
