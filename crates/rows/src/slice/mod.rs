//! A slice of input as it lies in a segment: columns without a schema, since the catalog has that.
//!
//! Every event is packed once and unpacked once, so the format is the cheapest that is still small. After the number of
//! rows comes each column: its validity bits (none if there is no NULL), and then its values.
//! - Integers, dates, times and most numerics are *narrowed*: their least, and each one's distance from it in 1, 2, 4
//!   or 8 bytes.
//! - A text column with a few short values lists those once, and has a byte for each row.
//! - Other strings are their narrowed lengths and their bytes. Those bytes, and all remaining types, go through lz4.

mod decode;
mod encode;

pub use decode::decode_slice;
pub use encode::encode_slice;

/// The first byte of a text or numeric column's values.
const PLAIN: u8 = 0;
const COMPACT: u8 = 1;
