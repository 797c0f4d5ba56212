//! One gateway's task for feeding one table from Kafka: it waits for its turn, finds out where each partition stands,
//! and runs a [`Reader`].

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use freshet_gateway::Result;
use freshet_gateway::sources::PRODUCER_PREFIX;
use freshet_kafka::{Bound, Client, Metadata, Reach};
use freshet_plan::{KafkaSource, KafkaStart};
use freshet_protocol::gateway::Sequence;
use freshet_uplink::Upload;
use futures::future::{join_all, try_join, try_join_all};
use futures::{StreamExt, stream};
use tokio::sync::{Mutex, OnceCell, RwLock};
use tokio::time::sleep;

use super::avro::Schemas;
use super::compaction::Absence;
use super::keys::KeyEvidence;
use super::missed::Missed;
use super::position::{Position, Progress};
use super::reader::Reader;
use super::registry::Registry;
use super::{Topic, protobuf};
use crate::Context;

/// How often a gateway checks that the one which reads the topic makes progress, and how often that one *surveys* the
/// topic for partitions that it does not read yet.
pub(super) const SURVEY_INTERVAL: Duration = Duration::from_secs(1);

/// The producer that numbers the topic's batches.
const BATCHES: &str = "batches";
/// The producers whose positions store the topic's id, and how many partitions it had when it was first seen.
const TOPIC_ID: &str = "topic";
const FIRST_PARTITIONS: &str = "partitions";
/// The producer whose position is 1 once a batch has had a key in an unusual [spelling](super::spelling).
const UNUSUAL_KEYS: &str = "spellings";
/// The producer whose position is one more than the id that the table had when its source's table was last truncated.
const SOURCE_TRUNCATED: &str = "truncated";
/// The producer whose position stores the [`KeyEvidence`].
const KEYS: &str = "keys";
/// The producers whose positions store what is [`Missed`]: the table that it holds for, as [`SOURCE_TRUNCATED`] has it, the
/// number of its entries, the columns that are missed everywhere, and the [`KafkaSource::trusted`] for which they are.
const MISSED: [&str; 4] = ["missed:table", "missed:entries", "missed:everywhere", "missed:trusted"];
const MARKS_AT_ONCE: usize = 256;
/// The producers whose positions store an [`Absence`].
const ABSENCE: [&str; 2] = ["complete", "doubt"];

/// What a survey found out about a partition that is not being read.
#[derive(Clone)]
pub(super) enum Finding {
    /// It can be read from this position. What the log does not say of it yet must be sealed first.
    Readable { position: Position, news: Option<Progress> },
    /// It ends before this offset, up to which it was read. The log does not say so yet.
    Truncated(u64),
    /// It can't be read without skipping records, for this reason.
    Broken(String),
    /// It can't be read for now, for this reason.
    Unreachable(String),
}

fn marks_of_entry(at: usize) -> [String; 2] {
    [format!("missed:{at}:key"), format!("missed:{at}:columns")]
}

pub(super) fn truncation(offset: u64) -> String {
    format!("it has been truncated: what is left of the records that were read ends before offset {offset}")
}

/// Compares a partition's progress with the first offset that its broker has. If no gateway has seen it, its progress
/// becomes `first`.
fn judge(progress: Progress, start: u64, first: Progress) -> Finding {
    let news = (progress == Progress::Unseen).then_some(first);
    let Position { offset, last } = match news.unwrap_or(progress) {
        Progress::Truncated(offset) => return Finding::Broken(truncation(offset)),
        Progress::At(position) => position,
        Progress::Unread(end) => Position { offset: start.min(end), last: None },
        Progress::Unseen => unreachable!("it has been given its first progress"),
    };
    if offset < start {
        Finding::Broken(format!("the broker has dropped its records from offset {offset}, which were never read"))
    } else {
        Finding::Readable { position: Position { offset, last: last.filter(|last| last.offset >= start) }, news }
    }
}

/// A client for the topic, and how long it may be used before it needs another token.
pub(super) async fn connect(context: &Context, source: &KafkaSource) -> Result<(Client, Duration), String> {
    let mut settings = source.settings.clone();
    for (setting, name) in &source.secrets {
        settings.insert(setting.clone(), context.secret(name).await?);
    }
    let lifetime = match source.settings.get(KafkaSource::TOKEN_URL) {
        Some(url) => super::oauth::exchange_password(&mut settings, url).await?,
        None => Duration::MAX,
    };
    Ok((Client::new(&source.topic, &settings, context.gateway.memory.source_message_bytes)?, lifetime))
}

/// The topic's id, folded to fit a sequence number. It is 0 if the brokers give topics no ids.
pub(super) fn folded_id(metadata: &Metadata) -> u64 {
    ((metadata.topic_id >> 64) ^ metadata.topic_id) as u64 >> 2
}

pub(super) struct Feed {
    pub context: Context,
    pub topic: Topic,
    pub client: Arc<Client>,
    /// After this long it must be made anew, for another token.
    pub lifetime: Duration,
    pub registry: Option<Registry>,
    /// Those that the registry has given, or the one that the table has itself.
    pub schemas: Arc<RwLock<Schemas>>,
    /// As much as has been read of the log's [list of them](super::used_schemas).
    pub used_schemas: Mutex<Vec<u64>>,
    /// What Freshet's log has recorded under [`TOPIC_ID`] and [`FIRST_PARTITIONS`].
    topic_id: OnceCell<u64>,
    first_partitions: OnceCell<u64>,
}

impl Feed {
    pub async fn new(context: Context, topic: Topic) -> Result<Feed, String> {
        let (client, lifetime) = connect(&context, &topic.source).await?;
        let registry = match &topic.source.registry {
            Some(registry) => Some(Registry::new(&context, registry, &topic.source).await?),
            None => None,
        };
        let given = protobuf::given(&topic.source, context.gateway.memory.source_message_bytes).transpose()?;
        let given = Arc::new(RwLock::new(Schemas::from_iter(given.map(|schema| (protobuf::GIVEN, Ok(schema))))));
        let schemas = registry.as_ref().map_or(given, |registry| registry.schemas.clone());
        Ok(Feed {
            context,
            topic,
            client: Arc::new(client),
            lifetime,
            registry,
            schemas,
            used_schemas: Mutex::default(),
            topic_id: OnceCell::new(),
            first_partitions: OnceCell::new(),
        })
    }

    /// Reads the topic whenever no other gateway seems to. It returns only after an error for which the Kafka client
    /// must be created again.
    pub async fn follow(self: Arc<Self>) -> Result<Infallible, String> {
        let mut sequence = self.sequence().await;
        loop {
            let has_unusual_keys = self.topic.source.spelling.is_some() && self.patient_mark(UNUSUAL_KEYS).await > 0;
            let marks = [self.patient_mark(ABSENCE[0]).await, self.patient_mark(ABSENCE[1]).await];
            let absence = Absence::from_marks(marks, self.now_ms());
            let has_truncated_rows = self.patient_mark(SOURCE_TRUNCATED).await == self.table_mark();
            let keys = KeyEvidence::from_mark(self.patient_mark(KEYS).await, self.topic.source.key_format);
            let missed = self.missed().await;
            Reader::new(self.clone(), sequence, has_unusual_keys, has_truncated_rows, absence, keys, missed)
                .run()
                .await?;
            self.context.report(Vec::new());
            sequence = self.sequence().await;
            loop {
                sleep(SURVEY_INTERVAL).await;
                if std::mem::replace(&mut sequence, self.sequence().await) == sequence {
                    break;
                }
            }
        }
    }

    async fn missed(&self) -> Missed {
        if self.patient_mark(MISSED[0]).await != self.table_mark() {
            return Missed::default();
        }
        let entry = |at| async move {
            let [key, columns] = marks_of_entry(at);
            [self.patient_mark(&key).await, self.patient_mark(&columns).await]
        };
        let count = self.patient_mark(MISSED[1]).await as usize;
        let entries = stream::iter(0..count).map(entry).buffered(MARKS_AT_ONCE).collect().await;
        let everywhere = match self.patient_mark(MISSED[2]).await {
            _ if self.patient_mark(MISSED[3]).await != self.trusted_mark() => 0,
            // The greatest mark is read as one less.
            columns if columns == u64::MAX - 1 => u64::MAX,
            columns => columns,
        };
        Missed::new(entries, everywhere)
    }

    fn trusted_mark(&self) -> u64 {
        self.topic.source.trusted.into()
    }

    /// The cluster's time, in milliseconds since 1970.
    pub fn now_ms(&self) -> u64 {
        self.context.gateway.uplink.now().0.max(0) as u64 / 1000
    }

    /// The number of the topic's last batch.
    async fn sequence(&self) -> u64 {
        self.patient_mark(BATCHES).await
    }

    /// It waits for as long as the cluster gives no answer, which the status shows already.
    async fn patient_mark(&self, name: &str) -> u64 {
        loop {
            match self.mark(name).await {
                Ok(mark) => return mark,
                Err(_) => sleep(SURVEY_INTERVAL / 10).await,
            }
        }
    }

    /// Examines the partitions other than those that are being `read`. It runs beside the reading, so that a broker
    /// that is down delays only its own partitions.
    pub async fn survey(self: Arc<Self>, read: BTreeSet<i32>) -> Result<Vec<(i32, Finding)>, String> {
        let partitions = &self.check_topic().await?.partitions;
        let mut by_leader = BTreeMap::<i32, Vec<i32>>::new();
        for (partition, leader) in partitions.iter().filter(|(partition, _)| !read.contains(partition)) {
            by_leader.entry(leader.broker).or_default().push(*partition);
        }
        let outcomes = join_all(by_leader.values().map(|group| self.examine(group, partitions.len() as u64))).await;
        let mut findings = Vec::new();
        for (group, outcome) in by_leader.into_values().zip(outcomes) {
            let found = outcome.unwrap_or_else(|why| vec![Finding::Unreachable(why); group.len()]);
            findings.extend(group.into_iter().zip(found));
        }
        Ok(findings)
    }

    /// Examines some of the topic's `count` partitions.
    async fn examine(&self, partitions: &[i32], count: u64) -> Result<Vec<Finding>, String> {
        let stored = self.topic.source.position.as_ref().map(|position| &position.offsets);
        let count = stored.map_or(count, |offsets| offsets.len() as u64);
        let first_count = self.first_partitions.get_or_try_init(|| self.pin(FIRST_PARTITIONS, count));
        let progress = try_join_all(partitions.iter().map(|partition| self.progress(*partition)));
        let (first_count, progress) = try_join(first_count, progress).await.map_err(|error| error.to_string())?;
        let starts = self.client.offsets(partitions, Bound::Start).await?;
        let ends = self.client.offsets(partitions, Bound::End).await?;
        let firsts = match self.topic.source.start {
            _ if let Some(offsets) = stored => &(0..).zip(offsets.iter().copied()).collect(),
            // An imported table has no stored position, and may not have been read yet.
            KafkaStart::At(time) if progress.contains(&Progress::Unseen) => {
                &self.client.offsets(partitions, Bound::Time(time)).await?
            }
            _ => &ends,
        };
        let at = |offset| Progress::At(Position { offset, last: None });
        let mut findings = Vec::new();
        for (id, progress) in partitions.iter().zip(progress) {
            findings.push(match progress {
                // A truncation is final, and a broker may name too low an end. So only a fetch can prove one.
                Progress::At(Position { offset, .. }) if offset > ends[id] => {
                    match self.client.reach(*id, offset).await? {
                        Reach::Reached => judge(progress, starts[id], progress),
                        Reach::Behind => Finding::Unreachable(truncation(offset)),
                        Reach::OutOfRange => Finding::Truncated(offset),
                    }
                }
                // All records of a partition that was added were written while the table existed, so none may be missing.
                _ if *id as u64 >= *first_count => judge(progress, starts[id], at(0)),
                _ if self.topic.source.start == KafkaStart::Earliest => {
                    judge(progress, starts[id], Progress::Unread(ends[id].max(starts[id])))
                }
                _ => judge(progress, starts[id], at(Some(firsts[id]).filter(|it| *it < u64::MAX).unwrap_or(ends[id]))),
            });
        }
        Ok(findings)
    }

    async fn progress(&self, partition: i32) -> Result<Progress> {
        let marks = try_join(self.mark(partition), self.mark(format!("{partition}:record"))).await?;
        Ok(Progress::from_marks(marks.into()))
    }

    /// Asks about the topic, and fails unless it is the one that the table was first fed from.
    pub async fn check_topic(&self) -> Result<Arc<Metadata>, String> {
        let metadata = self.client.metadata().await?;
        let id = folded_id(&metadata);
        if id == 0 {
            return Ok(metadata);
        }
        let stored = self.topic.source.position.as_ref().map(|position| position.topic).filter(|id| *id != 0);
        let first = self.topic_id.get_or_try_init(|| self.pin(TOPIC_ID, stored.unwrap_or(id))).await;
        let first = first.map_err(|error| error.to_string())?;
        if *first == id { Ok(metadata) } else { Err("it has been deleted and made anew".to_owned()) }
    }

    /// Whether the sealed offsets mean something in the topic that these brokers have. It records nothing.
    ///
    /// Brokers without topic ids can't prove that, and are taken at their word only if they are `at_same_address`.
    pub async fn is_same_topic(&self, at_same_address: bool) -> Result<bool, String> {
        let id = folded_id(&*self.client.metadata().await?);
        let marks = try_join(self.mark(FIRST_PARTITIONS), self.mark(TOPIC_ID)).await;
        let (partitions, first_id) = match (marks.map_err(|error| error.to_string())?, &self.topic.source.position) {
            ((0, 0), Some(position)) => (position.offsets.len() as u64, position.topic),
            (marks, _) => marks,
        };
        Ok((partitions, first_id) == (0, 0) || first_id == id && (id != 0 || at_same_address))
    }

    /// Records a number in the log, unless one is recorded under that name already. Returns the recorded number.
    pub async fn pin(&self, name: &str, number: u64) -> Result<u64> {
        let mut upload = Upload::default();
        upload.batch.sequence = Some(Sequence { producer: self.producer(name), first: 1, last: number });
        if self.context.seal(upload).await? { Ok(number) } else { self.mark(name).await }
    }

    pub async fn mark(&self, name: impl Display) -> Result<u64> {
        self.context.gateway.position(&self.producer(name)).await
    }

    /// The full name of one of the topic's producers. It contains the id of the dead-letter table, since the table's
    /// own id changes when it is truncated.
    fn producer(&self, name: impl Display) -> Arc<str> {
        format!("{PRODUCER_PREFIX}kafka:{}:{name}", self.topic.source.errors.0).into()
    }

    /// Has a batch record what the records have shown of the topic's keys.
    pub fn note_keys(&self, upload: &mut Upload, keys: KeyEvidence) {
        upload.batch.marks.push((self.producer(KEYS), keys.to_mark(self.topic.source.key_format)));
    }

    /// Has a batch record how it changes what the table has missed.
    pub fn note_missed(&self, upload: &mut Upload, before: &Missed, after: &Missed) {
        let marks = &mut upload.batch.marks;
        let [old, new] = [before, after]
            .map(|it| [self.table_mark(), it.entries().len() as u64, it.everywhere, self.trusted_mark()]);
        if old != new {
            marks.extend(MISSED.map(|name| self.producer(name)).into_iter().zip(new));
        }
        for (at, entry) in after.entries().iter().enumerate().filter(|(at, it)| before.entries().get(*at) != Some(it)) {
            marks.extend(marks_of_entry(at).map(|name| self.producer(name)).into_iter().zip(*entry));
        }
    }

    /// Has a batch record that the table may have keys in unusual spellings.
    pub fn note_unusual_keys(&self, upload: &mut Upload) {
        upload.batch.marks.push((self.producer(UNUSUAL_KEYS), 1));
    }

    /// Has a batch record that the table has rows which its source has truncated. `TRUNCATE` gives the table another id,
    /// and so ends that.
    pub fn note_truncated_rows(&self, upload: &mut Upload) {
        upload.batch.marks.push((self.producer(SOURCE_TRUNCATED), self.table_mark()));
    }

    fn table_mark(&self) -> u64 {
        u64::from(self.topic.id.0) + 1
    }

    /// Has a batch record when the table last had all of the topic, and whether it may have missed a tombstone.
    pub fn note_absence(&self, upload: &mut Upload, absence: Absence) {
        upload.batch.marks.extend(ABSENCE.map(|name| self.producer(name)).into_iter().zip(absence.to_marks()));
    }

    /// The batch with this number, which records this progress and has no writes yet.
    pub fn batch(&self, number: u64, progress: &[(i32, Progress)]) -> Upload {
        let mut upload = Upload::default();
        upload.batch.sequence = Some(Sequence { producer: self.producer(BATCHES), first: number, last: number });
        for (partition, progress) in progress {
            let names = [self.producer(partition), self.producer(format!("{partition}:record"))];
            upload.batch.marks.extend(names.into_iter().zip(progress.to_marks()));
        }
        upload
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kafka_new_table_races_retention() {
        let unread = Progress::from_marks(Progress::Unread(20).to_marks());
        let first_offset = |start| match judge(unread, start, unread) {
            Finding::Readable { position, .. } => Some(position.offset),
            _ => None,
        };
        assert_eq!([0, 10, 20, 21].map(first_offset), [Some(0), Some(10), Some(20), None]);
    }
}
