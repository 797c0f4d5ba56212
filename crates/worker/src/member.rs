//! All that a worker knows as a member of one generation. It is dropped whole when the generation ends, and with it
//! every read and upload on that generation's behalf.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use freshet_exchange::{Budget, Exchange, Route};
use freshet_protocol::author::Author;
use freshet_protocol::control::{Assignment, Fault, SaveOrder};
use freshet_protocol::engine::Halt;
use freshet_protocol::peer::Envelope;
use freshet_protocol::runs::RunError;
use freshet_protocol::step::Step;
use freshet_protocol::stop::{Evidence, Suspect};
use freshet_protocol::work::Work;
use freshet_protocol::{CatalogRef, Epoch, Extent, Peer};
use freshet_store::{Store, StoreError};
use futures::FutureExt;
use futures::future::{AbortHandle, BoxFuture, OptionFuture, try_join_all, try_join3};
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use tracing::Instrument;

use crate::checkpoint::{Draft, Keys, Part};
use crate::early_read::EarlyRead;
use crate::jobs::Saving;
use crate::loader::Parcel;
use crate::peers::Peers;
use crate::pipeline::{Fetch, Fetched, Pipeline, Runnable};
use crate::spilling::Merging;

/// How often a damaged or missing object is tried again, in case it was misread or has been restored.
pub const DAMAGE_RETRY: Duration = Duration::from_millis(250);

/// Store work that has ended.
pub enum Io {
    Fetched(Epoch, Fetched),
    Unreadable(Fetch, StoreError),
    /// An epoch that could not be read, with its catalog.
    Untrimmed(Box<Work>, Bytes),
    Uploaded(Result<Part, RunError>),
    /// An upload was given up for a later checkpoint, what it had written was deleted, or an [`EarlyRead`] has ended.
    Superseded,
    Merged(Result<(), RunError>),
}

pub enum Phase {
    /// The checkpoint's catalog is being read.
    Starting,
    /// It has been, and the engine is yet to get it.
    Catalog(Bytes),
    Loading,
    Running,
}

/// The catalog that was asked for last. The engine holds its bytes anyway, and the next generation is likely to begin with it.
#[derive(Clone)]
struct LastCatalog {
    name: CatalogRef,
    fetched_for: Epoch,
    bytes: Option<Bytes>,
}

pub struct Member {
    pub assignment: Assignment,
    pub phase: Phase,
    pub began: Instant,
    catalog: Option<LastCatalog>,
    pub pipeline: Pipeline,
    /// Those that the pipeline has given out, and that need jobs.
    pub held_stages: VecDeque<Runnable>,
    pub exchange: Exchange,
    pub peers: Peers,
    pub io: FuturesUnordered<BoxFuture<'static, Io>>,
    early_read: Option<EarlyRead>,
    /// When each read in `io` began, by its epoch.
    reading: BTreeMap<Epoch, Instant>,
    /// When the upload in `io` began, how long it may well take, and how to give it up.
    pub uploading: Option<(Instant, Duration, AbortHandle)>,
    pub keys: Keys,
    /// Our newest part, while it is not committed, and can have been reported only over the present connection.
    pub draft: Option<Draft>,
    /// The newest committed checkpoint, and the one before it.
    pub committed: [Step; 2],
    /// When we heard of the newest.
    pub committed_at: Instant,
    /// When an epoch last finished.
    pub finished_at: Instant,
    /// The oldest epoch whose contents the engine can still tell.
    pub readable: Epoch,
    /// What the engine was last told to forget.
    pub forgotten: Step,
    /// When we last voted between two steps, and how long the last pause that came of a vote has lasted.
    pub voted_at: Instant,
    pub pause_took: Duration,
    /// As of the last meter, another step should wait for a checkpoint to free memory.
    pub needs_pause: bool,
    /// The step that we were last told to save.
    pub save_ordered: Step,
    /// That save, until it begins. All members capture their state as soon as they can, and so at the same time.
    pub save_pending: Option<SaveOrder>,
    /// That save, while the engine has portions of it left to copy.
    pub saving: Option<Saving>,
    /// When it is our turn to upload what was captured.
    pub upload_turn: Instant,
    pub merging: Option<Merging>,
    pub fault: Option<Fault>,
    /// Whom the coordinator is to suspect if this process dies.
    pub suspect: Option<Suspect>,
}

async fn read_catalog(store: &Store, catalog: Option<CatalogRef>) -> Result<Option<Bytes>, StoreError> {
    match catalog {
        Some(CatalogRef { extent: Some(extent), .. }) => store.read_one(extent).await.map(Some),
        empty => Ok(empty.map(|_| Bytes::new())),
    }
}

impl Member {
    pub fn new(assignment: Assignment, before: Option<&Member>, budget: Budget, store: &Store) -> Member {
        let checkpoint = assignment.checkpoint.step;
        let route = Route::new(&assignment.topology);
        let mut member = Member {
            phase: Phase::Starting,
            began: Instant::now(),
            pipeline: Pipeline::new(
                checkpoint.whole_epoch(),
                assignment.catalog.version,
                assignment.built,
                assignment.is_frugal,
                assignment.stopped_since.epochs().max().unwrap_or_default(),
            ),
            catalog: before.and_then(|before| before.catalog.clone()).filter(|last| last.name == assignment.catalog),

            exchange: Exchange::new(assignment.me, route, budget),
            peers: Peers::new(&assignment, before.map(|member| &member.peers)),
            io: FuturesUnordered::new(),
            early_read: None,
            reading: BTreeMap::new(),
            uploading: None,
            keys: Keys::new(Author { generation: assignment.generation, rank: assignment.me }, store),
            draft: None,
            committed: [checkpoint; 2],
            committed_at: Instant::now(),
            finished_at: Instant::now(),
            readable: checkpoint.whole_epoch(),
            forgotten: checkpoint,
            voted_at: Instant::now(),
            pause_took: Duration::ZERO,
            needs_pause: false,
            save_ordered: checkpoint,
            save_pending: None,
            saving: None,
            upload_turn: Instant::now(),
            merging: None,
            fault: None,
            held_stages: VecDeque::new(),
            suspect: None,
            assignment,
        };
        if let Some(LastCatalog { bytes: Some(catalog), .. }) = &member.catalog {
            member.phase = Phase::Catalog(catalog.clone());
            return member;
        }
        let catalog = Fetch {
            epoch: checkpoint.whole_epoch(),
            slices: Vec::new(),
            catalog: Some(member.assignment.catalog),
            restores: Vec::new(),
        };
        member.fetch(store, catalog, Duration::ZERO);
        member
    }

    /// Whether an order to save this step is news. The leader orders the step of a pause in place of any later one.
    pub fn takes_save(&self, step: Step) -> bool {
        match self.pipeline.paused() {
            Some(paused) if step >= paused => step == paused && self.save_ordered != paused,
            _ => step.is_end() && step > self.save_ordered,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running)
    }

    /// Its vnodes are loaded. Only from now on does it wait for the input that it has been reading ahead.
    pub fn begin_running(&mut self, now: Instant) {
        self.phase = Phase::Running;
        self.reading.values_mut().for_each(|began| *began = now.max(*began));
    }

    /// Vnodes may be read before this, but not given to the engine.
    pub fn engine_has_catalog(&self) -> bool {
        matches!(self.phase, Phase::Loading | Phase::Running)
    }

    /// As [`freshet_protocol::control::Order::ReadAhead`].
    pub fn read_ahead(&mut self, store: &Store, epoch: Epoch, slices: Vec<Extent>) {
        self.early_read = None;
        if std::env::var_os("X_LATE_READ").is_none() && self.is_running() && self.pipeline.would_fetch_at_once(epoch) {
            let (read, progress) = EarlyRead::begin(store.clone(), slices);
            self.io.push(progress.map(|()| Io::Superseded).boxed());
            self.early_read = Some(read);
        }
    }

    pub fn fetch(&mut self, store: &Store, fetch: Fetch, delay: Duration) {
        let early = self.early_read.take().and_then(|early| early.into_read_of(&fetch.slices));
        self.reading.insert(fetch.epoch, Instant::now() + delay);
        if let Some(name) = fetch.catalog {
            self.catalog = Some(LastCatalog { name, fetched_for: fetch.epoch, bytes: None });
        }
        let (store, span) = (store.clone(), tracing::info_span!("read", epoch = %fetch.epoch));
        let read = async move {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            let restores = try_join_all(fetch.restores.iter().map(|restore| Parcel::of_kept(&store, restore)));
            let slices = async {
                match OptionFuture::from(early).await.flatten() {
                    Some(slices) => Ok(slices),
                    None => store.read(&fetch.slices).await,
                }
            };
            match try_join3(slices, read_catalog(&store, fetch.catalog), restores).await {
                Ok((slices, catalog, restores)) => Io::Fetched(fetch.epoch, Fetched { slices, catalog, restores }),
                Err(error) => Io::Unreadable(fetch, error),
            }
        };
        self.io.push(read.instrument(span).boxed());
    }

    /// Reads the catalog by which the engine tells whether any view needs the unreadable part of this epoch.
    pub fn prepare_trim(&mut self, store: &Store, fetch: Fetch, work: Box<Work>) {
        let store = store.clone();
        let read = async move {
            match read_catalog(&store, Some(work.catalog)).await {
                Ok(catalog) => Io::Untrimmed(work, catalog.expect("it was asked for")),
                Err(error) => Io::Unreadable(fetch, error),
            }
        };
        self.io.push(read.boxed());
    }

    /// Since when one request has been waiting, whatever became of others. An upload may be large, so its allowance
    /// does not count unless the store reports trouble.
    pub fn stuck_since(&self, store: &Store) -> Option<Instant> {
        let uploading = self
            .uploading
            .as_ref()
            .map(|&(began, allowance, _)| if store.trouble().is_some() { began } else { began + allowance });
        self.reading.values().copied().chain(uploading).min().filter(|_| !self.io.is_empty())
    }

    /// Returns when the read began.
    pub fn fetched(&mut self, epoch: Epoch, fetched: Fetched) -> Instant {
        let began = self.reading.remove(&epoch).expect("every read is listed");
        if let Some(last) = self.catalog.as_mut().filter(|last| last.fetched_for == epoch && last.bytes.is_none()) {
            last.bytes.clone_from(&fetched.catalog);
        }
        if epoch == self.assignment.checkpoint.step.whole_epoch() {
            self.phase = Phase::Catalog(fetched.catalog.expect("it was asked for"));
        } else {
            self.pipeline.fetched(epoch, fetched);
        }
        began
    }

    pub fn receive(&mut self, way: Peer, Envelope { from, to, body, .. }: Envelope) {
        // Its sender will find the real addressee unreachable.
        if to != self.peers.me() {
            return;
        }
        match self.peers.receive(way, from, body) {
            Ok(None) => {}
            Ok(Some(frame)) => {
                if let Err(error) = self.exchange.receive(from, frame) {
                    tracing::warn!(%from, %error, "a peer broke the exchange's rules");
                    self.fail(Fault::Severed(vec![from]));
                }
            }
            Err(fault) => self.fail(fault),
        }
    }

    /// No further epoch runs in this generation. Those that have finished are still right, and still served.
    pub fn fail(&mut self, fault: Fault) {
        // A cut link leaves the engine sound, so a later failure of the engine itself matters more.
        if self.fault.is_none() || fault.has_halted_the_engine() {
            tracing::warn!(generation = %self.assignment.generation, ?fault, "can't go on in this generation");
            self.fault = Some(fault);
        }
    }

    /// The engine has given up a stage.
    pub fn halted(&mut self, halt: Halt) {
        self.fail(match halt {
            Halt::Costly(fork) => Fault::Costly(fork),
            Halt::OutOfMemory(culprit) => Fault::OutOfMemory(culprit),
            Halt::Broken(failures) => Fault::Broken(failures),
            Halt::BrokenTable(table) => Fault::BrokenTable(table),
            Halt::Malformed(what) => Fault::Malformed(what),
            // Only the end of a generation interrupts a stage, so this is from an engine that is lost without a culprit.
            Halt::Interrupted => Fault::Broken(Vec::new()),
        });
    }

    /// Keeps the strongest suspicion that still holds. One of memory holds until the epoch is in a checkpoint, since
    /// sending and saving what it has made take more.
    pub fn review_suspect(&mut self, new: Option<Suspect>) {
        let (done, saved) = (self.pipeline.done(), self.committed[0].whole_epoch());
        let holds = |suspect: &Suspect| match suspect.evidence {
            Evidence::Running => suspect.epoch > done,
            Evidence::Swelling | Evidence::Growing => suspect.epoch > saved,
        };
        self.suspect = self.suspect.take().into_iter().chain(new).filter(holds).max_by_key(|it| it.evidence);
    }

    pub fn committed(&mut self, checkpoint: Step) {
        if !checkpoint.is_end() {
            self.pause_took = self.voted_at.elapsed();
        }
        self.committed = [checkpoint, self.committed[0]];
        self.committed_at = Instant::now();
        self.pipeline.committed(checkpoint);
    }
}
