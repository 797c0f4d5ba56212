//! Deltas of epochs whose changes the gateway can't hold together. The workers say that each change takes 40 MB.

use freshet_delivery::{Body, Delivery};
use freshet_limits::{Budget, Claim};
use freshet_protocol::ViewId;
use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::{sleep, timeout};

use crate::streams::{live, reader};
use crate::world::{self, Handle, VIEWS};
use crate::{Reader, SECOND, wander};

/// A gateway with room for one such change, and the claim that takes the rest of its memory.
async fn start(seed: u64) -> (Handle, Delivery, Claim) {
    let memory = Budget::new(96 << 20);
    let (world, delivery) = world::start_with_memory(seed, memory.clone()).await;
    world.world().large_views = (0..VIEWS).map(ViewId).collect();
    world.world().claimed_change_bytes = Some(40_000_000);
    let mut of_others = memory.claim();
    of_others.force(90 << 20);
    sleep(SECOND).await;
    (world, delivery, of_others)
}

#[tokio::test(start_paused = true)]
async fn big_epochs_together_force_snapshot() {
    let (world, delivery, _of_others) = start(1).await;
    let readers = [
        Reader::new(&world, &delivery, &[0, 1, 2, 3], None).await,
        Reader::new(&world, &delivery, &[3, 2, 1], Some(2)).await,
        reader(&world, &delivery, 1, live()).await,
    ];
    let follow = async |mut reader: Reader| {
        assert_eq!(reader.catch_up().await, 1);
        for seconds in [0, 1, 5, 17] {
            sleep(seconds * SECOND).await;
            assert_eq!(reader.catch_up().await, 0);
            world.world().next_generation();
            reader = reader.leave(&delivery, seconds * SECOND).await;
            assert_eq!(reader.catch_up().await, 0);
        }
    };
    timeout(600 * SECOND, join_all(readers.map(follow))).await.expect("no reader is stuck");
}

#[tokio::test(start_paused = true)]
async fn every_deferred_delta_is_right() {
    let (world, delivery, _of_others) = start(2).await;
    let readers = (0..6).map(|seed| wander(&world, &delivery, SmallRng::seed_from_u64(seed)));
    timeout(3600 * SECOND, join_all(readers)).await.expect("no reader is stuck");
}

#[tokio::test(start_paused = true)]
async fn progress_goes_on_while_a_deferred_delta_waits_for_room_or_for_the_workers() {
    let (world, delivery, mut of_others) = start(3).await;
    let mut reader = Reader::new(&world, &delivery, &[1, 2], None).await;
    reader.catch_up().await;
    for is_silent in [false, true] {
        sleep(2 * SECOND).await;
        of_others.force(if is_silent { 90 << 20 } else { 150 << 20 });
        world.world().is_silent = is_silent;
        for _ in 0..20 {
            let message = timeout(SECOND, reader.subscription.next()).await.unwrap().unwrap();
            assert!(matches!(message.body, Body::Progress));
        }
        of_others.force(90 << 20);
        world.world().is_silent = false;
        assert_eq!(reader.catch_up().await, 0);
    }
}
