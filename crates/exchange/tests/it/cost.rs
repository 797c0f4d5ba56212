//! What a stage costs in frames and network delays.

use freshet_exchange::Budget;
use freshet_exchange::Routing::{self, Direct, Hubs};
use freshet_protocol::{Epoch, Rank, Stage};

use crate::cluster::{Cluster, epochs, route};

#[test]
fn an_empty_stage_is_one_tiny_frame_for_each_peer() {
    let route = route(8, Direct);
    assert_eq!(route.peers(Rank(3)).len(), 7);
    let mut cluster = Cluster::new(route, Budget::default(), epochs(1, 1), Box::new(|_, _, _, _| 0));
    assert_eq!((cluster.run_in_step(1), cluster.frames), (1, 8 * 7));
    assert!(cluster.frame_bytes <= 8 * cluster.frames);
}

#[test]
fn ordinary_traffic_needs_no_more_frames_and_no_round_trips() {
    for (members, routing, hops, frames, bytes) in [(4, Direct, 1, 12, 600), (20, Hubs, 3, 44, 30)] {
        // Over the run, each channel carries many times its reserve.
        let (budget, sizes) = (Budget { reserved: 2_000_000, lendable: 0 }, Box::new(move |_, _, _, _| bytes));
        let mut cluster = Cluster::new(route(members, routing), budget, epochs(100, 3), sizes);
        assert_eq!((cluster.run_in_step(1), cluster.frames), (300 * hops, 300 * frames));
    }
}

#[test]
fn a_member_behind_a_hub_sends_and_gets_one_frame_a_stage() {
    let route = route(180, Hubs);
    assert_eq!(route.peers(Rank(36 + 7)), [Rank(7)], "the hub is on its machine");
    let mut cluster = Cluster::new(route, Budget::default(), epochs(3, 2), Box::new(|_, _, _, _| 50));
    assert_eq!(cluster.run_in_step(1), 6 * 3);
    assert_eq!(cluster.frames, 6 * 36 * (2 * 4 + 35));
}

#[test]
fn no_hub_among_a_thousand_members_has_more_than_64_peers() {
    let route = route(1000, Hubs);
    assert!((0..1000).all(|rank| route.peers(Rank(rank)).len() <= 64));
}

#[test]
fn only_a_large_payload_takes_a_frame_of_its_own_past_the_hubs() {
    let cost = |large: usize| {
        let sizes = Box::new(move |_, _, from, to| if (from, to) == (10, 17) { large } else { 50 });
        let mut cluster = Cluster::new(route(20, Hubs), Budget::default(), epochs(1, 1), sizes);
        assert_eq!(cluster.run_in_step(1), 3);
        (cluster.frames, cluster.frame_bytes)
    };
    let ((frames, bytes), relayed, direct) = (cost(50), cost(10_050), cost(20_050));
    assert_eq!([frames, relayed.0, direct.0], [44, 44, 45]);
    assert_eq!([relayed.1, direct.1].map(|more| (more - bytes + 500) / 1000), [3 * 10, 20]);
}

#[test]
fn a_small_team_has_hubs_only_where_they_add_no_hop_between_machines() {
    let routing =
        |members: usize, machines| Routing::suiting(&Vec::from_iter((0..members).map(|rank| rank % machines)));
    assert_eq!(
        [routing(5, 1), routing(6, 1), routing(24, 4), routing(24, 24), routing(40, 40)],
        [Direct, Hubs, Hubs, Direct, Hubs]
    );
}

#[test]
fn a_burst_costs_one_round_trip() {
    let budget = Budget { reserved: 1000, lendable: 0 };
    let mut cluster = Cluster::new(route(4, Direct), budget, epochs(1, 1), Box::new(|_, _, _, _| 100_000));
    assert_eq!(cluster.run_in_step(1), 3);
}

#[test]
fn a_stage_that_is_always_large_costs_a_round_trip_only_once() {
    let (budget, members, count) = (Budget { reserved: 640_000, lendable: 640_000 }, 21, 20);
    // The second stage's payloads are two to three times their reserve.
    let sizes = Box::new(|epoch: Epoch, stage: Stage, from, to| match stage {
        Stage(2) => 2800 + (epoch.0 as usize * 7 + from * 3 + to) % 5 * 300,
        _ => 100,
    });
    let mut cluster = Cluster::new(route(members, Direct), budget, epochs(count, 3), sizes);
    let (waves, links) = (cluster.run_in_step(1) as u64, (members * (members - 1)) as u64);
    assert_eq!(waves, 3 * count + 2);
    assert!(cluster.frames <= (3 * count + 3) * links, "{} frames", cluster.frames);
}

#[test]
fn peers_are_mutual() {
    for (members, routing) in (1..60).flat_map(|members| Routing::ALL.map(|routing| (members, routing))) {
        let route = route(members, routing);
        for me in (0..members as u16).map(Rank) {
            assert!(route.peers(me).iter().all(|&peer| peer != me && route.peers(peer).contains(&me)));
        }
    }
}
