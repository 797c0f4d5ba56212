//! Reads the cache's files past the kernel's page cache, many ranges at once through `io_uring`.
//!
//! A worker that has no memory to spare for the page cache gains nothing from it, and pays for every page that the kernel
//! allocates, maps and evicts again.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use freshet_protocol::Extent;
use io_uring::{IoUring, opcode, types};

use super::folder::{PAGE_BYTES, widen};

/// So many reads are in flight for one thread. Further ones wait for those.
const READS_IN_FLIGHT_MAX: usize = 256;
/// Neighbouring extents are read as one, up to this size.
const JOINED_BYTES_MAX: u32 = 256 * 1024;
/// A thread keeps a buffer of up to this size between two calls.
const KEPT_BUFFER_BYTES_MAX: usize = 2 << 20;

thread_local! {
    static RING: Cell<Option<Ring>> = const { Cell::new(None) };
}

struct Ring {
    queues: IoUring,
    buffer: Vec<Page>,
}

/// Direct reads need this alignment. It also keeps a buffer out of the swap file, which would not see the disk write to it.
#[derive(Clone)]
#[repr(align(4096))]
struct Page(#[expect(dead_code, reason = "it is read as bytes")] [u8; PAGE_BYTES as usize]);

/// Fails if the kernel does not allow `io_uring`, as in many containers.
pub fn check_support() -> io::Result<()> {
    Ring::new().map(drop)
}

/// Opens a file for [`read`]. Not every file system allows that.
pub fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_DIRECT).open(path)
}

/// Waits until what was written to a file is on the disk, and drops it from the page cache.
pub fn evict(file: &File) {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the descriptor is open, and the call touches no memory of ours. If it fails, the pages merely stay.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) };
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Shows each extent that could be read to `visit`, with its position in `reads`.
pub fn read(reads: &[(&File, Extent)], mut visit: impl FnMut(usize, &[u8])) {
    let Some(mut ring) = RING.take().or_else(|| Ring::new().ok()) else { return };
    for (reads, first) in reads.chunks(READS_IN_FLIGHT_MAX).zip((0..).step_by(READS_IN_FLIGHT_MAX)) {
        if let Err(error) = ring.read(reads, |number, bytes| visit(first + number, bytes)) {
            tracing::warn!(%error, "can't read the cache through io_uring");
            // The kernel may still write to the buffer.
            return std::mem::forget(ring);
        }
    }
    if size_of_val(&*ring.buffer) > KEPT_BUFFER_BYTES_MAX {
        ring.buffer = Vec::new();
    }
    RING.set(Some(ring));
}

/// The ranges of whole pages to read, and for each extent the one that holds it. An extent joins the range before it if their
/// pages touch, as those of a large key's blocks do.
fn join_neighbours<'a>(reads: &[(&'a File, Extent)]) -> (Vec<(&'a File, Extent)>, Vec<usize>) {
    let (mut spans, mut span_of) = (Vec::<(&File, Extent)>::new(), Vec::with_capacity(reads.len()));
    for &(file, extent) in reads {
        let pages = widen(extent, PAGE_BYTES);
        match spans.last_mut() {
            Some((_, last))
                if last.object == pages.object
                    && (last.offset..=last.offset + u64::from(last.len)).contains(&pages.offset)
                    && last.len.saturating_add(pages.len) <= JOINED_BYTES_MAX =>
            {
                last.len = last.len.max((pages.offset - last.offset) as u32 + pages.len);
            }
            _ => spans.push((file, pages)),
        }
        span_of.push(spans.len() - 1);
    }
    (spans, span_of)
}

impl Ring {
    fn new() -> io::Result<Ring> {
        // From Linux 6.1 on, the thread can be woken once for all its reads, and not once for each.
        let entries = READS_IN_FLIGHT_MAX as u32;
        let queues = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(entries);
        Ok(Ring { queues: queues.or_else(|_| IoUring::new(entries))?, buffer: Vec::new() })
    }

    /// Nothing is visited before all reads have ended, so that a panic in `visit` frees no buffer that is being filled.
    fn read(&mut self, reads: &[(&File, Extent)], mut visit: impl FnMut(usize, &[u8])) -> io::Result<()> {
        let (spans, span_of) = join_neighbours(reads);
        let needed = spans.iter().map(|(_, pages)| pages.len as usize).sum::<usize>().div_ceil(size_of::<Page>());
        self.buffer.resize(needed.max(self.buffer.len()), Page([0; _]));
        let (mut starts, mut lengths) = ([0; READS_IN_FLIGHT_MAX], [0; READS_IN_FLIGHT_MAX]);
        let mut start = 0;
        for (number, (file, pages)) in spans.iter().enumerate() {
            let target = self.buffer.as_mut_ptr().cast::<u8>().wrapping_add(start);
            let entry = opcode::Read::new(types::Fd(file.as_raw_fd()), target, pages.len).offset(pages.offset).build();
            // SAFETY: each read has its own part of the buffer, which is not touched again until all have completed.
            unsafe { self.queues.submission().push(&entry.user_data(number as u64)) }.expect("the queue has room");
            starts[number] = start;
            start += pages.len as usize;
        }
        let mut pending = spans.len();
        while pending > 0 {
            match self.queues.submit_and_wait(pending) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
            for completion in self.queues.completion() {
                lengths[completion.user_data() as usize] = usize::try_from(completion.result()).unwrap_or(0);
                pending -= 1;
            }
        }
        // SAFETY: a page is only bytes.
        let buffer =
            unsafe { std::slice::from_raw_parts(self.buffer.as_ptr().cast::<u8>(), size_of_val(&*self.buffer)) };
        for (number, ((_, extent), span)) in reads.iter().zip(span_of).enumerate() {
            let skipped = (extent.offset - spans[span].1.offset) as usize;
            let read = &buffer[starts[span]..][..lengths[span]];
            if let Some(bytes) = read.get(skipped..skipped + extent.len as usize) {
                visit(number, bytes);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::{Epoch, Kind, ObjectKey};

    use super::*;

    #[test]
    fn any_ranges_are_read_but_those_past_the_end() {
        let (folder, contents) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..100_000u32).map(|at| (at % 251) as u8)));
        let path = folder.path().join("runs");
        std::fs::write(&path, &contents).unwrap();
        let Ok(file) = check_support().and_then(|()| open(&path)) else {
            return eprintln!("skipped: this machine allows no direct reads");
        };
        let object = ObjectKey { kind: Kind::State, born: Epoch(1), nonce: 0 };
        let reads = Vec::from_iter((0..300).map(|at| (&file, Extent { object, offset: at * 333, len: 5000 })));
        let mut visited = Vec::new();
        read(&reads, |number, bytes| {
            assert_eq!(bytes, &contents[number * 333..][..5000]);
            visited.push(number);
        });
        assert_eq!(visited, Vec::from_iter(0..=95_000 / 333));

        let offsets = [50_000, 100, 4000, 4000, 90_000, 20_000];
        let reads = offsets.map(|offset| (&file, Extent { object, offset, len: 200 }));
        assert_eq!(join_neighbours(&reads).1, [0, 1, 1, 1, 2, 3]);
        let mut count = 0;
        read(&reads, |number, bytes| {
            assert_eq!(bytes, &contents[offsets[number] as usize..][..200]);
            count += 1;
        });
        assert_eq!(count, offsets.len());
    }
}
