//! Names for what lies in the store, apart from the control log.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CatalogVersion, Epoch};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Batches of input, written by a gateway.
    Segment,
    /// One version of the catalog, written by a gateway.
    Catalog,
    /// One worker's part of a checkpoint.
    State,
    /// The inputs of a run of old epochs, written by the coordinator.
    History,
    /// One run of an index on a table with a retention. No log entry names it, and the gateways write and delete it.
    Index,
}

impl Kind {
    /// Those that the log names, and so those that are collected and backed up.
    pub const ALL: [Kind; 4] = [Kind::Segment, Kind::Catalog, Kind::History, Kind::State];

    pub fn folder(self) -> &'static str {
        match self {
            Kind::Segment => "segments",
            Kind::Catalog => "catalogs",
            Kind::State => "state",
            Kind::History => "history",
            Kind::Index => "indexes",
        }
    }
}

/// An object that is written once and never changes. It counts only when a log entry names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectKey {
    pub kind: Kind,
    /// The newest epoch that its writer knew. The log refuses to name an object that is too old, which is what makes
    /// it safe to collect one that it has not named.
    pub born: Epoch,
    /// It keeps any two writers from colliding. See [`ObjectKey::STAGED`], and [`crate::author`] for state.
    pub nonce: u64,
}

impl ObjectKey {
    /// A staged segment is named as if it were born this many epochs from now, so that the collector spares it and the log
    /// still accepts it. That is two hours while no epoch comes early, which is how long a batch may take to be staged.
    pub const STAGED_EPOCHS: u64 = 72_000;
    /// This bit is set in the nonce of a staged segment, and of no other that is written in this format.
    pub const STAGED: u64 = 1 << 63;

    /// The newest epoch that its writer knew, even if it was staged.
    pub fn begun(self) -> Epoch {
        let is_staged = self.kind == Kind::Segment && self.nonce & ObjectKey::STAGED != 0;
        Epoch(self.born.0.saturating_sub(if is_staged { ObjectKey::STAGED_EPOCHS } else { 0 }))
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:016}-{:016x}", self.kind.folder(), self.born.0, self.nonce)
    }
}

/// One block of an object. A block has its own checksum, so it can be read alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub object: ObjectKey,
    pub offset: u64,
    pub len: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogRef {
    pub version: CatalogVersion,
    /// `None` for version 0.
    pub extent: Option<Extent>,
    /// The first epoch that runs under it.
    pub since: Epoch,
}
