//! Counts what the cluster achieves under a load, and what its controllers do meanwhile.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::Name;
use freshet_protocol::status::{WorkerState, WorkerStatus};
use freshet_protocol::team::Replica;
use freshet_uplink::Placement;
use tokio::time::{Instant, sleep};

use super::Costs;
use super::traffic::Batch;
use crate::world::World;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const MINUTE: Duration = Duration::from_secs(60);

/// What happened in one span of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Figures {
    /// Of those that were shown.
    pub events_per_second: f64,
    /// What those cost to compute and to save once, of all that the machines could have done at their speeds. The fixed costs
    /// of epochs, moves, replays and twins do not count.
    pub useful_share: f64,
    /// The share of the time in which the mean worker had a job.
    pub busy_share: f64,
    /// From when an event was offered until every gateway could show it. One that never was counts until the run's end.
    pub lag_median: Duration,
    pub lag_p99: Duration,
    /// How often a worker has joined or left a team or a twin.
    pub moves: u64,
    pub generations: u64,
    pub verdicts_of_slowness: u64,
    pub loaded_gib: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub whole: Figures,
    pub minutes: Vec<Figures>,
    /// The number of workers of each team at the end, with those of its twin.
    pub teams: Vec<u32>,
    /// The workers at the end.
    pub workers: Vec<WorkerStatus>,
}

/// Counts that only grow.
#[derive(Clone, Copy)]
struct Tally {
    at: Instant,
    /// In microseconds of a core at full speed.
    capacity_micros: f64,
    busy_micros: f64,
    loaded_bytes: f64,
    moves: u64,
    generations: u64,
    verdicts_of_slowness: u64,
}

/// The tally at the beginning, at the end of each whole minute, and now.
pub struct Census(RefCell<Vec<Tally>>);

impl Census {
    pub fn new(costs: &Costs) -> Census {
        let accounts = costs.accounts();
        let first = Tally {
            at: Instant::now(),
            capacity_micros: 0.0,
            busy_micros: accounts.busy_micros,
            loaded_bytes: accounts.loaded_bytes,
            moves: 0,
            generations: 0,
            verdicts_of_slowness: 0,
        };
        Census(vec![first; 2].into())
    }

    /// It never ends.
    pub async fn keep(&self, world: &World, costs: &Costs) {
        let placements = || world.uplinks()[0].cluster().placements.clone();
        let (mut placed, mut slow) = (placements(), BTreeSet::<Name>::new());
        loop {
            sleep(LOOK_INTERVAL).await;
            let mut tallies = self.0.borrow_mut();
            if let [.., before, last] = tallies[..]
                && last.at - before.at >= MINUTE
            {
                tallies.push(last);
            }
            let tally = tallies.last_mut().expect("it begins with two");
            let speeds: f64 = (0..costs.setup.workers())
                .map(|worker| costs.speed_of(worker / costs.setup.workers_per_machine()))
                .sum();
            tally.at = Instant::now();
            tally.capacity_micros += speeds * f64::from(costs.setup.threads) * LOOK_INTERVAL.as_micros() as f64;
            tally.busy_micros = costs.accounts().busy_micros;
            tally.loaded_bytes = costs.accounts().loaded_bytes;
            tally.count_moves(&std::mem::replace(&mut placed, placements()), &placed);
            for worker in world.status().iter().flat_map(|status| &status.workers) {
                match worker.state {
                    WorkerState::Slow => tally.verdicts_of_slowness += u64::from(slow.insert(worker.name.clone())),
                    _ => _ = slow.remove(&worker.name),
                }
            }
        }
    }

    pub fn report(&self, world: &World, costs: &Costs, batches: &[Batch]) -> Report {
        let (tallies, workers) = (self.0.borrow(), costs.setup.workers());
        Report {
            whole: Figures::between(&tallies[0], &tallies[tallies.len() - 1], workers, batches),
            minutes: tallies.windows(2).map(|pair| Figures::between(&pair[0], &pair[1], workers, batches)).collect(),
            teams: world.status().iter().flat_map(|status| &status.teams).map(|team| team.workers).collect(),
            workers: world.status().map(|status| status.workers.clone()).unwrap_or_default(),
        }
    }
}

type Placements = BTreeMap<Replica, Arc<Placement>>;

impl Tally {
    fn count_moves(&mut self, before: &Placements, after: &Placements) {
        for (replica, placement) in after {
            let earlier = before.get(replica);
            if earlier.is_none_or(|earlier| earlier.generation != placement.generation) {
                let earlier = BTreeSet::from_iter(earlier.iter().flat_map(|earlier| &earlier.names));
                self.generations += 1;
                self.moves += earlier.symmetric_difference(&placement.names.iter().collect()).count() as u64;
            }
        }
    }
}

impl Figures {
    fn between(from: &Tally, to: &Tally, workers: usize, batches: &[Batch]) -> Figures {
        let (span, seconds) = (from.at..to.at, (to.at - from.at).as_secs_f64());
        let (mut events, mut useful_micros, mut lags) = (0.0, 0.0, Vec::new());
        for batch in batches {
            if let Some((_, micros)) = batch.shown.filter(|(at, _)| span.contains(at)) {
                (events, useful_micros) = (events + f64::from(batch.rows), useful_micros + micros);
            }
            if span.contains(&batch.offered) {
                lags.push((batch.lag(), batch.rows));
            }
        }
        lags.sort_unstable();
        Figures {
            events_per_second: events / seconds,
            useful_share: useful_micros / (to.capacity_micros - from.capacity_micros),
            busy_share: (to.busy_micros - from.busy_micros) / 1e6 / seconds / workers as f64,
            lag_median: percentile(&lags, 50),
            lag_p99: percentile(&lags, 99),
            moves: to.moves - from.moves,
            generations: to.generations - from.generations,
            verdicts_of_slowness: to.verdicts_of_slowness - from.verdicts_of_slowness,
            loaded_gib: (to.loaded_bytes - from.loaded_bytes) / f64::from(1 << 30),
        }
    }

    /// The line above those that figures are displayed as.
    pub const HEADING: &str = " events/s  useful  busy  lag: median      p99  moves  generations  slow  GiB loaded";
}

/// `lags` are sorted, and each has its number of rows.
fn percentile(lags: &[(Duration, u32)], percent: u64) -> Duration {
    let mut below = lags.iter().map(|(_, rows)| u64::from(*rows)).sum::<u64>() * percent / 100;
    let is_reached = |(_, rows): &&(Duration, u32)| {
        below = below.saturating_sub((*rows).into());
        below == 0
    };
    lags.iter().find(is_reached).map_or(Duration::ZERO, |(lag, _)| *lag)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Figures { events_per_second, moves, generations, verdicts_of_slowness, loaded_gib, .. } = self;
        let [useful, busy] = [self.useful_share, self.busy_share].map(|share| 100.0 * share);
        let [median, p99] = [self.lag_median, self.lag_p99].map(|lag| lag.as_secs_f64());
        write!(f, "{events_per_second:9.0} {useful:6.0}% {busy:4.0}% {median:10.1} s {p99:6.1} s ")?;
        write!(f, "{moves:6} {generations:12} {verdicts_of_slowness:5} {loaded_gib:11.1}")
    }
}
