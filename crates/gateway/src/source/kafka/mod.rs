//! Feeds tables from Kafka topics.
//!
//! A partition is a producer whose sequence numbers are its offsets. So the log seals a partition's position together
//! with its rows, and applies a batch only if it starts where the last one ended: each record counts exactly once,
//! whoever crashes. Nothing is committed to Kafka, and no consumer group is joined.
//! Offsets mean nothing in another topic of the same name, so the log also holds the topic's id, and no record is
//! applied unless the topic still had that id after the record was read.
//!
//! That makes it safe for every gateway to read every partition. To save the effort, a gateway that loses a race for a
//! partition only watches its position from then on, and takes over if the position stops moving.

mod avro;
mod broker;
mod debezium;
mod feed;
mod identity;
mod records;
mod registry;

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_plan::{Catalog, KafkaSource, Table, TableSource};
use freshet_protocol::TableId;

use self::feed::{Feed, SURVEY_INTERVAL};
use super::{Context, Source};

/// A topic and the table that it feeds.
#[derive(Clone, PartialEq)]
pub(super) struct Topic {
    source: KafkaSource,
    id: TableId,
    table: Table,
    errors: Table,
}

impl Topic {
    fn problem(&self, why: &str) -> String {
        format!("table \"{}\" can't read topic \"{}\": {why}", self.table.name, self.source.topic)
    }
}

impl Source for Topic {
    fn in_catalog(catalog: &Catalog) -> BTreeMap<u32, Topic> {
        let topic = |(id, source): (&TableId, &TableSource)| {
            let TableSource::Kafka(source) = source else { return None };
            let (table, errors) = (catalog.tables[id].clone(), catalog.tables[&source.errors].clone());
            Some((id.0, Topic { source: source.clone(), id: *id, table, errors }))
        };
        catalog.sources.iter().filter_map(topic).collect()
    }

    async fn run(self, context: Context) {
        loop {
            let Err(problem) = async { Arc::new(Feed::new(context.clone(), self.clone()).await?).follow().await }.await;
            context.report(vec![self.problem(&problem)]);
            tokio::time::sleep(SURVEY_INTERVAL).await;
        }
    }
}
