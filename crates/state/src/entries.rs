//! A hash table of byte strings in two allocations: an arena of entries, and buckets that point into it.
//!
//! - An [`Entry`] that changes size is marked dead and written again at the end. The dead are left behind whenever the
//!   arena has to be copied anyway.
//! - A bucket holds all 32 bits of a hash, so a probe reads only the entry that it wants, and growing reads none.
//! - Iteration follows the arena. Bucket order would pile up in any smaller table that it was copied to.

use crate::entry::{ALIGN, DEAD, Entry};
use crate::key::{self, Key};
use crate::memory::{block_size, prefetch};
use crate::order::compare;
use crate::record::unsigned_len;

#[derive(Clone, Copy, Default)]
struct Bucket {
    hash: u32,
    /// One more than the entry's offset in units of [`ALIGN`]; zero if the bucket is free.
    place: u32,
}

impl Bucket {
    fn new(hash: u32, offset: usize) -> Self {
        Self { hash, place: u32::try_from(offset / ALIGN + 1).expect("a table has under 16 GiB in one vnode") }
    }

    #[inline]
    fn is_free(self) -> bool {
        self.place == 0
    }

    #[inline]
    fn offset(self) -> usize {
        (self.place as usize - 1) * ALIGN
    }
}

#[derive(Default)]
pub(crate) struct Entries {
    /// Probed linearly, and at most three quarters full.
    buckets: Box<[Bucket]>,
    arena: Vec<u8>,
    len: u32,
    /// In units of [`ALIGN`].
    dead: u32,
}

/// An entry that a probe found. It is good until the table next changes.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    bucket: usize,
    offset: usize,
    size: usize,
    value_len: usize,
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
        self.arena.capacity() + size_of_val(&*self.buckets)
    }

    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() { 0 } else { bucket + 1 }
    }

    /// The first bucket from `at` on that has this hash, unless a free one comes before it.
    #[inline]
    fn seek(&self, mut at: usize, hash: u32) -> Option<usize> {
        while self.buckets.get(at).filter(|bucket| !bucket.is_free())?.hash != hash {
            at = self.after(at);
        }
        Some(at)
    }

    #[inline]
    pub fn find(&self, key: Key) -> Option<(Found, &[u8])> {
        let mut bucket = self.home(key.hash);
        loop {
            bucket = self.seek(bucket, key.hash)?;
            let offset = self.buckets[bucket].offset();
            let entry = Entry::at(&self.arena, offset);
            if compare(entry.key, key.bytes).is_eq() {
                return Some((Found { bucket, offset, size: entry.size, value_len: entry.value.len() }, entry.value));
            }
            bucket = self.after(bucket);
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch(self.buckets.as_ptr().wrapping_add(self.home(hash)));
    }

    /// Asks for the entry, or else for the place where it would be written.
    #[inline]
    pub fn prefetch_entry(&self, hash: u32) {
        let offset = self.seek(self.home(hash), hash).map_or(self.arena.len(), |at| self.buckets[at].offset());
        prefetch(self.arena.as_ptr().wrapping_add(offset));
        prefetch(self.arena.as_ptr().wrapping_add(offset + 56));
    }

    /// Sets or removes a key, given what [`Entries::find`] said of it.
    #[inline]
    pub fn set(&mut self, key: Key, found: Option<Found>, value: Option<&[u8]>) {
        match (found, value) {
            (None, None) => {}
            (None, Some(value)) => self.insert(key, value),
            (Some(found), Some(value)) => self.replace(key, found, value),
            (Some(found), None) => {
                self.remove(found);
                if self.size() * 4 < self.arena.capacity() {
                    self.compact(self.size() / 4);
                }
            }
        }
    }

    fn replace(&mut self, key: Key, found: Found, value: &[u8]) {
        let size = Entry::size(key.bytes, value);
        if value.len() == found.value_len || (size == found.size && value.len().max(found.value_len) < 0x80) {
            let value_len_at = found.offset + unsigned_len(key.bytes.len() << 1);
            if value.len() != found.value_len {
                self.arena[value_len_at] = value.len() as u8;
            }
            self.arena[value_len_at + unsigned_len(value.len()) + key.bytes.len()..][..value.len()]
                .copy_from_slice(value);
        } else if self.arena.len() + size <= self.arena.capacity() {
            self.bury(found);
            self.buckets[found.bucket] = Bucket::new(key.hash, self.arena.len());
            Entry::append(&mut self.arena, key.bytes, value);
        } else {
            self.remove(found);
            self.insert(key, value);
        }
    }

    #[inline]
    fn insert(&mut self, key: Key, value: &[u8]) {
        // Shards fill at one pace. Growing by a random share keeps them from all being copied in the same epoch.
        let some_more = |amount: usize| amount * (192 + key.hash as usize % 256) / 1024;
        let size = Entry::size(key.bytes, value);
        if self.arena.len() + size > self.arena.capacity() {
            let spare = size + some_more(self.size() + size);
            if self.size() * 8 < self.arena.len() * 7 { self.compact(spare) } else { self.reserve_bytes(spare) }
        }
        if (self.len() + 1) * 4 > self.buckets.len() * 3 {
            self.rehash(self.buckets.len() + 2 * some_more(self.buckets.len()) + 4);
        }
        self.point(Bucket::new(key.hash, self.arena.len()));
        Entry::append(&mut self.arena, key.bytes, value);
        self.len += 1;
    }

    #[inline]
    fn point(&mut self, bucket: Bucket) {
        let mut at = self.home(bucket.hash);
        while !self.buckets[at].is_free() {
            at = self.after(at);
        }
        self.buckets[at] = bucket;
    }

    fn bury(&mut self, found: Found) {
        self.arena[found.offset] |= DEAD;
        self.dead += (found.size / ALIGN) as u32;
    }

    /// Later buckets move back into the gap, so there are no tombstones.
    fn remove(&mut self, found: Found) {
        self.bury(found);
        self.len -= 1;
        let (mut gap, mut at) = (found.bucket, self.after(found.bucket));
        while !self.buckets[at].is_free() {
            // Wrapping differences keep the order of distances around the ring.
            if at.wrapping_sub(self.home(self.buckets[at].hash)) >= at.wrapping_sub(gap) {
                self.buckets[gap] = self.buckets[at];
                gap = at;
            }
            at = self.after(at);
        }
        self.buckets[gap] = Bucket::default();
    }

    fn rehash(&mut self, buckets: usize) {
        let buckets = block_size(buckets * size_of::<Bucket>()) / size_of::<Bucket>();
        let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets].into());
        old.iter().filter(|bucket| !bucket.is_free()).for_each(|bucket| self.point(*bucket));
    }

    /// Makes room for so many more entries, of so many bytes in all.
    pub fn reserve(&mut self, entries: usize, bytes: usize) {
        self.reserve_bytes(bytes);
        if (self.len() + entries) * 4 > self.buckets.len() * 3 {
            self.rehash((self.len() + entries) * 5 / 3 + 1);
        }
    }

    fn reserve_bytes(&mut self, bytes: usize) {
        self.arena.reserve_exact(block_size(self.arena.len() + bytes) - self.arena.len());
    }

    /// Gives back room that was reserved in vain.
    pub fn trim(&mut self) {
        if self.size() * 3 < self.arena.capacity() * 2 {
            self.compact(self.size() / 8);
        } else if self.len() * 3 < self.buckets.len() {
            self.rehash(self.len() * 5 / 3 + 1);
        }
    }

    fn compact(&mut self, spare: usize) {
        self.rebuild(spare, |_, value| Some(value));
    }

    /// Copies the live entries to a new arena, each with the part of its value that `keep` returns, if any.
    pub fn rebuild(&mut self, spare: usize, mut keep: impl for<'a> FnMut(&[u8], &'a [u8]) -> Option<&'a [u8]>) {
        let old = std::mem::take(self);
        self.reserve(old.len(), old.size() + spare);
        for (key, value) in old.iter() {
            if let Some(value) = keep(key, value) {
                self.point(Bucket::new(key::hash(key), self.arena.len()));
                Entry::append(&mut self.arena, key, value);
                self.len += 1;
            }
        }
        if self.size() * 2 < old.size() {
            self.compact(self.size() / 4);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut offset = 0;
        let next = move || {
            let entry = (offset < self.arena.len()).then(|| Entry::at(&self.arena, offset))?;
            offset += entry.size;
            Some(entry)
        };
        std::iter::from_fn(next).filter(|entry| !entry.dead).map(|entry| (entry.key, entry.value))
    }
}
