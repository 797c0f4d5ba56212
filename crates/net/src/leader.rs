//! Keeps a worker or gateway connected to whichever coordinator leads.
//!
//! The store is asked only while the leader is silent or unsure, so a healthy cluster makes no requests for this.

use std::pin::Pin;
use std::time::Duration;

use freshet_protocol::control::Order;
use freshet_protocol::gateway::Notice;
use freshet_protocol::status::ClusterState;
use freshet_protocol::{Message, Peer, Term};
use freshet_store::{LeaderHint, Store};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use crate::{Event, Network};

/// A leader speaks several times in this long.
const SILENCE: Duration = Duration::from_millis(800);
/// After this the connection itself is suspect, even if the leader is the same.
const REDIAL_AFTER: Duration = Duration::from_secs(3);
const LOOKUP_INTERVAL: Duration = Duration::from_millis(150);

#[derive(Debug)]
pub enum LinkEvent {
    /// A new connection to the supposed leader is being made: greet it. The last one is over, as after `Lost`.
    Connecting,
    /// The connection to the leader ended.
    Lost,
    Leader(Message),
    /// Anything that does not concern the leader.
    Other(Event),
}

pub struct LeaderLink {
    store: Store,
    peer: Option<Peer>,
    /// The highest that we have seen. Anybody with a lower one is deposed.
    term: Term,
    heard: Instant,
    /// The leader speaks, but says that it can't write, so another may have taken over.
    doubtful: bool,
    silence: Pin<Box<Sleep>>,
    lookup: Option<BoxFuture<'static, Option<LeaderHint>>>,
}

impl LeaderLink {
    pub fn new(store: Store) -> LeaderLink {
        let silence = Box::pin(sleep(Duration::ZERO));
        LeaderLink { store, peer: None, term: Term(0), heard: Instant::now(), doubtful: false, silence, lookup: None }
    }

    /// Without a connection the message is dropped. Greet again at [`LinkEvent::Connecting`].
    pub fn send(&self, network: &mut Network, message: Message) {
        if let Some(peer) = &self.peer {
            network.send(peer, message);
        }
    }

    /// Use in place of [`Network::recv`]. Safe to cancel.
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
            let store = self.store.clone();
            self.lookup = Some(async move { store.leader().await }.boxed());
        }
    }

    fn follow(&mut self, hint: LeaderHint, network: &mut Network) -> Option<LinkEvent> {
        let stuck = self.peer.is_none() || self.heard.elapsed() > REDIAL_AFTER;
        if hint.term < self.term || hint.term == self.term && !stuck {
            return None;
        }
        if let Some(old) = self.peer.replace(Peer::Dialed(hint.address)) {
            network.close(&old);
        }
        (self.term, self.heard) = (hint.term, Instant::now());
        Some(LinkEvent::Connecting)
    }

    fn sort(&mut self, event: Event) -> Option<LinkEvent> {
        match event {
            Event::Message(peer, message @ (Message::Order(term, _) | Message::Notice(term, _))) => {
                (self.peer == Some(peer) && term >= self.term).then(|| {
                    (self.term, self.heard) = (term, Instant::now());
                    match &message {
                        Message::Order(_, Order::Tick { sure, .. }) => self.doubtful = !sure,
                        Message::Notice(_, Notice::Status(status)) => {
                            self.doubtful = status.state == ClusterState::Unavailable;
                        }
                        _ => {}
                    }
                    LinkEvent::Leader(message)
                })
            }
            Event::Closed(peer) if self.peer.as_ref() == Some(&peer) => {
                self.peer = None;
                self.silence.as_mut().reset(Instant::now() + LOOKUP_INTERVAL);
                Some(LinkEvent::Lost)
            }
            other => Some(LinkEvent::Other(other)),
        }
    }
}
