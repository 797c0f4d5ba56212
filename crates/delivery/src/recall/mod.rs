//! Gets from the workers what the feed does not bring: a view's contents, and changes from before its ring.
//!
//! Subscribers only note what they lack on their view's channel, and wait. However many they are, a view has at most
//! one recall of each kind under way, and the views that want the same thing share a question. Recalls run beside the
//! feed, which never waits for them.

mod bases;
mod changes;
mod former_teams;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_protocol::{Epoch, TeamId};
use freshet_uplink::Uplink;
use futures::{Stream, StreamExt, stream};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

pub(crate) use changes::{RETENTION, SPARING};

use crate::channel::{Channel, State};
use crate::{Shared, lock};

/// The least time between two rounds of questions of one kind, so that a crowd's wants go together.
const GATHERING: Duration = Duration::from_millis(20);

/// Holds a watched view at most once.
type Queue = mpsc::UnboundedReceiver<Arc<Channel>>;

/// The names of the teams that serve a view, in order.
type Teams = Vec<TeamId>;

pub(crate) struct Recall {
    /// Views wait only behind others that are served by the same teams, so one team's stall holds up no other.
    queues: Mutex<BTreeMap<Teams, Senders>>,
    /// Holds each key of `queues` once.
    opened: mpsc::UnboundedSender<(Teams, Queue, Queue)>,
    /// Signals that some view's teams have changed, so that a question may be waiting for the wrong one.
    rerouted: Notify,
}

struct Senders {
    bases: mpsc::UnboundedSender<Arc<Channel>>,
    changes: mpsc::UnboundedSender<Arc<Channel>>,
}

/// The other ends of the queues.
pub(crate) struct Wants(mpsc::UnboundedReceiver<(Teams, Queue, Queue)>);

impl Recall {
    pub fn new() -> (Recall, Wants) {
        let (opened, wants) = mpsc::unbounded_channel();
        (Recall { queues: Mutex::default(), opened, rerouted: Notify::new() }, Wants(wants))
    }

    pub fn want_base(&self, channel: &Arc<Channel>, state: &mut State) {
        if !std::mem::replace(&mut state.base_wanted, true) {
            self.enqueue(channel, state, |senders| &senders.bases);
        }
    }

    pub fn want_changes(&self, channel: &Arc<Channel>, state: &mut State, after: Epoch) {
        let oldest = state.changes_wanted.map_or(after, |wanted| wanted.min(after));
        if state.changes_wanted.replace(oldest).is_none() {
            self.enqueue(channel, state, |senders| &senders.changes);
        }
    }

    fn enqueue(
        &self,
        channel: &Arc<Channel>,
        state: &State,
        pick: fn(&Senders) -> &mpsc::UnboundedSender<Arc<Channel>>,
    ) {
        let mut queues = lock(&self.queues);
        let senders = queues.entry(state.route.teams().collect()).or_insert_with_key(|teams| {
            let (bases, changes) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            self.opened.send((teams.clone(), bases.1, changes.1)).ok();
            Senders { bases: bases.0, changes: changes.0 }
        });
        pick(senders).send(channel.clone()).ok();
    }

    /// Lets the queues of a closed team run out. Each fork would otherwise leave some behind.
    pub fn forget(&self, team: &TeamId) {
        lock(&self.queues).retain(|teams, _| !teams.contains(team));
    }

    /// To be called when a watched view's route changes.
    pub fn reroute(&self) {
        self.rerouted.notify_waiters();
    }
}

impl Wants {
    pub async fn serve(mut self, shared: &Shared) {
        let serve = |(teams, bases, changes): (Teams, Queue, Queue)| async move {
            let source = Recaller { shared, uplink: shared.uplink.among(teams.clone()), teams };
            futures::join!(bases::serve(&source, bases), changes::serve(&source, changes));
        };
        stream::poll_fn(|cx| self.0.poll_recv(cx)).for_each_concurrent(None, serve).await;
    }
}

/// Recalls for the views of one set of teams.
struct Recaller<'a> {
    shared: &'a Shared,
    /// It asks those teams.
    uplink: Uplink,
    teams: Teams,
}

impl Recaller<'_> {
    async fn unless_rerouted<T>(&self, channels: &[Arc<Channel>], work: impl Future<Output = T>) -> Option<T> {
        self.shared.recall.unless_rerouted(channels, &self.teams, work).await
    }
}

impl Recall {
    /// Gives `None` as soon as one of the views has ended or has other teams than these, which may never answer.
    pub async fn unless_rerouted<T>(
        &self,
        channels: &[Arc<Channel>],
        teams: &[TeamId],
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let is_rerouted = |channel: &Arc<Channel>| {
            let state = channel.state();
            state.ring.end().is_some() || !state.route.teams().eq(teams.iter().cloned())
        };
        let rerouted = async {
            loop {
                let signal = self.rerouted.notified();
                if channels.iter().any(is_rerouted) {
                    return;
                }
                signal.await;
            }
        };
        tokio::select! {
            biased;
            () = rerouted => None,
            outcome = work => Some(outcome),
        }
    }
}

/// All that is in the queue each time it is asked, by view. So the slower the workers answer, the more go together.
fn rounds(queue: Queue) -> impl Stream<Item = Vec<Arc<Channel>>> {
    stream::unfold((queue, Instant::now()), |(mut queue, due)| async move {
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let mut channels = Vec::new();
        (queue.recv_many(&mut channels, usize::MAX).await > 0).then_some(())?;
        channels.sort_by_key(|channel| channel.id);
        Some((channels, (queue, Instant::now() + GATHERING)))
    })
}
