//! The worker's loop: waits for anything to happen, notes it, and then starts whatever has become possible.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use freshet_net::{Event, LeaderLink, LinkEvent, Network};
use freshet_protocol::control::{Echo, Hosting, Identity, Progress, Report, Round, Vitals};
use freshet_protocol::engine::Inspection;
use freshet_protocol::peer::Envelope;
use freshet_protocol::results::{Answer, Reply};
use freshet_protocol::runs::RunError;
use freshet_protocol::trace::Activity;
use freshet_protocol::{Epoch, Generation, Message, Peer};
use freshet_store::{Store, StoreError};
use futures::future::{BoxFuture, Fuse, FusedFuture};
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::checkpoint::{Arrangement, Waste};
use crate::copies::Copies;
use crate::courier::Courier;
use crate::holdings::Holdings;
use crate::housekeeping::{self, Housekeeping};
use crate::jobs::{Chore, Finished};
use crate::loader::Loader;
use crate::member::{DAMAGE_RETRY, Io, Member};
use crate::questions::Questions;
use crate::rates::ViewRates;
use crate::shelf::Shelf;
use crate::spilling::CacheOrders;
use crate::stages::RunningStages;
use crate::store_probe::StoreProbe;
use crate::timeline::Timeline;
use crate::vitals::{Pulse, TICK};
use crate::{Compute, Config};

const HEARTBEAT: Duration = Duration::from_millis(200);
/// A worker that is asked to leave, and finds nobody to hand over to for this long, just goes: the store has it all.
const LEADERLESS_EXIT: Duration = Duration::from_secs(5);
/// A worker whose engine is lost stays for this long, so that its report gets out. If that is lost, the replay repeats it.
const LAST_WORDS: Duration = Duration::from_millis(30);
/// After the process has stood still for this long, its waits for the store and the disk are counted afresh.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// A member that is less busy than this, while an epoch is open, is waiting for others.
const WAITING_BUSY: f32 = 0.4;
/// Writes that have failed for less than this are not reported.
const REFUSAL_MIN: Duration = Duration::from_secs(2);
/// Messages of a generation that we have not heard of yet. Peers send only their first credit's worth, and pings.
const EARLY_MESSAGES_MAX: usize = 16 * 1024;

pub(crate) struct Worker {
    pub config: Config,
    pub identity: Identity,
    pub store: Store,
    pub network: Network,
    pub compute: Box<dyn Compute>,
    /// The job that the engine has, and the generation for which it was started.
    pub job: Option<(Generation, oneshot::Receiver<Finished>)>,
    pub job_began: Instant,
    pub stages: RunningStages,
    pub timeline: Timeline,
    /// For the leader, beside the progress and the heartbeats.
    pub reports: Vec<Report>,
    pub housekeeping: Housekeeping,
    pub chores: VecDeque<Chore>,
    /// The newest that we were a member of, or were told to sit out.
    pub generation: Generation,
    /// As in the last [`freshet_protocol::control::Order::Enroll`].
    pub replica_opened: Option<u64>,
    pub member: Option<Member>,
    pub early: VecDeque<(Peer, Envelope)>,
    pub holdings: Holdings,
    pub copies: Copies,
    pub shelf: Shelf,
    pub cache_orders: CacheOrders,
    pub waste: Waste,
    pub arrangement: Arrangement,
    /// For the owned vnodes while the generation is loading, and for preloaded vnodes afterwards.
    pub loader: Option<Loader>,
    pub no_loading_until: Instant,
    /// The newest order to host, until it is begun.
    pub to_host: Option<Hosting>,
    pub hosting: Option<Round>,
    pub questions: Questions,
    pub courier: Courier,
    pub progress: Progress,
    pub vitals: Vitals,
    /// [`Progress::done`] at the last heartbeat.
    pub done_at_heartbeat: Option<Epoch>,
    /// The stamp of this leader's latest, and when it came.
    pub leader_tick: Option<(u64, Instant)>,
    pub metered: Instant,
    pub view_costs: ViewRates,
    pub view_misses: ViewRates,
    /// When the store last gave us something, or we last needed nothing of it.
    pub store_served: Instant,
    /// When the process began, or last woke from a long pause.
    pub awoke: Instant,
    pub exit: bool,
    /// When it was last told to flush most of its state, and to which part of its budget.
    pub spill_ordered: Option<(Instant, u64)>,
    /// Since when the engine has been lost.
    pub lost_since: Option<Instant>,
}

/// Why [`run`] has returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The worker has left the cluster.
    Left,
    /// An operator can't be interrupted, or has aborted. The coordinator has been told whose it was. The caller should
    /// start the worker afresh in a new process, which is the only way to be rid of that thread and its memory.
    EngineLost,
}

enum Wake {
    Computed(Generation, Finished),
    Io(Io),
    Loaded(Result<(), StoreError>),
}

/// Lets heartbeats, frames and lookups through in the middle of a long computation, after so many bytes of it. Of smaller
/// pieces, tokio lets 128 pass between two turns, which is still under a millisecond.
pub(crate) async fn breathe(bytes: usize) {
    if bytes > 2048 {
        tokio::task::yield_now().await;
    } else {
        tokio::task::coop::consume_budget().await;
    }
}

/// Runs a worker until it has left the cluster. It starts to leave when `shutdown` completes.
pub async fn run(
    config: Config,
    store: Store,
    network: Network,
    compute: impl Compute + 'static,
    shutdown: impl Future<Output = ()> + Send,
) -> Exit {
    boxed(config, store, network, Box::new(compute), shutdown.boxed()).await
}

/// Boxing the future has it compiled in this crate, beside the others, and not in each program that awaits it.
#[inline(never)]
fn boxed(
    config: Config,
    store: Store,
    network: Network,
    compute: Box<dyn Compute>,
    shutdown: BoxFuture<'_, ()>,
) -> BoxFuture<'_, Exit> {
    work(config, store, network, compute, shutdown).boxed()
}

async fn work(
    config: Config,
    store: Store,
    network: Network,
    compute: Box<dyn Compute>,
    shutdown: BoxFuture<'_, ()>,
) -> Exit {
    let mut leader = LeaderLink::new(store.clone());
    let mut worker = Worker::new(config, store.clone(), network, compute);
    let mut probe = pin!(Fuse::terminated());
    let (mut pulse, mut leader_heard) = (Pulse::new(Instant::now()), Instant::now());
    let mut reported = Progress::default();
    let (mut shutdown, mut next_tick) = (pin!(shutdown.fuse()), pin!(sleep_until(pulse.due())));
    let mut may_frame = true;
    while !worker.exit {
        let has_more_to_send = worker.member.as_ref().is_some_and(|member| member.peers.has_more_to_send);
        if has_more_to_send && may_frame {
            // The connections' tasks share this thread, the one to the leader among them.
            tokio::task::yield_now().await;
        }
        // Framing a large result takes long if it must be swapped in. The leader's ticks must not queue behind that.
        may_frame = !has_more_to_send;
        let Worker { network, compute, job, stages, member, loader, holdings, copies, questions, .. } = &mut worker;
        tokio::select! {
            biased;
            () = &mut shutdown => worker.config.process.drain(),
            () = &mut next_tick => {
                let now = Instant::now();
                worker.tick(now, pulse.tick(now, worker.job.is_some() || !worker.stages.is_empty()));
                if worker.member.is_none() && worker.config.replica.is_first() && worker.config.process.has_other_seats() {
                    pulse.relax(now);
                }
                next_tick.as_mut().reset(pulse.due());
                if pulse.window(now) >= HEARTBEAT {
                    worker.note_traffic(pulse.window(now));
                    let vitals = worker.take_vitals(now, pulse.take_frozen(now));
                    if vitals.store_probe_ms.is_some() && probe.is_terminated() && worker.config.replica.is_first() {
                        probe.set(store.until_accessible().fuse());
                    }
                    leader.send(&mut worker.network, Message::Report(Report::Heartbeat(vitals.into())));
                }
                if worker.lost_since.is_some_and(|since| now - since > LAST_WORDS) {
                    return Exit::EngineLost;
                }
                worker.exit |= worker.progress.draining && now - leader_heard > LEADERLESS_EXIT;
            }
            () = &mut probe => *worker.config.process.store_probe() = StoreProbe::Served(Instant::now()),
            wake = poll_fn(|cx| poll_job(cx, &mut **compute, job)) => worker.wake(wake),
            (generation, began, stage) = poll_fn(|cx| stages.poll_end(cx)) => worker.finished(generation, began, stage),
            (peer, query, reply) = poll_fn(|cx| questions.poll_read(cx)) => worker.finish_read(peer, query, reply),
            event = leader.recv(network) => match event {
                LinkEvent::Connecting => {
                    worker.leader_tick = None;
                    worker.member.iter_mut().for_each(|member| member.draft = None);
                    let hello = Report::Hello(worker.identity.clone().into(), reported.clone());
                    leader.send(&mut worker.network, Message::Report(hello));
                }
                LinkEvent::Leader(Message::Order(_, order)) => {
                    leader_heard = Instant::now();
                    worker.obey(order);
                }
                LinkEvent::Leader(_) | LinkEvent::Lost | LinkEvent::Refused(_) => {}
                LinkEvent::Other(event) => worker.receive(event),
            },
            wake = poll_fn(|cx| poll_store(cx, member, loader, holdings)) => worker.wake(wake),
            runs = poll_fn(|cx| copies.poll_progress(cx, holdings)) => runs.into_iter().for_each(|runs| worker.cache_orders.mirror(runs)),
            () = std::future::ready(()), if has_more_to_send => may_frame = true,
        }
        worker.advance(may_frame);
        for report in worker.reports.drain(..) {
            leader.send(&mut worker.network, Message::Report(report));
        }
        if worker.progress != reported {
            reported = worker.progress.clone();
            leader.send(&mut worker.network, Message::Report(Report::Progress(reported.clone())));
        }
    }
    Exit::Left
}

fn poll_job(
    cx: &mut Context<'_>,
    compute: &mut dyn Compute,
    job: &mut Option<(Generation, oneshot::Receiver<Finished>)>,
) -> Poll<Wake> {
    let Some((generation, outcome)) = job else { return Poll::Pending };
    std::task::ready!(compute.poll_paid(cx));
    let outcome = std::task::ready!(outcome.poll_unpin(cx)).expect("the engine panicked");
    let wake = Wake::Computed(*generation, outcome);
    *job = None;
    Poll::Ready(wake)
}

fn poll_store(
    cx: &mut Context<'_>,
    member: &mut Option<Member>,
    loader: &mut Option<Loader>,
    holdings: &Holdings,
) -> Poll<Wake> {
    if let Some(Poll::Ready(Some(io))) = member.as_mut().map(|member| member.io.poll_next_unpin(cx)) {
        return Poll::Ready(Wake::Io(io));
    }
    if let Some(Poll::Ready(end)) = member.as_mut().and_then(|member| Some(member.merging.as_mut()?.poll_end(cx))) {
        return Poll::Ready(Wake::Io(Io::Merged(end)));
    }
    loader.as_mut().map_or(Poll::Pending, |loader| loader.poll_progress(cx, holdings).map(Wake::Loaded))
}

impl Worker {
    pub(crate) fn new(config: Config, store: Store, network: Network, compute: Box<dyn Compute>) -> Worker {
        let Config { name, address, replica, threads, memory_budget, .. } = config.clone();
        let now = Instant::now();
        Worker {
            timeline: Timeline::new(replica.clone()),
            identity: Identity { name, address, replica, incarnation: store.nonce(), threads, memory_budget },
            config,
            copies: Copies::default(),
            shelf: Shelf::within(store.clone(), threads, memory_budget),
            store,
            network,
            compute,
            job: None,
            job_began: now,
            stages: RunningStages::default(),
            reports: Vec::new(),
            housekeeping: Housekeeping::new(now),
            chores: [Chore::empty_engine()].into(),
            generation: Generation(0),
            replica_opened: None,
            member: None,
            early: VecDeque::new(),
            holdings: Holdings::default(),
            cache_orders: CacheOrders::default(),
            waste: Waste::default(),
            arrangement: Arrangement::default(),
            loader: None,
            no_loading_until: now,
            to_host: None,
            hosting: None,
            questions: Questions::default(),
            courier: Courier::default(),
            progress: Progress::default(),
            vitals: Vitals::default(),
            leader_tick: None,
            metered: now,
            view_costs: ViewRates::default(),
            view_misses: ViewRates::default(),
            store_served: now,
            awoke: now,
            exit: false,
            spill_ordered: None,
            lost_since: None,
            done_at_heartbeat: None,
        }
    }

    fn receive(&mut self, event: Event) {
        match (event, &mut self.member) {
            (Event::Message(way, Message::Exchange(envelope)), Some(member))
                if envelope.generation == self.generation =>
            {
                member.receive(way, envelope);
            }
            (Event::Message(way, Message::Exchange(envelope)), _) if envelope.generation > self.generation => {
                // A frame that is dropped here leaves a gap in the numbers, which ends its generation.
                if self.early.len() == EARLY_MESSAGES_MAX {
                    self.early.pop_front();
                }
                self.early.push_back((way, envelope));
            }
            (Event::Message(peer, Message::Knock(incarnation)), member) if incarnation == self.identity.incarnation => {
                self.network.send(&peer, Message::Knock(incarnation));
                member.iter_mut().for_each(|member| member.peers.time_links(Instant::now()));
            }
            (Event::Message(peer, Message::Query(query)), _) => self.take_question(peer, query),
            (Event::Message(gateway, Message::QueryFor(to, query)), Some(_)) => {
                let (peer, message) = self.courier.carry(gateway, to, query);
                self.network.send(&peer, message);
            }
            (Event::Message(Peer::Dialed(from), Message::Answer(answer)), _) => {
                if let Some((gateway, message)) = self.courier.bring_back(from, answer) {
                    self.network.send(&gateway, message);
                }
            }
            (Event::Closed(Peer::Dialed(address)), Some(member)) => {
                if let Some(fault) = member.peers.closed(&address) {
                    member.fail(fault);
                }
            }
            (Event::Closed(peer), _) => self.questions.closed(&peer),
            (Event::Message(..), _) => {}
        }
    }

    fn wake(&mut self, wake: Wake) {
        let is_input = matches!(wake, Wake::Io(Io::Fetched(..)));
        match wake {
            Wake::Computed(generation, finished) => return self.finished(generation, self.job_began, finished),
            Wake::Loaded(Ok(())) => {}
            Wake::Loaded(Err(error)) => {
                self.complain(&error);
                (self.loader, self.hosting) = (None, None);
                self.no_loading_until = Instant::now() + DAMAGE_RETRY;
            }
            Wake::Io(io) => {
                let member = self.member.as_mut().expect("the work was the member's");
                match io {
                    Io::Fetched(epoch, fetched) => {
                        self.timeline.note(Activity::Read(epoch), member.fetched(epoch, fetched))
                    }
                    Io::Uploaded(Ok(part)) if part.saved.step == member.save_ordered => {
                        member.uploading = None;
                        self.holdings.uploaded(part);
                    }
                    Io::Uploaded(Ok(_)) | Io::Superseded | Io::Merged(Ok(())) => {}
                    Io::Uploaded(Err(RunError(reason))) => self.discard_state(reason),
                    Io::Merged(Err(error)) => return self.merges_failed(error),
                    Io::Unreadable(fetch, error) => {
                        if let Some(work) = member.pipeline.take_untrimmed(fetch.epoch) {
                            member.prepare_trim(&self.store, fetch, work);
                        } else {
                            member.fetch(&self.store, fetch, DAMAGE_RETRY);
                            self.complain(&error);
                        }
                    }
                    Io::Untrimmed(work, catalog) => self.chores.push_back(Chore::Trim(work, catalog)),
                }
            }
        }
        // Input that is read ahead is of no use to a member whose vnodes have not come.
        if !is_input || self.member.as_ref().is_some_and(Member::is_running) {
            self.store_served = Instant::now();
        }
    }

    /// The problem is reported until an epoch finishes again or, if it is no member, until its vnodes are preloaded.
    pub fn complain(&mut self, problem: &impl ToString) {
        let problem = problem.to_string();
        if self.vitals.problem.as_ref() != Some(&problem) {
            tracing::error!("{problem}");
        }
        self.vitals.problem = Some(problem);
    }

    pub(crate) fn tick(&mut self, now: Instant, frozen: Duration) {
        self.store_served += frozen;
        if frozen > LONG_PAUSE {
            self.awoke = now;
        }
        if frozen > TICK {
            self.timeline.note(Activity::Paused, now - frozen);
        }
        let loading = self.loader.as_ref().is_some_and(Loader::is_waiting_for_store);
        let answered = self.loader.as_ref().is_some_and(Loader::take_answered);
        if answered || !loading && self.member.as_ref().is_none_or(|member| member.io.is_empty()) {
            self.store_served = now;
        }
        self.watch_engine(now);
        self.questions.watch_reads(now);
        let Some(member) = &mut self.member else { return };
        member.peers.excuse(frozen);
        let waiting_for = if member.pipeline.is_idle() { Vec::new() } else { member.exchange.waiting_for() };
        if let Some(fault) = member.peers.watch(now, &waiting_for) {
            member.fail(fault);
        }
    }

    fn watch_engine(&mut self, now: Instant) {
        let Inspection { suspect, occupation, has_advanced, lost } = self.compute.inspect();
        // What is found in a job of an earlier generation says nothing about this one.
        let is_current = self.job.as_ref().is_none_or(|(generation, _)| *generation == self.generation)
            && self.stages.are_of(self.generation);
        let mut member = self.member.as_mut().filter(|_| is_current);
        self.vitals.occupation = occupation.filter(|_| member.is_some());
        if let Some(member) = &mut member {
            member.review_suspect(suspect);
            member.pipeline.advances += u64::from(has_advanced && member.pipeline.has_input());
        }
        if let Some(halt) = lost.filter(|_| self.lost_since.is_none()) {
            tracing::error!(?halt, "an operator can't be interrupted, or has aborted; this worker must start afresh");
            self.lost_since = Some(now);
            if let Some(member) = member {
                member.halted(halt);
            }
        }
    }

    /// Smoothed over a second or two, since one window may fall between two epochs.
    fn note_traffic(&mut self, window: Duration) {
        let traffic = self.member.as_mut().map(|member| member.exchange.take_traffic()).unwrap_or_default();
        let rate = &mut self.vitals.exchange_bytes_per_second;
        *rate = (*rate * 7 + (traffic as f64 / window.as_secs_f64()) as u64) / 8;
    }

    pub(crate) fn take_vitals(&mut self, now: Instant, frozen: f32) -> Vitals {
        let pace = self.compute.pace();
        let is_at_ease = housekeeping::is_at_ease(&self.config, pace.busy, self.vitals.resident_bytes);
        let is_idle = self.member.as_ref().is_none_or(|member| member.pipeline.is_idle());
        self.compute.note_waiting(!is_idle && pace.busy < WAITING_BUSY);
        self.housekeeping.at_heartbeat(now, is_at_ease, is_idle, &mut self.chores);
        self.note_cache();
        self.copies.note_busy(pace.busy);
        // Input that is read ahead queues behind the member's own vnodes, and nothing waits for it until they have come.
        let stuck = self
            .member
            .as_ref()
            .filter(|member| member.is_running())
            .and_then(|member| member.stuck_since(&self.store));
        let waiting = stuck.map_or(self.store_served, |stuck| stuck.min(self.store_served));
        let waited = now - waiting.max(self.awoke);
        let probed = self.config.process.store_probe().observe(now, waited);
        let advances = self.member.as_ref().map_or(0, |member| member.pipeline.advances);
        let is_stuck = std::mem::replace(&mut self.vitals.advances, advances) == advances && !is_idle;
        self.vitals.stuck = if is_stuck { self.vitals.stuck + HEARTBEAT.mul_f32(pace.busy) } else { Duration::ZERO };
        let is_in_same_epoch = std::mem::replace(&mut self.done_at_heartbeat, self.progress.done) == self.progress.done;
        Vitals {
            clock: Some(self.config.clock.now()),
            pace,
            occupation: self.vitals.occupation.take().filter(|_| is_in_same_epoch),
            frozen: frozen.max(self.compute.stopped_share()),
            stopped: self.compute.stopped_share(),
            cpu_quota: self.compute.cpu_quota(),
            slow_links: self.member.iter().flat_map(|member| member.peers.slow_links()).collect(),
            echo: self.leader_tick.map(|(stamp, came)| Echo { stamp, age_ms: (now - came).as_millis() as u64 }),
            store_wait_ms: waited.as_millis() as u32,
            store_probe_ms: probed.map(|began| (now - began.max(self.awoke)).as_millis() as u32),
            store_silence_ms: self.store.silence().min(now - self.awoke).as_millis() as u32,
            store_refusal: self.store.write_failure(REFUSAL_MIN),
            usage: self.compute.usage(&self.store),
            ..self.vitals.clone()
        }
    }

    fn advance(&mut self, may_frame: bool) {
        self.progress.draining = self.config.process.is_draining();
        self.direct_loader();
        self.direct_copies();
        self.start_stages();
        if self.job.is_none() {
            self.start_job();
        }
        let oldest = if self.member.is_some() { self.generation } else { self.generation.next() };
        let me = self.member.as_ref().map(|member| member.peers.me());
        while let Some((peer, query)) = self.questions.next_superseded(oldest, me) {
            let answer = Answer { id: query.id, done: Epoch(0), reply: Reply::Superseded };
            self.network.send(&peer, Message::Answer(answer));
        }
        let Some(member) = &mut self.member else { return };
        while let Some(fetch) = member.pipeline.next_fetch() {
            member.fetch(&self.store, fetch, Duration::ZERO);
        }
        if may_frame {
            member.peers.send_some(&mut member.exchange);
        }
        member.peers.outbox.drain(..).for_each(|(peer, message)| self.network.send(&peer, message));
        self.progress.generation = self.generation;
        self.progress.done = member.is_running().then(|| member.pipeline.done());
        self.progress.late_rows = member.pipeline.late_rows(member.pipeline.done().into());
        self.progress.paused = member.pipeline.paused();
        self.progress.saved = self.holdings.saved();
        self.progress.fault.clone_from(&member.fault);
        self.progress.suspect.clone_from(&member.suspect);
    }
}
