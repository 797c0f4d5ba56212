//! Writes events to a Kafka topic, in transactions.
//!
//! Each transaction also writes its receipt to a compacted topic. A gateway that takes over registers the same
//! transactional id, which ends its predecessor's open transaction and fences it, and then reads the last receipt.
//!
//! Each topic has its own topic of receipts. An open transaction hides all later records of its partitions, so sinks that
//! shared one would wait for each other's failures.
//!
//! A rewrite first deletes the keys of earlier runs that its snapshot won't replace. No tombstone may follow the snapshot,
//! since a reader may take an old key and a new one for the same although their bytes differ.

mod avro;
mod client;
mod key_form;
mod oauth;
mod records;
mod stale_keys;
mod topic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_plan::{KafkaSink, SinkStart, Sinks};
use rdkafka::Message;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer, ThreadedProducer};
use serde::{Deserialize, Serialize};

use self::client::{Brokers, LastError, WAIT_MAX};
use self::key_form::KeyForm;
use self::records::{Encoder, ID_HEADER, Record};
use self::stale_keys::{KeyRange, placed};
use self::topic::{Partitioner, Topic, TopicClient};
use crate::destination::{Destination, IDLE_CHECK_INTERVAL, Receipt, Target};
use crate::events::{Chunk, Position};

/// Only closed segments are compacted, and a takeover reads the whole topic.
const RECEIPTS_SETTINGS: [(&str, &str); 2] = [("cleanup.policy", "compact"), ("segment.ms", "600000")];
/// A long span is committed in parts of this duration, since the brokers abort a transaction after a minute.
const TRANSACTION_TIME: Duration = Duration::from_secs(5);
/// It waits for the brokers after so many bytes. The library's limit on its queue would never admit a larger record.
const QUEUED_BYTES_MAX: usize = 32 << 20;
const QUEUE_WAIT: Duration = Duration::from_millis(2);
/// A topic's limit is on whole batches, so they get half of it, up to this size.
const BATCH_BYTES_MAX: usize = 500_000;
/// The size where that limit is not known. It is the default of Java's clients.
const BATCH_BYTES_SAFE: usize = 16 << 10;

/// What a receipt says about the topic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Written {
    topic: Topic,
    partitioner: Partitioner,
    /// As [`Encoder::key_schema`].
    key_schema: Option<u32>,
    key_form: KeyForm,
}

/// The last receipt of each sink that has written to a topic, by its [`identity`].
type Receipts = BTreeMap<Vec<u8>, Receipt<Written>>;

pub struct Kafka<'a> {
    target: &'a Target<'a>,
    to: &'a KafkaSink,
    brokers: Brokers,
    producer: Arc<ThreadedProducer<LastError>>,
    encoder: Encoder<'a>,
    /// When the open transaction began.
    transaction: Option<Instant>,
    /// Of the records since it last waited for all.
    queued_bytes: usize,
    topic_client: TopicClient,
    written: Written,
    /// Whether the last receipt has that.
    is_recorded: bool,
    /// When the topic was last compared with it.
    checked: Instant,
    /// The keys of earlier runs that are to be deleted next. `None` once all are gone, which is before the first receipt.
    stale_keys: Option<KeyRange>,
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

pub async fn check(target: &Target<'_>, to: &KafkaSink, sinks: &Sinks) -> Result<()> {
    records::check(target, to).await?;
    let (brokers, topics) = (create_topics(target, to, true).await?, [to.topic.clone(), receipts_topic(&to.topic)]);
    topic::check_is_free(target, to, sinks).await?;
    for topic in topics {
        if !target.sink.settings.is_keyed() || brokers.run(move |it| it.partitions(&topic)).await?.is_empty() {
            return Ok(());
        }
    }
    let receipts = last_receipts(&brokers, &to.topic, false).await?;
    let topic = TopicClient::new(target, to).await?.describe(target, to).await?;
    key_form(target, to, predecessor(target, &receipts, &topic)).map(drop)
}

/// What the last sink before a sink of upserts has recorded of this very topic.
fn predecessor<'r>(target: &Target, receipts: &'r Receipts, topic: &Topic) -> Option<&'r Written> {
    let earlier = receipts.values().filter_map(|receipt| Some((receipt.began, receipt.destination.as_ref()?)));
    let earlier = earlier.filter(|(_, it)| target.sink.settings.is_keyed() && topic.continues(&it.topic));
    earlier.max_by_key(|(began, _)| *began).map(|(_, written)| written)
}

fn key_form(target: &Target, to: &KafkaSink, earlier: Option<&Written>) -> Result<KeyForm> {
    let mut form = KeyForm::of(target, to);
    earlier.map_or(Ok(()), |earlier| form.follow(&earlier.key_form, earlier.partitioner.partitions))?;
    Ok(form)
}

async fn last_receipts(brokers: &Brokers, topic: &str, waits: bool) -> Result<Receipts> {
    let receipts = receipts_topic(topic);
    let read = move |brokers: &Brokers| {
        let mut last = BTreeMap::new();
        brokers.reader()?.read(&receipts, 0, waits, |record| {
            let key = record.key().unwrap_or_default();
            match record.payload() {
                Some(receipt) => last.insert(key.to_vec(), serde_json::from_slice(receipt)?),
                None => last.remove(key),
            };
            Ok(())
        })?;
        Ok(last)
    };
    brokers.run(read).await
}

impl<'a> Kafka<'a> {
    pub async fn open(target: &'a Target<'a>, to: &'a KafkaSink) -> Result<Self> {
        let (brokers, identity) = (create_topics(target, to, false).await?, identity(target, &to.topic));
        // Of two sinks that turn out to share a topic, the later one waits.
        let mut older = target.context.gateway.delivery.catalogs().held().catalog.sinks.clone();
        older.by_name.retain(|_, sink| sink.run.is_ok_and(|run| run.number < target.run.number));
        topic::check_is_free(target, to, &older).await?;
        let mut config = brokers.config.clone();
        config.set("transactional.id", &identity).set("compression.type", "lz4").set("linger.ms", "20");
        let batch_bytes = brokers.batch_bytes_max(&to.topic).await.map(|limit| (limit / 2).clamp(1, BATCH_BYTES_MAX));
        config.set("batch.size", batch_bytes.unwrap_or(BATCH_BYTES_SAFE).to_string());
        // The topic's own limit decides which records are too large, so the library's are as high as they can be.
        config.set("message.max.bytes", "1000000000").set("queue.buffering.max.kbytes", "2097151");
        let producer: Arc<ThreadedProducer<_>> = Arc::new(config.create_with_context(brokers.last_error.clone())?);
        brokers.authorize(producer.client())?;
        // A run that another has taken over from must not fence that one in turn.
        target.check_not_superseded(last_receipts(&brokers, &to.topic, false).await?.get(identity.as_bytes()))?;
        let starting = producer.clone();
        brokers.run(move |_| Ok(starting.init_transactions(WAIT_MAX)?)).await?;
        let receipts = last_receipts(&brokers, &to.topic, true).await?;
        let receipt = receipts.get(identity.as_bytes());
        target.resume_from(receipt)?;

        let mut topic_client = TopicClient::new(target, to).await?;
        let topic = topic_client.describe(target, to).await?;
        let recorded = receipt.filter(|it| target.is_own(it)).and_then(|it| it.destination.as_ref());
        let (is_recorded, is_keyed) = (recorded.is_some(), target.sink.settings.is_keyed());
        let earlier = recorded.or(predecessor(target, &receipts, &topic));
        let key_form = key_form(target, to, earlier)?;
        let encoder = Encoder::new(target, to, key_form.positions(target)).await?;
        let written = recorded.cloned().unwrap_or_else(|| {
            let (key_schema, ignores_spelling) =
                (encoder.key_schema(), receipts.values().all(|it| it.destination.is_some()));
            let new = Partitioner { partitions: topic.partitions, key_schema, ignores_spelling };
            Written { topic, partitioner: earlier.map_or(new, |it| it.partitioner), key_schema, key_form }
        });
        let rewrites = match target.run.start {
            SinkStart::Now => false,
            SinkStart::Snapshot => receipt.is_some() && is_keyed,
            SinkStart::Rewrite => true,
        };
        let stale_keys = (rewrites && target.known().commits == 0).then(KeyRange::before_all);
        let (checked, transaction) = (Instant::now(), None);
        let mut kafka = Kafka {
            target,
            to,
            brokers,
            producer,
            encoder,
            transaction,
            queued_bytes: 0,
            topic_client,
            written,
            is_recorded,
            checked,
            stale_keys,
        };
        kafka.check_topic().await?;
        Ok(kafka)
    }

    /// Fails if further records would not continue those that the topic has been sent.
    async fn check_topic(&mut self) -> Result<()> {
        const REMEDY: &str = "Drop the sink and create it again";
        let (topic, written) = (self.topic_client.describe(self.target, self.to).await?, &self.written);
        ensure!(topic.continues(&written.topic), "its topic has been replaced by another of the same name. {REMEDY}");
        if self.target.sink.settings.is_keyed() {
            ensure!(
                topic.partitions == written.topic.partitions,
                "its topic has gained partitions. {REMEDY}. The keys stay in their partitions unless you delete the topic too"
            );
            ensure!(
                self.encoder.key_schema() == written.key_schema,
                "the registry has given its keys' schema another id, so new records would not replace old ones. {REMEDY}"
            );
        }
        self.checked = Instant::now();
        Ok(())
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
        if self.queued_bytes > QUEUED_BYTES_MAX {
            self.drain_to(0).await?;
            self.queued_bytes = 0;
        }
        self.queued_bytes += [record.key, record.payload].into_iter().flatten().map(<[u8]>::len).sum::<usize>();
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

    async fn find_stale_keys(&self, start: Vec<u8>) -> Result<KeyRange> {
        let topic = self.to.topic.clone();
        let mut others = last_receipts(&self.brokers, &topic, true).await?;
        others.remove(identity(self.target, &topic).as_bytes());
        let spared = Vec::from_iter(others.values().map(Receipt::writer).chain([self.target.writer()]));
        self.brokers.run(move |brokers| stale_keys::find(brokers, &topic, &spared, start)).await
    }

    /// It writes no receipt, since doing it again is harmless.
    async fn delete(&mut self, range: &KeyRange) -> Result<()> {
        for (partition, key) in range.keys() {
            self.send(BaseRecord::to(&self.to.topic).partition(partition).key(key)).await?;
            if self.is_commit_due() {
                self.end_transaction().await?;
            }
        }
        self.end_transaction().await
    }

    fn is_commit_due(&self) -> bool {
        self.transaction.is_some_and(|began| began.elapsed() > TRANSACTION_TIME)
    }

    async fn commit_with_receipt(&mut self, position: Position) -> Result<()> {
        self.check_topic().await?;
        let (key, receipt) =
            (identity(self.target, &self.to.topic), self.target.receipt(position, self.written.clone()));
        let (receipts, value) = (receipts_topic(&self.to.topic), serde_json::to_vec(&receipt)?);
        self.send(BaseRecord::to(&receipts).partition(0).key(key.as_bytes()).payload(&value[..])).await?;
        self.end_transaction().await?;
        self.is_recorded = true;
        self.target.advance(position, receipt.commits);
        Ok(())
    }
}

impl Destination for Kafka<'_> {
    async fn needs_preview(&mut self) -> Result<bool> {
        let Some(previewed) = self.stale_keys.take() else { return Ok(false) };
        self.delete(&previewed).await?;
        let Some(start) = previewed.into_end() else { return Ok(false) };
        self.stale_keys = Some(self.find_stale_keys(start).await?);
        Ok(true)
    }

    fn preview(&mut self, chunk: &Chunk) -> Result<()> {
        let range = self.stale_keys.as_mut().expect("it has asked for a preview");
        for record in self.encoder.encode(chunk)? {
            if let Some((partition, key)) = self.written.partitioner.partition_of(&record).zip(record.key) {
                range.note(&placed(partition, &key), false);
            }
        }
        Ok(())
    }

    async fn write(&mut self, chunk: &Chunk<'_>) -> Result<()> {
        for record in self.encoder.encode(chunk)? {
            let (partition, Record { id, key, value, .. }) = (self.written.partitioner.partition_of(&record), record);
            let headers = OwnedHeaders::new_with_capacity(1).insert(Header { key: ID_HEADER, value: Some(&id) });
            let (record, key) = (BaseRecord::to(&self.to.topic).headers(headers), key.as_deref());
            self.send(BaseRecord { key, partition, payload: value.as_deref(), ..record }).await?;
        }
        if self.is_commit_due() { self.commit_with_receipt(chunk.end()).await } else { Ok(()) }
    }

    async fn commit(&mut self, position: Position) -> Result<()> {
        // The first commit takes the topic over, even if the view is empty.
        if self.transaction.is_some() || !self.is_recorded {
            self.commit_with_receipt(position).await
        } else if self.checked.elapsed() > IDLE_CHECK_INTERVAL {
            self.check_topic().await
        } else {
            Ok(())
        }
    }
}
