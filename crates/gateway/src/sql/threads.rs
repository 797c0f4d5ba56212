//! The threads that parse, plan and run statements. Nothing else runs on them.
//!
//! A statement can cost any amount of time and memory, so each piece of its work is supervised. At every interruption
//! point the supervisor checks, in this order:
//! - that its client still waits, and its token has not been revoked;
//! - that the statement's pieces together have not run for longer than the time limit;
//! - that the budget has room for what the piece has allocated;
//! - that it holds a core, once it has run for a time slice.
//!
//! So a short statement starts at once however many long ones there are, and the long ones take turns on half of the
//! machine's cores, which go to their clients in rotation.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use freshet_limits::{BackgroundRuntime, Budget, Claim, Exhausted, Owner, supervise};
use freshet_protocol::gateway::Sealed;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

use super::fair::{Permit, Permits, Share};
use crate::access::QuerySlot;
use crate::{Error, Gateway, Grant, Kind, Result};

/// Long pieces, whether they run or wait, may hold one thread for so many bytes of the memory for statements. A thread takes
/// megabytes that no claim covers: its stack, and the free blocks that the allocator keeps for it.
const MEMORY_PER_LONG_PIECE: usize = 2 << 20;
/// The bounds on that number. There are half as many threads again for short pieces, and further pieces queue.
const LONG_PIECES_MIN: usize = 8;
const LONG_PIECES_MAX: usize = 128;
/// Long pieces may hold half as many more, up to this number, if they are among the first few of their clients.
const SPARE_LONG_PIECES_MAX: usize = 32;
/// A piece that runs for longer is long, and so is one that waits for memory. It then gives up its core this often.
const TIME_SLICE: Duration = Duration::from_millis(50);
/// What a piece may allocate without a claim, so that a full budget stops no small statement.
const FREE_BYTES: usize = 256 * 1024;
/// How long a piece waits for memory: long enough for clients who do not read their results to be cut off.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(3);
const MEMORY_RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A thread keeps once to twice this much of its stack between pieces. It is a multiple of every size of page.
const STACK_KEPT_BYTES: usize = 256 * 1024;

pub(crate) struct StatementThreads {
    /// Only its pool of blocking threads is used.
    pool: BackgroundRuntime,
    cores: Permits,
    long_pieces: Permits,
    time_limit: Duration,
    memory: Budget,
    /// All administrators count as one client.
    administrators: Shares,
}

/// One client's part in what all statements draw on. A client is a token, or a JWT's subject.
#[derive(Default)]
pub(crate) struct Shares {
    memory: Owner,
    cores: Share,
    long_pieces: Share,
    /// To read from the workers.
    pub(super) turns: Share,
}

impl StatementThreads {
    pub fn new(cores: usize, time_limit: Duration, memory: Budget) -> StatementThreads {
        let long = (memory.capacity() / MEMORY_PER_LONG_PIECE).clamp(LONG_PIECES_MIN, LONG_PIECES_MAX);
        let spare = (long / 2).min(SPARE_LONG_PIECES_MAX);
        let (mut pool, threads) = (Builder::new_current_thread(), long + spare + long / 2);
        pool.thread_name("statement").max_blocking_threads(threads).thread_stack_size(freshet_sql::STACK_BYTES);
        StatementThreads {
            pool: BackgroundRuntime::build(&mut pool).expect("a runtime without drivers needs nothing of the system"),
            cores: Permits::new(cores, 0),
            long_pieces: Permits::new(long, spare),
            time_limit,
            memory,
            administrators: Shares::default(),
        }
    }
}

/// One running statement. It counts against its token's limit until all its clones and pieces are gone.
#[derive(Clone)]
pub struct Running(Arc<Shared>, Grant);

struct Shared {
    gateway: Gateway,
    spent_micros: AtomicU64,
    memory: Owner,
    _slot: QuerySlot,
    statement: std::sync::OnceLock<freshet_sql::Statement>,
    now: std::sync::OnceLock<freshet_protocol::Timestamp>,
    stays_with_catalog: std::sync::OnceLock<()>,
    pinned: std::sync::Mutex<Option<Sealed>>,
}

impl Gateway {
    /// Fails if the token has all the running statements that it may.
    pub(crate) fn start_statement(&self, grant: &Grant) -> Result<Running> {
        Ok(self.running(grant, grant.take_query_slot()?))
    }

    /// As [`Gateway::start_statement`], but waits until the token may run another.
    pub(crate) async fn start_statement_in_turn(&self, grant: &Grant) -> Running {
        self.running(grant, grant.wait_for_query_slot().await)
    }

    fn running(&self, grant: &Grant, _slot: QuerySlot) -> Running {
        Running(
            Arc::new(Shared {
                gateway: self.clone(),
                spent_micros: 0.into(),
                memory: Owner::default(),
                _slot,
                statement: Default::default(),
                now: Default::default(),
                stays_with_catalog: Default::default(),
                pinned: Default::default(),
            }),
            grant.clone(),
        )
    }
}

impl Running {
    pub fn gateway(&self) -> &Gateway {
        &self.0.gateway
    }

    pub fn grant(&self) -> &Grant {
        &self.1
    }

    /// The same statement, with a grant that knows this of its policies' subqueries.
    pub(super) fn with_policy_inputs(&self, inputs: crate::access::PolicyInputs) -> Running {
        Running(self.0.clone(), self.grant().with_policy_inputs(inputs))
    }

    /// The statement whose names its plans were bound from. It is unset for DDL and for a commit.
    pub(super) fn statement(&self) -> &std::sync::OnceLock<freshet_sql::Statement> {
        &self.0.statement
    }

    /// What its plans read as `now()`. If it is unset, that is the time of the epoch which they read.
    pub(super) fn now(&self) -> &std::sync::OnceLock<freshet_protocol::Timestamp> {
        &self.0.now
    }

    /// Has its further queries read this epoch, for as long as the workers keep it.
    pub(super) fn pin(&self, at: Option<Sealed>) {
        *self.0.pinned.lock().expect("its holders do not panic") = at;
    }

    pub(super) fn pinned(&self) -> Option<Sealed> {
        self.0.pinned.lock().expect("its holders do not panic").clone()
    }

    /// Notes that the statement can't be bound again in a newer catalog.
    pub(super) fn stay_with_catalog(&self) {
        self.0.stays_with_catalog.get_or_init(|| ());
    }

    pub(super) fn statement_to_bind_again(&self) -> Option<&freshet_sql::Statement> {
        self.0.statement.get().filter(|_| self.0.stays_with_catalog.get().is_none())
    }

    /// An empty claim on the memory for statements.
    pub fn claim(&self) -> Claim {
        self.threads().memory.claim_for(&self.shares().memory).part_of(&self.0.memory)
    }

    pub(super) fn shares(&self) -> &Shares {
        self.grant().shares().unwrap_or(&self.threads().administrators)
    }

    /// Runs a piece of the statement's work. Dropping the future interrupts it, and a panic fails only this statement.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let (statement, abandoned) = (self.clone(), CancellationToken::new());
        let _abandon_on_drop = abandoned.clone().drop_guard();
        let pool = &self.threads().pool;
        let piece = pool.spawn_blocking(move || {
            let mut supervisor = Supervisor::new(statement, abandoned);
            supervisor.check_wanted()?;
            let outcome = supervise(move |held| supervisor.check(held), work);
            release_stack();
            outcome?
        });
        piece.await.unwrap_or_else(|error| Err(Error::internal(error)))
    }

    fn threads(&self) -> &StatementThreads {
        &self.0.gateway.sql.threads
    }
}

struct Supervisor {
    statement: Running,
    abandoned: CancellationToken,
    memory: Claim,
    /// The time since then has yet to be charged to the statement.
    slice_began: Instant,
    long: Option<Permit>,
    core: Option<Permit>,
}

impl Supervisor {
    fn new(statement: Running, abandoned: CancellationToken) -> Supervisor {
        let memory = statement.claim();
        Supervisor { statement, abandoned, memory, slice_began: Instant::now(), long: None, core: None }
    }

    fn check(&mut self, held: usize) -> Result<()> {
        if held > self.memory.bytes() + FREE_BYTES {
            self.claim_memory(held)?;
        }
        if self.slice_began.elapsed() >= TIME_SLICE {
            self.memory.force(self.memory.bytes().min(held));
            self.charge_time();
            self.check_wanted()?;
            self.take_turn()?;
        }
        Ok(())
    }

    fn check_wanted(&self) -> Result<()> {
        let limit = self.statement.threads().time_limit;
        if self.abandoned.is_cancelled() {
            return Err(canceled("the statement's client has left"));
        }
        if Duration::from_micros(self.statement.0.spent_micros.load(Relaxed)) > limit {
            return Err(canceled(format!("canceling statement due to statement timeout, after {limit:?}")));
        }
        self.statement.grant().is_valid()
    }

    fn charge_time(&mut self) {
        let began = std::mem::replace(&mut self.slice_began, Instant::now());
        self.statement.0.spent_micros.fetch_add((self.slice_began - began).as_micros() as u64, Relaxed);
    }

    fn claim_memory(&mut self, bytes: usize) -> Result<()> {
        match self.memory.resize(bytes) {
            Err(Exhausted::ForNow) => {}
            outcome => return Ok(outcome?),
        }
        self.charge_time();
        self.step_aside()?;
        let deadline = Instant::now() + MEMORY_WAIT_MAX;
        while let Err(why) = self.memory.resize(bytes) {
            self.check_wanted()?;
            if Instant::now() >= deadline {
                return Err(why.into());
            }
            std::thread::sleep(MEMORY_RETRY_PAUSE);
            self.slice_began = Instant::now();
        }
        self.take_turn()
    }

    /// Gives up its core before a wait. Only a long piece may keep its thread meanwhile.
    fn step_aside(&mut self) -> Result<()> {
        let (threads, shares) = (self.statement.threads(), self.statement.shares());
        if self.long.is_none() {
            let too_many = || Error::overloaded("this gateway is running too many long statements");
            self.long = Some(threads.long_pieces.try_take(&shares.long_pieces).ok_or_else(too_many)?);
        }
        self.core = None;
        Ok(())
    }

    /// Goes to the back of the queue for a core. The wait does not count against the time limit.
    fn take_turn(&mut self) -> Result<()> {
        self.step_aside()?;
        let (threads, shares) = (self.statement.threads(), self.statement.shares());
        let core = self.abandoned.run_until_cancelled(threads.cores.take(&shares.cores));
        self.core = futures::executor::block_on(core);
        self.slice_began = Instant::now();
        self.check_wanted()
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.charge_time();
    }
}

/// Gives back the pages of this thread's stack that lie far below the caller. A deeply nested statement touches megabytes
/// of them, which would stay in memory for as long as the thread lives.
fn release_stack() {
    let (Some(remaining), here) = (stacker::remaining_stack(), 0_u8) else { return };
    let here = std::hint::black_box(&raw const here).addr();
    let start = (here - remaining + STACK_KEPT_BYTES).next_multiple_of(STACK_KEPT_BYTES);
    let end = (here - STACK_KEPT_BYTES) / STACK_KEPT_BYTES * STACK_KEPT_BYTES;
    // SAFETY: the range is within this thread's stack, and far below all of its frames, so nothing refers to it.
    unsafe { libc::madvise(start as *mut libc::c_void, end.saturating_sub(start), libc::MADV_DONTNEED) };
}

fn canceled(message: impl std::fmt::Display) -> Error {
    Error { sqlstate: "57014", ..Error::new(Kind::Invalid, "query_canceled", message) }
        .hint("Ask for less, make it a materialized view, or start the gateway with a longer --statement-timeout.")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Writes to the next 2 MiB of the stack, and returns an address near their end.
    #[inline(never)]
    fn touch_stack() -> usize {
        let bytes = [1_u8; 2 << 20];
        std::hint::black_box(&bytes).as_ptr().addr().next_multiple_of(STACK_KEPT_BYTES)
    }

    fn is_in_memory(page: usize) -> bool {
        let mut flags = 0;
        // SAFETY: one byte describes one page.
        assert_eq!(unsafe { libc::mincore(page as *mut libc::c_void, 1, &mut flags) }, 0);
        flags & 1 == 1
    }

    #[test]
    fn deep_statements_outgrow_gateway() {
        let run = || {
            let page = touch_stack();
            release_stack();
            is_in_memory(page)
        };
        assert!(!std::thread::Builder::new().stack_size(16 << 20).spawn(run).unwrap().join().unwrap());
    }
}
