//! Retries a request until it succeeds, and *hedges* it: if an attempt is unusually slow, another is started beside it,
//! and the first answer wins.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};

/// The most attempts of one request that run at the same time. More would only add load to a store that is slow for
/// everyone.
const ATTEMPTS_MAX: usize = 3;
/// An attempt is abandoned after this, to make room for one on a new connection.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// The shortest wait before a request is hedged. It is short because every epoch waits for the slowest of its reads.
const HEDGE_AFTER_MIN: Duration = Duration::from_millis(30);
/// The wait before hedging is multiplied by one more for every this many requests in flight. Concurrent requests slow
/// each other down, and hedging them would make that worse.
const CROWD: u32 = 8;
/// In such a crowd, each hedge uses up this much credit. Credit comes with time, so that all hung requests get their turn,
const HEDGE_COST: Duration = Duration::from_millis(250);
/// and one hedge's worth comes with so many successes.
const SUCCESSES_PER_HEDGE: u32 = 10;
/// At most this much is saved up.
const HEDGE_CREDIT_MAX: Duration = HEDGE_COST.saturating_mul(16);
/// A request that takes this much longer than twice the quickest has waited in a queue.
const QUEUED_AFTER: Duration = Duration::from_millis(60);
/// The quickest is forgotten after this long, since the store may have become slower for good.
const QUICKEST_MEMORY: Duration = Duration::from_secs(20);
/// A request gets extra time for its size, at this assumed speed, before it is hedged.
const BYTES_PER_SECOND_MIN: f64 = 20e6;
/// Each time that an attempt is abandoned, later ones get four times as long, since the link may only be slow. That ends
/// at the time that the request takes at this speed.
const BYTES_PER_SECOND_SLOWEST: f64 = 10e3;
/// Whoever gave up a failing request may well try again within this time.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(5);
const BACKOFF_MIN: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// The fractions of its multiples are spread evenly, so they serve as jitter that a simulation can repeat.
const GOLDEN_RATIO: f64 = 1.618_034;
/// The longest [`Lane::pace`], which is reached when half of the requests are throttled. It ends this long after the last.
const PACE_MAX: Duration = Duration::from_millis(500);
const PACED_FOR: Duration = Duration::from_secs(4);

/// A bucket refuses a single request now and then at any rate. A quota has been met once this share of the last few are refused.
const QUOTA_SHARE: f64 = 0.2;
/// After that, the requests that can wait go one after another, this far apart. That shrinks to nothing over the second
/// time, which is long, since each time that they meet the quota again, urgent requests are refused too.
const PATIENT_GAP_MAX: Duration = Duration::from_millis(500);
const PATIENT_FOR: Duration = Duration::from_secs(30);

/// Whether anybody waits for a request.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Urgency {
    Urgent,
    Patient,
}

/// The retry policy and the statistics for one kind of request, reads or writes, whose latencies are similar.
pub(crate) struct Lane {
    hedged: bool,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    requests: u64,
    failed_attempts: u64,
    /// The requests in flight, oldest first. A request holds its own entry, so some of these have ended.
    open: Vec<Weak<Open>>,
    /// A moving average of the latency of successful attempts, less the extra time for their size.
    typical: Duration,
    trouble: Option<String>,
    /// The first and the last failure since the last success. An attempt that is retried with more time is not counted.
    failures: Option<(Instant, Instant)>,
    /// A moving average of the share of the attempts that were throttled.
    throttled_share: f64,
    /// When the last of those was, and the pace that it left.
    throttled: Option<(Instant, Duration)>,
    quota_met: Option<Instant>,
    /// When the last attempt of a patient request began.
    patient_turn: Option<Instant>,
    succeeded: Option<Instant>,
    /// The lowest recent latency, as in `typical`, and when that was.
    quickest: Option<(Duration, Instant)>,
    /// When the credit for hedges will be whole again.
    credit_whole: Option<Instant>,
}

/// A request in flight.
struct Open {
    began: Instant,
    /// The extra time for its size.
    allowance: Duration,
}

/// Whether the store has answered that it gets too many requests. Its client tells the status only in this text.
pub(crate) fn is_throttling(error: &str) -> bool {
    ["status code: 503", "status code: 429"].iter().any(|status| error.contains(status))
}

fn allowance(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN)
}

impl Record {
    fn note_success(&mut self, latency: Duration) {
        let now = Instant::now();
        self.typical = (self.typical * 7 + latency) / 8;
        (self.trouble, self.failures, self.succeeded) = (None, None, Some(now));
        self.quickest.take_if(|(quickest, when)| latency <= *quickest || now - *when > QUICKEST_MEMORY);
        self.quickest.get_or_insert((latency, now));
        self.credit_whole = self.credit_whole.filter(|it| *it > now).map(|it| it - HEDGE_COST / SUCCESSES_PER_HEDGE);
        self.note_answer(false);
    }

    /// Returns how many attempts have failed so far.
    fn count_failure(&mut self) -> u64 {
        self.failed_attempts += 1;
        self.failed_attempts
    }

    /// Whether a request may be hedged now. If so, that is paid for.
    fn grant_hedge(&mut self) -> bool {
        if self.open.iter().filter(|request| request.strong_count() > 0).count() < CROWD as usize {
            return true;
        }
        let now = Instant::now();
        let whole = self.credit_whole.map_or(now, |whole| whole.max(now)) + HEDGE_COST;
        let is_granted = whole - now <= HEDGE_CREDIT_MAX;
        if is_granted {
            self.credit_whole = Some(whole);
        }
        is_granted
    }

    /// Returns how many requests are in flight with this one.
    fn add_open(&mut self, open: &Arc<Open>) -> u32 {
        self.open.retain(|request| request.strong_count() > 0);
        self.open.push(Arc::downgrade(open));
        self.open.len() as u32
    }

    fn oldest_open(&self) -> Option<Instant> {
        self.open.iter().find_map(Weak::upgrade).map(|open| open.began)
    }

    fn note_answer(&mut self, is_throttled: bool) {
        self.throttled_share = (self.throttled_share * 7.0 + f64::from(is_throttled)) / 8.0;
        if is_throttled {
            let wanted = PACE_MAX.mul_f64((self.throttled_share * 2.0).min(1.0));
            self.throttled = Some((Instant::now(), wanted.max(self.pace())));
            if self.throttled_share > QUOTA_SHARE {
                self.quota_met = Some(Instant::now());
            }
        }
    }

    fn patient_gap(&self) -> Duration {
        let left = |since: Instant| PATIENT_FOR.saturating_sub(since.elapsed()).div_duration_f64(PATIENT_FOR);
        self.quota_met.map_or(Duration::ZERO, |since| PATIENT_GAP_MAX.mul_f64(left(since)))
    }

    /// It shrinks steadily, so that the rate of requests comes back to the quota from below.
    fn pace(&self) -> Duration {
        let left = |since: Instant| PACED_FOR.saturating_sub(since.elapsed()).div_duration_f64(PACED_FOR);
        self.throttled.map_or(Duration::ZERO, |(since, pace)| pace.mul_f64(left(since)))
    }
}

impl Lane {
    pub fn new(hedged: bool) -> Lane {
        Lane { hedged, record: Mutex::default() }
    }

    fn record(&self) -> std::sync::MutexGuard<'_, Record> {
        self.record.lock().expect("bookkeeping can't panic")
    }

    pub fn is_hedged(&self) -> bool {
        self.hedged
    }

    pub fn requests(&self) -> u64 {
        self.record().requests
    }

    pub fn pace(&self) -> Duration {
        self.record().pace()
    }

    /// For how long a request has been overdue, while no other has succeeded either.
    pub fn silence(&self) -> Duration {
        let record = self.record();
        let due = record.open.iter().filter_map(Weak::upgrade).map(|open| open.began + open.allowance).min();
        due.map_or(Duration::ZERO, |due| record.succeeded.map_or(due, |succeeded| succeeded.max(due)).elapsed())
    }

    /// Whether a request for so many bytes, which took this long, has waited behind others.
    pub fn has_queued(&self, bytes: usize, took: Duration) -> bool {
        self.record().quickest.is_some_and(|(quickest, _)| took > 2 * quickest + QUEUED_AFTER + allowance(bytes))
    }

    pub fn trouble(&self) -> Option<String> {
        self.record().trouble.clone()
    }

    /// The latest error, if requests have failed for this long without a success.
    pub fn trouble_for(&self, duration: Duration) -> Option<String> {
        let record = self.record();
        record.failures.filter(|(first, last)| *last - *first >= duration).and(record.trouble.clone())
    }

    /// Why requests are held up, if one has waited for this long, or if none has succeeded since one failed this long ago.
    pub fn delay(&self, duration: Duration) -> Option<String> {
        let record = self.record();
        let since = record.oldest_open().into_iter().chain(record.failures.map(|(first, _)| first)).min()?;
        (since.elapsed() >= duration).then(|| record.trouble.clone().unwrap_or_else(|| "the store is slow".into()))
    }

    /// Whether the last request failed and was given up, and no other has been tried for [`GIVEN_UP_AFTER`].
    pub fn has_given_up(&self) -> bool {
        let record = self.record();
        let is_quiet = record.failures.is_none_or(|(_, last)| last.elapsed() >= GIVEN_UP_AFTER);
        record.trouble.is_some() && is_quiet && record.oldest_open().is_none()
    }

    /// Runs `request` until it succeeds. `bytes` is the amount of data that it transfers, which extends its time
    /// limits. The request must be safe to run several times, even concurrently.
    pub async fn persist<T, F>(&self, bytes: usize, request: impl Fn() -> F) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        self.persist_as(Urgency::Urgent, bytes, request).await
    }

    /// Waits until a patient request may be attempted.
    async fn take_turn(&self) {
        loop {
            let turn = {
                let mut record = self.record();
                let turn = record.patient_turn.map(|last| last + record.patient_gap());
                let Some(turn) = turn.filter(|turn| *turn > Instant::now()) else {
                    return record.patient_turn = Some(Instant::now());
                };
                turn
            };
            sleep_until(turn).await;
        }
    }

    /// As [`Lane::persist`]. A patient request is hedged only while no quota has been met.
    pub async fn persist_as<T, F>(&self, urgency: Urgency, bytes: usize, request: impl Fn() -> F) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let is_patient = urgency == Urgency::Patient;
        if is_patient {
            self.take_turn().await;
        }
        let allowance = allowance(bytes);
        let (mut limit, limit_max) = (
            ATTEMPT_TIMEOUT + 4 * allowance,
            ATTEMPT_TIMEOUT + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_SLOWEST),
        );
        let attempt = |limit| {
            self.record().requests += 1;
            let (started, request) = (Instant::now(), request());
            async move { (timeout(limit, request).await, started.elapsed()) }
        };
        let open = Arc::new(Open { began: Instant::now(), allowance });
        let crowd = 1 + (1 + self.record().add_open(&open)) / CROWD;
        let mut patience = (HEDGE_AFTER_MIN + 3 * self.record().typical + allowance) * crowd;
        let (mut attempts, mut backoff) = (FuturesUnordered::new(), BACKOFF_MIN);
        attempts.push(attempt(limit));
        let (mut next, mut has_failed) = (Instant::now() + patience, false);
        loop {
            let room = attempts.len() < if self.hedged { ATTEMPTS_MAX } else { 1 };
            tokio::select! {
                biased;
                Some((outcome, took)) = attempts.next() => {
                    let may_be_slow = outcome.is_err() && took < limit_max;
                    let error = match outcome {
                        Ok(Ok(value)) => {
                            self.record().note_success(took.saturating_sub(allowance));
                            return value;
                        }
                        Ok(Err(error)) => error.to_string(),
                        Err(_) => {
                            limit = limit.max(took * 4).min(limit_max);
                            format!("no answer in {took:.0?}")
                        }
                    };
                    self.record().note_answer(is_throttling(&error));
                    if !may_be_slow {
                        let now = Instant::now();
                        self.record().failures.get_or_insert((now, now)).1 = now;
                    }
                    if self.record().trouble.replace(format!("the store is failing: {error}")).is_none() {
                        tracing::warn!(error, "a store request failed; retrying");
                    }
                    // Requests that were refused together must not come back together.
                    let jitter = 1.0 - (self.record().count_failure() as f64 * GOLDEN_RATIO).fract() / 2.0;
                    (next, has_failed) = (Instant::now() + backoff.mul_f64(jitter), true);
                    backoff = (backoff * 2).min(BACKOFF_MAX);
                }
                () = sleep_until(next), if room => {
                    let must_yield = is_patient && !self.record().patient_gap().is_zero();
                    if !std::mem::take(&mut has_failed) && (must_yield || !self.record().grant_hedge()) {
                        next = Instant::now() + HEDGE_COST;
                        continue;
                    }
                    if must_yield {
                        self.take_turn().await;
                    }
                    attempts.push(attempt(limit));
                    patience = (patience * 2).min(ATTEMPT_TIMEOUT);
                    next = Instant::now() + patience;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_that_hangs_or_fails_is_a_delay() {
        let (lane, second) = (Lane::new(true), Duration::from_secs(1));
        let mut hung = Box::pin(lane.persist::<(), _>(0, std::future::pending));
        for is_delayed in [false, true] {
            timeout(2 * second, &mut hung).await.unwrap_err();
            assert_eq!(lane.delay(3 * second).is_some(), is_delayed);
        }
        drop(hung);
        assert!(lane.delay(second).is_none() && !lane.has_given_up());

        let refuse = || async { Err(object_store::Error::Generic { store: "test", source: "no room".into() }) };
        timeout(second, lane.persist::<(), _>(0, refuse)).await.unwrap_err();
        assert!(lane.delay(second).is_some_and(|why| why.ends_with("no room")) && !lane.has_given_up());
        tokio::time::sleep(GIVEN_UP_AFTER).await;
        assert!(lane.has_given_up());
        lane.persist(0, || async { Ok(()) }).await;
        assert!(lane.delay(Duration::ZERO).is_none() && !lane.has_given_up());
    }

    #[tokio::test(start_paused = true)]
    async fn only_throttling_slows_the_pace_and_only_for_a_while() {
        for (error, is_paced) in [("connection reset", false), ("non-2xx status code: 503 Service Unavailable", true)] {
            let lane = Lane::new(true);
            let refuse = || async { Err(object_store::Error::Generic { store: "test", source: error.into() }) };
            timeout(Duration::from_secs(2), lane.persist::<(), _>(0, refuse)).await.unwrap_err();
            assert_eq!((lane.pace() > PACE_MAX / 2, lane.pace().is_zero()), (is_paced, !is_paced));
            tokio::time::sleep(PACED_FOR).await;
            assert!(lane.pace().is_zero());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_is_not_silent_while_a_large_request_has_time_or_others_succeed() {
        let (lane, second) = (Lane::new(true), Duration::from_secs(1));
        let mut hung = Box::pin(lane.persist::<(), _>(2 * BYTES_PER_SECOND_MIN as usize, std::future::pending));
        timeout(3 * second, &mut hung).await.unwrap_err();
        assert_eq!(lane.silence(), second);
        lane.persist(0, || async { Ok(()) }).await;
        assert!(lane.silence().is_zero());
    }

    /// The store allows 50 reads a second. Results need 10, and a merge asks for 750 at once.
    #[tokio::test(start_paused = true)]
    async fn read_quota_stalls_results() {
        let (lane, quota) = (Lane::new(true), Mutex::new(Instant::now()));
        let request = || async {
            tokio::time::sleep(Duration::from_millis(10)).await;
            let mut used_until = quota.lock().unwrap();
            if *used_until > Instant::now() + Duration::from_secs(1) {
                return Err(object_store::Error::Generic { store: "test", source: "status code: 503".into() });
            }
            *used_until = (*used_until).max(Instant::now()) + Duration::from_millis(20);
            Ok(())
        };
        let merge =
            futures::stream::iter(0..750).for_each_concurrent(64, |_| lane.persist_as(Urgency::Patient, 0, request));
        let results = async {
            loop {
                timeout(Duration::from_millis(500), lane.persist(0, request)).await.expect("results do not wait long");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            merged = timeout(Duration::from_secs(300), merge) => merged.expect("the merge ends"),
            () = results => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_single_refusal_does_not_slow_the_reads_that_can_wait() {
        let (lane, began) = (Lane::new(true), Instant::now());
        let request = || async {
            let refusal = object_store::Error::Generic { store: "test", source: "status code: 503".into() };
            if lane.requests() == 50 { Err(refusal) } else { Ok(()) }
        };
        for _ in 0..100 {
            lane.persist_as(Urgency::Patient, 0, request).await;
        }
        assert!(lane.requests() == 101 && began.elapsed() <= BACKOFF_MIN);
    }

    /// How many attempts 64 requests at once take, and how long, if the first attempts and the later ones take so many seconds.
    async fn crowd(first: u64, later: u64) -> (u64, Duration) {
        let (lane, began) = (Lane::new(true), Instant::now());
        let request = || async {
            tokio::time::sleep(Duration::from_secs(if began.elapsed().is_zero() { first } else { later })).await;
            Ok(())
        };
        futures::future::join_all((0..64).map(|_| lane.persist(0, request))).await;
        (lane.requests(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn few_of_a_slow_crowd_are_hedged_but_all_of_a_hung_one_in_the_end() {
        let (slow, hung) = (crowd(2, 2).await, crowd(1000, 0).await);
        assert!(slow.0 <= 64 + 24 && hung.1 < ATTEMPT_TIMEOUT / 2, "{slow:?} {hung:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_can_wait_backs_off_while_answers_are_late() {
        let (lane, bulk) = (Lane::new(false), crate::Bulk::default());
        let mut window = crate::bulk::Window::new(&bulk, Urgency::Urgent, 16);
        // In the last turn the store has been slow for so long that it counts as its usual speed.
        for (millis, can_wait, size) in [(20, true, 16), (400, true, 2), (400, false, 16), (2000, true, 16)] {
            bulk.set_can_wait(can_wait);
            let took = Duration::from_millis(millis);
            for _ in 0..20 {
                lane.persist(0, || futures::FutureExt::map(tokio::time::sleep(took), Ok)).await;
                window.note_reply(lane.has_queued(0, took));
            }
            assert_eq!(window.size(), size);
        }
    }

    /// It also covers `slow_upload_wedges_gateway`.
    #[tokio::test(start_paused = true)]
    async fn slow_backup_never_ends() {
        for (hedged, seconds) in [(true, 48), (false, 48), (true, 1000)] {
            let (lane, takes) = (Lane::new(hedged), Duration::from_secs(seconds));
            let upload = || async {
                tokio::time::sleep(takes).await;
                Ok(())
            };
            timeout(3 * takes, lane.persist(48_000_000, upload)).await.expect("a slow upload ends");
        }
    }
}
