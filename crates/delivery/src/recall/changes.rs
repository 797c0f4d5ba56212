//! Extends rings into the past, for subscribers who resume or have fallen behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_limits::Claim;
use freshet_protocol::results::Failure;
use freshet_protocol::{Epoch, ViewId};
use freshet_uplink::Uplink;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::Instant;

use super::{Queue, Recaller, former_teams, rounds};
use crate::Shared;
use crate::changes::{self, Runs, Survey};
use crate::channel::Channel;
use crate::ring::Run;

/// Each goes to every worker, and shares their time with the epochs.
const QUESTIONS_IN_FLIGHT_MAX: usize = 8;
/// How long recalled changes are kept for those who wanted them.
pub(crate) const SPARING: Duration = Duration::from_secs(3);
/// Bounds the size of an answer. A reader who is further behind needs several recalls, the newest epochs first.
const RECALL_EPOCHS_MAX: u64 = 64;
/// So much is taken however full the budget is. It is about what a newly watched view has missed.
const SMALL_RECALL_BYTES: usize = 64 * 1024;
/// The answers to one question take at most one in so many of the budget's bytes. Larger views are read in pages.
pub(super) const ANSWERS_SHARE: usize = 32;
/// How long the workers keep changes, unless a view is over its budget.
pub(crate) const RETENTION: Duration = Duration::from_secs(60);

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
        let is_retained = |epoch| !shared.uplink.cluster().has_aged(epoch, RETENTION);
        let reach = if is_retained(after) { upto.0.saturating_sub(RECALL_EPOCHS_MAX) } else { 0 };
        let mut after = after.max(Epoch(reach));
        let views = group.iter().map(|channel| channel.id).collect();
        let asked =
            changes::ask(&recaller.uplink, views, after, upto, shared.answer_bytes_max(&recaller.teams, ANSWERS_SHARE));
        let Some((mut runs, _)) = recaller.unless_rerouted(group, asked).await else {
            group.iter().for_each(|channel| finish(channel));
            continue;
        };
        // A team that lacks a view does not end it. The feeds know whether another team has it.
        let is_lacking = |failure: &Failure| failure.is_elsewhere() || recaller.teams.len() > 1;
        let lacking = runs.take_if(|runs| {
            runs.by_view.values().filter_map(|run| run.failure.as_ref()).any(is_lacking)
                || group.iter().any(|channel| !channel.state().ring.can_prepend(&runs.skips, after, upto))
        });
        if lacking.is_some()
            && let [channel] = group
        {
            match recaller.unless_rerouted(group, former_teams::recall(shared, channel, after, upto)).await {
                Some(Some((nearer, found))) => (after, runs) = (nearer, Some(found)),
                Some(None) => {}
                // It had just been forked off. Its new team is waited for, however long that takes over the epoch.
                None => {
                    finish(channel);
                    continue;
                }
            }
        }
        // One view over its budget spoils the answer for all, so find it by halves.
        if runs.is_none() && group.len() > 1 && is_retained(after) {
            groups.extend(group.chunks(group.len().div_ceil(2)));
            continue;
        }
        let recalled =
            runs.iter().flat_map(|runs| runs.by_view.values()).flat_map(|run| &run.changes).map(|(_, rows)| rows.len());
        let (bytes, mut memory) = (recalled.sum::<usize>(), shared.memory.main.claim());
        if !shared.memory.grow_for_view(&mut memory, bytes.saturating_sub(SMALL_RECALL_BYTES)).await
            && let Some(Runs { team, by_view, .. }) = &mut runs
        {
            for run in by_view.values_mut() {
                run.unheld = run.changes.drain(..).map(|(epoch, _)| (epoch, team.clone())).collect();
            }
        }
        let mut left_out = Vec::new();
        for channel in group {
            match runs.as_mut().map(|runs| runs.take(channel.id)) {
                Some(run) if run.is_left_out => left_out.push(channel),
                run => deliver(channel, run, after, upto),
            }
        }
        drop(memory);
        let Some(uplink) = runs.map(|runs| shared.uplink.among([runs.team])) else { continue };
        for channel in left_out {
            let read = read_in_pages(shared, &uplink, channel.id, after, upto);
            match recaller.unless_rerouted(std::slice::from_ref(channel), read).await {
                Some(Some((run, _memory))) => deliver(channel, Some(run), after, upto),
                Some(None) => deliver(channel, None, after, upto),
                None => finish(channel),
            }
        }
    }
}

/// A view's changes of `after + 1 ..= upto`, and the memory that they take. `None` if they are gone or could never fit.
async fn read_in_pages(
    shared: &Shared,
    uplink: &Uplink,
    view: ViewId,
    after: Epoch,
    upto: Epoch,
) -> Option<(Run, Claim)> {
    loop {
        let survey = Survey::take(uplink, view, after, upto).await?;
        if survey.run.failure.is_some() || survey.sizes.values().any(|bytes| *bytes > shared.memory.epoch_bytes_max()) {
            return None;
        }
        let mut memory = shared.memory.main.claim();
        if !shared.memory.grow_for_ring(&mut memory, survey.bytes()).await {
            return Some((survey.leave_unread(), memory));
        }
        if let Some(run) = survey.read(uplink, &memory).await {
            return Some((run, memory));
        }
    }
}

/// Adds the changes of `after + 1 ..= upto` to a view's ring. Without them, those who wanted them get a snapshot.
fn deliver(channel: &Channel, run: Option<Run>, after: Epoch, upto: Epoch) {
    let mut state = channel.state();
    match run {
        // The ring has begun anew with another team's changes. Those who wait ask again.
        Some(run) if !state.ring.can_prepend(&run.skips, after, upto) => {}
        Some(run) => {
            state.ring.prepend(run, after, upto);
            state.spared_until = Instant::now() + SPARING;
            state.claim_ring();
        }
        None => state.ring.lose(after),
    }
    drop(state);
    finish(channel);
}

/// Wakes the subscribers who wait for a view's recall. Those who still lack changes ask again.
fn finish(channel: &Channel) {
    channel.state().changes_wanted = None;
    channel.recalled.send_replace(());
}
