//! Pulls the changes of the watched views from the workers, and publishes them an epoch at a time.
//!
//! The question for the next epoch is already with the workers while they compute it, so its changes take one trip to
//! get here. A gateway that has fallen behind asks for several epochs at once. The loop also runs with nothing watched,
//! since it is how a gateway learns that an epoch has been computed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use freshet_plan::View;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{ErrorChange, Question, Reply};
use freshet_protocol::{Epoch, ViewId, ViewSet};
use tokio::time::Instant;

use crate::channel::Channel;
use crate::ring::Run;
use crate::{Shared, lock};

/// Bounds the size of a round's answers when the gateway is behind.
const ROUND_EPOCHS_MAX: u64 = 32;
/// A ring serves the readers that are a little behind. The workers keep a minute's changes for all others.
const RING_AGE_MAX: Duration = Duration::from_secs(15);
/// What a ring keeps whatever its size, so that a prompt reader never misses.
const RING_AGE_MIN: Duration = Duration::from_secs(2);
/// For all rings, in equal shares, or a quarter of the budget if that is less. One that is over its share keeps less than [`RING_AGE_MAX`].
const RINGS_BYTES_MAX: usize = 512 * 1024 * 1024;
const RING_BYTES_MAX: usize = 32 * 1024 * 1024;
/// A base is given out for this long after it was read, which is less than a ring's reach.
const BASE_AGE_MAX: Duration = Duration::from_secs(10);
/// A view stays watched for this long after its last subscriber, who may be a poller between two calls.
const LINGER: Duration = Duration::from_secs(20);

/// The watched views, each with when it last had a subscriber.
#[derive(Default)]
pub(crate) struct Channels(Mutex<BTreeMap<ViewId, (Arc<Channel>, Instant)>>);

impl Channels {
    pub fn len(&self) -> usize {
        lock(&self.0).len()
    }
}

impl Shared {
    /// The view is watched from the next round on. It misses the one under way, which is recalled if anybody needs it.
    pub fn watch(&self, id: ViewId, view: &View) -> Arc<Channel> {
        let (mut channels, now) = (lock(&self.channels.0), Instant::now());
        let (channel, used) = channels
            .entry(id)
            .or_insert_with(|| (Channel::new(id, view, self.visible().epoch, &self.memory).into(), now));
        *used = now;
        channel.clone()
    }

    /// Asks for the changes of `after + 1 ..= upto`. Also gives the newest epoch that every worker has finished.
    pub async fn ask_changes(
        &self,
        views: ViewSet,
        after: Epoch,
        upto: Epoch,
    ) -> (Option<BTreeMap<ViewId, Run>>, Epoch) {
        let answers = self.uplink.ask(Question::Changes { views, after, upto }).await.answers;
        let done = answers.iter().map(|answer| answer.done).min().unwrap_or(upto).max(upto);
        (gather(answers.into_iter().map(|answer| answer.reply)), done)
    }
}

/// Joins the workers' parts. `None` if any of them no longer has its own.
fn gather(replies: impl Iterator<Item = Reply>) -> Option<BTreeMap<ViewId, Run>> {
    let (mut parts, mut runs) = (Vec::new(), BTreeMap::<ViewId, Run>::new());
    for reply in replies {
        let Reply::Changes { changes, failures, errors } = reply else { return None };
        parts.extend(changes.into_iter().filter(|change| !change.rows.is_empty()));
        for failure in failures {
            runs.entry(failure.view).or_default().failure.get_or_insert(failure);
        }
        for ErrorChange { epoch, view, error } in errors {
            runs.entry(view).or_default().errors.insert(epoch, error.map(Arc::new));
        }
    }
    parts.sort_unstable_by_key(|part| (part.view, part.epoch));
    for parts in parts.chunk_by(|a, b| (a.view, a.epoch) == (b.view, b.epoch)) {
        let rows = match parts {
            [only] => only.rows.clone(),
            _ => Bytes::from(parts.iter().map(|part| &part.rows[..]).collect::<Vec<_>>().concat()),
        };
        runs.entry(parts[0].view).or_default().changes.push((parts[0].epoch, rows));
    }
    Some(runs)
}

pub(crate) async fn run(shared: &Shared) {
    let mut history = History::default();
    let mut done = shared.uplink.until(|cluster| cluster.status().map(|status| status.computed_epoch)).await;
    loop {
        let visible = shared.visible();
        let views = if visible.epoch == Epoch(0) { ViewSet::default() } else { askable(shared, &visible) };
        let reach = if views.is_empty() { done } else { done.min(Epoch(visible.epoch.0 + ROUND_EPOCHS_MAX)) };
        let upto = reach.max(visible.epoch.next());
        let after = if views.is_empty() { Epoch(upto.0 - 1) } else { visible.epoch };
        let runs;
        (runs, done) = shared.ask_changes(views.clone(), after, upto).await;
        let sealed = shared.uplink.until(|cluster| cluster.at_or_after(upto)).await;
        match runs {
            Some(runs) if sealed.epoch == upto => publish(shared, sealed, &views, runs, &mut history),
            // We were away for longer than the cluster remembers. Each subscriber recalls what it can of the gap.
            _ => {
                tracing::warn!(%after, "fell behind the changes that the workers retain");
                let sealed = shared.uplink.until(|cluster| cluster.at_or_after(done)).await;
                (_, done) = shared.ask_changes(ViewSet::default(), Epoch(sealed.epoch.0 - 1), sealed.epoch).await;
                publish(shared, sealed, &ViewSet::default(), BTreeMap::new(), &mut history);
            }
        }
    }
}

/// The watched views that every worker knows of and that have not ended.
fn askable(shared: &Shared, visible: &Sealed) -> ViewSet {
    let channels = lock(&shared.channels.0);
    let live = |channel: &Channel| channel.created <= visible.catalog.version && channel.state().ring.end().is_none();
    channels.iter().filter(|(_, (channel, _))| live(channel)).map(|(id, _)| *id).collect()
}

/// Brings every ring to the epoch and only then shows it, all under the lock that a new channel needs.
fn publish(shared: &Shared, sealed: Sealed, asked: &ViewSet, mut runs: BTreeMap<ViewId, Run>, history: &mut History) {
    let (now, shown) = (Instant::now(), shared.visible().epoch);
    let (old, recent) = history.push(sealed.epoch, now);
    let mut channels = lock(&shared.channels.0);
    let memory = &shared.memory.main;
    let bytes_max = RING_BYTES_MAX.min(RINGS_BYTES_MAX.min(memory.capacity() / 4) / channels.len().max(1));
    let is_overdrawn = memory.claimed() > memory.capacity();
    channels.retain(|id, (channel, used)| {
        if Arc::strong_count(channel) > 1 {
            *used = now;
        }
        let mut state = channel.state();
        match asked.contains(*id) {
            true => state.ring.append(runs.remove(id).unwrap_or_default(), sealed.epoch),
            false => state.ring.skip_to(sealed.epoch),
        }
        if now >= state.spared_until || is_overdrawn {
            state.ring.trim(old, recent, bytes_max);
        }
        let bytes = state.ring.bytes();
        state.ring_memory.force(bytes);
        state.recent = recent;
        state.base.take_if(|(_, read)| now > *read + BASE_AGE_MAX);
        state.forget_merges(shown);
        now < *used + LINGER
    });
    shared.visible.send_replace(sealed);
}

/// When the recent epochs were published.
#[derive(Default)]
struct History {
    published: VecDeque<(Instant, Epoch)>,
    old: Epoch,
}

impl History {
    /// Gives the newest epochs that were published [`RING_AGE_MAX`] and [`RING_AGE_MIN`] ago.
    fn push(&mut self, epoch: Epoch, now: Instant) -> (Epoch, Epoch) {
        self.published.push_back((now, epoch));
        while let Some((_, old)) = self.published.pop_front_if(|(at, _)| now > *at + RING_AGE_MAX) {
            self.old = old;
        }
        let recent = self.published.iter().rev().find(|(at, _)| now > *at + RING_AGE_MIN);
        (self.old, recent.map_or(self.old, |(_, epoch)| *epoch))
    }
}
