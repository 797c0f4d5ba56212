//! Why a statement is refused, in PostgreSQL's terms.

use std::fmt::Display;

use sqlparser::parser::ParserError;

use crate::limits::too_complex;

/// The result of parsing, binding or applying a statement.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a statement was refused. The statement is always at fault: sending it again unchanged gives the same error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub condition: Condition,
    pub message: String,
    pub hint: Option<String>,
}

/// One of PostgreSQL's error conditions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Condition {
    /// The condition's name, such as `undefined_table`.
    pub code: &'static str,
    /// The SQLSTATE, such as `42P01`.
    pub sqlstate: &'static str,
}

macro_rules! conditions {
    ($($name:ident $sqlstate:literal $code:literal,)*) => {
        impl Condition {
            $(
                #[doc = concat!("`", $code, "`, which is SQLSTATE ", $sqlstate, ".")]
                pub const $name: Self = Self { code: $code, sqlstate: $sqlstate };
            )*
        }
    };
}

conditions! {
    UNSUPPORTED "0A000" "feature_not_supported",
    INVALID_PARAMETER "22023" "invalid_parameter_value",
    ACTIVE_TRANSACTION "25001" "active_sql_transaction",
    READ_ONLY "25006" "read_only_sql_transaction",
    UNDEFINED_SAVEPOINT "3B001" "invalid_savepoint_specification",
    DEPENDENT_OBJECTS "2BP01" "dependent_objects_still_exist",
    INVALID_GRANT "0LP01" "invalid_grant_operation",
    INVALID_SCHEMA_NAME "3F000" "invalid_schema_name",
    INVALID_NAME "42602" "invalid_name",
    RESERVED_NAME "42939" "reserved_name",
    DUPLICATE_SCHEMA "42P06" "duplicate_schema",
    GENERATED_ALWAYS "428C9" "generated_always",
    SYNTAX "42601" "syntax_error",
    DUPLICATE_COLUMN "42701" "duplicate_column",
    AMBIGUOUS_PARAMETER "42P08" "ambiguous_parameter",
    AMBIGUOUS_COLUMN "42702" "ambiguous_column",
    UNDEFINED_COLUMN "42703" "undefined_column",
    UNDEFINED_OBJECT "42704" "undefined_object",
    AMBIGUOUS_ALIAS "42P09" "ambiguous_alias",
    DUPLICATE_ALIAS "42712" "duplicate_alias",
    GROUPING "42803" "grouping_error",
    DATATYPE_MISMATCH "42804" "datatype_mismatch",
    WRONG_OBJECT_TYPE "42809" "wrong_object_type",
    UNDEFINED_FUNCTION "42883" "undefined_function",
    AMBIGUOUS_FUNCTION "42725" "ambiguous_function",
    DUPLICATE_FUNCTION "42723" "duplicate_function",
    INVALID_FUNCTION_DEFINITION "42P13" "invalid_function_definition",
    UNDEFINED_TABLE "42P01" "undefined_table",
    UNDEFINED_PARAMETER "42P02" "undefined_parameter",
    DUPLICATE_OBJECT "42710" "duplicate_object",
    DUPLICATE_TABLE "42P07" "duplicate_table",
    INVALID_COLUMN_REFERENCE "42P10" "invalid_column_reference",
    INVALID_TABLE_DEFINITION "42P16" "invalid_table_definition",
    WINDOWING "42P20" "windowing_error",
    INVALID_OBJECT_DEFINITION "42P17" "invalid_object_definition",
    NOT_IN_PREREQUISITE_STATE "55000" "object_not_in_prerequisite_state",
    SWAP_PENDING "55006" "object_in_use",
    TOO_COMPLEX "54001" "statement_too_complex",
}

impl From<freshet_scalar::Error> for Error {
    fn from(error: freshet_scalar::Error) -> Self {
        let condition = Condition { code: error.code.name(), sqlstate: error.code.sqlstate() };
        let error = Self::new(condition, error.message);
        match condition {
            Condition::UNDEFINED_FUNCTION => error.hint("Check the name, or cast the arguments to the types it takes."),
            _ => error,
        }
    }
}

impl From<ParserError> for Error {
    fn from(error: ParserError) -> Self {
        match error {
            ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
                Self::new(Condition::SYNTAX, format!("syntax error: {message}"))
            }
            ParserError::RecursionLimitExceeded => too_complex("is nested too deeply"),
        }
    }
}

impl Condition {
    pub fn error(self, message: impl Into<String>) -> Error {
        Error::new(self, message)
    }

    /// What to try, for an error that has no hint of its own.
    pub fn advice(self) -> &'static str {
        match self {
            Self::UNSUPPORTED => "docs/reference/sql-differences.md lists what Freshet does not support.",
            Self::SYNTAX => "Freshet reads PostgreSQL's dialect. Strings take single quotes, and names double ones.",
            Self::UNDEFINED_TABLE => {
                "SHOW TABLES lists the tables and views, and pg_indexes the indexes. A name without quotes is read in lower case."
            }
            Self::READ_ONLY => "End the transaction, or SET default_transaction_read_only = off.",
            Self::UNDEFINED_COLUMN => "Check the spelling. A name without quotes is read in lower case.",
            Self::DUPLICATE_TABLE => "Choose another name, drop the old one first, or add IF NOT EXISTS.",
            Self::DUPLICATE_COLUMN | Self::DUPLICATE_ALIAS | Self::AMBIGUOUS_COLUMN => {
                "Give each a name of its own with AS."
            }
            Self::GROUPING => {
                "Each selected column must be in GROUP BY or inside an aggregate, and WHERE can have no aggregate."
            }
            Self::DATATYPE_MISMATCH | Self::UNDEFINED_FUNCTION => {
                "Check the types, and add a cast where one is needed."
            }
            Self::UNDEFINED_PARAMETER => {
                "Send a value for each parameter. Over HTTP, that is a JSON array in `params`."
            }
            Self::INVALID_PARAMETER => "Correct the argument, option or setting that the message names.",
            _ if self.sqlstate.starts_with("22") => {
                "Correct the value. To get NULL in place of an error, use TRY or TRY_CAST."
            }
            _ => "Nothing was changed. docs/reference/sql.md describes each statement.",
        }
    }

    /// Fails with this condition unless `holds`.
    pub(crate) fn unless(self, holds: bool, message: impl Display) -> Result<()> {
        if holds { Ok(()) } else { Err(self.error(message.to_string())) }
    }
}

impl Error {
    /// An error without a hint.
    pub fn new(condition: Condition, message: impl Into<String>) -> Self {
        Self { condition, message: message.into(), hint: None }
    }

    /// Adds a hint that tells the user what to try.
    #[must_use]
    pub fn hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// The error for an unsupported feature. `what` may print a whole syntax tree, so only its beginning is quoted.
    pub(crate) fn unsupported(what: impl Display) -> Self {
        const CHARS_MAX: usize = 120;
        let what: String = what.to_string().chars().take(CHARS_MAX).collect();
        Self::new(Condition::UNSUPPORTED, format!("{what} is not supported"))
    }
}

/// Fails if a statement has a feature that Freshet lacks.
pub(crate) fn refuse(is_used: bool, feature: &str) -> Result<()> {
    if is_used { Err(Error::unsupported(feature)) } else { Ok(()) }
}
