//! Cuts a batch's rows into the slices in which they are stored.
//!
//! Admission and steps know a slice only by its rows and by the size of its unpacked block. So those two must bound the memory
//! that its rows take, however well they compress.

use arrow::array::ArrayRef;
use freshet_rows::{Batch, encode_slice, encode_uncompressed_slice};
use freshet_store::Block;

/// One worker reads a slice whole, and the first stage of an epoch waits for the worker with the most to read.
const ROWS_MAX: usize = 4096;
/// No step divides a slice, so only one with a single row is larger than this.
const BYTES_MAX: usize = 1 << 20;
/// A slice's strings take at most so many times its size, or else so many bytes for each row.
const EXPANSION_MAX: usize = 4;
const ROW_BYTES_MAX: usize = 128;

/// Gives each slice with its number of rows.
pub(crate) fn encode_slices(columns: &[ArrayRef]) -> impl Iterator<Item = (Block, u32)> + use<> {
    let mut rest = Batch::inserts(columns.to_vec(), columns.first().map_or(0, |column| column.len()));
    std::iter::from_fn(move || {
        let mut rows = (!rest.is_empty()).then(|| rest.slice(0..rest.len().min(ROWS_MAX)))?;
        while rows.len() > 1 && rows.bytes() > BYTES_MAX {
            rows = rows.slice(0..rows.len() / 2);
        }
        rest = rest.slice(rows.len()..rest.len());
        Some((encode(&rows), rows.len() as u32))
    })
}

fn encode(rows: &Batch) -> Block {
    let encoded = encode_slice(&rows.columns);
    let fixed_bytes = size_of::<u64>() * rows.columns.len() * rows.len();
    if rows.bytes().saturating_sub(fixed_bytes) <= (EXPANSION_MAX * encoded.len()).max(ROW_BYTES_MAX * rows.len()) {
        Block::plain(&[encoded])
    } else {
        Block::pack(&encode_uncompressed_slice(&rows.columns))
    }
}

#[cfg(test)]
mod tests {
    use freshet_plan::{Type, Value};
    use freshet_rows::decode_slice;

    use super::*;

    #[test]
    fn wide_rows_are_cut_by_their_size_and_do_not_hide_it() {
        let widths = (0..600).chain([30_000; 200]).chain([3 << 20]).chain([1; 9000]);
        let row = |width| (vec![Value::Text("x".repeat(width)), Value::Null], 1);
        let types = [Type::Text; 2];
        let rows = Batch::from_values(&types, &Vec::from_iter(widths.map(row)));
        let single_rows = (0..600).map(|row| rows.slice(row..row + 1));
        for rows in single_rows.chain([rows.clone(), rows.slice(0..0)]) {
            let mut start = 0;
            for (block, count) in encode_slices(&rows.columns) {
                let expected = rows.slice(start..start + count as usize);
                let stated = EXPANSION_MAX * block.unpacked_size() as usize + 2 * ROW_BYTES_MAX * expected.len();
                assert!(expected.bytes() <= stated && (count == 1 || expected.bytes() <= BYTES_MAX));
                let stored = Block::unpack(&block.place("", 0).into(), "", 0).unwrap();
                assert_eq!(decode_slice(stored, &types).unwrap(), expected.columns);
                start += expected.len();
            }
            assert_eq!(start, rows.len());
        }
    }
}
