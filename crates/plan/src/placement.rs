//! Over how many vnodes an operator or a view spreads its keys.
//!
//! Every worker that owns some of a relation's vnodes is called for it in each epoch, and that call costs as much as some tens
//! of rows. So a small relation belongs on few vnodes. `freshet_rows::Partitioner` finds the vnode of a key.
//!
//! But all workers wait for the busiest one, and a large pool is there for a high rate. So what is built in such a pool is spread
//! further, by its [`Width`].

use freshet_protocol::VNODES;
use freshet_protocol::results::Source;
use serde::{Deserialize, Serialize};

use crate::Catalog;

/// The relations that are computed from one table use about this many vnodes between them, at least.
const SHARED_VNODES: usize = 512;
/// The same for the joins of a plan, and the least that any of them uses. One join can be much of the work.
const SHARED_JOIN_VNODES: usize = 2 * VNODES;
const JOIN_VNODES_MIN: usize = 256;
const JOIN_WIDTH_MAX: u16 = 4;
/// An aggregate with countless keys uses this many times as many vnodes as one with few.
const AGGREGATE_SPREAD_MAX: u16 = 16;
/// Sixteen vnodes that are this far apart are in all of a worker's lanes.
const APART_STRIDE: u16 = 3;
const INDEX_VNODES: u16 = 256;
/// A pool's width doubles from twice this many threads on, up to [`WIDTH_MAX`].
const THREADS_PER_WIDTH: usize = 16;
const WIDTH_MAX: usize = 32;

/// How many times as many vnodes as in a small pool new state should use. It is a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Width(u16);

impl Default for Width {
    fn default() -> Self {
        Self::SMALL
    }
}

impl Width {
    pub const SMALL: Self = Self(1);

    pub fn times(self) -> usize {
        self.0.into()
    }

    pub fn of_pool(threads: usize) -> Self {
        Self(1 << (threads / THREADS_PER_WIDTH).clamp(1, WIDTH_MAX).ilog2())
    }
}

/// How many *lanes* an operator has: the vnodes over which it deals rows that no key places.
#[derive(Clone, Copy)]
pub struct Lanes {
    /// In a small pool, and in format 2. Checkpoints depend on it.
    usual: u16,
    max: u16,
}

impl Lanes {
    /// Each lane passes its own first rows on to the one top-N.
    pub const SHORTLIST: Self = Self { usual: 16, max: 64 };
    /// Those of an `ntile` without partitions. All of a pool's threads are told of its changes, so a small pool has none.
    pub const RANGES: Self = Self { usual: 32, max: 256 };
    /// Each change of the other side, such as a tick of a clock, has to probe all lanes.
    pub const KEYLESS_JOIN: Self = Self { usual: 256, max: 1024 };
    /// Those of a kernel's facts that may be retracted. A worker's share of the lanes is its share of the kernel's work.
    pub const FACTS: Self = Self { usual: 256, max: VNODES as u16 };

    /// `None` if a node without a placement has as many.
    pub fn place(self, width: Width, seed: u32) -> Option<Placement> {
        (width != Width::SMALL).then(|| Placement {
            seed,
            vnodes_min: 1,
            vnodes_max: self.max.min(self.usual * width.0),
        })
    }

    /// As [`Lanes::place`], for a node that may be much of a worker's load. Neighbouring vnodes mostly share a thread.
    pub fn place_apart(self, width: Width, seed: u32) -> Placement {
        Placement { seed, vnodes_min: APART_STRIDE, vnodes_max: self.max.min(self.usual * width.0) }
    }

    /// How far each is from the one before.
    #[inline]
    pub fn stride(placement: Placement) -> usize {
        if usize::from(placement.vnodes_min) == VNODES { 1 } else { placement.vnodes_min.into() }
    }

    /// A power of two.
    #[inline]
    pub fn of(self, placement: Placement) -> usize {
        if usize::from(placement.vnodes_min) == VNODES { self.usual } else { placement.vnodes_max }.into()
    }
}

/// It is chosen when the state is first built, and can never change after that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// A part of the hash, so that many relations with the same few keys still use all workers.
    pub seed: u32,
    /// Keys of which there can be only few are on this many vnodes. It is a power of two. For [`Lanes`] it is their stride.
    pub vnodes_min: u16,
    /// Keys of which there can be very many are on this many. It is a power of two.
    pub vnodes_max: u16,
}

impl Placement {
    /// That of tables, of all views of format 2, and of the indexes up to format 4.
    pub const BY_HASH: Self = Self::on_all_vnodes(0);

    pub const fn on_all_vnodes(seed: u32) -> Self {
        Self { seed, vnodes_min: VNODES as u16, vnodes_max: VNODES as u16 }
    }

    /// For an index. A read in its order seeks once in each vnode, and its rows can't be on more workers than it has vnodes.
    pub const fn of_index(seed: u32) -> Self {
        Self { seed, vnodes_min: INDEX_VNODES, vnodes_max: INDEX_VNODES }
    }

    /// For a relation that is known to have few rows.
    pub const fn on_one_vnode(seed: u32) -> Self {
        Self { seed, vnodes_min: 1, vnodes_max: 1 }
    }

    /// For one of so many relations that are computed from the same table. The more they are, the smaller is the share of the
    /// work that any one of them can have, and the fewer vnodes does it need for the workers' loads to be even.
    pub fn one_of(relations: usize, seed: u32) -> Self {
        let vnodes_min =
            if relations <= 2 { VNODES } else { (SHARED_VNODES / relations).next_power_of_two().min(VNODES) };
        Self { vnodes_min: vnodes_min as u16, ..Self::on_all_vnodes(seed) }
    }

    /// As [`Placement::one_of`], for an aggregate. Each of its vnodes costs memory, cache misses and a part of every checkpoint,
    /// and each worker that has some of a ranking passes on its own first rows.
    pub fn of_aggregate(aggregates: usize, width: Width, seed: u32) -> Self {
        let vnodes_min = Self::one_of(aggregates, seed).vnodes_min.max(width.0);
        Self { seed, vnodes_min, vnodes_max: vnodes_min.saturating_mul(AGGREGATE_SPREAD_MAX).min(VNODES as u16) }
    }

    /// For one of so many joins in a plan. On fewer vnodes, more of a step's rows are stored with one write.
    pub fn of_join(joins: usize, width: Width, seed: u32) -> Self {
        let least = JOIN_VNODES_MIN * usize::from(width.0.min(JOIN_WIDTH_MAX));
        let vnodes_min = (SHARED_JOIN_VNODES / joins).next_power_of_two().clamp(least, VNODES);
        Self { vnodes_min: vnodes_min as u16, ..Self::on_all_vnodes(seed) }
    }
}

impl Catalog {
    /// Where a relation's rows are kept.
    pub fn placement(&self, source: Source) -> Placement {
        let Source::View(view) = source else { return Placement::BY_HASH };
        self.views
            .get(&view)
            .and_then(|view| view.materialized.as_ref())
            .map_or(Placement::BY_HASH, |view| view.placement)
    }
}
