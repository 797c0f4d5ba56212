//! What maps and indexes have in common: shards, a journal, and the bookkeeping of their sizes.

use std::cell::Cell;
use std::collections::VecDeque;

use freshet_protocol::{Epoch, VNODES, Vnode};

use crate::journal::{Change, Journal};
use crate::key::{Key, PREFETCH_KEYS};
use crate::shard::{Shard, Shards, Weight};

/// For each byte that an expiring index has grown by, so many are swept. Expired rows then add about a quarter.
const SWEPT_PER_BYTE_ADDED: usize = 2;
/// An index that no longer grows is still swept once in so many moves of its bound.
const SWEEP_STEPS_MAX: usize = 128;
/// One that has grown at a stroke, as by loading, is swept in no fewer, so that no epoch has to wait long.
const SWEEP_STEPS_MIN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Map,
    Index,
    Bag,
}

impl Kind {
    /// In the order of their numbers, which are part of the stored format.
    pub const ALL: [Kind; 3] = [Kind::Map, Kind::Index, Kind::Bag];
}

/// What is known of each vnode, [`Vnode::SHARED`] included, over all tables.
pub(crate) struct Vnodes {
    pub owned: Box<[bool]>,
    pub sizes: Box<[Cell<usize>]>,
    /// The length of the last section of changes.
    pub last_changes: Box<[Cell<usize>]>,
}

impl Default for Vnodes {
    fn default() -> Self {
        let zeros = || vec![Cell::new(0); VNODES + 1].into();
        Self { owned: vec![true; VNODES + 1].into(), sizes: zeros(), last_changes: zeros() }
    }
}

#[derive(Default)]
pub(crate) struct Table {
    pub shards: Shards,
    pub journal: Journal,
    pub scratch: Vec<u8>,
    weight: Weight,
    expiry: Expiry,
}

#[derive(Default)]
struct Expiry {
    /// From each of these epochs on, no row below the bound matters. Both ascend.
    bounds: VecDeque<(Epoch, Box<[u8]>)>,
    /// The position of the shard to sweep next.
    cursor: usize,
    /// The table's size after the last sweep.
    size: usize,
    /// The bytes that may be swept; negative after a large shard.
    credit: isize,
}

impl Table {
    /// Every change to a shard goes through here, to be weighed.
    #[inline]
    pub fn change<T>(
        &mut self,
        vnodes: &Vnodes,
        vnode: Vnode,
        change: impl FnOnce(&mut Shard, &mut Journal, &mut Vec<u8>) -> T,
    ) -> T {
        let shard = self.shards.get_or_insert(vnode);
        let before = shard.weight();
        let result = change(shard, &mut self.journal, &mut self.scratch);
        let after = shard.weight();
        self.weight.adjust(before, after);
        vnodes.sizes[vnode.index()].update(|size| size + after.size - before.size);
        result
    }

    pub fn size(&self) -> usize {
        self.weight.size
    }

    pub fn footprint(&self) -> usize {
        size_of::<Self>() + self.weight.footprint + self.shards.footprint() + self.journal.footprint()
    }

    /// The owned vnodes that have any key, in order.
    pub fn occupied(&self, vnodes: &Vnodes) -> Vec<Vnode> {
        let occupied = self.shards.iter().filter(|(vnode, shard)| vnodes.owned[vnode.index()] && !shard.is_empty());
        let mut occupied: Vec<_> = occupied.map(|(vnode, _)| vnode).collect();
        occupied.sort_unstable();
        occupied
    }

    pub fn clear(&mut self, vnodes: &Vnodes, vnode: Vnode) {
        if self.shards.get(vnode).is_some() {
            self.change(vnodes, vnode, |shard, _, _| *shard = Shard::default());
        }
    }

    pub fn retain(&mut self, vnodes: &Vnodes, keep: impl Fn(Vnode) -> bool) {
        let gone: Vec<_> = self.shards.vnodes().iter().copied().filter(|vnode| !keep(*vnode)).collect();
        gone.into_iter().for_each(|vnode| self.clear(vnodes, vnode));
    }

    /// Steps back to `epoch`, which becomes the start of its history.
    pub fn undo(&mut self, kind: Kind, vnodes: &Vnodes, epoch: Epoch) {
        let journal = std::mem::take(&mut self.journal);
        for changes in journal.epochs_after(epoch).rev() {
            let changes: Vec<_> = changes.collect();
            for changes in changes.rchunks(PREFETCH_KEYS) {
                let keys: Vec<_> = changes.iter().map(|change| Key::new(change.vnode, change.inverse.key())).collect();
                match kind {
                    Kind::Bag => self.shards.prefetch_backlogs(&keys),
                    Kind::Map | Kind::Index => self.shards.prefetch(&keys),
                }
                for &Change { vnode, inverse, .. } in changes.iter().rev() {
                    self.change(vnodes, vnode, |shard, _, scratch| shard.apply(kind, vnode, inverse, scratch));
                }
            }
        }
        self.expiry.bounds.retain(|(since, _)| *since <= epoch);
    }

    pub fn expire_below(&mut self, epoch: Epoch, bound: &[u8]) {
        if self.expiry.bounds.back().is_none_or(|(_, last)| **last < *bound) {
            self.expiry.bounds.push_back((epoch, bound.into()));
        }
    }

    /// Nothing will step back before `epoch`, so rows that had expired by then can go without a trace in the journal.
    pub fn forget(&mut self, vnodes: &Vnodes, epoch: Epoch) {
        self.journal.forget(epoch);
        let settled = self.expiry.bounds.partition_point(|(since, _)| *since <= epoch);
        let Some((_, bound)) = self.expiry.bounds.drain(..settled).next_back() else { return };
        let added = self.size().saturating_sub(self.expiry.size);
        let [least, most] = [SWEEP_STEPS_MAX, SWEEP_STEPS_MIN].map(|steps| self.size().div_ceil(steps));
        self.expiry.credit += (added * SWEPT_PER_BYTE_ADDED).clamp(least, most) as isize;
        for _ in 0..self.shards.vnodes().len() {
            if self.expiry.credit <= 0 {
                break;
            }
            self.expiry.cursor = (self.expiry.cursor + 1) % self.shards.vnodes().len();
            let vnode = self.shards.vnodes()[self.expiry.cursor];
            // A guest may stand at an earlier epoch, but will be brought past this one before anything reads it.
            self.expiry.credit -= self.change(vnodes, vnode, |shard, _, _| {
                let swept = shard.entries.size();
                shard.remove_below(&bound);
                swept as isize
            });
        }
        self.expiry.credit = self.expiry.credit.min(0);
        self.expiry.size = self.size();
    }
}
