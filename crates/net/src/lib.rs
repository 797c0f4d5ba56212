//! A node's view of the world outside it, apart from the store: its connections and its clock.
//!
//! Messages on one connection arrive in order, and none is lost unless the connection ends. The simulator swaps the
//! [`Transport`]; everything above it is the code that ships.

mod clock;
mod leader;
mod tcp;
mod tls;
mod usage;
mod wire;

use std::task::{Context, Poll};

use freshet_protocol::version::{Format, NEWEST};
use freshet_protocol::{Message, Peer};

pub use clock::Clock;
pub use leader::{LeaderLink, LinkEvent};
pub use usage::{machine_memory, process_cpu_time, process_usage, resident_bytes, thread_cpu_time};

#[derive(Debug)]
pub enum Event {
    Message(Peer, Message),
    /// The connection failed, or the other end closed it. What was sent lately may be lost. Nothing more comes from
    /// it, and the next send to a dialed peer makes a new one.
    Closed(Peer),
}

pub trait Transport: Send {
    /// Never waits. A peer that lets too much pile up is disconnected.
    fn send(&mut self, peer: &Peer, message: Message);

    /// Ends the connection, if there is one, without an [`Event::Closed`] on this side.
    fn close(&mut self, peer: &Peer);

    /// The newest format that this node and all that it is connected to know.
    fn common_format(&self) -> Format {
        NEWEST
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<Event>;
}

pub struct Network(Box<dyn Transport>);

impl Network {
    pub fn over(transport: impl Transport + 'static) -> Network {
        Network(Box::new(transport))
    }

    /// TLS over TCP, among the nodes that know `secret`. Without a listener it can only dial.
    pub fn tcp(listener: Option<tokio::net::TcpListener>, secret: [u8; 32]) -> Network {
        Network::over(tcp::Tcp::new(listener, tls::Tls::new(&secret)))
    }

    pub fn send(&mut self, peer: &Peer, message: Message) {
        self.0.send(peer, message);
    }

    pub fn close(&mut self, peer: &Peer) {
        self.0.close(peer);
    }

    /// As [`Transport::common_format`].
    pub fn common_format(&self) -> Format {
        self.0.common_format()
    }

    /// Safe to cancel.
    pub async fn recv(&mut self) -> Event {
        std::future::poll_fn(|cx| self.0.poll_event(cx)).await
    }
}
