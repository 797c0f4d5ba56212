//! What the workers and the store do: run stages, keep checkpoints, and start generations.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::engine::{BEGUN_EPOCHS_MAX, Engine, Halt, Layout, Load, Next};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::kept::Restore;
use freshet_protocol::results::Failure;
use freshet_protocol::runs::{RunChange, RunJob};
use freshet_protocol::step::{Cleared, Fuel, Part, Remaining, Step};
use freshet_protocol::stop::{Culprit, StoppedSince};
use freshet_protocol::work::{BuildStep, Input, Work};
use freshet_protocol::{CatalogVersion, Epoch, Extent, Owners, Rank, Stage, VNODES, Vnode};
use freshet_state::MemoryStore;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::keep::Keep;
use super::log::Log;
use super::reload::{self, HeldNodes};
use super::transcript::Call;
use crate::engine::Started;
use crate::{Dataflow, Sizes};

pub struct Cluster {
    /// By rank.
    pub engines: Vec<Dataflow>,
    /// For each rank, the vnodes of others that it keeps a copy of, as of the checkpoint.
    preloads: Vec<BTreeSet<Vnode>>,
    pub stopped: Vec<Failure>,
    stopped_since: StoppedSince,
    pub keep: Keep,
    pub is_frugal: bool,
    /// Engines that were given up, and may come back with whatever they held.
    spares: Vec<Dataflow>,
    pub owners: Owners,
    checkpoint: Step,
    /// The last one at the end of an epoch, while a later one lies within an epoch.
    whole_checkpoint: Option<WholeCheckpoint>,
    /// Whether epochs run in steps of a few rows.
    pub has_tiny_fuel: bool,
    /// If so, each member draws its sizes in each generation, down to this, and each rollback is compared with a reload.
    pub least_size: Option<usize>,
    /// If so, every member has several lanes, and the stages of different epochs run beside each other.
    crews: Option<Crews>,
    /// Of the checkpoint, oldest first.
    sections: BTreeMap<Vnode, Vec<Bytes>>,
    begun: Epoch,
    open: VecDeque<Open>,
    catalog: CatalogVersion,
    budget: u64,
    /// The limit on a view's CPU time and the time of a step, if the engines are supervised.
    supervision: Option<(Duration, Duration)>,
    rng: SmallRng,
    /// Where the engines keep all their state, if they spill.
    pub store: Option<MemoryStore>,
    /// Where the checkpoint's sorted runs are.
    runs: Vec<Extent>,
    /// For each rank, the merges that have ended and are in no checkpoint yet.
    merged: BTreeMap<usize, Vec<RunChange>>,
    /// What each member has been given, if that is being recorded.
    pub calls: Option<Vec<(Rank, Call)>>,
}

/// What runs the tasks of a member that has several lanes.
#[derive(Clone, Copy)]
pub enum Crews {
    /// One thread, in an order that follows from the cluster's seed.
    Drawn,
    Threads,
}

struct WholeCheckpoint {
    step: Step,
    sections: BTreeMap<Vnode, Vec<Bytes>>,
    runs: Vec<Extent>,
}

struct Open {
    epoch: Epoch,
    /// The first is that of the running or next step.
    parts: VecDeque<Part>,
    /// On all members.
    cleared: Cleared,
    finished: Option<Step>,
    /// The one to run next, and what each rank gets for it.
    stage: Stage,
    payloads: Vec<Vec<Bytes>>,
}

/// An engine between two generations, and the vnodes that it has as of the checkpoint.
type Member = (Dataflow, Vec<Vnode>);

impl Cluster {
    pub fn new(members: usize, budget: u64, store: Option<MemoryStore>, rng: SmallRng, log: &Log) -> Self {
        let (engines, preloads, stopped, spares, sections, open) = Default::default();
        let (owners, checkpoint, begun, catalog, runs, merged) = Default::default();
        let mut cluster = Self {
            engines,
            preloads,
            stopped,
            stopped_since: StoppedSince::default(),
            keep: Keep::default(),
            is_frugal: false,
            spares,
            owners,
            checkpoint,
            whole_checkpoint: None,
            has_tiny_fuel: false,
            least_size: None,
            crews: None,
            sections,
            begun,
            open,
            catalog,
            budget,
            supervision: None,
            rng,
            store,
            runs,
            merged,
            calls: None,
        };
        cluster.crash(log, members);
        cluster
    }

    /// Replaces all engines by supervised ones. No epoch has been sealed yet.
    pub fn supervise(&mut self, log: &Log, cpu_limit: Duration, step: Duration) {
        let members = self.dissolve().len();
        self.supervision = Some((cpu_limit, step));
        self.crash(log, members);
    }

    /// Replaces all engines. No epoch has been sealed yet.
    pub fn use_crews(&mut self, log: &Log, crews: Crews) {
        let members = self.dissolve().len();
        self.crews = Some(crews);
        self.crash(log, members);
    }

    pub fn run(&mut self, log: &Log) {
        while self.step(log) {}
    }

    /// Runs one stage of one epoch on all members, if there is any left to run.
    pub fn step(&mut self, log: &Log) -> bool {
        // `None` stands for the next epoch's stage 0.
        let is_clear =
            |index: usize, stage| self.open.iter().take(index).all(|earlier| earlier.cleared.contains(stage));
        let free = (0..self.open.len()).filter(|index| is_clear(*index, self.open[*index].stage));
        let mut choices: Vec<_> = free.map(Some).collect();
        let unbegun = log.epochs.get(self.begun.0 as usize..).filter(|_| is_clear(self.open.len(), Stage(0)));
        if let Some([previous, next, ..]) = unbegun {
            let waits = (next.catalog, next.built, next.is_restoring())
                != (previous.catalog, previous.built, previous.is_restoring())
                || next.builds_on_finished_epochs();
            let overlap = if waits { 1 } else { BEGUN_EPOCHS_MAX as u64 };
            choices.extend((self.begun.0 - self.done().0 < overlap).then_some(None));
        }
        let chosen = choices.choose(&mut self.rng);
        let others = choices.iter().filter(|choice| Some(*choice) != chosen).flatten();
        let others = Vec::from_iter(others.filter_map(|index| self.start_beside(*index)));
        let result = match chosen {
            Some(Some(index)) if self.open[*index].stage == Stage(0) => self.begin_step(log, *index),
            Some(Some(index)) => self.resume(*index),
            Some(None) => self.begin(log),
            None => return false,
        };
        match result.and_then(|()| others.into_iter().try_for_each(|(epoch, stages)| self.await_stage(epoch, stages))) {
            Ok(()) => {}
            // Without a budget no view is ever stopped, so there a broken one is a bug for the test to report.
            Err(Halt::Broken(failures)) if self.budget < u64::MAX => self.stop(log, failures),
            Err(Halt::OutOfMemory(Culprit::Views(views))) => {
                self.stop(log, views.into_iter().map(Failure::out_of_memory).collect())
            }
            // There is only one team here, so the views that it would fork off are left out as if they were stopped.
            Err(Halt::Costly(Fork { views, cause })) => {
                let code = if cause == ForkCause::Cpu { "cpu_limit_exceeded" } else { "out_of_memory" };
                self.stop(log, views.into_iter().map(|view| Failure::stopped(view, code, "it is costly")).collect())
            }
            Err(halt) => panic!("{halt:?}"),
        }
        true
    }

    pub fn stop(&mut self, log: &Log, mut views: Vec<Failure>) {
        log.epochs.iter().filter_map(|work| work.build.as_ref()).for_each(|step| step.spare_ended_replan(&mut views));
        let before = self.stopped_since.clone();
        // The open epochs all have the catalog that was set last.
        self.stopped_since.add(&views, &self.stopped, self.catalog);
        let is_new = views.iter().any(|view| !self.stopped.contains(view));
        assert!(is_new || self.stopped_since != before, "stopping {views:?} does not help");
        let stopped_before = log.catalog.stopped_views(&self.stopped, &[]);
        self.stopped.extend(views);
        let stopped = log.catalog.stopped_views(&self.stopped, &[]).into_keys();
        let new = stopped.filter(|view| !stopped_before.contains_key(view)).collect();
        let members = self.engines.len();
        if let Some(WholeCheckpoint { step, sections, runs }) = self.whole_checkpoint.take() {
            (self.checkpoint, self.sections, self.runs) = (step, sections, runs);
            let engines = self.dissolve().into_iter().map(|(engine, _)| engine);
            self.spares.extend(engines);
        }
        self.keep.add(log, &new, self.checkpoint.epoch, &self.sections, &self.runs);
        self.crash(log, members);
    }

    fn begin(&mut self, log: &Log) -> Result<(), Halt> {
        self.begun = self.begun.next();
        let work = &log.epochs[self.begun.0 as usize];
        if self.catalog != work.catalog.version {
            self.set_catalog(log, work.catalog.version);
        }
        let rows: u64 = work.all_inputs().map(|input| u64::from(input.slice.rows)).sum();
        let rows = if self.has_tiny_fuel { self.rng.random_range(rows / 4 + 1..=2 * rows + 1) } else { u64::MAX };
        let parts = VecDeque::from(work.parts(self.checkpoint, Fuel { rows, bytes: u64::MAX }));
        let (epoch, cleared) = (work.epoch, Cleared::default());
        self.open.push_back(Open { epoch, parts, cleared, finished: None, stage: Stage(0), payloads: Vec::new() });
        self.begin_step(log, self.open.len() - 1)
    }

    /// Gives each member fuel of its own. It grows with the rounds, so that much work does not take too many.
    fn deal_fuel(&mut self, step: Step) {
        for engine in self.engines.iter_mut().filter(|_| self.has_tiny_fuel) {
            let rows = 1 << (self.rng.random_range(0..6) + step.round / 2).min(32);
            engine.set_fuel(Fuel { rows, bytes: 32 * rows });
        }
    }

    fn begin_step(&mut self, log: &Log, index: usize) -> Result<(), Halt> {
        let Part { step: name, ref work } = self.open[index].parts[0].clone();
        self.deal_fuel(name);
        let catalog = &log.catalogs[work.catalog.version.0 as usize];
        // Without this, a kernel's few facts would all be on one member in every small test.
        let mut table_rows = work.rows_by_table();
        table_rows.retain(|(_, rows)| *rows > 100 || work.epoch.0.is_multiple_of(3));
        let live = self.deal(&work.inputs);
        let old = self.deal(work.build.as_ref().map_or(&[], |step| &step.inputs));
        let members = self.engines.iter_mut().zip((0..).map(Rank));
        let steps = members.zip(live.into_iter().zip(old)).map(|((engine, rank), (inputs, old))| {
            let build = work.build.clone().map(|step| BuildStep { inputs: old, ..step });
            let mut work = Work { inputs, table_rows: table_rows.clone(), build, ..work.clone() };
            // A worker does so only if it meets damage. Here some always do, which must change no result.
            if rank.index() % 2 == 0 && work.build.as_ref().is_some_and(BuildStep::reads_store) {
                engine.trim(&mut work, catalog);
            }
            let slices = work.all_inputs().map(|input| log.slices[input.slice.extent.offset as usize].clone());
            let slices: Vec<Bytes> = slices.collect();
            record(&mut self.calls, rank, || Call::Begin(work.clone().into(), slices.clone()));
            let step = engine.begin(&work, name, slices)?;
            for Restore { kept, sources } in work.restores() {
                let vnodes = sources.indexes.iter().flat_map(|(_, vnodes)| vnodes).copied();
                let own = vnodes.filter(|vnode| self.owners.get(vnode.index()).is_none_or(|owner| *owner == rank));
                engine.restore(work.epoch, *kept, &self.keep.loads(*kept, own))?;
            }
            Ok(step)
        });
        let outcomes = steps.collect::<Result<_, _>>()?;
        self.advance(index, outcomes);
        Ok(())
    }

    /// An open epoch has run a stage, with an outcome on each member.
    fn advance(&mut self, index: usize, outcomes: Vec<Next>) {
        let (open, remaining) = (&mut self.open[index], Vec::from_iter(outcomes.iter().map(Next::remaining)));
        if let Some(payloads) = exchange(outcomes, &mut self.rng) {
            open.cleared.note(open.parts[0].step, open.stage, remaining.into_iter().max().unwrap_or_default());
            (open.stage, open.payloads) = (open.stage.next(), payloads);
            return;
        }
        assert!(index == 0 || open.stage == Stage(0), "epochs finish in order");
        assert!(remaining.iter().all(|it| *it == remaining[0]), "all members agree on what remains");
        (open.stage, open.finished) = (Stage(0), Some(open.parts[0].step));
        match remaining[0] {
            Remaining::More => open.parts[0].advance(),
            Remaining::Nothing => drop(open.parts.pop_front()),
        }
        self.open.retain(|open| !open.parts.is_empty());
    }

    /// The step that has just finished, if its epoch has not.
    pub fn between_steps(&self) -> Option<Step> {
        self.open.front().filter(|open| open.stage == Stage(0))?.finished.filter(|step| *step > self.checkpoint)
    }

    fn deal(&mut self, inputs: &[Input]) -> Vec<Vec<Input>> {
        let mut hands = vec![Vec::new(); self.engines.len()];
        inputs.iter().for_each(|input| hands[self.rng.random_range(0..self.engines.len())].push(*input));
        hands
    }

    fn resume(&mut self, index: usize) -> Result<(), Halt> {
        let Open { epoch, stage, payloads, .. } = &mut self.open[index];
        let members = self.engines.iter_mut().zip((0..).map(Rank)).zip(std::mem::take(payloads));
        let steps = members.map(|((engine, rank), payloads)| {
            record(&mut self.calls, rank, || Call::Resume(*epoch, *stage, payloads.clone()));
            engine.resume(*epoch, *stage, payloads)
        });
        let outcomes = steps.collect::<Result<_, _>>()?;
        self.advance(index, outcomes);
        Ok(())
    }

    /// May start an open epoch's deeper stage on all members, to run beside another epoch's.
    fn start_beside(&mut self, index: usize) -> Option<(Epoch, Vec<Started>)> {
        let Open { epoch, stage, payloads, .. } = &mut self.open[index];
        let is_due = self.crews.is_some() && *stage > Stage(0) && self.rng.random_bool(0.7);
        let members = self.engines.iter_mut().zip(is_due.then(|| std::mem::take(payloads))?);
        Some((*epoch, members.map(|(engine, payloads)| engine.start_deeper(*epoch, *stage, payloads)).collect()))
    }

    fn await_stage(&mut self, epoch: Epoch, stages: Vec<Started>) -> Result<(), Halt> {
        let outcomes = self.engines.iter_mut().zip(stages).map(|(engine, stage)| engine.await_stage(stage));
        let outcomes = outcomes.collect::<Result<_, _>>()?;
        self.advance(self.open.iter().position(|open| open.epoch == epoch).expect("it is open"), outcomes);
        Ok(())
    }

    fn set_catalog(&mut self, log: &Log, version: CatalogVersion) {
        self.catalog = version;
        let catalog = &log.catalogs[version.0 as usize];
        for (engine, rank) in self.engines.iter_mut().zip((0..).map(Rank)) {
            record(&mut self.calls, rank, || Call::SetCatalog(catalog.clone()));
            engine.set_catalog(catalog.clone()).expect("it was just encoded");
        }
    }

    /// At any finished epoch since the last one, or at the step that has just finished.
    pub fn checkpoint(&mut self) {
        let done = self.done().0;
        let epoch = Epoch(self.rng.random_range(self.checkpoint.whole_epoch().0..=done));
        self.checkpoint_at(self.between_steps().unwrap_or(self.checkpoint.max(epoch.into())));
    }

    /// Preloaded vnodes catch up with it at once.
    pub fn checkpoint_at(&mut self, upto: Step) {
        if upto.is_end() {
            self.whole_checkpoint = None;
        } else if self.checkpoint.is_end() {
            let (sections, runs) = (self.sections.clone(), self.runs.clone());
            self.whole_checkpoint = Some(WholeCheckpoint { step: self.checkpoint, sections, runs });
        }
        let share = *[0.0, 0.0, 0.5, 1.0].choose(&mut self.rng).expect("there are some");
        let whole: Vec<_> = all_vnodes().filter(|_| self.rng.random_bool(share)).collect();
        let is_moving = upto.epoch.0 % 3 == 1;
        let save = |engine: &mut Dataflow| {
            let first = engine.begin_save(self.checkpoint, upto, &whole, is_moving);
            first.or_else(|| std::iter::repeat_with(|| engine.continue_save()).flatten().next())
        };
        let captures: Vec<_> = self.engines.iter_mut().filter_map(save).collect();
        let flushed: BTreeSet<Vnode> = captures.iter().flat_map(|capture| &capture.flushed).copied().collect();
        self.sections.retain(|vnode, _| whole.binary_search(vnode).is_err() && !flushed.contains(vnode));
        let older: BTreeMap<_, _> = self.sections.iter().map(|(vnode, sections)| (*vnode, sections.len())).collect();
        for (rank, (engine, capture)) in self.engines.iter_mut().zip(captures).enumerate() {
            let mut run = |job: RunJob| job(self.store.as_mut().expect("it spills")).expect("no run is lost");
            let mut changes = self.merged.remove(&rank).unwrap_or_default();
            changes.extend(capture.jobs.into_iter().flat_map(&mut run));
            let edits = changes.iter().map(|change| (change.vnode, change.section.clone()));
            for (vnode, section) in capture.sections.into_iter().chain(edits) {
                self.sections.entry(vnode).or_default().push(section);
            }
            let removed: BTreeSet<&Extent> = changes.iter().flat_map(|change| &change.removed).collect();
            self.runs.retain(|extent| !removed.contains(extent));
            self.runs.extend(changes.iter().flat_map(|change| &change.added));
            engine.adopt(upto, &changes);
            engine.forget(upto);
            let sparse = self.runs.first().map(|extent| extent.object).into_iter().collect();
            self.merged.insert(rank, engine.plan_merges(&sparse).into_iter().flat_map(run).collect());
        }
        if let Some(store) = &self.store {
            let merged = self.merged.values().flatten().flat_map(|change| &change.added);
            let of_whole = self.whole_checkpoint.iter().flat_map(|whole| &whole.runs);
            store.collect_garbage(self.runs.iter().chain(of_whole).chain(merged).chain(self.keep.runs()));
        }
        self.checkpoint = upto;
        for (engine, preloads) in self.engines.iter_mut().zip(&self.preloads) {
            load(&self.sections, engine, preloads.iter().map(|vnode| (*vnode, older.get(vnode).map_or(0, |n| *n))));
        }
    }

    pub fn crash(&mut self, log: &Log, count: usize) {
        let mut members = self.dissolve();
        self.spares.extend(members.extract_if(.., |_| self.rng.random_bool(0.3)).map(|(engine, _)| engine));
        members.truncate(count);
        let owners = self.regroup(&mut members, count);
        self.start(log, members, owners);
    }

    pub fn roll_back(&mut self, log: &Log) {
        let members = self.dissolve();
        self.start(log, members, self.owners.clone());
    }

    /// New owners preload their vnodes, epochs go on, and the next checkpoint is where they take over.
    pub fn rebalance(&mut self, log: &Log, count: usize) {
        let (old, standing) = (self.engines.len(), self.preloads.clone());
        let mut members = self.dissolve();
        let owners = self.regroup(&mut members, count);
        self.preloads = standing;
        self.preloads.resize(members.len(), BTreeSet::new());
        for (((engine, _), preloads), rank) in members.iter_mut().zip(&mut self.preloads).zip((0..).map(Rank)) {
            let gains = Vnode::all().filter(|it| owners[it.index()] == rank && self.owners[it.index()] != rank);
            load(&self.sections, engine, gains.filter(|vnode| preloads.insert(*vnode)).map(|vnode| (vnode, 0)));
        }
        self.engines = members.into_iter().map(|(engine, _)| engine).collect();

        let (joiners, stopped) = (self.engines.split_off(old), self.stopped.len());
        for _ in 0..self.rng.random_range(0..12) {
            self.step(log);
            if self.stopped.len() > stopped {
                return;
            }
        }
        self.engines.extend(joiners);
        self.checkpoint_at(self.between_steps().unwrap_or(self.checkpoint.max(self.done().into())));
        let mut members = self.dissolve();
        members[old..].iter_mut().for_each(|(_, kept)| kept.retain(|vnode| *vnode != Vnode::SHARED));
        members.truncate(count);
        self.start(log, members, owners);
    }

    fn done(&self) -> Epoch {
        self.open.front().map_or(self.begun, |open| Epoch(open.epoch.0 - 1))
    }

    fn dissolve(&mut self) -> Vec<Member> {
        let members = self.engines.drain(..).zip(self.preloads.drain(..)).zip((0..).map(Rank));
        let member = |((engine, preloads), rank)| (engine, owned(&self.owners, rank).chain(preloads).collect());
        members.map(member).collect()
    }

    /// Adds members that own nothing until there are `count`, and deals the vnodes to the first so many. Some stay where they are.
    fn regroup(&mut self, members: &mut Vec<Member>, count: usize) -> Owners {
        while members.len() < count {
            let threads = if self.rng.random_bool(0.1) { 2 } else { 1 };
            let spare = self.spares.pop_if(|_| self.rng.random_bool(0.7));
            let mut engine = spare.unwrap_or_else(|| {
                let engine = match self.crews {
                    None => Dataflow::new(threads, self.budget),
                    Some(Crews::Threads) => Dataflow::new(self.rng.random_range(2..=4), self.budget),
                    Some(Crews::Drawn) => {
                        Dataflow::with_drawn_schedule(self.rng.random(), self.rng.random_range(1..=3), self.budget)
                    }
                };
                self.equip(engine)
            });
            let (owners, stopped, built) = (vec![Rank(0); VNODES].into(), Vec::new(), self.catalog);
            engine.restart(
                Layout {
                    me: Rank(1),
                    members: 1,
                    owners,
                    checkpoint: self.checkpoint,
                    stopped_since: StoppedSince::default(),
                    stopped,
                    stopped_tables: Vec::new(),
                    is_frugal: false,
                    forked_for: Vec::new(),
                    built,
                },
                &[],
            );
            members.push((engine, Vec::new()));
        }
        let mut owners: Vec<_> = (0..VNODES).map(|_| Rank(self.rng.random_range(0..count as u16))).collect();
        for ((_, kept), rank) in members.iter().zip(0..count as u16) {
            let staying = kept.iter().filter(|vnode| **vnode != Vnode::SHARED && self.rng.random_bool(0.5));
            staying.for_each(|vnode| owners[vnode.index()] = Rank(rank));
        }
        owners.into()
    }

    fn equip(&self, mut engine: Dataflow) -> Dataflow {
        if let Some(store) = &self.store {
            engine.spill_beyond(0, Arc::new(store.clone()));
        }
        match self.supervision {
            Some((cpu_limit, step)) => engine.supervised_in_steps(cpu_limit, step),
            None => engine,
        }
    }

    /// Gives each member other sizes of shards and chunks, if they are drawn at all.
    pub fn draw_sizes(&mut self) {
        let Some(least) = self.least_size else { return };
        self.engines.iter_mut().for_each(|engine| engine.set_sizes(Sizes::Drawn { seed: self.rng.random(), least }));
    }

    /// The member has been restarted with this layout, and has kept these vnodes.
    fn compare_with_reload(&self, member: &mut Dataflow, held: HeldNodes, mut layout: Layout, kept: &BTreeSet<Vnode>) {
        let is_compared = |vnode: Vnode| kept.contains(&vnode) && self.owners[vnode.index()] == layout.me;
        let owners = Vnode::all().map(|vnode| Rank(if is_compared(vnode) { 0 } else { 1 }));
        (layout.owners, layout.me, layout.members) = (owners.collect(), Rank(0), 2);
        let vnodes = Vec::from_iter(owned(&layout.owners, layout.me).filter(|vnode| kept.contains(vnode)));
        let mut reloaded = self.equip(Dataflow::new(1, self.budget));
        reloaded.restart(layout, &[]);
        load(&self.sections, &mut reloaded, vnodes.into_iter().map(|vnode| (vnode, 0)));
        reload::assert_same_state(member, held, &mut reloaded, self.checkpoint);
    }

    fn start(&mut self, log: &Log, members: Vec<Member>, owners: Owners) {
        (self.owners, self.begun) = (owners, self.checkpoint.whole_epoch());
        self.open.clear();
        self.merged.clear();
        let (count, at) = (members.len(), self.checkpoint.epoch.0 as usize);
        let mut missing = Vec::new();
        for ((mut engine, kept), me) in members.into_iter().zip((0..).map(Rank)) {
            let mine: BTreeSet<_> = owned(&self.owners, me).collect();
            let keep: Vec<_> =
                kept.into_iter().filter(|vnode| mine.contains(vnode) || self.rng.random_bool(0.5)).collect();
            let (owners, stopped) = (self.owners.clone(), self.stopped.clone());
            let layout = Layout {
                me,
                members: count,
                owners,
                checkpoint: self.checkpoint,
                stopped_since: self.stopped_since.clone(),
                stopped,
                stopped_tables: Vec::new(),
                is_frugal: self.is_frugal,
                forked_for: Vec::new(),
                built: if self.checkpoint.is_end() { log.epochs[at].ready() } else { log.epochs[at].built },
            };
            let held = (self.least_size.is_some() && !keep.is_empty()).then(|| HeldNodes::of(&engine));
            engine.restart(layout.clone(), &keep);
            let kept = BTreeSet::from_iter(keep);
            if let Some(held) = held {
                self.compare_with_reload(&mut engine, held, layout, &kept);
            }
            missing.push(&mine - &kept);
            self.preloads.push(&kept - &mine);
            self.engines.push(engine);
        }
        self.draw_sizes();
        self.set_catalog(log, log.epochs[at].catalog.version);
        for (engine, missing) in self.engines.iter_mut().zip(missing) {
            load(&self.sections, engine, missing.into_iter().map(|vnode| (vnode, 0)));
            if self.rng.random_bool(0.5) {
                engine.forget(self.checkpoint);
                engine.meter();
            }
        }
    }
}

fn record(calls: &mut Option<Vec<(Rank, Call)>>, rank: Rank, call: impl FnOnce() -> Call) {
    if let Some(calls) = calls {
        calls.push((rank, call()));
    }
}

/// Each vnode comes with how many of its sections the engine has already.
fn load(sections: &BTreeMap<Vnode, Vec<Bytes>>, engine: &mut Dataflow, vnodes: impl Iterator<Item = (Vnode, usize)>) {
    let rest = |(vnode, loaded): (Vnode, usize)| {
        let sections = sections.get(&vnode).map_or(&[][..], |sections| &sections[loaded..]);
        let load = Load { vnode, fresh: loaded == 0, sections: sections.to_vec(), prepared: Default::default() };
        // So the engine's tests go both ways.
        if vnode.0 % 2 == 1 { Load { prepared: crate::prepare(&load), ..load } } else { load }
    };
    engine.load(&Vec::from_iter(vnodes.map(rest))).expect("they were saved by an engine");
}

fn owned(owners: &Owners, rank: Rank) -> impl Iterator<Item = Vnode> {
    all_vnodes().filter(move |vnode| owners.get(vnode.index()).is_none_or(|owner| *owner == rank))
}

fn all_vnodes() -> impl Iterator<Item = Vnode> {
    Vnode::all().chain([Vnode::SHARED])
}

/// What each rank gets for the next stage, unless the epoch has finished.
fn exchange(steps: Vec<Next>, rng: &mut SmallRng) -> Option<Vec<Vec<Bytes>>> {
    let finished = matches!(steps[0], Next::Done { .. });
    let mut inboxes = vec![Vec::new(); steps.len()];
    for step in steps {
        assert_eq!(matches!(step, Next::Done { .. }), finished, "all members agree on what comes next");
        if let Next::Send(payloads, _) = step {
            let delivered = inboxes.iter_mut().zip(payloads).filter(|(_, payload)| !payload.is_empty());
            delivered.for_each(|(inbox, payload)| inbox.push(payload));
        }
    }
    inboxes.iter_mut().for_each(|inbox| inbox.shuffle(rng));
    (!finished).then_some(inboxes)
}
