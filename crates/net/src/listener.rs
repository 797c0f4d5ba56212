//! Accepts connections on one port for several networks, as a worker needs that serves several teams.
//!
//! Each such network is an *endpoint* with a path, and its address is `HOST:PORT/PATH`, or `HOST:PORT` if the path is empty.
//! The caller sends the path right after the TLS handshake, and does not wait for an answer. A connection to a path without
//! an endpoint is closed, so to the caller a closed endpoint looks like a process that has ended.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use freshet_protocol::Address;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::Network;
use crate::tcp::{CONNECT_TIMEOUT, Incoming, Tcp, configured};
use crate::tls::{Stream, Tls};

/// The pause after a failed `accept`. The usual cause is a lack of file descriptors, which takes a moment to pass.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// The address of the endpoint with this path, behind the listener at `HOST:PORT`.
pub fn endpoint_address(listener: &str, path: &str) -> Address {
    format!("{listener}/{path}").into()
}

/// One port, and the endpoints behind it. It stops listening once it has had endpoints, and all of them have been dropped.
#[derive(Clone)]
pub struct Listener {
    tls: Tls,
    endpoints: Arc<Mutex<Endpoints>>,
}

type Endpoints = HashMap<Vec<u8>, mpsc::Sender<Incoming>>;

impl Listener {
    /// Accepts only nodes that know `secret`.
    pub fn new(socket: TcpListener, secret: [u8; 32]) -> Listener {
        let listener = Listener { tls: Tls::new(&secret), endpoints: Arc::default() };
        tokio::spawn(listener.clone().accept(socket, handshakes_max()));
        listener
    }

    /// A network that gets all new connections to `path`, and dials its own.
    pub fn endpoint(&self, path: &str) -> Network {
        let (tcp, mut endpoints) = (Tcp::new(self.tls.clone()), self.endpoints());
        endpoints.retain(|_, endpoint| !endpoint.is_closed());
        endpoints.insert(path.into(), tcp.to_incoming.clone());
        Network::over(tcp)
    }

    fn endpoints(&self) -> MutexGuard<'_, Endpoints> {
        self.endpoints.lock().expect("bookkeeping can't panic")
    }

    fn is_abandoned(&self) -> bool {
        let endpoints = self.endpoints();
        !endpoints.is_empty() && endpoints.values().all(mpsc::Sender::is_closed)
    }

    /// Passes on the connections that complete their handshake. When too many have not, it closes the oldest, so that a real
    /// node still gets in among strangers who send nothing.
    async fn accept(self, socket: TcpListener, handshakes_max: usize) {
        let mut handshakes: VecDeque<JoinHandle<()>> = VecDeque::new();
        loop {
            match socket.accept().await {
                Ok(_) if self.is_abandoned() => return,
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
                    let listener = self.clone();
                    handshakes.push_back(tokio::spawn(async move {
                        if let Err(error) = listener.pass_on(stream).await {
                            tracing::debug!(%error, "a handshake failed");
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

    async fn pass_on(&self, stream: TcpStream) -> io::Result<()> {
        let shake_hands = async {
            let mut stream = self.tls.accept(configured(stream)?).await?;
            let mut path = vec![0; stream.read_u8().await?.into()];
            stream.read_exact(&mut path).await?;
            io::Result::Ok((stream, path))
        };
        let (stream, path) = timeout(CONNECT_TIMEOUT, shake_hands).await??;
        let endpoint = self.endpoints().get(&path).cloned().ok_or(io::ErrorKind::NotFound)?;
        endpoint.send(Incoming::Accepted(stream.into())).await.map_err(io::Error::other)
    }
}

/// Connects to the endpoint with this address.
pub async fn dial(tls: &Tls, address: &str) -> io::Result<Stream> {
    let (socket, path) = address.split_once('/').unwrap_or((address, ""));
    let length = u8::try_from(path.len()).map_err(io::Error::other)?;
    let mut stream = tls.connect(configured(TcpStream::connect(socket).await?)?).await?;
    stream.write_all(&[&[length], path.as_bytes()].concat()).await?;
    Ok(stream)
}

/// Whether a node that has this secret and this format listens at the address. It is sent no message.
pub async fn has_node_at(address: &str, secret: &[u8; 32], format: freshet_protocol::version::Format) -> bool {
    dial(&Tls::of_format(secret, format), address).await.is_ok()
}

/// How many accepted connections may be in their handshake. Anybody can open those, so they get only a quarter of the
/// files that the process may have open.
fn handshakes_max() -> usize {
    const HANDSHAKES_MAX: u64 = 4096;
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    files.map_or(HANDSHAKES_MAX, |files| (files / 4).clamp(1, HANDSHAKES_MAX)) as usize
}

#[cfg(test)]
mod tests {
    use freshet_protocol::{Message, Peer};

    use super::*;
    use crate::Event;

    const SECRET: [u8; 32] = [7; 32];

    async fn listen(handshakes_max: usize) -> (Listener, String) {
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let listener = Listener { tls: Tls::new(&SECRET), endpoints: Arc::default() };
        tokio::spawn(listener.clone().accept(socket, handshakes_max));
        (listener, address)
    }

    #[tokio::test]
    async fn strangers_stall_coordinator() {
        let (listener, address) = listen(2).await;
        let (mut endpoint, mut node) = (listener.endpoint(""), Network::tcp(None, SECRET));
        let mut strangers = Vec::new();
        for _ in 0..10 {
            strangers.push(TcpStream::connect(&address).await.unwrap());
        }
        node.send(&Peer::Dialed(address.into()), Message::Vigil);
        assert!(matches!(endpoint.recv().await, Event::Message(_, Message::Vigil)));

        // They were closed before the node got in, and so long before their time was up.
        for stranger in &mut strangers[..9] {
            assert_eq!(timeout(CONNECT_TIMEOUT / 2, stranger.read(&mut [0])).await.unwrap().unwrap(), 0);
        }
    }

    #[tokio::test]
    async fn each_endpoint_has_its_own_connections_which_end_with_it() {
        let ((listener, address), mut caller) = (listen(16).await, Network::tcp(None, SECRET));
        let (mut first, to_first) = (listener.endpoint(""), Peer::Dialed(address.as_str().into()));
        let to_other = Peer::Dialed(endpoint_address(&address, "default/3"));
        for round in [10, 20] {
            caller.send(&to_other, Message::Knock(round));
            assert!(matches!(caller.recv().await, Event::Closed(peer) if peer == to_other));
            let mut other = listener.endpoint("default/3");
            caller.send(&to_other, Message::Knock(round + 1));
            caller.send(&to_first, Message::Knock(round + 2));
            assert!(matches!(other.recv().await, Event::Message(_, Message::Knock(number)) if number == round + 1));
            assert!(matches!(first.recv().await, Event::Message(_, Message::Knock(number)) if number == round + 2));
            drop(other);
            assert!(matches!(caller.recv().await, Event::Closed(peer) if peer == to_other));
        }
    }
}
