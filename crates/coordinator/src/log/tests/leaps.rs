//! What a leap of the time keeps, for how long, and what setting the time makes of it.

use freshet_protocol::Leap;

use super::super::rewind::rewind;
use super::*;

const DAY: u64 = 86_400;

fn at(second: u64) -> Timestamp {
    Timestamp(0) + Duration::from_secs(second)
}

impl Writer {
    /// Seals an epoch of one segment, a second and a leap after the last, and then tidies up as a leader would.
    async fn tick(&mut self, collector: &mut Collector, leap: u64, ahead_by: u64) -> ObjectKey {
        let extent = self.segment(self.ledger.sealed().epoch).await;
        let mut seal = Seal { ahead_by: Duration::from_secs(ahead_by), ..self.next_seal(extent) };
        let (work, length) = (Arc::make_mut(&mut seal.work), Duration::from_secs(leap));
        work.time = self.ledger.sealed().time + Duration::from_secs(1) + length;
        work.leaps = self.ledger.leaps_with(Leap { to: work.time, length });
        self.append(vec![Record::Seal(seal)]).await.unwrap();
        self.seal(0).await;
        if let Some(page) = write_page(&self.log.store, &self.ledger, 2).await {
            self.append(vec![Record::Paged(page)]).await.unwrap();
        }
        self.log.compact(&self.ledger).await;
        collector.collect(&self.ledger).await.unwrap();
        extent.object
    }

    async fn has(&self, key: ObjectKey) -> bool {
        self.log.store.list_objects(key.kind).await.contains(&key)
    }
}

/// It has run for 100 s, with a retention of 30 s.
async fn running() -> (Writer, Collector) {
    let mut writer = Writer::over(Store::over(Arc::new(InMemory::new()), 0)).await;
    let mut collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
    writer.retention = Some(Duration::from_secs(30));
    for _ in 0..100 {
        writer.tick(&mut collector, 0, 0).await;
    }
    (writer, collector)
}

#[tokio::test(start_paused = true)]
async fn a_restart_pins_the_store_for_as_long_as_it_took() {
    let (mut writer, mut collector) = running().await;
    let (last, entry) = (writer.tick(&mut collector, 0, 0).await, writer.ledger.next_entry);
    for (leap, epochs, is_kept) in [(80, 80, true), (0, 20, false)] {
        for epoch in 0..epochs {
            writer.tick(&mut collector, if epoch == 0 { leap } else { 0 }, 0).await;
        }
        assert_eq!((writer.has(last).await, writer.log.entries(entry..entry + 1).await.is_ok()), (is_kept, is_kept));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_leap_stays_pinned_and_is_taken_back_with_every_batch() {
    for (error, is_noticed) in [(50, true), (30 * DAY, true), (30 * DAY, false)] {
        let (mut writer, mut collector) = running().await;
        // An ordinary restart comes first, and another while the clocks are wrong.
        writer.tick(&mut collector, 9, 0).await;
        let mut batches = vec![writer.tick(&mut collector, error, 0).await, writer.tick(&mut collector, 9, 0).await];
        for _ in 0..100 {
            batches.push(writer.tick(&mut collector, 0, if is_noticed { error } else { 0 }).await);
        }
        assert_eq!(writer.log.load().await.as_ref(), Ok(&writer.ledger));
        let ledger = rewind(&writer.log, &writer.ledger, at(221)).await.unwrap();
        let times = Vec::from_iter(ledger.epochs_after(Epoch(101)).map(|work| work.time));
        assert_eq!(times, Vec::from_iter([111].into_iter().chain(121..=221).map(at)));
        assert_eq!(ledger.oldest_checkpoint(), Epoch(101));
        let needed = collector.live(&ledger).await.unwrap();
        assert!(batches.iter().all(|batch| needed.contains(batch)));
        for key in needed {
            assert!(writer.has(key).await, "{key} is gone");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_is_set_only_back_and_only_to_after_a_pin() {
    let (mut writer, mut collector) = running().await;
    assert!(matches!(rewind(&writer.log, &writer.ledger, at(50)).await, Err(BackupError::Unpinned(_))));
    writer.tick(&mut collector, DAY, 0).await;
    assert!(matches!(rewind(&writer.log, &writer.ledger, at(50)).await, Err(BackupError::Unpinned(_))));
    assert!(matches!(rewind(&writer.log, &writer.ledger, at(2 * DAY)).await, Err(BackupError::NotAhead)));
}
