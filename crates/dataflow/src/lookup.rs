//! Answers lookups by key: in a keyed table, in a view that has a key, or in an index.
//!
//! The state may be some epochs ahead of the one asked about. So the journal is read once for all lookups of a question,
//! and what it says of their keys is taken back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use foldhash::HashMap;
use freshet_protocol::results::{Found, OnError, Reply, Source};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::Changes;
use freshet_rows::lookup::{Collector, IndexLayout, IndexRange, Lookup};
use freshet_state::{Index, Key, Map, ResidentTable, Rows, Tables};

use crate::answer::refusal;
use crate::circuit::node_of;
use crate::lane::Lane;
use crate::unfinished::changes::Unjournaled;

/// The entries that one lookup may read in one lane, which takes some milliseconds from the epochs. Once all lookups of a question
/// have read as many together, the rest are postponed.
const READ_BYTES_MAX: usize = 4 << 20;

/// For each key that is looked up, what to add to the counts of its entries to get those of the epoch asked about.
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
    keys: Vec<Vec<u8>>,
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
    let keys = wanted.iter().flat_map(|wanted| &wanted.keys);
    let mut by_key: BTreeMap<_, _> = keys.clone().map(|key| (key.clone(), Changes::default())).collect();
    for vnode in keys.map(|key| layout.partitioner.vnode(key)).collect::<BTreeSet<_>>() {
        let (mut of_vnode, mut key) = (Changes::default(), Vec::new());
        changes.take_back(vnode..Vnode(vnode.0 + 1), &mut of_vnode);
        for (entry, count) in of_vnode.iter() {
            key.clear();
            layout.rows.write_key(layout.row(entry), &layout.key, &mut key);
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
        for key in layout.keys(&lookup)? {
            let Some(wanted) = lane_of(layout.partitioner.vnode(&key)).map(|lane| &mut by_lane[lane]) else { continue };
            match wanted.last_mut() {
                Some(last) if last.position == position => last.keys.push(key),
                _ => wanted.push(Wanted { position, lookup: lookup.clone(), keys: vec![key] }),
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
        let keys = wanted.iter().flat_map(|wanted| &wanted.keys);
        let mut corrections: Corrections = keys.map(|key| (&key[..], BTreeMap::new())).collect();
        for (key, changes) in older {
            let entries = corrections.entry(key).or_default();
            for (entry, count) in changes.iter() {
                let correction = entries.entry(entry).or_default();
                *correction = correction.wrapping_add(count);
            }
        }
        self.take_back(epoch, &mut corrections);

        let (mut answers, mut read_in_all) = (Vec::new(), 0);
        for Wanted { position, lookup, keys } in wanted {
            if read_in_all > READ_BYTES_MAX / lanes {
                answers.push((*position, Found::Postponed));
                continue;
            }
            let (ranges, collector) =
                (Vec::from_iter(layout.ranges(lookup)), Collector::new(lookup.clone(), layout.rows.clone()));
            let mut reader = Reader { layout, ranges: &ranges, collector, bytes: 0 };
            for key in keys {
                reader.read(self, Key::new(layout.partitioner.vnode(key), key), &corrections[&key[..]]);
            }
            read_in_all += reader.bytes;
            if reader.bytes > READ_BYTES_MAX {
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

/// Reads the keys of one lookup.
struct Reader<'a> {
    layout: &'a IndexLayout,
    ranges: &'a [IndexRange],
    collector: Collector,
    /// Of the entries so far. Reading stops once that is over [`READ_BYTES_MAX`].
    bytes: usize,
}

impl Reader<'_> {
    fn read(&mut self, store: Store, key: Key, corrections: &BTreeMap<&[u8], i64>) {
        match store {
            Store::Table(map) => self.read_row(map.get(key), corrections),
            Store::View(index) => self.read_rows(index.rows(key), corrections),
            Store::Shared(table) if table.is_map() => self.read_row(table.get(key), corrections),
            Store::Shared(table) => self.read_rows(table.rows(key), corrections),
        }
    }

    /// Of a keyed table, given the row that the key has now.
    fn read_row(&mut self, present: Option<&[u8]>, corrections: &BTreeMap<&[u8], i64>) {
        self.read_in_order(present.map(|row| (row, 1)).into_iter(), corrections, None);
        self.read_removed(corrections, |entry| present == Some(entry));
    }

    /// Of a view or an index, given the entries that the key has now.
    fn read_rows(&mut self, present: Rows, corrections: &BTreeMap<&[u8], i64>) {
        for range in self.ranges {
            let entries = present.range(Included(&range.from), range.below.as_deref().map_or(Unbounded, Excluded));
            if range.backwards {
                self.read_in_order(entries.rev(), corrections, range.ordered_by);
            } else {
                self.read_in_order(entries, corrections, range.ordered_by);
            }
        }
        self.read_removed(corrections, |entry| present.count(entry) != 0);
    }

    fn read_in_order<'e>(
        &mut self,
        entries: impl Iterator<Item = (&'e [u8], i64)>,
        corrections: &BTreeMap<&[u8], i64>,
        ordered_by: Option<usize>,
    ) {
        let mut missing = self.collector.lookup().limit.unwrap_or(u64::MAX);
        // Once the limit is reached, only rows with this value in the ordered column can still be wanted.
        let mut last_value = None;
        for (entry, count) in entries {
            self.bytes += entry.len();
            let row = self.layout.row(entry);
            let value = || ordered_by.map(|column| self.layout.rows.key(row, column));
            if self.bytes > READ_BYTES_MAX || last_value.is_some() && last_value != value() {
                return;
            }
            let count = count.wrapping_add(corrections.get(entry).copied().unwrap_or(0));
            if self.collector.add(row, count) {
                missing = missing.saturating_sub(count as u64);
                if missing == 0 {
                    last_value = value();
                }
            }
        }
    }

    /// Adds the entries that were there at the epoch, and have been removed since.
    fn read_removed(&mut self, corrections: &BTreeMap<&[u8], i64>, is_present: impl Fn(&[u8]) -> bool) {
        for (entry, count) in corrections {
            if *count > 0 && !is_present(entry) {
                self.collector.add(self.layout.row(entry), *count);
            }
        }
    }
}
