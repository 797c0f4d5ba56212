//! Runs a request of several statements so that its DDL applies whole or not at all.
//!
//! Its DDL is one change of the catalog, made where the first such statement stands. But a statement that drops or alters
//! something is not moved ahead of a query or a write, which may need the old state or may fail. It starts another change,
//! and the earlier ones must then be such that they can be undone. Failing that, it is moved ahead after all if it only
//! passes writes that are known to be valid and mean the same afterwards. Any other request is refused before it runs.

use std::ops::Range;
use std::sync::Arc;

use freshet_dataflow::OneShot;
use freshet_plan::Catalog;
use freshet_protocol::Timestamp;
use freshet_sql::{Command, Condition, Settings, Statement};

use super::rights::permit;
use super::select::sources;
use super::undo::Undo;
use super::write::check_required;
use super::{Outcome, Session, in_session};
use crate::{Error, Grant, Kind, Result};

/// One change of the catalog.
struct Change {
    /// It applies the DDL among the statements at these positions.
    statements: Range<usize>,
    /// What takes it back, with all earlier changes. The last change has none.
    undo: Option<Undo>,
}

/// How far a script has come.
#[derive(Default)]
struct Progress {
    /// The position of the statement that is running.
    running: usize,
    /// The DDL among this many statements has been applied.
    defined: usize,
    /// How many of the session's changes are DDL.
    changes: u64,
    undo: Option<Undo>,
}

impl Session {
    /// Runs a request's statements, and gives the last one's outcome. Nothing runs unless every statement is valid.
    pub async fn run_script(&mut self, statements: Vec<Statement>) -> Result<Outcome> {
        if statements.iter().any(Statement::is_ddl) {
            self.grant.may_administer()?;
        }
        let mut changes = split(&statements);
        if statements.len() > 1 && !statements.iter().all(Statement::is_ddl) {
            let version = self.gateway.delivery.catalogs().certain().await?;
            let (grant, settings, statements) = (self.grant.clone(), self.settings.clone(), statements.clone());
            let plan = move || {
                let mut catalog = version.catalog.clone();
                catalog.version = catalog.version.next();
                plan(&catalog, &statements, changes, &grant, &settings)
            };
            changes = self.start()?.compute(plan).await?;
        }
        if changes.len() <= 1 {
            return self.run_or_undo(statements, changes).await;
        }
        // It must go on to its last change, or be undone, even if its client hangs up.
        let blank = self.gateway.session(self.client.clone(), self.min_epoch, self.grant.clone());
        let mut session = std::mem::replace(self, blank);
        let detached = tokio::spawn(async move { (session.run_or_undo(statements, changes).await, session) });
        let outcome;
        (outcome, *self) = detached.await.map_err(Error::internal)?;
        outcome
    }

    async fn run_or_undo(&mut self, statements: Vec<Statement>, changes: Vec<Change>) -> Result<Outcome> {
        let (mut progress, since) = (Progress::default(), self.gateway.uplink.cluster().sealed_epoch());
        let error = match self.run_in_order(&statements, changes, &mut progress).await {
            Err(error) if self.changes > 0 => error,
            outcome => return outcome,
        };
        let Progress { running, defined, changes, undo } = progress;
        let mut note = String::new();
        if let Some(undo) =
            undo.filter(|_| changes > 0 && !matches!(error.kind, Kind::Unavailable | Kind::PartlyApplied))
            && self.undo(undo, since.unwrap_or_default()).await.unwrap_or(false)
        {
            self.changes = self.changes.saturating_sub(changes);
            note = ", and the request's DDL was undone".into();
        } else if statements[running..defined.max(running)].iter().any(Statement::is_ddl) {
            note = format!(" after the DDL up to statement {defined} was applied");
        }
        if self.changes == 0 {
            return Err(error);
        }
        Err(Error { message: format!("statement {} failed{note}: {error}", running + 1), ..error })
    }

    async fn run_in_order(
        &mut self,
        statements: &[Statement],
        changes: Vec<Change>,
        progress: &mut Progress,
    ) -> Result<Outcome> {
        let mut changes = changes.into_iter();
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
                let (change, before) = (changes.next().expect("all DDL is in a change"), self.changes);
                let outcome = self.define(ddl_of(&statements[change.statements.clone()])).await?;
                (progress.defined, progress.undo) = (change.statements.end, change.undo);
                progress.changes += self.changes - before;
                outcome
            };
        }
        Ok(outcome)
    }
}

fn ddl_of(statements: &[Statement]) -> Arc<[Statement]> {
    statements.iter().filter(|statement| statement.is_ddl()).cloned().collect()
}

/// The changes, if only what creates something is moved ahead of a query or a write.
fn split(statements: &[Statement]) -> Vec<Change> {
    let (mut changes, mut end) = (Vec::new(), 0);
    while let Some(skipped) = statements[end..].iter().position(Statement::is_ddl) {
        let start = end + skipped;
        end = start + statements[start..].iter().take_while(|it| it.is_ddl() || it.control().is_some()).count();
        end += statements[end..].iter().take_while(|it| !it.is_ddl() || it.only_creates()).count();
        changes.push(Change { statements: start..end, undo: None });
    }
    changes
}

/// Checks the script, and gives changes that apply its DDL whole or not at all.
fn plan(
    catalog: &Catalog,
    statements: &[Statement],
    mut changes: Vec<Change>,
    grant: &Grant,
    settings: &Settings,
) -> Result<Vec<Change>> {
    rehearse(catalog, statements, grant, settings, |_, _, _| Ok(()))?;
    let Some((last, earlier @ [_, ..])) = changes.split_last_mut() else { return Ok(changes) };
    let (mut changed, all) = (catalog.clone(), earlier[0].statements.start..last.statements.end);
    for change in earlier.iter_mut() {
        let ddl = ddl_of(&statements[change.statements.clone()]);
        freshet_sql::define(&mut changed, &ddl)?;
        change.undo = Undo::between(catalog, &changed).filter(|_| !ddl.iter().any(Statement::resumes));
    }
    if earlier.iter().all(|change| change.undo.is_some()) {
        return Ok(changes);
    }

    freshet_sql::define(&mut changed, &ddl_of(&statements[last.statements.clone()]))?;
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
    Ok(vec![Change { statements: all, undo: None }])
}

fn not_atomic() -> Error {
    let message = "the request's DDL can't apply as a whole, since a query or a write stands between two changes";
    Error { sqlstate: "0A000", ..Error::new(Kind::Invalid, "feature_not_supported", message) }
        .hint("No statement was run. Split the request before the DDL that follows the query or the write.")
}

/// Goes through the statements on a copy of the catalog. `check` gets each query and write, with its position.
fn rehearse(
    catalog: &Catalog,
    statements: &[Statement],
    grant: &Grant,
    settings: &Settings,
    check: impl Fn(usize, &Command, &Settings) -> Result<()>,
) -> Result<()> {
    let (mut catalog, mut settings, mut position) = (catalog.clone(), settings.clone(), 0);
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
            (command, settings) = in_session(grant, settings, |it| Ok(it.bind(&catalog, &run[0], &[])?))?;
            permit(grant, &catalog, &command)?;
            check(position, &command, &settings)?;
            if let Command::Write(_) = command {
                settings.note_change();
            }
        }
        position += run.len();
    }
    Ok(())
}
