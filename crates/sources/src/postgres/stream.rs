//! The messages that a replication slot sends, and the heartbeats that keep PostgreSQL from closing the stream.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use pg_walstream::{LogicalReplicationMessage, LogicalReplicationParser, parse_keepalive_message};
use tokio::time::{Instant, sleep_until};

use super::connection::Connection;
use super::slot::Slot;

/// PostgreSQL takes the slot from a gateway that has been silent for this long, so that another can have it.
pub(super) const SENDER_TIMEOUT: Duration = Duration::from_secs(5);
/// Each heartbeat confirms the sealed position, and asks how far the server's log has come.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A server that has answered no heartbeat for this long is taken for lost. The limit is long because a server is slow
/// to answer while it decodes a large transaction.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// The most bytes that are read ahead while a batch is being sealed. Beyond that, TCP holds the server back.
const READ_AHEAD_BYTES_MAX: usize = 16 * 1024 * 1024;
/// What a message that has been read ahead takes beside its bytes.
const FRAME_BYTES: usize = 80;
/// Before each of pgoutput's messages there are a tag, two positions and a time.
const HEADER_BYTES: usize = 25;

#[expect(clippy::large_enum_variant, reason = "nearly all are changes, and none is stored")]
pub(super) enum Message {
    Change(LogicalReplicationMessage),
    /// Unless this arrives inside a transaction, all transactions that ended up to this position have been sent.
    Progress(u64),
}

pub(super) struct Stream {
    connection: Connection,
    unread: VecDeque<Bytes>,
    unread_bytes: usize,
    unread_commits: usize,
    /// The position that the heartbeats confirm. PostgreSQL may discard its log up to there. While it is 0, they
    /// confirm nothing.
    pub sealed: u64,
    next_heartbeat: Instant,
    heard: Instant,
}

impl Stream {
    /// Starts where the slot was last confirmed, with its own publication unless one is `given`.
    /// `None` if another connection has the slot.
    pub async fn start(mut connection: Connection, slot: &Slot, given: Option<&str>) -> Result<Option<Stream>, String> {
        const OBJECT_IN_USE: &str = "[55006]";
        let name = &slot.name;
        let publication = super::connection::name(given.unwrap_or(name)).replace('\'', "''");
        let start =
            format!("START_REPLICATION SLOT {name} LOGICAL 0/0 (proto_version '1', publication_names '{publication}')");
        match connection.run(&start).await {
            Err(error) if error.contains(OBJECT_IN_USE) => return Ok(None),
            started => started?,
        }
        Ok(Some(Stream {
            connection,
            unread: VecDeque::new(),
            unread_bytes: 0,
            unread_commits: 0,
            sealed: 0,
            next_heartbeat: Instant::now(),
            heard: Instant::now(),
        }))
    }

    /// Whether the end of another transaction has arrived already.
    pub fn has_commit(&self) -> bool {
        self.unread_commits > 0
    }

    /// The next message and its size. At least one message comes with each heartbeat.
    pub async fn next(&mut self) -> Result<(Message, usize), String> {
        let frame = loop {
            match self.unread.pop_front() {
                Some(frame) => break frame,
                None => _ = self.step(pin!(std::future::pending::<()>())).await?,
            }
        };
        let bytes = frame.len();
        self.unread_bytes -= bytes + FRAME_BYTES;
        self.unread_commits -= usize::from(is_commit(&frame));
        Ok((parse(frame)?, bytes))
    }

    /// Waits for `work`, and meanwhile sends heartbeats and reads ahead.
    pub async fn meanwhile<T>(&mut self, work: impl Future<Output = T>) -> Result<T, String> {
        let mut work = pin!(work);
        loop {
            if let Some(outcome) = self.step(&mut work).await? {
                return Ok(outcome);
            }
        }
    }

    /// Sends one heartbeat, or reads one message, or returns what `work` gave.
    async fn step<T>(&mut self, work: impl Future<Output = T>) -> Result<Option<T>, String> {
        let has_room = self.unread_bytes < READ_AHEAD_BYTES_MAX;
        if Instant::now() >= self.next_heartbeat {
            self.next_heartbeat = Instant::now() + HEARTBEAT_INTERVAL;
            if !has_room {
                self.heard = Instant::now();
            } else if self.heard.elapsed() > SILENCE_MAX {
                return Err(format!("the server has been silent for {} s", SILENCE_MAX.as_secs()));
            }
            // A standby status update: the received, flushed and applied positions, a time that only statistics use,
            // and a request for a reply.
            let mut status = vec![b'r'];
            for number in [self.sealed, self.sealed, self.sealed, 0] {
                status.put_u64(number);
            }
            status.put_u8(has_room.into());
            self.connection.send_copy_data(&status).await?;
        }
        tokio::select! {
            biased;
            outcome = work => return Ok(Some(outcome)),
            message = self.connection.receive(), if has_room => {
                let frame = match message? {
                    (b'd', frame) => frame,
                    // These are a notice and a changed setting.
                    (b'N' | b'S', _) => return Ok(None),
                    _ => return Err("it has ended the stream".to_owned()),
                };
                self.heard = Instant::now();
                self.unread_bytes += frame.len() + FRAME_BYTES;
                self.unread_commits += usize::from(is_commit(&frame));
                self.unread.push_back(frame);
            }
            () = sleep_until(self.next_heartbeat) => {}
        }
        Ok(None)
    }
}

fn parse(mut frame: Bytes) -> Result<Message, String> {
    if !frame.starts_with(b"w") || frame.len() <= HEADER_BYTES {
        let keepalive = parse_keepalive_message(&frame).map_err(|error| error.to_string())?;
        return Ok(Message::Progress(keepalive.wal_end));
    }
    frame.advance(HEADER_BYTES);
    let parse = |bytes| LogicalReplicationParser::with_protocol_version(1).parse_wal_message_bytes(bytes);
    // The library ignores what follows a message. Bytes are left over if a length or a count is too small.
    if parse(frame.slice(..frame.len() - 1)).is_ok() {
        return Err("the server sent a message with bytes after its end".to_owned());
    }
    parse(frame).map(|parsed| Message::Change(parsed.message)).map_err(|error| error.to_string())
}

fn is_commit(frame: &[u8]) -> bool {
    frame.starts_with(b"w") && frame.get(HEADER_BYTES) == Some(&b'C')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_must_fill_its_frame() {
        let is_read = |message: &[u8]| parse([&[b'w'; HEADER_BYTES], message].concat().into()).is_ok();
        let origin = b"O\0\0\0\0\0\0\0\x01name\0";
        for message in [&b"I\0\0\0\x01N\0\x02nt\0\0\0\x03new"[..], b"Y\0\0\0\x01a\0b\0", origin] {
            assert!(is_read(message) && !is_read(&[message, b"x"].concat()), "{}", message.escape_ascii());
        }
    }
}
