//! Keeps one reader's query over one view or keyed table up to date. It does no I/O and knows no epochs.
//!
//! ```text
//! all rows --lookup--> the rows that it needs --row filter--> the rest of the plan --> its result
//! ```
//!
//! - A [`Query`] splits a plan into a `Lookup`, which finds rows by their bytes, and the rest.
//! - An [`Evaluator`] starts from the lookup's rows, and turns their changes into those of the result.
//! - An [`Arrangement`] sorts one epoch's changes once for all queries that differ only in their constants, so that each
//!   finds its own by a binary search.
//!
//! The row filter is for row-level security. It runs before any expression of the plan, and a row on which it fails is
//! hidden. Only the lookup comes earlier, and that compares bytes and can't fail.

mod arrangement;
mod conditions;
mod evaluator;
mod extremes;
mod joins;
mod page;
mod query;
mod sifter;
mod spatial;
mod stage;
mod ties;

pub use arrangement::{Arrangement, ArrangementKey, Probe};
pub use evaluator::{Evaluator, Stall};
pub use extremes::lookups_of_extremes;
pub use joins::{Link, links, listed_links, reads_once};
pub use query::{Query, common_lookup, is_light_plan, visible_through};
pub use sifter::{Sifter, Unsifted};
pub use stage::{EncodedRowFilter, RowFilter};
