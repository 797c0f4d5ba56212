//! Applies the staged rows of all of a sink's tables.
//!
//! One statement does all of it. Foreign keys act at its end, so they see only the state that the views had together, in
//! whatever order the tables and their rows refer to each other. [`super::cascades`] then checks what they have done.

use std::collections::{BTreeSet, VecDeque};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::cascades::{Asked, Counts, Deleting};
use super::checksum::{Checksum, Hasher, read_sums};
use super::contents::{Description, TREE};
use super::long_keys;
use super::references::References;
use super::session::as_any_writer;

/// A transaction has the net change of all unsent epochs, so it lacks a row that has left its view again.
const MEND_ROW: &str = "Change that row, or replace the view by one that cleans it up. The sink then goes on";

/// The staged rows of one table, among which no key comes twice. All names are quoted.
///
/// No unique index matches a key with a NULL, nor the empty key of a view that can have only one row. Any number of the
/// user's rows may have such a key, so [`FoundBy`] says how the sink's own is told from them.
pub struct Staged<'a> {
    pub table: &'a str,
    /// Its columns are `c0`, `c1` and so on, and `is_deleted`. If no index matches an updated row's key, the array `former`
    /// has the texts of its former values.
    pub staging: &'a str,
    pub columns: Vec<String>,
    pub types: Vec<&'a str>,
    pub found_by: FoundBy,
    pub key: &'a [usize],
    /// For the rows that are deleted or that no index matches: which of the key's columns are NULL.
    pub null_patterns: BTreeSet<Vec<bool>>,
    /// A snapshot deletes every row that it does not update through the index.
    pub is_snapshot: bool,
    /// Those that only an earlier sink has written. They get their defaults back.
    pub lost_columns: Vec<String>,
    pub description: &'a Description,
    pub hasher: Hasher,
}

/// How a row is found whose key no index matches.
#[derive(Clone, Copy, PartialEq)]
pub enum FoundBy {
    /// By all the values that it had in the view.
    Values,
    /// By its key, if it was in the view. The sink has sent all of that, so a lone row with the key is its own.
    KeyIfSent,
    /// By its key in any case, since sinks have written the whole table.
    Key,
}

/// One of the sink's tables, whether it has staged rows or not.
pub struct Own {
    pub name: String,
    pub hasher: Hasher,
    /// Those of its view, without quotes.
    pub columns: Vec<String>,
}

/// What earlier attempts have shown to be needed.
#[derive(Default)]
struct Care {
    /// Set if each table has statements of its own. A trigger may not change a row that the same statement changes later.
    apart: Option<References>,
    /// The checksum of each of the sink's tables before the change.
    whole_tables: Option<Vec<Checksum>>,
}

/// One table's part of the statement.
struct Part<'a> {
    staged: Staged<'a>,
    /// Of the rows that are to go, and of those that are to get other values.
    deleted: Checksum,
    updated: Checksum,
    /// If the table is a view, how many of the rows that stay have a written row's key, which no index matches.
    /// They must not pass for written rows that it hides.
    namesakes: i64,
    /// A unique index is checked row by row, so it may refuse an update for the sake of a row that is updated later.
    /// These are the columns of the indexes that have. A row that changes in one is *moved*: deleted, and put back.
    colliding: BTreeSet<usize>,
    /// As [`Description::long_keys`], but it may have been created since.
    long_keys: Option<String>,
}

#[derive(Default)]
struct Statement {
    /// PostgreSQL allows no table with rules within `WITH`, so its statements come first, by themselves.
    alone: String,
    steps: Vec<String>,
    sums: Vec<String>,
}

/// Gives the change to the checksum of each staged table.
pub async fn apply(client: &Client, own: &[Own], tables: Vec<Staged<'_>>) -> Result<Vec<Checksum>> {
    let (mut parts, mut care) = (Vec::new(), Care::default());
    for staged in tables {
        parts.push(Part::new(client, staged).await?);
    }
    client.batch_execute("SAVEPOINT staged").await?;
    loop {
        let error = match attempt(client, own, &parts, &care).await {
            Ok(Some(changes)) => return Ok(changes),
            outcome => outcome.err(),
        };
        client.batch_execute("ROLLBACK TO staged").await?;
        let Some(error) = error else {
            care.whole_tables = Some(try_join_all(own.iter().map(|table| table.checksum(client))).await?);
            continue;
        };
        match error.downcast_ref().and_then(tokio_postgres::Error::code) {
            Some(&SqlState::PROGRAM_LIMIT_EXCEEDED) => {
                let mut has_more_room = false;
                for part in parts.iter_mut().filter(|part| part.long_keys.is_none()) {
                    part.long_keys = long_keys::make_room(client, &part.staged).await.context(too_long(&error))?;
                    has_more_room |= part.long_keys.is_some();
                }
                ensure!(has_more_room, too_long(&error));
                client.batch_execute("SAVEPOINT staged").await?;
                continue;
            }
            Some(&SqlState::TRIGGERED_DATA_CHANGE_VIOLATION | &SqlState::CARDINALITY_VIOLATION)
                if care.apart.is_none() =>
            {
                let tables = Vec::from_iter(parts.iter().map(|part| part.staged.table));
                care.apart = Some(References::among(client, &tables).await?);
                continue;
            }
            _ => {}
        }
        let Some(index) = violated_index(&error) else { return Err(error) };
        let mut moves_more = false;
        for part in &mut parts {
            moves_more |= part.note_collision(client, &index).await?;
        }
        if !moves_more {
            return Err(error);
        }
    }
}

fn too_long(error: &anyhow::Error) -> String {
    format!("a value is too long for PostgreSQL. {MEND_ROW} ({error:#})")
}

/// Changes the tables, and gives the sums that [`Part::add_to`] has asked for.
async fn run_statements(client: &Client, parts: &[Part<'_>], care: &Care) -> Result<VecDeque<Vec<Option<i64>>>> {
    let text_of = |together: &[Part]| {
        let mut statement = Statement::default();
        together.iter().for_each(|part| part.add_to(&mut statement, care));
        as_any_writer(&statement.text())
    };
    let Some(references) = &care.apart else { return Ok(read_sums(client, &text_of(parts)).await?.into()) };
    let (order, mut sums) = (references.order(parts.len()), vec![Vec::new(); parts.len()]);
    let (first, last): (String, String) =
        order.iter().rev().map(|at| references.deletions(*at, &parts[*at].staged).into()).unzip();
    client.batch_execute(&as_any_writer(&first)).await?;
    for at in order {
        sums[at] = read_sums(client, &text_of(&parts[at..=at])).await?;
    }
    client.batch_execute(&as_any_writer(&last)).await?;
    Ok(sums.into_iter().flatten().collect())
}

/// `None` if it can't tell whether the result is right without [`Care::whole_tables`].
async fn attempt(client: &Client, own: &[Own], parts: &[Part<'_>], care: &Care) -> Result<Option<Vec<Checksum>>> {
    let deleting = match parts.iter().all(|part| part.colliding.is_empty()) {
        true => Deleting::GoneRows,
        false => Deleting::MovedRows,
    };
    let names = Vec::from_iter(own.iter().map(|table| table.name.clone()));
    let before = Counts::read(client, &names, deleting).await?;
    let mut sums = run_statements(client, parts, care).await?;
    // Deferred triggers would run after the counts.
    client.batch_execute(&as_any_writer("SET CONSTRAINTS ALL IMMEDIATE")).await?;
    let (mut changes, mut asked) = (Vec::new(), Asked::default());
    for part in parts {
        changes.push(part.change(client, &mut sums, &mut asked).await?);
    }
    if !Counts::read(client, &names, deleting).await?.check(&before, &asked, deleting)? {
        return Ok(Some(changes));
    }
    let Some(whole_tables) = care.whole_tables.clone() else { return Ok(None) };
    for (table, mut expected) in own.iter().zip(whole_tables) {
        if let Some(at) = parts.iter().position(|part| part.staged.table == table.name) {
            expected.add(&changes[at], 1);
        }
        ensure!(
            table.checksum(client).await?.agrees(&expected, &table.columns),
            "a foreign key or a trigger would delete or change a row of {} that its view still has. \
             Mend the row that refers to a missing one, or drop the key's action",
            table.name
        );
    }
    Ok(Some(changes))
}

impl Own {
    async fn checksum(&self, client: &Client) -> Result<Checksum> {
        self.hasher.checksum(client, &format!("TABLE {}", self.name)).await
    }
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
            false => format!(" AND stored.{} OPERATOR(pg_catalog.=) staged.c{at}", self.columns[*at]),
        }))
    }

    /// Whether the unique index takes the new row `staged` for the row `stored`.
    fn is_indexed_update(&self) -> String {
        format!("{} AND NOT staged.is_deleted{}", !self.key.is_empty(), self.same_key(&vec![false; self.key.len()]))
    }

    /// As that, for the keys that no index matches.
    fn replacements(&self) -> impl Iterator<Item = String> {
        self.predecessors().map(|is_former| match self.occupant() {
            Some([is_occupant, is_taken]) => format!("CASE WHEN {is_taken} THEN {is_occupant} ELSE {is_former} END"),
            None => is_former,
        })
    }

    /// A view that can have only one row goes by its table's key, if a row has that already. The first condition says that
    /// `stored` is that row, and the second that there is one. A row whose key changes takes no other's place.
    fn occupant(&self) -> Option<[String; 2]> {
        let same_value = |(name, constant): &(String, Option<String>)| {
            let Some(at) = self.columns.iter().position(|column| column == name) else {
                return Some(format!(" AND stored.{name} OPERATOR(pg_catalog.=) {}", constant.as_ref()?));
            };
            let (is_new, former) = (
                format!("OPERATOR(pg_catalog.=) staged.c{at}"),
                format!("staged.former[{}]::{}", at + 1, self.types[at]),
            );
            Some(format!(" AND stored.{name} {is_new} AND (staged.former IS NULL OR {former} {is_new})"))
        };
        let table_key = Some(&self.description.key).filter(|key| !key.is_empty() && self.key.is_empty())?;
        let is_occupant =
            format!("NOT staged.is_deleted{}", table_key.iter().map(same_value).collect::<Option<String>>()?);
        let is_taken = format!("EXISTS (SELECT FROM {} AS stored WHERE {is_occupant})", self.table);
        Some([is_occupant, is_taken])
    }

    /// Whether `stored` is what the view had in the place of `staged`, for each kind of key that no index matches.
    fn predecessors(&self) -> impl Iterator<Item = String> {
        let is_found = match self.found_by {
            FoundBy::Values => format!("staged.former IS NOT NULL AND {}", self.has_former_values()),
            FoundBy::KeyIfSent => "staged.former IS NOT NULL".to_owned(),
            FoundBy::Key => "NOT staged.is_deleted".to_owned(),
        };
        self.unindexed_keys().filter(|_| !self.is_snapshot).map(move |same_key| format!("{is_found}{same_key}"))
    }

    /// [`Self::same_key`], for each kind of key that no index matches.
    fn unindexed_keys(&self) -> impl Iterator<Item = String> {
        self.null_patterns.iter().filter(|nulls| is_unindexed(nulls)).map(|nulls| self.same_key(nulls))
    }

    /// Whether that way would find a row for a staged one that has none by its values. A trigger may have altered those.
    pub async fn would_find_more(&self, client: &Client, found_by: FoundBy) -> Result<bool> {
        let Staged { table, staging, columns, .. } = self;
        let (deleted, former) = (self.has_values(0..columns.len()), self.has_former_values());
        for same_key in Vec::from_iter(self.unindexed_keys()) {
            let is_lost = format!(
                "SELECT FROM {staging} AS staged WHERE ({} OR is_deleted OR former IS NOT NULL) AND \
                 (SELECT NOT bool_or(CASE WHEN staged.is_deleted THEN {deleted} ELSE staged.former IS NOT NULL AND {former} END) \
                 FROM {table} AS stored WHERE true{same_key}) LIMIT 1",
                found_by == FoundBy::Key
            );
            if client.execute(&is_lost, &[]).await? > 0 {
                return Ok(true);
            }
        }
        Ok(false)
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
            let compared = if is_unindexed(nulls) && self.found_by == FoundBy::Values { self.columns.len() } else { 0 };
            format!("staged.is_deleted AND {}{}", self.has_values(0..compared), self.same_key(nulls))
        };
        self.null_patterns.iter().map(of).chain(self.replacements().filter(|_| self.description.has_rules))
    }

    fn is_staged(&self, condition: &str) -> String {
        format!("EXISTS (SELECT FROM {} AS staged WHERE {condition})", self.staging)
    }

    /// What follows `USING` in each `DELETE` from the table `stored`.
    pub fn deletions(&self) -> Vec<String> {
        match self.is_snapshot {
            false => self.removals().map(|removes| format!("{} AS staged WHERE {removes}", self.staging)).collect(),
            true => vec![format!("(SELECT) AS once WHERE NOT {}", self.is_staged(&self.is_indexed_update()))],
        }
    }

    /// Compares these columns of the rows `stored` and `staged`. It goes by their texts, since some types have no equality.
    fn has_values(&self, columns: impl Iterator<Item = usize> + Clone) -> String {
        let stored = list(columns.clone(), |at| format!("stored.{}", self.columns[at]));
        format!("ROW({stored})::text = ROW({})::text", list(columns, |at| format!("staged.c{at}")))
    }

    fn has_former_values(&self) -> String {
        let former = list(self.types.iter().zip(1..), |(ty, number)| format!("staged.former[{number}]::{ty}"));
        format!("ROW({})::text = ROW({former})::text", list(&self.columns, |name| format!("stored.{name}")))
    }

    async fn matches_several(&self, client: &Client, matches: &str) -> Result<bool> {
        let Staged { table, staging, .. } = self;
        let several = format!(
            "SELECT FROM {table} AS stored, {staging} AS staged WHERE {matches} GROUP BY staged.ctid HAVING count(*) > 1"
        );
        Ok(client.execute(&several, &[]).await? > 0)
    }

    /// An expression for how many rows of the table meet a condition together with a written row.
    fn count_matches(&self, conditions: impl Iterator<Item = String>) -> String {
        let Staged { table, staging, .. } = self;
        let count = |condition| {
            format!(
                " + (SELECT count(*) FROM {table} AS stored, {staging} AS staged WHERE NOT staged.is_deleted{condition})"
            )
        };
        format!("(0{})", String::from_iter(conditions.map(count)))
    }

    /// As [`Part::namesakes`].
    async fn count_namesakes(&self, client: &Client) -> Result<i64> {
        if !self.description.is_view || self.replacements().next().is_none() {
            return Ok(0);
        }
        let stays = |(same_key, is_replaced)| format!("{same_key} AND ({is_replaced}) IS NOT TRUE");
        let count = self.count_matches(self.unindexed_keys().zip(self.replacements()).map(stays));
        let counts = read_sums(client, &as_any_writer(&format!("SELECT pg_catalog.json_build_array({count})"))).await?;
        Ok(counts.into_iter().flatten().flatten().sum())
    }

    /// A view takes rows that its filter then hides, and no later deletion would find those. So many have been `written`.
    async fn check_rows_are_shown(&self, client: &Client, written: i64, namesakes: i64) -> Result<()> {
        let Staged { table, staging, .. } = self;
        if !self.description.is_view {
            return Ok(());
        }
        let is_indexed = format!("EXISTS (SELECT FROM {table} AS stored WHERE {})", self.is_indexed_update());
        let unindexed = self.count_matches(self.unindexed_keys());
        let shown = format!("count(*) FILTER (WHERE {is_indexed}) + {unindexed} - {namesakes}");
        let hidden = format!(
            "SELECT pg_catalog.json_build_array(least(count(*), {written}) - ({shown})) \
             FROM {staging} AS staged WHERE NOT is_deleted"
        );
        // The filter must see the settings that a deletion has.
        ensure!(
            read_sums(client, &as_any_writer(&hidden)).await?.concat().iter().all(|hidden| *hidden <= Some(0)),
            "the view {table} would hide a row that the sink writes, so that no change could delete it. \
             Take the filter off that view, or change that row. The sink then goes on"
        );
        Ok(())
    }

    /// A sink has written at most one of the rows that a staged one matches. A unique index does not rule out others, since
    /// it covers neither NULL nor the tables that inherit from this one.
    async fn check_matches_are_single(&self, client: &Client) -> Result<()> {
        let table = self.table;
        for matches in self.removals().chain(self.unindexed_updates()).collect::<Vec<_>>() {
            ensure!(
                !self.matches_several(client, &matches).await?,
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
        let long_keys = staged.description.long_keys.clone();
        if let Some(long_keys) = long_keys.as_ref().filter(|_| !staged.description.is_plain) {
            for updates in Vec::from_iter(staged.updates()) {
                let any = format!("SELECT FROM {long_keys} AS stored, {staging} AS staged WHERE {updates} LIMIT 1");
                ensure!(
                    client.execute(&any, &[]).await? == 0,
                    "a key is too long for {table}, so its update would escape your triggers or constraints. {MEND_ROW}"
                );
            }
        }
        let namesakes = staged.count_namesakes(client).await?;
        Ok(Part { staged, deleted, updated, namesakes, colliding: BTreeSet::new(), long_keys })
    }

    /// Takes the sums that [`Self::add_to`] has asked for, and gives the change to the table's checksum.
    async fn change(
        &self,
        client: &Client,
        sums: &mut VecDeque<Vec<Option<i64>>>,
        asked: &mut Asked,
    ) -> Result<Checksum> {
        let Staged { table, staging, columns, hasher, .. } = &self.staged;
        let mut next = || anyhow::Ok(hasher.checksum_of(sums.pop_front().context("a table has no result")?));
        ensure!(
            self.colliding.is_empty() || next()?.rows == 0,
            "rows that take each other's unique values must be deleted and put back, and a trigger of {table} would then \
             alter your columns. Make that unique constraint DEFERRABLE, or drop it"
        );
        let moved = if self.colliding.is_empty() { Checksum::default() } else { next()? };
        let mut change = next()?;
        change.add(&moved, 1);
        self.staged.check_rows_are_shown(client, change.rows, self.namesakes).await?;
        let written = client.query_one(&format!("SELECT count(*) FROM {staging} WHERE NOT is_deleted"), &[]).await?;
        let skipped = (written.try_get::<_, i64>(0)? - change.rows).max(0);
        if skipped > 0 {
            // A trigger has left rows as they were, or put them into another table, and those are not returned.
            ensure!(
                !self.staged.matches_several(client, &self.staged.is_indexed_update()).await?,
                "a key would have several rows in {table} and the tables that inherit from it. \
                 If a trigger routes rows to those, use partitions instead"
            );
            let is_same = format!("NOT staged.is_deleted AND {}", self.staged.has_values(0..columns.len()));
            let unindexed = self.staged.unindexed_keys().map(|same_key| format!("{is_same}{same_key}"));
            change = Checksum::default();
            for matches in Vec::from_iter(unindexed.chain([self.staged.is_indexed_update()])) {
                let rows = format!("SELECT stored.* FROM {table} AS stored, {staging} AS staged WHERE {matches}");
                change.add(&hasher.checksum(client, &rows).await?, 1);
            }
        }
        change.add(&self.deleted, -1);
        change.add(&self.updated, -1);
        asked.deleted += self.deleted.rows + moved.rows;
        for rest in self.staged.deletions().into_iter().filter(|_| self.deleted.rows > 0).collect::<Vec<_>>() {
            let left = hasher.checksum(client, &format!("SELECT stored.* FROM {table} AS stored, {rest}")).await?;
            asked.spared += left.rows;
            // Otherwise some of them may be new rows in the place of deleted ones.
            if !self.staged.is_snapshot && !self.staged.description.has_rules {
                change.add(&left, 1);
            }
        }
        asked.updated += self.updated.rows - moved.rows - skipped;
        Ok(change)
    }

    /// Tells whether the index is this table's, and has it move more rows.
    async fn note_collision(&mut self, client: &Client, index: &str) -> Result<bool> {
        const COLUMNS: &str = "SELECT attname::text FROM pg_index CROSS JOIN unnest(indkey) AS number \
            LEFT JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number) AND indpred IS NULL \
            WHERE indexrelid = to_regclass($2) AND indrelid IN (TABLE tree)";
        let (Staged { table, columns, description, .. }, before) = (&self.staged, self.colliding.len());
        // A view may hide columns, which a row would lose.
        if description.has_rules || description.is_view {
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

    /// If rows may be moved, it adds the count of those that a trigger has altered, and the sums of all of them. Then it adds
    /// the sums of the other new rows.
    fn add_to(&self, statement: &mut Statement, care: &Care) {
        let Staged { table, staging, columns, key, lost_columns, description, hasher, .. } = &self.staged;
        let (names, values) = (columns.join(", "), list(0..columns.len(), |at| format!("staged.c{at}")));
        let mut conditions = String::new();
        for rest in self.staged.deletions().into_iter().filter(|_| care.apart.is_none()) {
            let delete = format!("DELETE FROM {table} AS stored USING {rest}");
            match description.has_rules {
                true => statement.alone += &format!("{delete};"),
                false => conditions += &has_ended(&statement.step(format!("{delete} RETURNING 1"))),
            }
        }
        let not_if =
            |table: &str, condition: &str| format!(" AND NOT EXISTS (SELECT FROM {table} AS stored WHERE {condition})");
        let stays = self.staged.has_values(self.colliding.iter().copied());
        if !self.colliding.is_empty() {
            conditions = self.add_moves(statement, &stays, conditions);
        }
        let resets = String::from_iter(lost_columns.iter().map(|name| format!(", {name} = DEFAULT")));
        let (mut new_rows, mut is_new) = (Vec::new(), String::new());
        let has_same_key = self.staged.is_indexed_update();
        let of_long_keys = self.long_keys.as_deref().map(|long_keys| (long_keys, has_same_key.clone()));
        for (table, updates) in self.staged.unindexed_updates().map(|updates| (*table, updates)).chain(of_long_keys) {
            let assignments = list(0..columns.len(), |at| format!("{} = staged.c{at}", columns[at]));
            new_rows.push(statement.step(format!(
                "UPDATE {table} AS stored SET {assignments}{resets} FROM {staging} AS staged \
                 WHERE {updates} AND {stays}{conditions} RETURNING stored.*"
            )));
            is_new += &not_if(table, &updates);
        }
        if !self.colliding.is_empty() {
            is_new += &not_if(table, &format!("{has_same_key} AND NOT {stays}"));
        }
        let insert_into = |table: &str| {
            format!(
                "INSERT INTO {table} AS stored ({names}) \
                 SELECT {values} FROM {staging} AS staged WHERE NOT is_deleted{conditions}{is_new}"
            )
        };
        let mut insert = insert_into(table);
        if let Some(long_keys) = self.long_keys.as_ref().filter(|_| description.is_plain) {
            let needs_room = long_keys::is_long(key) + &not_if(table, &has_same_key);
            new_rows.push(statement.step(format!("{} AND {needs_room} RETURNING stored.*", insert_into(long_keys))));
            insert += &format!(" AND NOT ({needs_room})");
        }
        let inserted = if !key.is_empty() {
            let assignments = list(columns, |name| format!("{name} = excluded.{name}"));
            let key = list(*key, |at| columns[*at].clone());
            format!("{insert} ON CONFLICT ({key}) DO UPDATE SET {assignments}{resets} RETURNING stored.*")
        } else if description.has_rules {
            statement.alone += &format!("{insert};");
            let is_inserted = format!("NOT is_deleted AND {}", self.staged.has_values(0..columns.len()));
            format!("SELECT * FROM {table} AS stored WHERE {}", self.staged.is_staged(&is_inserted))
        } else {
            format!("{insert} RETURNING stored.*")
        };
        new_rows.push(statement.step(inserted));
        statement.sums.push(hasher.under_any_settings(&description.identity.types).sums(&union(&new_rows)));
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
        let others = format!("SELECT ROW({})::text COLLATE \"C\"", others.join(", "));
        statement.sums.push(format!(
            "(SELECT pg_catalog.json_build_array(count(*)) FROM ({others} FROM {gone} ({names}) EXCEPT ALL {others} FROM {back}) AS altered)"
        ));
        statement.sums.push(hasher.under_any_settings(&description.identity.types).sums(&back));
        conditions
    }
}
