//! Joins a chunk of facts to their shards' copies, and hands it to the readers that it concerns.
//!
//! Only the paths and the columns are read that a concerned reader needs. A replay makes two batches, its *sides*: one that
//! retracts the facts with the old copies, and one that adds them with the new ones. Those have the very same arrays for all
//! columns that the edits leave as they are, and so readers evaluate those once too.

use std::rc::Rc;

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::{DataType, UInt32Type};
use freshet_operators::sizes::Size;
use freshet_operators::{Emit, OverBudget, counts};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, Batch};
use freshet_rowstore::{Rows, Scanned, unread};

use crate::cache::Cache;
use crate::keys::StoredKeys;
use crate::readers::{ReaderSets, Readers};
use crate::shards::{Shards, copies_of};
use crate::values::{decode, dictionary, gather};

/// A batch is cut so that its columns would take no more than this if a reader copied out all its dimension values.
const JOINED_BYTES_MAX: Size = Size::new(8 * BATCH_BYTES_MAX);

/// Facts that are joined together.
pub struct Chunk<'a> {
    pub facts: &'a Rows<'a>,
    /// For each fact, its shard, and the position of its readers among the `sets`. In a replay those are the readers for which it
    /// is retracted, and it is added for the next set.
    pub shards: &'a [Vnode],
    pub concerns: &'a [u32],
    pub sets: &'a ReaderSets,
    pub edited: Option<Edited<'a>>,
}

/// The path for whose edits a chunk is replayed.
#[derive(Clone, Copy)]
pub struct Edited<'a> {
    pub path: usize,
    /// For each set of readers, the copy that its rows are joined to.
    pub versions: &'a [&'a [u8]],
}

/// One of the batches that a chunk makes.
struct Side {
    /// What is added to a fact's position among the sets.
    offset: usize,
    /// For each path that is needed, the slot of each fact.
    slots: Vec<Rc<Vec<u32>>>,
}

impl Shards<'_> {
    pub fn join(&self, chunk: &Chunk, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (shape, interests, len) = (&self.plan.shape, &self.plan.interests, chunk.facts.len());
        let used = chunk.sets.used(chunk.concerns);
        let has_readers = |offset: &usize| used.iter().any(|set| chunk.sets.has_any(set + offset));
        let offsets = (0..=usize::from(chunk.edited.is_some())).filter(has_readers);
        let mut sides =
            Vec::from_iter(offsets.map(|offset| Side { offset, slots: vec![Rc::default(); shape.paths.len()] }));
        if sides.is_empty() {
            return Ok(());
        }
        let concerned = chunk.sets.union(sides.iter().flat_map(|side| used.iter().map(|set| set + side.offset)));
        let cache = &mut *self.cache.borrow_mut();
        cache.trim(self.plan, self.cache_room);
        // The edited path's copies are known without the paths that lead to it.
        let is_edited = |path| chunk.edited.is_some_and(|edited| edited.path == path);
        let mut is_needed: Vec<bool> = interests.paths.iter().map(|it| it.readers.overlaps(&concerned)).collect();
        for (at, path) in shape.paths.iter().enumerate().rev().filter(|(at, _)| !is_edited(*at)) {
            path.parent.inspect(|parent| is_needed[*parent] |= is_needed[at]);
        }
        let needed = || shape.paths.iter().enumerate().filter(|(at, _)| is_needed[*at]);

        let roots = shape.roots().filter(|path| is_needed[*path] && !is_edited(*path));
        let is_wanted = |column: usize| {
            interests.facts.columns[column].overlaps(&concerned)
                || roots.clone().any(|path| self.plan.keys[path].columns.contains(&column))
        };
        let own = chunk.facts.scan(&shape.fact_types, is_wanted);
        for (at, path) in needed() {
            let mut of_sides = match (chunk.edited, path.parent) {
                (Some(edited), _) if is_edited(at) => self.version_slots(cache, edited, chunk, (&used, &concerned), &sides),
                (_, None) => vec![cache.referred_slots(self.plan, at, &own, len)],
                (_, Some(parent)) => {
                    let link = shape.paths[parent].children.partition_point(|child| *child < at);
                    let of_parent = sides.chunk_by(|a, b| Rc::ptr_eq(&a.slots[parent], &b.slots[parent]));
                    of_parent
                        .map(|it| cache.paths[parent].links[link].gather(&it[0].slots[parent], |slot| slot as u32))
                        .collect()
                }
            };
            of_sides.dedup();
            of_sides.iter().for_each(|slots| self.fill_missing(cache, at, slots, chunk));
            let of_sides = Vec::from_iter(of_sides.into_iter().map(Rc::new));
            sides.iter_mut().zip(of_sides.iter().cycle()).for_each(|(side, slots)| side.slots[at] = slots.clone());
        }

        let mut columns = vec![unread(len); shape.width];
        self.add_own_columns(cache, own, &concerned, &mut columns);
        let (counts, widest) = (chunk.facts.counts(), needed().map(|(at, _)| cache.paths[at].widest).sum());
        for (number, side) in sides.iter().enumerate() {
            for (at, path) in needed() {
                let (copies, slots) = (&mut cache.paths[at], &side.slots[at]);
                let before = number.checked_sub(1).map(|before| &sides[before].slots[at]);
                let is_due = |column: usize| {
                    let is_as_before =
                        |before| Rc::ptr_eq(before, slots) || copies.columns[column].are_equal(before, slots);
                    interests.paths[at].columns[column].overlaps(&concerned) && !before.is_some_and(is_as_before)
                };
                let are_due = Vec::from_iter((0..path.types.len()).map(is_due));
                let put = |column: usize, values| columns[path.first_column + path.copied[column]] = values;
                copies.columns(&path.types, slots, |column| are_due[column], put);
            }
            let batch = side.batch(chunk, &used, Batch::new(columns.clone(), counts.clone()), interests.readers);
            emit(batch, widest, out)?;
        }
        Ok(())
    }

    /// Puts the versions of edited rows into slots, and returns that of each fact for each side.
    fn version_slots(
        &self,
        cache: &mut Cache,
        edited: Edited,
        chunk: &Chunk,
        (used, concerned): (&[usize], &Readers),
        sides: &[Side],
    ) -> Vec<Vec<u32>> {
        let spare = cache.paths[edited.path].spare_slots(sides.len() * used.len());
        let versions = sides.iter().flat_map(|side| used.iter().map(|set| edited.versions[set + side.offset]));
        cache.fill(self.plan, edited.path, &spare, &Vec::from_iter(versions), concerned);
        let mut of_set = vec![0; edited.versions.len()];
        let of_side = |spare: &[u32]| {
            used.iter().zip(spare).for_each(|(set, slot)| of_set[*set] = *slot);
            gather(&of_set, chunk.concerns)
        };
        spare.chunks(used.len()).map(of_side).collect()
    }

    /// Reads the copies that the cache lacks. `slots` has that of each fact.
    fn fill_missing(&self, cache: &mut Cache, path: usize, slots: &[u32], chunk: &Chunk) {
        let (own, mut missing, mut stored) = (&mut cache.paths[path], Vec::new(), StoredKeys::default());
        for fact in own.claim_empty(slots, chunk.edited.is_some()) {
            missing.push(slots[fact]);
            stored.push(self.numbers[path], chunk.shards[fact], |key| {
                if self.plan.terms[path].is_none() {
                    own.slots.write_key(slots[fact], key);
                }
            });
        }
        if !missing.is_empty() {
            let rows = Vec::from_iter(copies_of(&self.copies, &stored.hashed()));
            cache.fill(self.plan, path, &missing, &rows, &self.plan.interests.running);
        }
    }

    fn add_own_columns(
        &self,
        cache: &mut Cache,
        own: Vec<Option<Scanned>>,
        concerned: &Readers,
        columns: &mut [ArrayRef],
    ) {
        for (at, scanned) in own.into_iter().enumerate() {
            let (ty, coded) = (self.plan.shape.fact_types[at], &mut cache.facts[at]);
            columns[at] = match scanned.filter(|_| self.plan.interests.facts.columns[at].overlaps(concerned)) {
                None => continue,
                Some(Scanned::Array(array)) => array,
                Some(Scanned::Fields(fields, positions)) => {
                    match coded.as_mut().and_then(|it| Some((it.codes(&fields)?, it))) {
                        Some((codes, coded)) => coded.column(ty, gather(&codes, &positions)),
                        None => {
                            *coded = None;
                            dictionary(positions.into(), decode(ty, fields))
                        }
                    }
                }
            };
        }
    }
}

impl Side {
    /// Gives the joined facts their signs, and the columns that tell each reader's rows. `used` are the chunk's sets.
    fn batch(&self, chunk: &Chunk, used: &[usize], mut joined: Batch, readers: usize) -> Batch {
        let mut of_row = Vec::from_iter(chunk.concerns.iter().map(|set| set + self.offset as u32));
        let mut used = Vec::from_iter(used.iter().map(|set| set + self.offset));
        if chunk.edited.is_some() && self.offset == 0 {
            joined.counts = joined.counts.iter().map(|count| counts::multiply(*count, -1)).collect();
        }
        if used.iter().any(|set| !chunk.sets.has_any(*set)) {
            let rows = Vec::from_iter(
                (0..of_row.len() as u32).filter(|row| chunk.sets.has_any(of_row[*row as usize] as usize)),
            );
            // Facts that concern nobody are left out if that saves readers more than the shared arrays do.
            if 2 * rows.len() <= of_row.len() {
                used.retain(|set| chunk.sets.has_any(*set));
                of_row = gather(&of_row, &rows);
                let counts = Vec::from_iter(rows.iter().map(|row| joined.counts[*row as usize]));
                let (nothing, rows) = (unread(rows.len()), UInt32Array::from(rows));
                let taken = |column: &ArrayRef| match column.data_type() {
                    DataType::Null => nothing.clone(),
                    _ => take(column, &rows, None).expect("a bounded chunk"),
                };
                joined = Batch::new(joined.columns.iter().map(taken).collect(), counts);
            }
        }
        joined.columns.extend(chunk.sets.columns(&of_row, &used, readers));
        joined
    }
}

/// `widest` is the most that the copies of one row take.
fn emit(joined: Batch, widest: usize, out: &mut dyn Emit) -> Result<(), OverBudget> {
    if widest * joined.len() <= JOINED_BYTES_MAX.get() {
        return out.emit(0, joined);
    }
    let mut sizes = vec![0; joined.len()];
    for column in joined.columns.iter().filter_map(|column| column.as_dictionary_opt::<UInt32Type>()) {
        let values = Batch::inserts(vec![column.values().clone()], column.values().len());
        sizes
            .iter_mut()
            .zip(column.keys().values())
            .for_each(|(size, at)| *size += 1 + values.variable_bytes(*at as usize));
    }
    let (mut start, mut bytes) = (0, 0);
    for (row, size) in sizes.into_iter().enumerate() {
        bytes += size;
        if bytes >= JOINED_BYTES_MAX.get() || row + 1 == joined.len() {
            out.emit(0, joined.slice(start..row + 1))?;
            (start, bytes) = (row + 1, 0);
        }
    }
    Ok(())
}
