//! Gives the engine the stages that can run. With one thread each is a job. With several, they start as soon as they can, and run
//! beside each other and beside the jobs.

use std::task::{Context, Poll};
use std::time::Duration;

use freshet_protocol::engine::{Engine, StageEnd};
use freshet_protocol::{Epoch, Generation, Stage};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::jobs::{Finished, Outcome};
use crate::member::Member;
use crate::node::Worker;
use crate::pipeline::Runnable;

/// No epoch begins beside a job that has taken this long. An engine whose own thread is stuck must not look as if it got on.
const JOB_TIME_MAX: Duration = Duration::from_millis(500);

/// A stage that has ended, with when and for which generation it was started.
pub(crate) type Ended = (Generation, Instant, Finished);

/// Those that run beside the jobs.
#[derive(Default)]
pub(crate) struct RunningStages {
    ends: FuturesUnordered<BoxFuture<'static, Ended>>,
    /// That of the last to start. A restart waits for all earlier ones.
    generation: Generation,
}

impl RunningStages {
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn are_of(&self, generation: Generation) -> bool {
        self.is_empty() || self.generation == generation
    }

    pub fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<Ended> {
        std::task::ready!(self.ends.poll_next_unpin(cx)).map_or(Poll::Pending, Poll::Ready)
    }

    fn add(&mut self, generation: Generation, epoch: Epoch, stage: Stage) -> StageEnd {
        let ((sender, ended), began) = (oneshot::channel(), Instant::now());
        self.generation = generation;
        self.ends.push(ended.map(move |ended| (generation, began, ended.expect("the engine panicked"))).boxed());
        Box::new(move |next, hotspot| _ = sender.send(Finished { outcome: Outcome::Ran(epoch, stage, next), hotspot }))
    }
}

impl Worker {
    /// The next that is to be a job.
    pub(crate) fn next_stage(&mut self) -> Option<Runnable> {
        self.start_stages();
        let needs_job = self.compute.concurrent_stages().is_none();
        let member = self.sound_member().filter(|member| member.fault.is_none())?;
        member
            .held_stages
            .pop_front()
            .or_else(|| needs_job.then(|| member.pipeline.next(&mut member.exchange, member.needs_pause))?)
    }

    /// Starts those that need no job.
    pub(crate) fn start_stages(&mut self) {
        let may_begin = self.job.is_none() || self.job_began.elapsed() <= JOB_TIME_MAX;
        let Worker { compute, member, stages, generation, .. } = self;
        let member = member.as_mut().filter(|member| member.is_running() && member.fault.is_none());
        let Some((engine, Member { pipeline, exchange, held_stages, needs_pause, .. })) =
            compute.concurrent_stages().zip(member)
        else {
            return;
        };
        while let Some(runnable) = pipeline.next(exchange, *needs_pause) {
            match runnable {
                Runnable::Begin(part, fetched)
                    if may_begin && fetched.catalog.is_none() && engine.can_begin(&part.work) =>
                {
                    let end = stages.add(*generation, part.step.epoch, Stage(0));
                    engine.begin(part.work, part.step, fetched.slices, end);
                }
                Runnable::Begin(..) => held_stages.push_back(runnable),
                Runnable::Resume(epoch, stage, arrivals) => {
                    let end = stages.add(*generation, epoch, stage);
                    engine.resume(epoch, stage, Box::new(|| arrivals.into_payloads()), end);
                }
            }
        }
    }
}

/// Runs a stage as a job.
pub(crate) fn run(engine: &mut dyn Engine, stage: Runnable) -> Outcome {
    match stage {
        Runnable::Begin(part, fetched) => {
            let work = &part.work;
            let _span = tracing::info_span!("stage", epoch = %work.epoch, stage = 0).entered();
            let ready = fetched.catalog.map_or(Ok(()), |catalog| engine.set_catalog(catalog));
            let step = ready.and_then(|()| engine.begin(work, part.step, fetched.slices)).and_then(|step| {
                for (kept, parcel) in fetched.restores {
                    engine.restore(work.epoch, kept, &parcel.loads)?;
                }
                Ok(step)
            });
            Outcome::Ran(work.epoch, Stage(0), step)
        }
        Runnable::Resume(epoch, stage, arrivals) => {
            let _span = tracing::info_span!("stage", %epoch, stage = stage.0).entered();
            Outcome::Ran(epoch, stage, engine.resume(epoch, stage, arrivals.into_payloads()))
        }
    }
}
