//! Charges what a lane uses to the sites where it does so, and ends the run once a culprit is past a limit.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use freshet_protocol::engine::Halt;
use freshet_protocol::stop::{Culprit, Evidence, Suspect};
use freshet_protocol::{Epoch, ViewId};
use freshet_rows::Batch;

use super::credit::CostlyViews;
use super::{Credit, Limits, Probe, Site, Wiring, abort, lock, watchdog};
use crate::circuit::{TOO_SLOW, broken};

/// Allocations are charged in steps of at least this size.
const CHARGE_BYTES_MIN: i64 = 256 << 10;
/// The CPU time is judged each time that an epoch has taken this much more of it.
const REVIEW_CPU: Duration = Duration::from_millis(100);
/// If judging it takes long, it is put off until the epoch has worked this many times as long again.
const WORK_PER_REVIEW_TIME: u32 = 10;
/// The memory is judged each time that a level has allocated this much more.
const REVIEW_BYTES: i64 = 32 << 20;
/// A view is too slow only if it takes this many times as long as the median of the others. If all are slow, the cluster
/// is overloaded.
const OUTLIER_FACTOR: u64 = 4;
/// A level that does not fit is blamed on a culprit that has allocated at least one part in so many. Without one, the
/// epoch is too large for all views together, and admission makes the next ones smaller.
const MEMORY_PARTS: u64 = 16;
/// A level may allocate this much beyond its credit however little memory the worker has, since the swap file takes what
/// does not fit. It is about what a thread can write there in a second.
const UNEARNED_BYTES_ALLOWED: u64 = 512 << 20;
/// A runaway has by itself allocated this many times the credit, which leaves room for its rows as columns and as records.
const CREDIT_FACTOR: u64 = 2;
/// An operator that more views than this share, such as a star join, may take a multiple of the room. Stopping them all
/// costs more than one slow epoch.
const WIDELY_SHARED_VIEWS: usize = 8;
const WIDELY_SHARED_ROOMS: u64 = 3;

/// Nanoseconds or bytes, by the exploding join that caused them if there was one, and by site.
type Charges = BTreeMap<(Option<usize>, Site), i64>;

/// The CPU time that one epoch has taken on one lane.
#[derive(Default)]
pub struct Account {
    charges: Charges,
    total: Duration,
    reviewed: Duration,
    /// As [`Probe::credit`], between two levels.
    credit: Credit,
}

struct Supervisor {
    limits: Arc<Limits>,
    probe: Arc<Probe>,
    wiring: Arc<Wiring>,
    epoch: Epoch,
    cpu: Account,
    /// Of this level alone. What earlier ones have kept is in the meter.
    memory: Charges,
    allocated: i64,
    /// The part of that which has no credit, and so is in [`Limits::unearned`].
    unearned_bytes: i64,
    reviewed_bytes: i64,
    /// The views that had taken the most CPU time at the last review, if that was long and no exploding join's doing.
    slowest: Option<(Culprit, Duration)>,
}

/// What has used the most of something.
struct Leader {
    amount: u64,
    culprit: Culprit,
    /// The exploding join that it is blamed for, if any.
    join: Option<usize>,
}

/// Runs a part of an epoch, unless it is interrupted or a culprit passes a limit.
pub fn supervise<T>(
    limits: &Arc<Limits>,
    probe: &Arc<Probe>,
    wiring: &Arc<Wiring>,
    epoch: Epoch,
    account: Account,
    work: impl FnOnce() -> T,
) -> Result<(T, Account), Halt> {
    {
        let mut details = lock(&probe.details);
        (details.epoch, details.wiring) = (epoch, wiring.clone());
    }
    probe.credit.copy_from(&account.credit);
    let supervisor = Rc::new(RefCell::new(Supervisor {
        limits: limits.clone(),
        probe: probe.clone(),
        wiring: wiring.clone(),
        epoch,
        cpu: account,
        memory: Charges::new(),
        allocated: 0,
        unearned_bytes: 0,
        reviewed_bytes: 0,
        slowest: None,
    }));
    let checker = supervisor.clone();
    probe.clock.store(watchdog::own_cpu_clock(), Relaxed);
    let outcome =
        abort::noting(probe, || freshet_limits::supervise(move |bytes| checker.borrow_mut().check(bytes), work));
    probe.clock.store(0, Relaxed);
    lock(&probe.details).samples.clear();
    let account = std::mem::take(&mut supervisor.borrow_mut().cpu);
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
    /// `allocated` is what the level holds, and is about to allocate.
    #[inline]
    fn check(&mut self, allocated: usize) -> Result<(), Halt> {
        if self.limits.interrupted.load(Relaxed) {
            return Err(Halt::Interrupted);
        }
        let stored_rows = freshet_limits::take_stored_rows();
        if stored_rows > 0 {
            self.probe.credit.extend_advance(stored_rows);
        }
        let growth = i64::try_from(allocated).unwrap_or(i64::MAX).min(1 << 50) - self.allocated;
        if growth.abs() >= CHARGE_BYTES_MIN {
            self.charge_memory(growth)?;
        }
        if self.probe.uncharged.load(Relaxed) > 0 {
            self.charge_cpu()?;
        }
        Ok(())
    }

    fn charge(probe: &Probe, charges: &mut Charges, amount: i64) {
        if let Some(site) = probe.site() {
            *charges.entry((probe.exploding.load(Relaxed).checked_sub(1), site)).or_default() += amount;
        }
    }

    #[cold]
    fn charge_memory(&mut self, growth: i64) -> Result<(), Halt> {
        self.allocated += growth;
        Self::charge(&self.probe, &mut self.memory, growth);
        let add = |sum: &AtomicI64, change: i64| (sum.fetch_add(change, Relaxed) + change).max(0) as u64;
        let total = add(&self.limits.allocated, growth);
        let own_unearned = (self.allocated - self.probe.credit.bytes() as i64).max(0);
        let unearned = add(&self.limits.unearned, own_unearned - self.unearned_bytes);
        self.unearned_bytes = own_unearned;
        if self.allocated < self.reviewed_bytes + REVIEW_BYTES {
            return Ok(());
        }
        self.reviewed_bytes = self.allocated;
        let Some(leader) = self.leader(&self.memory, |_| true) else { return Ok(()) };
        let is_widely_shared = leader.join.is_none()
            && matches!(&leader.culprit, Culprit::Views(views)
                if views.len() > WIDELY_SHARED_VIEWS || views.iter().any(|view| view.is_replan()));
        let rooms = if is_widely_shared { WIDELY_SHARED_ROOMS } else { 1 };
        let memory_room = self.limits.memory_room.load(Relaxed).saturating_mul(rooms);
        // The swap file's capacity falls while the disk fills, so it is asked for each time.
        let swap_room = freshet_limits::swap_capacity().saturating_sub(self.limits.swapped_before.load(Relaxed));
        let outgrows_disk = total > memory_room.saturating_add(swap_room);
        // Many views that each keep near the credit may be far beyond it together. That is overload.
        let is_beyond_credit = leader.amount > CREDIT_FACTOR * self.probe.credit.bytes();
        let runs_away = is_beyond_credit && unearned > memory_room.max(UNEARNED_BYTES_ALLOWED * rooms);
        // The leader's amount is only this lane's, and a runaway may be spread evenly over all lanes.
        let parts = MEMORY_PARTS.max(2 * self.limits.lanes);
        if (outgrows_disk || runs_away) && leader.amount >= total / parts {
            return Err(Halt::OutOfMemory(self.without_bystanders(leader, &self.memory)));
        }
        if 2 * leader.amount >= self.allocated as u64 {
            self.suspect(self.without_bystanders(leader, &self.memory), Evidence::Growing);
        }
        Ok(())
    }

    #[cold]
    fn charge_cpu(&mut self) -> Result<(), Halt> {
        let nanos = self.probe.uncharged.swap(0, Relaxed);
        Self::charge(&self.probe, &mut self.cpu.charges, nanos as i64);
        self.cpu.total += Duration::from_nanos(nanos);
        let allowance = self.probe.allowance(&self.limits);
        if self.cpu.total < (self.cpu.reviewed + REVIEW_CPU).max(watchdog::SUSPECT_AFTER.min(allowance)) {
            return Ok(());
        }
        let began = Instant::now();
        let verdict = self.review_cpu();
        // A review of many sites takes long. That time is no view's fault, and must not bring on the next review.
        self.probe.uncharged.store(0, Relaxed);
        self.cpu.reviewed = self.cpu.total + began.elapsed() * WORK_PER_REVIEW_TIME;
        verdict
    }

    fn review_cpu(&mut self) -> Result<(), Halt> {
        // A table's work is in proportion to its input, so however long it takes is overload.
        let Some(leader) = self.leader(&self.cpu.charges, |culprit| matches!(culprit, Culprit::Views(_))) else {
            return Ok(());
        };
        let took = Duration::from_nanos(leader.amount);
        let allowance = self.probe.credit.cpu_allowance(self.limits.cpu_limit(self.epoch, &leader.culprit));
        if took <= allowance.max(self.allowance_as_costly(&leader)) {
            if took >= watchdog::SUSPECT_AFTER {
                self.slowest = leader.join.is_none().then(|| (leader.culprit.clone(), took));
                self.suspect(leader.culprit, Evidence::Running);
            }
            return Ok(());
        }
        let (amount, join) = (leader.amount, leader.join);
        let Culprit::Views(views) = self.without_bystanders(leader, &self.cpu.charges) else { return Ok(()) };
        // The other views of an exploding join are slow only because of it.
        let others = self.cpu.charges.iter().filter(|((cause, _), _)| join.is_none() || *cause != join);
        let shares = self.shares(others.map(|((_, site), amount)| (site, *amount)), &BTreeSet::new());
        let others = self.wiring.views().filter(|view| views.binary_search(view).is_err());
        let mut others: Vec<u64> = others.map(|view| shares.get(&view).copied().unwrap_or(0)).collect();
        others.sort_unstable();
        let median = others.get(others.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        if amount > OUTLIER_FACTOR * median { Err(broken(views, TOO_SLOW)) } else { Ok(()) }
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
        let (mut by_site, mut by_join) = (BTreeMap::<&Site, i64>::new(), BTreeMap::<usize, i64>::new());
        for ((join, site), amount) in charges {
            *by_site.entry(site).or_default() += amount;
            if let Some(join) = join {
                *by_join.entry(*join).or_default() += amount;
            }
        }
        let shares = self.shares(by_site.iter().map(|(site, amount)| (*site, *amount)), &BTreeSet::new());
        // A replan does the work of all views, so the sum of its sites says nothing.
        let shares = shares.into_iter().filter(|(view, _)| !view.is_replan());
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

    /// Divides each site's amount equally among its views, but for the `excused`.
    fn shares<'a>(
        &self,
        amounts: impl Iterator<Item = (&'a Site, i64)>,
        excused: &BTreeSet<ViewId>,
    ) -> BTreeMap<ViewId, u64> {
        let mut shares = BTreeMap::<ViewId, i64>::new();
        for (site, amount) in amounts {
            if let Culprit::Views(mut views) = self.wiring.culprit(site) {
                views.retain(|view| !excused.contains(view));
                for view in &views {
                    *shares.entry(*view).or_default() += amount / views.len() as i64;
                }
            }
        }
        shares.into_iter().map(|(view, share)| (view, share.max(0) as u64)).collect()
    }

    /// Of the views of an exploding join, only those that want its rows and spend much on them are to blame.
    fn without_bystanders(&self, leader: Leader, charges: &Charges) -> Culprit {
        let Some(join) = leader.join else { return leader.culprit };
        let is_running = self.probe.exploding.load(Relaxed) == join + 1;
        let samples: Vec<Batch> = if is_running { lock(&self.probe.details).samples.clone() } else { Vec::new() };
        let caused = charges.iter().filter(|((cause, _), _)| *cause == Some(join));
        let shares =
            self.shares(caused.map(|((_, site), amount)| (site, *amount)), &self.wiring.bystanders(join, &samples));
        let most = shares.values().copied().max().unwrap_or(0);
        let views: Vec<ViewId> =
            shares.into_iter().filter(|(_, share)| 2 * share >= most).map(|(view, _)| view).collect();
        if views.is_empty() { leader.culprit } else { Culprit::Views(views) }
    }
}
