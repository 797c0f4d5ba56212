//! The values inside a list, a struct or a map that Arrow's own JSON writer would alter or refuse.

use std::sync::LazyLock;

use arrow::array::{Array, AsArray, Float64Array, StringArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};

fn is_flat(ty: &DataType) -> bool {
    if let DataType::Dictionary(_, values) = ty { is_flat(values) } else { !ty.is_nested() }
}

#[derive(Debug)]
pub(super) struct Leaves;

impl EncoderFactory for Leaves {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        static DEFAULTS: LazyLock<EncoderOptions> = LazyLock::new(EncoderOptions::default);
        let encoder: Box<dyn Encoder> = match array.data_type() {
            ty if ty.is_floating() => Box::new(Floats {
                values: cast(array, &DataType::Float64)?.as_primitive().clone(),
                finite: make_encoder(field, array, &DEFAULTS)?,
            }),
            // An offset is kept. Arrow knows no zone by its name, so such times are given in UTC.
            DataType::Timestamp(unit, Some(zone)) if !zone.starts_with(['+', '-']) => {
                let in_utc = DataType::Timestamp(*unit, Some("+00:00".into()));
                Box::new(Times::new(&make_array(array.to_data().into_builder().data_type(in_utc).build()?))?)
            }
            ty if ty.is_temporal() => Box::new(Times::new(array)?),
            // Nested keys stay refused, since each level would double the backslashes in them.
            DataType::Map(..) if !array.as_map().key_type().is_string() && is_flat(array.as_map().key_type()) => {
                Box::new(Entries {
                    offsets: array.as_map().value_offsets(),
                    keys: make_encoder(field, array.as_map().keys(), options)?,
                    values: make_encoder(field, array.as_map().values(), options)?,
                })
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// A map whose keys are not text, which Arrow would refuse. A key's JSON becomes the name of a field.
struct Entries<'a> {
    offsets: &'a [i32],
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

impl Encoder for Entries<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let write = |encoder: &mut NullableEncoder, entry, out: &mut Vec<u8>| match encoder.is_null(entry) {
            true => out.extend(b"null"),
            false => encoder.encode(entry, out),
        };
        let (start, mut key) = (self.offsets[row] as usize, Vec::new());
        out.push(b'{');
        for entry in start..self.offsets[row + 1] as usize {
            out.extend((entry > start).then_some(b','));
            key.clear();
            write(&mut self.keys, entry, &mut key);
            if key.starts_with(b"\"") {
                out.extend(&key);
            } else {
                serde_json::to_writer(&mut *out, &String::from_utf8_lossy(&key)).expect("a vector takes any bytes");
            }
            out.push(b':');
            write(&mut self.values, entry, out);
        }
        out.push(b'}');
    }
}

/// JSON has no number for NaN and the infinities. Arrow would write `null`, and PostgreSQL writes their names.
struct Floats<'a> {
    values: Float64Array,
    finite: NullableEncoder<'a>,
}

impl Encoder for Floats<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        match self.values.value(row) {
            f64::INFINITY => out.extend(br#""Infinity""#),
            f64::NEG_INFINITY => out.extend(br#""-Infinity""#),
            value if value.is_nan() => out.extend(br#""NaN""#),
            _ => self.finite.encode(row, out),
        }
    }
}

/// They are printed beforehand, so that one which is out of range is an error. Arrow would write the error as its value.
struct Times(StringArray);

impl Times {
    fn new(array: &dyn Array) -> Result<Times, ArrowError> {
        Ok(Times(cast(array, &DataType::Utf8)?.as_string().clone()))
    }
}

impl Encoder for Times {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend([b"\"", self.0.value(row).as_bytes(), b"\""].into_iter().flatten());
    }
}
