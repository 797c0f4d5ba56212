//! The methods of plain values that the ledger uses.

use std::collections::VecDeque;
use std::ops::{Add, Sub};
use std::time::Duration;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

impl Epoch {
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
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

    pub(crate) fn public(&self, epoch: Epoch) -> Epoch {
        Epoch(epoch.0.saturating_add(self.skipped_in(self.0.partition_point(|gap| gap.after < epoch))))
    }
}

impl Step {
    pub(crate) const ALL_INPUT: u32 = u32::MAX;

    pub const fn end_of(epoch: Epoch) -> Step {
        Step { epoch, read: Step::ALL_INPUT, round: u32::MAX }
    }
}

impl InputAfter {
    pub(crate) const BEGINNING: Timestamp = Timestamp(i64::MIN);

    pub(crate) fn add(&mut self, table: TableId, after: Timestamp) {
        self.0.entry(table).and_modify(|earlier| *earlier = after.min(*earlier)).or_insert(after);
    }

    pub(crate) fn includes(&self, table: TableId, sealed: Timestamp) -> bool {
        self.0.get(&table).is_some_and(|after| sealed > *after)
    }
}

impl Failure {
    pub(crate) const ELSEWHERE: &str = "view_in_other_pool";

    pub(crate) fn dropped(view: ViewId) -> Failure {
        Failure::stopped(view, "view_dropped", "the view was dropped")
    }

    pub(crate) fn stopped(view: ViewId, code: &str, message: &str) -> Failure {
        Failure { view, code: code.into(), message: message.into() }
    }

    pub(crate) fn elsewhere(view: ViewId) -> Failure {
        Failure::stopped(view, Failure::ELSEWHERE, "the view is in another pool")
    }
}

impl Replica {
    pub(crate) fn other_twin(&self) -> Replica {
        Replica { team: self.team.clone(), twin: self.twin.other() }
    }

    pub(crate) fn of(team: &TeamId) -> Replica {
        Replica { team: team.clone(), twin: Twin::A }
    }

    pub fn first(pool: &str) -> Replica {
        Replica::of(&TeamId::first(pool))
    }
}

impl TeamId {
    pub(crate) const FORK_SEPARATOR: &str = "/f";

    pub(crate) const SEPARATOR: char = '/';

    pub(crate) fn is_in_default_pool(&self) -> bool {
        self.pool() == DEFAULT_POOL
    }

    pub(crate) fn is_fork(&self) -> bool {
        self.0.contains(Self::FORK_SEPARATOR)
    }

    pub(crate) fn fork(&self, generation: Generation) -> TeamId {
        TeamId(format!("{}{}{}", self.0, Self::FORK_SEPARATOR, generation.0).into())
    }

    pub(crate) fn is_first(&self) -> bool {
        !self.0.contains(Self::SEPARATOR)
    }

    pub(crate) fn pool(&self) -> &str {
        self.0.split_once(Self::SEPARATOR).map_or(&self.0, |(pool, _)| pool)
    }

    pub(crate) fn parent(&self) -> TeamId {
        self.forked_from().map_or_else(|| self.first_of_pool(), |(parent, _)| parent)
    }

    pub(crate) fn first(pool: &str) -> TeamId {
        TeamId(pool.into())
    }

    pub(crate) fn forked_from(&self) -> Option<(TeamId, Generation)> {
        let (parent, generation) = self.0.rsplit_once(Self::FORK_SEPARATOR)?;
        Some((TeamId(parent.into()), Generation(generation.parse().ok()?)))
    }

    pub(crate) fn first_of_pool(&self) -> TeamId {
        TeamId::first(self.pool())
    }
}

impl LateBatch {
    pub(crate) const REMEMBERED_MAX: usize = 1024;

    pub(crate) fn remember(list: &mut VecDeque<LateBatch>, newer: &[LateBatch]) {
        list.extend(newer.iter().cloned());
        list.drain(..list.len().saturating_sub(Self::REMEMBERED_MAX));
    }
}

impl Timestamp {
    pub(crate) fn ago(self, age: Duration, leaps: &[Leap]) -> Timestamp {
        let past = leaps.iter().rev().filter(|leap| leap.to <= self);
        past.fold(self - age, |then, leap| if then < leap.to { then - leap.length } else { then })
    }
}

impl Members {
    pub(crate) fn vacated(&self) -> Members {
        let Members { stopped, stopped_since, stopped_tables, is_frugal, .. } = self.clone();
        Members { stopped, stopped_since, stopped_tables, is_frugal, ..Members::default() }
    }

    pub(crate) fn has_stopped(&self, view: ViewId) -> bool {
        self.stopped.binary_search_by_key(&view, |failure| failure.view).is_ok()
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

impl ViewSet {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn difference(&self, other: &ViewSet) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| Word { bits: word.bits & !other.bits_from(word.first), ..*word }.views())
    }

    pub(crate) fn bits_from(&self, first: u32) -> u64 {
        self.0.binary_search_by_key(&first, |word| word.first).map_or(0, |index| self.0[index].bits)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| word.views())
    }
}

impl ViewId {
    pub(crate) const GIVEN_UP_BIT: u32 = 1 << 29;

    pub(crate) const REPLAN_BIT: u32 = 1 << 31;

    pub(crate) const NARROWING_BIT: u32 = 1 << 30;

    pub(crate) fn of_given_up(version: CatalogVersion) -> ViewId {
        ViewId(Self::GIVEN_UP_BIT | ViewId::of_replan(version).0)
    }

    pub(crate) fn of_replan(version: CatalogVersion) -> ViewId {
        ViewId(Self::REPLAN_BIT | version.0 as u32)
    }

    pub(crate) fn narrowing(self) -> ViewId {
        ViewId(Self::NARROWING_BIT | self.0)
    }
}

impl Twin {
    pub(crate) fn other(self) -> Twin {
        if self == Twin::A { Twin::B } else { Twin::A }
    }
}

impl Word {
    pub(crate) fn views(mut self) -> impl Iterator<Item = ViewId> {
        std::iter::from_fn(move || {
            let lowest = self.bits.trailing_zeros();
            self.bits &= self.bits.checked_sub(1)?;
            Some(ViewId(self.first | lowest))
        })
    }
}

impl StoppedSince {
    pub(crate) fn add(&mut self, views: &[Failure], before: &[Failure], stuck: CatalogVersion) {
        self.0.extend(views.iter().map(|stop| (stop.view, stuck)));
        let again = before.iter().filter(|earlier| views.iter().any(|stop| stop.view == earlier.view));
        again.for_each(|stop| _ = self.0.remove(&stop.view));
    }
}

impl From<Epoch> for Step {
    fn from(epoch: Epoch) -> Step {
        Step::end_of(epoch)
    }
}

impl Add<Duration> for Timestamp {
    type Output = Timestamp;

    fn add(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(micros(duration)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Timestamp;

    fn sub(self, duration: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(micros(duration)))
    }
}

fn micros(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}
