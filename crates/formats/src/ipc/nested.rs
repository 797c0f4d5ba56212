//! Converts Arrow's lists, structs and maps. For an array column, a list is converted item by item. For a JSON or text
//! column, any of the three becomes JSON.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder};
use arrow::datatypes::{ArrowNativeType, DataType, Field};
use arrow::json::writer::{EncoderOptions, make_encoder};
use freshet_plan::{Element, Type};
use freshet_rows::Codec;
use freshet_scalar::type_name;

use super::convert::{self, expansion};
use super::leaves::Leaves;
use crate::RowError;
use crate::target::Target;

/// What an item may take once it is converted, apart from the contents of its strings.
const ITEM_BYTES: usize = 16;

pub(super) fn convert(array: &ArrayRef, column: usize, ty: Type, target: &mut Target) -> Result<ArrayRef, RowError> {
    match (ty, items(array)) {
        (Type::Array(element), Some((items, offsets))) => {
            target.reserve(items.len().saturating_mul(ITEM_BYTES))?;
            // An error from converting the items counts items as rows, so it must be mapped back to the row that has
            // the item.
            let first_row = target.error(0, None, "").row.unwrap_or(1);
            let row_of = |item: usize| first_row + offsets[1..].partition_point(|end| *end <= item - first_row);
            let items = convert::convert(items, column, element.ty(), target);
            let items = items.map_err(|error| RowError { row: error.row.map(row_of), ..error })?;
            Ok(to_arrays(array, element, items, &offsets))
        }
        (Type::Json | Type::Jsonb | Type::Text, _) => to_json(array, column, ty, target),
        _ => Err(target.error(
            0,
            Some(column),
            format!("Arrow's {} is not valid as {}", array.data_type(), type_name(ty)),
        )),
    }
}

/// The items of a list or the entries of a map, and where those of each row begin and end.
pub(super) fn items(array: &dyn Array) -> Option<(ArrayRef, Vec<usize>)> {
    fn cut<T: ArrowNativeType>(items: &dyn Array, offsets: &[T]) -> (ArrayRef, Vec<usize>) {
        let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
        (items.slice(start, end - start), offsets.iter().map(|offset| offset.as_usize() - start).collect())
    }
    Some(match array.data_type() {
        DataType::List(_) => cut(array.as_list::<i32>().values(), array.as_list::<i32>().offsets()),
        DataType::LargeList(_) => cut(array.as_list::<i64>().values(), array.as_list::<i64>().offsets()),
        DataType::Map(..) => cut(array.as_map().entries(), array.as_map().offsets()),
        DataType::FixedSizeList(_, width) => {
            let offsets: Vec<i64> = (0..=array.len() as i64).map(|row| row * i64::from(*width)).collect();
            cut(array.as_fixed_size_list().values(), &offsets)
        }
        _ => return None,
    })
}

fn to_arrays(lists: &ArrayRef, element: Element, items: ArrayRef, offsets: &[usize]) -> ArrayRef {
    let len = items.len();
    let (encoded, mut arrays) = (Codec::rows(&[element.ty()]).encode(&[items], len), BinaryBuilder::new());
    for (row, ends) in offsets.windows(2).enumerate() {
        let items = || (ends[0]..ends[1]).map(|item| encoded.get(item)).collect::<Vec<_>>().concat();
        arrays.append_option(lists.is_valid(row).then(items));
    }
    Arc::new(arrays.finish())
}

/// Estimates how many bytes converting the array to JSON will allocate. JSON repeats each field's name in every row,
/// and every shared string wherever it is used.
fn json_expansion(array: &dyn Array) -> usize {
    let of_children = match (items(array), array.as_struct_opt()) {
        (Some((items, _)), _) => json_expansion(&items),
        (_, Some(rows)) => {
            let of_field = |(field, values): (&Arc<Field>, &ArrayRef)| {
                json_expansion(values).saturating_add(field.name().len().saturating_mul(rows.len()))
            };
            rows.fields().iter().zip(rows.columns()).map(of_field).fold(0, usize::saturating_add)
        }
        _ => expansion(array),
    };
    of_children.saturating_add(array.len().saturating_mul(ITEM_BYTES))
}

fn to_json(array: &ArrayRef, column: usize, ty: Type, target: &mut Target) -> Result<ArrayRef, RowError> {
    target.reserve(json_expansion(array))?;
    let field = Arc::new(Field::new("value", array.data_type().clone(), true));
    let options = EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Leaves));
    let mut encoder = make_encoder(&field, array, &options)
        .map_err(|error| target.error(0, Some(column), format!("it has no form in JSON: {error}")))?;
    let (mut builder, mut json) = (target.builder(ty), Vec::new());
    for row in 0..array.len() {
        if array.is_null(row) {
            builder.push_null();
            continue;
        }
        json.clear();
        encoder.encode(row, &mut json);
        builder.push(&String::from_utf8_lossy(&json)).map_err(|error| target.error(row, Some(column), error))?;
    }
    Ok(builder.finish())
}
