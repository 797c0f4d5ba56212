//! Rows that have been read, in either layout. Only the columns that somebody wants are decoded.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use freshet_plan::Type;
use freshet_rows::{Codec, Field};

use crate::packed::{self, PackedRow};
use crate::{StoredRow, numbers};

pub enum Rows<'a> {
    Plain(Vec<StoredRow<'a>>),
    Packed(Vec<PackedRow<'a>>),
}

/// Holds the fields that [`Rows::fields`] has to encode.
#[derive(Default)]
pub struct FieldBuffer(Vec<Vec<[u8; 9]>>);

/// Stands for a column that nobody reads.
pub fn unread(len: usize) -> ArrayRef {
    Arc::new(NullArray::new(len))
}

/// One column for each type. Those that are not wanted are [`unread`]. An empty row is all NULLs.
pub fn decode(types: &[Type], mut rows: Vec<&[u8]>, is_wanted: impl Fn(usize) -> bool) -> Vec<ArrayRef> {
    let mut columns = vec![unread(rows.len()); types.len()];
    let mut next = 0;
    for column in (0..types.len()).filter(|column| is_wanted(*column)) {
        types[next..column].iter().for_each(|ty| Field::row(*ty).skip(&mut rows));
        columns[column] = Codec::rows(&types[column..=column]).take_columns(&mut rows).remove(0);
        next = column + 1;
    }
    columns
}

/// For each wanted column, the bytes of its field in each row. The lists of the other columns are empty.
pub fn split<'a>(types: &[Type], mut rows: Vec<&'a [u8]>, is_wanted: impl Fn(usize) -> bool) -> Vec<Vec<&'a [u8]>> {
    let (mut fields, mut next) = (vec![Vec::new(); types.len()], 0);
    for column in (0..types.len()).filter(|column| is_wanted(*column)) {
        types[next..column].iter().for_each(|ty| Field::row(*ty).skip(&mut rows));
        fields[column] = Field::row(types[column]).split_off(&mut rows);
        next = column + 1;
    }
    fields
}

impl<'a> Rows<'a> {
    pub fn len(&self) -> usize {
        match self {
            Self::Plain(rows) => rows.len(),
            Self::Packed(rows) => rows.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn counts(&self) -> Vec<i64> {
        match self {
            Self::Plain(rows) => rows.iter().map(|row| row.count).collect(),
            Self::Packed(rows) => packed::counts(rows),
        }
    }

    /// The most that they take in the row codec.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Plain(rows) => rows.iter().map(|row| row.bytes.len()).sum(),
            Self::Packed(rows) => rows.iter().map(|row| row.size()).sum(),
        }
    }

    /// Cuts them into parts, in order, each of which is one row or has no more [bytes](Rows::bytes) than this.
    pub fn parts(mut self, bytes_max: usize) -> Vec<Self> {
        let half = self.len() / 2;
        if half == 0 || self.bytes() <= bytes_max {
            return vec![self];
        }
        let second = match &mut self {
            Self::Plain(rows) => Self::Plain(rows.split_off(half)),
            Self::Packed(rows) => Self::Packed(rows.split_off(half)),
        };
        self.parts(bytes_max).into_iter().chain(second.parts(bytes_max)).collect()
    }

    /// As [`decode`].
    pub fn columns(&self, types: &[Type], is_wanted: impl Fn(usize) -> bool) -> Vec<ArrayRef> {
        let rows = match self {
            Self::Plain(rows) => return decode(types, rows.iter().map(|row| row.bytes).collect(), is_wanted),
            Self::Packed(rows) => rows,
        };
        let mut columns = vec![unread(rows.len()); types.len()];
        for (at, &ty) in types.iter().enumerate().filter(|(at, _)| is_wanted(*at)) {
            let of_fields = || Codec::rows(&[ty]).decode(packed::fields(rows, at, ty, &mut Vec::new())).remove(0);
            columns[at] =
                numbers::are_of(ty).then(|| packed::numbers(rows, at, ty)).flatten().unwrap_or_else(of_fields);
        }
        columns
    }

    /// As [`split`].
    pub fn fields<'b>(
        &self,
        types: &[Type],
        is_wanted: impl Fn(usize) -> bool,
        buffer: &'b mut FieldBuffer,
    ) -> Vec<Vec<&'b [u8]>>
    where
        'a: 'b,
    {
        let rows = match self {
            Self::Plain(rows) => return split(types, rows.iter().map(|row| row.bytes).collect(), is_wanted),
            Self::Packed(rows) => rows,
        };
        buffer.0.resize(types.len(), Vec::new());
        let fields =
            |(at, buffer)| if is_wanted(at) { packed::fields(rows, at, types[at], buffer) } else { Vec::new() };
        buffer.0.iter_mut().enumerate().map(fields).collect()
    }
}
