//! Feeds tables from Kafka topics.
//!
//! A topic is one producer, whose batches are numbered. Each batch sets the positions of its partitions as marks. So the
//! log seals the positions together with the rows, and applies a batch only if no other has come since those positions
//! were read: each record counts exactly once, whoever crashes. Nothing is committed to Kafka, and no consumer group is
//! joined.
//! Offsets mean nothing in another topic of the same name, so the log also holds the topic's id, and no record is
//! applied unless the topic still had that id after the record was read.
//!
//! That makes it safe for every gateway to read the topic. To save the effort, a gateway that loses a race for a batch
//! only watches the batches' number from then on, and takes over if that stops growing.

mod admit;
mod avro;
mod buffer;
mod compaction;
mod debezium;
mod earlier;
mod feed;
mod fields;
mod included;
mod keys;
mod known_protos;
mod missed;
pub(crate) mod oauth;
mod position;
mod protobuf;
mod reader;
mod records;
mod registry;
mod rejections;
mod schema;
mod spelling;
mod stored;
#[cfg(test)]
mod testing;
mod translate;
mod used_schemas;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use freshet_plan::{Catalog, KafkaSource, Table, TableSource};
use freshet_protocol::TableId;

pub(super) use self::admit::{admit, columns, start_position};
pub use self::avro::avro_to_json;
use self::feed::{Feed, SURVEY_INTERVAL};
pub use self::protobuf::protobuf_to_json;
use super::{Context, Source};

/// The range of sizes of a topic's buffer. Within it, the topics share as much memory as one ingest buffer has.
const BUFFER_BYTES: RangeInclusive<usize> = 1 << 20..=16 << 20;

/// A topic and the table that it feeds.
#[derive(Clone, PartialEq)]
pub(super) struct Topic {
    source: KafkaSource,
    id: TableId,
    table: Table,
    errors: Table,
    /// How many topics the catalog has. It is rounded up to a power of two, since a change restarts all feeds.
    sharers: usize,
}

impl Topic {
    /// The most bytes of records that wait for a batch. The Kafka client fetches as much again ahead.
    fn buffer_bytes(&self, context: &Context) -> usize {
        (context.gateway.memory.ingest_buffer_bytes / self.sharers).clamp(*BUFFER_BYTES.start(), *BUFFER_BYTES.end())
    }

    fn problem(&self, why: &str) -> String {
        format!("table \"{}\" can't read topic \"{}\": {why}", self.table.name, self.source.topic)
    }
}

impl Source for Topic {
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, Topic> {
        let topics = catalog.sources.values().filter(|source| matches!(source, TableSource::Kafka(_)));
        let sharers = topics.count().next_power_of_two();
        let topic = |(id, source): (&TableId, &TableSource)| {
            let TableSource::Kafka(source) = source else { return None };
            let (table, errors) = (catalog.tables[id].clone(), catalog.tables[&source.errors].clone());
            Some((id.0, Topic { source: source.clone(), id: *id, table, errors, sharers }))
        };
        catalog.sources.iter().filter_map(topic).collect()
    }

    async fn run(self, context: Context) {
        loop {
            let feed = async {
                let feed = Arc::new(Feed::new(context.clone(), self.clone()).await?);
                tokio::time::timeout(feed.lifetime, feed.follow()).await.ok().transpose()
            };
            let Err(problem) = feed.await else { continue };
            context.report(vec![self.problem(&problem)]);
            tokio::time::sleep(SURVEY_INTERVAL).await;
        }
    }
}
