//! Reads three of Parquet's types that the `parquet` crate would alter in silence.
//!
//! It reads `INT96` as nanoseconds in 64 bits, which wrap around outside the years 1677 to 2262, or else cuts it to
//! microseconds. Of an `INTERVAL` it drops the months, and takes the milliseconds for signed. And it puts a timestamp
//! in UTC if the file's writer has changed its unit, as pyarrow does with seconds.

use std::collections::BTreeMap;
use std::sync::Arc;

use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use ::parquet::basic::{ConvertedType, Type as Physical};
use ::parquet::errors::Result;
use ::parquet::file::metadata::{FileMetaData, ParquetMetaData};
use ::parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use arrow::array::{
    Array, ArrayData, FixedSizeBinaryArray, IntervalMonthDayNanoArray, RecordBatch, TimestampMicrosecondArray,
    make_array,
};
use arrow::datatypes::{DataType, FieldRef, Fields, IntervalMonthDayNano, IntervalUnit, Schema, TimeUnit};
use arrow::error::ArrowError;
use freshet_scalar::calendar;

use super::footer::arrow_schema;

/// The size of an `INT96` or an `INTERVAL`.
const VALUE_BYTES: i32 = 12;
const JULIAN_DAY_OF_1970: i64 = 2_440_588;

/// How to read one Parquet file so that every value is kept.
pub struct ParquetTypes {
    /// To read the file with. Its rows must then pass through [`ParquetTypes::finish`] and [`ParquetTypes::restore_zones`].
    pub metadata: ArrowReaderMetadata,
    /// The true types of the leaf columns that are read as bytes, by their positions.
    as_bytes: BTreeMap<usize, DataType>,
    /// Likewise of those that are read without their zones.
    zoned: BTreeMap<usize, DataType>,
}

impl ParquetTypes {
    /// `loaded` is the footer as the library reads it. `adjust` may choose another type for each leaf column.
    pub fn new(loaded: &ArrowReaderMetadata, adjust: fn(&DataType) -> &DataType) -> Result<ParquetTypes> {
        let (file, leaves) = (loaded.metadata().file_metadata(), loaded.parquet_schema().columns());
        // Arrow's own writer records which part of an interval it has used, and may write negative ones.
        let written = arrow_schema(file)?;
        let is_from_arrow = written.is_some();
        let mut zones = written.as_ref().map(zones).unwrap_or_default();
        let (mut as_bytes, mut zoned) = (BTreeMap::new(), BTreeMap::new());
        let fields = map_leaves(loaded.schema().fields(), |leaf, ty| {
            let own = match (leaves.get(leaf).map(|it| (it.physical_type(), it.converted_type())), adjust(ty)) {
                (Some((_, ConvertedType::INTERVAL)), _) if !is_from_arrow => {
                    DataType::Interval(IntervalUnit::MonthDayNano)
                }
                (Some((Physical::INT96, _)), DataType::Timestamp(_, zone)) => {
                    DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
                }
                (Some((Physical::INT96, _)), _) => DataType::Timestamp(TimeUnit::Microsecond, None),
                (_, other) => {
                    if let DataType::Timestamp(unit, read) = other
                        && let Some(zone) = zones.remove(&leaf).filter(|zone| Some(zone) != read.as_ref())
                    {
                        zoned.insert(leaf, DataType::Timestamp(*unit, Some(zone)));
                    }
                    return other.clone();
                }
            };
            as_bytes.insert(leaf, own);
            DataType::FixedSizeBinary(VALUE_BYTES)
        });
        let mut metadata = loaded.metadata().clone();
        if !as_bytes.is_empty() {
            let schema = SchemaDescriptor::new(with_bytes(&file.schema_descr().root_schema_ptr(), is_from_arrow)?);
            let file = FileMetaData::new(file.version(), file.num_rows(), None, None, schema.into(), None);
            metadata = ParquetMetaData::new(file, metadata.row_groups().to_vec()).into();
        }
        let schema = crate::ipc::pandas::with_index_of(Schema::new(fields), loaded.schema());
        let options = ArrowReaderOptions::new().with_schema(schema.into());
        Ok(ParquetTypes { metadata: ArrowReaderMetadata::try_new(metadata, options)?, as_bytes, zoned })
    }

    /// Turns those bytes into intervals and timestamps. `positions` are those that the batch's columns have in the file.
    pub fn finish(
        &self,
        batch: RecordBatch,
        positions: impl Iterator<Item = usize>,
    ) -> Result<RecordBatch, ArrowError> {
        if self.as_bytes.is_empty() {
            return Ok(batch);
        }
        self.retype(batch, positions, |leaf| self.as_bytes.get(&leaf))
    }

    /// Gives the timestamps of a finished batch the zones that their writer gave them.
    pub fn restore_zones(
        &self,
        batch: RecordBatch,
        positions: impl Iterator<Item = usize>,
    ) -> Result<RecordBatch, ArrowError> {
        if self.zoned.is_empty() {
            return Ok(batch);
        }
        self.retype(batch, positions, |leaf| self.zoned.get(&leaf).or(self.as_bytes.get(&leaf)))
    }

    fn retype<'a>(
        &self,
        batch: RecordBatch,
        positions: impl Iterator<Item = usize>,
        true_type: impl Fn(usize) -> Option<&'a DataType>,
    ) -> Result<RecordBatch, ArrowError> {
        let fields = map_leaves(self.metadata.schema().fields(), |leaf, ty| true_type(leaf).unwrap_or(ty).clone());
        let schema = Schema::new(positions.map(|position| fields[position].clone()).collect::<Fields>());
        let columns = batch.columns().iter().zip(schema.fields());
        let columns = columns.map(|(column, field)| decode_leaves(column.to_data(), field.data_type()).map(make_array));
        let columns = columns.collect::<Result<_, _>>()?;
        RecordBatch::try_new(schema.into(), columns)
    }
}

/// The zones of the leaves that have one, by their positions.
fn zones(schema: &Schema) -> BTreeMap<usize, Arc<str>> {
    let mut zones = BTreeMap::new();
    map_leaves(schema.fields(), |leaf, ty| {
        let values = if let DataType::Dictionary(_, values) = ty { values } else { ty };
        if let DataType::Timestamp(_, Some(zone)) = values {
            zones.insert(leaf, zone.clone());
        }
        ty.clone()
    });
    zones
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

/// The type with bytes in place of each `INT96`, and of each `INTERVAL` unless the file `is_from_arrow`.
fn with_bytes(ty: &TypePtr, is_from_arrow: bool) -> Result<TypePtr> {
    Ok(match &**ty {
        Type::GroupType { basic_info, fields } => {
            let fields = fields.iter().map(|field| with_bytes(field, is_from_arrow)).collect::<Result<_>>()?;
            Type::GroupType { basic_info: basic_info.clone(), fields }.into()
        }
        Type::PrimitiveType { basic_info, physical_type, .. }
            if *physical_type == Physical::INT96
                || basic_info.converted_type() == ConvertedType::INTERVAL && !is_from_arrow =>
        {
            let bytes = Type::primitive_type_builder(basic_info.name(), Physical::FIXED_LEN_BYTE_ARRAY);
            bytes.with_length(VALUE_BYTES).with_repetition(basic_info.repetition()).build()?.into()
        }
        Type::PrimitiveType { .. } => ty.clone(),
    })
}

/// `wanted` is the array's own type, but with intervals or timestamps in place of some leaves of bytes, or with other zones.
fn decode_leaves(array: ArrayData, wanted: &DataType) -> Result<ArrayData, ArrowError> {
    let children = match wanted {
        _ if array.data_type() == wanted => return Ok(array),
        DataType::List(child)
        | DataType::LargeList(child)
        | DataType::ListView(child)
        | DataType::LargeListView(child)
        | DataType::Map(child, _) => std::slice::from_ref(child),
        DataType::Struct(fields) => fields,
        DataType::Timestamp(..) if array.data_type().is_temporal() => &[],
        DataType::Timestamp(..) => {
            let decode = |bytes: &[u8]| {
                let nanos = i64::from_le_bytes(bytes.as_chunks().0[0]);
                let days = i64::from(i32::from_le_bytes(bytes.as_chunks().0[2])) - JULIAN_DAY_OF_1970;
                let micros = days.saturating_mul(calendar::DAY).saturating_add(calendar::round_nanos(nanos));
                // The ends of the integers would pass for infinities.
                micros.clamp(i64::MIN / 2, i64::MAX / 2)
            };
            let times = TimestampMicrosecondArray::from_unary(&FixedSizeBinaryArray::from(array), decode);
            return Ok(times.with_data_type(wanted.clone()).into_data());
        }
        _ => {
            let decode = |bytes: &[u8]| {
                let [months, days, milliseconds] = [0, 1, 2].map(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
                IntervalMonthDayNano::new(months as i32, days as i32, i64::from(milliseconds) * 1_000_000)
            };
            return Ok(IntervalMonthDayNanoArray::from_unary(&FixedSizeBinaryArray::from(array), decode).into_data());
        }
    };
    let children = array.child_data().iter().zip(children);
    let children = children.map(|(child, field)| decode_leaves(child.clone(), field.data_type()));
    let children = children.collect::<Result<_, _>>()?;
    array.into_builder().data_type(wanted.clone()).child_data(children).build()
}
