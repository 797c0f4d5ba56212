//! Accepts connections, up to one limit for all protocols.
//!
//! Those that wait for their client have a limit of their own, since they take memory and anybody can open them.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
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

/// All connections of a gateway.
pub(crate) struct Connections {
    places: Arc<Semaphore>,
    idle_max: usize,
    idle: Mutex<Idle>,
}

/// From when a connection may be evicted, and a number that tells it from others.
type Turn = (Instant, u64);

/// The idle connections, each with the signal that evicts it.
#[derive(Default)]
struct Idle {
    by_turn: BTreeMap<Turn, CancellationToken>,
    last_number: u64,
}

impl Connections {
    pub fn new(connections_max: usize, memory_bytes: usize) -> Arc<Connections> {
        let (places, idle_max) = (Semaphore::new(connections_max).into(), memory_bytes / MEMORY_PER_IDLE_CONNECTION);
        Arc::new(Connections { places, idle_max, idle: Mutex::default() })
    }

    fn idle(&self) -> MutexGuard<'_, Idle> {
        self.idle.lock().expect("bookkeeping can't panic")
    }

    /// Evicts the connections that have been idle longest. Returns whether there is room for another then.
    fn make_room(&self) -> bool {
        let idle = &mut self.idle().by_turn;
        while idle.len() >= self.idle_max {
            let Some(oldest) = idle.first_entry().filter(|it| it.key().0 <= Instant::now()) else { return false };
            oldest.remove().cancel();
        }
        true
    }
}

/// One connection's place among all. It is idle at first.
pub(crate) struct Place {
    connections: Arc<Connections>,
    turn: Mutex<Option<Turn>>,
    /// Cancelled when the connection must close, to make room for a newer one.
    pub evicted: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

impl Place {
    pub fn set_idle(&self, is_idle: bool) {
        self.evict_after(is_idle.then_some(IDLE_MIN));
    }

    /// Gives a TLS handshake all of its time. In a crowd each takes seconds, and if they were cut short, none would finish.
    pub fn allow_handshake(&self, time: Duration) {
        self.evict_after(Some(time));
    }

    fn evict_after(&self, time: Option<Duration>) {
        let (mut idle, mut turn) = (self.connections.idle(), self.turn.lock().expect("bookkeeping can't panic"));
        if let Some(turn) = turn.take() {
            idle.by_turn.remove(&turn);
        }
        if let Some(time) = time {
            idle.last_number += 1;
            let turn = *turn.insert((Instant::now() + time, idle.last_number));
            idle.by_turn.insert(turn, self.evicted.clone());
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.set_idle(false);
    }
}

pub(crate) struct Listener {
    listener: TcpListener,
    connections: Arc<Connections>,
}

impl Listener {
    pub fn bind(address: SocketAddr, connections: Arc<Connections>) -> Result<Listener, StartError> {
        Ok(Listener { listener: listen(address).map_err(|error| StartError::Listen(address, error))?, connections })
    }

    /// At the limit, new connections wait in the backlog.
    pub async fn accept(&self) -> (TcpStream, IpAddr, Place) {
        let permit = self.connections.places.clone().acquire_owned().await.expect("the semaphore is never closed");
        loop {
            let Ok(accepted) = timeout(IDLE_MIN, self.listener.accept()).await else {
                // Connections also become idle by being answered, so there can be too many though none arrives.
                self.connections.make_room();
                continue;
            };
            match accepted {
                Ok((socket, client)) => {
                    tune(&socket).ok();
                    while !self.connections.make_room() {
                        sleep(Duration::from_millis(10)).await;
                    }
                    let (connections, evicted) = (self.connections.clone(), CancellationToken::new());
                    let place = Place { connections, turn: Mutex::default(), evicted, _permit: permit };
                    place.set_idle(true);
                    return (socket, client.ip(), place);
                }
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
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
        let (_permit, connections) = (connections.places.clone().try_acquire_owned().unwrap(), connections.clone());
        let place = Place { connections, turn: Mutex::default(), evicted: CancellationToken::new(), _permit };
        place.set_idle(true);
        place
    }

    #[tokio::test(start_paused = true)]
    async fn answered_connections_are_evicted_though_none_arrives() {
        let connections = Connections::new(4, 2 * MEMORY_PER_IDLE_CONNECTION);
        let places = [(); 3].map(|()| idle_place(&connections));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), connections).unwrap();
        assert!(timeout(3 * IDLE_MIN, listener.accept()).await.is_err());
        assert!(places[0].evicted.is_cancelled() && !places[2].evicted.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn crowd_evicts_handshakes() {
        let connections = Connections::new(3, 2 * MEMORY_PER_IDLE_CONNECTION);
        let (shaking_hands, idle) = (idle_place(&connections), idle_place(&connections));
        shaking_hands.allow_handshake(10 * IDLE_MIN);
        assert!(!connections.make_room());
        tokio::time::advance(2 * IDLE_MIN).await;
        assert!(connections.make_room() && idle.evicted.is_cancelled() && !shaking_hands.evicted.is_cancelled());
    }
}
