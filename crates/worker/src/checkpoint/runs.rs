//! Runs the engine's flushes and merges in the background, and puts the sorted runs that they write in the store.

use std::sync::Arc;

use freshet_protocol::runs::{RunChange, RunError, RunJob, RunWriter};
use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_store::{Object, Store};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};

use super::{Arrangement, Draft};
use crate::Config;
use crate::cache::{DiskCache, IS_BACKGROUND};

/// An object of runs is ended at this share of a thread's memory budget, within these limits. A job holds up to four:
/// one that it writes, one that waits and two that are being uploaded.
const OBJECT_SHARE: u64 = 32;
const OBJECT_BYTES_MIN: u64 = 2 << 20;
const OBJECT_BYTES_MAX: u64 = 16 << 20;
const UPLOADS_MAX: usize = 2;
/// So many jobs may run at once, and one more for each so many bytes of the memory budget.
const JOBS_MIN: u64 = 4;
const BUDGET_BYTES_PER_JOB: u64 = 32 << 20;

/// Where the runs of jobs go.
#[derive(Clone)]
pub struct Destination {
    pub store: Store,
    pub arrangement: Arrangement,
    pub draft: Draft,
    cache: Option<Arc<DiskCache>>,
    object_bytes: u64,
    jobs_max: usize,
    /// How many threads may pack links. With none, the worker's own does.
    pub packers: usize,
}

impl Destination {
    pub fn new(store: Store, config: &Config, arrangement: Arrangement, draft: Draft) -> Destination {
        let share = config.memory_budget / u64::from(config.threads.max(1)) / OBJECT_SHARE;
        Destination {
            store,
            arrangement,
            draft,
            cache: config.cache.clone(),
            packers: if config.cache.is_some() { usize::from(config.threads).div_ceil(2) } else { 0 },
            object_bytes: share.clamp(OBJECT_BYTES_MIN, OBJECT_BYTES_MAX),
            jobs_max: (config.process.allowance(JOBS_MIN) + config.memory_budget / BUDGET_BYTES_PER_JOB) as usize,
        }
    }

    /// Runs the jobs side by side, and returns when all their runs are durable. Dropping the future abandons them.
    pub async fn run(self, jobs: Vec<RunJob>, born: Epoch) -> Result<Vec<RunChange>, RunError> {
        let jobs = Vec::from_iter(jobs.into_iter().map(|job| self.run_one(job, born)));
        stream::iter(jobs).buffered(self.jobs_max).try_concat().await
    }

    async fn run_one(&self, job: RunJob, born: Epoch) -> Result<Vec<RunChange>, RunError> {
        let ((finished, mut objects), (sender, outcome)) = (mpsc::channel(1), oneshot::channel());
        let mut writer = ObjectWriter { destination: self.clone(), born, open: None, finished };
        let work = move || _ = sender.send(job(&mut writer).and_then(|changes| writer.end_object().map(|()| changes)));
        if self.cache.is_some() {
            let thread = std::thread::Builder::new().name("runs".into()).spawn(|| {
                IS_BACKGROUND.set(true);
                work();
            });
            thread.map_err(|error| RunError(format!("can't start a thread: {error}")))?;
        } else {
            work();
        }
        stream::poll_fn(|cx| objects.poll_recv(cx)).for_each_concurrent(UPLOADS_MAX, |it| self.store.put(it)).await;
        outcome.await.unwrap_or_else(|_| Err(RunError("a flush or a merge panicked".into())))
    }
}

struct ObjectWriter {
    destination: Destination,
    born: Epoch,
    open: Option<Object>,
    finished: mpsc::Sender<Object>,
}

impl ObjectWriter {
    fn end_object(&mut self) -> Result<(), RunError> {
        let Some(object) = self.open.take() else { return Ok(()) };
        let is_sent = match self.finished.try_send(object) {
            Err(TrySendError::Full(object)) => self.finished.blocking_send(object).is_ok(),
            outcome => outcome.is_ok(),
        };
        if is_sent { Ok(()) } else { Err(RunError("the job was abandoned".into())) }
    }
}

impl RunWriter for ObjectWriter {
    fn append(&mut self, bytes: &[u8]) -> Result<Extent, RunError> {
        let Destination { draft, cache, object_bytes, .. } = &self.destination;
        let object = self.open.get_or_insert_with(|| draft.object(self.born));
        let extent = object.push_plain(bytes);
        if let Some(cache) = cache {
            cache.write(extent.object, extent.offset, bytes);
        }
        if object.size() >= *object_bytes {
            self.end_object()?;
        }
        Ok(extent)
    }

    fn nonce(&mut self) -> u64 {
        self.destination.store.nonce()
    }

    fn position_of(&self, vnode: Vnode) -> u32 {
        self.destination.arrangement.position_of(vnode)
    }
}
