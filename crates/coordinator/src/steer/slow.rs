//! Finds the *stragglers*: the workers that hold their team up whatever they own.
//!
//! Every epoch waits for every member at every stage. So a worker that is mostly stopped, is hard to reach, or has a failing
//! disk loses all its vnodes, and with them its place among the relays. So does one that computes at a crawl, since each
//! member pays for each epoch, and one whose machine is starved by its host. A worker that is merely slower than others stays, and the planner gives it a smaller share.
//!
//! Putting a worker out and taking it back pauses its team twice. So no verdict on its speed comes before it has been slow for
//! as long as those pauses take, and it is taken back only once its share of the work would have made up for the second.
//!
//! No sign depends on what a worker owns, so a hot vnode does not count against it, and it is seen to recover while it owns nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use super::{Known, Roster};

/// This many times as bad as its peers is slow.
const SLOW: f32 = 2.6;
/// And under this is well again.
const WELL: f32 = 1.6;
/// It must be slow in every report for this long. Once an epoch has waited for [`HELD_UP`], it is enough that it has been
/// slow for most of this time, since reports scatter widely on a machine that has other work.
const SLOW_FOR: Duration = Duration::from_secs(3);
/// While no epoch waits that long, and the cause may be a crowded machine, it must have been slow for most of this time.
const HARMLESSLY_SLOW_FOR: Duration = Duration::from_secs(7);
/// Against that, time in which it is well counts this many times as much as time in which it is neither slow nor well.
const WELL_WEIGHT: u32 = 3;
/// A worker is slow below the first [speed](Known::speed), and well again above the second.
const SPEED_MIN: f64 = 0.25;
const SPEED_WELL: f64 = 0.4;
/// One that is stopped for all but one part in so many of the time needs only this long, once an epoch has waited for
/// [`HELD_UP`]. So does one that computes below [`SPEED_MIN`], which is an average already.
const CRAWLING: f32 = 4.0;
const CRAWLING_FOR: Duration = Duration::from_millis(800);
const HELD_UP: Duration = Duration::from_millis(500);
/// A long round trip needs only this long, once an epoch has waited for [`STALLED`] while no worker is busy.
const DISTANT_FOR: Duration = Duration::from_millis(1500);
const STALLED: Duration = Duration::from_millis(2500);
/// A slow worker must be well for this long, doubled for each relapse, since some slowness only shows under load.
const WELL_FOR: Duration = Duration::from_secs(5);
const DOUBLINGS_MAX: u32 = 6;
/// A worker has no links while it is out, so nothing tells whether a slow one has mended. It counts as so many spells.
const BAD_LINK_SPELLS: u32 = 3;
/// A machine whose host makes it [`SLOW`] adds about 100 ms to each stage, whatever its workers own. That must have cost this share
/// of all its time, since many seem so while they idle. It comes and goes within minutes, so it stays out for this long
/// after the last sign, times its spells.
const ROBBED_SHARE: f32 = 0.25;
const ROBBED_FOR: Duration = Duration::from_secs(160);
/// A worker that is less busy than this holds nobody up by computing slowly.
const BUSY: f32 = 0.4;
/// Round trips count as this much longer than they are, so that only one that adds noticeably to an epoch stands out.
const ROUND_TRIP_SLACK: Duration = Duration::from_millis(40);
/// A longer one counts as this, so that one hiccup has faded well before [`SLOW_FOR`].
const ROUND_TRIP_MAX: Duration = Duration::from_millis(300);
/// A worker whose process loses no more time than this shows that the machines are not simply crowded.
const PUNCTUAL: f32 = 1.2;
/// A worker's peers may reach it by a slower way than its own connection to the leader takes. So once an epoch has waited
/// for this long while no worker is busy, the leader times knocks at the workers' addresses.
const KNOCK_AFTER: Duration = Duration::from_secs(1);
/// A knock is long if it takes this long, and far longer than the others. So many in a row make a worker slow.
const LONG_KNOCK: Duration = Duration::from_millis(300);
const LONG_KNOCKS_MAX: u32 = 3;
/// A worker that exchanges more than this may fill its links itself, so their round trips say nothing.
const LIGHT_TRAFFIC_BYTES_PER_SECOND: u64 = 10 << 20;
/// A disk that has not answered a read for this long has hung.
const DISK_WAIT_MAX: Duration = Duration::from_secs(5);
/// Reads of the disk count as this much longer than they are, so that a cold page cache over a good disk does not stand out.
const DISK_READ_SLACK_MICROS: f32 = 300.0;
/// Of a longer gap between two reviews nothing is known.
const REVIEW_GAP_MAX: Duration = Duration::from_millis(200);

/// A time that began with a slow report, and in which it has mostly been slow.
#[derive(Clone, Copy)]
struct Doubt {
    began: Instant,
    noted: Instant,
    /// For how long it was not seen to be slow, weighted by [`WELL_WEIGHT`].
    lapses: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Verdict {
    slow: bool,
    /// Since when every report has contradicted `slow`.
    contradicted: Option<Instant>,
    doubt: Option<Doubt>,
    /// How often it has been found slow.
    spells: u32,
    /// It is not taken back before then, however well it is.
    out_until: Option<Instant>,
    /// To the leader. It rises fast and falls slowly, since a barrier waits for the worst of many messages.
    round_trip: Duration,
    /// The time for which that was too long, less the time for which it was not, and when this was last added up. An
    /// erratic link is good now and then, which must not make it start afresh.
    distant: Option<(Duration, Instant)>,
    /// Whether knocks at its address are to be timed.
    pub wants_knocks: bool,
    /// What the last one took, and whether that is yet to be judged.
    knock: Option<(Duration, bool)>,
    /// How many in a row were long.
    long_knocks: u32,
}

impl Verdict {
    pub fn is_slow(&self) -> bool {
        self.slow
    }

    pub fn note_round_trip(&mut self, latest: Duration) {
        let (latest, inertia) = (latest.min(ROUND_TRIP_MAX), if latest > self.round_trip { 1 } else { 7 });
        self.round_trip = (self.round_trip * inertia + latest) / (inertia + 1);
    }

    pub fn note_knock(&mut self, took: Duration) {
        self.knock = Some((took, true));
    }

    /// Whether it is hard to reach at its address. `usual` is in seconds.
    fn judge_knocks(&mut self, usual: f32, is_waiting: bool) -> bool {
        if let Some((took, is_new @ true)) = &mut self.knock {
            let is_long = *took > LONG_KNOCK && took.as_secs_f32() > SLOW * usual;
            (self.long_knocks, *is_new) = (if is_long { self.long_knocks.saturating_add(1) } else { 0 }, false);
        }
        self.wants_knocks = is_waiting || self.long_knocks > 0;
        self.long_knocks >= LONG_KNOCKS_MAX && (is_waiting || self.slow)
    }

    fn note_distance(&mut self, now: Instant, is_distant: bool, longest: Duration) -> Duration {
        let (total, noted) = self.distant.unwrap_or((Duration::ZERO, now));
        let elapsed = (now - noted).min(REVIEW_GAP_MAX);
        let total = if is_distant { total + elapsed } else { total.saturating_sub(elapsed) };
        self.distant.insert((total.min(longest), now)).0
    }

    /// For how long it has mostly been slow, if it is slow now.
    fn judge_reports(&mut self, now: Instant, is_slow: bool, is_well: bool) -> Duration {
        if let Some(doubt) = &mut self.doubt {
            let elapsed = now - std::mem::replace(&mut doubt.noted, now);
            let lapse = if is_slow { elapsed.saturating_sub(REVIEW_GAP_MAX) } else { elapsed };
            doubt.lapses += lapse * if is_well { WELL_WEIGHT } else { 1 };
        }
        self.doubt.take_if(|doubt| doubt.lapses > (now - doubt.began).clamp(SLOW_FOR, HARMLESSLY_SLOW_FOR) / 2);
        let fresh = Doubt { began: now, noted: now, lapses: Duration::ZERO };
        if is_slow { now - self.doubt.get_or_insert(fresh).began } else { Duration::ZERO }
    }

    pub fn was_ever_slow(&self) -> bool {
        self.spells > 0
    }
}

/// The round trip, the stops and the disk's latency that are usual in a pool. A whole team may be on one machine that is far from those.
#[derive(Clone, Copy)]
pub struct PoolNorm {
    distance: f32,
    stretch: f32,
    want: f32,
    disk_latency: Option<f32>,
}

impl PoolNorm {
    pub fn of(members: &[&Known]) -> Option<PoolNorm> {
        Some(PoolNorm {
            distance: median(members.iter().map(|known| distance(known)).collect())?,
            stretch: median(members.iter().map(|known| stretch(known)).collect())?,
            want: median(members.iter().map(|known| want(known)).collect())?,
            disk_latency: median(members.iter().filter_map(|known| disk_latency(known)).collect()),
        })
    }
}

/// What counts as usual in a team. Teams do different work, so one may be [`SLOW`] times as bad as its pool and still be usual.
fn usual_in_team(own: f32, of_pool: Option<f32>) -> f32 {
    of_pool.map_or(own, |of_pool| own.min(SLOW * of_pool))
}

impl Known {
    pub fn has_hung_disk(&self) -> bool {
        Duration::from_millis(self.vitals.disk_wait_ms.into()) > DISK_WAIT_MAX
    }

    /// What is wrong with its local disk, in an operator's words.
    pub fn disk_problem(&self) -> Option<String> {
        let name = &self.identity.name;
        match &self.vitals.disk_error {
            _ if self.has_hung_disk() => Some(format!("the disk under --cache of {name} does not answer")),
            Some(error) => {
                Some(format!("{name} can't write under --cache, so it reads its state from the store: {error}"))
            }
            None => None,
        }
    }
}

fn stretch(known: &Known) -> f32 {
    (1.0 - known.vitals.frozen).max(0.01).recip()
}

/// The CPU time that its machine asks for, over that which it gets.
fn want(known: &Known) -> f32 {
    (1.0 - known.vitals.stolen.of_wanted).max(0.01).recip()
}

fn disk_latency(known: &Known) -> Option<f32> {
    Some(known.vitals.disk_read_micros? as f32 + DISK_READ_SLACK_MICROS)
}

fn distance(known: &Known) -> f32 {
    (known.verdict.round_trip + ROUND_TRIP_SLACK).as_secs_f32()
}

/// The better of the two middle values, so that of two workers one can be slow.
fn median(values: Vec<f32>) -> Option<f32> {
    quantile(values, 2)
}

/// The highest value among the lowest of so many equal parts.
fn quantile(mut values: Vec<f32>, parts: usize) -> Option<f32> {
    let index = values.len().checked_sub(1)? / parts;
    Some(*values.select_nth_unstable_by(index, f32::total_cmp).1)
}

/// The inverse of its CPU quota, which is zero if it has none.
fn tightness(known: &Known) -> f32 {
    known.vitals.cpu_quota.map_or(0.0, |quota| quota.cores.recip())
}

/// The incarnation of the worker that is at an end of the most slow links, unless most workers would still have one.
/// Only the links between workers that answer the leader promptly count.
fn worst_linked(workers: &[&Known]) -> Option<u64> {
    let is_clear = |known: &&&Known| {
        known.verdict.long_knocks == 0 && known.vitals.exchange_bytes_per_second < LIGHT_TRAFFIC_BYTES_PER_SECOND
    };
    let clear: BTreeMap<u64, &Known> =
        workers.iter().filter(is_clear).map(|it| (it.identity.incarnation, *it)).collect();
    let links = clear.iter().flat_map(|(&from, known)| known.vitals.slow_links.iter().map(move |&to| [from, to]));
    let links: Vec<[u64; 2]> = links.filter(|[_, to]| clear.contains_key(to)).collect();
    let mut counts = BTreeMap::<u64, usize>::new();
    links.iter().flatten().for_each(|end| *counts.entry(*end).or_default() += 1);
    // The choice must stay the same until that worker is out, and each time that it comes back.
    let (worst, _) =
        counts.into_iter().max_by_key(|(end, count)| (clear[end].verdict.slow, *count, clear[end].verdict.spells))?;
    let left: BTreeSet<_> = links.iter().filter(|link| !link.contains(&worst)).flatten().collect();
    (2 * left.len() <= workers.len()).then_some(worst)
}

/// `backlog_age` leaves out a backlog that a new generation is working off, and `any_backlog_age` does not.
pub fn review(now: Instant, roster: &mut Roster, backlog_age: Duration, any_backlog_age: Duration) {
    let reporting = || {
        roster
            .iter()
            .filter(|known| roster.is_alive(now, known) && roster.is_dealt(known) && known.vitals.pace.effort > 0.0)
    };
    if reporting().next().is_none() {
        return;
    }
    let usual_stretch =
        roster.pool_norm.map(|norm| norm.stretch).or(median(reporting().map(stretch).collect())).unwrap_or(1.0);
    let usual_want = roster.pool_norm.map(|norm| norm.want).or(median(reporting().map(want).collect())).unwrap_or(1.0);
    let usual_distance = median(reporting().map(distance).collect()).unwrap_or(1.0);
    let usual_distance = usual_in_team(usual_distance, roster.pool_norm.map(|norm| norm.distance));
    let usual_latency = median(reporting().filter_map(disk_latency).collect())
        .map(|own| usual_in_team(own, roster.pool_norm.and_then(|norm| norm.disk_latency)));
    let knocks = reporting().filter_map(|known| Some(known.verdict.knock?.0.as_secs_f32()));
    let usual_knock = median(knocks.collect()).unwrap_or(0.0);
    // Most workers may be slow. If a quarter are punctual, those alone still do better than all together.
    let has_punctual = quantile(reporting().map(stretch).collect(), 4).is_some_and(|stretch| stretch < PUNCTUAL);
    let usual_tightness = quantile(reporting().map(tightness).collect(), 4).unwrap_or(0.0);
    let is_idle = reporting().all(|known| known.vitals.pace.busy <= BUSY);
    let is_stalled = backlog_age > STALLED && is_idle;
    let is_waiting = backlog_age > KNOCK_AFTER && is_idle;
    let worst_linked = is_waiting.then(|| worst_linked(&reporting().collect::<Vec<_>>())).flatten();
    let timeout = roster.failure_timeout;
    let pauses = (2 * roster.usual_pause).min(HARMLESSLY_SLOW_FOR);
    let (sure_after, missed_after) = (SLOW_FOR.max(pauses), pauses / 2 * reporting().count() as u32);
    for known in roster.iter_mut().filter(|known| now - known.heard < timeout) {
        let pace = known.vitals.pace;
        // It is stopped because of all that it has to do. With a quota like theirs, its successors would be stopped as well.
        let is_overworked =
            known.vitals.cpu_quota.is_some_and(|quota| quota.is_used_up) && tightness(known) <= SLOW * usual_tightness;
        let unless_overworked = |ratio: f32| if is_overworked { 1.0 } else { ratio };
        let is_busy = pace.busy > BUSY && !is_overworked;
        let crawls = is_busy && known.speed < SPEED_MIN;
        // The average takes seconds to get that low, so a run of such reports counts too.
        let seems_to_crawl = is_busy && known.speed < SPEED_MIN * known.pace.excess(pace.effort);
        let latencies = disk_latency(known).zip(usual_latency).filter(|_| known.vitals.disk_wait_share > BUSY);
        let disk = latencies.map_or(1.0, |(own, usual)| own / usual);
        let remoteness = unless_overworked(distance(known) / usual_distance);
        let stutter = unless_overworked(stretch(known) / usual_stretch);
        let robbery = want(known) / usual_want;
        let has_lost_much = known.vitals.stolen.of_all > ROBBED_SHARE;
        let is_robbed = robbery > SLOW && (has_lost_much || known.verdict.slow);
        let slowness = stutter.max(remoteness).max(disk);
        let is_throttled = known.vitals.stopped > 1.0 - SLOW.recip();
        let has_bad_disk = known.disk_problem().is_some();
        let is_outrun = has_punctual && unless_overworked(stretch(known)) > CRAWLING;
        let has_bad_link = worst_linked == Some(known.identity.incarnation);
        let (is_fast_enough, verdict) = (known.speed > SPEED_WELL, &mut known.verdict);
        let is_unfit = verdict.judge_knocks(usual_knock, is_waiting) || has_bad_disk || has_bad_link || is_robbed;
        let distant_for = verdict.note_distance(now, remoteness > SLOW, sure_after);
        let is_distant = remoteness > SLOW && distant_for >= if is_stalled { DISTANT_FOR } else { sure_after };
        let seems_slow = stutter.max(disk) > SLOW || is_outrun || crawls || seems_to_crawl;
        let seems_well = slowness < WELL && !is_outrun && is_fast_enough;
        let slow_for = verdict.judge_reports(now, seems_slow, seems_well);
        let is_mostly_slow = slow_for >= sure_after && (any_backlog_age > HELD_UP || is_throttled && seems_slow)
            || slow_for >= HARMLESSLY_SLOW_FOR && seems_slow;
        let (contradicts, patience) = match verdict.slow {
            true => (seems_well && !is_unfit, WELL_FOR * (1 << (verdict.spells - 1).min(DOUBLINGS_MAX))),
            false if is_distant || is_unfit || is_mostly_slow => (true, Duration::ZERO),
            false if any_backlog_age > HELD_UP && stutter > CRAWLING || backlog_age > HELD_UP && crawls => {
                (true, CRAWLING_FOR.max(pauses))
            }
            false => (seems_slow, sure_after),
        };
        if is_robbed && verdict.slow {
            verdict.out_until = Some(now + ROBBED_FOR * verdict.spells);
        }
        if !contradicts {
            verdict.contradicted = None;
        } else if now - *verdict.contradicted.get_or_insert(now) >= patience && Some(now) >= verdict.out_until {
            let spells = (verdict.spells + u32::from(!verdict.slow)).max(u32::from(has_bad_link) * BAD_LINK_SPELLS);
            let out_for = if robbery > WELL && has_lost_much { ROBBED_FOR * spells } else { missed_after };
            let out_until = (!verdict.slow).then_some(now + out_for);
            *verdict = Verdict { slow: !verdict.slow, contradicted: None, spells, out_until, ..*verdict };
            tracing::info!(worker = %known.identity.name, slow = verdict.slow, slowness, robbery, "a worker's speed has changed");
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Peer;
    use freshet_protocol::control::{CpuQuota, Identity, Pace, Progress, Stolen, Vitals};
    use freshet_protocol::team::Replica;

    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    fn measure_speeds(roster: &mut Roster) {
        let speeds = crate::measure::relative_speeds(&Vec::from_iter(roster.iter().map(Known::runner)));
        roster.iter_mut().zip(speeds).for_each(|(known, speed)| known.speed = speed);
    }

    struct Bench {
        now: Instant,
        roster: Roster,
    }

    impl Bench {
        fn new() -> Bench {
            let now = Instant::now();
            let mut roster = Roster::new(Duration::from_secs(1), now);
            for incarnation in 0..3 {
                let (name, address, replica) = (format!("w{incarnation}").into(), "host:1".into(), Replica::default());
                let identity = Identity { name, address, replica, incarnation, threads: 1, memory_budget: 0 };
                roster.hello(now, Peer::Accepted(incarnation), identity, Progress::default());
                roster.note_reached(now, incarnation);
            }
            Bench { now, roster }
        }

        /// Who is slow after half a minute in which the workers are `frozen` for these shares of the time, and knocks take
        /// so many milliseconds. Epochs wait for as long as no worker is slow.
        fn run(&mut self, frozen: [f32; 3], knocks_ms: [u64; 3]) -> Vec<bool> {
            let mut knocked = [None; 3];
            for _ in 0..300 {
                self.now += TICK;
                let Bench { now, roster } = self;
                roster.due_for_knock(*now).iter().for_each(|worker| knocked[worker.incarnation as usize] = Some(*now));
                for worker in 0..3 {
                    let vitals = Vitals {
                        pace: Pace { busy: 0.1, effort: 1.0, ..Pace::default() },
                        frozen: frozen[worker],
                        ..Vitals::default()
                    };
                    roster.heartbeat(*now, &Peer::Accepted(worker as u64), vitals);
                    if knocked[worker].take_if(|at| *now - *at >= Duration::from_millis(knocks_ms[worker])).is_some() {
                        roster.note_reached(*now, worker as u64);
                    }
                }
                let is_held_up = roster.iter().all(|known| !known.verdict.is_slow());
                let backlog_age = if is_held_up { STALLED } else { Duration::ZERO };
                measure_speeds(roster);
                review(*now, roster, backlog_age, backlog_age);
            }
            self.roster.iter().map(|known| known.verdict.is_slow()).collect()
        }
    }

    impl Bench {
        /// Who has ever been slow after a minute in which epochs wait, and each worker says what `report` gives for its
        /// number and for who is slow.
        fn ever_slow(&mut self, report: impl Fn(usize, &[bool]) -> Vitals) -> Vec<bool> {
            for _ in 0..600 {
                self.now += TICK;
                let slow: Vec<bool> = self.roster.iter().map(|known| known.verdict.is_slow()).collect();
                for worker in 0..3 {
                    self.roster.heartbeat(self.now, &Peer::Accepted(worker as u64), report(worker, &slow));
                }
                measure_speeds(&mut self.roster);
                review(self.now, &mut self.roster, STALLED, STALLED);
            }
            self.roster.iter().map(|known| known.verdict.was_ever_slow()).collect()
        }
    }

    #[test]
    fn workers_under_equal_quotas_are_not_relieved_in_turn() {
        // The first worker that is not slow has the most to do, and uses up its quota.
        let ever_slow = |quotas: [Option<f32>; 3]| {
            Bench::new().ever_slow(|worker, slow| {
                let is_used_up = quotas[worker].is_some() && slow.iter().position(|slow| !slow) == Some(worker);
                let (busy, effort, frozen) = if is_used_up { (1.0, 5.0, 0.8) } else { (0.2, 1.0, 0.0) };
                let cpu_quota = quotas[worker].map(|cores| CpuQuota { cores, is_used_up });
                Vitals { pace: Pace { busy, effort, ..Pace::default() }, frozen, cpu_quota, ..Vitals::default() }
            })
        };
        assert_eq!(ever_slow([Some(0.2); 3]), [false; 3]);
        assert_eq!(ever_slow([Some(0.2), Some(2.0), None]), [true, true, false]);
        assert_eq!(ever_slow([Some(0.2), None, None]), [true, false, false]);
    }

    #[test]
    fn most_workers_are_relieved_if_they_crawl_and_none_that_is_merely_slower() {
        let ever_slow = |efforts: [f32; 3]| {
            let pace = |effort| Pace { busy: effort / efforts[0], effort, ..Pace::default() };
            Bench::new().ever_slow(|worker, _| Vitals { pace: pace(efforts[worker]), ..Vitals::default() })
        };
        assert_eq!(ever_slow([5.0, 5.0, 1.0]), [true, true, false]);
        assert_eq!(ever_slow([3.0, 3.0, 1.0]), [false; 3]);
    }

    #[test]
    fn one_end_of_a_slow_link_is_relieved_unless_all_links_are_slow_or_full() {
        let ever_slow = |links: [&[u64]; 3], exchange_bytes_per_second| {
            let usual = Vitals {
                pace: Pace { busy: 0.1, effort: 1.0, ..Pace::default() },
                exchange_bytes_per_second,
                ..Vitals::default()
            };
            Bench::new().ever_slow(|worker, _| Vitals { slow_links: links[worker].into(), ..usual.clone() })
        };
        assert_eq!(ever_slow([&[1], &[0], &[]], 0), [false, true, false]);
        assert_eq!(ever_slow([&[1, 2], &[0], &[0]], 0), [true, false, false]);
        assert_eq!(ever_slow([&[1, 2], &[0, 2], &[0, 1]], 0), [false; 3]);
        assert_eq!(ever_slow([&[1], &[0], &[]], 100 << 20), [false; 3]);
    }

    #[test]
    fn a_relieved_worker_that_idles_on_a_crowded_machine_makes_no_other_seem_slow() {
        let ever_slow = Bench::new().ever_slow(|worker, slow| {
            let pace = match worker {
                2 if slow[0] && slow[1] => Pace { busy: 0.9, effort: 5.0, ..Pace::default() },
                _ => Pace { busy: 0.1, effort: 1.0, ..Pace::default() },
            };
            Vitals { pace, frozen: if worker < 2 { 0.8 } else { 0.0 }, ..Vitals::default() }
        });
        assert_eq!(ever_slow, [true, true, false]);
    }

    #[test]
    fn a_worker_that_crawls_while_its_generation_catches_up_is_found_as_soon() {
        let Bench { mut now, mut roster } = Bench::new();
        for _ in 0..10 {
            now += TICK;
            for (worker, frozen) in (0..).zip([0.8, 0.0, 0.0]) {
                let vitals =
                    Vitals { pace: Pace { busy: 0.5, effort: 1.0, ..Pace::default() }, frozen, ..Vitals::default() };
                roster.heartbeat(now, &Peer::Accepted(worker), vitals);
            }
            measure_speeds(&mut roster);
            review(now, &mut roster, Duration::ZERO, STALLED);
        }
        assert!(roster.iter().map(|known| known.verdict.is_slow()).eq([true, false, false]));
    }

    /// After how long the first worker is found slow, if its reports of effort and of stopped time go round in these cycles.
    fn found_after(efforts: &[f32], frozen: &[f32], backlog_age: Duration) -> Option<Duration> {
        let Bench { now: start, mut roster } = Bench::new();
        (0..600).find_map(|tick| {
            let (now, report) = (start + TICK * tick, tick as usize / 2);
            let first = (efforts[report % efforts.len()], frozen[report % frozen.len()]);
            for (worker, (effort, frozen)) in (0..).zip([first, (1.0, 0.0), (1.0, 0.0)]) {
                let vitals =
                    Vitals { pace: Pace { busy: 0.9, effort, ..Pace::default() }, frozen, ..Vitals::default() };
                roster.heartbeat(now, &Peer::Accepted(worker), vitals);
            }
            measure_speeds(&mut roster);
            review(now, &mut roster, backlog_age, backlog_age);
            roster.iter().any(|known| known.verdict.is_slow()).then_some(now - start)
        })
    }

    #[test]
    fn slow_worker_is_relieved_late_no_more_for_a_report_that_is_less_bad() {
        let is_soon_found = |efforts, frozen| found_after(efforts, frozen, STALLED).is_some_and(|it| it <= SLOW_FOR);
        assert!(is_soon_found(&[5.3, 4.9, 3.2, 5.7, 2.8, 5.1, 5.4, 2.4, 4.8], &[0.0]));
        assert!(is_soon_found(&[2.2], &[0.68, 0.7, 0.45]));
    }

    #[test]
    fn a_worker_that_is_unlucky_or_has_a_lesser_processor_or_holds_nobody_up_is_kept() {
        assert_eq!(found_after(&[1.2, 1.0, 1.0, 1.0, 3.0, 7.0, 5.0, 9.0], &[0.0], STALLED), None);
        assert_eq!(found_after(&[1.0], &[0.9, 0.7, 0.1], STALLED), None);
        assert_eq!(found_after(&[2.9, 2.0, 1.8, 2.2], &[0.0, 0.2], STALLED), None);
        assert_eq!(found_after(&[2.2], &[0.55], STALLED), None);
    }

    #[test]
    fn slow_worker_stays_while_results_are_fresh() {
        let found = found_after(&[1.0], &[0.8, 0.75, 0.5, 0.8, 0.7, 0.8, 0.8, 0.8, 0.3], Duration::ZERO);
        assert!(found.is_some_and(|it| it < Duration::from_secs(8)), "{found:?}");
    }

    #[test]
    fn a_worker_that_is_being_stopped_is_found_in_three_seconds_although_results_are_fresh() {
        let Bench { now: start, mut roster } = Bench::new();
        let times = (0..).map(|tick| start + TICK * tick).take_while(|now| *now <= start + SLOW_FOR + TICK);
        for (now, share) in times.zip([0.8, 0.75, 0.8, 0.5, 0.8, 0.7, 0.8].into_iter().cycle()) {
            for (worker, stopped) in (0..).zip([share, 0.0, 0.0]) {
                let vitals = Vitals {
                    pace: Pace { busy: 0.1, effort: 1.0, ..Pace::default() },
                    frozen: stopped,
                    stopped,
                    ..Vitals::default()
                };
                roster.heartbeat(now, &Peer::Accepted(worker), vitals);
            }
            measure_speeds(&mut roster);
            review(now, &mut roster, Duration::ZERO, Duration::ZERO);
        }
        assert!(roster.iter().map(|known| known.verdict.is_slow()).eq([true, false, false]));
    }

    /// The seconds at which the first worker is put out or taken back, if it is all but frozen for so many.
    fn verdicts(pause_ms: u64, frozen_seconds: u32) -> Vec<u32> {
        let Bench { now: start, mut roster } = Bench::new();
        roster.usual_pause = Duration::from_millis(pause_ms);
        let changes = (0..300).step_by(3).filter(|tick| {
            let (now, was_slow) = (start + TICK * *tick, roster.iter().any(|known| known.verdict.is_slow()));
            for worker in 0..3 {
                let frozen = if worker == 0 && (10..10 + 10 * frozen_seconds).contains(tick) { 0.85 } else { 0.0 };
                let mut vitals = Vitals { frozen, ..Vitals::default() };
                vitals.pace.effort = 1.0;
                roster.heartbeat(now, &Peer::Accepted(worker), vitals);
            }
            measure_speeds(&mut roster);
            review(now, &mut roster, STALLED, STALLED);
            was_slow != roster.iter().any(|known| known.verdict.is_slow())
        });
        changes.map(|tick| tick / 10 - 1).collect()
    }

    #[test]
    fn a_spell_that_is_shorter_than_the_pauses_for_it_puts_no_worker_out() {
        assert_eq!(verdicts(100, 3).first(), Some(&1));
        assert_eq!(verdicts(2000, 3), [0; 0]);
        assert_eq!(verdicts(2000, 100), [4]);
        assert!(matches!(verdicts(3500, 8)[..], [7, back] if back >= 17), "{:?}", verdicts(3500, 8));
    }

    #[test]
    fn a_machine_that_its_host_starves_stays_out_through_a_lull_unless_most_are_starved() {
        let slow_after = |bench: &mut Bench, stolen: [f32; 3], wanted: f32| {
            let stolen = stolen.map(|of_wanted| Stolen { of_wanted, of_all: of_wanted * wanted });
            let pace = Pace { effort: 1.0, ..Pace::default() };
            bench.ever_slow(|worker, _| Vitals { pace, stolen: stolen[worker], ..Vitals::default() });
            Vec::from_iter(bench.roster.iter().map(|known| known.verdict.is_slow()))
        };
        let bench = &mut Bench::new();
        assert_eq!(slow_after(bench, [0.7, 0.7, 0.6], 0.7), [false; 3]);
        assert_eq!(slow_after(bench, [0.7, 0.05, 0.0], 0.1), [false; 3], "it idles");
        assert_eq!(slow_after(bench, [0.7, 0.05, 0.0], 0.7), [true, false, false]);
        assert_eq!(
            [(); 3].map(|()| slow_after(bench, [0.0, 0.5, 0.0], 0.7)[..2].to_vec()),
            [[true, false], [true, false], [false; 2]]
        );
    }

    #[test]
    fn a_whole_team_whose_disks_are_far_slower_than_its_pools_is_relieved() {
        let ever_slow = |micros| {
            let mut bench = Bench::new();
            bench.roster.pool_norm =
                Some(PoolNorm { distance: 0.04, stretch: 1.0, want: 1.0, disk_latency: Some(400.0) });
            let usual = Vitals {
                pace: Pace { busy: 0.5, effort: 1.0, ..Pace::default() },
                disk_wait_share: 0.9,
                ..Vitals::default()
            };
            bench.ever_slow(|_, _| Vitals { disk_read_micros: Some(micros), ..usual.clone() })
        };
        assert_eq!([2000, 20_000].map(ever_slow), [[false; 3], [true; 3]]);
    }

    #[test]
    fn second_slow_worker_cures_first() {
        let mut bench = Bench::new();
        assert_eq!(bench.run([0.8, 0.0, 0.0], [0; 3]), [true, false, false]);
        assert_eq!(bench.run([0.8, 0.8, 0.0], [0; 3]), [true, true, false]);
        assert_eq!(bench.run([0.0; 3], [0; 3]), [false; 3]);
    }

    #[test]
    fn the_workers_of_a_crowded_machine_are_not_slow() {
        assert_eq!(Bench::new().run([0.8, 0.8, 0.3], [900, 500, 400]), [false; 3]);
    }

    #[test]
    fn slow_link_is_never_found() {
        for knock_ms in [800, 5000] {
            let mut bench = Bench::new();
            assert_eq!(bench.run([0.0; 3], [0, knock_ms, 0]), [false, true, false]);
            assert_eq!(bench.run([0.0; 3], [0; 3]), [false; 3]);
        }
    }
}
