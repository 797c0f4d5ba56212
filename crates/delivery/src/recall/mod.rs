//! Gets from the workers what the feed does not bring: a view's contents, and changes from before its ring.
//!
//! Subscribers only note what they lack on their view's channel, and wait. However many they are, a view has at most
//! one recall of each kind under way, and the views that want the same thing share a question. Recalls run beside the
//! feed, which never waits for them.

mod bases;
mod changes;

use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::Epoch;
use futures::{Stream, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

pub(crate) use changes::SPARING;

use crate::Shared;
use crate::channel::{Channel, State};

/// The least time between two rounds of questions of one kind, so that a crowd's wants go together.
const GATHERING: Duration = Duration::from_millis(20);

/// Holds a watched view at most once.
type Queue = mpsc::UnboundedReceiver<Arc<Channel>>;

pub(crate) struct Recall {
    bases: mpsc::UnboundedSender<Arc<Channel>>,
    changes: mpsc::UnboundedSender<Arc<Channel>>,
}

pub(crate) struct Wants {
    bases: Queue,
    changes: Queue,
}

impl Recall {
    pub fn new() -> (Recall, Wants) {
        let (bases, changes) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        (Recall { bases: bases.0, changes: changes.0 }, Wants { bases: bases.1, changes: changes.1 })
    }

    pub fn want_base(&self, channel: &Arc<Channel>, state: &mut State) {
        if !std::mem::replace(&mut state.base_wanted, true) {
            self.bases.send(channel.clone()).ok();
        }
    }

    pub fn want_changes(&self, channel: &Arc<Channel>, state: &mut State, after: Epoch) {
        let oldest = state.changes_wanted.map_or(after, |wanted| wanted.min(after));
        if state.changes_wanted.replace(oldest).is_none() {
            self.changes.send(channel.clone()).ok();
        }
    }
}

impl Wants {
    pub async fn serve(self, shared: &Shared) {
        futures::join!(bases::serve(shared, self.bases), changes::serve(shared, self.changes));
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
