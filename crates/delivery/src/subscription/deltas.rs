//! Takes a subscriber from the epoch that she holds to a later one, by a delta of all her views.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::{Epoch, Name};
use freshet_uplink::watch;
use tokio::time::Instant;

use super::{Followed, Position, Step, Subscription, ending};
use crate::channel::{Found, Shortage, State};
use crate::deferred::{self, Unloaded};
use crate::live::Need;
use crate::recall::SPARING;
use crate::ring::{Coverage, End};
use crate::{Body, Deferred, Delta, InError};

/// A subscriber whose next delta has not fitted for this long gets it one view at a time. She may otherwise wait for ever,
/// for memory that the deltas of her own other views hold.
pub(super) const DEFERRAL_DELAY: Duration = Duration::from_secs(2);
/// If there has been no room for this long, and the workers do not keep the changes either, she gets a snapshot.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(10);
/// So she does if there has been no room even for one view's changes for this long. Live queries may hold it for good.
const DEFERRED_WAIT_MAX: Duration = Duration::from_secs(30);

/// A delta of `after + 1 ..= upto`, as [`Body::Delta`] has it.
pub(super) struct Prepared {
    after: Epoch,
    upto: Epoch,
    deltas: VecDeque<(Name, Arc<Delta>)>,
    deferred: VecDeque<(Name, Deferred)>,
    errors: Vec<InError>,
    pub since: Instant,
}

/// What one view's ring has for a range of epochs.
pub(super) enum Taken {
    Changes(Option<Found>),
    Lacking(watch::Receiver<()>),
    /// Nobody has the changes, or a fork has skipped the epoch at which the range begins.
    Lost,
    /// A fork has skipped the epoch at which it ends.
    Skipped,
    Ended(Box<End>),
}

/// A delta can't go as far as was tried, and may go up to this epoch.
struct Cut(Epoch);

impl Subscription {
    /// Takes her as far towards `newest` as one message can.
    pub(super) async fn advance(&mut self, after: Epoch, newest: Epoch) -> Step {
        let (mut upto, mut is_indivisible) = (newest, false);
        self.was_cut_short = false;
        loop {
            let cut = match self.advance_to(after, upto, is_indivisible).await {
                Ok(step) => return step,
                Err(Cut(cut)) => cut,
            };
            // If forks have skipped all epochs up to the cut, the shortest delta that there can be is tried once.
            upto = match self.first_unskipped((after.0 + 1..=cut.0).rev()) {
                Some(earlier) => earlier,
                None if std::mem::replace(&mut is_indivisible, true) => return self.strand(after),
                None => self.first_unskipped(cut.0 + 1..=newest.0).unwrap_or(after),
            };
        }
    }

    /// No delta leads on from the epoch that she holds.
    fn strand(&mut self, held: Epoch) -> Step {
        (self.position, self.cramped_since) = (Position::Stranded(held), None);
        Step::Again
    }

    async fn advance_to(&mut self, after: Epoch, upto: Epoch, is_indivisible: bool) -> Result<Step, Cut> {
        if after >= upto {
            return Ok(Step::Idle);
        }
        let (mut found, mut lacking, mut rest) = (Vec::new(), None, self.followed.iter());
        let (mut errors, mut deferred, mut is_stranded) = (Vec::new(), VecDeque::new(), false);
        let mut is_cramped =
            self.cramped_since.is_some_and(|since| (DEFERRAL_DELAY..ROOM_WAIT_MAX).contains(&since.elapsed()));
        while !is_stranded && let Some(followed) = rest.next() {
            if let Some(provided) = followed.provide(Need::Changes(after, upto)) {
                lacking = Some(provided);
                continue;
            }
            let mut state = followed.output().state();
            if followed.live.is_some()
                && state.ring.head() < upto
                && state.ring.coverage(after) == Coverage::Held
                && state.ring.end().is_none()
            {
                // The query goes on only once she has taken these changes.
                self.was_cut_short = true;
                return if after < state.ring.head() { Err(Cut(state.ring.head())) } else { Ok(Step::Idle) };
            }
            let taken = match self.make_room(followed, &mut state, (after, upto), is_cramped, is_indivisible) {
                Ok(()) => self.take(followed, &mut state, after, upto),
                Err(Shortage::Deferred(epoch)) if is_cramped => {
                    if state.ring.error_at(upto).is_none() {
                        let part = Deferred::new(&self.shared, &followed.channel, &mut state, epoch, &followed.filter);
                        deferred.push_back((followed.name.clone(), part));
                    }
                    Taken::Changes(None)
                }
                Err(Shortage::Deferred(_)) => {
                    is_cramped = true;
                    (found, errors, lacking, rest) = (Vec::new(), Vec::new(), None, self.followed.iter());
                    continue;
                }
                Err(Shortage::Full)
                    if self.cramped_since.get_or_insert_with(Instant::now).elapsed() < ROOM_WAIT_MAX =>
                {
                    return Ok(Step::Idle);
                }
                Err(Shortage::Full) => Taken::Lost,
                Err(Shortage::TooLarge(nearer)) => return Err(Cut(nearer)),
            };
            match taken {
                Taken::Changes(changes) => match (state.ring.error_at(after), state.ring.error_at(upto)) {
                    (None, None) => found.extend(changes.map(|changes| (followed, changes))),
                    // She has missed the view's rows while it was in error.
                    (Some(_), now) if now.is_none() || matches!(self.position, Position::Resumed(_)) => {
                        is_stranded = true;
                    }
                    (before, now) => {
                        let [before, now] =
                            [before, now].map(|error| error.map(|error| self.in_error(followed, error)));
                        errors.extend(now.filter(|now| before.is_none_or(|before| before.error != now.error)));
                    }
                },
                Taken::Lacking(recalled) => lacking = Some(recalled),
                Taken::Ended(end) if end.last <= after => return Ok(ending(end.failure, after)),
                // Go as far as all the views are good, and end with the next message.
                Taken::Ended(end) => return Err(Cut(end.last)),
                Taken::Skipped => return Err(Cut(Epoch(upto.0 - 1))),
                Taken::Lost => is_stranded = true,
            }
        }
        if let Some(recalled) = lacking.filter(|_| !is_stranded) {
            return Ok(Step::Lacking(recalled));
        }
        if let Some(subqueries) = self.subqueries.as_mut().filter(|_| !is_stranded) {
            match Box::pin(subqueries.differ_at(upto)).await {
                Ok(differ) => is_stranded = differ,
                Err(wait) => return Ok(wait),
            }
        }
        if is_stranded {
            return Ok(self.strand(after));
        }
        let mut deltas = VecDeque::new();
        for (followed, changes) in found {
            let Some(delta) = changes.net(followed.output(), &followed.filter).await else { continue };
            deltas.extend(delta.visible().await.map(|delta| (followed.name.clone(), delta)));
        }
        let since = self.deferred_since.take().unwrap_or_else(Instant::now);
        let prepared = Prepared { after, upto, deltas, deferred, errors, since };
        if prepared.deferred.is_empty() {
            return Ok(self.begin(prepared));
        }
        self.prepared = Some(prepared.into());
        Ok(Step::Again)
    }

    pub(super) async fn begin_prepared(&mut self) -> Step {
        let prepared = self.prepared.as_mut().expect("a delta is prepared");
        match deferred::load_first(&mut prepared.deferred).await {
            Ok(first) => {
                let mut prepared = self.prepared.take().expect("it was just there");
                prepared.deltas.extend(first);
                self.was_cut_short = true;
                self.begin(*prepared)
            }
            Err(Unloaded::Unanswered(answer)) => Step::Lacking(answer),
            Err(Unloaded::NoRoom) if prepared.since.elapsed() < DEFERRED_WAIT_MAX => Step::Idle,
            // The workers may only have been silent, or the view may have moved. They are asked afresh.
            Err(Unloaded::Lost) if prepared.since.elapsed() > DEFERRAL_DELAY => {
                self.prepared = None;
                Step::Idle
            }
            Err(Unloaded::NoRoom | Unloaded::Lost) => {
                let after = prepared.after;
                self.prepared = None;
                // The rings may have the changes, and room may yet be found for their deltas.
                if self.cramped_since.is_some_and(|since| since.elapsed() < ROOM_WAIT_MAX) {
                    return Step::Idle;
                }
                self.strand(after)
            }
        }
    }

    fn begin(&mut self, Prepared { after, upto, deltas, deferred, errors, .. }: Prepared) -> Step {
        self.cramped_since = None;
        if deltas.is_empty() && errors.is_empty() {
            return Step::Say(upto, Body::Progress);
        }
        Step::Say(upto, Body::Delta { after: self.public(after), deltas, deferred, errors })
    }

    pub(super) fn make_room(
        &self,
        followed: &Followed,
        state: &mut State,
        (after, upto): (Epoch, Epoch),
        is_cramped: bool,
        is_indivisible: bool,
    ) -> Result<(), Shortage> {
        let is_skipped = state.ring.is_skipped(after) || state.ring.is_skipped(upto);
        if is_skipped || state.ring.coverage(after) != Coverage::Held || state.ring.end().is_some() {
            return Ok(());
        }
        if followed.live.is_none() {
            state.check_held(after, upto, is_cramped)?;
        }
        let room = state.make_room(
            &self.shared.memory,
            (after, upto),
            &followed.filter,
            followed.live.is_some(),
            is_indivisible,
        );
        if room.is_err() {
            // It will be back for the rest.
            state.spared_until = Instant::now() + SPARING;
        }
        room
    }

    pub(super) fn take(&self, followed: &Followed, state: &mut State, after: Epoch, upto: Epoch) -> Taken {
        if let Some(end) = state.ring.end().filter(|end| end.last < upto) {
            return Taken::Ended(end.clone().into());
        }
        match state.ring.coverage(after) {
            _ if state.ring.is_skipped(upto) => Taken::Skipped,
            _ if state.ring.is_skipped(after) => Taken::Lost,
            _ if after == upto => Taken::Changes(None),
            Coverage::Held if state.ring.first_unheld(after, upto).is_some() => Taken::Lost,
            Coverage::Held => Taken::Changes(state.take(&followed.output().shape, after, upto, &followed.filter)),
            // Another subscriber has taken the query on since it was provided. This signal is there already.
            Coverage::Missing if followed.live.is_some() => {
                let mut again = followed.output().recalled.subscribe();
                again.mark_changed();
                Taken::Lacking(again)
            }
            Coverage::Missing => {
                self.shared.recall.want_changes(&followed.channel, state, after);
                Taken::Lacking(followed.channel.recalled.subscribe())
            }
            Coverage::Lost => Taken::Lost,
        }
    }
}
