//! Charges what a lane uses to the sites where it does so, and ends the run once a culprit is past a limit.
//!
//! Judging the charges is a *review*. Its time is charged to no view, and reviews are spaced out by what they cost, so
//! they take a bounded share of an epoch however large the graph is.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::{Duration, Instant};

use freshet_protocol::engine::Halt;
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::step::Step;
use freshet_protocol::stop::{Culprit, Evidence, Suspect};
use freshet_protocol::{Epoch, ViewId};
use freshet_scalar::Program;

use super::advance::Advance;
use super::courtesy::{self, Running};
use super::pairs::{self, Heaviest, PairSample, Use};
use super::turns::{PAGING_NANOS_MAX, Turn};
use super::{Limits, ORDINARY_NANOS_PER_ROW, Probe, Reads, Site, Wiring, abort, lock, watchdog};

/// Allocations are charged in steps of at least this size.
const CHARGE_BYTES_MIN: i64 = 256 << 10;
/// The CPU time is judged each time that an epoch has taken this much more of it.
const REVIEW_CPU: Duration = Duration::from_millis(20);
/// If judging it takes long, it is put off until the epoch has worked this many times as long again.
const WORK_PER_REVIEW_TIME: u32 = 10;
/// The memory is judged each time that a stage has allocated this much more. Each lane counts for its share of that, or the second amount.
const REVIEW_BYTES: i64 = 32 << 20;
const LANE_REVIEW_BYTES_MIN: i64 = 2 << 20;
/// If judging it takes long, it is put off until the stage has allocated so many bytes for each nanosecond of that.
const BYTES_PER_REVIEW_NANO: i64 = 4;
/// A view answers for at least this share of an exploding join's cost, however few of the pairs it
/// wants. That bounds the wait for a join that can't be narrowed.
const WANTED_SHARE_MIN: f64 = 1.0 / 16.0;
/// A join is narrowed before any view is stopped, if that would leave it less than this share of its pairs.
const NARROWED_SHARE_MAX: f64 = 0.5;
/// A view is too slow only if it takes this many times as long as the median of the others. If all are slow, the cluster
/// is overloaded.
const OUTLIER_FACTOR: u64 = 4;
/// A stage that does not fit is blamed on a culprit that has allocated at least one part in so many. Without one, the
/// epoch is too large for all views together, and admission makes the next ones smaller.
const MEMORY_PARTS: u64 = 16;
/// A runaway has by itself allocated this many times [`Reads::memory`], which leaves room for its rows as columns and as records.
const RUNAWAY_FACTOR: u64 = 2;
/// It is given this much more however little memory the worker has, unless it has allocated so many times that.
const EXCESS_BYTES_ALLOWED: u64 = 512 << 20;
const FLAGRANT_FACTOR: u64 = 8;
/// A stage that has taken less than one part in so many of its room is no likely cause of its worker's death.
const FATAL_ROOM_PARTS: u64 = 2;
/// An operator that more views than this share, such as a star join, may take a multiple of the room, and CPU time in
/// proportion to their number. If it is slow, their team is overloaded.
const WIDELY_SHARED_VIEWS: usize = 8;
const WIDELY_SHARED_ROOMS: u64 = 3;
/// Once an epoch has been delayed this often, a costly view takes all those with it that are fused into its operator.
const SINGLE_DELAYS_MAX: u32 = 5;
/// A wary lane looks for a suspect once a stage has allocated this much, and whenever that has doubled.
const WARY_BYTES_MIN: i64 = 1 << 20;
/// It waits up to so many times this long for the watchdog to take its suspect, and once more for the report to leave.
const REPORT_WAITS_MAX: u32 = 50;
const REPORT_WAIT: Duration = Duration::from_millis(4);

/// Nanoseconds or bytes, by the exploding join that caused them if there was one, and by site.
type Charges = BTreeMap<(Option<usize>, Site), i64>;

/// What to stop so as to narrow a join, and the condition under which it would still make a pair.
type Narrower = (Vec<ViewId>, Program);

/// What one epoch has used on one lane. Morsels that run at once each go on from a copy, and [add](Account::add) to it afterwards.
#[derive(Clone, Default)]
pub struct Account {
    /// Of CPU time.
    charges: Charges,
    total: Duration,
    /// The total at which the next review is due.
    next_review: Duration,
    /// The nanoseconds that reviews have taken, and that the watchdog has yet to hand to the lane.
    rebate: Cell<u64>,
    /// As [`Probe::reads`] and the probe's samples, between two tasks.
    reads: Reads,
    samples: BTreeMap<usize, PairSample>,
    memory: StageMemory,
}

/// That of the running stage alone. What earlier ones have kept is in the meter.
#[derive(Clone, Default)]
struct StageMemory {
    charges: Charges,
    allocated: Allocated,
    reviewed_bytes: i64,
    /// The stage has been seen to take more than its room, which brings one review forward.
    has_passed_room: bool,
    /// The allocated bytes at which a wary lane looks for a suspect again.
    wary_bytes: i64,
}

/// What a stage has added to [`Limits::allocated`] and [`Limits::excess`].
#[derive(Clone, Copy, Default)]
pub struct Allocated {
    pub(super) bytes: i64,
    pub(super) excess_bytes: i64,
}

fn add_charges(sums: &mut Charges, later: Charges, earlier: &Charges) {
    for (cause, amount) in later {
        let before = earlier.get(&cause).unwrap_or(&0);
        *sums.entry(cause).or_default() += amount - before;
    }
}

impl Account {
    /// Adds what `later` has beyond `earlier`, of which it was a copy.
    pub fn add(&mut self, later: Account, earlier: &Account) {
        add_charges(&mut self.charges, later.charges, &earlier.charges);
        self.total += later.total - earlier.total;
        self.next_review = self.next_review.max(later.next_review);
        self.rebate = later.rebate;
        self.reads.add_since(&later.reads, &earlier.reads);
        for (join, sample) in later.samples {
            if self.samples.get(&join).is_none_or(|known| known.offered < sample.offered) {
                self.samples.insert(join, sample);
            }
        }
        let (memory, later, earlier) = (&mut self.memory, later.memory, &earlier.memory);
        add_charges(&mut memory.charges, later.charges, &earlier.charges);
        memory.allocated.bytes += later.allocated.bytes - earlier.allocated.bytes;
        memory.allocated.excess_bytes += later.allocated.excess_bytes - earlier.allocated.excess_bytes;
        memory.reviewed_bytes = memory.reviewed_bytes.max(later.reviewed_bytes);
        memory.has_passed_room |= later.has_passed_room;
        memory.wary_bytes = memory.wary_bytes.max(later.wary_bytes);
    }

    pub fn end_stage(&mut self) -> Allocated {
        std::mem::take(&mut self.memory).allocated
    }
}

struct Supervisor {
    limits: Arc<Limits>,
    probe: Arc<Probe>,
    wiring: Arc<Wiring>,
    epoch: Epoch,
    /// When the task began, unless time is simulated.
    began: Option<Instant>,
    cpu: Account,
    memory: StageMemory,
    /// What the stage had allocated before this task.
    earlier_bytes: i64,
    /// The suspect that it has waited to have reported.
    announced: Option<(Culprit, Evidence)>,
    advance: Advance,
    running: Running<'static>,
    turn: Option<Turn>,
    /// For the joins that have been judged, what [`Wiring::wanted_pairs`] and [`Wiring::narrower`] gave.
    wanted_pairs: RefCell<BTreeMap<usize, Vec<(Site, Program)>>>,
    narrower: RefCell<BTreeMap<usize, Option<Narrower>>>,
}

/// What has used CPU time or memory, and how much.
struct User {
    amount: u64,
    culprit: Culprit,
    /// The join whose pairs it is blamed for, if any.
    join: Option<usize>,
}

/// How many times the room of a stage it may take.
fn rooms(leader: &User) -> u64 {
    let is_widely_shared = leader.join.is_none()
        && matches!(&leader.culprit, Culprit::Views(views)
            if views.len() > WIDELY_SHARED_VIEWS || views.iter().any(|view| view.is_replan()));
    if is_widely_shared { WIDELY_SHARED_ROOMS } else { 1 }
}

/// Runs a part of an epoch, unless it is interrupted or a culprit passes a limit.
pub fn supervise<T>(
    limits: &Arc<Limits>,
    probe: &Arc<Probe>,
    wiring: &Arc<Wiring>,
    Step { epoch, round, .. }: Step,
    mut account: Account,
    work: impl FnOnce() -> T,
) -> Result<(T, Account), Halt> {
    {
        let mut details = lock(&probe.details);
        (details.epoch, details.wiring) = (epoch, wiring.clone());
        details.samples = std::mem::take(&mut account.samples);
    }
    probe.reads.copy_from(&account.reads);
    let supervisor = Rc::new(RefCell::new(Supervisor {
        limits: limits.clone(),
        probe: probe.clone(),
        wiring: wiring.clone(),
        epoch,
        began: limits.simulated_step.is_none().then(Instant::now),
        earlier_bytes: account.memory.allocated.bytes,
        memory: std::mem::take(&mut account.memory),
        cpu: account,
        running: courtesy::OF_PROCESS.enter(limits.is_fork.load(Relaxed)),
        announced: None,
        advance: Advance::new(round, &probe.reads),
        turn: None,
        wanted_pairs: RefCell::default(),
        narrower: RefCell::default(),
    }));
    let checker = supervisor.clone();
    probe.clock.store(watchdog::own_cpu_clock(), Relaxed);
    let outcome =
        abort::noting(probe, || freshet_limits::supervise(move |bytes| checker.borrow_mut().check(bytes), work));
    probe.clock.store(0, Relaxed);
    let mut account = std::mem::take(&mut supervisor.borrow_mut().cpu);
    account.memory = std::mem::take(&mut supervisor.borrow_mut().memory);
    account.samples = std::mem::take(&mut lock(&probe.details).samples);
    account.reads.copy_from(&probe.reads);
    Ok((outcome?, account))
}

impl Supervisor {
    /// `allocated` is what the task holds, and is about to allocate.
    #[inline]
    fn check(&mut self, allocated: usize) -> Result<(), Halt> {
        if self.limits.interrupted.load(Relaxed) {
            return Err(Halt::Interrupted);
        }
        self.simulate_work(1);
        let stored_rows = freshet_limits::take_stored_rows();
        if stored_rows > 0 {
            self.probe.reads.add_items(stored_rows, 0);
        }
        let growth = self.earlier_bytes + i64::try_from(allocated).unwrap_or(i64::MAX).min(1 << 50)
            - self.memory.allocated.bytes;
        if growth.abs() >= CHARGE_BYTES_MIN {
            self.charge_memory(growth)?;
        }
        if (growth >= CHARGE_BYTES_MIN || self.probe.paging_nanos.load(Relaxed) > PAGING_NANOS_MAX)
            && self.turn.is_none()
        {
            self.turn = Turn::wait_if_needed(&self.limits, &self.probe)?;
        }
        if self.probe.uncharged.load(Relaxed) > 0 {
            self.charge_cpu()?;
        }
        Ok(())
    }

    #[inline]
    fn simulate_work(&self, steps: usize) {
        if let Some(step) = self.limits.simulated_step {
            self.probe.charge_in_advance(step.as_nanos() as u64 * steps as u64);
        }
    }

    /// Runs a review, and returns its verdict and the CPU time that it took.
    fn review<T>(&mut self, judge: impl FnOnce(&mut Self) -> T) -> (T, Duration) {
        let clock = |this: &Self| match this.limits.simulated_step {
            Some(_) => Duration::from_nanos(this.probe.cpu_nanos()),
            None => watchdog::thread_cpu_time(),
        };
        self.take_cpu_time();
        let began = clock(self);
        self.probe.is_reviewing.store(true, Relaxed);
        self.simulate_work(self.cpu.charges.len());
        let verdict = judge(self);
        let took = clock(self).saturating_sub(began);
        self.cpu.rebate.update(|rebate| rebate + took.as_nanos() as u64);
        self.probe.review_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
        self.resume_watching();
        (verdict, took)
    }

    /// Discards the CPU time that the watchdog has seen during a review, and lets it look for a stuck lane again.
    fn resume_watching(&self) {
        let seen = self.probe.uncharged.swap(0, Relaxed);
        self.cpu.rebate.update(|rebate| rebate.saturating_sub(seen));
        self.probe.is_reviewing.store(false, Release);
    }

    /// Whether the stage itself has outgrown its memory, outside a fork. The swapping is then its own doing, and no neighbour's.
    fn swaps_beside_others(&self) -> bool {
        self.memory.has_passed_room && !self.limits.is_fork.load(Relaxed)
    }

    /// Charges the present site with the CPU time that the watchdog has seen.
    fn take_cpu_time(&mut self) {
        let paging = self.probe.paging_nanos.swap(0, Relaxed) * u64::from(self.swaps_beside_others());
        let (seen, rebate) = (self.probe.uncharged.swap(0, Relaxed) + paging, self.cpu.rebate.get());
        self.cpu.rebate.set(rebate.saturating_sub(seen));
        if seen > rebate {
            Self::charge(&self.probe, &mut self.cpu.charges, (seen - rebate) as i64);
            self.cpu.total += Duration::from_nanos(seen - rebate);
        }
    }

    fn charge(probe: &Probe, charges: &mut Charges, amount: i64) {
        if let Some(site) = probe.site() {
            *charges.entry((probe.exploding.load(Relaxed).checked_sub(1), site)).or_default() += amount;
        }
    }

    #[cold]
    fn charge_memory(&mut self, growth: i64) -> Result<(), Halt> {
        self.memory.allocated.bytes += growth;
        Self::charge(&self.probe, &mut self.memory.charges, growth);
        let add = |sum: &AtomicI64, change: i64| (sum.fetch_add(change, Relaxed) + change).max(0) as u64;
        let total = add(&self.limits.allocated, growth);
        let own_excess = (self.memory.allocated.bytes - self.probe.reads.memory() as i64).max(0);
        let excess = add(&self.limits.excess, own_excess - self.memory.allocated.excess_bytes);
        self.memory.allocated.excess_bytes = own_excess;
        if self.memory.allocated.bytes >= self.memory.wary_bytes.max(WARY_BYTES_MIN)
            && self.limits.is_wary.load(Relaxed)
        {
            self.memory.wary_bytes = 2 * self.memory.allocated.bytes;
            self.review(Self::announce_suspect);
        }
        let passes_room =
            total > self.limits.memory_room.load(Relaxed) && !std::mem::replace(&mut self.memory.has_passed_room, true);
        let review_bytes = (REVIEW_BYTES / self.limits.threads as i64).max(LANE_REVIEW_BYTES_MIN);
        if !passes_room && self.memory.allocated.bytes < self.memory.reviewed_bytes + review_bytes {
            return Ok(());
        }
        let (verdict, took) = self.review(|this| this.review_memory(total, excess));
        self.memory.reviewed_bytes =
            self.memory.allocated.bytes + (took.as_nanos() as i64 * BYTES_PER_REVIEW_NANO - review_bytes).max(0);
        verdict
    }

    /// Names what takes the most memory, and waits until the leader has been told. The process may be killed right afterwards.
    fn announce_suspect(&mut self) {
        let Some(leader) = self.users(&self.memory.charges).max_by_key(|user| user.amount) else { return };
        let is_swelling = leader.amount > RUNAWAY_FACTOR * self.probe.reads.memory();
        let evidence = if is_swelling { Evidence::Swelling } else { Evidence::Running };
        let suspect = (self.without_bystanders(leader, &self.memory.charges), evidence);
        if self.announced.replace(suspect.clone()).is_none_or(|before| before != suspect) {
            self.suspect(suspect.0, evidence);
            for _ in (0..REPORT_WAITS_MAX).take_while(|_| lock(&self.limits.suspect).is_some()) {
                std::thread::sleep(REPORT_WAIT);
            }
            std::thread::sleep(REPORT_WAIT);
        }
    }

    /// `total` and `excess` are as [`Limits::allocated`] and [`Limits::excess`].
    fn review_memory(&self, total: u64, excess: u64) -> Result<(), Halt> {
        // A leader's amount is only this lane's, and a runaway may be spread evenly over all lanes.
        let parts = MEMORY_PARTS.max(2 * self.limits.threads);
        let memory_room = self.limits.memory_room.load(Relaxed);
        let Some(leader) = self.users(&self.memory.charges).max_by_key(|user| user.amount) else { return Ok(()) };
        if total > (memory_room * rooms(&leader)).saturating_add(self.limits.overdraft)
            && leader.amount >= total / parts
        {
            return Err(self.out_of_memory(leader));
        }
        // A table's work is in proportion to its writes and to the rows that they replace, however wide those are.
        if matches!(leader.culprit, Culprit::Table(_)) {
            return Ok(());
        }
        // Many views that each keep in proportion may be far beyond that together. That is overload.
        let in_proportion = self.probe.reads.memory();
        let allowed = if leader.amount > FLAGRANT_FACTOR * in_proportion { 0 } else { EXCESS_BYTES_ALLOWED };
        let runs_away =
            leader.amount > RUNAWAY_FACTOR * in_proportion && excess > memory_room.max(allowed) * rooms(&leader);
        // Proof of that would come at the pace of the swap file. A fork needs none, and the other views are waiting.
        let holds_up = leader.amount > (RUNAWAY_FACTOR * in_proportion).max(total / parts)
            && self.swaps_beside_others()
            && total > memory_room * rooms(&leader)
            && matches!(&leader.culprit, Culprit::Views(views) if self.wiring.serves_others_than(views));
        if runs_away && leader.amount >= excess / parts || holds_up {
            return Err(self.out_of_memory(leader));
        }
        if self.memory.allocated.bytes >= REVIEW_BYTES && 2 * leader.amount >= self.memory.allocated.bytes as u64 {
            let evidence = match leader.amount > RUNAWAY_FACTOR * in_proportion {
                true if total >= memory_room / FATAL_ROOM_PARTS => Evidence::Growing,
                true => Evidence::Swelling,
                false => Evidence::Running,
            };
            self.suspect(self.without_bystanders(leader, &self.memory.charges), evidence);
        }
        Ok(())
    }

    #[cold]
    fn charge_cpu(&mut self) -> Result<(), Halt> {
        self.running.give_way();
        if self.advance.review(&self.probe.reads) && !self.probe.is_in_explosion.load(Relaxed) {
            self.limits.has_advanced.store(true, Relaxed);
        }
        self.take_cpu_time();
        let least = watchdog::SUSPECT_AFTER.min(self.limits.cpu_allowance(self.epoch, 0));
        if self.cpu.total < least.max(self.cpu.next_review) {
            return Ok(());
        }
        let (verdict, took) = self.review(|this| this.review_cpu());
        self.cpu.next_review = self.cpu.total + REVIEW_CPU.max(took * WORK_PER_REVIEW_TIME);
        verdict
    }

    fn review_cpu(&self) -> Result<(), Halt> {
        let charges = self.by_cause(&self.cpu.charges);
        // A table's work is in proportion to its input, so however long it takes is overload.
        let users = Vec::from_iter(self.users(&charges).filter(|user| matches!(user.culprit, Culprit::Views(_))));
        let views = BTreeSet::from_iter(users.iter().filter_map(|user| self.costly(user, &charges)).flatten());
        let views = Vec::from_iter(views);
        // A fork is there to be slow, unless that holds up another of its views.
        if !views.is_empty() && (!self.limits.is_fork.load(Relaxed) || self.wiring.serves_others_than(&views)) {
            return Err(Halt::Costly(Fork { views, cause: ForkCause::Cpu }));
        }
        let leader = users.into_iter().max_by_key(|user| user.amount);
        if let Some(leader) = leader.filter(|leader| Duration::from_nanos(leader.amount) >= watchdog::SUSPECT_AFTER) {
            self.suspect(leader.culprit, Evidence::Running);
        }
        Ok(())
    }

    /// A join that reads its rows over and over is the cause of all its own time, also of what it took before it was seen
    /// to explode.
    fn by_cause(&self, cpu_charges: &Charges) -> Charges {
        let (samples, mut charges) = (&lock(&self.probe.details).samples, Charges::new());
        for ((join, site), amount) in cpu_charges {
            let join = join.or(samples.contains_key(&site.vertex).then_some(site.vertex));
            *charges.entry((join, site.clone())).or_default() += amount;
        }
        charges
    }

    /// What to fork off, if the user is past its allowance and any view is itself the cause.
    fn costly(&self, user: &User, charges: &Charges) -> Option<Vec<ViewId>> {
        // The pairs of an exploding join are out of all proportion to the rows that it has read.
        let explodes = user.join.is_some() && self.probe.exploding.load(Relaxed) > 0;
        let rows = if explodes { 0 } else { self.probe.reads.rows() };
        let allowance = self.limits.cpu_allowance(self.epoch, if self.swaps_beside_others() { 0 } else { rows });
        // If the lane has only a part of a core or waits for the disk, the other views have waited that long well before it has used as much.
        let is_overdue =
            (explodes || self.swaps_beside_others()) && self.began.is_some_and(|began| began.elapsed() > allowance);
        let allowance = u64::try_from(allowance.as_nanos()).ok()? / if is_overdue { 2 } else { 1 };
        let (views, amount) = match (user.join, &user.culprit) {
            _ if user.amount <= allowance => return None,
            (Some(join), _) if let Some(narrowing) = self.narrowing(join) => return Some(narrowing),
            (Some(join), _) => {
                let nanos_max = |site: &Site| self.sample(join, |sample| sample.nanos_max(site.vertex == join));
                let Heaviest { views, alone, wanted } = self.heaviest(join, charges, nanos_max);
                (views, alone.max((user.amount as f64 * wanted.max(WANTED_SHARE_MIN)) as u64))
            }
            (None, Culprit::Views(views)) => {
                (views.clone(), user.amount / views.len().div_ceil(WIDELY_SHARED_VIEWS) as u64)
            }
            (None, Culprit::Table(_)) => return None,
        };
        // A flood of ordinary rows that holds up no other view is better met by slowing its producers down.
        if amount <= allowance || amount <= rows * ORDINARY_NANOS_PER_ROW && !self.wiring.serves_others_than(&views) {
            return None;
        }
        // Other views are not slow for the work that they share with these.
        let is_theirs = |view: &ViewId| views.binary_search(view).is_ok();
        let is_shared = |site: &Site| !self.wiring.is_fused(site) && self.wiring.views_at(site).iter().any(is_theirs);
        let others =
            charges.iter().filter(|((join, site), _)| (join.is_none() || *join != user.join) && !is_shared(site));
        let shares = self.shares(others.map(|((_, site), amount)| (site, *amount)));
        let others = self.wiring.views().filter(|view| !is_theirs(view));
        let mut others: Vec<u64> = others.map(|view| shares.get(&view).copied().unwrap_or(0)).collect();
        others.sort_unstable();
        let median = others.get(others.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        (amount > OUTLIER_FACTOR * median).then(|| self.with_family(views))
    }

    /// Many views of one family may all be costly for the same row, and the others can't wait for each to be found.
    fn with_family(&self, views: Vec<ViewId>) -> Vec<ViewId> {
        let site = self.probe.site().filter(|_| self.limits.delays_of(self.epoch) >= SINGLE_DELAYS_MAX);
        let family = site.map(|site| self.wiring.views_at(&Site { outputs: Vec::new(), ..site }));
        family.filter(|family| views.iter().all(|view| family.contains(view))).map_or(views, |family| family.to_vec())
    }

    fn suspect(&self, culprit: Culprit, evidence: Evidence) {
        *lock(&self.limits.suspect) = Some(Suspect { epoch: self.epoch, culprit, evidence });
    }

    /// There are three kinds of user: one view with its share of all that it depends on, one site that does the
    /// same work for all its views, and one exploding join with all that its rows have caused.
    fn users(&self, charges: &Charges) -> impl Iterator<Item = User> {
        let (mut by_site, mut by_join) = (Vec::new(), BTreeMap::<usize, i64>::new());
        for ((join, site), amount) in charges {
            match join {
                Some(join) => *by_join.entry(*join).or_default() += amount,
                None => by_site.push((site, *amount)),
            }
        }
        // A replan does the work of all views, so the sum of its sites says nothing.
        let shares = self.shares(by_site.iter().copied()).into_iter().filter(|(view, _)| !view.is_replan());
        let views = shares.map(|(view, amount)| User { amount, culprit: Culprit::Views(vec![view]), join: None });
        let at = |site: &Site, amount: i64, join| User {
            amount: amount.max(0) as u64,
            culprit: self.wiring.culprit(site),
            join,
        };
        let sites = by_site.into_iter().filter(|(site, _)| !self.wiring.is_fused(site));
        let sites = sites.map(move |(site, amount)| at(site, amount, None));
        let joins = by_join
            .into_iter()
            .map(move |(vertex, amount)| at(&Site { vertex, outputs: Vec::new() }, amount, Some(vertex)));
        views.chain(sites).chain(joins).filter(|user| user.culprit != Culprit::Views(Vec::new()))
    }

    /// Divides each site's amount equally among its views.
    fn shares<'a>(&self, amounts: impl Iterator<Item = (&'a Site, i64)>) -> BTreeMap<ViewId, u64> {
        let mut shares = BTreeMap::<ViewId, i64>::new();
        for (site, amount) in amounts {
            let views = self.wiring.views_at(site);
            for view in views.iter() {
                *shares.entry(*view).or_default() += amount / views.len() as i64;
            }
        }
        shares.into_iter().map(|(view, share)| (view, share.max(0) as u64)).collect()
    }

    /// Halts for the greatest user of memory, or to narrow its join if that will do. Views are stopped only in a frugal fork.
    fn out_of_memory(&self, leader: User) -> Halt {
        let narrowing = leader.join.and_then(|join| self.narrowing(join)).map(Culprit::Views);
        match narrowing.unwrap_or_else(|| self.without_bystanders(leader, &self.memory.charges)) {
            Culprit::Views(views) if !self.limits.is_frugal.load(Relaxed) => {
                Halt::Costly(Fork { views, cause: ForkCause::Memory })
            }
            culprit => Halt::OutOfMemory(culprit),
        }
    }

    /// Of the views of an exploding join, only those that want its rows and take much memory for them are to blame.
    fn without_bystanders(&self, leader: User, charges: &Charges) -> Culprit {
        let Some(join) = leader.join else { return leader.culprit };
        let views = self.heaviest(join, charges, |_| u64::MAX).views;
        if views.is_empty() { leader.culprit } else { Culprit::Views(views) }
    }

    /// `for_pairs_max` is the most of a site's charge that the join's pairs can account for.
    fn heaviest(&self, join: usize, charges: &Charges, for_pairs_max: impl Fn(&Site) -> u64) -> Heaviest {
        let compile = |(site, condition)| (site, Program::compile(&condition));
        let mut known = self.wanted_pairs.borrow_mut();
        let wants =
            known.entry(join).or_insert_with(|| self.wiring.wanted_pairs(join).into_iter().map(compile).collect());
        let mut wanted = BTreeMap::<ViewId, f64>::new();
        for (site, condition) in wants {
            let share = self.share_of_pairs(join, site, condition);
            for view in self.wiring.views_at(site).iter() {
                wanted.entry(*view).and_modify(|most| *most = share.max(*most)).or_insert(share);
            }
        }
        let caused = charges.iter().filter(|((cause, _), _)| *cause == Some(join));
        let uses = caused.map(|((_, site), amount)| {
            let amount = (*amount).max(0) as u64;
            Use { site, amount, for_pairs: amount.min(for_pairs_max(site)) }
        });
        pairs::heaviest(&self.wiring, uses, &wanted)
    }

    /// What to stop so as to narrow a join, if that would rid it of most of its pairs.
    fn narrowing(&self, join: usize) -> Option<Vec<ViewId>> {
        let compile = |(narrowing, condition)| (narrowing, Program::compile(&condition));
        let mut known = self.narrower.borrow_mut();
        let (narrowing, condition) =
            known.entry(join).or_insert_with(|| self.wiring.narrower(join).map(compile)).as_ref()?;
        let share = self.share_of_pairs(join, &Site { vertex: join, outputs: Vec::new() }, condition);
        (share < NARROWED_SHARE_MAX).then(|| narrowing.clone())
    }

    /// The condition is that of the views at `site`. It may never end, so meanwhile the watchdog holds them to their limit.
    fn share_of_pairs(&self, join: usize, site: &Site, condition: &Program) -> f64 {
        let mark = self.probe.enter(site.vertex);
        self.probe.work_for(site.vertex, &site.outputs);
        self.resume_watching();
        let share = self.sample(join, |sample| sample.share_of(condition));
        self.probe.is_reviewing.store(true, Relaxed);
        self.probe.restore(mark);
        share
    }

    fn sample<T>(&self, join: usize, task: impl FnOnce(&PairSample) -> T) -> T {
        // The watchdog needs the lock, so it is not held during the task.
        let sample = lock(&self.probe.details).samples.remove(&join).unwrap_or_default();
        let result = task(&sample);
        lock(&self.probe.details).samples.insert(join, sample);
        result
    }
}
