//! Feeds tables from Kafka topics.
//!
//! A partition is a producer whose sequence numbers are its offsets. So the log seals a partition's position together
//! with its rows, and applies a batch only if it starts where the last one ended: each record counts exactly once,
//! whoever crashes. Nothing is committed to Kafka, and no consumer group is joined.
//! Offsets mean nothing in another topic of the same name, so the log also holds the topic's id, and no record is
//! applied unless the topic still had that id after the record was read.
//!
//! That makes it safe for every gateway to read every partition. To save the effort, one that loses a race for a
//! partition only watches its position from then on, and takes over when that stands still.

mod broker;
mod feed;
mod identity;
mod records;
mod secrets;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use freshet_protocol::TableId;
use tokio_util::task::AbortOnDropHandle;

use self::feed::Feed;
use crate::Gateway;

/// Starts the names of the producers that stand for partitions. No client may use it.
pub(crate) const PRODUCER_PREFIX: &str = "kafka:";

/// How soon a new table is fed, and a dropped one let go.
const CATALOG_INTERVAL: Duration = Duration::from_millis(200);

/// What keeps each table from being fed, for the status.
#[derive(Default)]
pub(crate) struct Problems(Mutex<BTreeMap<TableId, Vec<String>>>);

impl Problems {
    pub fn list(&self) -> Vec<String> {
        self.0.lock().unwrap().values().flatten().cloned().collect()
    }

    /// Logs those that are new.
    fn set(&self, table: TableId, problems: Vec<String>) {
        let known = self.0.lock().unwrap().insert(table, problems.clone()).unwrap_or_default();
        problems.iter().filter(|problem| !known.contains(problem)).for_each(|problem| tracing::warn!("{problem}"));
    }
}

/// Runs a feed for each table that has a source, for as long as it is polled.
pub(crate) async fn run(gateway: Gateway, secrets: Option<PathBuf>) {
    let mut feeds = BTreeMap::<TableId, AbortOnDropHandle<()>>::new();
    loop {
        if let Ok(version) = gateway.delivery.catalogs().newest().await {
            let sources = &version.catalog.sources;
            feeds.retain(|table, feed| sources.contains_key(table) && !feed.is_finished());
            gateway.kafka.0.lock().unwrap().retain(|table, _| sources.contains_key(table));
            for &table in sources.keys() {
                let start = || tokio::spawn(Feed::run(gateway.clone(), version.clone(), table, secrets.clone()));
                feeds.entry(table).or_insert_with(|| AbortOnDropHandle::new(start()));
            }
        }
        tokio::time::sleep(CATALOG_INTERVAL).await;
    }
}
