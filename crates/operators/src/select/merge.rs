//! Makes one batch of a kernel's small ones.
//!
//! A kernel yields a batch for each lookup that was edited, and in a short epoch most of them have a few rows. Evaluating a term
//! costs about as much for each batch as for a hundred rows, so it is cheaper to evaluate it once for the rows of all.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, DictionaryArray, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, UInt32Type};
use freshet_rows::Batch;

/// A larger batch stays by itself, so that only the terms of the views that it concerns are evaluated for it.
pub const SMALL_ROWS_MAX: usize = 384;
const MERGED_ROWS_MAX: usize = 2048;

/// The columns from `concerns` on are [concerns](crate::Input::concerns).
pub fn merge_small(mut batches: Vec<Batch>, concerns: usize) -> Vec<Batch> {
    let mut small: Vec<Batch> = batches.extract_if(.., |batch| batch.len() <= SMALL_ROWS_MAX).collect();
    while small.len() > 1 {
        let mut rows = 0;
        let has_room = |batch: &&Batch| {
            rows += batch.len();
            rows <= MERGED_ROWS_MAX
        };
        let merged = small.split_off(small.len() - small.iter().rev().take_while(has_room).count());
        let counts: Vec<i64> = merged.iter().map(|batch| &batch.counts[..]).collect::<Vec<_>>().concat();
        let mut pieces = Vec::with_capacity(merged.len());
        let column = |at: usize| {
            pieces.clear();
            pieces.extend(merged.iter().map(|batch| (&batch.columns[at], batch.len())));
            match pieces.iter().find(|(piece, _)| !is_unread(piece)) {
                None => new_null_array(&DataType::Null, counts.len()),
                Some(_) if at >= concerns => merge_concerns(&pieces, counts.len()),
                Some((read, _)) => merge_values(&pieces, read.data_type(), counts.len()),
            }
        };
        batches.push(Batch::new((0..merged[0].columns.len()).map(column).collect(), counts));
    }
    batches.append(&mut small);
    batches
}

/// One batch's column, and its number of rows.
type Piece<'a> = (&'a ArrayRef, usize);

fn is_unread(piece: &ArrayRef) -> bool {
    matches!(piece.data_type(), DataType::Null)
}

fn merge_concerns(pieces: &[Piece], rows: usize) -> ArrayRef {
    let mut bits = BooleanBufferBuilder::new(rows);
    for (piece, len) in pieces {
        match piece.as_boolean_opt() {
            Some(concerned) => bits.append_buffer(concerned.values()),
            None => bits.append_n(*len, false),
        }
    }
    Arc::new(BooleanArray::new(bits.finish(), None))
}

/// The rows of a piece that nothing reads get any value. `ty` is that of one which is read.
fn merge_values(pieces: &[Piece], ty: &DataType, rows: usize) -> ArrayRef {
    let join = |arrays: &[ArrayRef]| match arrays {
        [only] => only.clone(),
        _ => concat(&arrays.iter().map(|array| &**array).collect::<Vec<_>>()).expect("one type, and under 2 GiB"),
    };
    if pieces.iter().all(|(piece, _)| piece.as_any_dictionary_opt().is_none()) {
        let filled = |&(piece, len): &Piece| if is_unread(piece) { new_null_array(ty, len) } else { piece.clone() };
        return join(&pieces.iter().map(filled).collect::<Vec<_>>());
    }
    let (mut positions, mut dictionaries) = (Vec::with_capacity(rows), Vec::<ArrayRef>::new());
    for &(piece, len) in pieces {
        if is_unread(piece) {
            positions.resize(positions.len() + len, 0);
            continue;
        }
        let encoded = piece.as_dictionary_opt::<UInt32Type>();
        let values = encoded.map_or(piece, |encoded| encoded.values());
        let earlier = dictionaries.iter().take_while(|known| !Arc::ptr_eq(known, values));
        let first = earlier.clone().map(|known| known.len() as u32).sum::<u32>();
        if earlier.count() == dictionaries.len() {
            dictionaries.push(values.clone());
        }
        match encoded {
            Some(encoded) => positions.extend(encoded.keys().values().iter().map(|position| first + position)),
            None => positions.extend(first..first + len as u32),
        }
    }
    Arc::new(DictionaryArray::<UInt32Type>::new(positions.into(), join(&dictionaries)))
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use arrow::compute::cast;

    use super::*;

    #[test]
    fn each_row_keeps_its_value_and_its_concerns() {
        let texts = |texts: [&str; 2]| Arc::new(StringArray::from(texts.to_vec())) as ArrayRef;
        let encoded = |values: &ArrayRef| {
            Arc::new(DictionaryArray::<UInt32Type>::new(vec![1, 0].into(), values.clone())) as ArrayRef
        };
        let (lasting, unread) = (texts(["a", "b"]), new_null_array(&DataType::Null, 2));
        let second: ArrayRef = Arc::new(BooleanArray::from(vec![false, true]));
        let batches = [
            [encoded(&lasting), encoded(&lasting), second.clone()],
            [unread.clone(), encoded(&texts(["c", "d"])), unread.clone()],
            [encoded(&lasting), texts(["e", "f"]), second],
        ];
        let [merged] = &merge_small(batches.map(|columns| Batch::inserts(columns.into(), 2)).into(), 2)[..] else {
            panic!()
        };
        assert!(Arc::ptr_eq(merged.columns[0].as_any_dictionary().values(), &lasting));
        let plain = cast(&merged.columns[1], &DataType::Utf8).unwrap();
        assert_eq!(plain.as_string::<i32>().iter().flatten().collect::<String>(), "badcef");
        assert!(merged.columns[2].as_boolean().values().set_indices().eq([1, 5]));
    }
}
