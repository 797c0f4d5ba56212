//! The versions of what nodes store and send.
//!
//! Both are encoded with postcard, which has no tags. Bytes written from a different definition of a type may decode
//! without an error and mean something else. So every reader checks a version first, and refuses what it does not know.

/// The version of everything in a store: the log, the catalog, batches and checkpoints. Raise it when a stored type
/// changes, or when the same stored bytes come to mean something else.
pub const STORE_VERSION: u16 = 1;

/// The version of the messages between nodes. Raise it when a message changes, or the encoding of the rows in one.
pub const WIRE_VERSION: u16 = 3;
