//! The methods of smaller types that the ledger uses.

use std::collections::BTreeMap;
use std::ops::Sub;
use std::time::Duration;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

impl Epoch {
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

impl Timestamp {
    pub(crate) fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

fn micros(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}

impl Sub<Duration> for Timestamp {
    type Output = Timestamp;

    fn sub(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(micros(duration)))
    }
}

impl ViewId {
    pub(crate) fn of_given_up(version: CatalogVersion) -> ViewId {
        ViewId(1 << 31 | 1 << 29 | version.0 as u32)
    }
}

impl Numbering {
    pub(crate) fn skip(&mut self, newest: Epoch, numbers: u64) {
        self.0.pop_if(|gap| gap.after == newest);
        self.0.push(Gap { after: newest, skipped: self.skipped_in(self.0.len()) + numbers });
    }

    pub(crate) fn skipped_in(&self, gaps: usize) -> u64 {
        self.0[..gaps].last().map_or(0, |gap| gap.skipped)
    }

    pub(crate) fn public(&self, epoch: Epoch) -> u64 {
        epoch.0.saturating_add(self.skipped_in(self.0.partition_point(|gap| gap.after < epoch)))
    }
}

impl ViewSet {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, view: ViewId) -> bool {
        let Word { first, bits } = Word::of(view);
        self.bits_from(first) & bits != 0
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| word.views())
    }

    pub(crate) fn difference(&self, other: &ViewSet) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| Word { bits: word.bits & !other.bits_from(word.first), ..*word }.views())
    }

    pub(crate) fn bits_from(&self, first: u32) -> u64 {
        self.0.binary_search_by_key(&first, |word| word.first).map_or(0, |index| self.0[index].bits)
    }
}

impl FromIterator<ViewId> for ViewSet {
    fn from_iter<I: IntoIterator<Item = ViewId>>(views: I) -> ViewSet {
        let mut words = BTreeMap::<u32, u64>::new();
        views.into_iter().map(Word::of).for_each(|word| *words.entry(word.first).or_default() |= word.bits);
        ViewSet(words.into_iter().map(|(first, bits)| Word { first, bits }).collect())
    }
}

impl Word {
    pub(crate) fn of(view: ViewId) -> Word {
        Word { first: view.0 - view.0 % u64::BITS, bits: 1 << (view.0 % u64::BITS) }
    }

    pub(crate) fn views(mut self) -> impl Iterator<Item = ViewId> {
        std::iter::from_fn(move || {
            let lowest = self.bits.trailing_zeros();
            self.bits &= self.bits.checked_sub(1)?;
            Some(ViewId(self.first | lowest))
        })
    }
}

impl InputAfter {
    pub(crate) const BEGINNING: Timestamp = Timestamp(i64::MIN);

    pub(crate) fn includes(&self, table: TableId, sealed: Timestamp) -> bool {
        self.0.get(&table).is_some_and(|after| sealed > *after)
    }

    pub(crate) fn add(&mut self, table: TableId, after: Timestamp) {
        self.0.entry(table).and_modify(|earlier| *earlier = after.min(*earlier)).or_insert(after);
    }
}

impl StoppedTable {
    pub(crate) fn is_stopped(&self) -> bool {
        self.resumed.is_none()
    }

    pub(crate) fn stops_view_of(&self, created: CatalogVersion) -> bool {
        self.resumed.is_none_or(|resumed| created <= resumed)
    }
}

impl Members {
    pub(crate) fn has_stopped(&self, view: ViewId) -> bool {
        self.stopped.binary_search_by_key(&view, |failure| failure.view).is_ok()
    }
}

impl Failure {
    pub(crate) fn stopped(view: ViewId, code: &str, message: &str) -> Failure {
        Failure { view, code: code.into(), message: message.into() }
    }

    pub(crate) fn dropped(view: ViewId) -> Failure {
        Failure::stopped(view, "view_dropped", "the view was dropped")
    }
}
