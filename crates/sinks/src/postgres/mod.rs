//! Keeps tables of PostgreSQL equal to views, or appends the views' new rows to them.
//!
//! One transaction changes all of a sink's tables, and their rows in `freshet_sinks`. It begins by locking those rows and
//! comparing their receipts with the one that this gateway last saw, so no span is applied twice.

mod table;

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use freshet_plan::{PostgresSink, SinkStart, SinkView};
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls};
use tokio_util::task::AbortOnDropHandle;

use self::table::{Table, create_table};
use crate::destination::{Destination, Receipt, Target};
use crate::events::{Chunk, Position};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
/// A commit must be durable before the backlog is deleted, and a frozen gateway must not hold its locks for long. The
/// staging tables have no statistics, so the planner is kept from scanning a large table for a few keys.
const SESSION_SETTINGS: &str = "SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres'; SET TimeZone = 'UTC'; \
    SET search_path = pg_catalog; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = '20s'; \
    SET lock_timeout = '30s'; SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_seqscan = off; SET jit = off; \
    SET default_transaction_isolation = 'read committed'; SET client_min_messages = error; SET row_security = off; \
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";

pub struct Postgres<'a> {
    target: &'a Target<'a>,
    client: Client,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
    /// The qualified name of `freshet_sinks`.
    receipts: String,
    tables: Vec<Table<'a>>,
    is_in_transaction: bool,
}

/// Does all that a first transaction does, and rolls it back.
pub async fn check(target: &Target<'_>, to: &PostgresSink) -> Result<()> {
    let mut postgres = Postgres::prepare(target, to).await?;
    let receipts = postgres.lock_receipts().await?;
    for (table, receipt) in postgres.tables.iter_mut().zip(receipts) {
        let would_delete =
            receipt.is_none() && target.sink.settings.is_keyed() && target.run.start == SinkStart::Snapshot;
        table.check(&postgres.client, would_delete).await?;
    }
    Ok(postgres.client.batch_execute("ROLLBACK").await?)
}

impl<'a> Postgres<'a> {
    pub async fn open(target: &'a Target<'a>, to: &PostgresSink) -> Result<Self> {
        let postgres = Postgres::prepare(target, to).await?;
        postgres.resume().await?;
        let is_missing = target.known().commits > 0 && postgres.tables.iter().any(|table| table.is_new);
        ensure!(!is_missing, "one of its tables is gone. Bring that back, or drop the sink and create it again");
        postgres.client.batch_execute("COMMIT").await?;
        Ok(postgres)
    }

    /// Connects, and creates what is missing, in a transaction that it leaves open.
    async fn prepare(target: &'a Target<'a>, PostgresSink { database, schema }: &PostgresSink) -> Result<Self> {
        let mut config = Config::new();
        config.user(&database.settings["user"]).dbname(&database.name).application_name("freshet");
        if let Some(secret) = &database.password_secret {
            config.password(target.context.secret(secret).await.map_err(anyhow::Error::msg)?);
        }
        let connect = async {
            let socket = freshet_sources::connect_to_postgres(database).await.map_err(anyhow::Error::from_boxed)?;
            // The socket has TLS already, if it is to have any.
            anyhow::Ok(config.ssl_mode(SslMode::Disable).connect_raw(socket, NoTls).await?)
        };
        let (client, connection) =
            tokio::time::timeout(CONNECT_TIME_MAX, connect).await.map_err(|_| anyhow!("it does not answer"))??;
        let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
        client.batch_execute(SESSION_SETTINGS).await?;
        client.batch_execute("BEGIN").await?;

        // IF NOT EXISTS would need the right to create what is there already.
        let schema = escape_identifier(schema);
        let receipts = format!("{schema}.freshet_sinks");
        if client.query_one("SELECT to_regnamespace($1) IS NULL", &[&schema]).await?.try_get(0)? {
            client.batch_execute(&format!("CREATE SCHEMA {schema}")).await?;
        }
        create_table(&client, &receipts, "table_name text PRIMARY KEY, sink text, epoch bigint, receipt text").await?;
        let mut tables = Vec::new();
        for (number, view) in target.sink.views.iter().enumerate() {
            tables.push(Table::prepare(&client, &schema, view, number, target.sink.settings.is_keyed()).await?);
        }
        Ok(Postgres { target, client, _connection, receipts, tables, is_in_transaction: false })
    }

    fn table_names(&self) -> Vec<&str> {
        self.target.sink.views.iter().map(SinkView::table_name).collect()
    }

    /// The receipt of each table. A table that has no row gets an empty one, so that there is something to lock.
    async fn lock_receipts(&self) -> Result<Vec<Option<Receipt>>> {
        let lock = format!(
            "INSERT INTO {} AS old (table_name) VALUES ($1) ON CONFLICT (table_name) DO UPDATE SET sink = old.sink RETURNING receipt",
            self.receipts
        );
        let mut receipts = Vec::new();
        for name in self.table_names() {
            let row = self.client.query_one(&lock, &[&name]).await?;
            receipts.push(row.try_get::<_, Option<&str>>(0)?.map(serde_json::from_str).transpose()?);
        }
        Ok(receipts)
    }

    async fn resume(&self) -> Result<()> {
        self.lock_receipts().await?.iter().try_for_each(|receipt| self.target.resume_from(receipt.as_ref()))
    }

    async fn begin(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.is_in_transaction, true) {
            return Ok(());
        }
        self.client.batch_execute("BEGIN").await?;
        let commits = self.target.known().commits;
        self.resume().await?;
        ensure!(self.target.known().commits == commits, "another gateway has written meanwhile");
        if commits == 0 && self.target.sink.settings.merges_epochs() && self.target.run.start != SinkStart::Now {
            for table in &self.tables {
                table.clear(&self.client).await?;
            }
        }
        Ok(())
    }
}

impl Destination for Postgres<'_> {
    async fn write(&mut self, chunk: &Chunk<'_>) -> Result<()> {
        self.begin().await?;
        self.tables[chunk.view].write(&self.client, chunk).await
    }

    async fn commit(&mut self, position: Position) -> Result<()> {
        // The first commit takes the tables over, even if the views are empty.
        if !self.is_in_transaction && self.target.known().commits > 0 {
            return Ok(());
        }
        self.begin().await?;
        for table in &mut self.tables {
            table.apply(&self.client).await?;
        }
        let (receipt, epoch) =
            (self.target.receipt(position), self.target.context.gateway.uplink.public(position.epoch));
        let update =
            format!("UPDATE {} SET sink = $1, epoch = $2, receipt = $3 WHERE table_name = ANY($4)", self.receipts);
        let (text, names) = (serde_json::to_string(&receipt)?, self.table_names());
        self.client.execute(&update, &[&self.target.name, &(epoch.0 as i64), &text, &names]).await?;
        self.client.batch_execute("COMMIT").await?;
        self.is_in_transaction = false;
        self.target.advance(position, receipt.commits);
        Ok(())
    }
}
