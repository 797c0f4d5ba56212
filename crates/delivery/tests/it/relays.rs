//! Snapshots of a view that does not fit into the gateway. View 0 comes in two pages from each worker.

use freshet_client::Message;
use freshet_delivery::{Delivery, Interest};
use freshet_limits::Budget;
use freshet_protocol::PublicEpoch;
use futures::future::join;
use tokio::time::{sleep, timeout};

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
        assert!(matches!(message.body, freshet_delivery::Body::Progress));
    }
}
