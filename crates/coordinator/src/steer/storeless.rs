//! Tells a member whose own path to the store is bad from a store that is slow for everyone, and from one hiccup.
//!
//! A batch can be held up by several waits in a row, so waits that are each tolerable are added up.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::Rank;
use tokio::time::Instant;

/// A worker that the store has kept waiting this long, while it serves most others, is cut off from it.
pub const STORE_WAIT_MAX: Duration = Duration::from_secs(3);
/// A request is overdue after this long.
const OVERDUE: Duration = Duration::from_secs(1);
/// What one longest wait adds up to, so that a single wait is judged as it would be alone.
const ARREARS_MAX: Duration = STORE_WAIT_MAX.saturating_sub(OVERDUE);
/// Arrears are forgotten once nothing has been overdue for this long.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// For this long after being put out, a member is allowed a quarter of the arrears: it often returns uncured.
const PROBATION: Duration = Duration::from_secs(60);

/// For how long in all a member has had a request overdue, and when last.
#[derive(Clone, Copy)]
struct Arrears {
    total: Duration,
    last: Instant,
}

/// Members are known by their incarnations, since ranks change with the generation.
#[derive(Default)]
pub struct StoreWaits {
    reviewed: Option<Instant>,
    arrears: BTreeMap<u64, Arrears>,
    /// Who was put out lately, and when.
    put_out: BTreeMap<u64, Instant>,
}

impl StoreWaits {
    /// The members that are cut off from the store, given each one's incarnation and present wait, by rank.
    pub fn review(&mut self, now: Instant, waits: &[(u64, Duration)]) -> Vec<Rank> {
        let overdue = || (0..).map(Rank).zip(waits).filter(|(_, (_, wait))| *wait > OVERDUE);
        let elapsed = self.reviewed.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.arrears.retain(|_, arrears| now - arrears.last < FORGET_AFTER);
        self.put_out.retain(|_, when| now - *when < PROBATION);
        for (_, &(member, wait)) in overdue() {
            let before = self.arrears.get(&member).map_or(Duration::ZERO, |arrears| arrears.total);
            self.arrears.insert(member, Arrears { total: before + elapsed.min(wait - OVERDUE), last: now });
        }
        // When the store is slow for many, nobody is to blame.
        if 3 * overdue().count() > waits.len() {
            return Vec::new();
        }
        // Shorter waits count only against a member that is alone in having them.
        let allowed = |member| if self.put_out.contains_key(member) { ARREARS_MAX / 4 } else { ARREARS_MAX };
        let is_chronic = |member| self.arrears.len() == 1 && self.arrears[member].total > allowed(member);
        let cut_off = overdue().filter(|(_, (member, wait))| *wait > STORE_WAIT_MAX || is_chronic(member));
        let cut_off: Vec<Rank> = cut_off.map(|(rank, _)| rank).collect();
        self.put_out.extend(cut_off.iter().map(|rank| (waits[rank.index()].0, now)));
        cut_off
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether any of four members is put out, if these wait in turn for so many milliseconds.
    fn blames(turns: &[(usize, u64)]) -> bool {
        const STEP: u64 = 100;
        let (mut now, mut judge) = (Instant::now(), StoreWaits::default());
        let mut moments =
            turns.iter().flat_map(|&(member, millis)| (0..=millis / STEP).map(move |n| (member, n * STEP)));
        moments.any(|(member, waited)| {
            let mut waits = [0, 1, 2, 3].map(|incarnation| (incarnation, Duration::ZERO));
            waits[member].1 = Duration::from_millis(waited);
            now += Duration::from_millis(STEP);
            !judge.review(now, &waits).is_empty()
        })
    }

    #[test]
    fn one_long_wait_or_a_run_of_shorter_ones_puts_a_member_out() {
        assert!(blames(&[(0, 3100)]));
        assert!(blames(&[(0, 2200), (0, 2200)]));
    }

    #[test]
    fn hiccups_and_a_store_that_is_slow_for_others_too_do_not() {
        assert!(!blames(&[(0, 2900)]));
        assert!(!blames(&[(0, 900); 50]));
        assert!(!blames(&[[(0, 2900)].as_slice(), &[(0, 900); 6], &[(0, 2900)]].concat()));
        assert!(!blames(&[(1, 1500), (0, 2200), (0, 2200)].repeat(10)));
    }
}
