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

impl Writer {
    /// Seals the next version of the catalog, in which these teams serve one forgetful view, each since some version.
    async fn define(&mut self, teams: &[(&TeamId, Option<u64>)]) {
        let (view, extent) = (Keeping::VIEW, self.segment(self.ledger.sealed().epoch).await);
        let rules = teams.iter().map(|(team, since)| {
            let forgetful = since.map(CatalogVersion).map(|since| Forgetful {
                view,
                origin: view,
                since,
                logged: vec![TABLE],
                ..Forgetful::default()
            });
            rules_with(team, forgetful.into_iter().collect())
        });
        let mut seal = Seal { teams: Some(rules.collect()), ..self.next_seal(extent) };
        let work = Arc::make_mut(&mut seal.work);
        (work.time, work.leaps) = (self.ledger.sealed().time + Duration::from_secs(1), self.ledger.leaps.clone());
        (work.catalog.version, work.catalog.since) = (work.catalog.version.next(), work.epoch);
        self.append(vec![Record::Seal(seal)]).await.unwrap();
    }

    /// Logs a checkpoint of the default team that has all views.
    async fn save_views(&mut self) {
        let (epoch, catalog) = (self.ledger.sealed().epoch, self.ledger.sealed().catalog);
        let checkpoint = Checkpoint { epoch, catalog, built: catalog.version, ..Checkpoint::default() };
        let record = Record::Replica(Replica::default(), ReplicaRecord::Checkpoint(checkpoint.into()));
        self.append(vec![record]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_that_was_split_off_at_a_wrong_time_is_resumed_only_from_a_checkpoint_that_has_it() {
    let (first, split) = (TeamId::default(), TeamId::numbered(TeamId::default().pool(), 1));
    for (is_saved, is_handed_over) in [(false, false), (false, true), (true, true)] {
        let (mut writer, mut collector) = running().await;
        writer.define(&[(&first, Some(1))]).await;
        if is_saved {
            writer.save_views().await;
        }
        let pinned = Arc::clone(writer.ledger.default_replica().checkpoint);
        writer.tick(&mut collector, DAY, 0).await;
        writer.define(&[(&first, Some(1))]).await;
        writer.save_views().await;
        writer.define(&[(&first, Some(1)), (&split, Some(3))]).await;
        if is_handed_over {
            writer.define(&[(&first, None), (&split, Some(3))]).await;
        }
        let ledger = rewind(&writer.log, &writer.ledger, at(200)).await.unwrap();
        assert!(ledger.replica(&Replica::of(&split)).members.has_stopped(Keeping::VIEW));
        let kept = Vec::from_iter(ledger.keep.iter().map(|it| it.state.as_ref().map(|it| (&it.team, it.catalog))));
        assert_eq!(kept, [is_saved.then_some((&first, pinned.catalog))]);
    }
}
