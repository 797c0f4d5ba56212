//! Answers lookups: by key in a keyed table or a view, and by key, range or order in an index.
//!
//! The state may be some epochs ahead of the one asked about. So the journal is read once for all lookups of a question,
//! and what it says of their keys is taken back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_protocol::results::{Found, OnError, Reply, Source};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::Changes;
use freshet_rows::lookup::{Collector, IndexLayout, IndexRange, Lookup, Place};
use freshet_state::{Index, Key, Map, ResidentTable, Rows, Tables};

use crate::answer::refusal;
use crate::circuit::node_of;
use crate::lane::Lane;
use crate::unfinished::changes::Unjournaled;

/// The entries that one lookup may read in one lane, which takes some milliseconds from the epochs. Once all lookups of a question
/// have read as many together, the rest are postponed.
const READ_BYTES_MAX: usize = 4 << 20;
/// A lookup that reads across all vnodes gives way to a scan, which others can share, once it has passed over so many bytes
/// of rows that fail its conditions.
const SKIPPED_BYTES_MAX: usize = 1 << 20;
/// It also does once its rows in one lane take this much for each of the lane's vnodes, since a gateway holds the rows of
/// all lanes at once. A lane with few vnodes counts as having [`SHARE_VNODES_MIN`].
const FOUND_BYTES_A_VNODE_MAX: usize = 32 << 10;
const SHARE_VNODES_MIN: usize = 8;
/// Finding the first entry of a range costs about as much as reading so many bytes of entries.
const SEEK_BYTES: usize = 64;

/// For each [`Place::filed_under`] that is looked up, what to add to the counts of its entries to get those of the epoch asked about.
type Corrections<'a> = HashMap<&'a [u8], BTreeMap<&'a [u8], i64>>;

/// One lane's rows.
#[derive(Clone, Copy)]
pub enum Store<'a> {
    Table(&'a Map<'a>),
    View(&'a Index<'a>),
    /// Either of those, on a second thread.
    Shared(&'a ResidentTable<'a>),
}

/// A lookup that has keys in one lane.
pub struct Wanted {
    /// In the question.
    position: u32,
    lookup: Lookup,
    places: Vec<Place>,
}

/// Answers on the engine's own thread, which can read any state.
pub fn answer(lanes: &mut [Lane], source: Source, epoch: Epoch, lookups: &[Bytes], on_error: OnError) -> Reply {
    if let Some(refusal) = refusal(lanes, source, epoch, on_error) {
        return refusal;
    }
    let Some(layout) = IndexLayout::of(&lanes[0].catalog, source) else { return Reply::TooOld };
    let node = node_of(&lanes[0].catalog, source);
    let tables: Vec<Tables> = lanes.iter_mut().map(|lane| lane.state.tables(node, epoch)).collect();
    let lane_of = |vnode: Vnode| tables.iter().position(|tables| tables.owns(vnode));
    let Some(by_lane) = divide(lookups, &layout, tables.len(), lane_of) else { return Reply::TooOld };

    let (mut answers, count) = (Vec::new(), lanes.len());
    for (lane, wanted) in lanes.iter_mut().zip(&by_lane).filter(|(_, wanted)| !wanted.is_empty()) {
        let older = Unjournaled::after(lane, node, epoch).map(|older| take_back(&older, &layout, wanted));
        let (tables, older) = (lane.state.tables(node, epoch), older.unwrap_or_default());
        answers.extend(match source {
            Source::Table(_) => Store::Table(&tables.map(0)).answer(&layout, epoch, wanted, &older, count),
            _ => Store::View(&tables.index(0)).answer(&layout, epoch, wanted, &older, count),
        });
    }
    Reply::Lookups(answers)
}

/// For each key that is looked up, what takes back its changes that the journal no longer has.
fn take_back(changes: &Unjournaled, layout: &IndexLayout, wanted: &[Wanted]) -> Vec<(Vec<u8>, Changes)> {
    let places = wanted.iter().flat_map(|wanted| &wanted.places);
    let mut by_key: BTreeMap<_, _> = places.clone().map(|it| (it.filed_under.clone(), Changes::default())).collect();
    for vnode in places.map(|place| place.vnode).collect::<BTreeSet<_>>() {
        let (mut of_vnode, mut key) = (Changes::default(), Vec::new());
        changes.take_back(vnode..Vnode(vnode.0 + 1), &mut of_vnode);
        for (entry, count) in of_vnode.iter() {
            key.clear();
            layout.write_filing_key(vnode, layout.row(entry), &mut key);
            if let Some(of_key) = by_key.get_mut(&key) {
                of_key.push(entry, count);
            }
        }
    }
    by_key.into_iter().collect()
}

/// What each of so many lanes has to look up. `None` if a lookup does not suit the layout.
pub fn divide(
    lookups: &[Bytes],
    layout: &IndexLayout,
    lanes: usize,
    lane_of: impl Fn(Vnode) -> Option<usize>,
) -> Option<Vec<Vec<Wanted>>> {
    let mut by_lane: Vec<Vec<Wanted>> = (0..lanes).map(|_| Vec::new()).collect();
    for (position, bytes) in (0..).zip(lookups) {
        let lookup = Lookup::decode(bytes, &layout.rows)?;
        for place in layout.places(&lookup)? {
            let Some(wanted) = lane_of(place.vnode).map(|lane| &mut by_lane[lane]) else { continue };
            match wanted.last_mut() {
                Some(last) if last.position == position => last.places.push(place),
                _ => wanted.push(Wanted { position, lookup: lookup.clone(), places: vec![place] }),
            }
        }
    }
    Some(by_lane)
}

impl<'a> Store<'a> {
    /// This lane's part of each answer, as one of so many lanes. A lookup that finds nothing here is left out.
    /// `older` has what must be added to some keys beyond what the journal says.
    pub fn answer(
        self,
        layout: &IndexLayout,
        epoch: Epoch,
        wanted: &[Wanted],
        older: &[(Vec<u8>, Changes)],
        lanes: usize,
    ) -> Vec<(u32, Found)> {
        let mut corrections = Corrections::default();
        for place in wanted.iter().flat_map(|wanted| &wanted.places) {
            corrections.entry(&place.filed_under).or_default();
        }
        for (key, changes) in older {
            let entries = corrections.entry(key).or_default();
            for (entry, count) in changes.iter() {
                let correction = entries.entry(entry).or_default();
                *correction = correction.wrapping_add(count);
            }
        }
        self.take_back(epoch, &mut corrections);

        let (mut answers, mut read_in_all) = (Vec::new(), 0);
        for Wanted { position, lookup, places } in wanted {
            if read_in_all > READ_BYTES_MAX / lanes {
                answers.push((*position, Found::Postponed));
                continue;
            }
            let mut reader = Reader::new(layout, lookup, places);
            for places in places.chunk_by(|a, b| a.key == b.key) {
                reader.read(self, places, &corrections);
            }
            read_in_all += reader.bytes;
            if reader.has_too_many() {
                answers.push((*position, Found::TooMany));
            } else if reader.collector.bytes() > 0 {
                answers.push((*position, Found::Rows(reader.collector.finish().rows.into_bytes())));
            }
        }
        answers
    }

    fn take_back<'s>(self, epoch: Epoch, corrections: &mut Corrections<'s>)
    where
        'a: 's,
    {
        let mut take_back = |key: &[u8], entry: &'s [u8], added: i64| {
            if let Some(entries) = corrections.get_mut(key) {
                let correction = entries.entry(entry).or_default();
                *correction = correction.wrapping_sub(added);
            }
        };
        match self {
            Store::Shared(table) => table.changes_after(epoch, take_back),
            Store::View(index) => index.changes_after(epoch, |_, key, entry, added| take_back(key, entry, added)),
            Store::Table(map) => map.changes_after(epoch, |_, key, old, new| {
                for (row, added) in [(old, -1), (new, 1)] {
                    if let Some(row) = row {
                        take_back(key, row, added);
                    }
                }
            }),
        }
    }
}

/// Reads the places that one lookup has in a lane.
struct Reader<'a> {
    layout: &'a IndexLayout,
    lookup: &'a Lookup,
    collector: Collector,
    /// Of the entries so far.
    bytes: usize,
    /// Of those among them that failed the conditions.
    skipped_bytes: usize,
    /// The most that it may collect, if it reads across all vnodes.
    found_bytes_max: Option<usize>,
}

/// An entry, in the order of a heap whose top is the next to be read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Next<'a> {
    Forwards(Reverse<&'a [u8]>),
    Backwards(&'a [u8]),
}

impl<'a> Reader<'a> {
    fn new(layout: &'a IndexLayout, lookup: &'a Lookup, places: &[Place]) -> Self {
        let found_bytes_max =
            places[0].key.is_empty().then_some(FOUND_BYTES_A_VNODE_MAX * places.len().max(SHARE_VNODES_MIN));
        let collector = Collector::new(lookup.clone(), layout.rows.clone());
        Reader { layout, lookup, collector, bytes: 0, skipped_bytes: 0, found_bytes_max }
    }

    /// Reading stops once it has.
    fn has_too_many(&self) -> bool {
        let is_over =
            |found_bytes_max| self.collector.bytes() > found_bytes_max || self.skipped_bytes > SKIPPED_BYTES_MAX;
        self.bytes > READ_BYTES_MAX || self.found_bytes_max.is_some_and(is_over)
    }

    /// The places have one [`Place::key`].
    fn read(&mut self, store: Store, places: &[Place], corrections: &Corrections) {
        let parts = places.iter().map(|it| (Key::new(it.vnode, &it.filed_under), &corrections[&it.filed_under[..]]));
        let key = &places[0].key;
        match store {
            Store::Table(map) => parts.for_each(|(at, corrections)| self.read_row(map.get(at), corrections)),
            Store::View(index) => self.read_rows(key, parts.map(|(at, it)| (index.rows(at), it)).collect()),
            Store::Shared(table) if table.is_map() => parts.for_each(|(at, it)| self.read_row(table.get(at), it)),
            Store::Shared(table) => self.read_rows(key, parts.map(|(at, it)| (table.rows(at), it)).collect()),
        }
    }

    /// Of a keyed table, given the row that the key has now.
    fn read_row(&mut self, present: Option<&[u8]>, corrections: &BTreeMap<&[u8], i64>) {
        if let Some(row) = present {
            self.bytes += row.len();
            self.collector.add(row, corrections.get(row).unwrap_or(&0).wrapping_add(1));
        }
        for (row, count) in corrections.iter().filter(|(row, _)| present != Some(**row)) {
            self.collector.add(row, *count);
        }
    }

    /// Of a view or an index, given the entries that each place has now, and their corrections.
    fn read_rows(&mut self, key: &[u8], parts: Vec<(Rows, &BTreeMap<&[u8], i64>)>) {
        let mut missing = 0;
        for range in self.layout.ranges(self.lookup, key) {
            if !range.continues {
                missing = self.lookup.limit.unwrap_or(u64::MAX);
            } else if missing == 0 {
                continue;
            }
            self.read_in_order(&range, &parts, &mut missing);
            // These entries were there at the epoch, and have been removed since.
            let bounds = (Included(&range.from[..]), range.below.as_deref().map_or(Unbounded, Excluded));
            for (present, corrections) in &parts {
                for (entry, count) in corrections.range::<&[u8], _>(bounds) {
                    if *count > 0 && present.count(entry) == 0 {
                        self.collector.add(self.layout.row(entry), *count);
                    }
                }
            }
        }
    }

    /// Merges the parts' entries in a range, until no more rows are `missing` for the limit.
    fn read_in_order(&mut self, range: &IndexRange, parts: &[(Rows, &BTreeMap<&[u8], i64>)], missing: &mut u64) {
        let below = range.below.as_deref().map_or(Unbounded, Excluded);
        let mut rests = Vec::from_iter(parts.iter().map(|(rows, _)| rows.range(Included(&range.from), below)));
        let mut next_of = |part: usize| match range.backwards {
            true => rests[part].next_back().map(|(entry, count)| (Next::Backwards(entry), count, part)),
            false => rests[part].next().map(|(entry, count)| (Next::Forwards(Reverse(entry)), count, part)),
        };
        let mut heads: BinaryHeap<_> = (0..parts.len()).filter_map(&mut next_of).collect();
        self.bytes += SEEK_BYTES * (parts.len() - 1);
        // Once the limit is reached, only the entries that begin like this can still be wanted.
        let mut last_front = None;
        while let Some((Next::Forwards(Reverse(entry)) | Next::Backwards(entry), count, part)) = heads.pop() {
            self.bytes += entry.len();
            if self.has_too_many() || last_front.is_some_and(|front| !entry.starts_with(front)) {
                return;
            }
            let count = count.wrapping_add(parts[part].1.get(entry).copied().unwrap_or(0));
            if self.collector.add(self.layout.row(entry), count) {
                *missing = missing.saturating_sub(count as u64);
                if *missing == 0 {
                    last_front = Some(self.layout.front(entry, range.ordered_columns));
                }
            } else {
                self.skipped_bytes += entry.len();
            }
            heads.extend(next_of(part));
        }
    }
}
