//! Follows the log, and takes over when the leader has stopped writing it, is seen to be dead, yields,
//! or has far slower access to the store.
//!
//! Only the log decides who leads, so taking over too early is safe. It costs the cluster a reconnection.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::{Clock, Event, Network};
use freshet_protocol::{Epoch, Message, Peer, Term};
use freshet_store::{LeaderHint, Store, StoreError};
use futures::FutureExt;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Config;
use crate::leader::Reading;
use crate::log::{Entry, Ledger, Log, Record};
use crate::node::DAMAGE_RETRY;

/// A standby takes over when the log has not grown for this long. If the store is merely slow, the leader's write began
/// first, and wins.
const TAKEOVER_AFTER: Duration = Duration::from_millis(1100);
const FOLLOW_INTERVAL: Duration = Duration::from_millis(150);
/// It leaves the store alone for this long after the leader has said that the cluster rests.
const REST_TRUSTED_FOR: Duration = Duration::from_millis(400);
/// How often it looks up whom to watch.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// What a coordinator has learnt of the log. It outlasts any error, so that the coordinator never goes back behind it.
#[derive(Default)]
pub struct Memory {
    pub ledger: Option<Ledger>,
    /// If it has found the store replaced: the ledger's `trusted_since` at that time, which changes once any
    /// coordinator has logged the interruption.
    interruption: Option<Epoch>,
    /// Whether it has found the log incomplete before it had a ledger. That may have been another store too.
    has_missed_entries: bool,
    /// Whether it has seen the log grow. Until then, the log may be that of an older copy of the store.
    pub has_seen_growth: bool,
    /// The cluster's time, if this process has seen an epoch being sealed.
    pub time: Option<Reading>,
    pub refutation: Option<Refutation>,
}

/// The log that this coordinator led, under `nonce`, has lost an `epoch` that a running node has seen.
#[derive(Clone, Copy)]
pub struct Refutation {
    pub epoch: Epoch,
    pub nonce: Option<u64>,
}

impl Memory {
    pub fn note(&mut self, error: &StoreError) {
        match (error, &self.ledger) {
            (StoreError::Replaced(_), Some(ledger)) => self.interruption = Some(ledger.trusted_since),
            (StoreError::Missing(_) | StoreError::WentBack(_), None) => self.has_missed_entries = true,
            _ => {}
        }
    }
}

/// Returns once this coordinator leads, with the ledger and the nonce of its term.
pub async fn stand_by(
    config: &Config,
    log: &Log,
    network: &mut Network,
    clock: &Clock,
    memory: &mut Memory,
) -> (Ledger, u64) {
    let (obituary, mut dead) = watch::channel(None);
    let (word_of_rest, rest) = watch::channel(None);
    let mut vigil = Vigil { watched: None, obituary, word_of_rest };
    let elected = async {
        loop {
            match follow(config, log, clock, memory, &mut dead, &rest).await {
                Ok(elected) => return elected,
                Err(error) => {
                    memory.note(&error);
                    tracing::error!("can't read the log: {error}");
                    let complaint = format!("coordinator {} can't read the log: {error}", config.name);
                    _ = timeout(DAMAGE_RETRY, log.store.set_complaint(&complaint)).await;
                }
            }
            sleep(DAMAGE_RETRY).await;
        }
    };
    let elected = tokio::select! {
        biased;
        elected = elected => elected,
        never = vigil.keep(config, &log.store, network) => match never {},
    };
    // A predecessor that is only slow to write hangs up on its workers at this, and they come here.
    let succeeded = || Message::Succeeded(elected.0.term, elected.0.next_entry - 1);
    vigil.watched.inspect(|watched| network.send(&watched.peer, succeeded()));
    elected
}

/// `dead` is a term whose leader is known to be gone.
async fn follow(
    config: &Config,
    log: &Log,
    clock: &Clock,
    memory: &mut Memory,
    dead: &mut watch::Receiver<Option<Term>>,
    rest: &watch::Receiver<Option<Resting>>,
) -> Result<(Ledger, u64), StoreError> {
    let (ledger, mut is_vacant) = match &mut memory.ledger {
        Some(ledger) => (ledger, false),
        unknown @ None => {
            let loaded = log.load_to_continue().await?;
            if let Some(Refutation { epoch, nonce }) = memory.refutation
                && (loaded.sealed().epoch < epoch || loaded.last_nonce == nonce)
            {
                return Err(StoreError::Behind(epoch));
            }
            if memory.has_missed_entries || memory.refutation.is_some() {
                memory.interruption = Some(loaded.trusted_since);
            }
            let ledger = unknown.insert(loaded);
            let is_vacant = ledger.next_entry == 0 || ledger.leader == config.name;
            (ledger, is_vacant)
        }
    };
    let mut grown = Instant::now();
    loop {
        let (asked, sealed) = (Instant::now(), ledger.sealed().epoch);
        let resting = rest.borrow().filter(|rest| rest.is_recent() && rest.next_entry == ledger.next_entry);
        if let Some(Resting { heard, .. }) = resting {
            grown = grown.max(heard);
        } else if log.follow(ledger).await? {
            (grown, is_vacant, memory.has_seen_growth) = (Instant::now(), false, true);
        }
        log.store.move_bookmark(ledger.next_entry);
        if ledger.sealed().epoch > sealed {
            memory.time = Some(Reading { time: ledger.sealed().time, at: grown });
        }
        let is_dead = *dead.borrow_and_update() == Some(ledger.term);
        let is_faster = ledger.slow_store.is_some_and(|complaint| log.read_latency.beats(complaint));
        let is_offered = ledger.is_yielding && ledger.leader != config.name;
        if is_vacant || is_dead || is_faster || is_offered || asked > grown + TAKEOVER_AFTER {
            let nonce = log.store.nonce();
            let is_interrupted = memory.interruption == Some(ledger.trusted_since);
            let mut records = if is_interrupted { vec![Record::Interrupted] } else { Vec::new() };
            if !memory.has_seen_growth {
                records.extend(ledger.skip(clock.now()));
            }
            let (term, follows) = (ledger.term.next(), ledger.last_nonce);
            let entry = Entry { term, leader: config.name.clone(), nonce, follows, records };
            if log.append(ledger.position(), &entry).await? {
                ledger.apply(&entry);
                return Ok((std::mem::take(ledger), nonce));
            }
        }
        _ = timeout(FOLLOW_INTERVAL.max(log.store.pace()), dead.changed()).await;
    }
}

/// Holds a connection to the leader. If one that was answered ends, and the next is refused, its process is gone.
struct Vigil {
    watched: Option<Watched>,
    obituary: watch::Sender<Option<Term>>,
    word_of_rest: watch::Sender<Option<Resting>>,
}

/// The leader's last [`Message::Resting`].
#[derive(Clone, Copy)]
struct Resting {
    next_entry: u64,
    heard: Instant,
}

impl Resting {
    fn is_recent(&self) -> bool {
        self.heard.elapsed() < REST_TRUSTED_FOR
    }
}

struct Watched {
    term: Term,
    peer: Peer,
    call: Call,
}

enum Call {
    First,
    Answered,
    Repeated,
}

impl Vigil {
    async fn keep(&mut self, config: &Config, store: &Store, network: &mut Network) -> Infallible {
        let rest = self.word_of_rest.subscribe();
        let look_up = async || {
            sleep(LOOKUP_INTERVAL).await;
            let is_resting = rest.borrow().is_some_and(|rest| rest.is_recent());
            if is_resting { None } else { store.leader().await }
        };
        let mut lookup = store.leader().boxed();
        loop {
            tokio::select! {
                biased;
                hint = &mut lookup => {
                    hint.into_iter().filter(|hint| hint.name != config.name).for_each(|hint| self.watch(hint, network));
                    if let Some((watched, problem)) = self.watched.as_ref().zip(store.bookmark_trouble(&config.name))
                        && matches!(watched.call, Call::Answered)
                    {
                        network.send(&watched.peer, Message::StandbyProblem(problem));
                    }
                    lookup = look_up().boxed();
                }
                event = network.recv() => self.hear(event, network),
            }
        }
    }

    fn watch(&mut self, LeaderHint { term, address, .. }: LeaderHint, network: &mut Network) {
        if let Some(old) = self.watched.take_if(|watched| watched.term < term) {
            network.close(&old.peer);
        }
        if self.watched.is_none() {
            let peer = Peer::Dialed(address);
            network.send(&peer, Message::Vigil);
            self.watched = Some(Watched { term, peer, call: Call::First });
        }
    }

    fn hear(&mut self, event: Event, network: &mut Network) {
        let (Event::Message(peer, _) | Event::Closed(peer)) = &event;
        if let (Event::Message(Peer::Dialed(_), Message::Knock(incarnation)), Some(watched)) = (&event, &self.watched) {
            network.send(&watched.peer, Message::Reached(*incarnation));
        }
        // Any other caller is hung up on, and looks for the leader again.
        let Some(watched) = self.watched.as_mut().filter(|watched| watched.peer == *peer) else {
            return network.close(peer);
        };
        match (&event, &watched.call) {
            (&Event::Message(_, Message::Resting(next_entry)), _) => {
                self.word_of_rest.send_replace(Some(Resting { next_entry, heard: Instant::now() }));
            }
            (Event::Message(_, Message::KnockFor(address, incarnation)), _) => {
                // An earlier knock may have left a connection that leads nowhere.
                let worker = Peer::Dialed(address.clone());
                if worker != *peer {
                    network.close(&worker);
                    network.send(&worker, Message::Knock(*incarnation));
                }
            }
            (Event::Message(..), _) => watched.call = Call::Answered,
            (Event::Closed(_), Call::First) => self.watched = None,
            (Event::Closed(_), Call::Answered) => {
                watched.call = Call::Repeated;
                network.send(peer, Message::Vigil);
            }
            (Event::Closed(_), Call::Repeated) => _ = self.obituary.send(self.watched.take().map(|dead| dead.term)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;
    use crate::log::Reach;

    #[tokio::test(start_paused = true)]
    async fn a_standby_takes_over_at_once_only_from_a_leader_that_yields() {
        for records in [vec![], vec![Record::Yielding(Reach { any_gateway: false, workers: 0 })]] {
            let (log, yields) = (Log::new(Store::over(Arc::new(InMemory::new()), 0), 4), !records.is_empty());
            let entry = Entry { term: Term(1), leader: "c1".into(), nonce: 1, follows: None, records };
            assert_eq!(log.append(Ledger::default().position(), &entry).await, Ok(true));
            let (config, (_obituary, mut dead)) = (Config::new("c2".into(), "".into()), watch::channel(None));
            let began = Instant::now();
            follow(&config, &log, &Clock::System, &mut Memory::default(), &mut dead, &watch::channel(None).1)
                .await
                .unwrap();
            assert_eq!(began.elapsed() < FOLLOW_INTERVAL, yields);
        }
    }
}
