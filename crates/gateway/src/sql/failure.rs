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

use super::Session;
use crate::error::OUTCOME_UNKNOWN;
use crate::{Error, Kind, Result};

/// What a statement has done.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Nothing,
    Unknown,
    Changed,
}

/// What a request has written to one table.
#[derive(Clone, Copy, Default)]
pub(super) struct Written {
    pub statements: u64,
    pub rows: u64,
}

/// A table, view or index that a request has made.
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
        self.written.clear();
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

    /// What these statements would make, newest first. Each must be one that [`can_be_undone`].
    pub(super) async fn creations(&self, statements: Arc<[Statement]>) -> Result<Vec<Created>> {
        let old = self.gateway.delivery.catalogs().certain().await?;
        let compare = move || {
            let mut new = old.catalog.clone();
            new.version = new.version.next();
            freshet_sql::define(&mut new, &statements)?;
            let views = new.views.iter().rev().filter(|(id, _)| !old.catalog.views.contains_key(id));
            let views = views.map(|(_, view)| Created {
                name: view.name.clone(),
                kind: match (&view.index, &view.materialized) {
                    (Some(_), _) => "INDEX",
                    (None, Some(_)) => "MATERIALIZED VIEW",
                    (None, None) => "VIEW",
                },
            });
            let tables = new.tables.iter().filter(|(id, _)| !old.catalog.tables.contains_key(id));
            let tables = tables.map(|(_, table)| Created { name: table.name.clone(), kind: "TABLE" });
            Ok(views.chain(tables).collect())
        };
        self.start()?.compute(compare).await
    }

    /// Drops what a failed request has made, with the rows that it wrote there, and tells whether it did. It leaves all of
    /// it if another client has had rows for one of the tables acknowledged.
    pub(super) async fn undo(&mut self, created: &[Created]) -> Result<bool> {
        let mut session = self.gateway.session(self.client.clone(), self.min_epoch, self.grant.clone());
        let (version, mut locks) = (self.gateway.delivery.catalogs().certain().await?, Vec::new());
        let mut undone = 1;
        for Created { name, .. } in created {
            let Some(Relation::Table(table)) = version.find(name) else { continue };
            let Some(lock) = self.gateway.lock(table, Keys::Any).await else { return Ok(false) };
            locks.push(lock);
            let written = self.written.get(&table).copied().unwrap_or_default();
            if !self.gateway.uplink.has_had_rows(table, written.rows).await? {
                return Ok(false);
            }
            undone += written.statements;
        }
        let drop = |Created { name, kind }: &Created| format!("DROP {kind} IF EXISTS {};", quote_identifier(name));
        let drops = session.parse(created.iter().map(drop).collect()).await?;
        session.define(drops.into()).await?;
        self.changes = self.changes.saturating_sub(undone);
        Ok(true)
    }
}

/// Whether [`Session::undo`] can take this DDL back.
pub(super) fn can_be_undone(statement: &Statement) -> bool {
    statement.only_creates()
        && matches!(statement.tag(), "CREATE TABLE" | "CREATE VIEW" | "CREATE MATERIALIZED VIEW" | "CREATE INDEX")
}
