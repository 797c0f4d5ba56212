//! Digests of a run, by which two runs of one seed are compared. A run has one thread, so they are kept with that.

use std::cell::Cell;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Two runs with the same trace are the same run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Trace {
    /// Of which connection delivered which message when.
    pub timing: u64,
    /// Of the bytes of all messages, and of all objects that were stored.
    pub contents: u64,
}

thread_local! {
    static TRACE: Cell<Option<Trace>> = const { Cell::new(None) };
}

/// Gives the trace of a run of any kind, beside its outcome.
pub fn traced<T>(run: impl FnOnce() -> T) -> (T, Trace) {
    TRACE.set(Some(Trace::default()));
    (run(), TRACE.take().expect("traces are not nested"))
}

pub(crate) fn note_timing(facts: [u64; 3]) {
    let digest = |timing| xxh3_64_with_seed(facts.map(u64::to_le_bytes).as_flattened(), timing);
    TRACE.set(TRACE.get().map(|trace| Trace { timing: digest(trace.timing), ..trace }));
}

pub(crate) fn note_contents<B: AsRef<[u8]>>(bytes: impl FnOnce() -> B) {
    let digest = |contents| xxh3_64_with_seed(bytes().as_ref(), contents);
    TRACE.set(TRACE.get().map(|trace| Trace { contents: digest(trace.contents), ..trace }));
}
