//! The production transport. Each connection has one task, which keeps reading even while its writes are blocked, so
//! that two nodes can't deadlock by writing to each other.

use std::collections::HashMap;
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshet_protocol::{Message, Peer};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::tls::{Stream, Tls};
use crate::{Event, Transport, listener, wire};

/// The most messages that may wait to be sent to one peer. Bulk data is either limited by credits or sent only on
/// request, so the queue fills only if the peer has stopped reading. That peer is then disconnected.
const OUTGOING_MESSAGES_MAX: usize = 16 * 1024;
/// The most messages, over all connections, that have been read and not yet handled. At this limit, reading pauses.
const INCOMING_MESSAGES_MAX: usize = 1024;
/// The time limit for dialing and for the TLS handshake, so that a client that sends nothing can't hold a socket.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The idle time before TCP keepalive probes start. If the other end has vanished, the kernel closes the connection
/// after about twice this time.
const KEEPALIVE: Duration = Duration::from_secs(10);

/// Numbers the connections, so that events from an earlier connection to the same peer can be ignored.
type Serial = u64;

pub enum Incoming {
    Accepted(Box<Stream>),
    Event(Serial, Event),
}

struct Connection {
    serial: Serial,
    queue: mpsc::Sender<Message>,
    task: AbortHandle,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub struct Tcp {
    tls: Tls,
    connections: HashMap<Peer, Connection>,
    last_serial: Serial,
    incoming: mpsc::Receiver<Incoming>,
    pub to_incoming: mpsc::Sender<Incoming>,
    /// Peers that were disconnected for not reading, and have not been reported yet.
    overflowed: Vec<Peer>,
}

impl Tcp {
    pub fn new(tls: Tls) -> Tcp {
        let (to_incoming, incoming) = mpsc::channel(INCOMING_MESSAGES_MAX);
        Tcp { tls, connections: HashMap::new(), last_serial: 0, incoming, to_incoming, overflowed: Vec::new() }
    }

    fn open(&mut self, peer: Peer, stream: impl Future<Output = io::Result<Stream>> + Send + 'static) {
        self.last_serial += 1;
        let (serial, incoming, other) = (self.last_serial, self.to_incoming.clone(), peer.clone());
        let (queue, mut outgoing) = mpsc::channel(OUTGOING_MESSAGES_MAX);
        let task = tokio::spawn(async move {
            let carry = async {
                let stream = timeout(CONNECT_TIMEOUT, stream).await??;
                let socket = stream.get_ref().0.get_ref();
                let is_far = socket.peer_addr()?.ip() != socket.local_addr()?.ip();
                let (reader, writer) = tokio::io::split(stream);
                let mut reader = wire::Reader::new(reader);
                let read = async {
                    loop {
                        let event = Event::Message(other.clone(), reader.next().await?);
                        incoming.send(Incoming::Event(serial, event)).await.map_err(io::Error::other)?;
                    }
                };
                tokio::select! {
                    outcome = wire::write_all(writer, is_far, &mut outgoing) => outcome,
                    outcome = read => outcome,
                }
            };
            if let Err(error) = carry.await {
                tracing::debug!(peer = ?other, %error, "connection ended");
            }
            _ = incoming.send(Incoming::Event(serial, Event::Closed(other))).await;
        });
        self.connections.insert(peer, Connection { serial, queue, task: task.abort_handle() });
    }
}

pub fn configured(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 10);
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(stream)
}

impl Transport for Tcp {
    fn send(&mut self, peer: &Peer, message: Message) {
        if self.overflowed.contains(peer) {
            return;
        }
        if let (Peer::Dialed(address), false) = (peer, self.connections.contains_key(peer)) {
            let (tls, address) = (self.tls.clone(), address.clone());
            self.open(peer.clone(), async move { listener::dial(&tls, &address).await });
        }
        let Some(connection) = self.connections.get(peer) else { return };
        if let Err(mpsc::error::TrySendError::Full(_)) = connection.queue.try_send(message) {
            self.close(peer);
            self.overflowed.push(peer.clone());
        }
    }

    fn close(&mut self, peer: &Peer) {
        self.connections.remove(peer);
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        if let Some(peer) = self.overflowed.pop() {
            return Poll::Ready(Event::Closed(peer));
        }
        loop {
            match ready!(self.incoming.poll_recv(cx)).expect("we hold a sender") {
                Incoming::Accepted(stream) => self.open(Peer::Accepted(self.last_serial + 1), async { Ok(*stream) }),
                Incoming::Event(serial, event) => {
                    let (Event::Message(peer, _) | Event::Closed(peer)) = &event;
                    if self.connections.get(peer).is_some_and(|connection| connection.serial == serial) {
                        if let Event::Closed(peer) = &event {
                            self.connections.remove(peer);
                        }
                        return Poll::Ready(event);
                    }
                }
            }
        }
    }
}
