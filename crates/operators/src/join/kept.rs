//! Where one side's rows are kept.

use freshet_protocol::Vnode;
use freshet_state::{Bag, Index, Key};

/// A left side is mostly facts that look up a right side that seldom changes. Unless they must be found by range or
/// be counted, they go into a bag, which costs next to nothing until it is read.
pub enum Kept<'a> {
    Ordered(Index<'a>),
    Unordered(Bag<'a>),
}

impl Kept<'_> {
    pub fn vnodes(&self) -> Vec<Vnode> {
        match self {
            Kept::Ordered(index) => index.vnodes(),
            Kept::Unordered(bag) => bag.vnodes(),
        }
    }

    /// Announces that these keys will be read.
    pub fn prepare<'k>(&mut self, keys: impl Iterator<Item = Key<'k>>) {
        if let Kept::Unordered(bag) = self {
            keys.for_each(|key| bag.prepare(key.vnode()));
        }
    }

    /// All of a key's rows.
    pub fn rows(&self, key: Key) -> Vec<(&[u8], i64)> {
        match self {
            Kept::Ordered(index) => index.rows(key).iter().collect(),
            Kept::Unordered(bag) => bag.rows(key),
        }
    }
}
