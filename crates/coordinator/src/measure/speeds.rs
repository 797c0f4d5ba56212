//! How fast each worker computes, against the whole pool.
//!
//! It is judged by how long a fixed amount of work takes it, and by how much of the time it runs at all. Neither depends on
//! what it owns. Reports scatter widely, so the workers of one machine are judged together unless one stands out.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::control::Vitals;

use super::Average;

const MEMORY: Duration = Duration::from_secs(4);
/// A report counts as at most this many times the average, so that a single stall fades soon.
const JUMP_MAX: f64 = 6.0;
/// A worker that is less busy than this may report one unlucky job again and again, so a bad report counts only in part.
const TELLING_BUSY: f64 = 0.2;
/// A worker whose speed is within this factor of its machine's median has that speed.
const SCATTER: f64 = 1.35;
const SPEED_MIN: f64 = 0.05;

/// What one seat has lately reported.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    effort: Average,
    frozen: Average,
}

impl Pace {
    /// The first reports say little.
    fn is_known(&self) -> bool {
        self.effort.span >= MEMORY / 4
    }

    /// By how much this effort exceeds the average.
    pub fn excess(&self, effort: f32) -> f64 {
        f64::from(effort) / self.effort.value.max(f64::MIN_POSITIVE)
    }

    pub fn note(&mut self, vitals: &Vitals, elapsed: Duration) {
        let effort = f64::from(vitals.pace.effort);
        if effort > 0.0 {
            let (before, trust) = (self.effort.value, (f64::from(vitals.pace.busy) / TELLING_BUSY).min(1.0));
            let rise = (effort - before).min((JUMP_MAX - 1.0) * before);
            let effort = if before > 0.0 && rise > 0.0 { before + trust * rise } else { effort };
            self.effort.add(effort, elapsed, MEMORY);
            self.frozen.add(vitals.frozen.into(), elapsed, MEMORY);
        }
    }
}

/// The highest value among the lowest of so many equal parts.
fn quantile(mut values: Vec<f64>, parts: usize) -> Option<f64> {
    let index = values.len().checked_sub(1)? / parts;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}

/// One worker, as far as its speed goes.
#[derive(Clone, Copy)]
pub struct Runner<'a> {
    pub machine: &'a str,
    pub pace: Pace,
    /// A straggler has only short jobs, which are never preempted, so it seems faster than it would be.
    pub is_relieved: bool,
}

/// Each worker's speed, as a share of that which the fastest quarter have at least.
pub fn relative_speeds(workers: &[Runner]) -> Vec<f64> {
    let known = || workers.iter().filter(|it| !it.is_relieved).map(|it| it.pace).filter(Pace::is_known);
    let usual_effort = quantile(known().map(|pace| pace.effort.value).collect(), 4).unwrap_or(f64::INFINITY);
    let usual_running = 1.0 - quantile(known().map(|pace| pace.frozen.value).collect(), 4).unwrap_or(0.0);
    let own_speed = |Runner { pace, .. }: &Runner| {
        pace.is_known().then(|| {
            let running = (1.0 - pace.frozen.value) / usual_running.max(SPEED_MIN);
            (usual_effort / pace.effort.value).min(running).clamp(SPEED_MIN, 1.0)
        })
    };
    let own = Vec::from_iter(workers.iter().map(own_speed));
    let mut machines = BTreeMap::<&str, Vec<f64>>::new();
    workers.iter().zip(&own).for_each(|(it, speed)| machines.entry(it.machine).or_default().extend(speed));
    let machines = BTreeMap::from_iter(machines.into_iter().map(|(machine, all)| (machine, quantile(all, 2))));
    let judged = |(Runner { machine, .. }, own): (&Runner, Option<f64>)| {
        let of_machine = machines[machine].unwrap_or(1.0);
        own.filter(|own| own.max(of_machine) > SCATTER * own.min(of_machine)).unwrap_or(of_machine)
    };
    workers.iter().zip(own).map(judged).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pace(effort: f32, frozen: f32) -> Pace {
        let (mut pace, mut vitals) = (Pace::default(), Vitals { frozen, ..Vitals::default() });
        vitals.pace.effort = effort;
        pace.note(&vitals, Duration::from_secs(1));
        pace
    }

    #[test]
    fn a_machines_workers_are_judged_together_unless_one_stands_out() {
        let fast =
            [(1.0, 0.0), (1.1, 0.0), (1.0, 0.0), (1.0, 0.5), (0.9, 0.0)].map(|(it, frozen)| ("a", pace(it, frozen)));
        let slow = [("b", pace(1.8, 0.0)), ("b", pace(2.0, 0.0)), ("b", pace(2.3, 0.0)), ("b", Pace::default())];
        let runner = |&(machine, pace): &(_, _)| Runner { machine, pace, is_relieved: false };
        let percents = relative_speeds(&Vec::from_iter(fast.iter().chain(&slow).map(runner)))
            .into_iter()
            .map(|it| (100.0 * it).round() as u32);
        assert_eq!(Vec::from_iter(percents), [100, 100, 100, 50, 100, 50, 50, 50, 50]);
    }
}
