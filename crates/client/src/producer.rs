//! Sends batches so that each takes effect exactly once. A batch keeps its `seq` until it is acknowledged or
//! permanently refused.
//!
//! Only a gateway's own reply says whether a batch is stored. A proxy may give any status after passing the batch on.

use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Client, Epoch, Error, Refusal};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The time limit for an acknowledgement. Overload can delay one by 10 s, so a longer wait means that the gateway is
/// lost.
pub(crate) const ACK_TIMEOUT: Duration = Duration::from_secs(15);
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
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub table: String,
    pub format: Format,
    /// Whether the rows are keys to remove, instead of rows to write.
    pub delete: bool,
    pub body: Bytes,
    /// Further fields with their values, for each row that has no field for their columns. `None` is NULL.
    pub defaults: Vec<(String, Option<String>)>,
}

impl Batch {
    /// A batch of rows to write.
    pub fn new(table: impl Into<String>, format: Format, body: impl Into<Bytes>) -> Batch {
        Batch { table: table.into(), format, delete: false, body: body.into(), defaults: Vec::new() }
    }
}

/// An acknowledgement: the batch is durable, and is in every result from `epoch` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub epoch: Epoch,
    pub rows: u64,
    /// Those of the rows that were behind the table's watermark, and so went to its late rows.
    #[serde(default)]
    pub late_rows: u64,
    /// Whether the cluster already had this batch, from an earlier attempt.
    pub duplicate: bool,
    /// Whether the stored batch was too old to be compared, so that only [`Producer::finish`] tells if it is this one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unverified: bool,
    /// The producer's running hash, by which a replay proves itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hash: Option<String>,
    /// Says how the batch was read, if its sender may not have meant that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// A parameter by which a gateway tells a batch from another with its `seq`.
type Mark = (&'static str, String);

/// Has a batch known by its bytes alone.
pub(crate) fn digest(batch: &Batch) -> Mark {
    ("digest", format!("{:x}", xxh3_64(&batch.body)))
}

impl Client {
    /// Makes one attempt to send a producer's batch. `seq` is the batch's number, counted from 1.
    pub async fn ingest(&self, producer: &str, seq: u64, batch: &Batch, timeout: Duration) -> Result<Ack, Error> {
        self.ingest_as(producer, seq, &[], batch, timeout).await
    }

    pub(crate) async fn ingest_as(
        &self,
        producer: &str,
        seq: u64,
        marks: &[Mark],
        batch: &Batch,
        timeout: Duration,
    ) -> Result<Ack, Error> {
        let mut parameters = vec![("producer", producer.to_owned()), ("seq", seq.to_string())];
        parameters.extend_from_slice(marks);
        if batch.delete {
            parameters.push(("op", "delete".to_owned()));
        }
        let name =
            |(field, value): &(_, Option<_>)| format!("{}.{field}", if value.is_some() { "default" } else { "null" });
        let names = Vec::from_iter(batch.defaults.iter().map(name));
        let values = batch.defaults.iter().map(|(_, value)| value.clone().unwrap_or_default());
        parameters.extend(names.iter().map(String::as_str).zip(values));
        self.json(Method::POST, &["tables", &batch.table, "rows"], &parameters, |request| {
            request.header("content-type", batch.format.content_type()).body(batch.body.clone()).timeout(timeout)
        })
        .await
    }

    /// Makes one attempt to learn whether the batch with this mark is stored. A request without a format is then a duplicate,
    /// and is otherwise refused.
    async fn ask_if_stored(&self, producer: &str, seq: u64, mark: &Mark, table: &str) -> Result<Ack, Error> {
        let parameters = [("producer", producer.to_owned()), ("seq", seq.to_string()), mark.clone()];
        let empty = |request: RequestBuilder| request.header("content-length", 0).timeout(ACK_TIMEOUT);
        self.json(Method::POST, &["tables", table, "rows"], &parameters, empty).await
    }
}

/// Sends one batch at a time, in order.
#[derive(Debug)]
pub struct Producer {
    pub(crate) client: Client,
    pub(crate) name: String,
    pub(crate) next_seq: u64,
    /// The batch that may have used up `next_seq`. Another in its place would be refused.
    pub(crate) in_doubt: Option<Batch>,
    /// That batch's id.
    batch_id: u64,
    /// The running hash, until the producer has stored a batch itself. It is empty at first.
    replay: Option<String>,
    /// Whether the last acknowledgement of a replay was unverified.
    is_unproven: bool,
    pub(crate) is_of_load: bool,
}

impl Producer {
    /// A producer that starts at batch 1. If the name was used before, the batches that were already stored under it
    /// are answered as duplicates, so an interrupted run can be repeated from its start. It stores nothing more unless
    /// they are the same. End such a run with [`Producer::finish`].
    pub fn new(client: Client, name: impl Into<String>) -> Producer {
        let (name, replay) = (name.into(), Some(String::new()));
        Producer {
            client,
            name,
            next_seq: 1,
            in_doubt: None,
            batch_id: 0,
            replay,
            is_unproven: false,
            is_of_load: false,
        }
    }

    /// A producer whose name is never used for other rows, since it is random or a digest of them. So it needs no running
    /// hash, and its table may be renamed. The cluster still compares its first batches and its recent ones.
    pub fn of_load(client: Client, name: impl Into<String>) -> Producer {
        Producer { replay: None, is_of_load: true, ..Producer::new(client, name) }
    }

    /// Sends the batch until it is acknowledged or permanently refused, however long the cluster is unavailable.
    ///
    /// If the future is dropped, the outcome is unknown, and the next call must pass the same batch.
    pub async fn send(&mut self, batch: &Batch) -> Result<Ack, Error> {
        if self.in_doubt.as_ref().is_some_and(|earlier| earlier != batch) {
            let message = "the last batch may or may not have arrived".into();
            let hint = Some("Send it again first.".into());
            let refusal = Refusal { code: "in_doubt".into(), message, hint, ..Refusal::default() };
            return Err(Error::Refused { status: 409, refusal });
        }
        let Producer { client, name, next_seq, in_doubt, batch_id, replay, is_unproven, is_of_load } = self;
        let was_in_doubt = in_doubt.replace(batch.clone()).is_some();
        if !was_in_doubt {
            *batch_id = rand::random_range(1..1 << 63);
        }
        let own = if *is_of_load { digest(batch) } else { ("batch", batch_id.to_string()) };
        let marks = Vec::from_iter([own.clone()].into_iter().chain(replay.clone().map(|hash| ("replay", hash))));
        let seq = *next_seq;
        let attempt = |timeout| client.ingest_as(name, seq, &marks, batch, timeout);
        let (mut outcome, was_repeated) = persist(client, batch.body.len(), attempt).await;
        if outcome.as_ref().is_err_and(|error| leaves_doubt(error, was_in_doubt || was_repeated)) {
            match persist(client, 0, |_| client.ask_if_stored(name, seq, &own, &batch.table)).await.0 {
                // Only the answer to the batch itself counts its rows.
                Ok(ack) => outcome = Ok(attempt(ACK_TIMEOUT).await.unwrap_or(ack)),
                Err(error) if leaves_doubt(&error, true) => return outcome,
                Err(_) => {}
            }
        }
        *in_doubt = None;
        if let Ok(ack) = &outcome {
            *next_seq += 1;
            *is_unproven = ack.unverified && replay.is_some();
            *replay = (ack.duplicate && replay.is_some()).then(|| ack.hash.clone().unwrap_or_default());
        }
        outcome
    }

    /// Fails if a replay ends among batches that were too old to be compared, since other rows may have their numbers.
    pub fn finish(self) -> Result<(), Error> {
        if !self.is_unproven {
            return Ok(());
        }
        let message = format!("the replay of \"{}\" ends unproven, so its rows may not be stored", self.name);
        let hint = Some("Replay up to the producer's newest batches, or send new rows under a new name.".into());
        let refusal = Refusal { code: "replay_unproven".into(), message, hint, ..Refusal::default() };
        Err(Error::Refused { status: 409, refusal })
    }

    /// Whether the last batch has failed in such a way that it may have been stored all the same.
    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt.is_some()
    }

    /// How many batches the cluster has stored under this producer's name. It asks by sending `table` an empty batch
    /// that skips ahead.
    pub async fn stored_batches(&self, table: &str) -> Result<u64, Error> {
        let (client, empty) = (&self.client, Batch::new(table, Format::Ndjson, ""));
        match persist(client, 0, |timeout| client.ingest(&self.name, i64::MAX as u64, &empty, timeout)).await.0 {
            Err(Error::Refused { refusal: Refusal { expected_seq: Some(next), .. }, .. }) => Ok(next - 1),
            other => other.map(|_| i64::MAX as u64),
        }
    }
}

/// Whether a batch may be stored, after an attempt has failed so.
pub(crate) fn leaves_doubt(error: &Error, was_in_doubt: bool) -> bool {
    match error.gateway_status() {
        // A gateway gives these only once it knows that the batch is not stored.
        Some(400 | 404 | 409 | 413 | 415) => false,
        // It gives these before it reads the batch.
        Some(401 | 403) => was_in_doubt,
        _ => true,
    }
}

/// Makes attempts, each with a time limit, until one is acknowledged or refused. Also tells whether it took several.
async fn persist<F: Future<Output = Result<Ack, Error>>>(
    client: &Client,
    body_bytes: usize,
    attempt: impl Fn(Duration) -> F,
) -> (Result<Ack, Error>, bool) {
    let (mut timeout, mut was_repeated) = (ACK_TIMEOUT, false);
    loop {
        let began = Instant::now();
        let pause = match attempt(timeout).await {
            Err(Error::Overloaded { retry_after }) => retry_after,
            Err(Error::Unavailable { .. }) => RETRY_PAUSE,
            Err(Error::Malformed(_)) => {
                client.turn_to_next_gateway();
                RETRY_PAUSE
            }
            outcome => return (outcome, was_repeated),
        };
        (timeout, was_repeated) = (next_timeout(timeout, began.elapsed(), body_bytes), true);
        tokio::time::sleep(pause).await;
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

    #[tokio::test]
    async fn producer_loses_next_batch() {
        use std::io::{BufRead, BufReader, Write};
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Client::new(&[listener.local_addr().unwrap().to_string()], None).unwrap();
        std::thread::spawn(move || {
            for status in [503, 401, 401, 200, 200] {
                let (mut socket, _) = listener.accept().unwrap();
                BufReader::new(&socket).lines().find(|line| line.as_ref().unwrap().is_empty());
                let body = r#"{"epoch": 1, "rows": 0, "duplicate": true}"#;
                write!(socket, "HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}").unwrap();
            }
        });
        let mut producer = Producer::new(client, "p");
        let [first, second] = ["t", "u"].map(|table| Batch::new(table, Format::Csv, ""));
        assert!(matches!(producer.send(&first).await, Err(Error::Refused { status: 401, .. })));
        assert!(
            matches!(producer.send(&second).await, Err(Error::Refused { refusal, .. }) if refusal.code == "in_doubt")
        );
        assert!(producer.send(&first).await.is_ok() && producer.send(&second).await.is_ok());
    }

    #[test]
    fn ingest_never_ends_on_slow_link() {
        let after_timeouts = |bytes| (0..10).fold(ACK_TIMEOUT, |timeout, _| next_timeout(timeout, timeout, bytes));
        assert!(after_timeouts(16 << 20) > Duration::from_secs(256));
        assert_eq!(after_timeouts(1000), ACK_TIMEOUT);
        assert_eq!(next_timeout(ACK_TIMEOUT, Duration::ZERO, 16 << 20), ACK_TIMEOUT);
    }
}
