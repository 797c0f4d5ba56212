//! Finds the changes that a view had in the teams that it has left. No catalog says which those are, so all are asked.

use std::time::Duration;

use freshet_protocol::status::ClusterState;
use freshet_protocol::{Epoch, TeamId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::changes::ANSWERS_SHARE;
use crate::Shared;
use crate::changes::{self, Runs};
use crate::channel::Channel;
use crate::readable::Skips;

/// A team that a view has left may be in a recovery, or dead by now. Each of its answers is waited for this long.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

/// A team is asked only when those with better prospects have nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Prospect {
    Whole,
    /// Nobody can resume from the epochs that this fork has skipped, and it may have had the view only as another's input.
    Skipping,
    /// It has not come that far or has no workers, so it may never answer.
    Silent,
}

/// Gives a view's changes up to `upto`, from as far back towards `after` as one team has them, and the epoch after which
/// they begin. The next recall finds the rest.
pub(super) async fn recall(shared: &Shared, channel: &Channel, after: Epoch, upto: Epoch) -> Option<(Epoch, Runs)> {
    let teams = prospects(shared, channel, after, upto);
    for due in [Prospect::Whole, Prospect::Skipping, Prospect::Silent] {
        let mut asked = FuturesUnordered::new();
        for (team, _) in teams.iter().filter(|(_, prospect)| *prospect == due) {
            asked.push(recall_from(shared, team, channel, after, upto));
        }
        while let Some(found) = asked.next().await {
            if found.is_some() {
                return found;
            }
        }
    }
    None
}

/// The teams whose changes would lead up to the ring's.
fn prospects(shared: &Shared, channel: &Channel, after: Epoch, upto: Epoch) -> Vec<(TeamId, Prospect)> {
    // A gateway that has just started knows from the status of teams that have shown it no epoch yet.
    let status = shared.uplink.cluster().status().cloned().unwrap_or_default();
    let open = status.teams.iter().map(|team| {
        let published = shared.visible.borrow().of(&team.name).unwrap_or_default().epoch;
        (&team.name, team.computed_epoch.max(published) < upto || team.state == ClusterState::Unavailable)
    });
    let judge = |(team, is_silent): (&TeamId, bool)| {
        let skips = Skips::of(&shared.uplink.cluster(), team, after, upto);
        let prospect = match skips.is_empty() {
            _ if is_silent => Prospect::Silent,
            true => Prospect::Whole,
            false => Prospect::Skipping,
        };
        channel.state().ring.can_prepend(&skips, after, upto).then(|| (team.clone(), prospect))
    };
    open.chain(status.former_teams.iter().map(|team| (team, false))).filter_map(judge).collect()
}

async fn recall_from(
    shared: &Shared,
    team: &TeamId,
    channel: &Channel,
    mut after: Epoch,
    upto: Epoch,
) -> Option<(Epoch, Runs)> {
    let uplink = shared.uplink.among([team.clone()]);
    let bytes_max = shared.answer_bytes_max(std::slice::from_ref(team), ANSWERS_SHARE);
    while after < upto {
        let asked = changes::ask(&uplink, [channel.id].into_iter().collect(), after, upto, bytes_max);
        if let (Some(runs), _) = timeout(ANSWER_WAIT_MAX, asked).await.ok()?
            && runs.by_view.values().all(|run| run.failure.is_none())
        {
            return Some((after, runs));
        }
        after = Epoch((after.0 + upto.0).div_ceil(2));
    }
    None
}
