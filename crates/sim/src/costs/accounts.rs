//! What all parts of a run with costs know together: how fast each machine is, how much state there is, and the time spent.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use freshet_plan::Catalog;
use freshet_protocol::TeamId;
use xxhash_rust::xxh3::xxh3_64;

use super::Setup;
use super::workload::{Duties, EVENT_BYTES, EVENTS_PER_CORE_MAX, SAVE_MICROS_PER_BYTE, TABLES};

/// Clones are handles on the same accounts.
#[derive(Clone)]
pub struct Costs {
    pub setup: Setup,
    /// Decides where bursts fall, whoever owns their vnodes.
    pub seed: u64,
    accounts: Arc<Mutex<Accounts>>,
}

#[derive(Default)]
pub struct Accounts {
    /// By machine, as a share of the full speed.
    pub speeds: BTreeMap<usize, f64>,
    /// By position in [`TABLES`]: the rows that have been acknowledged.
    pub rows: [u64; TABLES.len()],
    /// The wall time of all jobs so far.
    pub busy_micros: f64,
    pub loaded_bytes: f64,
    /// By the hash of a catalog, since a thousand engines are given each.
    duties: BTreeMap<(u64, TeamId), Arc<Duties>>,
}

impl Costs {
    pub fn new(setup: Setup, seed: u64) -> Costs {
        Costs { setup, seed, accounts: Arc::default() }
    }

    pub fn accounts(&self) -> MutexGuard<'_, Accounts> {
        self.accounts.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    pub fn speed_of(&self, machine: usize) -> f64 {
        self.accounts().speeds.get(&machine).copied().unwrap_or(1.0)
    }

    pub fn duties(&self, catalog: &Bytes, team: &TeamId) -> Arc<Duties> {
        let decode = || Duties::of(&Catalog::decode(catalog).expect("a client wrote it"), team).into();
        match catalog.is_empty() {
            true => Arc::default(),
            false => self.accounts().duties.entry((xxh3_64(catalog), team.clone())).or_insert_with(decode).clone(),
        }
    }

    fn rows_max(&self, table: usize) -> f64 {
        self.setup.cores as f64 * EVENTS_PER_CORE_MAX * TABLES[table].share_of_events
    }

    pub fn fullness(&self, table: usize) -> f64 {
        (self.accounts().rows[table] as f64 / self.rows_max(table)).min(1.0)
    }

    /// What one more row of the table costs all its views.
    pub fn row_micros(&self, table: usize) -> f64 {
        TABLES[table].row_micros(self.fullness(table))
    }

    /// What it must cost to compute and to save one more row of the table, wherever that is done.
    pub fn useful_row_micros(&self, table: usize) -> f64 {
        self.row_micros(table) + SAVE_MICROS_PER_BYTE * EVENT_BYTES
    }

    /// Of all the table's views.
    pub fn state_bytes(&self, table: usize) -> f64 {
        self.fullness(table) * self.rows_max(table) * EVENT_BYTES
    }
}

impl std::fmt::Debug for Costs {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.setup.fmt(f)
    }
}
