//! The cheapest real subscriber: a bare socket, and of each message only its heading.
//!
//! A general HTTP client spends as much on a message as the gateway does, and then the benchmark measures itself.

use std::{io, sync::Arc};

use anyhow::{Result, anyhow, bail};
use freshet_client::{
    Client, Epoch, Heading, Url,
    patience::{CONNECT_WAIT_MAX, FIRST_MESSAGE_WAIT_MAX, SILENCE_MAX, reconnect_pause},
};
use httparse::Status::{Complete, Partial};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream, lookup_host},
    time::{sleep, timeout},
};

const READ_BYTES: usize = 2048;

pub struct Skimmer {
    client: Arc<Client>,
    gateway: usize,
    views: String,
    after: Option<Epoch>,
    connection: Option<(TcpStream, Dechunker)>,
    pub connections: u32,
    /// Its reader will stop, and the kernel must not go on reading in its place.
    stalling: bool,
}

impl Skimmer {
    /// The gateways must speak plain HTTP, and the views' names must need no escaping.
    pub fn new(client: Arc<Client>, gateway: usize, views: &[String], stalling: bool) -> Skimmer {
        Skimmer { client, gateway, views: views.join(","), after: None, connection: None, connections: 0, stalling }
    }

    /// After an interruption it resumes on any other gateway, as the real client does.
    pub async fn next(&mut self) -> Result<Heading> {
        loop {
            let patience = if self.connection.is_some() { SILENCE_MAX } else { FIRST_MESSAGE_WAIT_MAX };
            match timeout(patience, self.receive()).await {
                Ok(Ok(heading)) => {
                    self.after = Some(heading.epoch);
                    return Ok(heading);
                }
                Ok(Err(error)) if !error.is::<io::Error>() => return Err(error),
                _ => self.connection = None,
            }
            self.gateway += rand::random_range(1..self.client.gateways().len().max(2));
            sleep(reconnect_pause()).await;
        }
    }

    /// An `io::Error` is an interruption.
    async fn receive(&mut self) -> Result<Heading> {
        if self.connection.is_none() {
            self.connection = Some(Box::pin(self.connect()).await?);
            self.connections += 1;
        }
        let (socket, body) = self.connection.as_mut().expect("it was just made");
        loop {
            if let Some(heading) = body.next_line(|line| serde_json::from_slice(line))? {
                return Ok(heading?);
            }
            read_more(socket, &mut body.wire).await?;
        }
    }

    async fn connect(&self) -> Result<(TcpStream, Dechunker)> {
        let url = &self.client.gateways()[self.gateway % self.client.gateways().len()];
        let mut socket = timeout(CONNECT_WAIT_MAX, self.dial(url)).await.map_err(io::Error::from)??;
        let after = self.after.map(|epoch| format!("&after={epoch}")).unwrap_or_default();
        let token = self.client.token().map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
        let target = format!("{}/v1/subscribe?views={}{after}", url.path().trim_end_matches('/'), self.views);
        socket
            .write_all(format!("GET {target} HTTP/1.1\r\nHost: {}\r\n{token}\r\n", url.authority()).as_bytes())
            .await?;

        let mut wire = Vec::new();
        loop {
            read_more(&mut socket, &mut wire).await?;
            let mut headers = [httparse::EMPTY_HEADER; 32];
            let mut reply = httparse::Response::new(&mut headers);
            let Complete(length) = reply.parse(&wire)? else { continue };
            let is_chunked = reply.headers.iter().any(|header| header.value.eq_ignore_ascii_case(b"chunked"));
            return match reply.code {
                Some(200) => Ok((socket, Dechunker::new(wire.split_off(length), is_chunked))),
                Some(429 | 502..=504) => Err(io::Error::from(io::ErrorKind::ResourceBusy).into()),
                _ => bail!("a subscription was refused: {}", String::from_utf8_lossy(&wire)),
            };
        }
    }

    async fn dial(&self, url: &Url) -> io::Result<TcpStream> {
        let mut failure = io::ErrorKind::NotFound.into();
        for address in
            lookup_host(format!("{}:{}", url.host_str().unwrap_or_default(), url.port().unwrap_or(80))).await?
        {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            if self.stalling {
                socket.set_recv_buffer_size(READ_BYTES as u32)?;
            }
            match socket.connect(address).await {
                Ok(socket) => return Ok(socket),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}

async fn read_more(socket: &mut TcpStream, wire: &mut Vec<u8>) -> io::Result<()> {
    wire.reserve(READ_BYTES);
    match socket.read_buf(wire).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

/// Finds the lines of a body, wherever its chunks and packets happen to end.
struct Dechunker {
    wire: Vec<u8>,
    /// Of the current chunk, counting the line break that closes it.
    chunk_left: usize,
    text: Vec<u8>,
}

impl Dechunker {
    fn new(wire: Vec<u8>, is_chunked: bool) -> Dechunker {
        Dechunker { wire, chunk_left: if is_chunked { 0 } else { usize::MAX }, text: Vec::new() }
    }

    fn next_line<T>(&mut self, read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let mut rest = &self.wire[..];
        while !rest.is_empty() {
            if self.chunk_left == 0 {
                match httparse::parse_chunk_size(rest).map_err(|_| anyhow!("a chunk's size can't be read"))? {
                    Partial => break,
                    Complete((length, size)) => (rest, self.chunk_left) = (&rest[length..], size as usize + 2),
                }
            }
            let taken = self.chunk_left.min(rest.len());
            self.text.extend_from_slice(&rest[..taken.min(self.chunk_left.saturating_sub(2))]);
            (rest, self.chunk_left) = (&rest[taken..], self.chunk_left - taken);
        }
        self.wire.drain(..self.wire.len() - rest.len());
        let Some(end) = memchr::memchr(b'\n', &self.text) else { return Ok(None) };
        let found = read(&self.text[..end]);
        self.text.drain(..=end);
        self.text.shrink_to(READ_BYTES.max(self.text.len()));
        Ok(Some(found))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_are_found_wherever_the_packets_end() {
        let wire = b"3\r\nab\n\r\n2\r\ncd\r\n10\r\nefghijklmnopq\nr\n\r\n";
        for packet in 1..wire.len() {
            let (mut body, mut lines) = (Dechunker::new(Vec::new(), true), Vec::new());
            for bytes in wire.chunks(packet) {
                body.wire.extend(bytes);
                lines.extend(std::iter::from_fn(|| body.next_line(<[u8]>::to_vec).unwrap()));
            }
            assert_eq!(lines, [&b"ab"[..], b"cdefghijklmnopq", b"r"]);
        }
    }
}
