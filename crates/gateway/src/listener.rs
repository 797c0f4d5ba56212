//! Accepts connections, up to one limit for all protocols.
//!
//! Those that wait for their client have a limit of their own, since they take memory and anybody can open them.
//! Beyond that limit, new sockets wait in a queue for each source.

use std::collections::{BTreeMap, VecDeque};
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::StartError;

/// All the subscribers of a gateway that died may come at once. The system caps this at `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
/// A client that takes no byte for this long is cut off. A subscriber resumes when it wakes.
const STALL_MAX: Duration = Duration::from_secs(300);
/// What the kernel holds for a slow reader. With less, its next delta is merged sooner and is fresher.
const UNSENT_BYTES_MAX: u32 = 32 * 1024;
/// For each so many bytes of `--memory`, one connection may be idle. It takes 25 to 50 kB, and more with TLS.
const MEMORY_PER_IDLE_CONNECTION: usize = 128 << 10;
/// However many others want in, a client has this long to send its request or its password.
const IDLE_MIN: Duration = Duration::from_secs(1);
/// The time allowed for a TLS handshake.
pub(crate) const HANDSHAKE_MAX: Duration = Duration::from_secs(10);
/// Handshakes have stalled if fewer than one in this many succeeds within [`IDLE_MIN`].
const HANDSHAKES_PER_SUCCESS: usize = 64;
/// A source is modest if it has less than one in this many of the idle connections.
const MODEST_SHARE: usize = 64;
/// For each so many idle connections, there is room for one more from a modest source.
const SPARE_SHARE: usize = 4;
const ROOM_RETRY_PAUSE: Duration = Duration::from_millis(10);

/// All connections of a gateway.
pub struct Connections {
    places: Arc<Semaphore>,
    /// How many places the queued sockets must leave free, so that other sources can still be heard.
    places_reserved: usize,
    idle_max: usize,
    idle: Mutex<Idle>,
}

/// From when a connection may be evicted, and a number that tells it from others.
type Turn = (Instant, u64);

/// Where a connection comes from: an IPv4 address, or an IPv6 network, since one machine may have all its addresses.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Source(u128);

impl Source {
    fn of(client: IpAddr) -> Source {
        Source(match client.to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits() >> 64 << 64,
        })
    }
}

/// The idle connections, each with the signal that evicts it.
#[derive(Default)]
struct Idle {
    by_turn: BTreeMap<Turn, (Source, CancellationToken)>,
    /// Those in a TLS handshake, which get [`HANDSHAKE_MAX`] unless the handshakes stall.
    shaking_hands: BTreeMap<Turn, (Source, CancellationToken)>,
    counts: BTreeMap<Source, usize>,
    last_number: u64,
    /// Since when new connections have had to wait, and how many handshakes have succeeded since then.
    wait: Option<(Instant, usize)>,
}

impl Idle {
    fn len(&self) -> usize {
        self.by_turn.len() + self.shaking_hands.len()
    }

    fn remove(&mut self, turn: Turn) -> Option<CancellationToken> {
        let (source, evicted) = self.by_turn.remove(&turn).or_else(|| self.shaking_hands.remove(&turn))?;
        let count = self.counts.get_mut(&source).expect("each idle connection is counted");
        *count -= 1;
        if *count == 0 {
            self.counts.remove(&source);
        }
        Some(evicted)
    }

    /// Called while new connections wait. If hardly a handshake has succeeded for a while, they all lose their privilege.
    fn judge_handshakes(&mut self) {
        match self.wait {
            Some((since, _)) if since.elapsed() < IDLE_MIN => return,
            Some((since, succeeded))
                if since.elapsed() < 2 * IDLE_MIN && succeeded * HANDSHAKES_PER_SUCCESS < self.shaking_hands.len() =>
            {
                self.by_turn.append(&mut self.shaking_hands)
            }
            _ => {}
        }
        self.wait = Some((Instant::now(), 0));
    }
}

impl Connections {
    pub fn new(connections_max: usize, memory_bytes: usize) -> Arc<Connections> {
        let (places, idle_max) = (Semaphore::new(connections_max).into(), memory_bytes / MEMORY_PER_IDLE_CONNECTION);
        let places_reserved = connections_max / MODEST_SHARE;
        Arc::new(Connections { places, places_reserved, idle_max, idle: Mutex::default() })
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("bookkeeping can't panic")
    }

    fn are_places_scarce(&self) -> bool {
        self.places.available_permits() < self.places_reserved
    }

    /// How many connections may be idle now. They must not fill the last places either.
    fn idle_limit(&self) -> usize {
        if self.are_places_scarce() { self.idle_max.min(self.places_reserved) } else { self.idle_max }
    }

    /// Evicts the connections that have been idle longest. Returns whether there is room for another then.
    fn make_room(&self) -> bool {
        let mut idle = self.idle();
        while idle.len() >= self.idle_limit() {
            let now = Instant::now();
            let overdue = idle.shaking_hands.keys().next().filter(|turn| turn.0 - IDLE_MIN + HANDSHAKE_MAX <= now);
            let Some(&oldest) = overdue.or(idle.by_turn.keys().next().filter(|turn| turn.0 <= now)) else {
                idle.judge_handshakes();
                return false;
            };
            idle.remove(oldest).inspect(CancellationToken::cancel);
        }
        true
    }

    /// The first of these sources that may have another idle connection.
    fn choose(&self, mut sources: impl Iterator<Item = Source>) -> Option<Source> {
        if self.make_room() {
            return sources.next();
        }
        let idle = self.idle();
        let is_modest = |source: &Source| idle.counts.get(source).is_none_or(|it| *it < self.idle_max / MODEST_SHARE);
        if idle.len() < self.idle_max + self.idle_max / SPARE_SHARE { sources.find(is_modest) } else { None }
    }
}

/// One connection's place among all. It is idle at first.
pub struct Place {
    connections: Arc<Connections>,
    source: Source,
    turn: Mutex<Option<Turn>>,
    /// Cancelled when the connection must close, to make room for a newer one.
    pub evicted: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl Place {
    fn new(connections: Arc<Connections>, source: Source, _permit: OwnedSemaphorePermit) -> Place {
        let place = Place { connections, source, turn: Mutex::default(), evicted: CancellationToken::new(), _permit };
        place.set_idle(true);
        place
    }

    fn lock(&self) -> (MutexGuard<'_, Idle>, MutexGuard<'_, Option<Turn>>) {
        (self.connections.idle(), self.turn.lock().expect("bookkeeping can't panic"))
    }

    pub fn set_idle(&self, is_idle: bool) {
        let (mut idle, mut turn) = self.lock();
        if let Some(turn) = turn.take() {
            idle.remove(turn);
        }
        if is_idle {
            idle.last_number += 1;
            let turn = *turn.insert((Instant::now() + IDLE_MIN, idle.last_number));
            idle.by_turn.insert(turn, (self.source, self.evicted.clone()));
            *idle.counts.entry(self.source).or_default() += 1;
        }
    }

    /// Gives a TLS handshake all of its time. In a crowd each takes seconds, and if they were cut short, none would finish.
    pub fn begin_handshake(&self) {
        let (mut idle, turn) = self.lock();
        let entry = turn.and_then(|turn| idle.by_turn.remove_entry(&turn));
        idle.shaking_hands.extend(entry);
    }

    /// Notes that the handshake has succeeded. What is left of its time goes to the first request.
    pub fn end_handshake(&self) {
        if let Some((_, succeeded)) = &mut self.connections.idle().wait {
            *succeeded += 1;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.set_idle(false);
    }
}

/// A socket that waits for room among the idle connections. Nothing is read from it yet, so it takes hardly any memory.
struct Queued {
    socket: TcpStream,
    client: IpAddr,
    since: Instant,
    permit: OwnedSemaphorePermit,
}

impl Queued {
    /// Whether it has had its time to send something, and has not.
    fn is_silent(&self) -> bool {
        self.since.elapsed() > IDLE_MIN
            && !matches!(SockRef::from(&self.socket).peek(&mut [MaybeUninit::uninit()]), Ok(1))
    }
}

pub struct Listener {
    listener: TcpListener,
    connections: Arc<Connections>,
    /// The sources are served in rotation. In the kernel's backlog, one source's sockets would hold up all others.
    queues: BTreeMap<Source, VecDeque<Queued>>,
    last_served: Source,
}

impl Listener {
    pub fn bind(address: SocketAddr, connections: Arc<Connections>) -> Result<Listener, StartError> {
        let listener = listen(address).map_err(|error| StartError::Listen(address, error))?;
        Ok(Listener { listener, connections, queues: BTreeMap::new(), last_served: Source::default() })
    }

    /// At the limit on all connections, new ones wait in the backlog.
    pub async fn accept(&mut self) -> (TcpStream, IpAddr, Place) {
        loop {
            if let Some(Queued { socket, client, permit, .. }) = self.dequeue() {
                tune(&socket).ok();
                return (socket, client, Place::new(self.connections.clone(), Source::of(client), permit));
            }
            // Connections also become idle by being answered, so room must be made though none arrives.
            let pause = if self.queues.is_empty() { IDLE_MIN } else { ROOM_RETRY_PAUSE };
            match timeout(pause, self.arrival()).await {
                Ok(Ok(queued)) => self.queues.entry(Source::of(queued.client)).or_default().push_back(queued),
                Ok(Err(error)) => {
                    tracing::warn!(%error, "can't accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
                Err(_) => {}
            }
        }
    }

    async fn arrival(&self) -> std::io::Result<Queued> {
        let permit = self.connections.places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (socket, client) = self.listener.accept().await?;
        Ok(Queued { socket, client: client.ip(), since: Instant::now(), permit })
    }

    /// The next socket for which there is room. If there is none and places are scarce, it closes the last of the longest
    /// queue.
    fn dequeue(&mut self) -> Option<Queued> {
        loop {
            let later = self.queues.range((Excluded(self.last_served), Unbounded));
            let sources = later.chain(self.queues.range(..=self.last_served)).map(|(source, _)| *source);
            let Some(source) = self.connections.choose(sources) else { break };
            self.last_served = source;
            if let Some(queued) = self.pop(source, VecDeque::pop_front).filter(|queued| !queued.is_silent()) {
                return Some(queued);
            }
        }
        if self.connections.are_places_scarce()
            && let Some((longest, _)) = self.queues.iter().max_by_key(|(_, queue)| queue.len())
        {
            self.pop(*longest, VecDeque::pop_back);
        }
        None
    }

    fn pop(&mut self, source: Source, end: fn(&mut VecDeque<Queued>) -> Option<Queued>) -> Option<Queued> {
        let queue = self.queues.get_mut(&source)?;
        let queued = end(queue);
        if queue.is_empty() {
            self.queues.remove(&source);
        }
        queued
    }
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn tune(socket: &TcpStream) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
        SockRef::from(socket).set_tcp_user_timeout(Some(STALL_MAX))?;
        // A subscriber has a packet or two in flight. If the wait doubled with each loss, four would cost it 3 s.
        SockRef::from(socket).set_tcp_thin_linear_timeouts(true)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn idle_place(connections: &Arc<Connections>) -> Place {
        let permit = connections.places.clone().try_acquire_owned().unwrap();
        Place::new(connections.clone(), Source::of([127, 0, 0, 1].into()), permit)
    }

    #[tokio::test(start_paused = true)]
    async fn answered_connections_are_evicted_though_none_arrives() {
        let connections = Connections::new(4, 2 * MEMORY_PER_IDLE_CONNECTION);
        let places = [(); 3].map(|()| idle_place(&connections));
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), connections).unwrap();
        assert!(timeout(3 * IDLE_MIN, listener.accept()).await.is_err());
        assert!(places[0].evicted.is_cancelled() && !places[2].evicted.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn crowd_evicts_handshakes() {
        let connections = Connections::new(3, 2 * MEMORY_PER_IDLE_CONNECTION);
        let (shaking_hands, idle) = (idle_place(&connections), idle_place(&connections));
        shaking_hands.begin_handshake();
        assert!(!connections.make_room());
        tokio::time::advance(2 * IDLE_MIN).await;
        assert!(connections.make_room() && idle.evicted.is_cancelled() && !shaking_hands.evicted.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_delay_tls_connections() {
        let connections = Connections::new(4, 2 * MEMORY_PER_IDLE_CONNECTION);
        let shaking_hands = || Some(idle_place(&connections)).inspect(Place::begin_handshake).unwrap();
        let slow = shaking_hands();
        // While others succeed, a slow handshake keeps its place.
        for _ in 0..5 {
            let quick = shaking_hands();
            assert!(!connections.make_room());
            quick.end_handshake();
            tokio::time::advance(IDLE_MIN).await;
        }
        let _stalled = shaking_hands();
        assert!(!connections.make_room() && !connections.make_room());
        tokio::time::advance(IDLE_MIN).await;
        connections.make_room();
        assert!(connections.make_room() && slow.evicted.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_take_all_places() {
        let connections = Connections::new(128, 1000 * MEMORY_PER_IDLE_CONNECTION);
        let places = [(); 128].map(|()| idle_place(&connections));
        tokio::time::advance(IDLE_MIN).await;
        assert!(connections.make_room() && places[0].evicted.is_cancelled());
    }

    /// Puts a new socket into its queue, as if it came from this client. Returns the client's end.
    async fn enqueue(listener: &mut Listener, client: [u8; 4], hello: &[u8]) -> std::net::TcpStream {
        let mut far_end = std::net::TcpStream::connect(listener.listener.local_addr().unwrap()).unwrap();
        std::io::Write::write_all(&mut far_end, hello).unwrap();
        let queued = Queued { client: client.into(), ..listener.arrival().await.unwrap() };
        if !hello.is_empty() {
            queued.socket.readable().await.unwrap();
        }
        listener.queues.entry(Source::of(client.into())).or_default().push_back(queued);
        far_end
    }

    #[tokio::test(start_paused = true)]
    async fn one_source_does_not_hold_up_another() {
        let connections = Connections::new(64, 4 * MEMORY_PER_IDLE_CONNECTION);
        let _places = [(); 4].map(|()| idle_place(&connections));
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), connections).unwrap();
        let mut far_ends = Vec::new();
        for _ in 0..100 {
            far_ends.push(enqueue(&mut listener, [127, 0, 0, 1], b"").await);
            assert!(listener.dequeue().is_none());
        }
        far_ends.push(enqueue(&mut listener, [10, 0, 0, 1], b"").await);
        assert_eq!(listener.dequeue().unwrap().client, IpAddr::from([10, 0, 0, 1]));

        // Behind the same address, only those who have sent something are waited for.
        far_ends.push(enqueue(&mut listener, [127, 0, 0, 1], b"hello").await);
        tokio::time::advance(2 * IDLE_MIN).await;
        assert!(listener.dequeue().is_some() && listener.queues.is_empty());
    }
}
