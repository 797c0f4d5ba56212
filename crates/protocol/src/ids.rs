//! One type and one word for each thing that is counted or named.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($repr:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $repr);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A slice of the input, decided by one log entry. The first is 1; 0 stands for "before any input".
    Epoch(u64)
}
number! {
    /// An epoch as clients know it. See [`Numbering`](crate::Numbering).
    PublicEpoch(u64)
}
number! {
    /// One coordinator's tenure. It fences all earlier ones.
    Term(u64)
}
number! {
    /// A span during which members and placement stay fixed. Each starts from a checkpoint. All teams draw on one
    /// counter, so a generation also says which team is meant.
    Generation(u64)
}
number! {
    /// A worker's position among the members of one generation.
    Rank(u16)
}
number! {
    /// The operators between two shuffles. Stage 0 reads the input.
    Stage(u16)
}

impl Stage {
    /// How many stages a dataflow may have.
    pub const COUNT: u16 = 1024;
}

number! {
    /// The unit of placement: a share of every operator's keys.
    Vnode(u16)
}
number! {
    /// Never reused, even if the table's name is.
    TableId(u32)
}
number! {
    /// Never reused, even if the view's name is.
    ViewId(u32)
}
number! {
    /// Counts changes of the catalog. Version 0 is the empty one, which is not stored.
    CatalogVersion(u64)
}

impl ViewId {
    /// No real view has a number with this bit.
    const REPLAN_BIT: u32 = 1 << 31;
    /// Nor with this one.
    const NARROWING_BIT: u32 = 1 << 30;
    /// Beside `REPLAN_BIT`, no catalog version has this one.
    const GIVEN_UP_BIT: u32 = 1 << 29;

    /// Stands for the new operators of the replan that began with this version. No view reads them until their backfill
    /// ends, so they are blamed and stopped as if they were a view of their own.
    pub fn of_replan(version: CatalogVersion) -> ViewId {
        ViewId(Self::REPLAN_BIT | version.0 as u32)
    }

    /// Takes the place of [`ViewId::of_replan`] in a stop that comes too late to cancel the replan. Its operators then go
    /// on, and are blamed on the views that will read them.
    pub fn of_ended_replan(version: CatalogVersion) -> ViewId {
        ViewId::of_replan(version).narrowing()
    }

    /// Stands for the operators that the build of this version was making for older views, once a later catalog has given
    /// them up. They are stopped like a dropped view if an epoch from before that catalog is stuck. The build goes on.
    pub fn of_given_up(version: CatalogVersion) -> ViewId {
        ViewId(Self::GIVEN_UP_BIT | ViewId::of_replan(version).0)
    }

    /// Whether it stands for a replan.
    pub fn is_replan(self) -> bool {
        self.0 & Self::REPLAN_BIT != 0
    }

    /// Stands for the rows which this view's joins take in although no reader wants them. Stopping it narrows those joins,
    /// and stops no view.
    pub fn narrowing(self) -> ViewId {
        ViewId(Self::NARROWING_BIT | self.0)
    }

    /// Whether it comes from [`ViewId::narrowing`].
    pub fn is_narrowing(self) -> bool {
        self.0 & (Self::REPLAN_BIT | Self::NARROWING_BIT) == Self::NARROWING_BIT
    }
}

/// How many vnodes are placed on workers.
pub const VNODES: usize = 4096;

impl Vnode {
    /// Not placed: every member holds an equal copy. It is for the little state that must be everywhere.
    pub const SHARED: Vnode = Vnode(VNODES as u16);

    /// The placed vnodes, without [`Vnode::SHARED`].
    pub fn all() -> impl Iterator<Item = Vnode> {
        (0..VNODES as u16).map(Vnode)
    }

    /// Its position in the order in which vnodes are written to objects and handed over, below [`VNODES`]. Any stretch of
    /// that order is spread evenly over the vnodes' numbers, so work that goes by ranges of numbers stays shared.
    pub fn position(self) -> u16 {
        /// An odd number near [`VNODES`] divided by the golden ratio.
        const STRIDE: u16 = 2531;
        self.0.wrapping_mul(STRIDE) % VNODES as u16
    }

    #[inline]
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Rank {
    #[inline]
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// A node's `--name`.
pub type Name = Arc<str>;

/// The pool of a worker or a view that names none. It always exists.
pub const DEFAULT_POOL: &str = "default";

/// A `HOST:PORT` that peers dial.
pub type Address = Arc<str>;

/// The owner of each placed vnode.
pub type Owners = Arc<[Rank]>;

/// The other end of a connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    /// We call it. Sending dials it whenever there is no connection.
    Dialed(Address),
    /// It called us. The number is not reused, and what is sent after the connection closed is dropped.
    Accepted(u64),
}
