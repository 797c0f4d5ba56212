//! A live query's state at one epoch: how it is loaded, and how it is brought forward.
//!
//! Workers can read rows only at recent epochs, but they keep changes for a minute. So a query is loaded at any epoch by
//! looking its rows up at the newest one, and taking back the changes in between. That works across an error of the view
//! too, since its rows and its changes both go on without the rows that fail.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use freshet_limits::{Claim, supervise};
use freshet_live::{Evaluator, Probe, Stall};
use freshet_protocol::results::{Failure, OnError, ViewError};
use freshet_protocol::{Epoch, TeamId};
use freshet_rows::Changes;
use freshet_rows::lookup::Collected;
use tokio::time::Instant;

use super::memory::{BLAMELESS_BYTES_MAX, Denied, QueryMemory, RETRY_PAUSE, ROOM_WAIT_MAX};
use super::parts::{Parts, WholeEpoch};
use super::selection::Selected;
use super::source::SourceEpoch;
use super::{LiveQuery, PLAN_BYTES_FREE};
use crate::ring::Run;
use crate::{compute, lock};

/// A light query takes this many bytes of rows on the thread that asks, in under a millisecond.
pub(super) const INLINE_BYTES_MAX: usize = 32 * 1024;
/// For loading a query, or for one epoch's changes.
const STEP_TIME_MAX: Duration = Duration::from_secs(10);
/// A query may use half of a thread. It is ended when it has used this much more than that.
const TIME_DEBT_MAX: Duration = Duration::from_secs(10);
/// The least that a query holds beside its rows: its plan, its programs and its channel.
const QUERY_BYTES: usize = 4096;
/// When a window is too short as soon as it is loaded, the next is this many times as long.
const WINDOW_GROWTH: u64 = 4;

/// Why an instance can't be had at an epoch.
pub(super) enum Halt {
    /// The source's changes do not reach back that far or are too many, or the instance was given up for a passing lack of memory.
    Lost,
    /// All its subscribers have left.
    Abandoned,
    /// The query can't go on at all.
    Ended(Failure),
}

pub(super) struct Instance {
    pub epoch: Epoch,
    /// The fork whose changes it has taken in, if that has skipped the epoch. Only the same fork's lead on from there.
    skipped_by: Option<TeamId>,
    /// The source's error at that epoch, or else the query's own.
    pub error: Option<Arc<ViewError>>,
    /// `None` if it was loaded while its source was in error, and so has no rows.
    evaluator: Option<Box<Evaluator>>,
    own_error: Option<Arc<ViewError>>,
    /// The result counts as empty meanwhile, whether or not there is an evaluator. So all instances of a query give the
    /// same changes, and a subscriber's delta can be pieced together from those of several.
    is_source_in_error: bool,
    probe: Arc<Probe>,
    memory: QueryMemory,
    /// When the time that it has used on other threads will have been paid for.
    solvent_at: Instant,
    /// How long it has waited for other threads and run on them, since it last began to catch up.
    delay: Duration,
}

impl Instance {
    pub async fn load(live: &LiveQuery, epoch: Epoch) -> Result<Instance, Halt> {
        let mut instance = Instance {
            epoch,
            skipped_by: None,
            error: None,
            evaluator: None,
            own_error: None,
            is_source_in_error: false,
            probe: live.query.probe(false).into(),
            memory: live.memory(),
            solvent_at: Instant::now(),
            delay: Duration::ZERO,
        };
        let (mut lookup, mut on_error) = (live.query.lookup.clone(), OnError::Refuse);
        loop {
            let (read_at, found) = live.read(&lookup, epoch, on_error).await?;
            instance.memory.force(found.as_ref().map_or(0, |found| found.rows.as_bytes().len()));
            let has_bound = found.as_ref().is_ok_and(|found| found.bound.is_some());
            instance.probe = live.query.probe(has_bound).into();
            let (then, since) = live.source_epochs(epoch, read_at, &instance.probe).await?;
            // The rows that were read are true, so they can't be taken back by the changes of a fork that has skipped them.
            if since.last().is_some_and(|read| read.skipped_by.is_some()) {
                return Err(Halt::Lost);
            }
            instance.skipped_by = then.skipped_by;
            let Collected { mut rows, bound } = match (found, then.error) {
                (Err(error), _) if read_at == epoch => {
                    return Ok(Instance {
                        error: Some(live.shown(&error.into())),
                        is_source_in_error: true,
                        ..instance
                    });
                }
                (_, Some(error)) => {
                    instance.memory.force(0);
                    return Ok(Instance { error: Some(error), is_source_in_error: true, ..instance });
                }
                // The error began after the epoch wanted.
                (Err(_), None) if live.source.state().ring.errors_are_barriers() => return Err(Halt::Lost),
                (Err(_), None) => {
                    on_error = OnError::GiveRemainingRows;
                    continue;
                }
                (Ok(found), None) => found,
            };
            for later in since.iter().rev() {
                match live.select(&instance.probe, bound.as_deref(), later).await? {
                    Selected::All(changes, _memory) => rows.extend(changes.iter().map(|(row, count)| (row, -count))),
                    Selected::TooMany(whole) => {
                        rows = Box::pin(instance.take_back_in_parts(live, rows, bound.as_deref(), whole)).await?;
                    }
                }
                instance.memory.resize(rows.as_bytes().len(), ROOM_WAIT_MAX).await.map_err(|why| live.denied(why))?;
            }
            let (query, time) = (live.query.clone(), live.time_of(epoch));
            let started = instance.run(live, rows.as_bytes().len(), move || {
                rows = rows.consolidate();
                Evaluator::new(query, Collected { rows, bound }, time).map(Box::new)
            });
            match started.await? {
                Ok(evaluator) => {
                    instance.put_back(live, evaluator).await?;
                    instance.error = instance.own_error.clone();
                    return Ok(instance);
                }
                Err(Stall::WindowTooShort) => {
                    lookup.limit = lookup.limit.map(|rows| rows.saturating_mul(WINDOW_GROWTH))
                }
                Err(Stall::Failed(error)) => return Err(live.too_costly(&error.message)),
            }
        }
    }

    /// One that begins at its epoch.
    pub fn empty_run(&self) -> Run {
        let mut run = Run::default();
        run.skips.push(self.epoch, self.skipped_by.clone());
        run
    }

    /// Returns the result's changes on the way, and their memory. It stops short once they have `bytes_max`. After an error
    /// the instance is of no use.
    pub async fn advance(&mut self, live: &LiveQuery, upto: Epoch, bytes_max: usize) -> Result<(Run, Claim), Halt> {
        let (mut run, mut memory) = (self.empty_run(), live.shared.memory.main.claim());
        self.delay = Duration::ZERO;
        while self.epoch < upto {
            let probe = self.probe.clone();
            let (own, later) = live.source_epochs(self.epoch, upto, &probe).await?;
            if own.skipped_by != self.skipped_by {
                return Err(Halt::Lost);
            }
            for source in later {
                self.skipped_by = source.skipped_by.clone();
                let changes = self.step(live, &source).await?;
                if self.delay > super::costs::LATE_AFTER {
                    *lock(&live.shared.live.last_late) = Some(Instant::now());
                }
                // The step may have loaded it afresh, by another team's changes.
                if self.skipped_by != source.skipped_by {
                    return Err(Halt::Lost);
                }
                run.skips.push(source.epoch, source.skipped_by);
                if !changes.is_empty() {
                    memory.force(memory.bytes() + changes.as_bytes().len());
                    run.changes.push((source.epoch, changes.into_bytes()));
                }
                let error = source.error.or_else(|| self.own_error.clone());
                if error != self.error {
                    run.errors.insert(source.epoch, error.clone());
                }
                self.error = error;
                self.epoch = source.epoch;
                if memory.bytes() >= bytes_max {
                    return Ok((run, memory));
                }
                // The remaining epochs come with the arrangements of the old probe.
                if !Arc::ptr_eq(&probe, &self.probe) {
                    break;
                }
            }
        }
        Ok((run, memory))
    }

    /// Takes in the next epoch, and returns the changes of the result.
    async fn step(&mut self, live: &LiveQuery, source: &SourceEpoch) -> Result<Changes, Halt> {
        if !self.is_source_in_error && source.error.is_none() {
            return self.apply(live, source).await;
        }
        let old = Box::pin(self.result(live)).await?;
        Box::pin(self.apply(live, source)).await?;
        self.is_source_in_error = source.error.is_some();
        Ok(Box::pin(difference(old, Box::pin(self.result(live)).await?)).await)
    }

    /// As [`Instance::step`], but the changes are right only if the source is in error at neither epoch.
    async fn apply(&mut self, live: &LiveQuery, source: &SourceEpoch) -> Result<Changes, Halt> {
        let Some(evaluator) = &self.evaluator else {
            return if source.error.is_some() {
                Ok(Changes::default())
            } else {
                Box::pin(self.reload(live, source.epoch)).await
            };
        };
        let (changes, _memory) = match live.select(&self.probe, evaluator.bound(), source).await? {
            Selected::All(changes, memory) => (changes, memory),
            Selected::TooMany(whole) => {
                let is_huge = whole.changes.len() > live.shared.memory.merged_bytes_max();
                return match Box::pin(self.apply_in_parts(live, source.epoch, whole)).await {
                    // Starting afresh costs less than being ended for so large an epoch.
                    Err(Halt::Ended(_)) if is_huge => Err(Halt::Lost),
                    outcome => outcome,
                };
            }
        };
        if changes.is_empty() && !live.query.follows_time {
            return Ok(changes);
        }
        let (mut evaluator, time) = (self.evaluator.take().expect("it was just there"), live.time_of(source.epoch));
        let applied = self.run(live, changes.as_bytes().len(), move || (evaluator.apply(changes, time), evaluator));
        let (outcome, evaluator) = applied.await?;
        self.put_back(live, evaluator).await?;
        match outcome {
            Ok(changes) => Ok(changes),
            Err(Stall::WindowTooShort) => Box::pin(self.reload(live, source.epoch)).await,
            Err(Stall::Failed(error)) => Err(live.too_costly(&error.message)),
        }
    }

    /// As [`Instance::apply`], a few changes at a time. The removals come first, so that no key is ever there twice.
    async fn apply_in_parts(&mut self, live: &LiveQuery, epoch: Epoch, whole: WholeEpoch) -> Result<Changes, Halt> {
        let mut evaluator = self.evaluator.take().expect("it has rows");
        // At most all its rows are replaced, unless it grows. The changes are held twice while they are netted.
        let expected_bytes = 2 * whole.selected_bytes.min(2 * evaluator.bytes());
        let mut step = live.shared.live.large_steps.begin(&live.shared.memory, expected_bytes).await;
        let (mut parts, mut output, time) = (Parts::new(whole, -1), Changes::default(), live.time_of(epoch));
        let mut is_too_short = false;
        while !is_too_short && let Some((part, _memory)) = parts.next(&live.shared).await? {
            let changes = live.select_part(&self.probe, evaluator.bound(), epoch, part).await;
            let applied = self.run(live, changes.as_bytes().len(), move || (evaluator.apply(changes, time), evaluator));
            let outcome;
            (outcome, evaluator) = applied.await?;
            match outcome {
                Ok(changes) => output.append(&changes),
                Err(Stall::WindowTooShort) => is_too_short = true,
                Err(Stall::Failed(error)) => return Err(live.too_costly(&error.message)),
            }
            self.follow_bound(live, &evaluator);
            self.memory.force(evaluator.bytes());
            step.cover(output.as_bytes().len());
            if self.memory.bytes() > self.memory.bytes_max() {
                return Err(live.out_of_memory());
            }
        }
        drop(parts);
        self.put_back(live, evaluator).await?;
        if is_too_short {
            output.append(&Box::pin(self.reload(live, epoch)).await?);
        }
        step.cover(2 * output.as_bytes().len());
        Ok(compute(output.as_bytes().len(), move || output.consolidate()).await)
    }

    /// Takes an epoch's changes back from the rows that are being loaded. The additions go first, so that the rows are never
    /// more than before or after that epoch.
    async fn take_back_in_parts(
        &mut self,
        live: &LiveQuery,
        mut rows: Changes,
        bound: Option<&[u8]>,
        whole: WholeEpoch,
    ) -> Result<Changes, Halt> {
        let _step = live.shared.live.large_steps.begin(&live.shared.memory, 0).await;
        let (mut parts, mut net_bytes) = (Parts::new(whole, 1), rows.as_bytes().len());
        let consolidate = |rows: Changes| compute(rows.as_bytes().len(), move || rows.consolidate());
        while let Some((part, _memory)) = parts.next(&live.shared).await? {
            let changes = live.select_part(&self.probe, bound, self.epoch, part).await;
            rows.extend(changes.iter().map(|(row, count)| (row, -count)));
            if rows.as_bytes().len() > net_bytes + BLAMELESS_BYTES_MAX {
                rows = consolidate(rows).await;
                net_bytes = rows.as_bytes().len();
            }
            self.memory.force(rows.as_bytes().len());
            if net_bytes > self.memory.bytes_max() {
                return Err(Halt::Lost);
            }
        }
        Ok(consolidate(rows).await)
    }

    /// Puts a new instance at the next epoch in its place, and returns the difference between their results.
    async fn reload(&mut self, live: &LiveQuery, epoch: Epoch) -> Result<Changes, Halt> {
        let old = self.result(live).await?;
        let loaded = Instance::load(live, epoch).await?;
        *self = Instance { error: self.error.take(), solvent_at: self.solvent_at.max(loaded.solvent_at), ..loaded };
        Ok(difference(old, self.result(live).await?).await)
    }

    /// The query's rows. There are none while its source is in error.
    pub async fn result(&mut self, live: &LiveQuery) -> Result<Changes, Halt> {
        let Some(mut evaluator) = self.evaluator.take_if(|_| !self.is_source_in_error) else {
            return Ok(Changes::default());
        };
        let (rows, evaluator) = self.run(live, evaluator.bytes(), move || (evaluator.result(), evaluator)).await?;
        self.evaluator = Some(evaluator);
        Ok(rows)
    }

    /// Takes in an evaluator that has changed.
    async fn put_back(&mut self, live: &LiveQuery, mut evaluator: Box<Evaluator>) -> Result<(), Halt> {
        let bytes = live.query.bytes.clamp(QUERY_BYTES, PLAN_BYTES_FREE) + evaluator.bytes();
        self.memory.resize(bytes, ROOM_WAIT_MAX).await.map_err(|why| live.denied(why))?;
        self.memory.establish(&mut lock(&live.rows));
        self.follow_bound(live, &evaluator);
        self.own_error = evaluator.error().map(Arc::new);
        self.evaluator = Some(evaluator);
        Ok(())
    }

    fn follow_bound(&mut self, live: &LiveQuery, evaluator: &Evaluator) {
        if live.query.probes_by_bound() && evaluator.bound().is_some() != self.probe.has_bound() {
            self.probe = live.query.probe(evaluator.bound().is_some()).into();
        }
    }

    /// Runs the reader's expressions on so many bytes of rows. A panic ends only this query.
    async fn run<T: Send + 'static>(
        &mut self,
        live: &LiveQuery,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Halt> {
        if live.query.is_light && bytes <= INLINE_BYTES_MAX {
            return catch_unwind(AssertUnwindSafe(work)).map_err(|_| live.met_a_bug());
        }
        Box::pin(self.run_supervised(live, work)).await
    }

    async fn run_supervised<T: Send + 'static>(
        &mut self,
        live: &LiveQuery,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Halt> {
        enum Excess {
            Time,
            Memory,
            /// Others have taken the memory that it needs.
            Crowded,
            Abandoned,
        }
        let asked = Instant::now();
        let turns = live.shared.live.threads.begin(live.share()).await;
        let followers = live.followers.clone();
        if followers.load(SeqCst) == 0 {
            return Err(Halt::Abandoned);
        }
        let (shared, mut memory) = (live.shared.clone(), live.memory());
        let supervised = tokio::task::spawn_blocking(move || {
            let turns = Rc::new(RefCell::new(turns));
            let own_turns = turns.clone();
            let check = move |held: usize| {
                let overdraws = held > BLAMELESS_BYTES_MAX.max(memory.bytes())
                    && !shared.memory.can_overdraw_by(held - memory.bytes());
                memory.force(held);
                if held > memory.bytes_max() || overdraws && memory.is_to_blame() {
                    return Err(Excess::Memory);
                }
                if overdraws {
                    return Err(Excess::Crowded);
                }
                if followers.load(SeqCst) == 0 {
                    return Err(Excess::Abandoned);
                }
                let mut turns = own_turns.borrow_mut();
                turns.give_way();
                if turns.spent() > STEP_TIME_MAX { Err(Excess::Time) } else { Ok(()) }
            };
            (supervise(check, work), turns.borrow().spent())
        });
        let (outcome, spent) = supervised.await.map_err(|_| live.met_a_bug())?;
        let now = Instant::now();
        self.delay += now - asked;
        lock(&live.cost).add(spent);
        self.solvent_at = self.solvent_at.max(now - spent) + 2 * spent;
        match outcome {
            Ok(result) if self.solvent_at <= now + 2 * TIME_DEBT_MAX => Ok(result),
            Ok(_) | Err(Excess::Time) => Err(live.too_costly("it takes more time than a gateway has for one query")),
            Err(Excess::Memory) => Err(live.out_of_memory()),
            Err(Excess::Abandoned) => Err(Halt::Abandoned),
            Err(Excess::Crowded) => {
                tokio::time::sleep(RETRY_PAUSE + 2 * spent).await;
                Err(Halt::Lost)
            }
        }
    }
}

/// The changes that make one result into another.
async fn difference(old: Changes, new: Changes) -> Changes {
    let bytes = old.as_bytes().len() + new.as_bytes().len();
    compute(bytes, move || Changes::net(new.iter().chain(old.iter().map(|(row, count)| (row, -count))))).await
}

impl LiveQuery {
    fn ended(&self, code: &str, why: &str) -> Halt {
        let message = format!("the live query \"{}\" was ended: {why}", self.identity.0.name);
        Halt::Ended(Failure::stopped(self.source.id, code, &message))
    }

    fn too_costly(&self, why: &str) -> Halt {
        self.ended("query_too_costly", &format!("{why}; narrow it, or make a materialized view of it"))
    }

    fn out_of_memory(&self) -> Halt {
        self.too_costly(super::lookups::TOO_MANY_ROWS)
    }

    fn denied(&self, why: Denied) -> Halt {
        match why {
            Denied::TooCostly => self.out_of_memory(),
            Denied::Crowded => Halt::Lost,
        }
    }

    fn met_a_bug(&self) -> Halt {
        self.ended("internal_error", "it met a bug, which the gateway has logged")
    }
}
