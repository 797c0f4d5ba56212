//! The unit of reading in a sorted run.
//!
//! Stored, a block is `checksum u64, stored length u32, length u32, payload`, little-endian. The payload is compressed
//! with lz4 unless both lengths are equal.
//!
//! Its contents are entries in order, one for each key. The rows of a key that has more than a block's worth go on in
//! the next blocks, and each such continuation starts its block.

use lz4_flex::block as lz4;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::order::compare;
use crate::record::{Reader, write_unsigned};
use crate::table::TableName;

/// Before compression. Larger blocks make each miss dearer, and smaller ones make the indexes larger.
pub const BLOCK_BYTES: usize = 2048;
const CHECKSUM_BYTES: usize = 8;
const HEAD_BYTES: usize = 16;
/// No lz4 input grows more than this, so a larger claimed length is refused before it is allocated.
const EXPANSION_MAX: usize = 256;

/// Appends the stored form of `contents`. The `seed` ties the checksum to the block's run and place.
pub fn seal(contents: &[u8], seed: u64, out: &mut Vec<u8>) {
    let (start, payload) = (out.len(), out.len() + HEAD_BYTES);
    out.resize(payload + lz4::get_maximum_output_size(contents.len()), 0);
    let mut stored = lz4::compress_into(contents, &mut out[payload..]).expect("there is room");
    if stored >= contents.len() - contents.len() / 8 {
        stored = contents.len();
        out[payload..][..stored].copy_from_slice(contents);
    }
    out.truncate(payload + stored);
    let lengths = [stored, contents.len()].map(|len| u32::try_from(len).expect("a row is under 4 GiB").to_le_bytes());
    out[start + CHECKSUM_BYTES..payload].copy_from_slice(lengths.as_flattened());
    let checksum = xxh3_64_with_seed(&out[start + CHECKSUM_BYTES..], seed);
    out[start..][..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

/// Takes one block off `stored`, and appends its contents to `out`. `None` if it is damaged or from another place.
pub fn open(stored: &mut &[u8], seed: u64, out: &mut Vec<u8>) -> Option<()> {
    let checksum = u64::from_le_bytes(*stored.first_chunk()?);
    let (stored_len, len) = (u32_at(stored, CHECKSUM_BYTES)?, u32_at(stored, CHECKSUM_BYTES + 4)?);
    let block = stored.split_off(..HEAD_BYTES + stored_len)?;
    if xxh3_64_with_seed(&block[CHECKSUM_BYTES..], seed) != checksum || len > stored_len * EXPANSION_MAX {
        return None;
    }
    if len == stored_len {
        out.extend_from_slice(&block[HEAD_BYTES..]);
        return Some(());
    }
    let start = out.len();
    out.resize(start + len, 0);
    (lz4::decompress_into(&block[HEAD_BYTES..], &mut out[start..]).ok()? == len).then_some(())
}

/// The little-endian number at this offset.
#[inline]
pub fn u32_at(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(offset..)?.first_chunk()?) as usize)
}

/// A key and what one run has for it.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub table: TableName,
    pub key: &'a [u8],
    /// A map's value, or an index's rows as a [`crate::run::Run`]. `None` is a map's tombstone.
    pub value: Option<&'a [u8]>,
}

impl<'a> Entry<'a> {
    /// The table is spelled out only if it differs from that of the `previous` entry in the block.
    pub fn write(self, previous: Option<TableName>, out: &mut Vec<u8>) {
        let names_table = previous != Some(self.table);
        write_unsigned(out, (self.key.len() as u64) << 1 | u64::from(names_table));
        if names_table {
            write_unsigned(out, self.table.bits());
        }
        out.extend_from_slice(self.key);
        write_unsigned(out, self.value.map_or(0, |value| value.len() as u64 + 1));
        out.extend_from_slice(self.value.unwrap_or_default());
    }

    #[inline]
    pub fn read(input: &mut Reader<'a>, previous: TableName) -> Option<Self> {
        let head = input.unsigned()?;
        let table = if head & 1 == 1 { TableName::from_bits(input.unsigned()?)? } else { previous };
        let key = input.take((head >> 1) as usize)?;
        let value = match input.unsigned()?.checked_sub(1) {
            Some(len) => Some(input.take(len as usize)?),
            None => None,
        };
        Some(Entry { table, key, value })
    }

    /// Searches a block's contents.
    pub fn find(contents: &'a [u8], table: TableName, key: &[u8]) -> Option<Self> {
        let (mut input, mut previous) = (Reader(contents), table);
        loop {
            let entry = Entry::read(&mut input, previous)?;
            let order = entry.table.cmp(&table).then_with(|| compare(entry.key, key));
            if order.is_ge() {
                return order.is_eq().then_some(entry);
            }
            previous = entry.table;
        }
    }
}
