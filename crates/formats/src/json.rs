//! Writes values as JSON. Decimals are written as strings, so that no client rounds them. So are NaN and the
//! infinities, which JSON has no numbers for.

use std::io;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, Date32Type, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type,
    TimestampMicrosecondType,
};
use freshet_plan::{Type, Value};
use freshet_rows::array::List;
use freshet_rows::jsonb::Jsonb;
use freshet_rows::numeric::Parts;
use freshet_rows::value_at;
use freshet_scalar::{calendar, print, text};
use serde::Serialize;

/// Writes rows of some columns as JSON arrays.
pub struct JsonRows {
    columns: Vec<Column>,
}

type WriteRow = Box<dyn Fn(usize, &mut Vec<u8>) + Send + Sync>;

struct Column {
    nulls: Option<NullBuffer>,
    write: WriteRow,
}

impl JsonRows {
    /// Prepares to write the rows of these columns, which have these types.
    pub fn new(columns: &[ArrayRef], types: &[Type]) -> Self {
        let column = |(array, &ty): (&ArrayRef, _)| Column { nulls: array.nulls().cloned(), write: writer(array, ty) };
        Self { columns: columns.iter().zip(types).map(column).collect() }
    }

    /// Appends one row as a JSON array.
    pub fn write_row(&self, row: usize, out: &mut Vec<u8>) {
        out.push(b'[');
        for position in 0..self.columns.len() {
            if position > 0 {
                out.push(b',');
            }
            self.write_value(row, position, out);
        }
        out.push(b']');
    }

    /// Appends a row's value in the column at this position.
    #[inline]
    pub fn write_value(&self, row: usize, position: usize, out: &mut Vec<u8>) {
        let column = &self.columns[position];
        match &column.nulls {
            Some(nulls) if nulls.is_null(row) => out.extend_from_slice(b"null"),
            _ => (column.write)(row, out),
        }
    }
}

/// Chooses how to write a column's values. The common types are written straight from their arrays, without making a
/// `Value`.
fn writer(array: &ArrayRef, ty: Type) -> WriteRow {
    fn each<T: ArrowPrimitiveType>(
        array: &ArrayRef,
        write: impl Fn(T::Native, &mut Vec<u8>) + Send + Sync + 'static,
    ) -> WriteRow {
        let values = array.as_primitive::<T>().values().clone();
        Box::new(move |row, out| write(values[row], out))
    }
    match ty {
        Type::Int2 => each::<Int16Type>(array, write_plain),
        Type::Int4 => each::<Int32Type>(array, write_plain),
        Type::Int8 => each::<Int64Type>(array, write_plain),
        Type::Float4 => each::<Float32Type>(array, write_float),
        Type::Float8 => each::<Float64Type>(array, write_float),
        Type::Numeric { scale, .. } => {
            each::<Decimal128Type>(array, move |units, out| write_decimal(units, scale, out))
        }
        Type::VarNumeric => {
            let numbers = array.as_binary::<i32>().clone();
            Box::new(move |row, out| in_quotes(out, |out| Parts::read(numbers.value(row)).print(out)))
        }
        Type::Date => each::<Date32Type>(array, |days, out| in_quotes(out, |out| text::write_date(days.into(), out))),
        Type::Timestamp | Type::TimestampTz => {
            each::<TimestampMicrosecondType>(array, move |micros, out| write_timestamp(micros, ty, out))
        }
        Type::Text => {
            let texts = array.as_string::<i32>().clone();
            Box::new(move |row, out| write_plain(texts.value(row), out))
        }
        _ => {
            let array = array.clone();
            Box::new(move |row, out| write_value(&value_at(&array, row), ty, out))
        }
    }
}

/// Appends one value of the type `ty` as JSON.
pub fn write_value(value: &Value, ty: Type, out: &mut Vec<u8>) {
    match (value, ty) {
        (Value::Null, _) => out.extend_from_slice(b"null"),
        (Value::Bool(value), _) => write_plain(value, out),
        (Value::Int(value), Type::Int2 | Type::Int4 | Type::Int8) => write_plain(value, out),
        (Value::Int(micros), Type::Timestamp | Type::TimestampTz) => write_timestamp(*micros, ty, out),
        (Value::Numeric(units), Type::Numeric { scale, .. }) => write_decimal(*units, scale, out),
        (Value::Float(bits), Type::Float4) => write_float(f64::from_bits(*bits) as f32, out),
        (Value::Float(bits), _) => write_float(f64::from_bits(*bits), out),
        // Remove line breaks, which would end a line of NDJSON. In valid JSON they can only be whitespace between
        // tokens.
        (_, Type::Json | Type::Jsonb) => out.extend(print(value, ty).bytes().filter(|byte| !b"\r\n".contains(byte))),
        (Value::Bytes(bytes), Type::Array(element)) => {
            out.push(b'[');
            for (at, item) in (List { bytes, element }).values().enumerate() {
                if at > 0 {
                    out.push(b',');
                }
                write_value(&item, element.ty(), out);
            }
            out.push(b']');
        }
        _ => write_plain(print(value, ty), out),
    }
}

/// Writes a row as a JSON array, in the way of [`write_value`]. It holds one value at a time, and never the text of a long one.
pub fn stream_row(values: impl Iterator<Item = (Value, Type)>, out: &mut impl io::Write) -> io::Result<()> {
    out.write_all(b"[")?;
    for (position, (value, ty)) in values.enumerate() {
        out.write_all(if position > 0 { b"," } else { b"" })?;
        stream_value(&value, ty, out)?;
    }
    out.write_all(b"]")
}

fn stream_value(value: &Value, ty: Type, out: &mut impl io::Write) -> io::Result<()> {
    match (value, ty) {
        (Value::Text(text), Type::Text) => Ok(serde_json::to_writer(out, text)?),
        (Value::Bytes(bytes), Type::Json) => {
            bytes.split(|byte| b"\r\n".contains(byte)).try_for_each(|line| out.write_all(line))
        }
        (Value::Bytes(bytes), Type::Jsonb) => text::write_jsonb(Jsonb(bytes), out),
        (Value::Bytes(bytes), Type::Bytea) => {
            let digits = |byte: &u8| [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]);
            out.write_all(br#""\\x"#)?;
            bytes.iter().try_for_each(|byte| out.write_all(&digits(byte)))?;
            out.write_all(b"\"")
        }
        (Value::Bytes(bytes), Type::Array(element)) => {
            let mut items = List { bytes, element }.values().map(|item| (item, element.ty()));
            stream_row(&mut items as &mut dyn Iterator<Item = _>, out)
        }
        _ => {
            let mut text = Vec::new();
            write_value(value, ty, &mut text);
            out.write_all(&text)
        }
    }
}

fn write_plain(value: impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, &value).expect("a vector takes any bytes");
}

fn write_float<T: Serialize + Into<f64> + Copy>(value: T, out: &mut Vec<u8>) {
    match value.into() {
        wide if wide.is_finite() => write_plain(value, out),
        f64::INFINITY => write_plain("Infinity", out),
        f64::NEG_INFINITY => write_plain("-Infinity", out),
        _ => write_plain("NaN", out),
    }
}

fn write_decimal(units: i128, scale: u8, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(units.unsigned_abs()).as_bytes();
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale.into()));
    in_quotes(out, |out| {
        if units < 0 {
            out.push(b'-');
        }
        out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
        if scale > 0 {
            out.push(b'.');
        }
        out.resize(out.len() + usize::from(scale) - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    });
}

/// An instant ends in `Z`, since a browser reads a time without a zone as its own local time.
fn write_timestamp(micros: i64, ty: Type, out: &mut Vec<u8>) {
    in_quotes(out, |out| {
        text::write_timestamp(micros, b'T', out);
        if ty == Type::TimestampTz && !calendar::is_infinite(micros) {
            out.push(b'Z');
        }
    });
}

fn in_quotes(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'"');
    write(out);
    out.push(b'"');
}

#[cfg(test)]
mod tests {
    use freshet_plan::Element;

    use super::*;

    #[test]
    fn a_streamed_row_reads_like_its_values() {
        let texts = [
            ("a\"\u{1}é\n", Type::Text),
            ("{\"a\":\r\n [1,  \"\\n\"]}", Type::Json),
            (r#"{"a": [1e3, "\u0001", {}, null], "b": true}"#, Type::Jsonb),
            (r"\x00ff1a", Type::Bytea),
            (r#"{a,NULL,"\""}"#, Type::Array(Element::Text)),
            ("2027-01-04 08:00:00", Type::Timestamp),
        ];
        for (text, ty) in texts {
            for value in [freshet_scalar::parse(text, ty).unwrap(), Value::Null] {
                let (mut whole, mut streamed) = (Vec::new(), Vec::new());
                write_value(&value, ty, &mut whole);
                stream_row([(value.clone(), ty), (value, ty)].into_iter(), &mut streamed).unwrap();
                assert_eq!(streamed, [b"[", &whole[..], b",", &whole[..], b"]"].concat(), "{text}");
            }
        }
    }
}
