//! Changes that are kept unread, under their least value.
//!
//! A page is that value, a body, the value's length in four bytes, and a byte for the body's form:
//! - 0: *listed*, as [`Changes`].
//! - Otherwise *packed*: each value is the least one but for its last so many bytes, and the body has only those. The
//!   form's sign is the count of each. A page of timestamps takes a third of the room in this way.

use freshet_rows::{Changes, key_hash, varint};
use freshet_state::compare;

use super::Entry;

/// Refilling a head reads about a page for each value that it gains.
const PAGE_BYTES_MAX: usize = 4096;

/// The longest encoding of a 64-bit number. Such a value is as good as its own hash.
const NUMBER_BYTES_MAX: usize = 9;

#[derive(Clone, Copy)]
pub struct Page<'a> {
    pub least: &'a [u8],
    body: &'a [u8],
    form: i8,
}

impl<'a> Page<'a> {
    pub fn read(bytes: &'a [u8]) -> Self {
        let (bytes, &[a, b, c, d, form]) = bytes.split_last_chunk().expect("a whole page");
        let (least, body) = bytes.split_at(u32::from_le_bytes([a, b, c, d]) as usize);
        Self { least, body, form: form as i8 }
    }

    /// Its changes, unless it is packed.
    pub fn listed(self) -> Option<impl Iterator<Item = Entry<'a>>> {
        (self.form == 0).then(|| Changes::read(self.body))
    }

    pub fn visit(self, mut visit: impl FnMut(&[u8], i64)) {
        if let Some(entries) = self.listed() {
            return entries.for_each(|(value, count)| visit(value, count));
        }
        let (width, mut value) = (usize::from(self.form.unsigned_abs()), self.least.to_vec());
        for ending in self.body.chunks_exact(width) {
            value[self.least.len() - width..].iter_mut().zip(ending).for_each(|(to, from)| *to = *from);
            visit(&value, self.form.signum().into());
        }
    }

    /// Visits about one in so many values, which must be a power of two. Equal values are picked in all pages or in none.
    pub fn visit_sample(self, one_in: u64, mut visit: impl FnMut(&[u8], i64)) {
        let is_picked = |hash: u64| hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32 & (one_in - 1) == 0;
        if self.form == 0 || self.least.len() > NUMBER_BYTES_MAX {
            return self.visit(|value, count| {
                if is_picked(if value.len() > NUMBER_BYTES_MAX { key_hash(value) } else { last_word(0, value) }) {
                    visit(value, count);
                }
            });
        }
        let width = usize::from(self.form.unsigned_abs());
        let stem = &self.least[..self.least.len() - width];
        let (word_of_stem, mut value) = (last_word(0, stem), stem.to_vec());
        for ending in self.body.chunks_exact(width).filter(|ending| is_picked(last_word(word_of_stem, ending))) {
            value.truncate(stem.len());
            value.extend_from_slice(ending);
            visit(&value, self.form.signum().into());
        }
    }
}

/// The last eight bytes of a word and these bytes after it.
#[inline]
fn last_word(word: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(word, |word, byte| word << 8 | u64::from(*byte))
}

/// Makes `page` a listed one, of the [`Changes`] that are written.
pub fn write_listed(least: &[u8], page: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    page.clear();
    page.extend_from_slice(least);
    write(page);
    close(page, least.len(), 0);
}

/// Cuts changes into listed pages, each of which is written to `page` and then taken.
pub fn write_all(mut entries: &[Entry], page: &mut Vec<u8>, mut take: impl FnMut(&[u8])) {
    while !entries.is_empty() {
        let mut bytes = 0;
        let fitting = entries.iter().take_while(|(value, _)| {
            let has_room = bytes < PAGE_BYTES_MAX;
            bytes += value.len() + 2;
            has_room
        });
        let paged = entries.split_off(..fitting.count()).expect("no more than there are");
        let least = paged.iter().map(|entry| entry.0).min_by(|a, b| compare(a, b)).expect("one at least fits");
        write_listed(least, page, |out| write_entries(paged, out));
        take(page);
    }
}

/// As [`Changes`].
pub fn write_entries(entries: &[Entry], out: &mut Vec<u8>) {
    for (value, count) in entries {
        varint::put_bytes(out, value);
        varint::put_signed(out, *count);
    }
}

fn close(page: &mut Vec<u8>, least_len: usize, form: i8) {
    page.extend_from_slice(&(least_len as u32).to_le_bytes());
    page.push(form as u8);
}

/// What some values of one length have in common. Each is then known by its *ending*: the rest of it, as a number.
pub struct Stem {
    bytes: Vec<u8>,
    /// Of an ending, from 1 to 8 bytes.
    width: usize,
}

impl Stem {
    /// Of the values from one to another. `None` if these differ in length, or before their last eight bytes, or not at all.
    pub fn of(least: &[u8], greatest: &[u8]) -> Option<Self> {
        let len = least.iter().zip(greatest).take_while(|(a, b)| a == b).count();
        let width = least.len() - len;
        (least.len() == greatest.len() && (1..=8).contains(&width))
            .then(|| Self { bytes: least[..len].to_vec(), width })
    }

    /// Endings are in the order of their values.
    pub fn ending(&self, value: &[u8]) -> u64 {
        value.iter().skip(self.bytes.len()).fold(0, |ending, byte| ending << 8 | u64::from(*byte))
    }

    /// Cuts values that each have a count of `sign` into packed pages, and adds each to `out` after its length.
    pub fn write_packed(&self, endings: &[u64], sign: i8, out: &mut Vec<u8>) {
        let (len, shift) = (self.bytes.len() + self.width, 64 - 8 * self.width);
        for endings in endings.chunks(PAGE_BYTES_MAX / self.width) {
            let body = endings.len() * self.width;
            varint::put(out, (len + body + size_of::<u32>() + 1) as u64);
            self.write_value(*endings.iter().min().expect("a chunk is not empty"), out);
            let start = out.len();
            // Whole words are quicker to write, and each overwrites the excess of the one before.
            out.resize(start + body + size_of::<u64>(), 0);
            for (index, ending) in endings.iter().enumerate() {
                out[start + index * self.width..][..8].copy_from_slice(&(ending << shift).to_be_bytes());
            }
            out.truncate(start + body);
            close(out, len, sign * self.width as i8);
        }
    }

    #[inline]
    fn write_value(&self, ending: u64, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.bytes);
        out.extend_from_slice(&ending.to_be_bytes()[8 - self.width..]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_pages_give_back_their_values() {
        for shift in [0, 13, 50] {
            let value = |number: u64| [&b"stem"[..], &(number << shift).to_be_bytes()].concat();
            let values: Vec<_> = (3..5000).rev().map(value).collect();
            let stem = Stem::of(values.last().unwrap(), &values[0]).unwrap();
            let (mut pages, mut read) = (Vec::new(), Vec::new());
            stem.write_packed(&values.iter().map(|value| stem.ending(value)).collect::<Vec<_>>(), -1, &mut pages);
            let mut pages = &pages[..];
            while let Some(page) = varint::take_bytes(&mut pages).map(Page::read) {
                page.visit(|value, count| read.push((value.to_vec(), count)));
                assert_eq!(page.least, read.last().unwrap().0);
            }
            assert!(read.into_iter().eq(values.into_iter().map(|value| (value, -1))));
        }
    }
}
