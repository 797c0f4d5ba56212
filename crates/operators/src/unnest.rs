//! `unnest`: each row once for each item of its array.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array, new_null_array};
use freshet_plan::{Element, Expr, Type};
use freshet_rows::array::List;
use freshet_rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX, Batch, Codec};

use crate::{Emit, OverBudget, Transform};

/// See [`freshet_plan::Op::Unnest`].
pub struct Unnest {
    column: usize,
    element: Element,
}

/// One row of the output.
struct Item<'a> {
    row: u32,
    bytes: &'a [u8],
    position: i64,
}

impl Unnest {
    pub fn new(array: &Expr) -> Self {
        let (Some(column), Type::Array(element)) = (array.as_column(), array.ty) else {
            unreachable!("the planner gives the array a column of its own")
        };
        Self { column, element }
    }

    fn batch(&self, input: &Batch, items: Vec<Item>) -> Batch {
        let mut batch = input.take(items.iter().map(|item| item.row).collect());
        batch.columns.extend(Codec::rows(&[self.element.ty()]).decode(items.iter().map(|item| item.bytes)));
        batch.columns.push(Arc::new(Int64Array::from_iter_values(items.iter().map(|item| item.position))));
        batch
    }
}

impl Transform for Unnest {
    fn push(&mut self, _input: usize, batch: &Batch, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let arrays = batch.columns[self.column].as_binary::<i32>();
        let mut input = batch.clone();
        input.columns[self.column] = new_null_array(arrays.data_type(), arrays.len());
        let (mut items, mut size) = (Vec::new(), 0);
        for (row, array) in arrays.iter().enumerate() {
            if !out.has_fuel() {
                out.defer_rows(&batch.slice(row..batch.len()), 0);
                break;
            }
            let row_size = input.variable_bytes(row);
            let list = List { bytes: array.unwrap_or_default(), element: self.element };
            for (position, bytes) in (1..).zip(list.items()) {
                items.push(Item { row: row as u32, bytes, position });
                size += row_size + bytes.len();
                if items.len() == BATCH_ROWS_MAX || size >= BATCH_BYTES_MAX {
                    size = 0;
                    out.emit(0, self.batch(&input, std::mem::take(&mut items)))?;
                }
            }
        }
        out.emit(0, self.batch(&input, items))
    }
}
