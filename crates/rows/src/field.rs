use freshet_plan::Type;

/// How one column is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    pub ty: Type,
    pub descending: bool,
    pub nulls_first: bool,
    /// Whether values that are equal in SQL get equal bytes. If so, `-0` becomes `0`, and `1 month` becomes `30 days`.
    pub canonical: bool,
}

impl Field {
    /// A field that decodes to exactly the value that was encoded.
    pub fn row(ty: Type) -> Self {
        Self { ty, descending: false, nulls_first: false, canonical: false }
    }

    /// A field for grouping and joining, in which values that are equal in SQL have equal bytes.
    pub fn key(ty: Type) -> Self {
        Self::sort(ty, false, false)
    }

    /// A field whose bytes sort as `ORDER BY` does with this direction and this position of NULLs.
    pub fn sort(ty: Type, descending: bool, nulls_first: bool) -> Self {
        Self { ty, descending, nulls_first, canonical: true }
    }

    /// The single byte that encodes NULL. No encoded value begins with `0x00` or `0xff`, whether ascending or
    /// descending.
    #[inline(always)]
    pub(crate) fn null(self) -> u8 {
        if self.nulls_first { 0x00 } else { 0xff }
    }

    /// The mask that every byte of a value is XORed with. Inverting the bytes reverses their order.
    #[inline(always)]
    pub(crate) fn mask(self) -> u8 {
        if self.descending { 0xff } else { 0x00 }
    }
}
