//! Live queries: subscribers' own queries over one view or keyed table, computed here from its changes.
//!
//! A live query has a channel of its own, which its subscribers read as they would a view's. Nothing is pushed into it.
//! The subscriber who first needs a later epoch brings the query there, so a query whose readers are slow costs nothing.
//!
//! - Equal queries are one [`LiveQuery`]. Those that differ in their constants share the source's changes, the sorting of
//!   each epoch (`arrangements`), and the questions to the workers (`lookups`).
//! - A query can be started at any epoch that the source's changes reach back to (`instance`). That one operation serves
//!   a new subscriber, one who resumes, and a window that has run short.
//! - Only small amounts of light work run on the thread that asks. All else runs under a supervisor on other threads,
//!   which the readers share fairly (`threads`).

mod arrangements;
mod costs;
mod instance;
mod lookups;
mod memory;
mod parts;
mod selection;
mod source;
mod threads;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Waker};
use std::time::Duration;

use foldhash::HashMap;
use freshet_limits::Budget;
use freshet_limits::Claim;
use freshet_live::Query;
use freshet_plan::{Column, Expr, Plan, Relation};
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::{CatalogVersion, Epoch, ViewId};
use freshet_uplink::watch;
use futures::future::BoxFuture;
use tokio::time::Instant;

pub(crate) use arrangements::Arrangements;
pub use costs::CostlyQueries;
use instance::{Halt, Instance};
use memory::{BLAMELESS_BYTES_MAX, QueryMemory};
use threads::{Share, Threads};

use crate::channel::{Channel, OVERDRAFT_FOR_DELTAS_BYTES, Shape, State};
use crate::recall::SPARING;
use crate::ring::{Coverage, Ring, Run};
use crate::snapshot::Base;
use crate::{Refusal, Shared, Version, lock};

/// Of one query's own recent changes. A subscriber who is further behind has them computed again.
const RING_BYTES_MAX: usize = 1 << 20;
/// A query goes no further for a subscriber while the changes that she has yet to take are one in so many of the budget's bytes.
const LEAD_SHARE: usize = 16;
/// A copy of the result is kept this long for other newcomers.
const BASE_AGE_MAX: Duration = Duration::from_secs(1);
/// A poller's queries are kept this long for its next call.
const LINGER: Duration = Duration::from_secs(10);
const WAKING_WAIT_MAX: Duration = Duration::from_secs(5);
/// A query waits no longer for its turn to start afresh, since the one before it may be waiting for a dead pool.
const RESTART_WAIT_MAX: Duration = Duration::from_secs(20);

/// A live query claims the memory of its plan with that of its rows, up to this size.
pub const PLAN_BYTES_FREE: usize = 16 * 1024;

/// A [`LivePlan`] whose name begins with this is a subquery. Its rows go to [`Planner::set_subquery_rows`], and never to the
/// subscriber.
pub const SUBQUERY_PREFIX: char = '\0';
/// It begins with this if it is a list that one of her own queries joins, and otherwise it is in a policy.
pub const LIST_PREFIX: &str = "\0list";

/// What a subscriber's subqueries give at some epoch.
#[derive(Debug, Default, PartialEq)]
pub struct SubqueryRows {
    pub members: Arc<freshet_plan::Members>,
    /// By their plans.
    pub lists: HashMap<Plan, List>,
}

#[derive(Debug, PartialEq)]
pub enum List {
    /// In order, and each as often as the list has it.
    Rows(Vec<Vec<freshet_plan::Value>>),
    /// It has more than [`freshet_plan::MEMBERS_MAX`] rows.
    TooLong,
    InError(Arc<freshet_protocol::results::ViewError>),
}

/// Plans one subscriber's live queries. Delivery knows neither SQL nor who may see what.
pub trait Planner: Debug + Send + Sync {
    /// Whether policies apply to her. They do not to an administrator.
    fn obeys_policies(&self) -> bool;

    /// Who she is. The subscribers for whom it is the same have one share of the threads between them.
    fn reader(&self) -> String;

    /// Takes the rows of her subqueries for later plans, and tells whether they differ from the last.
    fn set_subquery_rows(&self, _: SubqueryRows) -> bool {
        false
    }

    /// As [`crate::Route::complete_from`], for all that was last planned.
    fn complete_from(&self) -> Epoch;

    /// Gives her own queries, and one for each of `views` of which she may see only some rows, under that view's name.
    /// It is called again when a relation that she reads has been redefined. One who `resumes` may use the names that
    /// relations had before they were renamed.
    fn plan(
        &self,
        version: Arc<Version>,
        views: Vec<(String, ViewId)>,
        resumes: bool,
    ) -> BoxFuture<'_, Result<Vec<Result<LivePlan, UnfitQuery>>, Refusal>>;
}

/// A live query that can't be planned over the relations that it names, as those are defined now.
pub struct UnfitQuery {
    pub name: String,
    /// As [`LivePlan::named`], as far as they have been found.
    pub named: BTreeMap<String, Relation>,
    pub refusal: Refusal,
}

/// A live query that is ready to run.
pub struct LivePlan {
    pub definition: Definition,
    /// Of its row filter, if her next token may give her another.
    pub row_filter_id: Option<freshet_protocol::row_filters::RowFilterId>,
    /// Of her claims, if it reads those itself. A `SELECT` of hers with others may have given her the rows that she resumes with.
    pub claims_id: Option<freshet_protocol::row_filters::RowFilterId>,
    /// Compiled from the definition.
    pub query: Query,
    /// As [`freshet_plan::Table::declared`].
    pub declared: std::collections::BTreeMap<usize, freshet_plan::Declared>,
    /// All that it depends on.
    pub relations: Vec<Relation>,
    /// Those that her SQL names, its lists too, by the names that it uses. They may have been renamed since.
    pub named: BTreeMap<String, Relation>,
    /// Whether it must be planned again when a SQL function changes.
    pub calls_functions: bool,
    /// What has been claimed for the plan, beyond the [`PLAN_BYTES_FREE`] that are claimed when it starts.
    pub memory: Option<Claim>,
}

/// All that decides what a live query's subscribers are sent. Those with equal definitions share everything.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Definition {
    pub name: String,
    pub columns: Vec<Column>,
    /// As [`freshet_plan::Materialized::key`].
    pub key: Option<Vec<usize>>,
    pub plan: Plan,
    pub source: Source,
    /// The rows of `source` that the subscriber may see.
    pub row_filter: Option<Expr>,
}

/// With the version in which its source was defined.
type Identity = Arc<(Definition, Option<CatalogVersion>)>;

/// A gateway's live queries, and what they share.
pub(crate) struct LiveQueries {
    by_identity: Mutex<HashMap<Identity, Weak<LiveQuery>>>,
    /// By their addresses. There is one for each query at most.
    lingering: Mutex<HashMap<usize, Lingering>>,
    lookups: lookups::Lookups,
    threads: Threads,
    /// Only counts what they hold or are waiting for.
    wanted_memory: Budget,
    /// Only counts the rows that each had after its last step, also while it starts afresh.
    rows_memory: Budget,
    /// Large queries take turns to start afresh, since each would otherwise get halfway.
    restart_turn: tokio::sync::Mutex<()>,
    /// Only counts the parts of large epochs that they are working on.
    parts_memory: Budget,
    large_steps: parts::LargeSteps,
    shortage: Mutex<Option<memory::Shortage>>,
    /// Each query that reads `now()` holds a reference.
    over_time: Arc<()>,
    /// When a query was last late for want of threads.
    last_late: Mutex<Option<Instant>>,
}

/// A query that is kept for a poller's next call.
struct Lingering {
    _query: Following,
    until: Instant,
    /// Until then it is kept even if memory is short, since a poller who is behind would have to begin again at each call.
    owed_until: Instant,
}

impl Default for LiveQueries {
    fn default() -> LiveQueries {
        let (by_identity, lingering, lookups, threads, large_steps, shortage, over_time) = Default::default();
        let [wanted_memory, rows_memory, parts_memory] = [usize::MAX; 3].map(Budget::new);
        LiveQueries {
            by_identity,
            lingering,
            lookups,
            threads,
            wanted_memory,
            rows_memory,
            restart_turn: Default::default(),
            parts_memory,
            large_steps,
            shortage,
            over_time,
            last_late: Mutex::default(),
        }
    }
}

impl LiveQueries {
    pub fn len(&self) -> usize {
        lock(&self.by_identity).len()
    }

    pub fn follow_time(&self) -> bool {
        Arc::strong_count(&self.over_time) > 1
    }

    /// `is_owed` says that the poller has not got all that there is for her.
    pub fn keep_for_poller(&self, query: &Arc<LiveQuery>, is_owed: bool) {
        let (mut lingering, now) = (lock(&self.lingering), Instant::now());
        let new = || Lingering { _query: Following::new(query.clone()), until: now, owed_until: now };
        let kept = lingering.entry(Arc::as_ptr(query) as usize).or_insert_with(new);
        kept.until = now + LINGER;
        if is_owed {
            kept.owed_until = kept.until;
        }
    }

    /// Whether any query is taking in a large epoch.
    pub fn has_large_step(&self) -> bool {
        self.large_steps.are_under_way()
    }

    /// Whether any has lately had to wait for the room to do so.
    pub fn has_waiting_step(&self) -> bool {
        self.large_steps.are_waiting()
    }

    /// Lets go of the queries whose pollers have not come back. When memory is short, it also lets go of those whose
    /// pollers are up to date, and of the changes that waiting queries would keep until they go on.
    pub async fn sweep(&self, shared: &Shared) {
        loop {
            let is_short = tokio::time::timeout(LINGER / 2, shared.memory.main.eviction()).await.is_ok();
            let now = Instant::now();
            let is_due = |_: &usize, kept: &mut Lingering| now > if is_short { kept.owed_until } else { kept.until };
            let expired: Vec<_> = lock(&self.lingering).extract_if(is_due).collect();
            drop(expired);
            if is_short {
                let queries: Vec<_> = lock(&self.by_identity).values().filter_map(Weak::upgrade).collect();
                queries.iter().for_each(|query| query.trim(false));
                let is_full = || !shared.memory.can_overdraw_by(parts::WORKING_BYTES);
                queries.iter().take_while(|_| is_full()).for_each(|query| query.trim(true));
            }
            self.threads.forget_absent_readers();
        }
    }
}

pub(crate) struct LiveQuery {
    shared: Arc<Shared>,
    identity: Identity,
    query: Arc<Query>,
    _plan_memory: Option<Claim>,
    /// Its part of [`LiveQueries::rows_memory`]. It is empty unless the query has started and has not ended.
    rows: Mutex<Claim>,
    _over_time: Option<Arc<()>>,
    source: Arc<Channel>,
    /// Its ring has the result's changes up to the instance's epoch. It is empty at epoch 0 until the query has started.
    pub output: Arc<Channel>,
    /// Locked only by one who holds the output's state.
    slot: Mutex<Slot>,
    /// Locked only by one who holds the output's state.
    demand: Mutex<Demand>,
    /// Whose share of the threads it runs on.
    share: Mutex<Share>,
    /// How many [`Following`]s it has.
    followers: Arc<AtomicUsize>,
    cost: Mutex<costs::Cost>,
}

/// The epochs after which the output's changes are still wanted, whatever their age.
#[derive(Default)]
struct Demand {
    /// That of the subscriber for whom the query last went on.
    foremost: Epoch,
    /// Those of subscribers who are behind, each with when it lapses. They may be waiting for their other queries.
    behind: BTreeMap<Epoch, Instant>,
}

impl Demand {
    fn note_behind(&mut self, epoch: Epoch, time: Duration) {
        let until = Instant::now() + time;
        self.behind.entry(epoch).and_modify(|known| *known = until.max(*known)).or_insert(until);
    }
}

/// A subscriber's hold on a live query. Work on a query is given up when nobody has one.
pub(crate) struct Following(Arc<LiveQuery>);

impl Following {
    fn new(query: Arc<LiveQuery>) -> Following {
        query.followers.fetch_add(1, SeqCst);
        Following(query)
    }
}

impl Clone for Following {
    fn clone(&self) -> Following {
        Following::new(self.0.clone())
    }
}

impl std::ops::Deref for Following {
    type Target = Arc<LiveQuery>;

    fn deref(&self) -> &Arc<LiveQuery> {
        &self.0
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        self.0.followers.fetch_sub(1, SeqCst);
    }
}

enum Slot {
    Unstarted,
    Idle(Box<Instance>),
    /// Somebody is working on the instance, and signals the output's `recalled` when she is done.
    Busy,
}

/// What a subscriber needs of a query's output.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// The changes after the first epoch, up to the second.
    Changes(Epoch, Epoch),
    /// A base, and the changes from there to this epoch.
    Snapshot(Epoch),
}

impl Need {
    fn span(self) -> (Epoch, Epoch) {
        match self {
            Need::Changes(after, upto) => (after, upto),
            Need::Snapshot(epoch) => (epoch, epoch),
        }
    }
}

impl LiveQuery {
    /// The running query with this definition, or else a new one. `source` is the channel of what it reads.
    pub fn find_or_create(
        shared: &Arc<Shared>,
        version: &Version,
        plan: LivePlan,
        source: &Arc<Channel>,
        reader: &str,
    ) -> Following {
        let share = shared.live.threads.share_of(reader);
        let defined_in = version.catalog.defined_in(plan.definition.source.into());
        let identity = Identity::new((plan.definition, defined_in));
        let running = lock(&shared.live.by_identity).get(&identity).and_then(Weak::upgrade);
        let is_sound = |it: &Arc<LiveQuery>| Arc::ptr_eq(&it.source, source) && it.output.state().ring.end().is_none();
        if let Some(running) = running.filter(is_sound) {
            if !Arc::ptr_eq(&running.share(), &share) {
                *lock(&running.share) = shared.live.threads.common.clone();
            }
            return Following::new(running);
        }
        let Definition { name, columns, key, .. } = &identity.0;
        let (shape, route) = (Shape::new(name, columns, key.clone()), source.state().route.clone());
        let output =
            Channel::new(source.id, source.created, shape, route, shared.nothing.clone(), &shared.memory).into();
        let over_time = plan.query.follows_time.then(|| shared.live.over_time.clone());
        let (query, source, slot) = (plan.query.into(), source.clone(), Slot::Unstarted.into());
        let created = Arc::new(LiveQuery {
            shared: shared.clone(),
            identity: identity.clone(),
            query,
            _plan_memory: plan.memory,
            rows: shared.live.rows_memory.claim().into(),
            _over_time: over_time,
            source,
            output,
            slot,
            demand: Mutex::default(),
            share: share.into(),
            followers: Arc::default(),
            cost: Mutex::default(),
        });
        lock(&shared.live.by_identity).insert(identity, Arc::downgrade(&created));
        Following::new(created)
    }

    /// If it reads `now()` and the cluster rests, waits a moment for an epoch with the present time.
    pub async fn wake_cluster(&self) {
        if self.query.follows_time
            && let Some(first) = self.shared.uplink.wake()
        {
            let route = self.source.state().route.clone();
            tokio::time::timeout(WAKING_WAIT_MAX, self.shared.until_readable(&[route], first)).await.ok();
        }
    }

    pub fn follows_time(&self) -> bool {
        self.query.follows_time
    }

    pub fn definition(&self) -> &Definition {
        &self.identity.0
    }

    /// An empty claim.
    fn memory(&self) -> QueryMemory {
        QueryMemory::new(&self.shared, lock(&self.rows).bytes() > 0)
    }

    fn share(&self) -> Share {
        lock(&self.share).clone()
    }

    /// Keeps the changes after an epoch for a poller's next call.
    pub fn keep_changes_for_poller(&self, after: Epoch) {
        let _state = self.output.state();
        lock(&self.demand).note_behind(after, LINGER);
    }

    /// The most changes that are computed ahead of a subscriber, but for the last epoch's.
    fn lead_bytes_max(&self) -> usize {
        self.shared.memory.main.capacity() / LEAD_SHARE
    }

    /// Whether the query must go on to meet a need. It need not for one who can't take its changes, or has enough to take.
    fn must_go_on(&self, ring: &Ring, need: Need) -> bool {
        match need {
            Need::Snapshot(epoch) => ring.head() < epoch,
            Need::Changes(after, upto) if ring.head() >= upto || ring.coverage(after) != Coverage::Held => false,
            Need::Changes(after, _) => {
                let lead = || ring.between(after, ring.head()).map(|(_, rows)| rows.len()).sum::<usize>();
                ring.head() <= after || ring.is_skipped(ring.head()) || lead() < self.lead_bytes_max()
            }
        }
    }

    /// Sees to it that the output has what is needed, has lost it for good, or has ended. Of very many changes it may have
    /// only the first. If that can't be done at once, it returns a signal to wait for before asking again.
    pub fn provide(self: &Arc<Self>, need: Need) -> Option<watch::Receiver<()>> {
        let (after, _) = need.span();
        loop {
            let mut state = self.output.state();
            if state.ring.end().is_some() {
                return None;
            }
            let wants_base = matches!(need, Need::Snapshot(_)) && !has_usable_base(&state);
            let is_behind = wants_base || self.must_go_on(&state.ring, need);
            if matches!(need, Need::Changes(..)) && after < state.recent {
                lock(&self.demand).note_behind(after, SPARING);
            }
            let lacks_past = matches!(need, Need::Changes(..)) && state.ring.coverage(after) == Coverage::Missing;
            if !is_behind && !lacks_past {
                return None;
            }
            let done = self.output.recalled.subscribe();
            if !is_behind {
                if state.changes_wanted.replace(after).is_none() {
                    tokio::spawn(self.clone().recompute_past(after, state.ring.floor()));
                }
                return Some(done);
            }
            let instance = match std::mem::replace(&mut *lock(&self.slot), Slot::Busy) {
                Slot::Busy => return Some(done),
                Slot::Idle(instance) => Some(instance),
                Slot::Unstarted => None,
            };
            lock(&self.demand).foremost = after;
            drop(state);
            // Mostly there is nothing to wait for. If there is, the work goes on for as long as any subscriber stays.
            let mut work = Box::pin(self.clone().catch_up(instance, need));
            if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                tokio::spawn(work);
                return Some(done);
            }
        }
    }

    async fn catch_up(self: Arc<Self>, instance: Option<Box<Instance>>, need: Need) {
        let outcome = self.bring_forward(instance, need).await;
        let mut state = self.output.state();
        match outcome {
            Ok(instance) => *lock(&self.slot) = instance.map_or(Slot::Unstarted, Slot::Idle),
            Err(failure) => {
                state.ring.fail(failure);
                lock(&self.rows).force(0);
            }
        }
        drop(state);
        self.output.recalled.send_replace(());
    }

    /// `None` if it was given up because all its subscribers had left.
    async fn bring_forward(
        &self,
        mut instance: Option<Box<Instance>>,
        need: Need,
    ) -> Result<Option<Box<Instance>>, Failure> {
        let (after, upto) = need.span();
        let mut start_at = after;
        loop {
            let was_left_behind = instance.as_ref().is_some_and(|instance| instance.epoch < after);
            let attempt = async {
                let mut instance = match instance.take() {
                    Some(instance) => instance,
                    None => Box::pin(self.start(start_at, after)).await?,
                };
                while self.must_go_on(&self.output.state().ring, need) {
                    let (run, _memory) = instance.advance(self, upto, self.lead_bytes_max()).await?;
                    self.publish(run, instance.epoch);
                }
                if matches!(need, Need::Snapshot(_)) && !has_usable_base(&self.output.state()) {
                    Box::pin(self.make_base(&mut instance)).await?;
                }
                Ok(instance)
            };
            match attempt.await {
                Ok(instance) => return Ok(Some(instance)),
                Err(Halt::Abandoned) => return Ok(None),
                Err(Halt::Ended(failure)) => return Err(failure),
                // What is lost may be only from before the epoch that she holds, so the query is loaded there.
                Err(Halt::Lost) if was_left_behind => {}
                Err(Halt::Lost) => start_at = self.source.state().ring.head().max(upto),
            }
        }
    }

    /// Starts the output afresh at an epoch. If that is later than `wanted`, subscribers from there get a snapshot.
    async fn start(&self, epoch: Epoch, wanted: Epoch) -> Result<Box<Instance>, Halt> {
        let is_large = lock(&self.rows).bytes() > BLAMELESS_BYTES_MAX;
        let turn = tokio::time::timeout(RESTART_WAIT_MAX, self.shared.live.restart_turn.lock());
        let _turn = if is_large { turn.await.ok() } else { None };
        let instance = Instance::load(self, epoch).await?;
        let mut state = self.output.state();
        state.ring = Ring::new(epoch);
        state.ring.append(Run { errors: [(epoch, instance.error.clone())].into(), ..instance.empty_run() }, epoch);
        state.base = None;
        if wanted < epoch {
            state.ring.lose(wanted);
        }
        Ok(instance.into())
    }

    /// Adds a run to the output.
    fn publish(&self, run: Run, upto: Epoch) {
        let mut state = self.output.state();
        let before = state.ring.head();
        state.ring.append(run, upto);
        state.claim_ring();
        state.forget_merges(before);
        drop(state);
        self.trim(false);
    }

    /// Lets go of the output's changes that are old, or not recent and too many. If the gateway `is_full`, so it does of those
    /// that are kept for subscribers who are behind. These then get a snapshot, since their changes would not fit next time either.
    fn trim(&self, is_full: bool) {
        let (floor, recent) = {
            let source = self.source.state();
            (source.ring.floor(), source.recent)
        };
        let (mut state, now) = (self.output.state(), Instant::now());
        let Demand { foremost, behind } = &mut *lock(&self.demand);
        behind.retain(|epoch, until| now < *until && state.ring.coverage(*epoch) != Coverage::Lost);
        state.base.take_if(|(_, made)| now > *made + BASE_AGE_MAX);
        let (bytes, needed) =
            (state.ring.bytes(), behind.keys().next().map_or(*foremost, |first| *first.min(foremost)));
        if is_full && state.base.is_none() {
            state.ring.trim(Epoch(0), recent.min(*foremost), RING_BYTES_MAX);
            if state.ring.bytes() < bytes {
                let last_lost = Epoch(state.ring.floor().0 - 1);
                state.ring.lose(last_lost);
            }
        } else if now >= state.spared_until && state.base.is_none() {
            state.ring.trim(floor.min(needed), recent.min(needed), RING_BYTES_MAX);
        }
        state.claim_ring();
        state.recent = recent;
        if state.ring.bytes() < bytes {
            state.forget_trimmed_merges();
        }
    }

    async fn make_base(&self, instance: &mut Instance) -> Result<(), Halt> {
        let mut memory = self.shared.memory.main.claim();
        let rows =
            if instance.error.is_none() { instance.result(self).await?.into_bytes() } else { Default::default() };
        memory.force(rows.len());
        let mut base = Base::new(instance.epoch, vec![rows], memory);
        base.error = instance.error.clone();
        self.output.state().base = Some((Ok(base.into()), Instant::now()));
        Ok(())
    }

    /// Extends the output into the past with a second instance, so that the subscribers who are up to date do not wait.
    /// If those changes do not fit, the subscribers who wanted them get a snapshot.
    async fn recompute_past(self: Arc<Self>, after: Epoch, upto: Epoch) {
        let recompute = async {
            let mut instance = Instance::load(&self, after).await?;
            let mut past = Run { errors: [(after, instance.error.clone())].into(), ..instance.empty_run() };
            let mut memory = self.shared.memory.main.claim();
            while instance.epoch < upto {
                if memory.bytes() > 0 && !self.until_room_for_past().await {
                    return Err(Halt::Lost);
                }
                let reached = instance.epoch;
                let (run, claim) = instance.advance(&self, upto, self.lead_bytes_max()).await?;
                memory.force(memory.bytes() + claim.bytes());
                past.changes.extend(run.changes);
                past.errors.extend(run.errors);
                past.skips = past.skips.joined(reached, run.skips);
            }
            Ok((past, memory))
        };
        let outcome = recompute.await;
        let mut state = self.output.state();
        match outcome {
            Ok((run, _memory)) if state.ring.can_prepend(&run.skips, after, upto) => {
                state.ring.prepend(run, after, upto);
                state.claim_ring();
                state.spared_until = Instant::now() + SPARING;
            }
            Err(Halt::Abandoned) => {}
            Ok(_) | Err(_) => state.ring.lose(after),
        }
        state.changes_wanted = None;
        drop(state);
        self.output.recalled.send_replace(());
    }

    /// Returns whether there is room for more of the past. That leaves the deltas their part of the overdraft.
    async fn until_room_for_past(&self) -> bool {
        let (memory, began) = (&self.shared.memory, Instant::now());
        while !memory.can_overdraw_by(OVERDRAFT_FOR_DELTAS_BYTES) {
            if began.elapsed() >= memory::ROOM_WAIT_MAX {
                return false;
            }
            memory.main.report_shortage();
            tokio::time::sleep(memory::RETRY_PAUSE).await;
        }
        true
    }
}

fn has_usable_base(state: &State) -> bool {
    matches!(&state.base, Some((Ok(base), _)) if state.ring.coverage(base.epoch) == Coverage::Held)
}

impl Drop for LiveQuery {
    fn drop(&mut self) {
        let mut running = lock(&self.shared.live.by_identity);
        if running.get(&self.identity).is_some_and(|query| query.strong_count() == 0) {
            running.remove(&self.identity);
        }
    }
}
