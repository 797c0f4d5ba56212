//! Takes the copies of one path from their old versions to their new ones, and replays the facts that reach them.
//!
//! Paths change one at a time, while all others stand still. So the replays add up to exactly the change of the join, however
//! many dimensions are edited in one epoch.

use freshet_operators::sizes::{BATCH_ROWS, Size};
use freshet_operators::{Emit, OverBudget};
use freshet_protocol::Vnode;
use freshet_rows::BATCH_BYTES_MAX;
use freshet_rowstore::{IndexOf, RowId, decode};
use freshet_state::{Bag, Key, Map};

use crate::join::{Chunk, Edited};
use crate::keys::StoredKeys;
use crate::message::{Update, tag};
use crate::parting::Classes;
use crate::readers::ReaderSets;
use crate::shards::{IndexedFacts, Referrers, Shards, copies_of};

/// Facts are replayed in chunks of so many. Each reader pays a fixed cost for each chunk.
const CHUNK_FACTS_MAX: Size = Size::new(16 * 1024);
const SPILLED_CHUNK_FACTS_MAX: Size = Size::new(2048);

/// A fact to replay, and the position of the set of readers for which it is retracted. It is added for the next set.
#[derive(Clone, Copy)]
struct Found {
    id: RowId,
    shard: Vnode,
    concern: u32,
}

/// Where a replay goes on in a later step. The shards before this one are done.
pub type Cursor = (Vnode, RowId);

impl Referrers<'_> {
    /// The facts that reach those of the edited copies that concern anybody.
    fn find_facts(
        &mut self,
        (facts, copies): (&mut IndexedFacts, &Map),
        mut path: usize,
        edits: &[Update],
        sets: &ReaderSets,
        from: RowId,
        out: &mut dyn Emit,
    ) -> Result<Vec<Found>, OverBudget> {
        let has_readers = |old: &u32| sets.has_any(*old as usize) || sets.has_any(*old as usize + 1);
        let mut concerns: Vec<u32> = (0..2 * edits.len() as u32).step_by(2).filter(has_readers).collect();
        let keys = concerns.iter().map(|old| edits[*old as usize / 2]).map(|edit| (edit.shard, edit.key));
        let mut stored = StoredKeys::new(self.numbers[path], keys);
        while let Some(parent) = self.plan.shape.paths[path].parent {
            let (keys, mut referrers) = (stored.hashed(), Vec::new());
            prepare(&mut self.bag, &keys, out)?;
            let of_keys = std::mem::take(&mut concerns);
            for (keys, of_keys) in keys.chunks(BATCH_ROWS.get()).zip(of_keys.chunks(BATCH_ROWS.get())) {
                for (key, concern) in prefetched(&self.bag, keys).zip(of_keys) {
                    referrers.extend(self.bag.rows(key).into_iter().map(|(referrer, _)| (key.vnode(), referrer)));
                    concerns.resize(referrers.len(), *concern);
                }
                out.work(&[])?;
            }
            let is_wanted = self.sift(copies, parent, (&referrers, &concerns), sets, out)?;
            let wanted = referrers.into_iter().zip(&is_wanted).filter_map(|(it, is_wanted)| is_wanted.then_some(it));
            (stored, path) = (StoredKeys::new(self.numbers[parent], wanted), parent);
            let mut is_wanted = is_wanted.into_iter();
            concerns.retain(|_| is_wanted.next() == Some(true));
        }
        let (mut found, mut concerns) = (Vec::new(), &concerns[..]);
        for keys in Vec::from_iter(stored.iter()).chunk_by(|a, b| a.0 == b.0) {
            let (shard, concerns) = (keys[0].0, concerns.split_off(..keys.len()).expect("each key has its concern"));
            let (number, keys) = (self.numbers[path], Vec::from_iter(keys.iter().map(|(_, key)| *key)));
            facts.file_waiting(path, shard);
            let IndexedFacts { segments, postings, .. } = facts;
            let bytes = segments.visit(IndexOf(shard, number), &keys, |key, id| {
                if id >= from {
                    found.push(Found { id, shard, concern: concerns[key] });
                }
            });
            out.has_read(0, bytes);
            out.work(&[])?;
            if postings.bag.size(shard) > 0 {
                let stored = StoredKeys::new(number, keys.iter().map(|key| (shard, *key)));
                let keys = stored.hashed();
                prepare(&mut postings.bag, &keys, out)?;
                for (key, &concern) in prefetched(&postings.bag, &keys).zip(concerns) {
                    postings.visit(key, from, |id| found.push(Found { id, shard, concern }));
                }
            }
        }
        Ok(found)
    }

    /// Whether the facts that reach each of some copies may be of use to the readers of its edit. They are not if the copy fails a
    /// condition of each of those.
    fn sift(
        &self,
        copies: &Map,
        path: usize,
        (keys, concerns): (&[(Vnode, &[u8])], &[u32]),
        sets: &ReaderSets,
        out: &mut dyn Emit,
    ) -> Result<Vec<bool>, OverBudget> {
        let (interest, mut is_wanted) = (&self.plan.interests.paths[path], vec![true; keys.len()]);
        let (mut doubtful, mut of_doubtful, mut end) = (Vec::new(), Vec::new(), 0);
        for run in concerns.chunk_by(u32::eq) {
            let readers = sets.union((run[0] as usize..).take(2));
            end += run.len();
            if readers.is_within(&interest.choosy) {
                doubtful.extend((end - run.len()..end).map(|at| (at, of_doubtful.len())));
                of_doubtful.push(readers);
            }
        }
        for doubtful in doubtful.chunks(BATCH_ROWS.get()) {
            let stored = StoredKeys::new(self.numbers[path], doubtful.iter().map(|(at, _)| keys[*at]));
            let mut left = ReaderSets::repeat(&interest.choosy, 0);
            doubtful.iter().for_each(|(_, readers)| left.push(&of_doubtful[*readers]));
            let rows = Vec::from_iter(copies_of(copies, &stored.hashed()));
            out.has_read(rows.len(), rows.iter().map(|row| row.len()).sum());
            interest.sift(&self.plan.shape.paths[path].types, rows, &mut left);
            doubtful.iter().enumerate().for_each(|(row, (at, _))| is_wanted[*at] = left.has_any(row));
            out.work(&[])?;
        }
        Ok(is_wanted)
    }
}

/// A shard that has just been loaded indexes all its rows for the first reads, so the epoch may be interrupted after each.
fn prepare(bag: &mut Bag, keys: &[Key], out: &mut dyn Emit) -> Result<(), OverBudget> {
    keys.chunk_by(|a, b| a.vnode() == b.vnode()).try_for_each(|keys| {
        keys.iter().for_each(|key| bag.prepare(key.vnode()));
        out.work(&[])
    })
}

fn prefetched<'k>(bag: &Bag, keys: &[Key<'k>]) -> impl Iterator<Item = Key<'k>> {
    keys.chunks(bag.prefetch_keys()).inspect(|keys| bag.prefetch_rows(keys)).flatten().copied()
}

impl Shards<'_> {
    /// Applies edits, which are in the order of their shards, for as long as there is fuel. The facts before `from` have been
    /// replayed already.
    pub fn edit(
        &mut self,
        path: usize,
        edits: &[Update],
        from: RowId,
        out: &mut dyn Emit,
    ) -> Result<Option<Cursor>, OverBudget> {
        let shape = &self.plan.shape;
        let stored = StoredKeys::new(self.numbers[path], edits.iter().map(|edit| (edit.shard, edit.key)));
        let versions: Vec<&[u8]> =
            copies_of(&self.copies, &stored.hashed()).zip(edits).flat_map(|(old, it)| [old, it.row]).collect();
        let cursor = if self.plan.terms[path].is_some() {
            let (sets, versions, found) = self.find_passed(path, edits, &versions, from);
            self.replay(found, &sets, Edited { path, versions: &versions }, out)?
        } else {
            let sets = self.plan.interests.paths[path].concerned(&shape.paths[path].types, &versions);
            let found = self.referrers.find_facts((&mut self.stored, &self.copies), path, edits, &sets, from, out)?;
            self.replay(found, &sets, Edited { path, versions: &versions }, out)?
        };
        let done = edits.partition_point(|edit| cursor.is_none_or(|(shard, _)| edit.shard < shard));
        let children = &shape.paths[path].children;
        self.referrers.link(path, children, &edits[..done], versions[..2 * done].to_vec(), &[-1, 1]);
        self.set_copies(path, &edits[..done], tag::EDIT);
        Ok(cursor)
    }

    /// The facts that a window's bounds pass, after the sets of readers that they refer to and the version for each set.
    fn find_passed<'v>(
        &self,
        path: usize,
        edits: &[Update],
        versions: &[&'v [u8]],
        from: RowId,
    ) -> (ReaderSets, Vec<&'v [u8]>, Vec<Found>) {
        let (mut sets, mut of_sets) = (ReaderSets::repeat(&self.plan.interests.running, 0), Vec::new());
        let stored = StoredKeys::new(self.numbers[path], edits.iter().map(|edit| (edit.shard, edit.key)));
        let (mut known, mut ranges, mut found) = (&[][..], Vec::new(), Vec::new());
        for (key, both) in stored.hashed().into_iter().zip(versions.chunks(2)) {
            if std::mem::replace(&mut known, both) != both {
                let columns = decode(&self.plan.shape.paths[path].types, both.to_vec(), |_| true);
                ranges.clear();
                for (range, sides) in self.plan.interests.paths[path].window.passed(&columns) {
                    sides.iter().for_each(|readers| sets.push(readers));
                    of_sets.extend(both);
                    ranges.push(range);
                }
            }
            let (shard, first) = (key.vnode(), sets.len() - 2 * ranges.len());
            self.stored.ranges.visit(key, &ranges, |id, range| {
                if id >= from {
                    found.push(Found { id, shard, concern: (first + 2 * range) as u32 });
                }
            });
        }
        (sets, of_sets, found)
    }

    fn replay(
        &self,
        mut found: Vec<Found>,
        sets: &ReaderSets,
        edited: Edited,
        out: &mut dyn Emit,
    ) -> Result<Option<Cursor>, OverBudget> {
        found.chunk_by_mut(|a, b| a.shard == b.shard).for_each(sort_by_id);
        let chunk_facts = if self.have_spilled { SPILLED_CHUNK_FACTS_MAX.get() } else { CHUNK_FACTS_MAX.get() };
        // Each step lists the facts anew, so it must get through a fair part of them.
        let chunk_facts = chunk_facts.min((out.fuel().rows as usize).max(found.len() / 4 + 1));
        let classes = Classes::new(&self.plan.interests, sets);
        for (number, found) in found.chunks(chunk_facts).enumerate() {
            if number > 0 && !out.has_fuel() {
                return Ok(Some((found[0].shard, found[0].id)));
            }
            for part in classes.part(found, |fact| fact.concern as usize / 2) {
                self.replay_chunk(&part, sets, edited, out)?;
            }
        }
        Ok(None)
    }

    fn replay_chunk(
        &self,
        mut found: &[Found],
        sets: &ReaderSets,
        edited: Edited,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (facts, page_bytes) =
            self.stored.facts.read(&Vec::from_iter(found.iter().map(|fact| (fact.shard, fact.id))));
        // A page that comes from disk stays in memory until the step ends.
        let bytes = if self.have_spilled { page_bytes } else { facts.bytes() };
        out.has_read(facts.len(), bytes);
        for facts in &facts.parts(2 * BATCH_BYTES_MAX) {
            let found = found.split_off(..facts.len()).expect("each fact was found");
            let (shards, concerns): (Vec<_>, Vec<_>) = found.iter().map(|fact| (fact.shard, fact.concern)).unzip();
            self.join(&Chunk { facts, shards: &shards, concerns: &concerns, sets, edited: Some(edited) }, out)?;
        }
        Ok(())
    }
}

/// A shard's ids lie close together, so a long list takes only two or three passes of a radix sort.
fn sort_by_id(found: &mut [Found]) {
    const DIGIT_BITS: usize = 11;
    if found.len() < 1 << DIGIT_BITS {
        return found.sort_unstable_by_key(|fact| fact.id.0);
    }
    let differing = found.iter().fold(0, |bits, fact| bits | fact.id.0 ^ found[0].id.0);
    let mut unsorted = found.to_vec();
    for shift in (0..=(differing | 1).ilog2()).step_by(DIGIT_BITS) {
        let digit = |fact: &Found| (fact.id.0 >> shift) as usize % (1 << DIGIT_BITS);
        let (mut places, mut end) = ([0; 1 << DIGIT_BITS], 0);
        unsorted.copy_from_slice(found);
        unsorted.iter().for_each(|fact| places[digit(fact)] += 1);
        places.iter_mut().for_each(|place| end += std::mem::replace(place, end));
        for fact in &unsorted {
            found[places[digit(fact)]] = *fact;
            places[digit(fact)] += 1;
        }
    }
}
