//! Assigns keys to vnodes. Checkpoints depend on this function, so it can never change.
//!
//! A key's vnode is bits 32 to 43 of the XXH3-64 hash, with seed 0, of its encoding. Middle bits are used because hash
//! tables use the highest and lowest bits of the same hash, and those must still vary among the keys of one vnode.

use freshet_protocol::{VNODES, Vnode};

/// The hash of an encoded key.
#[inline]
pub fn key_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// The vnode of a key that has this [`key_hash`].
#[inline]
pub fn vnode_of_hash(hash: u64) -> Vnode {
    Vnode(((hash >> 32) % VNODES as u64) as u16)
}

/// The vnode of an encoded key.
#[inline]
pub fn vnode_of(key: &[u8]) -> Vnode {
    vnode_of_hash(key_hash(key))
}
