//! A hash table of byte strings in two allocations: an arena of entries, and [`Buckets`] that point into it.
//!
//! - An [`Entry`] that is removed or changes its class leaves a *hole*. A large table lists the holes of each class and fills them
//!   again, so one whose keys come and go is never copied. Other holes are closed when the arena would have to grow.
//! - Iteration follows the arena. Bucket order would pile up in any smaller table that it was copied to.

use crate::buckets::{Buckets, Slot};
use crate::entry::{ALIGN, DEAD, Entry};
use crate::key::{self, Key};
use crate::memory::{block_size, copy, prefetch};
use crate::order::equal;
use crate::shard::Weight;

/// Where a hole notes the next of its list, by its place. Zero ends the list.
const LINK: std::ops::Range<usize> = ALIGN..ALIGN + size_of::<u32>();
const ZEROED_BYTES: usize = 48;

#[derive(Default)]
pub(crate) struct Entries {
    buckets: Buckets,
    arena: Vec<u8>,
    len: u32,
    /// The size of the holes, in units of [`ALIGN`].
    dead: u32,
}

/// An entry that a probe found. It is good until the table next changes.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    slot: Slot,
    offset: usize,
    size: usize,
    value_offset: usize,
    value_len: usize,
}

/// A place is never zero.
#[inline(always)]
fn place_of(offset: usize) -> u32 {
    u32::try_from(offset / ALIGN + 1).expect("a table has under 16 GiB in one vnode")
}

#[inline(always)]
fn offset_of(place: u32) -> usize {
    (place as usize - 1) * ALIGN
}

/// From one to two parts in `parts` of an amount. Shards fill at one pace, so growing by a random share keeps them from all being
/// copied in the same epoch.
fn some_more(amount: usize, parts: usize, key: Key) -> usize {
    amount * (256 + key.hash as usize % 256) / (256 * parts)
}

impl Entries {
    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// The bytes of the live entries.
    #[inline]
    pub fn size(&self) -> usize {
        self.arena.len() - self.dead as usize * ALIGN
    }

    /// The bytes allocated.
    #[inline]
    pub fn footprint(&self) -> usize {
        self.arena.capacity() + self.buckets.footprint()
    }

    #[inline]
    pub fn weight(&self) -> Weight {
        Weight { size: self.size(), footprint: self.footprint() }
    }

    #[inline(always)]
    pub fn find(&self, key: Key) -> Option<(Found, &[u8])> {
        let (slot, (offset, entry)) = self.buckets.find(
            key.hash,
            #[inline(always)]
            |place| {
                let entry = Entry::at(&self.arena, offset_of(place));
                equal(entry.key, key.bytes).then_some((offset_of(place), entry))
            },
        )?;
        let value_offset = entry.value.as_ptr().addr() - self.arena.as_ptr().addr();
        Some((Found { slot, offset, size: entry.size, value_offset, value_len: entry.value.len() }, entry.value))
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        self.buckets.prefetch(hash);
    }

    /// Asks for the entry, or else for the end of the arena.
    #[inline]
    pub fn prefetch_entry(&self, hash: u32) {
        let offset = self.buckets.likely_place(hash).map_or(self.arena.len(), offset_of);
        prefetch(self.arena.as_ptr().wrapping_add(offset));
        prefetch(self.arena.as_ptr().wrapping_add(offset + 56));
    }

    /// Sets or removes a key, given what [`Entries::find`] said of it.
    #[inline(always)]
    pub fn set(&mut self, key: Key, found: Option<Found>, value: Option<&[u8]>) {
        match (found, value) {
            (None, None) => {}
            (Some(found), Some(value)) if self.overwrite(key, found, value) => {}
            (_, Some(value)) => self.put_elsewhere(key, found, value),
            (Some(found), None) => self.remove(key, found),
        }
    }

    /// Gives an entry another value, if that leaves its size and the table's [weight](Entries::weight) as they are.
    #[inline(always)]
    pub fn overwrite(&mut self, key: Key, found: Found, value: &[u8]) -> bool {
        if value.len() == found.value_len {
            copy(&mut self.arena[found.value_offset..][..value.len()], value);
        } else if Entry::size(key.bytes.len(), value.len()) == found.size {
            Entry::write(&mut self.arena[found.offset..], key.bytes, value);
        } else {
            return false;
        }
        true
    }

    fn put_elsewhere(&mut self, key: Key, found: Option<Found>, value: &[u8]) {
        let size = Entry::size(key.bytes.len(), value.len());
        if let Some(found) = found {
            self.bury(found);
        } else if self.len() == self.buckets.room() {
            self.rehash(self.len() + 1 + some_more(self.len(), 3, key));
        }
        let mut slot = found.map(|found| found.slot);
        let offset = self.take_hole(size).unwrap_or_else(|| {
            if self.arena.len() + size > self.arena.capacity() && self.make_room(size, key) {
                slot = None;
            }
            let offset = self.arena.len();
            match self.arena.capacity() - offset {
                // A constant length needs no call.
                ZEROED_BYTES.. if size <= ZEROED_BYTES => self.arena.extend_from_slice(&[0; ZEROED_BYTES]),
                _ => self.arena.resize(offset + size, 0),
            }
            self.arena.truncate(offset + size);
            offset
        });
        Entry::write(&mut self.arena[offset..], key.bytes, value);
        match slot {
            Some(slot) => self.buckets.replace(slot, place_of(offset)),
            None => self.buckets.insert(key.hash, place_of(offset)),
        }
        self.len += 1;
    }

    /// Lets the arena take so many more bytes. Returns whether the buckets have been filled anew, from the live entries.
    #[cold]
    fn make_room(&mut self, size: usize, key: Key) -> bool {
        let is_wasteful = self.size() * 8 < self.arena.len() * 7;
        if is_wasteful {
            self.close_holes(|_, value| Some(value));
            self.point();
        }
        let needed = self.arena.len() + size;
        if !(needed + needed / 16..needed + needed / 2).contains(&self.arena.capacity()) {
            self.resize_arena(size + some_more(needed, 10, key));
        }
        is_wasteful
    }

    fn remove(&mut self, key: Key, found: Found) {
        self.buckets.remove(key.hash, found.slot);
        self.bury(found);
        if self.size() * 3 < self.arena.capacity() {
            self.retain(|_, value| Some(value));
        }
    }

    #[inline]
    fn bury(&mut self, Found { offset, size, .. }: Found) {
        self.arena[offset] |= DEAD;
        self.dead += (size / ALIGN) as u32;
        self.len -= 1;
        self.list_hole(offset, size);
    }

    #[inline]
    fn list_hole(&mut self, offset: usize, size: usize) {
        if let Some(first) = Entry::class(size).and_then(|class| self.buckets.holes(class)) {
            let next = std::mem::replace(first, place_of(offset));
            self.arena[offset..][LINK].copy_from_slice(&next.to_le_bytes());
        }
    }

    #[inline]
    fn take_hole(&mut self, size: usize) -> Option<usize> {
        if self.dead == 0 {
            return None;
        }
        let first = self.buckets.holes(Entry::class(size)?).filter(|first| **first != 0)?;
        let offset = offset_of(*first);
        *first = u32::from_le_bytes(self.arena[offset..][LINK].try_into().expect("it has that length"));
        prefetch(self.arena.as_ptr().wrapping_add(*first as usize * ALIGN));
        self.dead -= (size / ALIGN) as u32;
        Some(offset)
    }

    #[cold]
    fn rehash(&mut self, entries: usize) {
        // The old ones go first, since nothing is read from them.
        self.buckets = Buckets::default();
        self.buckets = Buckets::with_room_for(entries);
        self.point_cleared();
    }

    /// Fills the buckets and the lists of holes from the arena.
    fn point(&mut self) {
        self.buckets.clear();
        self.point_cleared();
    }

    fn point_cleared(&mut self) {
        let (mut offset, mut batch) = (0, [(0, 0); 32]);
        while offset < self.arena.len() {
            let mut len = 0;
            while len < batch.len() && offset < self.arena.len() {
                let Entry { key, dead, size, .. } = Entry::at(&self.arena, offset);
                if dead {
                    self.list_hole(offset, size);
                } else {
                    batch[len] = (key::hash(key), place_of(offset));
                    self.buckets.prefetch(batch[len].0);
                    len += 1;
                }
                offset += size;
            }
            batch[..len].iter().for_each(|&(hash, place)| self.buckets.insert(hash, place));
        }
    }

    /// Makes room for so many more entries, of so many bytes in all.
    pub fn reserve(&mut self, entries: usize, bytes: usize) {
        self.resize_arena(bytes);
        if self.len() + entries > self.buckets.room() {
            self.rehash((self.len() + entries) * 9 / 8);
        }
    }

    fn resize_arena(&mut self, spare: usize) {
        let capacity = block_size(self.arena.len() + spare);
        self.arena.shrink_to(capacity);
        self.arena.reserve_exact(capacity - self.arena.len());
    }

    /// Gives back room that was reserved in vain.
    pub fn trim(&mut self) {
        if self.size() * 4 < self.arena.capacity() * 3 || self.len() * 2 < self.buckets.room() {
            self.retain(|_, value| Some(value));
        }
    }

    /// Leaves each entry with the part of its value that `keep` returns, if any, and gives back most of the spare room.
    pub fn retain(&mut self, keep: impl for<'a> FnMut(&[u8], &'a [u8]) -> Option<&'a [u8]>) {
        self.close_holes(keep);
        if self.arena.len() * 4 <= self.arena.capacity() * 3 {
            self.resize_arena(self.arena.len() / 8);
        }
        if self.len() * 2 <= self.buckets.room() { self.rehash(self.len() * 5 / 4) } else { self.point() }
    }

    /// Moves what is kept to the front of the arena. The buckets are wrong afterwards.
    fn close_holes(&mut self, mut keep: impl for<'a> FnMut(&[u8], &'a [u8]) -> Option<&'a [u8]>) {
        let (mut from, mut to, mut parts) = (0, 0, Vec::new());
        // The entries from here to `from` stay as they are, and are moved together.
        let mut unmoved = 0;
        while from < self.arena.len() {
            let Entry { key, value, dead, size } = Entry::at(&self.arena, from);
            let kept = if dead { None } else { keep(key, value) };
            if kept.is_none_or(|kept| kept.len() < value.len()) {
                self.len -= u32::from(!dead && kept.is_none());
                parts.clear();
                let key_len = kept.map(|kept| [key, kept].map(|part| parts.extend_from_slice(part))).map(|_| key.len());
                self.arena.copy_within(unmoved..from, to);
                (to, unmoved) = (to + from - unmoved, from + size);
                if let Some((key, value)) = key_len.map(|len| parts.split_at(len)) {
                    Entry::write(&mut self.arena[to..], key, value);
                    to += Entry::size(key.len(), value.len());
                }
            }
            from += size;
        }
        self.arena.copy_within(unmoved..from, to);
        self.arena.truncate(to + from - unmoved);
        self.dead = 0;
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut offset = 0;
        std::iter::from_fn(move || {
            while offset < self.arena.len() {
                let entry = Entry::at(&self.arena, offset);
                offset += entry.size;
                if !entry.dead {
                    return Some((entry.key, entry.value));
                }
            }
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use freshet_protocol::Vnode;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn set(entries: &mut Entries, key: &[u8], value: Option<&[u8]>) {
        let key = Key::new(Vnode(0), key);
        entries.set(key, entries.find(key).map(|(found, _)| found), value);
    }

    #[test]
    fn agrees_with_a_map_while_entries_of_all_sizes_come_change_and_go() {
        for (seed, keys, bytes_max) in [(0, 10, 8), (1, 300, 3), (2, 300, 2000), (3, 5000, 200), (4, 20_000, 20)] {
            let (mut rng, mut entries, mut model) =
                (SmallRng::seed_from_u64(seed), Entries::default(), BTreeMap::new());
            for round in 0..12 {
                for _ in 0..3 * keys {
                    let number: usize = rng.random_range(0..keys);
                    let key = number.to_string().repeat([1, 1, 1, 30][number % 4]).into_bytes();
                    let value = vec![rng.random(); rng.random_range(0..bytes_max)];
                    let value = rng.random_bool([0.9, 0.5, 0.05][round % 3]).then_some(value);
                    assert_eq!(
                        entries.find(Key::new(Vnode(0), &key)).map(|it| it.1),
                        model.get(&key).map(Vec::as_slice)
                    );
                    set(&mut entries, &key, value.as_deref());
                    _ = if let Some(value) = value { model.insert(key, value) } else { model.remove(&key) };
                }
                if round % 4 == 1 {
                    entries.retain(|key, value| (key[0] != b'2').then(|| &value[value.len() / 3..]));
                    model.retain(|key, value| (value.drain(..value.len() / 3).count(), key[0]).1 != b'2');
                }
                assert_eq!(entries.len(), model.len());
                assert_eq!(
                    BTreeMap::from_iter(entries.iter().map(|(key, value)| (key.to_vec(), value.to_vec()))),
                    model
                );
                assert_eq!(entries.size(), model.iter().map(|(key, value)| Entry::size(key.len(), value.len())).sum());
            }
            model.keys().for_each(|key| set(&mut entries, key, None));
            assert_eq!(entries.footprint(), 0);
        }
    }

    #[test]
    fn keys_that_come_and_go_fill_each_others_holes() {
        let (mut entries, value) = (Entries::default(), |key: u64| &[7; 100][..(key * 37 % 100) as usize]);
        let mut settled = 0;
        for key in 0..100_000u64 {
            set(&mut entries, &key.to_le_bytes(), Some(value(key)));
            set(&mut entries, &key.wrapping_sub(10_000).to_le_bytes(), None);
            settled = if key == 20_000 { entries.arena.len() } else { settled };
            assert!(key < 20_000 || entries.arena.len() == settled, "{key}");
        }
        assert!(entries.footprint() < entries.size() * 5 / 4 + 12 * entries.len(), "{}", entries.footprint());
    }
}
