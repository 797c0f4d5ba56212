//! A stand-in for SQL, as small as can still tell when the protocol gets something wrong.
//!
//! A table is a map from keys to numbers: an append-only one adds to a key, and a keyed one replaces it. A view is a
//! chain of stages, each of which regroups the map before it, one shuffle further on. Regrouping is not linear, so a row
//! that is lost, repeated, early, late or on the wrong worker changes the answer for good.

mod engine;
mod memory;
mod runs;
mod state;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::gateway::TableRules;
use freshet_protocol::{CatalogVersion, TableId, VNODES, ViewId, Vnode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use engine::Model;
pub use memory::Memory;

/// Append-only, kept for ever, with a watermark.
pub const EVENTS: TableId = TableId(1);
/// Append-only, and soon forgotten.
pub const RECENT: TableId = TableId(2);
pub const KEYED: TableId = TableId(3);
/// Keyed, and read by no view. Only scenarios with runaways have it, and some of its batches get it stopped.
pub const FRAGILE: TableId = TableId(4);
/// The rows that each of its slices is declared to have. Held input is fed again over several epochs only if there are many.
pub const FRAGILE_SLICE_ROWS: u32 = 40_000;

/// A value of the fragile table that no epoch fits in memory with, until the table has been stopped and resumed.
pub const POISON: i64 = -1;
/// As [`POISON`], but it meets a bug, and meets it once more while the table catches up.
pub const STRONG_POISON: i64 = -2;

pub const MEMORY_BUDGET: u64 = 1 << 30;
pub const RETENTION: Duration = Duration::from_secs(3);
pub const WATERMARK_DELAY: Duration = Duration::from_secs(1);

const TABLES: [TableRules; 3] = [
    TableRules {
        id: EVENTS,
        retention: None,
        altered: CatalogVersion(0),
        resumed: CatalogVersion(0),
        holds_errors: false,
        has_expiry: false,
        history: None,
        watermark_delay: Some(WATERMARK_DELAY),
        watermark_idle: None,
    },
    TableRules {
        id: RECENT,
        retention: Some(RETENTION),
        altered: CatalogVersion(0),
        resumed: CatalogVersion(0),
        holds_errors: false,
        has_expiry: false,
        history: None,
        watermark_delay: None,
        watermark_idle: None,
    },
    TableRules {
        id: KEYED,
        retention: Some(Duration::ZERO),
        altered: CatalogVersion(0),
        resumed: CatalogVersion(0),
        holds_errors: false,
        has_expiry: false,
        history: None,
        watermark_delay: None,
        watermark_idle: None,
    },
];

pub type Key = u32;

/// A table, a view or a change to one. A key that is absent is zero.
pub type Map = BTreeMap<Key, i64>;

pub fn add(map: &mut Map, key: Key, amount: i64) {
    let sum = map.entry(key).or_default();
    *sum += amount;
    if *sum == 0 {
        map.remove(&key);
    }
}

/// One slice of a batch. It says where it came from, so that the history can tell which epoch it went into.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    pub batch: usize,
    pub part: usize,
    pub rows: Vec<(Key, i64)>,
}

impl Rows {
    /// Any rule will do: what matters is that the cluster counts each such row once.
    pub fn late(&self) -> u64 {
        self.rows.iter().filter(|(_, value)| value % 7 == 0).count() as u64
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub views: Vec<View>,
    /// If there is a fragile table, the version in which it was last resumed.
    pub fragile: Option<CatalogVersion>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub id: ViewId,
    pub table: TableId,
    pub stages: u8,
    pub created: CatalogVersion,
    /// Once it is built it takes all its workers' memory: a little too much if it has one stage, or else just enough.
    pub greedy: bool,
    /// What it does to a worker in every epoch with input, once it is built.
    pub runaway: Option<Runaway>,
    /// A bit for each of the scenario's pools that computes it.
    pub pools: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Runaway {
    /// It computes until it is interrupted, or passes the limit on CPU time.
    Spins,
    /// It computes for ever, and can't be interrupted.
    Hangs,
    /// It allocates until the kernel kills the worker.
    Kills,
}

impl View {
    /// `pool` is a position among the scenario's pools.
    pub fn is_in(&self, pool: usize) -> bool {
        self.pools >> pool & 1 == 1
    }
}

impl Catalog {
    /// Empty bytes are the empty catalog.
    pub fn decode(bytes: &[u8]) -> Catalog {
        if bytes.is_empty() { Catalog::default() } else { decode(bytes) }
    }

    pub fn tables(&self) -> Vec<TableRules> {
        let fragile = self.fragile.map(|resumed| TableRules { id: FRAGILE, resumed, ..TABLES[2] });
        TABLES.into_iter().chain(fragile).collect()
    }
}

/// What one entry of a stage adds to the next stage.
pub fn regroup(key: Key, value: i64) -> (Key, i64) {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), value as u64);
    if value == 0 { (0, 0) } else { ((hash % 61) as Key, (hash >> 48) as i64 + 1) }
}

/// Spreads keys over the whole range, so that every step of a build has some.
fn vnode(key: Key) -> Vnode {
    Vnode((key as usize * 1237 % VNODES) as u16)
}

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("the model is plain data").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("damaged bytes never reach an engine or a client")
}
