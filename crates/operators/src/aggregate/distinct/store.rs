//! Keeps a DISTINCT's blocks, in pages as its [`Paging`] says, or *loose*, in an entry each.
//!
//! Each change of a page copies it to the journal and to the next checkpoint, so a page stays short. One that would not is *split*:
//! its blocks go to the next level, and it only counts its *children*, the entries that they take there. It goes with the last one.
//!
//! A page begins with a varint. If it is split, that is twice its number of children plus one. Otherwise it is twice the length of its
//! base. Then come the base and, in the order of their names, each block's name and its bytes after their length.

use std::ops::Range;

use freshet_protocol::Vnode;
use freshet_rows::varint;
use freshet_state::{Key, Tables, Update, append, compare};

use super::block::Block;
use super::paging::Paging;
use crate::aggregate::blocks::{BlockChanges, LastValue, offsets, take_change};
use crate::aggregate::group::take_bytes;
use crate::aggregate::totals::ByKey;
use crate::counts;
use crate::sizes::Size;

/// The slot of the map of loose blocks, which is all that format 2 has, and then that of each level of pages.
pub const MAPS: [u8; 3] = [LOOSE, PAGES, PAGES + 1];
const LOOSE: u8 = 0;
const PAGES: u8 = 1;

/// Not counting its base.
const PAGE_BYTES_MAX: Size = Size::new(256);

/// A block's key, and its changes as a record has them. No changes at all remove the block.
#[derive(Clone, Copy)]
pub struct Edit<'a> {
    pub vnode: Vnode,
    pub block: &'a [u8],
    pub value: LastValue,
    pub changes: &'a [u8],
}

/// A block that has gained or lost rows, with a bit for each row that it had and has.
pub struct Changed<'a> {
    pub block: &'a [u8],
    pub value: LastValue,
    pub before: u64,
    pub after: u64,
}

/// For each entry that a level has gained or lost: one of its edits, and 1 or -1.
type Growth<'a> = Vec<(Edit<'a>, i64)>;

enum Page<'a> {
    Whole { base: &'a [u8], blocks: &'a [u8] },
    Split { children: u64 },
}

impl<'a> Page<'a> {
    #[inline]
    fn read(mut bytes: &'a [u8]) -> Self {
        let head = varint::take(&mut bytes).expect("a whole page");
        if head % 2 == 1 {
            return Self::Split { children: head / 2 };
        }
        let (base, blocks) = bytes.split_at(head as usize / 2);
        Self::Whole { base, blocks }
    }

    #[inline]
    fn write(self, out: &mut Vec<u8>) {
        match self {
            Self::Split { children } => varint::put(out, 2 * children + 1),
            Self::Whole { base, blocks } => {
                varint::put(out, 2 * base.len() as u64);
                append(out, base);
                append(out, blocks);
            }
        }
    }
}

/// Edits that no record has brought. Each has its block and its changes after their lengths.
#[derive(Default)]
struct OwnEdits {
    heads: Vec<(Vnode, LastValue)>,
    bytes: Vec<u8>,
}

impl OwnEdits {
    fn push(&mut self, vnode: Vnode, block: &[u8], value: LastValue, write_changes: impl FnOnce(&mut Vec<u8>)) {
        self.heads.push((vnode, value));
        varint::put_bytes(&mut self.bytes, block);
        varint::put_written(&mut self.bytes, write_changes);
    }

    fn to_vec(&self) -> Vec<Edit<'_>> {
        let bytes = &mut &self.bytes[..];
        self.heads
            .iter()
            .map(|&(vnode, value)| Edit { vnode, value, block: take_bytes(bytes), changes: take_bytes(bytes) })
            .collect()
    }
}

pub struct Store<'a> {
    tables: Tables<'a>,
    paging: Paging,
    /// Rows that never leave need not be counted.
    append_only: bool,
    /// An edit has left a row with a count below zero.
    pub has_negative_count: bool,
    block: Block,
    changes: BlockChanges,
    /// The names of one page's edits, and for each edit the place of its name and its position.
    names: Vec<u8>,
    named: Vec<(Range<usize>, usize)>,
}

impl<'a> Store<'a> {
    pub fn new(tables: Tables<'a>, paging: Paging, append_only: bool) -> Self {
        let (block, changes, names, named) = Default::default();
        Self { tables, paging, append_only, has_negative_count: false, block, changes, names, named }
    }

    /// Makes the edits, of which a block may have any number.
    pub fn edit<'e>(&mut self, edits: impl ExactSizeIterator<Item = Edit<'e>>) -> Vec<Changed<'e>> {
        let mut changed = Vec::with_capacity(edits.len());
        let (mut paged, mut loose) = (Vec::new(), Vec::from_iter(edits));
        if self.paging != Paging::None {
            paged.extend(loose.extract_if(.., |edit| self.paging.has_page(edit.value)));
        }
        self.edit_level(0, &paged, &mut changed);
        if !loose.is_empty() {
            self.edit_loose(&loose, &mut changed, |_, _| {});
        }
        changed
    }

    /// Removes a vnode's blocks that are closed. `value` must say of a block what its senders do.
    pub fn remove(&mut self, vnode: Vnode, is_closed: impl Fn(&[u8]) -> bool, value: impl Fn(&[u8]) -> LastValue) {
        let (mut closed, mut key) = (OwnEdits::default(), Vec::new());
        let mut note =
            |block: &[u8]| is_closed(block).then(|| closed.push(vnode, block, value(block), |_| {})).is_some();
        self.tables.map(LOOSE).for_each(vnode, |block, _| _ = note(block));
        for level in 0..self.paging.levels() {
            self.tables.map(PAGES + level).for_each(vnode, |page, bytes| {
                // Neighbours are in order, so none is closed after one that is not.
                let goes_on = |block: &[u8], _: &[u8]| note(block) || self.paging != Paging::Neighbours;
                visit_blocks(self.paging, page, bytes, &mut key, goes_on);
            });
        }
        self.edit(closed.to_vec().into_iter());
    }

    /// The growth is left out at the first level, since no page counts it.
    fn edit_level<'e>(&mut self, level: u8, edits: &[Edit<'e>], changed: &mut Vec<Changed<'e>>) -> Growth<'e> {
        let mut growth = Growth::new();
        if edits.is_empty() {
            return growth;
        }
        let mut grown = |edit, entries| {
            if level > 0 && entries != 0 {
                growth.push((edit, entries));
            }
        };
        if level < self.paging.levels() {
            self.edit_pages(level, edits, changed, &mut grown);
        } else {
            self.edit_loose(edits, changed, grown);
        }
        growth
    }

    fn edit_loose<'e>(
        &mut self,
        edits: &[Edit<'e>],
        changed: &mut Vec<Changed<'e>>,
        mut grown: impl FnMut(Edit<'e>, i64),
    ) {
        let blocks = ByKey::of(edits.iter().map(|edit| Key::new(edit.vnode, edit.block)));
        update_each(self.tables, LOOSE, &blocks, |_, latest, old, new| {
            let edits_of_block = blocks.positions(latest).map(|at| &edits[at]);
            self.edit_block(old, edits_of_block, new, changed);
            grown(edits[latest], entries_gained(old, new));
        });
    }

    fn edit_pages<'e>(
        &mut self,
        level: u8,
        edits: &[Edit<'e>],
        changed: &mut Vec<Changed<'e>>,
        grown: &mut impl FnMut(Edit<'e>, i64),
    ) {
        let keys = PageKeys::new(self.paging, level, edits.iter());
        let (pages, mut passed_on, mut moved, mut key) = (keys.linked(), Vec::new(), OwnEdits::default(), Vec::new());
        update_each(self.tables, PAGES + level, &pages, |page, latest, old, new| {
            let stored = match old {
                [] => Page::Whole { base: self.paging.base(page.bytes(), edits[latest].block), blocks: &[] },
                _ => Page::read(old),
            };
            let Page::Whole { base, blocks } = stored else {
                passed_on.extend(pages.positions(latest).map(|at| edits[at]));
                return append(new, old);
            };
            self.name(page.bytes(), base, edits, pages.positions(latest));
            Page::Whole { base, blocks: &[] }.write(new);
            let start = new.len();
            self.merge(blocks, edits, new, changed);
            if new.len() == start {
                new.clear();
            } else if new.len() - start > PAGE_BYTES_MAX.get() {
                visit_blocks(self.paging, page.bytes(), new, &mut key, |block, bytes| {
                    self.block.read(bytes);
                    offsets(self.block.present()).for_each(|offset| self.changes.add(offset, self.block.get(offset)));
                    moved.push(page.vnode(), block, edits[latest].value, |out| self.changes.write(out));
                    true
                });
                new.clear();
                Page::Split { children: 0 }.write(new);
            }
            grown(edits[latest], entries_gained(old, new));
        });

        let of_moved = self.edit_level(level + 1, &moved.to_vec(), &mut Vec::new());
        self.count_children(level, &of_moved, |_, _| {});
        let of_passed_on = self.edit_level(level + 1, &passed_on, changed);
        self.count_children(level, &of_passed_on, grown);
    }

    /// Tells split pages of the next level's growth.
    fn count_children<'e>(&self, level: u8, growth: &Growth<'e>, mut grown: impl FnMut(Edit<'e>, i64)) {
        if growth.is_empty() {
            return;
        }
        let keys = PageKeys::new(self.paging, level, growth.iter().map(|(edit, _)| edit));
        let pages = keys.linked();
        update_each(self.tables, PAGES + level, &pages, |_, latest, old, new| {
            let Page::Split { children } = Page::read(old) else { unreachable!("only a split page has children") };
            let gain = pages.positions(latest).map(|at| growth[at].1).sum();
            let children = children.checked_add_signed(gain).expect("it has counted each child");
            if children > 0 {
                Page::Split { children }.write(new);
            }
            grown(growth[latest].0, entries_gained(old, new));
        });
    }

    /// Names the blocks of a page's edits, and puts those in order.
    #[inline]
    fn name(&mut self, page: &[u8], base: &[u8], edits: &[Edit], positions: impl Iterator<Item = usize>) {
        let Self { paging, names, named, .. } = self;
        names.clear();
        named.clear();
        for at in positions {
            let start = names.len();
            paging.write_name(page, base, edits[at].block, names);
            named.push((start..names.len(), at));
        }
        if named.len() > 1 {
            named.sort_unstable_by(|(a, _), (b, _)| order(&names[a.clone()], &names[b.clone()]));
        }
    }

    /// Appends a page's blocks as they are after the edits that were just named.
    #[inline]
    fn merge<'e>(&mut self, mut blocks: &[u8], edits: &[Edit<'e>], out: &mut Vec<u8>, changed: &mut Vec<Changed<'e>>) {
        let (names, named) = (std::mem::take(&mut self.names), std::mem::take(&mut self.named));
        for alike in named.chunk_by(|(a, _), (b, _)| order(&names[a.clone()], &names[b.clone()]).is_eq()) {
            let (name, all, mut passed, mut old) = (&names[alike[0].0.clone()], blocks, 0, &[][..]);
            while !blocks.is_empty() {
                let mut rest = blocks;
                let (ordering, bytes) = (order(self.paging.take_name(&mut rest), name), take_bytes(&mut rest));
                if ordering.is_eq() {
                    (blocks, old) = (rest, bytes);
                }
                if ordering.is_ge() {
                    break;
                }
                (blocks, passed) = (rest, all.len() - rest.len());
            }
            append(out, &all[..passed]);
            let start = out.len();
            append(out, name);
            if !varint::put_written(out, |out| {
                self.edit_block(old, alike.iter().map(|(_, at)| &edits[*at]), out, changed)
            }) {
                out.truncate(start);
            }
        }
        append(out, blocks);
        (self.names, self.named) = (names, named);
    }

    /// Appends what some edits make of a stored block, and returns whether that has any row.
    #[inline(always)]
    fn edit_block<'e: 'i, 'i>(
        &mut self,
        old: &[u8],
        mut edits: impl Iterator<Item = &'i Edit<'e>>,
        out: &mut Vec<u8>,
        changed: &mut Vec<Changed<'e>>,
    ) -> bool {
        let Self { block, changes, append_only, has_negative_count, .. } = self;
        let (first, second) = (edits.next().expect("it has an edit"), edits.next());
        let mut rest = first.changes;
        if rest.is_empty() {
            return false;
        }
        let (offset, count) = take_change(&mut rest);
        let mut sum = |old, count| {
            let new = if *append_only { 1 } else { counts::add(old, count) };
            *has_negative_count |= new < 0;
            new
        };
        let only_row = if old.is_empty() { Some((offset, 0)) } else { Block::only_row(old) };
        let (before, after) = match only_row {
            // Most sparse blocks never have a second row.
            Some((own, old)) if own == offset && rest.is_empty() && second.is_none() => {
                let new = sum(old, count);
                if new != 0 {
                    Block::write_only_row(offset, new, out);
                }
                (u64::from(old != 0) << offset, u64::from(new != 0) << offset)
            }
            _ => {
                changes.add(offset, count);
                changes.read(rest);
                second.into_iter().chain(edits).for_each(|edit| changes.read(edit.changes));
                block.read(old);
                let before = block.present();
                changes.drain(|offset, count| block.set(offset, sum(block.get(offset), count)));
                block.write(out);
                (before, block.present())
            }
        };
        if before != after {
            changed.push(Changed { block: first.block, value: first.value, before, after });
        }
        after != 0
    }
}

/// The order of names, most of which have only one byte.
#[inline(always)]
fn order(a: &[u8], b: &[u8]) -> std::cmp::Ordering {
    if a[0] != b[0] || a.len() == 1 { a[0].cmp(&b[0]) } else { compare(a, b) }
}

#[inline]
fn entries_gained(old: &[u8], new: &[u8]) -> i64 {
    i64::from(old.is_empty()) - i64::from(new.is_empty())
}

/// `update` gets each key, its last position, its old value and a buffer for its new one. An empty value stands for none.
#[inline(always)]
fn update_each(tables: Tables, slot: u8, keys: &ByKey, mut update: impl FnMut(Key, usize, &[u8], &mut Vec<u8>)) {
    let mut map = tables.map(slot);
    for (at, (&key, &latest)) in keys.keys.iter().zip(&keys.latest).enumerate() {
        map.look_ahead(&keys.keys, at);
        map.update(key, |old, new| {
            update(key, latest as usize, old.unwrap_or_default(), new);
            if new.is_empty() { Update::Remove } else { Update::Put }
        });
    }
}

/// Visits the key and the bytes of each of a page's blocks, for as long as that returns true. `key` is a buffer.
fn visit_blocks(
    paging: Paging,
    page: &[u8],
    bytes: &[u8],
    key: &mut Vec<u8>,
    mut visit: impl FnMut(&[u8], &[u8]) -> bool,
) {
    let Page::Whole { base, mut blocks } = Page::read(bytes) else { return };
    while !blocks.is_empty() {
        key.clear();
        paging.write_block_key(page, base, paging.take_name(&mut blocks), key);
        if !visit(key, take_bytes(&mut blocks)) {
            break;
        }
    }
}

/// The key of each edit's page.
struct PageKeys {
    bytes: Vec<u8>,
    places: Vec<(Vnode, Range<usize>)>,
}

impl PageKeys {
    fn new<'a>(paging: Paging, level: u8, edits: impl ExactSizeIterator<Item = &'a Edit<'a>>) -> Self {
        let mut bytes = Vec::with_capacity(32 * edits.len());
        let write = |edit: &Edit| {
            let start = bytes.len();
            paging.write_page_key(level, edit.block, edit.value, &mut bytes);
            (edit.vnode, start..bytes.len())
        };
        Self { places: edits.map(write).collect(), bytes }
    }

    fn linked(&self) -> ByKey<'_> {
        ByKey::of(self.places.iter().map(|(vnode, place)| Key::new(*vnode, &self.bytes[place.clone()])))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use freshet_plan::NodeId;
    use freshet_protocol::Epoch;
    use freshet_state::State;
    use rand::prelude::*;

    use super::*;

    const VNODE: Vnode = Vnode(3);

    fn block(paging: Paging, spread: u8, random: &mut SmallRng) -> Vec<u8> {
        if paging == Paging::Neighbours {
            return vec![random.random_range(..2), random.random_range(..spread), random.random::<u8>() << 6];
        }
        // Groups that begin and end with each other, some of them longer than one byte can say.
        let mut block = vec![0; [0, 0, 3, 200][random.random_range(..4usize)]];
        block.extend((0..random.random_range(1..3 + spread / 64)).map(|_| random.random_range(..2u8)));
        block.extend([random.random_range(..8), 0]);
        block
    }

    #[test]
    fn every_row_is_found_again_and_nothing_is_left_however_pages_split() {
        let mut used = BTreeSet::new();
        for seed in 0..60 {
            let (random, mut state) = (&mut SmallRng::seed_from_u64(seed), State::default());
            let paging = [Paging::Neighbours, Paging::Values][seed as usize % 2];
            let (spread, value) = ([2, 40, 255][seed as usize % 3], LastValue::new(2, u8::MAX));
            let (mut model, mut shown) = (BTreeMap::<(Vec<u8>, u8), i64>::new(), BTreeSet::new());
            for epoch in 1..=30 {
                let tables = state.tables(NodeId(0), Epoch(epoch));
                let (mut store, empties) = (Store::new(tables, paging, false), epoch % 15 == 0);
                if epoch % 7 == 0 {
                    let bound = block(paging, spread, random);
                    store.remove(VNODE, |block| block < &bound[..], |_| value);
                    model.retain(|(block, _), _| *block >= bound);
                    shown.retain(|row| model.contains_key(row));
                }
                let retracted = model.iter().filter(|_| empties || random.random_bool(0.2));
                let mut rows = Vec::from_iter(retracted.map(|(row, count)| (row.clone(), -count)));
                for _ in 0..if empties { 0 } else { random.random_range(0..2 << (seed % 10)) } {
                    let count = *[1, 1, 1, 1, 1, 2, 300, 1 << 44].choose(random).unwrap();
                    rows.push(((block(paging, spread, random), random.random_range(..64)), count));
                }
                let (mut edits, mut changes) = (OwnEdits::default(), BlockChanges::default());
                for (row, count) in rows {
                    changes.add(row.1, count);
                    edits.push(VNODE, &row.0, value, |out| changes.write(out));
                    *model.entry(row).or_default() += count;
                }
                model.retain(|_, count| *count != 0);
                for Changed { block, before, after, .. } in store.edit(edits.to_vec().into_iter()) {
                    offsets(before & !after).for_each(|offset| assert!(shown.remove(&(block.to_vec(), offset))));
                    offsets(after & !before).for_each(|offset| assert!(shown.insert((block.to_vec(), offset))));
                }
                assert!(shown.iter().eq(model.keys()), "seed {seed}, epoch {epoch}");
                for slot in MAPS.into_iter().filter(|slot| tables.map(*slot).size(VNODE) > 0) {
                    assert!(!model.is_empty(), "seed {seed} has left something in map {slot}");
                    used.insert((seed % 2, slot));
                }
            }
        }
        assert_eq!(used.len(), 3 + 2, "both kinds have used all their levels");
    }
}
