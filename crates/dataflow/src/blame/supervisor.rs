//! Charges what a lane uses to the sites where it does so, and ends the run once a culprit is past a limit.
//!
//! Judging the charges is a *review*. Its time is charged to no view, and reviews are spaced out by what they cost, so
//! they take a bounded share of an epoch however large the graph is.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::time::Duration;

use freshet_protocol::engine::Halt;
use freshet_protocol::stop::{Culprit, Evidence, Suspect};
use freshet_protocol::work::{BatchSizes, Batches, Work};
use freshet_protocol::{Epoch, ViewId};
use freshet_scalar::Program;

use super::credit::{CostlyViews, TRIAL_LIMIT_MIN};
use super::pace::{self, SpinningSteps, Texts};
use super::pairs::{self, Heaviest, PairSample, Use};
use super::turns::Turn;
use super::{Credit, Limits, Probe, Site, Wiring, abort, lock, watchdog};
use crate::circuit::{TOO_SLOW, broken};

/// Allocations are charged in steps of at least this size.
const CHARGE_BYTES_MIN: i64 = 256 << 10;
/// The CPU time is judged each time that an epoch has taken this much more of it.
const REVIEW_CPU: Duration = Duration::from_millis(100);
/// If judging it takes long, it is put off until the epoch has worked this many times as long again.
const WORK_PER_REVIEW_TIME: u32 = 10;
/// The memory is judged each time that a stage has allocated this much more. Each lane counts for its share of that, or the second amount.
const REVIEW_BYTES: i64 = 32 << 20;
const LANE_REVIEW_BYTES_MIN: i64 = 2 << 20;
/// If judging it takes long, it is put off until the stage has allocated so many bytes for each nanosecond of that.
const BYTES_PER_REVIEW_NANO: i64 = 4;
/// A view that can be built again answers for at least this share of an exploding join's cost, however few of the pairs it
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
/// A runaway has by itself allocated this many times the credit, which leaves room for its rows as columns and as records.
const CREDIT_FACTOR: u64 = 2;
/// It is given this much beyond its credit however little memory the worker has, unless it is so many times past the credit.
const UNEARNED_BYTES_ALLOWED: u64 = 512 << 20;
const FLAGRANT_CREDIT_FACTOR: u64 = 8;
/// An operator that more views than this share, such as a star join, may take a multiple of the room. Stopping them all
/// costs more than one slow epoch.
const WIDELY_SHARED_VIEWS: usize = 8;
const WIDELY_SHARED_ROOMS: u64 = 3;

/// Nanoseconds or bytes, by the exploding join that caused them if there was one, and by site.
type Charges = BTreeMap<(Option<usize>, Site), i64>;

/// What to stop so as to narrow a join, and the condition under which it would still make a pair.
type Narrower = (Vec<ViewId>, Program);

/// The CPU time of some work, and how much that was when it was last judged.
#[derive(Default)]
struct Tally {
    charges: Charges,
    total: Duration,
    reviewed: Duration,
    /// If the work is that of one change, the part of it in finished steps in which something has spun.
    spun: Duration,
}

impl Tally {
    fn add(&mut self, probe: &Probe, nanos: u64) {
        Supervisor::charge(probe, &mut self.charges, nanos as i64);
        self.total += Duration::from_nanos(nanos);
    }

    fn is_due(&self) -> bool {
        self.total >= self.reviewed + REVIEW_CPU
    }

    fn note_review(&mut self, took: Duration) {
        self.reviewed = self.total + took * WORK_PER_REVIEW_TIME;
    }
}

/// The CPU time that one epoch has taken on one lane.
#[derive(Default)]
pub struct Account {
    /// Of the running step of a trial. Otherwise the epoch is one step.
    step: Tally,
    step_rows: usize,
    /// As [`Probe::cause`] when it began.
    step_cause: usize,
    step_texts: Texts,
    /// Of all steps of a trial.
    all_steps: Tally,
    /// Of the sites that have spun in a finished step.
    spinning: Charges,
    spinning_steps: SpinningSteps,
    batches: Batches,
    /// The same, with each slice that a backfill gives this worker as one more.
    old_and_new_batches: Batches,
    /// The nanoseconds that reviews have taken, and that the watchdog has yet to hand to the lane.
    rebate: Cell<u64>,
    /// As [`Probe::credit`] and the probe's samples, between two stages.
    credit: Credit,
    samples: BTreeMap<usize, PairSample>,
    /// The time that had been taken, and the credit, at the last [`Account::settle`].
    settled: (Duration, Credit),
}

impl Account {
    pub fn new(work: &Work) -> Account {
        let mut old_and_new_batches = work.batches.clone();
        for input in work.build.iter().flat_map(|step| &step.inputs) {
            old_and_new_batches.add(input.table, input.slice.rows.into());
        }
        Account { batches: work.batches.clone(), old_and_new_batches, ..Account::default() }
    }

    /// Between two steps of a large epoch, lets the last one's rows cover all its time, also that outside their batches.
    pub fn settle(&mut self) {
        let took = self.step.total.saturating_sub(std::mem::replace(&mut self.settled.0, self.step.total));
        self.credit.spend_since(&self.settled.1, took.as_nanos() as u64);
        self.settled.1.copy_from(&self.credit);
    }
}

struct Supervisor {
    limits: Arc<Limits>,
    probe: Arc<Probe>,
    wiring: Arc<Wiring>,
    epoch: Epoch,
    cpu: Account,
    /// The steps of this stage that were for one change, by [`Probe::cause`].
    by_change: BTreeMap<usize, Tally>,
    /// Of this stage alone. What earlier ones have kept is in the meter.
    memory: Charges,
    allocated: i64,
    /// The same for the running step of a trial, and what had been allocated before it. Otherwise the stage is one step.
    step_memory: Charges,
    allocated_before_step: i64,
    /// The part of the step's memory that has no credit, and so is in [`Limits::unearned`].
    unearned_bytes: i64,
    reviewed_bytes: i64,
    /// The stage has been seen to take more than its room, which brings one review forward.
    has_passed_room: bool,
    turn: Option<Turn>,
    /// The views that had taken the most CPU time at the last review, if that was long and no exploding join's doing.
    slowest: Option<(Culprit, Duration)>,
    /// For the joins that have been judged, what [`Wiring::wanted_pairs`] and [`Wiring::narrower`] gave.
    wanted_pairs: RefCell<BTreeMap<usize, Vec<(Site, Program)>>>,
    narrower: RefCell<BTreeMap<usize, Option<Narrower>>>,
}

/// What has used the most of something.
struct Leader {
    amount: u64,
    culprit: Culprit,
    /// The join whose pairs it is blamed for, if any.
    join: Option<usize>,
}

/// How many times the room of a stage it may take.
fn rooms(leader: &Leader) -> u64 {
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
    epoch: Epoch,
    mut account: Account,
    work: impl FnOnce() -> T,
) -> Result<(T, Account), Halt> {
    {
        let mut details = lock(&probe.details);
        (details.epoch, details.wiring) = (epoch, wiring.clone());
        details.samples = std::mem::take(&mut account.samples);
    }
    probe.credit.copy_from(&account.credit);
    let supervisor = Rc::new(RefCell::new(Supervisor {
        limits: limits.clone(),
        probe: probe.clone(),
        wiring: wiring.clone(),
        epoch,
        cpu: account,
        by_change: BTreeMap::new(),
        memory: Charges::new(),
        allocated: 0,
        step_memory: Charges::new(),
        allocated_before_step: 0,
        unearned_bytes: 0,
        reviewed_bytes: 0,
        has_passed_room: false,
        turn: None,
        slowest: None,
        wanted_pairs: RefCell::default(),
        narrower: RefCell::default(),
    }));
    let checker = supervisor.clone();
    probe.clock.store(watchdog::own_cpu_clock(), Relaxed);
    let outcome =
        abort::noting(probe, || freshet_limits::supervise(move |bytes| checker.borrow_mut().check(bytes), work));
    probe.clock.store(0, Relaxed);
    let mut account = std::mem::take(&mut supervisor.borrow_mut().cpu);
    account.samples = std::mem::take(&mut lock(&probe.details).samples);
    account.credit.copy_from(&probe.credit);
    if let Some((culprit, took)) = supervisor.borrow_mut().slowest.take().filter(|_| outcome.is_ok()) {
        if let Culprit::Views(views) = &culprit {
            lock(&limits.slow_views).extend(views);
        }
        *lock(&limits.costly) = Some(CostlyViews::new(culprit, took, &account.credit));
    }
    Ok((outcome?, account))
}

impl Supervisor {
    /// `allocated` is what the stage holds, and is about to allocate.
    #[inline]
    fn check(&mut self, allocated: usize) -> Result<(), Halt> {
        if self.limits.interrupted.load(Relaxed) {
            return Err(Halt::Interrupted);
        }
        self.simulate_work(1);
        if self.probe.new_step_rows.load(Relaxed) > 0 {
            self.begin_step();
        }
        let stored_rows = freshet_limits::take_stored_rows();
        if stored_rows > 0 {
            self.probe.credit.extend_advance(stored_rows);
        }
        let growth = i64::try_from(allocated).unwrap_or(i64::MAX).min(1 << 50) - self.allocated;
        if growth.abs() >= CHARGE_BYTES_MIN {
            self.charge_memory(growth)?;
            if growth > 0 && self.turn.is_none() {
                self.turn = Turn::wait_if_needed(&self.limits, &self.probe)?;
            }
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
        self.simulate_work(self.cpu.step.charges.len());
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

    /// Charges the present site with the CPU time that the watchdog has seen.
    fn take_cpu_time(&mut self) {
        let (seen, rebate) = (self.probe.uncharged.swap(0, Relaxed), self.cpu.rebate.get());
        self.cpu.rebate.set(rebate.saturating_sub(seen));
        if seen <= rebate {
            return;
        }
        self.cpu.step.add(&self.probe, seen - rebate);
        self.cpu.step_texts.add(Duration::from_nanos(seen - rebate), freshet_limits::take_texts());
        if self.limits.limits_each_step.load(Relaxed) {
            self.cpu.all_steps.add(&self.probe, seen - rebate);
        }
        if let change @ 1.. = self.probe.cause.load(Relaxed) {
            self.by_change.entry(change).or_default().add(&self.probe, seen - rebate);
        }
    }

    fn charge(probe: &Probe, charges: &mut Charges, amount: i64) {
        if let Some(site) = probe.site() {
            *charges.entry((probe.exploding.load(Relaxed).checked_sub(1), site)).or_default() += amount;
        }
    }

    /// Sets aside what earlier steps have used.
    #[cold]
    fn begin_step(&mut self) {
        self.step_memory.clear();
        self.allocated_before_step = self.allocated;
        self.limits.unearned.fetch_sub(std::mem::take(&mut self.unearned_bytes), Relaxed);
        if let Some(spinning) = self.spinning_with_this_step() {
            (self.cpu.spinning, self.cpu.spinning_steps) = spinning;
            if let Some(change) = self.by_change.get_mut(&self.cpu.step_cause) {
                change.spun += self.cpu.step.total;
            }
        }
        (self.cpu.step, self.cpu.step_texts) = Default::default();
        self.cpu.step_rows = self.probe.new_step_rows.swap(0, Relaxed);
        self.cpu.step_cause = self.probe.cause.load(Relaxed);
    }

    /// [`Account::spinning`] and its steps together with the running step, if some site spins in that.
    fn spinning_with_this_step(&self) -> Option<(Charges, SpinningSteps)> {
        let spins = |nanos: i64| Duration::from_nanos(nanos as u64) > pace::spinning_step_min(self.limits.cpu);
        let mut sites = self.cpu.step.charges.iter().filter(|(_, nanos)| spins(**nanos)).peekable();
        sites.peek()?;
        let (mut spinning, mut steps) = (self.cpu.spinning.clone(), self.cpu.spinning_steps.clone());
        steps.add(self.cpu.step_rows, sites.clone().map(|((_, site), _)| site.vertex).collect());
        sites.for_each(|(site, nanos)| *spinning.entry(site.clone()).or_default() += nanos);
        Some((spinning, steps))
    }

    #[cold]
    fn charge_memory(&mut self, growth: i64) -> Result<(), Halt> {
        self.allocated += growth;
        Self::charge(&self.probe, &mut self.memory, growth);
        Self::charge(&self.probe, &mut self.step_memory, growth);
        let add = |sum: &AtomicI64, change: i64| (sum.fetch_add(change, Relaxed) + change).max(0) as u64;
        let total = add(&self.limits.allocated, growth);
        let (in_step, credit) = (self.allocated - self.allocated_before_step, self.probe.credit.bytes());
        let own_unearned = (in_step - credit as i64).max(0);
        let unearned = add(&self.limits.unearned, own_unearned - self.unearned_bytes);
        self.unearned_bytes = own_unearned;
        let passes_room =
            total > self.limits.memory_room.load(Relaxed) && !std::mem::replace(&mut self.has_passed_room, true);
        let review_bytes = (REVIEW_BYTES / self.limits.lanes as i64).max(LANE_REVIEW_BYTES_MIN);
        if !passes_room && self.allocated < self.reviewed_bytes + review_bytes {
            return Ok(());
        }
        let (verdict, took) = self.review(|this| this.review_memory(total, unearned));
        self.reviewed_bytes = self.allocated + (took.as_nanos() as i64 * BYTES_PER_REVIEW_NANO - review_bytes).max(0);
        verdict
    }

    /// `total` and `unearned` are as [`Limits::allocated`] and [`Limits::unearned`].
    fn review_memory(&self, total: u64, unearned: u64) -> Result<(), Halt> {
        let (in_step, credit) = (self.allocated - self.allocated_before_step, self.probe.credit.bytes());
        // A leader's amount is only this lane's, and a runaway may be spread evenly over all lanes.
        let parts = MEMORY_PARTS.max(2 * self.limits.lanes);
        let memory_room = self.limits.memory_room.load(Relaxed);
        if total > memory_room
            && let Some(leader) = self.leader(&self.memory, |_| true).filter(|leader| leader.amount >= total / parts)
        {
            // A stopped table loses nothing and can take its batches in parts, so it gets the overdraft only in a trial.
            // One that follows PostgreSQL always gets it, since a transaction must apply whole, and its whole database would wait.
            let is_table_too_large = matches!(leader.culprit, Culprit::Table(table) if !self.wiring.is_followed(table))
                && leader.amount.saturating_mul(self.limits.lanes) > memory_room
                && !self.limits.is_on_trial.load(Relaxed);
            if is_table_too_large || total > (memory_room * rooms(&leader)).saturating_add(self.limits.overdraft) {
                return Err(self.out_of_memory(leader, &self.memory));
            }
        }
        // No step of a trial need be large for the kernel to kill the worker, which would then go on for ever. But workers also
        // die by chance, so memory that is in proportion to the epoch's rows proves nothing.
        let needs_proof = self.limits.limits_each_step.load(Relaxed);
        let factor = if total > memory_room { CREDIT_FACTOR } else { FLAGRANT_CREDIT_FACTOR };
        if needs_proof
            && let Some(leader) = self.leader(&self.memory, |_| true)
            && leader.amount > factor * credit
            && 2 * leader.amount >= self.allocated as u64
        {
            self.suspect(self.without_bystanders(leader, &self.memory), Evidence::Growing);
        }
        let Some(leader) = self.leader(&self.step_memory, |_| true) else { return Ok(()) };
        // Many views that each keep near the credit may be far beyond it together. That is overload.
        let allowed = if leader.amount > FLAGRANT_CREDIT_FACTOR * credit { 0 } else { UNEARNED_BYTES_ALLOWED };
        let runs_away = leader.amount > CREDIT_FACTOR * credit && unearned > memory_room.max(allowed) * rooms(&leader);
        if runs_away && leader.amount >= unearned / parts {
            return Err(self.out_of_memory(leader, &self.step_memory));
        }
        let is_only_large = needs_proof && self.probe.credit.is_receiving() && leader.amount <= CREDIT_FACTOR * credit;
        if !is_only_large && in_step >= REVIEW_BYTES && 2 * leader.amount >= in_step as u64 {
            self.suspect(self.without_bystanders(leader, &self.step_memory), Evidence::Growing);
        }
        Ok(())
    }

    #[cold]
    fn charge_cpu(&mut self) -> Result<(), Halt> {
        self.take_cpu_time();
        if self.cpu.all_steps.is_due() {
            let (verdict, took) = self.review(Self::review_all_steps);
            self.cpu.all_steps.note_review(took);
            verdict?;
        }
        let change = self.probe.cause.load(Relaxed);
        if self.by_change.get(&change).is_some_and(Tally::is_due) {
            let (verdict, took) = self.review(|this| this.review_change(change));
            self.by_change.entry(change).or_default().note_review(took);
            verdict?;
        }
        let allowance = self.probe.allowance(&self.limits);
        if !self.cpu.step.is_due() || self.cpu.step.total < watchdog::SUSPECT_AFTER.min(allowance) {
            return Ok(());
        }
        let (verdict, took) = self.review(Self::review_cpu);
        self.cpu.step.note_review(took);
        verdict
    }

    fn review_cpu(&mut self) -> Result<(), Halt> {
        let charges = self.by_cause(&self.cpu.step.charges);
        // A table's work is in proportion to its input, so however long it takes is overload.
        let Some(leader) = self.leader(&charges, |culprit| matches!(culprit, Culprit::Views(_))) else { return Ok(()) };
        let took = Duration::from_nanos(leader.amount);
        if let Some(views) = self.too_slow(&leader, &charges, |leader| self.cpu_allowance(leader)) {
            return Err(broken(views, TOO_SLOW));
        }
        if took >= watchdog::SUSPECT_AFTER {
            self.slowest = leader.join.is_none().then(|| (leader.culprit.clone(), took));
            self.suspect(leader.culprit, Evidence::Running);
        }
        Ok(())
    }

    /// The sum of a trial's steps depends on the size of the epoch, so it proves nothing against the views that are on trial.
    /// It only keeps the others from spinning on every row meanwhile. The steps in which a view spins count against any.
    fn review_all_steps(&mut self) -> Result<(), Halt> {
        let charges = self.by_cause(&self.cpu.all_steps.charges);
        let on_trial = lock(&self.limits.irreplaceable).clone();
        let is_other = |view: &ViewId| !on_trial.contains(view);
        let allowance = self.probe.credit.cpu_allowance_on_trial(self.limits.cpu);
        let other = self.leader(&charges, |culprit| matches!(culprit, Culprit::Views(it) if it.iter().any(is_other)));
        let mut views = other.and_then(|other| self.too_slow(&other, &charges, |_| allowance)).unwrap_or_default();
        views.retain(is_other);
        if views.is_empty() {
            views = self.spinners().unwrap_or_default();
        }
        if !views.is_empty() {
            return Err(broken(views, TOO_SLOW));
        }
        // If a view gets through, the epochs that follow allow for its cost.
        if let Some(leader) = self.leader(&charges, |culprit| matches!(culprit, Culprit::Views(_)))
            && let took = Duration::from_nanos(leader.amount)
            && took >= watchdog::SUSPECT_AFTER
            && leader.join.is_none()
        {
            self.slowest = Some((leader.culprit, took));
        }
        Ok(())
    }

    /// What to stop for taking milliseconds a row in step after step, if anything. That depends on the size of a batch, so
    /// `RESUME` is let through it: nothing else gives the view its rows back.
    fn spinners(&self) -> Option<Vec<ViewId>> {
        let so_far = self.spinning_with_this_step();
        let (charges, steps) =
            so_far.as_ref().map_or((&self.cpu.spinning, &self.cpu.spinning_steps), |it| (&it.0, &it.1));
        let charges = self.by_cause(charges);
        let counts = |culprit: &Culprit| matches!(culprit, Culprit::Views(views) if !self.wiring.is_resuming(views));
        let leader = self.leader(&charges, counts)?;
        self.too_slow(&leader, &charges, |leader| {
            let batches = self.batches_of(leader, &self.cpu.old_and_new_batches);
            let allowance = steps.allowance(self.limits.cpu, Duration::from_nanos(leader.amount), batches);
            self.probe.credit.cpu_allowance(allowance).max(self.allowance_as_costly(leader))
        })
    }

    /// Those of the batches that are for the tables which it reads.
    fn batches_of(&self, leader: &Leader, batches: &Batches) -> BatchSizes {
        let Culprit::Views(views) = &leader.culprit else { return BatchSizes::default() };
        let tables = self.wiring.tables_of(views);
        batches.sizes(|table| tables.contains(&table))
    }

    /// No batch can be smaller than one change, so the sum of its steps counts against any view. One that spins in them has
    /// only the usual limit, unless it is being resumed.
    fn review_change(&self, change: usize) -> Result<(), Halt> {
        let (Tally { charges, spun, .. }, credit) = (&self.by_change[&change], &self.probe.credit);
        let (charges, limit) = (self.by_cause(charges), self.limits.cpu.max(TRIAL_LIMIT_MIN));
        let allowance = |leader: &Leader| match &leader.culprit {
            Culprit::Views(views) if *spun > limit && !self.wiring.is_resuming(views) => {
                credit.cpu_allowance(limit).max(self.allowance_as_costly(leader))
            }
            _ => credit.cpu_allowance_on_trial(limit),
        };
        let leader = self.leader(&charges, |culprit| matches!(culprit, Culprit::Views(_)));
        let views = leader.and_then(|leader| self.too_slow(&leader, &charges, allowance));
        views.map_or(Ok(()), |views| Err(broken(views, TOO_SLOW)))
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

    fn cpu_allowance(&self, leader: &Leader) -> Duration {
        let (credit, limit) = (&self.probe.credit, self.limits.cpu_limit(self.epoch, &leader.culprit));
        let allowance = match &leader.culprit {
            Culprit::Views(views) if !self.wiring.can_rebuild(views) => credit.cpu_allowance(self.limits.cpu),
            Culprit::Views(views) if views.len() <= WIDELY_SHARED_VIEWS && leader.join.is_none() => {
                credit.strict_cpu_allowance(limit)
            }
            _ => credit.cpu_allowance(limit),
        };
        let texts = &self.cpu.step_texts;
        let is_for_input = leader.join.is_none() && !credit.is_mostly_replay();
        let for_other_batches = if is_for_input {
            texts.for_other_batches(limit, self.batches_of(leader, &self.cpu.batches))
        } else {
            Duration::ZERO
        };
        let for_others = for_other_batches.max(texts.for_other_rows(limit, self.cpu.step_rows));
        allowance.saturating_add(for_others).max(self.allowance_as_costly(leader))
    }

    /// What to stop, if the leader is past its allowance and any view is itself the cause.
    fn too_slow(
        &self,
        leader: &Leader,
        charges: &Charges,
        allowance: impl Fn(&Leader) -> Duration,
    ) -> Option<Vec<ViewId>> {
        if Duration::from_nanos(leader.amount) <= allowance(leader) {
            return None;
        }
        let (views, amount) = match (leader.join, &leader.culprit) {
            (Some(join), _) if let Some(narrowing) = self.narrowing(join) => return Some(narrowing),
            (Some(join), _) => {
                let nanos_max = |site: &Site| self.sample(join, |sample| sample.nanos_max(site.vertex == join));
                let Heaviest { views, alone, wanted } = self.heaviest(join, charges, nanos_max);
                // The time that all views have spent on their pairs is only a presumption against each.
                let presumed = (leader.amount as f64 * wanted.max(WANTED_SHARE_MIN)) as u64;
                let amount = if self.wiring.can_rebuild(&views) { alone.max(presumed) } else { alone };
                let allowance = allowance(&Leader { culprit: Culprit::Views(views.clone()), ..*leader });
                (Duration::from_nanos(amount) > allowance).then_some((views, amount))?
            }
            (None, Culprit::Views(views)) => (views.clone(), leader.amount),
            (None, Culprit::Table(_)) => return None,
        };
        // Other views are not slow for the work that they share with these.
        let is_theirs = |view: &ViewId| views.binary_search(view).is_ok();
        let is_shared = |site: &Site| !self.wiring.is_fused(site) && self.wiring.views_at(site).iter().any(is_theirs);
        let others =
            charges.iter().filter(|((join, site), _)| (join.is_none() || *join != leader.join) && !is_shared(site));
        let shares = self.shares(others.map(|((_, site), amount)| (site, *amount)));
        let others = self.wiring.views().filter(|view| !is_theirs(view));
        let mut others: Vec<u64> = others.map(|view| shares.get(&view).copied().unwrap_or(0)).collect();
        others.sort_unstable();
        let median = others.get(others.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        (amount > OUTLIER_FACTOR * median).then_some(views)
    }

    /// The CPU time that it may take because of what its rows have cost in an earlier epoch.
    fn allowance_as_costly(&self, leader: &Leader) -> Duration {
        let costly = lock(&self.limits.costly);
        let costly = costly.as_ref().filter(|costly| leader.join.is_none() && costly.culprit == leader.culprit);
        costly.map_or(Duration::ZERO, |costly| costly.cpu_allowance(self.limits.cpu, &self.probe.credit))
    }

    fn suspect(&self, culprit: Culprit, evidence: Evidence) {
        *lock(&self.limits.suspect) = Some(Suspect { epoch: self.epoch, culprit, evidence });
    }

    /// The greatest of three kinds of user: one view with its share of all that it depends on, one site that does the
    /// same work for all its views, and one exploding join with all that its rows have caused.
    fn leader(&self, charges: &Charges, counts: impl Fn(&Culprit) -> bool) -> Option<Leader> {
        let (mut by_site, mut by_join) = (Vec::new(), BTreeMap::<usize, i64>::new());
        for ((join, site), amount) in charges {
            match join {
                Some(join) => *by_join.entry(*join).or_default() += amount,
                None => by_site.push((site, *amount)),
            }
        }
        // A replan does the work of all views, so the sum of its sites says nothing.
        let shares = self.shares(by_site.iter().copied()).into_iter().filter(|(view, _)| !view.is_replan());
        let views = shares.map(|(view, amount)| Leader { amount, culprit: Culprit::Views(vec![view]), join: None });
        let at = |site: &Site, amount: i64, join| Leader {
            amount: amount.max(0) as u64,
            culprit: self.wiring.culprit(site),
            join,
        };
        let sites = by_site.into_iter().filter(|(site, _)| !self.wiring.is_fused(site));
        let sites = sites.map(|(site, amount)| at(site, amount, None));
        let joins =
            by_join.into_iter().map(|(vertex, amount)| at(&Site { vertex, outputs: Vec::new() }, amount, Some(vertex)));
        let leaders = views.chain(sites).chain(joins);
        let leaders = leaders.filter(|leader| counts(&leader.culprit) && leader.culprit != Culprit::Views(Vec::new()));
        leaders.max_by_key(|leader| leader.amount)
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

    /// Halts for a leader in memory, or to narrow its join if that will do.
    fn out_of_memory(&self, leader: Leader, charges: &Charges) -> Halt {
        let narrowing = leader.join.and_then(|join| self.narrowing(join)).map(Culprit::Views);
        Halt::OutOfMemory(narrowing.unwrap_or_else(|| self.without_bystanders(leader, charges)))
    }

    /// Of the views of an exploding join, only those that want its rows and take much memory for them are to blame.
    fn without_bystanders(&self, leader: Leader, charges: &Charges) -> Culprit {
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
