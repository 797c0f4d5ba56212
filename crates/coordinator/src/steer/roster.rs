//! Every worker of one team that this leader has heard from, member or not. None of it is durable: workers say it all again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::control::{Echo, Identity, Order, Progress, Vitals};
use freshet_protocol::step::Step;
use freshet_protocol::{Name, Peer};
use tokio::time::Instant;

use super::fitness::Defect;
use super::slow::{PoolNorm, Verdict};
use crate::log::{Checkpoint, Members, ReplicaLedger};
use crate::measure::{Pace, Runner};

/// A worker that failed again is kept out for this long, doubled each further time, so that flapping costs little.
const BAN_MIN: Duration = Duration::from_secs(2);
const BAN_MAX: Duration = Duration::from_secs(30);
/// Failures are forgiven after this long without one.
const FORGIVE_AFTER: Duration = Duration::from_secs(120);
/// A worker that is gone stays in the status for this long.
const FORGET_AFTER: Duration = Duration::from_secs(300);
/// The weight of one heartbeat. Among many workers one is always fully busy for a moment, which says nothing.
const BUSY_SMOOTHING: f32 = 0.2;
/// A worker that has not answered at its address is dialed again this often, and so is one whose answers are timed.
const KNOCK_INTERVAL: Duration = Duration::from_secs(2);
/// A healthy worker may be silent for this long between two heartbeats.
const HEARTBEAT_GAP_MAX: Duration = Duration::from_millis(300);
/// A tick's echo waits for the worker's next heartbeat.
const ECHO_DELAY: Duration = Duration::from_millis(250);
/// A sentence names no more workers than this.
const NAMES_MAX: usize = 4;

/// Whether a worker answers at the address that it advertises. One that does not would fail every generation it is in.
#[derive(Clone, Copy, PartialEq)]
enum Reachability {
    Untried,
    /// When it was first dialed, and when last.
    Unanswered(Instant, Instant),
    Reached,
}

pub struct Known {
    pub identity: Identity,
    pub peer: Option<Peer>,
    pub heard: Instant,
    /// When the first tick was sent since it last echoed a new one.
    unanswered: Option<Instant>,
    pub progress: Progress,
    /// The incarnation and the last report of the process that had this name before.
    predecessor: Option<(u64, Progress)>,
    pub vitals: Vitals,
    pub verdict: Verdict,
    pub pace: Pace,
    /// As [`crate::measure::relative_speeds`] has it.
    pub speed: f64,
    /// When its last heartbeat came.
    beat: Instant,
    /// As the last review of the whole cluster has found.
    pub defect: Option<Defect>,
    /// The [place](freshet_placement::take_places) that the last move meant for it, and whose vnodes it may have loaded.
    pub place: Option<Name>,
    /// The share of the last second or two that it spent computing.
    pub busy: f32,
    /// How many of its threads did, on average.
    pub busy_threads: f64,
    /// The memory that its process holds for other teams.
    pub other_seats_bytes: u64,
    reachability: Reachability,
    /// When it was last dialed to time its answer, and whether that is still awaited.
    timed_knock: Option<(Instant, bool)>,
    /// How often it has been given up lately, and when last.
    failures: Option<(u32, Instant)>,
    /// The part of `progress.loaded_bytes` that a rebalance has been charged with.
    charged_bytes: u64,
}

impl Known {
    fn is_banned(&self, now: Instant) -> bool {
        self.failures
            .is_some_and(|(count, last)| count > 1 && now - last < (BAN_MIN * (1 << (count - 2).min(8))).min(BAN_MAX))
    }

    /// Whether it is time to dial it and time its answer. One that has not come by the next counts as coming then.
    fn begin_timed_knock(&mut self, now: Instant) -> bool {
        if let Some((sent, true)) = self.timed_knock.take_if(|(sent, _)| now - *sent >= KNOCK_INTERVAL) {
            self.verdict.note_knock(now - sent);
        }
        let is_due = self.verdict.wants_knocks && self.timed_knock.is_none();
        if is_due {
            self.timed_knock = Some((now, true));
        }
        is_due
    }

    /// Whether it can't do its work, although it may be alive. It can't take part in a planned move either.
    pub fn is_unfit(&self) -> bool {
        self.defect.is_some() || self.has_hung_disk()
    }

    pub fn machine(&self) -> &str {
        super::machines(std::slice::from_ref(&self.identity))[0]
    }

    pub fn runner(&self) -> Runner<'_> {
        Runner { machine: self.machine(), pace: self.pace, is_relieved: self.verdict.is_slow() }
    }

    /// Whether it is running, and its team would rather do without it.
    pub fn is_kept_out(&self, now: Instant) -> bool {
        self.peer.is_some() && (self.is_banned(now) || self.verdict.is_slow() || self.is_unfit())
    }

    pub fn is_reachable(&self) -> bool {
        self.reachability == Reachability::Reached
    }

    /// For the status, if it has not answered at its address in time.
    pub fn address_problem(&self, now: Instant) -> Option<String> {
        let Identity { name, address, .. } = &self.identity;
        matches!(self.reachability, Reachability::Unanswered(first, _) if now - first > KNOCK_INTERVAL)
            .then(|| format!("worker {name} does not answer at {address}; check its --advertise and the firewall"))
    }

    /// For how long we have not heard it, or it has not heard us. Either way it finishes no epoch.
    pub fn silence(&self, now: Instant) -> Duration {
        let deaf = self.unanswered.map_or(Duration::ZERO, |since| (now - since).saturating_sub(ECHO_DELAY));
        deaf.max(now - self.heard)
    }

    pub fn advance(&mut self, progress: Progress) {
        // Its last heartbeat was about a wait that is over, and must not count against it once it is a member.
        if progress.hosted != self.progress.hosted {
            self.vitals.store_wait_ms = 0;
        }
        self.progress = progress;
    }

    pub fn failed(&mut self, now: Instant, weight: u32) {
        let recent = self.failures.filter(|(_, last)| now - *last < FORGIVE_AFTER);
        self.failures = Some((recent.map_or(0, |(count, _)| count) + weight, now));
    }
}

/// What the [planner](crate::planner) has decided, as one team needs to know it.
#[derive(Default)]
pub struct Deal {
    /// The workers that are meant for other teams.
    pub elsewhere: BTreeSet<Name>,
    /// The workers that are members of other teams or come from one, and so are not new to the pool.
    pub transferred: BTreeSet<Name>,
    /// For a first team: the workers whose processes must not exit yet, since they serve other teams.
    pub still_serving: BTreeSet<Name>,
    /// Some worker that means to stay is dealt to the team, although it may have yet to call.
    pub has_stayer: bool,
    pub sharers: Sharers,
    /// The planner is moving workers between busy teams, so their speeds are known.
    pub is_for_load: bool,
}

/// The other teams that need the memory of a team's workers. It has some only while those serve several teams.
#[derive(Clone, Copy, Default)]
pub struct Sharers {
    /// The memory that their state takes at the least.
    pub essential_bytes: u64,
    /// The memory of those of their members that are no members of this team.
    pub memory_budget: u64,
}

pub struct Roster {
    pub deal: Deal,
    /// What is usual in the whole pool, if that has other teams.
    pub pool_norm: Option<PoolNorm>,
    pub failure_timeout: Duration,
    /// For how long a move holds the team up, which is about as long as a checkpoint takes.
    pub usual_pause: Duration,
    workers: BTreeMap<Name, Known>,
    names: BTreeMap<Peer, Name>,
    made: Instant,
    /// When a worker last came, or asked to go.
    pub changed: Instant,
    pub outbox: Vec<(Peer, Order)>,
}

impl Roster {
    pub fn new(failure_timeout: Duration, now: Instant) -> Roster {
        Roster {
            deal: Deal::default(),
            pool_norm: None,
            failure_timeout,
            usual_pause: Duration::ZERO,
            workers: BTreeMap::new(),
            names: BTreeMap::new(),
            made: now,
            changed: now,
            outbox: Vec::new(),
        }
    }

    pub fn get(&self, name: &Name) -> Option<&Known> {
        self.workers.get(name)
    }

    pub fn get_mut(&mut self, name: &Name) -> Option<&mut Known> {
        self.workers.get_mut(name)
    }

    /// Whether any of these workers has sorted runs on its disk.
    pub fn any_has_runs(&self, workers: &[Identity]) -> bool {
        workers.iter().filter_map(|worker| self.process(worker)).any(|known| known.vitals.disk_bytes > 0)
    }

    /// That very process, not a successor of the same name.
    pub fn process(&self, identity: &Identity) -> Option<&Known> {
        self.get(&identity.name).filter(|known| known.identity.incarnation == identity.incarnation)
    }

    /// Of the members that have begun this generation, by rank.
    pub fn progress<'a>(&'a self, members: &'a Members) -> impl Iterator<Item = Option<&'a Progress>> {
        let progress = |worker| self.process(worker).map(|known| &known.progress);
        members.workers.iter().map(move |worker| progress(worker).filter(|it| it.generation == members.generation))
    }

    /// The last reports about this generation of those members whose processes have ended, as far as they are known.
    pub fn last_words<'a>(&'a self, members: &'a Members) -> impl Iterator<Item = &'a Progress> {
        let of_member = |worker: &Identity| {
            let known = self.get(&worker.name)?;
            if known.identity.incarnation == worker.incarnation {
                return known.peer.is_none().then_some(&known.progress);
            }
            let predecessor = known.predecessor.as_ref().filter(|(incarnation, _)| *incarnation == worker.incarnation);
            predecessor.map(|(_, progress)| progress)
        };
        members.workers.iter().filter_map(of_member).filter(|progress| progress.generation == members.generation)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Known> {
        self.workers.values()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Known> {
        self.workers.values_mut()
    }

    pub fn is_alive(&self, now: Instant, known: &Known) -> bool {
        known.peer.is_some() && known.silence(now) < self.failure_timeout
    }

    /// Whether it has been silent for this share of the time after which it is given up.
    pub fn is_fading(&self, now: Instant, known: &Known, share: f32) -> bool {
        known.peer.is_some() && known.silence(now) > self.failure_timeout.mul_f32(share).max(HEARTBEAT_GAP_MAX)
    }

    /// How many workers both speak and hear.
    pub fn in_touch(&self, now: Instant) -> usize {
        self.iter().filter(|known| self.is_alive(now, known)).count()
    }

    /// Whether no worker has been heard from for this long.
    pub fn is_deserted(&self, now: Instant, long: Duration) -> bool {
        now - self.iter().map(|known| known.heard).fold(self.made, Instant::max) > long
    }

    /// Refuses a second live process of one name.
    pub fn hello(&mut self, now: Instant, peer: Peer, identity: Identity, progress: Progress) -> bool {
        let before = self.workers.get(&identity.name);
        let same = before.is_some_and(|known| known.identity.incarnation == identity.incarnation);
        if !same && before.is_some_and(|known| self.is_alive(now, known)) {
            return false;
        }
        let before = self.workers.remove(&identity.name);
        if let Some(old) = before.as_ref().and_then(|known| known.peer.as_ref()) {
            self.names.remove(old);
        }
        let known = Known {
            peer: Some(peer.clone()),
            heard: now,
            unanswered: None,
            defect: None,
            busy: 0.0,
            busy_threads: 0.0,
            place: None,
            other_seats_bytes: 0,
            predecessor: before.as_ref().filter(|_| !same).map(|it| (it.identity.incarnation, it.progress.clone())),
            vitals: Vitals::default(),
            // A process that has restarted at its old address must be able to take its old place at once.
            reachability: match &before {
                Some(known) if known.is_reachable() && known.identity.address == identity.address => {
                    Reachability::Reached
                }
                _ => Reachability::Untried,
            },
            timed_knock: None,
            failures: before.as_ref().and_then(|known| known.failures),
            verdict: before.as_ref().filter(|_| same).map(|known| known.verdict).unwrap_or_default(),
            pace: Pace::default(),
            speed: 1.0,
            beat: now,
            charged_bytes: progress.loaded_bytes,
            progress,
            identity,
        };
        self.changed = now;
        self.names.insert(peer, known.identity.name.clone());
        self.workers.insert(known.identity.name.clone(), known);
        true
    }

    /// The workers whose addresses are to be dialed now.
    pub fn due_for_knock(&mut self, now: Instant) -> Vec<Identity> {
        let knock = |known: &mut Known| {
            let first = match known.reachability {
                Reachability::Untried => now,
                Reachability::Unanswered(first, last) if now - last >= KNOCK_INTERVAL => first,
                Reachability::Unanswered(..) => return None,
                Reachability::Reached => return known.begin_timed_knock(now).then(|| known.identity.clone()),
            };
            known.reachability = Reachability::Unanswered(first, now);
            Some(known.identity.clone())
        };
        self.iter_mut().filter(|known| known.peer.is_some()).filter_map(knock).collect()
    }

    /// The worker of this incarnation has answered at its address, or was a member before this leader knew it.
    pub fn note_reached(&mut self, now: Instant, incarnation: u64) {
        let Some(known) = self.workers.values_mut().find(|it| it.identity.incarnation == incarnation) else { return };
        if let Some((sent, is_awaited @ true)) = &mut known.timed_knock {
            *is_awaited = false;
            known.verdict.note_knock(now - *sent);
        }
        if !known.is_reachable() {
            (known.reachability, self.changed) = (Reachability::Reached, now);
        }
    }

    /// Whether the connection is that of one of these workers.
    pub fn knows(&self, peer: &Peer) -> bool {
        self.names.contains_key(peer)
    }

    pub fn heard_from(&mut self, now: Instant, peer: &Peer) -> Option<&mut Known> {
        let known = self.workers.get_mut(self.names.get(peer)?)?;
        known.heard = now;
        Some(known)
    }

    /// Whether the sender is known.
    pub fn heartbeat(&mut self, now: Instant, peer: &Peer, vitals: Vitals) -> bool {
        let (age, gap_max) = (now - self.made, self.failure_timeout);
        let Some(known) = self.heard_from(now, peer) else { return false };
        if let Some(Echo { stamp, age_ms }) = vitals.echo {
            known.verdict.note_round_trip(age.saturating_sub(Duration::from_millis(stamp.saturating_add(age_ms))));
        }
        if vitals.echo.map(|echo| echo.stamp) != known.vitals.echo.map(|echo| echo.stamp) {
            known.unanswered = None;
        }
        known.pace.note(&vitals, (now - std::mem::replace(&mut known.beat, now)).min(gap_max));
        known.busy += (vitals.pace.busy - known.busy) * BUSY_SMOOTHING;
        let busy_threads = f64::from(vitals.pace.busy_threads.min(known.identity.threads.into()));
        known.busy_threads += (busy_threads - known.busy_threads) * f64::from(BUSY_SMOOTHING);
        known.vitals = vitals;
        true
    }

    pub fn closed(&mut self, peer: &Peer) {
        if let Some(known) = self.names.remove(peer).and_then(|name| self.workers.get_mut(&name)) {
            known.peer = None;
        }
    }

    /// We were frozen ourselves, so the silence says nothing about the workers.
    pub fn excuse(&mut self, now: Instant, frozen: Duration) {
        for known in self.iter_mut() {
            known.heard = now.min(known.heard + frozen);
            known.unanswered = None;
        }
    }

    pub fn forget_departed(&mut self, now: Instant, members: &Members) {
        let is_member = |name: &Name| members.workers.iter().any(|worker| worker.name == *name);
        let gone = |known: &Known| known.progress.draining || now - known.heard > FORGET_AFTER;
        self.workers.retain(|name, known| known.peer.is_some() || !gone(known) || is_member(name));
    }

    pub fn order(&mut self, name: &Name, order: Order) {
        self.outbox.extend(self.workers.get(name).and_then(|known| known.peer.clone()).map(|peer| (peer, order)));
    }

    pub fn order_member(&mut self, member: &Identity, order: Order) {
        self.outbox.extend(self.process(member).and_then(|known| known.peer.clone()).map(|peer| (peer, order)));
    }

    /// Repeats the order to the workers that were asked to drain, until they report that they do.
    pub fn remind_to_drain(&mut self, was_asked: impl Fn(u64) -> bool) {
        let unaware = self.workers.values().filter(|it| !it.progress.draining && was_asked(it.identity.incarnation));
        self.outbox.extend(unaware.filter_map(|known| Some((known.peer.clone()?, Order::Drain))));
    }

    pub fn tick_all(&mut self, now: Instant, sure: bool) {
        let stamp = (now - self.made).as_millis() as u64;
        self.iter_mut().for_each(|known| _ = known.unanswered.get_or_insert(now));
        self.outbox.extend(self.names.keys().map(|peer| (peer.clone(), Order::Tick { sure, stamp })));
    }

    pub fn set_deal(&mut self, now: Instant, deal: Deal) {
        if deal.elsewhere.symmetric_difference(&self.deal.elsewhere).any(|worker| self.workers.contains_key(worker)) {
            self.changed = now;
        }
        self.deal = deal;
    }

    /// Whether it is meant for this team.
    pub fn is_dealt(&self, known: &Known) -> bool {
        !self.deal.elsewhere.contains(&known.identity.name)
    }

    /// Whether a member is meant for another team, and could otherwise stay.
    pub fn is_only_transferred(&self, member: &Identity) -> bool {
        self.process(member).is_some_and(|it| !self.is_dealt(it) && !it.progress.draining && !it.verdict.is_slow())
    }

    /// Whether it may be made a member now.
    pub fn is_eligible(&self, now: Instant, known: &Known) -> bool {
        self.is_alive(now, known)
            && known.is_reachable()
            && !known.is_banned(now)
            && !known.is_unfit()
            && self.is_dealt(known)
    }

    /// The workers that should be the members. Slow ones are better than none.
    pub fn wanted(&self, now: Instant) -> Vec<Identity> {
        let willing = || self.iter().filter(|known| self.is_eligible(now, known) && !known.progress.draining);
        let any_fast = willing().any(|known| !known.verdict.is_slow());
        willing().filter(|known| !any_fast || !known.verdict.is_slow()).map(|known| known.identity.clone()).collect()
    }

    /// Lets the draining workers go that hold nothing, or all of them if there is nobody to hand over to.
    pub fn dismiss(&mut self, members: &Members, all: bool) {
        let holds = |known: &Known| members.workers.contains(&known.identity);
        let free = self.workers.values().filter(|known| known.progress.draining && (all || !holds(known)));
        let free = free.filter(|known| !self.deal.still_serving.contains(&known.identity.name));
        self.outbox.extend(free.filter_map(|known| Some((known.peer.clone()?, Order::Exit))));
    }

    /// The state that all workers have read since the last call.
    pub fn take_loaded_bytes(&mut self) -> u64 {
        let uncharged = |known: &mut Known| {
            let loaded = known.progress.loaded_bytes;
            loaded.saturating_sub(std::mem::replace(&mut known.charged_bytes, loaded))
        };
        self.iter_mut().map(uncharged).sum()
    }

    /// The step at which all members wait for a checkpoint.
    pub fn paused(&self, members: &Members) -> Option<Step> {
        let mut steps = self.progress(members).map(|progress| progress?.paused);
        steps.next()?.filter(|first| steps.all(|step| step == Some(*first)))
    }

    /// The checkpoint at this step, if every member has written its part.
    pub fn checkpoint(&self, step: Step, ledger: &ReplicaLedger, essential_bytes: u64) -> Option<Checkpoint> {
        let members = ledger.members;
        let saved = self.progress(members).map(|progress| progress?.saved.filter(|saved| saved.step == step));
        let saved: Vec<_> = saved.collect::<Option<_>>()?;
        let work = ledger.work(step.epoch);
        Some(Checkpoint {
            epoch: step.whole_epoch(),
            within: Some(step).filter(|step| !step.is_end()),
            catalog: work.catalog,
            built: if step.is_end() { work.ready() } else { work.built },
            parts: members.workers.iter().zip(&saved).map(|(worker, part)| (worker.name.clone(), part.index)).collect(),
            owners: members.owners.clone(),
            essential_bytes,
            late_rows: members.late_rows + saved.iter().map(|part| part.late_rows).sum::<u64>(),
        })
    }

    /// Those that are connected, but not members.
    pub fn outsiders(&self, members: &Members) -> Vec<Name> {
        let inside: BTreeSet<u64> = members.workers.iter().map(|worker| worker.incarnation).collect();
        let outside = self.iter().filter(|known| known.peer.is_some() && !inside.contains(&known.identity.incarnation));
        outside.map(|known| known.identity.name.clone()).collect()
    }
}

/// Lists workers for a sentence. `None` if there are none.
pub fn names<'a>(mut workers: impl Iterator<Item = &'a Name>) -> Option<String> {
    let named = workers.by_ref().take(NAMES_MAX).map(ToString::to_string).reduce(|all, next| all + ", " + &next)?;
    Some(match workers.count() {
        0 => named,
        more => format!("{named} and {more} more"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use freshet_protocol::team::Replica;

    /// Also firewalled_joiners_stall_cluster.
    #[test]
    fn firewalled_joiner_takes_all() {
        let (name, address, replica) = ("w1".into(), "host:1".into(), Replica::default());
        let joiner = Identity { name, address, replica, incarnation: 7, threads: 2, memory_budget: 1 << 30 };
        let began = Instant::now();
        let mut roster = Roster::new(Duration::from_secs(60), began);
        roster.hello(began, Peer::Accepted(1), joiner.clone(), Progress::default());
        assert_eq!((roster.due_for_knock(began).len(), roster.due_for_knock(began).len()), (1, 0));
        let later = began + 2 * KNOCK_INTERVAL;
        roster.note_reached(later, 8);
        assert_eq!((roster.wanted(later).len(), roster.due_for_knock(later).len()), (0, 1));
        assert!(roster.get(&joiner.name).unwrap().address_problem(later).is_some());
        roster.note_reached(later, 7);
        assert_eq!(roster.wanted(later), [joiner]);
    }

    /// During an upgrade, the log's copy of an identity lacks the fields that only the newer format has.
    #[test]
    fn a_member_is_known_by_its_name_and_incarnation_alone() {
        let (name, address, replica) = ("w1".into(), "host:1".into(), Replica::default());
        let sent = Identity { name, address, replica, incarnation: 7, threads: 2, memory_budget: 1 << 30 };
        let members = Members { workers: vec![Identity { memory_budget: 0, ..sent.clone() }], ..Members::default() };
        assert!(members.workers.contains(&sent));
        assert!(!members.workers.contains(&Identity { incarnation: 8, ..sent }));
    }
}
