//! The least of many ranks that come and go. It works as [`crate::heap`] does, in a third of the room.
//!
//! A group's *note* has a *head*, which is netted and in order, and a *tail* with the latest of the other changes. A full tail
//! becomes a page. Every rank in the head is less than the *bound*, and none in the tail or in a page is.
//!
//! | bytes of a note | what |
//! | --- | --- |
//! | 1 | [`OF_RANKS`] |
//! | 1 | the length of the head, [`HAS_PAGES`] and [`IS_SWEPT`] |
//! | only with pages | how many more bytes of pages may be filed before they are checked for waste |
//! | only if it is swept | its [`Sweep`] |
//! | the rest | one list, which starts from the group's result: the head, then the bound if there is one, and then the tail |
//!
//! A heap with one copy of one rank has an empty note, since that rank is the result.

use freshet_rows::{Changes, key_hash, varint};
use freshet_state::{Index, Key, Tables, append, append_all};

use super::changes::net_by_hash;
use super::{Entry, OF_RANKS, Ranks, list};
use crate::aggregate::bags::BagKey;
use crate::counts;
use crate::heap::sweep::{self, Form, Sweep};

/// So many ranks are left in a head that has grown to more than twice that, and a head that has run out gets as many.
pub const HEAD_VALUES_MIN: usize = 6;
/// A longer tail would make fewer pages, but is copied with each change of its group.
const TAIL_BYTES_MAX: usize = 96;
/// Refilling a head reads about a page for each rank that it gains.
pub const PAGE_VALUES_MAX: usize = 512;

/// Pages are checked for ranks that repeat or cancel when they take this much, and then as they multiply.
const CHECKED_BYTES_MIN: i64 = 2048;
/// A check looks at about so many bytes' worth of the ranks.
const SAMPLE_BYTES: usize = 512;
/// Netting the pages writes them to the journal twice more, so it has to make them this many times smaller.
const COMPACTION_GAIN_MIN: usize = 2;

const HAS_PAGES: u8 = 0x80;
const IS_SWEPT: u8 = 0x40;

/// Whether a note was written here, or is empty.
#[inline]
pub fn is_note_of_ranks(note: &[u8]) -> bool {
    note.first().is_none_or(|first| *first == OF_RANKS)
}

/// One heap for each key.
pub struct RankHeaps<'a> {
    pages: Pages<'a>,
    /// The old head and the changes, in no order.
    entries: Vec<Entry>,
    /// Those that leave for the tail.
    spilled: Vec<Entry>,
    bound: Option<i64>,
    /// As a note has it, if the heap has pages.
    unchecked_bytes_left: Option<i64>,
    sweep: Option<Sweep>,
    /// The front of the new tail.
    tail: Vec<u8>,
}

/// An index that is opened when it is first needed. Most calls touch no page.
struct Pages<'a> {
    tables: Tables<'a>,
    slot: u8,
    index: Option<Index<'a>>,
    key: Vec<u8>,
}

impl<'a> Pages<'a> {
    /// With the key of a heap's pages.
    fn open(&mut self, bag: BagKey) -> (&mut Index<'a>, Key<'_>) {
        (self.index.get_or_insert_with(|| self.tables.index(self.slot)), bag.write(&mut self.key))
    }
}

/// A list that has not been read, and the rank that it starts from.
#[derive(Clone, Copy, Default)]
struct Tail<'b>(i64, &'b [u8]);

impl<'a> RankHeaps<'a> {
    /// The pages are in the index that has this slot.
    pub fn new(tables: Tables<'a>, slot: u8) -> Self {
        let (entries, spilled, bound, unchecked_bytes_left, tail) = Default::default();
        Self {
            pages: Pages { tables, slot, index: None, key: Vec::new() },
            entries,
            spilled,
            bound,
            unchecked_bytes_left,
            sweep: None,
            tail,
        }
    }

    /// Applies parts that [have ranks](Ranks::are_in) to the heap that has this least rank and note. Appends its new note, and returns
    /// its new least rank.
    #[inline(always)]
    pub fn update(
        &mut self,
        key: BagKey,
        (least, note): (Option<i64>, &[u8]),
        parts: &[&[u8]],
        out: &mut Vec<u8>,
    ) -> Option<i64> {
        // Where groups are many, most have one row.
        if let ([], [part]) = (note, parts) {
            match (least, Ranks::read(part).and_then(Ranks::only)) {
                (None, Some((rank, 1))) => return Some(rank),
                (Some(least), Some((rank, -1))) if rank == least => return None,
                _ => {}
            }
        }
        self.update_any(key, (least, note), parts, out)
    }

    fn update_any(
        &mut self,
        key: BagKey,
        (least, note): (Option<i64>, &[u8]),
        parts: &[&[u8]],
        out: &mut Vec<u8>,
    ) -> Option<i64> {
        let (head, mut tail) = self.open(least, note);
        let (head_len, bound) = (self.entries.len(), self.bound);
        for changes in parts.iter().filter_map(|part| Ranks::read(part)) {
            list::visit(0, changes.listed, |entry| {
                let is_spilled = bound.is_some_and(|bound| entry.0 >= bound);
                if is_spilled { &mut self.spilled } else { &mut self.entries }.push(entry);
            });
            for page in changes.pages() {
                self.lower_bound(list::open_page(page).0);
                self.file(key, page);
            }
        }
        let mut has_same_head = self.entries.len() == head_len && self.bound == bound && !head.is_empty();
        if !has_same_head {
            self.settle_head(bound);
        }
        let is_wasteful = self.unchecked_bytes_left.is_some_and(|left| left < 0) && self.check(key);
        if is_wasteful || self.entries.is_empty() && self.bound.is_some() {
            self.entries.append(&mut self.spilled);
            self.refill(key, std::mem::take(&mut tail), if is_wasteful { usize::MAX } else { HEAD_VALUES_MIN });
            has_same_head = false;
        }
        self.close(key, has_same_head.then_some(head), tail, out)
    }

    /// Reads a heap's head, given its least rank and its note. Returns the list of its head and its bound, and its tail.
    #[inline(always)]
    fn open<'b>(&mut self, least: Option<i64>, note: &'b [u8]) -> (&'b [u8], Tail<'b>) {
        self.entries.clear();
        self.spilled.clear();
        (self.bound, self.unchecked_bytes_left, self.sweep) = (None, None, None);
        let (Some(mut last), Some((&[_, header], mut rest))) = (least, note.split_first_chunk()) else {
            least.inspect(|rank| self.entries.push((*rank, 1)));
            return Default::default();
        };
        if header & HAS_PAGES != 0 {
            self.unchecked_bytes_left = varint::take_signed(&mut rest);
            self.sweep = if header & IS_SWEPT != 0 { Sweep::take(&mut rest) } else { None };
        }
        let list = rest;
        self.entries.extend((0..header & !(HAS_PAGES | IS_SWEPT)).map(|_| {
            let entry = list::take(last, &mut rest);
            last = entry.0;
            entry
        }));
        self.bound = (!rest.is_empty()).then(|| list::take(last, &mut rest).0);
        (&list[..list.len() - rest.len()], Tail(self.bound.unwrap_or(0), rest))
    }

    /// Appends the heap's new note, and returns its least rank. The list of its head and its bound is given if it is as it was.
    #[inline(always)]
    fn close(&mut self, key: BagKey, head: Option<&[u8]>, mut tail: Tail, note: &mut Vec<u8>) -> Option<i64> {
        let &(least, count) = self.entries.first()?;
        if self.bound.is_none() && self.entries.len() == 1 && count == 1 {
            return Some(least);
        }
        let (head_len, mut list) = (self.entries.len() as u8, std::mem::take(&mut self.tail));
        list.clear();
        if let Some(bound) = self.bound {
            self.entries.push((bound, 1));
            if !self.spilled.is_empty() || bound != tail.0 {
                if !tail.1.is_empty() {
                    self.spilled.push(list::take(tail.0, &mut tail.1));
                }
                list::write(bound, &self.spilled, &mut list);
            }
            if list.len() + tail.1.len() > TAIL_BYTES_MAX {
                append(&mut list, std::mem::take(&mut tail.1));
                self.file_tail(key, Tail(bound, &list));
                list.clear();
            }
        }
        if let Some(left) = self.unchecked_bytes_left {
            append(note, &[OF_RANKS, head_len | HAS_PAGES | self.sweep.as_ref().map_or(0, |_| IS_SWEPT)]);
            varint::put_signed(note, left);
            self.sweep.as_ref().inspect(|sweep| sweep.write(note));
        } else {
            append(note, &[OF_RANKS, head_len]);
        }
        match head {
            Some(head) => append(note, head),
            None => list::write(least, &self.entries, note),
        }
        append_all(note, [&list, tail.1]);
        self.tail = list;
        Some(least)
    }

    /// Removes all pages of the heap that has this least rank and note, and returns its ranks.
    pub fn drain(&mut self, key: BagKey, least: Option<i64>, note: &[u8]) -> &[Entry] {
        let (_, tail) = self.open(least, note);
        list::visit(tail.0, tail.1, |entry| self.entries.push(entry));
        self.take_pages(key, usize::MAX);
        &self.entries
    }

    #[inline]
    fn lower_bound(&mut self, rank: i64) {
        self.bound = Some(self.bound.map_or(rank, |bound| bound.min(rank)));
    }

    /// Leaves the new head in `entries`, all of which are below the `former` bound, and moves the others to `spilled`.
    #[inline(always)]
    fn settle_head(&mut self, former: Option<i64>) {
        let Self { entries, spilled, .. } = self;
        if let Some(bound) = self.bound.filter(|_| self.bound != former) {
            spilled.extend(entries.extract_if(.., |entry| entry.0 >= bound));
        }
        net(entries);
        if entries.len() > 2 * HEAD_VALUES_MIN {
            self.bound = Some(entries[HEAD_VALUES_MIN].0);
            spilled.extend(entries.drain(HEAD_VALUES_MIN..));
        }
    }

    fn file(&mut self, key: BagKey, page: &[u8]) {
        let (index, key) = self.pages.open(key);
        index.append(key, page, 1);
        *self.unchecked_bytes_left.get_or_insert(CHECKED_BYTES_MIN) -= page.len() as i64;
    }

    fn file_tail(&mut self, key: BagKey, tail: Tail) {
        let mut entries = std::mem::take(&mut self.spilled);
        entries.clear();
        list::visit(tail.0, tail.1, |entry| entries.push(entry));
        net(&mut entries);
        self.file_sorted(key, &entries, PAGE_VALUES_MAX);
        self.spilled = entries;
    }

    /// The first page has at most `len` of the entries, and the later ones ever more.
    fn file_sorted(&mut self, key: BagKey, mut entries: &[Entry], mut len: usize) {
        let mut page = Vec::with_capacity(4 * entries.len().min(PAGE_VALUES_MAX) + 16);
        while let Some(paged @ &[(least, _), ..]) = entries.split_off(..len.min(entries.len())) {
            page.clear();
            list::begin_page(least, &mut page);
            list::write(least, paged, &mut page);
            self.file(key, &page);
            len = (4 * len).min(PAGE_VALUES_MAX);
        }
    }

    /// Moves the first pages to the entries, until those have so many ranks below the next page or so many pages were taken.
    /// Nets the entries, and makes the next page's least rank the bound.
    fn take_pages(&mut self, key: BagKey, wanted: usize) {
        self.bound = None;
        if self.unchecked_bytes_left.is_some() {
            let ((index, key), mut taken) = (self.pages.open(key), Changes::default());
            for (position, (page, copies)) in index.rows(key).iter().enumerate() {
                let least = list::open_page(page).0;
                let has_enough = || self.entries.iter().filter(|entry| entry.0 < least).count() >= wanted;
                if position == wanted || position.is_power_of_two() && has_enough() {
                    self.bound = Some(least);
                    break;
                }
                freshet_limits::note_stored_rows(page.len() / 16);
                list::visit_page(page, |(rank, count)| self.entries.push((rank, counts::multiply(count, copies))));
                taken.push(page, copies);
            }
            taken.iter().for_each(|(page, copies)| index.append(key, page, -copies));
        }
        self.unchecked_bytes_left = self.bound.and(self.unchecked_bytes_left);
        net_many(&mut self.entries);
    }

    /// Makes a new head from all entries, the tail and as many pages as that takes. What is left over goes to sorted pages.
    #[cold]
    fn refill(&mut self, key: BagKey, tail: Tail, mut pages: usize) {
        list::visit(tail.0, tail.1, |entry| self.entries.push(entry));
        let unchecked_bytes_left = self.unchecked_bytes_left.unwrap_or(CHECKED_BYTES_MIN);
        let complete = loop {
            self.take_pages(key, pages);
            // Only below the next page are the counts complete.
            match self.entries.partition_point(|entry| self.bound.is_none_or(|bound| entry.0 < bound)) {
                0 if self.bound.is_some() => pages = pages.saturating_mul(2),
                complete => break complete.min(2 * HEAD_VALUES_MIN),
            }
        };
        let rest = self.entries.split_off(complete);
        rest.first().inspect(|(least, _)| self.lower_bound(*least));
        let (next, paged) = rest.split_at(rest.len().min(2 * HEAD_VALUES_MIN));
        self.spilled.extend_from_slice(next);
        self.file_sorted(key, paged, 8 * HEAD_VALUES_MIN);
        // What was only filed again makes no check due.
        self.unchecked_bytes_left = self.unchecked_bytes_left.and(Some(unchecked_bytes_left));
    }

    /// Whether a sample of the ranks says that netting all pages would free much. It also sets the time of the next check.
    ///
    /// Pages that are too many to read in one epoch are swept instead.
    #[cold]
    fn check(&mut self, key: BagKey) -> bool {
        let (index, key) = self.pages.open(key);
        if let Some(left) = &mut self.unchecked_bytes_left
            && sweep::is_large(index.rows(key))
        {
            self.sweep.get_or_insert_default().advance::<RankPages>(index, key, left);
            return false;
        }
        self.sweep = None;
        let (pages, mut sample) = (index.rows(key), Vec::new());
        let (size, one_in) = (pages.size(), (pages.size() / SAMPLE_BYTES).next_power_of_two() as u64);
        for (page, copies) in pages.iter() {
            list::visit_page(page, |(rank, count)| {
                if RankPages::hash(rank) <= u64::MAX >> one_in.ilog2() {
                    sample.push((rank, counts::multiply(count, copies)));
                }
            });
        }
        let sampled = sample.len();
        net(&mut sample);
        // A sample misses everything only if the ranks are few.
        let is_wasteful = sample.len() * COMPACTION_GAIN_MIN <= sampled;
        // Heaps grow at one pace. A varying margin keeps them from all being netted in the same epoch.
        let left = if is_wasteful { size * sample.len() / sampled.max(1) } else { size };
        let margin = left * (16 + key_hash(key.bytes()).wrapping_add(size as u64) as usize % 16) / 16;
        self.unchecked_bytes_left = Some(CHECKED_BYTES_MIN + margin as i64);
        is_wasteful
    }
}

struct RankPages;

impl Form for RankPages {
    type Value<'a> = i64;
    const WRITES_SINGLY: bool = false;

    fn least(page: &[u8]) -> (&[u8], i64) {
        (&page[..size_of::<i64>()], list::open_page(page).0)
    }

    fn read(pages: &Changes, _buffer: &mut Changes) -> Vec<Entry> {
        let mut entries = Vec::new();
        for (page, copies) in pages.iter() {
            list::visit_page(page, |(rank, count)| entries.push((rank, counts::multiply(count, copies))));
        }
        entries
    }

    fn hash(rank: i64) -> u64 {
        ((rank ^ rank >> 32) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn net(entries: &mut Vec<Entry>) {
        net_many(entries);
    }

    fn write(entries: &[Entry], mut file: impl FnMut(&[u8], i64)) {
        let mut page = Vec::new();
        for paged in entries.chunks(PAGE_VALUES_MAX) {
            page.clear();
            list::begin_page(paged[0].0, &mut page);
            list::write(paged[0].0, paged, &mut page);
            file(&page, 1);
        }
    }
}

/// As [`net`], for entries of which few may be left to sort.
fn net_many(entries: &mut Vec<Entry>) {
    if entries.len() > PAGE_VALUES_MAX {
        let len = net_by_hash(entries);
        entries.truncate(len);
        entries.retain(|entry| entry.1 != 0);
    }
    net(entries);
}

/// Sorts the entries, and adds up the counts of equal ranks.
#[inline]
fn net(entries: &mut Vec<Entry>) {
    entries.sort_unstable_by_key(|entry| entry.0);
    let mut len = 0;
    for at in 0..entries.len() {
        let (rank, mut count) = entries[at];
        if len > 0 && entries[len - 1].0 == rank {
            len -= 1;
            count = counts::add(count, entries[len].1);
        }
        entries[len] = (rank, count);
        len += usize::from(count != 0);
    }
    entries.truncate(len);
}
