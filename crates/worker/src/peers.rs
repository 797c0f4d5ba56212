//! The links to the other members of one generation.
//!
//! Nothing is ever sent again. A lost frame or a silent peer is reported, and the coordinator starts a new generation.
//!
//! Each member begins by dialing the others. But on a connection that carries frames one way, TCP acknowledges each with a packet
//! of its own. So the higher of two ranks moves to the lower one's connection, at a moment when none of its frames is on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_exchange::Exchange;
use freshet_protocol::control::{Assignment, Contact, Fault};
use freshet_protocol::peer::{Body, Envelope};
use freshet_protocol::{Address, Generation, Message, Peer, Rank};
use tokio::time::Instant;

/// A peer that we wait for is pinged when it has been quiet for this long, and again as often.
const PING_AFTER: Duration = Duration::from_millis(300);
/// A peer gets this much longer than the coordinator waits for a heartbeat, so that a dead one is found by that, and
/// blamed alone.
const UNREACHABLE_MARGIN: Duration = Duration::from_millis(200);
/// However short the failure timeout is, there is time for several pings.
const UNREACHABLE_AFTER_MIN: Duration = Duration::from_millis(1200);
/// A link is slow once so many timed pings in a row have taken this long. A long one is followed by the next at once.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(300);
const LONG_ROUND_TRIPS_MAX: u32 = 5;
/// A large cluster makes all its connections at once, which takes a while.
const FIRST_CONTACT_GRACE_PER_MEMBER: Duration = Duration::from_millis(20);
const FIRST_CONTACT_GRACE_MAX: Duration = Duration::from_millis(1500);
/// Framing copies its bytes on the thread that also sends heartbeats, so one turn of the worker's loop frames only this much.
const TURN_BYTES: usize = 2 * 1024 * 1024;

struct Link {
    contact: Contact,
    /// The connection that we send on.
    way: Peer,
    sent: u64,
    received: u64,
    /// When we began to wait without hearing from it.
    quiet_since: Option<Instant>,
    pinged: Option<Instant>,
    ever_heard: bool,
    unanswered_pings: u32,
    /// When the ping that is being timed was sent, and how many are to be answered before it.
    timed: Option<(Instant, u32)>,
    /// How many in a row were long.
    long_round_trips: u32,
}

impl Link {
    fn new(contact: Contact, ever_heard: bool) -> Link {
        let (quiet_since, pinged, timed) = Default::default();
        Link {
            way: Peer::Dialed(contact.address.clone()),
            contact,
            sent: 0,
            received: 0,
            quiet_since,
            pinged,
            ever_heard,
            unanswered_pings: 0,
            timed,
            long_round_trips: 0,
        }
    }

    fn ping(&mut self) -> Body {
        self.unanswered_pings += 1;
        Body::Ping
    }

    fn timed_ping(&mut self, now: Instant) -> Body {
        self.timed.get_or_insert((now, self.unanswered_pings));
        self.ping()
    }

    /// Whether it ends a long round trip that was timed.
    fn note_pong(&mut self, now: Instant) -> bool {
        self.unanswered_pings = self.unanswered_pings.saturating_sub(1);
        let Some((sent, _)) = self.timed.take_if(|(_, earlier)| *earlier == 0) else {
            self.timed.iter_mut().for_each(|(_, earlier)| *earlier -= 1);
            return false;
        };
        self.long_round_trips = if now - sent > LONG_ROUND_TRIP { self.long_round_trips + 1 } else { 0 };
        self.long_round_trips > 0
    }
}

pub struct Peers {
    generation: Generation,
    me: Rank,
    links: BTreeMap<Rank, Link>,
    unreachable_after: Duration,
    first_contact_grace: Duration,
    pub outbox: Vec<(Peer, Message)>,
    /// The last [`Peers::send_some`] may have left frames.
    pub has_more_to_send: bool,
}

fn unreachable_after(failure_timeout: Duration) -> Duration {
    (failure_timeout + UNREACHABLE_MARGIN).max(UNREACHABLE_AFTER_MIN)
}

impl Peers {
    /// `before` is the last generation's, whose connections go on.
    pub fn new(assignment: &Assignment, before: Option<&Peers>) -> Peers {
        let known = |contact| before.is_some_and(|peers| peers.contacts().any(|known| known == contact));
        let links = assignment.peers.iter().map(|(rank, contact)| (*rank, Link::new(contact.clone(), known(contact))));
        let grace = FIRST_CONTACT_GRACE_PER_MEMBER * assignment.topology.hub_of.len() as u32;
        Peers {
            generation: assignment.generation,
            me: assignment.me,
            links: links.collect(),
            unreachable_after: unreachable_after(assignment.failure_timeout),
            first_contact_grace: grace.min(FIRST_CONTACT_GRACE_MAX),
            outbox: Vec::new(),
            has_more_to_send: false,
        }
    }

    /// This worker's own rank.
    pub fn me(&self) -> Rank {
        self.me
    }

    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.links.values().map(|link| &link.contact)
    }

    fn post(&mut self, to: Rank, body: impl FnOnce(&mut Link) -> Body) {
        let link = self.links.get_mut(&to).expect("the route's peers are the assignment's");
        let envelope = Envelope { generation: self.generation, from: self.me, to, body: body(link) };
        self.outbox.push((link.way.clone(), Message::Exchange(envelope)));
    }

    /// Puts one turn's worth of the exchange's frames in the outbox.
    pub fn send_some(&mut self, exchange: &mut Exchange) {
        let mut bytes = 0;
        while bytes < TURN_BYTES
            && let Some((to, frame)) = exchange.poll_frame()
        {
            bytes += frame.len();
            self.send(to, frame);
        }
        self.has_more_to_send = bytes >= TURN_BYTES;
    }

    fn send(&mut self, to: Rank, bytes: Bytes) {
        self.post(to, |link| {
            link.sent += 1;
            Body::Frame { number: link.sent - 1, heard: link.received, bytes }
        });
    }

    /// Gives the frame that it holds, if any. It has come on the connection `way`.
    pub fn receive(&mut self, way: Peer, from: Rank, body: Body) -> Result<Option<Bytes>, Fault> {
        let Some(link) = self.links.get_mut(&from) else { return Ok(None) };
        (link.quiet_since, link.pinged, link.ever_heard) = (None, None, true);
        match body {
            Body::Frame { number, heard, bytes } if number == link.received => {
                link.received += 1;
                // Our own connection has been opened by then. It stays, and its end tells us at once if the peer has died.
                if from < self.me && heard > 0 && heard == link.sent && std::env::var_os("X_ONE_WAY").is_none() {
                    link.way = way;
                }
                return Ok(Some(bytes));
            }
            // Later frames may have overtaken it on the other connection.
            Body::Pong { frames } if frames <= link.received => {
                let now = Instant::now();
                if link.note_pong(now) {
                    self.post(from, |link| link.timed_ping(now));
                }
            }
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
            if link.pinged.is_some() && now - since > self.unreachable_after + grace {
                unreachable.push(rank);
            } else if now - link.pinged.unwrap_or(since) > PING_AFTER {
                link.pinged = Some(now);
                to_ping.push(rank);
            }
        }
        to_ping.into_iter().for_each(|rank| self.post(rank, Link::ping));
        (!unreachable.is_empty()).then_some(Fault::Unreachable(unreachable))
    }

    /// Pings every peer, to time its answer.
    pub fn time_links(&mut self, now: Instant) {
        for rank in self.links.keys().copied().collect::<Vec<_>>() {
            self.post(rank, |link| link.timed_ping(now));
        }
    }

    /// As [`freshet_protocol::control::Vitals::slow_links`].
    pub fn slow_links(&self) -> impl Iterator<Item = u64> {
        let slow = self.links.values().filter(|link| link.long_round_trips >= LONG_ROUND_TRIPS_MAX);
        slow.map(|link| link.contact.incarnation)
    }

    /// We were frozen ourselves, so the silence says nothing about the others.
    pub fn excuse(&mut self, frozen: Duration) {
        for link in self.links.values_mut() {
            link.quiet_since.iter_mut().for_each(|since| *since += frozen);
            link.timed.iter_mut().for_each(|(sent, _)| *sent += frozen);
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_exchange::{Budget, Route};
    use freshet_protocol::control::Topology;
    use freshet_protocol::{Epoch, Stage};

    use super::*;

    fn member(me: Rank, peer: Rank) -> (Peers, Exchange) {
        let contact = Contact { address: "peer:1".into(), incarnation: 1 };
        let link = Link::new(contact, true);
        let peers = Peers {
            generation: Generation(1),
            me,
            links: [(peer, link)].into(),
            unreachable_after: unreachable_after(Duration::from_secs(10)),
            first_contact_grace: Duration::ZERO,
            outbox: Vec::new(),
            has_more_to_send: false,
        };
        let route = Route::new(&Topology { hub_of: vec![Rank(0), Rank(1)] });
        (peers, Exchange::new(me, route, Budget::default()))
    }

    /// Between two turns the worker's loop sends its heartbeats.
    #[test]
    fn a_large_result_leaves_in_small_turns() {
        let result = Bytes::from(vec![7; 100 << 20]);
        let mut members = [member(Rank(0), Rank(1)), member(Rank(1), Rank(0))];
        members[0].1.send(Epoch(1), Stage(1), vec![Bytes::new(), result.clone()]);
        members[1].1.send(Epoch(1), Stage(1), vec![Bytes::new(), Bytes::new()]);
        let arrivals = (0..1000).find_map(|turn| {
            let (from, to) = (turn % 2, 1 - turn % 2);
            let (peers, exchange) = &mut members[from];
            peers.send_some(exchange);
            let mut bytes = 0;
            for (_, message) in std::mem::take(&mut peers.outbox) {
                let Message::Exchange(Envelope { from, body, .. }) = message else { panic!("not for the exchange") };
                let frame = members[to].0.receive(Peer::Accepted(1), from, body).unwrap().unwrap();
                bytes += frame.len();
                members[to].1.receive(from, frame).unwrap();
            }
            assert!(bytes < 2 * TURN_BYTES, "{bytes} bytes in one turn");
            assert_eq!(members[from].0.has_more_to_send, bytes >= TURN_BYTES);
            members[1].1.take(Epoch(1), Stage(1))
        });
        assert!(arrivals.expect("it arrives").into_payloads() == [result]);
    }

    #[test]
    fn two_members_come_to_share_a_connection_and_no_frame_overtakes_another() {
        let (mut lower, mut higher) = (member(Rank(0), Rank(1)).0, member(Rank(1), Rank(0)).0);
        let send = |from: &mut Peers| {
            from.send(Rank(1 - from.me.0), Bytes::new());
            from.outbox.pop().unwrap()
        };
        let deliver = |to: &mut Peers, (_, message)| {
            let Message::Exchange(Envelope { from, body, .. }) = message else { panic!("not for the exchange") };
            to.receive(Peer::Accepted(7), from, body).unwrap();
        };
        deliver(&mut higher, send(&mut lower));
        let first = send(&mut higher);
        deliver(&mut higher, send(&mut lower));
        let second = send(&mut higher);
        assert!(matches!((&first.0, &second.0), (Peer::Dialed(_), Peer::Dialed(_))));
        [first, second].into_iter().for_each(|frame| deliver(&mut lower, frame));

        higher.receive(Peer::Accepted(7), Rank(0), Body::Ping).unwrap();
        let late_pong = higher.outbox.pop().unwrap();
        deliver(&mut higher, send(&mut lower));
        let third = send(&mut higher);
        assert_eq!(third.0, Peer::Accepted(7));
        [third, late_pong].into_iter().for_each(|message| deliver(&mut lower, message));
        assert!(matches!(send(&mut lower).0, Peer::Dialed(_)));
    }

    #[test]
    fn failure_timeout_is_not_kept() {
        let (began, (mut peers, _)) = (Instant::now(), member(Rank(0), Rank(1)));
        let given_up = (0..20).find(|&second| peers.watch(began + Duration::from_secs(second), &[Rank(1)]).is_some());
        assert_eq!(given_up, Some(11));
    }
}
