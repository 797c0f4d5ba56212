//! Encodes a record batch as the body of an ingest request.

use arrow::{array::RecordBatch, csv, ipc::writer::StreamWriter, json::LineDelimitedWriter};

const INFALLIBLE: &str = "plain columns can be written to memory";

/// The batch as an Arrow IPC stream.
pub fn to_arrow(batch: &RecordBatch) -> Vec<u8> {
    let body = Vec::with_capacity(batch.get_array_memory_size() + 4096);
    let mut writer = StreamWriter::try_new(body, &batch.schema()).expect(INFALLIBLE);
    writer.write(batch).and_then(|()| writer.into_inner()).expect(INFALLIBLE)
}

/// The batch as one JSON object on each line.
pub fn to_ndjson(batch: &RecordBatch) -> Vec<u8> {
    let mut writer = LineDelimitedWriter::new(Vec::new());
    writer.write(batch).expect(INFALLIBLE);
    writer.into_inner()
}

/// The batch as CSV with a header.
pub fn to_csv(batch: &RecordBatch) -> Vec<u8> {
    let mut writer = csv::Writer::new(Vec::new());
    writer.write(batch).expect(INFALLIBLE);
    writer.into_inner()
}
