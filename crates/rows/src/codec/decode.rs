//! Decodes rows into columns, one column at a time, and single fields into values.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, BooleanBufferBuilder, GenericByteArray, PrimitiveArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::*;
use freshet_plan::{Type, Value, held_as_bytes};

use super::scalar::*;
use crate::values::uuids;
use crate::{Field, data_type};

/// Decodes the field at the front of each row into a column, and advances each row past that field.
pub fn column(field: Field, rows: &mut [&[u8]]) -> ArrayRef {
    let mask = field.mask();
    match field.ty {
        Type::Bool => {
            let (flags, nulls) = take_each(field, rows, |row| take_int(row, mask) != 0);
            Arc::new(BooleanArray::new(flags.into(), nulls))
        }
        Type::Int2 => primitive::<Int16Type>(field, rows, |row| take_int(row, mask) as i16),
        Type::Int4 => primitive::<Int32Type>(field, rows, |row| take_int(row, mask) as i32),
        Type::Int8 => primitive::<Int64Type>(field, rows, |row| take_int(row, mask)),
        Type::Date => primitive::<Date32Type>(field, rows, |row| take_int(row, mask) as i32),
        Type::Time => primitive::<Time64MicrosecondType>(field, rows, |row| take_int(row, mask)),
        Type::Timestamp | Type::TimestampTz => {
            primitive::<TimestampMicrosecondType>(field, rows, |row| take_int(row, mask))
        }
        Type::Numeric { .. } => primitive::<Decimal128Type>(field, rows, |row| take_wide(row, mask)),
        Type::Float4 => primitive::<Float32Type>(field, rows, |row| take_float(row, mask) as f32),
        Type::Float8 => primitive::<Float64Type>(field, rows, |row| take_float(row, mask)),
        Type::Text => strings::<Utf8Type>(field, rows, take_text),
        held_as_bytes!() => {
            let mut recent = RecentValues::default();
            strings::<BinaryType>(field, rows, |row, mask, out| recent.take(field.ty, row, mask, out))
        }
        Type::Uuid => uuids(rows.iter_mut().map(|row| (!field.take_null(row)).then(|| take_fixed::<16>(row, mask)))),
        Type::Interval => {
            primitive::<IntervalMonthDayNanoType>(field, rows, |row| take_interval(row, mask, field.canonical))
        }
    }
}

/// Appends a value of a type that is held as bytes to `out`.
fn take_held(ty: Type, bytes: &mut &[u8], mask: u8, out: &mut Vec<u8>) {
    let start = out.len();
    take_bytea(bytes, mask, out);
    if ty == Type::Jsonb {
        crate::jsonb::restore(out, start);
    }
}

/// The last few long values of a column: where each was encoded and in how many bytes, and where it is in the column. A join
/// pairs one stored row with several others in turn, and copying its value is ten times as fast as decoding it again.
#[derive(Default)]
struct RecentValues([(usize, usize, std::ops::Range<usize>); 4]);

impl RecentValues {
    const BYTES_MIN: usize = 256;

    /// As [`take_held`].
    #[inline]
    fn take(&mut self, ty: Type, bytes: &mut &[u8], mask: u8, out: &mut Vec<u8>) {
        let (address, len, start) = (bytes.as_ptr().addr(), bytes.len(), out.len());
        if len >= Self::BYTES_MIN
            && let Some((_, encoded, decoded)) = self.0.iter().find(|it| it.0 == address)
        {
            *bytes = &bytes[*encoded..];
            return out.extend_from_within(decoded.clone());
        }
        take_held(ty, bytes, mask, out);
        if out.len() - start >= Self::BYTES_MIN {
            self.0.rotate_right(1);
            self.0[0] = (address, len - bytes.len(), start..out.len());
        }
    }
}

fn take_each<T: Default>(
    field: Field,
    rows: &mut [&[u8]],
    mut take: impl FnMut(&mut &[u8]) -> T,
) -> (Vec<T>, Option<NullBuffer>) {
    let len = rows.len();
    let mut validity = None;
    let values = rows.iter_mut().enumerate().map(|(index, row)| {
        if !field.take_null(row) {
            return take(row);
        }
        let all_valid = || {
            let mut bits = BooleanBufferBuilder::new(len);
            bits.append_n(len, true);
            bits
        };
        validity.get_or_insert_with(all_valid).set_bit(index, false);
        T::default()
    });
    (values.collect(), validity.map(|mut bits| bits.finish().into()))
}

fn primitive<T: ArrowPrimitiveType>(
    field: Field,
    rows: &mut [&[u8]],
    take: impl Fn(&mut &[u8]) -> T::Native,
) -> ArrayRef {
    let (values, nulls) = take_each(field, rows, take);
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls).with_data_type(data_type(field.ty)))
}

fn strings<T: ByteArrayType<Offset = i32>>(
    field: Field,
    rows: &mut [&[u8]],
    mut take: impl FnMut(&mut &[u8], u8, &mut Vec<u8>),
) -> ArrayRef {
    let mut bytes = Vec::with_capacity(rows.len() * 8);
    let (lengths, nulls) = take_each(field, rows, |row| {
        let start = bytes.len();
        take(row, field.mask(), &mut bytes);
        bytes.len() - start
    });
    Arc::new(GenericByteArray::<T>::new(OffsetBuffer::from_lengths(lengths), bytes.into(), nulls))
}

impl Field {
    /// Whether the field at the front of these bytes is NULL.
    #[inline(always)]
    pub fn is_null(self, bytes: &[u8]) -> bool {
        bytes[0] == self.null()
    }

    #[inline(always)]
    fn take_null(self, bytes: &mut &[u8]) -> bool {
        if bytes.is_empty() {
            return true;
        }
        let null = self.is_null(bytes);
        if null {
            *bytes = &bytes[1..];
        }
        null
    }

    /// The length of the field at the front of these bytes.
    #[inline]
    pub fn len(self, bytes: &[u8]) -> usize {
        match self.ty {
            _ if bytes.is_empty() => 0,
            _ if self.is_null(bytes) => 1,
            Type::Float4 | Type::Float8 => 9,
            Type::Uuid => 17,
            Type::Text => text_len(bytes, self.mask()) + 1,
            held_as_bytes!() => bytea_len(bytes, self.mask()),
            Type::Interval => {
                let mut rest = bytes;
                self.take_value(&mut rest);
                bytes.len() - rest.len()
            }
            _ => 1 + int_tail(bytes[0] ^ self.mask()),
        }
    }

    /// Moves each of these rows past the field at its front.
    pub fn skip(self, rows: &mut [&[u8]]) {
        self.advance(rows, |_, _| {});
    }

    /// As [`Field::skip`], and returns the bytes of each field.
    pub fn split_off<'a>(self, rows: &mut [&'a [u8]]) -> Vec<&'a [u8]> {
        let mut fields = rows.to_vec();
        self.advance(rows, |row, field| fields[row] = field);
        fields
    }

    /// The common types have loops of their own.
    #[inline(always)]
    fn advance<'a>(self, rows: &mut [&'a [u8]], visit: impl FnMut(usize, &'a [u8])) {
        #[inline(always)]
        fn each<'a>(rows: &mut [&'a [u8]], mut visit: impl FnMut(usize, &'a [u8]), len: impl Fn(u8, &[u8]) -> usize) {
            for (at, row) in rows.iter_mut().enumerate() {
                if let Some(head) = row.first() {
                    let (field, rest) = row.split_at(len(*head, row));
                    visit(at, field);
                    *row = rest;
                }
            }
        }
        let (null, mask) = (self.null(), self.mask());
        match self.ty {
            Type::Int4 | Type::Int8 | Type::Timestamp | Type::TimestampTz | Type::Numeric { .. } | Type::Bool => {
                each(rows, visit, |head, _| 1 + usize::from(head != null) * int_tail(head ^ mask))
            }
            Type::Float8 => each(rows, visit, |head, _| 1 + usize::from(head != null) * 8),
            Type::Text => each(rows, visit, |head, row| if head == null { 1 } else { text_len(row, mask) + 1 }),
            _ => each(rows, visit, |_, row| self.len(row)),
        }
    }

    /// Decodes the field at the front of these bytes, and advances them past it.
    #[inline]
    pub fn take_value(self, bytes: &mut &[u8]) -> Value {
        let mask = self.mask();
        let mut string = Vec::new();
        match self.ty {
            _ if self.take_null(bytes) => Value::Null,
            Type::Bool => Value::Bool(take_int(bytes, mask) != 0),
            Type::Numeric { .. } => Value::Numeric(take_wide(bytes, mask)),
            Type::Float4 | Type::Float8 => Value::Float(take_float(bytes, mask).to_bits()),
            Type::Text => {
                take_text(bytes, mask, &mut string);
                Value::Text(String::from_utf8(string).expect("text was encoded"))
            }
            held_as_bytes!() => {
                take_held(self.ty, bytes, mask, &mut string);
                Value::Bytes(string)
            }
            Type::Uuid => Value::Bytes(take_fixed::<16>(bytes, mask).to_vec()),
            Type::Interval => {
                let IntervalMonthDayNano { months, days, nanoseconds } = take_interval(bytes, mask, self.canonical);
                Value::Interval { months, days, micros: nanoseconds / 1000 }
            }
            _ => Value::Int(take_int(bytes, mask)),
        }
    }
}
