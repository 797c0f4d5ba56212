//! The front end for PostgreSQL's protocol, both simple and extended, which serves `psql` and the drivers.
//!
//! A connection is one task and one [`freshet_gateway::Session`], so it reads its own writes. Nothing is queued for it: a row is
//! produced only when the socket has taken the ones before.

mod connection;
mod copy;
mod cursor;
mod execute;
mod extended;

mod startup;
mod subscribe;
mod transfer;
mod values;
mod wire;

use std::collections::HashMap;
use std::fmt::Display;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use freshet_gateway::{Error, Gateway, Kind, Listener, Options, Place};
use tokio::net::TcpStream;
use tokio::sync::{Notify, Semaphore};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// The time allowed for the TLS handshake and the password. It is short because until then, anybody can hold a
/// connection.
const STARTUP_MAX: Duration = Duration::from_secs(10);

/// One in this many of the gateway's connections may use this protocol, but at least [`SEATS_MIN`]. Such connections
/// may stay idle forever, and must not take those that a crowded gateway reserves for ingestion over HTTP.
const SEATS_SHARE: usize = 64;
const SEATS_MIN: usize = 8;
/// Administrators have this many more, so that no other token can lock them out.
const ADMINISTRATOR_SEATS: usize = 3;
/// For each so many seats there is a spare one, for the first few connections of a token. So no token can lock another out.
const SEATS_PER_SPARE: usize = 4;

fn refusal(sqlstate: &'static str, message: impl Display) -> Error {
    Error { sqlstate, ..Error::new(Kind::Invalid, "protocol_error", message) }
}

/// Accepts PostgreSQL clients for one gateway.
pub struct Server {
    listener: Listener,
    front: Arc<Front>,
}

/// What every connection needs.
struct Front {
    gateway: Gateway,
    /// If TLS is configured, clients without it are refused.
    tls: Option<TlsAcceptor>,
    /// Each connection's signal for cancelling its statement, by the random key that a cancel request must present.
    cancels: Mutex<HashMap<u64, Weak<Notify>>>,
    seats: Arc<Semaphore>,
    administrator_seats: Arc<Semaphore>,
    spare_seats: Arc<Semaphore>,
    stopping: CancellationToken,
}

impl Server {
    pub fn new(gateway: Gateway, listener: Listener, options: &Options) -> Server {
        let seats = (options.connections_max / SEATS_SHARE).max(SEATS_MIN);
        let front = Front {
            gateway,
            tls: options.tls.as_deref().map(startup::acceptor),
            cancels: Mutex::default(),
            seats: Semaphore::new(seats).into(),
            spare_seats: Semaphore::new(seats / SEATS_PER_SPARE).into(),
            administrator_seats: Semaphore::new(ADMINISTRATOR_SEATS).into(),
            stopping: CancellationToken::new(),
        };
        Server { listener, front: front.into() }
    }

    /// Serves clients until `shutdown`. Running statements then get `grace` to finish.
    pub async fn run(mut self, shutdown: impl Future, grace: Duration) {
        let (tasks, mut shutdown) = (TaskTracker::new(), std::pin::pin!(shutdown));
        loop {
            let (socket, client, place) = tokio::select! {
                biased;
                _ = &mut shutdown => break,
                accepted = self.listener.accept() => accepted,
            };
            tasks.spawn(self.front.clone().serve(socket, client, place));
        }
        drop(self.listener);
        self.front.stopping.cancel();
        tasks.close();
        timeout(grace, tasks.wait()).await.ok();
    }
}

impl Front {
    async fn serve(self: Arc<Self>, socket: TcpStream, client: IpAddr, place: Place) {
        let (cancel, key) = (Arc::new(Notify::new()), rand::random());
        if self.tls.is_some() {
            place.begin_handshake();
        }
        let greeting = place.evicted.run_until_cancelled(startup::greet(&self, socket, key));
        let Ok(Some(Some((greeted, _seat)))) = timeout(STARTUP_MAX, greeting).await else { return };
        place.end_handshake();
        place.set_idle(false);
        self.cancels().insert(key, Arc::downgrade(&cancel));
        connection::Connection::new(self.clone(), greeted, client, cancel).run().await;
        self.cancels().remove(&key);
    }

    fn cancels(&self) -> std::sync::MutexGuard<'_, HashMap<u64, Weak<Notify>>> {
        self.cancels.lock().expect("nothing panics while it is held")
    }
}
