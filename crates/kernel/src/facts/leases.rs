//! Keeps the references of facts that expire.
//!
//! Blocks that follow each other in a shard mostly refer to the same keys. So they share a *lease*, which has one reference to each
//! key of any of them, and lists those. It gives them up when its last block has expired.

use freshet_operators::sizes::Size;
use freshet_operators::{Emit, OverBudget, counts};
use freshet_protocol::Vnode;
use freshet_rows::varint;
use freshet_rowstore::{Blocks, Rows};
use freshet_state::{Key, Tables};

use super::{Facts, References};
use crate::interner::Interner;
use crate::message::{Audience, Messages, Request};
use crate::registry::PlanChange;
use crate::shards::slot;
use crate::slots::{Slots, name};

/// A copy outlasts its facts by up to so many blocks.
const LEASE_BLOCKS_MAX: Size = Size::new(128);
/// A lease takes no more blocks once it needs this much memory to know its keys.
const KNOWN_BYTES_MAX: Size = Size::new(2 << 20);
/// Its keys are stored in lists of about this size.
const LIST_BYTES: Size = Size::new(500);

/// A block's entry among those that expire. Entries sort by their terms.
#[derive(Clone, Copy)]
pub struct Expiring {
    /// The ordinal of its latest fact.
    pub term: u64,
    pub block: u64,
    /// What it has added to its shard's fill.
    pub weight: u64,
    /// The number of its lease's first block. A block of format 4 has no lease, and a reference of its own to each of its keys.
    pub lease: Option<u64>,
}

impl Expiring {
    pub fn read(entry: &[u8]) -> Self {
        let number = |at: usize| entry.as_chunks().0.get(at).copied().map(u64::from_be_bytes);
        let [term, block, weight] = [0, 1, 2].map(|at| number(at).expect("an entry was stored"));
        Self { term, block, weight, lease: number(3) }
    }

    pub fn bytes(self) -> Vec<u8> {
        [self.term, self.block, self.weight].into_iter().chain(self.lease).flat_map(u64::to_be_bytes).collect()
    }
}

/// A lease, with the keys that it is known to have on each path. It does no harm to have a key twice.
pub struct Lease {
    shard: Vnode,
    first_block: u64,
    known: Vec<Slots>,
}

impl Facts {
    fn lease(&self, shard: Vnode, first_block: u64) -> Lease {
        Lease { shard, first_block, known: self.keys.iter().map(|key| Slots::new(key.is_integer)).collect() }
    }

    /// The key of a lease's lists for a path.
    fn lists_of(&self, path: usize, lease: u64) -> Vec<u8> {
        let mut key = Vec::new();
        varint::put(&mut key, self.numbers.as_ref().expect("the paths are registered")[path]);
        varint::put(&mut key, lease);
        key
    }

    /// Adds a new block to a lease, and returns that lease's number.
    pub(super) fn join_lease(
        &mut self,
        tables: Tables,
        (shard, block): (Vnode, u64),
        rows: &Rows,
        out: &mut dyn Emit,
    ) -> Result<u64, OverBudget> {
        let has_room = |lease: &Lease| {
            lease.shard == shard
                && block - lease.first_block < LEASE_BLOCKS_MAX.get() as u64
                && lease.known.iter().map(Slots::footprint).sum::<usize>() < KNOWN_BYTES_MAX.get()
        };
        let mut lease = self.lease.take().filter(has_room).unwrap_or_else(|| self.lease(shard, block));
        self.extend(tables, &mut lease, self.shape.roots(), rows, out)?;
        count_blocks(tables, shard, lease.first_block, 1);
        Ok(self.lease.insert(lease).first_block)
    }

    /// Requests the keys of these facts that a lease lacks, and lists them.
    fn extend(
        &self,
        tables: Tables,
        lease: &mut Lease,
        paths: impl Iterator<Item = usize> + Clone,
        rows: &Rows,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let is_wanted = |column| paths.clone().any(|path| self.keys[path].columns.contains(&column));
        let (columns, shard) = (rows.columns(&self.shape.fact_types, is_wanted), lease.shard);
        for path in paths.clone() {
            let (keys, known) = (self.keys[path].each(&columns, rows.len()), &mut lease.known[path]);
            let (names, mut next) =
                (Vec::from_iter((0..rows.len()).map(|at| keys.get(at).map_or(Interner::NULL, name))), known.len());
            let (mut messages, mut lists) = (Messages::new(0, Audience::Dimension(path)), vec![Vec::new()]);
            for (at, slot) in known.of_encoded(&names).into_iter().enumerate() {
                // New keys get the next slots, in order.
                let Some(key) = (slot as usize == next).then(|| keys.get(at)).flatten() else { continue };
                next += 1;
                messages.request(Request { shard, key, references: 1 }, out)?;
                let list = lists.last_mut().expect("one is open");
                varint::put_bytes(list, key);
                if list.len() >= LIST_BYTES.get() {
                    lists.push(Vec::new());
                }
            }
            messages.flush(out)?;
            let (key, mut stored) = (self.lists_of(path, lease.first_block), tables.index(slot::LEASES));
            lists.iter().filter(|list| !list.is_empty()).for_each(|list| stored.append(Key::new(shard, &key), list, 1));
        }
        Ok(())
    }

    /// Gives up the references that only a block has needed which has expired.
    pub(super) fn leave_lease(
        &mut self,
        tables: Tables,
        (shard, rows): (Vnode, &Rows),
        lease: Option<u64>,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let Some(lease) = lease else {
            let facts = (&vec![shard; rows.len()][..], rows);
            return self.request(tables, self.shape.roots(), facts, References::OfBlock(-1), out).map(|_| ());
        };
        // So a lease lasts at most twice as long as a fact, and none is open that has given up its keys.
        self.lease.take_if(|open| (open.shard, open.first_block) == (shard, lease));
        if count_blocks(tables, shard, lease, -1) > 0 {
            return Ok(());
        }
        for path in self.shape.roots() {
            let (key, mut stored) = (self.lists_of(path, lease), tables.index(slot::LEASES));
            let key = Key::new(shard, &key);
            let lists = Vec::from_iter(stored.rows(key).iter().map(|(list, count)| (list.to_vec(), count)));
            let mut messages = Messages::new(0, Audience::Dimension(path));
            for (list, count) in lists {
                stored.discard(key, &list, count);
                out.has_read(0, list.len());
                let mut rest = &list[..];
                while let Some(key) = varint::take_bytes(&mut rest) {
                    messages.request(Request { shard, key, references: -count }, out)?;
                }
            }
            messages.flush(out)?;
        }
        Ok(())
    }

    /// Brings a shard's leases into line with the plan.
    pub(super) fn adapt_leases(
        &self,
        tables: Tables,
        shard: Vnode,
        change: &PlanChange,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let mut stored = tables.index(slot::LEASES);
        let retired = change.retired_entries(|visit| stored.for_each_term(shard, u64::MAX, visit), |key, _| key, out);
        retired.iter().for_each(|(key, list, count)| stored.discard(Key::new(shard, key), list, *count));
        drop(stored);

        let new = self.shape.roots().filter(|path| change.is_new[*path]);
        if new.clone().next().is_none() {
            return Ok(());
        }
        let (expiring, blocks) = (tables.index(slot::EXPIRING), Blocks(tables.map(slot::PAGES)));
        let mut entries = Vec::from_iter(expiring.rows(Key::new(shard, &[])).iter().map(|it| Expiring::read(it.0)));
        entries.sort_unstable_by_key(|entry| entry.block);
        for entries in entries.chunk_by(|a, b| a.lease == b.lease) {
            let mut lease = entries[0].lease.map(|first_block| self.lease(shard, first_block));
            for entry in entries {
                let (_, rows) = blocks.rows(shard, entry.block);
                out.has_read(rows.len(), rows.bytes());
                let facts = (&vec![shard; rows.len()][..], &rows);
                match &mut lease {
                    Some(lease) => self.extend(tables, lease, new.clone(), &rows, out)?,
                    None => _ = self.request(tables, new.clone(), facts, References::OfBlock(1), out)?,
                }
            }
        }
        Ok(())
    }
}

/// Notes that a lease has gained or lost a block, and returns how many it has.
fn count_blocks(tables: Tables, shard: Vnode, lease: u64, change: i64) -> i64 {
    counts::add_to(&mut tables.index(slot::LEASES), Key::new(shard, &[]), &lease.to_be_bytes(), change)
}
