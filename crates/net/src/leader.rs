//! Keeps a worker or a gateway connected to whichever coordinator is the leader.
//!
//! The leader's address is looked up in the store, but only while the leader is silent or says that it may have been
//! replaced. So a healthy cluster makes no store requests for this.
//!
//! The link also proves to the leader that this node's store is no copy: see [`Admission`].

use std::pin::Pin;
use std::time::Duration;

use freshet_protocol::control::Order;
use freshet_protocol::gateway::Notice;
use freshet_protocol::status::ClusterState;
use freshet_protocol::{Admission, Epoch, Message, Peer, Term, Witness};
use freshet_store::{LeaderHint, Store, StoreError};
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, join};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::{Event, Network};

/// After the leader has been silent for this long, the store is checked for a new one. A healthy leader sends several
/// messages in this time.
const SILENCE: Duration = Duration::from_millis(800);
/// After this much silence, the connection is replaced even if the store still names the same leader.
const REDIAL_AFTER: Duration = Duration::from_secs(3);
/// The pause between two lookups of the leader in the store.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(150);
/// For how long a node tries to write while its leader can't.
const WRITE_TEST: Duration = Duration::from_secs(2);

/// What [`LeaderLink::recv`] reports.
#[derive(Debug)]
pub enum LinkEvent {
    /// A new connection is being made to the presumed leader, and the caller should send its greeting. Whatever it
    /// has sent before may be lost, as with `Lost`.
    Connecting,
    /// The leader does not admit this node, for a reason in an operator's words. The link will try again.
    Refused(String),
    /// The connection to the leader ended.
    Lost,
    /// A message from the leader.
    Leader(Message),
    /// An event on any other connection.
    Other(Event),
}

/// A node's connection to the leader, which follows changes of leadership.
pub struct LeaderLink {
    store: Store,
    peer: Option<Peer>,
    /// The presumed leader's term. A coordinator with a lower term has been replaced, and its messages are ignored.
    term: Term,
    /// The last term that was heard from, and the newest epoch. See [`Message::Witness`].
    witnessed: (Term, Epoch),
    /// Whether any leader has admitted this process.
    was_admitted: bool,
    /// Whether the last challenge was [`Admission::Provisional`], which does not count as that.
    is_provisional: bool,
    /// Reads the entry that the leader's challenge has named.
    proving: Fuse<BoxFuture<'static, Result<Option<u64>, StoreError>>>,
    /// When the leader was last heard from.
    heard: Instant,
    /// When the first lookup began after the silence had lasted for nearly [`REDIAL_AFTER`]. An earlier one may have
    /// been followed by a pause.
    looking_since: Option<Instant>,
    /// Whether the leader has said that it can't write to the store. Another coordinator may then have taken over.
    doubtful: bool,
    silence: Pin<Box<Sleep>>,
    lookup: Option<BoxFuture<'static, Option<LeaderHint>>>,
}

impl LeaderLink {
    /// A link that is not connected yet. The first call of [`LeaderLink::recv`] looks for the leader.
    pub fn new(store: Store) -> LeaderLink {
        let silence = Box::pin(sleep(Duration::ZERO));
        let (term, witnessed, heard) = (Term(0), (Term(0), Epoch(0)), Instant::now());
        LeaderLink {
            store,
            peer: None,
            term,
            witnessed,
            was_admitted: false,
            is_provisional: false,
            proving: Fuse::terminated(),
            heard,
            looking_since: None,
            doubtful: false,
            silence,
            lookup: None,
        }
    }

    /// Sends a message to the leader. If there is no connection, the message is dropped, so the caller must send its
    /// state again on [`LinkEvent::Connecting`].
    pub fn send(&self, network: &mut Network, message: Message) {
        if let Some(peer) = &self.peer {
            network.send(peer, message);
        }
    }

    /// Waits for the next event. Call this in place of [`Network::recv`]. It is safe to cancel.
    pub async fn recv(&mut self, network: &mut Network) -> LinkEvent {
        loop {
            let looking = self.lookup.is_some();
            let lookup = async { self.lookup.as_mut().expect("checked by the branch").await };
            let event = tokio::select! {
                biased;
                hint = lookup, if looking => {
                    self.lookup = None;
                    self.silence.as_mut().reset(Instant::now() + LOOKUP_INTERVAL);
                    hint.and_then(|hint| self.follow(hint, network))
                }
                // After a damaged read the leader stays silent, and is dialed again.
                digest = &mut self.proving => digest.ok().map(|digest| self.testify(digest, network)),
                () = &mut self.silence, if !looking => {
                    self.look_if_silent();
                    None
                }
                event = network.recv() => self.sort(event),
            };
            if let Some(event) = event {
                return event;
            }
        }
    }

    fn look_if_silent(&mut self) {
        if self.peer.is_some() && !self.doubtful && self.heard.elapsed() < SILENCE {
            self.silence = Box::pin(sleep_until(self.heard + SILENCE));
        } else {
            if self.heard.elapsed() > REDIAL_AFTER - SILENCE {
                self.looking_since.get_or_insert_with(Instant::now);
            }
            let store = self.store.clone();
            self.lookup = Some(async move { store.leader().await }.boxed());
        }
    }

    /// Connects to the leader that the hint names, if that is a newer one, or if the connection to the present one is
    /// missing or silent.
    fn follow(&mut self, hint: LeaderHint, network: &mut Network) -> Option<LinkEvent> {
        // A process that was paused has yet to read what came meanwhile. If it hung up, the leader would take it for dead.
        let has_listened = self.looking_since.is_some_and(|since| since.elapsed() > SILENCE);
        let stuck =
            self.peer.is_none() || has_listened && self.heard.elapsed() > REDIAL_AFTER && self.proving.is_terminated();
        // A term that was never heard from may be that of an older copy of the store, which has been taken away again.
        if hint.term < if stuck { self.witnessed.0 } else { self.term.next() } {
            return None;
        }
        if let Some(old) = self.peer.replace(Peer::Dialed(hint.address)) {
            network.close(&old);
        }
        (self.term, self.proving) = (hint.term, Fuse::terminated());
        Some(self.testify(self.was_admitted.then_some(hint.nonce), network))
    }

    /// Asks to be admitted. The leader has dropped all that came before, so the caller must begin again.
    fn testify(&mut self, proof: Option<u64>, network: &mut Network) -> LinkEvent {
        let (term, epoch) = self.witnessed;
        (self.heard, self.looking_since) = (Instant::now(), None);
        self.send(network, Message::Witness(Witness { term, epoch, proof }));
        LinkEvent::Connecting
    }

    fn await_admission(&mut self, admission: Admission, address: &str) -> Option<LinkEvent> {
        // Only an admitted node is told whether the leader may have been replaced.
        (self.heard, self.looking_since, self.doubtful) = (Instant::now(), None, true);
        match admission {
            Admission::Wait(trouble) => trouble.map(|trouble| {
                LinkEvent::Refused(format!("the coordinator at {address} must first write a log entry, but {trouble}"))
            }),
            Admission::Challenge(ref path) | Admission::Provisional(ref path) => {
                self.is_provisional = matches!(admission, Admission::Provisional(_));
                self.proving = prove(self.store.clone(), path.clone(), self.is_provisional).boxed().fuse();
                None
            }
            Admission::Refused if self.is_provisional => Some(LinkEvent::Refused(format!(
                "the store of the coordinator at {address} takes no writes, but this node's does or lacks its last log entry. \
                 So the two may run on different copies of the store"
            ))),
            Admission::Refused => {
                let reason = format!(
                    "its store lacks the newest log entry of the coordinator at {address}, so the two run on different \
                     copies of the store. Give it that coordinator's store, or make a cluster of the copy with `freshet restore`"
                );
                tracing::error!("this node is not admitted: {reason}");
                Some(LinkEvent::Refused(reason))
            }
        }
    }

    /// Classifies an event from the network. Returns `None` for a message from a former leader.
    fn sort(&mut self, event: Event) -> Option<LinkEvent> {
        match event {
            Event::Message(peer, message @ (Message::Order(term, _) | Message::Notice(term, _))) => {
                if self.peer != Some(peer) || term < self.term {
                    return None;
                }
                (self.term, self.witnessed.0) = (term, term);
                self.was_admitted |= !self.is_provisional;
                (self.heard, self.looking_since) = (Instant::now(), None);
                match &message {
                    Message::Order(_, Order::Run(work)) => self.witnessed.1 = self.witnessed.1.max(work.epoch),
                    Message::Notice(_, Notice::Sealed(epochs)) if let Some(newest) = epochs.last() => {
                        self.witnessed.1 = self.witnessed.1.max(newest.epoch);
                    }
                    Message::Order(_, Order::Tick { sure, .. }) => self.doubtful = !sure,
                    Message::Notice(_, Notice::Status(status)) => {
                        self.doubtful = status.state == ClusterState::Unavailable;
                    }
                    _ => {}
                }
                Some(LinkEvent::Leader(message))
            }
            Event::Message(peer, Message::Admission(admission)) => match &peer {
                Peer::Dialed(address) if self.peer.as_ref() == Some(&peer) => self.await_admission(admission, address),
                _ => None,
            },
            Event::Closed(peer) if self.peer.as_ref() == Some(&peer) => {
                (self.peer, self.proving) = (None, Fuse::terminated());
                self.silence.as_mut().reset(Instant::now() + LOOKUP_INTERVAL);
                Some(LinkEvent::Lost)
            }
            other => Some(LinkEvent::Other(other)),
        }
    }
}

/// The answer to a challenge. A copy that was made while the store takes no writes has the last entry too, so it gives itself
/// away only by taking one.
async fn prove(store: Store, entry: String, is_provisional: bool) -> Result<Option<u64>, StoreError> {
    // If the outage has only just ended, the leader hangs up meanwhile.
    if is_provisional && join(store.takes_write_within(WRITE_TEST), sleep(WRITE_TEST)).await.0 {
        return Ok(None);
    }
    store.digest(&entry).await
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn failure_timeout_is_not_kept_by_a_paused_node_that_hangs_up() {
        let mut network = Network::tcp(None, [0; 32]);
        let mut link = LeaderLink::new(Store::over(Arc::new(InMemory::new()), 0));
        let mut redials = |link: &mut LeaderLink| {
            link.look_if_silent();
            let hint = LeaderHint { term: Term(1), name: "c1".into(), address: "127.0.0.1:1".into(), nonce: 0 };
            link.follow(hint, &mut network).is_some()
        };
        assert!(redials(&mut link));
        tokio::time::advance(2 * REDIAL_AFTER).await;
        assert!(!redials(&mut link), "it has only just woken");
        tokio::time::advance(2 * SILENCE).await;
        assert!(redials(&mut link), "the connection is silent indeed");
        link.doubtful = true;
        assert!(!redials(&mut link));
        tokio::time::advance(2 * REDIAL_AFTER).await;
        assert!(!redials(&mut link), "it was looking already, and has only just woken");
    }
}
