use arrow::array::{Array, ArrayRef, AsArray, GenericByteArray, StringArray};
use arrow::datatypes::*;

use super::{COMPACT, PLAIN};
use crate::{Distinct, varint};

/// Encodes rows as a slice. `columns` must be all of the table's columns, each as an array of its [`crate::data_type`].
pub fn encode_slice(columns: &[ArrayRef]) -> Vec<u8> {
    encode(columns, put_packed)
}

/// As [`encode_slice`], and in the same format, but long strings take their full length.
pub fn encode_uncompressed_slice(columns: &[ArrayRef]) -> Vec<u8> {
    encode(columns, put_literally)
}

/// Writes the bytes of a column's strings.
type Packer = fn(&mut Vec<u8>, &[u8]);

fn encode(columns: &[ArrayRef], pack: Packer) -> Vec<u8> {
    let rows = columns.first().map_or(0, |column| column.len());
    let mut out = Vec::with_capacity(4 * rows * columns.len());
    varint::put(&mut out, rows as u64);
    for column in columns {
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => varint::put_bytes(&mut out, &nulls.inner().sliced()[..rows.div_ceil(8)]),
            None => varint::put_bytes(&mut out, &[]),
        }
        put_values(&mut out, column, pack);
    }
    out
}

fn put_values(out: &mut Vec<u8>, column: &dyn Array, pack: Packer) {
    match column.data_type() {
        DataType::Boolean => varint::put_bytes(out, &column.as_boolean().values().sliced()[..column.len().div_ceil(8)]),
        DataType::Int16 => put_integers::<Int16Type>(out, column),
        DataType::Int32 => put_integers::<Int32Type>(out, column),
        DataType::Int64 => put_integers::<Int64Type>(out, column),
        DataType::Date32 => put_integers::<Date32Type>(out, column),
        DataType::Time64(_) => put_integers::<Time64MicrosecondType>(out, column),
        DataType::Timestamp(..) => put_integers::<TimestampMicrosecondType>(out, column),
        DataType::Decimal128(..) => put_numerics(out, column.as_primitive::<Decimal128Type>().values()),
        DataType::Utf8 => put_texts(out, column.as_string(), pack),
        DataType::Binary => put_strings(out, column.as_binary::<i32>(), pack),
        DataType::FixedSizeBinary(_) => put_packed(out, column.as_fixed_size_binary().value_data()),
        primitive => {
            let (data, width) = (column.to_data(), primitive.primitive_width().expect("the rest are primitive"));
            put_packed(out, &data.buffers()[0][data.offset() * width..][..data.len() * width]);
        }
    }
}

fn put_integers<T: ArrowPrimitiveType<Native: Into<i64>>>(out: &mut Vec<u8>, column: &dyn Array) {
    put_narrowed(out, column.as_primitive::<T>().values().iter().map(|value| (*value).into()));
}

fn put_narrowed(out: &mut Vec<u8>, values: impl ExactSizeIterator<Item = i64> + Clone) {
    fn put<const WIDTH: usize>(out: &mut Vec<u8>, distances: impl ExactSizeIterator<Item = u64>) {
        out.push(WIDTH as u8);
        let start = out.len();
        out.resize(start + WIDTH * distances.len(), 0);
        for (out, distance) in out[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(distances) {
            out.copy_from_slice(&distance.to_le_bytes()[..WIDTH]);
        }
    }
    let (least, greatest) = values.clone().fold((i64::MAX, i64::MIN), |(a, b), value| (a.min(value), b.max(value)));
    varint::put_signed(out, least);
    let distances = values.map(|value| value.wrapping_sub(least) as u64);
    match greatest.abs_diff(least) {
        ..=0xff => put::<1>(out, distances),
        0x100..=0xffff => put::<2>(out, distances),
        0x1_0000..=0xffff_ffff => put::<4>(out, distances),
        _ => put::<8>(out, distances),
    }
}

fn put_numerics(out: &mut Vec<u8>, units: &[i128]) {
    if units.iter().all(|units| i64::try_from(*units).is_ok()) {
        out.push(COMPACT);
        put_narrowed(out, units.iter().map(|units| *units as i64));
    } else {
        out.push(PLAIN);
        put_packed(out, units.to_byte_slice());
    }
}

fn put_texts(out: &mut Vec<u8>, texts: &StringArray, pack: Packer) {
    if let Some(Distinct { codes, examples }) = Distinct::short_texts(texts, u8::MAX.into()) {
        out.extend([COMPACT, examples.len() as u8]);
        for row in examples {
            varint::put_bytes(out, texts.value(row as usize).as_bytes());
        }
        out.extend(codes.iter().map(|code| *code as u8));
    } else {
        out.push(PLAIN);
        put_strings(out, texts, pack);
    }
}

fn put_strings<T: ByteArrayType<Offset = i32>>(out: &mut Vec<u8>, strings: &GenericByteArray<T>, pack: Packer) {
    let offsets = strings.value_offsets();
    put_narrowed(out, offsets.windows(2).map(|ends| (ends[1] - ends[0]).into()));
    pack(out, &strings.value_data()[offsets[0] as usize..offsets[strings.len()] as usize]);
}

/// Writes the bytes compressed with LZ4. Their original length is not written, since the reader can work it out.
fn put_packed(out: &mut Vec<u8>, bytes: &[u8]) {
    varint::put_bytes(out, &lz4_flex::block::compress(bytes));
}

/// Writes the bytes as an LZ4 block with one run of literals. Its length is a nibble, and from 15 on a sum of further bytes.
fn put_literally(out: &mut Vec<u8>, bytes: &[u8]) {
    let mut head = vec![(bytes.len().min(15) as u8) << 4];
    if let Some(more) = bytes.len().checked_sub(15) {
        head.extend(std::iter::repeat_n(u8::MAX, more / 255).chain([(more % 255) as u8]));
    }
    varint::put(out, (head.len() + bytes.len()) as u64);
    out.extend(head);
    out.extend_from_slice(bytes);
}
