//! A live query's state at one epoch: how it is loaded, and how it is brought forward.
//!
//! Workers can read rows only at recent epochs, but they keep changes for a minute. So a query is loaded at any epoch by
//! looking its rows up at the newest one, and taking back the changes in between. That works across an error of the view
//! too, since its rows and its changes both go on without the rows that fail.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::{Claim, supervise};
use freshet_live::{Arrangement, Evaluator, Probe, Stall};
use freshet_protocol::results::{Failure, OnError, ViewError};
use freshet_protocol::{Epoch, TeamId, Timestamp};
use freshet_rows::Changes;
use freshet_rows::lookup::{Collected, Collector, Lookup};
use freshet_uplink::Unread;
use futures::future::Either;
use tokio::time::Instant;

use super::arrangements::SharedArrangement;
use super::memory::{BLAMELESS_BYTES_MAX, Denied, QueryMemory, RETRY_PAUSE, ROOM_WAIT_MAX};
use super::parts::{Parts, WholeEpoch};
use super::threads::acquire;
use super::{LiveQuery, PLAN_BYTES_FREE};
use crate::delta::Filter;
use crate::ring::{Coverage, Run};
use crate::{Deferred, Delta, compute, lock};

/// A light query takes this many bytes of rows on the thread that asks, in under a millisecond.
const INLINE_BYTES_MAX: usize = 32 * 1024;
/// An epoch with up to so many bytes of changes is sorted, or looked through, on the thread that asks. That takes a few
/// milliseconds once, and spares thousands of queries from being woken twice.
const INLINE_EPOCH_BYTES_MAX: usize = 1 << 20;
/// What a query may select from an epoch without claiming the memory.
const UNCLAIMED_BYTES_MAX: usize = 32 * 1024;
/// A change's length and count take about this much, beside its row.
const CHANGE_OVERHEAD_BYTES: usize = 4;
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

/// One epoch of the source.
struct SourceEpoch {
    epoch: Epoch,
    /// Empty if nothing changed.
    changes: Bytes,
    /// It stands for them if only the workers have them.
    deferred: Option<Deferred>,
    arrangement: Option<Arc<SharedArrangement>>,
    error: Option<Arc<ViewError>>,
    skipped_by: Option<TeamId>,
}

impl SourceEpoch {
    fn of(epoch: Epoch, changes: Bytes) -> SourceEpoch {
        SourceEpoch { epoch, changes, deferred: None, arrangement: None, error: None, skipped_by: None }
    }
}

/// What a query needs of one epoch's changes.
enum Selected {
    All(Changes, Option<QueryMemory>),
    /// They take too much memory at once, or there is none for them. They must be selected part by part.
    TooMany(WholeEpoch),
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

/// Collects changes up to a size, and beyond that only measures them.
struct Selection {
    changes: Changes,
    /// Of all that was added, whether or not it was kept.
    bytes: usize,
    bytes_max: usize,
}

impl Selection {
    fn up_to(bytes_max: usize) -> Selection {
        Selection { changes: Changes::default(), bytes: 0, bytes_max }
    }

    fn add(&mut self, row: &[u8], count: i64) {
        self.bytes += row.len() + CHANGE_OVERHEAD_BYTES;
        if self.bytes <= self.bytes_max {
            self.changes.push(row, count);
        }
    }
}

impl LiveQuery {
    /// An epoch's changes of the visible rows that pass the query's lookup and are within a bound. If they are many, their
    /// memory is claimed before they are copied, since thousands of queries may want the same large epoch.
    async fn select(&self, probe: &Arc<Probe>, bound: Option<&[u8]>, source: &SourceEpoch) -> Result<Selected, Halt> {
        let Some(deferred) = &source.deferred else { return self.select_held(probe, bound, source, None).await };
        Box::pin(async {
            let whole = deferred.load().await.ok().flatten().ok_or(Halt::Lost)?;
            self.select_held(probe, bound, &SourceEpoch::of(source.epoch, whole.changes.clone()), Some(whole)).await
        })
        .await
    }

    async fn select_part(&self, probe: &Arc<Probe>, bound: Option<&[u8]>, epoch: Epoch, part: Bytes) -> Changes {
        self.fill(Selection::up_to(usize::MAX), probe, bound, &SourceEpoch::of(epoch, part)).await.changes
    }

    /// `loaded` has the claim for the changes, if the ring does not.
    async fn select_held(
        &self,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
        loaded: Option<Arc<Delta>>,
    ) -> Result<Selected, Halt> {
        let few = self.fill(Selection::up_to(UNCLAIMED_BYTES_MAX), probe, bound, source).await;
        if few.bytes <= UNCLAIMED_BYTES_MAX {
            return Ok(Selected::All(few.changes, None));
        }
        let (bytes, mut memory) = (few.bytes, self.memory());
        drop(few);
        if bytes > BLAMELESS_BYTES_MAX || Box::pin(memory.resize(bytes, ROOM_WAIT_MAX)).await.is_err() {
            let changes = source.changes.clone();
            return Ok(Selected::TooMany(WholeEpoch { changes, selected_bytes: bytes, _loaded: loaded }));
        }
        let all = Selection { changes: Changes::with_capacity(bytes), ..Selection::up_to(usize::MAX) };
        Ok(Selected::All(Box::pin(self.fill(all, probe, bound, source)).await.changes, Some(memory)))
    }

    async fn fill(
        &self,
        mut selection: Selection,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
    ) -> Selection {
        if !self.query.finds_hidden_rows() {
            return self.fill_unfiltered(selection, probe, bound, source).await;
        }
        let few = self.fill_unfiltered(Selection::up_to(UNCLAIMED_BYTES_MAX), probe, None, source).await;
        if few.bytes == 0 {
            return selection;
        }
        let rows = if few.bytes <= UNCLAIMED_BYTES_MAX { few.changes.into_bytes() } else { source.changes.clone() };
        let (query, probe, bound) = (self.query.clone(), probe.clone(), bound.map(<[u8]>::to_vec));
        Box::pin(self.filtering(rows.len(), move || {
            query.select_visible(&probe, bound.as_deref(), &rows, |row, count| selection.add(row, count));
            selection
        }))
        .await
    }

    /// Runs the row filter on so many bytes of rows. It has no supervisor, whose limits would count the hidden ones.
    async fn filtering<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.query.is_light && bytes <= INLINE_BYTES_MAX {
            return work();
        }
        let _share = acquire(self.share()).await;
        compute(usize::MAX, work).await
    }

    /// Takes what the workers found for a lookup, and gives what they would have found among the visible rows.
    async fn without_hidden_rows(&self, lookup: &Lookup, found: Collected) -> Collected {
        if !self.query.finds_hidden_rows() {
            return found;
        }
        let (query, mut collector) = (self.query.clone(), Collector::new(lookup.clone(), self.query.layout.clone()));
        self.filtering(found.rows.as_bytes().len(), move || {
            query.pass_visible(
                |offer| found.rows.iter().for_each(|(row, count)| offer(row, count)),
                |row, count| _ = collector.add(row, count),
            );
            collector.finish()
        })
        .await
    }

    async fn fill_unfiltered(
        &self,
        mut selection: Selection,
        probe: &Arc<Probe>,
        bound: Option<&[u8]>,
        source: &SourceEpoch,
    ) -> Selection {
        let (query, bytes) = (&self.query, source.changes.len());
        let is_large = bytes > INLINE_EPOCH_BYTES_MAX;
        let arranged = source.arrangement.as_ref().zip(probe.key());
        if is_large && let Some((shared, key)) = arranged {
            let arrange = || {
                let (shared, query, rows, key) = (shared.clone(), query.clone(), source.changes.clone(), key.clone());
                compute(bytes, move || _ = shared.cell.get_or_init(|| Arrangement::new(rows, &query.layout, &key)))
            };
            Box::pin(shared.filled.get_or_init(arrange)).await;
        } else if is_large {
            let (query, probe, bound, rows) =
                (query.clone(), probe.clone(), bound.map(<[u8]>::to_vec), source.changes.clone());
            let look_through = move || {
                probe.select((&query.lookup, &query.layout), bound.as_deref(), (&rows, None), |row, n| {
                    selection.add(row, n)
                });
                selection
            };
            let _turns = Box::pin(self.shared.live.threads.begin(self.share())).await;
            return Box::pin(compute(bytes, look_through)).await;
        }
        let arrangement = arranged.map(|(shared, key)| {
            shared.cell.get_or_init(|| Arrangement::new(source.changes.clone(), &query.layout, key))
        });
        probe.select((&query.lookup, &query.layout), bound, (&source.changes, arrangement), |row, n| {
            selection.add(row, n)
        });
        selection
    }

    /// The source's error as the subscribers may see it. Its value may be of a row that is hidden from them.
    fn shown(&self, error: &Arc<ViewError>) -> Arc<ViewError> {
        if self.identity.0.row_filter.is_some() { error.without_value().into() } else { error.clone() }
    }

    /// The source's epoch `after`, without its changes, and its epochs from there up to `upto`. They are recalled if need be.
    async fn source_epochs(
        &self,
        after: Epoch,
        upto: Epoch,
        probe: &Probe,
    ) -> Result<(SourceEpoch, Vec<SourceEpoch>), Halt> {
        let first = SourceEpoch::of(after, Bytes::new());
        loop {
            let news = {
                let state = &mut *self.source.state();
                if let Some(end) = state.ring.end().filter(|end| end.last < upto) {
                    return Err(Halt::Ended(end.failure.clone()));
                }
                match state.ring.coverage(after) {
                    _ if after == upto => return Ok((first, Vec::new())),
                    Coverage::Lost => return Err(Halt::Lost),
                    // The source has a backlog, so the workers have newer rows than its ring has changes.
                    _ if state.ring.head() < upto => Either::Left(self.shared.visible.subscribe()),
                    Coverage::Missing => {
                        self.shared.recall.want_changes(&self.source, state, after);
                        Either::Right(self.source.recalled.subscribe())
                    }
                    Coverage::Held => {
                        let (mut deferred, mut from) = (BTreeMap::new(), after);
                        while let Some(epoch) = state.ring.first_unheld(from, upto) {
                            let part = Deferred::new(&self.shared, &self.source, state, epoch, &Filter::default());
                            deferred.insert(epoch, part.for_live_query());
                            from = epoch;
                        }
                        let (ring, arrangements) = (&state.ring, &mut state.arrangements);
                        let mut changed = ring.held_between(after, upto).peekable();
                        let epochs = (after.0 + 1..=upto.0).map(Epoch).map(|epoch| {
                            let changes = changed.next_if(|(at, _)| *at == epoch).map(|(_, rows)| rows.clone());
                            let (changes, memory) = (changes.unwrap_or_default(), &self.shared.memory.main);
                            let arrangement =
                                probe.key().and_then(|key| arrangements.get(key, epoch, changes.len(), memory));
                            SourceEpoch {
                                epoch,
                                changes,
                                deferred: deferred.remove(&epoch),
                                arrangement,
                                error: ring.error_at(epoch).map(|error| self.shown(error)),
                                skipped_by: ring.skipped_by(epoch).cloned(),
                            }
                        });
                        let error = ring.error_at(after).map(|error| self.shown(error));
                        let first = SourceEpoch { error, skipped_by: ring.skipped_by(after).cloned(), ..first };
                        return Ok((first, epochs.collect()));
                    }
                }
            };
            match news {
                Either::Left(mut published) => published.changed().await.ok(),
                Either::Right(mut recalled) => recalled.changed().await.ok(),
            };
        }
    }

    /// The lookup's rows, or the source's error, at some epoch from `least` on.
    async fn read(
        &self,
        lookup: &Lookup,
        mut least: Epoch,
        on_error: OnError,
    ) -> Result<(Epoch, Result<Collected, ViewError>), Halt> {
        let (definition, defined_in) = &*self.identity;
        loop {
            let route = {
                let state = self.source.state();
                state.ring.end().map_or(Ok(state.route.clone()), |end| Err(Halt::Ended(end.failure.clone())))?
            };
            let (source, teams) = (std::slice::from_ref(&self.source), route.teams().collect::<Vec<_>>());
            let readable = self.shared.until_readable(std::slice::from_ref(&route), least);
            let Some(at) = self.shared.recall.unless_rerouted(source, &teams, readable).await else { continue };
            let Ok(version) = self.shared.catalogs.newest().await else { continue };
            // Its rows may look different by now. The subscribers plan again when they see the query end.
            if version.catalog.defined_in(definition.source.into()) != *defined_in {
                return Err(Halt::Ended(Failure::dropped(self.source.id)));
            }
            let asked = self.query.for_workers(lookup);
            let wanted = (&*asked, &self.query.visible);
            let find = async {
                match self.shared.look_up(&version, definition.source, wanted, at.clone(), Some(&route), on_error).await
                {
                    Some((epoch, Ok(found))) => (epoch, Ok(Box::pin(self.without_hidden_rows(lookup, found)).await)),
                    Some(found) => found,
                    None => self.shared.scan(self, route, lookup, at.epoch, on_error).await,
                }
            };
            let Some(found) = self.shared.recall.unless_rerouted(source, &teams, find).await else { continue };
            match found {
                (epoch, Ok(found)) => return Ok((epoch, Ok(found))),
                (epoch, Err(Unread::InError(error))) => return Ok((epoch, Err(error))),
                (_, Err(Unread::Failed(failure))) => return Err(Halt::Ended(failure)),
                (epoch, Err(Unread::TooOld)) => least = epoch.next(),
            }
        }
    }

    /// The value of `now()` at an epoch.
    fn time_of(&self, epoch: Epoch) -> Timestamp {
        let sealed = self.query.follows_time.then(|| self.shared.uplink.cluster().at_or_before(epoch));
        sealed.flatten().map_or(Timestamp(0), |sealed| sealed.time)
    }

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
