//! Remembers when each table's source was last read to its end, for the gateways that connect later.
//!
//! The times ride in epochs that are sealed anyway, as producers' positions. So they outlast a restart and are part of a
//! backup, and a quiet source causes no write. A time that is lost only makes a table look staler than it is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::{CaughtUp, Sequence};
use freshet_protocol::{TableId, Timestamp};

use crate::log::Ledger;

/// The log gets a table's time once that has moved on by this much. After a restart of all nodes, a source's lag may be
/// overstated by as much.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// The newest that this leader has been told of each table.
#[derive(Default)]
pub struct CaughtUpTables(BTreeMap<TableId, CaughtUp>);

impl CaughtUpTables {
    pub fn hear(&mut self, tables: &[(TableId, CaughtUp)]) {
        for &(table, told) in tables {
            self.0.entry(table).and_modify(|known| *known = told.max(*known)).or_insert(told);
        }
    }

    /// All that is known, with what the log has.
    pub fn list(&self, ledger: &Ledger) -> Vec<(TableId, CaughtUp)> {
        let logged = ledger.tables.keys().filter_map(|table| Some((*table, logged(ledger, *table)?)));
        logged.chain(self.0.iter().map(|(table, known)| (*table, *known))).collect()
    }

    /// The positions to seal with the next epoch.
    pub fn due(&mut self, ledger: &Ledger) -> Vec<Sequence> {
        self.0.retain(|table, _| ledger.tables.contains_key(table));
        let is_due = |table, known: &CaughtUp| {
            logged(ledger, table)
                .is_none_or(|old| known.epoch >= old.epoch && known.as_of.since(old.as_of) >= LOG_INTERVAL)
        };
        let position = |(table, known): (&TableId, &CaughtUp)| {
            let micros = known.as_of.0.max(0) as u64;
            Sequence { producer: producer(*table), first: micros, last: micros }
        };
        self.0.iter().filter(|(table, known)| is_due(**table, known)).map(position).collect()
    }
}

/// Clients can't use a name that begins with `source:`.
fn producer(table: TableId) -> Arc<str> {
    format!("source:read:{}", table.0).into()
}

fn logged(ledger: &Ledger, table: TableId) -> Option<CaughtUp> {
    let &(micros, epoch) = ledger.producers.get(&producer(table))?;
    Some(CaughtUp { epoch, as_of: Timestamp(micros as i64) })
}
