//! A scenario's tables and views in PostgreSQL, which recomputes a view whenever it is asked.

use std::collections::BTreeMap;
use std::fmt::Write;

use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
use freshet_scalar::calendar::{MINUTE, is_infinite};
use freshet_scalar::text;

use super::scenario::{EVENT_TIME, Kind, Table, View, literals};
use super::{lifetimes, marks};
use crate::cells::Row;
use crate::postgres::{Refusal, Session};

pub(super) struct Oracle<'a> {
    session: &'a mut Session,
    tables: &'a [Table],
    /// Each table's greatest event time: in the epochs before this one, and so far.
    newest_sealed: Vec<Option<i64>>,
    newest: Vec<Option<i64>>,
    /// Each view's time zone.
    zones: BTreeMap<String, &'static str>,
    /// How often [`Oracle::expire`] has been called.
    expiries: u32,
}

/// What a view must show at an epoch.
#[derive(Clone)]
pub(super) enum Expected {
    Rows(Vec<Row>),
    Failure(Refusal),
}

impl<'a> Oracle<'a> {
    pub fn new(session: &'a mut Session, tables: &'a [Table]) -> Result<Self, Refusal> {
        session.query("DISCARD ALL")?;
        // A view's plan is kept from when its tables were small.
        session.query("SET enable_nestloop = off")?;
        for table in tables {
            session.query(&format!(
                "CREATE TEMP TABLE {} ({}); {}",
                table.name,
                table.columns(),
                lifetimes::create(table)
            ))?;
            if let Kind::Watermarked(_) = table.kind {
                session.query(&format!("CREATE TEMP TABLE {0}_late (LIKE {0})", table.name))?;
            } else if expiry_minutes(table).is_some() {
                let (name, stored) = (&table.name, stored_name(table));
                session
                    .query(&format!("ALTER TABLE {name} ADD sealed bigint; ALTER TABLE {name} RENAME TO {stored}"))?;
            }
        }
        let newest = vec![None; tables.len()];
        Ok(Self { session, tables, newest_sealed: newest.clone(), newest, zones: BTreeMap::new(), expiries: 0 })
    }

    pub fn write(&mut self, position: usize, operation: Operation, rows: &[Row]) -> Result<(), Refusal> {
        let (table, mut sql) = (&self.tables[position], "SET timezone = 'UTC';".to_owned());
        for row in rows {
            let mut name = stored_name(table);
            if let (Kind::Keyed(columns), Some(key)) = (table.kind, table.key()) {
                let _ = write!(sql, "DELETE FROM {name} WHERE ({key}) = {};", literals(&row[..columns]));
            } else if let Kind::Watermarked(delay) = table.kind
                && let Some(Ok(time)) = row[EVENT_TIME].as_deref().map(text::timestamp)
            {
                if self.newest_sealed[position].is_some_and(|newest| time < newest - delay * MINUTE) {
                    name += "_late";
                }
                self.newest[position] = self.newest[position].max(Some(time).filter(|time| !is_infinite(*time)));
            }
            if operation == Operation::Insert {
                let _ = write!(sql, "INSERT INTO {name} VALUES {};", literals(row));
            }
        }
        self.session.query(&sql).map(drop)
    }

    pub fn truncate(&mut self, position: usize) -> Result<(), Refusal> {
        let (name, kind) = (stored_name(&self.tables[position]), self.tables[position].kind);
        let late = if let Kind::Watermarked(_) = kind { format!(", {name}_late") } else { String::new() };
        (self.newest_sealed[position], self.newest[position]) = (None, None);
        self.session.query(&format!("TRUNCATE {name}{late}")).map(drop)
    }

    pub fn seal(&mut self, now: Timestamp) -> Result<(), Refusal> {
        let ends =
            self.tables.iter().zip(&self.newest_sealed).map(|(table, newest)| lifetimes::seal(table, *newest, now.0));
        self.session.query(&format!("SET timezone = 'UTC'; {}", ends.collect::<String>()))?;
        self.newest_sealed.clone_from(&self.newest);
        for table in self.tables.iter().filter(|table| expiry_minutes(table).is_some()) {
            self.session.query(&format!(
                "UPDATE {} SET sealed = {} WHERE sealed IS NULL",
                stored_name(table),
                now.0
            ))?;
        }
        let now = freshet_scalar::print(&freshet_plan::Value::Int(now.0), freshet_plan::Type::TimestampTz);
        self.session.query(&format!("SET fuzz.now = '{now}'")).map(drop)
    }

    /// Has the views that are created from here on cover what is retained `now`. Returns whether any row is not.
    ///
    /// A table's name is given to a view of those rows. Older views go on reading the one that had the name in their time.
    pub fn expire(&mut self, now: Timestamp) -> Result<bool, Refusal> {
        let mut has_expired = false;
        self.expiries += 1;
        for table in self.tables {
            let Some(minutes) = expiry_minutes(table) else { continue };
            let (name, stored, expired) = (&table.name, stored_name(table), now.0 - minutes as i64 * MINUTE);
            let columns = Vec::from_iter((0..table.types.len()).map(|column| format!("c{column}"))).join(", ");
            self.session.query(&format!(
                "ALTER VIEW IF EXISTS {name} RENAME TO {name}_{}; \
                 CREATE TEMP VIEW {name} AS SELECT {columns} FROM {stored} WHERE (sealed <= {expired}) IS NOT TRUE",
                self.expiries
            ))?;
            has_expired |=
                !self.session.query(&format!("SELECT 1 FROM {stored} WHERE sealed <= {expired} LIMIT 1"))?.is_empty();
        }
        Ok(has_expired)
    }

    /// Returns the short names of its types.
    pub fn create(&mut self, View { name, query, is_materialized, zone }: &View) -> Result<Vec<String>, Refusal> {
        self.zones.insert(name.clone(), zone);
        self.session.query(&format!("SET timezone = '{zone}'"))?;
        let query = marks::for_postgres(query).replace("now()", "current_setting('fuzz.now')::timestamptz");
        // The offset keeps a reader's conditions and expressions out, as materializing does.
        let fence = if *is_materialized { "OFFSET 0" } else { "" };
        self.session.query(&format!("CREATE TEMP VIEW {name} AS SELECT * FROM ({query}) AS body {fence}"))?;
        self.session.query(&format!("PREPARE read_{name} AS SELECT * FROM {name}"))?;
        self.session.types(&format!("SELECT * FROM {name}"))
    }

    pub fn drop(&mut self, view: &str) -> Result<(), Refusal> {
        self.session.query(&format!("DROP VIEW IF EXISTS {view} CASCADE")).map(drop)
    }

    fn calls_age(&mut self, view: &str) -> Result<bool, Refusal> {
        Ok(!self.session.query(&format!(r"SELECT 1 WHERE pg_get_viewdef('{view}') ~ '\mage\('"))?.is_empty())
    }

    /// Fails if PostgreSQL has no opinion: it can't plan the query, takes too long, or fails on constants that no
    /// row may ever have reached.
    pub fn read(&mut self, view: &str) -> Result<Expected, Refusal> {
        self.session.query(&format!("SET timezone = '{}'", self.zones[view]))?;
        match self.session.query(&format!("EXECUTE read_{view}")) {
            Ok(rows) => Ok(Expected::Rows(rows)),
            // Times are also subtracted where SQL does not say on which rows that is done.
            Err(refusal) if refusal.message.contains("infinite") => Err(refusal),
            // PostgreSQL 15's `age` computes with the integer that stands for an infinity. Later versions know better.
            Err(refusal) if refusal.message == "timestamp out of range" && self.calls_age(view)? => Err(refusal),
            Err(refusal) if refusal.sqlstate.starts_with('2') => {
                self.session.query(&format!("EXPLAIN SELECT * FROM {view}"))?;
                Ok(Expected::Failure(refusal))
            }
            Err(refusal) => Err(refusal),
        }
    }
}

fn expiry_minutes(table: &Table) -> Option<u64> {
    table.retention_minutes.filter(|_| table.kind == Kind::AppendOnly)
}

/// The name of the table that has all rows.
fn stored_name(table: &Table) -> String {
    if expiry_minutes(table).is_some() { format!("{}_all", table.name) } else { table.name.clone() }
}
