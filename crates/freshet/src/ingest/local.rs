//! Reads a local file, and notices if it is written over meanwhile.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncSeek, ReadBuf};

/// So many of the bytes that were last read are compared with the file after each further read.
const COMPARED_BYTES_MAX: usize = 64 * 1024;

/// It fails once what it has just read is no longer in the file, since parts of two versions would make rows that neither has.
/// A file may grow, or be replaced under its name. The file must be a regular one, whose reads do not wait for a writer.
pub struct LocalReader {
    file: File,
    position: u64,
    /// The bytes that were last read, and where they begin.
    last: (u64, Vec<u8>),
}

impl LocalReader {
    pub fn new(file: File) -> LocalReader {
        LocalReader { file, position: 0, last: (0, Vec::new()) }
    }

    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let len = self.file.read_at(out, self.position)?;
        let (start, last) = &mut self.last;
        let mut present = vec![0; last.len()];
        match self.file.read_exact_at(&mut present, *start) {
            Ok(()) if present == *last => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Err(io::Error::other("it was written over during the load")),
        }
        if *start + last.len() as u64 != self.position {
            last.clear();
        }
        last.extend_from_slice(&out[len.saturating_sub(COMPARED_BYTES_MAX)..len]);
        last.drain(..last.len().saturating_sub(COMPARED_BYTES_MAX));
        self.position += len as u64;
        *start = self.position - last.len() as u64;
        Ok(len)
    }
}

impl AsyncRead for LocalReader {
    fn poll_read(mut self: Pin<&mut Self>, _: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let len = self.read(out.initialize_unfilled())?;
        out.advance(len);
        Poll::Ready(Ok(()))
    }
}

impl AsyncSeek for LocalReader {
    fn start_seek(mut self: Pin<&mut Self>, to: SeekFrom) -> io::Result<()> {
        let position = self.position;
        self.file.seek(SeekFrom::Start(position))?;
        self.position = self.file.seek(to)?;
        Ok(())
    }

    fn poll_complete(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<u64>> {
        Poll::Ready(Ok(self.position))
    }
}
