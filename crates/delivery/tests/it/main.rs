//! Delivery on a simulated clock, against a cluster that knows the right answer at every epoch.

mod deferrals;
mod relays;
mod streams;
mod world;

use std::time::Duration;

use freshet_client::{Message, Replica};
use freshet_delivery::{Delivery, Interest, Json, Subscription};
use freshet_protocol::{PublicEpoch, ViewId};
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};
use world::{EPOCH_INTERVAL, Handle, MESSAGE_RATE, Rows, VIEWS};

const SECOND: Duration = Duration::from_secs(1);

/// Checks each message against the interface, and what it then holds against the truth.
struct Reader {
    world: Handle,
    interest: Interest,
    subscription: Subscription,
    replica: Replica,
}

impl Reader {
    async fn new(world: &Handle, delivery: &Delivery, views: &[u32], value: Option<i64>) -> Reader {
        let filters = value.iter().map(|value| ("value".into(), value.to_string())).collect();
        let interest =
            Interest { views: views.iter().map(|id| format!("v{id}")).collect(), filters, ..Interest::default() };
        let subscription = delivery.subscribe(interest.clone()).await.unwrap();
        Reader { world: world.clone(), interest, subscription, replica: Replica::default() }
    }

    /// Hangs up, and comes back later.
    async fn leave(self, delivery: &Delivery, time: Duration) -> Reader {
        drop(self.subscription);
        sleep(time).await;
        let interest = Interest { after: self.replica.epoch().map(PublicEpoch), ..self.interest.clone() };
        Reader { subscription: delivery.subscribe(interest).await.unwrap(), ..self }
    }

    async fn next(&mut self) -> Message {
        let message = self.subscription.next().await.unwrap();
        self.take(message).await
    }

    async fn take(&mut self, message: freshet_delivery::Message) -> Message {
        let (mut json, mut bytes) = (Json::from(message), Vec::new());
        while !json.fill(&mut bytes).await.expect("no message is cut short") {}
        let message: Message = serde_json::from_slice(&bytes).unwrap();
        self.replica.apply(&message).unwrap();
        for (name, view) in self.replica.views() {
            let mut truth =
                self.world.world().history[message.epoch() as usize][name[1..].parse::<usize>().unwrap()].clone();
            truth.retain(|_, value| self.interest.filters.iter().all(|(_, wanted)| value.to_string() == *wanted));
            let held: Rows = view.rows().map(|row| (row[0].as_i64().unwrap(), row[1].as_i64().unwrap())).collect();
            assert_eq!((view.rows().count(), &held), (truth.len(), &truth), "{name} after {message:?}");
        }
        message
    }

    /// Reads on to the present. Gives the number of snapshots on the way.
    async fn catch_up(&mut self) -> usize {
        let (now, mut snapshots) = (self.world.world().history.len() as u64, 0);
        while self.replica.epoch() < Some(now) {
            snapshots += usize::from(matches!(self.next().await, Message::Snapshot { .. }));
        }
        snapshots
    }
}

#[test]
fn every_message_is_right_whatever_the_cluster_and_the_readers_do() {
    wander_through_mishaps(&[]);
}

#[test]
fn every_message_is_right_when_changes_must_be_read_in_pages() {
    wander_through_mishaps(&[0, 1, 4, 7].map(ViewId));
}

fn wander_through_mishaps(large_views: &[ViewId]) {
    for seed in 0..12 {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let (world, delivery) = world::start(seed).await;
            world.world().large_views = large_views.into();
            let readers =
                (0..2 + seed * 2).map(|reader| wander(&world, &delivery, SmallRng::seed_from_u64(seed << 8 | reader)));
            tokio::select! {
                biased;
                finished = timeout(3600 * SECOND, join_all(readers)) => drop(finished.expect("a reader is stuck")),
                () = misbehave(&world, SmallRng::seed_from_u64(seed)) => {}
            }
        });
    }
}

async fn wander(world: &Handle, delivery: &Delivery, mut random: SmallRng) {
    for _ in 0..3 {
        let count = random.random_range(1..4);
        let views = (0..VIEWS).choose_multiple(&mut random, count);
        let value = random.random_bool(0.4).then(|| random.random_range(1..4));
        let mut reader = Reader::new(world, delivery, &views, value).await;
        for _ in 0..8 {
            let time = EPOCH_INTERVAL * *[0, 1, 3, 20, 100, 170, 250, 700].choose(&mut random).unwrap();
            match random.random_range(0..4) {
                0 => sleep(time).await,
                1 => reader = reader.leave(delivery, time).await,
                2 => drop(timeout(time, reader.catch_up()).await),
                _ => {
                    if let Some(message) = reader.subscription.poll(time / 10).await {
                        reader.take(message).await;
                    }
                    reader = reader.leave(delivery, Duration::ZERO).await;
                }
            }
            reader.catch_up().await;
        }
    }
}

async fn misbehave(world: &Handle, mut random: SmallRng) {
    loop {
        let (stalled, mishaps, seconds) =
            *[(false, 0.0, 20), (false, 0.02, 10), (false, 0.3, 3), (true, 0.0, 4), (false, 1.0, 25), (true, 0.0, 70)]
                .choose(&mut random)
                .unwrap();
        world.world().stalled = stalled;
        world.world().mishaps = mishaps;
        sleep(SECOND * seconds).await;
        if random.random() {
            world.world().next_generation();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_comes_again_only_to_one_whose_changes_nobody_has() {
    let (world, delivery) = world::start(1).await;
    let absence = async |view, seconds| {
        let mut reader = Reader::new(&world, &delivery, &[view], None).await;
        reader.catch_up().await;
        reader.leave(&delivery, SECOND * seconds).await.catch_up().await
    };
    // The first two come back together, and the view that is over its budget must not spoil it for the other.
    assert_eq!(join_all([absence(0, 55), absence(1, 55), absence(2, 5), absence(3, 65)]).await, [1, 0, 0, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_view_whose_pages_are_slow_to_come_holds_up_only_its_own_subscribers() {
    let (world, delivery) = world::start(5).await;
    world.world().large_views = vec![ViewId(0)];
    let mut large = Reader::new(&world, &delivery, &[0, 1], None).await;
    let mut small = Reader::new(&world, &delivery, &[1], None).await;
    tokio::join!(large.catch_up(), small.catch_up());
    world.world().loses_pages = true;
    sleep(SECOND).await;
    let held = large.next().await.epoch();
    for _ in 0..50 {
        assert_eq!(timeout(SECOND, small.catch_up()).await, Ok(0));
    }
    assert!(matches!(large.next().await, Message::Progress { epoch, .. } if epoch == held));
    world.world().loses_pages = false;
    assert_eq!(large.catch_up().await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_view_can_be_followed_while_others_hold_the_whole_budget() {
    let (world, delivery) = world::start(6).await;
    sleep(10 * SECOND).await;
    // Both the rows and the changes of this view come in pages.
    world.world().large_views = vec![ViewId(3)];
    let mut reader = Reader::new(&world, &delivery, &[3], None).await;
    let mut others = reader.subscription.memory().claim();
    others.force(others.budget().capacity());
    assert!(matches!(reader.next().await, Message::Snapshot { .. }));
    for _ in 0..100 {
        assert_eq!(timeout(2 * SECOND, reader.catch_up()).await, Ok(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_whose_changes_never_fit_is_followed_by_snapshots() {
    let (world, delivery) = world::start(7).await;
    sleep(10 * SECOND).await;
    world.world().large_views = vec![ViewId(0)];
    world.world().claimed_change_bytes = Some(1 << 40);
    world.world().page_delay_epochs = 15;
    for views in [&[0][..], &[1, 0, 2]] {
        let mut reader = Reader::new(&world, &delivery, views, None).await;
        for _ in 0..5 {
            assert!(timeout(20 * SECOND, reader.catch_up()).await.expect("a snapshot comes") > 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_stall_progress_comes_every_second_and_tells_the_lag() {
    let (world, delivery) = world::start(2).await;
    let mut reader = Reader::new(&world, &delivery, &[1], None).await;
    reader.catch_up().await;
    world.world().stalled = true;
    let start = Instant::now();
    while start.elapsed() < 10 * SECOND {
        let message = timeout(SECOND, reader.next()).await.unwrap();
        assert!(Duration::from_millis(message.lag_ms().unwrap()) >= start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_costs_the_workers_no_more_questions_than_one_subscriber_of_each_view() {
    let questions = async |crowd: u32| {
        let (world, delivery) = world::start(3).await;
        let arrive = async |number: u32| {
            let mut reader =
                Reader::new(&world, &delivery, &[number % VIEWS], Some(number.into()).filter(|_| number >= VIEWS))
                    .await;
            reader.catch_up().await;
            reader.leave(&delivery, 40 * SECOND).await.catch_up().await;
        };
        join_all((0..crowd).map(arrive)).await;
        world.world().questions
    };
    let (few, many) = (questions(VIEWS).await, questions(5000).await);
    assert!(many <= few + few / 20, "{many} questions for a crowd, and {few} for a few");
}

/// When each of a crowd got its messages over three seconds, once all have settled, in milliseconds.
async fn arrivals(crowd: u32) -> Vec<Vec<u128>> {
    let ((_world, delivery), start) = (world::start(4).await, Instant::now());
    let listen = |_| {
        let delivery = delivery.clone();
        tokio::spawn(async move {
            let interest = Interest { views: vec!["v1".into()], ..Interest::default() };
            let (mut subscription, mut times) = (delivery.subscribe(interest).await.unwrap(), Vec::new());
            while start.elapsed() < 5 * SECOND {
                subscription.next().await;
                times.push(start.elapsed().as_millis());
            }
            times.into_iter().filter(|time| (2000..5000).contains(time)).collect()
        })
    };
    try_join_all((0..crowd).map(listen)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_few_get_every_epoch_and_a_crowd_is_spread_evenly() {
    // The last crowd is too large for the rate, and is served every 400 ms all the same.
    for (crowd, gap_ms) in [(100, 100), (MESSAGE_RATE / 4, 250), (MESSAGE_RATE, 400)] {
        let arrivals = arrivals(crowd).await;
        let gaps = arrivals.iter().flat_map(|times| times.windows(2).map(|pair| pair[1] - pair[0]));
        assert_eq!(gaps.clone().find(|gap| gap.abs_diff(gap_ms) > 10), None, "among {crowd}");
        let mut all = arrivals.concat();
        all.sort_unstable();
        let burst = all.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap();
        assert!(burst <= 150, "{burst} of {crowd} were woken together");
    }
}
