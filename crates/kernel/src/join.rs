//! Joins a chunk of facts to their shards' copies, and hands it to the readers that it concerns.
//!
//! Only the paths and the columns are read that a concerned reader needs.

use arrow::array::ArrayRef;
use arrow::compute::take;
use freshet_operators::sizes::Size;
use freshet_operators::{Emit, OverBudget, counts};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, Batch, Codec};
use freshet_rowstore::{FieldBuffer, Rows, unread};

use crate::cache::{Cache, gather};
use crate::cells::ShareId;
use crate::keys::StoredKeys;
use crate::readers::{ReaderSets, Readers};
use crate::shards::{Shards, copies_of};

/// A batch is cut so that its columns would take no more than this if a reader copied out all its dimension values.
const JOINED_BYTES_MAX: Size = Size::new(8 * BATCH_BYTES_MAX);

/// Facts that are joined together.
pub struct Chunk<'a> {
    pub facts: &'a Rows<'a>,
    /// Of each fact.
    pub shards: &'a [Vnode],
    /// For each row of the output, the position of its fact, and that of its readers among the `sets`.
    pub picks: Vec<u32>,
    pub concerns: Vec<u32>,
    pub sets: &'a ReaderSets,
    pub edited: Option<Edited<'a>>,
}

/// The path for whose edits a chunk is replayed.
#[derive(Clone, Copy)]
pub struct Edited<'a> {
    pub path: usize,
    /// For each set of readers, the copy that its rows are joined to. The even ones are old, and their rows are retracted.
    pub versions: &'a [&'a [u8]],
    /// For each two sets, the share of their facts. A window has none.
    pub shares: &'a [ShareId],
}

impl Shards<'_> {
    pub fn join(&self, chunk: &Chunk, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (shape, interests, len) = (&self.plan.shape, &self.plan.interests, chunk.picks.len());
        if len == 0 {
            return Ok(());
        }
        let cache = &mut *self.cache.borrow_mut();
        cache.trim(self.plan, self.cache_bytes_max);
        let used_sets = chunk.sets.used(&chunk.concerns);
        let concerned = chunk.sets.union(used_sets.iter().copied());
        // The edited path's copies are known without the paths that lead to it.
        let is_edited = |path| chunk.edited.is_some_and(|edited| edited.path == path);
        let mut is_needed: Vec<bool> = interests.paths.iter().map(|it| it.readers.overlaps(&concerned)).collect();
        for (at, path) in shape.paths.iter().enumerate().rev().filter(|(at, _)| !is_edited(*at)) {
            path.parent.inspect(|parent| is_needed[*parent] |= is_needed[at]);
        }

        let roots = shape.roots().filter(|path| is_needed[*path] && !is_edited(*path));
        // Packed facts yield a column directly, unless it is to be coded.
        let is_plain = matches!(chunk.facts, Rows::Plain(_));
        let is_wanted = |column: usize| {
            interests.facts.columns[column].overlaps(&concerned) && (is_plain || cache.facts[column].is_some())
                || roots.clone().any(|path| self.plan.keys[path].columns.contains(&column))
        };
        let mut buffer = FieldBuffer::default();
        let fields = chunk.facts.fields(&shape.fact_types, is_wanted, &mut buffer);
        let (mut columns, mut slots) = (vec![unread(len); shape.width], vec![Vec::new(); shape.paths.len()]);
        for (at, path) in shape.paths.iter().enumerate().filter(|(at, _)| is_needed[*at]) {
            slots[at] = match (chunk.edited, path.parent) {
                (Some(Edited { versions, .. }), _) if is_edited(at) => {
                    let (spare, mut of_set) = (cache.paths[at].spare_slots(used_sets.len()), vec![0; versions.len()]);
                    cache.fill(self.plan, at, &spare, &Vec::from_iter(used_sets.iter().map(|set| versions[*set])));
                    used_sets.iter().zip(spare).for_each(|(set, slot)| of_set[*set] = slot);
                    gather(&of_set, &chunk.concerns)
                }
                (_, Some(parent)) => {
                    let link = shape.paths[parent].children.partition_point(|child| *child < at);
                    gather(&cache.paths[parent].links[link], &slots[parent])
                }
                (_, None) => gather(&cache.referred_slots(self.plan, at, &fields, chunk.facts.len()), &chunk.picks),
            };
            self.fill_missing(cache, at, &slots[at], chunk);
            let is_wanted = |column: usize| interests.paths[at].columns[column].overlaps(&concerned);
            let put = |column: usize, values| columns[path.first_column + path.copied[column]] = values;
            cache.paths[at].columns(&path.types, &slots[at], is_wanted, put);
        }
        self.add_own_columns(cache, chunk, fields, &concerned, &mut columns);
        columns.extend(chunk.sets.columns(&chunk.concerns, &used_sets, interests.readers));

        let fact_counts = chunk.facts.counts();
        let count = |(fact, set): (&u32, &u32)| {
            let is_retracted = chunk.edited.is_some() && set % 2 == 0;
            counts::multiply(fact_counts[*fact as usize], if is_retracted { -1 } else { 1 })
        };
        let joined = Batch::new(columns, chunk.picks.iter().zip(&chunk.concerns).map(count).collect::<Vec<i64>>());
        self.cells.borrow_mut().add(chunk, &joined, cache, &slots);
        emit(joined, cache, &slots, out)
    }

    /// Reads the copies that the cache lacks. `slots` has that of each row of the output.
    fn fill_missing(&self, cache: &mut Cache, path: usize, slots: &[u32], chunk: &Chunk) {
        let (own, mut missing, mut shards) = (&mut cache.paths[path], Vec::new(), Vec::new());
        for (row, slot) in slots.iter().enumerate() {
            if !own.is_filled[*slot as usize] {
                own.is_filled[*slot as usize] = true;
                missing.push(*slot);
                shards.push(chunk.shards[chunk.picks[row] as usize]);
            }
        }
        if !missing.is_empty() {
            let key = |slot: &u32| if self.plan.terms[path].is_some() { &[] } else { own.key(*slot) };
            let stored = StoredKeys::new(self.numbers[path], shards.into_iter().zip(missing.iter().map(key)));
            cache.fill(self.plan, path, &missing, &Vec::from_iter(copies_of(&self.copies, &stored.hashed())));
        }
    }

    fn add_own_columns(
        &self,
        cache: &mut Cache,
        chunk: &Chunk,
        fields: Vec<Vec<&[u8]>>,
        concerned: &Readers,
        columns: &mut [ArrayRef],
    ) {
        let takes_all = chunk.picks.iter().copied().eq(0..chunk.facts.len() as u32);
        let picks = (!takes_all).then(|| arrow::array::UInt32Array::from(chunk.picks.clone()));
        for (at, mut fields) in fields.into_iter().enumerate() {
            if !self.plan.interests.facts.columns[at].overlaps(concerned) {
                continue;
            }
            let (ty, dictionary) = (self.plan.shape.fact_types[at], &mut cache.facts[at]);
            columns[at] = match dictionary.as_mut().and_then(|it| Some((it.codes(&fields)?, it))) {
                Some((codes, dictionary)) => dictionary.column(ty, gather(&codes, &chunk.picks)),
                None => {
                    *dictionary = None;
                    let column = match fields.is_empty() {
                        true => chunk.facts.columns(&self.plan.shape.fact_types, |column| column == at).swap_remove(at),
                        false => Codec::rows(&[ty]).take_columns(&mut fields).remove(0),
                    };
                    picks.as_ref().map(|picks| take(&column, picks, None).expect("a bounded chunk")).unwrap_or(column)
                }
            };
        }
    }
}

fn emit(joined: Batch, cache: &Cache, slots: &[Vec<u32>], out: &mut dyn Emit) -> Result<(), OverBudget> {
    let paths = || cache.paths.iter().zip(slots).filter(|(_, slots)| !slots.is_empty());
    if paths().map(|(path, _)| path.widest).sum::<usize>() * joined.len() <= JOINED_BYTES_MAX.get() {
        return out.emit(0, joined);
    }
    let (mut start, mut bytes) = (0, 0);
    for row in 0..joined.len() {
        bytes += paths().map(|(path, slots)| path.row_bytes(slots[row])).sum::<usize>();
        if bytes >= JOINED_BYTES_MAX.get() || row + 1 == joined.len() {
            out.emit(0, joined.slice(start..row + 1))?;
            (start, bytes) = (row + 1, 0);
        }
    }
    Ok(())
}
