//! An [`Engine`] that computes nothing, and only says how long each call would have taken.
//!
//! - An epoch's cost to a vnode follows from the seed, its rows and the size of the state, so twins, replays and any placement meet the same work.
//! - Its payloads are empty, so the members only meet at barriers.
//! - A checkpoint's section says how many bytes it stands for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use freshet_protocol::engine::{Engine, Halt, Layout, Load, Meter, Next};
use freshet_protocol::kept::KeptId;
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::runs::Capture;
use freshet_protocol::step::{Remaining, Step};
use freshet_protocol::trace::VnodeLoad;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, Stage, TeamId, VNODES, Vnode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Costs;
use super::workload::{
    BARRIERS_MICROS, BURST_SHARE, Duties, EVENT_BYTES, HOT_SHARE, HOT_VNODES, LOAD_MICROS_PER_BYTE, READING_SHARE,
    SAVE_MICROS_PER_BYTE, STAGES, least_burst_micros, widening,
};
use crate::model::{decode, encode};

/// A burst's size has a Pareto distribution of shape 4/3, which is cut off at this many times the least.
const BURST_RATIO_MAX: f64 = 1000.0;
const BURST_RATIO_MEAN: f64 = 3.7;
/// A checkpoint has a section for one vnode in so many, which stands for that many times as much. That saves real time.
const SAVED_ONE_IN: u64 = 16;

/// What some work costs. A worker's threads share it, but not one vnode's burst, nor the barriers.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    pub cpu_micros: f64,
    /// The time that it would take however many threads there were.
    pub serial_micros: f64,
}

type StageCosts = [Effort; STAGES + 1];

pub struct CostEngine {
    costs: Costs,
    team: TeamId,
    layout: Layout,
    owned: Vec<Vnode>,
    duties: Arc<Duties>,
    open: BTreeMap<Epoch, StageCosts>,
    /// The bytes that each step since the last checkpoint has added to each vnode.
    unsaved: BTreeMap<Step, f64>,
    /// A save that has begun: what each portion costs, how many are left, and its result.
    saving: Option<(f64, u32, Capture)>,
    /// Since the last report of loads: the time of every vnode, and that of the bursts of some.
    even_micros: f64,
    burst_micros: BTreeMap<Vnode, f64>,
    /// Of the calls since the last [`CostEngine::take_effort`].
    effort: Effort,
}

/// A number in `(0, 1]` that depends only on these.
fn chance(seed: u64, parts: [u64; 4]) -> f64 {
    let hash = xxh3_64_with_seed(parts.map(u64::to_le_bytes).as_flattened(), seed);
    ((hash >> 11) + 1) as f64 / (1u64 << 53) as f64
}

impl CostEngine {
    pub fn new(costs: Costs, team: TeamId) -> CostEngine {
        CostEngine {
            costs,
            team,
            layout: Layout::default(),
            owned: Vec::new(),
            duties: Arc::default(),
            open: BTreeMap::new(),
            unsaved: BTreeMap::new(),
            saving: None,
            even_micros: 0.0,
            burst_micros: BTreeMap::new(),
            effort: Effort::default(),
        }
    }

    pub fn take_effort(&mut self) -> Effort {
        std::mem::take(&mut self.effort)
    }

    fn vnode_bytes(&self) -> f64 {
        let of_table = |&(table, share): &(usize, f64)| share * self.costs.state_bytes(table);
        self.duties.tables.values().map(of_table).sum::<f64>() / VNODES as f64
    }

    fn price(&mut self, work: &Work, step: Step) -> StageCosts {
        let [cpu_micros, serial_micros] =
            [self.duties.fixed_micros, BARRIERS_MICROS].map(|it| it / (STAGES + 1) as f64);
        let mut costs = [Effort { cpu_micros, serial_micros }; STAGES + 1];
        let (duties, mut even) = (self.duties.clone(), 0.0);
        let widening = if self.costs.setup.threads > 1 { widening(self.layout.members) } else { 1.0 };
        for (id, rows) in &work.table_rows {
            let Some(&(table, share)) = duties.tables.get(id) else { continue };
            let row_micros = share * self.costs.row_micros(table);
            let read: u32 = work.all_inputs().filter(|input| input.table == *id).map(|input| input.slice.rows).sum();
            costs[0].cpu_micros += READING_SHARE * row_micros * f64::from(read);
            even += (widening - READING_SHARE - BURST_SHARE) * row_micros * *rows as f64 / VNODES as f64;
            self.add_bursts(&mut costs, (table as u64, step), BURST_SHARE * row_micros * *rows as f64);
            *self.unsaved.entry(step).or_default() += share * EVENT_BYTES * *rows as f64 / VNODES as f64;
        }
        costs[1..].iter_mut().for_each(|stage| stage.cpu_micros += even * self.owned.len() as f64 / STAGES as f64);
        self.even_micros += even;
        costs
    }

    /// Adds this member's part of a table's bursts, which take about so long in all.
    fn add_bursts(&mut self, costs: &mut StageCosts, (table, step): (u64, Step), micros: f64) {
        let (seed, least) = (self.costs.seed, least_burst_micros(self.costs.fullness(table as usize)));
        let draw = |burst, what| chance(seed ^ table, [step.epoch.0, step.read.into(), burst, what]);
        let count = micros / (least * BURST_RATIO_MEAN) + 1.0 - draw(0, 0);
        for burst in 0..count as u64 {
            let place = match draw(burst, 1) / HOT_SHARE {
                hot if hot < 1.0 => chance(seed, [table, (hot * HOT_VNODES as f64) as u64, 0, 0]),
                _ => draw(burst, 2),
            };
            let vnode = Vnode(((place * VNODES as f64) as usize % VNODES) as u16);
            if self.layout.owners[vnode.index()] == self.layout.me {
                let root = draw(burst, 3).sqrt();
                let micros = least * (root * root.sqrt()).recip().min(BURST_RATIO_MAX);
                let stage = &mut costs[1 + (draw(burst, 4) * STAGES as f64) as usize % STAGES];
                stage.cpu_micros += micros;
                stage.serial_micros = stage.serial_micros.max(micros);
                *self.burst_micros.entry(vnode).or_default() += micros;
            }
        }
    }

    fn run_stage(&mut self, epoch: Epoch, stage: usize) -> Next {
        self.effort.cpu_micros += self.open[&epoch][stage].cpu_micros;
        self.effort.serial_micros += self.open[&epoch][stage].serial_micros;
        if stage < STAGES {
            return Next::Send(vec![Bytes::new(); self.layout.members], Remaining::Nothing);
        }
        self.open.remove(&epoch);
        Next::Done { late_rows: 0, remaining: Remaining::Nothing }
    }

    /// What each vnode has gained after one step and up to another.
    fn gained_bytes(&self, after: Step, upto: Step) -> f64 {
        self.unsaved.iter().filter(|(step, _)| after < **step && **step <= upto).map(|(_, bytes)| bytes).sum()
    }
}

impl Engine for CostEngine {
    fn restart(&mut self, layout: Layout, _keep: &[Vnode]) {
        self.owned = Vnode::all().filter(|vnode| layout.owners.get(vnode.index()) == Some(&layout.me)).collect();
        (self.open, self.unsaved, self.saving, self.even_micros, self.burst_micros) = Default::default();
        self.layout = layout;
    }

    fn set_catalog(&mut self, catalog: Bytes) -> Result<(), Halt> {
        self.duties = self.costs.duties(&catalog, &self.team);
        Ok(())
    }

    fn begin(&mut self, work: &Work, step: Step, _slices: Vec<Bytes>) -> Result<Next, Halt> {
        if work.quiet && work.build.is_none() {
            return Ok(Next::Done { late_rows: 0, remaining: Remaining::Nothing });
        }
        let costs = self.price(work, step);
        self.open.insert(work.epoch, costs);
        Ok(self.run_stage(work.epoch, 0))
    }

    fn restore(&mut self, _: Epoch, _: KeptId, loads: &[Load]) -> Result<(), Halt> {
        self.load(loads)
    }

    fn resume(&mut self, epoch: Epoch, stage: Stage, _payloads: Vec<Bytes>) -> Result<Next, Halt> {
        Ok(self.run_stage(epoch, stage.0.into()))
    }

    fn save(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let whole = BTreeSet::from_iter(whole);
        let (all, gained) = (self.vnode_bytes(), self.gained_bytes(after, upto));
        let turn = (chance(self.costs.seed, [upto.epoch.0, 0, 0, 1]) * SAVED_ONE_IN as f64) as u64;
        let section = |vnode: &Vnode| match (u64::from(vnode.0) + turn) % SAVED_ONE_IN {
            _ if whole.contains(vnode) => Some((*vnode, encode(&(all as u64)))),
            0 if gained > 0.0 => Some((*vnode, encode(&(gained as u64 * SAVED_ONE_IN)))),
            _ => None,
        };
        self.owned.iter().filter_map(section).collect()
    }

    fn begin_save(&mut self, after: Step, upto: Step, whole: &[Vnode], _is_moving: bool) -> Option<Capture> {
        let bytes = self.gained_bytes(after, upto) * self.owned.len() as f64;
        let capture = Capture { sections: self.save(after, upto, whole), ..Capture::default() };
        self.saving = Some((SAVE_MICROS_PER_BYTE * bytes / f64::from(Capture::PORTIONS), Capture::PORTIONS, capture));
        self.continue_save()
    }

    fn continue_save(&mut self) -> Option<Capture> {
        let (micros, portions, _) = self.saving.as_mut().expect("a save has begun");
        self.effort.cpu_micros += *micros;
        *portions -= 1;
        self.saving.take_if(|(_, portions, _)| *portions == 0).map(|(.., capture)| capture)
    }

    fn load(&mut self, loads: &[Load]) -> Result<(), Halt> {
        let bytes = loads.iter().flat_map(|load| &load.sections).map(|section| decode::<u64>(section)).sum::<u64>();
        self.effort.cpu_micros += LOAD_MICROS_PER_BYTE * bytes as f64;
        self.costs.accounts().loaded_bytes += bytes as f64;
        Ok(())
    }

    fn forget(&mut self, before: Step) {
        self.unsaved.retain(|step, _| *step > before);
    }

    fn answer(&mut self, question: &Question) -> Reply {
        if let Question::Digests { .. } = question {
            return Reply::Digests(Vec::new());
        }
        assert!(matches!(question, Question::Changes { .. }), "gateways only follow the epochs here");
        Reply::Changes { changes: Vec::new(), failures: Vec::new(), errors: Vec::new(), left_out: Vec::new() }
    }

    /// Any size will do that does not have vnodes rewritten at every checkpoint, since the price of a save covers rewrites.
    fn size(&self, _vnode: Vnode) -> u64 {
        1024
    }

    fn meter(&mut self) -> Meter {
        let bytes = (self.vnode_bytes() * self.owned.len() as f64) as u64;
        Meter { bytes, resident_bytes: bytes, essential_bytes: bytes, ..Meter::default() }
    }

    fn take_loads(&mut self) -> Vec<VnodeLoad> {
        let (even, bursts) = (std::mem::take(&mut self.even_micros), std::mem::take(&mut self.burst_micros));
        let state_bytes = self.vnode_bytes() as u64;
        let load = |&vnode: &Vnode| {
            let micros = even + bursts.get(&vnode).copied().unwrap_or_default();
            VnodeLoad { vnode, micros: micros as u32, state_bytes }
        };
        self.owned.iter().map(load).collect()
    }
}
