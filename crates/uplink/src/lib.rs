//! A gateway's connection to the cluster: batches and catalog changes go up, verdicts and results come down.
//!
//! [`connect`] gives one future, which owns the connections, and an [`Uplink`] handle to share. Rows and the catalog
//! pass through as opaque bytes.
//!
//! - Only a numbered batch is ever sent to a coordinator twice. If a verdict does not come, the caller hears
//!   [`Unanswered::Unknown`] and decides what to do.
//! - Batches are offered in the order in which they were handed in, and only once their segment is durable.
//! - A question's answers all come from one generation, one from each member that was asked.

mod caught_up;
mod cluster;
mod contents;
mod detours;
mod node;
mod questions;
mod requests;
mod retained;
mod room;
mod segments;
mod time;
pub mod watch;

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_net::{Clock, Network};
use freshet_protocol::gateway::{
    Batch, BuildChanges, CatalogChange, CaughtUp, Keys, Lock, LockId, Problems, Request, Retained, RunnerId, Sealed,
    TableRules, TeamRules, Ticket, Verdict, Write, WriterId,
};
use freshet_protocol::results::{Answer, Failure, Question, Reply, Shortfall, Source};
use freshet_protocol::row_filters::{FilterUse, RowFilterId};
use freshet_protocol::stop::DROPPED;
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{
    CatalogVersion, Epoch, Extent, Generation, Kind, Name, Rank, TableId, TeamId, Timestamp, Vnode,
};
use freshet_store::{Block, Store};
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

pub use cluster::{Cluster, Placement};
pub use contents::{Contents, Unread};
pub use retained::{Listed, LogPosition, RetainedSlices};
pub use room::Room;
pub use segments::{UnstoredWrite, Upload};
pub use time::ClusterClock;

use node::Command;
use questions::Audience;
use requests::Unsent;

/// Longer than a coordinator holds a batch back, so it passes only when the store or the leader hangs.
const VERDICT_WAIT_MAX: Duration = Duration::from_secs(20);

/// A paged read stays with the team that gave its first pages. If another team could serve it, it waits only this long.
const REPLICA_WAIT_MAX: Duration = Duration::from_secs(5);

/// When one team no longer has an epoch or a view, the others get this long to do better.
const TOO_OLD_WAIT_MAX: Duration = Duration::from_secs(2);

/// The same for the other twin of a team, which rarely has more.
const TWIN_WAIT_MAX: Duration = Duration::from_millis(250);
/// Sources are asked for their ends about once a second. One that was at its end this recently has no lag.
const SOURCE_LAG_MIN: Duration = Duration::from_secs(2);

/// The use of a row filter is told at least this far in advance, and for twice as long, so that not each message costs one.
const FILTER_USE_LEAD: Duration = Duration::from_secs(2);

/// Why a request has no verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    #[error("the gateway's ingest buffer is full")]
    Full,
    #[error("no coordinator can be reached")]
    NoLeader,
    #[error("the coordinator or the store did not answer, so the outcome is unknown")]
    Unknown,
}

/// One answer from each member of a generation that was asked, in the order of their ranks.
#[derive(Debug)]
pub struct Answers {
    pub generation: Generation,
    pub answers: Vec<Answer>,
}

impl Answers {
    fn shortfall(&self) -> Shortfall {
        self.answers.iter().map(|answer| answer.reply.shortfall()).max().unwrap_or(Shortfall::Nothing)
    }

    /// Whether the view has left the team, for another one or for good.
    fn has_left(&self) -> bool {
        let is_departure = |failure: &Failure| failure.is_elsewhere() || *failure.code == *DROPPED;
        self.answers.iter().any(|it| matches!(&it.reply, Reply::Contents { failure: Some(it), .. } if is_departure(it)))
    }
}

#[derive(Clone)]
pub struct Uplink {
    /// Bounded by its senders: each waits for its reply, and a batch also holds a [`Room`].
    commands: mpsc::UnboundedSender<Command>,
    cluster: watch::Receiver<Cluster>,
    buffers: room::Buffers,
    store: Store,
    clock: ClusterClock,
    /// Whom its questions go to.
    teams: Arc<[TeamId]>,
    /// If it is set, the other twin is not asked.
    twin: Option<Twin>,
    /// As the last [`Uplink::sync`] was told.
    last_statement: Arc<AtomicU64>,
    /// See [`Contents`].
    large_page_turn: Arc<tokio::sync::Mutex<()>>,
    stagings: Weak<()>,
}

/// While it exists, no epoch comes early. Staged writes last for a number of epochs, which early ones would use up in minutes.
pub struct Staging {
    _reference: Option<Arc<()>>,
}

/// Nothing happens unless the future runs. It ends when the last handle is dropped.
pub fn connect(name: Name, store: Store, network: Network, clock: Clock) -> (Uplink, impl Future<Output = ()> + Send) {
    let (commands, inbox) = mpsc::unbounded_channel();
    let (publisher, cluster) = watch::channel(Cluster::default());
    let clock = ClusterClock::new(clock);
    let node = node::Node::new(name, store.clone(), network, clock.clone(), publisher);
    let teams = [TeamId::default()].into();
    (
        Uplink {
            commands,
            cluster,
            buffers: room::Buffers::default(),
            store,
            clock,
            teams,
            twin: None,
            last_statement: Arc::default(),
            large_page_turn: Arc::default(),
            stagings: Arc::downgrade(&node.stagings),
        },
        node.run(inbox),
    )
}

impl Uplink {
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The time to compare an epoch's with.
    pub fn now(&self) -> Timestamp {
        self.clock.now()
    }

    pub fn clock(&self) -> &ClusterClock {
        &self.clock
    }

    /// The latest that the coordinator has said. Holding it blocks the uplink.
    pub fn cluster(&self) -> watch::Ref<'_, Cluster> {
        self.cluster.borrow()
    }

    /// The number by which clients know an epoch.
    pub fn public(&self, epoch: Epoch) -> freshet_protocol::PublicEpoch {
        self.cluster().numbering.public(epoch)
    }

    /// Waits until there is something to pick from what the coordinator has said.
    pub async fn until<T>(&self, mut pick: impl FnMut(&Cluster) -> Option<T>) -> T {
        let mut cluster = self.cluster.clone();
        loop {
            if let Some(picked) = pick(&cluster.borrow_and_update()) {
                return picked;
            }
            or_never(cluster.changed().await).await;
        }
    }

    /// Waits for a batch's share of the ingest buffer. Take it before the batch is read, and it bounds that too.
    pub async fn admit(&self, producer: Name, bytes: usize) -> Result<Room, Unanswered> {
        self.buffers.admit(producer, bytes).await
    }

    /// Makes each of the two ingest buffers this large, as far as the largest batch of its kind still fits.
    pub fn limit_buffers(&self, bytes: usize) {
        self.buffers.limit(bytes);
    }

    /// Bytes of batches that have been admitted and have no verdict yet.
    pub fn buffered_bytes(&self) -> usize {
        self.buffers.held()
    }

    /// Whether batches are waiting for room.
    pub fn is_full(&self) -> bool {
        self.buffers.is_full()
    }

    /// Makes the batch durable and offers it. Its place in line is taken by the call, not by the first poll.
    pub fn ingest(&self, upload: Upload, room: Room) -> impl Future<Output = Result<Verdict, Unanswered>> + use<> {
        let (reply, verdict) = oneshot::channel();
        self.command(Command::Ingest(upload, requests::Waiter { reply, room: Some(room) }));
        await_verdict(verdict)
    }

    /// To be held for as long as staged writes wait for their batch.
    pub fn staging(&self) -> Staging {
        Staging { _reference: self.stagings.upgrade() }
    }

    /// Stores a part of a batch that is too large to hold. It has no effect until a batch names the returned writes.
    pub async fn stage(&self, writes: Vec<UnstoredWrite>) -> Vec<Write> {
        self.command(Command::Tell(Request::Staging));
        self.store_ahead(writes, true).await
    }

    /// Stores writes that are offered at once.
    pub async fn store_writes(&self, writes: Vec<UnstoredWrite>) -> Vec<Write> {
        self.store_ahead(writes, false).await
    }

    async fn store_ahead(&self, writes: Vec<UnstoredWrite>, is_staged: bool) -> Vec<Write> {
        let mut shipment =
            segments::Shipment::new(self.store.clone(), self.until(Cluster::sealed_epoch).await, is_staged);
        let batch = shipment.place(Upload { writes, ..Upload::default() });
        shipment.put().await;
        batch.writes
    }

    /// Stores a catalog, and makes it the successor of `base` unless that has one. The batch must have been stored.
    pub async fn alter(
        &self,
        base: CatalogVersion,
        catalog: Block,
        tables: Vec<TableRules>,
        builds: BuildChanges,
        teams: Vec<TeamRules>,
        batch: Option<Batch>,
    ) -> Result<Verdict, Unanswered> {
        let new_expiries = Vec::new();
        self.alter_with(catalog, move |extent| CatalogChange {
            base,
            extent,
            tables,
            new_expiries,
            builds,
            teams,
            batch,
        })
        .await
    }

    /// As [`Uplink::alter`], for any change. `change` is told where the catalog has been stored.
    pub async fn alter_with(
        &self,
        catalog: Block,
        change: impl FnOnce(Extent) -> CatalogChange,
    ) -> Result<Verdict, Unanswered> {
        let stored = async {
            let mut object = self.store.object(Kind::Catalog, self.until(Cluster::sealed_epoch).await);
            let extent = object.push(catalog);
            self.store.put(object).await;
            extent
        };
        let extent = timeout(VERDICT_WAIT_MAX, stored).await.map_err(|_| Unanswered::Unknown)?;
        let change = Box::new(change(extent));
        self.request(move |ticket| Request::Alter(ticket, change)).await
    }

    /// Tells the other gateways all problems of this one. They forget them unless it is repeated every second.
    pub fn share_problems(&self, problems: Problems) {
        self.command(Command::ShareProblems(problems));
    }

    /// Tells all gateways that the epoch of this time is served through these row filters.
    pub fn share_filter_uses(&self, filters: &[RowFilterId], time: Timestamp) {
        let known = &self.cluster().filter_uses;
        let untold =
            filters.iter().filter(|id| !known.covers(**id, time) || !known.covers(**id, time + FILTER_USE_LEAD));
        let uses = Vec::from_iter(untold.map(|&id| FilterUse { id, from: time, until: time + 2 * FILTER_USE_LEAD }));
        if !uses.is_empty() {
            self.command(Command::ShareFilterUses(uses));
        }
    }

    /// Has every team stop a view or a keyed table whose replicas disagree. If the request gets through, the status shows that.
    pub fn report_disagreement(&self, failure: freshet_protocol::results::Failure) {
        self.command(Command::Tell(Request::Disagreement(failure)));
    }

    /// Tells all gateways that the sealed epochs have all that these tables' sources had at those moments.
    pub fn share_caught_up(&self, tables: impl IntoIterator<Item = (TableId, Instant)>) {
        let cluster = self.cluster();
        let Some(epoch) = cluster.sealed_epoch() else { return };
        let told = |(table, moment)| Some((table, CaughtUp { epoch, as_of: cluster.time_at(moment)? }));
        self.command(Command::Tell(Request::CaughtUp(tables.into_iter().filter_map(told).collect())));
    }

    /// How long ago the slowest source of these tables was last known to be read to its end, going by what `epoch` has.
    /// For a source of which that has never been known, it is the time since 1970.
    pub fn source_lag(&self, tables: &[TableId], epoch: Epoch) -> Duration {
        let oldest = tables.iter().map(|table| self.cluster().caught_up_as_of(*table, epoch).unwrap_or_default()).min();
        oldest.map(|as_of| self.now().since(as_of)).filter(|lag| *lag >= SOURCE_LAG_MIN).unwrap_or_default()
    }

    /// Asks for a loan of a team's checkpoint. If the request gets through, the status will list one.
    pub fn ask_for_loan(&self, team: TeamId) {
        self.command(Command::Tell(Request::Lend(team)));
    }

    /// Tells the coordinator that this runner lives. It must be repeated a few times a second.
    pub fn keep_running(&self, runner: RunnerId) {
        self.command(Command::Tell(Request::Running(runner)));
    }

    /// Whether the coordinator has given this runner up.
    pub async fn is_gone(&self, runner: RunnerId) -> Result<bool, Unanswered> {
        Ok(matches!(self.request(move |ticket| Request::IsGone(ticket, runner)).await?, Verdict::Applied(_)))
    }

    pub async fn drain(&self, worker: Name) -> Result<Verdict, Unanswered> {
        self.request(move |ticket| Request::Drain(ticket, worker)).await
    }

    /// Afterwards [`Uplink::cluster`] knows every epoch that any gateway had acknowledged before the call.
    pub async fn sync(&self) -> Result<(), Unanswered> {
        if let Verdict::Applied(epoch) = self.request(Request::Sync).await? {
            self.last_statement.fetch_max(epoch.0, SeqCst);
        }
        Ok(())
    }

    /// How far the results of an epoch are behind.
    pub fn lag(&self, sealed: &Sealed) -> Duration {
        self.now().since(self.cluster().current_until(sealed))
    }

    /// As [`Request::ConsentToRest`]. It holds only until the connection ends, and so must be repeated.
    pub fn consent_to_rest(&self, consents: bool) {
        self.command(Command::Tell(Request::ConsentToRest(consents)));
    }

    /// Ends the cluster's rest. Returns the first epoch that comes after it, if there was any.
    pub fn wake(&self) -> Option<Epoch> {
        self.consent_to_rest(false);
        self.cluster().resting_at().map(Epoch::next)
    }

    /// An epoch with all statements' writes up to the last [`Uplink::sync`].
    pub fn last_statement(&self) -> Epoch {
        Epoch(self.last_statement.load(SeqCst))
    }

    /// As [`Request::Disown`].
    pub async fn disown(&self, disowned: freshet_protocol::disowned::Disowned) -> Result<(), Unanswered> {
        self.request_epoch(move |ticket| Request::Disown(ticket, disowned)).await.map(drop)
    }

    /// As [`Request::Unskipped`].
    pub async fn unskipped_epoch(&self) -> Result<Epoch, Unanswered> {
        self.request_epoch(Request::Unskipped).await
    }

    /// Waits for a lock. Call [`Uplink::unlock`] afterwards, whatever the outcome.
    pub async fn lock(&self, lock: Lock) -> Result<Verdict, Unanswered> {
        self.request(move |ticket| Request::Lock(ticket, lock)).await
    }

    /// If this does not reach the leader, the lock expires.
    pub fn unlock(&self, id: LockId) {
        self.command(Command::Tell(Request::Unlock(id)));
    }

    /// An epoch after which nobody but this writer has written these keys of these tables.
    pub async fn last_write_of_others(
        &self,
        tables: Vec<(TableId, Keys)>,
        writer: WriterId,
    ) -> Result<Epoch, Unanswered> {
        self.request_epoch(move |ticket| Request::LastWrite(ticket, tables, writer)).await
    }

    /// As [`Request::LastRivalWrite`].
    pub async fn last_rival_write(&self, table: TableId, hashes: Vec<u32>) -> Result<Epoch, Unanswered> {
        self.request_epoch(move |ticket| Request::LastRivalWrite(ticket, table, hashes)).await
    }

    async fn request_epoch(&self, make: impl FnOnce(Ticket) -> Request + Send + 'static) -> Result<Epoch, Unanswered> {
        match self.request(make).await? {
            Verdict::Applied(epoch) => Ok(epoch),
            _ => Err(Unanswered::Unknown),
        }
    }

    /// A handle whose questions go to these teams, in place of the default team. Each of them must be able to answer.
    pub fn among(&self, teams: impl IntoIterator<Item = TeamId>) -> Uplink {
        let teams: Arc<[TeamId]> = teams.into_iter().collect();
        assert!(!teams.is_empty(), "a question needs a pool");
        Uplink { teams, twin: None, ..self.clone() }
    }

    /// A handle whose questions go to this replica alone, and not to its twin.
    pub fn only(&self, replica: Replica) -> Uplink {
        Uplink { twin: Some(replica.twin), ..self.among([replica.team]) }
    }

    /// Asks every worker of a team, for as long as it takes, through any fault. No answer is `Superseded`.
    ///
    /// Of several teams, the first whose answers lack nothing counts, or else the one that falls least short. No fork is
    /// asked for rows at an epoch that it has skipped. If that leaves no team, the answer is `TooOld`.
    pub async fn ask(&self, question: Question) -> Answers {
        self.ask_whoever(question).await.1
    }

    /// As [`Uplink::ask`], and also gives the team that has answered.
    pub async fn ask_whoever(&self, question: Question) -> (TeamId, Answers) {
        self.ask_audience(question, Audience::Everyone).await
    }

    /// As [`Uplink::ask`], but it may leave out the workers that own none of these vnodes.
    pub async fn ask_owners(&self, vnodes: Arc<[Vnode]>, question: Question) -> Answers {
        assert!(!vnodes.is_empty(), "a question needs somebody to answer it");
        self.ask_audience(question, Audience::OwnersOf(vnodes)).await.1
    }

    async fn ask_audience(&self, question: Question, audience: Audience) -> (TeamId, Answers) {
        let is_for_rows =
            matches!(question, Question::Contents { .. } | Question::SmallViews { .. } | Question::Lookups { .. });
        let has_answer = |team: &&TeamId| !(is_for_rows && self.cluster().has_skipped(team, question.epoch()));
        let (question, audience, mut asked) = (&question, &audience, FuturesUnordered::new());
        let teams = Vec::from_iter(self.teams.iter().filter(has_answer));
        for &team in &teams {
            asked.push(async move { (team.clone(), self.ask_twins(team, question, audience).await) });
        }
        let mut lacking: Vec<(Shortfall, (TeamId, Answers))> = Vec::new();
        loop {
            let is_too_old = lacking.iter().any(|(shortfall, _)| *shortfall == Shortfall::TooOld);
            // If the view has left for a team that was not asked, the caller finds that one when it begins again.
            let may_have_left = lacking.iter().any(|(_, (_, answers))| answers.has_left());
            let awaited = || teams.iter().filter(|team| lacking.iter().all(|(_, (it, _))| it != **team));
            let are_unable = |cluster: &Cluster| !awaited().any(|team| cluster.can_answer(team, question.epoch()));
            // The caller can also do without what is too old. Neither is worth waiting for a team that may be dead.
            let given_up = async {
                if !is_too_old {
                    self.until(|cluster| (may_have_left && are_unable(cluster)).then_some(())).await;
                }
                sleep(TOO_OLD_WAIT_MAX).await;
            };
            let next = tokio::select! {
                biased;
                next = asked.next() => next,
                () = given_up => None,
            };
            let Some((team, answers)) = next else { break };
            match answers.shortfall() {
                Shortfall::Nothing => return (team, answers),
                shortfall => lacking.push((shortfall, (team, answers))),
            }
        }
        let best = lacking.into_iter().min_by_key(|(shortfall, _)| *shortfall);
        best.map(|(_, answered)| answered).unwrap_or_else(|| {
            let answers = vec![Answer { id: 0, done: question.epoch(), reply: Reply::TooOld }];
            (self.teams[0].clone(), Answers { generation: Generation(0), answers })
        })
    }

    /// The answers of whichever of a team's twins gives them first.
    async fn ask_twins(&self, team: &TeamId, question: &Question, audience: &Audience) -> Answers {
        let ask = |replica| self.inquire(replica, question.clone(), audience.clone());
        let mut asked: FuturesUnordered<_> = self.replicas_of(team).into_iter().map(ask).collect();
        let first = or_never(asked.next().await.expect("a team has a replica")).await;
        if first.shortfall() == Shortfall::TooOld
            && let Ok(Some(Ok(second))) = timeout(TWIN_WAIT_MAX, asked.next()).await
        {
            return second;
        }
        first
    }

    fn replicas_of(&self, team: &TeamId) -> Vec<Replica> {
        match self.twin {
            Some(twin) => vec![Replica { team: team.clone(), twin }],
            None => self.cluster().replicas_of(team).collect(),
        }
    }

    /// Asks one member. `None` if its generation ends first.
    pub async fn ask_member(&self, generation: Generation, rank: Rank, question: Question) -> Option<Answer> {
        // Only the replica that is in this generation takes the question.
        let ask = |replica: Replica| {
            let answers = self.inquire(replica.clone(), question.clone(), Audience::Member(generation, rank));
            let is_closed = move |cluster: &Cluster| replica.twin == Twin::B && cluster.computed_by(&replica).is_none();
            Box::pin(async move {
                tokio::select! {
                    biased;
                    answers = answers => answers.map_err(drop),
                    () = self.until(|cluster| is_closed(cluster).then_some(())) => Err(()),
                }
            })
        };
        let asked: Vec<_> = self.teams.iter().flat_map(|team| self.replicas_of(team)).map(ask).collect();
        let patience = if self.teams.len() > 1 { REPLICA_WAIT_MAX } else { Duration::MAX };
        timeout(patience, select_ok(asked)).await.ok()?.ok()?.0.answers.pop()
    }

    /// Reads all rows of a view or table at one epoch.
    pub fn contents(&self, source: Source, epoch: Epoch) -> Contents {
        Contents::new(self.clone(), source, epoch)
    }

    fn inquire(&self, replica: Replica, question: Question, audience: Audience) -> oneshot::Receiver<Answers> {
        let (reply, answers) = oneshot::channel();
        self.command(Command::Ask(replica, question, audience, reply));
        answers
    }

    /// Begins to read what an append-only table retains of the epochs up to this one.
    ///
    /// `None` if the coordinator has no such table, or does not know of that epoch.
    pub async fn retained(&self, table: TableId, epoch: Epoch) -> Result<Option<RetainedSlices>, Unanswered> {
        self.retained_after(table, None, epoch).await
    }

    /// As [`Uplink::retained`], but without the slices of the epochs up to `after`.
    pub async fn retained_after(
        &self,
        table: TableId,
        after: Option<Epoch>,
        epoch: Epoch,
    ) -> Result<Option<RetainedSlices>, Unanswered> {
        let retained = self.ask_retained(table, epoch).await?;
        Ok(retained.map(|retained| RetainedSlices::new(self.clone(), table, epoch, after, retained)))
    }

    async fn ask_retained(&self, table: TableId, epoch: Epoch) -> Result<Option<Retained>, Unanswered> {
        let ((reply, verdict), (answer, mut retained)) = (oneshot::channel(), oneshot::channel());
        self.command(Command::Request(Unsent::Retained(table, answer), requests::Waiter { reply, room: None }));
        await_verdict(verdict).await?;
        Ok(retained.try_recv().ok().filter(|retained| retained.upto >= epoch).map(Arc::unwrap_or_clone))
    }

    async fn request(&self, request: impl FnOnce(Ticket) -> Request + Send + 'static) -> Result<Verdict, Unanswered> {
        let (reply, verdict) = oneshot::channel();
        self.command(Command::Request(Unsent::Other(Box::new(request)), requests::Waiter { reply, room: None }));
        await_verdict(verdict).await
    }

    /// If the node has ended, the command's reply channel closes, which its caller notices.
    fn command(&self, command: Command) {
        self.commands.send(command).ok();
    }
}

async fn await_verdict(verdict: oneshot::Receiver<Result<Verdict, Unanswered>>) -> Result<Verdict, Unanswered> {
    timeout(VERDICT_WAIT_MAX, verdict).await.ok().and_then(Result::ok).unwrap_or(Err(Unanswered::Unknown))
}

/// A channel from the node closes only when the process is going down, and then there is nothing to tell a caller.
async fn or_never<T, E>(result: Result<T, E>) -> T {
    match result.ok() {
        Some(value) => value,
        None => std::future::pending().await,
    }
}
