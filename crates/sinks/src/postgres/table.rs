//! One table of a sink. Changes by key are copied to a temporary staging table, and applied from there in bulk.

use std::collections::BTreeSet;
use std::io::Cursor;
use std::pin::pin;

use anyhow::Result;
use freshet_gateway::Error;
use freshet_plan::{Column, SinkView, Type, Value, visible};
use freshet_rows::value_at;
use freshet_scalar::{print, type_name};
use freshet_sql::Condition;
use futures::SinkExt;
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::destination::mismatch;
use crate::events::Chunk;

/// Rows are gathered up to this size for one `COPY`.
const COPY_BYTES: usize = 1 << 20;

pub struct Table<'a> {
    /// Qualified and quoted.
    name: String,
    /// Its columns are `c0`, `c1` and so on, and then `is_deleted`.
    staging: String,
    columns: &'a [Column],
    /// `None` if rows are only appended.
    key: Option<&'a [usize]>,
    /// Whether it has just been created.
    pub is_new: bool,
    /// In the text format of `COPY`.
    uncopied: Vec<u8>,
    has_staged: bool,
    /// For the staged rows that need a `DELETE`: which of the key's columns are NULL. No unique index matches a NULL, so
    /// a row with one is deleted even if it is only replaced.
    deletions: BTreeSet<Vec<bool>>,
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
    pub async fn prepare(
        client: &Client,
        schema: &str,
        view: &'a SinkView,
        number: usize,
        is_keyed: bool,
    ) -> Result<Self> {
        let mut table = Table {
            name: format!("{schema}.{}", escape_identifier(view.table_name())),
            staging: format!("pg_temp.freshet_{number}"),
            columns: visible(&view.columns),
            key: view.key.as_deref().filter(|_| is_keyed),
            is_new: false,
            uncopied: Vec::new(),
            has_staged: false,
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

    async fn check_columns(&self, client: &Client) -> Result<()> {
        const COLUMNS: &str = "SELECT attname::text, format_type(atttypid, atttypmod), \
            attnotnull AND NOT atthasdef AND attidentity = '' \
            FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped";
        let (table, mut missing) = (&self.name, Vec::from_iter(self.columns));
        for row in client.query(COLUMNS, &[table]).await? {
            let (name, found, is_required): (&str, &str, bool) = (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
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

    /// Runs each statement on no rows. `must_be_empty` protects rows that no sink has written.
    pub async fn check(&mut self, client: &Client, must_be_empty: bool) -> Result<()> {
        let refusal =
            |condition, message: String, hint| Error::from(freshet_sql::Error::new(condition, message)).hint(hint);
        if must_be_empty && client.query_opt(&format!("SELECT FROM {} LIMIT 1", self.name), &[]).await?.is_some() {
            let message =
                format!("{} has rows that no sink has written, and the snapshot would delete them", self.name);
            let hint = "Empty the table, or choose another postgres_schema.";
            return Err(refusal(Condition::NOT_IN_PREREQUISITE_STATE, message, hint).into());
        }
        self.copy(client).await?;
        self.deletions.extend(self.key.map(|key| vec![false; key.len()]));
        self.apply(client).await.map_err(|error| match error.downcast_ref().and_then(tokio_postgres::Error::code) {
            Some(&SqlState::INVALID_COLUMN_REFERENCE) => {
                let message = format!("{} has no unique index on the columns of the view's key", self.name);
                refusal(Condition::INVALID_COLUMN_REFERENCE, message, "Create one, or let the sink create the table.")
                    .into()
            }
            _ => error,
        })
    }

    /// Unlike `TRUNCATE`, this lets readers see the old rows until the transaction has put in the new ones.
    pub async fn clear(&self, client: &Client) -> Result<()> {
        Ok(client.batch_execute(&format!("DELETE FROM {}", self.name)).await?)
    }

    pub async fn write(&mut self, client: &Client, chunk: &Chunk<'_>) -> Result<()> {
        for event in &chunk.events {
            for (column, ty) in chunk.columns.iter().zip(chunk.types) {
                write_field(&value_at(column, event.row()), *ty, &mut self.uncopied);
                self.uncopied.push(b'\t');
            }
            if let Some(key) = self.key {
                self.uncopied.push(if event.after.is_none() { b't' } else { b'f' });
                let nulls = || key.iter().map(|at| chunk.columns[*at].is_null(event.row()));
                if event.after.is_none() || key.is_empty() || nulls().any(|is_null| is_null) {
                    self.deletions.insert(nulls().collect());
                }
            } else {
                self.uncopied.pop();
            }
            self.uncopied.push(b'\n');
        }
        if self.uncopied.len() >= COPY_BYTES { self.copy(client).await } else { Ok(()) }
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

    /// Applies all that was written. No key may have been written twice.
    pub async fn apply(&mut self, client: &Client) -> Result<()> {
        if !self.uncopied.is_empty() {
            self.copy(client).await?;
        }
        let Some(key) = self.key.filter(|_| std::mem::take(&mut self.has_staged)) else { return Ok(()) };
        let (deletions, mut script) = (std::mem::take(&mut self.deletions), String::new());
        let (Table { name, staging, .. }, all) = (&*self, 0..self.columns.len());
        for nulls in deletions {
            let rows = if key.is_empty() || nulls.contains(&true) { "true" } else { "staged.is_deleted" };
            script += &format!("DELETE FROM {name} AS stored USING {staging} AS staged WHERE {rows}");
            for (at, is_null) in key.iter().zip(nulls) {
                let column = self.column(*at);
                script += &match is_null {
                    true => format!(" AND stored.{column} IS NULL AND staged.c{at} IS NULL"),
                    false => format!(" AND stored.{column} = staged.c{at}"),
                };
            }
            script += ";";
        }
        let (columns, values) = (list(all.clone(), |at| self.column(at)), list(all.clone(), |at| format!("c{at}")));
        script +=
            &format!("INSERT INTO {name} AS stored ({columns}) SELECT {values} FROM {staging} WHERE NOT is_deleted");
        if !key.is_empty() {
            let assignments = list(all, |at| format!("{0} = excluded.{0}", self.column(at)));
            script += &format!(
                " ON CONFLICT ({}) DO UPDATE SET {assignments}",
                list(key.iter().copied(), |at| self.column(at))
            );
        }
        Ok(client.batch_execute(&script).await?)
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
            Type::Json | Type::Jsonb => ["json", "jsonb"].contains(&found),
            Type::Time | Type::Timestamp | Type::TimestampTz => found.replace("(6)", "") == type_name(ty),
            Type::Array(element) => found.strip_suffix("[]").is_some_and(|found| fits(element.ty(), found)),
            _ => false,
        }
}
