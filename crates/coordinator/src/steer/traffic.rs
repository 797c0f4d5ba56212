//! Chooses the exchange's route by how much it carries.
//!
//! Hubs save messages, which is what a large cluster's stages mostly wait for. But a group's bytes, except those that take
//! shortcuts, pass through one thread of its hub, so under heavy traffic the grid is better.
//! A change is a move in which no vnode moves.

use std::time::Duration;

use freshet_exchange::Routing;
use tokio::time::Instant;

use super::Roster;
use super::target::machines;
use crate::Config;
use crate::log::Members;

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Traffic must be too heavy for hubs in every review for this long, which a replay or a burst is not.
const HEAVY_FOR: Duration = Duration::from_secs(5);
/// And then under a third of that for this long.
const LIGHT_FOR: Duration = Duration::from_secs(60);

pub struct Traffic {
    forced: Option<Routing>,
    hub_bytes_per_second_max: u64,
    heavy: bool,
    /// Since when every review has contradicted `heavy`.
    contradicted: Option<Instant>,
    reviewed: Instant,
}

impl Traffic {
    /// It starts from what the last leader found.
    pub fn new(config: &Config, now: Instant, members: &Members) -> Traffic {
        let Config { routing: forced, hub_bytes_per_second_max, .. } = *config;
        let heavy = matches!(members.routing, Routing::Grid2 | Routing::Grid3);
        Traffic { forced, hub_bytes_per_second_max, heavy, contradicted: None, reviewed: now }
    }

    pub fn routing(&self, machines: &[&str]) -> Routing {
        self.forced.unwrap_or(if self.heavy {
            Routing::for_bulk(machines.len())
        } else {
            Routing::for_latency(machines)
        })
    }

    pub fn review(&mut self, now: Instant, roster: &Roster, members: &Members) {
        if now - self.reviewed < REVIEW_INTERVAL || members.workers.is_empty() {
            return;
        }
        let mut by_hub = vec![0u64; members.workers.len()];
        for (worker, hub) in members.workers.iter().zip(Routing::Hubs.topology(&machines(&members.workers)).hub_of) {
            let own = roster.process(worker).map_or(0, |known| known.vitals.hub_bytes_per_second);
            by_hub[hub.index()] = by_hub[hub.index()].saturating_add(own);
        }
        self.note(now, by_hub.into_iter().max().unwrap_or(0));
    }

    /// `busiest` is what the busiest hub carries, or would if there were hubs.
    fn note(&mut self, now: Instant, busiest: u64) {
        self.reviewed = now;
        let (contradicts, patience) = match self.heavy {
            true => (busiest < self.hub_bytes_per_second_max / 3, LIGHT_FOR),
            false => (busiest > self.hub_bytes_per_second_max, HEAVY_FOR),
        };
        if !contradicts {
            self.contradicted = None;
        } else if now - *self.contradicted.get_or_insert(now) >= patience {
            (self.heavy, self.contradicted) = (!self.heavy, None);
            tracing::info!(heavy = self.heavy, bytes_per_second = busiest, "the exchange's traffic has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_traffic_changes_the_route() {
        let config = Config { hub_bytes_per_second_max: 90, ..Config::new("c".into(), "c".into()) };
        let mut now = Instant::now();
        let mut traffic = Traffic::new(&config, now, &Members::default());
        let (light, heavy) = (Routing::Hubs, Routing::Grid2);
        let story =
            [(4, 900, light), (1, 90, light), (4, 900, light), (2, 91, heavy), (99, 30, heavy), (61, 29, light)];
        for (seconds, busiest, routing) in story {
            for _ in 0..seconds {
                now += REVIEW_INTERVAL;
                traffic.note(now, busiest);
            }
            assert_eq!((traffic.routing(&["m"; 300]), traffic.routing(&["m"; 5])), (routing, Routing::Direct));
        }
    }
}
