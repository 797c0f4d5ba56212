//! Runs the engine on a thread, and measures how fast that and the engine's other threads get on.

use std::hint::black_box;
use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use freshet_net::{cpu_quota, process_cpu_time, process_usage, thread_cpu_time};
use freshet_protocol::control::{CpuQuota, Pace};
use freshet_protocol::engine::{ConcurrentStages, Engine, Inspection, Watchdog};
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::status::Usage;
use freshet_store::Store;
use tokio::sync::oneshot;

use crate::crowding::{self, Crowding};
use crate::lookup_thread::LookupThread;
use crate::throttling::{Throttling, Times, queue_time, spin};
use crate::{ClosedEngines, Compute, DiskCache, Job};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A process that takes this share of its CPU quota has used it up.
const QUOTA_USED_UP: f32 = 0.7;
/// A thread that has waited this long for a processor between two probes may be on a crowded machine.
const CROWDED_QUEUE_TIME: Duration = Duration::from_millis(1);
/// Operators recurse over expressions, whose depth the binder limits.
const STACK_BYTES: usize = 64 * 1024 * 1024;

#[derive(Default)]
struct Tally {
    wall: Duration,
    cpu: Duration,
    /// The same since the last probe.
    unprobed: Times,
    /// For reads of sorted runs.
    waited: Duration,
    /// When the running job began, or was last tallied.
    running: Option<Instant>,
    /// When the next job was submitted, until the thread takes it up.
    submitted: Option<Instant>,
    busy: Duration,
    /// The CPU time that the last probe took.
    probe: Duration,
    /// As [`Compute::stopped_share`].
    stopped_share: f32,
    /// For a processor, between the last two probes.
    queued: Duration,
}

impl Tally {
    fn add(&mut self, wall: Duration, cpu: Duration) {
        (self.wall, self.cpu) = (self.wall + wall, self.cpu + cpu);
        (self.unprobed.wall, self.unprobed.cpu) = (self.unprobed.wall + wall, self.unprobed.cpu + cpu);
    }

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

pub struct ComputeThread {
    jobs: SyncSender<Job>,
    watchdog: Option<Box<dyn Watchdog>>,
    /// `None` while it is being dropped.
    thread: Option<JoinHandle<()>>,
    closed: ClosedEngines,
    lookups: Option<LookupThread>,
    stages: Option<Box<dyn ConcurrentStages>>,
    tally: Arc<Mutex<Tally>>,
    since: Instant,
    /// Wall time over CPU time, of the latest jobs.
    stretch: f32,
    crowding: Crowding,
    /// Of the whole process, at `since`.
    process_cpu: Duration,
    quota: Option<CpuQuota>,
    /// Waiting for its reads is no sign of a slow processor, and would hit the successors of a lost worker first.
    cache: Option<Arc<DiskCache>>,
}

/// A fixed amount of work. Jobs vary too much to compare two workers by, and a hot vnode must not look like slowness.
fn probe() -> Duration {
    let before = thread_cpu_time();
    black_box((0..50_000u64).fold(1u64, |x, i| black_box(x ^ i).wrapping_mul(0x9E37_79B9_7F4A_7C15)));
    thread_cpu_time() - before
}

impl ComputeThread {
    /// `cache` is the one through which the engine reads its sorted runs. Once it is dropped, it is among the `closed`.
    pub fn spawn(
        mut engine: impl Engine + 'static,
        cache: Option<Arc<DiskCache>>,
        closed: ClosedEngines,
    ) -> std::io::Result<ComputeThread> {
        let (watchdog, stages) = (engine.watchdog(), engine.concurrent_stages());
        let lookups = engine.concurrent_reader().map(LookupThread::spawn).transpose()?;
        let (jobs, queue) = sync_channel::<Job>(1);
        let shared = Arc::new(Mutex::new(Tally::default()));
        let tally = Arc::clone(&shared);
        let thread = std::thread::Builder::new().name("engine".into()).stack_size(STACK_BYTES).spawn(move || {
            let tally = || shared.lock().expect("tallying can't panic");
            let mut next_probe = Instant::now();
            let (mut throttling, mut queued) = (Throttling::default(), Duration::ZERO);
            loop {
                if Instant::now() >= next_probe {
                    let earlier = std::mem::replace(&mut queued, queue_time().unwrap_or_default());
                    let jobs =
                        Times { queued: queued.saturating_sub(earlier), ..std::mem::take(&mut tally().unprobed) };
                    tally().queued = jobs.queued;
                    let stopped_share = throttling.measure(jobs, spin);
                    tally().stopped_share = stopped_share;
                    let took = probe();
                    tally().probe = took;
                    next_probe = Instant::now() + PROBE_INTERVAL;
                }
                let job = match queue.recv_timeout(PROBE_INTERVAL) {
                    Ok(job) => job,
                    Err(RecvTimeoutError::Timeout) => continue,
                    Err(RecvTimeoutError::Disconnected) => return,
                };
                let (wall, cpu) = (Instant::now(), thread_cpu_time());
                tally().begin(wall);
                job(&mut engine);
                let mut tally = tally();
                let untallied = tally.running.take().map(|since| since.elapsed());
                tally.busy += untallied.unwrap_or_default();
                // The threads that it has waited for are tallied by themselves.
                tally.add(wall.elapsed().saturating_sub(engine.take_awaited_time()), thread_cpu_time() - cpu);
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
            since: Instant::now(),
            stretch: 1.0,
            crowding: Crowding::default(),
            process_cpu: process_cpu_time(),
            quota: cpu_quota().map(|cores| CpuQuota { cores, is_used_up: false }),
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
        self.tally.lock().expect("tallying can't panic").submitted = Some(Instant::now());
        self.jobs.send(job).expect("the engine's thread outlives the worker");
    }

    fn concurrent_stages(&mut self) -> Option<&mut dyn ConcurrentStages> {
        Some(self.stages.as_deref_mut()?)
    }

    fn read_concurrently(&mut self, question: &Question) -> Option<oneshot::Receiver<Reply>> {
        self.lookups.as_ref()?.ask(question)
    }

    fn pace(&mut self) -> Pace {
        let now = Instant::now();
        let mut tally = self.tally.lock().expect("tallying can't panic");
        let running = tally.take_running(self.since, now);
        let others = self.stages.as_mut().map(|stages| stages.take_times()).unwrap_or_default();
        tally.add(others.wall, others.cpu);
        let busy = others.busy.max(std::mem::take(&mut tally.busy) + running.unwrap_or_default());
        tally.waited += self.cache.as_ref().map(|cache| cache.take_waited()).unwrap_or_default();
        let (wall, cpu) = (std::mem::take(&mut tally.wall), std::mem::take(&mut tally.cpu));
        let before = std::mem::replace(&mut self.process_cpu, process_cpu_time());
        // Waiting for lookups is no sign of a slow processor. A hot key would get each of its owners removed in turn.
        let wall = wall.saturating_sub(self.lookups.as_ref().map(LookupThread::take_cpu_time).unwrap_or_default());
        if !cpu.is_zero() {
            self.stretch = wall.saturating_sub(std::mem::take(&mut tally.waited)).max(cpu).div_duration_f32(cpu);
        } else if let Some(running) = running.filter(|_| tally.waited.is_zero()) {
            // No job has ended. This one is long, or its thread is stuck while the heartbeats go on.
            self.stretch = running.div_duration_f32((self.process_cpu - before).max(running / 100)).max(1.0);
        }
        let window = now - std::mem::replace(&mut self.since, now);
        if let Some(quota) = &mut self.quota {
            quota.is_used_up = (self.process_cpu - before).div_duration_f32(window) > quota.cores * QUOTA_USED_UP;
        }
        // The more it has computed, the more its own jobs tell.
        let busy = busy.div_duration_f32(window).min(1.0);
        let stretch = self.stretch.max(self.crowding.stretch(now) * (1.0 - busy));
        Pace { busy, effort: stretch * tally.probe.as_secs_f32() * 1e6 }
    }

    fn note_waiting(&mut self, is_waiting: bool) {
        let is_crowded = self.tally.lock().expect("tallying can't panic").queued > CROWDED_QUEUE_TIME;
        self.crowding.note(Instant::now(), is_waiting && is_crowded, crowding::spin);
    }

    fn stopped_share(&self) -> f32 {
        self.tally.lock().expect("tallying can't panic").stopped_share
    }

    fn cpu_quota(&self) -> Option<CpuQuota> {
        self.quota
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
