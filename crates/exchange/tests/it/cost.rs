//! What a level costs in frames and network delays.

use freshet_exchange::{Budget, Route};
use freshet_protocol::Rank;

use crate::cluster::{Cluster, epochs};

#[test]
fn an_empty_level_is_one_tiny_frame_for_each_peer() {
    for (members, hops, peers) in [(8, 1, 7), (100, 2, 18), (1000, 3, 27)] {
        let route = Route::new(members, hops);
        assert_eq!(route.peers(Rank(3)).len(), peers);
        let mut cluster = Cluster::new(route, Budget::default(), epochs(1, 1), Box::new(|_, _, _, _| 0));
        assert_eq!(cluster.run_in_step(1), usize::from(hops));
        assert_eq!(cluster.frames, (members * peers) as u64);
        assert!(cluster.frame_bytes <= 8 * cluster.frames);
    }
}

#[test]
fn ordinary_traffic_needs_no_more_frames_and_no_round_trips() {
    for (members, hops, peers) in [(4, 1, 3), (16, 2, 6), (27, 3, 6)] {
        // Over the run, each channel carries many times its reserve.
        let budget = Budget { reserved: 1_000_000, lendable: 0 };
        let mut cluster = Cluster::new(Route::new(members, hops), budget, epochs(100, 3), Box::new(|_, _, _, _| 600));
        assert_eq!(cluster.run_in_step(1), 300 * usize::from(hops));
        assert_eq!(cluster.frames, 300 * (members * peers) as u64);
    }
}

#[test]
fn a_burst_costs_one_round_trip() {
    let budget = Budget { reserved: 1000, lendable: 0 };
    let mut cluster = Cluster::new(Route::new(4, 1), budget, epochs(1, 1), Box::new(|_, _, _, _| 100_000));
    assert_eq!(cluster.run_in_step(1), 3);
}

#[test]
fn peers_are_mutual() {
    for (members, hops) in (1..60).flat_map(|members| [1, 2, 3].map(|hops| (members, hops))) {
        let route = Route::new(members, hops);
        for me in (0..members as u16).map(Rank) {
            assert!(route.peers(me).iter().all(|&peer| peer != me && route.peers(peer).contains(&me)));
        }
    }
}
