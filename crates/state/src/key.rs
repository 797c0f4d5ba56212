//! Where an entry lives.

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::FixedState;
use freshet_protocol::Vnode;

/// How many keys to prefetch at once: enough to overlap their cache misses, and few enough to stay in the first cache.
pub const PREFETCH_KEYS: usize = 64;

/// A key, hashed once for any number of probes of any table. Equal bytes in two vnodes are two keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key<'a> {
    pub(crate) hash: u32,
    pub(crate) vnode: Vnode,
    pub(crate) bytes: &'a [u8],
}

impl<'a> Key<'a> {
    #[inline]
    pub fn new(vnode: Vnode, bytes: &'a [u8]) -> Self {
        Self { hash: hash(bytes), vnode, bytes }
    }

    pub fn vnode(self) -> Vnode {
        self.vnode
    }

    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }
}

/// Never stored or sent, so unlike the hash that picks a vnode it is free to change.
#[inline]
pub(crate) fn hash(bytes: &[u8]) -> u32 {
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(bytes);
    hasher.finish() as u32
}
