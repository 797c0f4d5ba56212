//! One table of a sink. Its changes are copied to a temporary staging table, and applied from there in bulk.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;
use std::mem::take;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use arrow::array::ArrayRef;
use freshet_plan::{Column, Sink, SinkStart, Type, visible};
use freshet_rows::value_at;
use freshet_scalar::type_name;
use freshet_sql::Condition;
use futures::SinkExt;
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::apply::{FoundBy, Own, Staged, apply, is_unindexed, list};
use super::checksum::{Checksum, Hasher};
use super::contents::{Contents, Description, is_written_by_sinks};
use super::session::as_any_writer;
use super::types::{fits, write_field, write_row, write_texts};
use crate::destination::{mismatch, refusal};
use crate::events::Chunk;

/// Rows are gathered up to this size for one `COPY`.
const COPY_BYTES: usize = 1 << 20;

pub struct Table<'a> {
    /// Qualified and quoted.
    pub name: String,
    /// As [`Staged::staging`].
    staging: String,
    columns: &'a [Column],
    /// `None` if rows are only appended.
    key: Option<&'a [usize]>,
    /// The key's columns that the table holds as text, where equal values such as 1.5 and 1.50 are two keys.
    spelled_key: Vec<usize>,
    /// The type as which each column is printed. The shortest text of a `real` would be another `double precision`.
    printed_types: Vec<Type>,
    /// The type that each column had when it was checked, which the staging table has too.
    checked_types: BTreeMap<String, String>,
    description: Description,
    /// As its receipt has them, or as the open transaction has made them.
    pub contents: Option<Contents>,
    /// Whether it has just been created.
    pub is_new: bool,
    /// In the text format of `COPY`.
    uncopied: Vec<u8>,
    /// Those that also have their former values.
    uncopied_pairs: Vec<u8>,
    has_staged: bool,
    /// Whether the sink's run begins with one.
    has_had_snapshot: bool,
    /// Whether the open transaction replaces rows with a snapshot.
    replaces_rows: bool,
    /// As [`Staged::lost_columns`] and [`Staged::null_patterns`].
    lost_columns: Vec<String>,
    null_patterns: BTreeSet<Vec<bool>>,
}

/// What has happened to a row of a chunk.
enum Staging {
    Deleted,
    Written { former: Option<usize> },
}

/// Creates a table unless it exists, and tells whether it did.
pub async fn create_table(client: &Client, name: &str, definition: &str) -> Result<bool> {
    let is_new = client.query_one("SELECT to_regclass($1) IS NULL", &[&name]).await?.try_get(0)?;
    if is_new {
        client.batch_execute(&format!("CREATE TABLE {name} ({definition})")).await?;
    }
    Ok(is_new)
}

impl<'a> Table<'a> {
    pub async fn prepare(client: &Client, schema: &str, sink: &'a Sink, number: usize) -> Result<Self> {
        let (view, is_keyed) = (&sink.views[number], sink.settings.is_keyed());
        let mut table = Table {
            name: format!("{schema}.{}", escape_identifier(view.table_name())),
            staging: format!("pg_temp.freshet_{number}"),
            columns: visible(&view.columns),
            key: view.key.as_deref().filter(|_| is_keyed),
            spelled_key: Vec::new(),
            printed_types: visible(&view.columns).iter().map(|column| column.ty).collect(),
            checked_types: BTreeMap::new(),
            description: Description::default(),
            contents: None,
            is_new: false,
            uncopied: Vec::new(),
            uncopied_pairs: Vec::new(),
            has_staged: false,
            has_had_snapshot: sink.run.is_ok_and(|run| run.start != SinkStart::Now),
            replaces_rows: false,
            lost_columns: Vec::new(),
            null_patterns: BTreeSet::new(),
        };
        let all = 0..table.columns.len();
        let types = table.types_to_create(client).await?;
        let mut definition = list(all.clone(), |at| format!("{} {}", table.column(at), types[at]));
        if let Some(key @ [_, ..]) = table.key {
            definition += &format!(", UNIQUE ({})", list(key.iter().copied(), |at| table.column(at)));
        }
        table.is_new = create_table(client, &table.name, &definition).await?;
        table.check_columns(client).await?;
        let Table { name, staging, .. } = &table;
        if is_keyed && table.is_new {
            // Free room lets a row be updated within its page. Without an identity, a publication would forbid updates.
            client.batch_execute(&format!("ALTER TABLE {name} SET (fillfactor = 70), REPLICA IDENTITY FULL")).await?;
        }
        let columns = list(all, |at| format!("{} AS c{at}", table.column(at)));
        let create = format!(
            "CREATE TEMPORARY TABLE {staging} ON COMMIT DELETE ROWS AS \
                 SELECT {columns}, true AS is_deleted, NULL::text[] AS former FROM {name} WITH NO DATA"
        );
        client.batch_execute(&create).await?;
        if !is_keyed {
            client
                .batch_execute(&format!("ALTER TABLE {staging} ADD place bigint GENERATED ALWAYS AS IDENTITY"))
                .await?;
        }
        Ok(table)
    }

    /// A shape gets PostGIS's type if the database has it, and is text otherwise.
    async fn types_to_create(&self, client: &Client) -> Result<Vec<String>> {
        const POSTGIS: &str = "SELECT extnamespace::regnamespace::text FROM pg_extension WHERE extname = 'postgis'";
        let is_shape = |column: &Column| column.ty.as_shape().is_some();
        if self.key.into_iter().flatten().any(|at| is_shape(&self.columns[*at])) {
            let message = format!("a shape in the key of {} is not supported", self.name);
            return Err(refusal(Condition::UNSUPPORTED, message, "Cast it to text in the view."));
        }
        let postgis = if self.columns.iter().any(is_shape) { client.query_opt(POSTGIS, &[]).await? } else { None };
        let schema: Option<&str> = postgis.as_ref().map(|row| row.try_get(0)).transpose()?;
        let name = |column: &Column| match schema {
            _ if !is_shape(column) => type_name(column.ty),
            Some(schema) => format!("{schema}.{}", type_name(column.ty)),
            None => "text".to_owned(),
        };
        Ok(self.columns.iter().map(name).collect())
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
            self.checked_types.insert(name.to_owned(), found.to_owned());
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

    /// Looks at the table again, and fails if its types have changed, it would merge keys, or a crash would empty it.
    pub async fn describe(&mut self, client: &Client, receipts: &str) -> Result<()> {
        self.description = Description::of(client, &self.name, receipts).await?;
        for Column { name, .. } in self.columns {
            let is_same = self.description.identity.types.get(name) == self.checked_types.get(name);
            ensure!(is_same, "the column \"{name}\" of {} has been altered, and is checked again", self.name);
        }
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
        let Some(key) = self.key else { return self.append(client).await };
        self.null_patterns.insert(vec![false; key.len()]);
        let own = self.as_own();
        let Some(staged) = self.end_writing(client).await? else { return Ok(()) };
        let applied = apply(client, &[own], vec![staged]).await.map(drop);
        applied.map_err(|error| match error.downcast_ref().and_then(tokio_postgres::Error::code) {
            Some(&SqlState::INVALID_COLUMN_REFERENCE) => {
                let message = format!("{} has no unique index on the columns of the view's key", self.name);
                refusal(Condition::INVALID_COLUMN_REFERENCE, message, "Create one, or let the sink create the table.")
            }
            _ => error,
        })
    }

    fn key_names(&self) -> Vec<String> {
        self.key.into_iter().flatten().map(|at| self.columns[*at].name.clone()).collect()
    }

    fn hasher(&self) -> Hasher {
        Hasher::new(&self.description.identity.types, &self.key_names())
    }

    pub fn as_own(&self) -> Own {
        let columns = self.columns.iter().map(|column| column.name.clone()).collect();
        Own { name: self.name.clone(), hasher: self.hasher(), columns }
    }

    async fn is_written_by_sinks(&self, client: &Client) -> Result<bool> {
        // Where no receipt could vouch for the rows, the first one decides.
        let (key, limit) = match &self.contents {
            Some(Contents { is_all_from_sinks: true, key, .. }) => (&key[..], "ALL"),
            _ => (&[][..], "1"),
        };
        let identity = &self.description.identity;
        let rows =
            Hasher::new(&identity.types, key).checksum(client, &format!("TABLE {} LIMIT {limit}", self.name)).await?;
        Ok(is_written_by_sinks(self.contents.as_ref(), identity, &rows))
    }

    pub async fn check_may_replace_rows(&self, client: &Client) -> Result<()> {
        if self.is_written_by_sinks(client).await? {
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

    /// The old rows stay until the snapshot is known. It then deletes only those that it lacks, so that no foreign key or
    /// trigger takes any other for gone.
    pub async fn begin_snapshot(&mut self, client: &Client) -> Result<()> {
        // Looking first keeps a sink that waits from locking the table with each retry. But a row may come in between.
        self.check_may_replace_rows(client).await?;
        client.batch_execute(&format!("LOCK {} IN EXCLUSIVE MODE", self.name)).await?;
        self.check_may_replace_rows(client).await?;
        // Unlike any other transaction, this one joins whole tables.
        client.batch_execute("SET LOCAL enable_hashjoin = on; SET LOCAL enable_nestloop = off").await?;
        let found = self.read_contents(client, true).await?;
        let lost = self.contents.iter().flat_map(|earlier| earlier.written_columns.difference(&found.written_columns));
        let lost = lost.filter(|name| self.description.writable_columns.contains(name));
        self.lost_columns = lost.map(|name| escape_identifier(name)).collect();
        (self.replaces_rows, self.contents) = (found.checksum.rows > 0, Some(found));
        Ok(())
    }

    async fn read_contents(&self, client: &Client, is_all_from_sinks: bool) -> Result<Contents> {
        Ok(Contents {
            identity: self.description.identity.clone(),
            checksum: self.hasher().checksum(client, &format!("TABLE {}", self.name)).await?,
            is_all_from_sinks,
            key: self.key_names(),
            written_columns: self.columns.iter().map(|column| column.name.clone()).collect(),
            awaits_proof: false,
        })
    }

    /// Begins to write beside the rows that it has.
    pub async fn take_as_it_is(&mut self, client: &Client) -> Result<()> {
        let mut found = match self.key {
            Some(_) => self.read_contents(client, self.is_written_by_sinks(client).await?).await?,
            None => Contents { identity: self.description.identity.clone(), ..Contents::default() },
        };
        found.awaits_proof = self.key.is_some() && self.has_had_snapshot && !found.is_all_from_sinks;
        found.written_columns.extend(self.contents.take().into_iter().flat_map(|earlier| earlier.written_columns));
        self.contents = Some(found);
        Ok(())
    }

    pub fn awaits_proof(&self) -> bool {
        self.contents.as_ref().is_some_and(|contents| contents.awaits_proof)
    }

    /// The checksum that it would have with these rows of its view, and nothing else. All staged rows have been applied.
    pub async fn checksum_of(&mut self, client: &Client, columns: &[ArrayRef], rows: usize) -> Result<Checksum> {
        for row in 0..rows {
            write_row(columns, &self.printed_types, row, b"\tf\n", &mut self.uncopied);
        }
        client.batch_execute(&format!("TRUNCATE {}", self.staging)).await?;
        self.copy(client).await?;
        self.has_staged = false;
        let types = self.columns.iter().map(|it| (it.name.clone(), self.checked_types[&it.name].clone())).collect();
        let named = list(0..self.columns.len(), |at| format!("c{at} AS {}", self.column(at)));
        Hasher::new(&types, &self.key_names()).checksum(client, &format!("SELECT {named} FROM {}", self.staging)).await
    }

    /// Fails if it has been replaced, emptied or altered. The owner of a table of appended rows may do so with those, though.
    pub async fn check_has_sent_rows(&mut self, client: &Client) -> Result<()> {
        let (mut recorded, identity) =
            (self.contents.take().expect("it has a receipt"), self.description.identity.clone());
        let complaint = format!(
            "{} has been altered, replaced or emptied, and does not hold what was sent to it. \
             Bring that back, or drop the sink and create it again",
            self.name
        );
        if self.key.is_none() {
            ensure!(identity.is_same_table(&recorded.identity), complaint);
        } else if !identity.has_storage_of(&recorded.identity, self.columns) {
            let (mut as_recorded, all) = (self.hasher(), format!("TABLE {}", self.name));
            for Column { name, ty } in self.columns {
                // Others can write to the receipts, and only the name of a type that fits is safe within a query.
                let old = recorded.identity.types.get(name).filter(|old| fits(*ty, old));
                if let Some((old, new)) = old.zip(identity.types.get(name)) {
                    as_recorded.undo_retyping(name, *ty, old, new);
                }
            }
            let found = as_recorded.checksum(client, &all).await.with_context(|| complaint.clone())?;
            ensure!(found.agrees(&recorded.checksum, self.columns.iter().map(|it| &it.name)), complaint);
            if identity.types != recorded.identity.types {
                recorded.is_all_from_sinks &= found.agrees(&recorded.checksum, found.sums.keys());
                recorded.checksum = self.hasher().checksum(client, &all).await?;
            }
        }
        self.contents = Some(Contents { identity, ..recorded });
        Ok(())
    }

    pub async fn write(&mut self, client: &Client, chunk: &Chunk<'_>) -> Result<()> {
        for event in &chunk.events {
            let mut former = event.after.and(event.before);
            let spelling = |at: usize, row| {
                let mut field = Vec::new();
                write_field(&value_at(&chunk.columns[at], row), chunk.types[at], &mut field);
                field
            };
            let is_respelled =
                |row: &mut usize| self.spelled_key.iter().any(|at| spelling(*at, *row) != spelling(*at, event.row()));
            if let Some(row) = former.take_if(is_respelled) {
                self.stage(chunk, row, Staging::Deleted);
            }
            self.stage(chunk, event.row(), event.after.map_or(Staging::Deleted, |_| Staging::Written { former }));
        }
        if self.uncopied.len() + self.uncopied_pairs.len() >= COPY_BYTES { self.copy(client).await } else { Ok(()) }
    }

    fn stage(&mut self, chunk: &Chunk, row: usize, staging: Staging) {
        let write = |row, end: &[u8], out: &mut Vec<u8>| write_row(chunk.columns, &self.printed_types, row, end, out);
        let Some(key) = self.key else { return write(row, b"\tf\n", &mut self.uncopied) };
        let nulls = Vec::from_iter(key.iter().map(|at| chunk.columns[*at].is_null(row)));
        match staging {
            Staging::Deleted => write(row, b"\tt\n", &mut self.uncopied),
            Staging::Written { former: Some(former) } if is_unindexed(&nulls) => {
                write(row, b"\tf\t", &mut self.uncopied_pairs);
                let values = chunk.columns.iter().map(|column| value_at(column, former));
                write_texts(values.zip(self.printed_types.iter().copied()), &mut self.uncopied_pairs);
                self.uncopied_pairs.push(b'\n');
            }
            Staging::Written { .. } => write(row, b"\tf\n", &mut self.uncopied),
        }
        if is_unindexed(&nulls) || matches!(staging, Staging::Deleted) {
            self.null_patterns.insert(nulls);
        }
    }

    async fn copy(&mut self, client: &Client) -> Result<()> {
        let (rows, pairs, all) = (take(&mut self.uncopied), take(&mut self.uncopied_pairs), 0..self.columns.len());
        let target = format!("{} ({}, is_deleted)", self.staging, list(all, |at| format!("c{at}")));
        for (target, rows) in [(&target, rows)].into_iter().chain((!pairs.is_empty()).then_some((&self.staging, pairs)))
        {
            let mut copy = pin!(client.copy_in(&format!("COPY {target} FROM STDIN")).await?);
            copy.send(Cursor::new(rows)).await?;
            copy.finish().await.map_err(|error| self.explain(error))?;
        }
        self.has_staged = true;
        Ok(())
    }

    /// PostgreSQL's own message for a document that it can't parse speaks only of its stack.
    fn explain(&self, error: tokio_postgres::Error) -> anyhow::Error {
        if error.code() != Some(&SqlState::STATEMENT_TOO_COMPLEX) {
            return error.into();
        }
        let remedy = "Make its column a text there, and the sink goes on";
        anyhow::Error::from(error).context(format!("a document is nested too deeply for {}. {remedy}", self.name))
    }

    /// Tells whether the transaction has staged anything.
    async fn end_staging(&mut self, client: &Client) -> Result<bool> {
        if !self.uncopied.is_empty() || !self.uncopied_pairs.is_empty() {
            self.copy(client).await?;
        }
        Ok(take(&mut self.has_staged))
    }

    /// Adds the staged rows to a table without a key. `COPY` would run none of its rules.
    pub async fn append(&mut self, client: &Client) -> Result<()> {
        if self.end_staging(client).await? {
            let (Table { name, staging, .. }, all) = (&*self, 0..self.columns.len());
            let (names, values) = (list(all.clone(), |at| self.column(at)), list(all, |at| format!("c{at}")));
            let insert = format!(
                "INSERT INTO {name} ({names}) OVERRIDING SYSTEM VALUE SELECT {values} FROM {staging} ORDER BY place"
            );
            client.batch_execute(&as_any_writer(&insert)).await?;
        }
        Ok(())
    }

    /// `None` if nothing is left to apply. No key may have been written twice.
    pub async fn end_writing(&mut self, client: &Client) -> Result<Option<Staged<'_>>> {
        let (replaces_rows, has_staged) = (take(&mut self.replaces_rows), self.end_staging(client).await?);
        let (null_patterns, lost_columns) = (take(&mut self.null_patterns), take(&mut self.lost_columns));
        let Some(key) = self.key.filter(|_| has_staged || replaces_rows) else { return Ok(None) };
        let mut staged = Staged {
            table: &self.name,
            staging: &self.staging,
            columns: (0..self.columns.len()).map(|at| self.column(at)).collect(),
            key,
            types: self.columns.iter().map(|column| &*self.checked_types[&column.name]).collect(),
            found_by: FoundBy::Values,
            null_patterns,
            is_snapshot: replaces_rows,
            lost_columns,
            description: &self.description,
            hasher: self.hasher(),
        };
        let found_by = if self.has_had_snapshot { FoundBy::KeyIfSent } else { FoundBy::Key };
        if staged.would_find_more(client, found_by).await?
            && (self.has_had_snapshot || self.is_written_by_sinks(client).await?)
        {
            staged.found_by = found_by;
        }
        Ok(Some(staged))
    }
}
