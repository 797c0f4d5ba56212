//! Bounds the recursion of decoding, so that endlessly nested input is an error and not a stack overflow.

use std::cell::Cell;

use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// The most levels of nesting, counting a plan's and its expressions' together. The planner allows only a few hundred.
const DEPTH_MAX: usize = 1000;

/// Decodes the children of a plan or an expression.
pub(crate) fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    thread_local! {
        static DEPTH: Cell<usize> = const { Cell::new(0) };
    }
    let depth = DEPTH.get();
    if depth == DEPTH_MAX {
        return Err(D::Error::custom("it is nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let children = T::deserialize(deserializer);
    DEPTH.set(depth);
    children
}

#[cfg(test)]
mod tests {
    use crate::Expr;

    #[test]
    fn endless_nesting_is_refused() {
        let call_of_and_with_one_argument = [2, 0, 1];
        assert!(postcard::from_bytes::<Expr>(&call_of_and_with_one_argument.repeat(1_000_000)).is_err());
    }
}
