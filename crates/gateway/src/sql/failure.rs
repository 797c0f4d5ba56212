//! Makes a failed request tell the truth about what it has changed.
//!
//! A request can fail after one of its transactions has been committed, and a statement or a commit can be cancelled after
//! it has been handed to the coordinator. Neither may look like a refusal, which means that nothing happened.

use super::Session;
use crate::error::OUTCOME_UNKNOWN;
use crate::{Error, Kind};

impl Session {
    /// Begins the client's next request.
    pub fn end_exchange(&mut self) {
        self.changes = 0;
        self.settings.end_exchange();
        self.transaction.now.take_if(|_| !self.settings.is_in_transaction());
        self.kept.take_if(|_| self.settings.snapshot().is_none());
    }

    /// Aborts the transaction, and adds to the error what the request has changed all the same. Each front end must pass
    /// every error through this.
    pub fn fail(&mut self, mut error: Error) -> Error {
        self.transaction.ahead = Default::default();
        match self.settings.is_in_transaction() {
            true => self.transaction.is_failed = true,
            false => self.roll_back(),
        }
        if std::mem::take(&mut self.is_in_doubt) {
            let message = format!("{error}, but it may still take effect");
            let unknown = Error::new(Kind::Unavailable, "statement_completion_unknown", message);
            error = Error { sqlstate: OUTCOME_UNKNOWN, ..unknown.hint("Look before you try again.") };
        }
        if self.changes == 0 {
            return error;
        }
        let message = format!("{error}; the statements before it took effect");
        let partly = Error { violation: error.violation, ..Error::new(Kind::PartlyApplied, error.code, message) };
        match error.kind {
            Kind::Unavailable | Kind::Internal => Error { kind: error.kind, sqlstate: error.sqlstate, ..partly }.hint(
                "What took effect is not undone, and this statement may take effect too. Look before you try again.",
            ),
            // Drivers answer a serialization failure by running the whole request again.
            Kind::Conflict => partly,
            _ => Error { sqlstate: error.sqlstate, ..partly },
        }
    }
}
