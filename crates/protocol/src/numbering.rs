//! The numbers by which clients know epochs.
//!
//! Nothing in a store shows that it is an older copy of itself, as after a whole disk has been put back. The original may
//! have sealed more epochs, and clients may come back with those. So a coordinator that goes on from a log which it has not
//! seen grow skips to the cluster's age in microseconds. No cluster seals epochs that fast, so the gap takes in those of
//! every other copy that has run before. A wrong clock only moves the gap, and epochs take so few of the numbers that
//! they still hardly ever meet.
//!
//! A new cluster counts its age from [`Numbering::ORIGIN`], so its first gap takes in the numbers of every cluster that it may have replaced.
//!
//! Among the nodes, in their logs and in the store, epochs are consecutive. A gateway translates at its edge.

use serde::{Deserialize, Serialize};

use crate::{Epoch, PublicEpoch, Timestamp};

/// The gap is smaller than this if the clock is behind the last epoch's number, which may be by decades.
const GAP_MAX_IF_BEHIND: i64 = 1_000_000_000;
/// A restore makes the epochs themselves leap by at least this much, which is years of a cluster's epochs.
pub const RESTORE_LEAP_MIN: u64 = 1_000_000_000;
/// A subscriber waits for an epoch that is at most this far ahead, which is under a minute away.
const WAITING_MAX: u64 = 100;

/// The gaps in the public numbers, oldest first. It never changes for an epoch that has been sealed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbering(Vec<Gap>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Gap {
    /// The last epoch before it.
    after: Epoch,
    /// The numbers in it and in all earlier gaps.
    skipped: u64,
}

impl Numbering {
    /// The start of 2025. Until 2056 the numbers then have at most 15 digits, which any client reads exactly.
    pub const ORIGIN: Timestamp = Timestamp(1_735_689_600_000_000);

    /// How many numbers to skip at `now`, after the `newest` epoch, if the numbers count microseconds from `origin`.
    pub fn gap(&self, newest: Epoch, origin: Timestamp, now: Timestamp) -> u64 {
        let micros = now.0.saturating_sub(origin.0).saturating_sub_unsigned(self.public(newest).0);
        (if micros >= 0 { micros } else { micros.rem_euclid(GAP_MAX_IF_BEHIND) }) as u64
    }

    /// Leaves a gap after the newest epoch, in place of any that is there already.
    pub fn skip(&mut self, newest: Epoch, numbers: u64) {
        self.0.pop_if(|gap| gap.after == newest);
        self.0.push(Gap { after: newest, skipped: self.skipped_in(self.0.len()) + numbers });
    }

    fn skipped_in(&self, gaps: usize) -> u64 {
        self.0[..gaps].last().map_or(0, |gap| gap.skipped)
    }

    pub fn public(&self, epoch: Epoch) -> PublicEpoch {
        PublicEpoch(epoch.0.saturating_add(self.skipped_in(self.0.partition_point(|gap| gap.after < epoch))))
    }

    /// The epoch of this number. For a number in a gap, the error is the last epoch before the gap.
    pub fn epoch(&self, public: PublicEpoch) -> Result<Epoch, Epoch> {
        let passed = self.0.partition_point(|gap| gap.after.0 + gap.skipped < public.0);
        let epoch = Epoch(public.0 - self.skipped_in(passed));
        match self.0.get(passed) {
            Some(gap) if gap.after < epoch => Err(gap.after),
            _ => Ok(epoch),
        }
    }

    /// As [`Numbering::epoch`], for the number that a subscriber holds. No gap may be missing up to the `newest` epoch,
    /// and this cluster must not have told her a later one.
    ///
    /// So a later number is another cluster's: a younger one's, or that of the original of a restored one. If it is near, it
    /// counts as one in a gap just before its own epoch. Otherwise it counts as one in the gap that the restore has left, or
    /// else as one from before the first epoch.
    pub fn held_epoch(&self, public: PublicEpoch, newest: Epoch) -> Result<Epoch, Epoch> {
        let epoch = self.epoch(public)?;
        match epoch.0.saturating_sub(newest.0) {
            0 => Ok(epoch),
            1..=WAITING_MAX => Err(Epoch(epoch.0 - 1)),
            _ => Err(self.last_before_restore(newest).unwrap_or_default()),
        }
    }

    /// The last epoch of the backup that the cluster was last restored from. A gap and a leap follow it.
    fn last_before_restore(&self, newest: Epoch) -> Option<Epoch> {
        let mut later = newest;
        let leaps = |last: &Epoch| std::mem::replace(&mut later, *last).0.saturating_sub(last.0) >= RESTORE_LEAP_MIN;
        self.0.iter().rev().map(|gap| gap.after).find(leaps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_one_epochs_or_in_a_gap() {
        let mut numbering = Numbering::default();
        for (newest, numbers) in [(2, 9), (2, 2), (3, 0), (4, 1)] {
            numbering.skip(Epoch(newest), numbers);
        }
        assert_eq!([0, 1, 2, 3, 4, 5, 6].map(|epoch| numbering.public(Epoch(epoch)).0), [0, 1, 2, 5, 6, 8, 9]);
        let epochs = [Ok(0), Ok(1), Ok(2), Err(2), Err(2), Ok(3), Ok(4), Err(4), Ok(5), Ok(6)];
        for (public, epoch) in (0..).zip(epochs) {
            assert_eq!(numbering.epoch(PublicEpoch(public)), epoch.map(Epoch).map_err(Epoch));
        }
    }

    #[test]
    fn long_outage_overtakes_restored_cluster() {
        let (mut numbering, far) = (Numbering::default(), PublicEpoch(1 << 50));
        numbering.skip(Epoch(3), 1 << 45);
        assert_eq!(numbering.held_epoch(far, Epoch(9)), Err(Epoch(0)), "it is a younger cluster's");
        for last in [9, 2 * RESTORE_LEAP_MIN] {
            let newest = Epoch(last + RESTORE_LEAP_MIN + 5);
            numbering.skip(Epoch(last), 1 << 40);
            numbering.skip(Epoch(last + RESTORE_LEAP_MIN), 7);
            assert_eq!(numbering.held_epoch(far, newest), Err(Epoch(last)));
            let held =
                [0, 1, 1000].map(|ahead| numbering.held_epoch(numbering.public(Epoch(newest.0 + ahead)), newest));
            assert_eq!(held, [Ok(newest), Err(newest), Err(Epoch(last))]);
        }
    }

    #[test]
    fn a_clock_that_is_far_behind_leaves_a_gap_too() {
        assert_eq!(Numbering::default().gap(Epoch(0), Timestamp(i64::MAX), Timestamp(0)), 145_224_193);
    }
}
