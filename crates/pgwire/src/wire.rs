//! Reads and writes a socket's messages. `pgwire` encodes them, and this module bounds their sizes and buffers.

use std::io;

use bytes::BytesMut;
use freshet_gateway::{Error, hold_text};
use freshet_limits::Budget;
use futures::FutureExt;
use futures::future::OptionFuture;
use pgwire::messages::response::ErrorResponse;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;

/// The largest message: a statement with its parameters, or a piece of a `COPY`.
const MESSAGE_BYTES_MAX: usize = 8 * 1024 * 1024;
/// How many bytes are read at a time, and how many are buffered before they are written.
const PIECE_BYTES: usize = 16 * 1024;
/// A buffer that a wide row has made larger than this is not kept for the next.
const KEPT_BYTES_MAX: usize = 4 * PIECE_BYTES;

/// How long a statement runs before a closed socket counts as a hang-up. A client may close its sending side after its
/// last request, and still wait for the replies.
const HALF_CLOSE_GRACE: std::time::Duration = std::time::Duration::from_secs(2);

/// PostgreSQL's message for a prepared statement whose columns have changed.
pub const RESULT_CHANGED: &str = "cached plan must not change result type";

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + Sync> Socket for S {}

/// Why a request was not carried out.
pub enum Fault {
    /// The client is told, and may go on.
    Refused(Error),
    /// The client is told, and the connection ends.
    Fatal(Error),
    Gone,
}

pub type Result<T, E = Fault> = std::result::Result<T, E>;

impl<E: Into<Error>> From<E> for Fault {
    fn from(error: E) -> Fault {
        Fault::Refused(error.into())
    }
}

fn gone(_: io::Error) -> Fault {
    Fault::Gone
}

pub fn violation(message: impl std::fmt::Display) -> Fault {
    Fault::Fatal(super::refusal("08P01", message).hint("This port speaks PostgreSQL's protocol, version 3."))
}

pub struct Wire {
    socket: Box<dyn Socket>,
    /// The phase of the protocol, which decides which messages are valid.
    pub stage: DecodeContext,
    inbound: BytesMut,
    outbound: BytesMut,
    /// It has grown by at least the size of all replies that were sent.
    flushed: u64,
    /// The memory budget that holds the rows being sent. If the client stalls while that budget is short, it is
    /// disconnected.
    pub holding: Option<Budget>,
    /// Whether bytes have arrived since this was last reset.
    pub has_news: bool,
}

impl Wire {
    pub fn new(socket: impl Socket + 'static) -> Wire {
        Wire {
            socket: Box::new(socket),
            stage: DecodeContext::default(),
            inbound: BytesMut::new(),
            outbound: BytesMut::new(),
            flushed: 0,
            holding: None,
            has_news: false,
        }
    }

    /// Answers a request for encryption, with one byte and no message.
    pub async fn encrypt(&mut self, tls: Option<&TlsAcceptor>) -> Result<()> {
        // Plaintext that was injected ahead of the handshake must not be taken for encrypted data.
        if !self.inbound.is_empty() {
            return Err(violation("data came before the answer to a request for encryption"));
        }
        self.socket.write_all(if tls.is_some() { b"S" } else { b"N" }).await.map_err(gone)?;
        if let Some(tls) = tls {
            let plain = std::mem::replace(&mut self.socket, Box::new(tokio::io::empty()));
            self.socket = Box::new(tls.accept(plain).await.map_err(gone)?);
            self.stage.awaiting_frontend_ssl = false;
        }
        Ok(())
    }

    /// Ends the connection in the way that TLS asks for.
    pub async fn close(&mut self) -> Result<()> {
        self.socket.shutdown().await.map_err(gone)
    }

    async fn read(&mut self) -> io::Result<usize> {
        let read = self.socket.read_buf(&mut self.inbound).await;
        self.has_news = true;
        read
    }

    /// Receives the next request. Before it waits, it flushes all buffered replies. It is safe to cancel.
    pub async fn receive(&mut self, budget: &Budget) -> Result<Request> {
        let mut claim = budget.claim();
        loop {
            if let Some(request) = Request::decode(&mut self.inbound, &self.stage).map_err(violation)? {
                if self.inbound.is_empty() {
                    self.inbound = BytesMut::new();
                }
                return Ok(request);
            }
            if self.inbound.len() > MESSAGE_BYTES_MAX {
                return Err(violation("a message can have at most 8 MiB"));
            }
            hold_text(&mut claim, self.inbound.len()).map_err(Fault::Fatal)?;
            self.flush().await?;
            self.inbound.reserve(PIECE_BYTES);
            if self.read().await.map_err(gone)? == 0 {
                return Err(Fault::Gone);
            }
        }
    }

    /// Whether the next request is a `Sync`, which may follow a `Flush`. If it `waits`, it waits for that to begin.
    pub async fn is_sync_next(&mut self, waits: bool) -> Result<bool> {
        if waits && self.inbound.is_empty() && self.read().await.map_err(gone)? == 0 {
            return Err(Fault::Gone);
        }
        Ok(self.is_sync_at(0))
    }

    /// Whether an `Execute` and such a `Sync` have arrived as the next requests.
    pub fn is_last_execute_next(&self) -> bool {
        matches!(self.inbound[..], [b'E', a, b, c, d, ..] if self.is_sync_at(1 + u32::from_be_bytes([a, b, c, d]) as usize))
    }

    /// The next request's type and body, if all of it has arrived.
    pub fn next_request(&self) -> Option<(u8, &[u8])> {
        let &[kind, a, b, c, d, ..] = &self.inbound[..] else { return None };
        Some((kind, self.inbound.get(5..1 + u32::from_be_bytes([a, b, c, d]) as usize)?))
    }

    /// The same, if replies can still be held back.
    pub fn next_without_flush(&self) -> Option<(u8, &[u8])> {
        self.next_request().filter(|_| self.outbound.len() < PIECE_BYTES / 2)
    }

    /// Takes in what has arrived, up to about so many bytes, and gives the requests in it without consuming them.
    pub fn peek(&mut self, bytes: usize) -> impl Iterator<Item = Request> + Send {
        while self.inbound.len() < bytes {
            self.inbound.reserve(PIECE_BYTES);
            let Some(Ok(1..)) = self.read().now_or_never() else { break };
        }
        let (mut rest, stage) = (BytesMut::from(&self.inbound[..self.inbound.len().min(bytes)]), &self.stage);
        std::iter::from_fn(move || Request::decode(&mut rest, stage).ok()?)
    }

    /// Where the next reply begins, among all bytes for this client.
    pub fn position(&self) -> u64 {
        self.flushed + self.outbound.len() as u64
    }

    /// Drops the replies from this [`Wire::position`] on, unless some of them have been sent.
    pub fn take_back(&mut self, position: u64) {
        if let Some(kept) = position.checked_sub(self.flushed) {
            self.outbound.truncate(kept as usize);
        }
    }

    fn is_sync_at(&self, offset: usize) -> bool {
        matches!(self.inbound.get(offset..), Some([b'S', ..] | [b'H', 0, 0, 0, 4, b'S', ..]))
    }

    /// Buffers a message, and flushes once [`PIECE_BYTES`] have gathered. So it waits for a slow reader, and never
    /// holds much for it.
    pub async fn send(&mut self, message: impl Message) -> Result<()> {
        let start = self.outbound.len();
        if let Err(error) = message.encode(&mut self.outbound) {
            self.outbound.truncate(start);
            return Err(super::refusal("54000", error).into());
        }
        if self.outbound.len() >= PIECE_BYTES { self.flush().await } else { Ok(()) }
    }

    pub async fn flush(&mut self) -> Result<()> {
        let write = async {
            let is_swollen = self.outbound.len() > KEPT_BYTES_MAX;
            self.flushed += self.outbound.len() as u64;
            self.socket.write_all_buf(&mut self.outbound).await?;
            if is_swollen {
                self.outbound = BytesMut::new();
            }
            self.socket.flush().await
        };
        tokio::select! {
            biased;
            written = write => written.map_err(gone),
            Some(()) = OptionFuture::from(self.holding.as_ref().map(Budget::eviction)) => Err(Fault::Gone),
        }
    }

    /// Resolves if the client hangs up. Up to [`PIECE_BYTES`] that it sends meanwhile are kept for [`Wire::receive`].
    pub async fn hung_up(&mut self) {
        tokio::time::sleep(HALF_CLOSE_GRACE).await;
        while self.inbound.len() < PIECE_BYTES {
            if !matches!(self.read().await, Ok(1..)) {
                return;
            }
        }
        std::future::pending().await
    }

    pub async fn send_notice(&mut self, message: &str) -> Result<()> {
        let fields = [(b'S', "NOTICE"), (b'V', "NOTICE"), (b'C', "00000"), (b'M', message)];
        let fields = fields.map(|(code, text)| (code, text.replace('\0', "")));
        self.send(pgwire::messages::response::NoticeResponse::new(fields.into())).await
    }

    pub async fn send_error(&mut self, severity: &str, error: &Error) -> Result<()> {
        self.send(ErrorResponse::new(fields(severity, error))).await
    }
}

/// The fields of an error or a notice, each with the protocol's letter for it.
pub fn fields(severity: &str, error: &Error) -> Vec<(u8, String)> {
    let fields =
        [(b'S', severity), (b'V', severity), (b'C', error.sqlstate), (b'M', &error.message), (b'H', &error.hint)];
    // Drivers prepare the statement again only if the error names the routine that raises it in PostgreSQL.
    let routine = (error.message == RESULT_CHANGED).then_some((b'R', "RevalidateCachedQuery"));
    let violation = error.violation.iter().flat_map(|it| {
        let names = [(b's', &*it.schema), (b't', &it.table), (b'n', &it.constraint)];
        it.detail.as_deref().map(|detail| (b'D', detail)).into_iter().chain(names)
    });
    fields.into_iter().chain(violation).chain(routine).map(|(code, text)| (code, text.replace('\0', ""))).collect()
}
