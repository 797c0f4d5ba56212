//! A stream says only what is true, says it in time, and ends only when it must.

use std::sync::Arc;

use freshet_client::Message;
use freshet_delivery::{Body, Definition, Delivery, Interest, LivePlan, Planner, Refusal, UnfitQuery, Version};
use freshet_limits::Budget;
use freshet_live::Query;
use freshet_plan::{Op, Plan, Relation};
use freshet_protocol::results::{Failure, Question, Reply, Source};
use freshet_protocol::{Epoch, PublicEpoch, TeamId, ViewId};
use futures::future::{BoxFuture, join_all};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::world::{self, Handle};
use crate::{Reader, SECOND, misbehave};

/// Reads each view through a live query, as a reader with a row policy does. Planners with different numbers share no query.
#[derive(Debug)]
struct WholeViews(u32);

impl Planner for WholeViews {
    fn complete_from(&self) -> freshet_protocol::Epoch {
        freshet_protocol::Epoch(0)
    }

    fn obeys_policies(&self) -> bool {
        false
    }

    fn reader(&self) -> String {
        String::new()
    }

    fn plan(
        &self,
        version: Arc<Version>,
        views: Vec<(String, ViewId)>,
        _resumes: bool,
    ) -> BoxFuture<'_, Result<Vec<Result<LivePlan, UnfitQuery>>, Refusal>> {
        let plan = |(name, id): (String, ViewId)| {
            let (columns, source) = (version.catalog.views[&id].columns.clone(), Source::View(id));
            let plan = Plan { op: Op::View(id), inputs: Vec::new(), types: columns.iter().map(|it| it.ty).collect() };
            let query = Query::new(&plan, source, &columns, None);
            let key = version.catalog.views[&id].materialized.as_ref().unwrap().key.clone();
            let plan = Plan { op: Op::View(ViewId(id.0 + self.0)), ..plan };
            let definition = Definition { name, columns, key, plan, source, row_filter: None };
            LivePlan {
                definition,
                query,
                declared: Default::default(),
                relations: vec![Relation::View(id)],
                named: [(version.catalog.views[&id].name.clone(), Relation::View(id))].into(),
                calls_functions: false,
                row_filter_id: None,
                claims_id: None,
                memory: None,
            }
        };
        Box::pin(std::future::ready(Ok(views.into_iter().map(plan).map(Ok).collect())))
    }
}

pub async fn reader(world: &Handle, delivery: &Delivery, view: u32, interest: Interest) -> Reader {
    let interest = Interest { views: vec![format!("v{view}")], ..interest };
    let subscription = delivery.subscribe(interest.clone()).await.unwrap();
    Reader { world: world.clone(), interest, subscription, replica: Default::default() }
}

pub fn live() -> Interest {
    Interest { planner: Some(Arc::new(WholeViews(0))), ..Interest::default() }
}

/// The ring reaches back 15 s, so each of these messages needs a recall.
#[tokio::test(start_paused = true)]
async fn every_ms_never_delivers() {
    let (world, delivery) = world::start(1).await;
    for interest in [Interest::default(), live()] {
        let mut reader = reader(&world, &delivery, 1, Interest { every: 20 * SECOND, ..interest }).await;
        reader.next().await;
        for _ in 0..3 {
            let (began, message) = (Instant::now(), reader.next().await);
            assert!(message.lag_ms() < Some(1000), "{message:?}");
            assert!((20 * SECOND..21 * SECOND).contains(&began.elapsed()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_cursor_never_gets_rows() {
    let (world, delivery) = world::start(1).await;
    let mut reader = reader(&world, &delivery, 1, Interest::default()).await;
    for _ in 0..4 {
        let message = reader.next().await;
        assert!(message.lag_ms() < Some(1000), "{message:?}");
        sleep(20 * SECOND).await;
    }
}

/// A message that stops short of the newest epoch is followed by the rest at once, whatever held the rest back.
#[tokio::test(start_paused = true)]
async fn every_ms_falls_behind() {
    let (world, delivery) = world::start(1).await;
    let mut reader = reader(&world, &delivery, 0, Interest { every: 18 * SECOND, ..Interest::default() }).await;
    let held = reader.next().await.epoch();
    tokio::join!(async { assert_eq!(reader.next().await.epoch(), held) }, async {
        sleep(17 * SECOND).await;
        world.world().mishaps = 1.0;
    });
    world.world().mishaps = 0.0;
    assert!(timeout(10 * SECOND, reader.next()).await.expect("she owes no rest").epoch() > held);
}

/// Also poller_sent_back_to_zero and silent_until_first_snapshot.
#[tokio::test(start_paused = true)]
async fn resumer_hears_nothing() {
    let (world, delivery) = world::start(1).await;
    sleep(SECOND).await;
    // The view was defined after the epoch that she holds, so she needs a snapshot. The workers do not give one.
    let held = PublicEpoch(world.world().history.len() as u64 - 1);
    world.world().redefine();
    sleep(SECOND).await;
    world.world().mishaps = 1.0;
    let resuming = Interest { after: Some(held), ..Interest::default() };
    let mut stream = reader(&world, &delivery, 1, resuming.clone()).await.subscription;
    for _ in 0..5 {
        let message = timeout(SECOND, stream.next()).await.expect("one comes every second").unwrap();
        assert!(matches!(message.body, Body::Progress) && message.epoch == held);
    }
    let mut poller = reader(&world, &delivery, 1, resuming).await.subscription;
    assert!(poller.poll(SECOND).await.is_none());
    assert_eq!(poller.held(), Some(held));
}

/// Also resumed_table_stays_failed, since a table's changes come through the same kind of channel.
#[tokio::test(start_paused = true)]
async fn rescued_view_stays_failed() {
    let (world, delivery) = world::start(1).await;
    for interest in [Interest::default(), live()] {
        let mut first = reader(&world, &delivery, 1, interest.clone()).await;
        first.catch_up().await;
        world.world().failure = Some(Failure::out_of_memory(ViewId(1)));
        sleep(SECOND).await;
        world.world().failure = None;
        let mut second = reader(&world, &delivery, 1, interest).await;
        assert!(matches!(second.next().await, Message::Snapshot { .. }));
        assert_eq!(second.catch_up().await, 0);
        while !matches!(first.subscription.next().await.unwrap().body, Body::End(_)) {}
    }
}

#[tokio::test(start_paused = true)]
async fn replaced_view_is_called_dropped() {
    let (world, delivery) = world::start(1).await;
    let mut reader = reader(&world, &delivery, 1, Interest::default()).await;
    reader.catch_up().await;
    // The workers have let go of the view, and the gateway can't learn what has become of its name.
    world.world().ignores_requests = true;
    world.world().failure = Some(Failure::dropped(ViewId(1)));
    for _ in 0..20 {
        let message = timeout(SECOND, reader.subscription.next()).await.expect("one comes every second").unwrap();
        assert!(!matches!(message.body, Body::End(_)));
    }
}

/// Also big_epoch_ends_bystanders.
#[tokio::test(start_paused = true)]
async fn small_live_query_is_ended() {
    let (world, delivery) = world::start(1).await;
    sleep(10 * SECOND).await;
    let mut standing = reader(&world, &delivery, 0, live()).await;
    standing.catch_up().await;
    let mut others = standing.subscription.memory().claim();
    others.force(2 * others.budget().capacity());
    let mut newcomer = reader(&world, &delivery, 1, live()).await;
    assert!(matches!(newcomer.next().await, Message::Snapshot { .. }));
    for _ in 0..100 {
        assert!(!matches!(standing.next().await, Message::End { .. }));
        assert!(!matches!(newcomer.next().await, Message::End { .. }));
    }
}

/// So many queries need more than their reserve. The memory that they wait for is never let go.
#[tokio::test(start_paused = true)]
async fn live_queries_wait_for_memory() {
    for excess in [16 << 20, 1 << 30] {
        let (world, delivery) = world::start(1).await;
        sleep(10 * SECOND).await;
        let mut others = reader(&world, &delivery, 1, Interest::default()).await.subscription.memory().claim();
        others.force(others.budget().capacity() + excess);
        let (world, delivery) = (&world, &delivery);
        let subscribe = |number| async move {
            let interest = Interest { planner: Some(Arc::new(WholeViews(number))), ..Interest::default() };
            let mut reader = reader(world, delivery, 1, interest).await;
            assert!(matches!(reader.next().await, Message::Snapshot { .. }));
            reader
        };
        timeout(100 * SECOND, join_all((0..2100).map(subscribe)))
            .await
            .unwrap_or_else(|_| panic!("they stand still with {excess} bytes too many"));
    }
}

/// On so small a gateway, a query computes the changes of only a few seconds at a time.
#[tokio::test(start_paused = true)]
async fn live_queries_go_on_a_few_changes_at_a_time() {
    for seed in 0..8 {
        let memory = Budget::new(16 << 10);
        let (world, delivery) = world::start_with_memory(seed, memory.clone()).await;
        let has_faults = seed % 2 == 1;
        let wander = async |number| {
            let mut random = SmallRng::seed_from_u64(seed << 8 | number);
            let views = (1..4).choose_multiple(&mut random, 2).iter().map(|id| format!("v{id}")).collect();
            let interest = Interest { views, ..live() };
            let subscription = delivery.subscribe(interest.clone()).await.unwrap();
            let mut reader = Reader { world: world.clone(), interest, subscription, replica: Default::default() };
            reader.catch_up().await;
            for _ in 0..8 {
                let time = SECOND * *[0, 1, 4, 20, 40].choose(&mut random).unwrap();
                if random.random() {
                    reader = reader.leave(&delivery, time).await;
                } else {
                    sleep(time).await;
                }
                assert!(reader.catch_up().await == 0 || has_faults, "a needless snapshot, with seed {seed}");
            }
        };
        let fill_now_and_then = async {
            let mut others = memory.claim();
            for bytes in [0, 1 << 30].into_iter().cycle() {
                others.force(bytes);
                sleep(4 * SECOND).await;
            }
        };
        tokio::select! {
            biased;
            done = timeout(3600 * SECOND, join_all((0..1 + seed).map(wander))) => drop(done.expect("a reader is stuck")),
            () = misbehave(&world, SmallRng::seed_from_u64(seed)), if has_faults => {}
            () = fill_now_and_then, if has_faults => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn second_snapshot_is_ended() {
    let (world, delivery) = world::start(1).await;
    sleep(10 * SECOND).await;
    let mut others = reader(&world, &delivery, 1, Interest::default()).await.subscription.memory().claim();
    others.force(2 * others.budget().capacity());
    // The rows of this view come in pages.
    let subscribe = async { reader(&world, &delivery, 3, Interest::default()).await.next().await };
    let (message, ()) = tokio::join!(subscribe, async {
        sleep(20 * SECOND).await;
        drop(others);
    });
    assert!(matches!(message, Message::Snapshot { .. }), "{message:?}");
}

/// The ring of a view that has moved, or whose changes come in pages, may end before the epoch that a query is read at.
#[tokio::test(start_paused = true)]
async fn moving_view_crashes_gateway() {
    let (world, delivery) = world::start(1).await;
    world.world().large_views = vec![ViewId(0)];
    let mut watcher = reader(&world, &delivery, 0, Interest::default()).await;
    watcher.catch_up().await;
    world.world().loses_pages = true;
    sleep(SECOND).await;
    let mut query = reader(&world, &delivery, 0, live()).await;
    assert!(timeout(SECOND, query.next()).await.is_err(), "it waits for the ring");
    world.world().loses_pages = false;
    assert!(matches!(query.next().await, Message::Snapshot { .. }));
    query.catch_up().await;
}

#[tokio::test(start_paused = true)]
async fn dead_replica_blocks_resuming() {
    let (world, _delivery) = world::start(1).await;
    sleep(70 * SECOND).await;
    let uplink = world.world().uplink.as_ref().unwrap().among(["default", "dead"].map(TeamId::first));
    let views = [ViewId(1)].into_iter().collect();
    let asked = uplink.ask(Question::Changes { views, after: Epoch(1), upto: Epoch(2), bytes_max: 1000 });
    let answers = timeout(10 * SECOND, asked).await.expect("the dead pool is not awaited").answers;
    assert_eq!(answers[0].reply, Reply::TooOld);
}

/// The workers keep the changes of view 0 for 20 s. A poller comes back from another gateway, to a query that has stood still.
#[tokio::test(start_paused = true)]
async fn live_query_gets_needless_snapshot() {
    let (world, delivery) = world::start(1).await;
    let mut idle = reader(&world, &delivery, 0, live()).await;
    idle.catch_up().await;
    let mut roaming = reader(&world, &delivery, 0, Interest::default()).await;
    sleep(30 * SECOND).await;
    roaming.catch_up().await;
    roaming.interest.planner = live().planner;
    assert_eq!(roaming.leave(&delivery, SECOND).await.catch_up().await, 0);
}
