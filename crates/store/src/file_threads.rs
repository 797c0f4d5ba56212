//! The threads on which a directory is read and written.
//!
//! Tokio starts a blocking thread whenever none is idle, and its idle threads take turns. So under steady use none is ever idle
//! for long enough to end, and their number only rises. Each keeps memory of its own.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Of one pool. Further requests wait.
const THREADS_MAX: usize = 32;
/// It is so short that the threads of a burst end although they take turns.
const IDLE_MAX: Duration = Duration::from_millis(50);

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
