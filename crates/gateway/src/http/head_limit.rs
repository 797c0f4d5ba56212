//! Counts the heads of requests against the gateway's memory.
//!
//! The HTTP library buffers a head until it is complete, which is before any token has been checked. Without this, anybody
//! could fill the memory by sending long, unfinished heads on many connections.
//!
//! A large body makes that buffer grow too, and it stays large while the connection is idle. This notes that for the server.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use freshet_limits::Claim;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::limits::hold_text;

/// The library's buffer doubles as it grows, so it takes up to this many times the size of the head.
const BUFFER_FACTOR: usize = 2;

/// After a read of this size, the library's buffer is far larger than at first.
const LARGE_READ_BYTES: usize = 16 << 10;

/// What a connection's socket and its server tell each other.
#[derive(Default)]
pub(super) struct Signals {
    /// The server sets this while it handles a request. What is read then is a body, which has limits of its own.
    pub is_handling: AtomicBool,
    /// The server sets this if its last reply was one that only a client with a grant gets.
    pub has_granted_reply: AtomicBool,
    /// The socket sets this once the library's buffer has grown.
    pub has_large_buffer: AtomicBool,
}

/// A socket whose reads fail once a head has outgrown what the gateway can spare. That closes the connection.
pub(super) struct HeadLimit<S> {
    pub socket: S,
    signals: Arc<Signals>,
    /// What has been read since the last request was handled.
    head_bytes: usize,
    /// The longest head so far, and the memory for it. The buffer does not shrink.
    longest_head_bytes: usize,
    memory: Claim,
}

impl<S> HeadLimit<S> {
    pub fn new(socket: S, signals: Arc<Signals>, memory: Claim) -> Self {
        Self { socket, signals, head_bytes: 0, longest_head_bytes: 0, memory }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HeadLimit<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (this, filled) = (&mut *self, buffer.filled().len());
        let is_head = !this.signals.is_handling.load(Relaxed);
        if !is_head {
            this.head_bytes = 0;
        }
        // The last read of a head may bring much of a body too. So bytes count only when the library asks for more.
        if this.head_bytes > this.longest_head_bytes {
            hold_text(&mut this.memory, this.head_bytes * BUFFER_FACTOR).map_err(|_| io::ErrorKind::OutOfMemory)?;
            this.longest_head_bytes = this.head_bytes;
        }
        ready!(Pin::new(&mut this.socket).poll_read(cx, buffer))?;
        let read_bytes = buffer.filled().len() - filled;
        if is_head {
            this.head_bytes += read_bytes;
        }
        if read_bytes >= LARGE_READ_BYTES {
            this.signals.has_large_buffer.store(true, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeadLimit<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // A reply is written only after a whole head.
        self.head_bytes = 0;
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.head_bytes = 0;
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
