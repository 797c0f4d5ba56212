//! Keeps Freshet's publication from breaking the database's own writes.
//!
//! PostgreSQL refuses every `UPDATE` and `DELETE` of a published table whose replica identity it can't send. Such a table
//! is never added. One that becomes so is taken out by the [`Guard`](super::Guard).

use std::collections::BTreeSet;

use super::connection::{Connection, LOCK_NOT_AVAILABLE, sqlstate};
use super::slot::NAME_PATTERN;

/// A condition on a row of `pg_publication`.
pub(super) const SENDS_ALL_CHANGES: &str = "(pubinsert AND pubupdate AND pubdelete AND pubtruncate AND NOT pubviaroot)";

/// How long a change of the members waits for a table's lock, in milliseconds. After one `deadlock_timeout`, PostgreSQL ends
/// an autovacuum that is in the way, and ends this statement if another waits for it. Before two have passed, this must
/// give up, or PostgreSQL would end that other one. `CREATE INDEX CONCURRENTLY` is such a statement.
const LOCK_WAIT: &str = "(SELECT setting::int * 3 / 2 FROM pg_settings WHERE name = 'deadlock_timeout')";
/// The same, while the table's updates fail.
const URGENT_LOCK_WAIT: &str = "100";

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
        match connection.run(&create).await {
            // Another gateway has been quicker.
            Err(why) if matches!(sqlstate(&why), Some("23505" | "42710")) => {}
            outcome => outcome?,
        }
    }
    if tables.is_empty() {
        return Ok(());
    }
    // The columns that a new member needs are published before it is added.
    publish_generated_columns(connection, name).await?;
    let mut missing = tables.clone();
    for [oid, filter] in &members {
        if let Ok(oid) = oid.parse()
            && !(filter.is_empty() && missing.remove(&oid))
        {
            change_member(connection, name, "DROP", oid, LOCK_WAIT).await?;
        }
    }
    for oid in missing {
        change_member(connection, name, "ADD", oid, LOCK_WAIT).await?;
    }
    set_if(connection, name, &format!("NOT {SENDS_ALL_CHANGES}"), &options(connection)).await
}

/// Each table has a transaction of its own, so that none is locked while another is waited for.
async fn change_member(
    connection: &mut Connection,
    name: &str,
    verb: &str,
    oid: u32,
    wait: &str,
) -> Result<(), String> {
    for [table] in connection.rows(&format!("SELECT oid::regclass FROM pg_class WHERE oid = {oid}")).await? {
        let change = format!(
            "SELECT set_config('lock_timeout', {wait}::text, true); ALTER PUBLICATION {name} {verb} TABLE ONLY {table}"
        );
        connection.run(&change).await.map_err(|why| format!("{table} can't enter or leave the publication: {why}"))?;
    }
    Ok(())
}

const GENERATED_COLUMNS: &str = "publish_generated_columns = stored";

fn options(connection: &Connection) -> String {
    // Through their root, the truncation of a partition is not sent, and a table that follows one gets nothing.
    let options = "publish = 'insert, update, delete, truncate', publish_via_partition_root = false";
    if connection.sends_generated_columns() { format!("{options}, {GENERATED_COLUMNS}") } else { options.to_owned() }
}

/// Since version 18, a generated column in a replica identity must be published. A publication lacks that if it was made
/// by an earlier release of Freshet, or before the server was upgraded.
pub(super) async fn publish_generated_columns(connection: &mut Connection, name: &str) -> Result<(), String> {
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

/// Takes out each member that can't be updated while it is published, or that has such a partition. That goes for the
/// publications of all of this user's clusters, since one that was restored from a backup may be the only one left.
pub(super) async fn release_broken_tables(connection: &mut Connection) -> Result<(), String> {
    // `pg_partition_tree` would lock the tables.
    let query = format!(
        "WITH RECURSIVE tree (pubname, member, oid) AS (
             SELECT pubname, prrelid, prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
             WHERE pubname ~ '{NAME_PATTERN}' AND pg_has_role(pubowner, 'USAGE')
             UNION ALL
             SELECT pubname, member, inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid
             WHERE (SELECT relkind FROM pg_class WHERE oid = tree.oid) = 'p')
         SELECT DISTINCT pubname, member, member::regclass
         FROM tree, LATERAL (SELECT * FROM pg_class WHERE oid = tree.oid OFFSET 0) c
         WHERE c.relkind = 'r' AND c.relpersistence = 'p'
           AND ({HAS_VIRTUAL_IDENTITY} OR c.relreplident <> 'f' AND NOT EXISTS (SELECT FROM {IDENTITY_INDEX}))"
    );
    for [name, oid, table] in &connection.rows(&query).await? {
        let oid = oid.parse().map_err(|_| format!("{oid} is not an OID"))?;
        match change_member(connection, name, "DROP", oid, URGENT_LOCK_WAIT).await {
            Ok(()) => tracing::warn!(table, "no longer published, since PostgreSQL would refuse its updates"),
            // The lock may be held for hours, to build the next key's index. This needs none, but costs a copy of all tables.
            Err(why) if sqlstate(&why) == Some(LOCK_NOT_AVAILABLE) => {
                set_if(connection, name, "pubupdate OR pubdelete", "publish = 'insert, truncate'").await?;
            }
            Err(why) => return Err(why),
        }
    }
    Ok(())
}
