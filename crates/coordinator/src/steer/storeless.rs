//! Tells a member whose own path to the store is bad from a store that is slow for everyone, and from one hiccup.
//!
//! A batch can be held up by several waits in a row, so waits that are each tolerable are added up. And putting a
//! member out makes more reads, so when the store may merely be overloaded, the patience is far longer. All teams
//! share the store, so one team's recovery or move can be why another's member waits: see [`Congestion`].
//!
//! This compares members that do the same work, and so is quick. Faults that last, and those of all members, are for `fitness`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::Rank;
use freshet_protocol::control::{Identity, Vitals};
use tokio::time::Instant;

/// A worker that the store has kept waiting this long, while it serves most others, is cut off from it.
pub const STORE_WAIT_MAX: Duration = Duration::from_secs(3);
/// So is one that has had no answer at all for this long, while the store has served the leader and all others promptly.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// Members are reviewed only between the leader's writes. So a longer gap between two reviews is a slow write.
pub const PROMPT_WRITE: Duration = Duration::from_millis(400);
/// A request is overdue after this long.
const OVERDUE: Duration = Duration::from_secs(1);
/// What one longest wait adds up to, so that a single wait is judged as it would be alone.
const ARREARS_MAX: Duration = STORE_WAIT_MAX.saturating_sub(OVERDUE);
/// Arrears are forgotten once nothing has been overdue for this long.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// For this long after being put out, a member is allowed a quarter of the arrears: it often returns uncured.
const PROBATION: Duration = Duration::from_secs(60);
/// The store is suspect for this long after it kept many waiting, or somebody was put out on its account.
const DOUBT_FOR: Duration = Duration::from_secs(30);
/// Meanwhile a member may wait this long, counted from when few others did.
const DOUBTFUL_WAIT_MAX: Duration = Duration::from_secs(15);
/// A bad path concerns one machine, or one in this many.
pub const MACHINES_PER_BAD_PATH: usize = 16;
/// When more machines than this have lately been served late, the store is slow, whoever is waiting for it now.
const LATE_MACHINES_MAX: usize = 2;
/// The machines that the store has kept waiting within this time are counted for [`Congestion`].
const CONGESTED_FOR: Duration = Duration::from_secs(10);

/// A worker's present wait for the store.
pub struct Wait<'a> {
    pub incarnation: u64,
    pub machine: &'a str,
    pub waited: Duration,
    /// For how long none of its reads has been answered.
    pub silence: Duration,
}

impl<'a> Wait<'a> {
    pub fn of(worker: &'a Identity, vitals: Option<&Vitals>) -> Wait<'a> {
        let millis = vitals.map(|vitals| [vitals.store_wait_ms, vitals.store_silence_ms]).unwrap_or_default();
        let [waited, silence] = millis.map(|millis| Duration::from_millis(millis.into()));
        let machine = super::machines(std::slice::from_ref(worker))[0];
        Wait { incarnation: worker.incarnation, machine, waited, silence }
    }
}

/// The machines of the whole cluster that the store has lately kept waiting, and when last. Joiners count too.
#[derive(Default)]
pub struct Congestion(BTreeMap<String, Instant>);

impl Congestion {
    /// Whether those are so many that the store itself is slow.
    pub fn review<'a>(&mut self, now: Instant, waits: impl Iterator<Item = Wait<'a>>) -> bool {
        self.0.retain(|_, when| now - *when < CONGESTED_FOR);
        let late = waits.filter(|wait| wait.waited > OVERDUE || wait.silence > SILENCE_MAX / 2);
        self.0.extend(late.map(|wait| (wait.machine.to_owned(), now)));
        self.0.len() > LATE_MACHINES_MAX
    }
}

/// For how long in all a member has had a request overdue, and when last.
#[derive(Clone, Copy)]
struct Arrears {
    total: Duration,
    last: Instant,
}

/// Members are known by their incarnations, since ranks change with the generation.
#[derive(Default)]
pub struct StoreWaits {
    /// As [`Congestion::review`] last found.
    pub is_congested: bool,
    /// Some members are loading their vnodes. That delays every read, and putting one out would give them more to load.
    pub is_loading: bool,
    reviewed: Option<Instant>,
    /// For how long the store has served the leader promptly.
    prompt_for: Duration,
    arrears: BTreeMap<u64, Arrears>,
    /// Who was put out lately, and when.
    put_out: BTreeMap<u64, Instant>,
    doubted: Option<Instant>,
    /// Since when many members have been waiting while some other has been served promptly.
    divided: Option<Instant>,
    /// The machines whose overdue requests were served in the end, and when the last of them was.
    served_late: BTreeMap<String, Instant>,
    /// The members that had a request overdue in the last review.
    was_overdue: BTreeSet<u64>,
}

fn machines<'a>(waits: impl Iterator<Item = &'a Wait<'a>>) -> usize {
    waits.map(|wait| wait.machine).collect::<BTreeSet<_>>().len()
}

impl StoreWaits {
    /// The members that are cut off from the store, given each one's wait, by rank.
    pub fn review(&mut self, now: Instant, waits: &[Wait]) -> Vec<Rank> {
        let overdue: Vec<_> = (0..).map(Rank).zip(waits).filter(|(_, wait)| wait.waited > OVERDUE).collect();
        let elapsed = self.reviewed.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.prompt_for = if elapsed < PROMPT_WRITE { self.prompt_for + elapsed } else { Duration::ZERO };
        self.arrears.retain(|_, arrears| now - arrears.last < FORGET_AFTER);
        self.put_out.retain(|_, when| now - *when < PROBATION);
        self.doubted.take_if(|since| now - *since > DOUBT_FOR);
        for (_, wait) in &overdue {
            let before = self.arrears.get(&wait.incarnation).map_or(Duration::ZERO, |arrears| arrears.total);
            let total = before + elapsed.min(wait.waited - OVERDUE);
            self.arrears.insert(wait.incarnation, Arrears { total, last: now });
        }
        self.note_late_service(now, waits);
        // One of two members is not many, if the store has served the leader all the while.
        let is_alone = matches!(overdue[..], [(_, wait)] if waits.len() > 1 && self.prompt_for >= wait.waited);
        let many_wait = 3 * overdue.len() > waits.len() && !is_alone;
        let is_any_served = waits.iter().any(|wait| !self.arrears.contains_key(&wait.incarnation));
        self.divided = (many_wait && is_any_served).then(|| self.divided.unwrap_or(now));
        if overdue.is_empty() {
            return Vec::new();
        }
        // When the store is slow for many, nobody is to blame, unless it serves another member well for all that time.
        if many_wait {
            self.doubted = Some(now);
            let divided_for = self.divided.map_or(Duration::ZERO, |since| now - since);
            let cut_off = overdue.iter().filter(|(_, wait)| wait.waited.min(divided_for) > DOUBTFUL_WAIT_MAX);
            self.put_out.extend(cut_off.clone().map(|(_, wait)| (wait.incarnation, now)));
            return cut_off.map(|(rank, _)| *rank).collect();
        }
        let bad_paths_max = (machines(waits.iter()) / MACHINES_PER_BAD_PATH).max(1);
        // An overloaded store need not keep many waiting at once. It may as well keep one after another waiting.
        let is_widespread = machines(overdue.iter().map(|(_, wait)| *wait)) > bad_paths_max
            || self.served_late.len() > LATE_MACHINES_MAX
            || self.is_congested;
        let is_cut_off = |&Wait { incarnation, waited, silence, .. }: &Wait| {
            let on_probation = self.put_out.contains_key(&incarnation);
            if is_widespread || self.doubted.is_some() && !on_probation {
                return self.doubted.map_or(waited, |since| waited.min(now - since)) > DOUBTFUL_WAIT_MAX;
            }
            // Shorter waits count only against a member that is alone in having them.
            let allowed = if on_probation { ARREARS_MAX / 4 } else { ARREARS_MAX };
            let is_unanswered = silence.min(self.prompt_for) > SILENCE_MAX;
            let stands_out = self.arrears.len() == 1 && (!self.is_loading || on_probation);
            waited > STORE_WAIT_MAX || stands_out && (is_unanswered || self.arrears[&incarnation].total > allowed)
        };
        let cut_off: Vec<Rank> = overdue.iter().filter(|(_, wait)| is_cut_off(wait)).map(|(rank, _)| *rank).collect();
        for rank in &cut_off {
            self.put_out.insert(waits[rank.index()].incarnation, now);
            self.doubted = Some(now);
        }
        cut_off
    }

    fn note_late_service(&mut self, now: Instant, waits: &[Wait]) {
        self.served_late.retain(|_, when| now - *when < DOUBT_FOR);
        let served = waits.iter().filter(|wait| wait.waited <= OVERDUE && self.was_overdue.contains(&wait.incarnation));
        self.served_late.extend(served.map(|wait| (wait.machine.to_owned(), now)));
        self.was_overdue = waits.iter().filter(|wait| wait.waited > OVERDUE).map(|wait| wait.incarnation).collect();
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
            let mut waits = [0, 1, 2, 3].map(|incarnation| Wait {
                incarnation,
                machine: "m",
                waited: Duration::ZERO,
                silence: Duration::ZERO,
            });
            waits[member].waited = Duration::from_millis(waited);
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

    /// After how many milliseconds one of four members is put out that gets no answer, with reviews so far apart.
    fn put_out_after(step: usize, mut judge: StoreWaits) -> u128 {
        let start = Instant::now();
        let after = (0..20_000).step_by(step).map(Duration::from_millis).find(|&elapsed| {
            let wait = |incarnation| {
                let waited = if incarnation == 0 { elapsed } else { Duration::ZERO };
                Wait { incarnation, machine: "m", waited, silence: waited }
            };
            !judge.review(start + elapsed, &[0, 1, 2, 3].map(wait)).is_empty()
        });
        after.unwrap().as_millis()
    }

    #[test]
    fn one_without_any_answer_is_put_out_after_a_second_unless_the_leader_waits_too() {
        assert_eq!([100, 500].map(|step| put_out_after(step, StoreWaits::default())), [1100, 3500]);
    }

    #[test]
    fn it_gets_longer_while_its_team_loads_or_the_store_is_congested() {
        assert_eq!(put_out_after(100, StoreWaits { is_loading: true, ..StoreWaits::default() }), 3100);
        assert_eq!(put_out_after(100, StoreWaits { is_congested: true, ..StoreWaits::default() }), 15_100);
    }

    #[test]
    fn it_takes_several_machines_to_show_congestion_and_it_passes() {
        let (start, mut congestion) = (Instant::now(), Congestion::default());
        let mut review = |seconds, machines: &[&'static str]| {
            let wait = |&machine| Wait { incarnation: 0, machine, waited: 2 * OVERDUE, silence: Duration::ZERO };
            congestion.review(start + Duration::from_secs(seconds), machines.iter().map(wait))
        };
        assert!(!review(0, &["a"; 6]) && !review(2, &["b"]));
        assert!(review(4, &["c"]) && review(9, &[]));
        assert!(!review(11, &["c"]));
    }

    /// How many of twelve members are put out, if each on its own machine is served after so many seconds.
    fn put_out(served_after: [u64; 12]) -> usize {
        let (start, mut judge) = (Instant::now(), StoreWaits::default());
        let machines: Vec<String> = (0..12).map(|machine| machine.to_string()).collect();
        for elapsed in (0..400).map(|tenths| Duration::from_millis(100 * tenths)) {
            let wait = |member: usize| Wait {
                incarnation: member as u64,
                machine: &machines[member],
                waited: if elapsed.as_secs() < served_after[member] { elapsed } else { Duration::ZERO },
                silence: Duration::ZERO,
            };
            judge.review(start + elapsed, &(0..12).map(wait).collect::<Vec<_>>());
        }
        judge.put_out.len()
    }

    #[test]
    fn the_last_in_the_queue_of_an_overloaded_store_are_not_put_out() {
        assert_eq!(put_out([1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 16]), 0);
        assert_eq!(put_out([0, 0, 0, 0, 0, 0, 0, 0, 0, 9, 9, 9]), 0);
    }

    #[test]
    fn a_store_that_keeps_one_machine_after_another_waiting_gets_nobody_put_out() {
        let (start, mut judge) = (Instant::now(), StoreWaits::default());
        let machines: Vec<String> = (0..12).map(|machine| machine.to_string()).collect();
        let turns = [(0, 1500), (1, 1200), (2, 2000), (3, 6000), (4, 4000)];
        let moments = turns.into_iter().flat_map(|(member, millis)| (0..=millis / 100).map(move |step| (member, step)));
        for (review, (waiter, step)) in (0..).zip(moments) {
            let wait = |member: usize| Wait {
                incarnation: member as u64,
                machine: &machines[member],
                waited: Duration::from_millis(if member == waiter { step * 100 } else { 0 }),
                silence: Duration::ZERO,
            };
            let now = start + Duration::from_millis(review * 100);
            assert_eq!(judge.review(now, &(0..12).map(wait).collect::<Vec<_>>()), []);
        }
    }

    #[test]
    fn storeless_worker_is_kept() {
        assert_eq!(put_out([0, 0, 0, 0, 0, 0, 99, 99, 99, 99, 99, 99]), 6);
        assert_eq!(put_out([99; 12]), 0);
        assert_eq!(put_out([20, 20, 20, 20, 20, 20, 30, 30, 30, 30, 30, 30]), 0);
    }

    #[test]
    fn but_those_that_are_never_served_are() {
        assert_eq!(put_out([5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 99]), 1);
        assert_eq!(put_out([0, 0, 0, 0, 0, 0, 0, 0, 0, 99, 99, 99]), 3);
    }
}
