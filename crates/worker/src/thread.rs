//! Runs the engine's jobs on a thread, and measures how busy that and the engine's tasks keep the process.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{JoinHandle, ThreadId};
use std::time::{Duration, Instant};

use freshet_net::{process_cpu_time, process_usage, thread_cpu_time};
use freshet_protocol::control::{CpuQuota, Pace, Stolen};
use freshet_protocol::engine::{ConcurrentStages, Engine, Inspection, Watchdog};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::status::Usage;
use freshet_store::Store;
use tokio::sync::oneshot;

use crate::lookup_thread::LookupThread;
use crate::speed::Speed;
use crate::{ClosedEngines, Compute, DiskCache, Job, Speedometer};

/// Operators recurse over expressions, whose depth the binder limits.
const STACK_BYTES: usize = 64 * 1024 * 1024;

#[derive(Default)]
struct Tally {
    /// Of the jobs that have ended.
    cpu: Duration,
    /// When the running job began, or was last tallied.
    running: Option<Instant>,
    /// When the next job was submitted, until the thread takes it up.
    submitted: Option<Instant>,
    busy: Duration,
}

impl Tally {
    fn begin(&mut self, now: Instant) {
        (self.running, self.submitted) = (Some(now), None);
    }

    /// For how long a job has been unfinished since the last call, which was at `last`. A thread may also be stuck between
    /// two jobs, so one that it has left waiting all that time counts too.
    fn take_running(&mut self, last: Instant, now: Instant) -> Option<Duration> {
        let running = self.running.as_mut().map(|since| now - std::mem::replace(since, now));
        running.or(self.submitted.filter(|since| *since <= last).map(|_| now - last))
    }
}

fn lock(tally: &Mutex<Tally>) -> MutexGuard<'_, Tally> {
    tally.lock().expect("tallying can't panic")
}

pub struct ComputeThread {
    jobs: SyncSender<Job>,
    watchdog: Option<Box<dyn Watchdog>>,
    /// `None` while it is being dropped.
    thread: Option<JoinHandle<()>>,
    closed: ClosedEngines,
    lookups: Option<LookupThread>,
    stages: Option<Box<dyn ConcurrentStages>>,
    tally: Arc<Mutex<Tally>>,
    speedometer: Speedometer,
    /// As of `since`, and so is the CPU time of the whole process.
    speed: Speed,
    process_cpu: Duration,
    since: Instant,
    /// The calling thread with its CPU time, and that of the process, at the last call of [`Compute::take_time_run`].
    ran: (Option<(ThreadId, Duration)>, Duration),
    cores: u32,
    /// Waiting for its reads is no sign of a slow processor, and would hit the successors of a lost worker first.
    cache: Option<Arc<DiskCache>>,
}

impl ComputeThread {
    /// `cache` is the one through which the engine reads its sorted runs. Once it is dropped, it is among the `closed`.
    pub fn spawn(
        mut engine: impl Engine + 'static,
        cache: Option<Arc<DiskCache>>,
        closed: ClosedEngines,
        speedometer: Speedometer,
    ) -> std::io::Result<ComputeThread> {
        let (watchdog, stages) = (engine.watchdog(), engine.concurrent_stages());
        let lookups = engine.concurrent_reader().map(LookupThread::spawn).transpose()?;
        let (jobs, queue) = sync_channel::<Job>(1);
        let shared = Arc::new(Mutex::new(Tally::default()));
        let tally = Arc::clone(&shared);
        let thread = std::thread::Builder::new().name("engine".into()).stack_size(STACK_BYTES).spawn(move || {
            for job in queue {
                let cpu = thread_cpu_time();
                lock(&shared).begin(Instant::now());
                job(&mut engine);
                let mut tally = lock(&shared);
                let untallied = tally.running.take().map(|since| since.elapsed());
                tally.busy += untallied.unwrap_or_default();
                tally.cpu += thread_cpu_time() - cpu;
            }
        })?;
        Ok(ComputeThread {
            jobs,
            watchdog,
            thread: Some(thread),
            closed,
            lookups,
            stages,
            tally,
            speed: speedometer.read(Duration::ZERO),
            speedometer,
            process_cpu: process_cpu_time(),
            since: Instant::now(),
            ran: Default::default(),
            cores: std::thread::available_parallelism()?.get() as u32,
            cache,
        })
    }
}

impl Drop for ComputeThread {
    /// The thread ends after its job, and frees the engine.
    fn drop(&mut self) {
        self.interrupt();
        if let Some((thread, watchdog)) = self.thread.take().zip(self.watchdog.take()) {
            self.closed.add(thread, watchdog);
        }
    }
}

impl Compute for ComputeThread {
    fn submit(&mut self, job: Job) {
        lock(&self.tally).submitted = Some(Instant::now());
        self.jobs.send(job).expect("the engine's thread outlives the worker");
    }

    fn concurrent_stages(&mut self) -> Option<&mut dyn ConcurrentStages> {
        self.stages.as_deref_mut().map(|stages| stages as _)
    }

    fn read_concurrently(&mut self, question: &Question) -> Option<oneshot::Receiver<Reply>> {
        self.lookups.as_ref()?.ask(question)
    }

    fn pace(&mut self) -> Pace {
        let (now, mut tally) = (Instant::now(), lock(&self.tally));
        let running = tally.take_running(self.since, now);
        let (of_jobs, jobs_cpu) = (std::mem::take(&mut tally.busy), std::mem::take(&mut tally.cpu));
        let tasks = self.stages.as_mut().map(|stages| stages.take_times()).unwrap_or_default();
        let for_disk = self.cache.as_ref().map(|cache| cache.take_waited()).unwrap_or_default();
        // Waiting for lookups is no sign of a slow processor. A hot key would get each of its owners removed in turn.
        let for_lookups = self.lookups.as_ref().map(LookupThread::take_cpu_time).unwrap_or_default();
        self.speed = self.speedometer.read(for_disk + for_lookups);
        let before = std::mem::replace(&mut self.process_cpu, process_cpu_time());
        let window = now - std::mem::replace(&mut self.since, now);
        let unfinished = running.unwrap_or_default().max(tasks.busy);
        let mut stretch = self.speed.stretch_if_busy;
        if (jobs_cpu + tasks.cpu + for_disk).is_zero() && unfinished > window / 2 {
            // Nothing has ended. What is running is long, or its thread is stuck while the heartbeats go on.
            stretch = unfinished.div_duration_f32((self.process_cpu - before).max(unfinished / 100)).max(1.0);
        }
        let busy = tasks.busy.max(of_jobs + running.unwrap_or_default()).div_duration_f32(window).min(1.0);
        let busy_threads = (tasks.of_threads + jobs_cpu.mul_f32(self.speed.stretch)).div_duration_f32(window);
        Pace { busy, busy_threads, effort: stretch * self.speed.probe.as_secs_f32() * 1e6 }
    }

    fn note_open_epoch(&mut self) {
        self.speedometer.note_open_epoch();
    }

    fn take_time_run(&mut self) -> Duration {
        let (id, of_thread, of_process) = (std::thread::current().id(), thread_cpu_time(), process_cpu_time());
        let (thread, process) = std::mem::replace(&mut self.ran, (Some((id, of_thread)), of_process));
        let on_thread = thread.filter(|(earlier, _)| *earlier == id).map(|(_, before)| of_thread - before);
        on_thread.unwrap_or_default().max((of_process - process) / self.cores)
    }

    fn stopped_share(&self) -> f32 {
        self.speed.stopped_share
    }

    fn stolen(&self) -> Stolen {
        self.speed.stolen
    }

    fn cpu_quota(&self) -> Option<CpuQuota> {
        self.speed.quota
    }

    fn interrupt(&mut self) {
        if let Some(watchdog) = &mut self.watchdog {
            watchdog.interrupt();
        }
    }

    fn beware(&mut self, is_wary: bool) {
        if let Some(watchdog) = &mut self.watchdog {
            watchdog.beware(is_wary);
        }
    }

    fn inspect(&mut self) -> Inspection {
        self.watchdog.as_mut().map(|watchdog| watchdog.inspect()).unwrap_or_default()
    }

    fn usage(&self, store: &Store) -> Usage {
        process_usage(store)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stuck_engine_is_kept_no_longer_since_a_job_that_it_leaves_waiting_counts() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut tally = Tally { submitted: Some(start + second / 2), ..Tally::default() };
        assert_eq!(tally.take_running(start, start + second), None);
        assert_eq!(tally.take_running(start + second, start + 2 * second), Some(second));
        tally.begin(start + 2 * second);
        tally.running = None;
        assert_eq!(tally.take_running(start + 2 * second, start + 3 * second), None);
    }
}
