//! The one shape of every error that a client sees, whatever the protocol.

use std::borrow::Cow;
use std::fmt::Display;

use freshet_delivery::{NoCatalog, Refusal};
use freshet_formats::RowError;
use freshet_protocol::results::{Failure, ViewError};
use freshet_uplink::Unanswered;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The SQLSTATE of a statement that may or may not have taken effect.
pub(crate) const OUTCOME_UNKNOWN: &str = "40003";

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: Kind,
    pub code: Cow<'static, str>,
    pub sqlstate: &'static str,
    pub message: String,
    pub hint: Cow<'static, str>,
    pub violation: Option<Box<KeyViolation>>,
}

/// What PostgreSQL tells of a duplicate key beside its message. Drivers and ORMs read these fields.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyViolation {
    pub schema: String,
    pub table: String,
    pub constraint: String,
    /// It names the key.
    pub detail: Option<String>,
}

/// By what the caller should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Invalid,
    Unauthorized,
    Forbidden,
    NotFound,
    WrongMethod,
    TooSlow,
    TooLarge,
    UnknownFormat,
    OutOfSequence {
        expected: u64,
    },
    /// Other writes came in between, and nothing was applied. Run the statement or the transaction again.
    Conflict,
    /// Earlier statements of the request took effect. Send only the rest again.
    PartlyApplied,
    /// Nothing was applied. Try again later.
    Overloaded,
    /// The outcome is unknown. Try again, on any gateway.
    Unavailable,
    Internal,
}

impl Error {
    pub fn new(kind: Kind, code: impl Into<Cow<'static, str>>, message: impl Display) -> Error {
        let (sqlstate, hint) = match kind {
            Kind::Invalid | Kind::WrongMethod | Kind::UnknownFormat => {
                ("22000", "Sending it again unchanged will not help. /openapi.json describes each request.")
            }
            Kind::Unauthorized => ("28000", "Send a token, as `Authorization: Bearer TOKEN`."),
            Kind::Forbidden => ("42501", "Ask an administrator for a token with that right."),
            Kind::NotFound => ("42P01", "Check the name."),
            Kind::TooSlow => ("57014", "Send the request again, without pausing."),
            Kind::TooLarge => ("54000", "Ask for less at a time."),
            Kind::OutOfSequence { .. } => ("55000", "Send the producer's batches in order, from `expected_seq` on."),
            Kind::Conflict => ("40001", "Nothing was applied. Run the statement again."),
            Kind::PartlyApplied => ("55000", "What took effect is not undone. Send only the rest again."),
            Kind::Overloaded => ("53000", "Nothing was applied. Wait a second, and try again."),
            Kind::Unavailable => ("57P03", "Try again, on any gateway. The status says what the cluster is doing."),
            Kind::Internal => ("XX000", "This is a bug in Freshet. Please report it, with the gateway's log."),
        };
        Error { kind, code: code.into(), sqlstate, message: message.to_string(), hint: hint.into(), violation: None }
    }

    #[must_use]
    pub fn hint(self, hint: impl Into<Cow<'static, str>>) -> Error {
        Error { hint: hint.into(), ..self }
    }

    pub fn overloaded(message: impl Display) -> Error {
        Error::new(Kind::Overloaded, "overloaded", message)
    }

    pub fn unavailable(message: impl Display) -> Error {
        Error::new(Kind::Unavailable, "unavailable", message)
    }

    pub fn time_is_ahead() -> Error {
        let message = "the cluster's time is ahead of the clocks, so that rows expire or are late too soon";
        Error::new(Kind::Unavailable, "time_is_ahead", message)
            .hint("Nothing was applied. Send the rows again once the time is right: see problems in the status.")
    }

    pub fn conflict(message: impl Display) -> Error {
        Error::new(Kind::Conflict, "serialization_failure", message)
    }

    pub fn internal(message: impl Display) -> Error {
        tracing::error!("{message}");
        Error::new(Kind::Internal, "internal_error", message)
    }
}

impl From<Unanswered> for Error {
    fn from(why: Unanswered) -> Error {
        if why == Unanswered::Full { Error::overloaded(why) } else { Error::unavailable(why) }
    }
}

impl From<NoCatalog> for Error {
    fn from(why: NoCatalog) -> Error {
        Error::unavailable(why)
    }
}

impl From<RowError> for Error {
    fn from(error: RowError) -> Error {
        Error::new(Kind::Invalid, "bad_row", error)
            .hint("No row of this batch was stored. Correct the row that the message names, and send the batch again with the same seq.")
    }
}

impl From<freshet_sql::Error> for Error {
    fn from(error: freshet_sql::Error) -> Error {
        let hint = error.hint.map_or(error.condition.advice().into(), Cow::Owned);
        Error { sqlstate: error.condition.sqlstate, ..Error::new(Kind::Invalid, error.condition.code, error.message) }
            .hint(hint)
    }
}

impl From<freshet_scalar::Error> for Error {
    fn from(error: freshet_scalar::Error) -> Error {
        freshet_sql::Error::from(error).into()
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Error {
        if failure.code == freshet_protocol::stop::TABLE_STOPPED {
            return Error::table_stopped(failure.message);
        }
        if failure.code == Failure::ROW_TOO_WIDE {
            let error = Error::new(Kind::Invalid, Failure::ROW_TOO_WIDE, &failure.message).hint(failure.hint());
            return Error { sqlstate: "54000", ..error };
        }
        Error::new(Kind::Invalid, "view_failed", format!("the view has failed ({}): {}", failure.code, failure.message))
            .hint(failure.hint())
    }
}

impl From<ViewError> for Error {
    fn from(ViewError { code, message, .. }: ViewError) -> Error {
        let sqlstate = freshet_scalar::Code::named(&code).map_or("22000", freshet_scalar::Code::sqlstate);
        Error { sqlstate, ..Error::new(Kind::Invalid, code, message) }.hint(
            "The view heals when the rows that cause this are deleted or updated. Or use CREATE OR REPLACE with TRY(..) or TRY_CAST, which give NULL in place of an error.",
        )
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        match refusal {
            Refusal::NoSuchView(_) => Error::new(Kind::NotFound, "undefined_view", refusal),
            Refusal::NotMaterialized(_) => Error::new(Kind::Invalid, "wrong_object_type", refusal).hint(
                "Only a standing query can be followed. Make one with CREATE MATERIALIZED VIEW, or bring a live query.",
            ),
            Refusal::NoSuchColumn(_) => Error::new(Kind::Invalid, "undefined_column", refusal),
            Refusal::BadValue { .. } => Error::new(Kind::Invalid, "invalid_parameter", refusal),
            Refusal::NoCatalog(why) => why.into(),
            Refusal::Query { error, .. } | Refusal::NoSuchRelation { error, .. } => {
                error.downcast().map_or_else(Error::internal, |error| *error)
            }
        }
    }
}
