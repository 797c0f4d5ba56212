//! Changes that are kept unread, under their least value.
//!
//! A page is that value, a body, the value's length in four bytes, and a byte for the body's form:
//! - 0: *listed*, as [`Changes`].
//! - Otherwise *packed*: each value is the least one but for its last so many bytes, and the body has only those. The
//!   form's sign is the count of each. Only a minimum or maximum from a store of format 2 has several values in such a page.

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
        page.clear();
        page.extend_from_slice(least);
        write_entries(paged, page);
        page.extend_from_slice(&(least.len() as u32).to_le_bytes());
        page.push(0);
        take(page);
    }
}

/// Makes `page` that of one copy of one value.
pub fn write_single(value: &[u8], page: &mut Vec<u8>) {
    page.clear();
    page.extend_from_slice(value);
    page.push(*value.last().expect("an empty value would be a prefix of the others"));
    page.extend_from_slice(&(value.len() as u32).to_le_bytes());
    page.push(1);
}

/// As [`Changes`].
pub fn write_entries(entries: &[Entry], out: &mut Vec<u8>) {
    for (value, count) in entries {
        varint::put_bytes(out, value);
        varint::put_signed(out, *count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_pages_give_back_their_values() {
        let (page, mut read, mut sampled) = (Page::read(b"stem12341299\x06\0\0\0\xfe"), Vec::new(), Vec::new());
        page.visit(|value, count| read.push((value.to_vec(), count)));
        page.visit_sample(1, |value, count| sampled.push((value.to_vec(), count)));
        assert_eq!(read, [b"stem34", b"stem12", b"stem99"].map(|value| (value.to_vec(), -1)));
        assert_eq!((page.least, sampled), (&b"stem12"[..], read));
    }
}
