//! Checked arithmetic on the counts of rows.
//!
//! Equal rows are counted and not listed, so a few joins can make more of them than 64 bits hold. Every product of counts
//! goes through this module, and so does every sum that is kept in state or that decides what is emitted. Sums for
//! `count`, `sum` and `avg` need not: they are kept with as many bits as they need.
//!
//! After an overflow the operator's state is wrong, and its views must be stopped. So these functions unwind with a
//! [`CountOverflow`], which the dataflow catches, and the loops that call them carry no `Result`.

use freshet_state::{Index, Key};

/// What an operator unwinds with when a count needs more than 64 bits. It is not a bug, and no panic is printed.
#[derive(Clone, Copy, Debug)]
pub struct CountOverflow;

/// Gives up on the epoch, because a count does not fit.
#[cold]
pub fn overflow() -> ! {
    std::panic::resume_unwind(Box::new(CountOverflow))
}

/// The sum of two counts.
#[inline]
pub fn add(a: i64, b: i64) -> i64 {
    fitting(a.checked_add(b))
}

/// The product of two counts.
#[inline]
pub fn multiply(a: i64, b: i64) -> i64 {
    fitting(a.checked_mul(b))
}

/// As [`Index::add`], which by itself would wrap around. Returns the row's new count.
#[inline]
pub fn add_to(index: &mut Index, key: Key, row: &[u8], count: i64) -> i64 {
    let old = index.add(key, row, count).wrapping_sub(count);
    add(old, count)
}

/// `i64::MIN` is refused too, so that every count can be negated.
#[inline]
fn fitting(count: Option<i64>) -> i64 {
    match count {
        Some(count) if count != i64::MIN => count,
        _ => overflow(),
    }
}
