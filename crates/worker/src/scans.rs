//! Runs gateways' one-off queries on slices from the store, in time that nothing else wants.
//!
//! Its threads have the system's lowest priority, so they lose their processor the moment that a view needs it, whatever a
//! reader's expression is doing. They touch no state. A worker may decline any scan, and the gateway then does it itself.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use freshet_limits::{BackgroundRuntime, supervise};
use freshet_protocol::results::{Answer, Reply, SCAN_TIME_MAX};
use freshet_protocol::work::Input;
use freshet_protocol::{Epoch, Message, Peer};
use freshet_store::{Block, Store};
use futures::FutureExt;
use tokio::sync::Semaphore;

use crate::node::Worker;

/// What one scan may hold beside its slices.
const WORKING_BYTES_MAX: usize = 32 << 20;
/// For each thread: that, and the slices of the scan that runs and of the one that is being read.
const THREAD_BYTES: u64 = 48 << 20;
/// As for the engine's threads.
const STACK_BYTES: usize = 64 << 20;
/// Further scans are declined at once.
const WAITING_MAX: usize = 256;

/// Gives the outcome of an encoded job on these slices, if it has one.
pub type RunJob = fn(&[u8], Vec<(Bytes, Input)>) -> Option<Bytes>;

/// The gateway and its question's id, and the outcome.
pub(crate) type Scanned = ((Peer, u64), Option<Bytes>);

/// The threads of one process. They exist only while there are scans.
#[derive(Clone)]
pub struct Scanner(Arc<Threads>);

struct Threads {
    pool: BackgroundRuntime,
    /// A scan holds one from before it reads its slices until it has let go of them.
    turns: Arc<Semaphore>,
    bytes_max: u64,
    run: RunJob,
}

impl std::fmt::Debug for Scanner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Scanner")
    }
}

impl Scanner {
    pub fn new(threads: usize, run: RunJob) -> std::io::Result<Scanner> {
        let mut pool = tokio::runtime::Builder::new_current_thread();
        pool.thread_name("scans").max_blocking_threads(threads).thread_stack_size(STACK_BYTES);
        let pool = BackgroundRuntime::build(pool.on_thread_start(come_last))?;
        let (turns, bytes_max) = (Semaphore::new(2 * threads).into(), threads as u64 * THREAD_BYTES);
        Ok(Scanner(Threads { pool, turns, bytes_max, run }.into()))
    }

    async fn scan(self, store: Store, job: Bytes, inputs: Vec<Input>) -> Option<Bytes> {
        let (deadline, run) = (Instant::now() + SCAN_TIME_MAX, self.0.run);
        let turn = self.0.turns.clone().acquire_owned().await.ok()?;
        let stored = store.read_plain(&Vec::from_iter(inputs.iter().map(|input| input.slice.extent))).await.ok()?;
        let work = move || {
            let _turn = turn;
            let slices = unpack(&inputs, stored)?;
            let check = move |held| (held <= WORKING_BYTES_MAX && Instant::now() < deadline).then_some(()).ok_or(());
            check(0).ok()?;
            catch_unwind(AssertUnwindSafe(|| supervise(check, || run(&job, slices)))).ok()?.ok()?
        };
        self.0.pool.spawn_blocking(work).await.ok()?
    }
}

/// Verifies the blocks, and gives each input's slice.
fn unpack(inputs: &[Input], stored: Vec<Bytes>) -> Option<Vec<(Bytes, Input)>> {
    let (mut slices, mut last) = (Vec::new(), None);
    for (input, stored) in inputs.iter().zip(stored) {
        let extent = input.slice.extent;
        let block = match last.take().filter(|(known, _)| *known == extent) {
            Some((_, bundle)) => bundle,
            None => Block::unpack(&stored, &extent.object.to_string(), extent.offset).ok()?,
        };
        slices.extend(input.slice.pieces(&block)?.into_iter().map(|piece| (piece, *input)));
        last = Some((extent, block));
    }
    Some(slices)
}

/// Has this thread run only on a processor that would otherwise be idle.
fn come_last() {
    #[cfg(target_os = "linux")]
    // SAFETY: a zeroed `sched_param` is valid, and outlives the call, which changes only the calling thread.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

impl Worker {
    pub(crate) fn take_scan(&mut self, (peer, id): (Peer, u64), job: Bytes, inputs: Vec<Input>) {
        // A quota is used up by any thread, however low its priority.
        let has_time = !self.vitals.cpu_quota.is_some_and(|quota| quota.is_used_up) && self.scans.len() < WAITING_MAX;
        let has_room = |it: &Scanner| self.vitals.resident_bytes + it.0.bytes_max <= self.config.memory_budget;
        let Some(scanner) = self.config.scanner.clone().filter(|it| has_time && has_room(it)) else {
            return self.finish_scan((peer, id), None);
        };
        let scan = tokio::time::timeout(SCAN_TIME_MAX, scanner.scan(self.store.patient(), job, inputs));
        self.scans.push(scan.map(move |outcome| ((peer, id), outcome.ok().flatten())).boxed());
    }

    pub(crate) fn finish_scan(&mut self, (peer, id): (Peer, u64), outcome: Option<Bytes>) {
        self.network.send(&peer, Message::Answer(Answer { id, done: Epoch(0), reply: Reply::Scanned(outcome) }));
    }
}
