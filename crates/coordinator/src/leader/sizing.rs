//! How many workers a team's present load needs, for a person or an autoscaler to act on.

use std::time::Duration;

use tokio::time::Instant;

/// Workers should be about this busy. The rest is what a recovery runs on.
const BUSY_TARGET: f64 = 0.6;
/// The load is averaged over about this long.
const SMOOTHING: Duration = Duration::from_secs(10);

pub struct Sizing {
    /// How many workers' worth of time the members lately spent computing.
    busy_workers: Option<f64>,
    observed: Instant,
    /// For how long it has measured.
    measured: Duration,
}

impl Sizing {
    pub fn new(now: Instant) -> Sizing {
        Sizing { busy_workers: None, observed: now, measured: Duration::ZERO }
    }

    /// `busy_workers` is the sum of the members' busy shares, or `None` during a recovery or a handover.
    pub fn observe(&mut self, now: Instant, busy_workers: Option<f64>) {
        let elapsed = now - std::mem::replace(&mut self.observed, now);
        if let Some(latest) = busy_workers {
            let average = self.busy_workers.get_or_insert(latest);
            self.measured += elapsed;
            *average += (latest - *average) * elapsed.div_duration_f64(SMOOTHING.min(self.measured)).min(1.0);
        }
    }

    /// How many workers' worth of time the members lately spent computing, once that has been measured.
    pub fn load(&self) -> Option<f64> {
        self.busy_workers
    }

    /// Nobody knows how much more the producers of an overloaded team would send, but it needs more than it has.
    pub fn workers_needed(&self, members: usize, is_overloaded: bool) -> u32 {
        let for_load = self.busy_workers.map_or(members, |busy| (busy / BUSY_TARGET).ceil() as usize);
        for_load.max(if is_overloaded { members + 1 } else { 1 }) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_lasting_load_and_never_shrinks_an_overloaded_crew() {
        let mut sizing = Sizing::new(Instant::now());
        assert_eq!(sizing.workers_needed(8, false), 8);
        let mut after = |seconds, busy_workers| {
            (0..seconds).for_each(|_| sizing.observe(sizing.observed + Duration::from_secs(1), busy_workers));
            [false, true].map(|is_overloaded| sizing.workers_needed(8, is_overloaded))
        };
        assert_eq!(after(60, Some(1.0)), [2, 9]);
        assert_eq!(after(60, None), [2, 9]);
        assert_eq!(after(1, Some(8.0)), [3, 9]);
        assert_eq!(after(60, Some(8.0)), [14, 14]);
    }
}
