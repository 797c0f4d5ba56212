//! Makes a failed request tell the truth about what it has changed.
//!
//! There are no transactions, so a request can fail after some of its statements have taken effect, and a statement can
//! be cancelled after it has been handed to the coordinator. Neither may look like a refusal, which means that nothing
//! happened.

use std::sync::Arc;

use freshet_plan::Relation;
use freshet_protocol::gateway::Keys;
use freshet_scalar::text::quote_identifier;
use freshet_sql::Statement;

use super::{Outcome, Session};
use crate::error::OUTCOME_UNKNOWN;
use crate::{Error, Kind, Result};

/// What a statement has done.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Nothing,
    Unknown,
    Changed,
}

/// A table or view that a request has made.
pub(super) struct Created {
    name: String,
    /// As in `DROP`.
    kind: &'static str,
}

impl Session {
    pub(super) fn settle(&mut self, effect: Effect) {
        self.is_in_doubt = false;
        self.changes += u64::from(effect == Effect::Changed);
        if effect != Effect::Nothing {
            self.settings.note_change();
        }
    }

    /// Begins the client's next request.
    pub fn end_exchange(&mut self) {
        self.changes = 0;
        self.settings.end_exchange();
        self.snapshot_keeper.take_if(|_| self.settings.snapshot().is_none());
    }

    /// Adds to an error what the request has changed all the same. Each front end must pass every error through this.
    pub fn explain_failure(&mut self, mut error: Error) -> Error {
        if self.is_in_doubt {
            self.settle(Effect::Unknown);
            let message = format!("{error}, but it may still take effect");
            let unknown = Error::new(Kind::Unavailable, "statement_completion_unknown", message);
            error = Error { sqlstate: OUTCOME_UNKNOWN, ..unknown.hint("Look before you try again.") };
        }
        if self.changes == 0 {
            return error;
        }
        let message = format!("{error}; the statements before it took effect");
        let partly = Error::new(Kind::PartlyApplied, error.code, message);
        match error.kind {
            Kind::Unavailable | Kind::Internal => Error { kind: error.kind, sqlstate: error.sqlstate, ..partly }.hint(
                "What took effect is not undone, and this statement may take effect too. Look before you try again.",
            ),
            // Drivers answer a serialization failure by running the whole request again.
            Kind::Conflict => partly,
            _ => Error { sqlstate: error.sqlstate, ..partly },
        }
    }

    /// What these statements would make, newest first, if they do nothing but make tables and views.
    pub(super) async fn creations(&self, statements: Arc<[Statement]>) -> Result<Option<Vec<Created>>> {
        let makes_relation = |statement: &Statement| {
            statement.only_creates()
                && matches!(statement.tag(), "CREATE TABLE" | "CREATE VIEW" | "CREATE MATERIALIZED VIEW")
        };
        if !statements.iter().all(makes_relation) {
            return Ok(None);
        }
        let old = self.gateway.delivery.catalogs().certain().await?;
        let compare = move || {
            let mut new = old.catalog.clone();
            new.version = new.version.next();
            freshet_sql::define(&mut new, &statements)?;
            let views = new.views.iter().rev().filter(|(id, _)| !old.catalog.views.contains_key(id));
            let views = views.map(|(_, view)| Created {
                name: view.name.clone(),
                kind: if view.materialized.is_some() { "MATERIALIZED VIEW" } else { "VIEW" },
            });
            let tables = new.tables.iter().filter(|(id, _)| !old.catalog.tables.contains_key(id));
            let tables = tables.map(|(_, table)| Created { name: table.name.clone(), kind: "TABLE" });
            Ok(Some(views.chain(tables).collect()))
        };
        self.start()?.compute(compare).await
    }

    /// Drops what a failed request has made, and tells whether it did. It leaves all of it if a table has rows, since
    /// another client may have had those acknowledged.
    pub(super) async fn undo(&self, created: &[Created]) -> Result<bool> {
        let mut session = self.gateway.session(self.client.clone(), self.min_epoch, self.grant.clone());
        let (version, mut locks) = (self.gateway.delivery.catalogs().certain().await?, Vec::new());
        for Created { name, .. } in created {
            let Some(Relation::Table(table)) = version.find(name) else { continue };
            let Some((lock, epoch)) = self.gateway.lock(table, Keys::Any).await else { return Ok(false) };
            locks.push(lock);
            session.follow(epoch);
            let query = session.parse(format!("SELECT 1 FROM {} LIMIT 1", quote_identifier(name))).await?;
            let Outcome::Rows(mut rows) = session.run(&query[0], &[]).await? else { return Ok(false) };
            while let Some(batch) = rows.next().await? {
                if !batch.is_empty() {
                    return Ok(false);
                }
            }
        }
        let drop = |Created { name, kind }: &Created| format!("DROP {kind} IF EXISTS {};", quote_identifier(name));
        let drops = session.parse(created.iter().map(drop).collect()).await?;
        session.define(drops.into()).await.map(|_| true)
    }
}
