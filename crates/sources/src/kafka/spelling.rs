//! Keeps apart rows of Debezium's source whose keys are different texts for one value here, such as `1.0` and `1.00`.
//!
//! An event does not say whether its string is a `text` in the source, or a number or a padded `char(n)`. So each row
//! remembers how its key was spelled, in a column without a name. An event that spells the key of an existing row
//! differently is about another row, and goes to the table of errors.
//!
//! The source's key may also have more columns than the table's. Their values, from the record's key, count as a part of
//! the spelling.
//!
//! Each value has one *usual* spelling. The table is only [consulted](super::stored) once the topic has had another.

use sha2::{Digest, Sha256};

pub(super) const CONFLICT: &str = "the table has a row with this key that may be another row in the source, where its key \
    is spelled differently or has more columns; give the table the source's whole key, and declare its texts as TEXT";

/// A digest of a key's values that are not spelled in the usual way. `None` if the key has no text at all, or if the row
/// was not written by an event. That agrees with any spelling.
pub(super) type Spelling = Option<i64>;
pub(super) const USUAL: Spelling = Some(0);

/// Adds a value of the key, which has this text, to the key's spelling.
pub(super) fn extend(spelling: Spelling, column: usize, text: &str) -> Spelling {
    let digest = Sha256::new_with_prefix(spelling.unwrap_or(0).to_be_bytes());
    let digest = digest.chain_update((column as u64).to_be_bytes()).chain_update(text).finalize();
    Some(i64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) | 1)
}
