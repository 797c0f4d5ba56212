//! Passes a view's rows from the workers to one subscriber a page at a time, if the gateway can't hold them all.
//!
//! A message can't be taken back. So if the workers lose its epoch, as when one dies or the view's fork is merged back, the
//! view is read again at a later epoch, for the rows that the message still lacks (`remainder`).

mod continuation;
mod remainder;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, TeamId};
use freshet_rows::Changes;
use freshet_uplink::{Contents, Unread, watch};
use tokio::time::{Instant, sleep, timeout};

pub use self::continuation::{Continuation, Given};
use self::remainder::Remainder;
use crate::channel::{Channel, State};
use crate::delta::Filter;
use crate::keeper::{Keeper, Keeping};
use crate::ring::Coverage;
use crate::{Route, Shape, Shared, lock};

/// After this long, a read that has had no answer holds up only the other reads from its own teams.
const TURN_MAX: Duration = Duration::from_secs(1);
/// A client that has stalled must not have her epoch kept for good.
const STALL_MAX: Duration = Duration::from_secs(600);
/// An epoch is kept this long after a subscriber has last waited for it, since she may be a poller between two calls.
const LINGER: Duration = Duration::from_secs(10);
/// A snapshot that has had no page for this long since it was interrupted is given up. No delta would lead on from it.
const INTERRUPTION_MAX: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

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
    channel: Arc<Channel>,
    source: Source,
    epoch: Epoch,
    filter: Filter,
    read: Read,
    /// `None` if the view has left the catalog.
    remainder: Option<Remainder>,
    /// Since when the workers have been unable to go on.
    interrupted: Option<Instant>,
    /// For the pages that were given last.
    memory: Claim,
    /// For the changes that the remainder takes back.
    undo_memory: Claim,
    /// The same bytes, in [`crate::channel::Memory::undoing`].
    undo_share: Claim,
}

/// One pass over a view's rows, with the members of one generation.
struct Read {
    contents: Contents,
    keeper: Keeper,
    is_lost: bool,
}

impl Read {
    fn begin(shared: &Shared, source: Source, route: Route, epoch: Epoch) -> Read {
        let contents = shared.uplink.among(route.teams()).contents(source, epoch);
        Read {
            contents: contents.up_to(shared.memory.page_bytes_max()),
            keeper: Keeper::start(&shared.uplink, route, epoch, STALL_MAX),
            is_lost: false,
        }
    }

    /// The next pages, which `memory` then covers. It is safe to cancel.
    ///
    /// It waits for its turn and for memory for as long as the workers keep the epoch, since other readers give both back.
    async fn next(&mut self, shared: &Shared, memory: &mut Claim) -> Result<Vec<Bytes>, Unread> {
        let Read { contents, keeper, .. } = self;
        keeper.extend();
        let (is_large, mut probe) = (contents.expects_large_page(), shared.memory.main.claim());
        let room = async {
            // A large page may take all of the overdraft, so none of that may be in use.
            while is_large && probe.resize_patiently(1).await.is_err() {}
            while !shared.memory.grow_for_view(&mut probe, 1).await {}
        };
        let read = shared.relay_turns.take(keeper.route.teams().collect(), room, async {
            let pages = contents.next().await?.unwrap_or_default();
            memory.force(pages.iter().map(Bytes::len).sum());
            contents.note_claimed();
            Ok(pages)
        });
        tokio::select! {
            biased;
            pages = read => pages,
            () = keeper.lapse() => Err(Unread::TooOld),
        }
    }
}

impl Relay {
    pub fn open(shared: &Arc<Shared>, channel: &Arc<Channel>, epoch: Epoch, filter: &Filter) -> Relay {
        let source = Source::View(channel.id);
        let remainder = Remainder::of(&shared.catalogs.held().catalog, source);
        Relay { filter: filter.clone(), ..Relay::of(shared, channel, source, epoch, remainder) }
    }

    fn of(
        shared: &Arc<Shared>,
        channel: &Arc<Channel>,
        source: Source,
        epoch: Epoch,
        remainder: Option<Remainder>,
    ) -> Relay {
        let route = channel.state().route.clone();
        Relay {
            shared: shared.clone(),
            channel: channel.clone(),
            source,
            epoch,
            filter: Filter::default(),
            read: Read::begin(shared, source, route, epoch),
            remainder,
            interrupted: None,
            memory: shared.memory.main.claim(),
            undo_memory: shared.memory.main.claim(),
            undo_share: shared.memory.undoing.claim(),
        }
    }

    /// The next pages, with the rows that pass the filter, or `None` after the last. It is safe to cancel.
    pub async fn next(&mut self, shape: &Shape) -> Result<Option<Vec<Bytes>>, CutShort> {
        self.memory.force(0);
        let Some(mut pages) = self.next_unfiltered().await? else { return Ok(None) };
        if !self.filter.columns.is_empty() {
            let passing = |page: Bytes| shape.passing(Changes::read(&page), &self.filter).into_bytes();
            pages = pages.into_iter().map(passing).collect();
        }
        self.memory.force(pages.iter().map(Bytes::len).sum());
        Ok(Some(pages))
    }

    async fn next_unfiltered(&mut self) -> Result<Option<Vec<Bytes>>, CutShort> {
        loop {
            if self.read.is_lost {
                if self.interrupted.get_or_insert_with(Instant::now).elapsed() > INTERRUPTION_MAX {
                    return Err(CutShort);
                }
                sleep(RETRY_PAUSE).await;
                self.try_to_begin_again()?;
                continue;
            }
            if self.read.contents.is_finished() {
                return self.remainder.as_mut().map_or(Ok(None), Remainder::finish);
            }
            match (self.read.next(&self.shared, &mut self.memory).await, &mut self.remainder) {
                (Ok(pages), None) => return Ok(Some(pages)),
                (Ok(pages), Some(remainder)) => {
                    self.interrupted = None;
                    return pages.into_iter().map(|page| remainder.take(page)).collect::<Result<_, _>>().map(Some);
                }
                (Err(Unread::TooOld), _) => self.read.is_lost = true,
                (Err(Unread::Failed(_) | Unread::InError(_)), _) => return Err(CutShort),
            }
        }
    }

    /// Begins a read at the newest epoch shown, unless it must wait for the changes that lead there or for their memory.
    fn try_to_begin_again(&mut self) -> Result<(), CutShort> {
        let (shared, channel, epoch) = (&self.shared, &self.channel, &self.epoch);
        let (remainder, mut state) = (self.remainder.as_mut().ok_or(CutShort)?, channel.state());
        let (at, route) = (state.shown.clone(), state.route.clone());
        match state.ring.coverage(*epoch) {
            _ if state.ring.end().is_some() || state.ring.is_skipped(*epoch) => return Err(CutShort),
            Coverage::Lost => return Err(CutShort),
            Coverage::Missing => {
                shared.recall.want_changes(channel, &mut state, *epoch);
                return Ok(());
            }
            Coverage::Held if at.epoch < *epoch => return Ok(()),
            Coverage::Held if state.ring.is_skipped(at.epoch) || route.readable_at(&at).is_err() => return Ok(()),
            Coverage::Held if !state.can_merge(&shared.memory, *epoch, at.epoch) => return Err(CutShort),
            Coverage::Held => {}
        }
        let since = Vec::from_iter(state.ring.between(*epoch, at.epoch).map(|(_, rows)| rows.clone()));
        drop(state);
        let bytes = since.iter().map(Bytes::len).sum();
        if self.undo_share.resize(bytes).is_ok() && shared.memory.can_overdraw_by(bytes) {
            self.undo_memory.force(bytes);
            remainder.begin_again(&since);
            self.read = Read::begin(shared, self.source, route, at.epoch);
        }
        Ok(())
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
