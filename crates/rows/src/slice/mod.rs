//! The stored format of a *slice*, which is a run of one input batch's rows. It is columnar, and has no schema, since
//! the catalog has that.
//!
//! Every event is encoded once and decoded once, so the format is the cheapest one that is still compact. It begins
//! with the number of rows. Each column follows, as its validity bitmap (empty if it has no NULL) and then its values:
//! - Integers, dates, times and most numerics use frame-of-reference encoding, here called *narrowing*: the least
//!   value, and then each value's distance from it in 1, 2, 4 or 8 bytes.
//! - A text column with a few short distinct values uses dictionary encoding, with one byte for each row.
//! - Other strings are their narrowed lengths, and then their bytes. Those bytes, and the values of all remaining
//!   types, are compressed with LZ4.

mod decode;
mod encode;

pub use decode::{decode_columns, decode_slice};
pub use encode::{encode_slice, encode_uncompressed_slice};

/// The first byte of a text or numeric column's values says which encoding follows. `COMPACT` is a dictionary for text,
/// and narrowing for numerics.
const PLAIN: u8 = 0;
const COMPACT: u8 = 1;
