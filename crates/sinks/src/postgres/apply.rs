//! Applies the staged rows of all of a sink's tables.
//!
//! One statement does all of it. Foreign keys act at its end, so they see only the state that the views had together, in
//! whatever order the tables and their rows refer to each other. [`super::cascades`] then checks what they have done.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::cascades::{Asked, Counts, Deleting};
use super::checksum::{Checksum, Hasher, read_sums};
use super::contents::{Description, TREE};

/// The staged rows of one table, among which no key comes twice. All names are quoted.
pub struct Staged<'a> {
    pub table: &'a str,
    /// Its columns are `c0`, `c1` and so on, and then `is_deleted`.
    pub staging: &'a str,
    pub columns: Vec<String>,
    pub key: &'a [usize],
    /// For the rows that need a `DELETE`: which of the key's columns are NULL. No unique index matches a NULL, so a row with
    /// one is deleted even if it is only replaced. `None` for a snapshot, which deletes every row that it lacks.
    pub deletions: Option<BTreeSet<Vec<bool>>>,
    /// Those that only an earlier sink has written. They get their defaults back.
    pub lost_columns: Vec<String>,
    pub description: &'a Description,
    pub hasher: Hasher,
}

/// One table's part of the statement.
struct Part<'a> {
    staged: Staged<'a>,
    /// Of the rows that are to go, and of those that are to get other values.
    deleted: Checksum,
    updated: Checksum,
    /// A unique index is checked row by row, so it may refuse an update for the sake of a row that is updated later.
    /// These are the columns of the indexes that have. A row that changes in one is *moved*: deleted, and put back.
    colliding: BTreeSet<usize>,
}

#[derive(Default)]
struct Statement {
    /// PostgreSQL allows no table with rules within `WITH`, so its statements come first, by themselves.
    alone: String,
    steps: Vec<String>,
    sums: Vec<String>,
}

/// Gives the change to each table's checksum. `own_tables` are all of the sink's.
pub async fn apply(client: &Client, own_tables: &[String], tables: Vec<Staged<'_>>) -> Result<Vec<Checksum>> {
    let mut parts = Vec::new();
    for staged in tables {
        parts.push(Part::new(client, staged).await?);
    }
    client.batch_execute("SAVEPOINT staged").await?;
    loop {
        let error = match attempt(client, own_tables, &parts).await {
            Ok(changes) => return Ok(changes),
            Err(error) => error,
        };
        let Some(index) = violated_index(&error) else { return Err(error) };
        client.batch_execute("ROLLBACK TO staged").await?;
        let mut moves_more = false;
        for part in &mut parts {
            moves_more |= part.note_collision(client, &index).await?;
        }
        if !moves_more {
            return Err(error);
        }
    }
}

async fn attempt(client: &Client, own_tables: &[String], parts: &[Part<'_>]) -> Result<Vec<Checksum>> {
    let deleting = match parts.iter().all(|part| part.colliding.is_empty()) {
        true => Deleting::GoneRows,
        false => Deleting::MovedRows,
    };
    let mut statement = Statement::default();
    parts.iter().for_each(|part| part.add_to(&mut statement));
    let before = Counts::read(client, own_tables, deleting).await?;
    let mut sums = read_sums(client, &statement.text()).await?.into_iter();
    let (mut changes, mut asked) = (Vec::new(), Asked::default());
    for Part { staged, deleted, updated, colliding } in parts {
        let mut next = || anyhow::Ok(staged.hasher.checksum_of(sums.next().context("a table has no result")?));
        let moved = if colliding.is_empty() { Checksum::default() } else { next()? };
        let mut change = next()?;
        for (rows, sign) in [(&moved, 1), (deleted, -1), (updated, -1)] {
            change.add(rows, sign);
        }
        asked.deleted += deleted.rows + moved.rows;
        asked.updated += updated.rows - moved.rows;
        changes.push(change);
    }
    Counts::read(client, own_tables, deleting).await?.check(&before, &asked, deleting)?;
    Ok(changes)
}

/// Qualified and quoted.
fn violated_index(error: &anyhow::Error) -> Option<String> {
    let error = error.downcast_ref::<tokio_postgres::Error>()?.as_db_error()?;
    let name = [error.schema()?, error.constraint()?].map(escape_identifier).join(".");
    [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION].contains(error.code()).then_some(name)
}

pub fn list<T>(items: impl IntoIterator<Item = T>, text: impl Fn(T) -> String) -> String {
    Vec::from_iter(items.into_iter().map(text)).join(", ")
}

impl Statement {
    /// Gives the step's name.
    fn step(&mut self, text: String) -> String {
        let name = format!("step{}", self.steps.len());
        self.steps.push(format!("{name} AS ({text})"));
        name
    }

    fn text(&self) -> String {
        format!("{} WITH {} SELECT {}", self.alone, self.steps.join(", "), self.sums.join(", "))
    }
}

/// A condition that holds once a step has ended. Steps have no order otherwise.
fn has_ended(step: &str) -> String {
    format!(" AND (SELECT count(*) FROM {step}) >= 0")
}

impl Staged<'_> {
    fn same_key(&self, nulls: &[bool]) -> String {
        String::from_iter(self.key.iter().zip(nulls).map(|(at, is_null)| match is_null {
            true => format!(" AND stored.{} IS NULL AND staged.c{at} IS NULL", self.columns[*at]),
            false => format!(" AND stored.{} = staged.c{at}", self.columns[*at]),
        }))
    }

    /// Whether the row `staged` gives the row `stored` other values.
    fn updates(&self) -> String {
        format!("{} AND NOT staged.is_deleted{}", !self.key.is_empty(), self.same_key(&vec![false; self.key.len()]))
    }

    /// What follows `USING` in each `DELETE` from the table `stored`.
    fn deletions(&self) -> Vec<String> {
        let staging = self.staging;
        let of = |nulls: &Vec<bool>| {
            let rows = if self.key.is_empty() || nulls.contains(&true) { "true" } else { "staged.is_deleted" };
            format!("{staging} AS staged WHERE {rows}{}", self.same_key(nulls))
        };
        let is_staged = format!("EXISTS (SELECT FROM {staging} AS staged WHERE {})", self.updates());
        match &self.deletions {
            Some(deletions) => deletions.iter().map(of).collect(),
            None => vec![format!("(SELECT) AS once WHERE NOT {is_staged}")],
        }
    }
}

impl<'a> Part<'a> {
    async fn new(client: &Client, staged: Staged<'a>) -> Result<Self> {
        let (Staged { table, staging, hasher, .. }, mut deleted) = (&staged, Checksum::default());
        let rows = |rest: String| format!("SELECT stored.* FROM {table} AS stored, {rest}");
        for rest in staged.deletions() {
            // Were one of them to go meanwhile, a row that a cascade deletes could pass for it.
            deleted.add(&hasher.checksum(client, &rows(rest + " FOR UPDATE OF stored")).await?, 1);
        }
        let updated = hasher.checksum(client, &rows(format!("{staging} AS staged WHERE {}", staged.updates()))).await?;
        Ok(Part { staged, deleted, updated, colliding: BTreeSet::new() })
    }

    /// Tells whether the index is this table's, and has it move more rows.
    async fn note_collision(&mut self, client: &Client, index: &str) -> Result<bool> {
        const COLUMNS: &str = "SELECT attname::text FROM pg_index CROSS JOIN unnest(indkey) AS number \
            LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number) AND indpred IS NULL \
            WHERE indexrelid = to_regclass($2) AND indrelid IN (TABLE tree)";
        let (Staged { table, columns, description, .. }, before) = (&self.staged, self.colliding.len());
        if description.has_rules {
            return Ok(false);
        }
        for row in client.query(&format!("{TREE} {COLUMNS}"), &[&vec![table], &index]).await? {
            let name = row.try_get::<_, Option<&str>>(0)?.map(escape_identifier);
            // An expression or a generated column may depend on any.
            let at = columns.iter().position(|column| Some(column) == name.as_ref());
            self.colliding.extend(at.map_or(0..columns.len(), |at| at..at + 1));
        }
        Ok(self.colliding.len() > before)
    }

    /// Adds the sums of the moved rows, if any may be, and then those of the other new rows.
    fn add_to(&self, statement: &mut Statement) {
        let Staged { table, staging, columns, key, lost_columns, description, hasher, .. } = &self.staged;
        let (names, values) = (columns.join(", "), list(0..columns.len(), |at| format!("staged.c{at}")));
        let mut conditions = String::new();
        for rest in self.staged.deletions() {
            let delete = format!("DELETE FROM {table} AS stored USING {rest}");
            match description.has_rules {
                true => statement.alone += &format!("{delete};"),
                false => conditions += &has_ended(&statement.step(format!("{delete} RETURNING 1"))),
            }
        }
        if !self.colliding.is_empty() {
            let old = list(&self.colliding, |at| format!("stored.{}", columns[*at]));
            let new = list(&self.colliding, |at| format!("staged.c{at}"));
            let moves = format!("{} AND ROW({old})::text <> ROW({new})::text", self.staged.updates());
            let others = description.writable_columns.iter().map(|name| escape_identifier(name));
            let others = Vec::from_iter(others.filter(|name| !columns.contains(name) && !lost_columns.contains(name)));
            let [others, kept] =
                ["", "stored."].map(|of| String::from_iter(others.iter().map(|it| format!(", {of}{it}"))));
            let gone = statement.step(format!(
                "DELETE FROM {table} AS stored USING {staging} AS staged WHERE {moves} RETURNING {values}{kept}"
            ));
            conditions += &has_ended(&gone);
            let back = statement.step(format!(
                "INSERT INTO {table} ({names}{others}) OVERRIDING SYSTEM VALUE \
                 SELECT * FROM {gone} WHERE true{conditions} RETURNING *"
            ));
            statement.sums.push(hasher.sums(&back));
            conditions += &format!(" AND NOT EXISTS (SELECT FROM {table} AS stored WHERE {moves})");
        }
        let insert = format!(
            "INSERT INTO {table} AS stored ({names}) \
             SELECT {values} FROM {staging} AS staged WHERE NOT is_deleted{conditions}"
        );
        let new_rows = if !key.is_empty() {
            let assignments = list(columns, |name| format!("{name} = excluded.{name}"));
            let resets = String::from_iter(lost_columns.iter().map(|name| format!(", {name} = DEFAULT")));
            let key = list(*key, |at| columns[*at].clone());
            format!("{insert} ON CONFLICT ({key}) DO UPDATE SET {assignments}{resets} RETURNING stored.*")
        } else if description.has_rules {
            statement.alone += &format!("{insert};");
            format!("TABLE {table}")
        } else {
            format!("{insert} RETURNING stored.*")
        };
        let new_rows = statement.step(new_rows);
        statement.sums.push(hasher.sums(&new_rows));
    }
}
