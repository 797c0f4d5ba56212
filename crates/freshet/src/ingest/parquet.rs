//! Cuts a Parquet file of any size into batches, each of which is an Arrow stream.

use std::io::SeekFrom;

use ::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use ::parquet::arrow::async_reader::{ParquetRecordBatchStream, ParquetRecordBatchStreamBuilder};
use ::parquet::file::FOOTER_SIZE;
use anyhow::{Context, Result};
use arrow::{array::RecordBatch, datatypes::Schema, ipc::writer::StreamWriter};
use freshet_formats::{Format, ParquetExtent, ParquetTypes, check_head};
use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncSeekExt};

use super::{BATCH_BYTES, files::Contents};

/// How many rows are added to a batch at a time. With so few, a batch stays under a gateway's limit even if each row
/// takes 40 KB.
const STEP_ROWS: usize = 1024;

pub struct Cutter {
    rows: ParquetRecordBatchStream<Box<dyn Contents>>,
    types: ParquetTypes,
    extent: ParquetExtent,
    sent_rows: u64,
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
    pub async fn new(mut contents: Box<dyn Contents>) -> Result<Cutter> {
        let mut head = Vec::new();
        (&mut contents).take(512).read_to_end(&mut head).await?;
        check_head(Format::Parquet, &head)?;
        let (types, extent) = read_footer(&mut contents).await.context("it could not be read as a Parquet file")?;
        let builder = ParquetRecordBatchStreamBuilder::new_with_metadata(contents, types.metadata.clone());
        Ok(Cutter { rows: builder.with_batch_size(STEP_ROWS).build()?, types, extent, sent_rows: 0 })
    }

    /// The share of the file that is in the batches so far.
    pub fn progress(&self) -> f64 {
        self.sent_rows as f64 / self.extent.rows.max(1) as f64
    }

    pub async fn next_batch(&mut self) -> Result<Option<Vec<u8>>> {
        let Some(first) = self.next_rows().await? else { return Ok(None) };
        let bare_schema_bytes = StreamWriter::try_new(Vec::new(), &first.schema())?.get_ref().len();
        let zoned = |types: &ParquetTypes, rows| types.restore_zones(rows, 0..types.metadata.schema().fields().len());
        let first = zoned(&self.types, first)?;
        // The gateway needs the metadata to tell whether the fields hold what their writer meant.
        let file = self.types.metadata.schema();
        let fields = first.schema_ref().fields().iter().zip(file.fields());
        let fields = fields.map(|(field, own)| field.as_ref().clone().with_metadata(own.metadata().clone()));
        let schema = Schema::new_with_metadata(Vec::from_iter(fields), file.metadata().clone());
        let mut writer = StreamWriter::try_new(Vec::new(), &schema)?;
        // Neither it nor the restored zones count, since a load is resumed by the numbers of its batches, which an earlier
        // release may have cut.
        let end = BATCH_BYTES + writer.get_ref().len() - bare_schema_bytes;
        writer.write(&first)?;
        while writer.get_ref().len() < end
            && let Some(rows) = self.next_rows().await?
        {
            writer.write(&zoned(&self.types, rows)?)?;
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
        let columns = rows.schema_ref().fields().iter().zip(rows.columns());
        Ok(Some(RecordBatch::try_from_iter_with_nullable(columns.map(|(field, it)| (field.name(), it.clone(), true)))?))
    }
}
