//! The links to the other members of one generation.
//!
//! Nothing is ever sent again. A lost frame or a silent peer is reported, and the coordinator starts a new generation.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::control::{Assignment, Contact, Fault};
use freshet_protocol::peer::{Body, Envelope};
use freshet_protocol::{Address, Generation, Message, Peer, Rank};
use tokio::time::Instant;

/// A peer that we wait for is pinged when it has been quiet for this long, and again as often.
const PING_AFTER: Duration = Duration::from_millis(300);
/// Longer than the coordinator waits for a heartbeat, so that a dead peer is found by that, and blamed alone.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1200);
/// A large cluster makes all its connections at once, which takes a while.
const FIRST_CONTACT_GRACE_PER_MEMBER: Duration = Duration::from_millis(20);
const FIRST_CONTACT_GRACE_MAX: Duration = Duration::from_millis(1500);

struct Link {
    contact: Contact,
    sent: u64,
    received: u64,
    /// When we began to wait without hearing from it.
    quiet_since: Option<Instant>,
    pinged: Option<Instant>,
    ever_heard: bool,
}

pub struct Peers {
    generation: Generation,
    me: Rank,
    links: BTreeMap<Rank, Link>,
    first_contact_grace: Duration,
    pub outbox: Vec<(Peer, Message)>,
}

impl Peers {
    /// `before` is the last generation's, whose connections go on.
    pub fn new(assignment: &Assignment, before: Option<&Peers>) -> Peers {
        let known = |contact| before.is_some_and(|peers| peers.contacts().any(|known| known == contact));
        let links = assignment.peers.iter().map(|(rank, contact)| {
            let (contact, ever_heard) = (contact.clone(), known(contact));
            (*rank, Link { contact, sent: 0, received: 0, quiet_since: None, pinged: None, ever_heard })
        });
        let grace = FIRST_CONTACT_GRACE_PER_MEMBER * assignment.topology.hub_of.len() as u32;
        Peers {
            generation: assignment.generation,
            me: assignment.me,
            links: links.collect(),
            first_contact_grace: grace.min(FIRST_CONTACT_GRACE_MAX),
            outbox: Vec::new(),
        }
    }

    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.links.values().map(|link| &link.contact)
    }

    fn post(&mut self, to: Rank, body: impl FnOnce(&mut Link) -> Body) {
        let link = self.links.get_mut(&to).expect("the route's peers are the assignment's");
        let envelope = Envelope { generation: self.generation, from: self.me, body: body(link) };
        self.outbox.push((Peer::Dialed(link.contact.address.clone()), Message::Exchange(envelope)));
    }

    pub fn send(&mut self, to: Rank, bytes: Bytes) {
        self.post(to, |link| {
            link.sent += 1;
            Body::Frame { number: link.sent - 1, bytes }
        });
    }

    /// Gives the frame that it holds, if any.
    pub fn receive(&mut self, from: Rank, body: Body) -> Result<Option<Bytes>, Fault> {
        let Some(link) = self.links.get_mut(&from) else { return Ok(None) };
        (link.quiet_since, link.pinged, link.ever_heard) = (None, None, true);
        match body {
            Body::Frame { number, bytes } if number == link.received => {
                link.received += 1;
                return Ok(Some(bytes));
            }
            Body::Pong { frames } if frames == link.received => {}
            Body::Ping => self.post(from, |link| Body::Pong { frames: link.sent }),
            Body::Frame { .. } | Body::Pong { .. } => return Err(Fault::Severed(vec![from])),
        }
        Ok(None)
    }

    pub fn closed(&self, address: &Address) -> Option<Fault> {
        let (rank, _) = self.links.iter().find(|(_, link)| link.contact.address == *address)?;
        Some(Fault::Severed(vec![*rank]))
    }

    /// Pings the peers that hold us up, and gives up on those that stay silent.
    pub fn watch(&mut self, now: Instant, waiting_for: &[Rank]) -> Option<Fault> {
        let (mut to_ping, mut unreachable) = (Vec::new(), Vec::new());
        for (&rank, link) in &mut self.links {
            if !waiting_for.contains(&rank) {
                (link.quiet_since, link.pinged) = (None, None);
                continue;
            }
            let since = *link.quiet_since.get_or_insert(now);
            let grace = if link.ever_heard { Duration::ZERO } else { self.first_contact_grace };
            if link.pinged.is_some() && now - since > UNREACHABLE_AFTER + grace {
                unreachable.push(rank);
            } else if now - link.pinged.unwrap_or(since) > PING_AFTER {
                link.pinged = Some(now);
                to_ping.push(rank);
            }
        }
        to_ping.into_iter().for_each(|rank| self.post(rank, |_| Body::Ping));
        (!unreachable.is_empty()).then_some(Fault::Unreachable(unreachable))
    }

    /// We were frozen ourselves, so the silence says nothing about the others.
    pub fn excuse(&mut self, frozen: Duration) {
        self.links.values_mut().filter_map(|link| link.quiet_since.as_mut()).for_each(|since| *since += frozen);
    }
}
