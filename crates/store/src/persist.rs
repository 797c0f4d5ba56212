//! Repeats a request until it succeeds, and races a second one against a first that is unusually slow.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};

/// Attempts of one request at a time. Beyond this, more would only load a store that is slow for everyone.
const ATTEMPTS_MAX: usize = 3;
/// An attempt is abandoned after this, to make room for one on a new connection.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// Every epoch waits for the slowest of its reads, so a second attempt comes early.
const HEDGE_AFTER_MIN: Duration = Duration::from_millis(30);
/// Each so many requests in flight add that time again. They are slow because of each other, and more would not help.
const CROWD: u32 = 8;
/// A large request gets the time that it would take at this speed before it counts as slow.
const BYTES_PER_SECOND_MIN: f64 = 20e6;
const BACKOFF_MIN: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_millis(500);

/// Requests of one kind, whose latencies are alike.
pub(crate) struct Lane {
    hedged: bool,
    /// Each request in flight holds a clone.
    open: Arc<()>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    requests: u64,
    typical: Duration,
    trouble: Option<String>,
}

impl Lane {
    pub fn new(hedged: bool) -> Lane {
        Lane { hedged, open: Arc::default(), record: Mutex::default() }
    }

    fn record(&self) -> std::sync::MutexGuard<'_, Record> {
        self.record.lock().expect("bookkeeping can't panic")
    }

    pub fn requests(&self) -> u64 {
        self.record().requests
    }

    pub fn trouble(&self) -> Option<String> {
        self.record().trouble.clone()
    }

    /// `request` must be safe to run several times, also at once.
    pub async fn persist<T, F>(&self, bytes: usize, request: impl Fn() -> F) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let allowance = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let attempt = || {
            self.record().requests += 1;
            let (started, request) = (Instant::now(), request());
            async move { (timeout(ATTEMPT_TIMEOUT + 4 * allowance, request).await, started.elapsed()) }
        };
        let _open = Arc::clone(&self.open);
        let crowd = 1 + Arc::strong_count(&self.open) as u32 / CROWD;
        let mut patience = (HEDGE_AFTER_MIN + 3 * self.record().typical + allowance) * crowd;
        let (mut attempts, mut backoff) = (FuturesUnordered::new(), BACKOFF_MIN);
        attempts.push(attempt());
        let mut next = Instant::now() + patience;
        loop {
            let room = attempts.len() < if self.hedged { ATTEMPTS_MAX } else { 1 };
            tokio::select! {
                biased;
                Some((outcome, took)) = attempts.next() => {
                    let error = match outcome {
                        Ok(Ok(value)) => {
                            let mut record = self.record();
                            record.typical = (record.typical * 7 + took.saturating_sub(allowance)) / 8;
                            record.trouble = None;
                            return value;
                        }
                        Ok(Err(error)) => error.to_string(),
                        Err(_) => format!("no answer in {took:.0?}"),
                    };
                    if self.record().trouble.replace(format!("the store is failing: {error}")).is_none() {
                        tracing::warn!(error, "a store request failed; retrying");
                    }
                    next = Instant::now() + backoff;
                    backoff = (backoff * 2).min(BACKOFF_MAX);
                }
                () = sleep_until(next), if room => {
                    attempts.push(attempt());
                    patience = (patience * 2).min(ATTEMPT_TIMEOUT);
                    next = Instant::now() + patience;
                }
            }
        }
    }
}
