//! A worker's engine thread, on the simulated clock.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use freshet_dataflow::Dataflow;
use freshet_protocol::control::Pace;
use freshet_protocol::engine::{Engine, Halt, Inspection};
use freshet_protocol::results::Failure;
use freshet_protocol::stop::{Culprit, Evidence, Occupation, Suspect};
use freshet_protocol::{Epoch, TeamId, ViewId};
use freshet_worker::{Compute, Job};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::Dice;
use crate::history::Recorder;
use crate::model::{Model, Runaway};

/// When a runaway view becomes a suspect, and when it passes the limit on CPU time.
const SUSPECT_AFTER: Duration = Duration::from_millis(200);
const CPU_LIMIT: Duration = Duration::from_secs(3);

/// How many times longer than usual a machine's jobs take.
pub type Slowdown = Arc<AtomicU32>;

/// An engine that a [`Core`] can run. Only the model has views that run away.
pub trait Simulated: Engine {
    fn as_model(&mut self) -> Option<&mut Model> {
        None
    }

    fn as_dataflow(&mut self) -> Option<&mut Dataflow> {
        None
    }
}

impl Simulated for Dataflow {
    fn as_dataflow(&mut self) -> Option<&mut Dataflow> {
        Some(self)
    }
}

impl Simulated for Model {
    fn as_model(&mut self) -> Option<&mut Model> {
        Some(self)
    }
}

/// What the engine's thread and its watchdog tell each other.
#[derive(Default)]
struct Signals {
    inspection: Inspection,
    interrupted: bool,
}

#[derive(Clone, Default)]
struct Watch(Arc<Mutex<Signals>>);

impl Watch {
    fn signals(&self) -> MutexGuard<'_, Signals> {
        self.0.lock().expect("signalling does not panic")
    }

    /// Plays a runaway view to its end. `None` is the death of the process.
    async fn run_away(&self, (epoch, view, runaway): (Epoch, ViewId, Runaway), dice: &mut Dice) -> Option<Halt> {
        let (evidence, lasts) = match runaway {
            Runaway::Spins | Runaway::Hangs => (Evidence::Running, CPU_LIMIT),
            Runaway::Kills => (Evidence::Growing, SUSPECT_AFTER + dice.millis(0..=500)),
        };
        let began = Instant::now();
        while began.elapsed() < lasts {
            sleep(Duration::from_millis(10)).await;
            let mut signals = self.signals();
            if signals.interrupted && runaway != Runaway::Hangs {
                return Some(Halt::Interrupted);
            }
            let suspect = Suspect { epoch, culprit: Culprit::Views(vec![view]), evidence };
            signals.inspection.occupation = Some(Occupation { culprit: suspect.culprit.clone(), is_explosion: false });
            signals.inspection.suspect = (began.elapsed() >= SUSPECT_AFTER).then_some(suspect);
        }
        let too_slow = Halt::Broken(vec![Failure::stopped(view, "cpu_limit_exceeded", "")]);
        match runaway {
            Runaway::Spins => Some(too_slow),
            Runaway::Kills => None,
            Runaway::Hangs => {
                self.signals().inspection.lost = Some(too_slow);
                std::future::pending().await
            }
        }
    }
}

pub struct Core {
    watch: Watch,
    jobs: mpsc::Sender<Job>,
    slowdown: Slowdown,
    busy_millis: Arc<AtomicU64>,
    since: Instant,
    dice: Dice,
}

impl Core {
    /// The future runs the jobs, each of which takes up to `job_cost`. The process dies when it ends.
    pub fn new(
        team: TeamId,
        mut engine: Box<dyn Simulated>,
        job_cost: Duration,
        slowdown: Slowdown,
        recorder: Recorder,
        mut dice: Dice,
    ) -> (Core, impl Future<Output = ()>) {
        let (jobs, mut queue) = mpsc::channel::<Job>(1);
        let busy_millis = Arc::<AtomicU64>::default();
        let (since, noise) = (Instant::now(), dice.fork());
        let watch = Watch::default();
        let core = Core {
            watch: watch.clone(),
            jobs,
            slowdown: slowdown.clone(),
            busy_millis: busy_millis.clone(),
            since,
            dice: noise,
        };
        let run = async move {
            while let Some(job) = queue.recv().await {
                let job_cost = job_cost + recorder.history().fork_job_cost * u32::from(team.is_fork());
                let micros = dice.within(0..=job_cost.as_micros() as u64) * u64::from(slowdown.load(Relaxed));
                // Timers count whole milliseconds.
                let millis = (micros + dice.within(0..1000)) / 1000;
                // A long job counts as it goes, as on a real thread.
                for slice in (0..millis).step_by(10).map(|spent| (millis - spent).min(10)) {
                    sleep(Duration::from_millis(slice)).await;
                    busy_millis.fetch_add(slice, Relaxed);
                }
                if let Some(model) = engine.as_model()
                    && let Some(runaway) = model.runaway.take()
                {
                    let Some(halt) = watch.run_away(runaway, &mut dice).await else { return };
                    model.halt = Some(halt);
                }
                let doomed = recorder.history().doomed.take_if(|(doomed, _)| *doomed == team);
                if let Some((_, view)) = doomed {
                    watch.run_away((Epoch(0), view, Runaway::Hangs), &mut dice).await;
                }
                let costly = recorder.history().costly.take_if(|(costly, _)| *costly == team);
                if let Some(((_, view), dataflow)) = costly.zip(engine.as_dataflow()) {
                    dataflow.find_costly(view);
                    recorder.history().found_costly.insert(view, Instant::now());
                }
                job(&mut *engine);
                watch.signals().interrupted &= engine.as_model().is_some_and(|model| model.runaway.is_some());
            }
        };
        (core, run)
    }
}

impl Compute for Core {
    fn submit(&mut self, job: Job) {
        assert!(self.jobs.try_send(job).is_ok(), "a job is submitted before the last has run");
    }

    fn interrupt(&mut self) {
        self.watch.signals().interrupted = true;
    }

    fn inspect(&mut self) -> Inspection {
        std::mem::take(&mut self.watch.signals().inspection)
    }

    fn pace(&mut self) -> Pace {
        let window = std::mem::replace(&mut self.since, Instant::now()).elapsed();
        let busy = Duration::from_millis(self.busy_millis.swap(0, Relaxed)).div_duration_f32(window).min(1.0);
        Pace { busy, busy_threads: busy, effort: self.slowdown.load(Relaxed) as f32 * self.dice.within(85.0..115.0) }
    }
}
