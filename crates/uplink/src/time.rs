//! The time of day as the cluster keeps it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_net::Clock;
use freshet_protocol::Timestamp;
use freshet_protocol::gateway::Times;
use tokio::time::Instant;

/// This machine's clock is wrong if it is further ahead of the leader's word than this. Up to here the leader's messages
/// may just be slow, and a lag must not hide that.
const DELAY_MAX: Duration = Duration::from_secs(30);
/// The cluster's time passes at least at this rate. So a message that seems to say otherwise has been held up.
const RATE_MIN: f64 = 0.9;
/// A jump of the calendar that this machine's clock has not made is believed once the leader has kept to it for this long.
const DOUBT: Duration = Duration::from_secs(2);

/// The cluster's time, by the leader's last word and this machine's clock. It errs towards later, so that a lag never
/// reads as less than it is.
#[derive(Clone)]
pub struct ClusterClock {
    pub(crate) own: Clock,
    heard: Arc<Mutex<Option<Heard>>>,
    calendar: Arc<Mutex<Calendar>>,
}

/// What most clocks showed, and when the leader said so.
#[derive(Default)]
struct Calendar {
    believed: Option<(Timestamp, Instant)>,
    /// A word that fits neither that nor this machine's clock. It may have been held up, as while this process was paused,
    /// or be from a new leader that has heard only its own clock.
    doubted: Option<(Timestamp, Instant)>,
    /// As [`Times::is_ahead`].
    is_behind_cluster: bool,
}

impl Calendar {
    fn hear(&mut self, told: Timestamp, own: Timestamp) {
        let fits = |(time, at): &(Timestamp, Instant)| told.agrees_with(*time + at.elapsed());
        let word = (told, Instant::now());
        let first_told = self.doubted.take().filter(fits).unwrap_or(word);
        if told.agrees_with(own) || self.believed.as_ref().is_none_or(fits) || first_told.1.elapsed() >= DOUBT {
            self.believed = Some(word);
        } else {
            self.doubted = Some(first_told);
        }
    }
}

#[derive(Clone, Copy)]
struct Heard {
    /// What the cluster's time was at least, and when.
    time: Timestamp,
    at: Instant,
    /// Whether a leader has told the present time. Until then it is only that of an epoch, which may be from a backup.
    is_present: bool,
}

impl ClusterClock {
    pub fn new(own: Clock) -> ClusterClock {
        ClusterClock { own, heard: Arc::default(), calendar: Arc::default() }
    }

    pub fn now(&self) -> Timestamp {
        let own = self.own.now();
        let Some(heard) = *self.heard.lock().unwrap() else { return own };
        let told = heard.time + heard.at.elapsed();
        if heard.is_present && own.since(told) > DELAY_MAX { told } else { own.max(told) }
    }

    /// As [`ClusterClock::now`], but it errs towards earlier. It is before any epoch that has yet to be sealed, whatever this
    /// machine's clock shows, and not before one that has been heard of. It is `None` until a leader has told the present.
    pub fn reached(&self) -> Option<Timestamp> {
        let heard = self.heard.lock().unwrap().filter(|heard| heard.is_present)?;
        let passed = heard.at.elapsed();
        Some(self.own.now().min(heard.time + passed).max(heard.time + passed.mul_f64(RATE_MIN)))
    }

    /// The date and time by which tokens expire. It is this machine's, unless most clocks of the cluster show another.
    /// The cluster's own time would not do, since it can be minutes behind the clocks, or days ahead.
    pub fn calendar(&self) -> Timestamp {
        let own = self.own.now();
        let Some((time, at)) = self.calendar.lock().unwrap().believed else { return own };
        let told = time + at.elapsed();
        // Without a leader, this machine may have slept, so the later of the two is the safe one.
        if own.agrees_with(told) || own > told && at.elapsed() > DELAY_MAX { own } else { told }
    }

    /// Whether the leader has last said that the cluster's time is ahead of the clocks.
    pub fn is_ahead(&self) -> bool {
        self.calendar.lock().unwrap().is_behind_cluster
    }

    /// The cluster's time by the leader's last word, whatever this machine's clock has done since.
    pub(crate) fn kept(&self) -> Option<Timestamp> {
        self.heard.lock().unwrap().filter(|heard| heard.is_present).map(|heard| heard.time + heard.at.elapsed())
    }

    /// The leader has said that these are the times now.
    pub(crate) fn heard(&self, Times { cluster, calendar, is_ahead }: Times) {
        self.calendar.lock().unwrap().hear(calendar, self.own.now());
        self.calendar.lock().unwrap().is_behind_cluster = is_ahead;
        self.note(cluster, true);
    }

    /// An epoch was sealed at this time, however long ago.
    pub(crate) fn heard_of_epoch(&self, time: Timestamp) {
        self.note(time, false);
    }

    fn note(&self, time: Timestamp, is_present: bool) {
        let (mut heard, at) = (self.heard.lock().unwrap(), Instant::now());
        let least = heard.map_or(time, |earlier| earlier.time + (at - earlier.at).mul_f64(RATE_MIN));
        let is_present = is_present || heard.is_some_and(|earlier| earlier.is_present);
        *heard = Some(Heard { time: time.max(least), at, is_present });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn both(time: Timestamp) -> Times {
        Times { cluster: time, calendar: time, is_ahead: false }
    }

    #[tokio::test(start_paused = true)]
    async fn the_calendar_is_that_of_most_clocks_and_not_the_clusters_time() {
        let day = |number: u64| Timestamp(0) + Duration::from_secs(86_400 * number);
        for (own, cluster) in [(0, 1), (2, 1), (1, 0), (1, 2)] {
            let clock = ClusterClock::new(Clock::Simulated { origin: day(own), at: Instant::now() });
            clock.heard(Times { cluster: day(cluster), calendar: day(1), is_ahead: cluster > 1 });
            assert_eq!((clock.calendar(), clock.kept()), (day(1), Some(day(cluster))));
            tokio::time::sleep(2 * DELAY_MAX).await;
            assert_eq!(clock.calendar(), day(own.max(1)) + 2 * DELAY_MAX, "without a leader");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_calendar_follows_no_word_that_was_held_up_but_one_that_lasts() {
        let (start, pause) = (Timestamp(0), Duration::from_secs(600));
        let clock = ClusterClock::new(Clock::Simulated { origin: start, at: Instant::now() });
        clock.heard(both(start));
        tokio::time::sleep(pause).await;
        for second in 1..20 {
            clock.heard(both(start + Duration::from_secs(second)));
            assert_eq!(clock.calendar(), start + pause, "an expired token would be valid again");
        }
        clock.heard(both(start + 2 * pause));
        assert_eq!(clock.calendar(), start + pause, "a valid token would be refused");
        tokio::time::sleep(DOUBT).await;
        clock.heard(both(start + 2 * pause + DOUBT));
        assert_eq!(clock.calendar(), start + 2 * pause + DOUBT);
    }

    #[tokio::test(start_paused = true)]
    async fn the_epoch_of_an_old_backup_is_old_before_the_leader_knows_the_time() {
        let (sealed, day) = (Timestamp(0), Duration::from_secs(86_400));
        let clock = ClusterClock::new(Clock::Simulated { origin: sealed + day, at: Instant::now() });
        clock.heard_of_epoch(sealed);
        assert_eq!(clock.now().since(sealed), day);
    }

    #[tokio::test(start_paused = true)]
    async fn an_epoch_ages_alike_whatever_this_machines_clock_says() {
        let (sealed, stall) = (Timestamp(0) + Duration::from_secs(3600), Duration::from_secs(70));
        for origin in [Timestamp(0), sealed, sealed + Duration::from_secs(3600)] {
            let clock = ClusterClock::new(Clock::Simulated { origin, at: Instant::now() });
            clock.heard(both(sealed));
            tokio::time::sleep(stall).await;
            assert_eq!(clock.now().since(sealed), stall);
            clock.heard(both(sealed + Duration::from_secs(1)));
            assert!(clock.now().since(sealed) >= stall.mul_f64(RATE_MIN), "a message that was held up");
        }
    }
}
