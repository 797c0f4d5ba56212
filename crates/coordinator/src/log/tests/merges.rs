use freshet_protocol::work::BuildStep;

use super::*;
use crate::seal::Sealer;

impl Writer {
    /// Logs a page of so many epochs, whose rows are their numbers.
    async fn numbered_page(&mut self, epochs: u64) {
        for _ in 0..epochs {
            let mut segment = self.log.store.object(Kind::Segment, self.ledger.sealed().epoch);
            let extent = segment.push(Block::pack(&self.ledger.sealed().epoch.next().0.to_le_bytes()));
            self.log.store.put(segment).await;
            self.append(vec![Record::Seal(self.next_seal(extent))]).await.unwrap();
        }
        self.seal(0).await;
        self.page().await;
    }

    async fn merge(&mut self) {
        while let Some(pages) = self.ledger.pages_to_merge(&BTreeSet::new()) {
            let merge = Merge::read(&self.log.store, &self.ledger, pages).await.unwrap();
            let merged = merge.write(&self.log.store, self.ledger.sealed().epoch).await;
            self.append(vec![Record::Merged(merged.clone())]).await.unwrap();
            assert_eq!(self.ledger.replaced_pages(&merged), None, "it can't be logged twice");
        }
    }

    /// The steps of a backfill, between which the pages are merged.
    async fn backfill(&mut self) -> Vec<BuildStep> {
        let (mut sealer, team) = (Sealer::new(&Config::new("c".into(), "c".into()), Instant::now()), TeamId::default());
        let (sealed, mut steps) = (self.ledger.sealed(), Vec::<BuildStep>::new());
        let catalog = CatalogRef { since: sealed.epoch.next(), ..sealed.catalog };
        let builders = &mut sealer.builders;
        let mut build =
            builders.of(&team).start(&self.ledger, catalog, sealed.time, &[TABLE], &[], &Resumed::default());
        builders.of(&team).rows_that_fit = Some(37);
        while steps.last().is_none_or(|step| !step.last) {
            let ledger = Ledger { builds: [(team.clone(), build.clone())].into(), ..self.ledger.clone() };
            if let Some(page) = builders.wanted_page(&ledger) {
                builders.page_read(&ledger, page, self.log.store.read_value(page).await.unwrap());
            }
            steps.push(builders.of(&team).step(Instant::now(), &ledger, &mut build));
            builders.of(&team).observe(Instant::now(), sealed.epoch.next());
            self.merge().await;
        }
        steps
    }

    async fn rows_of(&self, steps: &[BuildStep]) -> Vec<u64> {
        let mut rows = Vec::new();
        for input in steps.iter().flat_map(|step| &step.inputs) {
            let pieces = input.slice.pieces(&self.log.store.read_one(input.slice.extent).await.unwrap()).unwrap();
            assert_eq!(pieces.len(), input.slice.rows as usize);
            rows.extend(pieces.iter().map(|piece| u64::from_le_bytes(piece[..].try_into().unwrap())));
        }
        rows
    }
}

#[tokio::test]
async fn pages_outgrow_ledger_never_and_small_segments_go() {
    let mut writer = Writer::over(in_memory()).await;
    // The sizes are so uneven that no eight neighbours are worth merging.
    for page in 0..400 {
        writer.numbered_page(if page % 8 == 0 { 30 } else { 1 }).await;
        writer.merge().await;
        assert!(writer.ledger.pages.len() < 50, "{} pages after {page}", writer.ledger.pages.len());
    }
    let mut collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
    collector.collect(&writer.ledger).await.unwrap();
    collector.delete_garbage(&writer.ledger).await.unwrap();
    let (epochs, segments) = (writer.ledger.sealed().epoch.0, writer.segments().await.len());
    assert!(segments < 150, "{segments} segments for {epochs} epochs");
    let steps = writer.backfill().await;
    assert_eq!(writer.rows_of(&steps).await, Vec::from_iter(1..=epochs));
    assert!(steps.iter().flat_map(|step| &step.inputs).count() < 250, "neighbours are fed as one input");
}

#[tokio::test]
async fn a_merge_during_a_backfill_loses_and_repeats_nothing() {
    let mut writer = Writer::over(in_memory()).await;
    for _ in 0..9 {
        writer.numbered_page(50).await;
    }
    let steps = writer.backfill().await;
    assert_eq!((writer.ledger.pages.len(), writer.rows_of(&steps).await), (1, Vec::from_iter(1..=450)));
}

#[tokio::test]
async fn a_retention_that_is_set_later_ends_within_a_bundle_and_frees_it() {
    let mut writer = Writer::over(in_memory()).await;
    writer.numbered_page(300).await;
    writer.merge().await;
    let bundles = writer.backfill().await[0].inputs[0].slice.extent.object;
    writer.retention = Some(Duration::from_secs(100));
    writer.numbered_page(1).await;
    let steps = writer.backfill().await;
    assert_eq!(writer.rows_of(&steps).await, Vec::from_iter(202..=301));
    assert!(steps.iter().flat_map(|step| &step.inputs).map(|input| input.replayed.unwrap().epoch.0).eq(202..=301));

    let collector = Collector::new(writer.log.clone(), ORPHAN_EPOCHS);
    assert!(collector.live(&writer.ledger).await.unwrap().contains(&bundles));
    writer.numbered_page(300).await;
    assert!(!collector.live(&writer.ledger).await.unwrap().contains(&bundles));
    assert_eq!(writer.ledger.pages_to_merge(&BTreeSet::new()), None, "rows that expire so soon are left alone");
}

#[tokio::test]
async fn a_table_with_a_short_retention_holds_up_a_merge_only_until_its_rows_expire() {
    let mut writer = Writer::over(in_memory()).await;
    for _ in 0..20 {
        writer.numbered_page(1).await;
    }
    let (mut ledger, brief) = (writer.ledger, TableId(99));
    ledger.pages.iter_mut().for_each(|page| page.rows.push((brief, 1)));
    for (seconds, merges) in [(30, false), (5, true)] {
        let mut table = ledger.tables[&TABLE].clone();
        table.rules.retention = Some(Duration::from_secs(seconds));
        ledger.tables.insert(brief, table);
        assert_eq!(ledger.pages_to_merge(&BTreeSet::new()).is_some(), merges);
    }
}
