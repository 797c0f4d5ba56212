//! A network in memory that behaves as TCP does, seen from the programs.
//!
//! A connection delivers a prefix of what was sent, in order. A partition holds messages back until it heals. A killed
//! process resets its connections, but a machine that loses power says nothing until it is back.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use freshet_net::{Event, Network, Transport};
use freshet_protocol::{Address, Message, Peer};
use tokio::time::{Instant, Sleep, sleep};

use super::{Dice, Host};
use crate::trace;

/// As in the real transport.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Wires(Arc<Mutex<Fabric>>);

type ProcessId = usize;
type ConnectionId = usize;

pub struct Fabric {
    dice: Dice,
    latency: Duration,
    /// Up to this much is added to what a host sends.
    pub jitter: BTreeMap<Host, Duration>,
    /// This much is added to what the first host sends to the second.
    pub link_delays: BTreeMap<(Host, Host), Duration>,
    pub firewalls: Vec<Firewall>,
    /// Those that outlast the storm.
    pub lasting_firewalls: Vec<Firewall>,
    cuts: BTreeMap<u64, Cut>,
    /// Without power.
    dark: BTreeSet<Host>,
    listeners: BTreeMap<Address, ProcessId>,
    processes: Vec<Process>,
    connections: Vec<Connection>,
    packets: u64,
    started: Instant,
}

/// Nothing passes from a host on one side to a host on the other.
pub struct Cut {
    pub from: BTreeSet<Host>,
    pub to: BTreeSet<Host>,
}

impl Cut {
    pub fn both_ways(a: &BTreeSet<Host>, b: &BTreeSet<Host>) -> Vec<Cut> {
        vec![Cut { from: a.clone(), to: b.clone() }, Cut { from: b.clone(), to: a.clone() }]
    }
}

/// Only the allowed hosts can dial those behind it.
#[derive(Clone, Debug, PartialEq)]
pub struct Firewall {
    pub hosts: BTreeSet<Host>,
    pub allowed: BTreeSet<Host>,
    /// Whether the others are told at once, instead of timing out.
    pub refuses: bool,
}

struct Process {
    host: Host,
    alive: bool,
    /// The connections that it has not closed, nor seen closed.
    peers: BTreeMap<Peer, ConnectionId>,
    inbox: BTreeMap<(Instant, u64), (ConnectionId, Side, Packet)>,
    waker: Option<Waker>,
}

/// 0 for the end that dialed, 1 for the other.
type Side = usize;

struct Connection {
    ends: [End; 2],
    /// Whatever was on its way is lost.
    broken: bool,
}

struct End {
    host: Host,
    process: ProcessId,
    /// What this end calls the other.
    peer: Peer,
    /// On their way here, but held back by a cut.
    stalled: Vec<Packet>,
    last_arrival: Instant,
}

enum Packet {
    Message(Box<Message>),
    Close,
}

impl Wires {
    pub fn new(dice: Dice, latency: Duration) -> Wires {
        let (jitter, cuts, dark, listeners, processes, connections) = Default::default();
        let (link_delays, firewalls, lasting_firewalls) = Default::default();
        let (packets, started) = (0, Instant::now());
        let fabric = Fabric {
            dice,
            latency,
            jitter,
            link_delays,
            firewalls,
            lasting_firewalls,
            cuts,
            dark,
            listeners,
            processes,
            connections,
            packets,
            started,
        };
        Wires(Arc::new(Mutex::new(fabric)))
    }

    pub fn fabric(&self) -> MutexGuard<'_, Fabric> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// The network of a new process, which listens on `address`. Dropping it is the process's death.
    pub fn plug(&self, host: Host, address: Address) -> Network {
        let mut fabric = self.fabric();
        let id = fabric.processes.len();
        let (peers, inbox) = Default::default();
        fabric.processes.push(Process { host, alive: true, peers, inbox, waker: None });
        fabric.listeners.insert(address, id);
        fabric.dark.remove(&host);
        Network::over(Socket { wires: self.clone(), id, timer: Box::pin(sleep(Duration::ZERO)) })
    }
}

impl Fabric {
    /// Returns the number to heal it by.
    pub fn cut(&mut self, cut: Cut) -> u64 {
        let number = self.dice.seed();
        self.cuts.insert(number, cut);
        number
    }

    pub fn heal(&mut self, number: u64) {
        self.cuts.remove(&number);
        for (connection, side) in (0..self.connections.len()).flat_map(|id| [(id, 0), (id, 1)]) {
            for packet in std::mem::take(&mut self.connections[connection].ends[side].stalled) {
                self.carry(connection, side, packet);
            }
        }
    }

    /// Call it before the host's process is dropped. Power comes back with the next process.
    pub fn cut_power(&mut self, host: Host) {
        self.dark.insert(host);
    }

    /// Breaks some of a host's connections. Each end finds out in its own time, at most `silence` later.
    pub fn break_connections(&mut self, host: Host, share: f64, silence: Duration) {
        let running = self.processes.iter().filter(|process| process.host == host);
        for id in running.flat_map(|process| process.peers.values().copied()).collect::<Vec<_>>() {
            if self.dice.chance(share) {
                self.connections[id].broken = true;
                for side in [0, 1] {
                    let at = Instant::now() + self.dice.span(silence);
                    self.post(id, side, Packet::Close, at);
                }
            }
        }
    }

    fn is_cut(&self, from: Host, to: Host) -> bool {
        self.cuts.values().any(|cut| cut.from.contains(&from) && cut.to.contains(&to))
    }

    fn dial(&mut self, caller: ProcessId, address: &Address) -> ConnectionId {
        let (id, now, from) = (self.connections.len(), Instant::now(), self.processes[caller].host);
        let listener = self.listeners[address];
        let to = self.processes[listener].host;
        let end = |host, process, peer| End { host, process, peer, stalled: Vec::new(), last_arrival: now };
        let ends = [end(from, caller, Peer::Dialed(address.clone())), end(to, listener, Peer::Accepted(id as u64))];
        let mut firewalls = self.firewalls.iter().chain(&self.lasting_firewalls);
        let firewall = firewalls.find(|wall| wall.hosts.contains(&to) && !wall.allowed.contains(&from));
        let patience = if firewall.is_some_and(|wall| wall.refuses) { self.latency } else { CONNECT_TIMEOUT };
        let unreachable =
            firewall.is_some() || self.is_cut(from, to) || self.is_cut(to, from) || self.dark.contains(&to);
        self.processes[caller].peers.insert(ends[0].peer.clone(), id);
        if !unreachable {
            self.processes[listener].peers.insert(ends[1].peer.clone(), id);
        }
        self.connections.push(Connection { ends, broken: unreachable });
        if unreachable {
            self.post(id, 0, Packet::Close, now + patience);
        }
        id
    }

    /// Sends a packet towards one end of a connection.
    fn carry(&mut self, id: ConnectionId, side: Side, packet: Packet) {
        let Connection { ends, broken } = &self.connections[id];
        let (from, to) = (ends[1 - side].host, ends[side].host);
        let is_heard = self.processes[ends[side].process].alive;
        if *broken || self.dark.contains(&from) || self.dark.contains(&to) {
            return;
        }
        if self.is_cut(from, to) {
            return self.connections[id].ends[side].stalled.push(packet);
        }
        if is_heard {
            let jitter = self.jitter.get(&from).map_or(Duration::ZERO, |&most| self.dice.span(most));
            let link_delay = self.link_delays.get(&(from, to)).copied().unwrap_or_default();
            let delay = self.dice.millis(0..=self.latency.as_millis() as u64) + jitter + link_delay;
            let end = &mut self.connections[id].ends[side];
            end.last_arrival = end.last_arrival.max(Instant::now() + delay);
            let at = end.last_arrival;
            self.post(id, side, packet, at);
        } else if matches!(packet, Packet::Message(_)) {
            self.carry(id, 1 - side, Packet::Close);
        }
    }

    fn post(&mut self, id: ConnectionId, side: Side, packet: Packet, at: Instant) {
        let process = &mut self.processes[self.connections[id].ends[side].process];
        self.packets += 1;
        let is_first = process.inbox.first_key_value().is_none_or(|(&(first, _), _)| at < first);
        process.inbox.insert((at, self.packets), (id, side, packet));
        if let Some(waker) = process.waker.take_if(|_| is_first) {
            waker.wake();
        }
    }

    /// The side of a connection that is not the one which calls it `peer`.
    fn far_side(peer: &Peer) -> Side {
        usize::from(matches!(peer, Peer::Dialed(_)))
    }

    /// The next event that has arrived, or else when to look again.
    fn receive(&mut self, process: ProcessId) -> Result<Event, Option<Instant>> {
        let (process, now) = (&mut self.processes[process], Instant::now());
        loop {
            let first = process.inbox.first_entry().ok_or(None)?;
            if first.key().0 > now {
                return Err(Some(first.key().0));
            }
            let ((_, number), (id, side, packet)) = first.remove_entry();
            let peer = self.connections[id].ends[side].peer.clone();
            trace::note_timing([number, id as u64, (now - self.started).as_millis() as u64]);
            match packet {
                _ if process.peers.get(&peer) != Some(&id) => {}
                Packet::Message(_) if self.connections[id].broken => {}
                Packet::Message(message) => return Ok(Event::Message(peer, *message)),
                Packet::Close => {
                    process.peers.remove(&peer);
                    return Ok(Event::Closed(peer));
                }
            }
        }
    }
}

struct Socket {
    wires: Wires,
    id: ProcessId,
    timer: Pin<Box<Sleep>>,
}

impl Transport for Socket {
    fn send(&mut self, peer: &Peer, message: Message) {
        tracing::trace!(?peer, sent = ?message);
        trace::note_contents(|| postcard::to_stdvec(&message).expect("any message can be encoded"));
        let mut fabric = self.wires.fabric();
        let connection = match (fabric.processes[self.id].peers.get(peer), peer) {
            (Some(&connection), _) => connection,
            (None, Peer::Dialed(address)) => fabric.dial(self.id, address),
            (None, Peer::Accepted(_)) => return,
        };
        fabric.carry(connection, Fabric::far_side(peer), Packet::Message(Box::new(message)));
    }

    fn close(&mut self, peer: &Peer) {
        let mut fabric = self.wires.fabric();
        if let Some(connection) = fabric.processes[self.id].peers.remove(peer) {
            // The real transport drops what it has not written yet.
            let is_abrupt = fabric.dice.chance(0.5);
            fabric.carry(connection, Fabric::far_side(peer), Packet::Close);
            fabric.connections[connection].broken |= is_abrupt && fabric.cuts.is_empty();
        }
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        loop {
            let mut fabric = self.wires.fabric();
            let next = match fabric.receive(self.id) {
                Ok(event) => return Poll::Ready(event),
                Err(next) => next,
            };
            fabric.processes[self.id].waker = Some(cx.waker().clone());
            let Some(next) = next else { return Poll::Pending };
            if self.timer.deadline() != next {
                self.timer.as_mut().reset(next);
            }
            ready!(self.timer.as_mut().poll(cx));
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let mut fabric = self.wires.fabric();
        let process = &mut fabric.processes[self.id];
        process.alive = false;
        process.inbox.clear();
        for (peer, connection) in std::mem::take(&mut process.peers) {
            fabric.carry(connection, Fabric::far_side(&peer), Packet::Close);
        }
    }
}
