//! A request of several statements, which is one transaction unless it has a `BEGIN` or a `COMMIT` of its own.
//!
//! A materialized view shows nothing of an open transaction, but a request that ends by reading one wants to see its own
//! work there. So once only queries are left, the first that needs it commits the transaction.

use std::sync::Arc;

use freshet_delivery::Route;
use freshet_protocol::TableId;
use freshet_protocol::results::Source;
use freshet_sql::{Command, Control, Directive, Statement};
use tokio::time::Instant;

use super::locks::LockGuard;
use super::rights::permit;
use super::schema::Schema;
use super::select::sources;
use super::write::{CONFLICT_TIME_MAX, tables_behind};
use super::{Outcome, Session, in_session};
use crate::{Error, Kind, Result};

impl Session {
    /// Tells the session which statements of the request are left, the next one first. Consecutive DDL counts as one.
    /// Without this call, it takes the next statement for the request's last.
    pub async fn look_ahead(&mut self, rest: &[Statement]) -> Result<()> {
        self.is_last = rest.len() == 1 || rest.iter().all(Statement::is_ddl);
        let reach = self.reach_from(&rest[0]);
        Box::pin(self.run_ahead(rest.iter().take(reach).map(|it| (it.clone(), Vec::new())))).await?;
        let is_implicit = !self.settings.is_in_transaction() && !self.transaction.is_empty();
        if !is_implicit || !rest.iter().all(only_reads) {
            return Ok(());
        }
        let schema = self.schema(&self.start()?, true).await?;
        let is_needed = match query_of(&rest[0]) {
            Some(query) => self.needs_commit(&schema, &self.rehearse(&schema, [query.clone()].into()).await?[0]),
            None => rest[0].tag() == "SUBSCRIBE" || rest[0].directive().is_some_and(subscribes),
        };
        if is_needed {
            // An invalid query must still undo the request.
            self.rehearse(&schema, rest.iter().filter_map(query_of).cloned().collect()).await?;
            self.commit_keeping_settings().await?;
        }
        Ok(())
    }

    /// Tells the session whether the request may have statements after the next one.
    pub fn expect_more(&mut self, more: bool) {
        self.is_last = !more;
    }

    /// Ends a request that has met no error. That commits its transaction, unless `BEGIN` has begun it.
    pub async fn commit_request(&mut self) -> Result<()> {
        if self.settings.is_in_transaction() || self.transaction.is_empty() {
            return Ok(());
        }
        self.commit().await
    }

    /// The request's queries still have the values of `SET LOCAL`, and its `now()`.
    pub(super) async fn commit_keeping_settings(&mut self) -> Result<()> {
        let (settings, now) = (self.settings.clone(), self.transaction.now);
        self.commit().await?;
        self.transaction.now = now;
        self.settings.take_values(settings);
        Ok(())
    }

    /// Binds queries and settings in order, without running them.
    pub(super) async fn rehearse(&self, schema: &Schema, statements: Arc<[Statement]>) -> Result<Vec<Command>> {
        let (schema, grant, mut settings) = (schema.clone(), self.grant.clone(), self.settings.clone());
        let bind = move || {
            let mut commands = Vec::new();
            for statement in statements.iter() {
                statement.control().map_or(Ok(()), |control| settings.apply(control))?;
                let command;
                (command, settings) = in_session(&grant, settings, Default::default(), |it| {
                    Ok(it.bind(schema.catalog(), statement, &[])?)
                })?;
                permit(&grant, schema.catalog(), &command)?;
                commands.push(command);
            }
            Ok(commands)
        };
        self.start()?.compute(bind).await
    }

    /// Whether the query reads something that only the workers can derive from the transaction's changes.
    fn needs_commit(&self, schema: &Schema, command: &Command) -> bool {
        let (catalog, written) = (schema.catalog(), &self.transaction.tables);
        let Command::Select(select) = command else { return matches!(command, Command::Explain(_)) };
        if self.uncommitted_history(schema, &select.plan, false).is_some() {
            return true;
        }
        let resumes = self.transaction.ddl.iter().flat_map(|ddl| ddl.statements()).any(Statement::resumes);
        let has_other_lifetimes = |id: &TableId| {
            let both = schema.stored.catalog.tables.get(id).zip(catalog.tables.get(id));
            both.is_some_and(|(old, new)| {
                (&old.expiry, &old.watermark, old.retention, &old.history)
                    != (&new.expiry, &new.watermark, new.retention, &new.history)
            })
        };
        sources(&select.plan).into_iter().any(|(source, _)| match source {
            _ if resumes || tables_behind(catalog, [source.into()].into_iter()).iter().any(has_other_lifetimes) => true,
            Source::View(id) => {
                let behind = tables_behind(catalog, [source.into()].into_iter());
                !schema.is_stored(id) || behind.iter().any(|table| written.contains_key(table))
            }
            Source::Table(id) | Source::Late(id) => {
                written.contains_key(&id) && catalog.tables[&id].watermark.is_some()
            }
        })
    }

    /// Runs a whole request, and gives its last statement's outcome. Its client sees nothing before that, so it is run
    /// again after a conflict, under locks on the keys that it has lost.
    pub async fn run_script(&mut self, statements: Vec<Statement>) -> Result<Outcome> {
        let (began, settings) = (Instant::now(), self.settings.clone());
        loop {
            let (mut position, attempt) = (0, Instant::now());
            let outcome = self.run_in_order(&statements, &mut position).await;
            self.lock = None;
            let error = match outcome {
                Err(error) => error,
                outcome => return outcome,
            };
            if self.changes > 0 {
                return Err(Error { message: format!("statement {} failed: {error}", position + 1), ..error });
            }
            if error.kind != Kind::Conflict || began.elapsed() > CONFLICT_TIME_MAX {
                return Err(error);
            }
            self.roll_back();
            self.settings = settings.clone();
            let (keys, routes) = (std::mem::take(&mut self.contested), vec![Route::default_team()]);
            if !keys.is_empty() {
                self.lock = self.start()?.lock(keys, routes, attempt.elapsed()).await?.map(LockGuard::expiring);
            }
        }
    }

    async fn run_in_order(&mut self, statements: &[Statement], position: &mut usize) -> Result<Outcome> {
        let (mut outcome, mut next) = (self.done(0), 0);
        for run in statements.chunk_by(|first, second| first.is_ddl() && second.is_ddl()) {
            if let Outcome::Rows(rows) = &mut outcome {
                while rows.next().await?.is_some() {}
            }
            drop(outcome);
            (*position, next) = (next, next + run.len());
            self.look_ahead(&statements[*position..]).await?;
            outcome = match run {
                [statement] => self.run(statement, &[]).await?,
                ddl => self.run_ddl(ddl).await?,
            };
        }
        if self.transaction.is_empty() {
            if let Outcome::Rows(rows) = &outcome {
                self.vouch_for_time(rows).await?;
            }
            return Ok(outcome);
        }
        if self.settings.is_in_transaction() {
            let message = "the request ends within a transaction, which was rolled back";
            return Err(Error { sqlstate: "25000", ..Error::new(Kind::Invalid, "invalid_transaction_state", message) }
                .hint("A transaction can't go on in another request. End this one with COMMIT."));
        }
        match outcome {
            // A client passes the reply's epoch on, to read what the request has written.
            Outcome::Done { rows, .. } => self.commit().await.map(|()| Outcome::Done { epoch: self.min_epoch, rows }),
            Outcome::Rows(rows) => {
                Ok(Outcome::Rows(Box::pin(self.commit_after(&statements[*position], *rows)).await?.into()))
            }
        }
    }
}

/// Whether a statement neither changes anything nor begins or ends a transaction.
fn only_reads(statement: &Statement) -> bool {
    match (statement.control(), statement.directive()) {
        (Some(control), _) => matches!(control, Control::Set(_) | Control::ResetAll | Control::Nothing),
        (_, Some(directive)) => !matches!(directive, Directive::CopyIn { .. }),
        _ => matches!(statement.tag(), "SELECT" | "SHOW" | "EXPLAIN"),
    }
}

/// The part of such a statement that can be bound.
fn query_of(statement: &Statement) -> Option<&Statement> {
    match statement.directive() {
        Some(Directive::Declare { source, .. } | Directive::CopyOut { source, .. }) => query_of(source),
        Some(_) => None,
        None => Some(statement),
    }
}

fn subscribes(directive: &Directive) -> bool {
    matches!(directive, Directive::Declare { source, .. } | Directive::CopyOut { source, .. } if source.tag() == "SUBSCRIBE")
}
