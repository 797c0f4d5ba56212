//! Holds bytes that the engine can do without, for a minute or so, in files without names.
//!
//! They are appended to one file after another. A file is freed once nothing in it is wanted any more. Only the stash's own
//! thread touches the disk, and the others wait for it only briefly, so a slow or hung disk costs no more than these bytes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, channel, sync_channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use freshet_protocol::runs::Stashed;

/// It takes at most one in so many bytes of the cache's room, and at most the second amount.
const ROOM_SHARE: u64 = 8;
const BYTES_MAX: u64 = 1 << 30;
/// A new file is begun after this much, or this long.
const FILE_BYTES: u64 = 16 << 20;
const FILE_AGE: Duration = Duration::from_secs(10);
/// Once so many bytes wait to be written, the next caller waits for them.
const QUEUED_BYTES_MAX: u64 = 2 << 20;
/// Callers wait for at most this long in a row, and for one part in so many of the time over a longer period.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_SHARE: u32 = 4;
/// After a wait in vain, it takes this long for all the patience to come back.
const RESPITE: Duration = Duration::from_secs(10);

pub(super) struct Stash(Arc<Queue>);

struct Queue {
    jobs: Sender<Job>,
    sizes: Arc<Sizes>,
    /// Until when callers have waited, and when they will have all their patience back.
    waited: Mutex<(Instant, Instant)>,
}

#[derive(Default)]
struct Sizes {
    queued: AtomicU64,
    written: AtomicU64,
}

/// Jobs are done in order, so a piece has been written by the time that it is read.
enum Job {
    Write(Arc<Place>, Vec<u8>),
    Read(Arc<Place>, usize, SyncSender<Option<Vec<u8>>>),
    /// It is answered with nothing, once the earlier jobs are done.
    Flush(SyncSender<Option<Vec<u8>>>),
}

/// A file and an offset in it. It stays empty if the write fails.
type Place = OnceLock<(Arc<File>, u64)>;

struct Piece {
    queue: Arc<Queue>,
    place: Arc<Place>,
    len: usize,
}

impl Stash {
    pub fn start(new_file: impl Fn() -> io::Result<File> + Send + 'static) -> io::Result<Stash> {
        let ((jobs, received), sizes, now) = (channel(), Arc::<Sizes>::default(), Instant::now());
        let queue = Queue { jobs, sizes: sizes.clone(), waited: Mutex::new((now, now)) };
        std::thread::Builder::new().name("stash".into()).spawn(move || serve(&received, &sizes, &new_file))?;
        Ok(Stash(queue.into()))
    }

    /// The disk space that it takes, or is about to.
    pub fn bytes(&self) -> u64 {
        self.0.sizes.queued.load(Relaxed) + self.0.sizes.written.load(Relaxed)
    }

    /// `None` if the cache's `room` is too small, or the disk does not keep up.
    pub fn put(&self, bytes: &[u8], room: u64) -> Option<Arc<dyn Stashed>> {
        let (queue, len) = (&self.0, bytes.len());
        if self.bytes() + len as u64 > BYTES_MAX.min(room / ROOM_SHARE) {
            return None;
        }
        if queue.sizes.queued.load(Relaxed) >= QUEUED_BYTES_MAX {
            queue.ask(Job::Flush)?;
        }
        let piece = Arc::new(Piece { queue: queue.clone(), place: Arc::default(), len });
        queue.sizes.queued.fetch_add(len as u64, Relaxed);
        queue.jobs.send(Job::Write(piece.place.clone(), bytes.to_vec())).ok()?;
        Some(piece)
    }
}

impl Queue {
    /// Gives the thread a job, and waits for its answer while there is patience left.
    fn ask(&self, job: impl FnOnce(SyncSender<Option<Vec<u8>>>) -> Job) -> Option<Vec<u8>> {
        let (waited, began) = (|| self.waited.lock().expect("bookkeeping can't panic"), Instant::now());
        let patience = PATIENCE.saturating_sub(waited().1.saturating_duration_since(began) / PATIENCE_SHARE);
        if patience.is_zero() {
            return None;
        }
        let (sender, answer) = sync_channel(1);
        self.jobs.send(job(sender)).ok()?;
        let answer = answer.recv_timeout(patience);
        // Threads that wait together count once.
        let ((until, rested), now) = (&mut *waited(), Instant::now());
        *rested = began.max(*rested) + now.saturating_duration_since(began.max(*until)) * PATIENCE_SHARE;
        *until = now;
        if answer.is_err() {
            *rested = now + RESPITE;
        }
        answer.ok()?
    }
}

impl Stashed for Piece {
    fn read(&self) -> Option<Vec<u8>> {
        self.queue.ask(|answer| Job::Read(self.place.clone(), self.len, answer))
    }
}

struct Segment {
    file: Arc<File>,
    opened: Instant,
    len: u64,
}

/// Does the jobs. It holds each file for longer than anybody else, since closing one may wait for the disk too.
fn serve(jobs: &Receiver<Job>, sizes: &Sizes, new_file: &dyn Fn() -> io::Result<File>) {
    let mut segments = Vec::<Segment>::new();
    loop {
        match jobs.recv_timeout(Duration::from_secs(1)) {
            Ok(Job::Write(place, bytes)) => {
                _ = append(&mut segments, new_file, &bytes).map(|written| place.set(written));
                sizes.queued.fetch_sub(bytes.len() as u64, Relaxed);
            }
            Ok(Job::Read(place, len, answer)) => {
                let mut bytes = vec![0; len];
                let is_read = place.get().is_some_and(|(file, offset)| file.read_exact_at(&mut bytes, *offset).is_ok());
                _ = answer.send(is_read.then_some(bytes));
            }
            Ok(Job::Flush(answer)) => _ = answer.send(Some(Vec::new())),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        segments.retain(|segment| Arc::strong_count(&segment.file) > 1);
        sizes.written.store(segments.iter().map(|segment| segment.len).sum(), Relaxed);
    }
}

fn append(
    segments: &mut Vec<Segment>,
    new_file: &dyn Fn() -> io::Result<File>,
    bytes: &[u8],
) -> io::Result<(Arc<File>, u64)> {
    if segments.last().is_none_or(|last| last.len >= FILE_BYTES || last.opened.elapsed() >= FILE_AGE) {
        segments.push(Segment { file: new_file()?.into(), opened: Instant::now(), len: 0 });
    }
    let last = segments.last_mut().expect("there is one now");
    let offset = last.len;
    last.len += bytes.len() as u64;
    last.file.write_all_at(bytes, offset)?;
    Ok((last.file.clone(), offset))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_come_back_unless_there_is_no_room_or_the_disk_fails() {
        let stash = Stash::start(tempfile::tempfile).unwrap();
        let pieces = [b"one", b"two"].map(|bytes| stash.put(bytes, u64::MAX).unwrap());
        // A busy machine may outlast the patience.
        let read = std::iter::repeat_with(|| pieces[1].read()).flatten().next();
        assert_eq!(read.unwrap(), b"two");
        assert!(stash.put(b"three", 80).is_none());

        let full = Stash::start(|| File::options().read(true).write(true).open("/dev/full")).unwrap();
        assert_eq!(full.put(b"one", u64::MAX).and_then(|piece| piece.read()), None);
    }

    #[test]
    fn a_hung_disk_holds_nobody_up_and_takes_little_memory() {
        let (_release, hang) = channel::<File>();
        let stash = Stash::start(move || hang.recv().map_err(io::Error::other)).unwrap();
        let pieces: Vec<_> = (0..1000).filter_map(|_| stash.put(&vec![0; 1 << 20], u64::MAX)).collect();
        assert_eq!((pieces.len(), stash.bytes()), (2, QUEUED_BYTES_MAX));
        assert_eq!(pieces[0].read(), None);
    }
}
