//! How long a coordinator's requests to the store lately took, so that the one with the better access can lead.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// So many requests in a row are judged together.
const WINDOW: usize = 12;
/// A standby makes so many in a few seconds, which is longer than a leader takes to make a window's worth.
const SAMPLES: usize = 64;
/// A longer request counts as this.
const SAMPLE_MAX: Duration = Duration::from_millis(300);
/// A leader whose reads take longer than this says so in its entries.
const SLOW_READ: Duration = Duration::from_millis(60);
/// A standby takes over from it if its own are this many times faster.
const FASTER_STORE: u32 = 3;
/// A coordinator that was slow as the leader remembers that until no leader has been slow for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Default)]
pub struct Latency(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    /// Newest first.
    samples: VecDeque<Duration>,
    /// What its reads took when it last led, if they were slow, and when a leader's last were. Reads that wait behind a
    /// leader's own work are slow for whoever leads, and no reason to change places.
    as_leader: Option<(Duration, Instant)>,
}

impl Record {
    /// The median of the newest window, since a few long requests are a hiccup or the tail of any store. If a third of
    /// them are slow, the mean counts too.
    fn latest(&self) -> Option<Duration> {
        let mut window: Vec<_> = self.samples.iter().copied().take(WINDOW).collect();
        let mean = Some(window.iter().sum::<Duration>() / WINDOW as u32);
        let mean = mean.filter(|_| window.iter().filter(|sample| **sample > SLOW_READ).count() >= WINDOW / 3);
        (window.len() == WINDOW).then(|| mean.unwrap_or_default().max(*window.select_nth_unstable(WINDOW / 2).1))
    }

    /// The highest mean of any window. When a store has been slow for all, a standby sees the end of that before the
    /// leader does. This outlasts the gap.
    fn worst(&mut self) -> Option<Duration> {
        self.samples.make_contiguous().windows(WINDOW).map(|it| it.iter().sum::<Duration>() / WINDOW as u32).max()
    }
}

impl Latency {
    fn record(&self) -> MutexGuard<'_, Record> {
        self.0.lock().expect("sampling does not panic")
    }

    pub async fn time<T>(&self, request: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let answer = request.await;
        let mut record = self.record();
        record.samples.push_front(began.elapsed().min(SAMPLE_MAX));
        record.samples.truncate(SAMPLES);
        // If it is as slow without a leader's work, its way to the store was at fault, and that may mend.
        if let (WINDOW, Some(as_standby)) = (record.samples.len(), record.latest()) {
            record.as_leader.take_if(|(as_leader, _)| as_standby * FASTER_STORE >= *as_leader);
        }
        answer
    }

    /// What a leader is to say in its entries.
    pub fn complaint(&self) -> Option<Duration> {
        self.record().latest().filter(|latency| *latency > SLOW_READ)
    }

    /// This coordinator no longer leads.
    pub fn step_down(&self) {
        let as_leader = self.complaint().map(|latency| (latency, Instant::now()));
        *self.record() = Record { samples: VecDeque::new(), as_leader };
    }

    /// Whether this standby would do far better than a leader with that complaint.
    pub fn beats(&self, complaint: Duration) -> bool {
        let (mut record, now) = (self.record(), Instant::now());
        let remembered = record.as_leader.filter(|(_, since)| now - *since < REMEMBERED_FOR).map(|it| it.0);
        record.as_leader = remembered.map(|latency| (latency, now));
        record.worst().is_some_and(|own| own.max(remembered.unwrap_or_default()) * FASTER_STORE < complaint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often the lead changes in an hour. `millis` gives the time of a read from the coordinator's number, whether it
    /// leads, the second, and a random number under 100.
    async fn changes(millis: impl Fn(usize, bool, u64, u64) -> u64) -> u32 {
        let (coordinators, mut leader, mut changes) = ([Latency::default(), Latency::default()], 0, 0);
        let (began, mut random) = (Instant::now(), 1u64);
        while began.elapsed() < Duration::from_secs(3600) {
            let mut read = |number: usize| {
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                let millis = millis(number, number == leader, began.elapsed().as_secs(), (random >> 33) % 100);
                coordinators[number].time(tokio::time::sleep(Duration::from_millis(millis)))
            };
            tokio::join!(read(0), read(1), tokio::time::sleep(Duration::from_millis(75)));
            if coordinators[leader].complaint().is_some_and(|complaint| coordinators[1 - leader].beats(complaint)) {
                coordinators[leader].step_down();
                (leader, changes) = (1 - leader, changes + 1);
            }
        }
        changes
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_with_jitter_or_a_long_tail_changes_no_leader() {
        assert_eq!(changes(|_, _, _, random| 30 + random * 17 / 10).await, 0);
        assert_eq!(changes(|_, _, _, random| if random < 3 { 400 } else { 15 }).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_complains_if_a_third_of_its_reads_are_slow() {
        let latency = Latency::default();
        for millis in [1000, 10, 10].repeat(WINDOW / 3) {
            latency.time(tokio::time::sleep(Duration::from_millis(millis))).await;
        }
        assert!(latency.complaint().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_lead_is_not_passed_back_and_forth_when_whoever_leads_is_slow() {
        assert_eq!(changes(|_, leads, _, _| if leads { 100 } else { 5 }).await, 1);
        assert_eq!(changes(|_, leads, second, _| if leads && second % 60 > 50 { 100 } else { 5 }).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_lead_follows_the_better_way_to_the_store() {
        let millis = |number, _, second, _| if number as u64 == second / 300 % 2 { 100 } else { 5 };
        assert_eq!(changes(millis).await, 12);
    }
}
