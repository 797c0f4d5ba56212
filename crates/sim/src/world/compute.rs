//! A worker's engine thread, on the simulated clock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_protocol::control::Pace;
use freshet_protocol::engine::Inspection;
use freshet_worker::{Compute, Job};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::Dice;
use crate::model::Model;

/// How many times longer than usual a machine's jobs take.
pub type Slowdown = Arc<AtomicU32>;

pub struct Core {
    jobs: mpsc::Sender<Job>,
    slowdown: Slowdown,
    busy_millis: Arc<AtomicU64>,
    since: Instant,
    dice: Dice,
}

impl Core {
    /// The future runs the jobs, each of which takes up to `job_cost`.
    pub fn new(
        mut model: Model,
        job_cost: Duration,
        slowdown: Slowdown,
        mut dice: Dice,
    ) -> (Core, impl Future<Output = ()>) {
        let (jobs, mut queue) = mpsc::channel::<Job>(1);
        let busy_millis = Arc::<AtomicU64>::default();
        let (since, noise) = (Instant::now(), dice.fork());
        let core = Core { jobs, slowdown: slowdown.clone(), busy_millis: busy_millis.clone(), since, dice: noise };
        let run = async move {
            while let Some(job) = queue.recv().await {
                let micros = dice.within(0..=job_cost.as_micros() as u64) * u64::from(slowdown.load(Relaxed));
                // Timers count whole milliseconds.
                let millis = (micros + dice.within(0..1000)) / 1000;
                // A long job counts as it goes, as on a real thread.
                for slice in (0..millis).step_by(10).map(|spent| (millis - spent).min(10)) {
                    sleep(Duration::from_millis(slice)).await;
                    busy_millis.fetch_add(slice, Relaxed);
                }
                job(&mut model);
            }
        };
        (core, run)
    }
}

impl Compute for Core {
    fn submit(&mut self, job: Job) {
        assert!(self.jobs.try_send(job).is_ok(), "a job is submitted before the last has run");
    }

    fn interrupt(&mut self) {}

    fn inspect(&mut self) -> Inspection {
        Inspection::default()
    }

    fn pace(&mut self) -> Pace {
        let window = std::mem::replace(&mut self.since, Instant::now()).elapsed();
        let busy = Duration::from_millis(self.busy_millis.swap(0, Relaxed)).div_duration_f32(window).min(1.0);
        Pace { busy, effort: self.slowdown.load(Relaxed) as f32 * self.dice.within(85.0..115.0) }
    }
}
