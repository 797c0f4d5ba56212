//! Cooperative cancellation of a long computation.
//!
//! The computation calls [`interruption_point`] regularly. If its thread has a supervisor, and the supervisor's check
//! fails, the stack unwinds to [`supervise`]. So the code in between needs no error type for cancellation, and a
//! cancellation can't be mistaken for an error in a row. Whatever the computation was changing is left half done, and
//! must be discarded.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;

use crate::allocator::held_bytes;

/// Takes the size in bytes of an imminent allocation, and returns whether the computation may go on.
type Supervisor = Box<dyn FnMut(usize) -> bool>;

thread_local! {
    /// Whether this thread has a supervisor. On an unsupervised thread, an interruption point reads only this flag.
    static SUPERVISED: Cell<bool> = const { Cell::new(false) };
    static SUPERVISOR: RefCell<Option<Supervisor>> = const { RefCell::new(None) };
    /// The rows that [`note_stored_rows`] has counted, and the supervisor has not taken yet.
    static STORED_ROWS: Cell<usize> = const { Cell::new(0) };
    /// The values that [`note_computed`] has counted, and the supervisor has not taken yet.
    static COMPUTED: Cell<usize> = const { Cell::new(0) };
    /// The bytes that [`note_copied`] has counted since its last interruption point.
    static COPIED: Cell<usize> = const { Cell::new(0) };
}

/// [`note_stored_rows`] is an interruption point once for so many rows.
const STORED_ROWS_PER_CHECK: usize = 4096;
/// [`note_copied`] is one for so many bytes.
const COPIED_BYTES_PER_CHECK: usize = 1 << 20;

/// Runs `work` on this thread until it finishes or `check` fails.
///
/// `check` is called at each interruption point, with the number of bytes that the work has allocated and not freed. It
/// may block. Its first error is returned, even if the work catches the unwinding. Calls can't be nested.
pub fn supervise<T, E: 'static>(
    mut check: impl FnMut(usize) -> Result<(), E> + 'static,
    work: impl FnOnce() -> T,
) -> Result<T, E> {
    assert!(!SUPERVISED.replace(true), "this thread is already supervised");
    STORED_ROWS.set(0);
    COPIED.set(0);
    let (objection, start) = (Rc::new(RefCell::new(None)), held_bytes());
    let noted = objection.clone();
    SUPERVISOR.set(Some(Box::new(move |announced| {
        let mut noted = noted.borrow_mut();
        if noted.is_none() {
            let held = held_bytes().wrapping_sub(start).max(0) as usize;
            *noted = check(held.saturating_add(announced)).err();
        }
        noted.is_none()
    })));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    SUPERVISED.set(false);
    SUPERVISOR.set(None);
    match (objection.take(), outcome) {
        (Some(objection), _) => Err(objection),
        (None, Ok(result)) => Ok(result),
        (None, Err(panic)) => resume_unwind(panic),
    }
}

/// Lets this thread's supervisor cancel the computation here. On an unsupervised thread, it costs one memory load.
#[inline]
pub fn interruption_point() {
    before_allocating(0);
}

/// An [`interruption_point`] that also announces an allocation of `bytes`. Call it before an allocation that is so
/// large that noticing it afterwards would be too late.
#[inline]
pub fn before_allocating(bytes: usize) {
    if SUPERVISED.get() {
        consult_supervisor(bytes);
    }
}

/// An [`interruption_point`] for each megabyte that a loop copies. Columns and rows can share one value, so their copies may
/// be far larger than anything that the supervisor has seen.
#[inline]
pub fn note_copied(bytes: usize) {
    if !SUPERVISED.get() {
        return;
    }
    COPIED.set(COPIED.get() + bytes);
    if COPIED.get() >= COPIED_BYTES_PER_CHECK {
        COPIED.set(0);
        interruption_point();
    }
}

/// Tells the supervisor that a function has given its results for so many more rows.
#[inline]
pub fn note_computed(values: usize) {
    COMPUTED.set(COMPUTED.get().saturating_add(values));
}

/// What [`note_computed`] has counted on this thread since the last call.
pub fn take_computed() -> usize {
    COMPUTED.take()
}

/// Tells the supervisor that the computation has read so many more stored rows, so that it can allow memory in
/// proportion. Call it in a loop over a whole group, but not in one that may read the same rows over and over.
#[inline]
pub fn note_stored_rows(rows: usize) {
    if !SUPERVISED.get() {
        return;
    }
    let before = STORED_ROWS.get();
    STORED_ROWS.set(before + rows);
    if before / STORED_ROWS_PER_CHECK != (before + rows) / STORED_ROWS_PER_CHECK {
        interruption_point();
    }
}

/// For a supervisor: the rows that this thread has given to [`note_stored_rows`] since the last call of this.
#[inline]
pub fn take_stored_rows() -> usize {
    STORED_ROWS.replace(0)
}

#[cold]
fn consult_supervisor(bytes: usize) {
    // The check may itself run code that has interruption points.
    SUPERVISED.set(false);
    let may_go_on = SUPERVISOR.with_borrow_mut(|supervisor| supervisor.as_mut().is_none_or(|check| check(bytes)));
    SUPERVISED.set(true);
    if !may_go_on && !std::thread::panicking() {
        // Unlike `panic!`, this logs nothing.
        resume_unwind(Box::new("the computation was interrupted"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: crate::CountingAllocator<std::alloc::System> = crate::CountingAllocator(std::alloc::System);

    #[test]
    fn work_is_stopped_by_what_it_holds_and_not_by_what_it_has_freed() {
        let limit = |held| if held > 100_000 { Err("too much") } else { Ok(()) };
        let allocate = |keeps: bool| {
            let mut kept = Vec::new();
            for _ in 0..1000 {
                let bytes = std::hint::black_box(vec![0_u8; 1000]);
                interruption_point();
                if keeps {
                    kept.push(bytes);
                }
            }
        };
        assert_eq!(supervise(limit, || allocate(false)), Ok(()));
        assert_eq!(supervise(limit, || allocate(true)), Err("too much"));
        assert_eq!(supervise(limit, || drop(catch_unwind(|| before_allocating(1 << 20)))), Err("too much"));
        allocate(true);
    }
}
