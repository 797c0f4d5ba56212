//! A worker's engine: one [`Lane`] for each thread, each with a fixed share of the vnodes.
//!
//! Lanes share nothing and meet only in the payloads, just as workers do. So the number of threads leaves no trace in
//! records, sections or answers.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_operators::sizes::Sizes;
use freshet_plan::Catalog;
use freshet_protocol::engine::{ConcurrentReader, Engine, Halt, Layout, Load, Meter, Next, Watchdog};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::kept::KeptId;
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::runs::{Capture, RunChange, RunJob, RunReader};
use freshet_protocol::step::{Fuel, Remaining, Step};
use freshet_protocol::trace::{Hotspot, VnodeLoad};
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, ObjectKey, Stage, TeamId, VNODES, ViewId, Vnode};
use freshet_state::Unreadable;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::blame::{LaneWatchdog, Limits, thread_cpu_time};
use crate::call_order::CallOrder;
use crate::lane::{Lane, room_beside};
use crate::lean_catalog::LeanCatalog;
use crate::shared_sources::SharedSources;
use crate::source::Reading;
use crate::{answer, digest, loading, lookup, meter};

/// Expressions and chains of stateless nodes are evaluated by recursion.
const STACK_BYTES: usize = 64 << 20;
/// A stage may allocate this much beyond the budget. The rest of what the process may take is for finding out that it has.
const STAGE_SLACK_BYTES: u64 = 32 << 20;
/// But it may always have a quarter of the budget and this much, so that an ordinary epoch fits even the smallest worker.
const SMALL_WORKER_SLACK_BYTES: u64 = 96 << 20;
/// A stage's input takes from its room as far as it is larger than this, but leaves it the second amount.
const UNCOUNTED_INPUT_BYTES: u64 = 32 << 20;
const STAGE_ROOM_BYTES_MIN: u64 = 32 << 20;
/// The views' recent changes may take this fraction of the budget. Older ones go to the local disk, and into no checkpoint.
const HISTORY_SHARE: u64 = 5;
const HISTORY_BYTES_MIN: u64 = 1 << 20;

pub struct Dataflow {
    /// Its disk, and whether that was last told of any backlog.
    disk: Option<(Arc<dyn RunReader>, bool)>,
    /// The team whose part of the catalog it computes.
    team: TeamId,
    catalog: LeanCatalog,
    pub(crate) lanes: Vec<Lane>,
    order: CallOrder,
    /// A thread for each lane but the first.
    pool: Option<ThreadPool>,
    /// The last reading. Taking one visits every node, which an idle worker need not do.
    meter: Meter,
    memory_budget: u64,
    /// What each lane may keep in memory, if this is the only engine of its process.
    lane_state_bytes: u64,
    /// As [`Engine::share_memory`].
    memory_share: f64,
    shared_sources: SharedSources,
    /// As [`Engine::take_awaited_cpu_time`].
    awaited_cpu_time: Duration,
    is_swapping: fn() -> bool,
    /// As [`Dataflow::find_costly`].
    costly: Option<ViewId>,
}

impl Dataflow {
    /// `memory_budget` is in bytes, over all threads.
    pub fn new(threads: usize, memory_budget: u64) -> Self {
        assert!(threads > 0, "a dataflow needs a thread");
        let pool = ThreadPoolBuilder::new().num_threads(threads - 1).stack_size(STACK_BYTES);
        let pool = (threads > 1).then(|| pool.thread_name(|_| "lane".into()).build().expect("threads can be started"));
        Self {
            disk: None,
            team: TeamId::default(),
            catalog: LeanCatalog::default(),
            lanes: (0..threads).map(|_| Lane::new(memory_budget / threads as u64)).collect(),
            order: CallOrder::default(),
            pool,
            meter: Meter::default(),
            memory_budget,
            lane_state_bytes: u64::MAX,
            memory_share: 1.0,
            shared_sources: SharedSources::default(),
            awaited_cpu_time: Duration::ZERO,
            is_swapping: || false,
            costly: None,
        }
    }

    /// Tells it how to find out whether some of its memory is in a swap file.
    #[must_use]
    pub fn swapping_if(self, is_swapping: fn() -> bool) -> Self {
        Self { is_swapping, ..self }
    }

    /// Has it compute this team's views in place of the default team's.
    #[must_use]
    pub fn in_team(self, team: TeamId) -> Self {
        Self { team, ..self }
    }

    /// Has each thread leave what is beyond this fuel for a later step. Without it only the input is ever divided.
    pub fn set_fuel(&mut self, fuel: Fuel) {
        assert!(!fuel.is_empty(), "a step without fuel would get nowhere");
        for lane in &mut self.lanes {
            lane.fuel = fuel;
        }
    }

    /// For tests: has its operators work with other sizes of shards and chunks than usual.
    pub fn set_sizes(&mut self, sizes: Sizes) {
        self.lanes.iter_mut().for_each(|lane| lane.sizes = sizes);
    }

    /// Lets state that would take the engine past `budget` bytes go to sorted runs, which it reads through `reader`.
    /// Without this, all state stays in memory. Call it before anything is loaded.
    pub fn spill_beyond(&mut self, budget: u64, reader: Arc<dyn RunReader>) {
        self.disk = Some((Arc::clone(&reader), false));
        let share = budget / self.lanes.len() as u64;
        self.lane_state_bytes = share;
        let history_bytes = (budget / HISTORY_SHARE).max(HISTORY_BYTES_MIN) / self.lanes.len() as u64;
        for lane in &mut self.lanes {
            lane.spill_beyond(share, history_bytes, Arc::clone(&reader));
        }
    }

    /// Has the engine measure what its views really use, and halt for one that takes more than `cpu_limit` in an epoch
    /// or outgrows the budget. Memory is counted only under a [`freshet_limits::CountingAllocator`], and CPU time only
    /// while somebody inspects the [`Engine::watchdog`].
    ///
    /// An epoch can't be divided, so one that is merely large may pass the budget by up to `overdraft` bytes.
    #[must_use]
    pub fn supervised(self, cpu_limit: Duration, overdraft: u64) -> Self {
        let limits = Limits::new(cpu_limit, self.lanes.len()).with_overdraft(overdraft);
        self.under(limits)
    }

    /// As [`Dataflow::supervised`], on a simulated processor that takes `step` from one interruption point to the next.
    pub(crate) fn supervised_in_steps(self, cpu_limit: Duration, step: Duration) -> Self {
        let limits = Limits::new(cpu_limit, self.lanes.len()).simulated(step);
        self.under(limits)
    }

    /// For a simulation: has the next stage halt as if this view had taken too much CPU time, if it runs here.
    pub fn find_costly(&mut self, view: ViewId) {
        self.costly = Some(view);
    }

    /// The CPU time that the supervised lanes have spent on epochs, and on reviewing those.
    pub(crate) fn cpu_time(&self) -> (Duration, Duration) {
        let all: u64 = self.lanes.iter().map(|lane| lane.probe.cpu_nanos()).sum();
        let reviews = self.lanes.iter().map(|lane| lane.probe.review_nanos()).sum();
        (Duration::from_nanos(all.saturating_sub(reviews)), Duration::from_nanos(reviews))
    }

    fn under(mut self, limits: Limits) -> Self {
        let limits = Arc::new(limits);
        for lane in &mut self.lanes {
            lane.limits = Some(limits.clone());
        }
        self
    }

    /// Runs a stage of an epoch on every lane. One that halts interrupts the others. `input_bytes` are its slices or payloads.
    fn run_stage(
        &mut self,
        epoch: Epoch,
        input_bytes: usize,
        task: impl Fn(usize, &mut Lane) -> Result<Next, Halt> + Sync,
    ) -> Result<Next, Halt> {
        let limits = self.lanes[0].limits.clone();
        if let Some(limits) = &limits {
            let is_frugal = self.lanes[0].is_frugal();
            let room = room_beside(self.meter.resident_bytes, self.memory_budget)
                .saturating_add(STAGE_SLACK_BYTES)
                .max(self.memory_budget / 4 + SMALL_WORKER_SLACK_BYTES);
            let input_bytes = if is_frugal { 0 } else { input_bytes as u64 };
            limits.begin_stage(room_beside_input(room, input_bytes), self.team.is_fork(), is_frugal);
        }
        let mut steps = self.each_at_once(|index, lane| {
            let step = task(index, lane);
            if let (Err(_), Some(limits)) = (&step, &limits) {
                limits.interrupted.store(true, Relaxed);
            }
            step
        });
        self.awaited_cpu_time += limits.as_ref().map_or(Duration::ZERO, |limits| limits.take_cpu_time_in_turns());
        // The first halt is the one that is reported, and it must be the cause of the others.
        steps.sort_by_key(|step| matches!(step, Err(Halt::Interrupted)));
        let (circuit, is_fork) = (&self.lanes[0].circuit, self.team.is_fork());
        let may_fork =
            |view: &_| circuit.sinks.contains_key(view) && (!is_fork || circuit.wiring.serves_others_than(&[*view]));
        let costly = self.costly.take().filter(may_fork);
        steps.extend(costly.map(|view| Err(Halt::Costly(Fork { views: vec![view], cause: ForkCause::Cpu }))));
        let step = join_steps(steps).inspect(|next| self.order.advance(epoch, next));
        match step {
            Ok(_) if self.lanes[0].is_open(epoch) => {}
            Ok(_) => self.shared_sources.finish(&mut self.lanes, epoch),
            Err(_) => self.shared_sources.withdraw_all(),
        }
        step
    }

    fn share_catalog(&mut self) {
        self.shared_sources.withdraw_all();
        self.lanes.iter_mut().for_each(|lane| lane.set_catalog(self.catalog.decoded.clone()));
    }

    /// Runs a task other than a stage on every lane. While memory is swapped they go one after another, since they would
    /// otherwise evict each other's pages. In a stage they take turns by themselves.
    fn each<T: Send>(&mut self, task: impl Fn(usize, &mut Lane) -> T + Sync) -> Vec<T> {
        if (self.is_swapping)() {
            return self.lanes.iter_mut().enumerate().map(|(index, lane)| task(index, lane)).collect();
        }
        self.each_at_once(task)
    }

    /// Runs the first lane on this thread, and the others on the pool.
    fn each_at_once<T: Send>(&mut self, task: impl Fn(usize, &mut Lane) -> T + Sync) -> Vec<T> {
        let (first, others) = self.lanes.split_first_mut().expect("there is a lane");
        let Some(pool) = &self.pool else { return vec![task(0, first)] };
        let timed = |index, lane: &mut Lane| {
            let began = thread_cpu_time();
            (task(index, lane), thread_cpu_time() - began)
        };
        let (task, mut results) = (&timed, others.iter().map(|_| None).collect::<Vec<_>>());
        let first = pool.in_place_scope(|scope| {
            for ((lane, result), index) in others.iter_mut().zip(&mut results).zip(1..) {
                scope.spawn(move |_| *result = Some(task(index, lane)));
            }
            task(0, first)
        });
        let (results, times): (Vec<T>, Vec<Duration>) =
            std::iter::once(first).chain(results.into_iter().flatten()).unzip();
        self.awaited_cpu_time += times.iter().max().map_or(Duration::ZERO, |busiest| *busiest - times[0]);
        results
    }
}

/// What is left of a stage's room, given that its input is in memory too.
fn room_beside_input(room: u64, input_bytes: u64) -> u64 {
    room.saturating_sub(input_bytes.saturating_sub(UNCOUNTED_INPUT_BYTES)).max(STAGE_ROOM_BYTES_MIN)
}

/// Runs something that reads state, and fails if a sorted run that it needs is gone or damaged in the store too.
fn reading<T>(task: impl FnOnce() -> T) -> Result<T, Halt> {
    catch_unwind(AssertUnwindSafe(task)).map_err(|panic| match panic.downcast::<Unreadable>() {
        Ok(unreadable) => Halt::Malformed(unreadable.0),
        Err(panic) => resume_unwind(panic),
    })
}

/// An operator keeps its keys on consecutive vnodes, or on those at a stride that is a power of two. The factor was searched
/// for to spread both kinds evenly.
fn lane_of(vnode: Vnode, lanes: usize) -> usize {
    vnode.index() * 767 % VNODES * lanes / VNODES
}

/// Every lane has a copy of the shared vnode.
fn is_for_lane(load: &Load, index: usize, lanes: usize) -> bool {
    load.vnode == Vnode::SHARED || lane_of(load.vnode, lanes) == index
}

/// Payloads concatenate.
fn join_steps(steps: Vec<Result<Next, Halt>>) -> Result<Next, Halt> {
    let (mut sends, mut late, mut remaining) = (Vec::new(), 0, Remaining::Nothing);
    for step in steps {
        let step = step?;
        remaining = remaining.max(step.remaining());
        match step {
            Next::Send(payloads, _) => sends.push(payloads),
            Next::Done { late_rows, .. } => late += late_rows,
        }
    }
    Ok(match &sends[..] {
        [] => Next::Done { late_rows: late, remaining },
        [_] => Next::Send(sends.remove(0), remaining),
        [first, ..] => {
            let join = |rank: usize| sends.iter().map(|payloads| &payloads[rank][..]).collect::<Vec<_>>().concat();
            Next::Send((0..first.len()).map(|rank| join(rank).into()).collect(), remaining)
        }
    })
}

impl Engine for Dataflow {
    fn restart(&mut self, layout: Layout, keep: &[Vnode]) {
        self.order = CallOrder::after(layout.checkpoint);
        self.shared_sources.withdraw_all();
        if let Some(limits) = &self.lanes[0].limits {
            limits.interrupted.store(false, Relaxed);
            self.lanes[0].delayed_by(&layout).into_iter().for_each(|open| limits.note_delayed(open));
        }
        let lanes = self.lanes.len();
        self.each(|index, lane| lane.restart(layout.clone(), |vnode| lane_of(vnode, lanes) == index, keep));
    }

    fn set_catalog(&mut self, catalog: Bytes) -> Result<(), Halt> {
        self.catalog.set(catalog, &self.team)?;
        self.share_catalog();
        Ok(())
    }

    fn trim(&self, work: &mut Work, catalog: &[u8]) {
        if let Ok(catalog) = Catalog::decode(catalog) {
            let catalog = catalog.into_team(&self.team);
            crate::circuit::trim(work, &catalog, &self.lanes[0].left_out(&catalog, work.epoch));
        }
    }

    fn begin(&mut self, work: &Work, step: Step, slices: Vec<Bytes>) -> Result<Next, Halt> {
        assert_eq!(work.all_inputs().count(), slices.len(), "one slice an input");
        self.order.begin(work, step);
        if self.catalog.follow(work.built, &self.team)? {
            self.share_catalog();
        }
        let inputs = work.all_inputs().zip(slices).enumerate();
        let readings: Vec<_> = inputs
            .map(|(index, (input, bytes))| Reading { input: *input, bytes, live: index < work.inputs.len() })
            .collect();
        let lanes = self.lanes.len();
        self.run_stage(work.epoch, readings.iter().map(Reading::size).sum(), |index, lane| {
            reading(|| lane.begin(work, step, readings.iter().skip(index).step_by(lanes)))?
        })
    }

    fn restore(&mut self, epoch: Epoch, kept: KeptId, loads: &[Load]) -> Result<(), Halt> {
        let lanes = self.lanes.len();
        let outcomes = self.each(|index, lane| {
            let mut own = loads.iter().filter(|load| is_for_lane(load, index, lanes));
            reading(|| own.try_for_each(|load| lane.restore(epoch, kept, load)))?
        });
        outcomes.into_iter().collect()
    }

    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: Vec<Bytes>) -> Result<Next, Halt> {
        self.order.resume(epoch, stage);
        self.run_stage(epoch, payloads.iter().map(Bytes::len).sum(), |_, lane| {
            reading(|| lane.resume(epoch, stage.0.into(), &payloads))?
        })
    }

    fn save(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let sections: BTreeMap<_, _> =
            self.each(|_, lane| lane.save(after, upto, whole)).into_iter().flatten().collect();
        sections.into_iter().collect()
    }

    fn begin_save(&mut self, after: Step, upto: Step, whole: &[Vnode], is_moving: bool) -> Option<Capture> {
        self.each(|_, lane| lane.begin_save(after, upto, whole, is_moving));
        self.continue_save()
    }

    fn continue_save(&mut self) -> Option<Capture> {
        if self.each(|_, lane| lane.continue_save()).contains(&false) {
            return None;
        }
        let mut all = Capture::default();
        for capture in self.each(|_, lane| lane.finish_save()) {
            all.sections.extend(capture.sections);
            all.flushed.extend(capture.flushed);
            all.jobs.extend(capture.jobs);
            all.job_bytes += capture.job_bytes;
            all.journal_bytes += capture.journal_bytes;
        }
        Some(all)
    }

    fn plan_merges(&mut self, sparse: &BTreeSet<ObjectKey>) -> Vec<RunJob> {
        self.lanes.iter_mut().filter_map(|lane| lane.plan_merges(sparse)).collect()
    }

    fn adopt(&mut self, checkpoint: Step, changes: &[RunChange]) {
        let lanes = self.lanes.len();
        if !changes.is_empty() {
            self.each(|index, lane| {
                lane.adopt(checkpoint, changes.iter().filter(|it| lane_of(it.vnode, lanes) == index))
            });
        }
        if let Some((disk, has_backlogs)) = &mut self.disk
            && (*has_backlogs || !self.lanes[0].circuit.backlogs.get_mut().is_empty())
            && let Some(warm_bytes) = disk.room_for_backlogs()
            && let Ok(cold) = reading(|| crate::backlog::cold_runs(&mut self.lanes, warm_bytes))
        {
            *has_backlogs = cold.share > 0.0;
            disk.note_cold(cold);
        }
    }

    fn load(&mut self, loads: &[Load]) -> Result<(), Halt> {
        let lanes = self.lanes.len();
        let threads = loading::threads_for_each(lanes);
        let outcomes = self.each(|index, lane| {
            lane.load(&Vec::from_iter(loads.iter().filter(|load| is_for_lane(load, index, lanes))), threads)
        });
        self.awaited_cpu_time += outcomes.into_iter().sum::<Result<Duration, Halt>>()? / lanes as u32;
        Ok(())
    }

    fn spill_most(&mut self, parts: Option<u64>) {
        for lane in &mut self.lanes {
            lane.stirred |= lane.state.spill_most(parts);
        }
    }

    fn share_memory(&mut self, share: f64) {
        if std::mem::replace(&mut self.memory_share, share) != share {
            for lane in &mut self.lanes {
                lane.state.set_budget((self.lane_state_bytes as f64 * share) as u64);
                lane.stirred = true;
            }
        }
    }

    fn note_copies(&mut self, vnodes: &[Vnode]) {
        for lane in &mut self.lanes {
            if lane.state.note_copies(vnodes) {
                lane.history.copies = vnodes.iter().copied().collect();
                lane.stirred = true;
            }
        }
    }

    fn forget(&mut self, before: Step) {
        self.shared_sources.forget(before.epoch);
        self.each(|_, lane| lane.forget(before));
    }

    fn answer(&mut self, question: &Question) -> Reply {
        // The reader has reported why a run is unreadable. Most likely this worker is behind, and the run was merged away.
        reading(|| match question {
            Question::Changes { views, after, upto, bytes_max } => {
                answer::changes(&mut self.lanes, views, *after, *upto, *bytes_max)
            }
            &Question::ChangesPage { view, after, upto, from, bytes_max } => {
                answer::changes_page(&mut self.lanes, view, after, upto, from, bytes_max)
            }
            &Question::Contents { source, epoch, from, on_error, bytes_max, ref sieve } => {
                answer::contents(&mut self.lanes, (source, sieve.as_deref()), epoch, from, on_error, bytes_max)
            }
            Question::Lookups { source, epoch, lookups, on_error } => {
                self.shared_sources.share(&mut self.lanes, *source);
                lookup::answer(&mut self.lanes, *source, *epoch, lookups, *on_error)
            }
            Question::SmallViews { views, epoch } => Reply::small_views(views, *epoch, |page| self.answer(page)),
            Question::Keep { .. } => Reply::Kept,
            &Question::Backlog { id, epoch, asked } => {
                Reply::Backlog(crate::backlog::answer(&mut self.lanes, &self.team, id, epoch, asked))
            }
            &Question::KeepChanges { view, epoch } => answer::keep_changes(&mut self.lanes, view, epoch),
            &Question::Digests { epoch } => digest::answer(&mut self.lanes, epoch),
            Question::Profile { .. } => Reply::Profile(meter::profile(&self.lanes)),
        })
        .unwrap_or(Reply::TooOld)
    }

    fn size(&self, vnode: Vnode) -> u64 {
        self.lanes[lane_of(vnode, self.lanes.len())].size(vnode)
    }

    fn dropped_bytes(&self) -> u64 {
        self.lanes.iter().map(Lane::dropped_bytes).sum()
    }

    fn take_hotspot(&mut self) -> Option<Hotspot> {
        self.lanes.iter().filter_map(|lane| lane.circuit.take_hotspot()).max_by_key(|hotspot| hotspot.micros)
    }

    fn take_awaited_cpu_time(&mut self) -> Duration {
        std::mem::take(&mut self.awaited_cpu_time)
    }

    fn take_loads(&mut self) -> Vec<VnodeLoad> {
        self.lanes.iter().flat_map(Lane::take_loads).collect()
    }

    fn meter(&mut self) -> Meter {
        if self.lanes.iter().any(|lane| lane.stirred)
            && let Ok(meter) = reading(|| meter::read(&mut self.lanes))
        {
            self.meter = meter;
        }
        let (costliest, misses) = (std::mem::take(&mut self.meter.costliest), std::mem::take(&mut self.meter.misses));
        Meter { costliest, misses, ..self.meter.clone() }
    }

    fn concurrent_reader(&self) -> Option<Box<dyn ConcurrentReader>> {
        Some(self.shared_sources.reader())
    }

    fn watchdog(&self) -> Option<Box<dyn Watchdog>> {
        let probes = self.lanes.iter().map(|lane| lane.probe.clone());
        Some(Box::new(LaneWatchdog::new(self.lanes[0].limits.clone()?, probes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_vnodes_of_an_operator_are_spread_over_all_lanes() {
        for (lanes, stride) in (1..=32).flat_map(|lanes| [1, 16].map(|stride| (lanes, stride))) {
            let mut counts = vec![0; lanes];
            (0..256).for_each(|at| counts[lane_of(Vnode((3001 + at * stride) % VNODES as u16), lanes)] += 1);
            assert!(counts.iter().all(|count| count * lanes <= 3 * 256 / 2), "{counts:?} at a stride of {stride}");
        }
    }

    /// A worker's speed is its time on the clock over its CPU time, and only that of the first lane was counted.
    #[test]
    fn hot_key_is_slow() {
        const WORK: Duration = Duration::from_millis(50);
        let awaited_with_hot_lane = |hot| {
            let mut engine = Dataflow::new(4, u64::MAX);
            engine.each(|index, _| {
                let began = thread_cpu_time();
                while index == hot && thread_cpu_time() - began < WORK {}
            });
            engine.take_awaited_cpu_time()
        };
        assert!(awaited_with_hot_lane(2) > WORK / 2);
        assert_eq!(awaited_with_hot_lane(0), Duration::ZERO);
    }

    #[test]
    fn threaded_flush_passes_memory_never_since_swapping_lanes_go_one_after_another() {
        let here = std::thread::current().id();
        let lanes_here = |is_swapping: fn() -> bool| {
            let threads = Dataflow::new(4, u64::MAX).swapping_if(is_swapping).each(|_, _| std::thread::current().id());
            threads.into_iter().filter(|thread| *thread == here).count()
        };
        assert_eq!([lanes_here(|| false), lanes_here(|| true)], [1, 4]);
    }

    #[test]
    fn threads_stop_view_never_since_they_share_the_memory_for_recent_changes() {
        let (budget, mut engine) = (32 << 20, Dataflow::new(32, 32 << 20));
        engine.spill_beyond(budget, Arc::new(freshet_state::MemoryStore::default()));
        let history_bytes: usize = engine.lanes.iter().filter_map(|lane| lane.history.bytes_max).sum();
        assert!(history_bytes as u64 <= budget / HISTORY_SHARE);
    }
}
