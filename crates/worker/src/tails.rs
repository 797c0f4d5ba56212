//! The [relayed](freshet_protocol::relay) changes that a worker has, of its own vnodes and of those that it would inherit.
//!
//! A generation may compute an epoch again, and leave other state than the last one did. So whatever lies after a generation's
//! start is dropped as it begins, and only that generation's deltas are taken. All that is here is then of one history.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet};

use foldhash::fast::FixedState;
use freshet_protocol::relay::{Delta, Link};
use freshet_protocol::step::Step;
use freshet_protocol::{Extent, Vnode};

/// One vnode's part of a [`Delta`].
struct Hop {
    upto: Step,
    link: Option<Link>,
}

#[derive(Default)]
pub struct Tails {
    /// Each vnode's hops, by the steps that they come after.
    hops: BTreeMap<Vnode, BTreeMap<Step, Hop>>,
    sizes: Sizes,
}

/// Of the links that the hops have.
#[derive(Default)]
struct Sizes {
    counted: HashSet<Extent, FixedState>,
    packed: u64,
    unpacked: u64,
}

impl Sizes {
    fn count(&mut self, hop: &Hop) {
        if let Some(link) = &hop.link {
            self.packed += if self.counted.insert(link.name) { link.bytes.len() as u64 } else { 0 };
            self.unpacked += u64::from(link.section_bytes);
        }
    }
}

impl Tails {
    pub fn add(&mut self, Delta { after, upto, vnodes, link }: &Delta) {
        for vnode in vnodes.iter().filter(|_| after < upto) {
            if let Entry::Vacant(entry) = self.hops.entry(*vnode).or_default().entry(*after) {
                self.sizes.count(entry.insert(Hop { upto: *upto, link: link.clone() }));
            }
        }
    }

    /// Visits the hops that lead from `after` to exactly `upto`, and says whether they do.
    fn follow(&self, vnode: Vnode, mut after: Step, upto: Step, mut visit: impl FnMut(Step, &Hop)) -> bool {
        let hops = self.hops.get(&vnode);
        while let Some(hop) = hops.and_then(|hops| hops.get(&after)).filter(|hop| hop.upto <= upto) {
            visit(after, hop);
            after = hop.upto;
        }
        after == upto
    }

    /// Whether it has all of a vnode's changes in `(after, upto]`, apart from any others.
    pub fn cover(&self, vnode: Vnode, after: Step, upto: Step) -> bool {
        self.follow(vnode, after, upto, |_, _| {})
    }

    /// The links with those changes, oldest first.
    pub fn links(&self, vnode: Vnode, after: Step, upto: Step) -> Option<Vec<Link>> {
        let mut links = Vec::new();
        self.follow(vnode, after, upto, |_, hop| links.extend(hop.link.clone())).then_some(links)
    }

    /// The changes in `(after, upto]` of those of these vnodes that it covers, with each link once.
    pub fn deltas(&self, vnodes: &[Vnode], after: Step, upto: Step) -> Vec<Delta> {
        let mut deltas = BTreeMap::new();
        for &vnode in vnodes.iter().filter(|vnode| self.cover(**vnode, after, upto)) {
            self.follow(vnode, after, upto, |after, Hop { upto, link }| {
                let new = || Delta { after, upto: *upto, vnodes: Vec::new(), link: link.clone() };
                deltas.entry((after, *upto, link.as_ref().map(|it| it.name))).or_insert_with(new).vnodes.push(vnode);
            });
        }
        deltas.into_values().collect()
    }

    /// Keeps each vnode's hops that end at a wanted step.
    pub fn retain(&mut self, is_wanted: impl Fn(Vnode, Step) -> bool) {
        self.hops.retain(|vnode, hops| {
            hops.retain(|_, hop| is_wanted(*vnode, hop.upto));
            !hops.is_empty()
        });
        self.sizes = Sizes::default();
        self.hops.values().flat_map(BTreeMap::values).for_each(|hop| self.sizes.count(hop));
    }

    pub fn bytes(&self) -> u64 {
        self.sizes.packed
    }

    /// The mean size of a vnode's tail, unpacked.
    pub fn section_bytes(&self) -> u64 {
        self.sizes.unpacked / self.hops.len().max(1) as u64
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Epoch;

    use super::*;

    #[test]
    fn a_tail_with_a_gap_or_a_hop_across_an_end_covers_nothing() {
        let (mut tails, step) = (Tails::default(), |epoch| Step::end_of(Epoch(epoch)));
        for (after, upto) in [(10, 20), (20, 30), (40, 50)] {
            tails.add(&Delta { after: step(after), upto: step(upto), vnodes: vec![Vnode(1)], link: None });
        }
        let spans = [(10, 30), (20, 30), (35, 35), (10, 25), (15, 30), (10, 50), (30, 20)];
        let covered = spans.map(|(after, upto)| tails.cover(Vnode(1), step(after), step(upto)));
        assert_eq!(covered, [true, true, true, false, false, false, false]);
        assert_eq!(tails.deltas(&[Vnode(1), Vnode(2)], step(10), step(30)).len(), 2);
    }
}
