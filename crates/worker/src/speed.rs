//! How fast this process computes. All its seats report the same.
//!
//! Its tasks' time on the clock is compared with their CPU time. What they have waited for its own threads is load, and does not count.

use std::hint::black_box;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use freshet_net::{cpu_quota, machine_ticks, process_cpu_time, thread_cpu_time};
use freshet_protocol::control::{CpuQuota, Stolen};
use freshet_protocol::engine::{SharedThreads, ThreadTimes};

use crate::crowding::{self, Crowding};
use crate::theft::Theft;
use crate::throttling::{Throttling, Times, spin};

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Seats that ask within this time get the same reading. It is a little less than the time between two heartbeats.
const WINDOW_MIN: Duration = Duration::from_millis(180);
/// What its last tasks have shown holds for this long. A straggler has none, and must still be seen to recover.
const TASKS_TELL_FOR: Duration = Duration::from_secs(1);
/// A process that takes this share of its CPU quota has used it up.
const QUOTA_USED_UP: f32 = 0.7;
/// Threads that have waited this long for a processor between two probes may be on a crowded machine.
const CROWDED_QUEUE_TIME: Duration = Duration::from_millis(1);
/// A process that is less busy than this, while an epoch is open, is waiting for others.
const WAITING_BUSY: f32 = 0.4;

/// Clones are handles on the same process.
#[derive(Clone)]
pub struct Speedometer(Arc<Shared>);

struct Shared {
    threads: Arc<dyn SharedThreads>,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
pub(crate) struct Speed {
    /// Time on the clock over CPU time, of the latest tasks. It is one if there were none of late.
    pub stretch: f32,
    /// The same for a long task, if the process had one.
    pub stretch_if_busy: f32,
    /// The CPU time that the last probe took.
    pub probe: Duration,
    /// As [`crate::Compute::stopped_share`].
    pub stopped_share: f32,
    /// As [`crate::Compute::stolen`].
    pub stolen: Stolen,
    pub quota: Option<CpuQuota>,
}

struct State {
    speed: Speed,
    /// When the window began, with the threads' times and the process's CPU time.
    since: (Instant, ThreadTimes, Duration),
    /// For reads of sorted runs and for lookups, since a task last ended.
    waited: Duration,
    /// For how long it has had no task.
    idle: Duration,
    /// Some seat has had an open epoch in this window.
    has_epoch: bool,
    is_crowded: bool,
    crowding: Crowding,
}

/// A fixed amount of work. Tasks vary too much to compare two workers by, and a hot vnode must not look like slowness.
fn probe() -> Duration {
    let before = thread_cpu_time();
    black_box((0..50_000u64).fold(1u64, |x, i| black_box(x ^ i).wrapping_mul(0x9E37_79B9_7F4A_7C15)));
    thread_cpu_time() - before
}

/// Of tasks in a window in which the whole process took `process_cpu`, and they `waited` for the disk or for lookups.
///
/// They have waited for a processor because of the process's other threads at most for as long as those have run.
fn stretch(tasks: ThreadTimes, process_cpu: Duration, waited: Duration) -> f32 {
    let crowded_out = tasks.queued.min(tasks.overlap + process_cpu.saturating_sub(tasks.cpu));
    tasks.wall.saturating_sub(waited + crowded_out).max(tasks.cpu).div_duration_f32(tasks.cpu)
}

impl Speedometer {
    /// Starts a thread, which ends with the last handle.
    pub fn start(threads: Arc<dyn SharedThreads>) -> std::io::Result<Speedometer> {
        let state = State::new((Instant::now(), threads.times(), process_cpu_time()));
        let shared = Arc::new(Shared { threads, state: state.into() });
        let weak = Arc::downgrade(&shared);
        std::thread::Builder::new().name("speed".into()).spawn(move || keep_probing(&weak))?;
        Ok(Speedometer(shared))
    }

    pub(crate) fn note_open_epoch(&self) {
        self.0.state().has_epoch = true;
    }

    /// At a seat's heartbeat. Its tasks have `waited` so long for the disk and for lookups.
    pub(crate) fn read(&self, waited: Duration) -> Speed {
        let (now, mut state) = (Instant::now(), self.0.state());
        state.waited += waited;
        if now - state.since.0 >= WINDOW_MIN {
            state.end_window((now, self.0.threads.times(), process_cpu_time()));
        }
        state.speed
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("measuring can't panic")
    }
}

impl State {
    fn new(since: (Instant, ThreadTimes, Duration)) -> State {
        let quota = cpu_quota().map(|cores| CpuQuota { cores, is_used_up: false });
        State {
            speed: Speed {
                stretch: 1.0,
                stretch_if_busy: 1.0,
                probe: probe(),
                stopped_share: 0.0,
                stolen: Stolen::default(),
                quota,
            },
            since,
            waited: Duration::ZERO,
            idle: Duration::ZERO,
            has_epoch: false,
            is_crowded: false,
            crowding: Crowding::default(),
        }
    }

    fn end_window(&mut self, end @ (now, tasks, process_cpu): (Instant, ThreadTimes, Duration)) {
        let began = std::mem::replace(&mut self.since, end);
        let (window, tasks, process_cpu) = (now - began.0, tasks.since(began.1), process_cpu - began.2);
        let (speed, busy) = (&mut self.speed, tasks.busy.div_duration_f32(window).min(1.0));
        if !tasks.cpu.is_zero() {
            speed.stretch = stretch(tasks, process_cpu, std::mem::take(&mut self.waited));
        }
        self.idle = if tasks.busy.is_zero() && tasks.cpu.is_zero() { self.idle + window } else { Duration::ZERO };
        if self.idle > TASKS_TELL_FOR {
            speed.stretch = 1.0;
        }
        if let Some(quota) = &mut speed.quota {
            quota.is_used_up = process_cpu.div_duration_f32(window) > quota.cores * QUOTA_USED_UP;
        }
        // The more it has computed, the more its own tasks tell.
        speed.stretch_if_busy = speed.stretch.max(self.crowding.stretch(now) * (1.0 - busy));
        let is_waiting = std::mem::take(&mut self.has_epoch) && busy < WAITING_BUSY;
        self.crowding.note(now, is_waiting && self.is_crowded, crowding::spin);
    }
}

fn keep_probing(shared: &Weak<Shared>) {
    let (mut throttling, mut before) = (Throttling::default(), ThreadTimes::default());
    let mut theft = Theft::default();
    while let Some(shared) = shared.upgrade() {
        let stolen = machine_ticks().map(|ticks| theft.note(ticks)).unwrap_or_default();
        let now = shared.threads.times();
        let ThreadTimes { wall, cpu, queued, .. } = now.since(std::mem::replace(&mut before, now));
        let (stopped_share, probe) = (throttling.measure(Times { wall, cpu, queued }, spin), probe());
        let mut state = shared.state();
        (state.speed.stopped_share, state.speed.probe) = (stopped_share, probe);
        state.speed.stolen = stolen;
        state.is_crowded = queued > CROWDED_QUEUE_TIME;
        drop(state);
        drop(shared);
        std::thread::sleep(PROBE_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of tasks that took 100 ms of CPU time, beside other threads of the process that took `others`.
    fn stretch_of(wall: u64, queued: u64, overlap: u64, others: u64) -> f32 {
        let [wall, queued, overlap, others, cpu] = [wall, queued, overlap, others, 100].map(Duration::from_millis);
        stretch(ThreadTimes { wall, cpu, queued, overlap, ..ThreadTimes::default() }, cpu + others, Duration::ZERO)
    }

    #[test]
    fn waiting_for_the_threads_of_its_own_process_is_load_and_no_slowness() {
        assert_eq!(stretch_of(300, 200, 200, 0), 1.0, "spare threads have shared the cores");
        assert_eq!(stretch_of(400, 300, 0, 300), 1.0, "the network and the forks have");
        assert_eq!(stretch_of(550, 450, 0, 50), 5.0, "other programs have");
        assert_eq!(stretch_of(200, 0, 100, 100), 2.0, "the machine has stood still");
    }

    #[test]
    fn a_process_that_has_lost_its_work_is_not_slow_for_ever() {
        let start = Instant::now();
        let mut state = State::new((start, ThreadTimes::default(), Duration::ZERO));
        let [wall, cpu] = [200, 20].map(Duration::from_millis);
        let crawled = ThreadTimes { busy: wall, wall, cpu, ..ThreadTimes::default() };
        let stretches = [200, 400, 1400].map(|millis| {
            state.end_window((start + Duration::from_millis(millis), crawled, cpu));
            state.speed.stretch_if_busy.round()
        });
        assert_eq!(stretches, [10.0, 10.0, 1.0]);
    }
}
