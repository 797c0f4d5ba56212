//! Runs SQL: DDL as a change of the catalog, a query over the workers' rows at one epoch, a write as a batch.

mod define;
mod explain;
mod failure;
mod order;
mod point;
mod pools;
mod reader;
mod replan;
mod rights;
mod rows;
mod scan;
mod select;
mod snapshot;
mod swap;
mod threads;
mod visible;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_dataflow::OneShot;
use freshet_delivery::Version;
use freshet_plan::{Plan, Type, Value};
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_rows::Batch;
use freshet_sql::{Command, Condition, Description, Environment, Explain, Parameter, Settings, Statement};
use tokio::sync::{Mutex, Semaphore};
use tokio_util::sync::DropGuard;

pub(crate) use define::Planner;
use failure::{Created, Effect, Written, can_be_undone};
use rights::{permit, refuse_blind_insert};
pub use rows::Rows;
pub(crate) use threads::{Running, StatementThreads};

use crate::limits::{Cores, Memory};
use crate::{Error, Gateway, Grant, Kind, Result};

/// Queries that read from the workers at once. Each may hold a page from every worker.
const QUERIES_MAX: usize = 64;

pub(crate) struct Limits {
    queries: Arc<Semaphore>,
    threads: StatementThreads,
    templates: point::Templates,
    /// For the changes of the catalog that are no statements.
    administration: Cores,
    /// For planning the views again by new statistics.
    replanning: Cores,
    /// The cluster builds for one request at a time, so this gateway's others wait here and not in a race.
    building: Mutex<()>,
}

impl Limits {
    pub fn new(cores: usize, time_limit: Duration, memory: &Memory) -> Limits {
        Limits {
            queries: Semaphore::new(QUERIES_MAX).into(),
            threads: StatementThreads::new(cores, time_limit, memory.statements.clone()),
            administration: Cores::new(1),
            templates: point::Templates::default(),
            replanning: Cores::new(1),
            building: Mutex::default(),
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
    /// How many statements of the present request have changed something.
    changes: u64,
    written: BTreeMap<TableId, Written>,
    /// Whether a change has been handed over, and its outcome is not known yet.
    is_in_doubt: bool,
    /// While it is held, the workers are asked to keep the transaction's snapshot.
    snapshot_keeper: Option<DropGuard>,
}

/// How far a script has come.
#[derive(Default)]
struct Progress {
    /// The position of the statement that is running.
    running: usize,
    /// The DDL among this many statements has been applied.
    defined: usize,
    /// What that DDL has made, if more DDL is to follow.
    created: Vec<Created>,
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
            changes: 0,
            written: BTreeMap::new(),
            is_in_doubt: false,
            snapshot_keeper: None,
        }
    }
}

impl Session {
    /// Splits a script into its statements.
    pub async fn parse(&self, sql: String) -> Result<Vec<Statement>> {
        self.start()?.compute(move || Ok(freshet_sql::parse(&sql)?)).await
    }

    /// Begins a statement, whose work can then be given to the statements' threads.
    pub(crate) fn start(&self) -> Result<Running> {
        self.gateway.start_statement(&self.grant)
    }

    /// Runs a request's statements, and gives the last one's outcome.
    ///
    /// Its DDL is one change of the catalog, made where the first such statement stands. A statement that drops or changes
    /// something can't be moved ahead of a query or a write, so one that follows them starts a second change, and
    /// the first must then be one that can be undone. Either way nothing runs unless
    /// every statement is valid.
    pub async fn run_script(&mut self, statements: Vec<Statement>) -> Result<Outcome> {
        if statements.iter().any(Statement::is_ddl) {
            self.grant.may_administer()?;
        }
        if statements.len() > 1 && !statements.iter().all(Statement::is_ddl) {
            self.rehearse(statements.clone()).await?;
            check_ddl_is_atomic(&statements)?;
        }
        let mut progress = Progress::default();
        let error = match self.run_in_order(&statements, &mut progress).await {
            Err(error) if self.changes > 0 => error,
            outcome => return outcome,
        };
        // A request's DDL is to apply whole or not at all.
        let Progress { running, defined, created } = progress;
        let mut note = String::new();
        if !created.is_empty() && error.kind != Kind::Unavailable && self.undo(&created).await.unwrap_or(false) {
            note = ", and the request's DDL was undone".into();
        } else if statements[running..defined.max(running)].iter().any(Statement::is_ddl) {
            note = format!(" after the DDL up to statement {defined} was applied");
        }
        if self.changes == 0 {
            return Err(error);
        }
        Err(Error { message: format!("statement {} failed{note}: {error}", running + 1), ..error })
    }

    async fn run_in_order(&mut self, statements: &[Statement], progress: &mut Progress) -> Result<Outcome> {
        let mut outcome = Outcome::Done { epoch: self.gateway.delivery.visible().epoch, rows: 0 };
        for (index, statement) in statements.iter().enumerate() {
            if let Outcome::Rows(rows) = &mut outcome {
                while rows.next().await?.is_some() {}
            }
            drop(outcome);
            progress.running = index;
            outcome = if !statement.is_ddl() {
                self.run(statement, &[]).await?
            } else if index < progress.defined {
                Outcome::Done { epoch: self.min_epoch, rows: 0 }
            } else {
                let end = index + one_change(&statements[index..]);
                let change: Arc<[_]> = statements[index..end].iter().filter(|other| other.is_ddl()).cloned().collect();
                let is_last = !statements[end..].iter().any(Statement::is_ddl);
                let created = if is_last { Vec::new() } else { self.creations(change.clone()).await? };
                let outcome = self.define(change).await?;
                (progress.defined, progress.created) = (end, created);
                outcome
            };
        }
        Ok(outcome)
    }

    /// Runs one statement, as far as its first rows.
    pub async fn run(&mut self, statement: &Statement, parameters: &[Parameter]) -> Result<Outcome> {
        if let Some(control) = statement.control() {
            self.grant.is_valid()?;
            self.settings.apply(control)?;
            return Ok(Outcome::Done { epoch: self.gateway.delivery.visible().epoch, rows: 0 });
        }
        let Some(limit) = self.settings.statement_timeout() else {
            return self.run_unlimited(statement, parameters).await;
        };
        tokio::time::timeout(limit, self.run_unlimited(statement, parameters)).await.unwrap_or_else(|_| {
            let error = Error::new(Kind::Invalid, "query_canceled", "canceling statement due to statement timeout");
            Err(Error {
                sqlstate: "57014",
                ..error.hint("Nothing was applied. Ask for less, or set a longer timeout.")
            })
        })
    }

    async fn run_unlimited(&mut self, statement: &Statement, parameters: &[Parameter]) -> Result<Outcome> {
        if statement.is_ddl() {
            return self.define([statement.clone()].into()).await;
        }
        if let Some(rows) = self.point_query(statement.sql(), parameters).await {
            return Ok(Outcome::Rows(rows.into()));
        }
        let running = self.start()?;
        let mut version = match statement.touches_rows() {
            true => self.gateway.catalog_since(self.min_epoch).await?,
            false => self.gateway.delivery.catalogs().newest().await?,
        };
        loop {
            // What looks wrong, or gone, may be so only in a catalog that is no longer the newest.
            let error = match self.attempt(&running, &version, statement, parameters).await {
                Err(error) if error.kind == Kind::Invalid || error.kind == Kind::NotFound => error,
                Err(error) if error.code == crate::ingest::TABLE_CHANGED => error,
                outcome => return outcome,
            };
            match self.gateway.delivery.catalogs().certain().await {
                Ok(newer) if newer.catalog.version > version.catalog.version => version = newer,
                _ => return Err(error),
            }
        }
    }

    /// What a statement takes and gives. Only those who may run it are told.
    pub async fn describe(&self, statement: Statement, declared: Vec<Option<Type>>) -> Result<Description> {
        let running = self.start()?;
        let attempt = |version: Arc<Version>| {
            let (statement, declared, grant) = (statement.clone(), declared.clone(), self.grant.clone());
            let (catalog, settings) = (version.clone(), self.settings.clone());
            let describe = move |environment: &Environment, grant: &Grant| {
                let description = environment.describe(&catalog.catalog, &statement, &declared)?;
                let nulls: Vec<_> =
                    description.parameters.iter().map(|ty| Parameter::Typed(Value::Null, *ty)).collect();
                permit(grant, &catalog.catalog, &environment.bind(&catalog.catalog, &statement, &nulls)?)?;
                Ok(description)
            };
            running.compute(move || Ok(in_session(&grant, settings, |environment| describe(environment, &grant))?.0))
        };
        match attempt(self.gateway.delivery.catalogs().newest().await?).await {
            Err(_) => attempt(self.gateway.delivery.catalogs().certain().await?).await,
            described => described,
        }
    }

    /// Makes later statements see what was written in this epoch by other means.
    pub fn follow(&mut self, epoch: Epoch) {
        self.min_epoch = self.min_epoch.max(epoch);
    }

    async fn define(&mut self, statements: Arc<[Statement]>) -> Result<Outcome> {
        self.settings.check_writable(statements[0].tag())?;
        self.grant.may_administer()?;
        let (gateway, running) = (self.gateway.clone(), self.start()?);
        let version = async || gateway.delivery.catalogs().newest().await.ok().map(|it| it.catalog.version);
        let before = version().await;
        self.is_in_doubt = true;
        let defined = gateway.define(&running, statements).await;
        self.settle(match &defined {
            Ok(_) if before.is_none() || version().await != before => Effect::Changed,
            Err(error) if matches!(error.kind, Kind::Unavailable | Kind::Internal | Kind::PartlyApplied) => {
                Effect::Unknown
            }
            _ => Effect::Nothing,
        });
        let epoch = defined?;
        self.min_epoch = self.min_epoch.max(epoch);
        Ok(Outcome::Done { epoch, rows: 0 })
    }

    async fn attempt(
        &mut self,
        running: &Running,
        version: &Arc<Version>,
        statement: &Statement,
        parameters: &[Parameter],
    ) -> Result<Outcome> {
        if statement.tag() == "SELECT" {
            self.take_snapshot(version).await?;
        }
        let (gateway, epoch) = (self.gateway.clone(), self.gateway.delivery.visible().epoch);
        let (catalog, statement, parameters) = (version.clone(), statement.clone(), parameters.to_vec());
        let (grant, settings, tag) = (self.grant.clone(), self.settings.clone(), statement.tag());
        let bind = move |environment: &Environment| Ok(environment.bind(&catalog.catalog, &statement, &parameters)?);
        let (command, settings) = running.compute(move || in_session(&grant, settings, bind)).await?;
        permit(&self.grant, &version.catalog, &command)?;
        refuse_blind_insert(&self.grant, &version.catalog, &command, tag)?;
        let rows = match command {
            Command::Select(select) => {
                let rows = self.select(running, version, select, self.min_epoch).await?;
                // A query that fails does not change a setting with `set_config`.
                self.settings = settings;
                if tag == "SELECT" {
                    self.settings.note_query(rows.epoch);
                }
                rows
            }
            Command::Write(write) => {
                self.settings.check_writable(tag)?;
                let written = self.write(running, version, write).await?;
                return Ok(Outcome::Done { epoch: written.epoch, rows: written.rows });
            }
            Command::Explain(Explain::Text(text)) => Rows::of_text(epoch, "QUERY PLAN", &text),
            Command::Explain(Explain::View(view)) => Rows::of_text(
                epoch,
                "QUERY PLAN",
                &freshet_sharing::explain(&version.catalog.as_computed(view), view, freshet_sql::describe_operator),
            ),
            Command::Explain(Explain::Analysis(view)) => {
                let text = gateway.analyze_view(&version.catalog, view, epoch).await;
                Rows::of_text(epoch, "QUERY PLAN", &text)
            }
            Command::Define | Command::Nothing => return Ok(Outcome::Done { epoch, rows: 0 }),
        };
        self.min_epoch = self.min_epoch.max(rows.epoch);
        Ok(Outcome::Rows(rows.into()))
    }

    /// Goes through the statements on a copy of the catalog.
    async fn rehearse(&self, statements: Vec<Statement>) -> Result<()> {
        let version = self.gateway.delivery.catalogs().certain().await?;
        let (grant, mut settings) = (self.grant.clone(), self.settings.clone());
        let rehearsal = move || {
            let mut catalog = version.catalog.clone();
            catalog.version = catalog.version.next();
            for run in statements.chunk_by(|a, b| a.is_ddl() && b.is_ddl()) {
                if run[0].is_ddl() {
                    settings.check_writable(run[0].tag())?;
                    if freshet_sql::define(&mut catalog, run)? {
                        settings.note_change();
                    }
                } else if let Some(control) = run[0].control() {
                    settings.apply(control).map_err(|error| match error.condition {
                        Condition::CANNOT_ROLL_BACK => Error::from(error).hint("No statement of the request was run."),
                        _ => error.into(),
                    })?;
                } else {
                    let command;
                    (command, settings) = in_session(&grant, settings, |it| Ok(it.bind(&catalog, &run[0], &[])?))?;
                    permit(&grant, &catalog, &command)?;
                    if let Command::Write(_) = command {
                        settings.note_change();
                    }
                }
            }
            Ok(())
        };
        self.start()?.compute(rehearsal).await
    }
}

/// How many of these statements, of which the first is DDL, have their DDL applied together.
fn one_change(statements: &[Statement]) -> usize {
    let leading = statements.iter().take_while(|statement| statement.is_ddl() || statement.control().is_some()).count();
    leading
        + statements[leading..].iter().take_while(|statement| !statement.is_ddl() || statement.only_creates()).count()
}

/// Refuses a script whose DDL would be left half applied if a query or a write in the middle of it failed.
fn check_ddl_is_atomic(statements: &[Statement]) -> Result<()> {
    let Some(start) = statements.iter().position(Statement::is_ddl) else { return Ok(()) };
    let (first, rest) = statements[start..].split_at(one_change(&statements[start..]));
    let is_undoable = first.iter().filter(|statement| statement.is_ddl()).all(can_be_undone);
    if rest.is_empty() || is_undoable && one_change(rest) == rest.len() {
        return Ok(());
    }
    let message = "the request's DDL can't apply as a whole, since a query or a write stands between two changes";
    Err(Error { sqlstate: "0A000", ..Error::new(Kind::Invalid, "feature_not_supported", message) }
        .hint("No statement was run. Split the request before the DDL that follows the query or the write."))
}

/// Plans as a session with this token and these settings. Also gives the settings as the planning left them.
fn in_session<T>(
    grant: &Grant,
    settings: Settings,
    plan: impl FnOnce(&Environment) -> Result<T>,
) -> Result<(T, Settings)> {
    let evaluate =
        |plan: &Plan| Ok(OneShot::new(plan, Timestamp(0)).finish()?.iter().flat_map(Batch::to_values).collect());
    let environment = Environment {
        settings: settings.into(),
        may_read: &|name| grant.may_read(name).is_ok(),
        may_write: &|name| grant.may_ingest(name).is_ok(),
        reader: grant.reader().unwrap_or_default(),
        evaluate: &evaluate,
    };
    Ok((plan(&environment)?, environment.settings.into_inner()))
}
