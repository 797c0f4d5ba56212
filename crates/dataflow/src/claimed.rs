//! A cell for what only one task at a time has [claimed](crate::crew::Need).

use parking_lot::{Mutex, MutexGuard};

/// As a `RefCell`: a second borrow is a panic. So a task that touches what it has not claimed is found out, and never waits.
pub struct Claimed<T>(Mutex<T>);

impl<T> Claimed<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    #[inline]
    pub fn borrow(&self) -> MutexGuard<'_, T> {
        self.try_borrow().expect("only one task has claimed it, and borrows it once")
    }

    #[inline]
    pub fn try_borrow(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock()
    }

    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut()
    }
}
