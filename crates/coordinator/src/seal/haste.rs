//! Lets an epoch be sealed before its interval is over, while the load is light.
//!
//! An early epoch needs idle workers, and credit. Credit comes back with time, as in a token bucket that holds one
//! interval. Each epoch with input is charged for its rows and for the time that the workers took over it, but never
//! more than one interval. So a few cheap writes get an epoch each, and under a heavy load or with costly views no epoch
//! comes early.

use std::time::Duration;

use freshet_protocol::EPOCHS_A_SECOND_MAX;
use tokio::time::Instant;

const CHARGE_MIN: Duration = Duration::from_micros(1_000_000 / EPOCHS_A_SECOND_MAX);
/// So 20,000 rows a second leave no credit, however cheap they are.
const ROW_CHARGE: Duration = Duration::from_micros(50);
/// Early epochs keep the workers busy for at most one part in so many of the time.
const DUTY: u32 = 4;

pub struct Haste {
    interval: Duration,
    /// There is credit from this moment on.
    credit_from: Instant,
    /// When the last epoch with input became durable and what it was charged, until the workers have finished it.
    running: Option<(Instant, Duration)>,
}

impl Haste {
    pub fn new(interval: Duration, now: Instant) -> Haste {
        Haste { interval, credit_from: now, running: None }
    }

    pub fn credit_from(&self) -> Instant {
        self.credit_from
    }

    /// Allows no early epoch before this moment.
    pub fn suspend(&mut self, until: Instant) {
        self.credit_from = self.credit_from.max(until);
    }

    /// An epoch with so many rows of input has become durable.
    pub fn sealed(&mut self, now: Instant, rows: u64) {
        if rows > 0 {
            self.finished(now);
            let charge = ROW_CHARGE.saturating_mul(rows.try_into().unwrap_or(u32::MAX)).max(CHARGE_MIN);
            self.charge(now, charge);
            self.running = Some((now, charge));
        }
    }

    /// The workers have finished all epochs.
    pub fn finished(&mut self, now: Instant) {
        if let Some((since, charged)) = self.running.take() {
            self.charge(now, ((now - since) * DUTY).saturating_sub(charged));
        }
    }

    fn charge(&mut self, now: Instant, charge: Duration) {
        let full = now.checked_sub(self.interval).unwrap_or(now);
        self.suspend((self.credit_from.max(full) + charge).min(now + self.interval));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(100);

    /// The epochs of the tenth second of a steady load.
    fn epochs_a_second(rows_a_second: f64, computing: Duration) -> usize {
        let began = Instant::now();
        let (mut haste, mut last, mut epochs) = (Haste::new(INTERVAL, began), began, 0);
        while last < began + Duration::from_secs(10) {
            haste.finished(last + computing);
            let next = haste.credit_from().max(last + computing).min(last + INTERVAL);
            haste.sealed(next, ((next - last).as_secs_f64() * rows_a_second).ceil() as u64);
            epochs += usize::from(last >= began + Duration::from_secs(9));
            last = next;
        }
        epochs
    }

    #[test]
    fn load_makes_epochs_longer() {
        let (cheap, millis) = (Duration::from_micros(100), Duration::from_millis);
        assert_eq!(epochs_a_second(1_000.0, cheap), EPOCHS_A_SECOND_MAX as usize);
        assert_eq!(epochs_a_second(1_000.0, millis(5)), 50);
        assert_eq!(epochs_a_second(1_000.0, millis(30)), 10);
        assert_eq!(epochs_a_second(25_000.0, cheap), 10);
    }

    #[test]
    fn a_few_writes_after_a_pause_do_not_wait() {
        let mut now = Instant::now();
        let mut haste = Haste::new(INTERVAL, now);
        now += Duration::from_secs(1);
        for _ in 0..5 {
            assert!(haste.credit_from() <= now);
            haste.sealed(now, 1);
            now += Duration::from_millis(5);
            haste.finished(now);
        }
    }
}
