//! Writes events to numbered Parquet files, in a bucket or a directory.
//!
//! A file is created whole, and only if its number is free, which fences other gateways. Its footer has its receipt.

mod directory;

use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use arrow::array::{Array, ArrayRef, AsArray, Int32Array, Int64Array, RecordBatch, StringArray, UInt64Array};
use arrow::compute::take;
use arrow::datatypes::{Field, Schema, TimestampMicrosecondType};
use freshet_gateway::sinks::problem_prefix;
use freshet_plan::{ParquetSink, Type, Value, visible};
use freshet_rows::value_at;
use freshet_scalar::print;
use futures::TryStreamExt;
use object_store::aws::AmazonS3ConfigKey;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, KeyValue, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::destination::{Destination, Target, check_names_are_free};
use crate::events::{Chunk, Position};

/// A file is held in memory, and ends once it has this size.
const FILE_BYTES: usize = 32 << 20;
/// How long a bucket has for a request, apart from the time that a file takes on the way.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);
/// An upload that is slower than this is taken for lost.
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 16 << 10;
const RECEIPT_KEY: &str = "freshet.receipt";
const ADDED_COLUMNS: [&str; 3] = ["_id", "_epoch", "_diff"];

pub struct Parquet<'a> {
    target: &'a Target<'a>,
    folder: Box<dyn ObjectStore>,
    /// The folder's path, unless it is in a bucket.
    directory: Option<PathBuf>,
    file: Option<ArrowWriter<Vec<u8>>>,
}

fn folder(ParquetSink { bucket, prefix }: &ParquetSink) -> Result<Box<dyn ObjectStore>> {
    let Some(bucket) = bucket else { return Ok(Box::new(LocalFileSystem::new_with_prefix(prefix)?)) };
    // The runner retries, and says why.
    let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
    // The library's own time limit does not grow with a request's size.
    let time_limit = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
    let builder = freshet_store::bucket_from_environment(bucket).with_retry(once).with_config(time_limit, "1day");
    Ok(Box::new(PrefixStore::new(freshet_store::connect_to_s3(builder)?, Path::parse(prefix)?)))
}

pub async fn check(target: &Target<'_>, to: &ParquetSink) -> Result<()> {
    check_names_are_free(target.sink, &ADDED_COLUMNS)?;
    Ok(folder(to)?.list(None).try_next().await.map(drop)?)
}

fn file_name(target: &Target, number: u64) -> Path {
    format!("{}-{number:012}.parquet", target.writer()).into()
}

/// Reads no more of the file than that. `None` if there is no such file.
async fn footer(folder: &dyn ObjectStore, name: &Path) -> Result<Option<ParquetMetaData>> {
    let size = match folder.head(name).await {
        Err(object_store::Error::NotFound { .. }) => return Ok(None),
        found => found?.size,
    };
    let end = size.saturating_sub(FOOTER_SIZE as u64);
    let length = FooterTail::try_from(&folder.get_range(name, end..size).await?[..])?.metadata_length();
    let footer = folder.get_range(name, end.saturating_sub(length as u64)..end).await?;
    Ok(Some(ParquetMetaDataReader::decode_metadata(&footer)?))
}

impl<'a> Parquet<'a> {
    /// It looks only for the files that the log does not know yet, so older ones may be moved or deleted.
    pub async fn open(target: &'a Target<'a>, to: &ParquetSink) -> Result<Self> {
        let (folder, directory) = (folder(to)?, to.bucket.is_none().then(|| PathBuf::from(&to.prefix)));
        if let Some(directory) = directory.clone() {
            let prefix = format!("{}-", target.writer());
            spawn_blocking(move || directory::recover(&directory, &prefix)).await??;
        }
        loop {
            let number = target.known().commits + 1;
            let found = timeout(ANSWER_TIME_MAX, footer(&folder, &file_name(target, number))).await;
            let Some(footer) = found.context("its folder does not answer")?? else {
                return Ok(Parquet { target, folder, directory, file: None });
            };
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

    /// Fails if the name is taken.
    async fn create(&mut self, name: Path, bytes: Vec<u8>) -> Result<()> {
        if let Some(directory) = self.directory.clone() {
            return Ok(spawn_blocking(move || directory::create(&directory, name.as_ref(), &bytes)).await??);
        }
        let time_on_the_way = Duration::from_secs(bytes.len() as u64 / UPLOAD_BYTES_PER_SECOND_MIN);
        let mut upload = pin!(self.folder.put_opts(&name, bytes.into(), PutMode::Create.into()));
        if let Ok(outcome) = timeout(ANSWER_TIME_MAX, &mut upload).await {
            return Ok(outcome.map(drop)?);
        }
        let problem = format!("{}is waiting: its bucket is slow to take {name}", problem_prefix(self.target.name));
        self.target.context.report(vec![problem]);
        Ok(timeout(time_on_the_way, upload).await.context("its bucket does not answer")?.map(drop)?)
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
        let receipt = self.target.receipt(position, ());
        file.append_key_value_metadata(KeyValue::new(RECEIPT_KEY.to_owned(), serde_json::to_string(&receipt)?));
        self.create(file_name(self.target, receipt.commits), file.into_inner()?).await?;
        self.target.advance(position, receipt.commits);
        Ok(())
    }
}
