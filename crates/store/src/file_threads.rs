//! The threads on which a directory is read and written.
//!
//! Tokio starts a blocking thread whenever none is idle, and its idle threads take turns. So under steady use none is ever idle
//! for long enough to end, and their number only rises. Each keeps memory of its own.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};

/// Of one pool. Further requests wait.
const THREADS_MAX: usize = 32;
/// It is so short that most threads of a burst end although they take turns. It must be well over an epoch, or each entry of
/// the log would wait for a thread to start.
const IDLE_MAX: Duration = Duration::from_secs(1);

pub(crate) static READERS: FileThreads = FileThreads::new();
/// They are apart, so that writes which hang hold up no read.
pub(crate) static WRITERS: FileThreads = FileThreads::new();

pub(crate) struct FileThreads {
    pool: OnceLock<Runtime>,
    turns: Semaphore,
}

/// Gives this process's directories threads of their own. Until then they use the caller's runtime, as a test with a paused
/// clock needs.
pub fn limit_file_threads() {
    READERS.pool.get_or_init(|| pool("store-read"));
    WRITERS.pool.get_or_init(|| pool("store-write"));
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
    const fn new() -> FileThreads {
        FileThreads { pool: OnceLock::new(), turns: Semaphore::const_new(THREADS_MAX) }
    }

    /// Runs `work` on one of these threads. It waits for that outside the pool, whose queue would keep the bytes of all the
    /// writes that are given up while the disk hangs.
    pub async fn run<T: Send + 'static>(
        &'static self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let Some(pool) = self.pool.get() else { return spawn_blocking(work).await };
        let turn = self.turns.acquire().await.expect("it is never closed");
        pool.spawn_blocking(move || (work(), turn).0).await
    }

    /// Has the blocking tasks that `work` spawns run on these threads.
    pub async fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let _entered = self.pool.get().map(Runtime::enter);
            work.as_mut().poll(context)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn hung_store_fills_gateway() {
        static THREADS: FileThreads = FileThreads::new();
        THREADS.pool.get_or_init(|| pool("test"));
        let disk = Arc::new(Barrier::new(THREADS_MAX + 1));
        for _ in 0..3 * THREADS_MAX {
            let disk = Arc::clone(&disk);
            assert!(tokio::task::unconstrained(THREADS.run(move || disk.wait())).now_or_never().is_none());
        }
        assert_eq!(Arc::strong_count(&disk), 1 + THREADS_MAX);
        disk.wait();
        assert_eq!(THREADS.run(|| 7).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn occasional_requests_do_not_each_start_a_thread() {
        static THREADS: FileThreads = FileThreads::new();
        THREADS.pool.get_or_init(|| pool("test"));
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
