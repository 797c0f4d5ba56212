//! How the results of a function written for one row become a column.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, BooleanArray, BooleanBufferBuilder, FixedSizeBinaryArray, PrimitiveArray, StringArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, Time64MicrosecondType, TimestampMicrosecondType,
};
use freshet_plan::{Type, Value};
use freshet_rows::{array_of, data_type};

use super::bulk::{TEXT_BYTES_MAX, too_much_text};
use crate::{BigDecimal, Decimal, Interval, Result, Zone};

pub(crate) trait Output: Sized {
    type Builder;

    fn builder(len: usize) -> Self::Builder;

    /// Appends the value and returns `true`. If the value is NULL, it appends nothing and returns `false`. It also
    /// appends nothing if it fails.
    fn add_to(self, builder: &mut Self::Builder, ty: Type) -> Result<bool>;

    /// Appends a placeholder for a NULL.
    fn skip(builder: &mut Self::Builder);

    /// The size of the strings that have been added.
    #[inline]
    fn text_bytes(_builder: &Self::Builder) -> usize {
        0
    }

    fn finish(builder: Self::Builder, ty: Type, nulls: Option<NullBuffer>) -> ArrayRef;
}

fn primitives<T: ArrowPrimitiveType>(values: Vec<T::Native>, ty: Type, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type(ty)))
}

macro_rules! fixed_width {
    ($($output:ty => $native:ty, |$value:ident, $ty:pat_param| $convert:expr, { $($case:pat => $arrow:ty),* })*) => {$(
        impl Output for $output {
            type Builder = Vec<$native>;

            fn builder(len: usize) -> Self::Builder {
                Vec::with_capacity(len)
            }

            #[inline]
            fn add_to(self, builder: &mut Self::Builder, $ty: Type) -> Result<bool> {
                let $value = self;
                builder.push($convert);
                Ok(true)
            }

            #[inline]
            fn skip(builder: &mut Self::Builder) {
                builder.push(Default::default());
            }

            fn finish(builder: Self::Builder, ty: Type, nulls: Option<NullBuffer>) -> ArrayRef {
                match ty {
                    $($case => primitives::<$arrow>(builder, ty, nulls),)*
                }
            }
        }
    )*};
}

fixed_width! {
    i16 => i16, |value, _| value, { _ => Int16Type }
    i32 => i32, |value, _| value, { Type::Date => Date32Type, _ => Int32Type }
    i64 => i64, |value, _| value, { Type::Int8 => Int64Type, Type::Time => Time64MicrosecondType, _ => TimestampMicrosecondType }
    f32 => f32, |value, _| value, { _ => Float32Type }
    f64 => f64, |value, _| value, { _ => Float64Type }
    Decimal => i128, |value, ty| units(value, ty)?, { _ => Decimal128Type }
    Interval => IntervalMonthDayNano, |value, _| value.into(), { _ => IntervalMonthDayNanoType }
}

#[inline]
fn units(value: Decimal, ty: Type) -> Result<i128> {
    let Type::Numeric { precision, scale } = ty else { unreachable!("a decimal is no {ty:?}") };
    value.fit(precision, scale)
}

impl Output for bool {
    type Builder = BooleanBufferBuilder;

    fn builder(len: usize) -> Self::Builder {
        BooleanBufferBuilder::new(len)
    }

    #[inline]
    fn add_to(self, builder: &mut Self::Builder, _: Type) -> Result<bool> {
        builder.append(self);
        Ok(true)
    }

    fn skip(builder: &mut Self::Builder) {
        builder.append(false);
    }

    fn finish(mut builder: Self::Builder, _: Type, nulls: Option<NullBuffer>) -> ArrayRef {
        Arc::new(BooleanArray::new(builder.finish(), nulls))
    }
}

/// A UUID.
impl Output for [u8; 16] {
    type Builder = Vec<[u8; 16]>;

    fn builder(len: usize) -> Self::Builder {
        Vec::with_capacity(len)
    }

    #[inline]
    fn add_to(self, builder: &mut Self::Builder, _: Type) -> Result<bool> {
        builder.push(self);
        Ok(true)
    }

    fn skip(builder: &mut Self::Builder) {
        builder.push([0; 16]);
    }

    fn finish(builder: Self::Builder, _: Type, nulls: Option<NullBuffer>) -> ArrayRef {
        Arc::new(FixedSizeBinaryArray::new(16, builder.into_flattened().into(), nulls))
    }
}

pub(crate) struct Strings {
    offsets: Vec<i32>,
    bytes: Vec<u8>,
}

macro_rules! variable_width {
    ($($output:ty => $array:ty),*) => {$(
        impl Output for $output {
            type Builder = Strings;

            fn builder(len: usize) -> Strings {
                let mut offsets = Vec::with_capacity(len + 1);
                offsets.push(0);
                Strings { offsets, bytes: Vec::new() }
            }

            #[inline]
            fn add_to(self, builder: &mut Strings, _: Type) -> Result<bool> {
                if builder.bytes.len() + self.len() > TEXT_BYTES_MAX {
                    return Err(too_much_text());
                }
                if builder.bytes.len() + self.len() > builder.bytes.capacity() {
                    freshet_limits::before_allocating(builder.bytes.len() + self.len());
                }
                builder.bytes.extend_from_slice(AsRef::<[u8]>::as_ref(&self[..]));
                Self::skip(builder);
                Ok(true)
            }

            #[inline]
            fn skip(builder: &mut Strings) {
                builder.offsets.push(builder.bytes.len() as i32);
            }

            #[inline]
            fn text_bytes(builder: &Strings) -> usize {
                builder.bytes.len()
            }

            fn finish(builder: Strings, _: Type, nulls: Option<NullBuffer>) -> ArrayRef {
                Arc::new(<$array>::new(OffsetBuffer::new(builder.offsets.into()), builder.bytes.into(), nulls))
            }
        }
    )*};
}

variable_width!(&str => StringArray, String => StringArray, Cow<'_, str> => StringArray, Vec<u8> => BinaryArray, &[u8] => BinaryArray);

/// The result's type says which of the two builders is filled. The other has only placeholders.
impl Output for BigDecimal {
    type Builder = (Vec<i128>, Strings);

    fn builder(len: usize) -> Self::Builder {
        (Decimal::builder(len), <&[u8]>::builder(len))
    }

    #[inline]
    fn add_to(self, (fixed, varying): &mut Self::Builder, ty: Type) -> Result<bool> {
        if let Type::Numeric { precision, scale } = ty {
            fixed.push(self.fit(precision, scale)?);
            return Ok(true);
        }
        if varying.bytes.len() > TEXT_BYTES_MAX {
            return Err(too_much_text());
        }
        self.write(&mut varying.bytes);
        <&[u8]>::skip(varying);
        Ok(true)
    }

    fn skip((fixed, varying): &mut Self::Builder) {
        Decimal::skip(fixed);
        <&[u8]>::skip(varying);
    }

    fn finish((fixed, varying): Self::Builder, ty: Type, nulls: Option<NullBuffer>) -> ArrayRef {
        if ty == Type::VarNumeric { <&[u8]>::finish(varying, ty, nulls) } else { Decimal::finish(fixed, ty, nulls) }
    }
}

impl<T: Output> Output for Option<T> {
    type Builder = T::Builder;

    fn builder(len: usize) -> Self::Builder {
        T::builder(len)
    }

    #[inline]
    fn add_to(self, builder: &mut Self::Builder, ty: Type) -> Result<bool> {
        self.map_or(Ok(false), |value| value.add_to(builder, ty))
    }

    fn skip(builder: &mut Self::Builder) {
        T::skip(builder);
    }

    fn finish(builder: Self::Builder, ty: Type, nulls: Option<NullBuffer>) -> ArrayRef {
        T::finish(builder, ty, nulls)
    }
}

/// Supports results of any type, but is slower than the specialized implementations.
impl Output for Value {
    type Builder = Vec<Value>;

    fn builder(len: usize) -> Self::Builder {
        Vec::with_capacity(len)
    }

    fn add_to(self, builder: &mut Self::Builder, _: Type) -> Result<bool> {
        builder.push(self);
        Ok(true)
    }

    fn skip(builder: &mut Self::Builder) {
        builder.push(Value::Null);
    }

    fn finish(builder: Self::Builder, ty: Type, _: Option<NullBuffer>) -> ArrayRef {
        array_of(ty, &builder)
    }
}

/// A value and its type, to be cast to the type of the result in a time zone.
pub(crate) struct InZone<'a>(pub (Value, Type), pub Cow<'a, Zone>);

impl Output for InZone<'_> {
    type Builder = Vec<Value>;

    fn builder(len: usize) -> Self::Builder {
        Value::builder(len)
    }

    fn add_to(self, builder: &mut Self::Builder, ty: Type) -> Result<bool> {
        let Self((value, from), zone) = self;
        zone.cast(value, from, ty)?.add_to(builder, ty)
    }

    fn skip(builder: &mut Self::Builder) {
        Value::skip(builder);
    }

    fn finish(builder: Self::Builder, ty: Type, nulls: Option<NullBuffer>) -> ArrayRef {
        Value::finish(builder, ty, nulls)
    }
}
