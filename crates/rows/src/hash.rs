//! Where a key lives. Checkpoints depend on this, so it can never change: XXH3-64 with seed 0 of the encoded key, of
//! which bits 32 to 43 are the vnode. Hash tables use a hash's highest and lowest bits, and those stay well spread
//! within one vnode.

use freshet_protocol::{VNODES, Vnode};

#[inline]
pub fn key_hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

#[inline]
pub fn vnode_of_hash(hash: u64) -> Vnode {
    Vnode(((hash >> 32) % VNODES as u64) as u16)
}

#[inline]
pub fn vnode_of(key: &[u8]) -> Vnode {
    vnode_of_hash(key_hash(key))
}
