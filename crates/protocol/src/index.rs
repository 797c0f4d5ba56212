//! The last block of a worker's part of a checkpoint: where each of its vnodes is.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Extent, ObjectKey, Vnode};

/// The sections that, applied in order to nothing, give a vnode's state. Most lie in earlier checkpoints' objects.
pub type Chain = Vec<Extent>;

/// Chains, with each object spelled out once. A vnode that is not listed is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    objects: Vec<ObjectKey>,
    chains: BTreeMap<Vnode, Vec<Link>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Link {
    object: u32,
    offset: u64,
    len: u32,
}

impl Index {
    pub fn new<'a>(chains: impl Iterator<Item = (Vnode, &'a Chain)>) -> Index {
        let (mut objects, mut numbers) = (Vec::new(), BTreeMap::new());
        let mut link = |&Extent { object, offset, len }| {
            let object = *numbers.entry(object).or_insert_with(|| {
                objects.push(object);
                objects.len() as u32 - 1
            });
            Link { object, offset, len }
        };
        let chains = chains.filter(|(_, chain)| !chain.is_empty());
        let chains = chains.map(|(vnode, chain)| (vnode, chain.iter().map(&mut link).collect())).collect();
        Index { objects, chains }
    }

    /// Every object that a chain leads through.
    pub fn objects(&self) -> &[ObjectKey] {
        &self.objects
    }

    /// `None` if the index contradicts itself.
    pub fn chain(&self, vnode: Vnode) -> Option<Chain> {
        let extent = |&Link { object, offset, len }| {
            self.objects.get(object as usize).map(|&object| Extent { object, offset, len })
        };
        self.chains.get(&vnode).into_iter().flatten().map(extent).collect()
    }
}
