//! Cuts a Parquet file of any size into batches, each of which is an Arrow stream.

use std::{io::SeekFrom, sync::Arc};

use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use ::parquet::arrow::async_reader::{ParquetRecordBatchStream, ParquetRecordBatchStreamBuilder};
use ::parquet::file::FOOTER_SIZE;
use anyhow::{Context, Result};
use arrow::{
    array::{ArrayRef, RecordBatch, StringArray},
    ipc::writer::StreamWriter,
};
use freshet_formats::{ParquetExtent, ParquetTypes};
use futures::TryStreamExt;
use percent_encoding::percent_decode_str;
use tokio::io::{AsyncReadExt, AsyncSeekExt};

use super::{BATCH_BYTES, files::Contents};

/// How many rows are added to a batch at a time. With so few, a batch stays under a gateway's limit even if each row
/// takes 40 KB.
const STEP_ROWS: usize = 1024;
/// How Hive and Spark write NULL in a folder's name.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

pub struct Cutter {
    rows: ParquetRecordBatchStream<Box<dyn Contents>>,
    types: ParquetTypes,
    /// Columns that are not in the file but in its folders' names, as in `day=2027-01-04/part-0.parquet`.
    partitions: Vec<(String, Option<String>)>,
    extent: ParquetExtent,
    sent_rows: u64,
}

/// The columns and values in the names of a file's folders.
pub fn partitions(path: &str) -> impl Iterator<Item = (String, Option<String>)> {
    let decoded = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let folders = path.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
    folders.map(move |(name, value)| (decoded(name), (value != NULL_PARTITION).then(|| decoded(value))))
}

async fn read_footer(contents: &mut Box<dyn Contents>) -> Result<(ParquetTypes, ParquetExtent)> {
    let loaded = ArrowReaderMetadata::load_async(contents, ArrowReaderOptions::new()).await?;
    let footer_end = contents.seek(SeekFrom::End(-(FOOTER_SIZE as i64))).await?;
    let footer_start = footer_end.saturating_sub(contents.read_u32_le().await?.into());
    let mut extent = ParquetExtent::new(loaded.metadata(), footer_start);
    contents.rewind().await?;
    let (mut head, mut buffer) = (contents.take(extent.head_bytes), vec![0; 1 << 16]);
    while let read @ 1.. = head.read(&mut buffer).await? {
        extent.check_head(&buffer[..read])?;
    }
    Ok((ParquetTypes::new(&loaded, |ty| ty)?, extent))
}

impl Cutter {
    pub async fn new(mut contents: Box<dyn Contents>, path: &str) -> Result<Cutter> {
        let (types, extent) = read_footer(&mut contents).await.context("it could not be read as a Parquet file")?;
        let builder = ParquetRecordBatchStreamBuilder::new_with_metadata(contents, types.metadata.clone());
        let partitions =
            partitions(path).filter(|(name, _)| builder.schema().column_with_name(name).is_none()).collect();
        Ok(Cutter { rows: builder.with_batch_size(STEP_ROWS).build()?, types, partitions, extent, sent_rows: 0 })
    }

    /// The share of the file that is in the batches so far.
    pub fn progress(&self) -> f64 {
        self.sent_rows as f64 / self.extent.rows.max(1) as f64
    }

    pub async fn next_batch(&mut self) -> Result<Option<Vec<u8>>> {
        let Some(first) = self.next_rows().await? else { return Ok(None) };
        let mut writer = StreamWriter::try_new(Vec::new(), &first.schema())?;
        writer.write(&first)?;
        while writer.get_ref().len() < BATCH_BYTES
            && let Some(rows) = self.next_rows().await?
        {
            writer.write(&rows)?;
        }
        Ok(Some(writer.into_inner()?))
    }

    async fn next_rows(&mut self) -> Result<Option<RecordBatch>> {
        let Some(rows) = self.rows.try_next().await? else {
            self.extent.check_rows(self.sent_rows)?;
            return Ok(None);
        };
        let positions = 0..rows.num_columns();
        let rows = self.types.finish(rows, positions)?;
        self.sent_rows += rows.num_rows() as u64;
        let own = rows.schema_ref().fields().iter().map(|field| field.name()).zip(rows.columns().iter().cloned());
        let partitions = self.partitions.iter().map(|(name, value)| {
            (name, Arc::new(StringArray::from(vec![value.as_deref(); rows.num_rows()])) as ArrayRef)
        });
        let columns = own.chain(partitions).map(|(name, values)| (name, values, true));
        Ok(Some(RecordBatch::try_from_iter_with_nullable(columns)?))
    }
}
