//! The threads on which a directory is read and written.
//!
//! Tokio starts a blocking thread whenever none is idle, and its idle threads take turns. So under steady use none is ever idle
//! for long enough to end, and their number only rises. Each keeps memory of its own.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// Of one pool. Further requests wait.
const THREADS_MAX: usize = 32;

pub(crate) static READERS: FileThreads = FileThreads(LazyLock::new(|| pool("store-read")));
/// They are apart, so that writes which hang hold up no read.
pub(crate) static WRITERS: FileThreads = FileThreads(LazyLock::new(|| pool("store-write")));

pub(crate) struct FileThreads(LazyLock<Runtime>);

fn pool(name: &str) -> Runtime {
    let pool = Builder::new_current_thread().thread_name(name).max_blocking_threads(THREADS_MAX).build();
    pool.expect("a runtime without drivers opens nothing")
}

impl FileThreads {
    /// Has the blocking tasks that `work` spawns run on these threads.
    pub async fn serve<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let _entered = self.0.enter();
            work.as_mut().poll(context)
        })
        .await
    }
}
