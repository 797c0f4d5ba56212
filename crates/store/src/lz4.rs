//! The compression of all that is stored. Whoever uses it keeps the length.

use bytes::Bytes;
use lz4_flex::block;

/// No lz4 input grows more than this, so a larger claimed length is refused before it is allocated.
const EXPANSION_MAX: usize = 256;

/// Leaves room for a head in front.
pub fn compress(head_bytes: usize, bytes: &[u8]) -> Vec<u8> {
    let mut packed = vec![0; head_bytes + block::get_maximum_output_size(bytes.len())];
    let size = block::compress_into(bytes, &mut packed[head_bytes..]).expect("it has room");
    packed.truncate(head_bytes + size);
    packed
}

pub fn decompress(packed: &[u8], length: usize) -> Option<Bytes> {
    let bytes = (length <= packed.len() * EXPANSION_MAX).then(|| block::decompress(packed, length))?;
    bytes.ok().map(Bytes::from)
}
