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

use freshet_limits::{Budget, Claim, Exhausted, Owner, supervise};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use super::fair::{Permit, Permits, Share};
use crate::access::QuerySlot;
use crate::{Error, Gateway, Grant, Kind, Result};

/// Further pieces queue until one of these ends.
const THREADS_MAX: usize = 224;
/// The threads that long pieces may hold, running or waiting for a core. The others are left for short ones.
const LONG_PIECES_MAX: usize = 128;
/// They may hold so many more, if they are among the first few of their clients.
const SPARE_LONG_PIECES: usize = 32;
/// A piece that runs for longer is long. It then gives up its core this often.
const TIME_SLICE: Duration = Duration::from_millis(50);
/// What a piece may allocate without a claim, so that a full budget stops no small statement.
const FREE_BYTES: usize = 256 * 1024;
/// How long a piece waits for memory: long enough for clients who do not read their results to be cut off.
const MEMORY_WAIT_MAX: Duration = Duration::from_secs(3);
const MEMORY_RETRY_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct StatementThreads {
    /// Only its pool of blocking threads is used. `None` while it is being dropped.
    pool: Option<Runtime>,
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
        let mut pool = Builder::new_current_thread();
        pool.thread_name("statement").max_blocking_threads(THREADS_MAX).thread_stack_size(freshet_sql::STACK_BYTES);
        StatementThreads {
            pool: Some(pool.build().expect("a runtime without drivers needs nothing of the system")),
            cores: Permits::new(cores, 0),
            long_pieces: Permits::new(LONG_PIECES_MAX, SPARE_LONG_PIECES),
            time_limit,
            memory,
            administrators: Shares::default(),
        }
    }
}

impl Drop for StatementThreads {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.take() {
            pool.shutdown_background();
        }
    }
}

/// One running statement. It counts against its token's limit until all its clones and pieces are gone.
#[derive(Clone)]
pub(crate) struct Running(Arc<Shared>);

struct Shared {
    gateway: Gateway,
    grant: Grant,
    spent_micros: AtomicU64,
    _slot: QuerySlot,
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
        Running(Arc::new(Shared { gateway: self.clone(), grant: grant.clone(), spent_micros: 0.into(), _slot }))
    }
}

impl Running {
    pub fn gateway(&self) -> &Gateway {
        &self.0.gateway
    }

    pub fn grant(&self) -> &Grant {
        &self.0.grant
    }

    /// An empty claim on the memory for statements.
    pub fn claim(&self) -> Claim {
        self.threads().memory.claim_for(&self.shares().memory)
    }

    pub(super) fn shares(&self) -> &Shares {
        self.grant().shares().unwrap_or(&self.threads().administrators)
    }

    /// Runs a piece of the statement's work. Dropping the future interrupts it, and a panic fails only this statement.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let (statement, abandoned) = (self.clone(), CancellationToken::new());
        let _abandon_on_drop = abandoned.clone().drop_guard();
        let pool = self.threads().pool.as_ref().expect("the gateway is held");
        let piece = pool.spawn_blocking(move || {
            let mut supervisor = Supervisor::new(statement, abandoned);
            supervisor.check_wanted()?;
            supervise(move |held| supervisor.check(held), work)?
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
        let deadline = Instant::now() + MEMORY_WAIT_MAX;
        loop {
            match self.memory.resize(bytes) {
                Err(Exhausted::ForNow) if Instant::now() < deadline => self.check_wanted()?,
                outcome => return Ok(outcome?),
            }
            std::thread::sleep(MEMORY_RETRY_PAUSE);
        }
    }

    /// Goes to the back of the queue for a core. The wait does not count against the time limit.
    fn take_turn(&mut self) -> Result<()> {
        let (threads, shares) = (self.statement.threads(), self.statement.shares());
        if self.long.is_none() {
            let too_many = || Error::overloaded("this gateway is running too many long statements");
            self.long = Some(threads.long_pieces.try_take(&shares.long_pieces).ok_or_else(too_many)?);
        }
        self.core = None;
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

fn canceled(message: impl std::fmt::Display) -> Error {
    Error { sqlstate: "57014", ..Error::new(Kind::Invalid, "query_canceled", message) }
        .hint("Ask for less, make it a materialized view, or start the gateway with a longer --statement-timeout.")
}
