//! Sends numbered batches through any gateway, several at a time, and each until it is acknowledged.

use std::time::Duration;

use freshet_protocol::gateway::{Sequence, Verdict, Write};
use freshet_protocol::work::Operation;
use freshet_protocol::{Epoch, Name, Timestamp};
use freshet_store::Block;
use freshet_uplink::{Unanswered, Upload};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::history::Batch;
use crate::model::{EVENTS, KEYED, RECENT, Rows, encode};
use crate::world::{Dice, World};

/// Returns once the storm is over and all that it began has been acknowledged.
pub async fn produce(world: &World, name: Name, mut dice: Dice) {
    let mut sent: Vec<usize> = Vec::new();
    while world.is_stormy() {
        let acknowledged = sent.len() as u64;
        let mut burst = Vec::new();
        for _ in 0..dice.pick(&[1, 1, 1, 4]) {
            let seq = sent.len() as u64 + 1;
            sent.push(make(world, Some(Sequence { producer: name.clone(), first: seq, last: seq }), &mut dice));
            burst.push(deliver(world, sent[sent.len() - 1], acknowledged, dice.fork()));
        }
        let newest = join_all(burst).await.into_iter().max();
        let uplink = world.uplink(&mut dice);
        if timeout(dice.millis(1..=300), uplink.sync()).await == Ok(Ok(())) {
            assert!(uplink.cluster().sealed_epoch() >= newest, "a read would miss an acknowledged write");
        }
        match dice.within(0..12) {
            0 => _ = deliver(world, dice.pick(&sent), sent.len() as u64, dice.fork()).await,
            1 => _ = attempt(world, make(world, None, &mut dice), &mut dice).await,
            _ => {}
        }
        sleep(dice.span(world.scenario.producer_pause)).await;
    }
    // However much of the log has been collected since, the cluster must still know this producer.
    if let Some(&newest) = sent.last() {
        deliver(world, newest, sent.len() as u64, dice).await;
    }
}

/// Sends one batch, and returns how long it took until some gateway had published it.
pub async fn probe(world: &World, producer: Name, mut dice: Dice) -> Duration {
    let (sent, batch) = (Instant::now(), make(world, Some(Sequence { producer, first: 1, last: 1 }), &mut dice));
    let epoch = deliver(world, batch, 0, dice).await;
    while world.recorder.history().published.values().all(|published| *published < epoch) {
        sleep(Duration::from_millis(10)).await;
    }
    sent.elapsed()
}

/// Makes up a batch, and returns its number in the history.
fn make(world: &World, sequence: Option<Sequence>, dice: &mut Dice) -> usize {
    let mut history = world.recorder.history();
    let batch = history.batches.len();
    let table = dice.pick(&[EVENTS, RECENT, KEYED]);
    let operation = if table == KEYED && dice.chance(0.2) { Operation::Delete } else { Operation::Insert };
    let newest = (table == EVENTS).then(|| Timestamp(batch as i64 * 1000) + dice.millis(0..=100));
    let slices = (0..dice.within(1..4)).map(|part| {
        let rows = (0..dice.within(1..5)).map(|_| (dice.within(0..world.scenario.keys), dice.within(1..1000)));
        Rows { batch, part, rows: rows.collect() }
    });
    history.batches.push(Batch { table, operation, sequence, slices: slices.collect(), newest, verdicts: Vec::new() });
    batch
}

async fn deliver(world: &World, batch: usize, acknowledged: u64, mut dice: Dice) -> Epoch {
    loop {
        match attempt(world, batch, &mut dice).await {
            Some(Verdict::Applied(epoch) | Verdict::Duplicate(epoch)) => return epoch,
            Some(Verdict::Gap { expected }) => assert!(expected > acknowledged, "an acknowledgement was forgotten"),
            Some(Verdict::Conflict) => panic!("a batch can't conflict"),
            Some(Verdict::TimeIsAhead) => {}
            Some(Verdict::Unknown | Verdict::Overloaded | Verdict::Stopped(_) | Verdict::TooManyProducers) | None => {}
            Some(Verdict::Compared(..)) => unreachable!("the batch has no proof"),
        }
        sleep(dice.millis(10..=300)).await;
    }
}

async fn attempt(world: &World, number: usize, dice: &mut Dice) -> Option<Verdict> {
    let Batch { table, operation, sequence, slices, newest, .. } = world.recorder.history().batches[number].clone();
    let event_times = freshet_protocol::gateway::EventBounds { oldest: newest, newest, ..Default::default() };
    let weight = world.scenario.row_weight;
    let slices = slices.iter().map(|slice| (Block::pack(&encode(slice)), slice.rows.len() as u32 * weight)).collect();
    let uplink = world.uplink(dice);
    let verdict = async {
        let room = uplink.admit("producer".into(), 0).await?;
        uplink
            .ingest(
                Upload::of(sequence, Write { table, altered: Default::default(), operation, slices, event_times }),
                room,
            )
            .await
    };
    // An impatient producer tries again while its first attempt is still on its way.
    let verdict = match timeout(dice.pick(&world.scenario.patience), verdict).await {
        Ok(Ok(verdict)) => Some(verdict),
        Ok(Err(Unanswered::Full | Unanswered::NoLeader)) => Some(Verdict::Overloaded),
        Ok(Err(Unanswered::Unknown)) | Err(_) => None,
    };
    tracing::debug!(batch = number, ?verdict);
    world.recorder.history().batches[number].verdicts.push(verdict);
    verdict
}
