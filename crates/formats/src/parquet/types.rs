//! Reads two of Parquet's types that the `parquet` crate would alter in silence.
//!
//! It reads `INT96` as nanoseconds in 64 bits, which wrap around outside the years 1677 to 2262. Of an `INTERVAL` it
//! drops the months, and takes the milliseconds for signed.

use std::sync::Arc;

use ::parquet::arrow::ARROW_SCHEMA_META_KEY;
use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use ::parquet::basic::{ConvertedType, Type as Physical};
use ::parquet::errors::Result;
use ::parquet::file::metadata::{FileMetaData, ParquetMetaData};
use ::parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use arrow::array::{Array, ArrayData, FixedSizeBinaryArray, IntervalMonthDayNanoArray, RecordBatch, make_array};
use arrow::datatypes::{DataType, FieldRef, Fields, IntervalMonthDayNano, IntervalUnit, Schema, TimeUnit};
use arrow::error::ArrowError;

const INTERVAL_BYTES: i32 = 12;

/// How to read one Parquet file so that every value is kept.
pub struct ParquetTypes {
    /// To read the file with. Its rows must then pass through [`ParquetTypes::finish`].
    pub metadata: ArrowReaderMetadata,
    /// The positions of the `INTERVAL` columns among the file's leaf columns. They are read as bytes.
    intervals: Vec<usize>,
}

impl ParquetTypes {
    /// `loaded` is the footer as the library reads it. `adjust` may choose another type for each leaf column.
    pub fn new(loaded: &ArrowReaderMetadata, adjust: fn(&DataType) -> &DataType) -> Result<ParquetTypes> {
        let (file, leaves) = (loaded.metadata().file_metadata(), loaded.parquet_schema().columns());
        // Arrow's own writer records which part of an interval it has used, and may write negative ones.
        let is_from_arrow =
            file.key_value_metadata().is_some_and(|it| it.iter().any(|it| it.key == ARROW_SCHEMA_META_KEY));
        let is_interval = |leaf: &usize| leaves[*leaf].converted_type() == ConvertedType::INTERVAL && !is_from_arrow;
        let intervals: Vec<usize> = (0..leaves.len()).filter(is_interval).collect();
        let fields = map_leaves(loaded.schema().fields(), |leaf, ty| match adjust(ty) {
            _ if intervals.contains(&leaf) => DataType::FixedSizeBinary(INTERVAL_BYTES),
            DataType::Timestamp(_, zone)
                if leaves.get(leaf).is_some_and(|it| it.physical_type() == Physical::INT96) =>
            {
                DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
            }
            other => other.clone(),
        });
        let mut metadata = loaded.metadata().clone();
        if !intervals.is_empty() {
            let schema = SchemaDescriptor::new(with_intervals_as_bytes(&file.schema_descr().root_schema_ptr())?);
            let file = FileMetaData::new(file.version(), file.num_rows(), None, None, schema.into(), None);
            metadata = ParquetMetaData::new(file, metadata.row_groups().to_vec()).into();
        }
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        Ok(ParquetTypes { metadata: ArrowReaderMetadata::try_new(metadata, options)?, intervals })
    }

    /// Turns the bytes of intervals into intervals. `positions` are those that the batch's columns have in the file.
    pub fn finish(
        &self,
        batch: RecordBatch,
        positions: impl Iterator<Item = usize>,
    ) -> Result<RecordBatch, ArrowError> {
        if self.intervals.is_empty() {
            return Ok(batch);
        }
        let fields = map_leaves(self.metadata.schema().fields(), |leaf, ty| {
            if self.intervals.contains(&leaf) { DataType::Interval(IntervalUnit::MonthDayNano) } else { ty.clone() }
        });
        let schema = Schema::new(positions.map(|position| fields[position].clone()).collect::<Fields>());
        let columns = batch.columns().iter().zip(schema.fields());
        let columns =
            columns.map(|(column, field)| decode_intervals(column.to_data(), field.data_type()).map(make_array));
        let columns = columns.collect::<Result<_, _>>()?;
        RecordBatch::try_new(schema.into(), columns)
    }
}

/// The fields with another type for each leaf. Leaves are numbered depth first, as a Parquet file's columns are.
fn map_leaves(fields: &Fields, mut map: impl FnMut(usize, &DataType) -> DataType) -> Fields {
    fn visit(field: &FieldRef, map: &mut dyn FnMut(&DataType) -> DataType) -> FieldRef {
        let ty = match field.data_type() {
            DataType::List(item) => DataType::List(visit(item, map)),
            DataType::LargeList(item) => DataType::LargeList(visit(item, map)),
            DataType::ListView(item) => DataType::ListView(visit(item, map)),
            DataType::LargeListView(item) => DataType::LargeListView(visit(item, map)),
            // Each NULL list of a fixed size would take the room of all its items.
            DataType::FixedSizeList(item, _) => DataType::List(visit(item, map)),
            DataType::Map(entries, is_sorted) => DataType::Map(visit(entries, map), *is_sorted),
            DataType::Struct(fields) => DataType::Struct(fields.iter().map(|field| visit(field, map)).collect()),
            leaf => map(leaf),
        };
        Arc::new(field.as_ref().clone().with_data_type(ty))
    }
    let mut leaves = 0;
    let mut numbered = |ty: &DataType| {
        leaves += 1;
        map(leaves - 1, ty)
    };
    fields.iter().map(|field| visit(field, &mut numbered)).collect()
}

fn with_intervals_as_bytes(ty: &TypePtr) -> Result<TypePtr> {
    Ok(match &**ty {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(with_intervals_as_bytes).collect::<Result<_>>()?;
            Type::GroupType { basic_info: basic_info.clone(), fields }.into()
        }
        Type::PrimitiveType { basic_info, .. } if basic_info.converted_type() == ConvertedType::INTERVAL => {
            let bytes = Type::primitive_type_builder(basic_info.name(), Physical::FIXED_LEN_BYTE_ARRAY);
            bytes.with_length(INTERVAL_BYTES).with_repetition(basic_info.repetition()).build()?.into()
        }
        Type::PrimitiveType { .. } => ty.clone(),
    })
}

/// `wanted` is the array's own type, but with intervals in place of some leaves of bytes.
fn decode_intervals(array: ArrayData, wanted: &DataType) -> Result<ArrayData, ArrowError> {
    let children = match wanted {
        _ if array.data_type() == wanted => return Ok(array),
        DataType::List(child) | DataType::Map(child, _) => std::slice::from_ref(child),
        DataType::Struct(fields) => fields,
        _ => {
            let decode = |bytes: &[u8]| {
                let [months, days, milliseconds] = [0, 1, 2].map(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
                IntervalMonthDayNano::new(months as i32, days as i32, i64::from(milliseconds) * 1_000_000)
            };
            return Ok(IntervalMonthDayNanoArray::from_unary(&FixedSizeBinaryArray::from(array), decode).into_data());
        }
    };
    let children = array.child_data().iter().zip(children);
    let children = children.map(|(child, field)| decode_intervals(child.clone(), field.data_type()));
    let children = children.collect::<Result<_, _>>()?;
    array.into_builder().data_type(wanted.clone()).child_data(children).build()
}
