//! Runs a request of several statements so that its DDL applies whole or not at all.
//!
//! Its DDL is one change of the catalog, made where the first such statement stands. But a statement that drops or alters
//! something is not moved ahead of a query or a write, which may need the old state or may fail. It starts another change,
//! and the earlier ones must then be such that they can be undone. Failing that, it is moved ahead after all if it only
//! passes writes that are known to be valid and mean the same afterwards. Any other request is refused before it runs.
//!
//! [`super::takeover`] tells what happens if the gateway dies between two changes.

use std::sync::Arc;

use freshet_dataflow::OneShot;
use freshet_plan::{Catalog, Script, ScriptChange};
use freshet_protocol::Timestamp;
use freshet_sql::{Command, Condition, Settings, Statement};

use super::rights::permit;
use super::select::sources;
use super::takeover::Step;
use super::write::check_required;
use super::{Outcome, Session, in_session, undo};
use crate::{Error, Grant, Kind, Result};

/// How far a script has come.
#[derive(Default)]
pub(super) struct Progress {
    /// The position of the statement that is running.
    pub running: usize,
    /// How many of its changes have been applied.
    pub applied: usize,
    /// How many of the session's changes are DDL.
    pub changes: u64,
}

impl Session {
    /// Runs a request's statements, and gives the last one's outcome. Nothing runs unless every statement is valid.
    pub async fn run_script(&mut self, statements: Vec<Statement>) -> Result<Outcome> {
        if statements.iter().any(Statement::is_ddl) {
            self.grant.may_administer()?;
        }
        let mut changes = split(&statements);
        let time_zone = self.settings.zone_name();
        let mut statements = Vec::from_iter(statements.into_iter().map(|it| it.in_time_zone(time_zone.clone())));
        if changes.len() > 1 {
            self.gateway.until_no_script().await?;
        }
        if statements.len() > 1 && !statements.iter().all(Statement::is_ddl) {
            let version = self.gateway.delivery.catalogs().certain().await?;
            let (grant, settings) = (self.grant.clone(), self.settings.clone());
            let plan = move || {
                let mut catalog = version.catalog.clone();
                catalog.version = catalog.version.next();
                let statements = rehearse(&catalog, &statements, &grant, &settings, |_, _, _| Ok(()))?;
                Ok((plan(&catalog, &statements, changes, &grant, &settings)?, statements))
            };
            (changes, statements) = self.start()?.compute(plan).await?;
        }
        let since = self.gateway.uplink.cluster().sealed_epoch().unwrap_or_default();
        let mut script = Script { changes, since, runner: rand::random(), writer: self.writer, ..Script::default() };
        if script.changes.len() <= 1 {
            return self.run_or_undo(&statements, &script).await;
        }
        script.statements = statements.iter().map(|statement| statement.sql().to_owned()).collect();
        script.time_zones = statements.iter().map(|statement| statement.time_zone().clone()).collect();
        // It must go on to its last change, or be undone, even if its client hangs up.
        let blank = self.gateway.session(self.client.clone(), self.min_epoch, self.grant.clone());
        let (mut session, gateway) = (std::mem::replace(self, blank), self.gateway.clone());
        let detached = tokio::spawn(async move {
            let outcome = gateway.as_runner(script.runner, session.run_or_undo(&statements, &script)).await;
            (outcome, Session { runner: None, ..session })
        });
        let outcome;
        (outcome, *self) = detached.await.map_err(Error::internal)?;
        outcome
    }

    async fn run_or_undo(&mut self, statements: &[Statement], script: &Script) -> Result<Outcome> {
        let mut progress = Progress::default();
        let mut error = match self.run_in_order(statements, script, &mut progress).await {
            Err(error) => error,
            outcome => return outcome,
        };
        if self.is_in_doubt && self.runner.is_some() {
            // A write that was cancelled may still move rows. Only a takeover can shut it out, and learn whether it has.
            error.kind = Kind::Unavailable;
        }
        let Progress { running, applied, changes } = progress;
        let (last, mut note) = (script.changes[..applied].last(), String::new());
        let mut is_undone = false;
        if last.is_some_and(|it| it.undo.is_some()) && !matches!(error.kind, Kind::Unavailable | Kind::PartlyApplied) {
            match self.undo(applied - 1).await {
                Ok(undone) => is_undone = undone,
                Err(why) => error = Error::unavailable(format!("{error}, and its undo is not done yet, since {why}")),
            }
        }
        if is_undone {
            self.changes = self.changes.saturating_sub(changes);
            note = ", and the request's DDL was undone".into();
        } else {
            let defined = last.map_or(0, |change| change.statements.end);
            if statements[running..defined.max(running)].iter().any(Statement::is_ddl) {
                note = format!(" after the DDL up to statement {defined} was applied");
            }
            // After an unknown outcome the script stays in the catalog, for a gateway to take over.
            let is_recorded = script.changes.len() > 1 && applied < script.changes.len();
            if is_recorded && error.kind != Kind::Unavailable {
                let ended = self.gateway.end_script(script.runner).await;
                if let Err(why) = ended
                    && applied > 0
                    && error.kind != Kind::PartlyApplied
                {
                    error = Error { kind: Kind::Unavailable, ..why };
                }
            }
            if is_recorded && error.kind == Kind::Unavailable {
                self.gateway.leave_script(script.runner);
            }
        }
        if self.changes == 0 {
            return Err(error);
        }
        Err(Error { message: format!("statement {} failed{note}: {error}", running + 1), ..error })
    }

    /// Goes on from where `progress` is.
    pub(super) async fn run_in_order(
        &mut self,
        statements: &[Statement],
        script: &Script,
        progress: &mut Progress,
    ) -> Result<Outcome> {
        let mut outcome = Outcome::Done { epoch: self.gateway.delivery.visible().epoch, rows: 0 };
        for (index, statement) in statements.iter().enumerate().skip(progress.running) {
            if let Outcome::Rows(rows) = &mut outcome {
                while rows.next().await?.is_some() {}
            }
            drop(outcome);
            progress.running = index;
            if let Some(runner) = &mut self.runner {
                runner.statement = index;
            }
            outcome = match script.changes.get(progress.applied) {
                _ if !statement.is_ddl() => self.run(statement, &[]).await?,
                Some(change) if change.statements.start == index => {
                    self.apply_change(statements, script, progress).await?
                }
                _ => Outcome::Done { epoch: self.min_epoch, rows: 0 },
            };
        }
        Ok(outcome)
    }

    async fn apply_change(
        &mut self,
        statements: &[Statement],
        script: &Script,
        progress: &mut Progress,
    ) -> Result<Outcome> {
        let step = match progress.applied {
            _ if script.changes.len() == 1 => None,
            0 => {
                Some(Step::First(Script { written: self.written.clone(), ..script.clone() }.into(), statements.into()))
            }
            _ => Some(Step::Next(script.runner, self.written.clone())),
        };
        let (before, ddl) = (self.changes, ddl_of(&statements[script.changes[progress.applied].statements.clone()]));
        let outcome = self.define(ddl, step).await?;
        progress.applied += 1;
        progress.changes += self.changes - before;
        if progress.applied == script.changes.len() {
            // The record is still there if the change was staged. Should this fail, a takeover removes it.
            if self.runner.take().is_some() {
                self.gateway.end_script(script.runner).await.ok();
            }
        } else if self.runner.is_none() {
            let fence = async { self.gateway.fence(&self.gateway.script_of(script.runner).await?).await };
            self.runner = Some(fence.await.map_err(|error| Error { kind: Kind::Unavailable, ..error })?);
        }
        Ok(outcome)
    }
}

fn ddl_of(statements: &[Statement]) -> Arc<[Statement]> {
    statements.iter().filter(|statement| statement.is_ddl()).cloned().collect()
}

/// The changes, if only what creates something is moved ahead of a query or a write.
fn split(statements: &[Statement]) -> Vec<ScriptChange> {
    let (mut changes, mut end) = (Vec::new(), 0);
    while let Some(skipped) = statements[end..].iter().position(Statement::is_ddl) {
        let start = end + skipped;
        end = start + statements[start..].iter().take_while(|it| it.is_ddl() || it.control().is_some()).count();
        end += statements[end..].iter().take_while(|it| !it.is_ddl() || it.only_creates()).count();
        changes.push(ScriptChange { statements: start..end, undo: None });
    }
    changes
}

/// Gives changes that apply the DDL of a rehearsed script whole or not at all.
fn plan(
    catalog: &Catalog,
    statements: &[Statement],
    mut changes: Vec<ScriptChange>,
    grant: &Grant,
    settings: &Settings,
) -> Result<Vec<ScriptChange>> {
    if changes.len() <= 1 || plan_undos(catalog, statements, &mut changes)? {
        return Ok(changes);
    }

    let last = &changes[changes.len() - 1];
    let (mut changed, all) = (catalog.clone(), changes[0].statements.start..last.statements.end);
    for change in &changes {
        freshet_sql::define(&mut changed, &ddl_of(&statements[change.statements.clone()]))?;
    }
    let can_be_passed = |position: usize, command: &Command, settings: &Settings| {
        if position < all.start {
            return Ok(());
        }
        let afterwards = in_session(grant, settings.clone(), |it| Ok(it.bind(&changed, &statements[position], &[])?));
        match command {
            Command::Write(write) if sources(&write.plan).is_empty() && afterwards.is_ok_and(|it| it.0 == *command) => {
                let (table, rows) = (&changed.tables[&write.table], OneShot::new(&write.plan, Timestamp(0)).finish()?);
                rows.iter().try_for_each(|batch| check_required(table, write.operation, batch))
            }
            _ => Err(not_atomic()),
        }
    };
    rehearse(catalog, &statements[..last.statements.start], grant, settings, can_be_passed)?;
    Ok(vec![ScriptChange { statements: all, undo: None }])
}

/// Gives each change but the last its way back to this catalog, and tells whether they all have one.
pub(super) fn plan_undos(catalog: &Catalog, statements: &[Statement], changes: &mut [ScriptChange]) -> Result<bool> {
    let (mut changed, (_, earlier)) = (catalog.clone(), changes.split_last_mut().expect("the script has DDL"));
    for change in earlier.iter_mut() {
        let ddl = ddl_of(&statements[change.statements.clone()]);
        freshet_sql::define(&mut changed, &ddl)?;
        change.undo = undo::between(catalog, &changed).filter(|_| !ddl.iter().any(Statement::resumes));
    }
    Ok(earlier.iter().all(|change| change.undo.is_some()))
}

pub(super) fn not_atomic() -> Error {
    let message = "the request's DDL can't apply as a whole, since a query or a write stands between two changes";
    Error { sqlstate: "0A000", ..Error::new(Kind::Invalid, "feature_not_supported", message) }
        .hint("No statement was run. Split the request before the DDL that follows the query or the write.")
}

/// Goes through the statements on a copy of the catalog. `check` gets each query and write, with its position.
///
/// Returns the statements, each with the time zone that the session has at its place, since DDL may be moved from there.
fn rehearse(
    catalog: &Catalog,
    statements: &[Statement],
    grant: &Grant,
    settings: &Settings,
    check: impl Fn(usize, &Command, &Settings) -> Result<()>,
) -> Result<Vec<Statement>> {
    let (mut catalog, mut settings, mut rehearsed) = (catalog.clone(), settings.clone(), Vec::new());
    for run in statements.chunk_by(|a, b| a.is_ddl() && b.is_ddl()) {
        let (position, time_zone) = (rehearsed.len(), settings.zone_name());
        rehearsed.extend(run.iter().map(|statement| statement.clone().in_time_zone(time_zone.clone())));
        let run = &rehearsed[position..];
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
            (command, settings) = in_session(grant, settings, |it| Ok(it.bind(&catalog, &run[0], &[])?))?;
            permit(grant, &catalog, &command)?;
            check(position, &command, &settings)?;
            if let Command::Write(_) = command {
                settings.note_change();
            }
        }
    }
    Ok(rehearsed)
}
