//! Watches the engines of closed seats until their threads have ended.
//!
//! A closed engine is interrupted, and usually ends at once. If its operator can't be interrupted or has aborted, only the end of the
//! process frees its thread and its memory.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Duration;

use freshet_protocol::engine::Watchdog;

const INSPECTION_INTERVAL: Duration = Duration::from_millis(100);
/// Nothing waits for a closed engine, and a fresh start costs the other seats a recovery. So it may be found lost for 20 s.
const LOST_INSPECTIONS_MAX: u32 = 200;

/// Clones are handles on the same engines.
#[derive(Clone, Default)]
pub struct ClosedEngines(Arc<Shared>);

#[derive(Default)]
struct Shared {
    engines: Mutex<Vec<Closed>>,
    added: tokio::sync::Notify,
}

struct Closed {
    thread: JoinHandle<()>,
    watchdog: Box<dyn Watchdog>,
    lost_inspections: u32,
}

impl ClosedEngines {
    pub(crate) fn add(&self, thread: JoinHandle<()>, watchdog: Box<dyn Watchdog>) {
        self.engines().push(Closed { thread, watchdog, lost_inspections: 0 });
        self.0.added.notify_one();
    }

    fn engines(&self) -> MutexGuard<'_, Vec<Closed>> {
        self.0.engines.lock().expect("bookkeeping can't panic")
    }

    /// Returns once the process must start afresh, as after [`crate::Exit::EngineLost`].
    pub async fn until_one_is_lost(&self) {
        while !self.inspect() {
            if self.engines().is_empty() {
                self.0.added.notified().await;
            }
            tokio::time::sleep(INSPECTION_INTERVAL).await;
        }
        tracing::error!("a closed team's operator can't be interrupted, or has aborted; this worker must start afresh");
    }

    fn inspect(&self) -> bool {
        let mut engines = self.engines();
        engines.retain(|engine| !engine.thread.is_finished());
        engines.iter_mut().any(|engine| {
            engine.lost_inspections += u32::from(engine.watchdog.inspect().lost.is_some());
            engine.lost_inspections > LOST_INSPECTIONS_MAX
        })
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::engine::{Halt, Inspection};
    use tokio::time::timeout;

    use super::*;

    struct Finding(Option<Halt>);

    impl Watchdog for Finding {
        fn interrupt(&mut self) {}

        fn beware(&mut self, _: bool) {}

        fn inspect(&mut self) -> Inspection {
            Inspection { lost: self.0.clone(), ..Inspection::default() }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_engine_that_is_lost_and_has_not_ended_ends_the_process() {
        let closed = ClosedEngines::default();
        let is_lost = async || timeout(Duration::from_secs(60), closed.until_one_is_lost()).await.is_ok();
        let endless = || {
            loop {
                std::thread::park();
            }
        };
        let ended = std::thread::spawn(|| {});
        while !ended.is_finished() {
            std::thread::yield_now();
        }
        closed.add(ended, Box::new(Finding(Some(Halt::Interrupted))));
        closed.add(std::thread::spawn(endless), Box::new(Finding(None)));
        assert!(!is_lost().await, "one has ended, and the other only waits");
        closed.add(std::thread::spawn(endless), Box::new(Finding(Some(Halt::Interrupted))));
        assert!(is_lost().await);
    }
}
