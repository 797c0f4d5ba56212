//! Freshet's replication slot in one database, and the publication of the same name.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_gateway::sources::PRODUCER_PREFIX;
use freshet_plan::PostgresDatabase;
use freshet_protocol::TableId;

use super::connection::{Connection, lsn};
use super::publication::publish;
use crate::Context;

/// A regular expression for the names of any cluster's slots and publications.
pub(super) const NAME_PATTERN: &str = "^freshet_[0-9a-f]{16}_[0-9]+$";

#[derive(Clone)]
pub(super) struct Slot {
    /// The name contains the cluster's id, so a cluster that was restored from a backup creates a slot of its own, and
    /// starts with no position.
    pub name: String,
    /// The producer that numbers the batches of the slot's stream.
    pub producer: Arc<str>,
    /// The slot's number in the catalog.
    number: u32,
}

/// What PostgreSQL says of a slot.
pub(super) struct State {
    /// Whether some connection is streaming from the slot.
    pub is_active: bool,
    /// The slot will send no transaction that ended before this position.
    pub confirmed: u64,
}

impl Slot {
    pub fn of(context: &Context, database: &PostgresDatabase) -> Slot {
        let name = format!("freshet_{}_{}", context.gateway.uplink.store().cluster_id(), database.slot);
        Slot { producer: format!("{PRODUCER_PREFIX}{name}").into(), name, number: database.slot }
    }

    /// The producer whose position holds this fact about the slot's stream.
    pub fn mark(&self, fact: &str) -> Arc<str> {
        format!("{}:{fact}", self.producer).into()
    }

    /// The producer whose position is the fingerprint of a table as it was last copied, or 0 if it never was. Its name has
    /// no cluster's id, since a cluster that was restored from a backup must know which tables have rows.
    pub fn copy_mark(&self, table: TableId) -> Arc<str> {
        format!("{PRODUCER_PREFIX}postgres:{}:{}", self.number, table.0).into()
    }

    /// The `application_name` of the connections that copy tables.
    pub fn copy_name(&self) -> String {
        format!("{}_copy", self.name)
    }

    /// Skips to the end of the log, if the slot is further behind than `max_wal_size` and the server sets no limit of its
    /// own. Its disk would fill otherwise. The follower later finds that changes were skipped, and copies all tables.
    pub async fn limit_log(&self, connection: &mut Connection) -> Result<(), String> {
        let skip = format!(
            "SELECT pg_replication_slot_advance(slot_name, flushed) FROM pg_replication_slots, pg_current_wal_flush_lsn() flushed
             WHERE slot_name = '{}' AND NOT active AND current_setting('max_slot_wal_keep_size') = '-1'
               AND flushed - confirmed_flush_lsn > pg_size_bytes(current_setting('max_wal_size'))",
            self.name
        );
        if !connection.rows::<0>(&skip).await?.is_empty() {
            tracing::warn!(slot = self.name, "skipped changes so that PostgreSQL can discard its log");
        }
        Ok(())
    }

    /// A problem for each slot of another cluster that nobody reads, and that keeps more log than `max_wal_size`. It may be
    /// that of the cluster which this one was restored from, and only the user knows whether that will come back.
    pub async fn abandoned_others(&self, connection: &mut Connection) -> Result<Vec<String>, String> {
        let query = format!(
            "SELECT slot_name FROM pg_replication_slots
             WHERE slot_name ~ '{NAME_PATTERN}' AND slot_name <> '{}' AND NOT active AND database = current_database()
               AND pg_current_wal_flush_lsn() - restart_lsn > pg_size_bytes(current_setting('max_wal_size'))",
            self.name
        );
        let problem = |[name]: [String; 1]| {
            format!(
                "another cluster's replication slot keeps PostgreSQL's log from shrinking: nobody reads {name}. If that \
                 cluster is gone, run SELECT pg_drop_replication_slot('{name}'); DROP PUBLICATION {name} there"
            )
        };
        Ok(connection.rows(&query).await?.into_iter().map(problem).collect())
    }

    /// `None` if there is no such slot.
    pub async fn state(&self, connection: &mut Connection) -> Result<Option<State>, String> {
        let name = &self.name;
        let query = format!(
            "SELECT active, wal_status, confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '{name}'"
        );
        let Some([active, status, confirmed]) = connection.rows(&query).await?.pop() else { return Ok(None) };
        if status == "lost" {
            return Err(self.useless("PostgreSQL has discarded its log"));
        }
        // A slot has no position while it is being created.
        let confirmed = if confirmed.is_empty() { 0 } else { lsn(&confirmed)? };
        Ok(Some(State { is_active: active == "t", confirmed }))
    }

    /// The position that the stream must reach to have every transaction that has been committed by now.
    pub async fn end(&self, connection: &mut Connection) -> Result<u64, String> {
        // The log may be flushed up to the end of a page, in the middle of an open transaction's record, and stay so for
        // many seconds. The sender then waits before that record, which begins at most two pages earlier.
        let query = format!(
            "SELECT CASE WHEN (flushed - '0/0') % page = 0 AND EXISTS (
                 SELECT FROM pg_replication_slots, pg_stat_get_activity(active_pid)
                 WHERE slot_name = '{}' AND lower(wait_event) = 'walsenderwaitforwal')
             THEN flushed - '0/0' - 2 * page ELSE flushed - '0/0' END
             FROM pg_current_wal_flush_lsn() flushed, CAST(current_setting('wal_block_size') AS int) page",
            self.name
        );
        let [end] = connection.rows(&query).await?.pop().unwrap_or_default();
        end.parse().map_err(|_| format!("{end} is not a position"))
    }

    /// The problem of a slot that can no longer give the changes after the sealed position.
    pub fn lost(&self, why: &str) -> String {
        let name = &self.name;
        format!(
            "the replication slot {name} is lost, and changes with it: {why}. To have all tables copied again, \
             run SELECT pg_create_logical_replication_slot('{name}', 'pgoutput') there"
        )
    }

    /// As [`Slot::lost`], for a slot that still exists.
    pub fn useless(&self, why: &str) -> String {
        self.lost(&format!("{why}. Run SELECT pg_drop_replication_slot('{}')", self.name))
    }

    /// Creates the slot, and its publication unless one is `given`. The publication comes first, since the stream fails at any change that was
    /// made while it did not exist.
    pub async fn create(&self, connection: &mut Connection, given: Option<&str>) -> Result<(), String> {
        match given {
            Some(name) if !super::given::exists(connection, name).await? => return Err(super::given::missing(name).why),
            Some(_) => {}
            None => publish(connection, &self.name, &BTreeSet::new()).await?,
        }
        let create = format!("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput NOEXPORT_SNAPSHOT", self.name);
        connection.run(&create).await
    }

    /// Drops the slot and the publication, if they are there. It fails while somebody streams from the slot.
    pub async fn remove(&self, connection: &mut Connection) -> Result<(), String> {
        let name = &self.name;
        let slot =
            format!("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '{name}'");
        connection.run(&slot).await?;
        connection.run(&format!("DROP PUBLICATION IF EXISTS {name}")).await
    }
}
