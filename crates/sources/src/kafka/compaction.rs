//! Notices when compaction may have removed a tombstone that was never read, so that the table keeps a deleted row.
//!
//! A broker keeps a tombstone for at least the topic's `delete.retention.ms`, and then leaves only a *gap* in the
//! offsets. It also leaves one for each record that a later one has replaced, which is harmless. Every unread record was
//! written after the table last had all of the topic. So a gap can hide a tombstone only if that moment is longer ago
//! than the retention.
//!
//! The log holds that moment and any doubt as marks, so that both outlive a gateway.

use std::time::Duration;

use freshet_kafka::Cleanup;

/// How far the sealed moment may fall behind while the topic is idle. A gateway that takes over overstates the absence by
/// up to this much.
const SEALING_INTERVAL: Duration = Duration::from_secs(60);
/// In place of an absence, this says that it was longer than the retention as the brokers gave it then.
const TOO_LONG: u64 = 1 << 60;

/// What is known of a keyed table's absences from its topic. All times are in milliseconds, since 1970 for a moment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Absence {
    /// When the table last had all of the topic, or else when it began to read it.
    since: u64,
    /// Whether its first reading of the topic is over.
    pub has_caught_up: bool,
    /// The longest absence that has ended at a gap and may have been too long, or [`TOO_LONG`], or else 0.
    doubt: u64,
}

impl Absence {
    pub fn from_marks([moment, doubt]: [u64; 2], now: u64) -> Absence {
        Absence { since: if moment == 0 { now } else { moment >> 1 }, has_caught_up: moment & 1 == 1, doubt }
    }

    pub fn to_marks(self) -> [u64; 2] {
        [self.since << 1 | u64::from(self.has_caught_up), self.doubt]
    }

    pub fn catch_up(&mut self, moment: u64) {
        (self.since, self.has_caught_up) = (moment, true);
    }

    /// Whether it is worth a batch of its own, if the log has `sealed`.
    pub fn needs_sealing(self, sealed: Absence) -> bool {
        (self.has_caught_up, self.doubt) != (sealed.has_caught_up, sealed.doubt)
            || Duration::from_millis(self.since.abs_diff(sealed.since)) > SEALING_INTERVAL
    }

    /// Notes a gap that was fetched just now. `cleanup` is `None` if the brokers don't tell it.
    pub fn meet_gap(&mut self, now: u64, cleanup: Option<Cleanup>) {
        let absence = now.saturating_sub(self.since).max(1);
        let doubt = match cleanup {
            Some(cleanup) if outlasts_tombstones(absence, cleanup) => TOO_LONG,
            // The first reading of any compacted topic meets gaps, so it is judged by Kafka's default.
            None if self.has_caught_up || outlasts_tombstones(absence, Cleanup::COMPACTED) => absence,
            _ => 0,
        };
        self.doubt = self.doubt.max(doubt);
    }

    /// Whether there is a doubt that the topic's settings would decide.
    pub fn is_undecided(self) -> bool {
        !matches!(self.doubt, 0 | TOO_LONG)
    }

    pub fn decide(&mut self, cleanup: Cleanup) {
        self.doubt = if outlasts_tombstones(self.doubt, cleanup) { TOO_LONG } else { 0 };
    }

    pub fn problem(self) -> Option<&'static str> {
        match self.doubt {
            0 => None,
            TOO_LONG => Some(
                "the topic was compacted while the table was behind for longer than its delete.retention.ms; drop the \
                 table and create it again",
            ),
            _ => Some(
                "the topic was compacted while the table was behind; allow this user DescribeConfigs on it, so that its \
                 delete.retention.ms can tell whether a tombstone was lost, or drop the table and create it again",
            ),
        }
    }
}

fn outlasts_tombstones(absence: u64, cleanup: Cleanup) -> bool {
    cleanup.is_compacted && Duration::from_millis(absence) > cleanup.tombstone_retention
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;

    #[test]
    fn kafka_compaction_drops_a_delete() {
        let (daily, uncompacted) = (Cleanup::COMPACTED, Cleanup { is_compacted: false, ..Cleanup::COMPACTED });
        for (has_caught_up, hours, cleanup, is_problem) in [
            (true, 23, Some(daily), false),
            (true, 25, Some(daily), true),
            (true, 25, Some(uncompacted), false),
            (true, 1, None, true),
            (false, 23, None, false),
            (false, 25, None, true),
            (false, 25, Some(daily), true),
        ] {
            let mut absence = Absence::from_marks([0, 0], HOUR);
            if has_caught_up {
                absence.catch_up(HOUR);
            }
            // Another gateway meets the gap, and catching up does not bring the tombstone back.
            let (mut absence, now) = (Absence::from_marks(absence.to_marks(), 99 * HOUR), (1 + hours) * HOUR);
            absence.meet_gap(now, cleanup);
            absence.catch_up(now);
            let mut absence = Absence::from_marks(absence.to_marks(), now);
            assert_eq!(absence.problem().is_some(), is_problem, "{has_caught_up}, {hours}, {cleanup:?}");
            if absence.is_undecided() {
                absence.decide(daily);
                assert_eq!(absence.problem().is_some(), hours > 24);
            }
        }
    }
}
