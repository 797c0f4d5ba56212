//! Finds out whether the present generation can go on, and if not, whom the next must do without.
//!
//! Giving up a healthy worker is safe and costs about a second, so every rule here errs towards acting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::control::{Fault, Identity, Order};
use freshet_protocol::{Generation, Name, Rank};
use tokio::time::Instant;

use super::storeless::{StoreWaits, Wait};
use super::warden::{Stall, Stops, Warden};
use super::{Known, Roster, Sharers};
use crate::log::{Checkpoint, Members, ReplicaLedger};

/// A new leader gives the members this long to find it, or the failure timeout if that is longer.
pub const RECONNECT_GRACE: Duration = Duration::from_millis(1500);
/// When most members are gone, the first workers to come back are not given everything until no more have come for
/// this long, or the wait has lasted the longer time.
const GATHER: Duration = Duration::from_millis(400);
const GATHER_MAX: Duration = Duration::from_secs(5);
/// Once two members are lost, others may be about to follow. The next generation waits until none has for this long, or
/// the wait has lasted the longer time. Otherwise successors load state only to die, or to be given more.
const DYING: Duration = Duration::from_millis(100);
const DYING_MAX: Duration = Duration::from_secs(1);
/// Survivors are given state that needs at most this multiple of their memory budgets. They move the excess to disk within
/// a few checkpoints. With more they would be killed, or views would be stopped that have done nothing wrong.
const OVERCOMMIT_MAX: f64 = 1.25;
/// If the lost workers are not back after this long, it is enough that the others have half of the members' memory. They
/// then get about twice their budgets at the most, since a member has all that it holds beyond its own in its swap file.
const SHORTAGE_PATIENCE: Duration = Duration::from_secs(30);
/// A planned leave can wait until the state needs only this share of the others' memory, since loading it takes more. After
/// this long it is taken that the state shrinks no further.
const LEAVE_SHARE_MAX: f64 = 0.75;
const LEAVE_PATIENCE: Duration = Duration::from_secs(15);
/// The same for a join. Meanwhile the members are told this often to flush their state.
const JOIN_PATIENCE: Duration = Duration::from_secs(60);
const SPILL_ORDER_INTERVAL: Duration = Duration::from_secs(1);
/// Members that are told to flush keep at most this share of their own memory, and of the memory that their state is to go to.
const FLUSHED_SHARE_OF_OWN: f64 = 1.0 / 16.0;
const FLUSHED_SHARE_OF_TAKERS: f64 = 0.25;
/// For this long after they have loaded their vnodes, members may still report the size of those that they had before.
const METERING_LAG: Duration = Duration::from_secs(3);
/// Complaints about peers are collected for this long, so that the one whom most of them name can be told.
const HEARING: Duration = Duration::from_millis(250);
/// A lost connection is put down to chance, unless the same worker was involved in one this recently.
const REPEAT_OFFENCE: Duration = Duration::from_secs(30);
/// Longer than a worker is ever kept out, so that its record is still known when it comes back.
const QUARREL_MEMORY: Duration = Duration::from_secs(180);
/// A generation that can only fail again is retried this often.
const RETRY: Duration = Duration::from_secs(3);

pub enum Diagnosis {
    Sound,
    /// Something is wrong, but it is too early to act, or there is nobody to act with.
    Unclear,
    Restart {
        workers: Vec<Identity>,
        stops: Stops,
        since: Instant,
    },
}

/// What has been noticed about one generation.
#[derive(Default)]
struct Case {
    generation: Generation,
    ailing_since: Option<Instant>,
    /// How many members are lost, and when that last rose.
    losses: Option<(usize, Instant)>,
    /// When all members had loaded their vnodes, and [`Doctor::essential_bytes`] until then.
    loaded: Option<(Instant, u64)>,
}

/// Some members have asked to leave, and are kept because the others lack the memory.
pub struct DelayedLeave {
    since: Instant,
    pub problem: String,
    /// What they were last told.
    order: Option<Order>,
}

pub struct Doctor {
    leading_since: Instant,
    case: Case,
    pub store_waits: StoreWaits,
    suspects: BTreeMap<Name, Instant>,
    /// Each time that a worker lately could not reach a peer, or be reached by one.
    quarrels: Vec<(Name, Instant)>,
    pub warden: Warden,
    /// Since when joiners have waited for the members to flush their state, and when those were last told to.
    delayed_join: Option<(Instant, Option<Instant>)>,
    /// The memory that the team's state takes at the least, as last reported by a generation that had loaded all of it.
    pub essential_bytes: u64,
    /// As of the last examination.
    sharers: Sharers,
    /// Why no generation can begin although there are workers.
    pub shortage: Option<String>,
    pub delayed_leave: Option<DelayedLeave>,
}

impl Doctor {
    pub fn new(now: Instant, checkpoint: &Checkpoint) -> Doctor {
        Doctor {
            leading_since: now,
            case: Case::default(),
            store_waits: StoreWaits::default(),
            suspects: BTreeMap::new(),
            quarrels: Vec::new(),
            warden: Warden::default(),
            delayed_join: None,
            essential_bytes: checkpoint.essential_bytes,
            sharers: Sharers::default(),
            shortage: None,
            delayed_leave: None,
        }
    }

    /// A closed connection is a dead process. Silence, theirs or ours as they hear it, could be our own isolation.
    pub fn is_silent(&self, now: Instant, roster: &Roster, member: &Identity) -> bool {
        match roster.get(&member.name) {
            Some(known) => roster.is_fading(now, known, 0.75),
            None => now - self.leading_since > RECONNECT_GRACE * 3 / 4,
        }
    }

    pub fn examine(&mut self, now: Instant, roster: &mut Roster, ledger: &ReplicaLedger, stall: Stall) -> Diagnosis {
        let members = &**ledger.members;
        self.sharers = roster.deal.sharers;
        if self.case.generation != members.generation {
            self.case = Case { generation: members.generation, ..Case::default() };
        }
        let alive = |worker| roster.process(worker).is_some_and(|known| roster.is_alive(now, known));
        let mut lost: Vec<Rank> = ranks(members).filter(|(_, worker)| !alive(worker)).map(|(rank, _)| rank).collect();
        if !lost.is_empty() {
            // Workers of one machine fall silent together, but their last heartbeats came at different times.
            let fading = |known: &Known| roster.is_fading(now, known, 0.67);
            let fading = ranks(members).filter(|(_, it)| alive(it) && roster.process(it).is_some_and(fading));
            lost.extend(fading.map(|(rank, _)| rank));
        }
        let faults = roster.progress(members).zip(0..).filter_map(|(it, rank)| Some((Rank(rank), it?.fault.clone()?)));
        let faults: Vec<(Rank, Fault)> = faults.collect();
        self.store_waits.is_loading = roster.progress(members).any(|it| it.is_none_or(|it| it.done.is_none()));
        let mut storeless = self.store_waits.review(now, &store_waits(roster, members));
        if !storeless.is_empty() {
            // One that the others can't do without would be taken back at once, and all would begin their step again.
            let is_other = |worker: &Identity| storeless.iter().all(|rank| members.workers[rank.index()] != *worker);
            if !self.fits(&Vec::from_iter(takers(now, roster, members).filter(is_other)), members) {
                storeless.clear();
            }
        }
        let unfit = self.unfit_members(now, roster, members);
        storeless.retain(|rank| !unfit.contains(rank));
        storeless.extend(&unfit);
        let stops = self.warden.review(now, roster, ledger, stall);
        if !members.workers.is_empty()
            && lost.is_empty()
            && faults.is_empty()
            && storeless.is_empty()
            && stops.is_empty()
            && !stall.must_replay
        {
            (self.case.ailing_since, self.case.losses, self.shortage) = (None, None, None);
            if !self.store_waits.is_loading {
                let known = members.workers.iter().filter_map(|worker| roster.process(worker));
                let reported_bytes: u64 = known.map(|known| known.vitals.essential_bytes).sum();
                // The first reports of successors leave out what they have inherited. If those were believed, each of several
                // deaths in a row would seem to take its share of the state with it.
                let (loaded_at, earlier_bytes) = *self.case.loaded.get_or_insert((now, self.essential_bytes));
                self.essential_bytes =
                    if now - loaded_at < METERING_LAG { reported_bytes.max(earlier_bytes) } else { reported_bytes };
            }
            return Diagnosis::Sound;
        }
        let since = *self.case.ailing_since.get_or_insert(now);
        let awaited = |rank: &Rank| roster.get(&members.workers[rank.index()].name).is_none();
        if lost.iter().any(awaited) && now - self.leading_since < RECONNECT_GRACE.max(roster.failure_timeout) {
            return Diagnosis::Unclear;
        }
        self.case.losses.take_if(|(before, _)| *before < lost.len());
        let (_, last_loss) = *self.case.losses.get_or_insert((lost.len(), now));
        let may_go_on = (2..members.workers.len()).contains(&lost.len());
        if may_go_on && now - last_loss < DYING && now - since < DYING_MAX {
            return Diagnosis::Unclear;
        }

        // Whoever is put out while it still answers would come straight back, so that counts double.
        let (mut blamed, weight) = if !lost.is_empty() || members.workers.is_empty() {
            (lost, 1)
        } else if !storeless.is_empty() {
            (storeless, 3)
        } else if !stops.is_empty() || stall.must_replay || faults.iter().any(|(_, it)| *it == Fault::LacksTails) {
            (Vec::new(), 0)
        } else if let Some(blamed) = self.judge(now, since, members, &faults) {
            (blamed, 3)
        } else {
            return Diagnosis::Unclear;
        };
        blamed.extend(unfit.iter().filter(|rank| !blamed.contains(rank)).collect::<Vec<_>>());
        // A process that has restarted takes its predecessor's place, so that nothing else has to move.
        let stays = |(rank, worker): (Rank, &Identity)| {
            let known = roster.get(&worker.name)?;
            let restarted = known.identity != *worker && roster.is_eligible(now, known);
            (restarted || !blamed.contains(&rank)).then(|| known.identity.clone())
        };
        let mut workers: Vec<Identity> = ranks(members).filter_map(stays).collect();
        let survivors = workers.iter().filter(|worker| members.workers.contains(worker)).count();
        let out_of_memory = faults.iter().any(|(_, fault)| matches!(fault, Fault::OutOfMemory(_)));
        if 2 * survivors < members.workers.len().max(1) || out_of_memory || !self.fits(&workers, members) {
            // Most state must be loaded anyway, or no checkpoint can come at which newcomers could join.
            let newcomers = roster.wanted(now).into_iter().filter(|worker| !members.workers.contains(worker));
            let newcomers: Vec<_> = newcomers.filter(|worker| !workers.contains(worker)).collect();
            workers.extend(newcomers);
            if workers.is_empty() {
                // Better a worker that has just failed than none.
                let is_usable = |known: &&Known| known.is_reachable() && !known.is_unfit() && roster.is_dealt(known);
                let alive = roster.iter().filter(|known| roster.is_alive(now, known)).filter(is_usable);
                workers.extend(alive.map(|known| known.identity.clone()));
            }
            if !self.fits(&workers, members) {
                // A worker that is slow, banned or has just been blamed is better than no results.
                let others: Vec<_> = takers(now, roster, members).filter(|it| !workers.contains(it)).collect();
                workers.extend(others);
            }
            if workers.is_empty() {
                self.case.ailing_since = None;
            }
            // A worker that is unfit is not about to come back, as one that has crashed may be.
            let is_overdue = !unfit.is_empty() || now - since > SHORTAGE_PATIENCE;
            let suffices = self.fits(&workers, members) || is_overdue && self.has_half(&workers, members);
            self.shortage = (!workers.is_empty() && !suffices).then(|| {
                let (needed, left) = (self.needed_bytes() >> 20, budget(&workers) >> 20);
                format!(
                    "the state needs {needed} MiB of memory, and the workers that are left have {left} MiB; add workers"
                )
            });
            let is_gathering = now - roster.changed < GATHER && now - since < GATHER_MAX;
            if workers.is_empty() || is_gathering || self.shortage.is_some() {
                // Results stand still with or without a leaver, and its replacement may start only once it has gone.
                let is_stuck = self.shortage.is_some() && now - since > LEAVE_PATIENCE;
                roster.dismiss(members, is_stuck || roster.wanted(now).is_empty());
                return Diagnosis::Unclear;
            }
        }
        // A worker that a view has killed is not to be kept out for it.
        let weight = if stops.is_empty() && !self.warden.has_suspect_in(members.generation) { weight } else { 0 };
        for rank in blamed {
            if let Some(known) = roster.get_mut(&members.workers[rank.index()].name) {
                tracing::warn!(
                    worker = %known.identity.name,
                    connected = known.peer.is_some(),
                    silent_ms = known.silence(now).as_millis(),
                    store_wait_ms = known.vitals.store_wait_ms,
                    accusers = faults.iter().filter(|(_, fault)| fault.peers().contains(&rank)).count(),
                    "giving up a member"
                );
                known.failed(now, weight);
            }
        }
        if workers.len() < members.workers.len() {
            self.warden.note_loss(now, members.workers.len());
        }
        Diagnosis::Restart { workers, stops, since }
    }

    /// The workers that should be the members. Slow and banned members stay while the others lack the memory to do
    /// without them.
    pub fn wanted(&self, now: Instant, roster: &Roster, members: &Members) -> Vec<Identity> {
        let mut wanted = roster.wanted(now);
        if !wanted.is_empty() && !self.fits(&wanted, members) {
            let is_willing = |known: &Known| roster.is_alive(now, known) && !known.progress.draining;
            let willing = members.workers.iter().filter(|worker| roster.process(worker).is_some_and(is_willing));
            let needed: Vec<_> = willing.filter(|worker| !wanted.contains(worker)).cloned().collect();
            wanted.extend(needed);
        }
        wanted
    }

    /// Adds the members that are leaving to the `wanted` workers, if those lack the memory for the state. They are told to
    /// move it to disk, which then lets them go.
    pub fn retain_leavers(&mut self, now: Instant, wanted: &mut Vec<Identity>, roster: &mut Roster, members: &Members) {
        let is_leaving = |worker: &&Identity| {
            roster.process(worker).is_some_and(|known| known.progress.draining && roster.is_alive(now, known))
        };
        let leavers: Vec<Identity> = members.workers.iter().filter(is_leaving).cloned().collect();
        let is_patient = self.delayed_leave.as_ref().is_none_or(|leave| now - leave.since < LEAVE_PATIENCE);
        let is_roomy = budget(wanted) >= self.present_budget(members)
            || self.needed_bytes() as f64 <= budget(wanted) as f64 * LEAVE_SHARE_MAX;
        if leavers.is_empty() || wanted.is_empty() || is_roomy || !is_patient && self.fits(wanted, members) {
            self.delayed_leave = None;
            return;
        }
        let names = leavers.iter().map(|worker| &*worker.name).collect::<Vec<_>>().join(", ");
        let problem = format!("{names} can't leave until the other workers have the memory for the state; add workers");
        let order = spill(budget(&leavers) as f64, budget(wanted) as f64);
        let leave = self.delayed_leave.get_or_insert(DelayedLeave { since: now, problem: String::new(), order: None });
        if leave.problem != problem || leave.order.as_ref() != Some(&order) {
            leavers.iter().for_each(|worker| roster.order_member(worker, order.clone()));
            (leave.problem, leave.order) = (problem, Some(order));
        }
        wanted.extend(leavers);
    }

    /// Takes the joiners out of the `wanted` workers that have less memory than the members, and too little for their
    /// shares. The members move their state to disk meanwhile, since a joiner must load all that they have in memory.
    pub fn delay_joiners(&mut self, now: Instant, wanted: &mut Vec<Identity>, roster: &mut Roster, members: &Members) {
        let threads = |workers: &[Identity]| workers.iter().map(|it| f64::from(it.threads.max(1))).sum::<f64>();
        let usual = budget(&members.workers) as f64 / threads(&members.workers);
        let needed = self.essential_bytes as f64 / threads(wanted) / LEAVE_SHARE_MAX;
        let own = |worker: &Identity| worker.memory_budget as f64 / f64::from(worker.threads.max(1));
        let is_too_small =
            |worker: &Identity| own(worker) < needed && own(worker) < usual && !members.workers.contains(worker);
        // A joiner that has to replace a member can't wait.
        if !wanted.iter().any(is_too_small) || !members.workers.iter().all(|member| wanted.contains(member)) {
            self.delayed_join = None;
            return;
        }
        let (since, ordered) = self.delayed_join.get_or_insert((now, None));
        if now - *since < JOIN_PATIENCE {
            let least = wanted.extract_if(.., |it| is_too_small(it)).map(|it| own(&it)).fold(usual, f64::min);
            if ordered.is_none_or(|ordered| now - ordered >= SPILL_ORDER_INTERVAL) {
                *ordered = Some(now);
                members.workers.iter().for_each(|worker| roster.order_member(worker, spill(usual, least)));
            }
        }
    }

    /// The members that are [unfit](Known::is_unfit), if other workers can do without them.
    fn unfit_members(&self, now: Instant, roster: &Roster, members: &Members) -> Vec<Rank> {
        let is_unfit = |worker: &Identity| roster.process(worker).is_some_and(Known::is_unfit);
        let unfit: Vec<Rank> = ranks(members).filter(|(_, worker)| is_unfit(worker)).map(|(rank, _)| rank).collect();
        if unfit.is_empty() {
            return unfit;
        }
        let others: Vec<Identity> = takers(now, roster, members).collect();
        let can_take_over = !others.is_empty() && (self.fits(&others, members) || self.has_half(&others, members));
        if can_take_over { unfit } else { Vec::new() }
    }

    /// Whether these workers can take the state over from the members.
    fn fits(&self, workers: &[Identity], members: &Members) -> bool {
        budget(workers) >= self.present_budget(members)
            || self.needed_bytes() as f64 <= budget(workers) as f64 * OVERCOMMIT_MAX
    }

    /// Whether these workers have half of the members' memory. See [`SHORTAGE_PATIENCE`].
    fn has_half(&self, workers: &[Identity], members: &Members) -> bool {
        budget(workers) >= self.present_budget(members) / 2
    }

    /// The memory that the team's workers need at the least, for all the teams that they serve.
    fn needed_bytes(&self) -> u64 {
        self.essential_bytes + self.sharers.essential_bytes
    }

    /// The memory of the workers that last held all that.
    fn present_budget(&self, members: &Members) -> u64 {
        budget(&members.workers).saturating_add(self.sharers.memory_budget)
    }

    /// Whom to put out, given that every member is alive. `None` to wait.
    fn judge(
        &mut self,
        now: Instant,
        since: Instant,
        members: &Members,
        faults: &[(Rank, Fault)],
    ) -> Option<Vec<Rank>> {
        let (mut cuts, mut silent, mut hopeless) = (BTreeSet::new(), false, false);
        for (rank, fault) in faults {
            match fault {
                Fault::Severed(peers) | Fault::Unreachable(peers) => {
                    silent |= matches!(fault, Fault::Unreachable(_));
                    cuts.extend(peers.iter().filter(|it| it.index() < members.workers.len()).map(|it| (*rank, *it)));
                }
                Fault::Costly(_)
                | Fault::OutOfMemory(_)
                | Fault::Broken(_)
                | Fault::BrokenTable(_)
                | Fault::Malformed(_)
                | Fault::LacksTails => {
                    hopeless = true;
                }
            }
        }
        if now - since < if hopeless { RETRY } else { HEARING } {
            return None;
        }
        // Of two that can't reach each other either may be at fault; the accused goes first.
        let involvement = |rank: &Rank| -> usize {
            cuts.iter()
                .map(|(accuser, accused)| 2 * usize::from(accuser == rank) + 3 * usize::from(accused == rank))
                .sum()
        };
        let involved: BTreeSet<Rank> = cuts.iter().flat_map(|&(accuser, accused)| [accuser, accused]).collect();
        // But one that can't be dialed accuses whomever it is given, and only its record tells it from its victims.
        self.quarrels.retain(|(_, when)| now - *when < QUARREL_MEMORY);
        let name = |rank: &Rank| &members.workers[rank.index()].name;
        let record = |rank: &Rank| self.quarrels.iter().filter(|(party, _)| party == name(rank)).count();
        let suspect = involved.iter().copied().max_by_key(|rank| involvement(rank) + 2 * record(rank));
        self.quarrels.extend(involved.iter().map(|rank| (name(rank).clone(), now)));
        let suspect = suspect.filter(|suspect| {
            let earlier = self.suspects.insert(name(suspect).clone(), now);
            silent || earlier.is_some_and(|earlier| now - earlier < REPEAT_OFFENCE)
        });
        Some(suspect.into_iter().collect())
    }
}

/// The order for members with so much memory, whose state is to go to workers with that much.
fn spill(own: f64, takers: f64) -> Order {
    Order::Spill(FLUSHED_SHARE_OF_OWN.min(FLUSHED_SHARE_OF_TAKERS * takers / own).recip().ceil() as u64)
}

/// All workers that could be given state if need be, even the slow and the banned.
fn takers<'a>(now: Instant, roster: &'a Roster, members: &'a Members) -> impl Iterator<Item = Identity> + 'a {
    let is_staying = |known: &&Known| {
        known.is_reachable() && !known.progress.draining && roster.is_dealt(known)
            || members.workers.contains(&known.identity)
    };
    let working = roster.iter().filter(move |known| roster.is_alive(now, known) && !known.is_unfit());
    working.filter(is_staying).map(|known| known.identity.clone())
}

fn budget(workers: &[Identity]) -> u64 {
    workers.iter().fold(0, |sum, worker| sum.saturating_add(worker.memory_budget))
}

fn store_waits<'a>(roster: &Roster, members: &'a Members) -> Vec<Wait<'a>> {
    members.workers.iter().map(|worker| Wait::of(worker, roster.process(worker).map(|known| &known.vitals))).collect()
}

fn ranks(members: &Members) -> impl Iterator<Item = (Rank, &Identity)> {
    (0..).map(Rank).zip(&members.workers)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::Peer;
    use freshet_protocol::control::Progress;
    use freshet_protocol::team::Replica;

    use super::*;
    use crate::log::Ledger;

    fn worker(incarnation: u64, memory_mib: u64) -> Identity {
        let (name, address) = (format!("w{incarnation}").into(), format!("host:{incarnation}").into());
        Identity {
            name,
            address,
            replica: Replica::default(),
            incarnation,
            threads: 1,
            memory_budget: memory_mib << 20,
        }
    }

    /// Examines a team of a small and a large member, whose state only a large worker can hold. Of the workers, `alive`
    /// are connected, and the small one has reported `fault`. Returns the incarnations of the next members.
    fn recover(alive: &[Identity], fault: Option<Fault>) -> Vec<u64> {
        let (began, mut ledger) = (Instant::now(), Ledger::default());
        let members = Members { workers: vec![worker(1, 128), worker(2, 2048)], ..Members::default() };
        ledger.default_mut().members = Arc::new(members);
        let checkpoint = Checkpoint { essential_bytes: 500 << 20, ..Checkpoint::default() };
        let (mut doctor, mut roster) = (Doctor::new(began, &checkpoint), Roster::new(Duration::from_secs(60), began));
        let now = began + roster.failure_timeout;
        for worker in alive {
            let progress = Progress { fault: fault.clone().filter(|_| worker.incarnation == 1), ..Progress::default() };
            roster.hello(now - GATHER, Peer::Accepted(worker.incarnation), worker.clone(), progress);
            roster.note_reached(began, worker.incarnation);
        }
        // It is unwanted, as a slow worker is.
        roster.get_mut(&"w3".into()).into_iter().for_each(|known| known.failed(now, 3));
        doctor.case.ailing_since = Some(now);
        let diagnosis = doctor.examine(now + HEARING, &mut roster, &ledger.default_replica(), Default::default());
        let Diagnosis::Restart { workers, .. } = diagnosis else { panic!("no generation: {:?}", doctor.shortage) };
        let members = Members { workers, ..Members::default() };
        assert!(doctor.wanted(now + HEARING, &roster, &members) == members.workers, "a planned move would undo it");
        members.workers.iter().map(|worker| worker.incarnation).collect()
    }

    #[test]
    fn pause_wedges_cluster() {
        assert_eq!(recover(&[worker(1, 128), worker(2, 2048)], Some(Fault::Unreachable(vec![Rank(1)]))), [1, 2]);
    }

    #[test]
    #[should_panic(expected = "the state needs 500 MiB")]
    fn new_leader_forgets_shortage() {
        recover(&[worker(1, 128)], None);
    }

    #[test]
    fn a_team_without_workers_is_not_given_to_one_that_has_never_answered() {
        let (began, ledger) = (Instant::now(), Ledger::default());
        let (mut doctor, mut roster) = (Doctor::new(began, &Checkpoint::default()), Roster::new(GATHER_MAX, began));
        roster.hello(began, Peer::Accepted(1), worker(1, 128), Progress::default());
        for is_reached in [false, true] {
            let diagnosis = doctor.examine(began + GATHER, &mut roster, &ledger.default_replica(), Default::default());
            assert_eq!(matches!(diagnosis, Diagnosis::Restart { .. }), is_reached);
            roster.note_reached(began, 1);
        }
    }

    #[test]
    fn shortage_ignores_slow_worker() {
        assert_eq!(recover(&[worker(1, 128), worker(3, 2048)], None), [1, 3]);
    }
}
