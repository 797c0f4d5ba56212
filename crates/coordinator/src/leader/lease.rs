//! Lets a leader say which epoch is the newest without a write to the log.
//!
//! The invariant is that no successor gives any verdict while the lease holds. It holds for [`LEASE`] from a moment at
//! which the log ended with this leader's entry. A successor's first entry comes after that moment, and it then stays
//! silent for longer than [`LEASE`]. Each entry renews the lease, and between entries a read of the log's end does.

use std::time::Duration;

use tokio::time::Instant;

use crate::seal::Asker;

pub const LEASE: Duration = Duration::from_millis(150);
/// A successor's silence. It leaves room for clocks whose rates differ by a tenth.
const SILENCE: Duration = Duration::from_millis(165);
/// The lease is kept up for this long after it was last used.
const KEPT_UP_FOR: Duration = Duration::from_secs(2);

pub struct Lease {
    silent_until: Instant,
    /// The last moment at which the log is known to have ended with this leader's entry.
    confirmed: Option<Instant>,
    used: Option<Instant>,
    /// Those who asked while it did not hold, and when.
    waiting: Vec<(Asker, Instant)>,
}

impl Lease {
    /// For a leader whose first entry is durable.
    pub fn new(now: Instant) -> Lease {
        Lease { silent_until: now + SILENCE, confirmed: None, used: None, waiting: Vec::new() }
    }

    /// Whether a predecessor's lease may still hold.
    pub fn demands_silence(&self, now: Instant) -> bool {
        now < self.silent_until
    }

    pub fn wants_renewal(&self, now: Instant) -> bool {
        let is_wanted = !self.waiting.is_empty() || self.used.is_some_and(|used| now < used + KEPT_UP_FOR);
        is_wanted && self.is_half_over(now)
    }

    pub fn is_half_over(&self, now: Instant) -> bool {
        self.confirmed.is_none_or(|confirmed| now >= confirmed + LEASE / 2)
    }

    pub fn ask(&mut self, now: Instant, asker: Asker) {
        self.used = Some(now);
        self.waiting.push((asker, now));
    }

    pub fn confirm(&mut self, as_of: Instant) {
        self.confirmed = self.confirmed.max(Some(as_of));
    }

    /// Takes those who asked before any successor can have given a verdict.
    pub fn take_covered(&mut self) -> Vec<Asker> {
        let end = self.confirmed.map(|confirmed| confirmed + LEASE);
        let covered = self.waiting.partition_point(|(_, asked)| Some(*asked) < end);
        self.waiting.drain(..covered).map(|(asker, _)| asker).collect()
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Peer;

    use super::*;

    #[test]
    fn a_lease_ends_before_a_successor_speaks() {
        let began = Instant::now();
        for millis in 0..400 {
            let (mut deposed, successor) = (Lease::new(began), Lease::new(began));
            let now = began + Duration::from_millis(millis);
            deposed.confirm(began);
            deposed.ask(now, (Peer::Accepted(1), 1));
            let is_answered = !deposed.take_covered().is_empty();
            assert_eq!(is_answered, millis < 150);
            assert!(successor.demands_silence(now) || !is_answered);
            assert_eq!(deposed.wants_renewal(now), millis >= 75);
        }
    }
}
