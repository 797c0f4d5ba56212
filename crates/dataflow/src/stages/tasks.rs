//! The tasks of one stage. Payloads are sorted by lane. Each lane then *opens* the stage, which gives its morsels, and *closes* it
//! once all lanes' morsels have run. Those include the ones that read the kernels' [`pools`].

use std::any::Any;
use std::cmp::Reverse;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use freshet_kernel::ReadersPart;
use freshet_operators::divide_payloads;
use freshet_protocol::Epoch;
use freshet_protocol::engine::{Halt, LazyPayloads, Next};
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::step::{Fuel, Remaining, Step};
use freshet_protocol::work::Work;
use freshet_rows::{Batch, Malformed};
use parking_lot::Mutex;

use super::pools::{self, Drained, Offered, Pools};
use super::{End, Stages, dealing};
use crate::blame::Probe;
use crate::crew::{AT_ONCE, Need, Task, Urgency};
use crate::lane::{Closed, Lane, reading};
use crate::run::{Agenda, Call, Duty, Morsel, StageInput};
use crate::source::Reading;

/// A task of a kernel's readers is as long as so many others. Each computes the terms that it has in common with the rest anew.
static MORSELS_PER_PART: std::sync::LazyLock<u64> =
    std::sync::LazyLock::new(|| std::env::var("W_PART").map_or(16, |it| it.parse().unwrap()));

pub struct RunningStage {
    stages: Arc<Stages>,
    epoch: Epoch,
    stage: usize,
    /// Those that have been made and have not ended.
    tasks: AtomicUsize,
    /// The morsels that have been made and have not ended, and the lanes that have yet to make theirs.
    morsels: AtomicUsize,
    pools: Mutex<Pools>,
    /// These two are by lane.
    closes_alone: Mutex<Vec<bool>>,
    closed: Mutex<Vec<Option<Closed>>>,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
    end: Mutex<Option<End>>,
}

type Followers = Result<Vec<Task>, Halt>;

fn malformed(error: Malformed) -> Halt {
    Halt::Malformed(error.to_string())
}

impl RunningStage {
    pub fn new(stages: &Arc<Stages>, epoch: Epoch, stage: usize, end: End) -> Arc<Self> {
        let closed = Mutex::new((0..stages.lanes.len()).map(|_| None).collect());
        let (morsels, closes_alone) = (stages.lanes.len().into(), vec![false; stages.lanes.len()].into());
        let pools = Pools::new(stages.lanes.len(), stages.lanes.owning).into();
        let (stages, end) = (Arc::clone(stages), Some(end).into());
        Self { stages, epoch, stage, tasks: 0.into(), morsels, pools, closes_alone, closed, panic: None.into(), end }
            .into()
    }

    /// It does nothing once any stage has halted.
    fn task(
        self: &Arc<Self>,
        need: Need,
        nanos: u64,
        work: impl FnOnce(&Arc<Self>, &Arc<Probe>, &Need) -> Followers + Send + 'static,
    ) -> Task {
        self.tasks.fetch_add(1, SeqCst);
        let this = Arc::clone(self);
        let work = move |probe: &Arc<Probe>, need: &Need| {
            let has_halted = this.stages.has_halted.load(SeqCst);
            let followers = this.catching(|| if has_halted { Ok(Vec::new()) } else { work(&this, probe, need) });
            if this.tasks.fetch_sub(1, SeqCst) == 1 {
                this.end();
            }
            followers.unwrap_or_default()
        };
        Task { urgency: Urgency { epoch: Some(self.epoch), nanos: Reverse(nanos) }, need, work: Box::new(work) }
    }

    fn catching<T>(&self, work: impl FnOnce() -> Result<T, Halt>) -> Option<T> {
        let outcome = catch_unwind(AssertUnwindSafe(|| reading(work)?)).unwrap_or_else(|panic| {
            self.panic.lock().get_or_insert(panic);
            Err(Halt::Interrupted)
        });
        outcome.map_err(|halt| self.stages.halt(halt)).ok()
    }

    /// `hands` are each lane's slices. Unless the epoch `is_ordinary`, it may have a lane compile a new circuit.
    pub fn begin(self: &Arc<Self>, work: Work, step: Step, hands: Vec<Vec<Reading>>, is_ordinary: bool) -> Vec<Task> {
        let work = Arc::new(work);
        let open = |(index, readings)| {
            let (work, need) =
                (work.clone(), if is_ordinary { Need::Part(index, Vec::new()) } else { Need::Lane(index) });
            self.task(need, AT_ONCE, move |this, _, _| {
                let mut lane = this.stages.lanes.lock(index);
                if lane.begin(&work, step)? {
                    return this.open(index, &mut lane, StageInput::Slices(readings));
                }
                this.closed.lock()[index] = Some(Closed::default());
                Ok(Vec::new())
            })
        };
        hands.into_iter().enumerate().map(open).collect()
    }

    pub fn resume(self: &Arc<Self>, mut payloads: Vec<Bytes>, more: LazyPayloads) -> Task {
        self.task(Need::Nothing, AT_ONCE, move |this, _, _| {
            payloads.extend(more());
            this.stages.make_room(payloads.iter().map(Bytes::len).sum());
            if this.stages.lanes.len() == 1 {
                return Ok(vec![this.opening(0, payloads)]);
            }
            let bundles = dealing::bundle(payloads).map_err(malformed)?;
            let sorted = Arc::new(Mutex::new((bundles.len(), vec![Vec::new(); bundles.len()])));
            let sort = |(index, bundle): (usize, Vec<Bytes>)| {
                let sorted = Arc::clone(&sorted);
                this.task(Need::Nothing, AT_ONCE, move |this, _, _| {
                    let lanes = &this.stages.lanes;
                    let by_lane = divide_payloads(&bundle, &lanes.of_vnodes, lanes.len()).map_err(malformed)?;
                    let (unsorted, by_bundle) = &mut *sorted.lock();
                    (*unsorted, by_bundle[index]) = (*unsorted - 1, by_lane);
                    let open = |lane| {
                        this.opening(lane, by_bundle.iter_mut().map(|it| std::mem::take(&mut it[lane])).collect())
                    };
                    Ok((0..lanes.len()).filter(|_| *unsorted == 0).map(open).collect())
                })
            };
            Ok(bundles.into_iter().enumerate().map(sort).collect())
        })
    }

    fn opening(self: &Arc<Self>, index: usize, payloads: Vec<Bytes>) -> Task {
        self.task(Need::Part(index, Vec::new()), AT_ONCE, move |this, _, _| {
            this.open(index, &mut this.stages.lanes.lock(index), StageInput::Payloads(payloads))
        })
    }

    fn open(self: &Arc<Self>, index: usize, lane: &mut Lane, input: StageInput) -> Followers {
        // Threads that page would evict each other's pages, so they had better take whole lanes, and turns.
        let is_swapping = self.stages.settings.lock().is_swapping;
        let morsel_nanos = self.stages.crew.morsel_nanos().filter(|_| !is_swapping());
        let Agenda { morsels, closes_alone } = lane.open_stage(self.epoch, self.stage, input, morsel_nanos)?;
        self.closes_alone.lock()[index] = closes_alone;
        let has_fuel = lane.has_fuel(self.epoch);
        self.pools.lock().open(index, has_fuel, (&lane.circuit, self.stage), &morsels);
        let may_pool = morsel_nanos.is_some() && *MORSELS_PER_PART > 0;
        Ok(self.after_morsel(morsels.into_iter().map(|morsel| self.calling(index, morsel, may_pool, None)).collect()))
    }

    /// The tasks that follow from it, or else after the last those that close the stage.
    fn after_morsel(self: &Arc<Self>, mut tasks: Vec<Task>) -> Vec<Task> {
        let complete = self.pools.lock().drain_complete();
        tasks.extend(complete.into_iter().map(|drained| self.dividing(drained)));
        if self.morsels.fetch_sub(1, SeqCst) > 1 {
            return tasks;
        }
        assert!(self.pools.lock().is_empty(), "all rows of kernels have been read");
        self.closes_alone.lock().iter().enumerate().map(|(index, is_alone)| self.closing(index, *is_alone)).collect()
    }

    /// The morsel may read rows that were `drained` from a pool.
    fn calling(self: &Arc<Self>, index: usize, morsel: Morsel, may_pool: bool, drained: Option<Arc<Drained>>) -> Task {
        let Morsel { calls, claims, nanos, kernels } = morsel;
        self.morsels.fetch_add(1, SeqCst);
        self.task(claims.map_or(Need::Lane(index), |it| Need::Part(index, it)), nanos, move |this, probe, need| {
            let (lanes, epoch) = (&this.stages.lanes, this.epoch);
            let offer = &|kernel, rows: &Batch, fuel| may_pool && this.offer(index, kernel, rows, fuel);
            match need {
                Need::Part(_, claims) => {
                    Lane::call_beside_others((lanes, index), epoch, probe, (claims, offer), calls)?
                }
                _ => lanes.lock(index).call(epoch, probe, offer, calls)?,
            }
            drop(drained);
            let has_fuel = lanes.lock(index).has_fuel(epoch);
            this.pools.lock().note_morsel(index, has_fuel, &kernels);
            Ok(this.after_morsel(Vec::new()))
        })
    }

    /// As [`crate::run::Offer`], for a kernel on the lane with this index.
    fn offer(self: &Arc<Self>, index: usize, kernel: usize, rows: &Batch, fuel: Fuel) -> bool {
        let bytes = pools::weight(rows);
        let Offered { is_taken, drained } = self.pools.lock().offer((index, kernel), rows, bytes, fuel.bytes);
        if let Some(drained) = drained {
            self.stages.crew.add([self.dividing(drained)]);
        }
        is_taken
    }

    /// Makes the morsels in which a kernel's readers take these rows.
    fn dividing(self: &Arc<Self>, mut drained: Drained) -> Task {
        self.morsels.fetch_add(1, SeqCst);
        self.task(Need::Nothing, AT_ONCE, move |this, _, _| {
            let (crew, sizes) = (&this.stages.crew, this.stages.settings.lock().sizes);
            let part_nanos = crew.morsel_nanos().map_or(u64::MAX, |nanos| nanos.saturating_mul(*MORSELS_PER_PART));
            let batches = std::mem::take(&mut drained.batches);
            let parts = sizes.apply(|| drained.readers.divide(&batches, part_nanos, drained.lanes.len()));
            // A drawn schedule must not depend on what is measured.
            let (timed_for, drained) = (crew.has_pool().then(|| drained.readers.clone()), Arc::new(drained));
            let task = |(part, lane): (ReadersPart, &usize)| {
                let (nanos, claims) = (part.nanos, Some(drained.claims.clone()));
                let calls = vec![Call { vertex: drained.kernel, duty: Duty::ReadPooled(part, timed_for.clone()) }];
                this.calling(*lane, Morsel { calls, claims, nanos, kernels: Vec::new() }, false, Some(drained.clone()))
            };
            Ok(this.after_morsel(parts.into_iter().zip(&drained.lanes).map(task).collect()))
        })
    }

    fn closing(self: &Arc<Self>, index: usize, is_alone: bool) -> Task {
        let need = if is_alone { Need::Lane(index) } else { Need::Part(index, Vec::new()) };
        self.task(need, AT_ONCE, move |this, probe, _| {
            let closed = this.stages.lanes.lock(index).close_stage(this.epoch, probe, is_alone)?;
            this.closed.lock()[index] = Some(closed);
            Ok(Vec::new())
        })
    }

    /// All its tasks have ended.
    fn end(&self) {
        let closed: Option<Vec<Closed>> = self.closed.lock().drain(..).collect();
        let hotspot = closed.iter().flatten().filter_map(|it| it.hotspot.clone()).max_by_key(|it| it.micros);
        let next = closed.and_then(|closed| self.catching(|| self.join(closed))).ok_or_else(|| {
            self.stages.shared_sources.lock().withdraw_all();
            self.stages.generation.lock().halt.clone().expect("only a halt keeps a lane from closing")
        });
        let end = self.end.lock().take().expect("a stage ends once");
        end(self.panic.lock().take().map_or(Ok((next, hotspot)), Err));
    }

    fn join(&self, lanes: Vec<Closed>) -> Result<Next, Halt> {
        let stages = &self.stages;
        let (costly, is_fork) = {
            let mut settings = stages.settings.lock();
            lanes.iter().for_each(|lane| settings.limits.iter().for_each(|limits| limits.end_stage(lane.allocated)));
            (settings.costly.take(), settings.is_fork)
        };
        if let Some(view) = costly {
            let circuit = &stages.lanes.lock(0).circuit;
            if circuit.sinks.contains_key(&view) && (!is_fork || circuit.wiring.serves_others_than(&[view])) {
                return Err(Halt::Costly(Fork { views: vec![view], cause: ForkCause::Cpu }));
            }
        }
        let remaining = lanes.iter().map(|lane| lane.remaining).max().unwrap_or(Remaining::Nothing);
        let (late_rows, has_finished) = (lanes.iter().map(|lane| lane.late_rows).sum(), !lanes[0].is_open);
        let mut by_rank: Vec<Vec<Bytes>> = Vec::new();
        for payloads in lanes.into_iter().flat_map(|lane| lane.payloads) {
            by_rank.resize(payloads.len(), Vec::new());
            by_rank.iter_mut().zip(payloads).for_each(|(pieces, it)| pieces.extend((!it.is_empty()).then_some(it)));
        }
        let me = stages.generation.lock().me;
        let own = by_rank.get_mut(me.index()).filter(|pieces| pieces.len() > 1).map(std::mem::take);
        let join = |mut pieces: Vec<Bytes>| if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
        let payloads = Vec::from_iter(by_rank.into_iter().map(join));
        let next =
            if payloads.is_empty() { Next::Done { late_rows, remaining } } else { Next::Send(payloads, remaining) };
        if has_finished {
            let mut first_lane = stages.lanes.lock(0);
            stages.shared_sources.lock().finish(&mut first_lane, self.epoch);
        }
        let mut generation = stages.generation.lock();
        generation.own_payloads.extend(own.map(|own| (self.epoch, own)));
        generation.order.advance(self.epoch, &next);
        Ok(next)
    }
}
