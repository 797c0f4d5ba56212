//! Keeps a sink whose task panics from looking healthy.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use freshet_protocol::Epoch;
use futures::FutureExt;
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_secs(1);

/// Runs a task again after each panic. The panic's message is reported until the sink has `sent` a later epoch.
pub async fn restarting<F: Future<Output = ()>>(
    task: impl Fn() -> F,
    sent: impl Fn() -> Epoch,
    report: impl Fn(Option<&str>),
) {
    loop {
        let (before, attempt) = (sent(), AssertUnwindSafe(task()).catch_unwind());
        let recover = async {
            while sent() <= before {
                sleep(PAUSE).await;
            }
            report(None);
            std::future::pending().await
        };
        let Err(panic) = (tokio::select! { ended = attempt => ended, never = recover => never }) else { return };
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        report(Some(message.unwrap_or("a panic")));
        sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sink_that_panics_has_a_problem_until_it_gets_further() {
        let (is_broken, sent, problem) = (Cell::new(true), Cell::new(Epoch(1)), RefCell::new(None::<String>));
        let task = || async {
            assert!(!is_broken.get(), "a key has two rows");
            sent.set(Epoch(2));
            std::future::pending().await
        };
        let watch = async {
            for _ in 0..20 {
                sleep(PAUSE / 3).await;
                assert_eq!(problem.borrow().as_deref(), Some("a key has two rows"));
            }
            is_broken.set(false);
            sleep(3 * PAUSE).await;
            assert_eq!(*problem.borrow(), None);
        };
        tokio::select! {
            () = restarting(task, || sent.get(), |it| *problem.borrow_mut() = it.map(str::to_owned)) => panic!("it ended"),
            () = watch => {}
        }
    }
}
