//! Rows that have been read, in either layout. Only the columns that somebody wants are decoded.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use freshet_plan::Type;
use freshet_rows::{Codec, Field};

use crate::scan::{PackedRows, Scanned};
use crate::{StoredRow, numbers};

pub enum Rows<'a> {
    Plain(Vec<StoredRow<'a>>),
    Packed(PackedRows<'a>),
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
            Self::Packed(rows) => rows.counts(),
        }
    }

    /// The most that they take in the row codec.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Plain(rows) => rows.iter().map(|row| row.bytes.len()).sum(),
            Self::Packed(rows) => rows.bytes(),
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

    /// The wanted columns. Numbers come as arrays, and all other values as fields.
    pub fn scan(&self, types: &[Type], is_wanted: impl Fn(usize) -> bool) -> Vec<Option<Scanned<'a>>> {
        let wanted = Vec::from_iter(types.iter().copied().enumerate().filter(|(at, _)| is_wanted(*at)));
        let scanned = match self {
            Self::Packed(rows) => rows.scan(&wanted),
            Self::Plain(rows) => {
                let (mut rests, mut next) = (Vec::from_iter(rows.iter().map(|row| row.bytes)), 0);
                let column = |&(at, ty): &(usize, Type)| {
                    let skipped = &types[std::mem::replace(&mut next, at + 1)..at];
                    skipped.iter().for_each(|ty| Field::row(*ty).skip(&mut rests));
                    match numbers::are_of(ty) {
                        true => Scanned::Array(Codec::rows(&[ty]).take_columns(&mut rests).remove(0)),
                        false => {
                            Scanned::Fields(Field::row(ty).split_off(&mut rests), (0..rows.len() as u32).collect())
                        }
                    }
                };
                wanted.iter().map(column).collect()
            }
        };
        let mut columns = Vec::from_iter(types.iter().map(|_| None));
        wanted.iter().zip(scanned).for_each(|((at, _), column)| columns[*at] = Some(column));
        columns
    }

    /// As [`decode`].
    pub fn columns(&self, types: &[Type], is_wanted: impl Fn(usize) -> bool) -> Vec<ArrayRef> {
        if let Self::Plain(rows) = self {
            return decode(types, rows.iter().map(|row| row.bytes).collect(), is_wanted);
        }
        let (scanned, nothing) = (self.scan(types, is_wanted), unread(self.len()));
        scanned
            .iter()
            .zip(types)
            .map(|(it, ty)| it.as_ref().map_or_else(|| nothing.clone(), |it| it.to_array(*ty)))
            .collect()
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
        let fields = |(at, buffer)| if is_wanted(at) { rows.fields(at, types[at], buffer) } else { Vec::new() };
        buffer.0.iter_mut().enumerate().map(fields).collect()
    }
}
