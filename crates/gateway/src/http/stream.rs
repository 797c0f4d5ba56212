//! A subscriber's connection, from the head of its response on.
//!
//! The HTTP library is done by then, and its buffers are freed. What is left is a socket, a cursor and this future: a
//! message is put together from shared bytes and written in one system call. While that write waits for a slow reader,
//! nothing queues up behind it.

use std::cell::Cell;
use std::io::{self, Cursor, Write};
use std::sync::{Arc, Mutex};

use axum::http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, CONNECTION};
use axum::http::response::Parts;
use axum::response::{IntoResponse, Response};
use freshet_delivery::{Json, Message, Reason, Subscription};
use freshet_limits::Budget;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::browser;
use crate::{Error, Grant};

/// Left free before a piece, for the length of its chunk or the header of its frame.
const PREFIX_BYTES: usize = 10;
/// The largest control frame. A subscriber has nothing longer to say.
const INBOUND_BYTES_MAX: usize = 131;
/// A close frame with the code 1000, "normal".
const WEBSOCKET_CLOSE: &[u8] = b"\x88\x02\x03\xe8";

thread_local! {
    /// The buffer of the last message that this thread finished, which is still in its cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[derive(Clone, Copy)]
pub(super) enum Framing {
    /// JSON lines, or Server-Sent Events.
    Http {
        events: bool,
        chunked: bool,
    },
    WebSocket,
}

/// Set on a response to have its connection turned into a stream. Only its status and headers are used.
#[derive(Clone)]
pub(super) struct Takeover(Arc<Mutex<Option<Stream>>>);

pub(super) struct Stream {
    subscription: Subscription,
    grant: Grant,
    framing: Framing,
}

impl Takeover {
    pub fn new(subscription: Subscription, grant: Grant, framing: Framing) -> Takeover {
        Takeover(Arc::new(Mutex::new(Some(Stream { subscription, grant, framing }))))
    }

    pub fn take(&self) -> Option<Stream> {
        self.0.lock().ok()?.take()
    }
}

pub(super) fn encode_head(head: &Parts) -> Vec<u8> {
    let mut out = format!("HTTP/1.1 {}\r\n", head.status).into_bytes();
    for (name, value) in head.headers.iter().filter(|(name, _)| *name != "content-length") {
        [name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].iter().for_each(|part| out.extend(*part));
    }
    out.extend(b"\r\n");
    out
}

impl Stream {
    /// The reply in place of `accepted`, when the gateway turns out to have no room for the stream.
    pub fn refuse(self, accepted: &Response, error: Error) -> Response {
        // Kept alive, the refused connections would use up those that are reserved.
        let mut refusal = ([(CONNECTION, "close")], error).into_response();
        // Without this, a page of another origin would not get to see the reply.
        let origin = accepted.headers().get(ACCESS_CONTROL_ALLOW_ORIGIN).cloned();
        refusal.headers_mut().extend(origin.map(|origin| (ACCESS_CONTROL_ALLOW_ORIGIN, origin)));
        match self.framing {
            Framing::Http { events: true, .. } => browser::as_retry(refusal),
            _ => refusal,
        }
    }

    /// Returns after the `end`, or when the client leaves or is cut off.
    pub async fn run(&mut self, socket: &mut (impl AsyncRead + AsyncWrite + Unpin), head: Vec<u8>) -> io::Result<()> {
        let grant = self.grant.clone();
        tokio::select! {
            biased;
            ended = self.converse(socket, head) => ended,
            () = grant.cut_off() => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn converse(&mut self, socket: &mut (impl AsyncRead + AsyncWrite + Unpin), head: Vec<u8>) -> io::Result<()> {
        write(socket, &{ head }).await?;
        let (mut inbound, mut filled) = ([0; INBOUND_BYTES_MAX], 0);
        let mut revoked = std::pin::pin!(self.grant.revoked());
        loop {
            tokio::select! {
                biased;
                () = &mut revoked => break self.framing.send(socket, self.subscription.end(Reason::Unauthorized), self.subscription.memory()).await?,
                message = self.subscription.next() => match message {
                    Some(message) => self.framing.send(socket, message, self.subscription.memory()).await?,
                    None => break,
                },
                read = socket.read(&mut inbound[filled..]) => match (read?, self.framing) {
                    (0, _) => return Ok(()),
                    (_, Framing::Http { .. }) => {}
                    (read, Framing::WebSocket) => {
                        let Some((pongs, used)) = answer_frames(&inbound[..filled + read]) else { break };
                        inbound.copy_within(used..filled + read, 0);
                        filled = filled + read - used;
                        write(socket, &pongs).await?;
                    }
                },
            }
        }
        match self.framing {
            Framing::Http { chunked, .. } => write(socket, if chunked { b"0\r\n\r\n" } else { b"" }).await,
            Framing::WebSocket => write(socket, WEBSOCKET_CLOSE).await,
        }
    }
}

impl Framing {
    async fn send(self, socket: &mut (impl AsyncWrite + Unpin), message: Message, memory: &Budget) -> io::Result<()> {
        let mut out = SPARE.take();
        out.resize(PREFIX_BYTES, 0);
        if let Framing::Http { events: true, .. } = self {
            write!(&mut out as &mut dyn Write, "id: {}\ndata: ", message.epoch)?;
        }
        let (mut json, mut first) = (Json::from(message), true);
        loop {
            let last = json.fill(&mut out).await.map_err(io::Error::other)?;
            let start = self.frame(&mut out, first, last);
            if last {
                // So a reader that stalls on this piece holds nothing else.
                drop(json);
                write(socket, &out[start..]).await?;
                SPARE.set(out);
                return Ok(());
            }
            // A reader that is cut off resumes after the last message that it got whole.
            tokio::select! {
                biased;
                written = write(socket, &out[start..]) => written?,
                () = Box::pin(memory.eviction()) => return Err(io::ErrorKind::TimedOut.into()),
            }
            out.truncate(PREFIX_BYTES);
            first = false;
            // A fast reader of a large snapshot would otherwise keep the thread from everybody else.
            tokio::task::yield_now().await;
        }
    }

    /// Wraps the piece that follows the prefix. Returns where the whole starts.
    fn frame(self, out: &mut Vec<u8>, first: bool, last: bool) -> usize {
        let mut prefix = Cursor::new([0; PREFIX_BYTES]);
        match self {
            Framing::Http { events, chunked } => {
                out.extend(std::iter::repeat_n(b'\n', usize::from(last) * (1 + usize::from(events))));
                if chunked {
                    Write::write_fmt(&mut prefix, format_args!("{:x}\r\n", out.len() - PREFIX_BYTES))
                        .expect("a piece is small");
                    out.extend(b"\r\n");
                }
            }
            Framing::WebSocket => {
                let opcode = OpCode::Data(if first { Data::Text } else { Data::Continue });
                let header = FrameHeader { is_final: last, opcode, ..FrameHeader::default() };
                header.format((out.len() - PREFIX_BYTES) as u64, &mut prefix).expect("a header fits the prefix");
            }
        }
        let len = prefix.position() as usize;
        out[PREFIX_BYTES - len..PREFIX_BYTES].copy_from_slice(&prefix.get_ref()[..len]);
        PREFIX_BYTES - len
    }
}

async fn write(socket: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    socket.write_all(bytes).await?;
    socket.flush().await
}

/// The pongs for the whole frames among these bytes, and how many bytes those were. `None` to close.
fn answer_frames(inbound: &[u8]) -> Option<(Vec<u8>, usize)> {
    let (mut pongs, mut used) = (Vec::new(), 0);
    loop {
        let mut cursor = Cursor::new(&inbound[used..]);
        let Some((header, len)) = FrameHeader::parse(&mut cursor).ok()? else { return Some((pongs, used)) };
        let start = cursor.position() as usize;
        let end = start.checked_add(len.try_into().ok()?).filter(|end| *end <= INBOUND_BYTES_MAX)?;
        let Some(payload) = inbound[used..].get(start..end) else { return Some((pongs, used)) };
        match header.opcode {
            OpCode::Control(Control::Close) => return None,
            OpCode::Control(Control::Ping) => {
                FrameHeader { opcode: OpCode::Control(Control::Pong), ..FrameHeader::default() }
                    .format(len, &mut pongs)
                    .ok()?;
                pongs.extend(payload.iter().zip(header.mask?.iter().cycle()).map(|(byte, mask)| byte ^ mask));
            }
            _ => {}
        }
        used += end;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ping_is_answered_once_it_is_whole_and_a_close_or_a_long_frame_closes() {
        let ping = b"\x89\x82\x01\x01\x01\x01ih";
        assert_eq!(answer_frames(&ping[..7]), Some((vec![], 0)));
        assert_eq!(answer_frames(&[&ping[..], b"\x89"].concat()), Some((b"\x8a\x02hi".to_vec(), 8)));
        assert_eq!(answer_frames(b"\x88\x80\0\0\0\0"), None);
        assert_eq!(answer_frames(b"\x81\xfe\x01\x00\0\0\0\0"), None);
    }
}
