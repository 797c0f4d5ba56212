//! How full a thread's shards are, and which of them takes new facts.

use std::collections::BTreeMap;

use freshet_operators::sizes::Size;
use freshet_protocol::Vnode;
use freshet_rows::key_hash;
use freshet_state::{Key, Map, Tables};
use serde::{Deserialize, Serialize};

use crate::shards::slot;

/// A thread goes on to another shard once its facts and their copies of dimension rows take this much. A larger shard would need
/// fewer copies, but a shard is moved and recovered as a whole, and its tables are compacted and indexed at one go.
const SHARD_BYTES: Size = Size::new(16 << 20);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Fill {
    /// Of appended facts.
    pub blocks: u64,
    /// Of the facts that it has been given and of their lasting copies, less the facts
    /// that have left their window or that its own thread has retracted.
    pub bytes: u64,
    /// If its facts have epochs, each block has a fact of this one or a later one.
    pub covered_until: u64,
    /// Whether it has lost [uncovered](super::uncovered) facts, and has counted its references since.
    pub is_trimmed: bool,
}

impl Fill {
    pub fn of(fills: &Map, shard: Vnode) -> Self {
        fills.get(Key::new(shard, &[])).map(|it| postcard::from_bytes(it).expect("it was stored")).unwrap_or_default()
    }

    pub fn store(&self, fills: &mut Map, shard: Vnode) {
        fills.put(Key::new(shard, &[]), &postcard::to_stdvec(self).expect("it is plain data"));
    }
}

/// The fills, open for one step.
pub struct Filler<'a> {
    tables: Tables<'a>,
    fills: Map<'a>,
    changed: BTreeMap<Vnode, Fill>,
    open: Option<Vnode>,
    salt: u64,
}

impl<'a> Filler<'a> {
    /// Each kernel has another `salt` and so prefers other vnodes, so that a lost worker's shards have many heirs.
    pub fn new(tables: Tables<'a>, open: Option<Vnode>, salt: u64) -> Self {
        Self { tables, fills: tables.map(slot::FILLS), changed: BTreeMap::new(), open, salt }
    }

    pub fn fill(&mut self, shard: Vnode) -> &mut Fill {
        self.changed.entry(shard).or_insert_with(|| Fill::of(&self.fills, shard))
    }

    /// The shard for new facts: the fullest that has room. If none has, all get as much room again.
    pub fn open_shard(&mut self) -> Vnode {
        let shard_bytes = SHARD_BYTES.get() as u64;
        let rank = |shard: &Vnode| {
            let bytes = self.changed.get(shard).copied().unwrap_or_else(|| Fill::of(&self.fills, *shard)).bytes;
            (bytes / shard_bytes, std::cmp::Reverse(bytes), key_hash(&(self.salt ^ u64::from(shard.0)).to_le_bytes()))
        };
        let owned = Vnode::all().filter(|vnode| self.tables.owns(*vnode));
        *self.open.get_or_insert_with(|| owned.min_by_key(rank).expect("records came for an owned vnode"))
    }

    /// Notes that a shard has gained or lost so many bytes, unless it is another thread's.
    pub fn add(&mut self, shard: Vnode, bytes: i64) {
        if self.tables.owns(shard) {
            let fill = self.fill(shard);
            let (before, shard_bytes) = (fill.bytes, SHARD_BYTES.get() as u64);
            fill.bytes = before.saturating_add_signed(bytes);
            if fill.bytes / shard_bytes > before / shard_bytes {
                self.open.take_if(|open| *open == shard);
            }
        }
    }

    /// Stores the fills, and returns the shard that is open.
    pub fn finish(mut self) -> Option<Vnode> {
        self.changed.iter().for_each(|(shard, fill)| fill.store(&mut self.fills, *shard));
        self.open
    }
}
