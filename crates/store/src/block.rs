//! The envelope around stored bytes. Its layout is `format: u8, length: u32, checksum: u64, payload`, in little-endian
//! order. `format` says how the payload is compressed, and `length` is its size before compression.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lz4;

const LZ4: u8 = 1;
const PLAIN: u8 = 2;
const HEADER_BYTES: usize = 13;

/// Bytes that are ready to be stored: compressed, and with a header and a checksum. [`Block::place`] then ties the
/// checksum to where they are stored.
#[derive(Clone)]
pub struct Block(Vec<u8>);

impl Block {
    /// Compresses the bytes with LZ4.
    pub fn pack(bytes: &[u8]) -> Block {
        Block::seal(lz4::compress(HEADER_BYTES, bytes), LZ4, bytes.len())
    }

    /// Concatenates the pieces without compressing them. Use this for bytes that are compact already.
    pub fn plain(pieces: &[impl AsRef<[u8]>]) -> Block {
        let length = pieces.iter().map(|piece| piece.as_ref().len()).sum();
        let mut joined = Vec::with_capacity(HEADER_BYTES + length);
        joined.resize(HEADER_BYTES, 0);
        for piece in pieces {
            joined.extend_from_slice(piece.as_ref());
        }
        Block::seal(joined, PLAIN, length)
    }

    fn seal(mut packed: Vec<u8>, format: u8, length: usize) -> Block {
        let length = u32::try_from(length).expect("a block is under 4 GiB");
        let checksum = checksum(format, length, &packed[HEADER_BYTES..]);
        packed[0] = format;
        packed[1..5].copy_from_slice(&length.to_le_bytes());
        packed[5..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
        Block(packed)
    }

    /// Serializes and compresses a value. The bytes begin with the number of the storage format that they are in.
    pub fn of(value: &impl serde::Serialize) -> Block {
        Block::pack(&freshet_protocol::version::encode(value))
    }

    /// The number of bytes that the block takes in the store, including its header.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// The number of bytes that it holds, before compression.
    pub fn unpacked_size(&self) -> u32 {
        u32::from_le_bytes(self.0[1..5].try_into().expect("the header has the length"))
    }

    /// Returns the bytes to store at `offset` in the object `path`. The location is mixed into the checksum, so that an
    /// intact block that is read from the wrong place counts as damaged too.
    pub fn place(mut self, path: &str, offset: u64) -> Vec<u8> {
        let place = xxh3_64_with_seed(path.as_bytes(), offset).to_le_bytes();
        for (byte, mask) in self.0[5..HEADER_BYTES].iter_mut().zip(place) {
            *byte ^= mask;
        }
        self.0
    }

    /// Verifies and decompresses a block that was read from `offset` in the object `path`. The error says what is wrong
    /// with it. An uncompressed block is not copied: the result shares `stored`'s memory.
    pub fn unpack(stored: &Bytes, path: &str, offset: u64) -> Result<Bytes, &'static str> {
        let (header, payload) = stored.split_first_chunk::<HEADER_BYTES>().ok_or("it is cut short")?;
        let [format, l0, l1, l2, l3, checksum @ ..] = *header;
        if format != LZ4 && format != PLAIN {
            return Err("its format is not one that this version of Freshet writes");
        }
        let length = u32::from_le_bytes([l0, l1, l2, l3]);
        let expected = self::checksum(format, length, payload) ^ xxh3_64_with_seed(path.as_bytes(), offset);
        if u64::from_le_bytes(checksum) != expected {
            return Err("its checksum is wrong");
        }
        if format == PLAIN {
            return Ok(stored.slice(HEADER_BYTES..));
        }
        lz4::decompress(payload, length as usize).ok_or("it does not decompress")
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
        let stored = Bytes::from(Block::pack(b"freight freight freight").place("a", 7));
        assert_eq!(Block::unpack(&stored, "a", 7).unwrap(), &b"freight freight freight"[..]);
        assert!(Block::unpack(&stored, "b", 7).is_err() && Block::unpack(&stored, "a", 8).is_err());
        for bit in 0..stored.len() * 8 {
            let mut damaged = stored.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Block::unpack(&damaged.into(), "a", 7).is_err());
            assert!(Block::unpack(&stored.slice(..bit / 8), "a", 7).is_err());
        }
    }
}
