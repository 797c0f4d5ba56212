//! Pulls the changes of the watched views from the workers of one team, and publishes them an epoch at a time.
//!
//! The question for the next epoch is already with the workers while they compute it, so its changes take one trip to
//! get here. A gateway that has fallen behind asks for several epochs at once. The loop also runs with nothing watched,
//! since it is how a gateway learns that an epoch has been computed.
//!
//! A round's answers are bounded in bytes. A view whose changes do not fit falls behind alone, until `backlog` has read them.
//!
//! A view has one ring, however many teams and twins compute it. Each of them is asked for every epoch. The one that has
//! an epoch first adds it, and the others are compared with that. So a twin adds an epoch only after its earlier ones
//! have been compared.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{CatalogVersion, Epoch, TeamId, ViewId, ViewSet};
use freshet_uplink::{Cluster, Uplink};
use futures::stream::{self, FuturesUnordered};
use futures::{Stream, StreamExt};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::backlog::Backlog;
use crate::changes::Runs;
use crate::channel::{Channel, Shape, State};
use crate::readable::Skips;
use crate::{Route, Shared, Version, changes, disagreement, lock};

/// Bounds the size of a round's answers when the gateway is behind.
const ROUND_EPOCHS_MAX: u64 = 32;
/// A round's answers take at most one in so many of the budget's bytes.
const ROUND_SHARE: usize = 8;
/// How many views' backlogs are read from one team at a time. Each takes two or more questions to every worker.
const BACKLOGS_READ_MAX: usize = 8;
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

#[derive(Default)]
pub(crate) struct Channels(Mutex<Watched>);

#[derive(Default)]
struct Watched {
    /// Each with when it last had a subscriber.
    channels: BTreeMap<ViewId, (Arc<Channel>, Instant)>,
    /// The catalog that their routes are from.
    routed_by: Arc<Version>,
    /// The views and keyed tables whose replicas have disagreed, until the status shows that they are stopped.
    disagreements: BTreeMap<ViewId, Failure>,
}

impl Channels {
    pub fn len(&self) -> usize {
        lock(&self.0).channels.len()
    }

    /// Whether the channel is still watched.
    pub fn contains(&self, channel: &Arc<Channel>) -> bool {
        lock(&self.0).channels.get(&channel.id).is_some_and(|(watched, _)| Arc::ptr_eq(watched, channel))
    }

    /// Frees the bases that nobody is reading, and whose subscribers have had their turn.
    pub fn forget_idle_bases(&self) {
        for (channel, _) in lock(&self.0).channels.values() {
            let mut state = channel.state();
            let is_served = state.unserved_base_bytes == 0;
            state.base.take_if(|(base, read)| {
                is_served && read.elapsed() > RING_AGE_MIN && base.as_ref().is_ok_and(|it| Arc::strong_count(it) == 1)
            });
        }
    }

    pub fn disagreements(&self) -> Vec<Failure> {
        lock(&self.0).disagreements.values().cloned().collect()
    }

    pub fn forget_disagreement(&self, view: ViewId) {
        lock(&self.0).disagreements.remove(&view);
    }
}

impl Shared {
    /// The view or keyed table is watched from the next round on. It misses the one under way, which is recalled if anybody needs it.
    /// `version` is the catalog in which it was found.
    pub fn watch(&self, version: &Arc<Version>, source: Source) -> Arc<Channel> {
        let id = source.changes_id().expect("late rows are not watched");
        self.reroute(version);
        let (mut watched, now) = (lock(&self.channels.0), Instant::now());
        let Watched { channels, routed_by, disagreements } = &mut *watched;
        // It may have been resumed or moved since it ended. If not, the workers will end the new channel too.
        if channels.get(&id).is_some_and(|(channel, _)| channel.state().ring.end().is_some()) {
            channels.remove(&id);
        }
        let (channel, used) = channels.entry(id).or_insert_with(|| {
            let route = Route::of(&routed_by.catalog, source);
            self.note_use_of_teams(&route);
            let visible = self.visible.borrow();
            let unbuilt = if route.is_default_team() { visible.default.clone() } else { self.nothing.clone() };
            let shown = route.readable(&visible).unwrap_or(unbuilt);
            let (name, columns) = version.catalog.describe(source.into());
            let view = version.catalog.views.get(&id);
            let key = view.and_then(|view| view.materialized.as_ref()?.key.clone());
            let created = view.map_or(CatalogVersion(0), |view| view.created);
            (Channel::new(id, created, Shape::new(name, columns, key), route, shown, &self.memory).into(), now)
        });
        *used = now;
        disagreements.get(&id).into_iter().for_each(|failure| channel.state().ring.fail(failure.clone()));
        channel.clone()
    }

    /// Gives the watched views the routes of this catalog, unless they have those of a newer one.
    pub fn reroute(&self, version: &Arc<Version>) {
        let mut watched = lock(&self.channels.0);
        let catalog = &version.catalog;
        if catalog.version <= watched.routed_by.catalog.version {
            return;
        }
        for (id, (channel, _)) in &watched.channels {
            let source = Source::View(*id);
            let route = Route::of(catalog, source);
            let mut state = channel.state();
            if !catalog.views.contains_key(id) {
                // Its teams would say so too, but they may be far behind or without workers.
                if !state.route.is_default_team() {
                    state.ring.fail(Failure::dropped(*id));
                    self.recall.reroute();
                }
            } else if route != Route::of(&watched.routed_by.catalog, source) {
                self.note_use_of_teams(&route);
                self.note_use_of_teams(&state.route);
                state.route = route;
                self.recall.reroute();
            }
        }
        watched.routed_by = version.clone();
    }

    /// Ends a view whose replicas disagree, whether or not it is watched.
    pub fn note_disagreement(&self, failure: Failure) {
        let Watched { channels, disagreements, .. } = &mut *lock(&self.channels.0);
        if let Some((channel, _)) = channels.get(&failure.view) {
            channel.state().ring.fail(failure.clone());
            self.recall.reroute();
        }
        disagreements.entry(failure.view).or_insert(failure);
    }

    /// A team will say no more of a view.
    pub fn note_stopped(&self, team: &TeamId, failure: Failure) {
        if let Some((channel, _)) = lock(&self.channels.0).channels.get(&failure.view) {
            self.drop_server(&mut channel.state(), team, failure);
        }
    }

    /// The view ends unless another team serves it. If the failure says that it is elsewhere, the catalog will tell where.
    pub fn drop_server(&self, state: &mut State, team: &TeamId, failure: Failure) {
        if state.route.server(team).is_none() || failure.is_elsewhere() {
            return;
        }
        match state.route.without(team) {
            Some(route) => state.route = route,
            None => state.ring.fail(failure),
        }
        self.recall.reroute();
    }

    fn note_use_of_teams(&self, route: &Route) {
        if !route.is_default_team() {
            self.visible.send_if_modified(|visible| !std::mem::replace(&mut visible.uses_teams, true));
        }
    }
}

/// What one team has said of the epochs after `after`, up to `sealed`.
struct Round<'a> {
    team: &'a TeamId,
    after: Epoch,
    sealed: Sealed,
    asked: ViewSet,
    runs: Runs,
    /// For the views that fall behind in this round.
    backlogs: Vec<Backlog>,
}

pub(crate) async fn run(shared: &Shared, team: &TeamId) {
    let (uplink, mut history) = (shared.uplink.among([team.clone()]), History::default());
    let turns = Semaphore::new(BACKLOGS_READ_MAX);
    // Holds each watched view at most once.
    let mut backlogs = FuturesUnordered::new();
    let [first, second] = Twin::BOTH.map(|twin| rounds(shared, team, twin));
    let mut rounds = std::pin::pin!(stream::select(first, second));
    loop {
        tokio::select! {
            biased;
            Some(()) = backlogs.next() => {}
            Some(mut round) = rounds.next() => {
                publish(shared, &mut round, &mut history);
                backlogs.extend(round.backlogs.into_iter().map(|backlog| backlog.catch_up(shared, &uplink, &turns)));
            }
        }
    }
}

/// How far one replica has been read.
struct Position {
    read: Sealed,
    /// The newest epoch that all its workers have finished.
    done: Epoch,
}

/// The rounds of one of a team's twins, whenever that is open. Each must be published before the next is asked for.
fn rounds<'a>(shared: &'a Shared, team: &'a TeamId, twin: Twin) -> impl Stream<Item = Round<'a>> {
    stream::unfold(None, move |mut position: Option<Position>| async move {
        let replica = Replica { team: team.clone(), twin };
        let uplink = shared.uplink.only(replica.clone());
        // A restored cluster replays epochs that no gateway is told of, so the first round waits for the oldest known one.
        let oldest_known = |cluster: &Cluster| cluster.at_or_after(Epoch(0)).map_or(Epoch(0), |oldest| oldest.epoch);
        loop {
            let mut position = match position.take() {
                Some(position) => position,
                None => {
                    let done = uplink.until(|it| Some(it.computed_by(&replica)?.max(oldest_known(it)))).await;
                    Position { read: published(shared, team), done }
                }
            };
            let round = tokio::select! {
                biased;
                round = next_round(shared, &uplink, team, &mut position) => round,
                () = uplink.until(|cluster| cluster.computed_by(&replica).is_none().then_some(())) => None,
            };
            if let Some(round) = round {
                position.read = round.sealed.clone();
                return Some((round, Some(position)));
            }
        }
    })
}

fn published(shared: &Shared, team: &TeamId) -> Sealed {
    shared.visible.borrow().of(team).unwrap_or(shared.nothing.clone())
}

/// Asks one replica for its next epochs. `None` if it no longer has those, and its twin has given them.
async fn next_round<'a>(
    shared: &Shared,
    uplink: &Uplink,
    team: &'a TeamId,
    Position { read, done }: &mut Position,
) -> Option<Round<'a>> {
    let views = if read.epoch == Epoch(0) { ViewSet::default() } else { askable(shared, team, read) };
    let reach = match published(shared, team).epoch {
        _ if !views.is_empty() => Epoch(read.epoch.0 + ROUND_EPOCHS_MAX).min(*done),
        // Its twin may be reading views that are too new to be asked for here, and those must miss no epoch.
        published if published > read.epoch => published.min(*done),
        _ => *done,
    };
    let upto = reach.max(read.epoch.next());
    let after = if views.is_empty() { Epoch(upto.0 - 1) } else { read.epoch };
    let bytes_max = shared.answer_bytes_max(std::slice::from_ref(team), ROUND_SHARE);
    let runs;
    (runs, *done) = changes::ask(uplink, views.clone(), after, upto, bytes_max).await;
    let sealed = uplink.until(|cluster| cluster.at_or_after(upto)).await;
    Some(match runs {
        Some(runs) if sealed.epoch == upto => Round { team, after, sealed, asked: views, runs, backlogs: Vec::new() },
        _ if published(shared, team).epoch > read.epoch => return None,
        // We were away for longer than the cluster remembers. Each subscriber recalls what it can of the gap.
        _ => {
            tracing::warn!(%team, %after, "fell behind the changes that the workers retain");
            let sealed = uplink.until(|cluster| cluster.at_or_after(*done)).await;
            let after = Epoch(sealed.epoch.0 - 1);
            (_, *done) = changes::ask(uplink, ViewSet::default(), after, sealed.epoch, 0).await;
            let skips = Skips::of(&uplink.cluster(), team, after, sealed.epoch);
            let runs = Runs { team: team.clone(), skips, by_view: BTreeMap::new() };
            Round { team, after, sealed, asked: ViewSet::default(), runs, backlogs: Vec::new() }
        }
    })
}

/// The watched views that every worker of the team knows of and that have not ended.
fn askable(shared: &Shared, team: &TeamId, visible: &Sealed) -> ViewSet {
    let watched = lock(&shared.channels.0);
    let live = |channel: &Channel| {
        let state = channel.state();
        let is_known = state.route.server(team).is_some_and(|server| server.since <= visible.catalog.version);
        is_known && state.ring.end().is_none()
    };
    watched.channels.iter().filter(|(_, (channel, _))| live(channel)).map(|(id, _)| *id).collect()
}

/// Brings the team's rings to the epoch and only then shows it, all under the lock that a new channel needs.
fn publish(shared: &Shared, round: &mut Round, history: &mut History) {
    let (now, sealed) = (Instant::now(), round.sealed.clone());
    let (old, recent) = history.push(sealed.epoch, now);
    let mut watched = lock(&shared.channels.0);
    let Watched { channels, disagreements, .. } = &mut *watched;
    let memory = &shared.memory.main;
    let bytes_max = RING_BYTES_MAX.min(RINGS_BYTES_MAX.min(memory.capacity() / 4) / channels.len().max(1));
    let is_overdrawn = memory.claimed() > memory.capacity();
    // The workers have what a ring lets go, but a live query can't do without its room.
    let unspared_bytes_max = if shared.live.has_waiting_step() { 0 } else { bytes_max };
    let (mut is_any_behind, mut is_any_advanced) = (false, false);
    channels.retain(|id, (channel, used)| {
        let mut state = channel.state();
        if Arc::strong_count(channel) > 1 + state.catching_up.len() {
            *used = now;
        }
        if let Err(Disagreement) = extend_ring(shared, channel, &mut state, round) {
            let failure = disagreement::failure(shared, channel, round.team, round.after);
            state.ring.fail(disagreements.entry(*id).or_insert(failure).clone());
            shared.recall.reroute();
        }
        // A view that has ended is never behind.
        let reached = if state.ring.end().is_some() { sealed.epoch } else { state.ring.head() };
        if state.shown.epoch < sealed.epoch {
            // Changes that came late are recent to their subscribers, however long ago the feed passed their epochs.
            state.late_additions.retain(|(added, _)| now <= *added + RING_AGE_MIN);
            let late = state.late_additions.front().map_or(state.ring.head(), |(_, after)| *after);
            let (old, recent) = (old.min(late), recent.min(late));
            if now >= state.spared_until {
                state.ring.trim(old, recent, unspared_bytes_max);
            } else if is_overdrawn {
                state.ring.trim(old, recent, bytes_max);
            }
            state.claim_ring();
            state.recent = recent;
            state.arrangements.forget_unused(now);
            state.base.take_if(|(_, read)| now > *read + BASE_AGE_MAX);
            let shown = if reached == sealed.epoch { sealed.clone() } else { state.shown.clone() };
            is_any_advanced |= shown.epoch == sealed.epoch;
            state.show(shown);
        }
        is_any_behind |= state.shown.epoch < sealed.epoch;
        now < *used + LINGER
    });
    shared.visible.send_if_modified(|visible| {
        let is_new = visible.of(round.team).is_none_or(|shown| shown.epoch < sealed.epoch);
        if is_new {
            visible.publish(round.team, sealed);
            visible.uses_teams |= is_any_behind;
        }
        visible.publications += u64::from(!is_new && is_any_advanced);
        is_new || is_any_advanced
    });
}

/// A team has given other changes of a view than the team that was first.
struct Disagreement;

/// Adds what is new in a round to a view's ring, and compares the rest with what is there.
fn extend_ring(
    shared: &Shared,
    channel: &Arc<Channel>,
    state: &mut State,
    round: &mut Round,
) -> Result<(), Disagreement> {
    let Some(server) = state.route.server(round.team).filter(|_| state.ring.end().is_none()) else { return Ok(()) };
    let (after, upto) = (round.after, round.sealed.epoch);
    if !round.asked.contains(channel.id) {
        // A team that is still building a view which others have served all along has nothing to show of it.
        let takes_part = server.since == channel.created || server.since <= round.sealed.ready_in(round.team);
        if takes_part && state.ring.head() < upto {
            state.ring.skip_to(upto, &round.runs.skips);
        }
        return Ok(());
    }
    let mut run = round.runs.take(channel.id);
    if let Some(failure) = run.failure.take() {
        shared.drop_server(state, round.team, failure);
        return Ok(());
    }
    if run.is_left_out || state.ring.head() < after && !state.catching_up.is_empty() {
        if state.ring.head() < upto {
            round.backlogs.extend(Backlog::begin(round.team, channel, &mut state.catching_up));
        }
        return Ok(());
    }
    if state.ring.head() < after {
        state.ring.skip_to(after, &run.skips);
    }
    if !state.ring.agrees_with(&run, after, upto) {
        return Err(Disagreement);
    }
    if state.ring.head() < upto {
        state.ring.append(run, upto);
    }
    Ok(())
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
