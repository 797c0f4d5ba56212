//! Gets from the workers what the feed does not bring: a view's contents, and changes from before its ring.
//!
//! Subscribers only note what they lack on their view's channel, and wait. However many they are, a view has at most
//! one recall of each kind under way, and the views that lack the same epochs share a question. Recalls run beside the
//! feed, which never waits for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::Epoch;
use freshet_protocol::results::{Failure, Source};
use freshet_uplink::Unread;
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep};

use crate::Shared;
use crate::channel::{Channel, State};
use crate::snapshot::Base;

/// Questions in flight, of each kind. Each goes to every worker, and shares their time with the epochs.
const BASES_IN_FLIGHT_MAX: usize = 32;
const CHANGES_IN_FLIGHT_MAX: usize = 8;
/// For all bases together, including those that only slow readers still hold. Beyond it a snapshot is refused.
const BASES_KIB_MAX: usize = 4 * 1024 * 1024;
/// The least time between two rounds of questions about changes, so that a crowd's wants go together.
const GATHERING: Duration = Duration::from_millis(20);
/// How long recalled changes are kept for those who wanted them.
const SPARING: Duration = Duration::from_secs(3);
/// How long the workers keep changes, unless a view is over its budget.
const RETENTION: Duration = Duration::from_secs(60);

/// Both queues hold a watched view at most once.
pub(crate) struct Recall {
    bases: mpsc::UnboundedSender<Arc<Channel>>,
    changes: mpsc::UnboundedSender<Arc<Channel>>,
}

pub(crate) struct Wants {
    bases: mpsc::UnboundedReceiver<Arc<Channel>>,
    changes: mpsc::UnboundedReceiver<Arc<Channel>>,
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
    pub async fn serve(mut self, shared: &Shared) {
        let memory = &Arc::new(Semaphore::new(BASES_KIB_MAX));
        let bases = stream::poll_fn(|cx| self.bases.poll_recv(cx));
        futures::join!(
            bases.for_each_concurrent(BASES_IN_FLIGHT_MAX, |channel| recall_base(shared, channel, memory)).boxed(),
            by_epoch(self.changes)
                .for_each_concurrent(CHANGES_IN_FLIGHT_MAX, |(after, channels)| recall_changes(shared, after, channels))
                .boxed(),
        );
    }
}

/// The channels that want changes, grouped by the epoch that they want them after.
fn by_epoch(wants: mpsc::UnboundedReceiver<Arc<Channel>>) -> impl Stream<Item = (Epoch, Vec<Arc<Channel>>)> {
    let rounds = stream::unfold((wants, Instant::now()), |(mut wants, due)| async move {
        if let Some(wait) = due.checked_duration_since(Instant::now()) {
            sleep(wait).await;
        }
        let (mut channels, mut groups) = (Vec::new(), BTreeMap::<Epoch, Vec<_>>::new());
        (wants.recv_many(&mut channels, usize::MAX).await > 0).then_some(())?;
        channels.sort_by_key(|channel| channel.id);
        for channel in channels {
            let after = channel.state().changes_wanted.expect("it is queued only while it wants");
            groups.entry(after).or_default().push(channel);
        }
        Some((stream::iter(groups), (wants, Instant::now() + GATHERING)))
    });
    rounds.flatten()
}

async fn recall_changes(shared: &Shared, after: Epoch, channels: Vec<Arc<Channel>>) {
    let mut groups = vec![&channels[..]];
    while let Some(group) = groups.pop() {
        let upto = group.iter().map(|channel| channel.state().ring.floor()).fold(after.next(), Epoch::max);
        let views = group.iter().map(|channel| channel.id).collect();
        let (mut runs, _) = shared.ask_changes(views, after, upto).await;
        // One view over its budget spoils the answer for all, so find it by halves.
        if runs.is_none() && group.len() > 1 && shared.age(after) < RETENTION {
            groups.extend(group.chunks(group.len().div_ceil(2)));
            continue;
        }
        for channel in group {
            let mut state = channel.state();
            match &mut runs {
                Some(runs) => {
                    state.ring.prepend(runs.remove(&channel.id).unwrap_or_default(), after, upto);
                    state.spared_until = Instant::now() + SPARING;
                }
                None => state.ring.lose(after),
            }
            state.changes_wanted = None;
            drop(state);
            channel.recalled.send_replace(());
        }
    }
}

async fn recall_base(shared: &Shared, channel: Arc<Channel>, memory: &Arc<Semaphore>) {
    let mut tried = Epoch(0);
    let base = loop {
        tried = shared.until_visible(|visible| visible.epoch > tried).await.epoch;
        match read_base(shared, &channel, tried, memory).await {
            Ok(base) => break Ok(Arc::new(base)),
            Err(Unread::Failed(failure)) => break Err(failure),
            Err(Unread::TooOld) => {}
        }
    };
    let mut state = channel.state();
    (state.base, state.base_wanted) = (Some((base, Instant::now())), false);
    drop(state);
    channel.recalled.send_replace(());
}

async fn read_base(shared: &Shared, channel: &Channel, epoch: Epoch, memory: &Arc<Semaphore>) -> Result<Base, Unread> {
    let (mut contents, mut pages, mut permits) =
        (shared.uplink.contents(Source::View(channel.id), epoch), vec![], vec![]);
    while let Some(more) = contents.next().await? {
        let kib = more.iter().map(|page| page.len() / 1024).sum::<usize>();
        let Ok(permit) = memory.clone().try_acquire_many_owned(kib.try_into().unwrap_or(u32::MAX)) else {
            let message = format!("this gateway has no room for a snapshot of \"{}\"", channel.shape.name);
            return Err(Unread::Failed(Failure { view: channel.id, epoch, code: "out_of_memory".into(), message }));
        };
        pages.extend(more);
        permits.push(permit);
    }
    Ok(Base::new(epoch, pages, permits))
}
