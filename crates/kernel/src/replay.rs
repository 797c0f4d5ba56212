//! Takes the copies of one path from their old versions to their new ones, and replays the facts that reach them.
//!
//! Paths change one at a time, while all others stand still. So the replays add up to exactly the change of the join, however
//! many dimensions are edited in one epoch.

use freshet_operators::{ChangeId, Emit, OverBudget};
use freshet_protocol::Vnode;
use freshet_rows::BATCH_BYTES_MAX;
use freshet_rowstore::RowId;

use crate::columns::{decode, take_batch};
use crate::join::{Chunk, Pending};
use crate::keys::StoredKeys;
use crate::message::Update;
use crate::readers::ReaderSets;
use crate::shards::Shards;

/// Facts are replayed in chunks of so many. Each reader pays a fixed cost for each chunk.
const CHUNK_FACTS_MAX: usize = 16 * 1024;

/// A fact to replay, and the position of the set of readers that it concerns.
#[derive(Clone, Copy)]
struct Found {
    id: RowId,
    shard: Vnode,
    concern: u32,
}

/// Where a replay goes on in a later step. The shards before this one are done.
pub type Cursor = (Vnode, RowId);

impl Shards<'_> {
    /// Applies edits, which are in the order of their shards. The facts before `from` have been replayed already.
    pub fn edit(
        &mut self,
        path: usize,
        edits: &[Update],
        from: RowId,
        out: &mut dyn Emit,
    ) -> Result<Option<Cursor>, OverBudget> {
        let (types, interest) = (&self.plan.shape.paths[path].types, &self.plan.interests.paths[path]);
        let stored = StoredKeys::new(self.numbers[path], edits.iter().map(|edit| (edit.shard, edit.key)));
        let (keys, new) = (stored.hashed(), edits.iter().map(|edit| edit.row));
        let old: Vec<&[u8]> = self.copies_of(&keys).collect();
        let both =
            |len: usize| decode(types, old[..len].iter().copied().chain(new.clone().take(len)).collect(), |_| true);
        let mut versions = both(edits.len());

        let (sets, found) = if self.plan.terms[path].is_some() {
            self.find_passed(path, edits, &old, from)
        } else {
            let sets = interest.concerned(&versions, edits.len());
            let found = self.find_referring(path, edits, &sets, from);
            (sets, found)
        };
        let (mut cursor, mut done) = (None, edits.len());
        if !found.is_empty() {
            let pending = Pending { path, versions: keys.iter().copied().zip(new.clone()).collect() };
            cursor = self.replay(found, &sets, &pending, out)?;
        }
        if let Some((shard, _)) = cursor {
            done = edits.partition_point(|edit| edit.shard < shard);
            versions = both(done);
        }
        if done > 0 {
            self.link(path, &edits[..done], &versions, &[-1, 1]);
            self.set_copies(path, &edits[..done], true);
        }
        Ok(cursor)
    }

    /// The facts that reach those of the edited copies that concern anybody.
    fn find_referring(&self, mut path: usize, edits: &[Update], sets: &ReaderSets, from: RowId) -> Vec<Found> {
        let concerning = edits.iter().zip(0..).filter(|(_, at)| sets.has_any(*at as usize));
        let mut front: Vec<(Vnode, &[u8], u32)> = concerning.map(|(edit, at)| (edit.shard, edit.key, at)).collect();
        loop {
            let stored = StoredKeys::new(self.numbers[path], front.iter().map(|(shard, key, _)| (*shard, *key)));
            let (keys, parent) = (stored.hashed(), self.plan.shape.paths[path].parent);
            let index = if parent.is_some() { &self.referrers } else { &self.postings.index };
            let keys = keys.chunks(index.prefetch_keys()).inspect(|keys| index.prefetch(keys)).flatten();
            let Some(parent) = parent else {
                let mut found = Vec::new();
                for (key, (shard, _, concern)) in keys.zip(front) {
                    self.postings.visit(*key, from, |id| found.push(Found { id, shard, concern }));
                }
                return found;
            };
            for (key, (shard, _, concern)) in keys.zip(std::mem::take(&mut front)) {
                front.extend(index.rows(*key).iter().map(|(referrer, _)| (shard, referrer, concern)));
            }
            path = parent;
        }
    }

    /// The facts that a window's bounds pass, with the sets of readers that they refer to.
    fn find_passed(&self, path: usize, edits: &[Update], old: &[&[u8]], from: RowId) -> (ReaderSets, Vec<Found>) {
        let (mut sets, mut found) = (ReaderSets::repeat(&self.plan.interests.running, 0), Vec::new());
        let stored = StoredKeys::new(self.numbers[path], edits.iter().map(|edit| (edit.shard, edit.key)));
        let (mut versions, mut ranges) = (Vec::new(), Vec::new());
        for ((edit, old), key) in edits.iter().zip(old).zip(stored.hashed()) {
            // Most shards have the same versions as the one before.
            if versions != [*old, edit.row] {
                versions = vec![*old, edit.row];
                let columns = decode(&self.plan.shape.paths[path].types, versions.clone(), |_| true);
                let passed = self.plan.interests.paths[path].passed(&columns);
                passed.iter().for_each(|(_, readers)| sets.push(readers));
                ranges = passed.into_iter().map(|(range, _)| range).collect();
            }
            let first = sets.len() - ranges.len();
            self.ranges.visit(key, &ranges, |id, range| {
                found.extend((id >= from).then_some(Found { id, shard: edit.shard, concern: (first + range) as u32 }));
            });
        }
        (sets, found)
    }

    fn replay(
        &self,
        mut found: Vec<Found>,
        sets: &ReaderSets,
        pending: &Pending,
        out: &mut dyn Emit,
    ) -> Result<Option<Cursor>, OverBudget> {
        found.sort_unstable_by_key(|fact| (fact.shard, fact.id));
        for (number, found) in found.chunks(CHUNK_FACTS_MAX).enumerate() {
            if number > 0 && !out.has_fuel() {
                return Ok(Some((found[0].shard, found[0].id)));
            }
            let rows = self.pages.read(&Vec::from_iter(found.iter().map(|fact| (fact.shard, fact.id))));
            let (mut rest, mut found) = (&rows[..], found);
            while !rest.is_empty() {
                let rows = take_batch(&mut rest, usize::MAX, 2 * BATCH_BYTES_MAX, |row| row.bytes.len());
                let found = found.split_off(..rows.len()).expect("each row was found");
                let (shards, concerns): (Vec<_>, Vec<_>) = found.iter().map(|fact| (fact.shard, fact.concern)).unzip();
                out.has_read(0, rows.iter().map(|row| row.bytes.len()).sum());
                // In a trial, the work that one edit causes adds up.
                let has_one_cause = out.step().is_some() && concerns.iter().all(|concern| *concern == concerns[0]);
                out.caused_by(has_one_cause.then(|| ChangeId(sets.get(concerns[0] as usize).as_ptr().addr())));
                let chunk = Chunk { shards: &shards, rows, concerns: &concerns, sets, columns: None };
                self.join(&chunk, Some(pending), out)?;
            }
        }
        out.caused_by(None);
        Ok(None)
    }
}
