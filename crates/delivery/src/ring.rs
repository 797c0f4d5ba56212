//! One view's recent changes. A pure data structure.
//!
//! A ring holds every change of the epochs in `floor + 1 ..= head`. It grows at the head as epochs are published, and
//! at the floor when older changes are recalled from the workers; it never has a gap. But of an epoch that had no room
//! it only notes that there are changes, which [`crate::deferred`] gets from the workers.

use std::collections::{BTreeMap, VecDeque, vec_deque};
use std::sync::Arc;

use bytes::Bytes;
use freshet_protocol::results::{Failure, ViewError};
use freshet_protocol::{Epoch, TeamId};
use freshet_rows::{Changes, key_hash};

use crate::readable::Skips;

/// What the workers said of one view, for a range of epochs.
#[derive(Debug, Default)]
pub(crate) struct Run {
    /// By epoch, leaving out those without a change.
    pub changes: Vec<(Epoch, Bytes)>,
    /// The epochs whose changes are not in `changes`, because the gateway has no room for them, each with the team
    /// that has them.
    pub unheld: Vec<(Epoch, TeamId)>,
    /// The error in force when the range begins, and each change of it, by the epoch from which it holds.
    pub errors: Errors,
    /// The view is stopped or dropped, so that the workers' silence about it does not mean that nothing changed.
    pub failure: Option<Failure>,
    /// The changes were too large for the workers' answers. `changes` is empty, and they must be read in pages.
    pub is_left_out: bool,
    /// Of the team that gave the changes.
    pub skips: Skips,
}

/// From each of these epochs on, a view is in this error, or in none.
type Errors = BTreeMap<Epoch, Option<Arc<ViewError>>>;

/// Whether a reader can be brought forward from some epoch.
#[derive(Debug, PartialEq)]
pub(crate) enum Coverage {
    Held,
    /// The workers may have the changes.
    Missing,
    /// Nobody has them.
    Lost,
}

/// The view has no answer after `last`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct End {
    pub last: Epoch,
    pub failure: Failure,
}

#[derive(Debug)]
pub(crate) struct Ring {
    floor: Epoch,
    head: Epoch,
    changes: VecDeque<(Epoch, Bytes)>,
    unheld: BTreeMap<Epoch, TeamId>,
    bytes: usize,
    errors: Errors,
    skips: Skips,
    /// No reader can start from an epoch before this one.
    oldest: Epoch,
    end: Option<End>,
    /// Two teams have given different changes while the view was in error, so they kept different rows of it. Changes from
    /// before and after an error then do not add up, and no reader is taken across one.
    errors_are_barriers: bool,
}

impl Ring {
    pub fn new(head: Epoch) -> Ring {
        Ring {
            floor: head,
            head,
            changes: VecDeque::new(),
            unheld: BTreeMap::new(),
            bytes: 0,
            errors: Errors::new(),
            skips: Skips::default(),
            oldest: Epoch(0),
            end: None,
            errors_are_barriers: false,
        }
    }

    pub fn floor(&self) -> Epoch {
        self.floor
    }

    pub fn head(&self) -> Epoch {
        self.head
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn end(&self) -> Option<&End> {
        self.end.as_ref()
    }

    pub fn coverage(&self, after: Epoch) -> Coverage {
        match after {
            after if after >= self.floor => Coverage::Held,
            after if after >= self.oldest => Coverage::Missing,
            _ => Coverage::Lost,
        }
    }

    /// The fork whose changes the ring has, if that has skipped this epoch. It knows that from its floor to its head.
    pub fn skipped_by(&self, epoch: Epoch) -> Option<&TeamId> {
        self.skips.at(epoch).filter(|_| (self.floor..=self.head).contains(&epoch))
    }

    /// Whether its changes add up to no true rows at this epoch.
    pub fn is_skipped(&self, epoch: Epoch) -> bool {
        self.skipped_by(epoch).is_some()
    }

    /// The first epoch of `after + 1 ..= upto` whose changes only the workers have.
    pub fn first_unheld(&self, after: Epoch, upto: Epoch) -> Option<Epoch> {
        self.unheld.range(after.next()..).next().map(|(epoch, _)| *epoch).filter(|epoch| *epoch <= upto)
    }

    /// The team that has an epoch's changes, if the ring has not.
    pub fn holder_of(&self, epoch: Epoch) -> Option<&TeamId> {
        self.unheld.get(&epoch)
    }

    /// The changes of `after + 1 ..= upto`, which must all be held.
    pub fn between(&self, after: Epoch, upto: Epoch) -> vec_deque::Iter<'_, (Epoch, Bytes)> {
        assert!(self.first_unheld(after, upto).is_none(), "the changes of {after}..={upto} are not all held");
        self.held_between(after, upto)
    }

    /// As [`Ring::between`], but it passes over the epochs that only the workers have.
    pub fn held_between(&self, after: Epoch, upto: Epoch) -> vec_deque::Iter<'_, (Epoch, Bytes)> {
        assert!(self.floor <= after && upto <= self.head, "{after}..={upto} is outside {}..={}", self.floor, self.head);
        // From the back, since nearly all readers are within a few epochs of the head.
        let index = |bound| self.changes.iter().rposition(|(epoch, _)| *epoch <= bound).map_or(0, |index| index + 1);
        self.changes.range(index(after)..index(upto))
    }

    /// The error that the view is in at an epoch from the floor to the head. A ring that holds no epoch does not know.
    pub fn error_at(&self, epoch: Epoch) -> Option<&Arc<ViewError>> {
        self.errors.range(..=epoch).next_back().and_then(|(_, error)| error.as_ref())
    }

    /// The newest epoch with a change, up to this one.
    pub fn latest_change(&self, upto: Epoch) -> Option<Epoch> {
        self.changes.iter().rev().map(|(epoch, _)| *epoch).find(|epoch| *epoch <= upto)
    }

    /// Whether the changes of the epochs in which the view is in error are unfit for finding its rows at other epochs.
    pub fn errors_are_barriers(&self) -> bool {
        self.errors_are_barriers
    }

    /// Whether a run of `after + 1 ..= upto` has the same changes as the ring, in the epochs that both hold. A difference
    /// during an error is never shown to anybody, so it only makes errors barriers.
    pub fn agrees_with(&mut self, run: &Run, after: Epoch, upto: Epoch) -> bool {
        let (after, upto) = (after.max(self.floor), upto.min(self.head));
        if after >= upto || self.first_unheld(after, upto).is_some() || !self.skips.agree(&run.skips, after, upto) {
            return true;
        }
        let is_in_error = run.errors.range(..=upto).next_back().is_some_and(|(_, error)| error.is_some());
        if is_in_error != self.error_at(upto).is_some() {
            return false;
        }
        let common = run.changes.iter().filter(|(epoch, _)| after < *epoch && *epoch <= upto);
        let is_same = digest(common) == digest(self.between(after, upto));
        let meets_error = run.errors.values().any(Option::is_some);
        self.errors_are_barriers |= meets_error && !is_same;
        meets_error || is_same
    }

    /// Ends the ring at its head.
    pub fn fail(&mut self, failure: Failure) {
        self.note_failure(Some(failure));
    }

    /// Adds those of the run's epochs that come after the head. It must leave no gap.
    ///
    /// If only one of the two has skipped the head, the run does not lead on from the ring's changes, which are given up.
    pub fn append(&mut self, mut run: Run, upto: Epoch) {
        assert!(!run.is_left_out, "a ring has all changes of its epochs");
        if self.note_failure(run.failure) {
            if run.skips.at(self.head) != self.skips.at(self.head) {
                self.skip_to(self.head, &run.skips);
            }
            self.skips = std::mem::take(&mut self.skips).joined(self.head, run.skips);
            run.changes.retain(|(epoch, _)| *epoch > self.head);
            self.bytes += run.changes.iter().map(|(_, rows)| rows.len()).sum::<usize>();
            self.changes.extend(run.changes);
            self.unheld.extend(run.unheld.into_iter().filter(|(epoch, _)| *epoch > self.head));
            self.errors.extend(run.errors);
            let old_head = std::mem::replace(&mut self.head, upto);
            if self.errors_are_barriers
                && let Some(healed) = self.last_healing().filter(|healed| *healed > old_head)
            {
                self.trim(healed, healed, usize::MAX);
                self.oldest = self.oldest.max(healed);
            }
        }
    }

    /// The newest epoch at which an error ended.
    fn last_healing(&self) -> Option<Epoch> {
        let healings = self.errors.iter().zip(self.errors.iter().skip(1));
        healings
            .filter(|((_, before), (_, now))| before.is_some() && now.is_none())
            .map(|(_, (epoch, _))| *epoch)
            .next_back()
    }

    /// Moves the head without knowing what happened on the way, so that nothing before it can be kept. `skips` are those of
    /// the team that is to go on from there.
    pub fn skip_to(&mut self, head: Epoch, skips: &Skips) {
        if self.end.is_none() {
            *self = Ring { oldest: self.oldest, errors_are_barriers: self.errors_are_barriers, ..Ring::new(head) };
            self.skips.push(head, skips.at(head).cloned());
        }
    }

    /// Whether changes of `after + 1 ..= upto` with these skips lead up to the ring's own, if they reach those at all.
    pub fn can_prepend(&self, skips: &Skips, after: Epoch, upto: Epoch) -> bool {
        !(after < self.floor && self.floor <= upto) || skips.at(self.floor) == self.skips.at(self.floor)
    }

    /// Adds `after + 1 ..= upto` below the floor, unless the floor has risen too far since they were asked for.
    pub fn prepend(&mut self, run: Run, after: Epoch, upto: Epoch) {
        assert!(!run.is_left_out, "a ring has all changes of its epochs");
        if self.note_failure(run.failure) && after < self.floor && self.floor <= upto {
            for (epoch, rows) in run.changes.into_iter().rev().filter(|(epoch, _)| *epoch <= self.floor) {
                self.bytes += rows.len();
                self.changes.push_front((epoch, rows));
            }
            self.unheld.extend(run.unheld.into_iter().filter(|(epoch, _)| *epoch <= self.floor));
            self.errors.extend(run.errors);
            self.skips = run.skips.joined(self.floor, std::mem::take(&mut self.skips));
            self.floor = after;
        }
    }

    /// The workers no longer have all changes after this epoch.
    pub fn lose(&mut self, after: Epoch) {
        self.oldest = self.oldest.max(after.next());
    }

    /// Forgets the epochs up to `old`, and those up to `recent` as far as it takes to fit into `bytes_max`.
    pub fn trim(&mut self, old: Epoch, recent: Epoch, bytes_max: usize) {
        self.floor = self.floor.max(old.min(self.head));
        while let Some((epoch, rows)) =
            self.changes.pop_front_if(|(epoch, _)| *epoch <= self.floor || self.bytes > bytes_max && *epoch <= recent)
        {
            self.bytes -= rows.len();
            self.floor = self.floor.max(epoch);
        }
        self.unheld.retain(|epoch, _| *epoch > self.floor);
        self.skips.forget_before(self.floor);
        while self.errors.keys().nth(1).is_some_and(|second| *second <= self.floor) {
            self.errors.pop_first();
        }
    }

    /// Ends the ring at its head if the view has failed. Returns whether the changes that came with this count.
    fn note_failure(&mut self, failure: Option<Failure>) -> bool {
        let Some(failure) = failure else { return true };
        self.oldest = Epoch(u64::MAX);
        self.end.get_or_insert(End { last: self.head, failure });
        false
    }
}

/// A hash of some changes that does not depend on the order of their rows, nor on how a row's count is split up.
fn digest<'a>(changes: impl Iterator<Item = &'a (Epoch, Bytes)>) -> u64 {
    let mut digest = 0u64;
    for (epoch, rows) in changes {
        for (row, count) in Changes::read(rows) {
            let hash = key_hash(row).wrapping_mul(2 * epoch.0 + 1);
            digest = digest.wrapping_add(hash.wrapping_mul(count as u64));
        }
    }
    digest
}

#[cfg(test)]
mod tests {
    use freshet_protocol::ViewId;

    use super::*;

    fn run(epochs: &[u64], failure: Option<Failure>) -> Run {
        let changes = epochs.iter().map(|epoch| (Epoch(*epoch), Bytes::from_static(b"rows"))).collect();
        Run { changes, failure, ..Run::default() }
    }

    fn held(ring: &Ring) -> Vec<u64> {
        ring.between(ring.floor, ring.head).map(|(epoch, _)| epoch.0).collect()
    }

    #[test]
    fn a_second_team_adds_what_is_new_and_must_agree_on_the_rest() {
        type Rows<'a> = &'a [(&'a [u8], i64)];
        let run = |epochs: &[(u64, Rows)]| {
            let encode = |&(epoch, rows): &(u64, Rows)| {
                let mut changes = Changes::default();
                rows.iter().for_each(|(row, count)| changes.push(row, *count));
                (Epoch(epoch), changes.into_bytes())
            };
            Run { changes: epochs.iter().map(encode).collect(), ..Run::default() }
        };
        let mut ring = Ring::new(Epoch(10));
        ring.append(run(&[(11, &[(b"a", 2), (b"b", -1)])]), Epoch(12));
        let same = run(&[(11, &[(b"b", -1), (b"a", 1), (b"a", 1)]), (13, &[(b"c", 1)])]);
        assert!(ring.agrees_with(&same, Epoch(10), Epoch(13)));
        for other in [run(&[(11, &[(b"a", 2)])]), run(&[(12, &[(b"a", 2), (b"b", -1)])]), run(&[])] {
            assert!(!ring.agrees_with(&other, Epoch(10), Epoch(13)));
        }
        ring.append(same, Epoch(13));
        assert_eq!(held(&ring), [11, 13]);
    }

    #[test]
    fn no_reader_crosses_an_error_in_which_two_teams_kept_different_rows() {
        let error = Arc::new(ViewError { code: "x".into(), message: "x".into(), expression: None });
        // The view fails in epoch 11, which takes a row out of it. If it heals, that row comes back in epoch 13.
        let run = |row: &[u8], heals: bool| {
            let change = |epoch, count| (Epoch(epoch), Changes::from_iter([(row, count)]).into_bytes());
            let mut run = Run { changes: vec![change(11, -1)], ..Run::default() };
            run.errors.insert(Epoch(11), Some(error.clone()));
            if heals {
                run.changes.push(change(13, 1));
                run.errors.insert(Epoch(13), None);
            }
            run
        };
        for (row, coverage) in [(b"a", Coverage::Held), (b"b", Coverage::Lost)] {
            let mut ring = Ring::new(Epoch(10));
            ring.append(run(b"a", false), Epoch(12));
            assert!(ring.agrees_with(&run(row, true), Epoch(10), Epoch(14)));
            ring.append(run(row, true), Epoch(14));
            assert_eq!((ring.coverage(Epoch(10)), ring.coverage(Epoch(13))), (coverage, Coverage::Held));
        }
    }

    #[test]
    fn recalled_changes_neither_repeat_nor_leave_a_gap() {
        let mut ring = Ring::new(Epoch(10));
        ring.append(run(&[11, 13], None), Epoch(13));
        ring.prepend(run(&[6, 8], None), Epoch(5), Epoch(9));
        assert_eq!(ring.coverage(Epoch(5)), Coverage::Missing);
        ring.prepend(run(&[6, 8, 10, 11], None), Epoch(5), Epoch(12));
        assert_eq!((ring.coverage(Epoch(5)), held(&ring)), (Coverage::Held, vec![6, 8, 10, 11, 13]));
        ring.lose(Epoch(3));
        assert_eq!((ring.coverage(Epoch(3)), ring.coverage(Epoch(4))), (Coverage::Lost, Coverage::Missing));
    }

    #[test]
    fn two_teams_changes_never_meet_at_an_epoch_that_one_has_skipped() {
        // The fork has computed the epochs 9 to 12 as one.
        let of_fork = || {
            let mut run = run(&[9], None);
            run.skips.push(Epoch(9), Some(TeamId::default().fork(freshet_protocol::Generation(2))));
            run.skips.push(Epoch(12), None);
            run
        };
        let mut ring = Ring::new(Epoch(10));
        assert!(!ring.can_prepend(&of_fork().skips, Epoch(8), Epoch(12)));
        ring.prepend(run(&[9, 10], None), Epoch(8), Epoch(10));
        ring.append(of_fork(), Epoch(12));
        assert_eq!((ring.floor(), [10, 11, 12].map(|it| ring.is_skipped(Epoch(it)))), (Epoch(10), [true, true, false]));
        assert!(!ring.can_prepend(&Skips::default(), Epoch(8), Epoch(10)));
        ring.prepend(of_fork(), Epoch(8), Epoch(12));
        assert_eq!((held(&ring), [8, 9].map(|it| ring.is_skipped(Epoch(it)))), (vec![9], [false, true]));
    }

    #[test]
    fn a_full_ring_gives_up_all_but_its_recent_epochs() {
        let mut ring = Ring::new(Epoch(0));
        ring.append(run(&[1, 2, 3, 4, 5], None), Epoch(5));
        ring.trim(Epoch(1), Epoch(3), 100);
        assert_eq!(held(&ring), [2, 3, 4, 5]);
        ring.trim(Epoch(1), Epoch(3), 0);
        assert_eq!((ring.floor(), held(&ring)), (Epoch(3), vec![4, 5]));
    }

    #[test]
    fn a_dropped_view_is_good_only_as_far_as_it_was_heard() {
        let mut dropped = Ring::new(Epoch(10));
        dropped.append(run(&[11], Some(Failure::stopped(ViewId(1), "view_dropped", ""))), Epoch(14));
        assert_eq!((dropped.end().unwrap().last, held(&dropped)), (Epoch(10), vec![]));
        assert_eq!(dropped.coverage(Epoch(9)), Coverage::Lost);
    }

    #[test]
    fn a_trimmed_ring_still_knows_the_error_at_its_floor() {
        let error = Arc::new(ViewError { code: "x".into(), message: "x".into(), expression: None });
        let errors = [(2, true), (4, false), (5, true), (8, false)];
        let errors = errors.map(|(epoch, fails)| (Epoch(epoch), fails.then(|| error.clone()))).into();
        let mut ring = Ring::new(Epoch(3));
        ring.append(Run { errors, ..Run::default() }, Epoch(9));
        ring.trim(Epoch(6), Epoch(6), 0);
        assert_eq!([6, 7, 8, 9].map(|epoch| ring.error_at(Epoch(epoch)).is_some()), [true, true, false, false]);
        assert_eq!(ring.errors.len(), 2);
    }
}
