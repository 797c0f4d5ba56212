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
    pub fn skip(&mut self, newest: Epoch, numbers: u64) {
        self.0.pop_if(|gap| gap.after == newest);
        self.0.push(Gap { after: newest, skipped: self.skipped_in(self.0.len()) + numbers });
    }

    pub fn skipped_in(&self, gaps: usize) -> u64 {
        self.0[..gaps].last().map_or(0, |gap| gap.skipped)
    }

    pub fn public(&self, epoch: Epoch) -> Epoch {
        Epoch(epoch.0.saturating_add(self.skipped_in(self.0.partition_point(|gap| gap.after < epoch))))
    }
}

impl Step {
    pub const ALL_INPUT: u32 = u32::MAX;

    pub const fn end_of(epoch: Epoch) -> Step {
        Step { epoch, read: Step::ALL_INPUT, round: u32::MAX }
    }
}

impl InputAfter {
    pub const BEGINNING: Timestamp = Timestamp(i64::MIN);

    pub fn add(&mut self, table: TableId, after: Timestamp) {
        self.0.entry(table).and_modify(|earlier| *earlier = after.min(*earlier)).or_insert(after);
    }

    pub fn includes(&self, table: TableId, sealed: Timestamp) -> bool {
        self.0.get(&table).is_some_and(|after| sealed > *after)
    }
}

impl Failure {
    pub const ELSEWHERE: &str = "view_in_other_pool";

    pub fn dropped(view: ViewId) -> Failure {
        Failure::stopped(view, "view_dropped", "the view was dropped")
    }

    pub fn stopped(view: ViewId, code: &str, message: &str) -> Failure {
        Failure { view, code: code.into(), message: message.into() }
    }

    pub fn elsewhere(view: ViewId) -> Failure {
        Failure::stopped(view, Failure::ELSEWHERE, "the view is in another pool")
    }
}

impl Replica {
    pub fn other_twin(&self) -> Replica {
        Replica { team: self.team.clone(), twin: self.twin.other() }
    }

    pub fn of(team: &TeamId) -> Replica {
        Replica { team: team.clone(), twin: Twin::A }
    }

    pub fn first(pool: &str) -> Replica {
        Replica::of(&TeamId::first(pool))
    }
}

impl TeamId {
    pub const FORK_SEPARATOR: &str = "/f";

    pub const SEPARATOR: char = '/';

    pub fn is_in_default_pool(&self) -> bool {
        self.pool() == DEFAULT_POOL
    }

    pub fn is_fork(&self) -> bool {
        self.0.contains(Self::FORK_SEPARATOR)
    }

    pub fn fork(&self, generation: Generation) -> TeamId {
        TeamId(format!("{}{}{}", self.0, Self::FORK_SEPARATOR, generation.0).into())
    }

    pub fn is_first(&self) -> bool {
        !self.0.contains(Self::SEPARATOR)
    }

    pub fn pool(&self) -> &str {
        self.0.split_once(Self::SEPARATOR).map_or(&self.0, |(pool, _)| pool)
    }

    pub fn parent(&self) -> TeamId {
        self.forked_from().map_or_else(|| self.first_of_pool(), |(parent, _)| parent)
    }

    pub fn first(pool: &str) -> TeamId {
        TeamId(pool.into())
    }

    pub fn forked_from(&self) -> Option<(TeamId, Generation)> {
        let (parent, generation) = self.0.rsplit_once(Self::FORK_SEPARATOR)?;
        Some((TeamId(parent.into()), Generation(generation.parse().ok()?)))
    }

    pub fn first_of_pool(&self) -> TeamId {
        TeamId::first(self.pool())
    }
}

impl LateBatch {
    pub const REMEMBERED_MAX: usize = 1024;

    pub fn remember(list: &mut VecDeque<LateBatch>, newer: &[LateBatch]) {
        list.extend(newer.iter().cloned());
        list.drain(..list.len().saturating_sub(Self::REMEMBERED_MAX));
    }
}

impl Timestamp {
    pub fn ago(self, age: Duration, leaps: &[Leap]) -> Timestamp {
        let past = leaps.iter().rev().filter(|leap| leap.to <= self);
        past.fold(self - age, |then, leap| if then < leap.to { then - leap.length } else { then })
    }
}

impl Members {
    pub fn vacated(&self) -> Members {
        let Members { stopped, stopped_since, stopped_tables, is_frugal, .. } = self.clone();
        Members { stopped, stopped_since, stopped_tables, is_frugal, ..Members::default() }
    }

    pub fn has_stopped(&self, view: ViewId) -> bool {
        self.stopped.binary_search_by_key(&view, |failure| failure.view).is_ok()
    }
}

impl StoppedTable {
    pub fn is_stopped(&self) -> bool {
        self.resumed.is_none()
    }

    pub fn stops_view_of(&self, created: CatalogVersion) -> bool {
        self.resumed.is_none_or(|resumed| created <= resumed)
    }
}

impl ViewSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn difference(&self, other: &ViewSet) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| Word { bits: word.bits & !other.bits_from(word.first), ..*word }.views())
    }

    pub fn bits_from(&self, first: u32) -> u64 {
        self.0.binary_search_by_key(&first, |word| word.first).map_or(0, |index| self.0[index].bits)
    }

    pub fn iter(&self) -> impl Iterator<Item = ViewId> {
        self.0.iter().flat_map(|word| word.views())
    }
}

impl ViewId {
    pub const GIVEN_UP_BIT: u32 = 1 << 29;

    pub const REPLAN_BIT: u32 = 1 << 31;

    pub const NARROWING_BIT: u32 = 1 << 30;

    pub fn of_given_up(version: CatalogVersion) -> ViewId {
        ViewId(Self::GIVEN_UP_BIT | ViewId::of_replan(version).0)
    }

    pub fn of_replan(version: CatalogVersion) -> ViewId {
        ViewId(Self::REPLAN_BIT | version.0 as u32)
    }

    pub fn narrowing(self) -> ViewId {
        ViewId(Self::NARROWING_BIT | self.0)
    }
}

impl Twin {
    pub fn other(self) -> Twin {
        if self == Twin::A { Twin::B } else { Twin::A }
    }
}

impl Word {
    pub fn views(mut self) -> impl Iterator<Item = ViewId> {
        std::iter::from_fn(move || {
            let lowest = self.bits.trailing_zeros();
            self.bits &= self.bits.checked_sub(1)?;
            Some(ViewId(self.first | lowest))
        })
    }
}

impl StoppedSince {
    pub fn add(&mut self, views: &[Failure], before: &[Failure], stuck: CatalogVersion) {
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
