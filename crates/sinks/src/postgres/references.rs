//! The foreign keys through which deleting a row of a sink's table would reach other rows.

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use super::contents::TREE;

/// One foreign key, or a chain of them that cascades through the sink's own tables.
pub struct Reference {
    /// The table at its end.
    table: String,
    /// In SQL: a row of that table refers to the row `stored`.
    pub condition: String,
    /// Whether that row would be deleted too, and is not in one of the sink's tables.
    deletes_others_rows: bool,
}

impl Reference {
    /// `rows` is a query for the rows `stored` of the table `from`, and ends in its `WHERE`.
    pub async fn check_may_delete(&self, client: &Client, from: &str, rows: &str) -> Result<()> {
        // As one more join, it might be planned with a scan of the staged rows for each row that refers.
        let referred = format!("SELECT FROM ({rows}) AS stored HAVING bool_or({})", self.condition);
        ensure!(
            !self.deletes_others_rows || client.query(&referred, &[]).await?.is_empty(),
            "a row must go from {from}, and ON DELETE CASCADE would delete rows of {} with it. \
             Delete those yourself, or change the foreign key",
            self.table
        );
        Ok(())
    }
}

/// All that lead to `table`. The names are qualified and quoted.
pub async fn references(client: &Client, table: &str, own_tables: &[String]) -> Result<Vec<Reference>> {
    const CHAINS: &str = "chain (oid, keys, alias, condition, cascades, is_own) AS ( \
            SELECT oid, '{}'::oid[], 'stored', '' COLLATE \"C\", true, true FROM tree \
            UNION ALL SELECT conrelid, keys || link.oid, alias || '_', \
                condition || format('EXISTS (SELECT FROM %s AS %s_ WHERE ', conrelid::regclass, alias) || \
                    (SELECT string_agg(format('%1$s_.%2$I = %1$s.%3$I AND ', alias, theirs.attname, ours.attname), '') \
                        FROM unnest(conkey, confkey) AS pair (their_number, our_number) \
                        JOIN pg_attribute AS theirs ON (theirs.attrelid, theirs.attnum) = (conrelid, their_number) \
                        JOIN pg_attribute AS ours ON (ours.attrelid, ours.attnum) = (confrelid, our_number)), \
                confdeltype = 'c', conrelid IN (SELECT to_regclass(own) FROM unnest($2::text[]) AS own) \
            FROM chain JOIN pg_constraint AS link ON confrelid = chain.oid \
            WHERE cascades AND is_own AND link.oid <> ALL(keys) AND NOT EXISTS \
                (SELECT FROM pg_constraint AS whole WHERE whole.oid = link.conparentid AND whole.conrelid <> link.conrelid)) \
        SELECT DISTINCT oid::regclass::text, condition || 'true' || repeat(')', cardinality(keys)), cascades AND NOT is_own \
        FROM chain WHERE keys <> '{}'";
    let rows = client.query(&format!("{TREE}, {CHAINS}"), &[&table, &own_tables]).await?;
    rows.iter()
        .map(|row| {
            Ok(Reference { table: row.try_get(0)?, condition: row.try_get(1)?, deletes_others_rows: row.try_get(2)? })
        })
        .collect()
}
