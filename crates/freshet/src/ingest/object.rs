//! Reads one version of an object in S3, a range at a time.

use std::io::{self, SeekFrom};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use object_store::{GetOptions, ObjectMeta, ObjectStore};
use tokio::io::{AsyncRead, AsyncSeek, ReadBuf};

/// The size of one read from S3.
const READ_BYTES: u64 = 8 * 1024 * 1024;

/// It fails once the object has been replaced. Ranges of two versions would make rows that neither has.
pub struct ObjectReader {
    bucket: Arc<dyn ObjectStore>,
    object: ObjectMeta,
    position: u64,
    /// The bytes from `position` on that have been fetched.
    buffer: Bytes,
    request: Option<BoxFuture<'static, io::Result<Bytes>>>,
}

impl ObjectReader {
    pub fn new(bucket: Arc<dyn ObjectStore>, object: ObjectMeta) -> ObjectReader {
        ObjectReader { bucket, object, position: 0, buffer: Bytes::new(), request: None }
    }

    fn fetch(&self) -> BoxFuture<'static, io::Result<Bytes>> {
        let (bucket, ObjectMeta { location, size, e_tag, .. }) = (self.bucket.clone(), self.object.clone());
        let range = self.position..size.min(self.position + READ_BYTES);
        let options = GetOptions { range: Some(range.into()), if_match: e_tag, ..GetOptions::default() };
        let fetched = async move {
            match bucket.get_opts(&location, options).await {
                Err(object_store::Error::Precondition { .. }) => {
                    Err(io::Error::other("it was replaced during the load"))
                }
                reply => Ok(reply?.bytes().await?),
            }
        };
        fetched.boxed()
    }
}

impl AsyncRead for ObjectReader {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() && self.position < self.object.size {
            let request = self.request.take().unwrap_or_else(|| self.fetch());
            let fetched = ready!(self.request.insert(request).poll_unpin(context));
            self.request = None;
            self.buffer = fetched?;
        }
        let len = self.buffer.len().min(out.remaining());
        out.put_slice(&self.buffer.split_to(len));
        self.position += len as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncSeek for ObjectReader {
    fn start_seek(mut self: Pin<&mut Self>, to: SeekFrom) -> io::Result<()> {
        let position = match to {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(offset) => self.object.size.checked_add_signed(offset),
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        (self.buffer, self.request) = (Bytes::new(), None);
        Ok(())
    }

    fn poll_complete(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<u64>> {
        Poll::Ready(Ok(self.position))
    }
}
