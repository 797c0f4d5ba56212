//! Reads a local file, and notices if it is written over meanwhile.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncSeek, ReadBuf};
use xxhash_rust::xxh3::Xxh3;

/// So many of the bytes that were last read are compared with the file after each further read.
const COMPARED_BYTES_MAX: usize = 64 * 1024;

/// It fails once what it has read is no longer in the file, since parts of two versions would make rows that neither has.
/// A file may grow, or be replaced under its name. The file must be a regular one, whose reads do not wait for a writer.
pub struct LocalReader {
    file: File,
    position: u64,
    /// The bytes that were last read, and where they begin.
    last: (u64, Vec<u8>),
    /// All that has been read, each run of bytes with its hash.
    runs: Vec<(Range<u64>, Xxh3)>,
    /// The file's [`stamp`] when it last had all of those.
    checked: Stamp,
    /// Where the file was first seen to end. It is read no further, or a load might follow a log for ever.
    end: Option<u64>,
    /// The file's length when it was opened.
    first_len: u64,
}

type Stamp = (u64, i64, i64);

/// It differs after the file has been written to.
fn stamp(file: &File) -> io::Result<Stamp> {
    file.metadata().map(|it| (it.len(), it.ctime(), it.ctime_nsec()))
}

fn written_over() -> io::Error {
    io::Error::other("it was written over during the load")
}

impl LocalReader {
    pub fn new(file: File) -> io::Result<LocalReader> {
        Ok(LocalReader {
            checked: stamp(&file)?,
            first_len: file.metadata()?.len(),
            file,
            position: 0,
            last: (0, Vec::new()),
            runs: Vec::new(),
            end: None,
        })
    }

    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if out.is_empty() {
            return Ok(0);
        }
        if self.end == Some(self.position) {
            return self.check_end().map(|()| 0);
        }
        let len = self.file.read_at(out, self.position)?;
        let (start, last) = &mut self.last;
        let mut present = vec![0; last.len()];
        match self.file.read_exact_at(&mut present, *start) {
            Ok(()) if present == *last => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Err(written_over()),
        }
        if *start + last.len() as u64 != self.position {
            last.clear();
        }
        last.extend_from_slice(&out[len.saturating_sub(COMPARED_BYTES_MAX)..len]);
        last.drain(..last.len().saturating_sub(COMPARED_BYTES_MAX));
        if self.runs.last().is_none_or(|(run, _)| run.end != self.position) {
            self.runs.push((self.position..self.position, Xxh3::new()));
        }
        self.position += len as u64;
        *start = self.position - last.len() as u64;
        let (run, hash) = self.runs.last_mut().expect("there is one");
        run.end = self.position;
        hash.update(&out[..len]);
        // One who seeks may never come to the end.
        if len == 0 || self.runs.len() > 1 {
            self.check_runs()?;
        }
        if len == 0 {
            self.end = Some(self.position);
            self.check_end()?;
        }
        Ok(len)
    }

    /// A last line without a line break is a row only in a file that does not grow. Otherwise it may be a part of one.
    fn check_end(&self) -> io::Result<()> {
        if matches!(self.last.1.last(), None | Some(b'\n' | b'\r')) || self.file.metadata()?.len() == self.first_len {
            return Ok(());
        }
        Err(io::Error::other(
            "it is still being written, and ended within a row; load it when it is complete, or pipe it in",
        ))
    }

    /// If the file has been written to, it reads all runs again. Two versions may agree in the bytes that were last read.
    fn check_runs(&mut self) -> io::Result<()> {
        let present = stamp(&self.file)?;
        if present == self.checked {
            return Ok(());
        }
        let mut buffer = vec![0; COMPARED_BYTES_MAX];
        for (run, hash) in &self.runs {
            let (mut again, mut position) = (Xxh3::new(), run.start);
            while position < run.end {
                let wanted = (run.end - position).min(COMPARED_BYTES_MAX as u64) as usize;
                let len @ 1.. = self.file.read_at(&mut buffer[..wanted], position)? else { return Err(written_over()) };
                again.update(&buffer[..len]);
                position += len as u64;
            }
            if again.digest128() != hash.digest128() {
                return Err(written_over());
            }
        }
        self.checked = present;
        Ok(())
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
