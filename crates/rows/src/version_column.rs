//! Compares two encoded rows of a table by its [version column](Table::version_column).

use freshet_plan::Table;

use crate::Codec;

/// Finds the version in a row that [`Codec::rows`] has encoded.
pub struct VersionColumn {
    before: Codec,
    own: Codec,
}

impl VersionColumn {
    /// `None` unless the table has one.
    pub fn of(table: &Table) -> Option<Self> {
        let at = table.version_column?;
        let types = Vec::from_iter(table.columns[..=at].iter().map(|column| column.ty));
        Some(Self { before: Codec::rows(&types[..at]), own: Codec::rows(&types[at..]) })
    }

    /// The row's version, as bytes that sort as the versions do.
    pub fn of_row<'a>(&self, row: &'a [u8]) -> &'a [u8] {
        self.own.split(self.before.split(row).1).0
    }

    /// Whether a write of the `new` row must leave the `stored` one in place.
    pub fn is_stale(&self, new: &[u8], stored: &[u8]) -> bool {
        self.of_row(new) < self.of_row(stored)
    }
}
