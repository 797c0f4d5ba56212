//! Lets the binder see which type each quoted literal takes, whichever typing rule gives it one.

use std::cell::Cell;
use std::rc::Rc;

use freshet_plan::{Expr, Type};

/// Is told of a quoted literal that is about to be read as another type than `text`. It may give the result itself.
pub type Watcher = Rc<dyn Fn(&str, Type) -> Option<Expr>>;

thread_local! {
    /// A thread-local, for the same reason as the session's time zone.
    static WATCHER: Cell<Option<Watcher>> = const { Cell::new(None) };
}

/// Puts the earlier watcher back, even if the statement is interrupted.
struct Restore(Option<Watcher>);

impl Drop for Restore {
    fn drop(&mut self) {
        WATCHER.set(self.0.take());
    }
}

/// Runs `work`, and tells `watcher` of the literals in the expressions that it types.
pub fn watching_literals<T>(watcher: Watcher, work: impl FnOnce() -> T) -> T {
    let _restore = Restore(WATCHER.replace(Some(watcher)));
    work()
}

/// Asks the watcher, if there is one. What it types meanwhile is not watched.
pub(super) fn watched(literal: &str, ty: Type) -> Option<Expr> {
    Restore(WATCHER.take()).0.as_ref()?(literal, ty)
}

/// Whether literals are being watched. They may then be stand-ins, which need not be valid.
pub(super) fn is_watching() -> bool {
    Restore(WATCHER.take()).0.is_some()
}
