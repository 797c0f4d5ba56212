//! One table of a sink. Changes by key are copied to a temporary staging table, and applied from there in bulk.

use std::collections::BTreeSet;
use std::io::Cursor;
use std::pin::pin;

use anyhow::{Result, ensure};
use freshet_plan::{Column, Sink, SinkView, Type, Value, visible};
use freshet_rows::value_at;
use freshet_scalar::{print, type_name};
use freshet_sql::Condition;
use futures::SinkExt;
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::contents::{Checksum, Contents, Description, is_written_by_sinks};
use super::references::references;
use crate::destination::{mismatch, refusal};
use crate::events::Chunk;

/// Rows are gathered up to this size for one `COPY`.
const COPY_BYTES: usize = 1 << 20;

pub struct Table<'a> {
    /// Qualified and quoted.
    name: String,
    /// The names of all of its sink's tables.
    own_tables: Vec<String>,
    /// Its columns are `c0`, `c1` and so on, and then `is_deleted`.
    staging: String,
    columns: &'a [Column],
    /// `None` if rows are only appended.
    key: Option<&'a [usize]>,
    /// The key's columns that the table holds as text, where equal values such as 1.5 and 1.50 are two keys.
    spelled_key: Vec<usize>,
    /// The type as which each column is printed. The shortest text of a `real` would be another `double precision`.
    printed_types: Vec<Type>,
    description: Description,
    /// As its receipt has them, or as the open transaction has made them.
    pub contents: Option<Contents>,
    /// Whether it has just been created.
    pub is_new: bool,
    /// In the text format of `COPY`.
    uncopied: Vec<u8>,
    has_staged: bool,
    /// Whether the open transaction is a snapshot's, and has left old rows in place because others refer to them.
    has_spared_rows: bool,
    /// For the staged rows that need a `DELETE`: which of the key's columns are NULL. No unique index matches a NULL, so
    /// a row with one is deleted even if it is only replaced.
    deletions: BTreeSet<Vec<bool>>,
}

/// The rows of a table that a commit is about to delete or update.
#[derive(Default)]
pub struct Removals {
    checksum: Checksum,
    /// Those that delete.
    statements: String,
}

/// Creates a table unless it exists, and tells whether it did.
pub async fn create_table(client: &Client, name: &str, definition: &str) -> Result<bool> {
    let is_new = client.query_one("SELECT to_regclass($1) IS NULL", &[&name]).await?.try_get(0)?;
    if is_new {
        client.batch_execute(&format!("CREATE TABLE {name} ({definition})")).await?;
    }
    Ok(is_new)
}

fn list(positions: impl IntoIterator<Item = usize>, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter(positions.into_iter().map(item)).join(", ")
}

impl<'a> Table<'a> {
    pub async fn prepare(client: &Client, schema: &str, sink: &'a Sink, number: usize) -> Result<Self> {
        let (view, is_keyed) = (&sink.views[number], sink.settings.is_keyed());
        let name_of = |view: &SinkView| format!("{schema}.{}", escape_identifier(view.table_name()));
        let mut table = Table {
            name: name_of(view),
            own_tables: sink.views.iter().map(name_of).collect(),
            staging: format!("pg_temp.freshet_{number}"),
            columns: visible(&view.columns),
            key: view.key.as_deref().filter(|_| is_keyed),
            spelled_key: Vec::new(),
            printed_types: visible(&view.columns).iter().map(|column| column.ty).collect(),
            description: Description::default(),
            contents: None,
            is_new: false,
            uncopied: Vec::new(),
            has_staged: false,
            has_spared_rows: false,
            deletions: BTreeSet::new(),
        };
        let all = 0..table.columns.len();
        let mut definition =
            list(all.clone(), |at| format!("{} {}", table.column(at), type_name(table.columns[at].ty)));
        if let Some(key @ [_, ..]) = table.key {
            definition += &format!(", UNIQUE ({})", list(key.iter().copied(), |at| table.column(at)));
        }
        table.is_new = create_table(client, &table.name, &definition).await?;
        table.check_columns(client).await?;
        if is_keyed {
            let Table { name, staging, .. } = &table;
            if table.is_new {
                // Free room lets a row be updated within its page. Without an identity, a publication would forbid updates.
                client
                    .batch_execute(&format!("ALTER TABLE {name} SET (fillfactor = 70), REPLICA IDENTITY FULL"))
                    .await?;
            }
            let columns = list(all, |at| format!("{} AS c{at}", table.column(at)));
            let create = format!(
                "CREATE TEMPORARY TABLE {staging} ON COMMIT DELETE ROWS AS SELECT {columns}, true AS is_deleted FROM {name} WITH NO DATA"
            );
            client.batch_execute(&create).await?;
        }
        Ok(table)
    }

    fn column(&self, at: usize) -> String {
        escape_identifier(&self.columns[at].name)
    }

    async fn check_columns(&mut self, client: &Client) -> Result<()> {
        const COLUMNS: &str = "SELECT attname::text, format_type(atttypid, atttypmod), \
            attnotnull AND NOT atthasdef AND attidentity = '' \
            FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped";
        let (table, mut missing) = (&self.name, Vec::from_iter(self.columns));
        for row in client.query(COLUMNS, &[table]).await? {
            let (name, found, is_required): (&str, &str, bool) = (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
            if found.starts_with("text") || found.starts_with("character varying") {
                let is_spelled = |at: &&usize| self.columns[**at].name == name && self.columns[**at].ty != Type::Text;
                self.spelled_key.extend(self.key.into_iter().flatten().filter(is_spelled));
            }
            if let Some(at) = self.columns.iter().position(|column| column.name == name && found == "double precision")
            {
                self.printed_types[at] = Type::Float8;
            }
            let complaint = match missing.extract_if(.., |column| column.name == name).next() {
                Some(column) if !fits(column.ty, found) => {
                    format!("is {found}, which can't hold every {}", type_name(column.ty))
                }
                None if is_required => "needs a value, and the view has no such column".to_owned(),
                _ => continue,
            };
            return Err(mismatch(format!("the column \"{name}\" of {table} {complaint}")));
        }
        missing.first().map_or(Ok(()), |column| Err(mismatch(format!("{table} has no column \"{}\"", column.name))))
    }

    /// Looks at the table again, and fails if it would merge keys, or if a crash would empty it or its receipt.
    pub async fn describe(&mut self, client: &Client, receipts: &str) -> Result<()> {
        self.description = Description::of(client, &self.name, receipts).await?;
        let is_inexact = |at: &&usize| self.description.inexact_columns.contains(&self.columns[**at].name);
        if let Some(at) = self.key.into_iter().flatten().find(is_inexact) {
            let (column, table) = (self.column(*at), &self.name);
            return Err(mismatch(format!(
                "the collation of the column {column} of {table} takes different keys for one"
            )));
        }
        let Some(unlogged) = &self.description.unlogged else { return Ok(()) };
        let message = format!("{unlogged} is unlogged, so a crash of PostgreSQL would empty it");
        Err(refusal(Condition::NOT_IN_PREREQUISITE_STATE, message, "Run ALTER TABLE .. SET LOGGED there."))
    }

    pub fn is_as_recorded(&self) -> bool {
        self.contents.as_ref().is_some_and(|contents| contents.identity == self.description.identity)
    }

    /// Runs each statement on no rows.
    pub async fn try_statements(&mut self, client: &Client) -> Result<()> {
        self.copy(client).await?;
        self.deletions.extend(self.key.map(|key| vec![false; key.len()]));
        let applied = async {
            let removals = self.find_removals(client).await?;
            self.apply(client, removals).await.map(drop)
        }
        .await;
        applied.map_err(|error| match error.downcast_ref().and_then(tokio_postgres::Error::code) {
            Some(&SqlState::INVALID_COLUMN_REFERENCE) => {
                let message = format!("{} has no unique index on the columns of the view's key", self.name);
                refusal(Condition::INVALID_COLUMN_REFERENCE, message, "Create one, or let the sink create the table.")
            }
            _ => error,
        })
    }

    async fn checksum(&self, client: &Client) -> Result<Checksum> {
        self.description.checksum(client, format!("TABLE {}", self.name)).await
    }

    fn check_written_by_sinks(&self, rows: &Checksum) -> Result<()> {
        if is_written_by_sinks(self.contents.as_ref(), &self.description.identity, rows) {
            return Ok(());
        }
        let message = format!(
            "{} has rows that are not known to be a keyed sink's, and the snapshot would delete them",
            self.name
        );
        Err(refusal(
            Condition::NOT_IN_PREREQUISITE_STATE,
            message,
            "Empty the table, or choose another postgres_schema.",
        ))
    }

    pub async fn check_may_clear(&self, client: &Client) -> Result<()> {
        // Where no receipt could vouch for the rows, the first one decides.
        let limit = if self.contents.as_ref().is_some_and(|it| it.is_all_from_sinks) { "ALL" } else { "1" };
        let rows = self.description.checksum(client, format!("TABLE {} LIMIT {limit}", self.name)).await?;
        self.check_written_by_sinks(&rows)
    }

    /// Unlike `TRUNCATE`, this lets readers see the old rows until the transaction has put in the new ones.
    /// A row that a foreign key refers to stays until the snapshot is known, which then updates or deletes it.
    pub async fn clear(&mut self, client: &Client) -> Result<()> {
        // Looking first keeps a sink that waits from locking the table with each retry. But a row may come in between.
        self.check_may_clear(client).await?;
        client.batch_execute(&format!("LOCK {} IN EXCLUSIVE MODE", self.name)).await?;
        self.check_may_clear(client).await?;
        let references = references(client, &self.name, &self.own_tables).await?;
        self.has_spared_rows = !references.is_empty();
        if self.has_spared_rows {
            // Unlike any other transaction, this one joins whole tables.
            client.batch_execute("SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off").await?;
        }
        let is_free = String::from_iter(references.iter().map(|it| format!(" AND NOT {}", it.condition)));
        client.batch_execute(&format!("DELETE FROM {} AS stored WHERE true{is_free}", self.name)).await?;
        let (identity, checksum) = (self.description.identity.clone(), self.checksum(client).await?);
        self.contents = Some(Contents { identity, checksum, is_all_from_sinks: true });
        Ok(())
    }

    /// Begins to write beside the rows that it has.
    pub async fn take_as_it_is(&mut self, client: &Client) -> Result<()> {
        let mut found = Contents { identity: self.description.identity.clone(), ..Contents::default() };
        if self.key.is_some() {
            found.checksum = self.checksum(client).await?;
            found.is_all_from_sinks = is_written_by_sinks(self.contents.as_ref(), &found.identity, &found.checksum);
        }
        self.contents = Some(found);
        Ok(())
    }

    /// Fails if it has been replaced or emptied. The owner of a table of appended rows may remove those, though.
    pub async fn check_has_sent_rows(&mut self, client: &Client) -> Result<()> {
        let (mut recorded, identity) =
            (self.contents.take().expect("it has a receipt"), self.description.identity.clone());
        let has_them = match self.key {
            None => identity.is_same_table(&recorded.identity),
            Some(_) if identity.has_files_of(&recorded.identity) => true,
            Some(_) => {
                // A column that has another type has kept its values if that type holds them all.
                self.check_columns(client).await?;
                let (found, names) = (self.checksum(client).await?, self.columns.iter().map(|it| &it.name));
                let comparable = names.clone().filter(|name| !identity.has_retyped(name, &recorded.identity));
                let agrees = found.agrees(&recorded.checksum, comparable);
                if !found.agrees(&recorded.checksum, names) {
                    (recorded.checksum, recorded.is_all_from_sinks) = (found, false);
                }
                agrees
            }
        };
        ensure!(
            has_them,
            "{} has been replaced or emptied, and does not hold what was sent to it. \
             Bring that back, or drop the sink and create it again",
            self.name
        );
        self.contents = Some(Contents { identity, ..recorded });
        Ok(())
    }

    pub async fn write(&mut self, client: &Client, chunk: &Chunk<'_>) -> Result<()> {
        for event in &chunk.events {
            if let Some((before, after)) = event.before.zip(event.after) {
                let spelling = |at: usize, row| {
                    let mut field = Vec::new();
                    write_field(&value_at(&chunk.columns[at], row), chunk.types[at], &mut field);
                    field
                };
                if self.spelled_key.iter().any(|at| spelling(*at, before) != spelling(*at, after)) {
                    self.stage(chunk, before, true);
                }
            }
            self.stage(chunk, event.row(), event.after.is_none());
        }
        if self.uncopied.len() >= COPY_BYTES { self.copy(client).await } else { Ok(()) }
    }

    fn stage(&mut self, chunk: &Chunk, row: usize, is_deleted: bool) {
        for (column, ty) in chunk.columns.iter().zip(&self.printed_types) {
            write_field(&value_at(column, row), *ty, &mut self.uncopied);
            self.uncopied.push(b'\t');
        }
        if let Some(key) = self.key {
            self.uncopied.push(if is_deleted { b't' } else { b'f' });
            let nulls = || key.iter().map(|at| chunk.columns[*at].is_null(row));
            if is_deleted || key.is_empty() || nulls().any(|is_null| is_null) {
                self.deletions.insert(nulls().collect());
            }
        } else {
            self.uncopied.pop();
        }
        self.uncopied.push(b'\n');
    }

    async fn copy(&mut self, client: &Client) -> Result<()> {
        let statement = match self.key {
            Some(_) => format!("COPY {} FROM STDIN", self.staging),
            None => format!("COPY {} ({}) FROM STDIN", self.name, list(0..self.columns.len(), |at| self.column(at))),
        };
        let mut copy = pin!(client.copy_in(&statement).await?);
        copy.send(Cursor::new(std::mem::take(&mut self.uncopied))).await?;
        copy.finish().await?;
        self.has_staged = true;
        Ok(())
    }

    /// Applies all that was written, and gives what the receipt is to say.
    pub async fn finish(&mut self, client: &Client, removals: Option<Removals>) -> Result<Contents> {
        let change = self.apply(client, removals).await?;
        let contents = self.contents.as_mut().expect("the transaction has begun");
        contents.checksum.add(change, 1);
        Ok(contents.clone())
    }

    /// Ends the writing, in which no key may have come twice. `None` if nothing is left to apply. It fails if a foreign
    /// key would delete others' rows with those that go.
    pub async fn find_removals(&mut self, client: &Client) -> Result<Option<Removals>> {
        if !self.uncopied.is_empty() {
            self.copy(client).await?;
        }
        let has_spared_rows = std::mem::take(&mut self.has_spared_rows);
        let Some(key) = self.key.filter(|_| std::mem::take(&mut self.has_staged) || has_spared_rows) else {
            return Ok(None);
        };
        let deletions = std::mem::take(&mut self.deletions);
        let same_key = |nulls: Vec<bool>| {
            String::from_iter(key.iter().zip(nulls).map(|(at, is_null)| match is_null {
                true => format!(" AND stored.{} IS NULL AND staged.c{at} IS NULL", self.column(*at)),
                false => format!(" AND stored.{} = staged.c{at}", self.column(*at)),
            }))
        };
        let is_deleted = |nulls: Vec<bool>| {
            let rows = if key.is_empty() || nulls.contains(&true) { "true" } else { "staged.is_deleted" };
            format!("{rows}{}", same_key(nulls))
        };
        let (name, staged, equal_key) =
            (&self.name, format!("{} AS staged", self.staging), same_key(vec![false; key.len()]));
        let (using, conditions) = match has_spared_rows {
            true if key.is_empty() => ("(SELECT) AS once", vec!["true".to_owned()]),
            true => ("(SELECT) AS once", vec![format!("NOT EXISTS (SELECT FROM {staged} WHERE true{equal_key})")]),
            false => (&*staged, deletions.into_iter().map(is_deleted).collect()),
        };
        let mut removals = Removals::default();
        for condition in conditions {
            // The locks keep new references away.
            let rows = format!("SELECT stored.* FROM {using}, {name} AS stored WHERE {condition}");
            removals.checksum.add(self.description.checksum(client, format!("{rows} FOR UPDATE OF stored")).await?, 1);
            for reference in references(client, name, &self.own_tables).await? {
                reference.check_may_delete(client, name, &rows).await?;
            }
            removals.statements += &format!("DELETE FROM {name} AS stored USING {using} WHERE {condition};");
        }
        if !key.is_empty() {
            let updated =
                format!("SELECT stored.* FROM {staged}, {name} AS stored WHERE NOT staged.is_deleted{equal_key}");
            removals.checksum.add(self.description.checksum(client, updated).await?, 1);
        }
        Ok(Some(removals))
    }

    /// Gives the change to the table's checksum.
    async fn apply(&self, client: &Client, removals: Option<Removals>) -> Result<Checksum> {
        let Some((key, removals)) = self.key.zip(removals) else { return Ok(Checksum::default()) };
        // A rule of the table would forbid a statement within the `WITH` of a checksum.
        client.batch_execute(&removals.statements).await?;
        let (Table { name, staging, .. }, all) = (self, 0..self.columns.len());
        let (columns, values) = (list(all.clone(), |at| self.column(at)), list(all.clone(), |at| format!("c{at}")));
        let insert =
            format!("INSERT INTO {name} AS stored ({columns}) SELECT {values} FROM {staging} WHERE NOT is_deleted");
        let new_rows = if key.is_empty() {
            client.batch_execute(&insert).await?;
            format!("TABLE {name}")
        } else {
            let assignments = list(all, |at| format!("{0} = excluded.{0}", self.column(at)));
            let key = list(key.iter().copied(), |at| self.column(at));
            format!("{insert} ON CONFLICT ({key}) DO UPDATE SET {assignments} RETURNING stored.*")
        };
        let mut change = self.description.checksum(client, new_rows).await?;
        change.add(removals.checksum, -1);
        Ok(change)
    }
}

fn write_field(value: &Value, ty: Type, out: &mut Vec<u8>) {
    if *value == Value::Null {
        return out.extend_from_slice(br"\N");
    }
    for byte in print(value, ty).bytes() {
        match byte {
            b'\\' => out.extend_from_slice(br"\\"),
            b'\t' => out.extend_from_slice(br"\t"),
            b'\n' => out.extend_from_slice(br"\n"),
            b'\r' => out.extend_from_slice(br"\r"),
            _ => out.push(byte),
        }
    }
}

/// Whether a column of the type that PostgreSQL calls `found` holds every value of `ty` unaltered.
fn fits(ty: Type, found: &str) -> bool {
    let has_digits = |whole: u8, fraction: u8| {
        let declared = found.strip_prefix("numeric(").and_then(|rest| rest.strip_suffix(')')?.split_once(','));
        let declared =
            declared.and_then(|(precision, scale)| precision.parse::<i32>().ok().zip(scale.parse::<i32>().ok()));
        found == "numeric"
            || declared.is_some_and(|(precision, scale)| scale >= fraction.into() && precision - scale >= whole.into())
    };
    ["text", "character varying", &type_name(ty)].contains(&found)
        || match ty {
            Type::Int2 => ["integer", "bigint"].contains(&found) || has_digits(5, 0),
            Type::Int4 => found == "bigint" || has_digits(10, 0),
            Type::Int8 => has_digits(19, 0),
            Type::Numeric { precision, scale } => has_digits(precision.saturating_sub(scale), scale),
            Type::Float4 => found == "double precision",
            Type::Jsonb => found == "json",
            Type::Time | Type::Timestamp | Type::TimestampTz => found.replace("(6)", "") == type_name(ty),
            Type::Array(element) => {
                found.strip_suffix("[]").is_some_and(|found| found != "double precision" && fits(element.ty(), found))
            }
            _ => false,
        }
}
