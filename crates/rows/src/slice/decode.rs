//! Decodes a slice. The input is not trusted, and no allocation is larger than a fixed multiple of its size.

use std::collections::HashMap;

use arrow::array::{ArrayData, ArrayRef, make_array, new_null_array};
use arrow::buffer::{Buffer, MutableBuffer};
use arrow::datatypes::ArrowNativeType;
use bytes::Bytes;
use freshet_plan::{Type, held_as_bytes};

use super::COMPACT;
use crate::{Malformed, data_type, varint};

/// LZ4 data never expands by more than this factor.
const EXPANSION_MAX: usize = 256;

/// Decodes a slice's columns, given its table's types. Columns that were added to the table after the slice was written
/// are NULL.
pub fn decode_slice(bytes: Bytes, types: &[Type]) -> Result<Vec<ArrayRef>, Malformed> {
    decode_columns(bytes, types, |_| true)
}

/// As [`decode_slice`], but a column that is not wanted may be NULL too.
pub fn decode_columns(
    bytes: Bytes,
    types: &[Type],
    is_wanted: impl Fn(usize) -> bool,
) -> Result<Vec<ArrayRef>, Malformed> {
    let damaged = || Malformed("a slice is damaged, or not of its table".into());
    let mut rest = &bytes[..];
    let rows = varint::take(&mut rest).and_then(|rows| u32::try_from(rows).ok()).ok_or_else(damaged)?;
    let mut reader = Reader { rest, rows: rows as usize };
    // The first column is always decoded. That checks the claimed number of rows against the slice's size, before any
    // column of NULLs is allocated.
    let mut nulls = HashMap::new();
    let column = |(position, ty): (usize, &Type)| {
        if position == 0 || !reader.rest.is_empty() && is_wanted(position) {
            return reader.column(*ty);
        }
        if !reader.rest.is_empty() {
            reader.skip(*ty)?;
        }
        Some(nulls.entry(*ty).or_insert_with(|| new_null_array(&data_type(*ty), reader.rows)).clone())
    };
    let columns = types.iter().enumerate().map(column).collect::<Option<_>>();
    columns.filter(|_| reader.rest.is_empty()).ok_or_else(damaged)
}

struct Reader<'a> {
    rest: &'a [u8],
    rows: usize,
}

impl Reader<'_> {
    fn column(&mut self, ty: Type) -> Option<ArrayRef> {
        let validity = match varint::take_bytes(&mut self.rest)? {
            [] => None,
            bits if bits.len() == self.rows.div_ceil(8) => Some(bits.into()),
            _ => return None,
        };
        let buffers: Vec<Buffer> = match ty {
            Type::Bool => vec![varint::take_bytes(&mut self.rest)?.into()],
            Type::Int2 => vec![self.narrowed(|value| value as i16)?.into()],
            Type::Int4 | Type::Date => vec![self.narrowed(|value| value as i32)?.into()],
            Type::Int8 | Type::Time | Type::Timestamp | Type::TimestampTz => vec![self.narrowed(|value| value)?.into()],
            Type::Numeric { .. } if self.byte()? == COMPACT => vec![self.narrowed(i128::from)?.into()],
            Type::Text if self.byte()? == COMPACT => self.listed_texts()?,
            Type::Text | held_as_bytes!() => self.strings()?,
            Type::Float4 => vec![self.packed(4 * self.rows)?],
            Type::Float8 => vec![self.packed(8 * self.rows)?],
            Type::Numeric { .. } | Type::Uuid | Type::Interval => vec![self.packed(16 * self.rows)?],
        };
        let data = ArrayData::builder(data_type(ty)).len(self.rows).null_bit_buffer(validity).buffers(buffers);
        data.build().ok().map(make_array)
    }

    /// Passes over what [`Reader::column`] would read.
    fn skip(&mut self, ty: Type) -> Option<()> {
        varint::take_bytes(&mut self.rest)?;
        match ty {
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => {
                self.skip_narrowed()
            }
            Type::Numeric { .. } if self.byte()? == COMPACT => self.skip_narrowed(),
            Type::Text if self.byte()? == COMPACT => {
                (0..self.byte()?).try_for_each(|_| varint::take_bytes(&mut self.rest).map(drop))?;
                self.rest.split_off(..self.rows).map(drop)
            }
            Type::Text | held_as_bytes!() => self.skip_narrowed().and(varint::take_bytes(&mut self.rest).map(drop)),
            Type::Bool | Type::Float4 | Type::Float8 | Type::Numeric { .. } | Type::Uuid | Type::Interval => {
                varint::take_bytes(&mut self.rest).map(drop)
            }
        }
    }

    fn skip_narrowed(&mut self) -> Option<()> {
        let (_least, width) = (varint::take_signed(&mut self.rest)?, self.byte()?);
        self.rest.split_off(..self.rows * usize::from(width)).map(drop)
    }

    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    fn narrowed<T: ArrowNativeType>(&mut self, native: impl Fn(i64) -> T) -> Option<Vec<T>> {
        let (least, width) = (varint::take_signed(&mut self.rest)?, self.byte()?);
        let bytes = self.rest.split_off(..self.rows * usize::from(width))?;
        let value = |distance: i64| native(least.wrapping_add(distance));
        Some(match width {
            1 => bytes.iter().map(|byte| value((*byte).into())).collect(),
            2 => bytes.as_chunks().0.iter().map(|bytes| value(u16::from_le_bytes(*bytes).into())).collect(),
            4 => bytes.as_chunks().0.iter().map(|bytes| value(u32::from_le_bytes(*bytes).into())).collect(),
            8 => bytes.as_chunks().0.iter().map(|bytes| value(i64::from_le_bytes(*bytes))).collect(),
            _ => return None,
        })
    }

    fn packed(&mut self, len: usize) -> Option<Buffer> {
        let packed = varint::take_bytes(&mut self.rest).filter(|packed| len <= packed.len() * EXPANSION_MAX)?;
        let mut bytes = MutableBuffer::from_len_zeroed(len);
        (lz4_flex::block::decompress_into(packed, &mut bytes).ok()? == len).then(|| bytes.into())
    }

    fn strings(&mut self) -> Option<Vec<Buffer>> {
        let mut offsets = vec![0];
        for len in self.narrowed(|len| len as i32)? {
            offsets.push(len.checked_add(offsets[offsets.len() - 1])?);
        }
        let bytes = self.packed(offsets[self.rows].try_into().ok()?)?;
        Some(vec![offsets.into(), bytes])
    }

    fn listed_texts(&mut self) -> Option<Vec<Buffer>> {
        // Each text is padded to 16 bytes, so that it can be copied with one move of a fixed size.
        let (mut texts, mut lengths) = ([[0; 16]; 256], [0; 256]);
        for code in 0..usize::from(self.byte()?) {
            let text = varint::take_bytes(&mut self.rest)?;
            texts[code].get_mut(..text.len())?.copy_from_slice(text);
            lengths[code] = text.len();
        }
        let codes = self.rest.split_off(..self.rows)?;
        let total: usize = codes.iter().map(|code| lengths[usize::from(*code)]).sum();
        let (mut bytes, mut offsets, mut end) = (vec![0; total + 16], vec![0; self.rows + 1], 0);
        for (code, offset) in codes.iter().zip(&mut offsets[1..]) {
            bytes[end..][..16].copy_from_slice(&texts[usize::from(*code)]);
            end += lengths[usize::from(*code)];
            *offset = end as i32;
        }
        bytes.truncate(total);
        Some(vec![offsets.into(), bytes.into()])
    }
}
