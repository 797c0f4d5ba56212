//! What nodes send each other.

use bytes::Bytes;
use freshet_exchange::{Budget, Exchange, Route, Routing};
use freshet_protocol::{Epoch, Message, Rank, Stage};
use rand::prelude::*;

use super::damage::{damaged, decodes_damaged};

pub(super) fn message(rng: &mut SmallRng) -> bool {
    decodes_damaged::<Message>(rng)
}

/// Runs a few shuffles, in which some frames are damaged or come from the wrong peer. A refusal ends a generation.
pub(super) fn frame(rng: &mut SmallRng) -> bool {
    let members = rng.random_range(2..10);
    let routing = Routing::ALL[rng.random_range(0..Routing::ALL.len())];
    let (route, ranks) = (Route::new(&routing.topology(&vec![(); members])), || (0..members as u16).map(Rank));
    let budget = Budget { reserved: rng.random_range(1..10_000), lendable: rng.random_range(0..1000) };
    let mut exchanges: Vec<_> = ranks().map(|me| Exchange::new(me, route.clone(), budget)).collect();
    let shuffles = [(Epoch(1), Stage(1)), (Epoch(2), Stage(1)), (Epoch(1), Stage(2))];
    for (exchange, (epoch, stage)) in (0..members).flat_map(|member| shuffles.map(|shuffle| (member, shuffle))) {
        exchanges[exchange].send(
            epoch,
            stage,
            ranks().map(|_| Bytes::from(vec![7; rng.random_range(0..40)])).collect(),
        );
    }
    let harm = 0.1 / members as f64;
    while let Some((from, (to, frame))) = ranks().find_map(|from| Some((from, exchanges[from.index()].poll_frame()?))) {
        let frame = if rng.random_bool(harm) { damaged(frame, rng).into() } else { frame };
        let from = if rng.random_bool(harm / 10.0) { Rank(rng.random_range(0..12)) } else { from };
        if exchanges[to.index()].receive(from, frame).is_err() {
            return false;
        }
        for (epoch, stage) in shuffles {
            exchanges[to.index()].take(epoch, stage);
        }
    }
    true
}
