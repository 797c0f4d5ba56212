//! Sends batches so that each takes effect exactly once. A batch keeps its `seq` until it is acknowledged or
//! permanently refused.

use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::{Client, Epoch, Error, Refusal};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The time limit for an acknowledgement. Overload can delay one by 10 s, so a longer wait means that the gateway is
/// lost.
const ACK_TIMEOUT: Duration = Duration::from_secs(15);
/// A gateway refuses a body that comes more slowly than this.
const UPLOAD_BYTES_PER_SECOND_MIN: usize = 64 * 1024;

/// The encoding of a batch's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    Ndjson,
    Csv,
    Arrow,
    Parquet,
}

impl Format {
    fn content_type(self) -> &'static str {
        match self {
            Format::Ndjson => "application/x-ndjson",
            Format::Csv => "text/csv",
            Format::Arrow => "application/vnd.apache.arrow.stream",
            Format::Parquet => "application/vnd.apache.parquet",
        }
    }
}

impl std::str::FromStr for Format {
    type Err = String;

    fn from_str(name: &str) -> Result<Format, String> {
        match name {
            "ndjson" | "jsonl" | "json" => Ok(Format::Ndjson),
            "csv" => Ok(Format::Csv),
            "arrow" | "arrows" => Ok(Format::Arrow),
            "parquet" => Ok(Format::Parquet),
            _ => Err(format!("{name:?} is not one of ndjson, csv, arrow and parquet")),
        }
    }
}

/// Encoded rows for one table. They apply whole or not at all.
#[derive(Clone, Debug)]
pub struct Batch {
    pub table: String,
    pub format: Format,
    /// Whether the rows are keys to remove, instead of rows to write.
    pub delete: bool,
    pub body: Bytes,
}

impl Batch {
    /// A batch of rows to write.
    pub fn new(table: impl Into<String>, format: Format, body: impl Into<Bytes>) -> Batch {
        Batch { table: table.into(), format, delete: false, body: body.into() }
    }
}

/// An acknowledgement: the batch is durable, and is in every result from `epoch` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub epoch: Epoch,
    pub rows: u64,
    /// Whether the cluster already had this batch, from an earlier attempt.
    pub duplicate: bool,
}

impl Client {
    /// Makes one attempt to send a producer's batch. `seq` is the batch's number, counted from 1.
    pub async fn ingest(&self, producer: &str, seq: u64, batch: &Batch, timeout: Duration) -> Result<Ack, Error> {
        let mut parameters = vec![("producer", producer.to_owned()), ("seq", seq.to_string())];
        if batch.delete {
            parameters.push(("op", "delete".to_owned()));
        }
        self.json(Method::POST, &["tables", &batch.table, "rows"], &parameters, |request| {
            request.header("content-type", batch.format.content_type()).body(batch.body.clone()).timeout(timeout)
        })
        .await
    }
}

/// Sends one batch at a time, in order.
#[derive(Debug)]
pub struct Producer {
    client: Client,
    name: String,
    next_seq: u64,
}

impl Producer {
    /// A producer that starts at batch 1. If the name was used before, the batches that were already stored under it
    /// are answered as duplicates, so an interrupted load can be repeated from its start.
    pub fn new(client: Client, name: impl Into<String>) -> Producer {
        Producer { client, name: name.into(), next_seq: 1 }
    }

    /// Sends the batch until it is acknowledged or permanently refused, however long the cluster is unavailable.
    ///
    /// If the future is dropped, the outcome is unknown, and the next call must pass the same batch.
    pub async fn send(&mut self, batch: &Batch) -> Result<Ack, Error> {
        let ack = self.send_as(self.next_seq, batch).await?;
        self.next_seq += 1;
        Ok(ack)
    }

    /// How many batches the cluster has stored under this producer's name. It asks by sending `table` an empty batch
    /// that skips ahead.
    pub async fn stored_batches(&self, table: &str) -> Result<u64, Error> {
        match self.send_as(i64::MAX as u64, &Batch::new(table, Format::Ndjson, "")).await {
            Err(Error::Refused { refusal: Refusal { expected_seq: Some(next), .. }, .. }) => Ok(next - 1),
            other => other.map(|_| i64::MAX as u64),
        }
    }

    async fn send_as(&self, seq: u64, batch: &Batch) -> Result<Ack, Error> {
        let mut timeout = ACK_TIMEOUT;
        loop {
            let began = Instant::now();
            match self.client.ingest(&self.name, seq, batch, timeout).await {
                Err(Error::Overloaded { retry_after }) => tokio::time::sleep(retry_after).await,
                Err(Error::Unavailable { .. }) => {
                    timeout = next_timeout(timeout, began.elapsed(), batch.body.len());
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }
}

/// The time limit covers the upload too. So after an attempt that used it up, the next gets twice as long, up to what the
/// slowest link that a gateway accepts would need.
fn next_timeout(timeout: Duration, used: Duration, body_bytes: usize) -> Duration {
    let longest = ACK_TIMEOUT + Duration::from_secs((body_bytes / UPLOAD_BYTES_PER_SECOND_MIN) as u64);
    if used < timeout { timeout } else { (2 * timeout).min(longest) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ingest_never_ends_on_slow_link() {
        let after_timeouts = |bytes| (0..10).fold(ACK_TIMEOUT, |timeout, _| next_timeout(timeout, timeout, bytes));
        assert!(after_timeouts(16 << 20) > Duration::from_secs(256));
        assert_eq!(after_timeouts(1000), ACK_TIMEOUT);
        assert_eq!(next_timeout(ACK_TIMEOUT, Duration::ZERO, 16 << 20), ACK_TIMEOUT);
    }
}
