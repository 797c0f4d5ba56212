//! Snapshots of a view that does not fit into the gateway. View 0 comes in two pages from each worker.

use freshet_client::Message;
use freshet_delivery::{Body, Delivery, Interest};
use freshet_limits::Budget;
use freshet_plan::Value;
use freshet_protocol::status::ClusterState;
use freshet_protocol::{PublicEpoch, ViewId};
use freshet_rows::value_at;
use futures::future::join;
use tokio::time::{Instant, sleep, timeout};

use crate::world::{self, Handle};
use crate::{Reader, SECOND};

/// A gateway that has learned that view 0 does not fit, and its budget.
async fn start() -> (Handle, Delivery, Budget) {
    let memory = Budget::new(64);
    let (world, delivery) = world::start_with_memory(1, memory.clone()).await;
    sleep(30 * SECOND).await;
    assert_eq!(Reader::new(&world, &delivery, &[0], None).await.catch_up().await, 1);
    (world, delivery, memory)
}

#[tokio::test(start_paused = true)]
async fn slow_reader_cuts_other_relays() {
    let (world, delivery, memory) = start().await;
    world.world().stalled = true;
    let mut reader = Reader::new(&world, &delivery, &[0], None).await;
    let (message, mut of_others) = (reader.subscription.next().await.unwrap(), memory.claim());
    of_others.force(1 << 30);
    let give_back = async {
        sleep(45 * SECOND).await;
        drop(of_others);
    };
    assert!(matches!(join(reader.take(message), give_back).await.0, Message::Snapshot { .. }));
}

/// Between any two pages the rows change, and the workers either are replaced or lose the epoch that is being read.
#[tokio::test(start_paused = true)]
async fn crash_cuts_large_snapshot() {
    let (world, delivery) = world::start_with_memory(1, Budget::new(4000)).await;
    world.world().growing_view = Some(ViewId(0));
    sleep(30 * SECOND).await;
    for pause in [0, 1, 5, 17] {
        let mut reader = Reader::new(&world, &delivery, &[0], None).await;
        let message = reader.subscription.next().await.unwrap();
        let Body::Snapshot { mut snapshots, .. } = message.body else { panic!("a snapshot comes first") };
        let (mut rows, mut pauses) = (Vec::new(), [pause, 1].into_iter());
        while let Some(batch) = snapshots[0].1.next_batch().await.expect("it is not cut short") {
            assert!(batch.counts.iter().all(|count| *count == 1));
            rows.extend((0..batch.len()).map(|row| [0, 1].map(|column| value_at(&batch.columns[column], row))));
            if let Some(pause) = pauses.next() {
                world.world().next_generation();
                sleep(pause * SECOND).await;
            }
        }
        let truth = world.world().history[message.epoch.0 as usize][0].clone();
        assert_eq!((rows.len(), pauses.len()), (truth.len(), 0));
        assert!(truth.into_iter().all(|(key, value)| rows.contains(&[Value::Int(key), Value::Int(value)])));
    }
}

#[tokio::test(start_paused = true)]
async fn short_poll_waits_for_rows() {
    for (state, seconds) in [(ClusterState::Healthy, 5), (ClusterState::Unavailable, 1)] {
        let (world, delivery) = world::start(1).await;
        world.world().state = state;
        sleep(SECOND).await;
        world.world().is_silent = true;
        let (mut reader, began) = (Reader::new(&world, &delivery, &[0], None).await, Instant::now());
        assert!(reader.subscription.poll(SECOND / 2).await.is_none());
        assert_eq!(began.elapsed().as_secs(), seconds);
    }
}

/// Part of the case `dead_pool_blocks_relays`.
#[tokio::test(start_paused = true)]
async fn no_snapshot_is_begun_while_the_workers_are_silent() {
    let (world, delivery, _) = start().await;
    let interest = Interest { views: vec!["v0".into()], after: Some(PublicEpoch(1)), ..Interest::default() };
    // She learns that the changes since her epoch are gone.
    drop(delivery.subscribe(interest.clone()).await.unwrap().next().await);
    world.world().is_silent = true;
    sleep(3 * SECOND).await;
    let mut subscription = delivery.subscribe(interest).await.unwrap();
    for _ in 0..40 {
        let message = timeout(SECOND, subscription.next()).await.unwrap().unwrap();
        assert!(matches!(message.body, Body::Progress));
    }
}
