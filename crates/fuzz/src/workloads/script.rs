//! The language of `workloads/*.sql`: SQL, with a few words for making up data.
//!
//! - `name: query` is a materialized view, and `name_{n}: query` a family with a member for each `{n}`.
//! - An `INSERT` reads `once(rows)` before the first round, or `events(share)` in each. Both count up in a column `i`.
//! - `uniform(n)` and `skewed(n)` are integers below `n`, and `recently()` is a time within the round.
//! - `REMOVE FROM table (key) SELECT ..` deletes those keys.

use std::time::Duration;

use anyhow::{Context, bail};
use freshet_dataflow::OneShot;
use freshet_plan::Catalog;
use freshet_protocol::work::Operation;
use freshet_protocol::{TableId, Timestamp};
use freshet_rows::Batch;
use freshet_sql::{Command, bind, define, parse};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PRIME: u64 = (1 << 31) - 1;

pub struct Workload {
    pub tables: Vec<String>,
    pub queries: Vec<Query>,
    pub catalog: Catalog,
    writes: Vec<String>,
}

pub struct Query {
    pub name: String,
    sql: String,
}

/// A share of the input. Round 0 has what is written only once.
#[derive(Clone, Copy)]
pub struct Round {
    pub number: u64,
    pub events: u64,
    pub end: Timestamp,
    pub length: Duration,
}

pub struct Write {
    pub table: TableId,
    pub operation: Operation,
    pub rows: Batch,
}

impl Query {
    /// The names and queries of its views.
    pub fn members(&self, family: usize) -> Vec<(String, String)> {
        let member = |n: usize| [&self.name, &self.sql].map(|text| text.replace("{n}", &n.to_string())).into();
        (1..=if self.name.contains("{n}") { family } else { 1 }).map(member).collect()
    }
}

impl Workload {
    pub fn parse(script: &str) -> anyhow::Result<Self> {
        let script = script.lines().filter(|line| !line.starts_with("--")).collect::<Vec<_>>().join("\n");
        let (mut tables, mut writes, mut queries) = (Vec::new(), Vec::new(), Vec::new());
        for statement in script.split_terminator(';').map(str::trim) {
            match statement.split_once(' ') {
                Some(("CREATE", _)) => tables.push(statement.to_owned()),
                Some(("INSERT" | "REMOVE", _)) => writes.push(statement.to_owned()),
                Some((name, sql)) if name.ends_with(':') => {
                    queries.push(Query { name: name.trim_end_matches(':').to_owned(), sql: sql.to_owned() });
                }
                _ => bail!("neither a table, a write nor a named query: {statement}"),
            }
        }
        let mut catalog = Catalog::default();
        define(&mut catalog, &parse(&tables.join(";"))?)?;
        Ok(Self { tables, queries, catalog, writes })
    }

    pub fn writes(&self, round: Round, seed: u64) -> anyhow::Result<Vec<Write>> {
        let mut writes = Vec::new();
        for written in self.writes.iter().filter(|sql| sql.contains(" once(") == (round.number == 0)) {
            let operation = if written.starts_with("REMOVE") { Operation::Delete } else { Operation::Insert };
            let sql = expand(&written.replace("REMOVE FROM", "INSERT INTO"), round, seed);
            let command = bind(&self.catalog, &parse(&sql)?[0], &[]).with_context(|| written.clone())?;
            let Command::Write(write) = command else { unreachable!("it is an INSERT") };
            let batches = OneShot::new(&write.plan, round.end).finish()?;
            writes.extend(batches.into_iter().map(|rows| Write { table: write.table, operation, rows }));
        }
        Ok(writes)
    }
}

fn expand(sql: &str, round: Round, seed: u64) -> String {
    let mut salt = xxh3_64_with_seed(sql.as_bytes(), seed);
    let mut fraction = || {
        salt = xxh3_64_with_seed(&[], salt);
        let linear = format!("((i * {} + {}) % {PRIME})", salt % PRIME, (salt >> 32) % PRIME);
        format!("(({linear} * {linear} % {PRIME})::float8 / {PRIME})")
    };
    let series = |first: u64, last: u64| format!("generate_series({first}::bigint, {last}) AS numbers (i)");
    let sql = replace_calls(sql, "once", |rows| series(1, rows.parse().unwrap_or(0)));
    let sql = replace_calls(&sql, "events", |share| {
        let upto = |number: u64| (share.parse().unwrap_or(0.0) * (number * round.events) as f64) as u64;
        series(upto(round.number - 1) + 1, upto(round.number))
    });
    let sql = replace_calls(&sql, "uniform", |n| format!("floor({} * ({n}))::int", fraction()));
    let sql = replace_calls(&sql, "skewed", |n| format!("floor({} ^ 2 * ({n}))::int", fraction()));
    let seconds = round.length.as_secs();
    replace_calls(&sql, "recently", |_| format!("(now() - {} ^ 3 * INTERVAL '{seconds} seconds')", fraction()))
}

/// Arguments have no parentheses of their own.
fn replace_calls(sql: &str, function: &str, mut replacement: impl FnMut(&str) -> String) -> String {
    let opening = format!("{function}(");
    let mut parts = sql.split(&opening);
    let start = parts.next().unwrap_or_default().to_owned();
    parts.filter_map(|part| part.split_once(')')).fold(start, |sql, (arg, rest)| sql + &replacement(arg) + rest)
}
