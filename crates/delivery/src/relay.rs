//! Passes a view's rows from the workers to one subscriber a page at a time, if the gateway can't hold them all.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, TeamId};
use freshet_rows::Changes;
use freshet_uplink::{Contents, watch};
use tokio::time::timeout;

use crate::channel::{Channel, State};
use crate::delta::Filter;
use crate::keeper::{Keeper, Keeping};
use crate::{Shape, Shared, lock};

/// After this long, a read that has had no answer holds up only the other reads from its own teams.
const TURN_MAX: Duration = Duration::from_secs(1);
/// A client that has stalled must not have her epoch kept for good.
const STALL_MAX: Duration = Duration::from_secs(600);
/// An epoch is kept this long after a subscriber has last waited for it, since she may be a poller between two calls.
const LINGER: Duration = Duration::from_secs(10);

/// The subscriber must lose her connection, so that she resumes from the last message that she got whole.
#[derive(Debug, thiserror::Error)]
#[error("the rest of the message can't be had any more")]
pub struct CutShort;

type Turn = tokio::sync::Mutex<()>;

/// Lets one subscriber's pages be on their way at a time. Their size is known only when they have come, and with wide rows
/// one subscriber's take all that the budget may be overdrawn by.
#[derive(Default)]
pub(crate) struct Turns {
    of_gateway: Turn,
    of_teams: Mutex<BTreeMap<Vec<TeamId>, Arc<Turn>>>,
}

impl Turns {
    /// Waits for a turn and then for `room`, and runs `read`, which must claim what it gets.
    async fn take<T>(&self, teams: Vec<TeamId>, room: impl Future, read: impl Future<Output = T>) -> T {
        let of_teams = lock(&self.of_teams).entry(teams).or_default().clone();
        let (_turn_of_teams, turn_of_gateway) = (of_teams.lock().await, self.of_gateway.lock().await);
        room.await;
        let mut read = pin!(read);
        if let Ok(outcome) = timeout(TURN_MAX, &mut read).await {
            return outcome;
        }
        drop(turn_of_gateway);
        read.await
    }
}

/// Whether a view's rows can be relayed at some epoch.
pub(crate) enum Readiness {
    Ready,
    /// The workers have been asked, and this signals their answer.
    Asked(watch::Receiver<()>),
    /// Only at a later one.
    Later,
}

/// A message can't be taken back, so none is begun until the workers have said that they can read its epoch. A subscriber
/// may be behind this view because another of her views is. The workers then keep their present epoch until she comes to it.
pub(crate) fn prepare(shared: &Shared, state: &mut State, epoch: Epoch) -> Readiness {
    if state.keeper.take_if(|it| it.route != state.route || it.keeping().0 == Keeping::Lapsed).is_some() {
        return Readiness::Later;
    }
    let start = || Keeper::start(&shared.uplink, state.route.clone(), state.shown.epoch.max(epoch), LINGER);
    let keeper = state.keeper.get_or_insert_with(start);
    let readiness = match keeper.keeping() {
        (Keeping::Kept, _) if keeper.epoch <= epoch => return Readiness::Ready,
        (Keeping::Unknown, answer) if keeper.epoch <= epoch => Readiness::Asked(answer),
        _ => Readiness::Later,
    };
    keeper.extend();
    readiness
}

pub(crate) struct Relay {
    shared: Arc<Shared>,
    contents: Contents,
    filter: Filter,
    /// For the pages that were given last.
    memory: Claim,
    keeper: Keeper,
}

impl Relay {
    pub fn open(shared: &Arc<Shared>, channel: &Channel, epoch: Epoch, filter: &Filter) -> Relay {
        let route = channel.state().route.clone();
        let contents = shared.uplink.among(route.teams()).contents(Source::View(channel.id), epoch);
        Relay {
            shared: shared.clone(),
            contents: contents.up_to(shared.memory.page_bytes_max()),
            filter: filter.clone(),
            memory: shared.memory.main.claim(),
            keeper: Keeper::start(&shared.uplink, route, epoch, STALL_MAX),
        }
    }

    /// The next pages, with the rows that pass the filter, or `None` after the last. It is safe to cancel.
    ///
    /// It waits for its turn and for memory for as long as the workers keep the epoch, since other readers give both back.
    pub async fn next(&mut self, shape: &Shape) -> Result<Option<Vec<Bytes>>, CutShort> {
        let Relay { shared, contents, filter, memory, keeper } = self;
        memory.force(0);
        if contents.is_finished() {
            return Ok(None);
        }
        keeper.extend();
        let (is_large, mut probe) = (contents.expects_large_page(), shared.memory.main.claim());
        let room = async {
            // A large page may take all of the overdraft, so none of that may be in use.
            while is_large && probe.resize_patiently(1).await.is_err() {}
            while !shared.memory.grow_for_view(&mut probe, 1).await {}
        };
        let read = shared.relay_turns.take(keeper.route.teams().collect(), room, async {
            let pages = contents.next().await.map_err(|_| CutShort)?.unwrap_or_default();
            memory.force(pages.iter().map(Bytes::len).sum());
            contents.note_claimed();
            Ok(pages)
        });
        let mut pages = tokio::select! {
            biased;
            pages = read => pages?,
            () = keeper.lapse() => return Err(CutShort),
        };
        if !filter.columns.is_empty() {
            pages = pages.into_iter().map(|page| shape.passing(Changes::read(&page), filter).into_bytes()).collect();
            memory.force(pages.iter().map(Bytes::len).sum());
        }
        Ok(Some(pages))
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn dead_team_blocks_relays() {
        let turns = Turns::default();
        let read = |pool| turns.take(vec![TeamId::first(pool)], ready(()), ready(()));
        let others = async {
            assert!(read("healthy").now_or_never().is_none());
            timeout(2 * TURN_MAX, read("healthy")).await.unwrap();
            timeout(100 * TURN_MAX, read("dead")).await.unwrap_err();
        };
        tokio::select! {
            biased;
            () = turns.take(vec![TeamId::first("dead")], ready(()), pending()) => {}
            () = others => {}
        }
    }
}
