//! Writes the log on a thread of its own, so that a full pipe or a hung disk costs only lines of the log.

use std::io::{self, Write};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A thread waits this long for its line to be written. So lines are out before a crash, unless the log is stuck.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// So many lines may wait. Further ones are dropped.
const LINES_MAX: usize = 1024;

/// Takes one line with each call of [`Write::write`].
#[derive(Clone)]
pub struct LogWriter {
    /// Each line has a signal for its writer.
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    backlog: Arc<Mutex<Backlog>>,
}

#[derive(Default)]
struct Backlog {
    lines: usize,
    /// Somebody has waited in vain. Nobody waits again until all lines are out.
    is_stuck: bool,
}

impl LogWriter {
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<LogWriter> {
        let (lines, received) = sync_channel(LINES_MAX);
        let writer = LogWriter { lines, backlog: Arc::default() };
        let backlog = writer.backlog.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, written) in received {
                _ = output.write_all(&line);
                let mut backlog = backlog.lock().expect("counting can't panic");
                backlog.lines -= 1;
                backlog.is_stuck &= backlog.lines > 0;
                _ = written.send(());
            }
        })?;
        Ok(writer)
    }

    /// Gives the lines that still wait about a second to get out.
    pub fn finish(&self) {
        for _ in (0..10).take_while(|_| self.backlog.lock().expect("counting can't panic").lines > 0) {
            std::thread::sleep(WAIT_MAX);
        }
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (lock, (signal, written)) = (|| self.backlog.lock().expect("counting can't panic"), sync_channel(1));
        let mut backlog = lock();
        let is_queued = self.lines.try_send((line.to_vec(), signal)).is_ok();
        backlog.lines += usize::from(is_queued);
        let waits = is_queued && !backlog.is_stuck;
        drop(backlog);
        if waits && written.recv_timeout(WAIT_MAX).is_err() {
            let mut backlog = lock();
            backlog.is_stuck = backlog.lines > 0;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn blocked_log_stops_nodes() {
        let (reader, pipe) = io::pipe().unwrap();
        let mut log = LogWriter::start(pipe).unwrap();
        (0..20_000).for_each(|number| log.write_all(format!("{number:1000}\n").as_bytes()).unwrap());
        drop(log);
        let numbers = Vec::from_iter(BufReader::new(reader).lines().map(|line| line.unwrap().trim().parse().unwrap()));
        assert!((LINES_MAX..20_000).contains(&numbers.len()) && numbers.is_sorted() && numbers.first() == Some(&0));
    }
}
