//! The sizes of a table, as its node remembers them.
//!
//! A worker that is short of memory adds up the sizes of all its tables about twenty times a second. Opening each of
//! thousands costs a lock and several cache misses, so a node measures its tables again only after one was opened for a change.

use std::sync::atomic::Ordering::Relaxed;

use crate::table::{Table, TableName};

#[derive(Clone, Copy)]
pub(crate) struct Gauge {
    pub name: TableName,
    /// All its memory.
    pub footprint: u64,
    /// The part of that which its journal takes.
    pub journal_bytes: u64,
    /// The part of a bag's logs that serves as its journal.
    pub logged_bytes: u64,
    /// The memory that a flush of all vnodes would free.
    pub flushable_bytes: u64,
    /// The size of its records in sorted runs.
    pub stored_bytes: u64,
    pub has_misses: bool,
    pub has_expired_rows: bool,
}

impl Gauge {
    pub fn of(table: &Table) -> Gauge {
        Gauge {
            name: table.name,
            footprint: table.footprint() as u64,
            journal_bytes: (table.journal.footprint() + table.marks.footprint()) as u64,
            logged_bytes: table.marks.bytes() as u64,
            flushable_bytes: table.flushable_bytes() as u64,
            stored_bytes: table.stored_bytes(),
            has_misses: table.misses.load(Relaxed) > 0,
            has_expired_rows: table.expired_below().is_some(),
        }
    }
}
