//! All that operators remember between epochs, as bytes. This is the one place that knows undo and checkpoints.
//!
//! A node has a few [`Tables`], each a [`Map`], an [`Index`] or a [`Bag`], cut into one shard for every vnode that has
//! any of its keys. Every change is also written to the table's journal, under its epoch and with enough to invert it.
//! A bag's shards are logs, which serve as their own journal.
//! From the journals [`State`] steps back to a checkpoint, describes what changed between two epochs, and reads a table
//! as it was. So an operator that keeps nothing else needs no thought for faults or moves.
//!
//! Nor does it need any for memory. When the state outgrows its budget, `spill` flushes the largest tables to `sorted`
//! runs, a vnode at a time, and a shard then holds only what has changed since. `disk` reads and caches the runs, and
//! `compaction` merges them. A read of such a table may have to wait, so announce keys with `prefetch`, which fetches
//! all that are missing at once.

mod backlog;
mod bag;
mod buckets;
mod cold;
mod compaction;
mod comparison;
mod copy;
mod disk;
mod entries;
mod entry;
mod gauge;
mod index;
mod journal;
mod key;
mod load;
mod loan;
mod map;
mod memory;
mod memory_store;
mod merged;
mod netting;
mod order;
mod record;
mod run;
mod section;
mod shard;
mod shared;
mod sorted;
mod spill;
mod state;
mod summing;
mod table;
mod tree;

pub use bag::Bag;
pub use disk::Unreadable;
pub use index::{Index, Rows};
pub use key::{Key, PREFETCH_KEYS};
pub use load::Decoded;
pub use loan::Loan;
pub use map::{Map, Update};
pub use memory::{append, append_all, prefetch};
pub use memory_store::MemoryStore;
pub use order::{compare, equal};
pub use record::Malformed;
pub use shared::{ResidentTable, SharedTable};
pub use spill::{Memory, Saving};
pub use state::{SLOTS, State, Tables};
pub use summing::sum_sections;
