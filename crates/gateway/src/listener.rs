//! Accepts connections, up to one limit for all protocols.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::StartError;

/// All the subscribers of a gateway that died may come at once. The system caps this at `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
/// A client that takes no byte for this long is cut off. A subscriber resumes when it wakes.
const STALL_MAX: Duration = Duration::from_secs(300);
/// What the kernel holds for a slow reader. With less, its next delta is merged sooner and is fresher.
const UNSENT_BYTES_MAX: u32 = 32 * 1024;

pub(crate) struct Listener {
    listener: TcpListener,
    connections: Arc<Semaphore>,
}

impl Listener {
    pub fn bind(address: SocketAddr, connections: Arc<Semaphore>) -> Result<Listener, StartError> {
        Ok(Listener { listener: listen(address).map_err(|error| StartError::Listen(address, error))?, connections })
    }

    /// At the limit, new connections wait in the backlog.
    pub async fn accept(&self) -> (TcpStream, IpAddr, OwnedSemaphorePermit) {
        let place = self.connections.clone().acquire_owned().await.expect("the semaphore is never closed");
        loop {
            match self.listener.accept().await {
                Ok((socket, client)) => {
                    tune(&socket).ok();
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
