//! The least few of many values that come and go.
//!
//! Any value may one day be the least, so all must be kept. But hardly any ever is, and putting each into its place in
//! a tree would be most of the cost of a minimum. So only the *head* is kept netted and in order. All other changes are
//! appended as they come, in *pages*, which are filed under their least value and not read until the head runs out.
//!
//! Netting the pages stalls an epoch for as long as they are large. So a large heap is checked a little at a time, by a [`sweep`].
//! Once that has found waste, the heap gives each change a page of its own, which the index nets at once. The sweep does the same
//! for the older pages.
//!
//! Every value in the head is less than every value in a page. What is stored depends on the order of the changes, but
//! the wanted values do not.

pub mod page;
pub mod sweep;

use foldhash::fast::FixedState;
use freshet_limits::{interruption_point, note_stored_rows};
use freshet_rows::{Changes, key_hash, varint};
use freshet_state::{Index, Key, compare};
use hashbrown::HashMap;

use self::page::{Page, write_entries};
use self::sweep::{Form, Sweep};
use crate::recycled;

/// How many values the head keeps beyond those wanted, so that retractions seldom exhaust it. It may grow to twice that.
pub const SPARE_VALUES: usize = 8;

/// Pages are checked for values that repeat or cancel when they take this much, and then as they multiply.
const CHECKED_BYTES_MIN: usize = 4096;

/// Netting the pages writes them to the journal twice more, so it has to make them this many times smaller.
const COMPACTION_GAIN_MIN: usize = 3;

/// So many changes of one epoch are netted before they are stored, since each worker may have sent the same few values.
pub const NETTED_VALUES_MIN: usize = 64;

/// A check looks at about so many bytes' worth of the values.
const SAMPLE_BYTES: usize = 2048;

/// To the supervisor, so many bytes of a page count as one stored row.
const ROW_BYTES: usize = 16;

/// In a head, this comes before the size for the next check, which is never zero, if a sweep does.
const IS_SWEPT: u8 = 0;

pub type Entry<'a> = (&'a [u8], i64);

/// Whether changes share their pages.
#[derive(Clone, Copy, PartialEq)]
enum Filing {
    Together,
    Singly,
}

/// The part of a heap that its owner stores. No bytes are an empty heap.
#[derive(Clone, Copy, Default)]
pub struct Head<'a> {
    /// As [`Changes`].
    values: &'a [u8],
    /// The least value in any page, and the size of the pages at which they are next checked. With a sweep, that is how
    /// many more bytes may be filed before it goes on.
    pages: Option<(&'a [u8], usize)>,
    /// Empty unless the heap is large.
    sweep: &'a [u8],
}

impl<'a> Head<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Self {
        let values = varint::take_bytes(&mut bytes).unwrap_or_default();
        let mut sweep = &[][..];
        if let [IS_SWEPT, rest @ ..] = bytes {
            bytes = rest;
            sweep = varint::take_bytes(&mut bytes).expect("a whole head");
        }
        Self { values, sweep, pages: varint::take(&mut bytes).map(|check_at| (bytes, check_at as usize)) }
    }

    /// The least values in order, with their counts: at least as many as are wanted, if there are so many.
    pub fn values(self) -> impl Iterator<Item = Entry<'a>> + Clone {
        Changes::read(self.values)
    }

    /// Whether the heap is empty, or has one copy of one value.
    #[inline]
    pub fn has_one_value_at_most(self) -> bool {
        let mut values = self.values();
        self.pages.is_none() && values.next().is_none_or(|(_, count)| count == 1) && values.next().is_none()
    }
}

/// One heap for each key. No value may be a prefix of another.
pub struct Heaps<'a> {
    pages: Index<'a>,
    page: Vec<u8>,
    /// Empty, and kept for its allocation.
    entries: Vec<Entry<'static>>,
}

/// One epoch's changes to one heap.
pub struct Update<'h, 'a, 'b> {
    heaps: &'h mut Heaps<'a>,
    key: Key<'h>,
    /// The old head, and the changes.
    entries: Vec<Entry<'b>>,
    /// As [`Head::pages`].
    pages: Option<(&'b [u8], usize)>,
    /// Of the pages that came whole.
    filed_bytes: usize,
    sweep: Option<Sweep>,
}

impl<'b> Update<'_, '_, 'b> {
    pub fn change(&mut self, changes: impl Iterator<Item = Entry<'b>>) {
        self.entries.extend(changes);
    }

    /// Adds the changes of a listed page. They are not read unless the heap files singly.
    pub fn file(&mut self, page: &'b [u8]) {
        if self.filing() == Filing::Singly {
            return self.change(Page::read(page).listed().expect("the page is listed"));
        }
        let least = Page::read(page).least;
        let (bound, _) = self.pages.get_or_insert((least, CHECKED_BYTES_MIN));
        *bound = least.min(*bound);
        self.heaps.pages.add(self.key, page, 1);
        self.filed_bytes += page.len();
    }

    fn filing(&self) -> Filing {
        if self.sweep.as_ref().is_some_and(|sweep| sweep.has_netted) { Filing::Singly } else { Filing::Together }
    }

    /// Writes the new head.
    pub fn close(self, wanted: usize, out: &mut Vec<u8>) {
        let filing = self.filing();
        let Self { heaps, key, entries: mut least, pages, filed_bytes, mut sweep } = self;
        let is_paged = |entry: &mut Entry| pages.is_some_and(|(bound, _)| compare(entry.0, bound).is_ge());
        let mut spilled: Vec<Entry> = least.extract_if(.., is_paged).collect();
        let kept = wanted.saturating_add(SPARE_VALUES);
        if least.len() / 8 > kept {
            let (_, &mut (pivot, _), _) = least.select_nth_unstable_by(4 * kept, |a, b| compare(a.0, b.0));
            spilled.extend(least.extract_if(4 * kept.., |entry| compare(entry.0, pivot).is_gt()));
        }
        net(&mut least);
        if least.len() / 2 > kept {
            spilled.extend(least.drain(kept..));
        }
        heaps.page.clear();
        write_entries(&least, &mut heaps.page);
        if spilled.is_empty() && filed_bytes == 0 && (pages.is_none() || least.len() >= wanted) {
            write_head(&heaps.page, pages, sweep, out);
        } else {
            let mut head = heaps.page.clone();
            let mut check_at = pages.map_or(CHECKED_BYTES_MIN, |(_, check_at)| check_at);
            if filing == Filing::Singly {
                net(&mut spilled);
            } else if spilled.len() >= NETTED_VALUES_MIN {
                spilled = net_unordered(spilled.iter().copied(), spilled.len());
            }
            heaps.spill(key, &spilled, filing);
            if let Some(sweep) = sweep.as_mut().filter(|sweep| !sweep.has_netted_all()) {
                let filed = filed_bytes + spilled.iter().map(|(value, _)| value.len() + 2).sum::<usize>();
                let mut credit = check_at as i64 - filed as i64;
                sweep.advance::<ValuePages>(&mut heaps.pages, key, &mut credit);
                check_at = credit.max(1) as usize;
            } else if sweep.is_none() && heaps.pages.rows(key).size() > check_at {
                sweep = sweep::is_large(heaps.pages.rows(key)).then(Sweep::default);
                check_at = if sweep.is_some() { CHECKED_BYTES_MIN } else { heaps.compact(key) };
            }
            if least.len() < wanted {
                heaps.refill(key, kept - least.len(), &mut head, filing);
            }
            let first = heaps.pages.rows(key).iter().next();
            write_head(&head, first.map(|(page, _)| (Page::read(page).least, check_at)), sweep, out);
        }
        heaps.entries = recycled(least);
    }
}

impl<'a> Heaps<'a> {
    pub fn new(pages: Index<'a>) -> Self {
        Self { pages, page: Vec::new(), entries: Vec::new() }
    }

    pub fn open<'h, 'b>(&'h mut self, key: Key<'h>, old: Head<'b>) -> Update<'h, 'a, 'b> {
        let entries = std::mem::take(&mut self.entries);
        let sweep = Sweep::take(&mut { old.sweep });
        let mut update = Update { heaps: self, key, entries, pages: old.pages, sweep, filed_bytes: 0 };
        update.change(old.values());
        update
    }

    fn spill(&mut self, key: Key, entries: &[Entry], filing: Filing) {
        match filing {
            Filing::Together => page::write_all(entries, &mut self.page, |page| _ = self.pages.add(key, page, 1)),
            Filing::Singly => {
                for (value, count) in entries {
                    interruption_point();
                    page::write_single(value, &mut self.page);
                    self.pages.append(key, &self.page, *count);
                }
            }
        }
    }

    /// Removes the first so many pages, and returns their changes.
    fn take_pages(&mut self, key: Key, pages: usize) -> Changes {
        let (taken, mut changes) = (self.pages.rows(key).iter().take(pages).collect::<Changes>(), Changes::default());
        for (page, copies) in taken.iter() {
            note_stored_rows(page.len().div_ceil(ROW_BYTES));
            self.pages.add(key, page, -copies);
            Page::read(page).visit(|value, count| changes.push(value, count * copies));
        }
        changes
    }

    /// Moves values from the pages to the head until it has gained so many, or there are no more.
    fn refill(&mut self, key: Key, mut missing: usize, head: &mut Vec<u8>, filing: Filing) {
        let mut pages = SPARE_VALUES;
        while missing > 0 && !self.pages.rows(key).is_empty() {
            let taken = self.take_pages(key, pages);
            let mut entries: Vec<Entry> = taken.iter().collect();
            net(&mut entries);
            // Only below the next page are the counts complete.
            let next = self.pages.rows(key).iter().next().map(|(page, _)| Page::read(page).least);
            let gained =
                next.map_or(entries.len(), |next| entries.partition_point(|entry| entry.0 < next)).min(missing);
            write_entries(&entries[..gained], head);
            self.spill(key, &entries[gained..], filing);
            (missing, pages) = (missing - gained, 2 * pages);
        }
    }

    /// Nets all pages, if a sample of the values says that this frees much. Returns the size at which to check again.
    fn compact(&mut self, key: Key) -> usize {
        let pages = self.pages.rows(key);
        let one_in = (pages.size() / SAMPLE_BYTES).next_power_of_two() as u64;
        let mut picked = Changes::default();
        for (page, copies) in pages.iter() {
            note_stored_rows(page.len().div_ceil(ROW_BYTES));
            Page::read(page).visit_sample(one_in, |value, count| picked.push(value, count * copies));
        }
        let mut sample: Vec<Entry> = picked.iter().collect();
        let sampled = sample.len();
        net(&mut sample);
        // A sample misses everything only if the values are few.
        let is_wasteful = sample.len() * COMPACTION_GAIN_MIN <= sampled;
        if is_wasteful {
            let distinct = sample.len() * one_in as usize;
            let taken = self.take_pages(key, usize::MAX);
            self.spill(key, &net_unordered(taken.iter(), distinct), Filing::Together);
        }
        // Heaps grow at one pace. A varying margin keeps them from all being netted in the same epoch.
        let size = self.pages.rows(key).size();
        let margin = size * (16 + key_hash(key.bytes()).wrapping_add(size as u64) as usize % 16) / 16;
        size + CHECKED_BYTES_MIN + if is_wasteful { margin } else { 2 * margin }
    }
}

fn write_head(values: &[u8], pages: Option<(&[u8], usize)>, sweep: Option<Sweep>, out: &mut Vec<u8>) {
    varint::put_bytes(out, values);
    if let Some((bound, check_at)) = pages {
        if let Some(sweep) = sweep {
            out.push(IS_SWEPT);
            varint::put_written(out, |out| sweep.write(out));
        }
        varint::put(out, check_at as u64);
        out.extend_from_slice(bound);
    }
}

struct ValuePages;

impl Form for ValuePages {
    type Value<'a> = &'a [u8];
    const WRITES_SINGLY: bool = true;

    fn least(page: &[u8]) -> (&[u8], &[u8]) {
        (Page::read(page).least, Page::read(page).least)
    }

    fn read<'a>(pages: &Changes, buffer: &'a mut Changes) -> Vec<Entry<'a>> {
        for (page, copies) in pages.iter() {
            Page::read(page).visit(|value, count| buffer.push(value, count * copies));
        }
        buffer.iter().collect()
    }

    fn hash(value: &[u8]) -> u64 {
        key_hash(value)
    }

    fn net(entries: &mut Vec<Entry>) {
        net(entries);
    }

    fn write(entries: &[Entry], mut file: impl FnMut(&[u8], i64)) {
        let mut page = Vec::new();
        for (value, count) in entries {
            page::write_single(value, &mut page);
            file(&page, *count);
        }
    }
}

/// `distinct` is about how many values there are.
pub fn net_unordered<'a>(entries: impl Iterator<Item = Entry<'a>>, distinct: usize) -> Vec<Entry<'a>> {
    let mut counts = HashMap::with_capacity_and_hasher(distinct, FixedState::default());
    entries.for_each(|(value, count)| *counts.entry(value).or_insert(0) += count);
    counts.into_iter().filter(|entry| entry.1 != 0).collect()
}

fn net(entries: &mut Vec<Entry>) {
    // A stable sort finds the old head, which is in order already.
    entries.sort_by(|a, b| compare(a.0, b.0));
    entries.dedup_by(|next, kept| {
        let is_same = compare(next.0, kept.0).is_eq();
        kept.1 += if is_same { next.1 } else { 0 };
        is_same
    });
    entries.retain(|entry| entry.1 != 0);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use freshet_plan::NodeId;
    use freshet_protocol::{Epoch, Vnode};
    use freshet_state::State;

    use super::*;

    /// `churn` gives an epoch's changes, from the values that there are and a source of random numbers.
    fn check(
        wanted: usize,
        churn: impl Fn(u64, &BTreeMap<[u8; 4], i64>, &mut dyn FnMut() -> u32) -> Vec<([u8; 4], i64)>,
    ) {
        let (mut state, mut head, mut model, mut seed) = (State::default(), Vec::new(), BTreeMap::new(), 0u64);
        let mut random = || {
            seed += 1;
            key_hash(&seed.to_le_bytes()) as u32
        };
        let key = Key::new(Vnode(0), b"key");
        for epoch in 1..300 {
            let changes = churn(epoch, &model, &mut random);
            changes.iter().for_each(|(value, count)| *model.entry(*value).or_insert(0) += count);
            model.retain(|_, count| *count != 0);

            let mut heaps = Heaps::new(state.tables(NodeId(0), Epoch(epoch)).index(0));
            let old = std::mem::take(&mut head);
            let mut update = heaps.open(key, Head::read(&old));
            update.change(changes.iter().map(|(value, count)| (&value[..], *count)));
            update.close(wanted, &mut head);
            let least = model.iter().map(|(value, count)| (&value[..], *count));
            assert!(Head::read(&head).values().take(wanted).eq(least.take(wanted)), "epoch {epoch}");
            assert!(heaps.pages.rows(key).size() <= 64 * model.len() + 8 * CHECKED_BYTES_MIN || epoch > 200);
            assert!(!model.is_empty() || heaps.pages.rows(key).is_empty());
        }
    }

    #[test]
    fn the_least_values_keep_leaving() {
        for (wanted, distinct) in [(1, 50), (1, u32::MAX), (30, 5000)] {
            check(wanted, |epoch, values, random| {
                let leaving = values.iter().take(random() as usize % 150).map(|(value, count)| (*value, -count));
                let coming = (0..if epoch < 200 { 100 } else { 0 }).map(|_| ((random() % distinct).to_be_bytes(), 1));
                leaving.chain(coming.collect::<Vec<_>>()).collect()
            });
        }
    }

    #[test]
    fn a_large_heap_is_never_rewritten_and_frees_what_cancels() {
        [false, true].into_iter().for_each(slide_a_window);
    }

    fn slide_a_window(comes_in_pages: bool) {
        const BATCH: u32 = 1000;
        let (mut state, mut head, key) = (State::default(), Vec::new(), Key::new(Vnode(0), b"key"));
        let batch =
            |number: u32| (number * BATCH..(number + 1) * BATCH).map(|n| n.wrapping_mul(0x9e37_79b9).to_be_bytes());
        // Batches come for 100 epochs, and each stays for 30.
        for epoch in 0..130u32 {
            let coming = (epoch < 100).then_some((epoch, 1));
            let changes = coming.into_iter().chain(epoch.checked_sub(30).zip(Some(-1)));
            let changes = Vec::from_iter(changes.flat_map(|(number, count)| batch(number).map(move |it| (it, count))));
            let step = Epoch(u64::from(epoch) + 1);
            let (mut heaps, old) = (Heaps::new(state.tables(NodeId(0), step).index(0)), std::mem::take(&mut head));
            let (entries, mut pages) = (Vec::from_iter(changes.iter().map(|it| (&it.0[..], it.1))), Vec::new());
            page::write_all(&entries, &mut Vec::new(), |page| pages.push(page.to_vec()));
            let mut update = heaps.open(key, Head::read(&old));
            for page in &pages {
                let is_behind = Head::read(&old).values().next().is_some_and(|it| it.0 < Page::read(page).least);
                if comes_in_pages && is_behind {
                    update.file(page);
                } else {
                    update.change(Page::read(page).listed().unwrap());
                }
            }
            update.close(1, &mut head);

            let least = (epoch.saturating_sub(29)..=epoch.min(99)).flat_map(batch).min();
            assert_eq!(Head::read(&head).values().next(), least.as_ref().map(|value| (&value[..], 1)));
            let mut written = 0;
            heaps.pages.changes_after(Epoch(epoch.into()), |_, _, page, _| written += page.len());
            // Only what was filed before the heap became large is ever read again.
            assert!(epoch < 60 || written < 192 << 10, "{written} bytes in epoch {epoch}");
            assert!(least.is_some() || heaps.pages.rows(key).is_empty());
        }
    }

    #[test]
    fn a_sweep_in_slices_of_any_size_changes_no_value() {
        for seed in 0..12 {
            crate::sizes::Sizes::Drawn { seed, least: 1 }.apply(|| {
                check([1, 30][seed as usize % 2], |epoch, values, random| {
                    let distinct = [300, u32::MAX][seed as usize / 2 % 2];
                    let coming = Vec::from_iter((0..150).map(|_| ((random() % distinct).to_be_bytes(), 1)));
                    let leaving = values.iter().filter(|_| epoch > 40 && random() % 20 == 0);
                    leaving.map(|(value, count)| (*value, -count)).chain(coming).collect()
                });
            });
        }
    }

    #[test]
    fn what_cancels_far_from_the_head_is_freed() {
        check(1, |_, values, random| {
            let leaving = values.iter().skip(100).map(|(value, count)| (*value, -count));
            leaving.chain((0..300).map(|_| (random().to_be_bytes(), 1))).collect()
        });
    }
}
