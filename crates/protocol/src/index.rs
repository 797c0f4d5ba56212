//! The last block of a worker's part of a checkpoint: where each of its vnodes is.

use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::author::Pending;
use crate::{Epoch, Extent, ObjectKey, Vnode};

/// The sections that, applied in order to nothing, give a vnode's state. Most lie in earlier checkpoints' objects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chain<Link = Extent> {
    /// The checkpoint of the first section. Each later one that changed the vnode has added another.
    pub since: Epoch,
    /// How much there is to load, once it is unpacked.
    pub bytes: u64,
    /// Oldest first. Each is a block with one or more of the vnode's sections, none
    /// of them later than its object. The chains of other vnodes may lead through the same block.
    pub links: Vec<Link>,
    /// Where the vnode's sorted runs are, roughly oldest first. The sections say what they mean: see [`crate::runs`].
    /// These are plain ranges of their objects and not blocks. The engine has checksums of its own in them.
    pub runs: Vec<Link>,
}

impl Chain {
    pub const EMPTY: Chain = Chain { since: Epoch(0), bytes: 0, links: Vec::new(), runs: Vec::new() };
}

/// Chains, with each object and each extent spelled out once. A vnode that is not listed is empty.
///
/// Vnodes that share their links have equal lists of numbers, which compress to next to nothing. So an index is small
/// although it is complete, and no reader needs an earlier one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    objects: Vec<ObjectKey>,
    extents: Vec<ShortExtent>,
    /// They name positions in `extents`.
    chains: BTreeMap<Vnode, Chain<u32>>,
    /// What the collector must spare for later checkpoints. `None` in one that was imported, whose author has ended.
    pub pending: Option<Pending>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct ShortExtent {
    object: u32,
    offset: u64,
    len: u32,
}

/// Distinct items, in the order in which they first came.
struct Numbered<T> {
    items: Vec<T>,
    numbers: HashMap<T, u32, FixedState>,
}

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Numbered { items: Vec::new(), numbers: HashMap::default() }
    }
}

impl<T: Copy + Eq + Hash> Numbered<T> {
    fn number(&mut self, item: T) -> u32 {
        *self.numbers.entry(item).or_insert_with(|| {
            self.items.push(item);
            self.items.len() as u32 - 1
        })
    }
}

impl Index {
    pub fn new(chains: &BTreeMap<Vnode, Chain>) -> Index {
        let (mut objects, mut extents) = (Numbered::default(), Numbered::default());
        let chains = chains.iter().filter(|(_, chain)| !chain.links.is_empty());
        let chains = chains.map(|(&vnode, &Chain { since, bytes, ref links, ref runs })| {
            let [links, runs] = [links, runs].map(|list| list.iter().map(|extent| extents.number(*extent)).collect());
            (vnode, Chain { since, bytes, links, runs })
        });
        let chains = chains.collect();
        let shorten = |Extent { object, offset, len }| ShortExtent { object: objects.number(object), offset, len };
        let extents = extents.items.into_iter().map(shorten).collect();
        Index { objects: objects.items, extents, chains, pending: None }
    }

    /// Every object that a chain leads through, or that holds a sorted run.
    pub fn objects(&self) -> &[ObjectKey] {
        &self.objects
    }

    /// `None` if the index contradicts itself.
    pub fn chain(&self, vnode: Vnode) -> Option<Chain> {
        let Some(&Chain { since, bytes, ref links, ref runs }) = self.chains.get(&vnode) else {
            return Some(Chain::EMPTY);
        };
        let extent = |&number: &u32| {
            let &ShortExtent { object, offset, len } = self.extents.get(number as usize)?;
            self.objects.get(object as usize).map(|&object| Extent { object, offset, len })
        };
        let [links, runs] = [links, runs].map(|extents| extents.iter().map(extent).collect::<Option<_>>());
        Some(Chain { since, bytes, links: links?, runs: runs? })
    }
}
