//! Finds the workers that are alive and can't do their work, by comparing them with the whole cluster.
//!
//! A team may lie on one machine, so its own members can't tell a fault of that machine from one of the store.
//! - A verdict is about a process, and holds for every team that it serves or might serve.
//! - A verdict lasts for as long as its cause does, and not for a fixed time.
//! - A worker is unfit only once another of its pool seems sound. Otherwise the verdict is only reported.
//!
//! Whoever places work reads [`Known::is_unfit`], and treats such a worker as a dead one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::Name;
use tokio::time::Instant;

use super::storeless::{Congestion, MACHINES_PER_BAD_PATH, PROMPT_WRITE, STORE_WAIT_MAX, Wait};
use super::{Known, names};

/// A worker lacks the store once its probe has waited this long, while the store has served the leader and the other machines
/// promptly. It began the probe after a second of waiting.
const PROBE_WAIT_MAX: Duration = Duration::from_secs(2);
/// If the store itself may be at fault, it has this long, for all of which the leader must have been able to write.
const DOUBTFUL_PROBE_WAIT_MAX: Duration = Duration::from_secs(14);
/// A member that misreads gets an epoch through now and then, which ends its complaint for less than this.
const MISREADING_LULL: Duration = Duration::from_secs(1);
/// Damage that was found once more is put down to the store until nobody has complained for this long.
const DAMAGE_MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// The store serves the leader, and not this worker.
    NoStore,
    /// It finds damage that no other machine finds. That may be its own fault, so another gets to read the same objects.
    Misreads,
}

struct Verdict {
    defect: Defect,
    machine: Name,
    /// When its cause was last seen.
    seen: Instant,
    is_unfit: bool,
}

/// A run of complaints about damage, all from one machine.
struct Misreading {
    machine: Name,
    first: Instant,
    last: Instant,
}

#[derive(Default)]
pub struct Fitness {
    verdicts: BTreeMap<Name, Verdict>,
    congestion: Congestion,
    pub is_congested: bool,
    reviewed: Option<Instant>,
    /// For how long the store has served the leader promptly, and for how long at all.
    prompt_for: Duration,
    served_for: Duration,
    misreading: Option<Misreading>,
    /// When damage was last found that another worker has been given to read.
    second_opinion: Option<Instant>,
    /// The machine that was blamed then.
    blamed: Option<Name>,
}

fn probe_wait(seat: &Known) -> Option<Duration> {
    seat.vitals.store_probe_ms.map(|millis| Duration::from_millis(millis.into()))
}

/// Whether these seats are those of one worker, or else leave some other machine to compare them with.
fn stand_out(suspects: &[&Known], seats: &[&Known]) -> bool {
    let machines: BTreeSet<&str> = suspects.iter().map(|seat| seat.machine()).collect();
    let all_machines = seats.iter().map(|seat| seat.machine()).collect::<BTreeSet<_>>().len();
    suspects.iter().all(|seat| seat.identity.name == suspects[0].identity.name)
        || machines.len() < all_machines && machines.len() <= (all_machines / MACHINES_PER_BAD_PATH).max(1)
}

impl Fitness {
    /// Call it only between the leader's writes. `seats` are those of all living workers, and `complainers` the members among
    /// them that report damage.
    pub fn review(&mut self, now: Instant, seats: &[&Known], complainers: &[&Known]) {
        let elapsed = self.reviewed.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.prompt_for = if elapsed < PROMPT_WRITE { self.prompt_for + elapsed } else { Duration::ZERO };
        self.served_for = if elapsed < STORE_WAIT_MAX { self.served_for + elapsed } else { Duration::ZERO };
        let waits = seats.iter().map(|seat| Wait::of(&seat.identity, Some(&seat.vitals)));
        self.is_congested = self.congestion.review(now, waits);

        let probing = Vec::from_iter(seats.iter().copied().filter(|seat| probe_wait(seat).is_some()));
        self.end_verdicts(now, &probing, complainers);
        for seat in self.storeless(&probing, seats) {
            self.convict(now, seat, Defect::NoStore);
        }
        if self.are_misreading(now, complainers, seats) {
            complainers.iter().for_each(|seat| self.convict(now, seat, Defect::Misreads));
        }
        for suspect in probing.iter().chain(complainers) {
            let can_replace = |other: &&Known| {
                other.identity.replica.team.pool() == suspect.identity.replica.team.pool()
                    && probe_wait(other).is_none()
                    && complainers.iter().all(|complainer| complainer.identity.name != other.identity.name)
            };
            if let Some(verdict) = self.verdicts.get_mut(&suspect.identity.name) {
                verdict.is_unfit = verdict.is_unfit || seats.iter().any(can_replace);
            }
        }
    }

    /// Why no work should be placed on this worker, if none should.
    pub fn defect_of(&self, worker: &Name) -> Option<Defect> {
        self.verdicts.get(worker).filter(|verdict| verdict.is_unfit).map(|verdict| verdict.defect)
    }

    /// For the status: one sentence for each machine that lacks the store. A worker that finds damage names that itself.
    pub fn problems(&self) -> Vec<String> {
        let mut by_machine = BTreeMap::<&Name, Vec<&Name>>::new();
        for (worker, verdict) in self.verdicts.iter().filter(|(_, verdict)| verdict.defect == Defect::NoStore) {
            by_machine.entry(&verdict.machine).or_default().push(worker);
        }
        let describe = |(machine, workers): (&Name, Vec<&Name>)| {
            let workers = names(workers.into_iter())?;
            Some(format!(
                "{workers} on {machine} can't use the store, although the coordinator can; check that machine's \
                 network and credentials"
            ))
        };
        by_machine.into_iter().filter_map(describe).collect()
    }

    fn end_verdicts(&mut self, now: Instant, probing: &[&Known], complainers: &[&Known]) {
        self.verdicts.retain(|worker, verdict| {
            let (suspects, lull) = match verdict.defect {
                Defect::NoStore => (probing, Duration::ZERO),
                Defect::Misreads => (complainers, MISREADING_LULL),
            };
            let is_seen = suspects.iter().any(|seat| seat.identity.name == *worker);
            if is_seen {
                verdict.seen = now;
            }
            is_seen || now - verdict.seen < lull
        });
    }

    fn convict(&mut self, now: Instant, seat: &Known, defect: Defect) {
        self.verdicts.entry(seat.identity.name.clone()).or_insert_with(|| {
            tracing::warn!(worker = %seat.identity.name, ?defect, "a worker can't do its work");
            Verdict { defect, machine: seat.machine().into(), seen: now, is_unfit: false }
        });
    }

    fn storeless<'a>(&self, probing: &[&'a Known], seats: &[&Known]) -> Vec<&'a Known> {
        let is_clear = !probing.is_empty() && !self.is_congested && stand_out(probing, seats);
        // A worker that has needed nothing of the store begins to wait only when it succeeds those that did.
        let is_of_bad_machine = |seat: &Known| {
            self.verdicts.values().any(|it| it.defect == Defect::NoStore && *it.machine == *seat.machine())
                && seats.iter().any(|other| other.machine() != seat.machine() && probe_wait(other).is_none())
        };
        let is_storeless = |seat: &&Known| {
            let waited = probe_wait(seat).unwrap_or_default();
            waited.min(self.prompt_for) > PROBE_WAIT_MAX && (is_clear || is_of_bad_machine(seat))
                || waited.min(self.served_for) > DOUBTFUL_PROBE_WAIT_MAX
        };
        probing.iter().copied().filter(is_storeless).collect()
    }

    /// If their successors find the damage too, the store is at fault, and nobody else is blamed for as long as it is seen.
    fn are_misreading(&mut self, now: Instant, complainers: &[&Known], seats: &[&Known]) -> bool {
        self.second_opinion.take_if(|seen| now - *seen > DAMAGE_MEMORY);
        self.misreading.take_if(|run| now - run.last > MISREADING_LULL);
        let Some(machine) = complainers.first().map(|seat| seat.machine()) else { return false };
        let is_one_machine = complainers.iter().all(|seat| seat.machine() == machine);
        // A machine's workers are in different teams, so some find the damage later than the others.
        let has_others = || seats.iter().any(|seat| seat.machine() != machine);
        self.blamed.take_if(|blamed| self.second_opinion.is_none() || !is_one_machine || **blamed != *machine);
        if self.blamed.is_some() && has_others() {
            self.second_opinion = Some(now);
            return true;
        }
        if self.second_opinion.is_some() || !is_one_machine || !stand_out(complainers, seats) {
            (self.second_opinion, self.misreading) = (self.second_opinion.and(Some(now)), None);
            return false;
        }
        let first = self.misreading.take().filter(|run| *run.machine == *machine).map_or(now, |run| run.first);
        self.misreading = Some(Misreading { machine: machine.into(), first, last: now });
        self.second_opinion = (now - first > STORE_WAIT_MAX).then_some(now);
        self.blamed = self.second_opinion.map(|_| machine.into());
        self.second_opinion.is_some()
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::Peer;
    use freshet_protocol::control::{Identity, Progress, Vitals};

    use super::super::Roster;
    use super::*;

    /// Six workers on three machines. Gives the milliseconds after which any is unfit, and how many are after half a minute.
    fn judge(leaders_write_ms: usize, vitals: impl Fn(u64, u32) -> Vitals) -> (Option<u32>, usize, Vec<String>) {
        let (began, mut fitness) = (Instant::now(), Fitness::default());
        let (mut roster, mut first) = (Roster::new(Duration::from_secs(60), began), None);
        for incarnation in 0..6 {
            let (name, address) = (format!("w{incarnation}").into(), format!("m{}:1", incarnation / 2).into());
            let replica = Default::default();
            let worker = Identity { name, address, replica, incarnation, threads: 1, memory_budget: 0 };
            roster.hello(began, Peer::Accepted(incarnation), worker, Progress::default());
        }
        let mut unfit = 0;
        for millis in (0..30_000).step_by(leaders_write_ms) {
            let now = began + Duration::from_millis(millis.into());
            (0..6).for_each(|worker| _ = roster.heartbeat(now, &Peer::Accepted(worker), vitals(worker, millis)));
            let complainers = Vec::from_iter(roster.iter().filter(|seat| seat.vitals.problem.is_some()));
            fitness.review(now, &Vec::from_iter(roster.iter()), &complainers);
            unfit = roster.iter().filter_map(|seat| fitness.defect_of(&seat.identity.name)).count();
            first = first.or((unfit > 0).then_some(millis));
        }
        (first, unfit, fitness.problems())
    }

    fn probing(workers: u64) -> impl Fn(u64, u32) -> Vitals {
        move |worker, millis| Vitals { store_probe_ms: (worker < workers).then_some(millis), ..Vitals::default() }
    }

    #[test]
    fn one_machine_without_the_store_is_found_soon_unless_the_store_may_be_at_fault() {
        let (after, unfit, problems) = judge(100, probing(2));
        assert_eq!((after, unfit, problems.len()), (Some(2100), 2, 1));
        assert!(problems[0].starts_with("w0, w1 on m0 can't use the store"), "{problems:?}");
        assert_eq!(judge(100, probing(4)).0, Some(14_100));
        assert_eq!(judge(500, probing(2)).0, Some(14_500));
        assert_eq!(judge(4000, probing(2)), (None, 0, Vec::new()));
    }

    #[test]
    fn a_worker_that_begins_to_wait_on_a_machine_without_the_store_is_found_soon() {
        let late = |worker, millis: u32| match worker {
            3 => Vitals { store_probe_ms: millis.checked_sub(20_000), ..Vitals::default() },
            _ => probing(3)(worker, millis),
        };
        assert_eq!(judge(100, late).1, 4);
    }

    #[test]
    fn workers_that_all_lack_the_store_are_named_and_kept() {
        let (after, _, problems) = judge(100, probing(6));
        assert_eq!((after, problems.len()), (None, 3));
    }

    #[test]
    fn a_verdict_ends_when_the_probe_is_served() {
        let healing = |worker, millis| probing(if millis < 20_000 { 2 } else { 0 })(worker, millis);
        assert_eq!(judge(100, healing), (Some(2100), 0, Vec::new()));
    }

    #[test]
    fn a_machine_that_alone_finds_damage_is_blamed_once() {
        let finding = |finds: bool| Vitals { problem: finds.then(|| "damaged".into()), ..Vitals::default() };
        assert_eq!(judge(100, |worker, _| finding(worker < 2)), (Some(3100), 2, Vec::new()));
        assert_eq!(judge(100, |worker, _| finding(worker < 3)).0, None);
        let in_turn = |worker, millis| finding(worker == if millis < 5000 { 0 } else { 4 });
        assert_eq!(judge(100, in_turn), (Some(3100), 0, Vec::new()));
    }
}
