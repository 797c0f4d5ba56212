//! One thread's share of a worker: its state, its circuit and its open epochs.
//!
//! Every choice that members must agree on (the circuit, its stages, which epochs are skipped) follows from the
//! catalog, the layout and the epochs of this generation alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use bytes::Bytes;
use freshet_operators::OverBudget;
use freshet_operators::counts::CountOverflow;
use freshet_operators::sizes::Sizes;
use freshet_plan::{Relation, TeamCatalog};
use freshet_protocol::engine::{Halt, Layout, Next};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::runs::RunReader;
use freshet_protocol::step::{Fuel, Remaining, Step};
use freshet_protocol::stop::{Culprit, DROPPED, StoppedTable};
use freshet_protocol::trace::VnodeLoad;
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogVersion, Epoch, TableId, Timestamp, ViewId, ViewSet, Vnode};
use freshet_state::{Memory, State, Unreadable};

use crate::backlog::Backlogs;
use crate::blame::{self, CountingReader, Limits, Probe};
use crate::circuit::{Circuit, NeededState, Scope, Spares, TOO_MANY_ROWS, broken, bug, kept_tables, narrowed};
use crate::history::History;
use crate::ledger;
use crate::run::{Flight, Room, Run};
use crate::saving::Saving;
use crate::source::Reading;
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
    pub circuit: Circuit,
    /// The layout's stopped views, and those that read them.
    pub stopped: BTreeMap<ViewId, Failure>,
    /// For each stage of a step.
    pub fuel: Fuel,
    pub sizes: Sizes,
    /// The memory of state and history, when it was last measured.
    pub held: u64,
    /// Something may have changed since the meter was read.
    pub stirred: bool,
    /// Where it is working.
    pub probe: Arc<Probe>,
    /// In a worker, the limits on the CPU time and the memory that are really used. Without them, as in tests and in
    /// ad-hoc queries, the rows and records that an epoch makes are counted against the budget instead.
    pub limits: Option<Arc<Limits>>,
    budget: u64,
    layout: Option<Layout>,
    /// For each vnode, [`Vnode::SHARED`] too.
    pub owned: Vec<bool>,
    /// What to load of those. Preloaded vnodes are loaded whole, since they may be of another catalog.
    pub needed: NeededState,
    /// For each rank, the first of its vnodes that would be this lane's.
    first_vnodes: Arc<[Option<Vnode>]>,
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

impl Lane {
    pub fn new(budget: u64) -> Self {
        Self { budget, ..Self::default() }
    }

    /// `is_share` says which vnodes fall to this lane, of those that its worker owns.
    pub fn restart(&mut self, layout: Layout, is_share: impl Fn(Vnode) -> bool, keep: &[Vnode]) {
        let owns = |vnode: Vnode| layout.owners[vnode.index()] == layout.me && is_share(vnode);
        let owned: Vec<bool> = Vnode::all().map(owns).chain([true]).collect();
        let mut first_vnodes = vec![None; layout.members.max(layout.me.index() + 1)];
        for vnode in Vnode::all().filter(|vnode| is_share(*vnode)) {
            first_vnodes[layout.owners[vnode.index()].index()].get_or_insert(vnode);
        }
        self.first_vnodes = first_vnodes.into();
        self.state.restart(layout.checkpoint, keep, |vnode| owned[vnode.index()]);
        if keep.is_empty() {
            // A seat may now rest for good, while its process serves other teams.
            self.circuit = Circuit::default();
        }
        self.history.restart(layout.checkpoint.whole_epoch(), keep, &owned);
        self.flights.clear();
        self.saving = None;
        self.copy_sizes = CopySizes::default();
        self.stirred = true;
        (self.previous, self.compiled) = (None, None);
        self.stopped = self.catalog.stopped_views(&layout.stopped, &layout.stopped_tables);
        self.needed = NeededState::default();
        (self.layout, self.owned) = (Some(layout), owned);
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

    pub fn begin<'a>(
        &mut self,
        work: &Work,
        step: Step,
        readings: impl Iterator<Item = &'a Reading>,
    ) -> Result<Next, Halt> {
        if let Some(flight) = self.flights.get_mut(&work.epoch) {
            flight.begin_later_step(step, self.fuel);
        } else if !self.open(work, step)? {
            return Ok(Next::Done { late_rows: 0, remaining: Remaining::Nothing });
        }
        self.run(work.epoch, |run, state, _| {
            if !run.flight.has_earlier_steps {
                run.feed_gates(state)?;
            }
            run.read(readings)
        })?;
        self.resume(work.epoch, 0, &[])
    }

    /// Opens an epoch with its first step in this generation, unless nothing can change in it on any member.
    pub fn open(&mut self, work: &Work, step: Step) -> Result<bool, Halt> {
        self.state.enter(step);
        let onsets = self.layout.iter().flat_map(|layout| layout.stopped_since.epochs());
        let wanted = (work.built, work.is_restoring(), onsets.filter(|onset| *onset <= work.epoch).count());
        let first = self.compiled.replace(wanted) != Some(wanted);
        if first {
            assert!(self.flights.is_empty(), "the circuit can change only between epochs");
            let narrowed = narrowed::read(&mut self.state, work.epoch);
            let lapsed = ledger::Ledger::open(&mut self.state, work.epoch).lapsed();
            let layout = self.layout.as_ref().expect("a generation has started");
            let scope = Scope {
                stopped: self.left_out(&self.catalog, work.epoch),
                elsewhere: layout.stopped.iter().filter(|stop| stop.is_elsewhere()).map(|stop| stop.view).collect(),
                forked_for: &layout.forked_for,
            };
            let is_torn = std::mem::take(&mut self.is_torn);
            let spares = if is_torn { Spares::default() } else { Spares::of(&mut self.circuit) };
            self.circuit =
                Circuit::compile(&self.catalog, work.built, &scope, &narrowed, &lapsed, work.is_restoring(), spares)?;
            if self.circuit.narrowings != narrowed {
                narrowed::write(&mut self.state, work.epoch, &self.circuit.narrowings);
            }
            self.circuit.backlogs.replace(Backlogs::start(&self.circuit, &mut self.state, work, &self.owned));
            self.drop_unused_state(work.epoch);
            self.circuit.start(&mut self.state, work.epoch)?;
            self.payload_bytes = vec![0; self.circuit.depth() + 1];
            self.measure();
        }
        if self.circuit.backlogs.get_mut().release() {
            self.drop_unused_state(work.epoch);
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
        let may_purge = !self.circuit.purges.is_empty() || !self.circuit.backlogs.get_mut().is_empty();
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
        flight.previous_time = before;
        if work.build.as_ref().is_none_or(|step| step.last) {
            flight.births = self.circuit.complete_build(work.epoch);
        }
        self.flights.insert(work.epoch, flight);
        Ok(true)
    }

    fn drop_unused_state(&mut self, epoch: Epoch) {
        let backlogs = self.circuit.backlogs.borrow();
        let is_live = |node| [ledger::NODE, narrowed::NODE].contains(&node) || self.circuit.find(node).is_some();
        let is_kept = |node| is_live(node) || backlogs.needs(node);
        let skipped = self.state.footprints().find(|(node, _)| is_kept(*node) && !self.needed.includes(*node));
        assert_eq!(skipped, None, "a recovery would not load the state of a live node");
        self.state.retain_nodes(epoch, is_kept);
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

    pub fn is_open(&self, epoch: Epoch) -> bool {
        self.flights.contains_key(&epoch)
    }

    pub fn is_frugal(&self) -> bool {
        self.layout.as_ref().is_some_and(|layout| layout.is_frugal)
    }

    /// The open epochs, if this layout of the next generation leaves out a view that was in their way.
    pub fn delayed_by(&self, layout: &Layout) -> Option<RangeInclusive<Epoch>> {
        let open = *self.flights.keys().next()?..=*self.flights.keys().next_back()?;
        (culprits_among(&layout.stopped) > culprits_among(&self.layout.as_ref()?.stopped)).then_some(open)
    }

    /// Does some of an open epoch's work.
    pub fn run(
        &mut self,
        epoch: Epoch,
        task: impl FnOnce(&mut Run, &mut State, &mut History) -> Result<(), Stop>,
    ) -> Result<(), Halt> {
        self.stirred = true;
        let was_torn = std::mem::replace(&mut self.is_torn, true);
        let room = match &self.limits {
            Some(_) => Room { bytes: u64::MAX, rows: u64::MAX },
            None => Room { bytes: room_beside(self.held, self.budget), rows: self.budget / ROW_BYTES_MIN },
        };
        let layout = self.layout.as_ref().expect("a generation has started");
        let flight = self.flights.get_mut(&epoch).expect("the epoch is open");
        let step = flight.step;
        self.state.enter(step);
        let account = std::mem::take(&mut flight.account);
        self.probe.reset();
        let mut run = Run::new(&self.circuit, layout, &self.owned, flight, room, &self.probe);
        let sized = || self.sizes.apply(|| task(&mut run, &mut self.state, &mut self.history));
        let work = || catch_unwind(AssertUnwindSafe(sized));
        let outcome = match &self.limits {
            Some(limits) => {
                let (outcome, account) =
                    blame::supervise(limits, &self.probe, &self.circuit.wiring, step, account, work)?;
                run.flight.account = account;
                outcome
            }
            None => work(),
        };
        match outcome {
            Ok(Ok(())) => {
                self.is_torn = was_torn;
                Ok(())
            }
            Ok(Err(Stop::OverBudget)) => Err(Halt::OutOfMemory(Culprit::Views(run.culprits()))),
            Ok(Err(Stop::Broken(failures)))
                if self.limits.is_some() && !self.is_frugal() && failures.iter().all(is_of_batch) =>
            {
                let views = failures.into_iter().map(|failure| failure.view).collect();
                Err(Halt::Costly(Fork { views, cause: ForkCause::Memory }))
            }
            Ok(Err(Stop::Broken(failures))) => Err(Halt::Broken(failures)),
            Ok(Err(Stop::Malformed(reason))) => Err(Halt::Malformed(reason)),
            // An epoch is deterministic, so a bug in an operator would take down each worker that replays it. The
            // restart undoes the epoch, and the operator's state goes with its views.
            Err(panic) if panic.is::<Unreadable>() => resume_unwind(panic),
            Err(panic) => match self.probe.site().map(|site| self.circuit.wiring.culprit(&site)) {
                Some(Culprit::Views(views)) if views.is_empty() => resume_unwind(panic),
                Some(Culprit::Views(views)) if panic.is::<CountOverflow>() => Err(broken(views, TOO_MANY_ROWS)),
                Some(culprit) => Err(bug(culprit)),
                None => resume_unwind(panic),
            },
        }
    }

    /// Why the stopped tables can't be read.
    pub fn table_failures(&self) -> impl Iterator<Item = Failure> {
        let stops = self.layout.iter().flat_map(|layout| &layout.stopped_tables);
        stops.filter(|stop| stop.is_stopped()).map(failure_of)
    }

    pub fn resume(&mut self, epoch: Epoch, stage: usize, payloads: &[Bytes]) -> Result<Next, Halt> {
        self.run(epoch, |run, state, history| run.stage(stage, payloads, state, history))?;
        let flight = self.flights.get_mut(&epoch).expect("the epoch is open");
        if stage < self.circuit.depth() {
            let members = self.layout.as_ref().expect("a generation has started").members;
            let payloads = flight.take_payloads(stage + 1, members);
            self.payload_bytes[stage + 1] = payloads.iter().map(Bytes::len).sum::<usize>() / members;
            return Ok(Next::Send(payloads, flight.remaining()));
        }
        Ok(self.end_step(epoch))
    }

    fn end_step(&mut self, epoch: Epoch) -> Next {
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
        let next = Next::Done { late_rows: std::mem::take(&mut flight.late_rows), remaining: flight.remaining() };
        if flight.is_ending() {
            self.flights.remove(&epoch);
        }
        next
    }

    /// From now on, state that would take the lane past `budget` bytes goes to sorted runs. The views' recent changes
    /// may take `history_bytes` of that.
    pub fn spill_beyond(&mut self, budget: u64, history_bytes: u64, reader: Arc<dyn RunReader>) {
        self.history.disk = Some(Arc::clone(&reader));
        self.state.spill_beyond(budget, Arc::new(CountingReader { reader, probe: self.probe.clone() }));
        self.history.bytes_max = Some(history_bytes as usize);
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
        let nanos = self.circuit.costs.attribution.take_vnode_nanos();
        let load = |vnode: Vnode| {
            let micros = nanos.get(vnode.index()).map_or(0, |nanos| u32::try_from(nanos / 1000).unwrap_or(u32::MAX));
            VnodeLoad { vnode, micros, state_bytes: self.size(vnode) + self.state.stored_bytes(vnode) }
        };
        Vnode::all().zip(&self.owned).filter(|(_, owned)| **owned).map(|(vnode, _)| load(vnode)).collect()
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
