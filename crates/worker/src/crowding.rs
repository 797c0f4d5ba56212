//! Finds out how fast a worker that waits for its peers would compute, if it had their work.
//!
//! Short jobs are never preempted, so on a crowded machine such a worker seems many times faster than the owner of a hot
//! key. A thread therefore computes for a few of the scheduler's turns, now and then.

use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use freshet_net::{process_cpu_time, thread_cpu_time};

const SPIN: Duration = Duration::from_millis(15);
const SPIN_INTERVAL: Duration = Duration::from_secs(2);
/// What a spin has found holds for this long.
const VALID_FOR: Duration = Duration::from_secs(5);
/// Both times grow in proportion once a spin is drawn out by more than this, up to the second factor. Hundreds of workers
/// on one machine would otherwise use up its processors by spinning.
const STRETCH_USUAL_MAX: f32 = 8.0;
const BACKOFF_MAX: f32 = 8.0;

/// Wall time over CPU time, less what the process's other threads have taken meanwhile.
pub fn spin() -> f32 {
    let (wall, cpu, of_process) = (Instant::now(), thread_cpu_time(), process_cpu_time());
    while thread_cpu_time() - cpu < SPIN {}
    1.0 + wall.elapsed().saturating_sub(process_cpu_time() - of_process).div_duration_f32(thread_cpu_time() - cpu)
}

#[derive(Default)]
pub struct Crowding {
    was_waiting: bool,
    began: Option<Instant>,
    spinning: Option<JoinHandle<f32>>,
    stretch: f32,
}

impl Crowding {
    /// At each heartbeat. It spins only if the worker `is_waiting` at two in a row.
    pub fn note(&mut self, now: Instant, is_waiting: bool, spin: fn() -> f32) {
        let is_due =
            self.began.is_none_or(|began| now - began >= self.backed_off(SPIN_INTERVAL)) && self.spinning.is_none();
        if std::mem::replace(&mut self.was_waiting, is_waiting) && is_waiting && is_due {
            self.stretch = self.stretch(now);
            (self.began, self.spinning) = (Some(now), Builder::new().name("crowding".into()).spawn(spin).ok());
        }
    }

    fn backed_off(&self, time: Duration) -> Duration {
        time.mul_f32((self.stretch / STRETCH_USUAL_MAX).clamp(1.0, BACKOFF_MAX))
    }

    /// By how much a long job would lately have been drawn out.
    pub fn stretch(&mut self, now: Instant) -> f32 {
        if let Some(ended) = self.spinning.take_if(|spinning| spinning.is_finished()) {
            self.stretch = ended.join().expect("spinning can't panic");
        }
        if self.began.is_some_and(|began| now - began < self.backed_off(VALID_FOR)) {
            self.stretch.max(1.0)
        } else {
            1.0
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_that_waits_on_a_crowded_machine_is_no_faster_than_the_owner_of_a_hot_key() {
        let (mut crowding, mut now) = (Crowding::default(), Instant::now());
        let mut beat = |is_waiting, spin| {
            now += Duration::from_millis(200);
            crowding.note(now, is_waiting, spin);
            while crowding.spinning.as_ref().is_some_and(|spinning| !spinning.is_finished()) {
                std::thread::yield_now();
            }
            crowding.stretch(now)
        };
        assert!((0..50).all(|number| beat(number % 2 == 1, || panic!("it waits only now and then")) == 1.0));
        assert!((0..50).all(|_| beat(true, || 7.0) == 7.0));
        assert_eq!((0..25).map(|_| beat(false, || 7.0)).fold(7.0, f32::min), 1.0);
    }
}
