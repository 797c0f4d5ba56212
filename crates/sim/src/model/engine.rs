//! The model as an [`Engine`]. It asserts all that the trait promises about the order of calls.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_protocol::engine::{Engine, Halt, Layout, Load, Meter, Next, Summation};
use freshet_protocol::results::{self, Failure, Question, Reply, Source};
use freshet_protocol::runs::{Capture, RunChange, RunError, RunJob};
use freshet_protocol::step::{Remaining, Step};
use freshet_protocol::stop::{Culprit, StoppedTable};
use freshet_protocol::trace::VnodeLoad;
use freshet_protocol::work::{Operation, Work};
use freshet_protocol::{Epoch, ObjectKey, Stage, ViewId, ViewSet, Vnode};
use serde::{Deserialize, Serialize};

use super::runs::Runs;
use super::state::{Change, Relation, VnodeState};
use super::{
    Catalog, FRAGILE, KEYED, Key, Map, Memory, POISON, Rows, Runaway, STRONG_POISON, View, add, decode, encode,
    regroup, vnode,
};
use crate::history::Recorder;
use crate::world::Bucket;

/// Small, so that contents take several pages.
const PAGE_ROWS: usize = 16;
/// The key under which the shared vnode keeps [`Work::ready`] of the last epoch, beside the count of epochs.
const BUILT: Key = 1;

#[derive(Serialize, Deserialize)]
struct Record {
    relation: Relation,
    key: Key,
    /// Added to a stage, but it replaces the keyed table's.
    value: i64,
    position: u64,
}

pub struct Model {
    /// Its position among the scenario's pools.
    pool: usize,
    /// As in the scenario.
    uneven: bool,
    memory: Memory,
    recorder: Recorder,
    layout: Option<Layout>,
    catalog: Option<Catalog>,
    state: BTreeMap<Vnode, VnodeState>,
    /// The unfinished epochs, with the stage that each is to run next.
    open: BTreeMap<Epoch, (Work, Stage)>,
    late_rows: BTreeMap<Epoch, u64>,
    last: Option<Work>,
    begun: Epoch,
    forgotten: Epoch,
    /// The view that runs away before the next job, and the epoch in which it does.
    pub runaway: Option<(Epoch, ViewId, Runaway)>,
    /// What every stage ends with, until the next restart.
    pub halt: Option<Halt>,
    /// Only if it spills.
    runs: Option<Runs>,
}

impl Model {
    pub fn new(pool: usize, uneven: bool, memory: Memory, recorder: Recorder) -> Model {
        let (layout, catalog, state, open, late_rows, last, begun, forgotten) = Default::default();
        Model {
            pool,
            uneven,
            memory,
            recorder,
            layout,
            catalog,
            state,
            open,
            late_rows,
            last,
            begun,
            forgotten,
            runaway: None,
            halt: None,
            runs: None,
        }
    }

    /// Has each checkpoint flush a third of the vnodes to sorted runs.
    pub fn spill_to(&mut self, bucket: Bucket) {
        self.runs = Some(Runs::new(bucket));
    }

    fn layout(&self) -> &Layout {
        self.layout.as_ref().expect("restart comes first")
    }

    fn owns(&self, vnode: Vnode) -> bool {
        self.layout().owners.get(vnode.index()) == Some(&self.layout().me)
    }

    fn owned(&self) -> impl Iterator<Item = (Vnode, &VnodeState)> {
        self.state.iter().map(|(&vnode, state)| (vnode, state)).filter(|&(vnode, _)| self.owns(vnode))
    }

    fn views(&self) -> impl Iterator<Item = View> {
        let views = &self.catalog.as_ref().expect("the catalog is set before any epoch").views;
        views.iter().copied().filter(|view| view.is_in(self.pool) && self.stop(view.id).is_none())
    }

    fn stop(&self, view: ViewId) -> Option<&Failure> {
        self.layout().stopped.iter().find(|failure| failure.view == view)
    }

    fn fragile_stop(&self) -> Option<&StoppedTable> {
        self.layout().stopped_tables.iter().find(|stop| stop.table == FRAGILE && stop.is_stopped())
    }

    /// Halts on a slice of the fragile table, if that is poisoned.
    fn taste(&self, slice: &Rows) -> Result<(), Halt> {
        let has = |poison| slice.rows.iter().any(|(_, value)| *value == poison);
        match self.fragile_stop() {
            None if has(POISON) => Err(Halt::OutOfMemory(Culprit::Table(FRAGILE))),
            None if has(STRONG_POISON) => Err(Halt::BrokenTable(FRAGILE)),
            Some(_) if has(STRONG_POISON) && self.recorder.history().relapses.insert(slice.batch) => {
                Err(Halt::BrokenTable(FRAGILE))
            }
            _ => Ok(()),
        }
    }

    fn finished(&self) -> Epoch {
        self.open.keys().next().map_or(self.begun, |open| Epoch(open.0 - 1))
    }

    fn assert_readable(&self, epoch: Epoch) {
        let (oldest, newest) = (self.forgotten, self.finished());
        assert!((oldest..=newest).contains(&epoch), "epoch {epoch} is read, but only {oldest} to {newest} can be");
    }

    /// Sends the records on, unless `stage` was the dataflow's last.
    fn pass(&mut self, epoch: Epoch, stage: Stage, records: Vec<Record>) -> Option<Next> {
        let depth = self.views().map(|view| view.stages + u8::from(view.table == KEYED)).max().unwrap_or(1);
        if stage.0 == u16::from(depth) {
            assert!(records.is_empty());
            return None;
        }
        self.open.get_mut(&epoch).expect("it is open").1 = stage.next();
        let mut by_rank: BTreeMap<usize, Vec<Record>> = BTreeMap::new();
        for record in records {
            by_rank.entry(self.layout().owners[vnode(record.key).index()].index()).or_default().push(record);
        }
        let payloads = (0..self.layout().members).map(|rank| by_rank.get(&rank).map(encode).unwrap_or_default());
        Some(Next::Send(payloads.collect(), Remaining::Nothing))
    }

    /// Applies an epoch's net change to one entry, and returns what that does to the relations after it.
    fn update(&mut self, work: &Work, relation: Relation, key: Key, value: i64) -> Vec<Record> {
        assert!(self.owns(vnode(key)), "a record for vnode {} came to the wrong worker", vnode(key));
        let state = self.state.entry(vnode(key)).or_default();
        let old = state.get(relation, key);
        let new = if relation.is_keyed() { value } else { old + value };
        if old == new {
            return Vec::new();
        }
        state.apply(Change { epoch: work.epoch, relation, key, amount: new - old });

        let is_fed = work.build.as_ref().is_some_and(|step| vnode(key).0 < step.vnodes.start);
        let readers = self.views().filter_map(|view| match relation {
            Relation::Keyed if view.table == KEYED && (view.created <= work.built || is_fed) => Some((view.id, 1)),
            Relation::Stage(id, stage) if id == view.id && stage < view.stages => Some((id, stage + 1)),
            _ => None,
        });
        let ((from, retracted), (to, inserted)) = (regroup(key, old), regroup(key, new));
        readers.flat_map(|(id, stage)| [record(id, stage, from, -retracted), record(id, stage, to, inserted)]).collect()
    }

    /// Feeds this step's share of the keyed table to the views that are being built on it.
    fn scan(&self, work: &Work) -> Vec<Record> {
        let Some(step) = &work.build else { return Vec::new() };
        let vnodes = || self.owned().filter(|(vnode, _)| step.vnodes.contains(&vnode.0));
        let entries = || vnodes().flat_map(|(_, state)| state.entries(Relation::Keyed)).map(|(k, v)| regroup(k, v));
        let views = self.views().filter(|view| view.table == KEYED && view.created > work.built);
        views.flat_map(|view| entries().map(move |(key, value)| record(view.id, 1, key, value))).collect()
    }

    fn was_built(&self, id: ViewId, epoch: Epoch) -> bool {
        let ready = self.recorder.history().ready(epoch, self.pool);
        self.views().any(|view| view.id == id && Some(view.created) <= ready)
    }

    /// The view's last stage, or why it has no answer.
    fn sink(&self, id: ViewId) -> Result<Relation, Failure> {
        let failure = || self.stop(id).cloned().unwrap_or_else(|| Failure::stopped(id, "view_dropped", ""));
        self.views().find(|view| view.id == id).map(|view| Relation::Stage(id, view.stages)).ok_or_else(failure)
    }

    fn changes(&self, views: &ViewSet, after: Epoch, upto: Epoch) -> Reply {
        let sinks: Vec<Relation> = views.iter().filter_map(|view| self.sink(view).ok()).collect();
        let mut maps: BTreeMap<(Epoch, ViewId), Map> = BTreeMap::new();
        for change in self.owned().flat_map(|(_, state)| state.changes(after, upto)) {
            if let (Relation::Stage(view, _), true) = (change.relation, sinks.contains(&change.relation)) {
                add(maps.entry((change.epoch, view)).or_default(), change.key, change.amount);
            }
        }
        let changes = maps.iter().map(|(&(epoch, view), map)| results::Change { epoch, view, rows: encode(map) });
        let failures = views.iter().filter_map(|view| self.sink(view).err());
        Reply::Changes {
            changes: changes.collect(),
            failures: failures.collect(),
            errors: Vec::new(),
            left_out: Vec::new(),
        }
    }

    fn page(&self, relation: Relation, epoch: Epoch, from: Vnode) -> Reply {
        let mut page = Map::new();
        let next = self.owned().filter(|&(vnode, _)| vnode >= from).find(|(_, state)| {
            let is_full = page.len() >= PAGE_ROWS;
            for change in state.changes(Epoch(0), epoch).filter(|change| change.relation == relation && !is_full) {
                add(&mut page, change.key, change.amount);
            }
            is_full
        });
        Reply::Contents { rows: encode(&page), next: next.map(|(vnode, _)| vnode), failure: None }
    }
}

fn record(view: ViewId, stage: u8, key: Key, value: i64) -> Record {
    Record { relation: Relation::Stage(view, stage), key, value, position: 0 }
}

impl Engine for Model {
    fn restart(&mut self, layout: Layout, keep: &[Vnode]) {
        let keep: BTreeSet<&Vnode> = keep.iter().collect();
        if self.layout.is_some() && keep.iter().any(|&&vnode| self.owns(vnode)) {
            self.assert_readable(layout.checkpoint.epoch);
        }
        // A pool begins, and may begin again, from a checkpoint of the default pool. Which of the two this is,
        // only the state can tell, so `begin` checks it again.
        let ready = [self.pool, 0].map(|pool| self.recorder.history().ready(layout.checkpoint.epoch, pool));
        assert!(ready.contains(&Some(layout.built)), "the layout and its checkpoint disagree");
        self.state.retain(|vnode, _| keep.contains(vnode));
        if let Some(runs) = &mut self.runs {
            runs.by_vnode.retain(|vnode, _| keep.contains(vnode));
        }
        self.state.values_mut().for_each(|state| state.undo_after(layout.checkpoint.epoch));
        self.open.clear();
        (self.runaway, self.halt) = (None, None);
        (self.begun, self.forgotten) = (layout.checkpoint.epoch, layout.checkpoint.epoch);
        (self.layout, self.catalog, self.last) = (Some(layout), None, None);
    }

    fn set_catalog(&mut self, catalog: Bytes) -> Result<(), Halt> {
        assert!(self.open.is_empty(), "the catalog changes under open epochs");
        self.catalog = Some(Catalog::decode(&catalog));
        Ok(())
    }

    fn begin(&mut self, work: &Work, step: Step, slices: Vec<Bytes>) -> Result<Next, Halt> {
        assert_eq!(step, Step::first_of(work.epoch), "only runs with the real engine divide epochs");
        self.halt.clone().map_or(Ok(()), Err)?;
        let epoch = work.epoch;
        assert_eq!(epoch, self.begun.next(), "epochs begin in order");
        let is_alike = self.last.as_ref().is_none_or(|last| (last.catalog, last.built) == (work.catalog, work.built));
        assert!(
            self.open.is_empty() || (is_alike && !work.builds_on_finished_epochs()),
            "epoch {epoch} must wait for the earlier"
        );
        assert_eq!(slices.len(), work.all_inputs().count());
        self.recorder.history().has_read_bundle |= work.all_inputs().any(|input| input.slice.bundled.is_some());
        let (work, slices) = unbundle(work, &slices);
        let work = &work;
        self.recorder.history().saw(self.pool, work, self.catalog.as_ref().expect("the catalog is set first"), &slices);

        let greedy: Vec<_> =
            self.views().filter(|view| view.greedy && view.stages == 1 && view.created <= work.built).collect();
        if !greedy.is_empty() && self.owns(vnode(epoch.0 as Key)) {
            return Err(Halt::OutOfMemory(Culprit::Views(greedy.iter().map(|view| view.id).collect())));
        }
        let built_at_restart = self.last.is_none().then(|| self.layout().built);
        let shared = self.state.entry(Vnode::SHARED).or_default();
        assert_eq!(shared.get(Relation::Epochs, 0) + 1, epoch.0 as i64, "the shared vnode is of another epoch");
        shared.apply(Change { epoch, relation: Relation::Epochs, key: 0, amount: 1 });
        // The state itself says what had been built when it was saved, whichever pool saved it.
        let built = shared.get(Relation::Epochs, BUILT);
        if let Some(claimed) = built_at_restart {
            assert_eq!(claimed.0 as i64, built, "the layout and the state that was loaded disagree on what is built");
        }
        if work.ready().0 as i64 != built {
            shared.apply(Change {
                epoch,
                relation: Relation::Epochs,
                key: BUILT,
                amount: work.ready().0 as i64 - built,
            });
        }
        (self.begun, self.last) = (epoch, Some(work.clone()));
        if work.quiet && work.build.is_none() {
            return Ok(Next::Done { late_rows: 0, remaining: Remaining::Nothing });
        }

        let runaway =
            self.views().find_map(|view| Some((epoch, view.id, view.runaway.filter(|_| view.created <= work.built)?)));
        self.runaway = self.runaway.or(runaway.filter(|_| self.owns(vnode(epoch.0 as Key))));

        let (mut records, mut late_rows) = (Vec::new(), 0);
        for (index, (input, slice)) in work.all_inputs().zip(&slices).enumerate() {
            let is_live = index < work.inputs.len();
            if input.table == FRAGILE {
                self.taste(slice)?;
            } else if is_live {
                late_rows += slice.late();
            }
            for (&(key, value), position) in slice.rows.iter().zip(input.position..) {
                if input.table == FRAGILE {
                    records.push(Record { relation: Relation::Fragile, key, value, position });
                } else if input.table == KEYED {
                    let value = if input.operation == Operation::Delete { 0 } else { value };
                    records.push(Record { relation: Relation::Keyed, key, value, position });
                } else {
                    let views = self.views().filter(|v| v.table == input.table && (is_live || v.created > work.built));
                    records.extend(views.map(|view| record(view.id, 1, key, value)));
                }
            }
        }
        self.late_rows.insert(epoch, late_rows);
        self.open.insert(epoch, (work.clone(), Stage(0)));
        Ok(self.pass(epoch, Stage(0), records).expect("there is always a shuffle"))
    }

    fn restore(&mut self, _: Epoch, _: freshet_protocol::kept::KeptId, _: &[Load]) -> Result<(), Halt> {
        unreachable!("only runs with the real engine resume views")
    }

    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: Vec<Bytes>) -> Result<Next, Halt> {
        self.halt.clone().map_or(Ok(()), Err)?;
        let (work, next) = self.open.get(&epoch).expect("only an open epoch resumes").clone();
        assert_eq!(stage, next, "epoch {epoch} runs its stages in order");
        assert!(self.open.range(..epoch).all(|(_, (_, next))| *next > stage), "stage {stage} sees epochs in order");

        let mut arrived: Vec<Record> = payloads.iter().flat_map(|payload| decode::<Vec<Record>>(payload)).collect();
        arrived.sort_by_key(|record| record.position);
        let mut net: BTreeMap<(Relation, Key), i64> = BTreeMap::new();
        for Record { relation, key, value, .. } in arrived {
            let sum = net.entry((relation, key)).or_default();
            *sum = if relation.is_keyed() { value } else { *sum + value };
        }
        let updates = net.into_iter().flat_map(|((relation, key), value)| self.update(&work, relation, key, value));
        let mut records: Vec<Record> = updates.collect();
        if stage == Stage(1) {
            records.extend(self.scan(&work));
        }
        Ok(self.pass(epoch, stage, records).unwrap_or_else(|| {
            self.open.remove(&epoch);
            Next::Done {
                late_rows: self.late_rows.remove(&epoch).expect("it has begun"),
                remaining: Remaining::Nothing,
            }
        }))
    }

    fn save(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let (after, upto) = (after.epoch, upto.epoch);
        self.assert_readable(after);
        self.assert_readable(upto);
        let whole: BTreeSet<&Vnode> = whole.iter().collect();
        let shared = self.state.get(&Vnode::SHARED).filter(|_| self.owns(Vnode(0))).map(|state| (Vnode::SHARED, state));
        let section = |(vnode, state): (Vnode, &VnodeState)| {
            let is_whole = whole.contains(&vnode);
            let flushed_upto = self.runs.as_ref().map_or(Epoch(0), |runs| runs.flushed_upto(vnode));
            let changes = state.save(if is_whole { flushed_upto } else { after }, upto);
            match &self.runs {
                Some(runs) => Some((vnode, runs.section(vnode, is_whole, changes)?)),
                None => Some((vnode, changes?)),
            }
        };
        self.owned().chain(shared).filter_map(section).collect()
    }

    fn begin_save(&mut self, after: Step, upto: Step, whole: &[Vnode], _is_moving: bool) -> Option<Capture> {
        self.memory.note_checkpoint();
        let mut sections = BTreeMap::from_iter(self.save(after, upto, whole));
        let upto = upto.epoch;
        let Some(runs) = &self.runs else {
            return Some(Capture { sections: sections.into_iter().collect(), ..Capture::default() });
        };
        let due = self.owned().filter(|(vnode, _)| (u64::from(vnode.0) + upto.0).is_multiple_of(3));
        let unflushed =
            |(vnode, state): (Vnode, &VnodeState)| Some((vnode, state.save(runs.flushed_upto(vnode), upto)?));
        let changes: Vec<(Vnode, Bytes)> = due.filter_map(unflushed).collect();
        let flushed: Vec<Vnode> = changes.iter().map(|(vnode, _)| *vnode).collect();
        for &vnode in &flushed {
            sections.remove(&vnode);
            sections.extend(runs.section(vnode, true, None).map(|section| (vnode, section)));
        }
        let jobs = vec![Runs::flush(changes, upto)];
        Some(Capture { sections: sections.into_iter().collect(), flushed, jobs, ..Capture::default() })
    }

    fn summation(&self) -> Option<Summation> {
        let sum: Summation =
            |sections| Some(encode(&Vec::from_iter(sections.iter().flat_map(|it| decode::<Vec<Change>>(it)))));
        self.runs.is_none().then_some(sum)
    }

    fn plan_merges(&mut self, _sparse: &BTreeSet<ObjectKey>) -> Vec<RunJob> {
        self.runs.iter().filter_map(|runs| runs.merge(self.owned().map(|(vnode, _)| vnode))).collect()
    }

    fn adopt(&mut self, checkpoint: Step, changes: &[RunChange]) {
        for change in changes {
            self.assert_readable(checkpoint.epoch);
            assert!(self.owns(change.vnode), "the runs of vnode {} are adopted after it has gone", change.vnode);
            self.runs.as_mut().expect("it spills").apply(change.vnode, &change.section);
        }
    }

    fn load(&mut self, loads: &[Load]) -> Result<(), Halt> {
        for &Load { vnode, fresh, ref sections, .. } in loads {
            let is_live = self.owns(vnode) || vnode == Vnode::SHARED;
            assert!(!is_live || self.last.is_none(), "vnode {vnode} is loaded while it is in use");
            if fresh {
                self.state.remove(&vnode);
            }
            let sections = match &mut self.runs {
                Some(runs) => runs.load(vnode, fresh, sections).map_err(|RunError(reason)| Halt::Malformed(reason))?,
                None => sections.clone(),
            };
            sections.iter().for_each(|section| self.state.entry(vnode).or_default().load(vnode, section));
        }
        Ok(())
    }

    fn forget(&mut self, before: Step) {
        self.forgotten = self.forgotten.max(before.epoch);
    }

    fn spill_most(&mut self, parts: Option<u64>) {
        self.memory.flushed_parts = parts;
    }

    fn answer(&mut self, question: &Question) -> Reply {
        match *question {
            Question::Changes { ref views, after, upto, .. } => {
                assert!(upto <= self.finished(), "epoch {upto} is asked about before it has finished");
                self.changes(views, after, upto)
            }
            Question::ChangesPage { .. }
            | Question::Lookups { .. }
            | Question::Keep { .. }
            | Question::KeepChanges { .. }
            | Question::Backlog { .. }
            | Question::Profile { .. } => {
                unreachable!("no simulated client asks that")
            }
            Question::Scan { .. } => Reply::Scanned(None),
            Question::Digests { .. } => Reply::Digests(Vec::new()),
            Question::SmallViews { ref views, epoch } => Reply::small_views(views, epoch, |page| self.answer(page)),
            Question::Contents { source, epoch, from, .. } => {
                self.assert_readable(epoch);
                let relation = match source {
                    Source::View(view) => self.sink(view),
                    Source::Table(FRAGILE) => {
                        self.fragile_stop().map_or(Ok(Relation::Fragile), |stop| Err(stop.failure()))
                    }
                    _ => Ok(Relation::Keyed),
                };
                match relation {
                    // Another of its pools may have built the view by then.
                    Ok(Relation::Stage(view, _)) if !self.was_built(view, epoch) => Reply::TooOld,
                    Ok(relation) => self.page(relation, epoch, from),
                    Err(failure) => Reply::Contents { rows: Bytes::new(), next: None, failure: Some(failure) },
                }
            }
        }
    }

    fn size(&self, vnode: Vnode) -> u64 {
        self.state.get(&vnode).map_or(0, VnodeState::size)
    }

    fn take_loads(&mut self) -> Vec<VnodeLoad> {
        let Some(layout) = self.layout.as_ref().filter(|_| self.uneven) else { return Vec::new() };
        let state_bytes = if layout.me.0 == 0 { 3 << 20 } else { 300 << 10 };
        Vnode::all()
            .filter(|vnode| self.owns(*vnode))
            .map(|vnode| VnodeLoad { vnode, micros: 0, state_bytes })
            .collect()
    }

    fn meter(&mut self) -> Meter {
        let greedy = self.last.as_ref().and_then(|last| self.views().find(|it| it.greedy && it.created <= last.built));
        let owned = self.layout.iter().map(|layout| layout.owners.iter().filter(|it| **it == layout.me).count()).sum();
        let essential_bytes = self.memory.essential_bytes(owned);
        let usual = essential_bytes + self.state.values().map(VnodeState::size).sum::<u64>();
        let bytes = if greedy.is_some() { self.memory.budget } else { usual };
        Meter {
            bytes,
            resident_bytes: bytes,
            essential_bytes,
            wants_checkpoint: self.memory.wants_checkpoint(),
            hogs: greedy.iter().map(|view| view.id).collect(),
            ..Meter::default()
        }
    }
}

/// The same work with an input for each slice, and those slices.
fn unbundle(work: &Work, blocks: &[Bytes]) -> (Work, Vec<Rows>) {
    let (mut inputs, mut slices, mut unbundled) = (Vec::new(), Vec::new(), work.clone());
    for (input, block) in work.all_inputs().zip(blocks) {
        for piece in input.slice.pieces(block).expect("a bundle has the slices that the log names") {
            inputs.push(*input);
            slices.push(decode(&piece));
        }
    }
    unbundled.build.iter_mut().for_each(|step| step.inputs = inputs.split_off(work.inputs.len()));
    (unbundled, slices)
}
