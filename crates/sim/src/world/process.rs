//! A node's future, with the signals that an operating system could send it.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Poll;

use futures::FutureExt;
use futures::task::AtomicWaker;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

/// What a process panicked with.
pub type Panic = Box<dyn std::any::Any + Send>;

/// Dropping it is SIGKILL.
pub struct Process {
    task: JoinHandle<()>,
    brake: Arc<Brake>,
    terminate: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Brake {
    pauses: AtomicU32,
    waker: AtomicWaker,
}

/// The process stands still while this lives, as after SIGSTOP.
pub struct Pause(Arc<Brake>);

impl Process {
    /// `main` is given the future that completes on SIGTERM.
    pub fn spawn<F>(panics: mpsc::Sender<Panic>, main: impl FnOnce(oneshot::Receiver<()>) -> F) -> Process
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (terminate, terminated) = oneshot::channel();
        let brake = Arc::<Brake>::default();
        let (mut main, applied) = (Box::pin(main(terminated)), brake.clone());
        let braked = poll_fn(move |cx| {
            applied.waker.register(cx.waker());
            if applied.pauses.load(Relaxed) > 0 { Poll::Pending } else { main.poll_unpin(cx) }
        });
        let task = tokio::spawn(async move {
            if let Err(panic) = AssertUnwindSafe(braked).catch_unwind().await {
                panics.try_send(panic).ok();
            }
        });
        Process { task, brake, terminate: Some(terminate) }
    }

    pub fn has_exited(&self) -> bool {
        self.task.is_finished()
    }

    pub fn terminate(&mut self) {
        self.terminate.take().map(|signal| signal.send(()));
    }

    pub fn pause(&self) -> Pause {
        self.brake.pauses.fetch_add(1, Relaxed);
        Pause(self.brake.clone())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.pauses.fetch_sub(1, Relaxed);
        self.0.waker.wake();
    }
}
