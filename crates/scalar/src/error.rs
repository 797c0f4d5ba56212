//! What can go wrong in typing or evaluating an expression, in PostgreSQL's terms.

use std::borrow::Cow;

use crate::Site;

/// The result of typing or evaluating an expression.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error in typing or evaluating an expression.
///
/// Its message depends only on the expression and the row, so that retracting the row gives an equal error. The common
/// errors allocate nothing, because all branches of a `CASE` are computed, so a guarded division still raises its error
/// before that is discarded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    pub message: Cow<'static, str>,
    /// Which call failed, and on which values. It is ignored when errors are compared.
    pub site: Site,
}

macro_rules! codes {
    ($($variant:ident $name:literal $sqlstate:literal,)*) => {
        /// PostgreSQL's error conditions.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Code {
            $($variant,)*
        }

        impl Code {
            /// The condition's name, such as `division_by_zero`.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }

            /// The condition that has this name.
            pub fn named(name: &str) -> Option<Code> {
                match name {
                    $($name => Some(Self::$variant),)*
                    _ => None,
                }
            }

            /// The condition's five-character SQLSTATE, such as `22012`.
            pub fn sqlstate(self) -> &'static str {
                match self {
                    $(Self::$variant => $sqlstate,)*
                }
            }
        }
    };
}

codes! {
    CannotCoerce "cannot_coerce" "42846",
    Cardinality "cardinality_violation" "21000",
    DatatypeMismatch "datatype_mismatch" "42804",
    DatetimeOverflow "datetime_field_overflow" "22008",
    DivisionByZero "division_by_zero" "22012",
    IndeterminateDatatype "indeterminate_datatype" "42P18",
    IntervalOverflow "interval_field_overflow" "22015",
    InvalidDatetime "invalid_datetime_format" "22007",
    InvalidEscape "invalid_escape_sequence" "22025",
    InvalidLogarithm "invalid_argument_for_logarithm" "2201E",
    InvalidParameter "invalid_parameter_value" "22023",
    InvalidPower "invalid_argument_for_power_function" "2201F",
    InvalidRegex "invalid_regular_expression" "2201B",
    InvalidText "invalid_text_representation" "22P02",
    InvalidWidthBucket "invalid_argument_for_width_bucket_function" "2201G",
    InvalidZoneDisplacement "invalid_time_zone_displacement_value" "22009",
    LimitExceeded "program_limit_exceeded" "54000",
    NotSupported "feature_not_supported" "0A000",
    NullNotAllowed "null_value_not_allowed" "22004",
    OutOfRange "numeric_value_out_of_range" "22003",
    Substring "substring_error" "22011",
    UndefinedFunction "undefined_function" "42883",
    UntranslatableCharacter "untranslatable_character" "22P05",
}

impl Code {
    /// An error with this code and message.
    pub fn error(self, message: impl Into<Cow<'static, str>>) -> Error {
        Error { code: self, message: message.into(), site: Site::UNKNOWN }
    }

    /// Fails with this code unless `holds`.
    #[inline]
    pub(crate) fn unless(self, holds: bool, message: &'static str) -> Result<()> {
        if holds { Ok(()) } else { Err(self.error(message)) }
    }
}

impl Error {
    /// The error for a batch whose results together are too large. It is the only error that does not belong to a
    /// single row. The same rows might succeed in smaller batches, so retracting them would not cancel it.
    pub const OF_BATCH: Self = Self {
        code: Code::LimitExceeded,
        message: Cow::Borrowed("an expression makes too much text for one batch"),
        site: Site::UNKNOWN,
    };

    /// The error for a division by zero.
    pub fn division_by_zero() -> Self {
        Code::DivisionByZero.error("division by zero")
    }
}

/// Quotes a user's text for an error message, and shortens it to 64 characters.
pub(crate) fn quoted(text: &str) -> String {
    const CHARS_MAX: usize = 64;
    match text.char_indices().nth(CHARS_MAX) {
        Some((end, _)) => format!("\"{}...\"", &text[..end]),
        None => format!("\"{text}\""),
    }
}
