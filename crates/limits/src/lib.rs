//! Limits on what a client's request may cost.
//!
//! - A [`Budget`] is a number of bytes that its holders share. Each holds a [`Claim`].
//! - [`supervise`] runs a computation that can be stopped from outside, at any [`interruption_point`] in it.
//! - [`CountingAllocator`] tells the supervisor how much memory the computation holds, whatever code allocated it.
//! - A [`BackgroundRuntime`] has threads for computations that nobody should wait for when it ends.

mod allocator;
mod budget;
mod interrupt;
mod runtime;

pub use allocator::{CountingAllocator, adjust_held_bytes, held_bytes};
pub use budget::{Budget, Claim, Exhausted, Owner};
pub use interrupt::{
    before_allocating, interruption_point, note_computed, note_copied, note_stored_rows, supervise, take_computed,
    take_stored_rows,
};
pub use runtime::BackgroundRuntime;
