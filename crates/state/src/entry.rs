//! One key and its value in a hash table's arena: their two lengths, then both, padded to the size of a *class*.
//!
//! The padding lets most updates stay in place, and a new entry fit the hole that another one has left.

use crate::buckets::HOLE_LISTS;
use crate::memory::copy;
use crate::record::{Reader, unsigned_len};

/// Entries start at multiples of this.
pub(crate) const ALIGN: usize = 4;
/// The lowest bit of an entry's first byte. The lengths stay as they were.
pub(crate) const DEAD: u8 = 1;
/// Up to this size, classes are [`ALIGN`] apart. Then there are eight for each doubling.
const FINE_BYTES_MAX: usize = 16 * ALIGN;
/// A larger entry has no class, and is only aligned.
const CLASS_BYTES_MAX: usize = 1024;
const _: () = assert!(Entry::class(CLASS_BYTES_MAX).unwrap() + 1 == HOLE_LISTS);

pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub dead: bool,
    pub size: usize,
}

impl<'a> Entry<'a> {
    #[inline(always)]
    pub fn at(arena: &'a [u8], offset: usize) -> Self {
        if let Some(&[head @ ..0x80, value_len @ ..0x80]) = arena.get(offset..offset + 2) {
            let (key_len, len) = (usize::from(head >> 1), usize::from(head >> 1) + usize::from(value_len));
            let (key, value) = arena[offset + 2..][..len].split_at(key_len);
            return Entry { key, value, dead: head & DEAD != 0, size: padded(2 + len) };
        }
        let parse = || {
            let mut input = Reader(&arena[offset..]);
            let (head, value_len) = (input.unsigned()? as usize, input.unsigned()? as usize);
            let (key, value) = (input.take(head >> 1)?, input.take(value_len)?);
            Some(Entry { key, value, dead: head as u8 & DEAD != 0, size: padded(arena.len() - input.0.len() - offset) })
        };
        parse().expect("an entry starts here")
    }

    #[inline(always)]
    pub fn size(key_len: usize, value_len: usize) -> usize {
        let is_short = key_len < 0x40 && value_len < 0x80;
        padded(key_len + value_len + if is_short { 2 } else { unsigned_len(key_len << 1) + unsigned_len(value_len) })
    }

    /// The class of an entry of this size, if it has one and is long enough to link to another after its lengths.
    #[inline(always)]
    pub const fn class(size: usize) -> Option<usize> {
        let shift = step_bits(size);
        let class = 8 * (shift - ALIGN.ilog2()) as usize + ((size - 1) >> shift);
        if size > ALIGN && size <= CLASS_BYTES_MAX { Some(class) } else { None }
    }

    /// Writes an entry at the start of `room`.
    #[inline(always)]
    pub fn write(room: &mut [u8], key: &[u8], value: &[u8]) {
        let room = Self::write_lengths(room, key.len(), value.len());
        let (of_key, rest) = room.split_at_mut(key.len());
        copy(of_key, key);
        copy(&mut rest[..value.len()], value);
    }

    /// Returns the room that follows them.
    #[inline(always)]
    pub fn write_lengths(mut room: &mut [u8], key_len: usize, value_len: usize) -> &mut [u8] {
        for mut number in [key_len << 1, value_len] {
            while number >= 0x80 {
                (room[0], number) = (number as u8 | 0x80, number >> 7);
                room = &mut room[1..];
            }
            room[0] = number as u8;
            room = &mut room[1..];
        }
        room
    }
}

/// The logarithm of the distance between the classes around this size.
#[inline(always)]
const fn step_bits(size: usize) -> u32 {
    ((size - 1) | (FINE_BYTES_MAX - 1)).ilog2() - 3
}

#[inline(always)]
fn padded(len: usize) -> usize {
    let step = if len <= FINE_BYTES_MAX || len > CLASS_BYTES_MAX { ALIGN } else { 1 << step_bits(len) };
    (len + step - 1) & !(step - 1)
}
