//! Ingest with exactly-once effect: a batch keeps its `seq` until it is acknowledged or refused for good.

use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use serde::{Deserialize, Serialize};

use crate::{Client, Epoch, Error};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Overload may hold an acknowledgement back for 10 s. A longer silence is a lost gateway.
const ACK_TIMEOUT: Duration = Duration::from_secs(15);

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
    /// The rows are keys to remove.
    pub delete: bool,
    pub body: Bytes,
}

impl Batch {
    pub fn new(table: impl Into<String>, format: Format, body: impl Into<Bytes>) -> Batch {
        Batch { table: table.into(), format, delete: false, body: body.into() }
    }
}

/// The batch is durable, and in every result from `epoch` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub epoch: Epoch,
    pub rows: u64,
    pub duplicate: bool,
}

impl Client {
    /// One attempt to send a producer's batch number `seq`, counted from 1.
    pub async fn ingest(&self, producer: &str, seq: u64, batch: &Batch, timeout: Duration) -> Result<Ack, Error> {
        let mut parameters = vec![("producer", producer.to_owned()), ("seq", seq.to_string())];
        parameters.extend(batch.delete.then(|| ("op", "delete".to_owned())));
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
    /// A name that was used before resumes: the batches that it had sent are answered as duplicates.
    pub fn new(client: Client, name: impl Into<String>) -> Producer {
        Producer { client, name: name.into(), next_seq: 1 }
    }

    /// Sends until the batch is acknowledged or refused for good, however long the cluster is away.
    ///
    /// If this is cancelled the outcome is unknown, and the next call must bring the same batch.
    pub async fn send(&mut self, batch: &Batch) -> Result<Ack, Error> {
        loop {
            match self.client.ingest(&self.name, self.next_seq, batch, ACK_TIMEOUT).await {
                Ok(ack) => {
                    self.next_seq += 1;
                    return Ok(ack);
                }
                Err(Error::Overloaded { retry_after }) => tokio::time::sleep(retry_after).await,
                Err(Error::Unavailable { .. }) => tokio::time::sleep(RETRY_PAUSE).await,
                Err(error) => return Err(error),
            }
        }
    }
}
