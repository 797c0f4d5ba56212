//! What can be computed from some of an append-only table's slices, without the others. It does no I/O.
//!
//! - A [`Job`] is the part of a one-off query that workers run, each on other slices. [`split`] cuts it out of a plan.
//! - [`sort_run`] makes one run of an index that is kept in the store.
//! - A [`ValueRange`] says which conditions no row of a slice or a run can pass.
//!
//! All three only save work. A query can always read the slices itself, and then has the same answer.

mod job;
mod ranges;
mod runs;
mod split;
mod time_bins;

pub use job::{Job, OUTCOME_BYTES_MAX, Outcome, StoredTable, Task, run_job};
pub use ranges::{Head, ValueRange, head};
pub use runs::{BlockKeys, SortedRun, StoredSlice, rows_of_block, sort_run};
pub use split::{PARTS, Split, condition_on, split};
