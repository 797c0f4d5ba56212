//! Orders the statements of tables that can't be changed by a single one, so that their foreign keys hold after each.
//!
//! First the rows go that nothing refers to, from the referring tables up. Then the new rows are written, from the
//! referenced tables down. That leaves nothing to refer to the other old rows, which go last.

use std::collections::BTreeSet;

use anyhow::Result;
use tokio_postgres::Client;

use super::apply::Staged;

/// The foreign keys among some tables, which are known by their positions. Those that do nothing before the commit are left out.
pub struct References(Vec<Reference>);

struct Reference {
    from: usize,
    to: usize,
    /// Whether any row refers to the row `stored` by this key.
    is_used: String,
}

impl References {
    /// The names are qualified and quoted.
    pub async fn among(client: &Client, tables: &[&str]) -> Result<References> {
        const KEYS: &str = "WITH own AS (SELECT to_regclass(name) AS oid, number::int - 1 AS at \
                FROM unnest($1::text[]) WITH ORDINALITY AS tables (name, number)) \
            SELECT referring.at, referenced.at, format('EXISTS (SELECT FROM %s AS referring WHERE %s)', conrelid::regclass, \
                (SELECT string_agg(format('referring.%I OPERATOR(pg_catalog.=) stored.%I', here.attname, there.attname), ' AND ') \
                    FROM unnest(conkey, confkey) AS pairs (ours, theirs) \
                    JOIN pg_attribute AS here ON (here.attrelid, here.attnum) = (conrelid, ours) \
                    JOIN pg_attribute AS there ON (there.attrelid, there.attnum) = (confrelid, theirs))) \
            FROM pg_constraint JOIN own AS referring ON referring.oid IN (conrelid, pg_partition_root(conrelid)) \
                JOIN own AS referenced ON referenced.oid IN (confrelid, pg_partition_root(confrelid)) \
            WHERE contype = 'f' AND conparentid = 0 AND NOT (condeferred AND confdeltype = 'a')";
        let mut references = Vec::new();
        for row in client.query(KEYS, &[&tables]).await? {
            let (from, to) = (row.try_get::<_, i32>(0)? as usize, row.try_get::<_, i32>(1)? as usize);
            references.push(Reference { from, to, is_used: row.try_get(2)? });
        }
        Ok(References(references))
    }

    /// Each of so many tables comes after those that it refers to, unless they refer to it as well.
    pub fn order(&self, tables: usize) -> Vec<usize> {
        let mut order = Vec::from_iter(0..tables);
        order.sort_by_cached_key(|table| {
            let (mut reached, mut unvisited) = (BTreeSet::from([*table]), vec![*table]);
            while let Some(from) = unvisited.pop() {
                unvisited.extend(self.0.iter().filter(|it| it.from == from && reached.insert(it.to)).map(|it| it.to));
            }
            reached.len()
        });
        order
    }

    /// The deletions from one table that come before all new rows, and those that come after them.
    pub fn deletions(&self, table: usize, staged: &Staged) -> [String; 2] {
        let delete = |condition: &str| {
            let statement = |rest| format!("DELETE FROM {} AS stored USING {rest} AND {condition};", staged.table);
            String::from_iter(staged.deletions().iter().map(statement))
        };
        let uses = Vec::from_iter(self.0.iter().filter(|it| it.to == table).map(|it| &*it.is_used));
        if uses.is_empty() || staged.key.is_empty() {
            return [delete("true"), String::new()];
        }
        // Afterwards, a row without an indexed key could not be told from a new one.
        let is_indexed = staged.key.iter().map(|at| format!("stored.{} IS NOT NULL", staged.columns[*at]));
        let is_indexed = Vec::from_iter(is_indexed).join(" AND ");
        [delete(&format!("NOT ({is_indexed} AND ({}))", uses.join(" OR "))), delete(&is_indexed)]
    }
}
