//! Writes events to a Kafka topic, in transactions.
//!
//! Each transaction also writes its receipt to a compacted topic. A gateway that takes over registers the same
//! transactional id, which ends its predecessor's open transaction and fences it, and then reads the last receipt.
//!
//! Each topic has its own topic of receipts. An open transaction hides all later records of its partitions, so sinks that
//! shared one would wait for each other's failures.

mod avro;
mod client;
mod oauth;
mod records;

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_plan::{KafkaSink, SinkStart};
use rdkafka::Message;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer, ThreadedProducer};
use tokio::sync::mpsc;

use self::client::{Brokers, LastError, WAIT_MAX};
use self::records::{Encoder, Record};
use crate::destination::{Destination, Receipt, Target};
use crate::events::{Chunk, Position};

/// Only closed segments are compacted, and a takeover reads the whole topic.
const RECEIPTS_SETTINGS: [(&str, &str); 2] = [("cleanup.policy", "compact"), ("segment.ms", "600000")];
/// A long span is committed in parts of this duration, since the brokers abort a transaction after a minute.
const TRANSACTION_TIME: Duration = Duration::from_secs(5);
const QUEUE_WAIT: Duration = Duration::from_millis(2);
/// A rewrite deletes the topic's keys in transactions of this size.
const STALE_KEYS_BYTES_MAX: usize = 16 << 20;
/// What a remembered key takes beside its bytes.
const KEY_BYTES: usize = 64;

pub struct Kafka<'a> {
    target: &'a Target<'a>,
    to: &'a KafkaSink,
    brokers: Brokers,
    producer: Arc<ThreadedProducer<LastError>>,
    encoder: Encoder<'a>,
    /// When the open transaction began.
    transaction: Option<Instant>,
}

/// The sink's transactional id, and the key of its receipts. A restored cluster has the same, and so fences the original.
fn identity(target: &Target, topic: &str) -> String {
    format!("freshet/{topic}/{}", target.name)
}

fn receipts_topic(topic: &str) -> String {
    format!("{}{topic}", KafkaSink::RECEIPTS_PREFIX)
}

async fn create_topics(target: &Target<'_>, to: &KafkaSink, only_checks: bool) -> Result<Brokers> {
    let brokers = Brokers::new(target, to).await?;
    if target.known().commits > 0 {
        // A new topic would lack the snapshot.
        let topic = to.topic.clone();
        let is_gone = brokers.run(move |brokers| brokers.partitions(&topic)).await?.is_empty();
        ensure!(!is_gone, "its topic is gone. Drop the sink and create it again");
    }
    let policy = if target.sink.settings.is_keyed() { "compact" } else { "delete" };
    brokers.create_topic(&to.topic, -1, &[("cleanup.policy", policy)], only_checks).await?;
    brokers.create_topic(&receipts_topic(&to.topic), 1, &RECEIPTS_SETTINGS, only_checks).await?;
    Ok(brokers)
}

pub async fn check(target: &Target<'_>, to: &KafkaSink) -> Result<()> {
    records::check(target, to).await?;
    create_topics(target, to, true).await.map(drop)
}

async fn last_receipt(brokers: &Brokers, target: &Target<'_>, topic: &str, waits: bool) -> Result<Option<Receipt>> {
    let (key, receipts) = (identity(target, topic), receipts_topic(topic));
    let read = move |brokers: &Brokers| {
        let mut last = None;
        brokers.read_topic(&receipts, waits, |record| {
            if record.key() == Some(key.as_bytes()) {
                last = record.payload().map(serde_json::from_slice).transpose()?;
            }
            Ok(())
        })?;
        Ok(last)
    };
    brokers.run(read).await
}

impl<'a> Kafka<'a> {
    pub async fn open(target: &'a Target<'a>, to: &'a KafkaSink) -> Result<Self> {
        let (brokers, identity) = (create_topics(target, to, false).await?, identity(target, &to.topic));
        let encoder = Encoder::new(target, to).await?;
        let mut config = brokers.config.clone();
        config.set("transactional.id", &identity).set("compression.type", "lz4").set("linger.ms", "20");
        // The partitioner is that of Java's clients, so that the topic can be joined with theirs.
        config.set("partitioner", "murmur2_random").set("queue.buffering.max.kbytes", "32768");
        // The topic's own limit decides which records are too large.
        config.set("message.max.bytes", "16777216").set("batch.size", "500000");
        let producer: Arc<ThreadedProducer<_>> = Arc::new(config.create_with_context(brokers.last_error.clone())?);
        brokers.authorize(producer.client())?;
        let mut kafka = Kafka { target, to, brokers, producer, encoder, transaction: None };
        // A run that another has taken over from must not fence that one in turn.
        target.check_not_superseded(last_receipt(&kafka.brokers, target, &to.topic, false).await?.as_ref())?;
        kafka.call(|producer| producer.init_transactions(WAIT_MAX)).await?;
        let receipt = last_receipt(&kafka.brokers, target, &to.topic, true).await?;
        target.resume_from(receipt.as_ref())?;
        let has_stale_keys = match target.run.start {
            SinkStart::Now => false,
            SinkStart::Snapshot => receipt.is_some() && target.sink.settings.is_keyed(),
            SinkStart::Rewrite => true,
        };
        if has_stale_keys && target.known().commits == 0 {
            kafka.delete_all_keys().await?;
        }
        Ok(kafka)
    }

    async fn call(&self, call: fn(&ThreadedProducer<LastError>) -> Result<(), KafkaError>) -> Result<()> {
        let producer = self.producer.clone();
        self.brokers.run(move |_| Ok(call(&producer)?)).await
    }

    async fn send(&mut self, mut record: BaseRecord<'_, [u8], [u8]>) -> Result<()> {
        if self.transaction.is_none() {
            self.brokers.renew_token(self.target, self.to, self.producer.client()).await?;
            self.call(|producer| producer.begin_transaction()).await?;
            self.transaction = Some(Instant::now());
        }
        loop {
            record = match self.producer.send(record) {
                Ok(()) => return Ok(()),
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), record)) => record,
                Err((error, _)) => return Err(self.brokers.explain(error.into())),
            };
            self.drain_to(self.producer.in_flight_count() / 2).await?;
        }
    }

    /// Waits until at most so many records are on their way.
    async fn drain_to(&self, records: i32) -> Result<()> {
        let began = Instant::now();
        while self.producer.in_flight_count() > records {
            if began.elapsed() > WAIT_MAX {
                return Err(self.brokers.explain(anyhow::anyhow!("the brokers do not take its records")));
            }
            tokio::time::sleep(QUEUE_WAIT).await;
        }
        Ok(())
    }

    async fn end_transaction(&mut self) -> Result<()> {
        if self.transaction.take().is_none() {
            return Ok(());
        }
        // The library's own flush waits in steps of 100 ms.
        self.drain_to(0).await?;
        self.call(|producer| producer.commit_transaction(WAIT_MAX)).await
    }

    /// Writes a tombstone for each key that has a value. It writes no receipt, since doing it again is harmless.
    async fn delete_all_keys(&mut self) -> Result<()> {
        let ((found, mut lists), topic, brokers) = (mpsc::channel(1), self.to.topic.clone(), self.brokers.clone());
        let read = brokers.run(move |brokers| {
            let (mut keys, mut bytes) = (HashSet::new(), 0);
            brokers.read_topic(&topic, true, |record| {
                match (record.key(), record.payload()) {
                    (Some(key), Some(_)) if keys.insert(key.to_vec()) => bytes += KEY_BYTES + key.len(),
                    (Some(key), None) if keys.remove(key) => bytes -= KEY_BYTES + key.len(),
                    _ => {}
                }
                if bytes > STALE_KEYS_BYTES_MAX {
                    found.blocking_send(std::mem::take(&mut keys))?;
                    bytes = 0;
                }
                Ok(())
            })?;
            Ok(found.blocking_send(keys)?)
        });
        let delete = async move {
            while let Some(keys) = lists.recv().await {
                for key in keys {
                    self.send(BaseRecord::to(&self.to.topic).key(&key[..])).await?;
                }
                self.end_transaction().await?;
            }
            Ok(())
        };
        tokio::try_join!(read, delete).map(drop)
    }
}

impl Destination for Kafka<'_> {
    async fn write(&mut self, chunk: &Chunk<'_>) -> Result<()> {
        for Record { id, key, value } in self.encoder.encode(chunk)? {
            let headers = OwnedHeaders::new_with_capacity(1).insert(Header { key: "freshet-id", value: Some(&id) });
            let record = BaseRecord::to(&self.to.topic).headers(headers);
            self.send(BaseRecord { key: key.as_deref(), payload: value.as_deref(), ..record }).await?;
        }
        let is_due = self.transaction.is_some_and(|began| began.elapsed() > TRANSACTION_TIME);
        if is_due { self.commit(chunk.end()).await } else { Ok(()) }
    }

    async fn commit(&mut self, position: Position) -> Result<()> {
        // The first commit takes the topic over, even if the view is empty.
        if self.transaction.is_none() && self.target.known().commits > 0 {
            return Ok(());
        }
        let (key, receipt) = (identity(self.target, &self.to.topic), self.target.receipt(position));
        let (receipts, value) = (receipts_topic(&self.to.topic), serde_json::to_vec(&receipt)?);
        self.send(BaseRecord::to(&receipts).partition(0).key(key.as_bytes()).payload(&value[..])).await?;
        self.end_transaction().await?;
        self.target.advance(position, receipt.commits);
        Ok(())
    }
}
