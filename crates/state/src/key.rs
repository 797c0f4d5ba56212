//! Where an entry lives.

use std::cmp::Ordering;
use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use freshet_protocol::Vnode;

use crate::order::{compare, equal};

/// How many keys to prefetch at once: enough to overlap their cache misses, and few enough to stay in the first cache.
pub const PREFETCH_KEYS: usize = 64;

/// The same for a table that is partly on disk. Only some of the keys need a read, and a disk wants a hundred at once.
pub(crate) const SPILLED_PREFETCH_KEYS: usize = 512;

/// A key, hashed once for any number of probes of any table. Equal bytes in two vnodes are two keys.
///
/// Keys have an order, which brings equal ones together and means nothing else.
#[derive(Clone, Copy, Debug, Eq)]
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

    /// The same bytes in another vnode.
    #[must_use]
    pub fn at(self, vnode: Vnode) -> Self {
        Self { vnode, ..self }
    }

    #[inline]
    pub fn vnode(self) -> Vnode {
        self.vnode
    }

    /// A hash of its bytes, all of whose bits are good.
    #[inline]
    pub fn short_hash(self) -> u32 {
        self.hash
    }

    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }
}

impl Ord for Key<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        // In the order of their buckets, new keys would pile up at one end of a table that is about to grow.
        let place = |key: &Self| u64::from(key.vnode.0) << 32 | u64::from(key.hash.swap_bytes());
        place(self).cmp(&place(other)).then_with(|| compare(self.bytes, other.bytes))
    }
}

impl PartialOrd for Key<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Key<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash && self.vnode == other.vnode && equal(self.bytes, other.bytes)
    }
}

impl Hash for Key<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u32(self.hash);
    }
}

/// Never stored or sent, so unlike the hash that picks a vnode it is free to change.
#[inline]
pub(crate) fn hash(bytes: &[u8]) -> u32 {
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(bytes);
    hasher.finish() as u32
}
