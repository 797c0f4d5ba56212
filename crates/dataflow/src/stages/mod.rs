//! Starts an engine's stages, of which several may be running, each of another epoch. Each is a few rounds of [`tasks`].

mod dealing;
mod pools;
mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use bytes::Bytes;
use freshet_operators::sizes::Sizes;
use freshet_protocol::engine::{ConcurrentStages, EngineTimes, Halt, Layout, LazyPayloads, Next, StageEnd};
use freshet_protocol::step::Step;
use freshet_protocol::trace::Hotspot;
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogVersion, Epoch, Rank, Stage, ViewId};
use parking_lot::Mutex;

use self::tasks::RunningStage;
use crate::blame::Limits;
use crate::call_order::CallOrder;
use crate::crew::Crew;
use crate::lane::room_beside;
use crate::lanes::Lanes;
use crate::shared_sources::SharedSources;
use crate::source::Reading;

/// A stage may allocate this much beyond the budget. The rest of what the process may take is for finding out that it has.
const STAGE_SLACK_BYTES: u64 = 32 << 20;
/// But it may always have a quarter of the budget and this much, so that an ordinary epoch fits even the smallest worker.
const SMALL_WORKER_SLACK_BYTES: u64 = 96 << 20;
/// A stage's input takes from its room as far as it is larger than this, but leaves it the second amount.
const UNCOUNTED_INPUT_BYTES: u64 = 32 << 20;
const STAGE_ROOM_BYTES_MIN: u64 = 32 << 20;

/// How a stage has ended. It is an `Err` if a task has panicked.
pub type Outcome = std::thread::Result<(Result<Next, Halt>, Option<Hotspot>)>;
pub type End = Box<dyn FnOnce(Outcome) + Send>;

/// All that the engine shares with its threads.
pub struct Stages {
    pub crew: Arc<Crew>,
    pub lanes: Lanes,
    pub shared_sources: Mutex<SharedSources>,
    pub settings: Mutex<Settings>,
    generation: Mutex<Generation>,
    /// As whether [`Generation::halt`] is set.
    has_halted: AtomicBool,
}

#[derive(Clone)]
pub struct Settings {
    pub limits: Option<Arc<Limits>>,
    pub memory_budget: u64,
    /// At the last reading of the meter.
    pub resident_bytes: u64,
    pub is_fork: bool,
    pub is_swapping: fn() -> bool,
    /// As [`crate::Dataflow::find_costly`].
    pub costly: Option<ViewId>,
    pub sizes: Sizes,
}

#[derive(Default)]
struct Generation {
    order: CallOrder,
    me: Rank,
    is_frugal: bool,
    /// The last epoch from which a stop holds. Each stop changes the circuit.
    last_onset: Epoch,
    /// The [`dataflow_of`] the last epoch that began, unless the catalog has been set since.
    dataflow: Option<(CatalogVersion, CatalogVersion, bool)>,
    /// What each open epoch's last stage has sent to this worker, if that is in several pieces. Nobody needs them joined.
    own_payloads: BTreeMap<Epoch, Vec<Bytes>>,
    /// Why no stage can go on.
    halt: Option<Halt>,
}

fn dataflow_of(work: &Work) -> (CatalogVersion, CatalogVersion, bool) {
    (work.catalog.version, work.built, work.is_restoring())
}

impl Stages {
    pub fn new(crew: Crew, lanes: Lanes, memory_budget: u64) -> Self {
        let settings = Settings {
            limits: None,
            memory_budget,
            resident_bytes: 0,
            is_fork: false,
            is_swapping: || false,
            costly: None,
            sizes: Sizes::Usual,
        };
        let (shared_sources, generation, has_halted) = Default::default();
        Self { crew: crew.into(), lanes, shared_sources, settings: settings.into(), generation, has_halted }
    }

    pub fn limits(&self) -> Option<Arc<Limits>> {
        self.settings.lock().limits.clone()
    }

    /// Ends all stages, and waits for that.
    pub fn give_up(&self) {
        self.halt(Halt::Interrupted);
        self.crew.finish();
    }

    /// All stages have been given up.
    pub fn restart(&self, layout: &Layout) {
        *self.generation.lock() = Generation {
            order: CallOrder::after(layout.checkpoint),
            me: layout.me,
            is_frugal: layout.is_frugal,
            last_onset: layout.stopped_since.epochs().max().unwrap_or_default(),
            ..Generation::default()
        };
        self.has_halted.store(false, SeqCst);
        self.limits().inspect(|limits| limits.restart());
    }

    pub fn note_new_catalog(&self) {
        self.generation.lock().dataflow = None;
    }

    /// The first halt is the one that is reported, since it is the cause of the others.
    fn halt(&self, halt: Halt) {
        let known = &mut self.generation.lock().halt;
        if known.as_ref().is_none_or(|known| *known == Halt::Interrupted) {
            *known = Some(halt);
        }
        self.has_halted.store(true, SeqCst);
        self.limits().inspect(|limits| limits.interrupted.store(true, Relaxed));
    }

    /// Whether an epoch goes on with the circuit as it is, and reads no state in stage 0.
    fn is_ordinary(&self, work: &Work) -> bool {
        let generation = self.generation.lock();
        generation.dataflow == Some(dataflow_of(work)) && work.build.is_none() && work.epoch > generation.last_onset
    }

    pub fn begin(self: &Arc<Self>, work: Work, step: Step, slices: Vec<Bytes>, end: End) {
        assert_eq!(work.all_inputs().count(), slices.len(), "one slice an input");
        let is_ordinary = self.is_ordinary(&work);
        {
            let mut generation = self.generation.lock();
            generation.order.begin(&work, step);
            generation.dataflow = Some(dataflow_of(&work));
        }
        let inputs = work.all_inputs().zip(slices).enumerate();
        let readings =
            inputs.map(|(index, (input, bytes))| Reading { input: *input, bytes, live: index < work.inputs.len() });
        let readings = Vec::from_iter(readings);
        self.make_room(readings.iter().map(Reading::size).sum());
        let mut hands = dealing::deal_slices(readings, self.lanes.owning, work.epoch);
        hands.resize_with(self.lanes.len(), Vec::new);
        self.crew.add(RunningStage::new(self, work.epoch, 0, end).begin(work, step, hands, is_ordinary));
    }

    pub fn resume(self: &Arc<Self>, epoch: Epoch, stage: Stage, payloads: LazyPayloads, end: End) {
        let own = {
            let mut generation = self.generation.lock();
            generation.order.resume(epoch, stage);
            generation.own_payloads.remove(&epoch).unwrap_or_default()
        };
        self.crew.add([RunningStage::new(self, epoch, stage.0.into(), end).resume(own, payloads)]);
    }

    /// A stage begins, with slices or payloads of this size.
    fn make_room(&self, input_bytes: usize) {
        let Settings { limits: Some(limits), memory_budget, resident_bytes, is_fork, .. } =
            self.settings.lock().clone()
        else {
            return;
        };
        let is_frugal = self.generation.lock().is_frugal;
        let room = room_beside(resident_bytes, memory_budget)
            .saturating_add(STAGE_SLACK_BYTES)
            .max(memory_budget / 4 + SMALL_WORKER_SLACK_BYTES);
        let counted = if is_frugal { 0 } else { (input_bytes as u64).saturating_sub(UNCOUNTED_INPUT_BYTES) };
        limits.begin_stage(room.saturating_sub(counted).max(STAGE_ROOM_BYTES_MIN), is_fork, is_frugal);
    }
}

/// The worker's handle on them.
pub struct StageHandle(pub Arc<Stages>);

fn unless_panicked(end: StageEnd) -> End {
    Box::new(|outcome| outcome.into_iter().zip([end]).for_each(|((next, hotspot), end)| end(next, hotspot)))
}

impl ConcurrentStages for StageHandle {
    fn can_begin(&self, work: &Work) -> bool {
        self.0.is_ordinary(work)
    }

    fn begin(&mut self, work: Work, step: Step, slices: Vec<Bytes>, end: StageEnd) {
        assert!(self.can_begin(&work), "epoch {} needs the engine's own thread", work.epoch);
        self.0.begin(work, step, slices, unless_panicked(end));
    }

    fn resume(&mut self, epoch: Epoch, stage: Stage, payloads: LazyPayloads, end: StageEnd) {
        self.0.resume(epoch, stage, payloads, unless_panicked(end));
    }

    fn take_times(&mut self) -> EngineTimes {
        self.0.crew.take_times()
    }
}
