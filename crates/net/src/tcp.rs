//! The production transport. Each connection has one task, which keeps reading even while its writes are blocked, so
//! that two nodes can't deadlock by writing to each other.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use freshet_protocol::{Message, Peer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::tls::Tls;
use crate::{Event, Transport, wire};

/// The most messages that may wait to be sent to one peer. Bulk data is either limited by credits or sent only on
/// request, so the queue fills only if the peer has stopped reading. That peer is then disconnected.
const OUTGOING_MESSAGES_MAX: usize = 16 * 1024;
/// The most messages, over all connections, that have been read and not yet handled. At this limit, reading pauses.
const INCOMING_MESSAGES_MAX: usize = 1024;
/// The time limit for dialing and for the TLS handshake, so that a client that sends nothing can't hold a socket.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The idle time before TCP keepalive probes start. If the other end has vanished, the kernel closes the connection
/// after about twice this time.
const KEEPALIVE: Duration = Duration::from_secs(10);
/// The pause after a failed `accept`. The usual cause is a lack of file descriptors, which takes a moment to pass.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Numbers the connections, so that events from an earlier connection to the same peer can be ignored.
type Serial = u64;

enum Incoming {
    Accepted(Box<TlsStream<TcpStream>>),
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
    to_incoming: mpsc::Sender<Incoming>,
    /// Peers that were disconnected for not reading, and have not been reported yet.
    overflowed: Vec<Peer>,
}

impl Tcp {
    pub fn new(listener: Option<TcpListener>, tls: Tls) -> Tcp {
        let (to_incoming, incoming) = mpsc::channel(INCOMING_MESSAGES_MAX);
        if let Some(listener) = listener {
            tokio::spawn(accept(listener, tls.clone(), handshakes_max(), to_incoming.clone()));
        }
        Tcp { tls, connections: HashMap::new(), last_serial: 0, incoming, to_incoming, overflowed: Vec::new() }
    }

    fn open(&mut self, peer: Peer, stream: impl Future<Output = io::Result<TlsStream<TcpStream>>> + Send + 'static) {
        self.last_serial += 1;
        let (serial, incoming, other) = (self.last_serial, self.to_incoming.clone(), peer.clone());
        let (queue, mut outgoing) = mpsc::channel(OUTGOING_MESSAGES_MAX);
        let task = tokio::spawn(async move {
            let carry = async {
                let stream = timeout(CONNECT_TIMEOUT, stream).await??;
                let (reader, writer) = tokio::io::split(stream);
                let mut reader = wire::Reader::new(reader);
                let read = async {
                    loop {
                        let event = Event::Message(other.clone(), reader.next().await?);
                        incoming.send(Incoming::Event(serial, event)).await.map_err(io::Error::other)?;
                    }
                };
                tokio::select! {
                    outcome = wire::write_all(writer, &mut outgoing) => outcome,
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

fn configured(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE / 10);
    socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(stream)
}

/// How many accepted connections may be in their handshake. Anybody can open those, so they get only a quarter of the
/// files that the process may have open.
fn handshakes_max() -> usize {
    const HANDSHAKES_MAX: u64 = 4096;
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.map_or(HANDSHAKES_MAX, |files| (files / 4).clamp(1, HANDSHAKES_MAX)) as usize
}

/// Passes on the connections that complete their handshake. When too many have not, it closes the oldest, so that a real
/// node still gets in among strangers who send nothing.
async fn accept(listener: TcpListener, tls: Tls, handshakes_max: usize, incoming: mpsc::Sender<Incoming>) {
    let mut handshakes: VecDeque<JoinHandle<()>> = VecDeque::new();
    loop {
        match listener.accept().await {
            Ok(_) if incoming.is_closed() => return,
            Ok((stream, _)) => {
                if handshakes.len() >= handshakes_max {
                    handshakes.retain(|handshake| !handshake.is_finished());
                }
                if handshakes.len() >= handshakes_max
                    && let Some(oldest) = handshakes.pop_front()
                {
                    oldest.abort();
                    _ = oldest.await;
                }
                let (tls, incoming) = (tls.clone(), incoming.clone());
                handshakes.push_back(tokio::spawn(async move {
                    let shake_hands = async { timeout(CONNECT_TIMEOUT, tls.accept(configured(stream)?)).await? };
                    match shake_hands.await {
                        Ok(stream) => _ = incoming.send(Incoming::Accepted(stream.into())).await,
                        Err(error) => tracing::debug!(%error, "a handshake failed"),
                    }
                }));
            }
            Err(error) => {
                tracing::warn!(%error, "can't accept a connection");
                tokio::time::sleep(ACCEPT_BACKOFF).await;
            }
        }
    }
}

impl Transport for Tcp {
    fn send(&mut self, peer: &Peer, message: Message) {
        if self.overflowed.contains(peer) {
            return;
        }
        if let (Peer::Dialed(address), false) = (peer, self.connections.contains_key(peer)) {
            let (tls, address) = (self.tls.clone(), address.to_string());
            self.open(peer.clone(), async move { tls.connect(configured(TcpStream::connect(address).await?)?).await });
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

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn strangers_stall_coordinator() {
        let (listener, tls) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Tls::new(&[7; 32]));
        let (address, (to_incoming, mut incoming)) = (listener.local_addr().unwrap(), mpsc::channel(1));
        tokio::spawn(accept(listener, tls.clone(), 2, to_incoming));
        let mut strangers = Vec::new();
        for _ in 0..10 {
            strangers.push(TcpStream::connect(address).await.unwrap());
        }
        let _node = tls.connect(TcpStream::connect(address).await.unwrap()).await.unwrap();
        assert!(matches!(incoming.recv().await, Some(Incoming::Accepted(_))));

        // They were closed before the node got in, and so long before their time was up.
        for stranger in &mut strangers[..9] {
            assert_eq!(timeout(CONNECT_TIMEOUT / 2, stranger.read(&mut [0])).await.unwrap().unwrap(), 0);
        }
    }
}
