//! One view's recent changes. A pure data structure.
//!
//! A ring holds every change of the epochs in `floor + 1 ..= head`. It grows at the head as epochs are published, and
//! at the floor when older changes are recalled from the workers; it never has a gap.

use std::collections::{VecDeque, vec_deque};

use bytes::Bytes;
use freshet_protocol::Epoch;
use freshet_protocol::results::Failure;

/// What the workers said of one view, for a range of epochs.
#[derive(Debug, Default)]
pub(crate) struct Run {
    /// By epoch, leaving out those without a change.
    pub changes: Vec<(Epoch, Bytes)>,
    pub failure: Option<Failure>,
}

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
    bytes: usize,
    /// No reader can start from an epoch before this one.
    oldest: Epoch,
    end: Option<End>,
}

impl Ring {
    pub fn new(head: Epoch) -> Ring {
        Ring { floor: head, head, changes: VecDeque::new(), bytes: 0, oldest: Epoch(0), end: None }
    }

    pub fn floor(&self) -> Epoch {
        self.floor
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

    /// The changes of `after + 1 ..= upto`, which must be held.
    pub fn between(&self, after: Epoch, upto: Epoch) -> vec_deque::Iter<'_, (Epoch, Bytes)> {
        assert!(self.floor <= after && upto <= self.head, "{after}..={upto} is outside {}..={}", self.floor, self.head);
        // From the back, since nearly all readers are within a few epochs of the head.
        let index = |bound| self.changes.iter().rposition(|(epoch, _)| *epoch <= bound).map_or(0, |index| index + 1);
        self.changes.range(index(after)..index(upto))
    }

    /// The newest epoch with a change, up to this one.
    pub fn latest_change(&self, upto: Epoch) -> Option<Epoch> {
        self.changes.iter().rev().map(|(epoch, _)| *epoch).find(|epoch| *epoch <= upto)
    }

    /// Adds the epochs after the head.
    pub fn append(&mut self, run: Run, upto: Epoch) {
        if self.note_failure(run.failure) {
            self.bytes += run.changes.iter().map(|(_, rows)| rows.len()).sum::<usize>();
            self.changes.extend(run.changes);
            self.head = upto;
        }
    }

    /// Moves the head without knowing what happened on the way, so that nothing before it can be kept.
    pub fn skip_to(&mut self, head: Epoch) {
        if self.end.is_none() {
            *self = Ring { oldest: self.oldest, ..Ring::new(head) };
        }
    }

    /// Adds `after + 1 ..= upto` below the floor, unless the floor has risen too far since they were asked for.
    pub fn prepend(&mut self, run: Run, after: Epoch, upto: Epoch) {
        if self.note_failure(run.failure) && after < self.floor && self.floor <= upto {
            for (epoch, rows) in run.changes.into_iter().rev().filter(|(epoch, _)| *epoch <= self.floor) {
                self.bytes += rows.len();
                self.changes.push_front((epoch, rows));
            }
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
    }

    /// Whether the changes that came with it count. A failure of epoch 0 says that the workers have let go of the
    /// view, so that their silence about it does not mean that nothing changed.
    fn note_failure(&mut self, failure: Option<Failure>) -> bool {
        let Some(failure) = failure else { return true };
        let last = failure.epoch.0.checked_sub(1).map(Epoch);
        if last.is_none() {
            self.oldest = Epoch(u64::MAX);
        }
        self.end.get_or_insert(End { last: last.unwrap_or(self.head), failure });
        last.is_some()
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::ViewId;

    use super::*;

    fn run(epochs: &[u64], failed: Option<u64>) -> Run {
        let failure = |epoch| Failure { view: ViewId(1), epoch: Epoch(epoch), code: "x".into(), message: "x".into() };
        let changes = epochs.iter().map(|epoch| (Epoch(*epoch), Bytes::from_static(b"rows"))).collect();
        Run { changes, failure: failed.map(failure) }
    }

    fn held(ring: &Ring) -> Vec<u64> {
        ring.between(ring.floor, ring.head).map(|(epoch, _)| epoch.0).collect()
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
    fn a_full_ring_gives_up_all_but_its_recent_epochs() {
        let mut ring = Ring::new(Epoch(0));
        ring.append(run(&[1, 2, 3, 4, 5], None), Epoch(5));
        ring.trim(Epoch(1), Epoch(3), 100);
        assert_eq!(held(&ring), [2, 3, 4, 5]);
        ring.trim(Epoch(1), Epoch(3), 0);
        assert_eq!((ring.floor(), held(&ring)), (Epoch(3), vec![4, 5]));
    }

    #[test]
    fn a_failed_view_is_good_until_its_failure_and_a_dropped_one_only_as_far_as_it_was_heard() {
        let (mut failed, mut dropped) = (Ring::new(Epoch(10)), Ring::new(Epoch(10)));
        failed.append(run(&[11], Some(13)), Epoch(14));
        dropped.append(run(&[11], Some(0)), Epoch(14));
        assert_eq!((failed.end().unwrap().last, held(&failed)), (Epoch(12), vec![11]));
        assert_eq!((dropped.end().unwrap().last, held(&dropped)), (Epoch(10), vec![]));
        assert_eq!((failed.coverage(Epoch(9)), dropped.coverage(Epoch(9))), (Coverage::Missing, Coverage::Lost));
    }
}
