//! Shares a range of seeds among threads, and adds up what they report.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};

#[derive(Clone)]
pub struct Campaign {
    pub seeds: Range<u64>,
    pub time: Duration,
    pub threads: usize,
    /// It stops once it has this many.
    pub findings: usize,
}

#[derive(Default)]
pub struct Report {
    pub tally: Tally,
    /// Each with its seed.
    pub findings: Vec<(u64, String)>,
}

/// How often each thing happened. It shows what a fuzzer really reached, and what it had to skip.
#[derive(Default)]
pub struct Tally(pub BTreeMap<String, u64>);

impl Tally {
    pub(crate) fn add(&mut self, what: impl Into<String>, times: u64) {
        *self.0.entry(what.into()).or_default() += times;
    }
}

impl Campaign {
    /// Each thread makes itself a function that tries one seed, and describes what it found.
    pub(crate) fn run<F>(&self, start: impl Fn() -> anyhow::Result<F> + Sync) -> anyhow::Result<Report>
    where
        F: FnMut(u64, &mut Tally) -> anyhow::Result<Option<String>>,
    {
        let (shared, deadline) = (Mutex::new((self.seeds.clone(), Report::default())), Instant::now() + self.time);
        let next_seed = || {
            let (seeds, report) = &mut *shared.lock().unwrap();
            seeds.next().filter(|_| Instant::now() < deadline && report.findings.len() < self.findings)
        };
        let work = || {
            let mut attempt = start()?;
            while let Some(seed) = next_seed() {
                let mut tally = Tally::default();
                let finding = attempt(seed, &mut tally)?;
                let (_, report) = &mut *shared.lock().unwrap();
                report.findings.extend(finding.map(|finding| (seed, finding)));
                report.tally.add("seeds", 1);
                tally.0.into_iter().for_each(|(what, times)| report.tally.add(what, times));
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..self.threads).map(|_| scope.spawn(work)).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("the fuzzer itself has a bug"))
        })?;
        Ok(shared.into_inner().unwrap().1)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.findings.iter().try_for_each(|(seed, finding)| writeln!(f, "=== seed {seed}\n{finding}\n"))?;
        self.tally.0.iter().try_for_each(|(what, times)| writeln!(f, "{times:>12}  {what}"))?;
        write!(f, "{:>12}  findings", self.findings.len())
    }
}

/// Turns a panic into its place and message, after those of the panics that led to it, without printing them.
pub(crate) fn catch<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    thread_local! {
        /// `Some` while this thread's panics are caught.
        static CAUGHT: Cell<Option<String>> = const { Cell::new(None) };
    }
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |info| match CAUGHT.take() {
            Some(earlier) => CAUGHT.set(Some(format!("{earlier}{info}\n"))),
            None => print(info),
        }));
    });
    let outer = CAUGHT.replace(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    let message = CAUGHT.replace(outer);
    result.map_err(|_| message.unwrap_or_default())
}
