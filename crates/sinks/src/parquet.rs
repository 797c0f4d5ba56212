//! Writes events to numbered Parquet files, in a bucket or a directory.
//!
//! A file is created whole, and only if its number is free, which fences other gateways. Its footer has its receipt.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{Array, ArrayRef, AsArray, Int32Array, Int64Array, RecordBatch, StringArray, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::{Field, Schema, TimestampMicrosecondType};
use freshet_plan::{ParquetSink, Type, Value, visible};
use freshet_rows::value_at;
use freshet_scalar::print;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;

use crate::destination::{Destination, Target, check_names_are_free};
use crate::events::{Chunk, Position};

/// A file is held in memory, and ends once it has this size.
const FILE_BYTES: usize = 32 << 20;
const RECEIPT_KEY: &str = "freshet.receipt";
const ADDED_COLUMNS: [&str; 3] = ["_id", "_epoch", "_diff"];

pub struct Parquet<'a> {
    target: &'a Target<'a>,
    folder: Box<dyn ObjectStore>,
    file: Option<ArrowWriter<Vec<u8>>>,
}

fn folder(ParquetSink { bucket, prefix }: &ParquetSink) -> Result<Box<dyn ObjectStore>> {
    let Some(bucket) = bucket else { return Ok(Box::new(LocalFileSystem::new_with_prefix(prefix)?.with_fsync(true))) };
    // The runner retries, and says why.
    let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    let bucket = freshet_store::bucket_from_environment(bucket).with_retry(once).build()?;
    Ok(Box::new(PrefixStore::new(bucket, Path::parse(prefix)?)))
}

pub async fn check(target: &Target<'_>, to: &ParquetSink) -> Result<()> {
    check_names_are_free(target.sink, &ADDED_COLUMNS)?;
    Ok(folder(to)?.list(None).try_next().await.map(drop)?)
}

fn file_name(target: &Target, number: u64) -> Path {
    format!("{}-{number:012}.parquet", target.writer()).into()
}

impl<'a> Parquet<'a> {
    /// It looks only for the files that the log does not know yet, so older ones may be moved or deleted.
    pub async fn open(target: &'a Target<'a>, to: &ParquetSink) -> Result<Self> {
        let folder = folder(to)?;
        loop {
            let number = target.known().commits + 1;
            let file = match folder.get(&file_name(target, number)).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(Parquet { target, folder, file: None }),
                found => found?.bytes().await?,
            };
            let footer = ParquetMetaDataReader::new().parse_and_finish(&file)?;
            let mut pairs = footer.file_metadata().key_value_metadata().into_iter().flatten();
            let receipt = pairs
                .find(|pair| pair.key == RECEIPT_KEY)
                .and_then(|pair| serde_json::from_str(pair.value.as_ref()?).ok());
            let receipt = receipt.filter(|receipt: &crate::destination::Receipt| receipt.commits == number);
            target.resume_from(Some(
                &receipt.with_context(|| format!("{} is not this sink's", file_name(target, number)))?,
            ))?;
        }
    }

    fn batch(&self, chunk: &Chunk) -> Result<RecordBatch> {
        let (ids, rows, diffs): (Vec<_>, Vec<_>, Vec<_>) =
            chunk.events.iter().flat_map(|event| chunk.flatten(event)).collect();
        let rows = UInt64Array::from_iter_values(rows.into_iter().map(|row| row as u64));
        let mut columns = Vec::new();
        for (column, ty) in chunk.columns.iter().zip(chunk.types) {
            columns.push(stored(take(column, &rows, None)?, *ty));
        }
        let epochs = Int64Array::from_value(chunk.epoch.0 as i64, rows.len());
        columns.extend([
            Arc::new(StringArray::from(ids)) as ArrayRef,
            Arc::new(epochs),
            Arc::new(Int32Array::from(diffs)),
        ]);
        let names = visible(&self.target.sink.views[0].columns).iter().map(|column| &*column.name).chain(ADDED_COLUMNS);
        let fields = names.zip(&columns).map(|(name, column)| Field::new(name, column.data_type().clone(), true));
        Ok(RecordBatch::try_new(Schema::new(Vec::from_iter(fields)).into(), columns)?)
    }
}

/// A column in a type that other programs read. One that Parquet lacks becomes PostgreSQL's text.
fn stored(column: ArrayRef, ty: Type) -> ArrayRef {
    match ty {
        Type::Bool | Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric { .. } => {
            column
        }
        Type::Text | Type::Bytea | Type::Date | Type::Time | Type::Timestamp => column,
        Type::TimestampTz => Arc::new(column.as_primitive::<TimestampMicrosecondType>().clone().with_timezone("UTC")),
        _ => {
            let text =
                |row| Some(value_at(&column, row)).filter(|value| *value != Value::Null).map(|value| print(&value, ty));
            Arc::new(StringArray::from_iter((0..column.len()).map(text)))
        }
    }
}

impl Destination for Parquet<'_> {
    async fn write(&mut self, chunk: &Chunk<'_>) -> Result<()> {
        let batch = self.batch(chunk)?;
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
                none.insert(ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties))?)
            }
        };
        file.write(&batch)?;
        if file.bytes_written() + file.memory_size() >= FILE_BYTES { self.commit(chunk.end()).await } else { Ok(()) }
    }

    async fn commit(&mut self, position: Position) -> Result<()> {
        let Some(mut file) = self.file.take() else { return Ok(()) };
        let receipt = self.target.receipt(position);
        file.append_key_value_metadata(KeyValue::new(RECEIPT_KEY.to_owned(), serde_json::to_string(&receipt)?));
        self.folder
            .put_opts(&file_name(self.target, receipt.commits), file.into_inner()?.into(), PutMode::Create.into())
            .await?;
        self.target.advance(position, receipt.commits);
        Ok(())
    }
}
