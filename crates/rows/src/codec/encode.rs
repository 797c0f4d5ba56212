//! Encodes columns into rows, one column at a time.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::*;
use freshet_plan::{Element, Type, held_as_bytes};

use super::scalar::*;
use super::{Rows, Span};
use crate::Field;
use crate::array::canonical_bytes;
use crate::jsonb::sortable;

/// Rows of more bytes than this are announced to the thread's supervisor. Columns can share their values, so the rows may
/// be far larger than anything that it has seen.
const UNANNOUNCED_BYTES_MAX: usize = 1 << 20;

/// Allocates `len` empty rows, each with room for the longest possible encoding of its values.
pub fn allocate(fields: &[Field], columns: &[ArrayRef], len: usize) -> Rows {
    let mut spans = vec![Span { start: 0, end: fields.iter().map(|field| room(field.ty)).sum() }; len];
    for (field, column) in fields.iter().zip(columns) {
        assert_eq!(column.len(), len, "columns of one length");
        let (offsets, expansion) = match field.ty {
            Type::Text => (column.as_string::<i32>().offsets(), 1),
            // An interval of three bytes can take fourteen in its canonical form.
            Type::Array(Element::Interval) => (column.as_binary::<i32>().offsets(), 10),
            held_as_bytes!() => (column.as_binary::<i32>().offsets(), 2),
            _ => continue,
        };
        spans.iter_mut().zip(offsets.lengths()).for_each(|(span, len)| span.end += len * expansion);
    }
    let mut total = 0;
    for span in &mut spans {
        let room = span.end;
        *span = Span { start: total, end: total };
        total += room;
    }
    if total > UNANNOUNCED_BYTES_MAX {
        freshet_limits::before_allocating(total);
    } else {
        freshet_limits::note_copied(total);
    }
    Rows { bytes: vec![0; total], spans }
}

/// The most bytes that encoding one value may write, not counting the contents of a string.
fn room(ty: Type) -> usize {
    match ty {
        Type::Text => 8,
        held_as_bytes!() => 3,
        Type::Numeric { .. } | Type::Uuid => 17,
        Type::Interval => 17 + 9 + 9,
        _ => 9,
    }
}

/// Appends one column's value to each row.
pub fn column(field: Field, array: &dyn Array, rows: &mut Rows) {
    macro_rules! each {
        ($values:expr, $put:expr) => {
            put_each(field, array, rows, $values, $put)
        };
    }
    let canonical = field.canonical;
    match field.ty {
        Type::Bool => each!(array.as_boolean().values().iter().map(i64::from), put_int),
        Type::Int2 => each!(natives::<Int16Type>(array).map(i64::from), put_int),
        Type::Int4 => each!(natives::<Int32Type>(array).map(i64::from), put_int),
        Type::Int8 => each!(natives::<Int64Type>(array), put_int),
        Type::Date => each!(natives::<Date32Type>(array).map(i64::from), put_int),
        Type::Time => each!(natives::<Time64MicrosecondType>(array), put_int),
        Type::Timestamp | Type::TimestampTz => each!(natives::<TimestampMicrosecondType>(array), put_int),
        Type::Numeric { .. } => each!(natives::<Decimal128Type>(array), put_wide),
        Type::Float4 => each!(natives::<Float32Type>(array), |out, value| put_float(out, value.into(), canonical)),
        Type::Float8 => each!(natives::<Float64Type>(array), |out, value| put_float(out, value, canonical)),
        Type::Text => {
            let strings = array.as_string::<i32>();
            let (bytes, spans) = (strings.value_data(), strings.value_offsets().windows(2));
            each!(spans, |out, ends: &[i32]| put_text(out, &bytes[ends[0] as usize..], (ends[1] - ends[0]) as usize));
        }
        held_as_bytes!() if canonical && !field.ty.has_one_form() => {
            let values = array.as_binary::<i32>().iter().map(Option::unwrap_or_default);
            each!(values, |out, bytes| put_bytea(out, &canonical_bytes(field.ty, bytes)));
        }
        held_as_bytes!() => {
            let strings = array.as_binary::<i32>();
            let values = slices(strings.value_offsets(), strings.value_data());
            each!(values, |out, bytes| put_bytea(out, if field.ty == Type::Jsonb { sortable(bytes) } else { bytes }));
        }
        Type::Uuid => each!(array.as_fixed_size_binary().value_data().chunks_exact(16), put_fixed),
        Type::Interval => {
            each!(natives::<IntervalMonthDayNanoType>(array), |out, value| put_interval(out, value, canonical));
        }
    }
}

fn natives<T: ArrowPrimitiveType>(array: &dyn Array) -> impl Iterator<Item = T::Native> {
    array.as_primitive::<T>().values().iter().copied()
}

fn slices<'a>(offsets: &'a [i32], bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
    offsets.windows(2).map(|ends| &bytes[ends[0] as usize..ends[1] as usize])
}

fn put_each<T>(
    field: Field,
    array: &dyn Array,
    rows: &mut Rows,
    values: impl Iterator<Item = T>,
    put: impl Fn(&mut [u8], T) -> usize,
) {
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
    for (row, (span, value)) in rows.spans.iter_mut().zip(values).enumerate() {
        let out = &mut rows.bytes[span.end..];
        if nulls.is_some_and(|nulls| nulls.is_null(row)) {
            out[0] = field.null();
            span.end += 1;
            continue;
        }
        let len = put(out, value);
        if field.descending {
            out[..len].iter_mut().for_each(|byte| *byte = !*byte);
        }
        span.end += len;
    }
}

impl Field {
    /// The bytes of one value of a type that is held as an integer, and how many of them count.
    #[inline(always)]
    pub fn encode_integer(self, value: i64) -> ([u8; 9], usize) {
        self.encode_number(|out| put_int(out, value))
    }

    /// As [`Field::encode_integer`], for a float.
    #[inline(always)]
    pub fn encode_float(self, value: f64) -> ([u8; 9], usize) {
        self.encode_number(|out| put_float(out, value, self.canonical))
    }

    /// Undoes [`Field::encode_integer`]. A `numeric` may be wider than what that takes.
    #[inline]
    pub fn decode_integer(self, mut bytes: &[u8]) -> i128 {
        take_wide(&mut bytes, self.mask())
    }

    /// Undoes [`Field::encode_float`].
    #[inline]
    pub fn decode_float(self, mut bytes: &[u8]) -> f64 {
        take_float(&mut bytes, self.mask())
    }

    #[inline(always)]
    fn encode_number(self, put: impl FnOnce(&mut [u8]) -> usize) -> ([u8; 9], usize) {
        let mut bytes = [0; 9];
        let len = put(&mut bytes);
        for byte in &mut bytes {
            *byte ^= self.mask();
        }
        (bytes, len)
    }
}
