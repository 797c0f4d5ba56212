//! A star join: one relation of facts, joined to several dimensions on their keys, for many readers at once.
//!
//! It is a *delta join*: no intermediate result is stored. The facts are stored once for each lookup, under that lookup's
//! key, and each dimension once under its own key. Three kinds of node work together:
//! 1. A [`FactIndex`] for each lookup stores the facts. When a dimension row changes, it *replays* that row's facts.
//! 2. A [`DimensionIndex`] for each lookup stores the dimension, and answers requests for the keys of new and replayed facts.
//! 3. The [`StarJoin`] puts facts and answers together.
//!
//! A sliding window is a lookup too. Its dimension has at most one row and no key, and when that row changes, the facts
//! between the old bound and the new one are replayed.
//!
//! Between these nodes a row is the facts' columns and then a [`HEADER`]: the *cause*, and the [`Readers`] that the row
//! concerns. The cause is the number of the lookup that replayed the row, or the number of lookups for a new fact. A row
//! is joined to the new version of the dimensions before its cause, and to the old version of those after it. It is
//! retracted with the old version of its cause and added with the new one. Over all causes, that adds up to exactly the
//! change of the join, even if several dimensions change in one epoch.

use serde::{Deserialize, Serialize};

use crate::{Expr, Type};

/// The types of the columns that follow a fact's own: the cause, and then the two halves of the [`Readers`].
pub const HEADER: [Type; 3] = [Type::Int4, Type::Int8, Type::Int8];

/// A set of a star join's readers, with one bit for each. Several readers may share a bit.
///
/// The set only saves work, and is not needed for correctness. A replayed fact that does not concern a reader looks the
/// same to it before and after the change, so the retraction and the addition cancel out if it reads them anyway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Readers(pub u128);

impl Readers {
    /// The number of bits in a set.
    pub const BITS: usize = 128;
    /// The set of all readers.
    pub const ALL: Self = Self(u128::MAX);

    /// The set with only this bit.
    pub fn only(bit: usize) -> Self {
        Self(1 << bit)
    }

    /// Whether the set has no readers.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether the two sets have a bit in common.
    pub fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Whether `other` is a subset of this set.
    pub fn covers(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// The set as the last two columns of the [`HEADER`]: the low half, and then the high one.
    pub fn halves(self) -> [i64; 2] {
        [self.0 as i64, (self.0 >> 64) as i64]
    }

    /// The inverse of [`Readers::halves`].
    pub fn from_halves([low, high]: [i64; 2]) -> Self {
        Self(u128::from(low as u64) | u128::from(high as u64) << 64)
    }
}

impl std::ops::BitOrAssign for Readers {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

/// Stores the facts for one lookup, and replays those whose dimension row changes.
///
/// Its first input is the facts, with the columns that it stores. Its second is the dimension: the key, and then the
/// values. Its output has the star's fact columns and then the [`HEADER`]. A column is NULL if none of the affected
/// readers needs it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FactIndex {
    /// The number of this index's lookup.
    pub cause: u32,
    /// The positions of the lookup's key in the first input. A sliding window has no key.
    pub key: Vec<usize>,
    /// The position of the column that the facts of a key are ordered by. A sliding window always has one.
    pub order: Option<usize>,
    /// Lower bounds on the `order` column, as non-decreasing functions of `now()`. If there are any, the facts below all
    /// of them will never concern a reader again, and are dropped.
    pub expiry: Vec<Expr>,
    /// One for each column of the first input.
    pub columns: Vec<StoredColumn>,
    pub watches: Vec<Watch>,
}

/// A column that a [`FactIndex`] stores, and the readers that need it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredColumn {
    /// The column's position among the star's fact columns.
    pub position: usize,
    pub readers: Readers,
}

/// An expression over a dimension's values. A change of the dimension concerns these readers only if it changes the
/// expression's result. For a sliding window the expression is a bound, and only the facts that the bound moves past
/// are concerned.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watch {
    pub expr: Expr,
    pub readers: Readers,
}

/// One of a star's lookups: the fact columns that form its key, and the dimension's values that it adds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StarLookup {
    /// The positions of the key among the fact columns.
    pub key: Vec<usize>,
    /// The type of each of the dimension's values, and the readers that need it.
    pub values: Vec<(Type, Readers)>,
    /// The readers that need this lookup.
    pub readers: Readers,
}

/// Stores a dimension, and answers with the old and the new row of each key that is asked for.
///
/// One index may serve a lookup in each of several stars. Its first input is the dimension, as for a [`FactIndex`],
/// with all values that any of the stars needs. For each lookup it has one more input, which is that star's rows, and
/// one output. The output's rows are opaque records that only the [`StarJoin`] can read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DimensionIndex {
    pub key_columns: usize,
    pub lookups: Vec<StarLookup>,
}

impl DimensionIndex {
    /// The column types of each output: one opaque record.
    pub const TYPES: [Type; 1] = [Type::Bytea];
}

/// Appends each lookup's values to the star's rows. The rows are its first input, and the [`DimensionIndex`]es' answers
/// are the others.
///
/// The added columns are dictionary-encoded, and batches are large. So only a [`crate::Task::Select`] or a
/// [`crate::Task::Partials`] may read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StarJoin {
    pub lookups: Vec<StarLookup>,
}
