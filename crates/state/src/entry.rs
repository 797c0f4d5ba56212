//! One key and its value in a hash table's arena: their two lengths, then both, padded to [`ALIGN`].

use crate::record::{Reader, unsigned_len, write_unsigned};

/// Entries start at multiples of this. The padding lets most updates stay in place.
pub(crate) const ALIGN: usize = 4;
/// The lowest bit of an entry's first byte.
pub(crate) const DEAD: u8 = 1;

pub(crate) struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub dead: bool,
    pub size: usize,
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn at(arena: &'a [u8], offset: usize) -> Self {
        let parse = || {
            let mut input = Reader(&arena[offset..]);
            let (head, value_len) = (input.unsigned()? as usize, input.unsigned()? as usize);
            let (key, value) = (input.take(head >> 1)?, input.take(value_len)?);
            let size = (arena.len() - input.0.len() - offset).next_multiple_of(ALIGN);
            Some(Entry { key, value, dead: head as u8 & DEAD != 0, size })
        };
        parse().expect("an entry starts here")
    }

    #[inline]
    pub fn size(key: &[u8], value: &[u8]) -> usize {
        (unsigned_len(key.len() << 1) + unsigned_len(value.len()) + key.len() + value.len()).next_multiple_of(ALIGN)
    }

    #[inline]
    pub fn append(arena: &mut Vec<u8>, key: &[u8], value: &[u8]) {
        write_unsigned(arena, (key.len() << 1) as u64);
        write_unsigned(arena, value.len() as u64);
        arena.extend_from_slice(key);
        arena.extend_from_slice(value);
        while !arena.len().is_multiple_of(ALIGN) {
            arena.push(0);
        }
    }
}
