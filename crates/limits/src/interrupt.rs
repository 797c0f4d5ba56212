//! Stops a computation from outside.
//!
//! Long computations call [`interruption_point`] every so often. If their thread has a supervisor and it objects, the
//! stack unwinds to [`supervise`]. So the code in between needs no error for it, and an interruption can never be
//! mistaken for the error of a row. Whatever the computation was changing is half done and must be thrown away.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;

use crate::allocator::balance;

/// Is given the bytes that are about to be allocated, and tells whether the computation may go on.
type Supervisor = Box<dyn FnMut(usize) -> bool>;

thread_local! {
    /// Whether there is a supervisor. It is all that an unsupervised thread looks at.
    static SUPERVISED: Cell<bool> = const { Cell::new(false) };
    static SUPERVISOR: RefCell<Option<Supervisor>> = const { RefCell::new(None) };
}

/// Runs `work` on this thread until it ends or `check` fails.
///
/// `check` is called at each interruption point, with the bytes that the work has allocated and not freed. It may block.
/// Its first error is the outcome even if the work catches the unwinding. Calls can't be nested.
pub fn supervise<T, E: 'static>(
    mut check: impl FnMut(usize) -> Result<(), E> + 'static,
    work: impl FnOnce() -> T,
) -> Result<T, E> {
    assert!(!SUPERVISED.replace(true), "this thread is already supervised");
    let (objection, start) = (Rc::new(RefCell::new(None)), balance());
    let noted = objection.clone();
    SUPERVISOR.set(Some(Box::new(move |announced| {
        let mut noted = noted.borrow_mut();
        if noted.is_none() {
            let held = balance().wrapping_sub(start).max(0) as usize;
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

/// Lets this thread's supervisor, if it has one, stop the computation here. Without one it costs one load.
#[inline]
pub fn interruption_point() {
    before_allocating(0);
}

/// An [`interruption_point`] before an allocation that may be too large to find out about afterwards.
#[inline]
pub fn before_allocating(bytes: usize) {
    if SUPERVISED.get() {
        consult_supervisor(bytes);
    }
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
