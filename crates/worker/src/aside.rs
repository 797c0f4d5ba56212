//! Runs computations that do no I/O beside the worker's own thread, for which frames and heartbeats would otherwise wait.
//!
//! A worker without a disk starts no threads, as in the simulator. It polls the computations itself.

use futures::FutureExt;
use futures::executor::block_on;
use futures::future::BoxFuture;

/// A thread of this niceness gets a quarter of a core that an epoch wants too, which is twice what packing needs.
#[cfg(target_os = "linux")]
const BACKGROUND_NICENESS: i32 = 5;

/// For work of a few milliseconds.
pub fn briefly<T: Send + 'static>(
    has_threads: bool,
    work: impl Future<Output = T> + Send + 'static,
) -> BoxFuture<'static, T> {
    if !has_threads {
        return work.boxed();
    }
    let (work, outcome) = work.remote_handle();
    tokio::task::spawn_blocking(|| block_on(work));
    outcome.boxed()
}

/// For work that may take seconds. If it `can_wait`, it gives way to the epochs.
pub fn on_own_thread<T: Send + 'static>(
    has_threads: bool,
    can_wait: bool,
    work: impl Future<Output = T> + Send + 'static,
) -> BoxFuture<'static, T> {
    if !has_threads {
        return work.boxed();
    }
    let (work, outcome) = work.remote_handle();
    let run = move || {
        if can_wait {
            // Elsewhere a priority is the whole process's.
            #[cfg(target_os = "linux")]
            rustix::process::nice(BACKGROUND_NICENESS).expect("a thread may lower its priority");
        }
        block_on(work);
    };
    std::thread::Builder::new().name("pack".into()).spawn(run).expect("threads can be started");
    outcome.boxed()
}
