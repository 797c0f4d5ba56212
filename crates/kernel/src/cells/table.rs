//! The cells of one reader.
//!
//! A cell's key is a few words: for each path the number of its heavy key or zero, then the code of each label, and then the
//! range of each sum of floats. A cell has nothing of the terms of a path on which its key is heavy. So an edit of that key
//! only reads the cell.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::buffer::BooleanBuffer;
use foldhash::HashMap;
use foldhash::fast::RandomState;
use freshet_plan::Type;
use freshet_protocol::step::Step;
use freshet_rows::Batch;
use freshet_state::prefetch;
use indexmap::IndexSet;

use super::cut::{Cut, Term};
use super::heavy::KeyId;
use super::summary::{FACTS_MAX, FloatRange, Multiset, Scratch, Sum};
use super::terms::{Code, CodedRows, NULL, TRUE, TermId, Terms, UNFIT};
use crate::cache::{dictionary, gather};
use crate::shape::Shape;

/// Loops over cells ask for the memory of the one so far ahead.
const AHEAD: usize = 12;

/// A fact has a value that cells can't hold. The table is then of no more use.
pub struct Unfit;

/// A term, and the position of its path among the table's.
#[derive(Clone, Copy)]
struct Used {
    term: TermId,
    path: Option<usize>,
}

/// One measure of each cell.
enum Summaries {
    Integers(Vec<Sum>),
    /// With the position of their ranges in the keys.
    Floats(Vec<Sum>, usize),
    Values(Vec<Multiset>),
}

/// Some rows that were added: the cell and the count of each, and its value for each measure.
struct Change {
    step: Step,
    cells: Vec<u32>,
    counts: Vec<i64>,
    values: Vec<Vec<Code>>,
}

pub struct Table {
    pub paths: Vec<usize>,
    conditions: Vec<Used>,
    labels: Vec<Used>,
    measures: Vec<(Used, Summaries)>,
    /// The words of one key, and those of all.
    width: usize,
    keys: Vec<u32>,
    /// How many facts each cell has.
    counts: Vec<i64>,
    /// Each is zero or one more than a cell. They are probed linearly, and are at most half full.
    buckets: Vec<u32>,
    seed: u64,
    /// For each of the paths, the cells of each heavy key.
    of_key: Vec<HashMap<KeyId, Vec<u32>>>,
    /// How many facts have ever come or gone.
    changed_facts: u64,
    empty_cells: usize,
    /// Of the multisets, and of the lists of cells.
    heap_bytes: usize,
    journal: VecDeque<Change>,
    journaled_rows: usize,
}

pub type OtherKeys = IndexSet<KeyId, RandomState>;

/// The copies that cells are joined to when some keys of one path are edited.
pub struct Versions<'a> {
    pub path: usize,
    /// That path's columns have each key's old version and then its new one. Another path's have the rows of its `others`.
    pub coded: CodedRows<'a>,
    pub others: &'a [OtherKeys],
}

/// Rows for a reader's [rollup](Cut::rollup). Each has a value of its own for one measure at most.
#[derive(Default)]
pub struct Moved {
    /// Each cell, with the position of the version of its heavy key that it is joined to.
    cells: Vec<(u32, u32)>,
    /// For each of those and each measure, the value that all its facts have, or else NULL.
    shared_values: Vec<Code>,
    /// For each row, its position in `cells` and its count.
    of_row: Vec<u32>,
    counts: Vec<i64>,
    /// For each row, the position of its measure and the value of that.
    values: Vec<(usize, Code)>,
}

impl Moved {
    pub fn len(&self) -> usize {
        self.counts.len()
    }
}

/// Keeps the rows that pass a test, without a branch.
#[inline]
fn retain(rows: &mut Vec<u32>, mut passes: impl FnMut(usize) -> bool) {
    let mut len = 0;
    for at in 0..rows.len() {
        let row = rows[at];
        rows[len] = row;
        len += usize::from(passes(row as usize));
    }
    rows.truncate(len);
}

/// Makes room for more items with less slack than doubling leaves.
fn reserve<T>(items: &mut Vec<T>, more: usize) {
    if items.len() + more > items.capacity() {
        items.reserve_exact(more + items.len() / 4);
    }
}

fn grow<T: Default>(items: &mut Vec<T>, len: usize) {
    reserve(items, len - items.len());
    items.resize_with(len, T::default);
}

/// Visits the item of each of these cells, with the cell's position among them.
#[inline(always)]
fn update<T>(items: &mut [T], cells: &[u32], mut visit: impl FnMut(usize, &mut T)) {
    for (at, cell) in cells.iter().enumerate() {
        cells.get(at + AHEAD).inspect(|ahead| prefetch(items.as_ptr().wrapping_add(**ahead as usize)));
        visit(at, &mut items[*cell as usize]);
    }
}

impl Table {
    pub fn new(cut: &Cut, terms: &mut Terms, shape: &Shape) -> Self {
        let paths = cut.paths();
        let mut used = |term: &Term, is_measure| Used {
            term: terms.add(term, is_measure, shape),
            path: paths.iter().position(|path| term.path == Some(*path)),
        };
        let (mut width, mut measures) = (paths.len() + cut.labels.len(), Vec::new());
        for measure in &cut.measures {
            let summaries = match (measure.is_summed, measure.term.expr.ty) {
                (true, Type::Float8) => Summaries::Floats(Vec::new(), width),
                (true, _) => Summaries::Integers(Vec::new()),
                (false, _) => Summaries::Values(Vec::new()),
            };
            width += usize::from(matches!(summaries, Summaries::Floats(..)));
            measures.push((used(&measure.term, true), summaries));
        }
        Self {
            conditions: cut.conditions.iter().map(|term| used(term, false)).collect(),
            labels: cut.labels.iter().map(|term| used(term, false)).collect(),
            measures,
            width,
            keys: Vec::new(),
            counts: Vec::new(),
            buckets: vec![0; 16],
            seed: RandomState::default().hash_one(0) | 1,
            of_key: vec![HashMap::default(); paths.len()],
            changed_facts: 0,
            empty_cells: 0,
            heap_bytes: 0,
            journal: VecDeque::new(),
            journaled_rows: 0,
            paths,
        }
    }

    fn used(&self) -> impl Iterator<Item = &Used> {
        self.conditions.iter().chain(&self.labels).chain(self.measures.iter().map(|(used, _)| used))
    }

    pub fn terms(&self) -> impl Iterator<Item = TermId> {
        self.used().map(|used| used.term)
    }

    pub fn footprint(&self) -> usize {
        let each = size_of::<i64>() + self.measures.len() * size_of::<Sum>().max(size_of::<Multiset>());
        4 * (self.keys.capacity() + self.buckets.len())
            + each * self.counts.capacity()
            + self.heap_bytes
            + self.journaled_rows * (12 + size_of::<Code>() * self.measures.len())
    }

    #[inline(always)]
    fn hash(&self, key: &[u32]) -> u32 {
        let mix = |hash: u64, word: &u32| (hash.rotate_left(29) ^ u64::from(*word)).wrapping_mul(self.seed);
        (mix(key.iter().fold(0, mix), &0) >> 32) as u32
    }

    /// The bucket of a key's cell, or the free one that it would get.
    #[inline(always)]
    fn probe(&self, hash: u32, key: &[u32]) -> usize {
        let (mask, mut at) = (self.buckets.len() - 1, hash as usize);
        while let Some(cell) = self.buckets[at & mask].checked_sub(1) {
            let known = &self.keys[cell as usize * self.width..][..self.width];
            if known.iter().zip(key).fold(0, |bits, (a, b)| bits | a ^ b) == 0 {
                break;
            }
            at += 1;
        }
        at & mask
    }

    fn rehash(&mut self) {
        self.buckets = vec![0; (2 * self.counts.len() + 16).next_power_of_two()];
        let mask = self.buckets.len() - 1;
        for (key, cell) in self.keys.chunks(self.width).zip(1..) {
            let mut at = self.hash(key) as usize;
            while self.buckets[at & mask] != 0 {
                at += 1;
            }
            self.buckets[at & mask] = cell;
        }
    }

    fn list(&mut self, cell: usize) {
        for (of_key, key) in self.of_key.iter_mut().zip(&self.keys[cell * self.width..]).filter(|(_, key)| **key != 0) {
            let cells = of_key.entry(*key).or_default();
            self.heap_bytes -= 4 * cells.capacity();
            cells.push(cell as u32);
            self.heap_bytes += 4 * cells.capacity();
        }
    }

    /// The cell of each key. Those that are missing are made.
    fn find(&mut self, keys: &[u32]) -> Vec<u32> {
        let mut cells = Vec::from_iter(keys.chunks_exact(self.width).map(|key| self.hash(key)));
        for (at, key) in keys.chunks_exact(self.width).enumerate() {
            let home = |ahead: usize| Some(&self.buckets[*cells.get(at + ahead)? as usize & (self.buckets.len() - 1)]);
            home(2 * AHEAD).inspect(|bucket| prefetch(*bucket));
            home(AHEAD)
                .inspect(|it| prefetch(self.keys.as_ptr().wrapping_add(it.saturating_sub(1) as usize * self.width)));
            let bucket = self.probe(cells[at], key);
            cells[at] = self.buckets[bucket].checked_sub(1).unwrap_or_else(|| self.insert(bucket, key));
        }
        cells
    }

    #[inline(never)]
    fn insert(&mut self, bucket: usize, key: &[u32]) -> u32 {
        let cell = self.counts.len();
        reserve(&mut self.keys, key.len());
        self.keys.extend_from_slice(key);
        grow(&mut self.counts, cell + 1);
        self.buckets[bucket] = cell as u32 + 1;
        self.empty_cells += 1;
        self.list(cell);
        if 2 * cell >= self.buckets.len() {
            self.rehash();
        }
        cell as u32
    }

    /// Adds those of some rows that have a heavy key. `heavy` has, for each of the paths, that of each row or zero.
    pub fn add(
        &mut self,
        (rows, counts): (&BooleanBuffer, &[i64]),
        heavy: &[Option<Cow<[KeyId]>>],
        coded: &mut CodedRows,
        step: Step,
        scratch: &mut Scratch,
    ) -> Result<(), Unfit> {
        let has_key = |keys: &Cow<[KeyId]>| {
            let keys = &keys[..counts.len()];
            BooleanBuffer::collect_bool(keys.len(), |row| keys[row] != 0)
        };
        let Some(has_any) = heavy.iter().flatten().map(has_key).reduce(|a, b| &a | &b) else { return Ok(()) };
        let (mut rows, mut fits) = (Vec::from_iter((rows & &has_any).set_indices_u32()), true);
        let heavy_of = |used: &Used| heavy[used.path?].as_deref();
        for condition in &self.conditions {
            if rows.is_empty() {
                break;
            }
            let codes = coded.of(condition.term);
            let mut passes = |row: usize| {
                fits &= codes[row] != UNFIT;
                codes[row] == TRUE
            };
            match heavy_of(condition) {
                Some(key) => retain(&mut rows, |row| passes(row) | (key[row] != 0)),
                None => retain(&mut rows, passes),
            }
        }
        let counts = Vec::from_iter(rows.iter().map(|row| counts[*row as usize]));
        self.changed_facts = counts.iter().fold(self.changed_facts, |sum, it| sum.saturating_add(it.unsigned_abs()));
        if rows.is_empty() {
            return fits.then_some(()).ok_or(Unfit);
        }

        // Where a term's key is heavy, the cell has `blank` for it.
        let mut codes_of = |used: &Used, blank: Code| {
            let (codes, rows) = (coded.of(used.term), rows.iter().map(|row| *row as usize));
            let codes: Vec<Code> = match heavy_of(used) {
                Some(key) => {
                    rows.map(|row| std::hint::select_unpredictable(key[row] == 0, codes[row], blank)).collect()
                }
                None => rows.map(|row| codes[row]).collect(),
            };
            fits &= !codes.contains(&UNFIT);
            codes
        };
        let mut keys = vec![0; rows.len() * self.width];
        for (word, heavy) in heavy.iter().enumerate().filter_map(|(word, heavy)| Some((word, heavy.as_deref()?))) {
            keys.chunks_exact_mut(self.width).zip(&rows).for_each(|(key, row)| key[word] = heavy[*row as usize]);
        }
        for (label, word) in self.labels.iter().zip(self.paths.len()..) {
            keys.chunks_exact_mut(self.width).zip(codes_of(label, 0)).for_each(|(key, code)| key[word] = code as u32);
        }
        let values = Vec::from_iter(self.measures.iter().map(|(used, _)| codes_of(used, NULL)));
        if !fits || self.changed_facts > FACTS_MAX {
            return Err(Unfit);
        }
        for ((_, summaries), values) in self.measures.iter().zip(&values) {
            let Summaries::Floats(_, word) = summaries else { continue };
            for (key, value) in keys.chunks_exact_mut(self.width).zip(values) {
                key[*word] = FloatRange::of(*value).ok_or(Unfit)?.0.0;
            }
        }
        let change = Change { step, cells: self.find(&keys), counts, values };
        self.accumulate(&change, scratch);
        self.journaled_rows += rows.len();
        self.journal.push_back(change);
        Ok(())
    }

    /// Takes back the steps after this one.
    pub fn undo(&mut self, step: Step, scratch: &mut Scratch) {
        while let Some(mut change) = self.journal.pop_back_if(|change| change.step > step) {
            change.counts.iter_mut().for_each(|count| *count = -*count);
            self.accumulate(&change, scratch);
            self.journaled_rows -= change.cells.len();
        }
    }

    /// The steps up to this one will not be undone.
    pub fn forget(&mut self, step: Step) {
        let before = self.journaled_rows;
        while let Some(change) = self.journal.pop_front_if(|change| change.step <= step) {
            self.journaled_rows -= change.cells.len();
        }
        if self.journaled_rows < before && self.empty_cells > self.counts.len() / 2 {
            self.remove_empty_cells();
        }
    }

    fn accumulate(&mut self, Change { cells, counts, values, .. }: &Change, scratch: &mut Scratch) {
        let (mut empty_cells, mut heap_bytes) = (self.empty_cells, self.heap_bytes);
        update(&mut self.counts, cells, |at, count| {
            empty_cells -= usize::from(*count == 0);
            *count += counts[at];
            empty_cells += usize::from(*count == 0);
        });
        for ((_, summaries), values) in self.measures.iter_mut().zip(values) {
            let count = |at: usize| if values[at] == NULL { 0 } else { counts[at] };
            match summaries {
                Summaries::Integers(sums) => {
                    grow(sums, self.counts.len());
                    update(sums, cells, |at, sum| sum.add(values[at].into(), count(at)));
                }
                Summaries::Floats(sums, _) => {
                    grow(sums, self.counts.len());
                    update(sums, cells, |at, sum| sum.add(FloatRange::of(values[at]).map_or(0, |it| it.1), count(at)));
                }
                Summaries::Values(sets) => {
                    grow(sets, self.counts.len());
                    for (first, cells) in (0..).step_by(8 * AHEAD).zip(cells.chunks(8 * AHEAD)) {
                        update(sets, cells, |_, set| set.prefetch());
                        for (at, cell) in (first..).zip(cells).filter(|(at, _)| count(*at) != 0) {
                            let set = &mut sets[*cell as usize];
                            heap_bytes -= set.heap_bytes();
                            set.add(values[at], counts[at], scratch);
                            heap_bytes += set.heap_bytes();
                        }
                    }
                }
            }
        }
        (self.empty_cells, self.heap_bytes) = (empty_cells, heap_bytes);
    }

    /// Those stay that the journal refers to.
    fn remove_empty_cells(&mut self) {
        fn sieve<T>(items: &mut Vec<T>, is_kept: &[bool], width: usize) {
            let mut are_kept = is_kept.iter().flat_map(|is_kept| std::iter::repeat_n(*is_kept, width));
            items.retain(|_| are_kept.next() == Some(true));
            items.shrink_to_fit();
        }
        let mut is_kept = Vec::from_iter(self.counts.iter().map(|count| *count != 0));
        self.journal.iter().flat_map(|change| &change.cells).for_each(|cell| is_kept[*cell as usize] = true);
        let places =
            Vec::from_iter(is_kept.iter().scan(0, |len, it| Some(std::mem::replace(len, *len + u32::from(*it)))));
        self.journal.iter_mut().flat_map(|change| &mut change.cells).for_each(|cell| *cell = places[*cell as usize]);
        self.heap_bytes = 0;
        sieve(&mut self.keys, &is_kept, self.width);
        for (_, summaries) in &mut self.measures {
            match summaries {
                Summaries::Integers(sums) | Summaries::Floats(sums, _) => sieve(sums, &is_kept, 1),
                Summaries::Values(sets) => {
                    sieve(sets, &is_kept, 1);
                    self.heap_bytes += sets.iter().map(Multiset::heap_bytes).sum::<usize>();
                }
            }
        }
        sieve(&mut self.counts, &is_kept, 1);
        self.empty_cells = self.counts.iter().filter(|count| **count == 0).count();
        self.of_key.iter_mut().for_each(HashMap::clear);
        (0..self.counts.len()).for_each(|cell| self.list(cell));
        self.rehash();
    }

    /// Whether cells can be joined to some versions, of which each path has so many.
    pub fn fits(&self, versions: &mut CodedRows, rows_of: impl Fn(usize) -> usize) -> bool {
        let mut rows = self.used().filter_map(|used| Some((used.term, rows_of(self.paths[used.path?]))));
        rows.all(|(term, len)| len == 0 || !versions.of(term)[..len].contains(&UNFIT))
    }

    /// The code of a term in a cell that is joined to a version, if it is that of a heavy key.
    #[inline]
    fn joined_code(&self, used: &Used, cell: usize, versions: &mut Versions, version: usize) -> Option<Code> {
        let (path, key) = (self.paths[used.path?], self.keys[cell * self.width + used.path?]);
        let row = if path == versions.path { version } else { versions.others[path].get_index_of(&key)? };
        Some(versions.coded.of(used.term)[row])
    }

    /// Joins the cells of a heavy key to one of the `versions` of its row, from the cell at position `from` on. Even versions are
    /// old, and are retracted. It stops once there are `rows_max` rows, and then returns where to go on.
    pub fn join(
        &mut self,
        key: KeyId,
        (versions, version): (&mut Versions, usize),
        (from, rows_max): (usize, usize),
        moved: &mut Moved,
        scratch: &mut Scratch,
    ) -> Option<usize> {
        let path = self.paths.iter().position(|it| *it == versions.path);
        if self.conditions.iter().any(|it| it.path == path && versions.coded.of(it.term)[version] != TRUE) {
            return None;
        }
        let (cells, sign) = (self.of_key[path?].get(&key)?, if version.is_multiple_of(2) { -1 } else { 1 });
        for (at, cell) in cells.iter().map(|cell| *cell as usize).enumerate().skip(from) {
            if moved.len() >= rows_max {
                return Some(at);
            }
            if let Some(ahead) = cells.get(at + AHEAD).map(|cell| *cell as usize) {
                prefetch(&raw const self.counts[ahead]);
                self.measures.iter().for_each(|(_, summaries)| match summaries {
                    Summaries::Integers(sums) | Summaries::Floats(sums, _) => prefetch(&raw const sums[ahead]),
                    Summaries::Values(sets) => prefetch(&raw const sets[ahead]),
                });
            }
            let (facts, first_row) = (self.counts[cell], moved.len());
            assert!(facts >= 0, "a cell loses only the facts that it has");
            let mut fails =
                |condition| self.joined_code(condition, cell, versions, version).is_some_and(|it| it != TRUE);
            if facts == 0 || self.conditions.iter().any(&mut fails) {
                continue;
            }
            for measure in 0..self.measures.len() {
                let joined = self.joined_code(&self.measures[measure].0, cell, versions, version);
                let start = moved.len();
                let mut push = |value: Code, count: i64| {
                    if count != 0 {
                        moved.values.push((measure, value));
                        moved.counts.push(sign * count);
                    }
                };
                match &mut self.measures[measure].1 {
                    _ if let Some(code) = joined => push(code, facts),
                    Summaries::Integers(sums) => sums[cell].integers(push),
                    Summaries::Floats(sums, word) => {
                        sums[cell].floats(FloatRange(self.keys[cell * self.width + *word]), push);
                    }
                    Summaries::Values(sets) => {
                        self.heap_bytes -= sets[cell].heap_bytes();
                        sets[cell].entries(scratch).iter().for_each(|(value, count)| push(*value, *count));
                        self.heap_bytes += sets[cell].heap_bytes();
                    }
                }
                let is_shared = moved.counts[start..] == [sign * facts];
                moved.shared_values.push(moved.values.pop_if(|_| is_shared).map_or(NULL, |(_, value)| value));
                moved.counts.truncate(moved.values.len());
            }
            // A row without a value of its own makes the counts add up to the number of facts.
            let rest = sign * facts - moved.counts[first_row..].iter().sum::<i64>();
            if rest != 0 {
                moved.values.push((usize::MAX, NULL));
                moved.counts.push(rest);
            }
            moved.of_row.resize(moved.len(), moved.cells.len() as u32);
            moved.cells.push((cell as u32, version as u32));
        }
        None
    }

    /// Lists the other heavy keys of one's cells, and returns about the most records that joining those to a version can make.
    pub fn survey(&self, (path, key): (usize, KeyId), others: &mut [OtherKeys]) -> usize {
        let of_path = self.paths.iter().position(|it| *it == path).map(|at| &self.of_key[at]);
        let cells = of_path.and_then(|of_key| of_key.get(&key)).map_or(&[][..], Vec::as_slice);
        for (word, other) in
            self.paths.iter().enumerate().filter(|(at, it)| **it != path && !self.of_key[*at].is_empty())
        {
            let keys = cells.iter().map(|cell| self.keys[*cell as usize * self.width + word]);
            others[*other].extend(keys.filter(|key| *key != 0));
        }
        let of_measure = |(_, summaries): &(Used, Summaries)| match summaries {
            Summaries::Values(sets) => cells.iter().map(|cell| sets[*cell as usize].len_max()).sum(),
            _ => 0,
        };
        cells.len() + self.measures.iter().map(of_measure).sum::<usize>()
    }

    /// Makes a batch of what [`Table::join`] has found.
    pub fn batch(&self, reader: usize, moved: Moved, versions: &mut Versions) -> Batch {
        let mut columns: Vec<ArrayRef> = vec![Arc::new(UInt32Array::from_value(reader as u32, moved.len()))];
        for (measure, (used, _)) in self.measures.iter().enumerate() {
            let codes = moved.values.iter().zip(&moved.of_row).map(|((of, code), cell)| {
                let shared = moved.shared_values[*cell as usize * self.measures.len() + measure];
                std::hint::select_unpredictable(*of == measure, *code, shared)
            });
            columns.push(versions.coded.terms.decode(used.term, &Vec::from_iter(codes)));
        }
        for (used, word) in self.labels.iter().zip(self.paths.len()..) {
            let codes = moved.cells.iter().map(|&(cell, version)| {
                let joined = self.joined_code(used, cell as usize, versions, version as usize);
                joined.unwrap_or_else(|| self.keys[cell as usize * self.width + word].into())
            });
            let mut distinct = IndexSet::<Code, RandomState>::default();
            let of_cell = Vec::from_iter(codes.map(|code| distinct.insert_full(code).0 as u32));
            let values = versions.coded.terms.decode(used.term, &Vec::from_iter(distinct));
            columns.push(Arc::new(dictionary(gather(&of_cell, &moved.of_row), values)));
        }
        Batch::new(columns, moved.counts)
    }
}
