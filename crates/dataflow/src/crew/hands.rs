//! Threads that sleep until they are handed something. The first idle one is chosen, so that the last ones' heaps stay small.
//!
//! A library's pool would wake a thread of its own choice, which may be one that is waiting for a processor.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

/// Expressions and chains of stateless nodes are evaluated by recursion.
const STACK_BYTES: usize = 64 << 20;

/// The threads end when this is dropped, and they have done their work.
pub struct Hands<T>(Vec<Hand<T>>);

struct Hand<T> {
    inbox: Sender<T>,
    is_idle: bool,
    schedule: Schedule,
}

/// What the kernel tells of one thread's turns on the processors.
#[derive(Clone, Default)]
pub struct Schedule(Arc<OnceLock<File>>);

/// Has the calling thread get a processor as soon as it wakes, in place of one that computes. Its share stays the same, and the threads
/// that it starts do not inherit this. It takes effect from Linux 6.12 on.
pub fn wake_promptly() {
    thread_local!(static IS_PROMPT: Cell<bool> = const { Cell::new(false) });
    #[cfg(target_os = "linux")]
    if !IS_PROMPT.replace(true) {
        const SLICE_NANOS: u64 = 500_000;
        // SAFETY: the attributes are plain numbers, and both calls are given their size.
        unsafe {
            let (mut attributes, size) = (std::mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
            libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0);
            attributes.sched_runtime = SLICE_NANOS;
            attributes.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

impl<T: Send + 'static> Hands<T> {
    /// They have the priority of the calling thread. Those from `first_spare` on [wake promptly](wake_promptly).
    pub fn start(count: usize, first_spare: usize, work: fn(T)) -> Self {
        let start = |index| {
            let ((inbox, handed), schedule) = (channel(), Schedule::default());
            let own = schedule.clone();
            let run = move || {
                _ = File::open("/proc/thread-self/schedstat").map(|file| own.0.set(file));
                if index >= first_spare {
                    wake_promptly();
                }
                handed.into_iter().for_each(work);
            };
            let thread = std::thread::Builder::new().name("crew".into()).stack_size(STACK_BYTES);
            thread.spawn(run).expect("threads can be started");
            Hand { inbox, is_idle: true, schedule }
        };
        Self((0..count).map(start).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn first_idle(&self) -> Option<usize> {
        self.0.iter().position(|hand| hand.is_idle)
    }

    pub fn set_idle(&mut self, hand: usize, is_idle: bool) {
        self.0[hand].is_idle = is_idle;
    }

    pub fn inbox(&self, hand: usize) -> Sender<T> {
        self.0[hand].inbox.clone()
    }

    pub fn schedules(&self) -> Vec<Schedule> {
        self.0.iter().map(|hand| hand.schedule.clone()).collect()
    }
}

impl Schedule {
    /// For how long the thread has waited for a processor so far.
    pub fn queued(&self) -> Duration {
        let read = || {
            let mut text = [0; 80];
            let length = self.0.get()?.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
        };
        Duration::from_nanos(read().unwrap_or(0))
    }
}
