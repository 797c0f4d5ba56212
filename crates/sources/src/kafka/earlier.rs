//! Learns what a topic's keys mean from records that an earlier release has applied, since that kept no [`KeyEvidence`].

use std::sync::Arc;
use std::time::Duration;

use freshet_kafka::{Bound, Fetcher, Item, Record};
use freshet_plan::KafkaStart;
use tokio::time::Instant;

use super::feed::Feed;
use super::keys::KeyEvidence;
use super::records::{Stretch, chunks};
use super::stored::Conflicts;

/// How far back each partition is read.
const OFFSETS_MAX: u64 = 10_000;
/// For each record.
const WAIT_MAX: Duration = Duration::from_secs(30);

impl Feed {
    /// Adds what a partition's last records before `end` show. None of them is applied again.
    pub async fn learn_before(
        self: &Arc<Self>,
        partition: i32,
        end: u64,
        evidence: &mut KeyEvidence,
    ) -> Result<(), String> {
        let oldest = self.client.offsets(&[partition], Bound::Start).await?[&partition];
        let (mut next, bytes_max) =
            (oldest.max(end.saturating_sub(OFFSETS_MAX)), self.topic.buffer_bytes(&self.context));
        let mut fetcher = Fetcher::new(self.client.clone(), bytes_max);
        fetcher.start(partition, next);
        let mut earlier = KeyEvidence::default();
        while next < end {
            let (mut records, mut bytes) = (Vec::new(), 0);
            while next < end && bytes < bytes_max {
                let silent = || {
                    format!("partition {partition}: its earlier records, which show what its keys mean, do not arrive")
                };
                match fetcher.receive(Instant::now() + WAIT_MAX).await?.ok_or_else(silent)?.1 {
                    Item::Record(record) => {
                        (next, bytes) = (record.offset + 1, bytes + record.size());
                        records.extend((record.offset < end).then_some(record));
                    }
                    Item::Hidden(offsets) => next = offsets.end,
                    Item::End(_) => next = end,
                }
            }
            earlier.add(self.learn_from(partition, records, earlier).await?);
        }
        evidence.add_earlier(earlier, self.topic.source.start == KafkaStart::Earliest);
        Ok(())
    }

    async fn learn_from(
        self: &Arc<Self>,
        partition: i32,
        records: Vec<Record>,
        evidence: KeyEvidence,
    ) -> Result<KeyEvidence, String> {
        if let Some(registry) = &self.registry {
            registry.load_for(&self.topic, evidence, &Vec::from_iter(&records)).await?;
        }
        let (feed, schemas) = (self.clone(), self.schemas.clone().read_owned().await);
        let learn = move || {
            let (topic, now) = (&feed.topic, feed.context.gateway.uplink.now());
            let stretch = Stretch { partition, records: &records, last_row: None, now, evidence };
            let conflicts = Conflicts::new();
            let last = chunks((&topic.table, &topic.source), &schemas, stretch, &conflicts).last();
            Ok(last.map_or(evidence, |chunk| chunk.evidence))
        };
        self.context.gateway.cores.run(learn).await.map_err(|error| error.to_string())
    }
}
