//! Has the lanes of forks give way to the other lanes of their process, while there are too few cores for all.
//!
//! A very low priority would do that too, but would also starve a fork beside every other program on the machine.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// A fork waits up to so many times this long after each 10 ms or so of work, and so keeps a tenth of its pace.
const WAITS_MAX: usize = 30;
const WAIT: Duration = Duration::from_millis(3);

pub static OF_PROCESS: LazyLock<Courtesy> =
    LazyLock::new(|| Courtesy::new(std::thread::available_parallelism().map_or(1, usize::from)));

pub struct Courtesy {
    cores: usize,
    /// The lanes that are running a stage: outside forks, and in them.
    running: [AtomicUsize; 2],
}

/// A lane is running a stage.
pub struct Running<'a> {
    courtesy: &'a Courtesy,
    is_fork: bool,
}

impl Courtesy {
    fn new(cores: usize) -> Courtesy {
        Courtesy { cores, running: Default::default() }
    }

    pub fn enter(&self, is_fork: bool) -> Running<'_> {
        self.running[usize::from(is_fork)].fetch_add(1, Relaxed);
        Running { courtesy: self, is_fork }
    }
}

impl Running<'_> {
    fn is_in_the_way(&self) -> bool {
        let [others, forks] = self.courtesy.running.each_ref().map(|count| count.load(Relaxed));
        self.is_fork && others > 0 && others + forks > self.courtesy.cores
    }

    pub fn give_way(&self) {
        for _ in (0..WAITS_MAX).take_while(|_| self.is_in_the_way()) {
            std::thread::sleep(WAIT);
        }
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.courtesy.running[usize::from(self.is_fork)].fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forks_give_way_only_to_other_lanes_that_lack_a_core() {
        let courtesy = Courtesy::new(2);
        let (fork, other) = (courtesy.enter(true), courtesy.enter(false));
        assert!(!fork.is_in_the_way());
        let _more = [courtesy.enter(true), courtesy.enter(true)];
        assert!(fork.is_in_the_way() && !other.is_in_the_way());
        drop(other);
        assert!(!fork.is_in_the_way());
    }
}
