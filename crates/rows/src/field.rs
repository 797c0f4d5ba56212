use freshet_plan::Type;

/// How one column is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    pub ty: Type,
    pub descending: bool,
    pub nulls_first: bool,
    /// Values that SQL calls equal get equal bytes: `-0` becomes `0`, and `1 month` becomes `30 days`.
    pub canonical: bool,
}

impl Field {
    /// Decodes to exactly what was encoded.
    pub fn row(ty: Type) -> Self {
        Self { ty, descending: false, nulls_first: false, canonical: false }
    }

    /// For grouping and joining.
    pub fn key(ty: Type) -> Self {
        Self::sort(ty, false, false)
    }

    pub fn sort(ty: Type, descending: bool, nulls_first: bool) -> Self {
        Self { ty, descending, nulls_first, canonical: true }
    }

    /// Moves each of these rows past the field at its front.
    pub fn skip(self, rows: &mut [&[u8]]) {
        for row in rows {
            *row = &row[self.len(row)..];
        }
    }

    /// The one byte that stands for NULL. No value starts with either choice, inverted or not.
    pub(crate) fn null(self) -> u8 {
        if self.nulls_first { 0x00 } else { 0xff }
    }

    /// What every byte of a value is XORed with.
    pub(crate) fn mask(self) -> u8 {
        if self.descending { 0xff } else { 0x00 }
    }
}
