//! Gives a subscriber the delta of an epoch whose changes the gateway can't hold for all her views at once.
//!
//! A message has its views one after another, so only one view's changes are needed at a time. The workers are asked to
//! keep the others, which are read when the message comes to them. Those who need the same changes at once share them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use freshet_limits::Claim;
use freshet_protocol::{Epoch, Name};
use freshet_rows::Changes;
use freshet_uplink::watch;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::changes::Survey;
use crate::channel::{Channel, OVERDRAFT_FOR_DELTAS_BYTES, State};
use crate::delta::Filter;
use crate::keeper::{Keeper, Keeping};
use crate::readable::Skips;
use crate::{CutShort, Delta, Route, Shared, compute};

/// The workers keep the changes for this long after they were last needed. They would anyway, but for a lack of room.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// How long a message that has begun waits for room. Those who hold it may be waiting for the same.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// One epoch's changes of a view, which are in memory only while somebody reads them.
pub(crate) struct RemoteEpoch {
    keeper: Keeper,
    /// Their size, as far as it is known. It spares the workers a question at each try while there is no room.
    bytes: AtomicUsize,
    /// It is locked while they are read from the workers.
    loaded: Mutex<Weak<Delta>>,
}

/// Why changes can't be had now.
pub(crate) enum Unloaded {
    /// Stalled readers have been asked to make room.
    NoRoom,
    /// The workers are slow to answer. This signals when they do.
    Unanswered(watch::Receiver<()>),
    Lost,
}

/// One view's part of a delta, which has yet to be read. With a filter it may turn out empty.
pub struct Deferred {
    shared: Arc<Shared>,
    channel: Arc<Channel>,
    remote: Arc<RemoteEpoch>,
    filter: Filter,
    is_for_live_query: bool,
}

impl Deferred {
    /// `state` is that of the channel, and the view has changes in that epoch.
    pub(crate) fn new(
        shared: &Arc<Shared>,
        channel: &Arc<Channel>,
        state: &mut State,
        epoch: Epoch,
        filter: &Filter,
    ) -> Deferred {
        state.remote_epochs.retain(|remote| remote.strong_count() > 0);
        let route = holders(shared, state, epoch);
        let is_usable = |it: &Keeper| it.epoch == epoch && it.route == route && it.keeping().0 != Keeping::Lapsed;
        let known = state.remote_epochs.iter().filter_map(Weak::upgrade).find(|it| is_usable(&it.keeper));
        let remote = known.unwrap_or_else(|| {
            let keeper = Keeper::of_changes(&shared.uplink, route, channel.id, epoch, IDLE_MAX);
            let remote = Arc::new(RemoteEpoch { keeper, bytes: 0.into(), loaded: Mutex::default() });
            state.remote_epochs.push(Arc::downgrade(&remote));
            remote
        });
        remote.keeper.extend();
        Deferred {
            shared: shared.clone(),
            channel: channel.clone(),
            remote,
            filter: filter.clone(),
            is_for_live_query: false,
        }
    }

    /// A live query needs room to work on the changes, so it leaves some to the queries that are at work already.
    pub(crate) fn for_live_query(self) -> Deferred {
        Deferred { is_for_live_query: true, ..self }
    }

    /// Its rows, or `None` if none passes the filter. It waits for room, and is safe to cancel.
    pub async fn load(&self) -> Result<Option<Arc<Delta>>, CutShort> {
        let mut waited = Duration::ZERO;
        loop {
            match self.try_load().await {
                Ok(delta) => return Ok(delta),
                Err(Unloaded::Unanswered(mut answer)) => _ = answer.changed().await,
                Err(Unloaded::NoRoom) if waited < ROOM_WAIT_MAX => {
                    sleep(RETRY_PAUSE).await;
                    waited += RETRY_PAUSE;
                }
                Err(Unloaded::NoRoom | Unloaded::Lost) => return Err(CutShort),
            }
        }
    }

    /// Succeeds if the workers keep the changes. Otherwise it is of no use to begin a message.
    fn check(&self) -> Result<watch::Receiver<()>, Unloaded> {
        self.remote.keeper.extend();
        match self.remote.keeper.keeping() {
            (Keeping::Kept, doubt) => Ok(doubt),
            (Keeping::Unknown, answer) => Err(Unloaded::Unanswered(answer)),
            (Keeping::Lapsed, _) => Err(Unloaded::Lost),
        }
    }

    async fn try_load(&self) -> Result<Option<Arc<Delta>>, Unloaded> {
        Ok(match self.passing().await? {
            Some(delta) if !self.is_for_live_query => delta.visible().await,
            delta => delta,
        })
    }

    async fn passing(&self) -> Result<Option<Arc<Delta>>, Unloaded> {
        self.check()?;
        let whole = self.whole().await?;
        if self.filter.columns.is_empty() {
            return Ok(Some(whole));
        }
        let (all, filter) = (whole.clone(), self.filter.clone());
        let measure = move || all.shape.bytes_passing(Changes::read(&all.changes), &filter);
        let bytes = compute(whole.changes.len(), measure).await;
        if bytes == 0 {
            return Ok(None);
        }
        let (memory, filter) = (self.claim(bytes)?, self.filter.clone());
        let select = move |all: Arc<Delta>| {
            Delta::lean(&all.shape, all.shape.passing(Changes::read(&all.changes), &filter).into_bytes(), memory)
        };
        Ok(Some(compute(whole.changes.len(), move || select(whole)).await))
    }

    async fn whole(&self) -> Result<Arc<Delta>, Unloaded> {
        let mut loaded = self.remote.loaded.lock().await;
        if let Some(delta) = loaded.upgrade() {
            return Ok(delta);
        }
        let (changes, memory) = tokio::select! {
            biased;
            read = self.read() => read?,
            () = self.remote.keeper.lapse() => return Err(Unloaded::Lost),
        };
        let delta = Delta::lean(&self.channel.shape, changes, memory);
        *loaded = Arc::downgrade(&delta);
        Ok(delta)
    }

    async fn read(&self) -> Result<(Bytes, Claim), Unloaded> {
        let Keeper { epoch, route, .. } = &self.remote.keeper;
        let uplink = self.shared.uplink.among(route.teams());
        loop {
            self.claim(self.remote.bytes.load(Relaxed))?;
            let survey = Survey::take(&uplink, self.channel.id, Epoch(epoch.0 - 1), *epoch).await;
            let survey = survey.filter(|it| it.run.failure.is_none()).ok_or(Unloaded::Lost)?;
            self.remote.bytes.store(survey.bytes(), Relaxed);
            let memory = self.claim(survey.bytes())?;
            if let Some(mut run) = survey.read(&uplink, &memory).await {
                return Ok((run.changes.pop().ok_or(Unloaded::Lost)?.1, memory));
            }
        }
    }

    fn claim(&self, bytes: usize) -> Result<Claim, Unloaded> {
        let (memory, mut claim) = (&self.shared.memory, self.shared.memory.main.claim());
        let must_leave_room = self.is_for_live_query && self.shared.live.has_large_step();
        if !memory.can_overdraw_by(bytes + if must_leave_room { OVERDRAFT_FOR_DELTAS_BYTES } else { 0 }) {
            memory.main.report_shortage();
            self.shared.channels.forget_idle_bases();
            return Err(Unloaded::NoRoom);
        }
        claim.force(bytes);
        Ok(claim)
    }
}

/// The teams whose changes of an epoch are those that the ring stands for. The view may have left them since. A fork that has
/// skipped that epoch or the one before has other changes there than any other team.
fn holders(shared: &Shared, state: &State, epoch: Epoch) -> Route {
    let (ends, holder) = ([Epoch(epoch.0 - 1), epoch], state.ring.holder_of(epoch));
    let fork = ends.iter().find_map(|end| state.ring.skipped_by(*end));
    if let Some(team) = fork.or(holder.filter(|team| state.route.server(team).is_none())) {
        return Route::of_team(team.clone());
    }
    let cluster = shared.uplink.cluster();
    let mut skipping = state.route.teams().filter(|team| !Skips::of(&cluster, team, ends[0], epoch).is_empty());
    skipping.try_fold(state.route.clone(), |route, team| route.without(&team)).unwrap_or_else(Route::default_team)
}

/// A message can't be taken back, and a delta is never empty. So none is begun before the workers keep all its parts, and
/// the first that has rows has been read. This takes that one out, with the empty ones before it.
pub(crate) async fn load_first(parts: &mut VecDeque<(Name, Deferred)>) -> Result<Option<(Name, Arc<Delta>)>, Unloaded> {
    parts.iter().try_for_each(|(_, part)| part.check().map(drop))?;
    while let Some((_, part)) = parts.front() {
        let mut doubt = part.check()?;
        let delta = tokio::select! {
            biased;
            delta = part.try_load() => delta?,
            _ = doubt.changed() => continue,
        };
        let (name, _) = parts.pop_front().expect("it was just there");
        if let Some(delta) = delta {
            return Ok(Some((name, delta)));
        }
    }
    Ok(None)
}
