//! Keeps tables of PostgreSQL equal to views, or appends the views' new rows to them.
//!
//! One transaction changes all of a sink's tables, and their rows in `freshet_sinks`. It begins by locking those rows and
//! comparing their receipts with the one that this gateway last saw, so no span is applied twice. The receipts also tell
//! whether the tables are still the same, and whose rows they hold: see [`contents`].

mod apply;
mod cascades;
mod checksum;
mod contents;
mod long_keys;
mod proof;
mod references;
mod session;
mod table;
mod types;

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use freshet_plan::{PostgresSink, SinkStart, Sinks};
use freshet_sql::Condition;
use postgres_protocol::escape::escape_identifier;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls};
use tokio_util::task::AbortOnDropHandle;

use self::contents::Contents;
use self::references::References;
use self::session::as_any_writer;
use self::table::{Table, create_table};
use crate::destination::{CHECK_TIME_MAX, Destination, IDLE_CHECK_INTERVAL, Receipt, Target, refusal};
use crate::events::{Chunk, Position};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Postgres<'a> {
    target: &'a Target<'a>,
    client: Client,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
    /// The qualified name of `freshet_sinks`.
    receipts: String,
    tables: Vec<Table<'a>>,
    is_in_transaction: bool,
    /// When the tables were last compared with their receipts.
    checked: Instant,
}

/// Does all that a first transaction does, and rolls it back. `sinks` are all of the cluster's, as the statement leaves them.
pub async fn check(target: &Target<'_>, to: &PostgresSink, sinks: &Sinks) -> Result<()> {
    let mut postgres = Postgres::prepare(target, to).await?;
    let receipts = postgres.lock_receipts().await?;
    postgres.check_tables_are_free(&receipts, sinks)?;
    for table in &mut postgres.tables {
        table.describe(&postgres.client, &postgres.receipts).await?;
        table.try_statements(&postgres.client).await?;
    }
    let check_rows = async {
        for (table, receipt) in postgres.tables.iter().zip(&receipts) {
            if replaces_rows(target) && !receipt.as_ref().is_some_and(|receipt| target.is_own(receipt)) {
                table.check_may_replace_rows(&postgres.client).await?;
            }
        }
        Ok(postgres.client.batch_execute("ROLLBACK").await?)
    };
    // A large table may take longer to read than a statement should wait. The transaction that deletes reads it in any case.
    tokio::time::timeout(CHECK_TIME_MAX / 2, check_rows).await.unwrap_or(Ok(()))
}

/// Whether the run's first transaction replaces all rows of its tables.
fn replaces_rows(target: &Target) -> bool {
    target.sink.settings.is_keyed() && target.run.start != SinkStart::Now
}

impl<'a> Postgres<'a> {
    pub async fn open(target: &'a Target<'a>, to: &PostgresSink) -> Result<Self> {
        let mut postgres = Postgres::prepare(target, to).await?;
        postgres.resume().await?;
        let is_missing = target.known().commits > 0 && postgres.tables.iter().any(|table| table.is_new);
        ensure!(!is_missing, "one of its tables is gone. Bring that back, or drop the sink and create it again");
        for table in &mut postgres.tables {
            table.describe(&postgres.client, &postgres.receipts).await?;
        }
        postgres.client.batch_execute("COMMIT").await?;
        if target.known().commits > 0 && !postgres.tables.iter().all(Table::is_as_recorded) {
            postgres.begin().await?;
            postgres.commit(target.known().position).await?;
        }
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
        client.batch_execute(&session::opening()).await?;
        client.batch_execute("BEGIN").await?;
        client.batch_execute(&session::create_text_function()).await?;

        // Of two sinks that create the schema or `freshet_sinks` at once, one would fail. So they take turns.
        const LOCK_IF_MISSING: &str = "SELECT pg_advisory_xact_lock(hashtext('freshet_sinks')) \
            WHERE NOT EXISTS (SELECT FROM pg_tables WHERE schemaname = $1::text::name AND tablename = 'freshet_sinks')";
        client.execute(LOCK_IF_MISSING, &[schema]).await?;
        // IF NOT EXISTS would need the right to create what is there already.
        let schema = escape_identifier(schema);
        let receipts = format!("{schema}.freshet_sinks");
        if client.query_one("SELECT to_regnamespace($1) IS NULL", &[&schema]).await?.try_get(0)? {
            client.batch_execute(&format!("CREATE SCHEMA {schema}")).await?;
        }
        create_table(&client, &receipts, "table_name text PRIMARY KEY, sink text, epoch bigint, receipt text").await?;
        let mut tables = Vec::new();
        for number in 0..target.sink.views.len() {
            tables.push(Table::prepare(&client, &schema, target.sink, number).await?);
        }
        Ok(Postgres {
            target,
            client,
            _connection,
            receipts,
            tables,
            is_in_transaction: false,
            checked: Instant::now(),
        })
    }

    /// The receipt of each table. A table that has no row gets an empty one, so that there is something to lock.
    async fn lock_receipts(&mut self) -> Result<Vec<Option<Receipt<Contents>>>> {
        let lock = format!(
            "INSERT INTO {} AS old (table_name) VALUES ($1) ON CONFLICT (table_name) DO UPDATE SET sink = old.sink RETURNING receipt",
            self.receipts
        );
        let mut receipts = Vec::new();
        for (view, table) in self.target.sink.views.iter().zip(&mut self.tables) {
            let row = self.client.query_one(&lock, &[&view.table_name()]).await?;
            let receipt: Option<Receipt<Contents>> =
                row.try_get::<_, Option<&str>>(0)?.map(serde_json::from_str).transpose()?;
            table.contents = receipt.as_ref().and_then(|receipt| receipt.destination.clone());
            receipts.push(receipt);
        }
        Ok(receipts)
    }

    /// The catalog can't tell that two addresses are of one database, but the receipts can.
    fn check_tables_are_free(&self, receipts: &[Option<Receipt<Contents>>], sinks: &Sinks) -> Result<()> {
        for (view, receipt) in self.target.sink.views.iter().zip(receipts) {
            if let Some(other) = receipt.as_ref().and_then(|receipt| self.target.other_sink_of(receipt, sinks)) {
                let message = format!("sink \"{other}\" already writes to the table \"{}\"", view.table_name());
                return Err(refusal(Condition::DUPLICATE_OBJECT, message, "Choose another postgres_schema."));
            }
        }
        Ok(())
    }

    async fn resume(&mut self) -> Result<()> {
        let receipts = self.lock_receipts().await?;
        receipts.iter().try_for_each(|receipt| self.target.resume_from(receipt.as_ref()))?;
        self.check_tables_are_free(&receipts, &self.target.context.gateway.delivery.catalogs().held().catalog.sinks)
    }

    async fn begin(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.is_in_transaction, true) {
            return Ok(());
        }
        self.client.batch_execute("BEGIN").await?;
        let commits = self.target.known().commits;
        self.resume().await?;
        ensure!(self.target.known().commits == commits, "another gateway has written meanwhile");
        for table in &mut self.tables {
            table.describe(&self.client, &self.receipts).await?;
            match commits {
                0 if replaces_rows(self.target) => table.begin_snapshot(&self.client).await?,
                1.. if table.contents.is_some() => table.check_has_sent_rows(&self.client).await?,
                _ => table.take_as_it_is(&self.client).await?,
            }
        }
        self.checked = Instant::now();
        Ok(())
    }

    async fn append_staged(&mut self) -> Result<()> {
        let names = Vec::from_iter(self.tables.iter().map(|table| &*table.name));
        for at in References::among(&self.client, &names).await?.order(names.len()) {
            self.tables[at].append(&self.client).await?;
        }
        Ok(())
    }

    async fn apply_staged(&mut self) -> Result<()> {
        if !self.target.sink.settings.is_keyed() {
            return self.append_staged().await;
        }
        let own = Vec::from_iter(self.tables.iter().map(Table::as_own));
        let (mut changed, mut staged) = (Vec::new(), Vec::new());
        for (at, table) in self.tables.iter_mut().enumerate() {
            if let Some(rows) = table.end_writing(&self.client).await? {
                changed.push(at);
                staged.push(rows);
            }
        }
        if !staged.is_empty() {
            for (at, change) in changed.into_iter().zip(apply::apply(&self.client, &own, staged).await?) {
                self.tables[at].contents.as_mut().expect("the transaction has begun").checksum.add(&change, 1);
            }
        }
        Ok(())
    }

    /// Whether a table is no longer as its receipt describes it. The database is asked only now and then.
    async fn has_changed_table(&mut self) -> Result<bool> {
        if self.checked.elapsed() > IDLE_CHECK_INTERVAL {
            for table in &mut self.tables {
                table.describe(&self.client, &self.receipts).await?;
            }
            self.checked = Instant::now();
        }
        Ok(!self.tables.iter().all(Table::is_as_recorded))
    }
}

impl Destination for Postgres<'_> {
    async fn write(&mut self, chunk: &Chunk<'_>) -> Result<()> {
        self.begin().await?;
        self.tables[chunk.view].write(&self.client, chunk).await
    }

    async fn commit(&mut self, position: Position) -> Result<()> {
        // The first commit takes the tables over, even if the views are empty.
        let is_first = self.target.known().commits == 0;
        let may_prove = position > self.target.known().position && self.tables.iter().any(Table::awaits_proof);
        if !self.is_in_transaction && !is_first && !may_prove && !self.has_changed_table().await? {
            return Ok(());
        }
        self.begin().await?;
        let epoch = self.target.context.gateway.uplink.public(position.epoch).0 as i64;
        let update = format!("UPDATE {} SET sink = $1, epoch = $2, receipt = $3 WHERE table_name = $4", self.receipts);
        let mut receipt = self.target.receipt(position, Contents::default());
        self.apply_staged().await?;
        for (view, table) in self.target.sink.views.iter().zip(&mut self.tables) {
            if table.awaits_proof() {
                proof::compare_with_view(self.target, &self.client, table, view, position.epoch).await?;
            }
            receipt.destination.clone_from(&table.contents);
            let text = serde_json::to_string(&receipt)?;
            self.client.execute(&update, &[&self.target.name, &epoch, &text, &view.table_name()]).await?;
        }
        self.client.batch_execute(&as_any_writer("COMMIT")).await?;
        self.is_in_transaction = false;
        self.target.advance(position, receipt.commits);
        Ok(())
    }
}
