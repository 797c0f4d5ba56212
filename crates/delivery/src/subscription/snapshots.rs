//! Gives a subscriber all rows of her views, when no delta leads on from what she holds.

use freshet_protocol::Epoch;
use freshet_protocol::gateway::Sealed;
use tokio::time::Instant;

use super::deltas::Taken;
use super::{Followed, Step, Subscription, ending};
use crate::Body;
use crate::Snapshot;
use crate::channel::Unheld;
use crate::live::Need;
use crate::relay::{self, Readiness, Relay};
use crate::ring::Coverage;

/// The rows of a subscriber's views do not fit into the gateway's memory.
pub(super) struct TooLarge;

impl Subscription {
    pub(super) async fn hand_over_or_snapshot(&mut self, held: Epoch, shown: Sealed) -> Step {
        let after_swap = self.is_readable_at(&shown).then(|| shown.clone());
        let step = match &mut self.handover {
            Some(handover) => Box::pin(handover.step(held, after_swap)).await,
            None => None,
        };
        self.handover.take_if(|_| matches!(step, None | Some(Step::Say(..))));
        match step {
            Some(step) => step,
            None => self.snapshot(held, shown).await,
        }
    }

    /// A snapshot of the newest epoch shown, or else of an older one that is later than `least`.
    pub(super) async fn snapshot(&mut self, least: Epoch, shown: Sealed) -> Step {
        // A view whose changes never fit would otherwise have no snapshot at all, since each base is overtaken while it is read.
        let overtaken = self.overtaken_base().and_then(|epoch| self.shared.uplink.cluster().at_or_before(epoch));
        if let Some(older) = overtaken.filter(|older| least < older.epoch && older.epoch < shown.epoch)
            && !self.needs_relay
            && self.subqueries.is_none()
            && let Ok(snapshot @ Step::Say(..)) = self.snapshot_at(least, older).await
        {
            return snapshot;
        }
        match self.snapshot_at(least, shown).await {
            Ok(step) => {
                self.needs_relay &= !matches!(step, Step::Say(..));
                step
            }
            Err(TooLarge) if std::mem::replace(&mut self.needs_relay, true) => Step::Idle,
            Err(TooLarge) => Step::Again,
        }
    }

    /// The epoch of a base that can't be brought forward, because the changes since then are lost or too many.
    fn overtaken_base(&self) -> Option<Epoch> {
        self.followed.iter().filter(|followed| followed.live.is_none()).find_map(|followed| {
            let state = followed.channel.state();
            let (Ok(base), _) = state.base.as_ref()? else { return None };
            state.has_overtaken(&self.shared.memory, base.epoch).then_some(base.epoch)
        })
    }

    pub(super) async fn snapshot_at(&self, least: Epoch, visible: Sealed) -> Result<Step, TooLarge> {
        if let Some(end) = self.followed.iter().find_map(Followed::end) {
            return Ok(ending(end.failure, least));
        }
        if visible.epoch < least || !self.is_readable_at(&visible) {
            return Ok(Step::Idle);
        }
        let (mut parts, mut errors, mut lacking, mut rereads) = (Vec::new(), self.unfit().to_vec(), None, false);
        let mut is_too_early = false;
        for followed in &self.followed {
            if let Some(provided) = followed.provide(Need::Snapshot(visible.epoch)) {
                lacking = Some(provided);
                continue;
            }
            let mut state = followed.output().state();
            if self.needs_relay && followed.live.is_none() && state.ring.error_at(visible.epoch).is_none() {
                match relay::prepare(&self.shared, &mut state, visible.epoch) {
                    Readiness::Ready if state.route.readable_at(&visible).is_err() => is_too_early = true,
                    Readiness::Ready => parts.push((followed, None)),
                    Readiness::Asked(answer) => lacking = Some(answer),
                    Readiness::Later => is_too_early = true,
                }
                continue;
            }
            let base = match state.base.as_ref().map(|(base, _)| base.clone()) {
                // It is newer than the epoch just looked at, or another view's team is behind. It is kept until then.
                Some(Ok(base)) if base.epoch > visible.epoch => {
                    state.base = Some((Ok(base.clone()), Instant::now()));
                    drop(state);
                    return Ok(if self.shown().epoch >= base.epoch { Step::Again } else { Step::Idle });
                }
                Some(Ok(base)) => base,
                Some(Err(Unheld::TooLarge)) => return Err(TooLarge),
                Some(Err(Unheld::Failed(failure))) => return Ok(ending(failure, least)),
                // Another subscriber has taken the query on since, or it has ended.
                None if followed.live.is_some() => return Ok(Step::Again),
                None => {
                    rereads |= state.unserved_base_bytes > 0;
                    self.shared.recall.want_base(&followed.channel, &mut state);
                    lacking = Some(followed.channel.recalled.subscribe());
                    continue;
                }
            };
            let is_held = state.ring.coverage(base.epoch) == Coverage::Held && state.ring.end().is_none();
            if is_held
                && !state.make_room_for_snapshot(&self.shared.memory, base.epoch, visible.epoch, &followed.filter)
            {
                // A newer base has fewer changes to be merged into it.
                state.base = None;
                return Ok(Step::Idle);
            }
            match self.take(followed, &mut state, base.epoch, visible.epoch) {
                Taken::Changes(since) => {
                    let error = if base.epoch == visible.epoch {
                        base.error.as_ref()
                    } else {
                        state.ring.error_at(visible.epoch)
                    };
                    match error {
                        Some(error) => errors.push(self.in_error(followed, error)),
                        None if base.error.is_none() => parts.push((followed, Some((base, since)))),
                        // The view has healed, and its rows must be read after all.
                        None => {
                            state.base = None;
                            return Ok(Step::Again);
                        }
                    }
                }
                Taken::Lacking(recalled) => lacking = Some(recalled),
                Taken::Skipped => return Ok(Step::Idle),
                Taken::Ended(end) => return Ok(ending(end.failure, least)),
                Taken::Lost => {
                    state.base = None;
                    return Ok(Step::Again);
                }
            }
        }
        if is_too_early {
            return Ok(Step::Idle);
        }
        // Views that do not fit together would push each other's rows out for ever.
        let unserved = || self.followed.iter().map(|it| it.output().state().unserved_base_bytes).sum::<usize>();
        let too_large = rereads && unserved() > self.memory().capacity();
        if let Some(recalled) = lacking.filter(|_| !too_large) {
            return Ok(Step::Lacking(recalled));
        }
        self.followed.iter().for_each(|followed| followed.output().state().unserved_base_bytes = 0);
        if too_large {
            return Err(TooLarge);
        }
        let mut snapshots = Vec::new();
        for (followed, held) in parts {
            let (channel, filter) = (followed.output(), &followed.filter);
            let Some((base, since)) = held else {
                let relay = Relay::open(&self.shared, channel, visible.epoch, filter);
                let snapshot = Snapshot::relayed(&channel.shape, visible.epoch, relay, self.memory().claim());
                snapshots.push((followed.name.clone(), snapshot));
                continue;
            };
            let since = match since {
                Some(changes) => changes.net(channel, filter).await,
                None => None,
            };
            let Some(snapshot) = Snapshot::new(&channel.shape, visible.epoch, base, since, filter).await else {
                return Ok(Step::Idle);
            };
            snapshots.push((followed.name.clone(), snapshot));
        }
        Ok(Step::Say(visible.epoch, Body::Snapshot { snapshots, errors }))
    }
}
