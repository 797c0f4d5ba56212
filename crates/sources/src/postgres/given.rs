//! A publication that the database's administrator has made. Freshet only reads it, so it must notice whatever keeps it
//! from sending a change, even for a moment.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::connection::{Connection, literal};
use super::inspect::Refusal;

pub(super) const ROW_SECURITY: &str = "its row security applies to the user, who needs BYPASSRLS";

pub(super) async fn exists(connection: &mut Connection, name: &str) -> Result<bool, String> {
    let query = format!("SELECT FROM pg_publication WHERE pubname = {}", literal(name));
    Ok(!connection.rows::<0>(&query).await?.is_empty())
}

pub(super) fn missing(name: &str) -> Refusal {
    Refusal::new("42704", format!("there is no publication \"{name}\""))
}

/// What the publication and the user's rights let Freshet see of a table or a partition.
#[derive(Deserialize)]
pub(super) struct Sight {
    is_member: bool,
    sends_all_changes: bool,
    is_sent_through_root: bool,
    has_row_filter: bool,
    has_row_security: bool,
    pub sends_generated_columns: bool,
    unpublished_columns: BTreeSet<String>,
    unreadable_columns: BTreeSet<String>,
    /// Its part of the table's fingerprint.
    pub history: String,
}

impl Sight {
    /// An expression for it, over the rows `c` of `pg_class`, `p` of `pg_publication` and `r` of `pg_publication_rel`.
    pub fn sql(server_version: u32) -> String {
        let [filter, columns, of_schema] = match server_version {
            ..15 => ["NULL::text", "NULL::int2[]", "NULL::oid"],
            _ => [
                "r.prqual",
                "r.prattrs::int2[]",
                "(SELECT oid FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = c.relnamespace)",
            ],
        };
        // A table that is not listed by its name can be unlogged, or be in another schema, for a while. The first gives it
        // another file, and the second rewrites its dependency on its schema.
        format!(
            "json_build_object(
                 'is_member', r.oid IS NOT NULL OR puballtables IS TRUE OR {of_schema} IS NOT NULL,
                 'sends_all_changes', (pubinsert AND pubupdate AND pubdelete AND pubtruncate) IS TRUE,
                 'is_sent_through_root', pubviaroot IS TRUE AND (c.relkind = 'p' OR c.relispartition),
                 'has_row_filter', {filter} IS NOT NULL, 'has_row_security', row_security_active(c.oid),
                 'sends_generated_columns', {columns} IS NOT NULL OR (to_json(p) ->> 'pubgencols' = 's') IS TRUE,
                 'unpublished_columns', ARRAY(
                     SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND attnum <> ALL ({columns})),
                 'unreadable_columns', ARRAY(
                     SELECT attname FROM pg_attribute
                     WHERE attrelid = c.oid AND attnum > 0 AND NOT has_column_privilege(c.oid, attnum, 'SELECT')),
                 'history', CASE WHEN r.oid IS NOT NULL THEN r.xmin::text ELSE concat_ws(':', c.relfilenode, {of_schema}, (
                     SELECT min(d.xmin::text) FROM pg_depend d
                     WHERE classid = 'pg_class'::regclass AND objid = c.oid AND refclassid = 'pg_namespace'::regclass)) END)"
        )
    }

    /// Fails if some of the rows or of their changes would be missing. A partition is a member through its root.
    pub fn check_rows(&self, is_root: bool) -> Result<(), Refusal> {
        let faults = [
            (is_root && !self.is_member, "55000", "it is not in the publication"),
            (!self.sends_all_changes, "55000", "the publication must send inserts, updates, deletes and truncations"),
            (
                self.is_sent_through_root,
                "55000",
                "the publication has publish_via_partition_root, which hides truncations",
            ),
            (
                self.has_row_filter,
                "55000",
                "the publication has a row filter for it, and only whole tables can be followed",
            ),
            (is_root && self.has_row_security, "42501", ROW_SECURITY),
        ];
        faults
            .into_iter()
            .find(|(holds, ..)| *holds)
            .map_or(Ok(()), |(_, sqlstate, why)| Err(Refusal::new(sqlstate, why)))
    }

    /// A copy reads a partition through its root, and with the rights to that.
    pub fn check_column(&self, name: &str, is_root: bool) -> Result<(), Refusal> {
        if self.unpublished_columns.contains(name) {
            Err(format!("its column \"{name}\" is not in the publication").into())
        } else if is_root && self.unreadable_columns.contains(name) {
            Err(Refusal::new("42501", format!("the user needs SELECT on its column \"{name}\"")))
        } else {
            Ok(())
        }
    }
}
