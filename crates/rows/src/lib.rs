//! Z-sets, which are collections of rows with signed counts. They have a columnar form for computing, and a byte form
//! for hashing, sorting, sending and storing.
//!
//! - [`Batch`] is the columnar form, and [`Codec`] converts its columns to encoded rows and back.
//! - [`Changes`] is a sequence of encoded rows with their counts. Results are sent in this form.
//! - [`lookup`] filters and sorts encoded rows without decoding them.
//! - [`mod@array`] and [`jsonb`] encode nested values, and [`numeric`] numbers of any length.
//! - [`vnode_of`] assigns an encoded key to a vnode, and a [`Partitioner`] keeps small relations on few of them.
//! - [`encode_slice`] and [`decode_slice`] implement the format in which input batches are stored.

pub mod array;
mod batch;
mod changes;
mod codec;
mod distinct;
mod field;
mod hash;
pub mod jsonb;
pub mod lookup;
pub mod numeric;
mod partitioner;
mod slice;
mod values;
pub mod varint;
mod version_column;

pub use batch::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, column_bytes};
pub use changes::Changes;
pub use codec::scalar::{encode_text, integer_word, text_word};
pub use codec::{Codec, Rows};
pub use distinct::Distinct;
pub use field::Field;
pub use hash::{key_hash, vnode_of, vnode_of_hash};
pub use partitioner::{Partitioner, Spread, key_entropy};
pub use slice::{decode_columns, decode_slice, encode_slice, encode_uncompressed_slice};
pub use values::{array_of, data_type, value_at};
pub use version_column::VersionColumn;

/// The error for bytes from another node or from the store that can't be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed rows: {0}")]
pub struct Malformed(pub String);
