use std::task::{Context, Poll};
use std::time::Duration;

use freshet_protocol::control::{CpuQuota, Pace, Stolen};
use freshet_protocol::engine::{ConcurrentStages, Engine, Inspection};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::status::Usage;
use freshet_store::Store;
use tokio::sync::oneshot;

pub type Job = Box<dyn FnOnce(&mut dyn Engine) + Send>;

/// Where the engine runs: on a thread of its own in a real worker, on the simulated clock in the simulator.
pub trait Compute: Send {
    /// Runs the job, now or later. The next is submitted only when this one has run.
    fn submit(&mut self, job: Job);

    /// Ready once the last job's outcome may be used. A simulator learns what a job costs by running it, and lets that time
    /// pass afterwards.
    fn poll_paid(&mut self, _cx: &mut Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }

    /// If stages can run beside each other and beside the jobs, what starts them.
    fn concurrent_stages(&mut self) -> Option<&mut dyn ConcurrentStages> {
        None
    }

    /// Has a question answered beside the jobs, by a [`freshet_protocol::engine::ConcurrentReader`]. If no reply comes
    /// of it, the question needs a job.
    fn read_concurrently(&mut self, _question: &Question) -> Option<oneshot::Receiver<Reply>> {
        None
    }

    /// Since the last call.
    fn pace(&mut self) -> Pace;

    /// Called at each heartbeat at which an epoch is open.
    fn note_open_epoch(&mut self) {}

    /// For how long the process has at least been running since the last call, going by its CPU time.
    fn take_time_run(&mut self) -> Duration {
        Duration::ZERO
    }

    /// The share of the time for which the process was lately found stopped, as by a limiter of CPU time.
    fn stopped_share(&self) -> f32 {
        0.0
    }

    /// What the machine's host has lately withheld.
    fn stolen(&self) -> Stolen {
        Stolen::default()
    }

    /// As of the last call of [`Compute::pace`].
    fn cpu_quota(&self) -> Option<CpuQuota> {
        None
    }

    /// As [`freshet_protocol::engine::Watchdog::interrupt`].
    fn interrupt(&mut self);

    /// As [`freshet_protocol::engine::Watchdog::beware`].
    fn beware(&mut self, _is_wary: bool) {}

    /// As [`freshet_protocol::engine::Watchdog::inspect`].
    fn inspect(&mut self) -> Inspection;

    fn usage(&self, store: &Store) -> Usage {
        store.usage()
    }
}
