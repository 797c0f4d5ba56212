//! A fixed share of a worker's vnodes, with their state, a circuit and the open epochs. Any thread may work on it, and
//! several at once if they have claimed different vertices.
//!
//! Every choice that members must agree on (the circuit, its stages, which epochs are skipped) follows from the
//! catalog, the layout and the epochs of this generation alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use bytes::Bytes;
use freshet_operators::counts::CountOverflow;
use freshet_operators::sizes::Sizes;
use freshet_operators::{OverBudget, lane_of};
use freshet_plan::{NodeId, Relation, TeamCatalog};
use freshet_protocol::engine::{Halt, Layout};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::runs::RunReader;
use freshet_protocol::step::{Fuel, Remaining, Step};
use freshet_protocol::stop::{Culprit, DROPPED, StoppedTable};
use freshet_protocol::trace::{Hotspot, VnodeLoad};
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogVersion, Epoch, TableId, Timestamp, ViewId, ViewSet, Vnode};
use freshet_state::{Memory, State, Unreadable};

use crate::backlog::Backlogs;
use crate::blame::{self, Allocated, CountingReader, Limits, Probe};
use crate::circuit::{Circuit, NeededState, Scope, Spares, TOO_MANY_ROWS, broken, bug, kept_tables, narrowed};
use crate::history::History;
use crate::lanes::Lanes;
use crate::ledger;
use crate::run::{Agenda, Call, Duty, Flight, Help, Hold, LanePart, Morsel, NO_HELP, Room, Run, StageInput, morsels};
use crate::saving::Saving;
use crate::unfinished::changes::{self, CopySizes};
use crate::unfinished::queue::Queue;

/// Open epochs may always hold this fraction of the memory budget. When state alone fills the rest, no epoch is to
/// blame, and the coordinator sees that from the meter.
const OPEN_SHARE_MIN: u64 = 4;
/// No operator may emit more rows in one call than would fit the budget at this size.
const ROW_BYTES_MIN: u64 = 4;

#[derive(Default)]
pub struct Lane {
    pub state: State,
    pub history: History,
    pub saving: Option<Saving>,
    pub copy_sizes: CopySizes,
    pub catalog: Arc<TeamCatalog>,
    /// The names under which the changes of the catalog's views and tables can be asked for.
    pub views: ViewSet,
    /// Only running tasks share it.
    pub circuit: Arc<Circuit>,
    pub backlogs: Backlogs,
    /// The layout's stopped views, and those that read them.
    pub stopped: BTreeMap<ViewId, Failure>,
    /// For each stage of a step.
    pub fuel: Fuel,
    pub sizes: Sizes,
    /// As [`Scope::is_shared`].
    pub is_shared: bool,
    /// The memory of state and history, when it was last measured.
    pub held: u64,
    /// Something may have changed since the meter was read.
    pub stirred: bool,
    /// In a worker, the limits on the CPU time and the memory that are really used. Without them, as in tests and in
    /// ad-hoc queries, the rows and records that an epoch makes are counted against the budget instead.
    pub limits: Option<Arc<Limits>>,
    budget: u64,
    layout: Option<Arc<Layout>>,
    /// For each vnode, [`Vnode::SHARED`] too.
    pub owned: Arc<[bool]>,
    /// What to load of those. Preloaded vnodes are loaded whole, since they may be of another catalog.
    pub needed: NeededState,
    /// For each rank, the first of its vnodes that would be this lane's.
    first_vnodes: Arc<[Option<Vnode>]>,
    /// How many its worker has.
    lanes: usize,
    flights: BTreeMap<Epoch, Flight>,
    /// For each stage, the mean size of the last payloads.
    payload_bytes: Vec<usize>,
    previous: Option<Previous>,
    /// A stage was cut short, and may have left its rows in the operators.
    is_torn: bool,
    /// The [`Work::built`] and [`Work::is_restoring`] that the circuit was made for, and how many stops had begun to hold.
    /// `None` if the catalog or the layout has changed since.
    compiled: Option<(CatalogVersion, bool, usize)>,
}

/// The last epoch that began in this generation.
struct Previous {
    time: Timestamp,
    watermarks: Vec<(TableId, Timestamp)>,
}

/// What a stage has come to on one lane.
#[derive(Default)]
pub struct Closed {
    /// As [`Flight::take_payloads`]. After the step's last stage there are none.
    pub payloads: Vec<Vec<Bytes>>,
    pub remaining: Remaining,
    /// Those of the step, once it has finished.
    pub late_rows: u64,
    /// The epoch goes on.
    pub is_open: bool,
    pub hotspot: Option<Hotspot>,
    pub allocated: Allocated,
}

/// All that a run needs of its lane but the state, so that the lane need not stay locked.
struct Footing {
    circuit: Arc<Circuit>,
    layout: Arc<Layout>,
    owned: Arc<[bool]>,
    limits: Option<Arc<Limits>>,
    sizes: Sizes,
    room: Room,
}

impl Lane {
    pub fn new(budget: u64) -> Self {
        Self { budget, ..Self::default() }
    }

    /// It is the one with this `index` among so many `lanes`.
    pub fn restart(&mut self, layout: Layout, (index, lanes): (usize, usize), keep: &[Vnode]) {
        let is_share = |vnode| lane_of(vnode, lanes) == index;
        self.lanes = lanes;
        let owns = |vnode: Vnode| layout.owners[vnode.index()] == layout.me && is_share(vnode);
        let owned: Arc<[bool]> = Vnode::all().map(owns).chain([true]).collect();
        let mut first_vnodes = vec![None; layout.members.max(layout.me.index() + 1)];
        for vnode in Vnode::all().filter(|vnode| is_share(*vnode)) {
            first_vnodes[layout.owners[vnode.index()].index()].get_or_insert(vnode);
        }
        self.first_vnodes = first_vnodes.into();
        self.state.restart(layout.checkpoint, keep, |vnode| owned[vnode.index()]);
        if keep.is_empty() {
            // A seat may now rest for good, while its process serves other teams.
            (self.circuit, self.backlogs) = Default::default();
        }
        self.history.restart(layout.checkpoint.whole_epoch(), keep, &owned);
        self.flights.clear();
        self.saving = None;
        self.copy_sizes = CopySizes::default();
        self.stirred = true;
        (self.previous, self.compiled) = (None, None);
        self.stopped = self.catalog.stopped_views(&layout.stopped, &layout.stopped_tables);
        self.needed = NeededState::default();
        (self.layout, self.owned) = (Some(layout.into()), owned);
    }

    pub fn set_catalog(&mut self, catalog: Arc<TeamCatalog>) {
        if let Some(layout) = &self.layout {
            self.stopped = catalog.stopped_views(&layout.stopped, &layout.stopped_tables);
            self.needed = NeededState::at(&catalog, layout.built);
        }
        // Members may differ in how often they are given one catalog, but must agree on when the circuit changes.
        self.compiled.take_if(|_| catalog.version != self.catalog.version);
        let tables = kept_tables(&catalog).filter_map(|(table, _)| Source::Table(table).changes_id());
        self.views = catalog.views.keys().copied().chain(tables).collect();
        self.catalog = catalog;
    }

    fn circuit_mut(&mut self) -> &mut Circuit {
        Arc::get_mut(&mut self.circuit).expect("no other task is in the lane")
    }

    /// Begins a step, unless nothing can change in it on any member.
    pub fn begin(&mut self, work: &Work, step: Step) -> Result<bool, Halt> {
        let Some(flight) = self.flights.get_mut(&work.epoch) else { return self.open(work, step) };
        flight.begin_later_step(step, self.fuel);
        Ok(true)
    }

    /// Opens an epoch with its first step in this generation, unless nothing can change in it on any member.
    fn open(&mut self, work: &Work, step: Step) -> Result<bool, Halt> {
        self.state.enter(step);
        let onsets = self.layout.iter().flat_map(|layout| layout.stopped_since.epochs());
        let wanted = (work.built, work.is_restoring(), onsets.filter(|onset| *onset <= work.epoch).count());
        let first = self.compiled.replace(wanted) != Some(wanted);
        if first {
            assert!(self.flights.is_empty(), "the circuit can change only between epochs");
            let narrowed = narrowed::read(&mut self.state, work.epoch);
            let lapsed = ledger::Ledger::open(&mut self.state, work.epoch).lapsed();
            let layout = self.layout.clone().expect("a generation has started");
            let scope = Scope {
                stopped: self.left_out(&self.catalog, work.epoch),
                elsewhere: layout.stopped.iter().filter(|stop| stop.is_elsewhere()).map(|stop| stop.view).collect(),
                forked_for: &layout.forked_for,
                is_shared: self.is_shared,
            };
            let is_torn = std::mem::take(&mut self.is_torn);
            let spares = if is_torn { Spares::default() } else { Spares::of(self.circuit_mut()) };
            self.circuit =
                Circuit::compile(&self.catalog, work.built, &scope, &narrowed, &lapsed, work.is_restoring(), spares)?
                    .into();
            if self.circuit.narrowings != narrowed {
                narrowed::write(&mut self.state, work.epoch, &self.circuit.narrowings);
            }
            self.backlogs = Backlogs::start(&self.circuit, &mut self.state, work, &self.owned);
            let is_kept = |node| keeps(&self.circuit, &self.backlogs, node);
            let skipped = self.state.footprints().find(|(node, _)| is_kept(*node) && !self.needed.includes(*node));
            assert_eq!(skipped, None, "a recovery would not load the state of a live node");
            self.state.retain_nodes(work.epoch, is_kept);
            Arc::get_mut(&mut self.circuit).expect("it is new").start(&mut self.state, work.epoch)?;
            self.payload_bytes = vec![0; self.circuit.depth() + 1];
            self.measure();
        }
        if self.backlogs.release() {
            self.state.retain_nodes(work.epoch, |node| keeps(&self.circuit, &self.backlogs, node));
        }
        self.history.note_time(work.epoch, work.time);
        let previous = self.previous.replace(Previous { time: work.time, watermarks: work.watermarks.clone() });
        let watermarks_moved = previous.as_ref().is_none_or(|previous| previous.watermarks != work.watermarks);
        let before = previous.as_ref().map(|previous| previous.time);
        // Time stands still in the epochs that a fork skips.
        let follows_time = self.circuit.follows_time(crate::circuit::is_new_minute(before, work.time))
            && before != Some(work.time)
            || self.circuit.expiring.iter().any(|(_, retention)| retention.is_due(before, work.time, &work.leaps));
        // No member knows whether another one's disk is full, or whether it has a backlog to work on.
        let may_purge = !self.circuit.purges.is_empty() || !self.backlogs.is_empty();
        if work.quiet && work.build.is_none() && !first && !watermarks_moved && !follows_time && !may_purge {
            return Ok(false);
        }
        let mut flight = Flight::new(work, step, self.fuel, &self.payload_bytes);
        if flight.has_earlier_steps {
            for (node, queue) in Queue::load_all(&mut self.state, work.epoch) {
                flight.queues.insert(self.circuit.find(node).expect("an epoch goes on with the same circuit"), queue);
            }
        }
        (flight.first, flight.watermarks_moved) = (first, watermarks_moved);
        flight.local_vnode = Vnode::all().find(|vnode| self.owned[vnode.index()]);
        flight.neighbours = Arc::clone(&self.first_vnodes);
        flight.lanes = self.lanes;
        flight.previous_time = before;
        if work.build.as_ref().is_none_or(|step| step.last) && !self.circuit.unborn.is_empty() {
            flight.births = self.circuit_mut().complete_build(work.epoch);
        }
        self.flights.insert(work.epoch, flight);
        Ok(true)
    }

    /// What is stopped in an epoch with this catalog: views, their readers, a replan, and each [`ViewId::narrowing`].
    pub fn left_out(&self, catalog: &TeamCatalog, epoch: Epoch) -> BTreeSet<ViewId> {
        let Some(layout) = &self.layout else { return BTreeSet::new() };
        let since = &layout.stopped_since;
        let for_sinks = catalog.relations_behind(catalog.sinks.followed().map(|(_, it)| Relation::View(it.view)));
        let is_owed = |view| since.spares(view, epoch) && for_sinks.contains(&Relation::View(view));
        let stops = layout.stopped.iter().filter(|stop| since.holds(stop.view, catalog.version) && !is_owed(stop.view));
        let stops: Vec<Failure> = stops.cloned().collect();
        let tables = layout.stopped_tables.iter().filter(|stop| !since.spares(ViewId(stop.table.0), epoch));
        let tables: Vec<StoppedTable> = tables.cloned().collect();
        let of_build = [ViewId::of_replan, ViewId::of_ended_replan, ViewId::of_given_up];
        let replan = catalog.build.as_ref().map(|build| of_build.map(|id_of| id_of(build.version)));
        let is_other = |view: &ViewId| replan.is_some_and(|ids| ids.contains(view)) || view.is_narrowing();
        let others = stops.iter().map(|stop| stop.view).filter(is_other);
        catalog.stopped_views(&stops, &tables).into_keys().chain(others).collect()
    }

    /// The open epochs, if this layout of the next generation leaves out a view that was in their way.
    pub fn delayed_by(&self, layout: &Layout) -> Option<RangeInclusive<Epoch>> {
        let open = *self.flights.keys().next()?..=*self.flights.keys().next_back()?;
        (culprits_among(&layout.stopped) > culprits_among(&self.layout.as_ref()?.stopped)).then_some(open)
    }

    fn flight(&mut self, epoch: Epoch) -> &mut Flight {
        self.flights.get_mut(&epoch).expect("the epoch is open")
    }

    /// Opens a stage of an open epoch. Its morsels are to take about `morsel_nanos`, or else it has just one.
    pub fn open_stage(
        &mut self,
        epoch: Epoch,
        stage: usize,
        input: StageInput,
        morsel_nanos: Option<u64>,
    ) -> Result<Agenda, Halt> {
        let is_frugal = self.layout.as_ref().is_some_and(|layout| layout.is_frugal);
        let (circuit, flight) = (&*self.circuit, self.flights.get_mut(&epoch).expect("the epoch is open"));
        let calls = flight.open_stage(circuit, stage, input).map_err(|error| Halt::Malformed(error.to_string()))?;
        // Sorted runs have one cache, gates read other vertices' state, and queues share out their fuel in order.
        let is_indivisible = is_frugal
            || self.state.has_spilled()
            || stage == 0 && circuit.is_building()
            || !flight.due_queues(circuit).is_empty();
        let closes_alone = !circuit.purges.is_empty()
            || self.backlogs.are_comparing()
            || stage == circuit.depth() && (!flight.is_undivided() || !flight.births.is_empty());
        Ok(Agenda { morsels: morsels(circuit, calls, morsel_nanos.filter(|_| !is_indivisible)), closes_alone })
    }

    /// Whether the running stage of an epoch may send more than it has to.
    pub fn can_help(&mut self, epoch: Epoch) -> bool {
        self.layout.as_ref().is_some_and(|layout| !layout.is_frugal) && self.flight(epoch).has_fuel()
    }

    /// Runs a morsel that has the lane to itself.
    pub fn call(&mut self, epoch: Epoch, probe: &Arc<Probe>, help: Help, calls: Vec<Call>) -> Result<(), Halt> {
        self.run(epoch, probe, help, |run, lane| run.call(calls, &mut Hold::Whole(lane, run.flight.step)))
    }

    /// Runs a morsel that has these claims on one of the lanes. Returns the morsels that follow from it.
    pub fn call_beside_others(
        (lanes, index): (&Lanes, usize),
        epoch: Epoch,
        probe: &Arc<Probe>,
        (claims, help): (&[u32], Help),
        calls: Vec<Call>,
    ) -> Result<Vec<Morsel>, Halt> {
        let mut lane = lanes.lock(index);
        let footing = lane.footing();
        let (mut part, origin) = lane.flight(epoch).split_off(|vertex| footing.circuit.is_claimed(vertex, claims));
        drop(lane);
        let mut hold = Hold::Part(LanePart { lanes, index, step: part.step, probe });
        let outcome = footing.run(&mut part, probe, help, |run| {
            run.claims = Some(claims);
            run.call(calls, &mut hold)
        });
        let handed = std::mem::take(&mut part.handed).into_iter();
        let pushes = handed.map(|(vertex, batches)| Call { vertex, duty: Duty::Push(batches) }).collect();
        let mut lane = lanes.lock(index);
        (lane.stirred, lane.is_torn) = (true, lane.is_torn || outcome.is_err());
        outcome?;
        lane.flight(epoch).rejoin(part, &origin);
        Ok(morsels(&footing.circuit, pushes, Some(0)))
    }

    /// All morsels of the stage have run. Unless it `is_alone`, those of other epochs may be running.
    pub fn close_stage(&mut self, epoch: Epoch, probe: &Arc<Probe>, is_alone: bool) -> Result<Closed, Halt> {
        self.run(epoch, probe, NO_HELP, |run, lane| {
            if is_alone { run.close_stage(lane) } else { probe.in_the_way(|| run.close_stage(lane)) }
        })?;
        let flight = self.flights.get_mut(&epoch).expect("the epoch is open");
        let (hotspot, allocated) = (flight.hotspot.take(), flight.account.end_stage());
        let mut closed =
            Closed { remaining: flight.remaining(), is_open: true, hotspot, allocated, ..Closed::default() };
        if flight.stage < self.circuit.depth() {
            let members = self.layout.as_ref().expect("a generation has started").members;
            closed.payloads = flight.take_payloads(members);
            let sizes = closed.payloads.iter().map(|payloads| payloads.iter().map(Bytes::len).sum::<usize>());
            self.payload_bytes[flight.stage + 1] = sizes.max().unwrap_or(0) / members;
        } else {
            closed.late_rows = std::mem::take(&mut flight.late_rows);
            closed.is_open = !flight.is_ending();
            self.end_step(epoch);
        }
        Ok(closed)
    }

    /// Runs all of a stage on this thread.
    pub fn run_stage(
        &mut self,
        epoch: Epoch,
        stage: usize,
        input: StageInput,
        probe: &Arc<Probe>,
    ) -> Result<Closed, Halt> {
        for morsel in self.open_stage(epoch, stage, input, None)?.morsels {
            self.call(epoch, probe, NO_HELP, morsel.calls)?;
        }
        self.close_stage(epoch, probe, true)
    }

    fn footing(&self) -> Footing {
        let room = match &self.limits {
            Some(_) => Room { bytes: u64::MAX, rows: u64::MAX },
            None => Room { bytes: room_beside(self.held, self.budget), rows: self.budget / ROW_BYTES_MIN },
        };
        let (circuit, layout) = (self.circuit.clone(), self.layout.clone().expect("a generation has started"));
        Footing { circuit, layout, owned: self.owned.clone(), limits: self.limits.clone(), sizes: self.sizes, room }
    }

    /// Does some of an open epoch's work, while no other task of that epoch is in the lane.
    pub fn run(
        &mut self,
        epoch: Epoch,
        probe: &Arc<Probe>,
        help: Help,
        task: impl FnOnce(&mut Run, &mut Lane) -> Result<(), Stop>,
    ) -> Result<(), Halt> {
        let mut flight = std::mem::take(self.flight(epoch));
        self.state.enter(flight.step);
        let outcome = self.footing().run(&mut flight, probe, help, |run| task(run, self));
        *self.flight(epoch) = flight;
        (self.stirred, self.is_torn) = (true, self.is_torn || outcome.is_err());
        outcome
    }

    /// Why the stopped tables can't be read.
    pub fn table_failures(&self) -> impl Iterator<Item = Failure> {
        let stops = self.layout.iter().flat_map(|layout| &layout.stopped_tables);
        stops.filter(|stop| stop.is_stopped()).map(failure_of)
    }

    fn end_step(&mut self, epoch: Epoch) {
        let flight = self.flights.get_mut(&epoch).expect("the epoch is open");
        if !flight.is_undivided() {
            self.history.take_back(epoch);
            for vertex in BTreeSet::from_iter(flight.changed.drain(..)) {
                changes::copy_step(&mut self.state, &mut self.copy_sizes, &self.circuit.vertices[vertex], flight.step);
            }
            if flight.is_ending() {
                changes::publish(&mut self.state, &self.circuit, epoch, &mut self.history);
            }
        }
        if flight.is_ending() {
            self.flights.remove(&epoch);
        }
    }

    /// From now on, state that would take the lane past `budget` bytes goes to sorted runs. The views' recent changes
    /// may take `history_bytes` of that.
    pub fn spill_beyond(&mut self, budget: u64, history_bytes: u64, reader: Arc<dyn RunReader>) {
        self.history.spill_beyond(history_bytes as usize, Arc::clone(&reader));
        self.state.spill_beyond(budget, Arc::new(CountingReader { reader }));
    }

    pub fn forget(&mut self, before: Step) {
        self.state.forget(before);
        if self.state.oldest().is_end() {
            self.copy_sizes = CopySizes::default();
        }
        self.history.forget(before.whole_epoch());
        self.stirred = true;
    }

    pub fn size(&self, vnode: Vnode) -> u64 {
        self.state.size(vnode) + self.history.size(vnode)
    }

    pub fn dropped_bytes(&self) -> u64 {
        self.state.dropped_bytes()
    }

    /// What each owned vnode has cost since the last call.
    pub fn take_loads(&self) -> Vec<VnodeLoad> {
        let nanos = std::mem::take(&mut *self.circuit.costs.vnode_nanos.lock());
        let load = |vnode: Vnode| {
            let micros = nanos.get(vnode.index()).map_or(0, |nanos| u32::try_from(nanos / 1000).unwrap_or(u32::MAX));
            VnodeLoad { vnode, micros, state_bytes: self.size(vnode) + self.state.stored_bytes(vnode) }
        };
        Vnode::all().zip(&*self.owned).filter(|(_, owned)| **owned).map(|(vnode, _)| load(vnode)).collect()
    }

    /// Brings [`Lane::held`] up to date, and fits the state's caches into what is left of the memory.
    pub fn measure(&mut self) -> Memory {
        let history_bytes = self.history.footprint();
        let memory = self.state.balance_memory(history_bytes);
        self.held = memory.resident_bytes + history_bytes;
        memory
    }

    /// The memory of the records that open epochs have yet to send.
    pub fn in_flight(&self) -> u64 {
        self.flights.values().map(Flight::bytes).sum()
    }
}

impl Footing {
    fn run<'a>(
        &'a self,
        flight: &'a mut Flight,
        probe: &'a Arc<Probe>,
        help: Help<'a>,
        task: impl FnOnce(&mut Run<'a>) -> Result<(), Stop>,
    ) -> Result<(), Halt> {
        let (step, account) = (flight.step, std::mem::take(&mut flight.account));
        probe.reset();
        let mut run = Run::new(&self.circuit, &self.layout, &self.owned, flight, self.room, probe, help);
        let work = || catch_unwind(AssertUnwindSafe(|| self.sizes.apply(|| task(&mut run))));
        let outcome = match &self.limits {
            Some(limits) => {
                let (outcome, account) = blame::supervise(limits, probe, &self.circuit.wiring, step, account, work)?;
                run.flight.account = account;
                outcome
            }
            None => work(),
        };
        run.flight.note_hotspot(run.tally.hotspot(&self.circuit));
        match outcome {
            Ok(Ok(())) => Ok(()),
            Ok(Err(Stop::OverBudget)) => Err(Halt::OutOfMemory(Culprit::Views(run.culprits()))),
            Ok(Err(Stop::Broken(failures)))
                if self.limits.is_some() && !self.layout.is_frugal && failures.iter().all(is_of_batch) =>
            {
                let views = failures.into_iter().map(|failure| failure.view).collect();
                Err(Halt::Costly(Fork { views, cause: ForkCause::Memory }))
            }
            Ok(Err(Stop::Broken(failures))) => Err(Halt::Broken(failures)),
            Ok(Err(Stop::Malformed(reason))) => Err(Halt::Malformed(reason)),
            Err(panic) if panic.is::<Unreadable>() => reading(|| resume_unwind(panic)),
            // An epoch is deterministic, so a bug in an operator would take down each worker that replays it. The
            // restart undoes the epoch, and the operator's state goes with its views.
            Err(panic) => match probe.site().map(|site| self.circuit.wiring.culprit(&site)) {
                Some(Culprit::Views(views)) if views.is_empty() => resume_unwind(panic),
                Some(Culprit::Views(views)) if panic.is::<CountOverflow>() => Err(broken(views, TOO_MANY_ROWS)),
                Some(culprit) => Err(bug(culprit)),
                None => resume_unwind(panic),
            },
        }
    }
}

/// Runs something that reads state, and fails if a sorted run that it needs is gone or damaged in the store too.
pub fn reading<T>(task: impl FnOnce() -> T) -> Result<T, Halt> {
    catch_unwind(AssertUnwindSafe(task)).map_err(|panic| match panic.downcast::<Unreadable>() {
        Ok(unreadable) => Halt::Malformed(unreadable.0),
        Err(panic) => resume_unwind(panic),
    })
}

/// Whether a node's state is of any use to these.
fn keeps(circuit: &Circuit, backlogs: &Backlogs, node: NodeId) -> bool {
    [ledger::NODE, narrowed::NODE].contains(&node) || circuit.find(node).is_some() || backlogs.needs(node)
}

/// The state's parts of a lane's sections, and the history's.
pub fn split_sections(vnode: Vnode, sections: &[Bytes]) -> Result<(Vec<Bytes>, Vec<Bytes>), Halt> {
    let split = |section: &Bytes| {
        let (parts, len) = section.split_last_chunk()?;
        let middle = parts.len().checked_sub(u32::from_le_bytes(*len) as usize)?;
        Some((section.slice(..middle), section.slice(middle..parts.len())))
    };
    let parts: Option<_> = sections.iter().map(split).collect();
    parts.ok_or_else(|| Halt::Malformed(format!("vnode {vnode}: a section is cut short")))
}

/// Whether a batch has grown too large, which one of fewer rows may not.
fn is_of_batch(failure: &Failure) -> bool {
    failure.message == freshet_scalar::Error::OF_BATCH.message
}

/// How many of these views were stopped for what they did. One that was only dropped has used up nobody's patience.
fn culprits_among(stopped: &[Failure]) -> usize {
    stopped.iter().filter(|stop| stop.code != DROPPED).count()
}

/// The bytes that an epoch may take, beside those that are held already.
pub fn room_beside(held: u64, budget: u64) -> u64 {
    budget.saturating_sub(held).max(budget / OPEN_SHARE_MIN)
}

/// Why a run ends early.
pub enum Stop {
    OverBudget,
    Broken(Vec<Failure>),
    Malformed(String),
}

impl From<OverBudget> for Stop {
    fn from(_: OverBudget) -> Self {
        Stop::OverBudget
    }
}

impl From<freshet_rows::Malformed> for Stop {
    fn from(error: freshet_rows::Malformed) -> Self {
        Stop::Malformed(error.to_string())
    }
}

/// A table that a replay leaves out has not failed. Its readers may go on with one that has taken its place, as after a `TRUNCATE`.
fn failure_of(stop: &StoppedTable) -> Failure {
    if stop.code == DROPPED { Failure::dropped(ViewId(stop.table.0)) } else { stop.failure() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncate_of_stuck_table_ends_live_query() {
        let (message, generation, version) = Default::default();
        let dropped =
            StoppedTable { table: TableId(7), code: DROPPED.into(), message, generation, version, resumed: None };
        assert_eq!(failure_of(&dropped), Failure::dropped(ViewId(7)));
        let stopped = StoppedTable { code: "out_of_memory".into(), ..dropped };
        assert_eq!(failure_of(&stopped), stopped.failure());
    }

    #[test]
    fn runaway_and_drop_stop_slow_neighbour_no_more_since_a_dropped_view_is_no_culprit() {
        let stopped = [Failure::out_of_memory(ViewId(1)), Failure::stopped(ViewId(2), DROPPED, "it was dropped")];
        assert_eq!(culprits_among(&stopped), 1);
    }
}
