//! Frames come from outside, so they get errors, never panics.

use bytes::Bytes;
use freshet_exchange::{Budget, Exchange, ExchangeError, Routing};
use freshet_protocol::{Epoch, Rank, Stage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::{any_route, route};

fn first_frame(budget: Budget) -> Bytes {
    let mut sender = Exchange::new(Rank(1), route(2, Routing::Direct), budget);
    sender.send(Epoch(1), Stage(1), vec![Bytes::from(vec![0; 100]); 2]);
    sender.poll_frame().unwrap().1
}

#[test]
fn each_breach_has_its_error() {
    let frame = first_frame(Budget::default());
    let mut receiver = Exchange::new(Rank(0), route(2, Routing::Direct), Budget::default());
    assert_eq!(receiver.receive(Rank(1), frame.slice(..50)), Err(ExchangeError::Malformed));
    assert_eq!(receiver.receive(Rank(9), frame.clone()), Err(ExchangeError::Misrouted));
    assert_eq!(receiver.receive(Rank(1), frame.clone()), Ok(()));
    let repeated = ExchangeError::OutOfOrder { epoch: Epoch(1), stage: Stage(1) };
    assert_eq!(receiver.receive(Rank(1), frame.clone()), Err(repeated));

    let mut frugal = Exchange::new(Rank(0), route(2, Routing::Direct), Budget { reserved: 240, lendable: 0 });
    assert_eq!(frugal.receive(Rank(1), frame), Err(ExchangeError::CreditExceeded { bytes: 100, available: 10 }));
}

#[test]
fn damaged_repeated_and_misdelivered_frames_never_panic() {
    for seed in 0..3000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let members = rng.random_range(2..12u16);
        let route = any_route(members.into(), &mut rng);
        let budget = Budget { reserved: rng.random_range(0..2000), lendable: rng.random_range(0..50) };
        let mut exchanges: Vec<_> = (0..members).map(|rank| Exchange::new(Rank(rank), route.clone(), budget)).collect();
        let mut sent = vec![0; members.into()];
        for _ in 0..300 {
            let from = Rank(rng.random_range(0..members));
            let sender = &mut exchanges[from.index()];
            if rng.random_bool(0.1) {
                sent[from.index()] += 1;
                let payloads = (0..members).map(|_| vec![1; rng.random_range(0..9)].into()).collect();
                sender.send(Epoch(sent[from.index()]), Stage(1), payloads);
            }
            sender.take(Epoch(rng.random_range(1..4)), Stage(1));
            sender.waiting_for();
            let Some((mut to, frame)) = sender.poll_frame() else { continue };
            let mut frame = frame.to_vec();
            let at = rng.random_range(0..frame.len());
            match rng.random_range(0..12) {
                0 => frame[at] = rng.random_range(0..4),
                1 => frame[at] = rng.random(),
                2 => drop(frame.splice(at..=at, [0xff; 9].into_iter().chain([1]))),
                3 => to = Rank(rng.random_range(0..members)),
                _ => {}
            }
            for _ in 0..1 + u8::from(rng.random_bool(0.05)) {
                let _ = exchanges[to.index()].receive(from, frame.clone().into());
            }
        }
    }
}
