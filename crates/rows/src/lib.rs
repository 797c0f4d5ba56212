//! Rows with signed counts: as columns to compute on, and as bytes to hash, order, send and keep.
//!
//! - [`Batch`] is the columnar form, and [`Codec`] turns its columns into bytes and back.
//! - [`Changes`] is a run of encoded rows with their counts, which is how results travel.
//! - [`lookup`] finds rows by their bytes.
//! - [`mod@array`] and [`jsonb`] are the bytes of one nested value.
//! - [`vnode_of`] places an encoded key.
//! - [`encode_slice`] is how input lies in the store.

pub mod array;
mod batch;
mod changes;
mod codec;
mod distinct;
mod field;
mod hash;
pub mod jsonb;
pub mod lookup;
mod slice;
mod values;
pub mod varint;

pub use batch::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch};
pub use changes::Changes;
pub use codec::{Codec, Rows};
pub use distinct::Distinct;
pub use field::Field;
pub use hash::{key_hash, vnode_of, vnode_of_hash};
pub use slice::{decode_slice, encode_slice};
pub use values::{array_of, data_type, value_at};

/// Bytes from outside that are not what they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed rows: {0}")]
pub struct Malformed(pub String);
