//! The fragile table's only user. It sends one batch at a time, so it always knows what the table must hold.

use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_protocol::gateway::{Sealed, Sequence, Verdict, Write};
use freshet_protocol::results::Source;
use freshet_protocol::stop::TABLE_STOPPED;
use freshet_protocol::work::Operation;
use freshet_store::Block;
use freshet_uplink::{Unread, Upload};
use tokio::time::{sleep, timeout};

use super::admin::alter;
use super::reader::read_whole;
use crate::model::{Catalog, FRAGILE, FRAGILE_SLICE_ROWS, Map, POISON, Rows, STRONG_POISON, encode};
use crate::world::{Dice, World};

const PATIENCE: Duration = Duration::from_secs(5);
/// Few, so that a batch that is applied out of its order shows.
const KEYS: u32 = 6;

/// Returns once the storm is over, and every pool has shown the table with all its batches.
pub async fn poison(world: &World, mut dice: Dice) {
    let (mut expected, mut acknowledged) = (Map::new(), Epoch(0));
    for batch in (1..).take_while(|_| world.is_stormy()) {
        let mut slices = Vec::new();
        for part in 0..dice.within(1..5) {
            let value = if dice.chance(0.1) { dice.pick(&[POISON, STRONG_POISON]) } else { dice.within(1..1000) };
            let key = dice.within(0..KEYS);
            expected.insert(key, value);
            slices.push(Rows { batch, part, rows: vec![(key, value)] });
        }
        acknowledged = deliver(world, &slices, &mut dice).await;
        world.recorder.history().fragile_rows += slices.len() as u64 * u64::from(FRAGILE_SLICE_ROWS);
        if dice.chance(0.3) {
            check(world, dice.within(0..world.scenario.pools.len()), acknowledged, &expected, &mut dice).await;
        }
        sleep(dice.millis(0..=300)).await;
    }
    for pool in 0..world.scenario.pools.len() {
        while !check(world, pool, acknowledged, &expected, &mut dice).await {
            sleep(dice.millis(10..=300)).await;
        }
    }
}

async fn deliver(world: &World, slices: &[Rows], dice: &mut Dice) -> Epoch {
    let seq = slices[0].batch as u64;
    loop {
        let uplink = world.uplink(dice);
        let slices = slices.iter().map(|slice| (Block::pack(&encode(slice)), FRAGILE_SLICE_ROWS)).collect();
        let write = Write {
            table: FRAGILE,
            altered: Default::default(),
            operation: Operation::Insert,
            slices,
            event_times: Default::default(),
        };
        let upload = Upload::of(Some(Sequence { producer: "poisoner".into(), first: seq, last: seq }), write);
        let verdict = async { uplink.ingest(upload, uplink.admit("poisoner".into(), 0).await?).await };
        match timeout(PATIENCE, verdict).await {
            Ok(Ok(Verdict::Applied(epoch) | Verdict::Duplicate(epoch))) => return epoch,
            Ok(Ok(Verdict::Stopped(_))) => resume(world, dice).await,
            _ => sleep(dice.millis(10..=300)).await,
        }
    }
}

/// Whether the pool has shown the table. It must be right if it does.
async fn check(world: &World, pool: usize, acknowledged: Epoch, expected: &Map, dice: &mut Dice) -> bool {
    let uplink = world.uplink(dice).among([world.scenario.pools[pool].0.clone()]);
    let Some(epoch) = uplink.cluster().newest().map(|sealed| sealed.epoch).filter(|epoch| *epoch >= acknowledged)
    else {
        return false;
    };
    match timeout(PATIENCE, read_whole(&uplink, Source::Table(FRAGILE), epoch)).await {
        Ok(Ok(rows)) => {
            assert_eq!(rows, *expected, "wrong contents of the fragile table at epoch {epoch}");
            return true;
        }
        Ok(Err(Unread::Failed(failure))) => {
            assert_eq!(failure.code, TABLE_STOPPED);
            resume(world, dice).await;
        }
        _ => {}
    }
    false
}

async fn resume(world: &World, dice: &mut Dice) {
    world.recorder.history().table_stops += 1;
    sleep(dice.millis(10..=1500)).await;
    let change = |catalog: &mut Catalog, newest: Sealed| {
        catalog.fragile = Some(newest.catalog.version.next());
    };
    timeout(PATIENCE, alter(world, &world.uplink(dice), change)).await.ok();
}
