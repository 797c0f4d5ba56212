//! PostgreSQL's types, as far as Freshet has them. Any value may be NULL.

use serde::{Deserialize, Serialize};

/// A SQL type. Each variant's comment names the Arrow array that holds its values.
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
    /// `Decimal128(38, scale)`: a `numeric` whose values all have one scale. The precision is enforced by casts and on ingest; computed values have 38.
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
    /// `Binary`: the text as it was written.
    Json,
    /// `Binary`, in an encoding whose bytes sort as the values do.
    Jsonb,
    /// `Binary`: the items, encoded as a row is. An array has one dimension, and begins at 1.
    Array(Element),
    /// `Binary`: an `int2vector` or an `oidvector` of the system catalog. It is an array that begins at 0.
    Vector(Element),
    /// `Binary`: a `regclass` or the like of the system catalog, as its number in four bytes and then its name.
    NamedOid,
    /// `Binary`: the number of an object of the system catalog, in four bytes.
    Oid,
    /// `Binary`, in an encoding whose bytes sort as the values do: a `numeric` of which each value has its own scale and
    /// as many digits as it needs.
    VarNumeric,
    /// `Binary`: a shape in the plane, as little-endian EWKB. The modifier is PostGIS's number for what stands in the
    /// parentheses of `geometry(Point, 4326)`. It is enforced by casts and on ingest; computed values have -1.
    Geometry { modifier: i32 },
    /// `Binary`: the same on the earth.
    Geography { modifier: i32 },
}

/// Declares [`Element`], with a variant for each type that an array can hold.
macro_rules! elements {
    ($($variant:ident $({ $($field:ident),* })?)*) => {
        /// The type of an array's items.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum Element {
            $($variant $({ $($field: u8),* })?,)*
        }

        impl Element {
            /// The type of one item.
            pub fn ty(self) -> Type {
                match self {
                    $(Self::$variant $({ $($field),* })? => Type::$variant $({ $($field),* })?,)*
                }
            }
        }

        impl Type {
            /// The type of an array of this type, if there can be one.
            pub fn array(self) -> Option<Type> {
                match self {
                    $(Self::$variant $({ $($field),* })? => Some(Self::Array(Element::$variant $({ $($field),* })?)),)*
                    _ => None,
                }
            }
        }
    };
}

elements! {
    Bool Int2 Int4 Int8 Float4 Float8 Numeric { precision, scale } Text Bytea Uuid Date Time Timestamp TimestampTz Interval
    Json Jsonb Oid VarNumeric
}

/// A pattern for the types that are held as Arrow's `Binary`, and as [`Value::Bytes`] of any length.
#[macro_export]
macro_rules! held_as_bytes {
    () => {
        $crate::Type::Bytea
            | $crate::Type::Json
            | $crate::Type::Jsonb
            | $crate::Type::Array(_)
            | $crate::Type::Vector(_)
            | $crate::Type::NamedOid
            | $crate::Type::Oid
            | $crate::Type::VarNumeric
            | $crate::Type::Geometry { .. }
            | $crate::Type::Geography { .. }
    };
}

impl Type {
    pub const GEOMETRY: Type = Type::Geometry { modifier: -1 };
    pub const GEOGRAPHY: Type = Type::Geography { modifier: -1 };

    /// The type without its modifier, if it is a `geometry` or a `geography`.
    pub fn as_shape(self) -> Option<Type> {
        match self {
            Self::Geometry { .. } => Some(Self::GEOMETRY),
            Self::Geography { .. } => Some(Self::GEOGRAPHY),
            _ => None,
        }
    }

    /// Whether values that compare as equal always have the same representation. Counterexamples are `0` and `-0`, `1
    /// day` and `24 hours`, and `1` and `1.0` in JSON or in a plain `numeric`.
    pub fn has_one_form(self) -> bool {
        match self {
            Self::Float4 | Self::Float8 | Self::Interval | Self::Jsonb | Self::VarNumeric => false,
            Self::Array(element) => element.ty().has_one_form(),
            _ => true,
        }
    }

    /// Whether it is a `numeric`, with or without a scale of its own.
    pub fn is_numeric(self) -> bool {
        matches!(self, Self::Numeric { .. } | Self::VarNumeric)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Self::Float4 | Self::Float8)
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
    /// The digits as an integer. The type's scale says where the decimal point is.
    Numeric(i128),
    Text(String),
    /// A UUID, or a value of a type that is [`held_as_bytes`](crate::held_as_bytes).
    Bytes(Vec<u8>),
    Interval {
        months: i32,
        days: i32,
        micros: i64,
    },
}

/// The name and type of a column of a table, a view or a result.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
}
