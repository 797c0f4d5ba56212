//! The version of the format in which nodes store values and send messages.
//!
//! Both are encoded with postcard, which has no tags. Bytes written from a different definition of a type may decode
//! without an error and mean something else. So each stored value begins with its format, two nodes compare their formats
//! when they connect, and a node refuses any but its own [`FORMAT`]. `freshet upgrade` imports a store of an earlier one.
//!
//! To change a type that is stored or sent:
//! 1. If [`FORMAT`] has been [`RELEASED`], first freeze its stored types in a crate like `freshet-format4`, and raise
//!    the number.
//! 2. Change the type. If it is stored, say in `crates/import/src/convert.rs` what an old store gets.
//! 3. Run `scripts/record-formats --unreleased`. That gives the format a new [`revision`], and nodes and stores of
//!    different revisions refuse each other.
//!
//! An import does not rewrite batches or state, so these must stay as the released formats have them:
//! - The encoding of rows, the key hash, sections, sorted runs, and the state of each operator. To lay out an operator's
//!   state differently, add a new variant of its task to the plan, and keep the old one for the views that have it.
//! - The encoding of types, expressions and operators. Plans are recognized by hashes of it, and some state holds it.
//!   So a new variant goes last.
//! - What a function returns, as far as state holds its results. A retraction computes it again.
//!
//! The stores in `crates/freshet/tests/golden` catch a change to any of these.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Numbers the formats.
pub type Format = u16;

/// The only format that this build's nodes read and write.
pub const FORMAT: Format = 5;
/// The newest format that a release has. It and all earlier ones never change again.
pub const RELEASED: Format = 4;
/// The oldest format that `freshet upgrade` imports. It is never raised.
pub const OLDEST_IMPORTED: Format = 2;

/// Why some bytes are not the value that was expected.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Unreadable {
    #[error("it is in format {0}, and this version of Freshet reads format {FORMAT}")]
    OtherFormat(Format),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

/// Tells apart the definitions that a format has had before its release. It is drawn at random whenever the format is
/// recorded.
pub fn revision(format: Format) -> &'static str {
    let mut recorded = include_str!("../revisions.txt").lines().filter_map(|line| line.split_once(' '));
    recorded.find(|(number, _)| number.parse() == Ok(format)).map_or("unrecorded", |(_, revision)| revision)
}

/// A value as it is stored: the [`FORMAT`], and then the value.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    // A buffer that grows leaves as much again behind it, and a snapshot can be a good part of a coordinator's memory.
    let size = postcard::serialize_with_flavor(&(FORMAT, value), postcard::ser_flavors::Size::default());
    let encoded = size.and_then(|size| postcard::to_extend(&(FORMAT, value), Vec::with_capacity(size)));
    encoded.expect("stored values are plain data")
}

/// Reads what [`encode`] gave.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    decode_in(FORMAT, bytes)
}

/// Reads what [`encode`] gave in a build of this format. `T` must be that build's type.
pub fn decode_in<T: DeserializeOwned>(format: Format, bytes: &[u8]) -> Result<T, Unreadable> {
    match postcard::take_from_bytes(bytes)? {
        (found, _) if found != format => Err(Unreadable::OtherFormat(found)),
        (_, value) => Ok(postcard::from_bytes(value)?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_of_another_format_is_refused_although_it_would_decode() {
        for format in [FORMAT - 1, FORMAT + 1] {
            let bytes = postcard::to_stdvec(&(format, 7u32)).unwrap();
            assert_eq!(decode::<u32>(&bytes), Err(Unreadable::OtherFormat(format)));
        }
        assert_eq!(decode(&encode(&7u32)), Ok(7u32));
    }

    #[test]
    fn a_released_format_keeps_its_revision() {
        assert_eq!([revision(2), revision(3), revision(4)], ["399ecddd", "222c27b9", "6cdb5c45"]);
    }
}
