//! The ids of the appended rows that have each value of a key.
//!
//! New blocks *wait* until they are many, or until a search needs them. Then they get a *segment*: their keys in order, in
//! [leaves](crate::leaf) that never change. Small segments are merged, so a key is stored once for many blocks, and its ids lie
//! end to end. A search for many keys walks along each segment once. A block that goes is only struck from its segment's list,
//! until most of that segment's blocks have gone.

use std::ops::Range;

use freshet_protocol::Vnode;
use freshet_rows::varint;
use freshet_state::{Key, Map};
use serde::{Deserialize, Serialize};

use crate::RowId;
use crate::blocks::BLOCK_ID_BITS;
use crate::leaf::{Entry, Leaf, Writer, gallop, rank};

/// So many segments are merged at least. An id is then written about three times, and a search meets about ten segments.
const MERGED_MIN: usize = 8;

/// A map that holds segments.
pub struct Segments<'a> {
    pub map: Map<'a>,
    /// A leaf ends once it has so many bytes, and no merge makes a segment of more than so many.
    pub leaf_bytes: usize,
    pub segment_bytes_max: usize,
}

/// One index of one vnode's blocks, by its number.
#[derive(Clone, Copy)]
pub struct IndexOf(pub Vnode, pub u64);

/// An index's entry in the map. The newest segment is last.
#[derive(Default, Serialize, Deserialize)]
struct Directory {
    segments: Vec<Segment>,
    next_number: u64,
    waiting: BlockSet,
    /// The sum of the weights of the blocks that have begun to wait since none did.
    waiting_weight: usize,
}

#[derive(Serialize, Deserialize)]
struct Segment {
    number: u64,
    /// Its blocks that have not gone, and how many blocks it was made with.
    blocks: BlockSet,
    first_blocks: u64,
    /// None of its ids is less.
    base: u64,
    bytes: usize,
    /// For each leaf, the distance of its first rank from that of the leaf before.
    gaps: Vec<u64>,
}

/// The numbers of some blocks, as ascending ranges that do not touch.
#[derive(Default, Serialize, Deserialize)]
struct BlockSet(Vec<Range<u64>>);

impl IndexOf {
    /// The key of its directory, or of a segment's leaf.
    fn name(self, leaf: Option<(u64, usize)>) -> Vec<u8> {
        let mut name = Vec::new();
        varint::put(&mut name, self.1);
        leaf.into_iter().flat_map(|(segment, leaf)| [segment, leaf as u64]).for_each(|it| varint::put(&mut name, it));
        name
    }
}

impl BlockSet {
    fn of(ranges: impl Iterator<Item = Range<u64>>) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| (kept.end == next.start).then(|| kept.end = next.end).is_some());
        Self(ranges)
    }

    fn len(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    /// The position of the range that has a block.
    #[inline]
    fn place_of(&self, block: u64) -> Option<usize> {
        let at = self.0.partition_point(|range| range.end <= block);
        self.0.get(at).is_some_and(|range| range.start <= block).then_some(at)
    }

    /// Returns whether it had the block.
    fn remove(&mut self, block: u64) -> bool {
        let Some(at) = self.place_of(block) else { return false };
        let rests = [self.0[at].start..block, block + 1..self.0[at].end];
        self.0.splice(at..=at, rests.into_iter().filter(|range| !range.is_empty()));
        true
    }
}

impl Segment {
    fn first_ranks(&self) -> Vec<u64> {
        let add = |rank: &mut u64, gap: &u64| Some((*rank += gap, *rank).1);
        self.gaps.iter().scan(0, add).collect()
    }

    /// Visits those of an entry's ids whose blocks have not gone. `is_whole` tells that none has.
    #[inline]
    fn visit(&self, entry: Entry, is_whole: bool, mut visit: impl FnMut(RowId)) {
        if is_whole {
            return entry.visit(self.base, visit);
        }
        entry.visit(self.base, |id| self.blocks.place_of(id.0 >> BLOCK_ID_BITS).into_iter().for_each(|_| visit(id)));
    }

    fn is_whole(&self) -> bool {
        self.blocks.len() == self.first_blocks
    }
}

impl Segments<'_> {
    fn directory(&self, index: IndexOf) -> Directory {
        let stored = self.map.get(Key::new(index.0, &index.name(None)));
        stored.map(|bytes| postcard::from_bytes(bytes).expect("it was stored")).unwrap_or_default()
    }

    fn store(&mut self, index: IndexOf, directory: &Directory) {
        let name = index.name(None);
        match directory.segments.is_empty() && directory.waiting.0.is_empty() {
            true => self.map.remove(Key::new(index.0, &name)),
            false => self.map.put(Key::new(index.0, &name), &postcard::to_stdvec(directory).expect("it is plain data")),
        }
    }

    /// The bytes of these leaves, each of which is a segment's number and a position in that.
    fn fetch(&self, index: IndexOf, leaves: impl Iterator<Item = (u64, usize)>) -> Vec<&[u8]> {
        let names = Vec::from_iter(leaves.map(|leaf| index.name(Some(leaf))));
        let keys = Vec::from_iter(names.iter().map(|name| Key::new(index.0, name)));
        let keys = keys.chunks(self.map.prefetch_keys()).inspect(|keys| self.map.prefetch(keys)).flatten();
        keys.map(|key| self.map.get(*key).expect("a segment has its leaves")).collect()
    }

    fn remove_leaves(&mut self, index: IndexOf, segment: &Segment) {
        (0..segment.gaps.len())
            .for_each(|leaf| self.map.remove(Key::new(index.0, &index.name(Some((segment.number, leaf))))));
    }

    /// Stores a new segment of these blocks. `write` is given the map's segments, and must push the keys.
    fn write(
        &mut self,
        (index, next_number): (IndexOf, &mut u64),
        blocks: BlockSet,
        write: impl FnOnce(&Self, &mut Writer),
    ) -> Segment {
        let (number, base) = (std::mem::replace(next_number, *next_number + 1), blocks.0[0].start << BLOCK_ID_BITS);
        let mut writer = Writer::new(base, self.leaf_bytes);
        write(self, &mut writer);
        let (mut segment, mut last) =
            (Segment { number, first_blocks: blocks.len(), blocks, base, bytes: 0, gaps: Vec::new() }, 0);
        for (at, (first_rank, leaf)) in writer.finish().into_iter().enumerate() {
            self.map.put(Key::new(index.0, &index.name(Some((number, at)))), &leaf);
            segment.gaps.push(first_rank - std::mem::replace(&mut last, first_rank));
            segment.bytes += leaf.len();
        }
        segment
    }

    /// Replaces some segments by one, without the ids of the blocks that have gone.
    fn merge(&mut self, index: IndexOf, directory: &mut Directory, merged: Range<usize>) {
        let old = Vec::from_iter(directory.segments.drain(merged.clone()));
        let blocks = BlockSet::of(old.iter().flat_map(|segment| segment.blocks.0.iter().cloned()));
        let new = self.write((index, &mut directory.next_number), blocks, |this, writer| {
            let (mut leaves, mut entries, mut ids) = (Vec::new(), Vec::new(), Vec::new());
            for segment in &old {
                let stored = this.fetch(index, (0..segment.gaps.len()).map(|leaf| (segment.number, leaf)));
                for (first_rank, bytes) in segment.first_ranks().into_iter().zip(stored) {
                    let leaf = Leaf::read(first_rank, bytes);
                    entries.extend((0..leaf.len()).map(|at| (leaf.rank(at), leaves.len() as u32, at as u32)));
                    leaves.push((leaf, segment, segment.is_whole()));
                }
            }
            // The sort is stable and finds the runs, so it merges them.
            entries.sort_by_key(|(rank, ..)| *rank);
            let entry = |(_, leaf, at): &(u64, u32, u32)| leaves[*leaf as usize].0.entry(*at as usize);
            for of_rank in entries.chunk_by_mut(|a, b| a.0 == b.0) {
                if !entry(&of_rank[0]).key.is_empty() {
                    of_rank.sort_by_key(|it| entry(it).key);
                }
                for of_key in of_rank.chunk_by(|a, b| entry(a).is_for(entry(b).key)) {
                    ids.clear();
                    for own in of_key {
                        let (_, segment, is_whole) = leaves[own.1 as usize];
                        segment.visit(entry(own), is_whole, |id| ids.push(id));
                    }
                    // A block that has been added again is in a later segment than its successors.
                    ids.sort_unstable();
                    if !ids.is_empty() {
                        writer.push(of_key[0].0, entry(&of_key[0]).key, &ids);
                    }
                }
            }
        });
        old.iter().for_each(|segment| self.remove_leaves(index, segment));
        directory.segments.insert(merged.start, new);
    }

    /// Has a block wait that the index does not have. Returns the weight of all that have waited since none did.
    pub fn add(&mut self, index: IndexOf, block: u64, weight: usize) -> usize {
        let mut directory = self.directory(index);
        directory.waiting = BlockSet::of(directory.waiting.0.into_iter().chain(Some(block..block + 1)));
        directory.waiting_weight += weight;
        self.store(index, &directory);
        directory.waiting_weight
    }

    /// The numbers of the blocks that wait, in order.
    pub fn waiting(&self, index: IndexOf) -> Vec<u64> {
        self.directory(index).waiting.0.into_iter().flatten().collect()
    }

    /// Makes a segment of the blocks that wait. There must be some. `lists` has each of their keys once, with its ids in order.
    pub fn file<'k>(&mut self, index: IndexOf, lists: impl Iterator<Item = (&'k [u8], &'k [RowId])>) {
        let (mut directory, lists) = (self.directory(index), Vec::from_iter(lists));
        let mut order = Vec::from_iter(lists.iter().enumerate().map(|(at, (key, _))| (rank(key), at)));
        order.sort_unstable_by_key(|(rank, _)| *rank);
        let blocks = std::mem::take(&mut directory.waiting);
        directory.waiting_weight = 0;
        let new = self.write((index, &mut directory.next_number), blocks, |_, writer| {
            order.into_iter().for_each(|(rank, at)| writer.push(rank, lists[at].0, lists[at].1));
        });
        directory.segments.push(new);
        // The most of the newest segments are merged of which none is over half of the result.
        let (len, mut bytes, mut largest, mut first) = (directory.segments.len(), 0, 0, None);
        for (at, segment) in directory.segments.iter().enumerate().rev() {
            (bytes, largest) = (bytes + segment.bytes, largest.max(segment.bytes));
            if bytes <= self.segment_bytes_max && 2 * largest <= bytes && len - at >= MERGED_MIN {
                first = Some(at);
            }
        }
        first.into_iter().for_each(|first| self.merge(index, &mut directory, first..len));
        self.store(index, &directory);
    }

    /// Removes a block, and returns whether the index had it.
    pub fn remove(&mut self, index: IndexOf, block: u64) -> bool {
        let mut directory = self.directory(index);
        if !directory.waiting.remove(block) {
            let Some(at) = directory.segments.iter_mut().position(|it| it.blocks.remove(block)) else { return false };
            let Segment { blocks, first_blocks, .. } = &directory.segments[at];
            if blocks.0.is_empty() {
                self.remove_leaves(index, &directory.segments.remove(at));
            } else if 4 * blocks.len() < *first_blocks {
                self.merge(index, &mut directory, at..at + 1);
            }
        }
        self.store(index, &directory);
        true
    }

    /// Removes all blocks.
    pub fn clear(&mut self, index: IndexOf) {
        self.directory(index).segments.iter().for_each(|segment| self.remove_leaves(index, segment));
        self.store(index, &Directory::default());
    }

    /// Visits the ids of some keys, each with its key's position, in no particular order. No block may be waiting.
    /// Returns the size of the leaves that it has read.
    pub fn visit(&self, index: IndexOf, keys: &[&[u8]], mut visit: impl FnMut(usize, RowId)) -> usize {
        let (directory, mut sought) =
            (self.directory(index), Vec::from_iter(keys.iter().map(|key| rank(key)).zip(0..)));
        assert!(directory.waiting.0.is_empty(), "blocks are filed before a search");
        sought.sort_unstable_by_key(|(rank, _)| *rank);
        // Each leaf that may have any of the keys, with those.
        let mut due = Vec::new();
        for segment in &directory.segments {
            let (first_ranks, is_whole, mut rest) = (segment.first_ranks(), segment.is_whole(), &sought[..]);
            for (leaf, &first_rank) in first_ranks.iter().enumerate().rev() {
                let own = gallop(0, rest.len(), |back| rest[rest.len() - 1 - back].0 >= first_rank);
                let own = rest.split_off(rest.len() - own..).expect("it is within");
                due.extend((!own.is_empty()).then_some((segment, is_whole, leaf, first_rank, own)));
            }
        }
        let leaves = self.fetch(index, due.iter().map(|(segment, _, leaf, ..)| (segment.number, *leaf)));
        for (number, (&(segment, is_whole, _, first_rank, own), bytes)) in due.iter().zip(&leaves).enumerate() {
            if let Some(((.., own), bytes)) = due.get(number + 2).zip(leaves.get(number + 2)) {
                bytes.chunks(64).take(6 + 4 * own.len()).for_each(|line| freshet_state::prefetch(line.as_ptr()));
            }
            let (leaf, mut at, mut next) = (Leaf::read(first_rank, bytes), 0, 0);
            while let Some(&(rank, key)) = own.get(next) {
                at = gallop(at, leaf.len(), |at| leaf.rank(at) < rank);
                if at == leaf.len() {
                    break;
                }
                let entries = (at..leaf.len()).take_while(|at| leaf.rank(*at) == rank).map(|at| leaf.entry(at));
                entries
                    .filter(|it| it.is_for(keys[key]))
                    .for_each(|it| segment.visit(it, is_whole, |id| visit(key, id)));
                next = gallop(next + 1, own.len(), |next| own[next].0 < leaf.rank(at));
            }
        }
        leaves.iter().map(|leaf| leaf.len()).sum()
    }
}
