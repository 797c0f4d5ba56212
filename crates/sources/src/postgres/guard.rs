//! Gets Freshet out of the way of the database's own work. That does not depend on the slot, on a copy or on the rest of
//! the cluster.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use freshet_plan::{Catalog, PostgresDatabase};
use tokio::time::sleep;

use super::connection::{Connection, literal};
use super::publication::{publish_generated_columns, release_broken_tables};
use super::slot::Slot;
use super::{Database, RETRY_INTERVAL};
use crate::{Context, Source};

/// After a change that costs a table its replica identity, its updates fail for up to this long. A statement waits for a
/// copy's lock for up to twice as long.
const GUARD_INTERVAL: Duration = Duration::from_millis(500);

/// Watches one database. Every gateway does, so that any that is alive will do.
#[derive(Clone, PartialEq)]
pub(crate) struct Guard(PostgresDatabase);

impl Source for Guard {
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, Guard> {
        Database::in_catalog(catalog).into_iter().map(|(slot, database)| (slot, Guard(database.address))).collect()
    }

    async fn run(self, context: Context) {
        let slot = Slot::of(&context, &self.0);
        loop {
            // The follower reports a server that can't be reached. Another gateway may also have made a change first.
            let Err(why) = self.watch(&context, &slot).await;
            tracing::debug!(why, "can't check the publication");
            sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Guard {
    async fn watch(&self, context: &Context, slot: &Slot) -> Result<Infallible, String> {
        let mut connection = Connection::open_for_sql(context, &self.0).await?;
        let mut blocking = Vec::new();
        loop {
            publish_generated_columns(&mut connection, &slot.name).await?;
            release_broken_tables(&mut connection).await?;
            blocking = end_blocking_copies(&mut connection, slot, &blocking).await?;
            context.report(slot.abandoned_others(&mut connection).await?);
            sleep(GUARD_INTERVAL).await;
        }
    }
}

/// An `ALTER TABLE` or a `TRUNCATE` waits for a copy's lock, and every later query of the table waits behind it. So this
/// ends the copies that are in such a statement's way, and already were `before`. Returns the process ids of all that are.
async fn end_blocking_copies(
    connection: &mut Connection,
    slot: &Slot,
    before: &[String],
) -> Result<Vec<String>, String> {
    let query = format!(
        "SELECT pid FROM pg_stat_activity copy WHERE application_name = '{}' AND EXISTS (
             SELECT FROM pg_locks WHERE NOT granted AND locktype = 'relation' AND copy.pid = ANY (pg_blocking_pids(pid))
             OFFSET 0)",
        slot.copy_name()
    );
    let blocking = connection.rows::<1>(&query).await?.into_flattened();
    for pid in blocking.iter().filter(|pid| before.contains(pid)) {
        connection.run(&format!("SELECT pg_terminate_backend({})", literal(pid))).await?;
        tracing::warn!(slot = slot.name, "ended a copy, since a statement in PostgreSQL waits for its lock");
    }
    Ok(blocking)
}
