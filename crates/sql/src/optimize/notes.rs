//! Tells a fuzzer which passes have changed its queries, so that it can show that it reaches each of them.

use std::cell::RefCell;
use std::collections::BTreeSet;

thread_local! {
    static NOTED: RefCell<Option<BTreeSet<String>>> = const { RefCell::new(None) };
}

/// Runs `plan`, and names the optimizer's passes that have changed a query meanwhile.
pub fn noting_passes<T>(plan: impl FnOnce() -> T) -> (T, BTreeSet<String>) {
    NOTED.set(Some(BTreeSet::new()));
    (plan(), NOTED.take().unwrap_or_default())
}

/// A copy of a pass's input, if anybody is noting passes.
pub(super) struct Before<T>(Option<T>);

impl<T: Clone + PartialEq> Before<T> {
    pub fn new(input: &T) -> Self {
        Before(NOTED.with_borrow(Option::is_some).then(|| input.clone()))
    }

    pub fn note_if_changed(self, output: &T, pass: std::fmt::Arguments) {
        if self.0.is_some_and(|input| input != *output) {
            NOTED.with_borrow_mut(|noted| noted.as_mut().map(|noted| noted.insert(pass.to_string())));
        }
    }
}
