//! PostgreSQL's types, as far as Freshet has them. Any value may be NULL.

use serde::{Deserialize, Serialize};

/// Each variant names the Arrow array that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Type {
    /// `Boolean`
    Bool,
    /// `Int16`
    Int2,
    /// `Int32`
    Int4,
    /// `Int64`
    Int8,
    /// `Float32`
    Float4,
    /// `Float64`
    Float8,
    /// `Decimal128(38, scale)`. The precision is enforced by casts and on ingest; computed values have 38.
    Numeric { precision: u8, scale: u8 },
    /// `Utf8`, ordered by its bytes.
    Text,
    /// `Binary`
    Bytea,
    /// `FixedSizeBinary(16)`
    Uuid,
    /// `Date32`
    Date,
    /// `Time64(Microsecond)`
    Time,
    /// `Timestamp(Microsecond, None)`
    Timestamp,
    /// `Timestamp(Microsecond, None)` too, since the time zone is always UTC.
    TimestampTz,
    /// `Interval(MonthDayNano)`, in whole microseconds.
    Interval,
}

impl Type {
    /// Whether equal values are the same value. Not so `0` and `-0`, or `1 day` and `24 hours`.
    pub fn has_one_form(self) -> bool {
        !matches!(self, Self::Float4 | Self::Float8 | Self::Interval)
    }
}

/// One value of a type that is known from its context.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Null,
    Bool(bool),
    /// An integer, the days of a date, or the microseconds of a time or timestamp.
    Int(i64),
    /// The bits of an `f64`, for either float type.
    Float(u64),
    /// Unscaled.
    Numeric(i128),
    Text(String),
    /// A bytea or a UUID.
    Bytes(Vec<u8>),
    Interval {
        months: i32,
        days: i32,
        micros: i64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}
