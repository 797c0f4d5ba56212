//! Runs SQL: DDL as a change of the catalog, a query over the workers' rows at one epoch, a write as a batch.

mod buffer;
mod commit;
mod copy;
mod define;
mod epoch;
mod events;
mod explain;
mod failure;
mod fair;
pub(crate) mod forks;
mod gather;
mod history;
mod identity;
mod locks;
pub(crate) mod members;
mod now;
mod order;
pub(crate) mod outdated;
mod point;
mod policy_indexes;
mod pools;
mod put_off;
mod ranges;
mod reader;
mod recursion;
mod replaced;
mod replan;
mod reply;
mod returning;
mod rewrite;
mod rights;
mod rows;
mod run_ahead;
mod scan;
mod schema;
mod script;
mod select;
mod sieve;
mod snapshot;
mod stored;
mod swap;
pub(crate) mod teams;
mod threads;
mod time_uses;
mod timed;
mod transaction;
mod unique;
mod visible;
mod whole;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_dataflow::OneShot;
use freshet_plan::{Plan, Type, Value};
use freshet_protocol::gateway::{Keys, WriterId};
use freshet_protocol::{Epoch, TableId, TeamId, Timestamp};
use freshet_rows::Batch;
use freshet_sql::{Command, Description, Environment, Explain, Parameter, Select, Settings, Statement, Write};
use tokio::sync::Mutex;

use commit::Commit;
pub use copy::CopyIn;
pub use define::Planner;
use fair::Permits;
pub use identity::counters_after_restore;
use locks::LockGuard;
use rights::{permit, refuse_blind_insert};
pub use rows::Rows;
use schema::{Schema, Scope};
pub(crate) use sieve::columns_read;
use snapshot::KeptSnapshot;
pub(crate) use threads::{Running, Shares, StatementThreads};
use transaction::Transaction;

use crate::limits::{Cores, Memory};
use crate::{Error, Gateway, Grant, Kind, Result};

/// Queries that read from the workers at once. Each may hold a page from every worker.
pub(crate) const QUERIES_MAX: usize = 64;
/// So many more may read, if they are among the first few of their clients.
const SPARE_QUERIES: usize = 32;

pub(crate) struct Limits {
    queries: Permits,
    threads: StatementThreads,
    templates: point::Templates,
    stamps: now::Stamps,
    counters: identity::Counters,
    ranges: Arc<std::sync::Mutex<ranges::Ranges>>,
    runs: events::KnownRuns,
    /// For the changes of the catalog that are no statements.
    administration: Cores,
    /// For changing the plans of running views.
    replanning: Cores,
    /// The statements that may start a build take turns here, and not in a race.
    building: Mutex<()>,
    /// Those that have found a team busy with another build queue up here, by team.
    build_queues: std::sync::Mutex<BTreeMap<TeamId, Arc<Mutex<()>>>>,
}

impl Limits {
    pub fn new(cores: usize, time_limit: Duration, memory: &Memory) -> Limits {
        Limits {
            queries: Permits::new(QUERIES_MAX, SPARE_QUERIES),
            threads: StatementThreads::new(cores, time_limit, memory.statements.clone()),
            administration: Cores::new(1),
            templates: point::Templates::default(),
            stamps: now::Stamps::default(),
            counters: identity::Counters::default(),
            ranges: Default::default(),
            runs: Default::default(),
            replanning: Cores::new(1),
            building: Mutex::default(),
            build_queues: Default::default(),
        }
    }
}

/// One client's statements, in order. Each sees what the earlier ones wrote.
pub struct Session {
    gateway: Gateway,
    /// Whose share of the ingest buffer its writes take.
    client: String,
    min_epoch: Epoch,
    grant: Grant,
    /// What `SET` has done.
    pub settings: Settings,
    /// What its statements have had to say beside their results, until a front end takes it.
    pub notices: Vec<String>,
    /// How many of the rows that it has committed were late, by their table's name, until a front end takes that.
    pub late_rows: BTreeMap<String, u64>,
    /// How many transactions of the present request have changed something.
    changes: u64,
    transaction: Transaction,
    /// The keys over which its last commit has met a conflict.
    contested: Vec<(TableId, Keys)>,
    /// On those keys, while their request runs again.
    lock: Option<LockGuard>,
    /// Whether the running statement is known to be its request's last.
    is_last: bool,
    /// See [`Session::put_off_lookup`].
    held_reply: Option<u64>,
    /// Whether a change has been handed over, and its outcome is not known yet.
    is_in_doubt: bool,
    /// Tells its writes from those of others.
    writer: WriterId,
    kept: Option<KeptSnapshot>,
    /// Of the last statement, if that was a query.
    footprint: reply::Footprint,
    /// See [`Session::check_columns_by`].
    column_check: Option<returning::ColumnCheck>,
}

pub enum Outcome {
    Rows(Box<Rows>),
    /// `rows` is how many were written.
    Done {
        epoch: Epoch,
        rows: u64,
    },
}

impl Gateway {
    pub fn session(&self, client: String, min_epoch: Epoch, grant: Grant) -> Session {
        Session {
            gateway: self.clone(),
            client,
            min_epoch,
            grant,
            settings: Settings::default(),
            notices: Vec::new(),
            changes: 0,
            late_rows: BTreeMap::new(),
            transaction: Transaction::default(),
            contested: Vec::new(),
            lock: None,
            is_last: true,
            held_reply: None,
            is_in_doubt: false,
            writer: rand::random(),
            kept: None,
            footprint: Default::default(),
            column_check: None,
        }
    }
}

impl Session {
    /// Splits a script into its statements. It may begin with its file's byte order mark.
    pub async fn parse(&self, sql: String) -> Result<Vec<Statement>> {
        self.start()?.compute(move || Ok(freshet_sql::parse(sql.strip_prefix('\u{feff}').unwrap_or(&sql))?)).await
    }

    /// Begins a statement, whose work can then be given to the statements' threads.
    pub fn start(&self) -> Result<Running> {
        self.gateway.start_statement(&self.grant)
    }

    /// Runs one statement, as far as its first rows.
    pub async fn run(&mut self, statement: &Statement, parameters: &[Parameter]) -> Result<Outcome> {
        self.check_not_failed(Some(statement))?;
        self.footprint = Default::default();
        if let Some(rows) = self.transaction.ahead.counts.pop_front() {
            return Ok(self.done(rows));
        }
        // As in PostgreSQL, `statement_timeout` does not cut a commit short.
        if let Some(control) = statement.control() {
            self.grant.is_valid()?;
            return self.control(control).await;
        }
        if statement.is_ddl() {
            return self.run_ddl(std::slice::from_ref(statement)).await;
        }
        if statement.touches_rows() {
            self.settings.note_rows_touched();
        }
        self.within_timeout(async |session| session.run_unlimited(statement, parameters).await).await
    }

    /// Runs consecutive DDL statements as one.
    pub async fn run_ddl(&mut self, statements: &[Statement]) -> Result<Outcome> {
        self.check_not_failed(None)?;
        self.settings.check_writable(statements[0].tag())?;
        self.grant.may_administer()?;
        let (running, zone, path) = (self.start()?, self.settings.zone_name(), self.settings.search_path());
        let mut statements: Arc<[_]> = statements
            .iter()
            .map(|statement| statement.clone().in_time_zone(zone.clone()).with_search_path(path.clone()))
            .collect();
        if statements.iter().any(Statement::may_ask) {
            let infer = async |session: &mut Session| {
                let schema = session.schema(&running, true).await?;
                session.gateway.infer_columns(&running, schema.catalog(), statements, &mut session.notices).await
            };
            statements = Box::pin(self.within_timeout(infer)).await?;
        }
        if statements.is_empty() {
            return Ok(self.done(0));
        }
        if statements.iter().any(Statement::may_rewrite) {
            return Box::pin(self.define_with_rewrites(&running, statements)).await.map(|()| self.done(0));
        }
        let define = async |session: &mut Session| match session.is_alone() {
            true => session.define_now(&running, statements, None, None).await,
            false => session.define_later(&running, statements).await,
        };
        self.within_timeout(define).await.map(|()| self.done(0))
    }

    async fn within_timeout<T>(&mut self, work: impl AsyncFnOnce(&mut Session) -> Result<T>) -> Result<T> {
        let Some(limit) = self.settings.statement_timeout() else { return work(self).await };
        tokio::time::timeout(limit, work(self)).await.unwrap_or_else(|_| {
            let error = Error::new(Kind::Invalid, "query_canceled", "canceling statement due to statement timeout");
            Err(Error {
                sqlstate: "57014",
                ..error.hint("Nothing was applied. Ask for less, or set a longer timeout.")
            })
        })
    }

    fn done(&self, rows: u64) -> Outcome {
        Outcome::Done { epoch: self.readable_from(self.min_epoch), rows }
    }

    /// The catalog for the next statement. It must be `exact` for one that reads or writes rows.
    async fn schema(&mut self, running: &Running, exact: bool) -> Result<Schema> {
        let is_confirmed = !self.transaction.is_empty() && self.transaction.has_confirmed_catalog;
        let version = match &mut self.transaction.ddl {
            Some(ddl) => return ddl.schema(running).await,
            None if exact && !is_confirmed => {
                let version = self.gateway.catalog_since(self.min_epoch).await?;
                self.transaction.has_confirmed_catalog = true;
                version
            }
            None => self.gateway.delivery.catalogs().newest().await?,
        };
        Ok(version.into())
    }

    /// A newer catalog in which a statement that has failed may succeed.
    async fn newer_schema(&self, tried: &Schema) -> Option<Schema> {
        let catalogs = self.gateway.delivery.catalogs();
        // Without a leader, the gateway may still have the catalog that made the statement fail.
        let newest = catalogs.certain().await.unwrap_or_else(|_| catalogs.held());
        (self.transaction.ddl.is_none() && newest.catalog.version > tried.stored.catalog.version).then(|| newest.into())
    }

    async fn run_unlimited(&mut self, statement: &Statement, parameters: &[Parameter]) -> Result<Outcome> {
        if let Some(rows) = self.point_query(statement.sql(), parameters).await {
            return Ok(Outcome::Rows(rows.into()));
        }
        let running = self.start()?;
        running.statement().get_or_init(|| statement.clone());
        let mut schema = self.schema(&running, statement.touches_rows()).await?;
        loop {
            // What looks wrong, or gone, may be so only in a catalog that is no longer the newest.
            let error = match self.attempt(&running, &schema, statement, parameters).await {
                // A transaction with DDL of its own can't move on to a newer catalog.
                Err(error) if error.kind == Kind::NotFound && self.transaction.ddl.is_some() => {
                    return Err(commit::conflict("others have dropped or replaced something that it reads"));
                }
                Err(error) if error.kind == Kind::Invalid || error.kind == Kind::NotFound => error,
                Err(error) if error.code == crate::ingest::TABLE_CHANGED => error,
                outcome => return outcome,
            };
            schema = self.newer_schema(&schema).await.ok_or(error)?;
        }
    }

    /// What a statement takes and gives. Only those who may run it are told.
    pub async fn describe(&mut self, statement: Statement, declared: Vec<Option<Type>>) -> Result<Description> {
        self.check_not_failed(Some(&statement))?;
        let running = self.start()?;
        let schema = self.schema(&running, false).await?;
        let attempt = |schema: Schema| {
            let (statement, declared, grant) = (statement.clone(), declared.clone(), self.grant.clone());
            let settings = self.settings.clone();
            let describe = move |environment: &Environment, grant: &Grant| {
                environment.recursions.replace(Some(Default::default()));
                let description = environment.describe(schema.catalog(), &statement, &declared)?;
                let nulls: Vec<_> =
                    description.parameters.iter().map(|ty| Parameter::Typed(Value::Null, *ty)).collect();
                let command = environment.bind(schema.catalog(), &statement, &nulls)?;
                permit(grant, schema.catalog(), &command)?;
                if let Some(plan) = environment.recursions.take().and_then(|it| it.wanted) {
                    permit(grant, schema.catalog(), &recursion::step_of(&command, &plan)?)?;
                }
                Ok(description)
            };
            running.compute(move || {
                Ok(in_session(&grant, settings, Default::default(), |environment| describe(environment, &grant))?.0)
            })
        };
        match attempt(schema.clone()).await {
            Err(error) => attempt(self.newer_schema(&schema).await.ok_or(error)?).await,
            described => described,
        }
    }

    /// Makes later statements see what was written in this epoch by other means.
    pub fn follow(&mut self, epoch: Epoch) {
        self.min_epoch = self.min_epoch.max(epoch);
    }

    /// Applies DDL, together with the writes of its transaction.
    async fn define_now(
        &mut self,
        running: &Running,
        statements: Arc<[Statement]>,
        scope: Option<Arc<Scope>>,
        commit: Option<&mut Commit>,
    ) -> Result<()> {
        let gateway = self.gateway.clone();
        let version = async || gateway.delivery.catalogs().newest().await.ok();
        self.notices.extend(gateway.admit_tables(running, &statements).await?);
        gateway.admit_sinks(running, &statements).await?;
        let before = version().await;
        self.is_in_doubt = true;
        let defined = gateway.define(running, statements, scope, commit).await;
        self.is_in_doubt = false;
        let (epoch, has_acted) = defined?;
        self.follow(epoch);
        self.changes += u64::from(has_acted);
        let versions = before.zip(version().await);
        self.notices.extend(versions.iter().flat_map(|(old, new)| define::row_security_notices(&old.catalog, new)));
        Ok(())
    }

    /// If the statement's `recursions` then want a plan, the outcome is that plan's.
    async fn attempt_step(
        &mut self,
        running: &Running,
        schema: &Schema,
        (statement, parameters): (&Statement, &[Parameter]),
        recursions: &mut freshet_sql::Recursions,
    ) -> Result<Outcome> {
        let (gateway, epoch) = (self.gateway.clone(), self.gateway.delivery.visible().epoch);
        let (version, catalog, statement, parameters) =
            (&schema.stored, schema.clone(), statement.clone(), parameters.to_vec());
        let (grant, settings, tag) = (self.grant.clone(), self.settings.clone(), statement.tag());
        let (reader, sql) = (grant.clone(), running.statement().get().map_or("", Statement::sql));
        let known = std::mem::take(recursions).rewound();
        let bind = move |environment: &Environment| {
            environment.recursions.replace(Some(known));
            let (mut command, named) = environment.bind_with_reads(catalog.catalog(), &statement, &parameters)?;
            let known = environment.recursions.take().expect("it was just given");
            if let Some(plan) = &known.wanted {
                command = recursion::step_of(&command, plan)?;
            }
            permit(&reader, catalog.catalog(), &command)?;
            if let Command::Select(Select { plan, .. }) | Command::Write(Write { plan, .. }) = &mut command {
                catalog.resolve_views(plan);
                catalog.check_copied(plan)?;
            }
            Ok((
                (command, known),
                named,
                environment.reads_claims.get(),
                environment.latest_past.get(),
                environment.reads_statement_time.get(),
            ))
        };
        self.transaction.check_unaltered(&version.catalog)?;
        let own_time = if self.transaction.now.is_some() { Some(gateway.stamp().await?) } else { None };
        match tag {
            "INSERT" | "UPDATE" | "DELETE" => _ = self.begin_write(running, schema).await?,
            "SELECT" => self.fix_now(&version.catalog).await?,
            _ => {}
        }
        let times = (self.transaction.now.unwrap_or_default(), own_time);
        let (((command, known), named, reads_claims, latest_past, reads_own_time), settings) =
            running.compute(move || in_session(&grant, settings, times, bind)).await?;
        *recursions = known;
        self.lend_now(running, schema, &command, own_time.is_none());
        if let Command::Select(Select { plan, .. }) | Command::Write(Write { plan, .. }) = &command {
            if !self.settings.allows_policies() {
                rights::refuse_policies(&self.grant, schema.catalog(), plan, &named)?;
            }
            // A materialized view that the transaction has made is not bound again, and may read any time.
            self.check_history(schema, plan, latest_past <= own_time && self.transaction.ddl.is_none())?;
            self.check_readable(schema, plan, &named).await?;
            self.check_plain_views(schema, named)?;
        }
        let rows = match command {
            Command::Select(select) => {
                if self.transaction.needs_newest && tag == "SELECT" && self.settings.snapshot().is_none() {
                    self.sync().await?;
                }
                self.note_footprint(running, schema, &select.plan, own_time.filter(|_| reads_own_time));
                let by_claims =
                    if reads_claims { select::stored_sources(&select.plan, version) } else { Default::default() };
                let rows = match tag {
                    "SELECT" => self.query(running, schema, select, self.min_epoch).await?,
                    _ => self.select(running, schema, select, self.min_epoch).await?,
                };
                for (source, _) in by_claims {
                    self.grant.share_use_of_claims(&gateway.uplink, (source, sql), rows.epoch);
                }
                // A query that fails does not change a setting with `set_config`.
                if recursions.wanted.is_none() {
                    self.settings.take_values(settings);
                }
                rows
            }
            Command::Write(write) => {
                self.settings.check_writable(tag)?;
                refuse_blind_insert(&self.grant, schema.catalog(), &write, tag)?;
                let written = match self.is_alone() {
                    true => self.write(running, schema, write, None).await?,
                    false => self.write_later(running, schema, write, None).await?,
                };
                return Ok(written.into_outcome());
            }
            Command::Explain(Explain::View(view) | Explain::Analysis(view)) if !schema.is_stored(view) => {
                let message = "the view has no operators before its transaction is committed";
                return Err(freshet_sql::Error::new(freshet_sql::Condition::NOT_IN_PREREQUISITE_STATE, message).into());
            }
            Command::Explain(Explain::Text(text)) => Rows::of_text(epoch, "QUERY PLAN", &text),
            Command::Explain(Explain::View(view)) => {
                let text = explain::explain_view(&version.catalog.as_computed(view), view, &Default::default());
                Rows::of_text(epoch, "QUERY PLAN", &text)
            }
            Command::Explain(Explain::Analysis(view)) => {
                let text = gateway.analyze_view(&version.catalog, view, epoch).await?;
                Rows::of_text(epoch, "QUERY PLAN", &text)
            }
            Command::ShowSinks => {
                Rows::new(epoch, freshet_plan::Sinks::shown_columns(), vec![gateway.show_sinks(schema.catalog())])
            }
            Command::Define | Command::Nothing => return Ok(Outcome::Done { epoch, rows: 0 }),
        };
        self.min_epoch = self.min_epoch.max(rows.epoch);
        Ok(Outcome::Rows(rows.into()))
    }
}

/// Plans as a session with this token and these settings. Also gives the settings as the planning left them.
/// The times are those of an [`Environment`], and matter only for a statement that is going to be run.
fn in_session<T>(
    grant: &Grant,
    settings: Settings,
    (now, statement_time): (Timestamp, Option<Timestamp>),
    plan: impl FnOnce(&Environment) -> Result<T>,
) -> Result<(T, Settings)> {
    let evaluate =
        |plan: &Plan| Ok(OneShot::new(plan, Timestamp(0)).finish()?.iter().flat_map(Batch::to_values).collect());
    let environment = Environment {
        settings: settings.into(),
        may_read: &|name| grant.may_read(name).is_ok(),
        may_write: &|name| grant.may_ingest(name).is_ok(),
        reader: grant.reader().unwrap_or_default(),
        reads_claims: Default::default(),
        latest_past: Default::default(),
        reads_statement_time: Default::default(),
        now,
        statement_time,
        random_uuid: freshet_formats::random_uuid,
        evaluate: &evaluate,
        recursions: Default::default(),
    };
    Ok((plan(&environment)?, environment.settings.into_inner()))
}
