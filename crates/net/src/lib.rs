//! Connections between nodes, and access to the clock and to the process's resource usage.
//!
//! Messages on one connection arrive in order, and none is lost unless the connection ends. The simulator replaces only
//! the [`Transport`], so everything above that runs the same code in simulation and in production.

mod clock;
mod leader;
mod listener;
mod tcp;
mod tls;
mod usage;
mod wire;

use std::task::{Context, Poll};

use freshet_protocol::{Message, Peer};

pub use clock::Clock;
pub use leader::{LeaderLink, LinkEvent};
pub use listener::{Listener, endpoint_address, has_node_at};
pub use tls::Tls;
pub use usage::{
    cpu_quota, machine_memory, machine_ticks, process_cpu_time, process_usage, resident_bytes, thread_cpu_time,
};

/// Something that happened on one of a node's connections.
#[derive(Debug)]
pub enum Event {
    Message(Peer, Message),
    /// The connection failed, or the other end closed it. Recently sent messages may have been lost. No more events
    /// come from this connection. If we had dialed the peer, the next message sent to it opens a new one.
    Closed(Peer),
}

/// Carries messages between nodes: over TCP in production, and in memory in the simulator.
pub trait Transport: Send {
    /// Queues a message, without waiting. If the peer's queue is full, the peer is disconnected.
    fn send(&mut self, peer: &Peer, message: Message);

    /// Ends the connection, if there is one, without an [`Event::Closed`] on this side.
    fn close(&mut self, peer: &Peer);

    /// Polls for the next event on any connection.
    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event>;
}

/// All of one node's connections.
pub struct Network(Box<dyn Transport>);

impl Network {
    /// A network over any transport.
    pub fn over(transport: impl Transport + 'static) -> Network {
        Network(Box::new(transport))
    }

    /// A network that uses TLS over TCP, and accepts only nodes that know `secret`. Without a listener, it can only
    /// make outgoing connections.
    pub fn tcp(listener: Option<tokio::net::TcpListener>, secret: [u8; 32]) -> Network {
        match listener {
            Some(listener) => Listener::new(listener, secret).endpoint(""),
            None => Network::over(tcp::Tcp::new(tls::Tls::new(&secret))),
        }
    }

    /// See [`Transport::send`].
    pub fn send(&mut self, peer: &Peer, message: Message) {
        self.0.send(peer, message);
    }

    /// See [`Transport::close`].
    pub fn close(&mut self, peer: &Peer) {
        self.0.close(peer);
    }

    /// Waits for the next event on any connection. It is safe to cancel.
    pub async fn recv(&mut self) -> Event {
        std::future::poll_fn(|cx| self.0.poll_event(cx)).await
    }
}
