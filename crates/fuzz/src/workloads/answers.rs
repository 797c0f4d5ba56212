//! Runs all of a workload's views at once on a running cluster, and compares them with PostgreSQL.
//!
//! Half of the views stand from the start, and the others are built halfway. The rounds are in the past and the last
//! one ends now, since a cluster's clock can't be set.

use std::time::{Duration, SystemTime};

use freshet_plan::{Relation, Table, Type};
use freshet_protocol::Timestamp;
use freshet_protocol::work::Operation;
use freshet_sql::{define, parse};

use super::Scale;
use super::script::{Round, Workload, Write};
use crate::campaign::Report;
use crate::cells::{Row, difference, printed, show};
use crate::postgres::{Server, Session};
use crate::queries::literals;

const ROUND: Duration = Duration::from_secs(4 * 3600);

/// `cluster` is a gateway's connection string. The cluster must not have the workload's tables yet.
pub fn compare(workload: &Workload, scale: Scale, cluster: &str, server: &Server) -> anyhow::Result<Report> {
    let (mut ours, mut theirs, mut report) = (Session::open(cluster)?, server.connect()?, Report::default());
    theirs.query("SET statement_timeout = '20s'")?;
    for table in &workload.tables {
        ours.query(table)?;
        let plain = table.split_once("WATERMARK").map(|(columns, _)| columns.trim_end().trim_end_matches(','));
        theirs.query(&plain.map_or(table.clone(), |columns| format!("{columns})")))?;
    }

    let (mut catalog, mut views) = (workload.catalog.clone(), Vec::new());
    for (name, sql) in workload.queries.iter().flat_map(|query| query.members(scale.family)) {
        let create = format!("CREATE MATERIALIZED VIEW {name} AS {sql};");
        match parse(&create).and_then(|create| define(&mut catalog, &create)) {
            Ok(_) => views.push((name, sql, create)),
            Err(error) => report.tally.add(format!("refused: {error}"), 1),
        }
    }

    let now = Timestamp(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64);
    for number in 0..=scale.rounds {
        if let Some(half) = [0, scale.rounds / 2].iter().position(|at| *at == number) {
            ours.query(&views.iter().skip(half).step_by(2).map(|(.., create)| create.as_str()).collect::<String>())?;
        }
        let end = now - ROUND * (scale.rounds - number) as u32;
        let writes = workload.writes(Round { number, events: scale.events, end, length: ROUND }, scale.seed)?;
        // A round's rows are not in the order of their times, so those of a second statement would be late.
        for writes in writes.chunk_by(|a, b| a.table == b.table && catalog.tables[&a.table].watermark.is_some()) {
            let sql = statements(&catalog.tables[&writes[0].table], writes);
            [&mut ours, &mut theirs].into_iter().try_for_each(|session| session.query(&sql).map(drop))?;
        }
    }

    theirs.query("ANALYZE")?;
    for (name, sql, _) in &views {
        let Some(Relation::View(view)) = catalog.find(name) else { unreachable!("it was defined") };
        let types: Vec<Type> = catalog.views[&view].columns.iter().map(|column| column.ty).collect();
        match check(&mut ours, &mut theirs, name, sql, &types) {
            Ok(0) => report.tally.add("views compared: empty", 1),
            Ok(_) => report.tally.add("views compared: with rows", 1),
            Err(error) => report.findings.push((scale.seed, format!("{name}: {error}"))),
        }
    }
    Ok(report)
}

/// How many rows both have.
fn check(ours: &mut Session, theirs: &mut Session, name: &str, sql: &str, types: &[Type]) -> anyhow::Result<usize> {
    let rows =
        ours.query(&format!("SELECT now(), v.* FROM (SELECT 1) one LEFT JOIN (SELECT 1, * FROM {name}) v ON true"))?;
    let now = format!("'{}'::timestamptz", rows[0][0].as_deref().unwrap_or_default());
    let rows: Vec<Row> = rows.into_iter().filter(|row| row[1].is_some()).map(|row| row[2..].to_vec()).collect();
    let expected = theirs.query(&sql.replace("now()", &now).replace("current_date", &format!("{now}::date")))?;
    let [extra, missing] =
        difference([&rows, &expected], types).map(|rows| rows.iter().take(5).map(show).collect::<Vec<_>>());
    anyhow::ensure!(extra.is_empty() && missing.is_empty(), "only we have {extra:?}, and only PostgreSQL {missing:?}");
    Ok(rows.len())
}

/// SQL that means the same to both.
fn statements(table: &Table, writes: &[Write]) -> String {
    let types: Vec<Type> = table.columns.iter().map(|column| column.ty).collect();
    let mut rows: Vec<Row> =
        writes.iter().flat_map(|write| write.rows.to_values()).map(|(row, _)| printed(&row, &types)).collect();
    let mut sql = String::new();
    if let Some(key) = &table.key {
        let key_of = |row: &Row| literals(&key.iter().map(|at| row[*at].clone()).collect::<Row>());
        rows.sort_by_cached_key(key_of);
        rows.dedup_by_key(|row| key_of(row));
        let columns: Vec<&str> = key.iter().map(|at| table.columns[*at].name.as_str()).collect();
        let casts = key.iter().zip(1..).map(|(at, n)| format!("column{n}::{}", crate::cells::short_name(types[*at])));
        let keys: Vec<String> = rows.iter().map(key_of).collect();
        sql += &format!(
            "DELETE FROM {} WHERE ({}) IN (SELECT {} FROM (VALUES {}) keys);",
            table.name,
            columns.join(", "),
            casts.collect::<Vec<_>>().join(", "),
            keys.join(", ")
        );
    }
    if writes[0].operation == Operation::Insert {
        let rows: Vec<String> = rows.iter().map(|row| literals(row)).collect();
        sql += &format!("INSERT INTO {} VALUES {}", table.name, rows.join(", "));
    }
    sql
}
