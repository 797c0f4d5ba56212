//! Brings a ring up to its team's feed after the workers have left its view out of a round.
//!
//! The view's subscribers wait meanwhile, at the last whole epoch, and all other views go on. Changes for which there is
//! no room now are left with the workers. An epoch that could never fit is skipped, and those who needed it get a snapshot.

use std::sync::Arc;

use freshet_limits::Claim;
use freshet_protocol::results::Failure;
use freshet_protocol::{Epoch, TeamId};
use freshet_uplink::Uplink;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::Shared;
use crate::changes::Survey;
use crate::channel::Channel;
use crate::readable::Skips;
use crate::ring::Run;

/// Several epochs are read together only if they take at most one in so many of the budget's bytes.
const STEP_SHARE: usize = 8;

/// One team's task of catching one view up. The view's state lists the team for as long as this exists.
pub(crate) struct Backlog {
    team: TeamId,
    channel: Arc<Channel>,
}

/// What came of reading the epochs after a ring's head.
enum Step {
    /// The changes up to this epoch, and the memory that they take.
    Read(Epoch, Run, Claim),
    /// This gateway can't hold the changes of this epoch.
    NoRoom(Epoch),
    /// The workers no longer have the oldest of the changes.
    Forgotten,
    Failed(Failure),
    /// The workers have changed under the read, or another team was quicker.
    Interrupted,
}

impl Backlog {
    /// `catching_up` is that of the channel's state. `None` if the team is already at it.
    pub fn begin(team: &TeamId, channel: &Arc<Channel>, catching_up: &mut Vec<TeamId>) -> Option<Backlog> {
        if catching_up.contains(team) {
            return None;
        }
        catching_up.push(team.clone());
        Some(Backlog { team: team.clone(), channel: channel.clone() })
    }

    /// Ends when the ring has reached the team's newest published epoch, or needs this team no more. It must be polled
    /// by the task of the team's feed, so that no round is published between its last look and its end.
    pub async fn catch_up(self, shared: &Shared, uplink: &Uplink, turns: &Semaphore) {
        while let Some((after, upto)) = self.missing(shared) {
            let step = async {
                let _turn = turns.acquire().await;
                self.read(shared, uplink, after, upto).await
            };
            // A team that has stalled must not keep its claim on memory once another has served these epochs.
            let step = tokio::select! {
                biased;
                step = step => step,
                () = self.until_overtaken(shared, after) => Step::Interrupted,
            };
            let skips = Skips::of(&uplink.cluster(), &self.team, after, upto);
            let mut state = self.channel.state();
            let is_new = |epoch| state.ring.head() < epoch && state.ring.end().is_none();
            match step {
                Step::Read(upto, run, _memory) if is_new(upto) => {
                    state.ring.append(run, upto);
                    state.late_additions.push_back((Instant::now(), after));
                }
                Step::NoRoom(epoch) if is_new(epoch) => {
                    let view = &self.channel.shape.name;
                    tracing::warn!(%view, %epoch, "no room for an epoch's changes; subscribers get a snapshot");
                    state.ring.skip_to(epoch, &skips);
                    state.ring.lose(Epoch(epoch.0 - 1));
                }
                Step::Forgotten if is_new(upto) => state.ring.skip_to(upto, &skips),
                // The view came to this team after the ring's head. Subscribers recall the gap from the team before.
                Step::Failed(failure) if failure.is_elsewhere() && state.catching_up.len() == 1 && is_new(upto) => {
                    state.ring.skip_to(upto, &skips);
                }
                Step::Failed(failure) => return shared.drop_server(&mut state, &self.team, failure),
                Step::Read(..) | Step::NoRoom(_) | Step::Forgotten | Step::Interrupted => continue,
            }
            // So large a change may have made a view fit that had no room for its snapshot.
            state.base.take_if(|(base, _)| base.is_err());
            state.claim_ring();
            let reached = shared.uplink.cluster().at_or_before(state.ring.head());
            if let Some(sealed) = reached.filter(|sealed| sealed.epoch > state.shown.epoch) {
                state.show(sealed);
            }
            drop(state);
            shared.visible.send_modify(|visible| visible.publications += 1);
        }
    }

    /// The ring's head and the team's newest published epoch, if this team has anything to add.
    fn missing(&self, shared: &Shared) -> Option<(Epoch, Epoch)> {
        let upto = shared.visible.borrow().of(&self.team)?.epoch;
        let is_watched = shared.channels.contains(&self.channel);
        let state = self.channel.state();
        let is_served = state.route.server(&self.team).is_some() && state.ring.end().is_none();
        (is_watched && is_served && state.ring.head() < upto).then(|| (state.ring.head(), upto))
    }

    async fn until_overtaken(&self, shared: &Shared, head: Epoch) {
        let mut publications = shared.visible.subscribe();
        while self.missing(shared).is_some_and(|(after, _)| after == head) {
            publications.changed().await.expect("we hold the sender");
        }
    }

    async fn read(&self, shared: &Shared, uplink: &Uplink, after: Epoch, upto: Epoch) -> Step {
        let Some(mut survey) = Survey::take(uplink, self.channel.id, after, upto).await else { return Step::Forgotten };
        if let Some(failure) = survey.run.failure {
            return Step::Failed(failure);
        }
        if let Some((epoch, _)) = survey.sizes.iter().rfind(|(_, bytes)| **bytes > shared.memory.epoch_bytes_max()) {
            return Step::NoRoom(*epoch);
        }
        let upto = survey.shorten(shared.memory.main.capacity() / STEP_SHARE);
        let mut memory = shared.memory.main.claim();
        if !shared.memory.grow_for_ring(&mut memory, survey.bytes()).await {
            return Step::Read(upto, survey.leave_unread(), memory);
        }
        match survey.read(uplink, &memory).await {
            Some(run) => Step::Read(upto, run, memory),
            None => Step::Interrupted,
        }
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.channel.state().catching_up.retain(|team| *team != self.team);
    }
}
