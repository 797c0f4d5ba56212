//! The envelope of all stored bytes: `format u8, length u32, checksum u64, payload`, little-endian.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const LZ4: u8 = 1;
const PLAIN: u8 = 2;
const HEADER_BYTES: usize = 13;
/// No lz4 input grows more than this, so a larger claimed length is refused before it is allocated.
const EXPANSION_MAX: usize = 256;

/// Bytes that are compressed and checksummed, but not yet placed.
pub struct Block(Vec<u8>);

impl Block {
    pub fn pack(bytes: &[u8]) -> Block {
        let mut packed = vec![0; HEADER_BYTES + lz4_flex::block::get_maximum_output_size(bytes.len())];
        let size = lz4_flex::block::compress_into(bytes, &mut packed[HEADER_BYTES..]).expect("it has room");
        packed.truncate(HEADER_BYTES + size);
        Block::seal(packed, LZ4, bytes.len())
    }

    /// For bytes that are compact already.
    pub fn plain(bytes: &[u8]) -> Block {
        Block::seal([&[0; HEADER_BYTES], bytes].concat(), PLAIN, bytes.len())
    }

    fn seal(mut packed: Vec<u8>, format: u8, length: usize) -> Block {
        let length = u32::try_from(length).expect("a block is under 4 GiB");
        let checksum = checksum(format, length, &packed[HEADER_BYTES..]);
        packed[0] = format;
        packed[1..5].copy_from_slice(&length.to_le_bytes());
        packed[5..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
        Block(packed)
    }

    pub fn of(value: &impl serde::Serialize) -> Block {
        Block::pack(&postcard::to_stdvec(value).expect("stored values are plain data"))
    }

    /// As stored.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Ties the checksum to a place, so that an intact block in the wrong place is damage too.
    pub(crate) fn place(mut self, path: &str, offset: u64) -> Vec<u8> {
        let place = xxh3_64_with_seed(path.as_bytes(), offset).to_le_bytes();
        self.0[5..HEADER_BYTES].iter_mut().zip(place).for_each(|(byte, mask)| *byte ^= mask);
        self.0
    }

    /// The bytes that were packed and stored at this place, or what is wrong.
    pub fn unpack(stored: &[u8], path: &str, offset: u64) -> Result<Bytes, &'static str> {
        let (header, payload) = stored.split_first_chunk::<HEADER_BYTES>().ok_or("it is cut short")?;
        let [format, l0, l1, l2, l3, checksum @ ..] = *header;
        if format != LZ4 && format != PLAIN {
            return Err("its format is not one that this version of Freshet writes");
        }
        let length = u32::from_le_bytes([l0, l1, l2, l3]);
        let expected = self::checksum(format, length, payload) ^ xxh3_64_with_seed(path.as_bytes(), offset);
        if u64::from_le_bytes(checksum) != expected || length as usize > payload.len() * EXPANSION_MAX {
            return Err("its checksum is wrong");
        }
        if format == PLAIN {
            return Ok(Bytes::copy_from_slice(payload));
        }
        lz4_flex::block::decompress(payload, length as usize).map(Bytes::from).map_err(|_| "it does not decompress")
    }
}

fn checksum(format: u8, length: u32, payload: &[u8]) -> u64 {
    xxh3_64_with_seed(payload, u64::from(format) << 32 | u64::from(length))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_cut_or_move_is_noticed() {
        let stored = Block::pack(b"freight freight freight").place("a", 7);
        assert_eq!(Block::unpack(&stored, "a", 7).unwrap(), &b"freight freight freight"[..]);
        assert!(Block::unpack(&stored, "b", 7).is_err() && Block::unpack(&stored, "a", 8).is_err());
        for bit in 0..stored.len() * 8 {
            let mut damaged = stored.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Block::unpack(&damaged, "a", 7).is_err());
            assert!(Block::unpack(&stored[..bit / 8], "a", 7).is_err());
        }
    }
}
