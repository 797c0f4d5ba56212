//! Ranks with their counts, each written as its distance from the one before. A time then takes three or four bytes.
//!
//! An entry is a little-endian number of up to eight bytes. From its lowest bit, it has one less than that length in three bits,
//! its *kind* in two, and the distance in zigzag encoding.
//!
//! A *page* is its least rank in eight bytes that sort, and then a list that starts from that rank.

use freshet_rows::varint;

use super::Entry;
use crate::select::short_word;

/// The kinds. The first two have a count of 1 and of -1. The others are followed by their count, and the last one also by its
/// rank, which is too far from the one before.
const ADDED: u64 = 0;
const RETRACTED: u64 = 1;
const COUNTED: u64 = 2;
const FAR: u64 = 3;
const HEADER_BITS: u32 = 5;

/// Appends entries, of which the first follows the rank `last`.
#[inline]
pub fn write(mut last: i64, entries: &[Entry], out: &mut Vec<u8>) {
    for &(rank, count) in entries {
        let distance = rank.wrapping_sub(std::mem::replace(&mut last, rank));
        let zigzag = (distance << 1 ^ distance >> 63) as u64;
        let (kind, zigzag) = match count {
            _ if zigzag.leading_zeros() < HEADER_BITS => (FAR, 0),
            1 | -1 => (if count < 0 { RETRACTED } else { ADDED }, zigzag),
            _ => (COUNTED, zigzag),
        };
        let word = zigzag << HEADER_BITS | kind << 3;
        let more = (word | 1).ilog2() / 8;
        varint::put_prefix(out, (word | u64::from(more)).to_le_bytes(), 1 + more as usize);
        if kind >= COUNTED {
            varint::put_signed(out, count);
            if kind == FAR {
                varint::put_signed(out, rank);
            }
        }
    }
}

/// Takes the first entry off a list that is not empty.
#[inline(always)]
pub fn take(last: i64, bytes: &mut &[u8]) -> Entry {
    let len = 1 + usize::from(bytes[0] & 7);
    let word = match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * len),
        None => short_word(&bytes[..len]) as u64,
    };
    *bytes = &bytes[len..];
    let (kind, zigzag) = (word >> 3 & 3, word >> HEADER_BITS);
    let rank = last.wrapping_add((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
    if kind < COUNTED {
        return (rank, 1 - 2 * kind as i64);
    }
    let mut number = || varint::take_signed(bytes).expect("a whole list");
    let count = number();
    (if kind == FAR { number() } else { rank }, count)
}

/// Visits all entries of a list.
#[inline(always)]
pub fn visit(mut last: i64, mut bytes: &[u8], mut visit: impl FnMut(Entry)) {
    while !bytes.is_empty() {
        let entry = take(last, &mut bytes);
        last = entry.0;
        visit(entry);
    }
}

/// Appends the start of a page. Its list is to follow.
#[inline]
pub fn begin_page(least: i64, out: &mut Vec<u8>) {
    out.extend_from_slice(&(least ^ i64::MIN).to_be_bytes());
}

/// A page's least rank and its list.
#[inline]
pub fn open_page(page: &[u8]) -> (i64, &[u8]) {
    let (least, list) = page.split_first_chunk().expect("a whole page");
    (i64::from_be_bytes(*least) ^ i64::MIN, list)
}

#[inline(always)]
pub fn visit_page(page: &[u8], each: impl FnMut(Entry)) {
    let (least, list) = open_page(page);
    visit(least, list, each);
}
