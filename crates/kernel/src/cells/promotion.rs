//! Decides which keys become heavy for which readers, and has the replays of heavy keys keep their cells right.
//!
//! It needs no statistics. A reader earns *credit* on a path from the replays that cells spare it or would, and pays for each
//! new fact. While it has enough to add all facts so far to cells, each busy key becomes heavy for it in the next replay that is
//! due anyway. So cells are made only once they would have paid for themselves, unless a single replay holds up its epoch.

use foldhash::HashMap;

use super::heavy::ShareId;
use super::table::Table;
use super::{Cells, Reader};
use crate::message::Update;
use crate::readers::Readers;
use crate::shape::Shape;
use crate::watch::Concerns;

/// A key is busy when one replay finds so many of its facts.
const BUSY_FACTS_MIN: i64 = 64;
/// Credit counts additions of a fact to one reader's cells. Replaying a fact costs about as much as so many of those.
pub const REPLAY_COST: i64 = 8;
const CREDIT_MIN: i64 = 16 * 1024;
/// Replaying so many facts of one key takes about a tenth of a second. [`CREDIT_MIN`] is then enough.
const STALLING_FACTS_MIN: i64 = 128 * 1024;

/// Divides the cost of replaying so many facts among the readers for which that is done.
pub fn credit(readers: &mut [Reader], path: usize, concerned: &Readers, facts: i64) {
    let each = (REPLAY_COST * facts).cast_unsigned().div_ceil(concerned.iter().count().max(1) as u64);
    concerned.iter().for_each(|reader| readers[reader].credit[path] += each as i64);
}

impl Cells {
    /// Has the readers pay for the facts that have come.
    pub(super) fn charge(&mut self) {
        if self.new_facts >= CREDIT_MIN / 16 && !self.is_fickle {
            let cost = std::mem::take(&mut self.new_facts);
            self.charged_facts += cost;
            let credits = self.readers.iter_mut().flat_map(|reader| &mut reader.credit);
            credits.for_each(|credit| *credit -= cost.min(*credit).max(0));
        }
    }

    /// The share of each edit.
    pub fn shares(&self, path: usize, edits: &[Update]) -> Vec<ShareId> {
        let heavy = &self.heavy[path];
        let share = |edit: &Update| if heavy.has_any() { heavy.shares_in(edit.shard)(heavy.key(edit.key)) } else { 0 };
        edits.iter().map(share).collect()
    }

    /// Chooses the shares that become heavy in a replay that is about to begin. `facts` has how many it has found for each edit.
    pub fn promote(
        &mut self,
        (shape, path): (&Shape, usize),
        (edits, facts): (&[Update], &[i64]),
        shares: &mut [ShareId],
        concerns: &Concerns,
    ) {
        let (mut of_key, replayed) = (HashMap::<&[u8], i64>::default(), (0..edits.len()).filter(|at| facts[*at] > 0));
        replayed.clone().for_each(|at| *of_key.entry(edits[at].key).or_default() += facts[at]);
        let stalls = of_key.values().any(|facts| *facts >= STALLING_FACTS_MIN);
        let price = if stalls { CREDIT_MIN } else { CREDIT_MIN.max(self.charged_facts) };
        let (facts_min, credit_min) = if self.is_fickle { (2, 1) } else { (BUSY_FACTS_MIN, price) };
        let is_busy = |at: &usize| of_key[edits[*at].key] >= facts_min || self.heavy[path].key(edits[*at].key) != 0;
        let busy = Vec::from_iter(replayed.filter(is_busy));
        busy.iter().for_each(|edit| credit(&mut self.readers, path, &concerns.of_values(*edit), facts[*edit]));

        let mut ready = Readers::none(self.readers.len());
        let has_earned = |(_, reader): &(usize, &mut Reader)| !busy.is_empty() && reader.credit[path] >= credit_min;
        for (number, reader) in self.readers.iter_mut().enumerate().filter(has_earned) {
            if reader.table.is_none() {
                reader.table = reader.cut(shape).map(|cut| Box::new(Table::new(cut, &mut self.terms, shape)));
            }
            if reader.table.as_ref().is_some_and(|table| table.paths.contains(&path)) {
                ready.insert(number);
            }
        }
        for edit in busy.into_iter().filter(|_| !ready.is_empty()) {
            shares[edit] = self.heavy[path].promote(edits[edit], &ready, facts[edit]);
        }
    }

    /// Cells hold a share's facts whatever the edited row's values are. So their readers get both of its versions or neither.
    /// Those whose cells a replay is to fill get both.
    pub fn widen(&self, path: usize, shares: &[ShareId], concerns: &mut Concerns) {
        let holders = &self.heavy[path].holders;
        for (edit, share) in shares.iter().map(|share| *share as usize).enumerate().filter(|(_, share)| *share != 0) {
            for (word, (before, after)) in holders.get(2 * share).iter().zip(holders.get(2 * share + 1)).enumerate() {
                let [old, new] = [0, 1].map(|side| concerns.sets.get(2 * edit + side)[word]);
                let both = before & (old | new | concerns.rekeyed.get(edit)[word]) | after & !before;
                (0..2).for_each(|side| concerns.sets.get_mut(2 * edit + side)[word] |= both);
            }
        }
    }
}
