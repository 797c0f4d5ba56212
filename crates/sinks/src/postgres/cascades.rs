//! Keeps foreign keys from deleting or changing rows on a sink's behalf.
//!
//! Nothing is predicted. PostgreSQL counts the rows that the open transaction has deleted and updated in each table, whoever
//! may read them. A commit compares those counts before and after its statements, and is rolled back unless:
//!
//! - no table of the user's that a cascade can reach has lost a row, and
//! - the sink's own tables have had no more rows deleted or updated than the sink has asked for. A trigger may
//!   update more, or spare some. Then the tables are read whole, and must have changed only as asked in the views' columns.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tokio_postgres::Client;

use super::contents::TREE;

/// The rows that a commit's own statements have touched, in all of the sink's tables.
#[derive(Default)]
pub struct Asked {
    pub deleted: i64,
    /// At most so many of those are still there, since a trigger has spared them.
    pub spared: i64,
    pub updated: i64,
}

/// The counts of the sink's tables, and of those that a foreign key's action can reach from there.
pub struct Counts {
    by_table: BTreeMap<String, Count>,
    are_kept: bool,
}

/// A number is `None` if no foreign key can add to it.
struct Count {
    is_own: bool,
    deleted: Option<i64>,
    updated: Option<i64>,
}

/// Why rows are deleted.
#[derive(Clone, Copy, PartialEq)]
pub enum Deleting {
    /// They have left their views, so a trigger or `SET NULL` may do what the user has made it for.
    GoneRows,
    /// Some are put back at once. Then no table at all may lose a row or have one changed.
    MovedRows,
}

impl Counts {
    /// The names are qualified and quoted.
    pub async fn read(client: &Client, own_tables: &[String], deleting: Deleting) -> Result<Counts> {
        const COUNTS: &str = "reached (oid, deletes, updates) AS ( \
                SELECT oid, false, false FROM tree \
                UNION SELECT next.* FROM reached, LATERAL ( \
                    SELECT conrelid, confdeltype = 'c', confdeltype IN ('n', 'd') OR confupdtype IN ('c', 'n', 'd') \
                        FROM pg_constraint WHERE confrelid = reached.oid \
                    UNION ALL SELECT inhrelid, deletes, updates FROM pg_inherits WHERE inhparent = reached.oid \
                ) AS next (oid, deletes, updates) WHERE next.deletes OR next.updates), \
            watched AS (SELECT *, oid IN (TABLE tree) AS is_own FROM (TABLE reached UNION \
                SELECT relid, true, true FROM pg_stat_xact_user_tables WHERE $2 AND relid NOT IN (TABLE tree)) AS tables), \
            own AS (SELECT bool_or(deletes) AS deletes, bool_or(updates) AS updates FROM watched WHERE is_own) \
            SELECT oid::regclass::text, is_own, \
                CASE WHEN bool_or(watched.deletes OR is_own AND own.deletes) THEN pg_stat_get_xact_tuples_deleted(oid) END, \
                CASE WHEN bool_or(watched.updates OR is_own AND own.updates) THEN pg_stat_get_xact_tuples_updated(oid) END, \
                current_setting('track_counts')::bool \
            FROM watched, own GROUP BY oid, is_own";
        let mut counts = Counts { by_table: BTreeMap::new(), are_kept: false };
        let watches_all = deleting == Deleting::MovedRows;
        for row in client.query(&format!("{TREE}, {COUNTS}"), &[&own_tables, &watches_all]).await? {
            let count = Count { is_own: row.try_get(1)?, deleted: row.try_get(2)?, updated: row.try_get(3)? };
            counts.by_table.insert(row.try_get(0)?, count);
            counts.are_kept = row.try_get(4)?;
        }
        Ok(counts)
    }

    /// Fails if the statements since the earlier counts have harmed the user's tables. Tells whether they have touched more
    /// rows of the sink's own than they were asked to.
    pub fn check(&self, earlier: &Counts, asked: &Asked, deleting: Deleting) -> Result<bool> {
        let grown = |is_own: bool, number: fn(&Count) -> Option<i64>| {
            let (mut names, mut rows) = (Vec::new(), 0);
            for (name, count) in self.by_table.iter().filter(|(_, count)| count.is_own == is_own) {
                let Some(now) = number(count) else { continue };
                ensure!(self.are_kept, "it can't tell what a foreign key does to {name}. Turn track_counts on there");
                let more = now - earlier.by_table.get(name).and_then(number).unwrap_or_default();
                names.extend((more > 0).then_some(&**name));
                rows += more;
            }
            Ok((names.join(" or "), rows))
        };
        if deleting == Deleting::MovedRows {
            for (tables, rows) in [grown(false, |it| it.deleted)?, grown(false, |it| it.updated)?] {
                ensure!(
                    rows == 0,
                    "rows that take each other's unique values must be deleted and put back, which would delete or \
                     change rows of {tables}. Make that unique constraint DEFERRABLE, or drop it"
                );
            }
        } else if asked.deleted > 0 {
            let (tables, rows) = grown(false, |it| it.deleted)?;
            ensure!(
                rows == 0,
                "a row has left its view, and ON DELETE CASCADE would delete rows of {tables} with it. \
                 Delete those yourself, or change the foreign key"
            );
        }
        // A row that is deleted and put back would pass for unchanged, although it has lost the values of the user's columns.
        let (tables, deleted) = grown(true, |it| it.deleted)?;
        ensure!(
            deleted <= asked.deleted,
            "a foreign key or a trigger would delete or change a row of {tables} that its view still has. \
             Mend the row that refers to a missing one, or drop the key's action"
        );
        Ok(deleted > (asked.deleted - asked.spared).max(0) || grown(true, |it| it.updated)?.1 > asked.updated)
    }
}
