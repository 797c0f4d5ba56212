//! Messages on a connection: each is a little-endian `u32` length and its postcard encoding.

use std::io;

use bytes::{Buf, BytesMut};
use freshet_protocol::Message;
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
        let length = self.buffer.get_u32_le() as usize;
        if length > MESSAGE_BYTES_MAX {
            return Err(invalid("a message is too long"));
        }
        self.fill(length).await?;
        let message = postcard::from_bytes(&self.buffer[..length]).map_err(|_| invalid("a message is malformed"));
        self.buffer.advance(length);
        if length > KEPT_BYTES_MAX {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        message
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

/// Writes the queue's messages to the stream, until the queue is closed and empty.
pub async fn write_all(mut stream: impl AsyncWrite + Unpin, queue: &mut mpsc::Receiver<Message>) -> io::Result<()> {
    let mut buffer = Vec::new();
    while let Some(first) = queue.recv().await {
        let mut next = Some(first);
        while let Some(message) = next {
            let start = buffer.len();
            buffer.extend_from_slice(&[0; 4]);
            postcard::to_io(&message, &mut buffer).expect("messages are plain data");
            let length = u32::try_from(buffer.len() - start - 4).map_err(|_| invalid("a message is too long"))?;
            buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
            next = if buffer.len() < WRITE_BYTES { queue.try_recv().ok() } else { None };
        }
        stream.write_all(&buffer).await?;
        stream.flush().await?;
        buffer.clear();
        buffer.shrink_to(2 * WRITE_BYTES);
    }
    Ok(())
}
