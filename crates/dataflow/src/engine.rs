//! A worker's engine: a [`Crew`] that runs its tasks, and some [`Lane`]s, each with a fixed share of the vnodes.
//!
//! Lanes share nothing and meet only in the payloads, just as workers do. So neither their number nor the order of the
//! threads' tasks leaves a trace in any answer.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use freshet_operators::lane_of;
use freshet_operators::sizes::Sizes;
use freshet_plan::Catalog;
use freshet_protocol::engine::{ConcurrentReader, ConcurrentStages, Engine, Halt, Layout, Load, Meter, Next, Watchdog};
use freshet_protocol::kept::KeptId;
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::runs::{Capture, RunChange, RunJob, RunReader};
use freshet_protocol::step::{Fuel, Step};
use freshet_protocol::trace::{Hotspot, VnodeLoad};
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, ObjectKey, Stage, TeamId, ViewId, Vnode};

use crate::blame::{LaneWatchdog, Limits};
use crate::circuit::node_of;
use crate::crew::{Crew, Need, Pool, Task, Urgency};
use crate::lane::{Lane, reading};
use crate::lanes::{AllLanes, Lanes};
use crate::lean_catalog::LeanCatalog;
use crate::meter::Reading;
use crate::stages::{End, Outcome, StageHandle, Stages};
use crate::{answer, digest, full_disk, loading, lookup, meter};

/// So many threads have a lane each, and further ones half a lane. Each lane pre-aggregates by itself, and has its own copies of
/// dimensions' rows. But an operator can use only one thread in each.
const FULL_LANES: usize = 8;
/// The views' recent changes may take this fraction of the budget. Older ones go to the local disk, and into no checkpoint.
const HISTORY_SHARE: u64 = 5;
const HISTORY_BYTES_MIN: u64 = 1 << 20;

pub struct Dataflow {
    /// Its disk, and whether that was last told of any backlog.
    disk: Option<(Arc<dyn RunReader>, bool)>,
    /// The team whose part of the catalog it computes.
    team: TeamId,
    catalog: LeanCatalog,
    stages: Arc<Stages>,
    /// The last reading. Taking one visits every node, which an idle worker need not do.
    meter: Meter,
    /// What each lane may keep in memory, if this is the only engine of its process.
    lane_state_bytes: u64,
    /// As [`Engine::share_memory`].
    memory_share: f64,
    hotspot: Option<Hotspot>,
}

impl Dataflow {
    /// An engine by itself. With one thread, that is the caller's. `memory_budget` is in bytes, over all threads.
    pub fn new(threads: usize, memory_budget: u64) -> Self {
        if threads == 1 {
            return Self::of(Crew::without_threads(1), (1, 1), memory_budget);
        }
        Self::on(&Pool::new(threads, usize::MAX), TeamId::default(), memory_budget)
    }

    /// A team's engine, which shares the pool with the others of its process. A fork starts threads of the caller's priority.
    pub fn on(pool: &Pool, team: TeamId, memory_budget: u64) -> Self {
        let threads = pool.threads();
        let lanes = threads.min(FULL_LANES + threads.saturating_sub(FULL_LANES) / 2);
        let lanes = freshet_operators::knob("W_LANES", lanes);
        let owning = freshet_operators::knob("W_OWN", lanes);
        Self::of(Crew::new(pool, lanes, team.is_fork()), (lanes, owning), memory_budget).in_team(team)
    }

    /// For tests: one thread runs the tasks of so many lanes, in an order that it draws from the seed.
    pub fn with_drawn_schedule(seed: u64, lanes: usize, memory_budget: u64) -> Self {
        Self::of(Crew::drawn(seed, lanes), (lanes, lanes - usize::from(lanes > 1 && seed.is_multiple_of(2))), memory_budget)
    }

    fn of(crew: Crew, (lanes, owning): (usize, usize), memory_budget: u64) -> Self {
        let lanes = Lanes::new((0..lanes).map(|_| Lane::new(memory_budget / owning as u64)).collect(), owning);
        lanes.iter().for_each(|mut lane| lane.is_shared = crew.divides_lanes());
        Self {
            disk: None,
            team: TeamId::default(),
            catalog: LeanCatalog::default(),
            stages: Stages::new(crew, lanes, memory_budget).into(),
            meter: Meter::default(),
            lane_state_bytes: u64::MAX,
            memory_share: 1.0,
            hotspot: None,
        }
    }

    /// Tells it how to find out whether some of its memory is in a swap file.
    #[must_use]
    pub fn swapping_if(self, is_swapping: fn() -> bool) -> Self {
        self.stages.settings.lock().is_swapping = is_swapping;
        self
    }

    /// Has it compute this team's views in place of the default team's.
    #[must_use]
    pub fn in_team(mut self, team: TeamId) -> Self {
        self.stages.settings.lock().is_fork = team.is_fork();
        self.team = team;
        self
    }

    /// Has each lane leave what is beyond this fuel for a later step. Without it only the input is ever divided.
    pub fn set_fuel(&mut self, fuel: Fuel) {
        assert!(!fuel.is_empty(), "a step without fuel would get nowhere");
        for mut lane in self.stages.lanes.iter() {
            lane.fuel = fuel;
        }
    }

    /// For tests: has its operators work with other sizes of shards and chunks than usual.
    pub fn set_sizes(&mut self, sizes: Sizes) {
        self.stages.settings.lock().sizes = sizes;
        self.stages.lanes.iter().for_each(|mut lane| lane.sizes = sizes);
    }

    /// Lets state that would take the engine past `budget` bytes go to sorted runs, which it reads through `reader`.
    /// Without this, all state stays in memory. Call it before anything is loaded.
    pub fn spill_beyond(&mut self, budget: u64, reader: Arc<dyn RunReader>) {
        self.disk = Some((Arc::clone(&reader), false));
        let share = budget / self.stages.lanes.owning as u64;
        self.lane_state_bytes = share;
        let history_bytes = (budget / HISTORY_SHARE).max(HISTORY_BYTES_MIN) / self.stages.lanes.owning as u64;
        for mut lane in self.stages.lanes.iter() {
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
        let limits = Limits::new(cpu_limit, self.stages.crew.threads).with_overdraft(overdraft);
        self.under(limits)
    }

    /// As [`Dataflow::supervised`], on a simulated processor that takes `step` from one interruption point to the next.
    pub(crate) fn supervised_in_steps(self, cpu_limit: Duration, step: Duration) -> Self {
        let limits = Limits::new(cpu_limit, self.stages.crew.threads).simulated(step);
        self.under(limits)
    }

    /// For a simulation: has the next stage halt as if this view had taken too much CPU time, if it runs here.
    pub fn find_costly(&mut self, view: ViewId) {
        self.stages.settings.lock().costly = Some(view);
    }

    /// The CPU time that the supervised threads have spent on epochs, and on reviewing those.
    pub(crate) fn cpu_time(&self) -> (Duration, Duration) {
        let all: u64 = self.stages.crew.probes.iter().map(|probe| probe.cpu_nanos()).sum();
        let reviews = self.stages.crew.probes.iter().map(|probe| probe.review_nanos()).sum();
        (Duration::from_nanos(all.saturating_sub(reviews)), Duration::from_nanos(reviews))
    }

    fn under(self, limits: Limits) -> Self {
        let limits = Arc::new(limits);
        for mut lane in self.stages.lanes.iter() {
            lane.limits = Some(limits.clone());
        }
        self.stages.settings.lock().limits = Some(limits);
        self
    }

    /// For tests, while no stage is running.
    pub(crate) fn lanes(&self) -> AllLanes<'_> {
        self.stages.lanes.lock_all()
    }

    /// As [`Engine::begin`], but it only starts the stage.
    pub(crate) fn start(&mut self, work: &Work, step: Step, slices: Vec<Bytes>) -> Result<Started, Halt> {
        if self.catalog.follow(work.built, &self.team)? {
            self.share_catalog();
        }
        Ok(Started::by(|end| self.stages.begin(work.clone(), step, slices, end)))
    }

    /// The same for [`Engine::resume`].
    pub(crate) fn start_deeper(&mut self, epoch: Epoch, stage: Stage, payloads: Vec<Bytes>) -> Started {
        Started::by(|end| self.stages.resume(epoch, stage, Box::new(|| payloads), end))
    }

    pub(crate) fn await_stage(&mut self, Started(outcome): Started) -> Result<Next, Halt> {
        let (next, hotspot) = self.stages.crew.wait_for(&outcome).unwrap_or_else(|panic| resume_unwind(panic));
        self.hotspot = hotspot;
        next
    }

    fn share_catalog(&mut self) {
        self.stages.shared_sources.lock().withdraw_all();
        self.stages.note_new_catalog();
        self.stages.lanes.iter().for_each(|mut lane| lane.set_catalog(self.catalog.decoded.clone()));
    }

    /// Runs a task other than a stage on every lane, as soon as no other is in that lane. Stages go on in the rest. While memory
    /// is swapped the lanes go one after another, since they would otherwise evict each other's pages.
    fn each<T: Send + 'static>(&mut self, task: impl Fn(usize, &mut Lane) -> T + Send + Sync + 'static) -> Vec<T> {
        let (stages, task) = (self.stages.clone(), Arc::new(task));
        let task_of = |index| {
            let (stages, task, (sender, outcome)) = (stages.clone(), task.clone(), channel());
            let work = move |_: &_, _: &_| {
                _ = sender.send(catch_unwind(AssertUnwindSafe(|| task(index, &mut stages.lanes.lock(index)))));
                Vec::new()
            };
            let urgency = Urgency { epoch: None, nanos: Reverse(0) };
            (Task { urgency, need: Need::Lane(index), work: Box::new(work) }, outcome)
        };
        let (is_swapping, mut results) = (stages.settings.lock().is_swapping, Vec::new());
        let all = Vec::from_iter(0..stages.lanes.len());
        for lanes in all.chunks(if is_swapping() { 1 } else { all.len() }) {
            let (tasks, outcomes): (Vec<_>, Vec<_>) = lanes.iter().copied().map(task_of).unzip();
            stages.crew.add(tasks);
            results.extend(outcomes.iter().map(|outcome| self.stages.crew.wait_for(outcome)));
        }
        results.into_iter().map(|result| result.unwrap_or_else(|panic| resume_unwind(panic))).collect()
    }

    /// Runs a task on all lanes at once, while no other task runs.
    fn pausing<T>(&mut self, task: impl FnOnce(&mut [Lane]) -> T) -> T {
        let _pause = self.stages.crew.pause();
        task(&mut self.stages.lanes.lock_all())
    }

    /// Stages go on meanwhile, unless the question may be about any node.
    fn reply(&mut self, question: &Question) -> Reply {
        let lanes = &self.stages.lanes;
        let with_rows_of = |source| lanes.lock_all_with(|lane| node_of(&lane.catalog, source));
        match question {
            Question::Changes { views, after, upto, bytes_max } => {
                answer::changes(&mut lanes.lock_all(), views, *after, *upto, *bytes_max)
            }
            &Question::ChangesPage { view, after, upto, from, bytes_max } => {
                answer::changes_page(&mut lanes.lock_all(), view, after, upto, from, bytes_max)
            }
            &Question::Contents { source, epoch, from, on_error, bytes_max, ref sieve } => {
                let lanes = &mut with_rows_of(source);
                answer::contents(lanes, (source, sieve.as_deref()), epoch, from, on_error, bytes_max)
            }
            Question::Lookups { source, epoch, lookups, on_error } => {
                let lanes = &mut with_rows_of(*source);
                self.stages.shared_sources.lock().share(lanes, *source);
                lookup::answer(lanes, *source, *epoch, lookups, *on_error)
            }
            Question::SmallViews { views, epoch } => Reply::small_views(views, *epoch, |page| self.answer(page)),
            Question::Keep { .. } => Reply::Kept,
            &Question::Backlog { id, epoch, asked } => {
                Reply::Backlog(crate::backlog::answer(&mut lanes.lock_all(), &self.team, id, epoch, asked))
            }
            &Question::KeepChanges { view, epoch } => answer::keep_changes(&mut lanes.lock_all(), view, epoch),
            &Question::Digests { epoch } => self.pausing(|lanes| digest::answer(lanes, epoch)),
            Question::Profile { .. } => Reply::Profile(self.pausing(|lanes| meter::profile(lanes))),
        }
    }
}

/// A stage that is running.
pub(crate) struct Started(Receiver<Outcome>);

impl Started {
    fn by(start: impl FnOnce(End)) -> Self {
        let (sender, outcome) = channel();
        start(Box::new(move |outcome| _ = sender.send(outcome)));
        Self(outcome)
    }
}

impl Drop for Dataflow {
    /// The handles that it has given out may last longer, and must not keep the state.
    fn drop(&mut self) {
        self.stages.give_up();
        self.stages.lanes.iter().for_each(|mut lane| *lane = Lane::default());
    }
}

/// Every lane has a copy of the shared vnode.
fn is_for_lane(load: &Load, index: usize, lanes: usize) -> bool {
    load.vnode == Vnode::SHARED || lane_of(load.vnode, lanes) == index
}

impl Engine for Dataflow {
    fn restart(&mut self, layout: Layout, keep: &[Vnode]) {
        self.stages.give_up();
        self.stages.shared_sources.lock().withdraw_all();
        if let Some((limits, open)) = self.stages.limits().zip(self.stages.lanes.lock(0).delayed_by(&layout)) {
            limits.note_delayed(open);
        }
        self.stages.restart(&layout);
        let (lanes, keep) = (self.stages.lanes.owning, keep.to_vec());
        self.each(move |index, lane| lane.restart(layout.clone(), (index, lanes), &keep));
    }

    fn set_catalog(&mut self, catalog: Bytes) -> Result<(), Halt> {
        self.catalog.set(catalog, &self.team)?;
        self.share_catalog();
        Ok(())
    }

    fn trim(&self, work: &mut Work, catalog: &[u8]) {
        if let Ok(catalog) = Catalog::decode(catalog) {
            let catalog = catalog.into_team(&self.team);
            crate::circuit::trim(work, &catalog, &self.stages.lanes.lock(0).left_out(&catalog, work.epoch));
        }
    }

    fn begin(&mut self, work: &Work, step: Step, slices: Vec<Bytes>) -> Result<Next, Halt> {
        let stage = self.start(work, step, slices)?;
        self.await_stage(stage)
    }

    fn restore(&mut self, epoch: Epoch, kept: KeptId, loads: &[Load]) -> Result<(), Halt> {
        let (lanes, loads) = (self.stages.lanes.owning, loads.to_vec());
        let outcomes = self.each(move |index, lane| {
            let mut own = loads.iter().filter(|load| is_for_lane(load, index, lanes));
            reading(|| own.try_for_each(|load| lane.restore(epoch, kept, load)))?
        });
        outcomes.into_iter().collect()
    }

    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: Vec<Bytes>) -> Result<Next, Halt> {
        let stage = self.start_deeper(epoch, stage, payloads);
        self.await_stage(stage)
    }

    fn save(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let whole = whole.to_vec();
        let sections: BTreeMap<_, _> =
            self.each(move |_, lane| lane.save(after, upto, &whole)).into_iter().flatten().collect();
        sections.into_iter().collect()
    }

    fn begin_save(&mut self, after: Step, upto: Step, whole: &[Vnode], is_moving: bool) -> Option<Capture> {
        let whole = whole.to_vec();
        self.each(move |_, lane| lane.begin_save(after, upto, &whole, is_moving));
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
        let sparse = sparse.clone();
        self.each(move |_, lane| lane.plan_merges(&sparse)).into_iter().flatten().collect()
    }

    fn adopt(&mut self, checkpoint: Step, changes: &[RunChange]) {
        if !changes.is_empty() {
            let (lanes, changes) = (self.stages.lanes.owning, changes.to_vec());
            self.each(move |index, lane| {
                lane.adopt(checkpoint, changes.iter().filter(|it| lane_of(it.vnode, lanes) == index))
            });
        }
        if let Some((disk, has_backlogs)) = &mut self.disk
            && (*has_backlogs || !self.stages.lanes.lock(0).backlogs.is_empty())
            && let Some(warm_bytes) = disk.room_for_backlogs()
            && let Ok(cold) = reading(|| crate::backlog::cold_runs(&mut self.stages.lanes.lock_all(), warm_bytes))
        {
            *has_backlogs = cold.share > 0.0;
            disk.note_cold(cold);
        }
    }

    fn load(&mut self, loads: &[Load]) -> Result<(), Halt> {
        let (lanes, loads) = (self.stages.lanes.owning, loads.to_vec());
        let threads = loading::threads_for_each(lanes);
        let outcomes = self.each(move |index, lane| {
            lane.load(&Vec::from_iter(loads.iter().filter(|load| is_for_lane(load, index, lanes))), threads)
        });
        outcomes.into_iter().collect()
    }

    fn spill_most(&mut self, parts: Option<u64>) {
        for mut lane in self.stages.lanes.iter() {
            lane.stirred |= lane.state.spill_most(parts);
        }
    }

    fn share_memory(&mut self, share: f64) {
        if std::mem::replace(&mut self.memory_share, share) != share {
            for mut lane in self.stages.lanes.iter() {
                lane.state.set_budget((self.lane_state_bytes as f64 * share) as u64);
                lane.stirred = true;
            }
        }
    }

    fn note_copies(&mut self, vnodes: &[Vnode]) {
        for mut lane in self.stages.lanes.iter() {
            if lane.state.note_copies(vnodes) {
                lane.history.copies = vnodes.iter().copied().collect();
                lane.stirred = true;
            }
        }
    }

    fn forget(&mut self, before: Step) {
        self.stages.shared_sources.lock().forget(before.epoch);
        self.each(move |_, lane| lane.forget(before));
    }

    fn answer(&mut self, question: &Question) -> Reply {
        // The reader has reported why a run is unreadable. Most likely this worker is behind, and the run was merged away.
        reading(|| self.reply(question)).unwrap_or(Reply::TooOld)
    }

    fn size(&self, vnode: Vnode) -> u64 {
        self.stages.lanes.lock(lane_of(vnode, self.stages.lanes.owning)).size(vnode)
    }

    fn dropped_bytes(&self) -> u64 {
        self.stages.lanes.iter().map(|lane| lane.dropped_bytes()).sum()
    }

    fn take_hotspot(&mut self) -> Option<Hotspot> {
        self.hotspot.take()
    }

    fn take_loads(&mut self) -> Vec<VnodeLoad> {
        self.stages.lanes.iter().flat_map(|lane| lane.take_loads()).collect()
    }

    fn meter(&mut self) -> Meter {
        let read = |this: &mut Self| {
            let sum =
                this.each(|_, lane| lane.read_meter()).into_iter().reduce(Reading::plus).expect("there is a lane");
            sum.finish(|join| this.pausing(|lanes| full_disk::culprits(lanes, join)))
        };
        if self.stages.lanes.iter().any(|lane| lane.stirred)
            && let Ok(meter) = reading(|| read(self))
        {
            self.stages.settings.lock().resident_bytes = meter.resident_bytes;
            self.meter = meter;
        }
        let (costliest, misses) = (std::mem::take(&mut self.meter.costliest), std::mem::take(&mut self.meter.misses));
        Meter { costliest, misses, ..self.meter.clone() }
    }

    fn concurrent_reader(&self) -> Option<Box<dyn ConcurrentReader>> {
        Some(self.stages.shared_sources.lock().reader())
    }

    fn concurrent_stages(&self) -> Option<Box<dyn ConcurrentStages>> {
        self.stages.crew.has_pool().then(|| Box::new(StageHandle(self.stages.clone())) as _)
    }

    fn watchdog(&self) -> Option<Box<dyn Watchdog>> {
        Some(Box::new(LaneWatchdog::new(self.stages.limits()?, self.stages.crew.probes.iter().cloned())))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use freshet_protocol::engine::SharedThreads;

    use super::*;
    use crate::blame::thread_cpu_time;

    /// A worker's speed is its time on the clock over its CPU time, so waiting for a hot lane must not count as being slow.
    #[test]
    fn hot_key_is_slow() {
        const WORK: Duration = Duration::from_millis(50);
        let pool = Pool::new(4, 0);
        let mut engine = Dataflow::on(&pool, TeamId::default(), u64::MAX);
        engine.each(|index, _| {
            let began = thread_cpu_time();
            while index == 2 && thread_cpu_time() - began < WORK {}
        });
        engine.stages.crew.finish();
        let times = engine.concurrent_stages().unwrap().take_times();
        assert!(times.cpu >= WORK && times.busy >= WORK);
        assert_eq!(pool.times().cpu, times.cpu, "only the tasks count, and not the thread that waits for them");
    }

    #[test]
    fn threaded_flush_passes_memory_never_since_swapping_lanes_go_one_after_another() {
        let running = Arc::new(AtomicUsize::new(0));
        let others = Dataflow::new(4, u64::MAX).swapping_if(|| true).each(move |_, _| {
            running.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(5));
            running.fetch_sub(1, SeqCst) - 1
        });
        assert_eq!(others, [0; 4]);
        let all_at_once = std::sync::Barrier::new(4);
        Dataflow::new(4, u64::MAX).each(move |_, _| all_at_once.wait());
    }

    #[test]
    fn threads_stop_view_never_since_they_share_the_memory_for_recent_changes() {
        let (budget, mut engine) = (32 << 20, Dataflow::new(32, 32 << 20));
        engine.spill_beyond(budget, Arc::new(freshet_state::MemoryStore::default()));
        let history_bytes: usize = engine.lanes().iter().filter_map(|lane| lane.history.bytes_max).sum();
        assert!(history_bytes as u64 <= budget / HISTORY_SHARE);
    }
}
