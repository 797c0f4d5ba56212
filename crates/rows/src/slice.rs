//! A slice of input as it lies in a segment: Arrow's own buffers, without a schema, since the catalog has that.
//!
//! After the number of rows comes each column: its validity bits (empty if there is no NULL), then its buffers. Every
//! buffer follows its length and is padded, so that decoding copies nothing if the whole is aligned.

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, GenericByteArray, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{ByteArrayType, DataType, ToByteSlice};
use bytes::Bytes;
use freshet_plan::Type;

use crate::{Malformed, data_type};

/// That of an `i128`. A length takes this many bytes too.
const ALIGNMENT: usize = 16;

/// The columns are all of the table's, each of its [`data_type`].
pub fn encode_slice(columns: &[ArrayRef]) -> Vec<u8> {
    let mut out = Vec::new();
    put_len(&mut out, columns.first().map_or(0, |column| column.len()));
    for column in columns {
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            Some(nulls) => put_buffer(&mut out, &nulls.inner().sliced()[..nulls.len().div_ceil(8)]),
            None => put_buffer(&mut out, &[]),
        }
        match column.data_type() {
            DataType::Boolean => {
                put_buffer(&mut out, &column.as_boolean().values().sliced()[..column.len().div_ceil(8)])
            }
            DataType::Utf8 => put_strings(&mut out, column.as_string::<i32>()),
            DataType::Binary => put_strings(&mut out, column.as_binary::<i32>()),
            DataType::FixedSizeBinary(_) => put_buffer(&mut out, column.as_fixed_size_binary().value_data()),
            primitive => {
                let (data, width) = (column.to_data(), primitive.primitive_width().expect("the rest are primitive"));
                put_buffer(&mut out, &data.buffers()[0][data.offset() * width..][..data.len() * width]);
            }
        }
    }
    out
}

pub fn decode_slice(mut bytes: Bytes, types: &[Type]) -> Result<Vec<ArrayRef>, Malformed> {
    let rows = take_len(&mut bytes)?;
    let columns = types.iter().map(|ty| take_column(&mut bytes, *ty, rows)).collect::<Result<_, _>>()?;
    if bytes.is_empty() { Ok(columns) } else { Err(Malformed("a slice has more columns than its table".into())) }
}

fn put_len(out: &mut Vec<u8>, len: usize) {
    out.extend_from_slice(&(len as u128).to_le_bytes());
}

fn put_buffer(out: &mut Vec<u8>, buffer: &[u8]) {
    put_len(out, buffer.len());
    out.extend_from_slice(buffer);
    out.resize(out.len().next_multiple_of(ALIGNMENT), 0);
}

fn put_strings<T: ByteArrayType<Offset = i32>>(out: &mut Vec<u8>, strings: &GenericByteArray<T>) {
    let offsets = strings.value_offsets();
    let (start, end) = (offsets[0], offsets[strings.len()]);
    put_buffer(out, offsets.iter().map(|offset| offset - start).collect::<Vec<_>>().to_byte_slice());
    put_buffer(out, &strings.value_data()[start as usize..end as usize]);
}

fn take(bytes: &mut Bytes, len: usize) -> Result<Bytes, Malformed> {
    if len <= bytes.len() { Ok(bytes.split_to(len)) } else { Err(Malformed("a slice is cut short".into())) }
}

fn take_len(bytes: &mut Bytes) -> Result<usize, Malformed> {
    let len = u128::from_le_bytes(take(bytes, ALIGNMENT)?[..].try_into().expect("just so many bytes"));
    u32::try_from(len).map(|len| len as usize).map_err(|_| Malformed(format!("a slice claims a length of {len}")))
}

fn take_buffer(bytes: &mut Bytes) -> Result<Buffer, Malformed> {
    let len = take_len(bytes)?;
    Ok(take(bytes, len.next_multiple_of(ALIGNMENT))?.slice(..len).into())
}

fn take_column(bytes: &mut Bytes, ty: Type, rows: usize) -> Result<ArrayRef, Malformed> {
    let validity = Some(take_buffer(bytes)?).filter(|bits| !bits.is_empty());
    if validity.as_ref().is_some_and(|bits| bits.len() * 8 < rows) {
        return Err(Malformed("a column has fewer validity bits than rows".into()));
    }
    let mut data =
        ArrayData::builder(data_type(ty)).len(rows).null_bit_buffer(validity).add_buffer(take_buffer(bytes)?);
    if matches!(ty, Type::Text | Type::Bytea) {
        data = data.add_buffer(take_buffer(bytes)?);
    }
    data.align_buffers(true).build().map(make_array).map_err(|error| Malformed(error.to_string()))
}
