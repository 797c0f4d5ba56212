//! The first rows of each partition.
//!
//! Rows are spelled in their [`Layout`]'s order, so that "first" is a comparison of bytes. How they are kept depends on
//! what can happen to them:
//! - If one row of an append-only input is wanted, as in "the latest row of each key", it is the value of a map.
//! - If a few rows of an input that retracts are wanted, all are kept, since any may move up, but in lazy [`Heaps`].
//!   Without partitions they travel in pages, few of which the one receiver ever has to read.
//! - Otherwise they are in an index: all of them if the input retracts, and else only those wanted.

mod shrink;

use std::ops::Range;

use freshet_plan::{Counting, Expr, Lanes, TopN};
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::{Batch, Changes, key_hash};
use freshet_state::{Index, Key, Map, Tables, Update, compare};

use crate::change::{self, Change, Pending};
use crate::forget::{Forget, Horizon, Slots, horizon_of};
use crate::heap::page::{self, Page};
use crate::heap::{Head, Heaps};
use crate::layout::Layout;
use crate::{Context, Division, Emit, Input, Operator, Outbox, OverBudget, Record, Watermarks, counts};

/// Beyond this many rows an index is better than a heap, whose head is written whole at every change.
const HEAP_ROWS_MAX: i64 = 256;
/// Fewer rows are not worth a page.
const PAGE_ROWS_MIN: usize = 8;
/// The count of a change whose row is a page of changes.
const PAGE: i64 = 0;

pub struct Top {
    layout: Layout,
    partition: Vec<Expr>,
    offset: i64,
    /// The offset plus the limit.
    end: Option<i64>,
    counting: Counting,
    append_only: bool,
    in_lanes: bool,
    sends_pages: bool,
}

impl Top {
    pub fn new(top: &TopN, input: &Input) -> Self {
        let clamp = |rows: u64| rows.min(i64::MAX as u64 / 4) as i64;
        let mut this = Self {
            layout: Layout::new(&input.types, &top.partition, &top.order),
            partition: top.partition.clone(),
            offset: clamp(top.offset),
            end: top.limit.map(|limit| clamp(top.offset) + clamp(limit)),
            counting: top.counting,
            append_only: input.append_only,
            in_lanes: false,
            sends_pages: false,
        };
        this.sends_pages = top.partition.is_empty() && this.heap_rows().is_some();
        this
    }

    /// Yields at least the rows that `top` needs to see, and spreads each partition over many vnodes to find them.
    pub fn shortlist(top: &TopN, input: &Input) -> Self {
        Self { offset: 0, in_lanes: true, sends_pages: false, ..Self::new(top, input) }
    }

    /// How many rows are wanted, if they are kept in heaps.
    fn heap_rows(&self) -> Option<i64> {
        self.end.filter(|end| self.counting == Counting::Rows && !self.append_only && *end <= HEAP_ROWS_MAX)
    }

    fn vnode(&self, outbox: &Outbox, key: &[u8], row: &[u8]) -> Vnode {
        let lane =
            if self.in_lanes { key_hash(row) as usize & (Lanes::SHORTLIST.of(outbox.placement()) - 1) } else { 0 };
        Vnode(((outbox.own_vnode(key).index() + lane * Lanes::stride(outbox.placement())) % VNODES) as u16)
    }

    fn receive_best(&self, mut best: Map, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (mut pending, mut keys, mut rows) = (Pending::default(), Vec::new(), Vec::new());
        for records in records.chunks(best.prefetch_keys()) {
            for change in records.iter().map(Change::read) {
                keys.push(change.key);
                rows.push(change.row);
            }
            best.prefetch(&keys);
            for (key, row) in keys.drain(..).zip(rows.drain(..)) {
                best.update(key, |old, new| {
                    if old.is_some_and(|old| compare(old, row).is_le()) {
                        return Update::Keep;
                    }
                    old.inspect(|old| pending.push(key.bytes(), old, -1));
                    pending.push(key.bytes(), row, 1);
                    new.extend_from_slice(row);
                    Update::Put
                });
            }
            if pending.is_full() {
                pending.emit(&self.layout, out)?;
            }
        }
        pending.emit(&self.layout, out)
    }

    fn receive_heaps(
        &self,
        tables: Tables,
        end: i64,
        records: &[Record],
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        let (mut heads, mut heaps) = (tables.map(0), Heaps::new(tables.index(0)));
        let (mut changes, mut pending) = (records.iter().map(Change::read).collect::<Vec<_>>(), Pending::default());
        for partitions in Change::grouped(&mut changes).chunks(heads.prefetch_keys()) {
            heads.prefetch(&partitions.iter().map(|changes| changes[0].key).collect::<Vec<Key>>());
            for changes in partitions {
                let key = changes[0].key;
                heads.update(key, |old, new| {
                    let old = Head::read(old.unwrap_or_default());
                    let (mut update, last) = (heaps.open(key, old), old.values().nth(end as usize - 1));
                    for change in *changes {
                        match (change.count == PAGE).then(|| Page::read(change.row)) {
                            None => update.change(std::iter::once((change.row, change.count))),
                            Some(page) if last.is_some_and(|(last, _)| last < page.least) => update.file(change.row),
                            Some(page) => update.change(page.listed().expect("rows are not packed")),
                        }
                    }
                    update.close(end as usize, new);
                    let [before, after] =
                        [old, Head::read(new)].map(|head| self.between(head.values(), self.offset, end));
                    push_difference(key, before, after, &mut pending);
                    if Head::read(new).values().next().is_some() { Update::Put } else { Update::Remove }
                });
            }
            if pending.is_full() {
                pending.emit(&self.layout, out)?;
            }
        }
        pending.emit(&self.layout, out)
    }

    fn receive_many(&self, mut index: Index, records: &[Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        let mut changes = records.iter().map(Change::read).collect();
        let mut pending = Pending::default();
        for partitions in Change::by_key(&mut changes).chunks(index.prefetch_keys()) {
            index.prefetch(&partitions.iter().map(|changes| changes[0].key).collect::<Vec<Key>>());
            for changes in partitions {
                self.change_partition(&mut index, changes, &mut pending);
                if pending.is_full() {
                    pending.emit(&self.layout, out)?;
                }
            }
        }
        pending.emit(&self.layout, out)
    }

    /// `changes` are netted and in order.
    fn change_partition(&self, index: &mut Index, changes: &[Change], pending: &mut Pending) {
        let key = changes[0].key;
        // Without a limit the output is the input less its first rows.
        let (from, to, sign) = self.end.map_or((0, self.offset, -1), |end| (self.offset, end, 1));
        if self.end.is_none() {
            changes.iter().for_each(|change| pending.push(key.bytes(), change.row, change.count));
        }
        let is_ahead = |((row, _), _): &((&[u8], i64), _)| self.rank_of(row) < self.rank_of(changes[0].row);
        let reaches =
            to > 0 && self.numbered(index.rows(key).iter()).take_while(is_ahead).all(|(_, numbers)| numbers.end < to);
        if !reaches && self.append_only {
            return;
        }
        let before: Changes = self.between(index.rows(key).iter(), from, if reaches { to } else { 0 }).collect();
        for change in changes.iter().take(if self.is_bounded() { to as usize } else { usize::MAX }) {
            counts::add_to(index, key, change.row, change.count);
        }
        if !reaches {
            return;
        }
        let after = self.between(index.rows(key).iter(), from, to);
        let signed = |(row, count)| (row, sign * count);
        push_difference(key, before.iter().map(signed), after.map(signed), pending);
        if self.append_only {
            let surplus: Changes = self.between(index.rows(key).iter(), to, i64::MAX).collect();
            for (row, count) in surplus.iter() {
                index.add(key, row, -count);
            }
        }
    }

    /// Whether no more than a fixed number of a partition's rows can ever matter.
    fn is_bounded(&self) -> bool {
        self.append_only && self.counting == Counting::Rows
    }

    /// The part of a row that decides its number.
    fn rank_of<'a>(&self, row: &'a [u8]) -> &'a [u8] {
        if self.counting == Counting::Rows { row } else { self.layout.order().split(row).0 }
    }

    /// Each row and its count, with its number from 0 and the number that a row of a greater rank would get next.
    fn numbered<'a>(
        &self,
        rows: impl Iterator<Item = (&'a [u8], i64)>,
    ) -> impl Iterator<Item = ((&'a [u8], i64), Range<i64>)> {
        let (mut previous, mut numbers) = (None, 0..0);
        rows.map(move |(row, count)| {
            if self.counting == Counting::Rows || previous.replace(self.rank_of(row)) != previous {
                numbers.start = numbers.end;
            }
            numbers.end =
                if self.counting == Counting::DenseRanks { numbers.start + 1 } else { counts::add(numbers.end, count) };
            ((row, count), numbers.clone())
        })
    }

    /// The copies whose numbers are in `from..to`.
    fn between<'a>(
        &self,
        rows: impl Iterator<Item = (&'a [u8], i64)>,
        from: i64,
        to: i64,
    ) -> impl Iterator<Item = (&'a [u8], i64)> {
        let copies = self.numbered(rows).take_while(move |(_, numbers)| numbers.start < to).map(
            move |((row, count), numbers)| match self.counting {
                Counting::Rows => (row, to.min(numbers.end) - from.max(numbers.start)),
                _ => (row, if numbers.start >= from { count } else { 0 }),
            },
        );
        copies.filter(|(_, count)| *count > 0)
    }
}

/// Both are in order.
fn push_difference<'a>(
    key: Key,
    before: impl Iterator<Item = (&'a [u8], i64)>,
    after: impl Iterator<Item = (&'a [u8], i64)>,
    pending: &mut Pending,
) {
    let mut before = before.peekable();
    for (row, count) in after {
        while let Some((gone, count)) = before.next_if(|(old, _)| *old < row) {
            pending.push(key.bytes(), gone, -count);
        }
        let gained = count - before.next_if(|(old, _)| *old == row).map_or(0, |(_, count)| count);
        if gained != 0 {
            pending.push(key.bytes(), row, gained);
        }
    }
    before.for_each(|(gone, count)| pending.push(key.bytes(), gone, -count));
}

impl Forget for Top {
    fn slots(&self) -> Slots {
        Slots { maps: &[0], indexes: &[0], ..Slots::NONE }
    }

    fn horizon(&self, watermarks: &Watermarks) -> Horizon {
        horizon_of(&self.partition, watermarks)
    }

    fn forget(&self, tables: Tables, vnode: Vnode, horizon: &Horizon) {
        self.slots().remove_closed(tables, vnode, self.layout.key(), horizon);
    }
}

impl Operator for Top {
    fn forgetting(&self) -> Option<&dyn Forget> {
        Some(self)
    }

    fn push(&mut self, _input: usize, batch: &Batch, outbox: &mut Outbox) {
        let encoded = self.layout.encode(batch, outbox);
        let mut send = |key: &[u8], row: &[u8], count| {
            let vnode = self.vnode(outbox, key, row);
            change::send(outbox, vnode, 0, key, row, count);
        };
        match self.end {
            Some(0) => {}
            Some(end) if self.is_bounded() => shrink::shrink(&encoded, end as usize, send),
            _ if self.sends_pages && encoded.counts.len() >= PAGE_ROWS_MIN => {
                let entries: Vec<_> = encoded.iter().map(|(_, row, count)| (row, count)).collect();
                page::write_all(&entries, &mut Vec::new(), |page| send(&[], page, PAGE));
            }
            _ => {
                encoded.iter().filter(|(.., count)| *count != PAGE).for_each(|(key, row, count)| send(key, row, count))
            }
        }
    }

    /// A page has both insertions and retractions.
    fn division(&self) -> Division {
        if self.sends_pages { Division::ByVnode } else { Division::ByTurn }
    }

    fn turn(&self, record: &Record) -> u8 {
        Change::turn(record)
    }

    fn receive(&mut self, context: &Context, records: &mut [Record], out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.is_bounded() && (self.offset, self.end) == (0, Some(1)) {
            self.receive_best(context.tables.map(0), records, out)
        } else if let Some(end) = self.heap_rows() {
            self.receive_heaps(context.tables, end, records, out)
        } else {
            self.receive_many(context.tables.index(0), records, out)
        }
    }
}
