//! Builds one column from values given as text.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryBuilder, BooleanBuilder, Date32Builder, Decimal128Builder, FixedSizeBinaryBuilder, Float32Builder,
    Float64Builder, Int16Builder, Int32Builder, Int64Builder, IntervalMonthDayNanoBuilder, StringBuilder,
    Time64MicrosecondBuilder, TimestampMicrosecondBuilder,
};
use freshet_plan::{Element, TimestampUnit, Type, Value};
use freshet_rows::data_type;
use freshet_scalar::text::JsonText;
use freshet_scalar::{Result, text};
use serde_json::value::RawValue;

use crate::epoch::{timestamp_of_digits, timestamp_of_number};

macro_rules! builders {
    ($($variant:ident($builder:ty) $(| $also:ident)* = $new:expr;)*) => {
        enum Values {
            $($variant($builder),)*
        }

        impl Builder {
            pub fn new(ty: Type, unit: Option<TimestampUnit>) -> Self {
                let values = match ty {
                    $(Type::$variant { .. } $(| Type::$also { .. })* => Values::$variant($new(ty)),)*
                };
                Self { ty, unit, values }
            }

            #[inline]
            pub fn push_null(&mut self) {
                match &mut self.values {
                    $(Values::$variant(values) => values.append_null(),)*
                }
            }

            /// Returns the values so far as an array, and leaves the builder empty.
            pub fn finish(&mut self) -> ArrayRef {
                match &mut self.values {
                    $(Values::$variant(values) => Arc::new(values.finish()),)*
                }
            }
        }
    };
}

builders! {
    Bool(BooleanBuilder) = empty;
    Int2(Int16Builder) = empty;
    Int4(Int32Builder) = empty;
    Int8(Int64Builder) = empty;
    Float4(Float32Builder) = empty;
    Float8(Float64Builder) = empty;
    Numeric(Decimal128Builder) = |ty| Decimal128Builder::new().with_data_type(data_type(ty));
    Text(StringBuilder) = empty;
    Bytea(BinaryBuilder) | Json | Jsonb | Array | Vector | NamedOid | Oid | VarNumeric | Geometry | Geography = empty;
    Uuid(FixedSizeBinaryBuilder) = |_| FixedSizeBinaryBuilder::new(16);
    Date(Date32Builder) = empty;
    Time(Time64MicrosecondBuilder) = empty;
    Timestamp(TimestampMicrosecondBuilder) = empty;
    TimestampTz(TimestampMicrosecondBuilder) = empty;
    Interval(IntervalMonthDayNanoBuilder) = empty;
}

fn empty<B: Default>(_: Type) -> B {
    B::default()
}

/// Parsing an array or `jsonb` holds all its items at once, each at many times the size of a short item's text.
#[inline]
fn announce_items(text: &str, ty: Type) {
    const UNANNOUNCED_BYTES_MAX: usize = 64 * 1024;
    if text.len() > UNANNOUNCED_BYTES_MAX && ty != Type::Json && ty.as_shape().is_none() {
        let item_bytes = if ty == Type::Jsonb { 24 } else { 64 };
        freshet_limits::before_allocating(item_bytes * memchr::memchr_iter(b',', text.as_bytes()).count());
    }
}

fn bytes_of(value: Value) -> Option<Vec<u8>> {
    if let Value::Bytes(bytes) = value { Some(bytes) } else { None }
}

/// Reads a timestamp's text, or else a count since 1970.
#[inline]
fn timestamp(value: &str, ty: Type, unit: Option<TimestampUnit>) -> Result<i64> {
    let parsed = if ty == Type::Timestamp { text::timestamp(value) } else { text::timestamptz(value) };
    parsed.or_else(|error| timestamp_of_digits(value, unit, error))
}

/// Reads a JSON array whose items are each what a timestamp column takes.
fn timestamps(json: &str, element: Element, unit: Option<TimestampUnit>) -> Result<Value> {
    let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json) else {
        return text::from_json(JsonText::new(json)?, Type::Array(element));
    };
    let item = |item: &RawValue| match serde_json::from_str::<Option<String>>(item.get()) {
        Ok(None) => Ok(Value::Null),
        Ok(Some(text)) => timestamp(&text, element.ty(), unit).map(Value::Int),
        Err(_) => timestamp_of_number(item.get(), unit).map(Value::Int),
    };
    let values = items.into_iter().map(item).collect::<Result<Vec<_>>>()?;
    Ok(Value::Bytes(freshet_rows::array::of_values(element, values)))
}

pub(crate) struct Builder {
    ty: Type,
    unit: Option<TimestampUnit>,
    values: Values,
}

impl Builder {
    /// Appends an integer and returns `true` if the column is an `integer` or a `bigint`. Otherwise it does nothing.
    #[inline]
    pub fn push_integer(&mut self, value: i32) -> bool {
        match &mut self.values {
            Values::Int4(values) => values.append_value(value),
            Values::Int8(values) => values.append_value(value.into()),
            _ => return false,
        }
        true
    }

    /// Whether a JSON value that begins with this byte must be read with [`Self::push_json`], and not as plain text.
    #[inline]
    pub fn reads_as_json(&self, first: u8) -> bool {
        match self.ty {
            Type::Json | Type::Jsonb => true,
            Type::Array(_) => first != b'"',
            Type::Timestamp | Type::TimestampTz => first == b'-' || first.is_ascii_digit(),
            _ => false,
        }
    }

    /// Reads a JSON value for which [`Self::reads_as_json`] holds. It must not be `null`.
    pub fn push_json(&mut self, json: &str) -> Result<()> {
        announce_items(json, self.ty);
        match &mut self.values {
            Values::Timestamp(values) | Values::TimestampTz(values) => {
                values.append_value(timestamp_of_number(json, self.unit)?)
            }
            Values::Bytea(values) => values.append_option(bytes_of(match self.ty {
                Type::Array(element @ (Element::Timestamp | Element::TimestampTz)) => {
                    timestamps(json, element, self.unit)?
                }
                _ => text::from_json(JsonText::new(json)?, self.ty)?,
            })),
            _ => unreachable!("{:?} is read by its text", self.ty),
        }
        Ok(())
    }

    /// Reads WKB or EWKB, for a column of shapes.
    pub fn push_shape(&mut self, wkb: &[u8]) -> Result<()> {
        let Values::Bytea(values) = &mut self.values else { unreachable!("{:?} is no shape", self.ty) };
        freshet_scalar::shapes::from_binary(wkb, self.ty).map(|shape| values.append_value(shape))
    }

    /// Reads the text as PostgreSQL would. An array may also be a JSON array, and a timestamp a count since 1970.
    #[inline]
    pub fn push(&mut self, value: &str) -> Result<()> {
        match &mut self.values {
            Values::Bool(values) => values.append_value(text::boolean(value)?),
            Values::Int2(values) => values.append_value(text::integer(value, self.ty)?),
            Values::Int4(values) => values.append_value(text::integer(value, self.ty)?),
            Values::Int8(values) => values.append_value(text::integer(value, self.ty)?),
            Values::Float4(values) => values.append_value(text::float4(value)?),
            Values::Float8(values) => values.append_value(text::float8(value)?),
            Values::Numeric(values) => {
                let Type::Numeric { precision, scale } = self.ty else { unreachable!("the builder follows the type") };
                values.append_value(text::decimal(value, scale)?.fit(precision, scale)?);
            }
            Values::Text(values) => values.append_value(value),
            Values::Bytea(_) if matches!(self.ty, Type::Array(_)) && value.starts_with('[') => self.push_json(value)?,
            Values::Bytea(values) => {
                announce_items(value, self.ty);
                values.append_option(bytes_of(text::parse(value, self.ty)?))
            }
            Values::Uuid(values) => values.append_value(text::uuid(value)?).expect("a UUID has 16 bytes"),
            Values::Date(values) => values.append_value(text::date(value)?),
            Values::Time(values) => values.append_value(text::time(value)?),
            Values::Timestamp(values) => values.append_value(timestamp(value, Type::Timestamp, self.unit)?),
            Values::TimestampTz(values) => values.append_value(timestamp(value, Type::TimestampTz, self.unit)?),
            Values::Interval(values) => values.append_value(text::interval(value)?.into()),
        }
        Ok(())
    }
}
