//! Brings each epoch's changes from the workers to every subscriber.
//!
//! ```text
//! workers --feed--> a ring for each watched view --pacer--> subscriptions --> messages
//!         --recall--^ (older changes, and contents for snapshots)
//! ```
//!
//! - An epoch is published whole: a view is shown at an epoch only once its ring has all of that epoch's changes.
//! - The workers are asked for each watched view once, however many subscribe to it, and each delta is encoded once.
//! - A subscription is a cursor with no queue. One that is not polled costs nothing and holds up nobody; when it is
//!   polled again it gets one merged delta, from the workers if the ring has moved on.
//! - Memory is bounded in bytes. When it is short, a reader who is behind catches up in several smaller deltas, and one
//!   who has stalled in the middle of a message is cut off. Large changes are read only once there is room for them.
//!
//! [`start`] gives one future, which does all the asking, and a [`Delivery`] handle to share.

mod backlog;
mod catalogs;
mod changes;
mod channel;
mod chunks;
mod deferred;
mod delta;
mod digests;
mod disagreement;
mod encoded;
mod feed;
mod groups;
mod keeper;
mod live;
mod message;
mod origin;
mod pacer;
mod polls;
mod readable;
mod recall;
mod relay;
mod ring;
pub mod sink_backlog;
mod snapshot;
mod subscribe;
mod subscription;
mod teams;
mod wide_rows;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_limits::Budget;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::{DEFAULT_TEAM, Epoch, TeamId};
use freshet_uplink::{Uplink, watch};

pub use catalogs::{Catalogs, NoCatalog, Version};
pub use channel::Shape;
pub use deferred::Deferred;
pub use delta::{Delta, DeltaRows};
pub use live::{
    CostlyQueries, Definition, LIST_PREFIX, List, LivePlan, PLAN_BYTES_FREE, Planner, SUBQUERY_PREFIX, SubqueryRows,
    UnfitQuery,
};
pub use message::{Body, InError, Json, Message, Reason};
pub use readable::Unreadable;
pub use relay::{Continuation, CutShort, Given};
pub use snapshot::Snapshot;
pub use subscribe::{Interest, Refusal};
pub use subscription::Subscription;
pub use teams::Route;
pub use wide_rows::{WideRow, WideRows};

#[derive(Clone)]
pub struct Delivery(Arc<Shared>);

struct Shared {
    uplink: Uplink,
    catalogs: Catalogs,
    channels: feed::Channels,
    recall: recall::Recall,
    relay_turns: relay::Turns,
    live: live::LiveQueries,
    room_waits: polls::RoomWaits,
    visible: watch::Sender<teams::Visible>,
    /// Stands for a team's newest published epoch before its first: epoch 0, as of when this gateway started.
    nothing: Sealed,
    pacer: pacer::Pacer,
    subscribers: AtomicUsize,
    memory: channel::Memory,
}

/// Nothing is published unless the future runs. It never ends.
///
/// Subscribers who would need more than `message_rate` messages a second between them get several epochs in each.
/// `memory` covers rings, bases and deltas. The deltas of readers who are behind may take a quarter as much again.
pub fn start(uplink: Uplink, message_rate: NonZeroU32, memory: Budget) -> (Delivery, impl Future<Output = ()> + Send) {
    let nothing = Sealed { epoch: Epoch(0), time: uplink.now(), ..Sealed::default() };
    let (recall, wants) = recall::Recall::new();
    let visible =
        teams::Visible { default: nothing.clone(), others: Default::default(), uses_teams: false, publications: 0 };
    let shared = Arc::new(Shared {
        catalogs: Catalogs::new(uplink.clone()),
        uplink,
        channels: feed::Channels::default(),
        recall,
        relay_turns: relay::Turns::default(),
        live: live::LiveQueries::default(),
        room_waits: polls::RoomWaits::default(),
        visible: watch::Sender::new(visible),
        nothing,
        pacer: pacer::Pacer::default(),
        subscribers: AtomicUsize::new(0),
        memory: channel::Memory::new(memory),
    });
    let delivery = Delivery(shared.clone());
    (delivery, async move {
        futures::join!(
            teams::run_feeds(&shared),
            teams::follow_catalog(&shared),
            teams::end_orphans(&shared),
            disagreement::report(&shared),
            shared.pacer.run(shared.visible.subscribe(), message_rate),
            shared.live.sweep(&shared),
            shared.room_waits.sweep(),
            shared.catalogs.serve_checks(),
            wants.serve(&shared)
        );
    })
}

impl Delivery {
    pub fn catalogs(&self) -> &Catalogs {
        &self.0.catalogs
    }

    /// The default team's newest published epoch. Before the first it is epoch 0, as of when this gateway started.
    pub fn visible(&self) -> Sealed {
        self.0.visible()
    }

    /// Waits until the default team's newest published epoch is one that will do.
    pub async fn until_visible(&self, will_do: impl FnMut(&Sealed) -> bool) -> Sealed {
        self.until_visible_in(&DEFAULT_TEAM, will_do).await
    }

    pub fn subscribers(&self) -> usize {
        self.0.subscribers.load(Relaxed)
    }

    /// Whether any live query reads `now()`.
    pub fn has_live_query_over_time(&self) -> bool {
        self.0.live.follow_time()
    }

    /// How many different live queries it keeps up to date.
    pub fn live_queries(&self) -> usize {
        self.0.live.len()
    }

    /// The largest page of rows that this gateway takes from a worker.
    pub fn page_bytes_max(&self) -> usize {
        self.0.memory.page_bytes_max()
    }

    pub fn watched_views(&self) -> usize {
        self.0.channels.len()
    }
}

impl Shared {
    fn visible(&self) -> Sealed {
        self.visible.borrow().default.clone()
    }

    /// Waits until there is something to pick. `pick` must not lock a channel, since those who hold one may publish.
    async fn until<T>(&self, mut pick: impl FnMut(&teams::Visible) -> Option<T>) -> T {
        let mut visible = self.visible.subscribe();
        loop {
            if let Some(picked) = pick(&visible.borrow_and_update()) {
                return picked;
            }
            visible.changed().await.expect("we hold the sender");
        }
    }

    /// What each worker of these teams may send in answer to a question for changes. All together may take one in `parts`
    /// of the budget's bytes, as far as they are free.
    fn answer_bytes_max(&self, teams: &[TeamId], parts: usize) -> u64 {
        let (cluster, memory) = (self.uplink.cluster(), &self.memory.main);
        let workers = teams.iter().map(|team| cluster.members_of(team)).sum();
        let free = memory.capacity().saturating_sub(memory.claimed());
        changes::share_of_worker(free.min(memory.capacity() / parts), workers)
    }

    /// How long ago an epoch was sealed. Of one that is too old to be known, it is the time since 1970.
    fn age(&self, epoch: Epoch) -> Duration {
        let cluster = self.uplink.cluster();
        self.uplink.now().since(cluster.at_or_before(epoch).map(|at| cluster.current_until(&at)).unwrap_or_default())
    }
}

/// Work on more bytes of rows than this takes about a millisecond, which is too long to keep other sockets waiting.
const INLINE_BYTES_MAX: usize = 128 * 1024;

/// Runs work on so many bytes of rows: here if they are few, and otherwise on a thread of its own.
async fn compute<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES_MAX {
        return work();
    }
    joined(tokio::task::spawn_blocking(work).await).await
}

/// What another thread has computed. Its panic goes on here.
async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}

/// No code that holds one of this crate's locks can panic but by a failed assertion, after which nothing is to be trusted.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("the lock's holder did not panic")
}
