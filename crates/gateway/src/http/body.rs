//! Reads a request's body, within limits on its size and on how long it may take.

use std::io::Read;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, EXPECT};
use bytes::Bytes;
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use crate::{Error, Gateway, Grant, Kind, Result};

/// A body holds room that others may be waiting for. It gets this long, and more as its bytes come.
const PATIENCE: Duration = Duration::from_secs(10);
const BYTES_PER_SECOND_MIN: usize = 64 * 1024;

pub(super) struct Upload {
    frames: BodyDataStream,
    /// As declared, or 0.
    pub length: usize,
    bytes_max: usize,
    gzipped: bool,
    /// The client sends nothing until we first read.
    awaits_leave: bool,
}

impl Upload {
    /// The limit holds for the bytes as sent, and again once they are decompressed.
    pub fn new(headers: &HeaderMap, body: Body, bytes_max: usize) -> Result<Upload> {
        let gzipped = match headers.get(CONTENT_ENCODING).map(|value| value.as_bytes().to_ascii_lowercase()).as_deref()
        {
            None | Some(b"identity") => false,
            Some(b"gzip") => true,
            Some(other) => {
                let message =
                    format!("the only Content-Encoding is gzip, not {}", other[..other.len().min(64)].escape_ascii());
                return Err(Error::new(Kind::UnknownFormat, "unknown_format", message));
            }
        };
        let length = body.size_hint().lower() as usize;
        within(length, bytes_max)?;
        Ok(Upload {
            frames: body.into_data_stream(),
            length,
            bytes_max,
            gzipped,
            awaits_leave: headers.contains_key(EXPECT),
        })
    }

    /// `grow_to` is told the size so far, and may refuse it. A client can take minutes over a body, so this fails if the
    /// grant ends meanwhile.
    pub async fn read(
        self,
        gateway: &Gateway,
        grant: &Grant,
        grow_to: impl FnMut(usize) -> Result<()>,
    ) -> Result<Bytes> {
        tokio::select! {
            body = self.read_whole(gateway, grow_to) => grant.is_valid().and(body),
            () = grant.revoked() => Err(Error::new(Kind::Unauthorized, "unauthorized", "the token has been revoked or has expired")),
        }
    }

    async fn read_whole(mut self, gateway: &Gateway, mut grow_to: impl FnMut(usize) -> Result<()>) -> Result<Bytes> {
        let (mut body, length, bytes_max) = (Vec::new(), self.length, self.bytes_max);
        self.each_frame(|frame, total| {
            grow_to(total)?;
            body.reserve(length.saturating_sub(body.len()));
            body.extend_from_slice(&frame);
            Ok(())
        })
        .await?;
        let body = Bytes::from(body);
        if !self.gzipped {
            return Ok(body);
        }
        // The room comes first. The last four bytes give the size, unless the body has several members or lies.
        let declared = body.last_chunk().map_or(0, |size| u32::from_le_bytes(*size) as usize);
        for limit in [declared.min(bytes_max), bytes_max] {
            grow_to(limit)?;
            let body = body.clone();
            let plain = gateway.cores.run(move || gunzip(&body, limit)).await?;
            if plain.len() <= limit {
                return Ok(plain);
            }
        }
        Err(too_large(bytes_max))
    }

    /// Reads the body for nothing. That keeps the connection usable, and lets a client that is still sending get on to
    /// reading our refusal.
    pub async fn discard(mut self) {
        if !self.awaits_leave {
            self.each_frame(|_, _| Ok(())).await.ok();
        }
    }

    async fn each_frame(&mut self, mut take: impl FnMut(Bytes, usize) -> Result<()>) -> Result<()> {
        let (mut deadline, mut total) = (Instant::now() + PATIENCE, 0);
        let too_slow = |_| Error::new(Kind::TooSlow, "request_timeout", "the body came too slowly");
        while let Some(frame) = timeout_at(deadline, self.frames.next()).await.map_err(too_slow)? {
            let frame = frame
                .map_err(|error| Error::new(Kind::Invalid, "bad_body", format!("the body is cut short: {error}")))?;
            total += frame.len();
            within(total, self.bytes_max)?;
            let earned = Duration::from_secs_f64(frame.len() as f64 / BYTES_PER_SECOND_MIN as f64);
            deadline = (deadline + earned).min(Instant::now() + PATIENCE);
            take(frame, total)?;
        }
        Ok(())
    }
}

/// Stops one byte beyond the limit.
fn gunzip(body: &[u8], bytes_max: usize) -> Result<Bytes> {
    let mut plain = Vec::with_capacity(bytes_max + 1);
    let read = flate2::read::MultiGzDecoder::new(body).take(bytes_max as u64 + 1).read_to_end(&mut plain);
    read.map_err(|error| Error::new(Kind::Invalid, "bad_body", format!("the body is not gzip: {error}")))?;
    Ok(plain.into())
}

fn within(bytes: usize, bytes_max: usize) -> Result<()> {
    if bytes <= bytes_max { Ok(()) } else { Err(too_large(bytes_max)) }
}

fn too_large(bytes_max: usize) -> Error {
    Error::new(Kind::TooLarge, "too_large", format!("the body is over {} MiB", bytes_max >> 20))
        .hint("Nothing was applied. Send it in smaller parts.")
}
