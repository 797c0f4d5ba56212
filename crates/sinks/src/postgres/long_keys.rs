//! Makes room for the keys that are too long for a table's unique index.
//!
//! Their rows go to a table that inherits from it and has hash indexes, which take values of any length. Every query and
//! every deletion covers both tables, so only insertions and their conflicts have to tell the two apart.

use anyhow::Result;
use tokio_postgres::Client;

use super::apply::Staged;

/// An entry of an index has 2,704 bytes at most. The rest is for its header and its padding.
const INDEXED_BYTES_MAX: usize = 2400;

/// Whether the row `staged` has such a key.
pub fn is_long(key: &[usize]) -> String {
    let sizes =
        String::from_iter(key.iter().map(|at| format!(" + coalesce(pg_catalog.pg_column_size(staged.c{at}), 0)")));
    format!("0::bigint{sizes} > {INDEXED_BYTES_MAX}")
}

/// Creates that table if a staged row needs it and may have it, and gives its name.
pub async fn make_room(client: &Client, staged: &Staged<'_>) -> Result<Option<String>> {
    const NAME: &str = "SELECT format('%s.freshet_long_keys_%s', relnamespace::regnamespace, oid) \
        FROM pg_class WHERE oid = to_regclass($1)";
    let Staged { table, staging, key, columns, types, description, .. } = staged;
    let needs_room = format!("SELECT FROM {staging} AS staged WHERE NOT is_deleted AND {} LIMIT 1", is_long(key));
    if !description.is_plain || client.execute(&needs_room, &[]).await? == 0 {
        return Ok(None);
    }
    let name: String = client.query_one(NAME, &[table]).await?.try_get(0)?;
    let mut create = format!("CREATE TABLE {name} () INHERITS ({table}); ALTER TABLE {name} REPLICA IDENTITY FULL;");
    for at in *key {
        const HAS_ANY_LENGTH: &str = "SELECT FROM pg_type WHERE oid = to_regtype($1) AND typlen < 0";
        if client.execute(HAS_ANY_LENGTH, &[&types[*at]]).await? > 0 {
            create += &format!("CREATE INDEX ON {name} USING hash ({});", columns[*at]);
        }
    }
    client.batch_execute(&create).await?;
    Ok(Some(name))
}
