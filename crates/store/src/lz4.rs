//! LZ4 block compression, which is used for everything that is stored. The output does not record the original length,
//! so the caller must keep it.

use bytes::Bytes;
use lz4_flex::block;

/// LZ4 data never expands by more than this factor. A larger claimed length is refused before any memory is allocated.
const EXPANSION_MAX: usize = 256;

/// Compresses `bytes`. The result begins with `head_bytes` zeros, which the caller can overwrite with a header.
pub fn compress(head_bytes: usize, bytes: &[u8]) -> Vec<u8> {
    let mut packed = vec![0; head_bytes + block::get_maximum_output_size(bytes.len())];
    let size = block::compress_into(bytes, &mut packed[head_bytes..]).expect("it has room");
    packed.truncate(head_bytes + size);
    packed
}

/// Decompresses data whose original size was `length` bytes. Returns `None` if the data is malformed.
pub fn decompress(packed: &[u8], length: usize) -> Option<Bytes> {
    let bytes = (length <= packed.len() * EXPANSION_MAX).then(|| block::decompress(packed, length))?;
    bytes.ok().map(Bytes::from)
}
