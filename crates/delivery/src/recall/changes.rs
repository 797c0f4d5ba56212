//! Extends rings into the past, for subscribers who resume or have fallen behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::results::Failure;
use freshet_protocol::{DEFAULT_POOL, Epoch, ViewId};
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, timeout};

use super::{Queue, Recaller, rounds};
use crate::Shared;
use crate::channel::Channel;
use crate::feed::ask_changes;
use crate::ring::Run;

/// Each goes to every worker, and shares their time with the epochs.
const QUESTIONS_IN_FLIGHT_MAX: usize = 8;
/// How long recalled changes are kept for those who wanted them.
pub(crate) const SPARING: Duration = Duration::from_secs(3);
/// Bounds the size of an answer. A reader who is further behind needs several recalls, the newest epochs first.
const RECALL_EPOCHS_MAX: u64 = 64;
/// So much is taken however full the budget is. It is about what a newly watched view has missed.
const SMALL_RECALL_BYTES: usize = 64 * 1024;
/// How long the workers keep changes, unless a view is over its budget.
const RETENTION: Duration = Duration::from_secs(60);

/// A pool that a view has left may be stalled or dead by now. It is waited for this long.
const FORMER_POOL_WAIT_MAX: Duration = Duration::from_secs(2);

pub(super) async fn serve(recaller: &Recaller<'_>, queue: Queue) {
    let groups = rounds(queue).flat_map(|channels| stream::iter(by_epoch(channels))).boxed();
    groups
        .for_each_concurrent(QUESTIONS_IN_FLIGHT_MAX, |(after, channels)| recall(recaller, after, channels))
        .boxed()
        .await;
}

/// By the epoch that they want changes after.
fn by_epoch(channels: Vec<Arc<Channel>>) -> BTreeMap<Epoch, Vec<Arc<Channel>>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for channel in channels {
        let after = channel.state().changes_wanted.expect("it is queued only while it wants");
        groups.entry(after).or_default().push(channel);
    }
    groups
}

async fn recall(recaller: &Recaller<'_>, after: Epoch, channels: Vec<Arc<Channel>>) {
    let shared = recaller.shared;
    let mut groups = vec![&channels[..]];
    while let Some(group) = groups.pop() {
        let upto = group.iter().map(|channel| channel.state().ring.floor()).fold(after.next(), Epoch::max);
        // What is past retention is asked for whole, only to be told that it is gone.
        let reach = if shared.age(after) < RETENTION { upto.0.saturating_sub(RECALL_EPOCHS_MAX) } else { 0 };
        let mut after = after.max(Epoch(reach));
        let views = group.iter().map(|channel| channel.id).collect();
        let asked = ask_changes(&recaller.uplink, views, after, upto);
        let Some((mut runs, _)) = recaller.unless_rerouted(group, asked).await else {
            // Their subscribers will ask again.
            for channel in group {
                channel.state().changes_wanted = None;
                channel.recalled.send_replace(());
            }
            continue;
        };
        // A pool that lacks a view does not end it. The feeds know whether another pool has it.
        let is_lacking = |failure: &Failure| failure.is_elsewhere() || recaller.pools.len() > 1;
        let lacking = runs.take_if(|runs| runs.values().filter_map(|run| run.failure.as_ref()).any(is_lacking));
        if lacking.is_some()
            && let [channel] = group
            && let Some((nearer, found)) = recall_across_moves(shared, channel.id, after, upto).await
        {
            after = nearer;
            runs = Some(found);
        }
        // One view over its budget spoils the answer for all, so find it by halves.
        if runs.is_none() && group.len() > 1 && shared.age(after) < RETENTION {
            groups.extend(group.chunks(group.len().div_ceil(2)));
            continue;
        }
        let recalled =
            runs.iter().flat_map(|runs| runs.values()).flat_map(|run| &run.changes).map(|(_, rows)| rows.len());
        let (bytes, mut memory) = (recalled.sum::<usize>(), shared.memory.main.claim());
        if memory.resize_patiently(bytes.saturating_sub(SMALL_RECALL_BYTES)).await.is_err() {
            // Those who wanted these changes get a snapshot, which they can share.
            runs = None;
        }
        drop(memory);
        for channel in group {
            let mut state = channel.state();
            match &mut runs {
                Some(runs) => {
                    state.ring.prepend(runs.remove(&channel.id).unwrap_or_default(), after, upto);
                    state.spared_until = Instant::now() + SPARING;
                    let bytes = state.ring.bytes();
                    state.ring_memory.force(bytes);
                }
                None => state.ring.lose(after),
            }
            state.changes_wanted = None;
            drop(state);
            channel.recalled.send_replace(());
        }
    }
}

/// For a view that has moved since `after`: gives its changes up to `upto`, from as far back as any one pool has them,
/// and the epoch after which they begin. The next recall finds the rest in the pool that it was in before.
async fn recall_across_moves(
    shared: &Shared,
    view: ViewId,
    mut after: Epoch,
    upto: Epoch,
) -> Option<(Epoch, BTreeMap<ViewId, Run>)> {
    let others: Vec<_> = shared.visible.borrow().others.keys().cloned().collect();
    let anywhere = shared.uplink.among(others.into_iter().chain([DEFAULT_POOL.into()]));
    while after < upto {
        let asked = timeout(FORMER_POOL_WAIT_MAX, ask_changes(&anywhere, [view].into_iter().collect(), after, upto));
        if let Ok((Some(runs), _)) = asked.await
            && runs.values().all(|run| run.failure.is_none())
        {
            return Some((after, runs));
        }
        after = Epoch((after.0 + upto.0).div_ceil(2));
    }
    None
}
