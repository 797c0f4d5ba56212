//! Makes a failed request tell the truth about what it has changed.
//!
//! There are no transactions, so a request can fail after some of its statements have taken effect, and a statement can
//! be cancelled after it has been handed to the coordinator. Neither may look like a refusal, which means that nothing
//! happened.

use super::Session;
use crate::error::OUTCOME_UNKNOWN;
use crate::{Error, Kind};

/// What a statement has done.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effect {
    Nothing,
    Unknown,
    Changed,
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
        self.kept.take_if(|_| self.settings.snapshot().is_none());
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
}
