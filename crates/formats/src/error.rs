use std::fmt;

/// Why a batch was refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowError {
    /// The offending row, counted from 1, without the header and blank lines. `None` if no single row is at fault.
    pub row: Option<usize>,
    pub column: Option<String>,
    pub reason: String,
}

impl RowError {
    pub(crate) fn batch(reason: impl fmt::Display) -> Self {
        Self { row: None, column: None, reason: reason.to_string() }
    }
}

impl fmt::Display for RowError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.row, &self.column) {
            (Some(row), Some(column)) => write!(f, "row {row}, column \"{column}\": ")?,
            (Some(row), None) => write!(f, "row {row}: ")?,
            (None, Some(column)) => write!(f, "column \"{column}\": ")?,
            (None, None) => {}
        }
        f.write_str(&self.reason)
    }
}

impl std::error::Error for RowError {}
