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

/// The log has two times for a table. The first tells a new gateway that the table is complete even in a team that lags.
const FIRST: &str = "first_read";
const LATEST: &str = "read";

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
        let of = |table: TableId| {
            [FIRST, LATEST].into_iter().filter_map(move |it| Some((table, logged(ledger, it, table)?)))
        };
        ledger.tables.keys().copied().flat_map(of).chain(self.0.clone()).collect()
    }

    /// The positions to seal with the next epoch.
    pub fn due(&mut self, ledger: &Ledger) -> Vec<Sequence> {
        self.0.retain(|table, _| ledger.tables.contains_key(table));
        let position = |(&table, known): (&TableId, &CaughtUp)| {
            let which = match logged(ledger, LATEST, table).or_else(|| logged(ledger, FIRST, table)) {
                None => FIRST,
                Some(old) if known.epoch >= old.epoch && known.as_of.since(old.as_of) >= LOG_INTERVAL => LATEST,
                Some(_) => return None,
            };
            let micros = known.as_of.0.max(0) as u64;
            Some(Sequence { producer: producer(which, table), first: micros, last: micros })
        };
        self.0.iter().filter_map(position).collect()
    }
}

/// Clients can't use a name that begins with `source:`.
fn producer(which: &str, table: TableId) -> Arc<str> {
    format!("source:{which}:{}", table.0).into()
}

fn logged(ledger: &Ledger, which: &str, table: TableId) -> Option<CaughtUp> {
    let &(micros, epoch) = ledger.producers.get(&producer(which, table))?;
    Some(CaughtUp { epoch, as_of: Timestamp(micros as i64) })
}
