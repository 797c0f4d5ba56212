//! Where one side's rows are kept.

use freshet_protocol::Vnode;
use freshet_state::{Bag, Index, Key, PREFETCH_KEYS, Rows, compare};

use crate::change::Change;
use crate::counts;

/// A side is mostly written without being read, so only a change with more copies than this is checked against the stored count.
const UNCHECKED_COPIES_MAX: i64 = 1 << 16;

/// A checked change may leave this many copies of a row. From there it takes 2^46 unchecked changes of that row to overflow.
const STORED_COPIES_MAX: i128 = 1 << 62;

/// A key with no more rows than this is read in one go, and in no order.
pub const FEW_ROWS: usize = 32;
/// A step can't end among rows that are in no order, so they must not be larger than this.
const UNORDERED_BYTES_MAX: usize = 256 << 10;

/// A bag is much cheaper to write. It puts a key's rows in order only when they are many, and are read.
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

    pub fn size(&self, vnode: Vnode) -> u64 {
        match self {
            Kept::Ordered(index) => index.size(vnode),
            Kept::Unordered(bag) => bag.size(vnode),
        }
    }

    pub fn for_each_term(&self, vnode: Vnode, bytes_max: u64, visit: impl FnMut(Key, &[u8], i64)) {
        match self {
            Kept::Ordered(index) => index.for_each_term(vnode, bytes_max, visit),
            Kept::Unordered(bag) => bag.for_each_term(vnode, bytes_max, visit),
        }
    }

    pub fn discard(&mut self, key: Key, row: &[u8], count: i64) {
        match self {
            Kept::Ordered(index) => index.discard(key, row, count),
            Kept::Unordered(bag) => bag.discard(key, row, count),
        }
    }

    /// Announces that these keys will be read. It is quickest if those of one vnode are together.
    pub fn prepare<'k>(&mut self, keys: impl Iterator<Item = Key<'k>>) {
        if let Kept::Unordered(bag) = self {
            bag.prepare_all(keys);
        }
    }

    /// How many keys to give [`Kept::prefetch`] at a time.
    pub fn prefetch_keys(&self) -> usize {
        match self {
            Kept::Ordered(index) => index.prefetch_keys(),
            Kept::Unordered(bag) => bag.prefetch_keys(),
        }
    }

    pub fn prefetch(&self, keys: &[Key]) {
        match self {
            Kept::Ordered(index) => index.prefetch(keys),
            Kept::Unordered(bag) => bag.prefetch_rows(keys),
        }
    }

    /// Makes `rows` those of a key, unless it has more than `rows_max`, or some that must first be added up. It then returns
    /// false, and the key must be [filed](Kept::file).
    #[inline]
    pub fn few_rows<'s>(&'s self, key: Key, rows_max: usize, rows: &mut Vec<(&'s [u8], i64)>) -> bool {
        rows.clear();
        let Kept::Unordered(bag) = self else { return false };
        let mut bytes = 0;
        bag.find(key, |row, count| {
            rows.push((row, count));
            bytes += row.len();
            count > 0 && rows.len() <= rows_max && (bytes <= UNORDERED_BYTES_MAX || rows.len() == 1)
        })
    }

    /// Puts a key's rows in order, until the next are added.
    pub fn file(&mut self, key: Key) {
        if let Kept::Unordered(bag) = self {
            bag.file(key);
        }
    }

    /// The rows of a key that has been filed. A cursor can point into them.
    #[inline]
    pub fn filed_rows(&self, key: Key) -> Rows<'_> {
        match self {
            Kept::Ordered(index) => index.rows(key),
            Kept::Unordered(bag) => bag.filed_rows(key),
        }
    }

    /// For each key, whether it has any row.
    pub fn has_rows(&mut self, keys: &[Key]) -> Vec<bool> {
        self.prepare(keys.iter().copied());
        let mut answers = Vec::with_capacity(keys.len());
        for keys in keys.chunks(self.prefetch_keys()) {
            self.prefetch(keys);
            let (mut rows, mut unknown) = (Vec::new(), Vec::new());
            for key in keys {
                if let Kept::Unordered(bag) = &*self
                    && let Some(answer) = bag.has_rows(*key)
                {
                    answers.push(answer);
                    continue;
                }
                if !self.few_rows(*key, FEW_ROWS, &mut rows) {
                    unknown.push((answers.len(), *key));
                }
                answers.push(!rows.is_empty());
            }
            for (at, key) in unknown {
                self.file(key);
                answers[at] = !self.filed_rows(key).is_empty();
            }
        }
        answers
    }

    /// All of a key's rows.
    pub fn rows(&self, key: Key) -> Vec<(&[u8], i64)> {
        match self {
            Kept::Ordered(index) => index.rows(key).iter().collect(),
            Kept::Unordered(bag) => bag.rows(key),
        }
    }
}

/// Leaves each row once, with the sum of its counts.
pub fn add_up(rows: &mut Vec<(&[u8], i64)>) {
    rows.sort_unstable_by(|a, b| compare(a.0, b.0));
    rows.dedup_by(|next, kept| {
        let is_same = next.0 == kept.0;
        if is_same {
            kept.1 = counts::add(kept.1, next.1);
        }
        is_same
    });
}

/// Adds changes to a bag, whose counts would wrap around by themselves. It is quickest if those of one vnode are together.
pub fn add_to_bag(bag: &mut Bag, changes: &[Change]) {
    let is_unchecked = |change: &Change| change.count <= UNCHECKED_COPIES_MAX;
    let runs: Vec<_> = changes.chunk_by(|a, b| a.key.vnode() == b.key.vnode() && is_unchecked(b)).collect();
    let mut keys = Vec::with_capacity(PREFETCH_KEYS);
    for runs in runs.chunks(PREFETCH_KEYS) {
        keys.clear();
        keys.extend(runs.iter().map(|run| run[0].key));
        bag.prefetch(&keys);
        for run in runs {
            if !is_unchecked(&run[0]) {
                check_room(bag, &run[0]);
            }
            bag.add_all(run[0].key.vnode(), run.iter().map(|change| (change.key.bytes(), change.row, change.count)));
        }
    }
}

/// Adds a change to an index without reading its key, which may be on disk.
#[inline]
pub fn append_to_index(index: &mut Index, change: &Change) {
    if change.count > UNCHECKED_COPIES_MAX {
        let stored = index.rows(change.key).count(change.row);
        if i128::from(stored) + i128::from(change.count) > STORED_COPIES_MAX {
            counts::overflow();
        }
    }
    index.append(change.key, change.row, change.count);
}

#[cold]
fn check_room(bag: &mut Bag, change: &Change) {
    bag.prepare(change.key.vnode());
    let stored = bag.rows(change.key).into_iter().filter(|(row, _)| *row == change.row);
    if stored.map(|(_, count)| i128::from(count)).sum::<i128>() + i128::from(change.count) > STORED_COPIES_MAX {
        counts::overflow();
    }
}
