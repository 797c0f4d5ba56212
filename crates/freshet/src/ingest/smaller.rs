//! Cuts a batch into smaller ones, for a proxy that limits the size of requests.

use anyhow::Result;
use arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use freshet_client::Format;

use super::BATCH_BYTES;
use super::text::Cutter;

/// The same rows in batches of about so many `bytes`. `format` is that of the file which the batch was cut from.
pub async fn cut(format: Format, body: Vec<u8>, bytes: usize) -> Result<Vec<Vec<u8>>> {
    match format {
        _ if bytes >= BATCH_BYTES.min(body.len()) => Ok(vec![body]),
        Format::Arrow => Ok(vec![body]),
        Format::Parquet => cut_stream(&body, bytes),
        Format::Csv | Format::Ndjson => {
            let (mut cutter, mut pieces) = (Cutter::new(&body[..], format, false).await?, Vec::new());
            cutter.batch_bytes = bytes;
            while let Some(piece) = cutter.next_batch().await? {
                pieces.push(piece);
            }
            Ok(pieces)
        }
    }
}

fn cut_stream(body: &[u8], bytes: usize) -> Result<Vec<Vec<u8>>> {
    let mut reader = StreamReader::try_new(body, None)?;
    let (schema, mut unread_bytes) = (reader.schema(), body.len());
    let begin = || StreamWriter::try_new(Vec::new(), &schema);
    let (mut writer, mut pieces) = (begin()?, Vec::new());
    let end = bytes + writer.get_ref().len();
    while let Some(rows) = reader.next().transpose()? {
        let read_bytes = std::mem::replace(&mut unread_bytes, reader.get_ref().len()) - unread_bytes;
        let step = (rows.num_rows() * bytes / 4 / read_bytes).max(1);
        for first in (0..rows.num_rows()).step_by(step) {
            if writer.get_ref().len() >= end {
                pieces.push(std::mem::replace(&mut writer, begin()?).into_inner()?);
            }
            writer.write(&rows.slice(first, step.min(rows.num_rows() - first)))?;
        }
    }
    pieces.push(writer.into_inner()?);
    Ok(pieces)
}
