//! Between a gateway and the coordinator.
//!
//! If the connection ends before a request's answer, the outcome is unknown. Only a batch with a [`Sequence`] may then be
//! sent again, since that keeps it from applying twice.

use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::status::Status;
use crate::team::Replica;
use crate::work::{Operation, PastEpoch, Slice};
use crate::{
    Address, CatalogRef, CatalogVersion, Epoch, Extent, Generation, Name, TableId, TeamId, Timestamp, ViewSet,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// First on a connection, then a few times a second. It has what the gateway's own clock shows, and the cluster's time
    /// as it has passed since a leader last told it.
    Hello(Name, Timestamp, Option<Timestamp>),
    /// Batches whose rows are durable in a segment. Each gets a [`Notice::Verdicts`] entry, by its ticket.
    Offer(Vec<(Ticket, Batch)>),
    Alter(Ticket, Box<CatalogChange>),
    /// Has a worker hand over its vnodes and exit. The verdict is `Applied` once it has been told, or `Unknown`.
    Drain(Ticket, Name),
    /// The verdict follows the newest epoch's [`Notice::Sealed`]. It is `Applied` with the newest epoch that may have a
    /// statement's write.
    Sync(Ticket),
    /// Asks that no fork skip the next epoch. The verdict is `Applied` with that epoch.
    Unskipped(Ticket),
    /// The gateway has stored a part of a large batch, which it will offer later.
    Staging,
    /// Whether, for all that this gateway knows, no result changes with the time alone.
    ConsentToRest(bool),
    /// Asks what an append-only table retains. The answer is a [`Notice::Retained`], and not a verdict.
    Retained(Ticket, TableId),
    /// The verdict is `Applied` with the newest sealed epoch once the lock is held, or `Conflict` after too long a wait.
    Lock(Ticket, Lock),
    /// Gives up a lock, or the wait for it. It has no answer.
    Unlock(LockId),
    /// The verdict is `Applied` with an epoch after which nobody but this writer has written these keys.
    LastWrite(Ticket, Vec<(TableId, Keys)>, WriterId),
    /// The verdict is `Applied` with an epoch after which no statement has written the keys with these hashes, and no
    /// producer is known to have.
    LastRivalWrite(Ticket, TableId, Vec<u32>),
    /// All problems that this gateway has now. The coordinator passes them on, as a [`Notice::Problems`].
    Problems(Name, Problems),
    /// This gateway is running a commit. It says so a few times a second, and gets no answer.
    Running(RunnerId),
    /// The verdict is `Applied` if nobody has said so of this runner for too long, and `Conflict` otherwise.
    IsGone(Ticket, RunnerId),
    /// Asks for a [loan](crate::kept::Kept::lent_until) of this team's checkpoint. It has no answer but the status.
    Lend(TeamId),
    /// This gateway has read these tables' sources to their ends. All gateways get a [`Notice::CaughtUp`].
    CaughtUp(Vec<(TableId, CaughtUp)>),
    /// What this gateway has served, and on connecting all that it knows. All gateways get a [`Notice::FilterUses`].
    FilterUses(Vec<crate::row_filters::FilterUse>),
    /// Two replicas have given different changes of this view or keyed table, so every team is to stop it. The gateway
    /// repeats this until the status shows that.
    Disagreement(crate::results::Failure),
    /// It is answered once this is in the log, and all gateways have been sent a [`Notice::Disowned`].
    Disown(Ticket, crate::disowned::Disowned),
}

/// From `epoch` on, a table has every change that its source had at the time `as_of`, by the epochs' clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CaughtUp {
    pub epoch: Epoch,
    pub as_of: Timestamp,
}

/// Names a commit that has both DDL and writes, which only its own gateway can finish. It is drawn at random.
pub type RunnerId = u64;

/// Pairs a verdict with its request, on one connection.
pub type Ticket = u64;

/// Writes that one epoch applies together, or that are not applied at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub sequence: Option<Sequence>,
    /// With one, the verdict is [`Verdict::Compared`] in place of `Applied` or `Duplicate`. The sequence is then one number.
    pub proof: Option<crate::replay::Proof>,
    /// In the order in which they apply. A producer's batch has one. A transaction's may have many, to several tables, or none.
    pub writes: Vec<Write>,
    /// Other producers whose positions are set if the batch applies, whatever they were. A source records in them what
    /// must be sealed together with its rows, such as which tables it has copied.
    pub marks: Vec<(Arc<str>, u64)>,
    /// The keys that it writes. It may write any key of a table that is not listed.
    pub keys: Vec<WrittenKeys>,
    /// Present if its rows were computed from those that they replace.
    pub read: Option<Read>,
    /// The SQL session that it comes from.
    pub writer: Option<WriterId>,
    /// The newest epoch that its gateway knew when the request arrived. If its producer may since have been refused
    /// another attempt, and may have given the number to other rows, the verdict is `Overloaded`.
    pub arrived: Option<Epoch>,
}

/// Drawn at random by a gateway.
pub type WriterId = u64;

/// What a batch writes of one table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WrittenKeys {
    pub table: TableId,
    pub keys: Keys,
    /// Whether the batch's [`Read`] is of these keys.
    pub is_checked: bool,
}

/// Some keys of a table, or more than those.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Keys {
    #[default]
    Any,
    /// The keys with these hashes, which are sorted.
    Hashes(Vec<u32>),
}

impl Keys {
    pub fn overlap(&self, other: &Keys) -> bool {
        match (self, other) {
            (Keys::Any, Keys::Any) => true,
            (Keys::Any, Keys::Hashes(hashes)) | (Keys::Hashes(hashes), Keys::Any) => !hashes.is_empty(),
            (Keys::Hashes(these), Keys::Hashes(those)) => these.iter().any(|hash| those.binary_search(hash).is_ok()),
        }
    }
}

/// What the batch of a statement or a transaction depends on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// If one of the batch's checked keys may have been written after this epoch, the verdict is `Conflict`.
    pub epoch: Epoch,
    /// When the first of the rows that it has read expires. If an earlier epoch is past that, the verdict is the same.
    pub expires: Option<Timestamp>,
    /// Its own locks, which end when the batch is judged.
    pub lock: Option<LockId>,
}

/// Drawn at random by a gateway.
pub type LockId = u64;

/// While it is held, other batches that write these keys wait. The coordinator may drop it at any time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lock {
    pub id: LockId,
    pub table: TableId,
    pub keys: Keys,
}

impl Batch {
    /// The keys that it writes of one of the tables that it writes.
    pub fn keys_of(&self, table: TableId) -> &Keys {
        self.keys.iter().find(|written| written.table == table).map_or(&Keys::Any, |written| &written.keys)
    }

    /// The slices of all its writes.
    pub fn slices(&self) -> impl Iterator<Item = &Slice> {
        self.writes.iter().flat_map(|write| &write.slices)
    }
}

/// Rows that all do the same to one table. `S` is a slice in the store, or one that is yet to be stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write<S = Slice> {
    pub table: TableId,
    /// [`TableRules::altered`], as the gateway knew it when it read the rows.
    pub altered: CatalogVersion,
    pub operation: Operation,
    /// In row order. There may be none.
    pub slices: Vec<S>,
    pub event_times: EventBounds,
}

/// What the coordinator must know of a write's values in the table's watermark column, and of its rows' expiry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EventBounds {
    pub oldest: Option<Timestamp>,
    /// The greatest of those that may move the watermark.
    pub newest: Option<Timestamp>,
    /// They are all in the future, and some are near enough to be from a sender in another time zone.
    pub is_ahead: bool,
    /// The earliest expiry among its rows that the [calendar](Times::calendar) has yet to come to.
    pub next_expiry: Option<Timestamp>,
}

/// A batch's place in its producer's stream. It applies only if `first` follows the last applied batch's `last`.
/// Over HTTP both are `seq`; a source with offsets of its own covers a range of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub producer: Arc<str>,
    pub first: u64,
    pub last: u64,
}

/// A numbered batch that had late rows. It is remembered so that a producer who sends it again is told of them too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LateBatch {
    pub sequence: Sequence,
    /// The one that those rows were behind.
    pub watermark: Timestamp,
}

impl LateBatch {
    /// So many are remembered, of all producers together.
    const REMEMBERED_MAX: usize = 1024;

    /// Adds newer batches to a list, and forgets the oldest.
    pub fn remember(list: &mut VecDeque<LateBatch>, newer: &[LateBatch]) {
        list.extend(newer.iter().cloned());
        list.drain(..list.len().saturating_sub(Self::REMEMBERED_MAX));
    }
}

/// The two times that a leader tells. They differ only while the cluster's time is coming back to the clocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Times {
    /// What `now()` is.
    pub cluster: Timestamp,
    /// What most of the nodes' clocks show. Unlike the other, it jumps and goes back with them.
    pub calendar: Timestamp,
    /// Whether the cluster's time is certainly ahead of most clocks, so that it expires rows before they are due.
    pub is_ahead: bool,
}

/// Begins the name of each producer of a token that is no administrator's. The token's name follows, and then `:` or `/`.
pub const TOKEN_PREFIX: &str = "token:";

/// The name of the token that a producer belongs to. Administrators' producers and sources have none.
pub fn token_of(producer: &str) -> Option<&str> {
    producer.strip_prefix(TOKEN_PREFIX)?.split([':', '/']).next()
}

/// The catalog is opaque to the coordinator. This is all that it must know of a new version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The version that was changed. If it is no longer the newest, the verdict is `Conflict`.
    pub base: CatalogVersion,
    pub extent: Extent,
    /// Every table of the new version.
    pub tables: Vec<TableRules>,
    /// Those whose expiry it changes or ends. It waits until checkpoints have all their batches, and is `Overloaded` if that
    /// takes too long. If one is stopped, the verdict is `Conflict`.
    pub new_expiries: Vec<TableId>,
    pub builds: BuildChanges,
    /// Every team that has views or settings in the new version. A first team with views must be open. Any other new team
    /// begins from its first team's checkpoint, which must be of `base` and have no backfill. Otherwise the verdict is `Conflict`.
    pub teams: Vec<TeamRules>,
    /// The writes of its transaction, to tables as the new version has them. Both apply in one epoch, or neither does.
    pub batch: Option<Batch>,
}

/// What the coordinator must know of a team's part of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TeamRules {
    pub name: TeamId,
    /// Those of its pool.
    pub settings: PoolSettings,
    /// The views that it computes.
    pub views: ViewSet,
    /// The versions that made those views. The log remembers what a backfill covers only while its version is listed.
    pub versions: std::collections::BTreeSet<CatalogVersion>,
    /// Whether another pool computes some of them too. Epochs then keep the pace of whichever is ahead.
    pub replicates: bool,
    /// Its views that read a table with a retention.
    pub forgetful: Vec<crate::kept::Forgetful>,
    /// The tables whose input it is not sent, except for batches with late rows.
    pub ignored: std::collections::BTreeSet<TableId>,
    /// While it is being split off its pool's first team, which still serves all its views: the share of that team's
    /// work that it is expected to take.
    pub starting_share: Option<f32>,
    /// Whether it is a fork that may compute several epochs as one.
    pub may_skip: bool,
    pub owed_to_sinks: crate::backlog::OwedToSinks,
    /// The views that its sinks of events follow, and all views and tables behind those. A table goes by its own number.
    pub for_events: ViewSet,
    /// Those of them that it computes for a view which another pool shows too. Not even `max_lag` stops them while that goes on.
    pub outlasting: ViewSet,
}

/// What `ALTER POOL` sets. The default pool always holds producers back, and a fork never does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PoolSettings {
    /// Whether producers are slowed down when the pool falls behind.
    pub backpressure: bool,
    /// How far a pool without backpressure may fall behind before its views are stopped.
    pub max_lag: Duration,
}

impl Default for PoolSettings {
    fn default() -> PoolSettings {
        PoolSettings { backpressure: false, max_lag: Duration::from_secs(3600) }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BuildChange {
    /// A build that is running goes on.
    Keep,
    /// There are new views, which read these tables, directly or through older views. A team runs one build at a time:
    /// while it has another, the verdict is `Conflict`.
    Start {
        /// The append-only tables whose retained inputs are to be fed again.
        replay: Vec<TableId>,
        /// The tables behind the keyed tables and older views that are read. Their size paces the build.
        scan: Vec<TableId>,
        /// Those of `replay` that have a retention, and of which the plan needs every row. If one has expired, the verdict
        /// is `Conflict`.
        whole: Vec<TableId>,
        resumed: crate::kept::Resumed,
    },
    /// The views of the running build were all dropped. If it has ended meanwhile, the verdict is `Conflict`.
    Cancel,
    /// The running build goes on, but every view keeps the operators that it reads during it. The others are
    /// [given up](ViewId::of_given_up). If the build has ended meanwhile, the verdict is `Conflict`.
    Reduce,
}

/// Each team has a build of its own, so that one which stalls holds up no other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BuildChanges {
    /// It is [`BuildChange::Keep`] for a team that is not listed.
    pub by_team: BTreeMap<TeamId, BuildChange>,
    /// The builds that start here end in the same epoch, so that they can be cancelled as a whole until then.
    pub end_together: bool,
}

impl BuildChanges {
    /// The teams in which a build starts.
    pub fn starting(&self) -> impl Iterator<Item = &TeamId> {
        self.by_team.iter().filter(|(_, change)| matches!(change, BuildChange::Start { .. })).map(|(team, _)| team)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableRules {
    pub id: TableId,
    /// How long its inputs are kept for later views: zero for a keyed table, `None` for ever.
    pub retention: Option<Duration>,
    /// The last version that changed its name or its columns. A write that names another is refused as `Unknown`, since
    /// it may have missed a column, or be meant for another table.
    pub altered: CatalogVersion,
    /// How far its watermark trails its newest row.
    pub watermark_delay: Option<Duration>,
    /// After so long without a row, the epoch's time counts as that of its newest row.
    pub watermark_idle: Option<Duration>,
    /// The catalog version of the last `ALTER TABLE .. RESUME`. It undoes a stop that came before that version.
    pub resumed: CatalogVersion,
    /// Whether its rows are the records that a source could not put into another table.
    pub holds_errors: bool,
    /// Whether its rows may expire, so that a wrong time can take them out of it.
    pub has_expiry: bool,
    /// How long the workers keep the former versions of its rows, if they do.
    pub history: Option<Duration>,
}

/// Where the batches of one append-only table are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retained {
    /// The newest epoch that it covers.
    pub upto: Epoch,
    /// The epochs up to this time are past the retention, although some may still be listed.
    pub expired: Option<Timestamp>,
    /// Whether it is certain to have all rows that it ever got, and to keep them for [`Retained::WHOLE_FOR`]. Of a table
    /// with a history, this is said of its versions.
    pub is_whole: bool,
    /// Each is a [`crate::work::Page`], which also lists other tables' inputs. The oldest comes first.
    pub pages: Vec<Extent>,
    /// The epochs since the last page.
    pub recent: Vec<PastEpoch>,
}

impl Retained {
    /// The time that a gateway has to begin a backfill which must miss no row.
    pub const WHOLE_FOR: Duration = Duration::from_secs(5);
}

/// Sent only after a log entry that follows the decision is durable, so a deposed leader can send none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Applied(Epoch),
    /// With the epoch of the producer's newest batch.
    Duplicate(Epoch),
    Gap {
        expected: u64,
    },
    /// No such table, or no such worker.
    Unknown,
    /// Something else came first, and nothing was applied.
    Conflict,
    /// It waited too long for room in an epoch, and was not applied.
    Overloaded,
    /// It writes to this table, which is stopped.
    Stopped(TableId),
    /// Its producer is new, and belongs to a token that has all the producers that it may.
    TooManyProducers,
    /// The cluster's time [is ahead](Times::is_ahead), and only that would expire one of its rows, or make it late.
    TimeIsAhead,
    /// For a batch with a proof, with the epoch of the producer's newest batch.
    Compared(Epoch, crate::replay::Comparison),
}

impl Verdict {
    pub fn is_applied(self) -> bool {
        use crate::replay::{Comparison, Likeness};
        matches!(self, Verdict::Applied(_) | Verdict::Compared(_, Comparison { likeness: Likeness::New, .. }))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// The cluster rests, and this epoch was still current at that time.
    Resting(Epoch, Timestamp),
    Verdicts(Vec<(Ticket, Verdict)>),
    /// `None` if there is no such table.
    Retained(Ticket, Option<Arc<Retained>>),
    /// Consecutive sealed epochs. The first of these on a connection goes back a few minutes, and may be empty.
    Sealed(Vec<Sealed>),
    /// Whom to ask for a replica's results: on connecting, and for each new generation.
    Members {
        replica: Replica,
        generation: Generation,
        addresses: Vec<Address>,
    },
    /// On connecting, after `Sealed`, and then a few times a second. It doubles as the leader's sign of life.
    Status(Arc<Status>),
    /// The owner of each vnode, as an index into `names`, since `epoch`: on connecting, and for each new generation.
    Placement {
        replica: Replica,
        generation: Generation,
        epoch: Epoch,
        names: Vec<Name>,
        owners: crate::Owners,
    },
    /// The problems of that gateway. It repeats them for as long as they last.
    Problems(Name, Problems),
    /// The first notice on a connection. It does not change during a term.
    Numbering(crate::Numbering),
    /// On connecting, and with each status, once the leader knows the cluster's time.
    Time(Times),
    /// This epoch has late rows in these tables, each with its watermark. It comes before the epoch's verdicts.
    Late(Epoch, Vec<(TableId, Timestamp)>),
    /// On connecting, all that the log remembers. Afterwards, those of each epoch, before its verdicts.
    LateBatches(Vec<LateBatch>),
    /// On connecting, all that is known. Afterwards, whatever a gateway tells.
    CaughtUp(Vec<(TableId, CaughtUp)>),
    /// On connecting, all that is known. Afterwards, whatever a gateway tells.
    FilterUses(Vec<crate::row_filters::FilterUse>),
    /// On connecting, all that the log has. Afterwards, each addition.
    Disowned(crate::disowned::Disowned),
}

/// What only one gateway can know, and every gateway's status must show.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Problems {
    pub of_sources: Vec<String>,
    /// The tables whose copies those hold up, each with the version in which it was last altered.
    pub held_up: Vec<(TableId, CatalogVersion)>,
    /// Why the store does not take its batches, if it does not.
    pub of_store: Option<String>,
    pub of_workers: WorkerAccess,
}

/// How a gateway fares with workers that the leader hears, and that some gateway can't reach.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerAccess {
    pub problems: Vec<String>,
    /// The teams whose results it does not get, not even through other workers.
    pub lost_teams: Vec<TeamId>,
    /// Those of other gateways' lost teams whose results it does get.
    pub served_teams: Vec<TeamId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub catalog: CatalogRef,
    /// The teams whose build goes on after this epoch, each with the version that started it.
    pub building: BTreeMap<TeamId, CatalogVersion>,
    /// The [forks](crate::fork) whose views must not be shown at this epoch.
    pub skipped_by: crate::fork::Skippers,
    /// Whether the cluster may rest after it. Only then can queries at this epoch have a later `now()` than its time.
    pub may_rest: bool,
}

impl Sealed {
    /// The team's views of catalog versions up to this one are exact at this epoch; later ones are still being built.
    ///
    /// A fork goes on with its parent's build, and the epochs from before its adoption list that only under the parent.
    pub fn ready_in(&self, team: &TeamId) -> CatalogVersion {
        let own = self.before_own_build(team);
        let unadopted = team.forked_from().filter(|(_, generation)| *generation > self.skipped_by.adopted);
        unadopted.map_or(own, |(parent, _)| own.min(self.ready_in(&parent)))
    }

    /// The version before the build that is listed under this very team, or else the epoch's.
    pub fn before_own_build(&self, team: &TeamId) -> CatalogVersion {
        self.building.get(team).map_or(self.catalog.version, |build| CatalogVersion(build.0 - 1))
    }

    /// Whether the views of this version are exact at this epoch, in all their teams.
    pub fn has_built(&self, version: CatalogVersion) -> bool {
        version <= self.catalog.version && self.building.values().all(|build| *build != version)
    }
}
