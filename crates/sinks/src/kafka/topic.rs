//! Which topic a sink writes to, whatever its name and address, and which partition each key goes to.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_plan::{KafkaSink, KafkaSource, SinkDestination, Sinks};
use freshet_sql::Condition;
use murmur2::{KAFKA_SEED, murmur2};
use serde::{Deserialize, Serialize};

use super::avro::{frame, unframe};
use super::client::{Brokers, settings};
use super::records::Record;
use crate::destination::{Target, refusal};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topic {
    /// Brokers give none before Kafka 2.8.
    id: Option<String>,
    pub partitions: u32,
}

impl Topic {
    /// Whether it may be the earlier one, whose partitions can't have become fewer.
    pub fn continues(&self, earlier: &Topic) -> bool {
        let ids = self.id.as_ref().zip(earlier.id.as_ref());
        ids.is_none_or(|(ours, theirs)| ours == theirs) && self.partitions >= earlier.partitions
    }
}

/// Asks the brokers about a topic. The wrapper of librdkafka does not give a topic's id.
pub struct TopicClient {
    client: freshet_kafka::Client,
    created: Instant,
    /// After this long it needs another token.
    lifetime: Duration,
}

impl TopicClient {
    pub async fn new(target: &Target<'_>, to: &KafkaSink) -> Result<TopicClient> {
        let (mut settings, created) = (settings(target, to).await?, Instant::now());
        let lifetime = match to.settings.get(KafkaSource::TOKEN_URL) {
            Some(url) => freshet_sources::exchange_password(&mut settings, url).await.map_err(anyhow::Error::msg)?,
            None => Duration::MAX,
        };
        let bytes_max = target.context.gateway.memory.source_message_bytes;
        Ok(TopicClient { client: freshet_kafka::Client::new(&to.topic, &settings, bytes_max)?, created, lifetime })
    }

    pub async fn describe(&mut self, target: &Target<'_>, to: &KafkaSink) -> Result<Topic> {
        if self.created.elapsed() > self.lifetime {
            *self = TopicClient::new(target, to).await?;
        }
        let metadata = self.client.metadata().await?;
        ensure!(!metadata.partitions.is_empty(), "its topic has no partitions yet");
        let id = (metadata.topic_id != 0).then(|| format!("{:032x}", metadata.topic_id));
        Ok(Topic { id, partitions: metadata.partitions.len() as u32 })
    }
}

/// Chooses a key's partition as Java's clients did when the topic was first written, so that it can be joined with theirs.
/// A key must never move, since a reader could apply a record from its old partition after one from its new.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partitioner {
    pub partitions: u32,
    /// The registry's id for the schema of Avro keys, which is among the bytes that are hashed.
    pub key_schema: Option<u32>,
    /// Whether it hashes the [`Record::plain_key`]. Sinks of format 3 did not.
    pub ignores_spelling: bool,
}

impl Partitioner {
    /// `None` if the record has no key.
    pub fn partition_of(&self, record: &Record) -> Option<i32> {
        Some(self.partition(record.plain_key.as_ref().filter(|_| self.ignores_spelling).or(record.key.as_ref())?))
    }

    fn partition(&self, key: &[u8]) -> i32 {
        let hash = match self.key_schema.zip(unframe(key)) {
            Some((first, (present, datum))) if first != present => {
                murmur2(&[&frame(first), datum].concat(), KAFKA_SEED)
            }
            _ => murmur2(key, KAFKA_SEED),
        };
        ((hash & i32::MAX as u32) % self.partitions) as i32
    }
}

/// Fails if another of these sinks writes to the same topic, and one of the two sends upserts. The catalog can
/// compare only the texts of their addresses.
pub async fn check_is_free(target: &Target<'_>, to: &KafkaSink, sinks: &Sinks) -> Result<()> {
    for (name, other) in sinks.by_name.iter().filter(|(name, _)| *name != target.name) {
        if let SinkDestination::Kafka(taken) = &other.settings.destination
            && taken.topic == to.topic
            && (other.settings.is_keyed() || target.sink.settings.is_keyed())
            // Brokers that can't be reached must not hold up a sink to others.
            && is_same_topic(target, to, taken).await.unwrap_or(false)
        {
            let message = format!("sink \"{name}\" already writes to the topic \"{}\"", to.topic);
            return Err(refusal(Condition::DUPLICATE_OBJECT, message, "Upserts need a topic of their own."));
        }
    }
    Ok(())
}

async fn is_same_topic(target: &Target<'_>, ours: &KafkaSink, theirs: &KafkaSink) -> Result<bool> {
    let mut addresses = Vec::new();
    for to in [ours, theirs] {
        let topic = to.topic.clone();
        addresses.push(Brokers::new(target, to).await?.run(move |brokers| brokers.addresses(&topic)).await?);
    }
    if !addresses[0].is_disjoint(&addresses[1]) {
        return Ok(true);
    }
    // Brokers have other addresses on each of their listeners. Then only the topic can tell, once it exists.
    let mut ids = Vec::new();
    for to in [ours, theirs] {
        ids.push(TopicClient::new(target, to).await?.describe(target, to).await?.id);
    }
    Ok(ids[0].is_some() && ids[0] == ids[1])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_avro_key_keeps_its_partition_under_another_schema_id() {
        let partitioner = Partitioner { partitions: 16, key_schema: Some(1), ignores_spelling: true };
        for datum in 0..=u8::MAX {
            let [first, later] = [1, 77].map(|id| partitioner.partition(&[&frame(id)[..], &[2, datum]].concat()));
            assert_eq!(first, later);
        }
    }
}
