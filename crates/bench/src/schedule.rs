//! When each event is due. The schedule never waits for the cluster, which is what makes a run open loop.

use std::{ops::Range, time::Duration};

use crate::{Options, Rate};

/// A run of events at one rate.
#[derive(Clone, Debug, PartialEq)]
pub struct Phase {
    pub events: Range<u64>,
    pub rate: Rate,
    /// Like all times here, since the start of the run.
    pub start: Duration,
    /// What is still unsent then is abandoned.
    pub deadline: Duration,
}

pub fn phases(options: &Options) -> Vec<Phase> {
    let events_in = |duration: Duration, per_second| (duration.as_secs_f64() * per_second as f64) as u64;
    let overload = options.overload.map(|overload| Phase {
        events: 0..events_in(overload.duration, overload.per_second),
        rate: Rate::PerSecond(overload.per_second),
        start: Duration::ZERO,
        deadline: overload.duration,
    });
    let (first, start) = overload.as_ref().map_or((0, Duration::ZERO), |phase| (phase.events.end, phase.deadline));
    let count = options.event_count();
    let deadline = match options.rate {
        Rate::PerSecond(rate) => start + Duration::from_secs_f64(count as f64 / rate as f64) + options.grace,
        Rate::Max => Duration::MAX,
    };
    overload.into_iter().chain([Phase { events: first..first + count, rate: options.rate, start, deadline }]).collect()
}

impl Phase {
    /// The first event that is not due yet.
    pub fn due_by(&self, now: Duration) -> u64 {
        let Rate::PerSecond(rate) = self.rate else { return self.events.end };
        let count = (now.saturating_sub(self.start).as_secs_f64() * rate as f64) as u64;
        (self.events.start + count).min(self.events.end)
    }

    /// From when to when some events are due, in milliseconds. Without a fixed rate they are due when they are sent.
    pub fn due_ms(&self, events: &Range<u64>, now: Duration) -> Range<u64> {
        let due = |event: u64| match self.rate {
            Rate::PerSecond(rate) => self.start.as_millis() as u64 + (event - self.events.start) * 1000 / rate,
            Rate::Max => now.as_millis() as u64,
        };
        due(events.start)..due(events.end - 1) + 1
    }
}
