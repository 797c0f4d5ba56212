//! The thread that answers lookups while the engine's thread runs stages and checkpoints.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use freshet_net::thread_cpu_time;
use freshet_protocol::engine::ConcurrentReader;
use freshet_protocol::results::{Question, Reply};
use tokio::sync::oneshot;

/// Each gateway has a few questions open for each relation. Beyond this many, they go to the engine's thread.
const WAITING_MAX: usize = 1024;
/// The engine waits whenever it needs a table that is being read. So the thread works at most half of the time, and
/// rests once it is this far ahead of that.
const BURST_MAX: Duration = Duration::from_millis(50);

/// A handle on the thread.
pub struct LookupThread {
    questions: SyncSender<(Question, oneshot::Sender<Reply>)>,
    /// The CPU time that answers have taken since [`LookupThread::take_cpu_time`] was last called.
    cpu_nanos: Arc<AtomicU64>,
}

impl LookupThread {
    /// The thread ends when this is dropped.
    pub fn spawn(mut reader: Box<dyn ConcurrentReader>) -> std::io::Result<LookupThread> {
        let (questions, queue) = sync_channel::<(Question, oneshot::Sender<Reply>)>(WAITING_MAX);
        let cpu_nanos = Arc::new(AtomicU64::new(0));
        let tally = cpu_nanos.clone();
        std::thread::Builder::new().name("lookups".into()).spawn(move || {
            let mut rested_at = Instant::now();
            for (question, reply) in queue {
                let (began, cpu) = (Instant::now(), thread_cpu_time());
                if let Some(answer) = reader.answer(&question) {
                    reply.send(answer).ok();
                }
                let spent = thread_cpu_time() - cpu;
                tally.fetch_add(spent.as_nanos() as u64, Relaxed);
                rested_at = rested_at.max(began) + 2 * spent;
                if let Some(rest) = rested_at.checked_duration_since(Instant::now() + BURST_MAX) {
                    std::thread::sleep(rest);
                }
            }
        })?;
        Ok(LookupThread { questions, cpu_nanos })
    }

    /// The CPU time that answers have taken since the last call. The engine may have waited for a table all that time.
    pub fn take_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.swap(0, Relaxed))
    }

    /// As [`crate::Compute::read_concurrently`].
    pub fn ask(&self, question: &Question) -> Option<oneshot::Receiver<Reply>> {
        let (reply, answer) = oneshot::channel();
        self.questions.try_send((question.clone(), reply)).ok().map(|()| answer)
    }
}
