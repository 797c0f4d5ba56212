//! Messages on a connection: each is a little-endian `u32` length and its postcard encoding.
//!
//! Between machines, the exchange's larger frames are compressed with LZ4, which leaves under 60% of their bytes (journal 5420).

use std::io;
use std::ops::RangeInclusive;

use bytes::{Buf, BytesMut};
use freshet_protocol::Message;
use freshet_protocol::peer::{Body, Envelope};
use lz4_flex::block;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

/// The largest message that is accepted. It is this high because a page of results always holds at least one whole
/// vnode.
const MESSAGE_BYTES_MAX: usize = 1 << 30;
/// Small messages that are ready together go out in one write of about this size.
const WRITE_BYTES: usize = 256 * 1024;
/// The initial size of a read buffer. It is small because a worker may have a hundred connections that carry little.
const READ_BYTES: usize = 4 * 1024;
/// After a message that is larger than this, the read buffer's memory is freed, since the connection may last for
/// months.
const KEPT_BYTES_MAX: usize = 1 << 20;
/// Set in the length of a compressed message, which begins with its original length.
const PACKED: u32 = 1 << 31;
/// A smaller message is one packet in any case. No frame is larger.
const PACKED_BYTES: RangeInclusive<usize> = 2048..=16 << 20;

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

pub struct Reader<R> {
    stream: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(stream: R) -> Self {
        Reader { stream, buffer: BytesMut::new() }
    }

    pub async fn next(&mut self) -> io::Result<Message> {
        self.fill(4).await?;
        let head = self.buffer.get_u32_le();
        let length = (head & !PACKED) as usize;
        if length > MESSAGE_BYTES_MAX {
            return Err(invalid("a message is too long"));
        }
        self.fill(length).await?;
        let message = match &self.buffer[..length] {
            plain if head & PACKED == 0 => postcard::from_bytes(plain).ok(),
            packed => unpack(packed).and_then(|plain| postcard::from_bytes(&plain).ok()),
        };
        self.buffer.advance(length);
        if length > KEPT_BYTES_MAX {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        message.ok_or_else(|| invalid("a message is malformed"))
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            // Grow the buffer as bytes arrive, so that a false length can't make us allocate much.
            self.buffer.reserve((bytes - self.buffer.len()).clamp(READ_BYTES, WRITE_BYTES));
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let (length, packed) = block::uncompressed_size(packed).ok()?;
    block::decompress(packed, Some(length).filter(|length| PACKED_BYTES.contains(length))?).ok()
}

fn encode(message: &Message, is_far: bool, buffer: &mut Vec<u8>) -> io::Result<()> {
    let start = buffer.len() + 4;
    buffer.resize(start, 0);
    postcard::to_io(message, &mut *buffer).expect("messages are plain data");
    let (plain, mut mark) = (&buffer[start..], 0);
    if plain.len() > MESSAGE_BYTES_MAX {
        return Err(invalid("a message is too long"));
    }
    let is_frame = matches!(message, Message::Exchange(Envelope { body: Body::Frame { .. }, .. }));
    let packed =
        (is_far && is_frame && PACKED_BYTES.contains(&plain.len())).then(|| block::compress_prepend_size(plain));
    if let Some(packed) = packed.filter(|packed| packed.len() < plain.len()) {
        buffer.truncate(start);
        buffer.extend_from_slice(&packed);
        mark = PACKED;
    }
    let head = (buffer.len() - start) as u32 | mark;
    buffer[start - 4..start].copy_from_slice(&head.to_le_bytes());
    Ok(())
}

/// Writes the queue's messages to the stream, until the queue is closed and empty. It `is_far` if it leads to another machine.
pub async fn write_all(
    mut stream: impl AsyncWrite + Unpin,
    is_far: bool,
    queue: &mut mpsc::Receiver<Message>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    while let Some(first) = queue.recv().await {
        let mut next = Some(first);
        while let Some(message) = next {
            encode(&message, is_far, &mut buffer)?;
            next = if buffer.len() < WRITE_BYTES { queue.try_recv().ok() } else { None };
        }
        stream.write_all(&buffer).await?;
        stream.flush().await?;
        buffer.clear();
        buffer.shrink_to(2 * WRITE_BYTES);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use freshet_protocol::{Generation, Rank};

    use super::*;

    fn frame(bytes: impl Iterator<Item = u8>) -> Message {
        let body = Body::Frame { number: 1, heard: 2, bytes: bytes.collect() };
        Message::Exchange(Envelope { generation: Generation(1), from: Rank(0), to: Rank(1), body })
    }

    fn encoded(messages: &[Message], is_far: bool) -> Vec<u8> {
        let mut buffer = Vec::new();
        messages.iter().for_each(|message| encode(message, is_far, &mut buffer).unwrap());
        buffer
    }

    #[tokio::test]
    async fn frames_shrink_only_between_machines_and_come_back_whole() {
        let noise =
            std::iter::successors(Some(1u64), |it| Some(it.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1)));
        let messages = [
            frame((0..1 << 20).map(|at| (at % 251) as u8)),
            frame(0..100),
            frame(noise.take(50_000).map(|it| (it >> 56) as u8)),
            Message::Vigil,
        ];
        let [near, far] = [false, true].map(|is_far| encoded(&messages, is_far));
        assert!(near.len() > 1 << 20 && far.len() < 60_000 && far.ends_with(&encoded(&messages[1..], false)));
        for bytes in [near, far] {
            let mut reader = Reader::new(&bytes[..]);
            for message in &messages {
                assert_eq!(reader.next().await.unwrap(), *message);
            }
        }
    }

    #[tokio::test]
    async fn a_damaged_compressed_frame_causes_no_panic_and_claims_little_memory() {
        let whole = encoded(&[frame((0..4000).map(|at| (at % 7 * (at / 300)) as u8))], true);
        for (at, byte) in (0..whole.len()).flat_map(|at| [0, 1, 0x7f, 0xff].map(|byte| (at, byte))) {
            let mut damaged = whole.clone();
            damaged[at] = byte;
            let outcome = Reader::new(&damaged[..]).next().await;
            assert!(outcome.is_err() || at != 7 || byte == 0, "a length of over 16 MiB is refused");
        }
    }
}
