//! One vnode's part of one table, and the lazy array of those parts.

use freshet_protocol::{VNODES, Vnode};
use hashbrown::HashMap;
use smallvec::SmallVec;

use crate::backlog::Backlog;
use crate::disk::Disk;
use crate::entries::Entries;
use crate::index::Rows;
use crate::key::{Key, PREFETCH_KEYS};
use crate::memory::prefetch;
use crate::order::compare;
use crate::record::Record;
use crate::run::Run;
use crate::table::{Kind, TableName};
use crate::tree::Tree;

/// In an index an entry's value is the run of the key's rows, or else empty, and then the rows are in a tree.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Shard {
    pub entries: Entries,
    extras: Option<Box<Extras>>,
    /// Only a bag has one.
    backlog: Option<Box<Backlog>>,
}

/// What few shards need. It is apart so that a shard fits a cache line.
#[derive(Default)]
struct Extras {
    /// An index's large keys.
    trees: HashMap<SmallVec<[u8; 16]>, Tree>,
    /// A map's keys that were removed and may be in a sorted run. An entry with the same key overrides its tombstone.
    tombstones: Entries,
    /// Of both.
    weight: Weight,
}

/// How large something is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weight {
    /// About how many bytes it would take to save.
    pub size: usize,
    /// How many bytes of memory it holds.
    pub footprint: usize,
}

impl Weight {
    #[inline]
    pub fn adjust(&mut self, before: Weight, after: Weight) {
        self.size = self.size + after.size - before.size;
        self.footprint = self.footprint + after.footprint - before.footprint;
    }

    fn of(tree: &Tree) -> Self {
        Self { size: tree.size(), footprint: tree.footprint() }
    }
}

impl Shard {
    #[inline]
    pub fn weight(&self) -> Weight {
        let mut weight = self.entries.weight();
        self.extras.as_ref().inspect(|extras| weight.adjust(Weight::default(), extras.weight));
        self.backlog().inspect(|backlog| weight.adjust(Weight::default(), backlog.weight()));
        weight
    }

    pub fn is_empty(&self) -> bool {
        self.entries.len() == 0 && self.backlog.is_none() && self.tombstones().next().is_none()
    }

    /// The keys of a map that are hidden in the sorted runs.
    pub fn tombstones(&self) -> impl Iterator<Item = &[u8]> {
        self.extras.iter().flat_map(|extras| extras.tombstones.iter()).map(|(key, _)| key)
    }

    /// Whether it has a value or a tombstone for a map's key, so that the sorted runs do not matter.
    #[inline]
    pub fn overrides(&self, key: Key) -> bool {
        self.entries.find(key).is_some() || self.extras.as_ref().is_some_and(|it| it.tombstones.find(key).is_some())
    }

    /// Hides what the sorted runs have for a map's key.
    pub fn add_tombstone(&mut self, key: Key) {
        let Extras { tombstones, weight, .. } = &mut **self.extras.get_or_insert_default();
        if tombstones.find(key).is_none() {
            tombstones.set(key, None, Some(&[]));
            *weight = Weight { size: tombstones.size(), footprint: size_of::<Extras>() + tombstones.footprint() };
        }
    }

    #[inline]
    pub fn backlog(&self) -> Option<&Backlog> {
        self.backlog.as_deref()
    }

    #[inline]
    pub fn backlog_mut(&mut self) -> &mut Backlog {
        self.backlog.get_or_insert_default()
    }

    /// Changes a bag's backlog, and frees it if that leaves it empty.
    pub fn shrink_backlog(&mut self, shrink: impl FnOnce(&mut Backlog)) {
        shrink(self.backlog_mut());
        self.backlog.take_if(|backlog| backlog.is_empty());
    }

    /// Announces so many reads of a bag.
    pub fn prepare(&mut self, vnode: Vnode, reads: usize, scratch: &mut Vec<u8>) {
        if let Some(mut backlog) = self.backlog.take_if(|backlog| backlog.note_reads(reads)) {
            backlog.index(|(key, row, count)| _ = self.add(Key::new(vnode, key), row, count, scratch));
            self.backlog = Some(backlog);
        }
    }

    /// Does now what the first epochs would do to a bag that has been loaded.
    pub fn warm(&mut self, vnode: Vnode, scratch: &mut Vec<u8>) {
        if self.backlog.as_mut().is_some_and(|backlog| backlog.warm(vnode.index())) {
            self.prepare(vnode, 0, scratch);
        }
        self.backlog.take_if(|backlog| backlog.is_empty());
    }

    /// Moves a key's rows from a bag's backlog to its entries.
    pub fn file(&mut self, key: Key, scratch: &mut Vec<u8>) {
        let Some(mut backlog) = self.backlog.take() else { return };
        backlog.take_key(key, |(bytes, row, count)| _ = self.add(Key::new(key.vnode, bytes), row, count, scratch));
        self.backlog = Some(backlog);
    }

    /// The rows of the index entry with this key and value.
    #[inline]
    pub fn rows<'a>(&'a self, key: &[u8], value: &'a [u8]) -> Rows<'a> {
        let tree = self.extras.as_ref().filter(|_| value.is_empty()).map(|extras| &extras.trees[key]);
        Rows { run: Run(value), tree, stored: None }
    }

    /// Each key, row and count of an index.
    pub fn all_rows(&self) -> impl Iterator<Item = (&[u8], &[u8], i64)> {
        let rows = |(key, value)| self.rows(key, value).iter().map(move |(row, count)| (key, row, count));
        self.entries.iter().flat_map(rows)
    }

    /// Adds to an index, and returns the row's new count.
    #[inline]
    pub fn add(&mut self, key: Key, row: &[u8], count: i64, scratch: &mut Vec<u8>) -> i64 {
        let (found, run) = self.entries.find(key).unzip();
        if run.is_some_and(<[u8]>::is_empty) {
            let extras = self.extras.as_mut().expect("an empty entry stands for a tree");
            let tree = extras.trees.get_mut(key.bytes).expect("an empty entry stands for a tree");
            let before = Weight::of(tree);
            let count = tree.add(row, count, scratch);
            extras.weight.adjust(before, Weight::of(tree));
            if tree.is_empty() {
                extras.trees.remove(key.bytes);
                self.entries.set(key, found, None);
            }
            return count;
        }
        let count = Run(run.unwrap_or_default()).add(row, count, scratch);
        if Run(scratch).is_too_long() {
            let (extras, tree) = (self.extras.get_or_insert_default(), Tree::new(Run(scratch)));
            extras.weight.adjust(Weight::default(), Weight::of(&tree));
            extras.trees.insert(key.bytes.into(), tree);
            self.entries.set(key, found, Some(&[]));
        } else {
            self.entries.set(key, found, Some(&scratch[..]).filter(|run| !run.is_empty()));
        }
        count
    }

    /// `disk` is given if the vnode's sorted runs hold some of the table.
    #[inline]
    pub fn apply(
        &mut self,
        table: TableName,
        vnode: Vnode,
        record: Record,
        disk: Option<&Disk>,
        scratch: &mut Vec<u8>,
    ) {
        match record {
            Record::Set { key, value } => {
                let key = Key::new(vnode, key);
                let found = self.entries.find(key).map(|(found, _)| found);
                self.entries.set(key, found, value);
                if value.is_none() && disk.is_some_and(|disk| disk.may_have(table, key)) {
                    self.add_tombstone(key);
                }
            }
            Record::Add { key, row, count }
                if table.kind() == Kind::Bag && !self.backlog().is_some_and(Backlog::has_journal) =>
            {
                self.backlog_mut().add(std::iter::once((key, row, count)), false);
            }
            Record::Add { key, row, count } => {
                self.add(Key::new(vnode, key), row, count, scratch);
            }
        }
    }

    /// Removes an index's rows that sort below the bound, under every key.
    pub fn remove_below(&mut self, bound: &[u8]) {
        if self.backlog.is_some() {
            self.shrink_backlog(|backlog| backlog.remove_below(bound));
        }
        if let Some(Extras { trees, weight, .. }) = self.extras.as_deref_mut() {
            trees.retain(|_, tree| {
                let before = Weight::of(tree);
                tree.remove_below(bound);
                weight.adjust(before, Weight::of(tree));
                !tree.is_empty()
            });
        }
        let in_tree = |key: &[u8]| self.extras.as_ref().is_some_and(|extras| extras.trees.contains_key(key));
        if self
            .entries
            .iter()
            .any(|(key, run)| Run(run).next().map_or_else(|| !in_tree(key), |(row, _)| compare(row, bound).is_lt()))
        {
            self.entries.retain(|key, run| {
                let rest = Run(run).split(|row| compare(row, bound).is_lt()).1.0;
                (!rest.is_empty() || (run.is_empty() && in_tree(key))).then_some(rest)
            });
        }
    }
}

const PAGE_VNODES: usize = 64;

/// A table's shards. A vnode that never had a key takes no room.
pub(crate) struct Shards {
    /// For each page of vnodes, one more than its position in `places`, or zero.
    pages: [u8; VNODES / PAGE_VNODES + 1],
    /// For each vnode of a page, one more than its position in `shards`, or zero.
    places: Vec<[u16; PAGE_VNODES]>,
    shards: Vec<Shard>,
    /// Of each shard.
    vnodes: Vec<Vnode>,
}

impl Default for Shards {
    fn default() -> Self {
        Self { pages: [0; _], places: Vec::new(), shards: Vec::new(), vnodes: Vec::new() }
    }
}

impl Shards {
    #[inline]
    fn position(&self, vnode: Vnode) -> Option<usize> {
        let page = usize::from(self.pages[vnode.index() / PAGE_VNODES]).checked_sub(1)?;
        usize::from(self.places[page][vnode.index() % PAGE_VNODES]).checked_sub(1)
    }

    #[inline]
    pub fn get(&self, vnode: Vnode) -> Option<&Shard> {
        self.position(vnode).map(|position| &self.shards[position])
    }

    #[inline]
    pub fn get_or_insert(&mut self, vnode: Vnode) -> &mut Shard {
        let position = self.position(vnode).unwrap_or_else(|| self.insert(vnode));
        &mut self.shards[position]
    }

    #[cold]
    fn insert(&mut self, vnode: Vnode) -> usize {
        let page = &mut self.pages[vnode.index() / PAGE_VNODES];
        if *page == 0 {
            self.places.push([0; PAGE_VNODES]);
            *page = self.places.len() as u8;
        }
        self.shards.push(Shard::default());
        self.vnodes.push(vnode);
        self.places[usize::from(*page) - 1][vnode.index() % PAGE_VNODES] = self.shards.len() as u16;
        self.shards.len() - 1
    }

    /// Takes a vnode's shard out, which frees its place too.
    pub fn remove(&mut self, vnode: Vnode) -> Option<Shard> {
        let position = self.position(vnode)?;
        let last = self.vnodes[self.vnodes.len() - 1];
        for (vnode, place) in [(last, position as u16 + 1), (vnode, 0)] {
            let page = usize::from(self.pages[vnode.index() / PAGE_VNODES]) - 1;
            self.places[page][vnode.index() % PAGE_VNODES] = place;
        }
        self.vnodes.swap_remove(position);
        let shard = self.shards.swap_remove(position);
        if self.shards.is_empty() {
            *self = Self::default();
        } else if self.shards.len() * 3 <= self.shards.capacity() {
            self.shards.shrink_to(self.shards.len() * 3 / 2);
            self.vnodes.shrink_to(self.shards.len() * 3 / 2);
        }
        Some(shard)
    }

    /// Those that have a shard, in no particular order.
    pub fn vnodes(&self) -> &[Vnode] {
        &self.vnodes
    }

    pub fn iter(&self) -> impl Iterator<Item = (Vnode, &Shard)> {
        self.vnodes.iter().copied().zip(&self.shards)
    }

    /// The bytes that it holds apart from what the shards allocate.
    pub fn footprint(&self) -> usize {
        self.shards.capacity() * size_of::<Shard>() + size_of_val(&*self.places)
    }

    pub fn prefetch(&self, keys: &[Key]) {
        for keys in keys.chunks(PREFETCH_KEYS) {
            let mut tables = [None; PREFETCH_KEYS];
            for (entries, key) in tables.iter_mut().zip(keys) {
                *entries = self.get(key.vnode).map(|shard| &shard.entries);
                entries.inspect(|entries| prefetch(*entries));
            }
            for (entries, key) in tables.iter().zip(keys) {
                entries.inspect(|entries| entries.prefetch_bucket(key.hash));
            }
            for (entries, key) in tables.iter().zip(keys) {
                entries.inspect(|entries| entries.prefetch_entry(key.hash));
            }
        }
    }
}
