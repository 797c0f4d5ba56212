//! Decodes only the columns that somebody wants.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray};
use freshet_plan::Type;
use freshet_rows::{Codec, Field};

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

/// Takes items off the front until they are `len_max`, or their sizes have reached `bytes_max`.
pub fn take_batch<'a, T>(items: &mut &'a [T], len_max: usize, bytes_max: usize, size: impl Fn(&T) -> usize) -> &'a [T] {
    let (mut len, mut bytes) = (0, 0);
    while len < items.len().min(len_max) && bytes < bytes_max {
        bytes += size(&items[len]);
        len += 1;
    }
    items.split_off(..len).expect("they were counted")
}
