//! A runtime that can be dropped anywhere, and waits for none of its threads.

use std::io;
use std::ops::Deref;
use std::sync::{Arc, Mutex};

use tokio::runtime::{Builder, Runtime};

/// Dropping it tells its threads to end, and detaches them.
///
/// glibc's `pthread_detach` reads the thread's stack after it has let go of it (its bug 19951). If the thread ends in
/// between, the process can die of `SIGSEGV`. So no thread may end until all are detached.
pub struct BackgroundRuntime {
    /// `None` while it is being dropped.
    runtime: Option<Runtime>,
    detaching: Arc<Mutex<()>>,
}

impl BackgroundRuntime {
    pub fn build(builder: &mut Builder) -> io::Result<BackgroundRuntime> {
        let detaching = Arc::new(Mutex::new(()));
        let awaited = detaching.clone();
        let runtime = builder.on_thread_stop(move || drop(awaited.lock())).build()?;
        Ok(BackgroundRuntime { runtime: Some(runtime), detaching })
    }
}

impl Deref for BackgroundRuntime {
    type Target = Runtime;

    fn deref(&self) -> &Runtime {
        self.runtime.as_ref().expect("it has not been dropped")
    }
}

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        let _detaching = self.detaching.lock();
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
    use std::time::Duration;

    use super::*;

    /// Is dropped with the runtime's tasks, which is while the runtime shuts down.
    struct Watch {
        thread: Receiver<()>,
        has_ended: Sender<bool>,
    }

    impl Drop for Watch {
        fn drop(&mut self) {
            let heard = self.thread.recv_timeout(Duration::from_millis(300));
            self.has_ended.send(heard == Err(RecvTimeoutError::Disconnected)).unwrap();
        }
    }

    #[test]
    fn command_segfaults_as_it_exits() {
        thread_local!(static ALIVE: Cell<Option<Sender<()>>> = const { Cell::new(None) });
        let runtime = BackgroundRuntime::build(&mut Builder::new_current_thread()).unwrap();
        let ((alive, thread), (has_ended, verdict)) = (mpsc::channel(), mpsc::channel());
        runtime.block_on(runtime.spawn_blocking(|| ALIVE.set(Some(alive)))).unwrap();
        let watch = Watch { thread, has_ended };
        runtime.spawn(async move { drop(watch) });
        drop(runtime);
        assert!(!verdict.recv().unwrap(), "a thread ended while the runtime was shutting down");
    }
}
