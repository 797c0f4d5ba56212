//! A subscriber's cursor: the epoch that it holds of all its views.
//!
//! Each message takes it from there to the newest epoch shown, in one step and for all views together. The cursor moves
//! only when a message is handed out, so every future here is safe to cancel.

mod deltas;
mod handover;
mod members;
mod snapshots;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_limits::Budget;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::{Failure, Source, ViewError};
use freshet_protocol::row_filters::RowFilterId;
use freshet_protocol::{Epoch, Name, PublicEpoch};
use freshet_uplink::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::deltas::{DEFERRAL_DELAY, Prepared};
use self::handover::Handover;
use crate::channel::Channel;
use crate::delta::Filter;
use crate::live::{Following, Need};
use crate::origin::{Origin, Renewal};
use crate::pacer::{TURN_GAP_MAX, Ticket};
use crate::polls::RoomWait;
use crate::ring::End;
use crate::{Body, InError, Message, Reason, Shared};

/// After this long without news, the next turn brings a `progress`: so within a second of the last message.
const QUIET_MAX: Duration = Duration::from_millis(950).saturating_sub(TURN_GAP_MAX);
/// Even a poller that does not want to wait for news waits this long for what is only being recalled.
const RECALL_WAIT_MAX: Duration = Duration::from_secs(5);
/// But she waits only this long for workers that are known to be away.
const STALL_WAIT_MAX: Duration = Duration::from_secs(1);
/// A stream that has not been looked at for this long may have to recall what it has missed.
const ABSENCE_MIN: Duration = Duration::from_secs(1);
/// For the coordinator to confirm a drop. The subscriber gets her `progress` in time all the same, and it is asked again.
const CONFIRM_WAIT_MAX: Duration = Duration::from_millis(100);
#[derive(Clone)]
pub(crate) struct Followed {
    /// As the subscriber asked for it.
    pub name: Name,
    /// Of the view, or of what the live query reads. It sets the pace.
    pub channel: Arc<Channel>,
    pub live: Option<Following>,
    pub filter: Filter,
}

impl Followed {
    /// The channel whose rows the subscriber is sent.
    pub fn output(&self) -> &Arc<Channel> {
        self.live.as_ref().map_or(&self.channel, |live| &live.output)
    }

    /// A signal to wait for, if it is a live query that has yet to compute what is needed.
    fn provide(&self, need: Need) -> Option<watch::Receiver<()>> {
        self.live.as_ref()?.provide(need)
    }

    fn end(&self) -> Option<End> {
        let of_source = self.channel.state().ring.end().cloned();
        of_source.or_else(|| self.live.as_ref()?.output.state().ring.end().cloned())
    }
}

pub struct Subscription {
    shared: Arc<Shared>,
    followed: Box<[Followed]>,
    /// `None` if it only has to tell of its end, or is part of a [`Handover`].
    origin: Option<Box<Origin>>,
    position: Position,
    /// Why it is [`Position::Over`].
    farewell: Option<Reason>,
    /// The client holds this epoch, which is not of this log. She is told of no other before her snapshot.
    lost: Option<PublicEpoch>,
    /// The epoch that its live queries are being brought to. If it went for the newest whenever it woke, a subscriber who
    /// takes longer than an epoch to get her turn would never find them there.
    target: Option<Sealed>,
    every: Duration,
    /// When the last message was handed out, or else when the subscription began.
    spoke: Instant,
    /// After each message a stream waits for its turn, and first until this time.
    resting_until: Option<Instant>,
    /// When a stream last looked for something to say.
    looked: Instant,
    /// A reader who has been away is not told of `progress` before this, while what she missed is being recalled. She
    /// might otherwise go away with that each time, and never get her rows.
    recalling_until: Instant,
    /// Since when there has been no room for its next delta.
    cramped_since: Option<Instant>,
    /// Since when a poller's earlier calls have had no room for a deferred part. Her next prepared delta takes this over.
    deferred_since: Option<Instant>,
    /// Its next delta, if that waits for a deferred part.
    prepared: Option<Box<Prepared>>,
    /// Its last delta was such a one, or had all that a live query computes at a time. Those may have one epoch each, so one
    /// who took turns for them would never catch up.
    was_cut_short: bool,
    /// Its views' rows do not fit into the gateway, so its next snapshot is relayed from the workers.
    needs_relay: bool,
    /// Spares her the snapshot while she is stranded by a swap of schemas, or by a change in a policy's subquery.
    handover: Option<Box<Handover>>,
    subqueries: Option<Box<members::Subqueries>>,
    ticket: Ticket,
}

#[derive(Clone, Copy)]
enum Position {
    /// The client says that it holds this epoch, which we have not yet reached or checked.
    Resuming(Epoch),
    /// The client holds nothing, and needs a snapshot.
    Empty,
    /// The client holds this epoch, from which no delta leads on. It is told of progress until it has its snapshot.
    Stranded(Epoch),
    /// The client came back with this epoch, and has not been taken further yet.
    Resumed(Epoch),
    Holding(Epoch),
    /// It came back to a view that was dropped or stopped after this epoch.
    Over(Epoch),
    Ended(Epoch),
}

enum Step {
    Say(Epoch, Body),
    /// The position changed: look again.
    Again,
    /// There is nothing to say before the next turn.
    Idle,
    /// Something is being recalled from the workers.
    Lacking(watch::Receiver<()>),
}

impl Subscription {
    pub(crate) fn new(
        shared: Arc<Shared>,
        followed: Box<[Followed]>,
        origin: Option<Box<Origin>>,
        after: Option<Epoch>,
        every: Duration,
    ) -> Self {
        shared.subscribers.fetch_add(origin.is_some().into(), Relaxed);
        let position = after.map_or(Position::Empty, Position::Resuming);
        let ticket = shared.pacer.line_up();
        Subscription {
            shared,
            followed,
            origin,
            position,
            farewell: None,
            lost: None,
            target: None,
            every,
            spoke: Instant::now(),
            resting_until: None,
            looked: Instant::now(),
            recalling_until: Instant::now(),
            cramped_since: None,
            deferred_since: None,
            prepared: None,
            was_cut_short: false,
            needs_relay: false,
            handover: None,
            subqueries: None,
            ticket,
        }
    }

    /// One that only tells of its end.
    pub(crate) fn over(shared: Arc<Shared>, last: Epoch, reason: Reason) -> Self {
        let mut subscription = Subscription::new(shared, Box::default(), None, None, Duration::ZERO);
        (subscription.position, subscription.farewell) = (Position::Over(last), Some(reason));
        subscription
    }

    /// The client holds an epoch that the store has lost. Its number is in the gap after `before_gap`.
    pub(crate) fn come_from_lost_epoch(&mut self, lost: PublicEpoch, before_gap: Epoch) {
        (self.lost, self.position) = (Some(lost), Position::Stranded(before_gap.next()));
        if self.shared.uplink.cluster().sealed_epoch() <= Some(before_gap) {
            self.shared.uplink.consent_to_rest(false);
        }
    }

    /// The client wants a snapshot of the epoch that she holds, or of a later one.
    pub(crate) fn start_over(&mut self, held: Epoch) {
        self.position = Position::Stranded(held);
    }

    /// The epoch to resume after, unless the client holds nothing.
    pub fn held(&self) -> Option<PublicEpoch> {
        self.epoch().map(|epoch| self.public(epoch))
    }

    fn public(&self, epoch: Epoch) -> PublicEpoch {
        self.lost.unwrap_or_else(|| self.shared.uplink.public(epoch))
    }

    fn epoch(&self) -> Option<Epoch> {
        match self.position {
            Position::Empty | Position::Over(_) => None,
            Position::Resuming(epoch)
            | Position::Stranded(epoch)
            | Position::Resumed(epoch)
            | Position::Holding(epoch)
            | Position::Ended(epoch) => Some(epoch),
        }
    }

    /// Of its views, in the order named. None if it only has to tell of its end, nor of those that are unfit.
    pub fn shapes(&self) -> impl Iterator<Item = &crate::Shape> {
        self.followed.iter().map(|followed| &*followed.output().shape)
    }

    /// The budget that holds its messages. A reader who stalls on one must heed [`Budget::eviction`].
    pub fn memory(&self) -> &Budget {
        &self.shared.memory.main
    }

    /// The next message of a stream, or `None` after its `end`.
    pub async fn next(&mut self) -> Option<Message> {
        if let Some(rested) = self.resting_until {
            if rested > self.spoke {
                Box::pin(sleep_until(rested)).await;
            }
            self.wait(None).await;
            self.resting_until = None;
        }
        loop {
            self.note_absence();
            let shown = self.target.clone().unwrap_or_else(|| self.shown());
            let recalled = match self.step(shown.clone()).await? {
                Step::Say(epoch, body) => return Some(self.say(epoch, body, &shown)),
                Step::Again => continue,
                Step::Idle => None,
                Step::Lacking(recalled) => Some(recalled),
            };
            if let Some(epoch) = self.epoch()
                && self.spoke.elapsed() >= QUIET_MAX.max(self.every)
                && (recalled.is_none() || self.looked >= self.recalling_until)
                && self.shared.uplink.cluster().sealed_epoch() >= Some(epoch)
            {
                return Some(self.say(epoch, Body::Progress, &shown));
            }
            self.wait(recalled).await;
        }
    }

    /// The longer a reader has been away, the longer a recall may take. Her own rest may delay `progress` only a little.
    fn note_absence(&mut self) {
        let now = Instant::now();
        let absence = now - std::mem::replace(&mut self.looked, now);
        if absence > ABSENCE_MIN {
            let wait = (absence.saturating_sub(self.every) / 4).clamp(QUIET_MAX, RECALL_WAIT_MAX);
            self.recalling_until = now + wait;
        }
    }

    /// For a poller: the next message that is not `progress`, if there is one within `wait`.
    pub async fn poll(&mut self, wait: Duration) -> Option<Message> {
        self.keep_queries(false);
        let shown = self.shown().epoch;
        self.resume_room_wait();
        let mut room_wait = self.room_wait();
        let had_waited = !room_wait.is_none();
        let message = self.poll_for_news(wait, &mut room_wait).await;
        if message.is_none() && (had_waited || !room_wait.is_none()) {
            self.shared.room_waits.keep(self.poller(), room_wait);
        }
        let is_up_to_date = match self.position {
            Position::Resumed(held) | Position::Holding(held) => held >= shown,
            Position::Empty | Position::Stranded(_) => false,
            Position::Resuming(_) | Position::Over(_) | Position::Ended(_) => true,
        };
        self.keep_queries(!is_up_to_date);
        message
    }

    /// It is the same for the calls that ask for the same delta.
    fn poller(&self) -> u64 {
        let followed = self.followed.iter().map(|Followed { channel, live, filter, .. }| {
            (channel.id, live.as_ref().map(|live| live.definition()), &filter.columns, &filter.values)
        });
        foldhash::quality::FixedState::default().hash_one((self.epoch(), followed.collect::<Vec<_>>()))
    }

    fn room_wait(&self) -> RoomWait {
        let part = self.prepared.as_ref().map(|prepared| prepared.since).or(self.deferred_since);
        RoomWait { whole: self.cramped_since, part }
    }

    /// Goes on with the wait for room in which a poller's last call ended.
    fn resume_room_wait(&mut self) {
        let waits = &self.shared.room_waits;
        let Some((wait, left)) = (!waits.is_empty()).then(|| waits.get(self.poller())).flatten() else { return };
        self.deferred_since = wait.part;
        // However long she was away, she is offered her delta one view at a time before she gets a snapshot.
        self.cramped_since = wait.whole.map(|since| {
            if left - since < DEFERRAL_DELAY { since.max(Instant::now() - DEFERRAL_DELAY) } else { since }
        });
    }

    /// Keeps a poller's live queries for her next call. If more `is_owed` to her, so are the changes that she needs.
    fn keep_queries(&self, is_owed: bool) {
        for live in self.followed.iter().filter_map(|followed| followed.live.as_ref()) {
            self.shared.live.keep_for_poller(live, is_owed);
            if let (true, Position::Resumed(held) | Position::Holding(held)) = (is_owed, self.position) {
                live.keep_changes_for_poller(held);
            }
        }
    }

    /// `room_wait` is kept up to date for her next call.
    async fn poll_for_news(&mut self, wait: Duration, room_wait: &mut RoomWait) -> Option<Message> {
        let (start, held) = (Instant::now(), self.held());
        loop {
            let shown = self.target.clone().unwrap_or_else(|| self.shown());
            let recalled = match self.step(shown.clone()).await? {
                Step::Say(epoch, body) => match self.say(epoch, body, &shown) {
                    Message { body: Body::Progress, .. } => continue,
                    // It never saw the progress in between.
                    mut message => {
                        if let (Body::Delta { after, .. }, Some(held)) = (&mut message.body, held) {
                            *after = held;
                        }
                        return Some(message);
                    }
                },
                Step::Again => continue,
                Step::Idle => None,
                Step::Lacking(recalled) => Some(recalled),
            };
            // If she has waited in vain and her snapshot is not ready either, her next call must not wait again.
            if !matches!(self.position, Position::Stranded(_)) {
                *room_wait = self.room_wait();
            }
            let patience = match recalled {
                None => wait,
                Some(_) if self.is_stalled() => wait.max(STALL_WAIT_MAX),
                Some(_) => wait.max(RECALL_WAIT_MAX),
            };
            timeout_at(start + patience, self.wait(recalled)).await.ok()?;
        }
    }

    /// Whether what she lacks waits for workers that are away, or for memory that others hold.
    fn is_stalled(&self) -> bool {
        self.all_followed().any(|followed| {
            let route = followed.channel.state().route.clone();
            route.is_stalled(&self.shared.uplink.cluster())
                || followed.live.is_some() && self.shared.live.has_waiting_step()
        })
    }

    /// Ends the stream for a reason of the caller's.
    pub fn end(&mut self, reason: Reason) -> Message {
        self.say(self.epoch().unwrap_or_default(), Body::End(reason), &self.shown())
    }

    /// The newest epoch that all its views have come to, and that no fork of theirs has skipped.
    fn shown(&self) -> Sealed {
        let (default, foremost) = {
            let visible = self.shared.visible.borrow();
            if !visible.uses_teams {
                return visible.default.clone();
            }
            let teams = visible.others.values().chain([&visible.default]);
            (
                visible.default.clone(),
                teams.cloned().max_by_key(|sealed| sealed.epoch).unwrap_or(visible.default.clone()),
            )
        };
        // A view that has ended keeps the pace of any team, so that its subscribers come to its end.
        let each = self.all_followed().map(|followed| {
            let state = followed.channel.state();
            if state.ring.end().is_some() { foremost.clone() } else { state.shown.clone() }
        });
        let hindmost = each.min_by_key(|shown| shown.epoch).unwrap_or(default);
        let earlier = self.first_unskipped((0..=hindmost.epoch.0).rev()).filter(|epoch| *epoch < hindmost.epoch);
        earlier.and_then(|epoch| self.shared.uplink.cluster().at_or_before(epoch)).unwrap_or(hindmost)
    }

    /// For its turn, or for a recall if that comes first.
    async fn wait(&mut self, recalled: Option<watch::Receiver<()>>) {
        let turn = self.shared.pacer.turn(self.ticket);
        match recalled {
            None => turn.await,
            Some(mut recalled) => tokio::select! {
                biased;
                () = turn => {}
                _ = Box::pin(recalled.changed()) => return,
            },
        }
        self.ticket = self.shared.pacer.line_up();
    }

    fn say(&mut self, epoch: Epoch, body: Body, shown: &Sealed) -> Message {
        self.position = match (&body, self.position) {
            (Body::End(_), _) => Position::Ended(epoch),
            (Body::Progress, stranded @ Position::Stranded(held)) if held == epoch => stranded,
            (_, resuming @ Position::Resuming(_)) => resuming,
            (_, resumed @ Position::Resumed(held)) if held == epoch => resumed,
            _ => Position::Holding(epoch),
        };
        if matches!(self.position, Position::Holding(_)) && !self.row_filters().is_empty() {
            let sealed = self.shared.uplink.cluster().at_or_before(epoch);
            sealed.into_iter().for_each(|at| self.shared.uplink.share_filter_uses(self.row_filters(), at.time));
        }
        self.spoke = Instant::now();
        let is_up_to_date = epoch >= shown.epoch && !matches!(self.position, Position::Stranded(_));
        let was_cut_short = std::mem::take(&mut self.was_cut_short);
        self.resting_until = match body {
            Body::End(_) => None,
            _ if was_cut_short && !is_up_to_date => None,
            // One who rested now would fall further behind with each message.
            Body::Delta { .. } | Body::Progress if !is_up_to_date => Some(self.spoke),
            _ => Some(self.spoke + self.every),
        };
        let lag = if epoch == shown.epoch { self.shared.uplink.lag(shown) } else { self.shared.age(epoch) };
        self.lost.take_if(|_| matches!(body, Body::Snapshot { .. }));
        Message { epoch: self.public(epoch), lag, source_lag: self.source_lag(), body }
    }

    /// As [`Message::source_lag`], for the epoch that the client holds.
    pub fn source_lag(&self) -> Duration {
        // Nothing is known of the sources in a history that a restore has undone.
        let held = self.epoch().filter(|_| self.lost.is_none()).unwrap_or_default();
        self.shared.uplink.source_lag(self.origin.as_ref().map_or(&[], |origin| &origin.fed_tables), held)
    }

    async fn step(&mut self, shown: Sealed) -> Option<Step> {
        self.target = None;
        let is_unchecked = self.origin.as_ref().is_some_and(|origin| origin.checked < shown.catalog.version);
        if is_unchecked && let Some(step) = Box::pin(self.renew()).await {
            return Some(step);
        }
        let has_subqueries = self.origin.as_ref().is_some_and(|origin| !origin.subqueries.is_empty());
        let instead = if has_subqueries { Box::pin(self.follow_subqueries(&shown)).await } else { None };
        let step = match instead {
            Some(step) => step,
            None => self.step_as_planned(shown.clone()).await?,
        };
        // Workers may drop a view before the epoch that does so is shown, and something may have taken its place.
        if let (Step::Say(_, Body::End(Reason::ViewDropped)), Some(_)) = (&step, &self.origin) {
            // They may even know of that version before this gateway does.
            let is_confirmed = Box::pin(self.shared.catalogs.confirm_within(CONFIRM_WAIT_MAX)).await;
            return Some(Box::pin(self.renew()).await.unwrap_or(if is_confirmed { step } else { Step::Idle }));
        }
        if matches!(step, Step::Lacking(_)) && self.followed.iter().any(|followed| followed.live.is_some()) {
            self.target = Some(shown);
        }
        Some(step)
    }

    /// What to do instead of going on, if the catalog has changed what it reads.
    async fn renew(&mut self) -> Option<Step> {
        let held = self.epoch();
        if let Position::Ended(_) = self.position {
            return None;
        }
        let holds_rows = matches!(self.position, Position::Resuming(_) | Position::Resumed(_) | Position::Holding(_));
        let renewal = self.origin.as_mut()?.renew(&self.shared, held, holds_rows).await;
        match (&renewal, self.position) {
            (Renewal::Swapped(new) | Renewal::Refiltered(new), Position::Holding(held)) => {
                self.handover = Handover::new(&self.shared, &self.followed, new, held);
            }
            (Renewal::Unchanged | Renewal::Unknown, _) => {}
            _ => self.handover = None,
        }
        match renewal {
            Renewal::Unchanged => None,
            Renewal::Unknown => Some(Step::Idle),
            Renewal::Refiltered(followed) => {
                (self.followed, self.prepared) = (followed, None);
                if let Position::Holding(held) | Position::Resumed(held) = self.position {
                    self.position = Position::Stranded(held);
                }
                Some(Step::Again)
            }
            Renewal::Replanned(followed) | Renewal::Swapped(followed) => {
                (self.followed, self.prepared, self.subqueries) = (followed, None, None);
                self.position = held.map_or(self.position, Position::Stranded);
                Some(Step::Again)
            }
            Renewal::Ended(reason) => Some(Step::Say(held.unwrap_or(Epoch(1)), Body::End(reason))),
        }
    }

    /// Whether all that it follows can be read at an epoch, and was then defined as it is now.
    fn is_readable_at(&self, at: &Sealed) -> bool {
        let (defined_in, complete_from) =
            self.origin.as_ref().map(|it| (it.defined_in, it.complete_from)).unwrap_or_default();
        let is_readable = |followed: &Followed| followed.channel.state().readable_at(at, complete_from).is_ok();
        at.catalog.version >= defined_in && self.followed.iter().all(is_readable)
    }

    /// Whether one who comes back with this epoch holds the rows that it has there. She says nothing but the epoch, so that
    /// takes that every message and reply which may have named it to her had those rows.
    fn are_her_rows_known(&self, epoch: Epoch) -> bool {
        let cluster = || self.shared.uplink.cluster();
        let Some(at) = cluster().at_or_before(epoch) else { return false };
        let is_ambiguous = |followed: &Followed| {
            let follows_time = followed.live.as_ref().is_some_and(|live| live.follows_time());
            let source = followed.live.as_ref().map_or(Source::View(followed.channel.id), |it| it.definition().source);
            // She may have read a query over `now()` at any moment of a rest.
            follows_time && at.may_rest || cluster().disowned.has_doubt(epoch, source, follows_time)
        };
        !self.followed.iter().any(is_ambiguous)
            && self.row_filters().iter().all(|filter| cluster().has_served(*filter, &at))
            && !self.origin.iter().flat_map(|it| &it.claims).any(|claims| cluster().has_served_other(*claims, &at))
            && self.is_readable_at(&at)
    }

    fn row_filters(&self) -> &[RowFilterId] {
        self.origin.as_ref().map_or(&[], |origin| &origin.row_filters)
    }

    /// Its views and queries, and the subqueries of her policies.
    fn all_followed(&self) -> impl Iterator<Item = &Followed> {
        self.followed.iter().chain(self.origin.iter().flat_map(|origin| &origin.subqueries))
    }

    /// The first of these epochs that none of its rings knows to be skipped.
    fn first_unskipped(&self, epochs: impl Iterator<Item = u64>) -> Option<Epoch> {
        let channels =
            || self.all_followed().flat_map(|it| it.live.iter().map(|live| &live.output).chain([&it.channel]));
        // Mostly the next epoch is in the same run of the same fork.
        let mut suspect = None;
        epochs.map(Epoch).find(|epoch| {
            suspect = suspect.into_iter().chain(channels()).find(|channel| channel.state().ring.is_skipped(*epoch));
            suspect.is_none()
        })
    }

    /// Its queries and filtered views that are in error because they do not fit their relations.
    fn unfit(&self) -> &[InError] {
        self.origin.as_ref().map_or(&[], |origin| &origin.unfit)
    }

    async fn step_as_planned(&mut self, shown: Sealed) -> Option<Step> {
        Some(match self.position {
            Position::Resumed(epoch) if epoch < shown.epoch && !self.unfit().is_empty() => {
                self.position = Position::Stranded(epoch);
                Step::Again
            }
            Position::Resumed(_) | Position::Holding(_) if self.prepared.is_some() => {
                Box::pin(self.begin_prepared()).await
            }
            Position::Resumed(epoch) | Position::Holding(epoch) => self.advance(epoch, shown.epoch).await,
            Position::Empty => Box::pin(self.snapshot(Epoch(1), shown)).await,
            Position::Stranded(least) => Box::pin(self.hand_over_or_snapshot(least, shown)).await,
            Position::Resuming(epoch) if epoch > shown.epoch => Step::Idle,
            Position::Resuming(epoch) => {
                let is_known = self.are_her_rows_known(epoch);
                self.position = if is_known { Position::Resumed(epoch) } else { Position::Stranded(epoch) };
                // From a snapshot of this same epoch she could not resume either, so a poller would get one after another.
                if epoch == shown.epoch && !is_known && self.is_readable_at(&shown) {
                    self.come_from_lost_epoch(self.public(epoch), epoch);
                }
                Step::Again
            }
            Position::Over(last) => Step::Say(last, Body::End(self.farewell.clone()?)),
            Position::Ended(_) => return None,
        })
    }

    /// The error of one of its views, as the subscriber may see it.
    fn in_error(&self, followed: &Followed, error: &Arc<ViewError>) -> InError {
        let is_concealed = self.origin.as_ref().is_some_and(|it| it.concealed_errors.contains(&followed.channel.id));
        InError {
            name: followed.name.clone(),
            error: if is_concealed { error.without_value().into() } else { error.clone() },
        }
    }
}

/// A drop or a stop has no epoch of its own here, so its `end` names the one held, which is certain to be before it.
fn ending(failure: Failure, held: Epoch) -> Step {
    Step::Say(held, Body::End(failure.into()))
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.shared.subscribers.fetch_sub(self.origin.is_some().into(), Relaxed);
    }
}
