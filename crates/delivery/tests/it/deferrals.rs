//! Deltas of epochs whose changes the gateway can't hold together. The workers say that each change takes 40 MB.

use std::time::Duration;

use freshet_client::Message;
use freshet_delivery::{Body, Delivery, Interest};
use freshet_limits::{Budget, Claim};
use freshet_protocol::{PublicEpoch, ViewId};
use futures::future::join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep, timeout};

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

/// Polls until she has a message for a later epoch than `past`, and gives it. No call may take longer than its wait,
/// or than the 5 s for which a recall is awaited.
async fn poll_past(past: u64, mut reader: Reader, delivery: &Delivery, wait: Duration, pause: Duration) -> Message {
    let mut after = reader.replica.epoch().map(PublicEpoch);
    loop {
        drop(reader.subscription);
        sleep(pause).await;
        reader.subscription = delivery.subscribe(Interest { after, ..reader.interest.clone() }).await.unwrap();
        let began = Instant::now();
        let message = reader.subscription.poll(wait).await;
        assert!(began.elapsed() <= wait.max(5 * SECOND) + SECOND, "it took {:?} for {wait:?}", began.elapsed());
        after = reader.subscription.held();
        match message {
            Some(message) if message.epoch.0 > past => return reader.take(message).await,
            Some(message) => assert!(matches!(reader.take(message).await, Message::Delta { .. })),
            None => reader
                .replica
                .apply(&Message::Progress { epoch: after.unwrap().0, lag_ms: 0, source_lag_ms: 0 })
                .unwrap(),
        }
    }
}

/// The workers keep her changes for a minute, so it is not their loss that ends her wait.
#[tokio::test(start_paused = true)]
async fn poll_outlasts_its_wait() {
    for (wait, pause) in [(0, 1), (0, 12), (5, 0), (10, 0)] {
        // Only the larger budget has room for her delta, once she counts as one who is behind.
        for (bytes, has_room) in [(32 << 10, false), (160 << 10, true)] {
            let (world, delivery) = world::start_with_memory(3, Budget::new(bytes)).await;
            let mut reader = Reader::new(&world, &delivery, &[1], None).await;
            reader.catch_up().await;
            let past = world.world().history.len() as u64 - 1;
            world.world().growing_view = Some(ViewId(1));
            sleep(SECOND).await;
            let mut of_others = reader.subscription.memory().claim();
            of_others.force(1 << 30);
            let polls = poll_past(past, reader, &delivery, wait * SECOND, pause * SECOND);
            let message = timeout(55 * SECOND, polls).await.expect("she gets a message in the end");
            assert_eq!(matches!(message, Message::Delta { .. }), has_room);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_poller_whose_deferred_delta_never_has_room_gets_a_snapshot() {
    // One who calls seldom needs a recall, for which there is no room either, until the workers have forgotten her changes.
    for (wait, pause, patience) in [(0, 1, 55), (5, 0, 55), (0, 12, 120)] {
        let (world, delivery, mut of_others) = start(3).await;
        let mut reader = Reader::new(&world, &delivery, &[1, 2], None).await;
        reader.catch_up().await;
        let past = reader.replica.epoch().unwrap();
        sleep(2 * SECOND).await;
        of_others.force(150 << 20);
        let polls = poll_past(past, reader, &delivery, wait * SECOND, pause * SECOND);
        let message = timeout(patience * SECOND, polls).await.expect("she gets a message in the end");
        assert!(matches!(message, Message::Snapshot { .. }), "{message:?}");
    }
}
