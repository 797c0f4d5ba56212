//! The threads on which a directory is read and written.
//!
//! Tokio starts a blocking thread whenever none is idle, and its idle threads take turns. So under steady use none is ever idle
//! for long enough to end, and their number only rises. Each keeps memory of its own.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinError, spawn_blocking};

/// Of one pool. Further requests wait.
const THREADS_MAX: usize = 32;
/// It is so short that most threads of a burst end although they take turns. It must be well over an epoch, or each entry of
/// the log would wait for a thread to start.
const IDLE_MAX: Duration = Duration::from_secs(1);

pub(crate) static READERS: FileThreads = FileThreads(OnceLock::new());
/// They are apart, so that writes which hang hold up no read.
pub(crate) static WRITERS: FileThreads = FileThreads(OnceLock::new());

pub(crate) struct FileThreads(OnceLock<Runtime>);

/// Gives this process's directories threads of their own. Until then they use the caller's runtime, as a test with a paused
/// clock needs.
pub fn limit_file_threads() {
    READERS.0.get_or_init(|| pool("store-read"));
    WRITERS.0.get_or_init(|| pool("store-write"));
}

fn pool(name: &str) -> Runtime {
    let pool = Builder::new_current_thread()
        .thread_name(name)
        .max_blocking_threads(THREADS_MAX)
        .thread_keep_alive(IDLE_MAX)
        .build();
    pool.expect("a runtime without drivers opens nothing")
}

impl FileThreads {
    /// Runs `work` on one of these threads, unless it is given up first. The queue does not own it, or that would keep the
    /// bytes of all the writes that are given up while the disk hangs.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, JoinError> {
        let work = Arc::new(Mutex::new(Some(work)));
        let queued = Arc::downgrade(&work);
        let run = move || {
            let work = queued.upgrade()?.lock().expect("taking can't panic").take()?;
            Some(work())
        };
        Ok(self.serve(async { spawn_blocking(run).await }).await?.expect("it is still wanted"))
    }

    /// Has the blocking tasks that `work` spawns run on these threads.
    pub async fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let _entered = self.0.get().map(Runtime::enter);
            work.as_mut().poll(context)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn hung_store_fills_gateway() {
        static THREADS: FileThreads = FileThreads(OnceLock::new());
        THREADS.0.get_or_init(|| pool("test"));
        let (disk, bytes) = (Arc::new(Barrier::new(THREADS_MAX + 1)), Arc::new(()));
        let hang = |_| {
            let disk = Arc::clone(&disk);
            THREADS.run(move || disk.wait())
        };
        let mut hanging = Vec::from_iter((0..THREADS_MAX).map(hang).map(Box::pin));
        assert!(hanging.iter_mut().all(|write| write.now_or_never().is_none()));
        let written = Arc::clone(&bytes);
        assert!(THREADS.run(move || drop(written)).now_or_never().is_none());
        assert_eq!(Arc::strong_count(&bytes), 1);
        disk.wait();
        futures::future::try_join_all(hanging).await.unwrap();
    }

    #[tokio::test]
    async fn occasional_requests_do_not_each_start_a_thread() {
        static THREADS: FileThreads = FileThreads(OnceLock::new());
        THREADS.0.get_or_init(|| pool("test"));
        let mut used = Vec::new();
        // A thread may rightly end if this one is held up, so it goes on until one has served twice.
        for _ in 0..100 {
            let thread = THREADS.run(|| std::thread::current().id()).await.unwrap();
            if used.contains(&thread) {
                return;
            }
            used.push(thread);
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
        panic!("each request has started a thread");
    }
}
