//! The tables of a kernel's shards: the facts, the copies of dimension rows, and the indexes that lead from a copy back to
//! its facts.

use std::cell::RefCell;

use arrow::array::ArrayRef;
use freshet_operators::Emit;
use freshet_operators::sizes::Size;
use freshet_protocol::Vnode;
use freshet_rowstore::{IndexOf, Postings, Presence, Ranges, RowId, Segments, decode};
use freshet_state::{Bag, Key, Map, PREFETCH_KEYS, Tables};

use crate::cache::Cache;
use crate::kernel::Plan;
use crate::keys::{Lists, StoredKeys};
use crate::message::{Update, tag};
use crate::registry::PlanChange;
use crate::store::Store;

/// Those of [`Segments`]. A leaf is read from disk as a whole, and a segment is merged within one step.
const LEAF_BYTES: Size = Size::new(2048);
const SEGMENT_BYTES_MAX: Size = Size::new(512 << 10);

/// Unless an edit needs them sooner, blocks are filed in a segment once they weigh this much. A block weighs as much as its facts
/// do in the row codec, and so much more for itself and for each of those.
const WAITING_WEIGHT_MAX: Size = Size::new(6 << 20);
const BLOCK_WEIGHT: usize = 2048;
const FACT_WEIGHT: usize = 32;

/// The kernel and its facts share one node's tables. Each table is written by only one of the two, so it sees its epochs in
/// order.
pub mod slot {
    // The kernel's maps.
    pub const PAGES: u8 = 0;
    pub const COPIES: u8 = 1;
    pub const REGISTRY: u8 = 2;
    pub const ERASED: u8 = 5;
    pub const SEGMENTS: u8 = 7;
    // Those of the facts.
    pub const FACTS_REGISTRY: u8 = 3;
    pub const FILLS: u8 = 4;
    pub const DIRECTORY: u8 = 6;

    // The kernel's bags. Many are written far more often than they are read.
    pub const POSTINGS: u8 = 0;
    pub const REFERRERS: u8 = 1;

    /// The kernel's index.
    pub const RANGES: u8 = 0;
    /// Those of the facts. One lists a shard's blocks by their latest terms. The other counts each lease's blocks under the
    /// empty key, and has its lists of keys under the number of their path and its own.
    pub const EXPIRING: u8 = 1;
    pub const LEASES: u8 = 2;
}

/// All but the facts have [`StoredKeys`].
pub struct Shards<'a> {
    pub plan: &'a Plan,
    /// For each path, its number in the keys.
    pub numbers: &'a [u64],
    pub stored: IndexedFacts<'a>,
    /// A copy is empty if the dimension has no such row.
    pub copies: Map<'a>,
    pub referrers: Referrers<'a>,
    pub cache: &'a RefCell<Cache>,
    /// The most memory that the cache may take.
    pub cache_room: usize,
    pub have_spilled: bool,
}

/// The facts, and the indexes that find them.
pub struct IndexedFacts<'a> {
    pub plan: &'a Plan,
    numbers: &'a [u64],
    pub facts: Store<'a>,
    /// For a path of one lookup, the facts with each key. Appended facts are in the segments, but for the blocks that came from
    /// format 4 or an earlier one.
    pub segments: Segments<'a>,
    pub postings: Postings<'a>,
    /// For a window, the facts by the ordinals of their terms.
    pub ranges: Ranges<'a>,
}

impl<'a> IndexedFacts<'a> {
    pub fn open(plan: &'a Plan, numbers: &'a [u64], tables: Tables<'a>) -> Self {
        let (postings, ranges) = (Postings::new(tables.bag(slot::POSTINGS)), Ranges(tables.index(slot::RANGES)));
        let (leaf_bytes, segment_bytes_max) = (LEAF_BYTES.get(), SEGMENT_BYTES_MAX.get());
        let segments = Segments { map: tables.map(slot::SEGMENTS), leaf_bytes, segment_bytes_max };
        Self { plan, numbers, facts: Store::open(tables, plan.append_only), segments, postings, ranges }
    }

    /// Adds the facts of a [part](Store::parts) to the indexes of these paths, or removes those of a block if `sign` is -1.
    /// Returns how many they are, and their size.
    pub fn index_part(&mut self, paths: &[usize], shard: Vnode, part: &[u64], sign: i64) -> (usize, usize) {
        let mut is_done = |path: usize| sign < 0 && self.segments.remove(IndexOf(shard, self.numbers[path]), part[0]);
        let (mut paths, mut waiting) =
            (Vec::from_iter(paths.iter().copied().filter(|path| !is_done(*path))), Vec::new());
        if self.plan.append_only && sign > 0 {
            (paths, waiting) = paths.into_iter().partition(|path| self.plan.terms[*path].is_some());
        }
        let (ids, rows) = self.facts.part(shard, part);
        let (columns, bytes) = (self.plan.decode(&rows, &paths), rows.bytes());
        for path in paths {
            if !self.plan.append_only {
                self.index_changes(path, &Vec::from_iter(ids.iter().map(|id| (shard, *id, Presence::Came))), &columns);
            } else if let Some(term) = &self.plan.terms[path] {
                let (terms, key) =
                    (term.each(&columns, ids.len()), StoredKeys::new(self.numbers[path], [(shard, &[][..])]));
                let rows = ids.iter().enumerate().filter_map(|(at, id)| Some((terms.ordinal(at)?, *id)));
                self.ranges.add(key.hashed()[0], &mut rows.collect::<Vec<_>>(), sign);
            } else {
                let lists = Lists::of(&self.plan.keys[path], shard, &ids, &columns);
                let stored = lists.keys.stored(self.numbers[path]);
                stored
                    .hashed()
                    .into_iter()
                    .zip(lists.iter())
                    .for_each(|(key, (_, ids))| self.postings.add(key, ids, sign));
            }
        }
        for path in waiting {
            let weight = BLOCK_WEIGHT + FACT_WEIGHT * ids.len() + bytes;
            if self.segments.add(IndexOf(shard, self.numbers[path]), part[0], weight) >= WAITING_WEIGHT_MAX.get() {
                self.file_waiting(path, shard);
            }
        }
        (ids.len(), bytes)
    }

    /// Makes a segment of the blocks that wait for a path's index.
    pub fn file_waiting(&mut self, path: usize, shard: Vnode) {
        let index = IndexOf(shard, self.numbers[path]);
        let blocks = self.segments.waiting(index);
        if !blocks.is_empty() {
            let (ids, rows) = self.facts.part(shard, &blocks);
            let lists = Lists::of(&self.plan.keys[path], shard, &ids, &self.plan.decode(&rows, &[path]));
            self.segments.file(index, lists.iter());
        }
    }

    /// Brings a path's index up to date with facts that have come or gone one by one.
    pub fn index_changes(&mut self, path: usize, facts: &[(Vnode, RowId, Presence)], columns: &[ArrayRef]) {
        let term = self.plan.terms[path].as_ref();
        let (keys, mut changes) = (term.unwrap_or(&self.plan.keys[path]).each(columns, facts.len()), Vec::new());
        for (at, &(shard, id, presence)) in facts.iter().enumerate().filter(|(at, _)| keys.get(*at).is_some()) {
            // An update mostly keeps both its id and its key.
            let is_undone =
                |last: &mut usize| facts[*last] == (shard, id, Presence::Went) && keys.get(*last) == keys.get(at);
            if presence == Presence::Went || presence == Presence::Came && changes.pop_if(is_undone).is_none() {
                changes.push(at);
            }
        }
        let key = |at: &usize| (facts[*at].0, keys.get(*at).filter(|_| term.is_none()).unwrap_or_default());
        let stored = StoredKeys::new(self.numbers[path], changes.iter().map(key));
        for (stored, changes) in stored.hashed().chunks(PREFETCH_KEYS).zip(changes.chunks(PREFETCH_KEYS)) {
            self.postings.bag.prefetch(stored);
            for (key, &at) in stored.iter().zip(changes) {
                let (id, sign) = (facts[at].1, if facts[at].2 == Presence::Came { 1 } else { -1 });
                match term.and_then(|_| keys.ordinal(at)) {
                    Some(ordinal) => self.ranges.add(*key, &mut [(ordinal, id)], sign),
                    None => self.postings.add(*key, &[id], sign),
                }
            }
        }
    }
}

/// For a path of several lookups, the keys of the parent's copies that refer to each key.
pub struct Referrers<'a> {
    pub plan: &'a Plan,
    pub numbers: &'a [u64],
    pub bag: Bag<'a>,
}

impl Referrers<'_> {
    /// Notes what copies refer to on some children of their path. `versions` has one row of each copy for each of the `signs`,
    /// which tells whether that version comes or goes.
    pub fn link(&mut self, path: usize, children: &[usize], copies: &[Update], versions: Vec<&[u8]>, signs: &[i64]) {
        let is_key = |column| children.iter().any(|child| self.plan.keys[*child].columns.contains(&column));
        let (len, columns) = (versions.len(), decode(&self.plan.shape.paths[path].types, versions, is_key));
        for &child in children {
            let (keys, mut links) = (self.plan.keys[child].each(&columns, len), Vec::new());
            for (first, copy) in (0..).step_by(signs.len()).zip(copies) {
                if signs.len() == 1 || keys.get(first) != keys.get(first + 1) {
                    links.extend((first..).zip(signs).filter_map(|(at, sign)| Some((copy, keys.get(at)?, *sign))));
                }
            }
            let stored = StoredKeys::new(self.numbers[child], links.iter().map(|(copy, key, _)| (copy.shard, *key)));
            for (keys, links) in stored.hashed().chunks(PREFETCH_KEYS).zip(links.chunks(PREFETCH_KEYS)) {
                self.bag.prefetch(keys);
                keys.iter().zip(links).for_each(|(key, (copy, _, sign))| self.bag.add(*key, copy.key, *sign));
            }
        }
    }
}

impl<'a> Shards<'a> {
    pub fn open(plan: &'a Plan, numbers: &'a [u64], cache: &'a RefCell<Cache>, tables: Tables<'a>) -> Self {
        Self {
            plan,
            numbers,
            cache,
            cache_room: tables.cache_room(),
            have_spilled: tables.have_spilled(),
            stored: IndexedFacts::open(plan, numbers, tables),
            copies: tables.map(slot::COPIES),
            referrers: Referrers { plan, numbers, bag: tables.bag(slot::REFERRERS) },
        }
    }

    /// Stores or removes copies, as the tag of their messages says.
    pub fn set_copies(&mut self, path: usize, updates: &[Update], tag: u8) {
        let stored = StoredKeys::new(self.numbers[path], updates.iter().map(|update| (update.shard, update.key)));
        let (len, cached) = (self.copies.prefetch_keys(), &mut self.cache.borrow_mut().paths[path]);
        for (keys, updates) in stored.hashed().chunks(len).zip(updates.chunks(len)) {
            self.copies.prefetch(keys);
            for (key, update) in keys.iter().zip(updates) {
                if tag != tag::LOAD {
                    cached.invalidate(update.key, tag == tag::DROP);
                }
                if tag != tag::DROP { self.copies.put(*key, update.row) } else { self.copies.remove(*key) }
            }
        }
    }

    /// Removes all that a shard has stored for retired paths.
    pub fn retire(&mut self, shard: Vnode, change: &PlanChange, out: &mut dyn Emit) {
        let mut keys = Vec::new();
        self.copies.for_each(shard, |key, _| keys.extend(change.has_retired(key).then(|| key.to_vec())));
        out.has_read(keys.len(), self.copies.size(shard) as usize);
        keys.iter().for_each(|key| self.copies.remove(Key::new(shard, key)));
        change.retired.iter().for_each(|number| self.stored.segments.clear(IndexOf(shard, *number)));
        for bag in [&mut self.stored.postings.bag, &mut self.referrers.bag] {
            let retired = change.retired_entries(|visit| bag.for_each_term(shard, u64::MAX, visit), |key, _| key, out);
            retired.iter().for_each(|(key, row, count)| bag.discard(Key::new(shard, key), row, *count));
        }
        let ranges = &mut self.stored.ranges.0;
        let retired = change.retired_entries(|visit| ranges.for_each_term(shard, u64::MAX, visit), |key, _| key, out);
        retired.iter().for_each(|(key, row, count)| ranges.discard(Key::new(shard, key), row, *count));
    }
}

/// The copies under these keys.
pub fn copies_of<'a>(copies: &'a Map, keys: &[Key]) -> impl Iterator<Item = &'a [u8]> {
    let keys = keys.chunks(copies.prefetch_keys()).inspect(|keys| copies.prefetch(keys)).flatten();
    keys.map(|key| copies.get(*key).expect("a shard follows every key that it refers to"))
}
