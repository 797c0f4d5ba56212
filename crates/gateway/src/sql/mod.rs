//! Runs SQL: DDL as a change of the catalog, a query over the workers' rows at one epoch, a write as a batch.

mod copy;
mod define;
mod explain;
mod failure;
mod fair;
mod history;
mod locks;
mod order;
mod point;
mod policy_indexes;
mod pools;
mod reader;
mod replan;
mod rights;
mod rows;
mod scan;
mod script;
mod select;
mod snapshot;
mod stored;
mod swap;
mod takeover;
mod threads;
mod undo;
mod visible;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_dataflow::OneShot;
use freshet_delivery::Version;
use freshet_plan::{Plan, Type, Value, Written};
use freshet_protocol::gateway::{RunnerId, WriterId};
use freshet_protocol::{Epoch, Name, TableId, Timestamp};
use freshet_rows::Batch;
use freshet_sql::{Command, Description, Environment, Explain, Parameter, Settings, Statement};
use tokio::sync::Mutex;

pub use copy::CopyIn;
pub use define::Planner;
use failure::Effect;
use fair::Permits;
use rights::{permit, refuse_blind_insert};
pub use rows::Rows;
use snapshot::KeptSnapshot;
use takeover::{Runner, Step};
pub(crate) use threads::{Running, Shares, StatementThreads};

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
    /// For the changes of the catalog that are no statements.
    administration: Cores,
    /// For planning the views again by new statistics.
    replanning: Cores,
    /// The statements that may start a build take turns here, and not in a race.
    building: Mutex<()>,
    /// Those that have found a pool busy with another build queue up here, by pool.
    build_queues: std::sync::Mutex<BTreeMap<Name, Arc<Mutex<()>>>>,
    /// The last of this gateway's runners to leave its script with an unknown outcome.
    left_script: std::sync::Mutex<Option<RunnerId>>,
}

impl Limits {
    pub fn new(cores: usize, time_limit: Duration, memory: &Memory) -> Limits {
        Limits {
            queries: Permits::new(QUERIES_MAX, SPARE_QUERIES),
            threads: StatementThreads::new(cores, time_limit, memory.statements.clone()),
            administration: Cores::new(1),
            templates: point::Templates::default(),
            replanning: Cores::new(1),
            building: Mutex::default(),
            build_queues: Default::default(),
            left_script: Default::default(),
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
    /// How many statements of the present request have changed something.
    changes: u64,
    written: BTreeMap<TableId, Written>,
    /// Whether a change has been handed over, and its outcome is not known yet.
    is_in_doubt: bool,
    /// Tells its writes from those of others.
    writer: WriterId,
    kept: Option<KeptSnapshot>,
    /// Present between the first and the last change of a script.
    runner: Option<Runner>,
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
            written: BTreeMap::new(),
            is_in_doubt: false,
            writer: rand::random(),
            kept: None,
            runner: None,
        }
    }
}

impl Session {
    /// Splits a script into its statements.
    pub async fn parse(&self, sql: String) -> Result<Vec<Statement>> {
        self.start()?.compute(move || Ok(freshet_sql::parse(&sql)?)).await
    }

    /// Begins a statement, whose work can then be given to the statements' threads.
    pub fn start(&self) -> Result<Running> {
        self.gateway.start_statement(&self.grant)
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
            return self.define([statement.clone().in_time_zone(self.settings.zone_name())].into(), None).await;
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

    async fn define(&mut self, statements: Arc<[Statement]>, step: Option<Step>) -> Result<Outcome> {
        self.settings.check_writable(statements[0].tag())?;
        self.grant.may_administer()?;
        let (gateway, running) = (self.gateway.clone(), self.start()?);
        let version = async || gateway.delivery.catalogs().newest().await.ok().map(|it| it.catalog.version);
        self.notices.extend(gateway.admit_tables(&running, &statements).await?);
        let before = version().await;
        self.is_in_doubt = true;
        let defined = gateway.define(&running, statements, step).await;
        self.settle(match &defined {
            Ok(_) if before.is_none() || version().await != before => Effect::Changed,
            Err(error) if matches!(error.kind, Kind::Unavailable | Kind::Internal | Kind::PartlyApplied) => {
                Effect::Unknown
            }
            _ => Effect::Nothing,
        });
        let (epoch, made) = defined?;
        if let Some(kept) = &mut self.kept {
            kept.note_own_ddl(made, gateway.delivery.catalogs().newest().await.ok());
        }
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
        let (gateway, epoch) = (self.gateway.clone(), self.gateway.delivery.visible().epoch);
        let (catalog, statement, parameters) = (version.clone(), statement.clone(), parameters.to_vec());
        let (grant, settings, tag) = (self.grant.clone(), self.settings.clone(), statement.tag());
        let bind = move |environment: &Environment| Ok(environment.bind(&catalog.catalog, &statement, &parameters)?);
        let (command, settings) = running.compute(move || in_session(&grant, settings, bind)).await?;
        permit(&self.grant, &version.catalog, &command)?;
        let rows = match command {
            Command::Select(select) => {
                let rows = match tag {
                    "SELECT" => self.query(running, version, select, self.min_epoch).await?,
                    _ => self.select(running, version, select, self.min_epoch).await?,
                };
                // A query that fails does not change a setting with `set_config`.
                self.settings.take_values(settings);
                rows
            }
            Command::Write(write) => {
                self.settings.check_writable(tag)?;
                refuse_blind_insert(&self.grant, &version.catalog, &write, tag)?;
                let written = self.write(running, version, write, None).await?;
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
