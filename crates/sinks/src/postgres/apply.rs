//! Applies the staged rows of all of a sink's tables.
//!
//! One statement does all of it. Foreign keys act at its end, so they see only the state that the views had together, in
//! whatever order the tables and their rows refer to each other. [`super::cascades`] then checks what they have done.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::cascades::{Asked, Counts, Deleting};
use super::checksum::{Checksum, Hasher, read_sums};
use super::contents::{Description, TREE};

/// A transaction has the net change of all unsent epochs, so it lacks a row that has left its view again.
pub const MEND_ROW: &str = "Change that row, or replace the view by one that cleans it up. The sink then goes on";

/// The staged rows of one table, among which no key comes twice. All names are quoted.
///
/// No unique index matches a key with a NULL, nor the empty key of a view that can have only one row. Any number of the
/// user's rows may have such a key, so the sink's own is found by all its former values.
pub struct Staged<'a> {
    pub table: &'a str,
    /// Its columns are `c0`, `c1` and so on, and `is_deleted`. If no index matches an updated row's key, `has_former` is
    /// set, and `f0`, `f1` and so on have the former values.
    pub staging: &'a str,
    pub columns: Vec<String>,
    pub key: &'a [usize],
    /// For the rows that are deleted or have former values: which of the key's columns are NULL. `None` for a snapshot,
    /// which deletes every row that it lacks.
    pub null_patterns: Option<BTreeSet<Vec<bool>>>,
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
        if error.downcast_ref().and_then(tokio_postgres::Error::code) == Some(&SqlState::PROGRAM_LIMIT_EXCEEDED) {
            bail!("a value is too long for PostgreSQL. {MEND_ROW} ({error:#})");
        }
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

/// A relation with the rows of all these steps.
fn union(steps: &[String]) -> String {
    format!("(TABLE {}) AS steps", steps.join(" UNION ALL TABLE "))
}

impl Staged<'_> {
    fn same_key(&self, nulls: &[bool]) -> String {
        String::from_iter(self.key.iter().zip(nulls).map(|(at, is_null)| match is_null {
            true => format!(" AND stored.{} IS NULL AND staged.c{at} IS NULL", self.columns[*at]),
            false => format!(" AND stored.{} = staged.c{at}", self.columns[*at]),
        }))
    }

    /// Whether the unique index takes the new row `staged` for the row `stored`.
    fn is_indexed_update(&self) -> String {
        format!("{} AND NOT staged.is_deleted{}", !self.key.is_empty(), self.same_key(&vec![false; self.key.len()]))
    }

    /// As that, for the keys that no index matches.
    fn replacements(&self) -> impl Iterator<Item = String> {
        let has_former = format!("staged.has_former AND {}", self.has_values('f', 0..self.columns.len()));
        let patterns = self.null_patterns.iter().flatten().filter(|nulls| is_unindexed(nulls));
        patterns.map(move |nulls| format!("{has_former}{}", self.same_key(nulls)))
    }

    /// Those that are updates. In a table with rules they are a deletion and an insertion.
    fn unindexed_updates(&self) -> impl Iterator<Item = String> {
        self.replacements().filter(|_| !self.description.has_rules)
    }

    fn updates(&self) -> impl Iterator<Item = String> {
        self.unindexed_updates().chain([self.is_indexed_update()])
    }

    /// The ways in which the row `staged` can delete the row `stored`.
    fn removals(&self) -> impl Iterator<Item = String> {
        let of = |nulls: &Vec<bool>| {
            let compared = if is_unindexed(nulls) { self.columns.len() } else { 0 };
            format!("staged.is_deleted AND {}{}", self.has_values('c', 0..compared), self.same_key(nulls))
        };
        self.null_patterns.iter().flatten().map(of).chain(self.replacements().filter(|_| self.description.has_rules))
    }

    fn is_staged(&self, condition: &str) -> String {
        format!("EXISTS (SELECT FROM {} AS staged WHERE {condition})", self.staging)
    }

    /// What follows `USING` in each `DELETE` from the table `stored`.
    fn deletions(&self) -> Vec<String> {
        match self.null_patterns {
            Some(_) => self.removals().map(|removes| format!("{} AS staged WHERE {removes}", self.staging)).collect(),
            None => vec![format!("(SELECT) AS once WHERE NOT {}", self.is_staged(&self.is_indexed_update()))],
        }
    }

    /// Compares these columns of the row `stored` with those of `staged` that begin with the letter. It goes by their texts,
    /// since some types have no equality.
    fn has_values(&self, letter: char, columns: impl Iterator<Item = usize> + Clone) -> String {
        let stored = list(columns.clone(), |at| format!("stored.{}", self.columns[at]));
        format!("ROW({stored})::text = ROW({})::text", list(columns, |at| format!("staged.{letter}{at}")))
    }

    /// A sink has written at most one of the rows that a staged one matches. A unique index does not rule out others, since
    /// it covers neither NULL nor the tables that inherit from this one.
    async fn check_matches_are_single(&self, client: &Client) -> Result<()> {
        let Staged { table, staging, .. } = self;
        for matches in self.removals().chain(self.unindexed_updates()).collect::<Vec<_>>() {
            let several = format!(
                "SELECT FROM {table} AS stored, {staging} AS staged WHERE {matches} GROUP BY staged.ctid HAVING count(*) > 1"
            );
            ensure!(
                client.execute(&several, &[]).await? == 0,
                "several rows of {table}, or of tables that inherit from it, look like one that the sink must change. \
                 Move those that are yours to another table"
            );
        }
        Ok(())
    }
}

/// For a key in which these columns are NULL.
pub fn is_unindexed(nulls: &[bool]) -> bool {
    nulls.is_empty() || nulls.contains(&true)
}

impl<'a> Part<'a> {
    async fn new(client: &Client, staged: Staged<'a>) -> Result<Self> {
        staged.check_matches_are_single(client).await?;
        let (Staged { table, staging, hasher, .. }, mut deleted) = (&staged, Checksum::default());
        let rows = |rest: String| format!("SELECT stored.* FROM {table} AS stored, {rest}");
        for rest in staged.deletions() {
            // Were one of them to go meanwhile, a row that a cascade deletes could pass for it.
            deleted.add(&hasher.checksum(client, &rows(rest + " FOR UPDATE OF stored")).await?, 1);
        }
        let mut updated = Checksum::default();
        for updates in staged.updates() {
            updated.add(&hasher.checksum(client, &rows(format!("{staging} AS staged WHERE {updates}"))).await?, 1);
        }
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
        let not_if = |condition: &str| format!(" AND NOT EXISTS (SELECT FROM {table} AS stored WHERE {condition})");
        let stays = self.staged.has_values('c', self.colliding.iter().copied());
        if !self.colliding.is_empty() {
            conditions = self.add_moves(statement, &stays, conditions);
        }
        let resets = String::from_iter(lost_columns.iter().map(|name| format!(", {name} = DEFAULT")));
        let (mut new_rows, mut is_new) = (Vec::new(), String::new());
        for updates in self.staged.unindexed_updates() {
            let assignments = list(0..columns.len(), |at| format!("{} = staged.c{at}", columns[at]));
            new_rows.push(statement.step(format!(
                "UPDATE {table} AS stored SET {assignments} FROM {staging} AS staged \
                 WHERE {updates} AND {stays}{conditions} RETURNING stored.*"
            )));
            is_new += &not_if(&updates);
        }
        if !self.colliding.is_empty() {
            is_new += &not_if(&format!("{} AND NOT {stays}", self.staged.is_indexed_update()));
        }
        let insert = format!(
            "INSERT INTO {table} AS stored ({names}) \
             SELECT {values} FROM {staging} AS staged WHERE NOT is_deleted{conditions}{is_new}"
        );
        let inserted = if !key.is_empty() {
            let assignments = list(columns, |name| format!("{name} = excluded.{name}"));
            let key = list(*key, |at| columns[*at].clone());
            format!("{insert} ON CONFLICT ({key}) DO UPDATE SET {assignments}{resets} RETURNING stored.*")
        } else if description.has_rules {
            statement.alone += &format!("{insert};");
            let is_inserted = format!("NOT is_deleted AND {}", self.staged.has_values('c', 0..columns.len()));
            format!("SELECT * FROM {table} AS stored WHERE {}", self.staged.is_staged(&is_inserted))
        } else {
            format!("{insert} RETURNING stored.*")
        };
        new_rows.push(statement.step(inserted));
        statement.sums.push(hasher.sums(&union(&new_rows)));
    }

    /// Deletes and puts back the updated rows, but for those that `stays` holds for. It does so after the steps that the
    /// `conditions` wait for, and adds its own deletions to those.
    fn add_moves(&self, statement: &mut Statement, stays: &str, mut conditions: String) -> String {
        let Staged { table, staging, columns, lost_columns, description, hasher, .. } = &self.staged;
        let others = description.writable_columns.iter().map(|name| escape_identifier(name));
        let others = Vec::from_iter(others.filter(|name| !columns.contains(name) && !lost_columns.contains(name)));
        let values = list(0..columns.len(), |at| format!("staged.c{at}"));
        let kept = String::from_iter(others.iter().map(|name| format!(", stored.{name}")));
        let gone = Vec::from_iter(self.staged.updates().map(|updates| {
            statement.step(format!(
                "DELETE FROM {table} AS stored USING {staging} AS staged WHERE {updates} AND NOT {stays} RETURNING {values}{kept}"
            ))
        }));
        conditions.extend(gone.iter().map(|step| has_ended(step)));
        let (names, gone) = ([&columns[..], &others].concat().join(", "), union(&gone));
        let back = statement.step(format!(
            "INSERT INTO {table} ({names}) OVERRIDING SYSTEM VALUE SELECT * FROM {gone} WHERE true{conditions} RETURNING *"
        ));
        statement.sums.push(hasher.sums(&back));
        conditions
    }
}
