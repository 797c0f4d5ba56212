//! Notes when each request reached this machine, which may be long before a paused gateway reads it.
//!
//! Its producer may have given up on it meanwhile, and been told elsewhere that its `seq` is free.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// The kernel counts time in ticks of up to this length, so it may overstate a wait by as much.
const KERNEL_TICK_MAX: Duration = Duration::from_millis(10);

/// When a request began to arrive. It errs only towards later times.
#[derive(Clone, Copy)]
pub(super) struct Arrival(pub Instant);

/// The arrival of a connection's current request. The clones share it.
#[derive(Clone)]
pub(super) struct Arrivals(Arc<Mutex<Current>>);

struct Current {
    arrival: Arrival,
    /// Whether the next byte begins a request. One that was read together with an earlier one arrived with that.
    expects_request: bool,
}

impl Arrivals {
    fn lock(&self) -> MutexGuard<'_, Current> {
        self.0.lock().expect("bookkeeping can't panic")
    }

    pub fn current(&self) -> Arrival {
        self.lock().arrival
    }

    pub fn expect_request(&self) {
        self.lock().expects_request = true;
    }
}

/// A socket that keeps its [`Arrivals`] up to date.
pub(super) struct Timed {
    socket: TcpStream,
    pub arrivals: Arrivals,
}

impl Timed {
    pub fn new(socket: TcpStream) -> Timed {
        let current = Current { arrival: Arrival(Instant::now()), expects_request: true };
        Timed { socket, arrivals: Arrivals(Arc::new(Mutex::new(current))) }
    }
}

/// How long ago the kernel last received data for the socket.
#[cfg(target_os = "linux")]
fn silence(socket: &TcpStream) -> Duration {
    use std::os::fd::AsRawFd;
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure is valid when it is all zeros, and the kernel writes at most `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        info
    };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}

#[cfg(not(target_os = "linux"))]
fn silence(_: &TcpStream) -> Duration {
    Duration::ZERO
}

impl AsyncRead for Timed {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if !self.arrivals.lock().expects_request {
            return Pin::new(&mut self.socket).poll_read(cx, buffer);
        }
        ready!(self.socket.poll_read_ready(cx))?;
        // The kernel is asked first, since a read makes room for more of a large request to arrive.
        let wait = silence(&self.socket).saturating_sub(KERNEL_TICK_MAX);
        let now = Instant::now();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        let arrival = Arrival(now.checked_sub(wait).unwrap_or(now));
        *self.arrivals.lock() = Current { arrival, expects_request: false };
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Timed {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_request_arrives_before_it_is_read() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = Timed::new(listener.accept().await.unwrap().0);
        for _ in 0..2 {
            let sent = Instant::now();
            client.write_u8(0).await.unwrap();
            server.socket.peek(&mut [0]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
            server.read_u8().await.unwrap();
            let Arrival(arrival) = server.arrivals.current();
            assert!(arrival >= sent - KERNEL_TICK_MAX && arrival.elapsed() > Duration::from_millis(100));
            server.arrivals.expect_request();
        }
    }
}
