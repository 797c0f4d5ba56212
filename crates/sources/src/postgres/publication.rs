//! Keeps Freshet's publication from breaking the database's own writes.
//!
//! PostgreSQL refuses every `UPDATE` and `DELETE` of a published table whose replica identity it can't send. Such a table
//! is never added. One that becomes so is taken out by a [`Guard`], which does not depend on the slot, on a copy or on the
//! rest of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use freshet_plan::{Catalog, PostgresDatabase};
use tokio::time::sleep;

use super::connection::Connection;
use super::slot::Slot;
use super::{Database, RETRY_INTERVAL};
use crate::{Context, Source};

/// After a change that costs a table its replica identity, its updates fail for up to this long.
const GUARD_INTERVAL: Duration = Duration::from_millis(500);

/// A condition on the row `c` of `pg_class`: its replica identity has a virtual generated column, which can't be sent.
pub(super) const HAS_VIRTUAL_IDENTITY: &str =
    "(c.relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v'))";

/// The rows of `pg_index` that are the key or the replica identity of the row `c` of `pg_class`. There is at most one.
pub(super) const IDENTITY_INDEX: &str = "pg_index WHERE indrelid = c.oid AND indimmediate AND indisvalid
    AND CASE c.relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END";

/// Creates the publication if there is none, and makes it send every change. Unless `tables` is empty, the tables with
/// these OIDs become its only members.
pub(super) async fn publish(connection: &mut Connection, name: &str, tables: &BTreeSet<u32>) -> Result<(), String> {
    // Servers before version 15 have no row filters or column lists, nor the catalog's columns for them.
    let query = format!(
        "SELECT prrelid, concat(to_json(r) ->> 'prqual', to_json(r) ->> 'prattrs')
         FROM pg_publication p LEFT JOIN pg_publication_rel r ON prpubid = p.oid WHERE pubname = '{name}'"
    );
    let members = connection.rows::<2>(&query).await?;
    if members.is_empty() {
        let create = format!("CREATE PUBLICATION {name} WITH ({})", options(connection));
        connection.run(&create).await?;
    }
    if tables.is_empty() {
        return Ok(());
    }
    // The columns that a new member needs are published before it is added.
    publish_generated_columns(connection, name).await?;
    let whole = members.iter().filter(|[_, filter]| filter.is_empty()).filter_map(|[oid, _]| oid.parse().ok());
    if *tables != whole.collect() {
        let oids: Vec<_> = tables.iter().map(u32::to_string).collect();
        let query = format!("SELECT 'ONLY ' || oid::regclass FROM pg_class WHERE oid IN ({})", oids.join(", "));
        let names = connection.rows::<1>(&query).await?.into_flattened();
        connection.run(&format!("ALTER PUBLICATION {name} SET TABLE {}", names.join(", "))).await?;
    }
    let is_altered = "NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate) OR pubviaroot";
    set_if(connection, name, is_altered, &options(connection)).await
}

const GENERATED_COLUMNS: &str = "publish_generated_columns = stored";

fn options(connection: &Connection) -> String {
    // Through their root, the truncation of a partition is not sent, and a table that follows one gets nothing.
    let options = "publish = 'insert, update, delete, truncate', publish_via_partition_root = false";
    if connection.sends_generated_columns() { format!("{options}, {GENERATED_COLUMNS}") } else { options.to_owned() }
}

/// Since version 18, a generated column in a replica identity must be published. A publication lacks that if it was made
/// by an earlier release of Freshet, or before the server was upgraded.
async fn publish_generated_columns(connection: &mut Connection, name: &str) -> Result<(), String> {
    if !connection.sends_generated_columns() {
        return Ok(());
    }
    set_if(connection, name, "pubgencols <> 's'", GENERATED_COLUMNS).await
}

/// Every `ALTER PUBLICATION` causes a new copy of all tables, so one is made only if it is needed.
async fn set_if(connection: &mut Connection, name: &str, condition: &str, options: &str) -> Result<(), String> {
    let query = format!("SELECT FROM pg_publication WHERE pubname = '{name}' AND ({condition})");
    if connection.rows::<0>(&query).await?.is_empty() {
        return Ok(());
    }
    connection.run(&format!("ALTER PUBLICATION {name} SET ({options})")).await
}

/// Takes out each member that can't be updated while it is published, or that has such a partition.
async fn release_broken_tables(connection: &mut Connection, name: &str) -> Result<(), String> {
    // `pg_partition_tree` would lock the tables.
    let query = format!(
        "WITH RECURSIVE tree (member, oid) AS (
             SELECT prrelid, prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
             WHERE pubname = '{name}'
             UNION ALL
             SELECT member, inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid
             WHERE (SELECT relkind FROM pg_class WHERE oid = tree.oid) = 'p')
         SELECT DISTINCT member::regclass FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = tree.oid OFFSET 0) c
         WHERE c.relkind = 'r' AND c.relpersistence = 'p'
           AND ({HAS_VIRTUAL_IDENTITY} OR c.relreplident <> 'f' AND NOT EXISTS (SELECT FROM {IDENTITY_INDEX}))"
    );
    for [table] in connection.rows(&query).await? {
        connection.run(&format!("ALTER PUBLICATION {name} DROP TABLE ONLY {table}")).await?;
        tracing::warn!(table, "no longer published, since PostgreSQL would refuse its updates");
    }
    Ok(())
}

/// Watches the publication in one database. Every gateway does, so that any that is alive will do.
#[derive(Clone, PartialEq)]
pub(crate) struct Guard(PostgresDatabase);

impl Source for Guard {
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, Guard> {
        Database::in_catalog(catalog).into_iter().map(|(slot, database)| (slot, Guard(database.address))).collect()
    }

    async fn run(self, context: Context) {
        let name = Slot::of(&context, &self.0).name;
        loop {
            // The follower reports a server that can't be reached. Another gateway may also have made a change first.
            let Err(why) = self.watch(&context, &name).await;
            tracing::debug!(why, "can't check the publication");
            sleep(RETRY_INTERVAL).await;
        }
    }
}

impl Guard {
    async fn watch(&self, context: &Context, name: &str) -> Result<Infallible, String> {
        let mut connection = Connection::open_for_sql(context, &self.0).await?;
        loop {
            publish_generated_columns(&mut connection, name).await?;
            release_broken_tables(&mut connection, name).await?;
            sleep(GUARD_INTERVAL).await;
        }
    }
}
