//! The version of the format in which nodes store values and send messages.
//!
//! Both are encoded with postcard, which has no tags. Bytes written from a different definition of a type may decode
//! without an error and mean something else. So each stored value begins with its format, two nodes agree on a format
//! when they connect, and a reader refuses one that it does not know.
//!
//! A build knows the formats from [`OLDEST`] to [`NEWEST`]. It stores values in the format that its store is in, which
//! only `freshet upgrade` raises. Until then the previous build can read all that this one writes, so nodes can be
//! replaced one at a time, in either direction.
//!
//! To change a type that is stored or sent, raise [`NEWEST`], and then:
//! - Give a new field the type [`Added`]. The code must work while the field reads as its default. A value
//!   may lose the field by being stored, and then no longer equals the one that was received.
//! - Put a new variant last, and use it only if [`in_use`] is new enough.
//! - For any other change, raise [`OLDEST`] too. This build then refuses older stores and nodes.
//!
//! The format also covers what is encoded by hand: rows, each operator's state, sections and sorted runs, and the records
//! that operators exchange. To lay out an operator's state or records differently, raise [`NEWEST`] and add a new variant
//! of its task to the plan, which the planner chooses only if [`in_use`] is new enough. Standing views keep the old operator
//! until a replan builds the new one beside it. The golden stores in `crates/freshet/tests/golden` catch a change that
//! was made in place.
//!
//! Then run `scripts/record-formats`. A test fails until that has been done. A format that no release has yet may be
//! changed freely, with `scripts/record-formats --unreleased`. That gives it a new [`revision`], and nodes and stores of
//! different revisions refuse each other.

use std::cell::Cell;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Numbers the formats.
pub type Format = u16;

/// The oldest format that this build can read and write.
pub const OLDEST: Format = 3;
/// The format of a new store, and of a connection between two nodes of this build.
pub const NEWEST: Format = 3;

/// A process has one store, so this is not passed to everything that writes.
static IN_USE: AtomicU16 = AtomicU16::new(NEWEST);

thread_local! {
    /// The format of the value that this thread is encoding or decoding. Serde has no way to pass it along.
    static CURRENT: Cell<Format> = const { Cell::new(NEWEST) };
}

/// Why some bytes are not the value that was expected.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Unreadable {
    #[error("it is in format {0}, and this version of Freshet reads formats {OLDEST} to {NEWEST}")]
    OtherFormat(Format),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

/// The format that this process stores values in. Every node of the cluster can read it.
pub fn in_use() -> Format {
    IN_USE.load(Relaxed)
}

/// To be called with the format of the store, when it is opened and when it has been upgraded.
pub fn put_in_use(format: Format) {
    assert!(is_known(format), "format {format} is not known");
    IN_USE.store(format, Relaxed);
}

pub fn is_known(format: Format) -> bool {
    (OLDEST..=NEWEST).contains(&format)
}

/// Tells apart the definitions that a format has had before its release. It is drawn at random whenever the format is
/// recorded.
pub fn revision(format: Format) -> &'static str {
    let mut recorded = include_str!("../revisions.txt").lines().filter_map(|line| line.split_once(' '));
    recorded.find(|(number, _)| number.parse() == Ok(format)).map_or("unrecorded", |(_, revision)| revision)
}

/// Encodes or decodes in this format.
pub fn in_format<T>(format: Format, work: impl FnOnce() -> T) -> T {
    let outer = CURRENT.replace(format);
    let outcome = work();
    CURRENT.set(outer);
    outcome
}

/// A value as it is stored: the format [`in_use`], and then the value in that format.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let format = in_use();
    in_format(format, || postcard::to_stdvec(&(format, value))).expect("stored values are plain data")
}

/// Reads what [`encode`] gave, in this build or another.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    let (format, bytes) = postcard::take_from_bytes(bytes)?;
    if !is_known(format) {
        return Err(Unreadable::OtherFormat(format));
    }
    Ok(in_format(format, || postcard::from_bytes(bytes))?)
}

/// A field that exists since format `SINCE`. In an older format it takes no bytes, and reads as its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Added<const SINCE: Format, T>(pub T);

impl<const SINCE: Format, T: Serialize> Serialize for Added<SINCE, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if CURRENT.get() >= SINCE { self.0.serialize(serializer) } else { serializer.serialize_unit() }
    }
}

impl<'de, const SINCE: Format, T: Deserialize<'de> + Default> Deserialize<'de> for Added<SINCE, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if CURRENT.get() >= SINCE {
            T::deserialize(deserializer).map(Added)
        } else {
            <()>::deserialize(deserializer).map(|()| Added(T::default()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_of_an_unknown_format_is_refused_although_it_would_decode() {
        let bytes = postcard::to_stdvec(&(NEWEST + 1, 7u32)).unwrap();
        assert_eq!(decode::<u32>(&bytes), Err(Unreadable::OtherFormat(NEWEST + 1)));
        assert_eq!(decode(&encode(&7u32)), Ok(7u32));
    }

    #[test]
    fn an_added_field_does_not_exist_in_older_formats() {
        type Newer = (u8, Added<5, u32>, u8);
        let value: Newer = (1, Added(1000), 2);
        let [older, newer] = [4, 5].map(|format| in_format(format, || postcard::to_stdvec(&value).unwrap()));
        assert_eq!(postcard::from_bytes(&older), Ok((1u8, 2u8)));
        assert_eq!(in_format(4, || postcard::from_bytes::<Newer>(&older)), Ok((1, Added(0), 2)));
        assert_eq!(in_format(5, || postcard::from_bytes::<Newer>(&newer)), Ok(value));
    }
}
