//! Everything arrives, within the budget, whatever the timing.

use freshet_exchange::{Budget, Routing};
use freshet_protocol::{Epoch, Rank};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, Sizes, any_route, epochs, route};

/// Payload sizes that are mostly zero or small, and now and then `most` bytes.
fn skewed(seed: u64, most: usize) -> Sizes {
    Box::new(move |epoch, stage, from, to| {
        let key = [epoch.0, stage.0.into(), from as u64, to as u64];
        let hash =
            key.iter().fold(seed, |hash, part| (hash ^ part).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29));
        [0, 0, 0, 1, 2, most / 10, most / 3, most][hash as usize % 8]
    })
}

/// Epochs that skip numbers and differ in their number of stages.
fn uneven_epochs(rng: &mut StdRng) -> Vec<(Epoch, u16)> {
    let (mut epoch, mut stages) = (0, 3);
    let next = |_| {
        epoch += rng.random_range(1..4);
        if rng.random_bool(0.2) {
            stages = rng.random_range(1..5);
        }
        (Epoch(epoch), stages)
    };
    (0..8).map(next).collect()
}

#[test]
fn one_byte_of_credit_is_enough_with_relays_and_open_epochs() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let route = any_route(rng.random_range(1..15), &mut rng);
        let budget = Budget { reserved: 0, lendable: [0, 0, 3, 50][rng.random_range(0..4)] };
        Cluster::new(route, budget, uneven_epochs(&mut rng), skewed(seed, 20)).run_at_random(seed, 5);
    }
}

#[test]
fn no_worker_holds_more_than_its_budget() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let route = any_route(rng.random_range(2..30), &mut rng);
        let budget = Budget { reserved: 10_000, lendable: rng.random_range(0..20_000) };
        let mut cluster = Cluster::new(route, budget, uneven_epochs(&mut rng), skewed(seed, 1000));
        cluster.run_at_random(seed, 8);
        assert!(cluster.most_held <= budget.reserved + budget.lendable, "seed {seed}");
    }
}

#[test]
fn payloads_larger_than_a_frame_arrive_whole() {
    for routing in Routing::ALL {
        Cluster::new(route(7, routing), Budget::default(), epochs(2, 1), skewed(1, 3_000_000)).run_at_random(1, 2);
    }
}

#[test]
fn a_slow_sender_among_300_neither_floods_the_receiver_nor_stops_the_others() {
    const SLOW: usize = 7;
    let budget = Budget { reserved: 400_000, lendable: 900_000 };
    let to_first: Sizes = Box::new(|_, _, _, to| if to == 0 { 1000 } else { 0 });
    let mut cluster = Cluster::new(route(301, Routing::Direct), budget, epochs(12, 1), to_first);
    for tick in 1..=60 {
        for worker in (0..301).filter(|&worker| worker != SLOW || tick % 5 == 0) {
            cluster.begin(worker, usize::MAX);
        }
        while cluster.deliver_wave() | (0..301).fold(false, |any, worker| cluster.resume(worker) | any) {}

        if tick == 4 {
            // The slow one has sent nothing yet. The due epoch and three more have come from every other sender.
            assert!((1..301).all(|worker| cluster.exchanges[worker].queued_bytes() == 0));
            assert_eq!(cluster.exchanges[0].waiting_for(), [Rank(SLOW as u16)]);
        }
        if tick == 12 {
            // Now the budget is used up, and all senders are held back equally.
            let queued = || (1..301).filter(|&w| w != SLOW).map(|w| cluster.exchanges[w].queued_bytes());
            let (least, most) = (queued().min().unwrap(), queued().max().unwrap());
            assert!(least > 0 && most - least <= 1000, "{least} to {most}");
        }
    }
    assert!((0..301).all(|worker| cluster.is_finished(worker)));
    assert!((budget.lendable..=budget.reserved + budget.lendable).contains(&cluster.most_held));
}
