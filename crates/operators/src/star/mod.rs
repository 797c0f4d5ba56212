//! The three operators of a star join. [`freshet_plan::star`] describes how they work together.
//!
//! To be joined, a fact stays on the worker that read or replayed it, unless that has very few or very many: see
//! `joiners`. The worker that joins it asks for each distinct key once. So a small dimension costs next to nothing for each
//! fact, and a hot key costs its owner one request from each worker, whatever the number of its facts.

mod bounds;
mod dimension;
mod fact_index;
mod fact_pages;
mod fact_store;
mod join;
mod joiners;
mod keys;
mod salting;
mod watch;

use arrow::array::AsArray;
use arrow::datatypes::{Int32Type, Int64Type};
pub use dimension::DimensionIndex;
pub use fact_index::FactIndex;
use freshet_plan::star::{HEADER, Readers};
use freshet_rows::Batch;
pub use join::StarJoin;

/// The header of a batch of a star's rows.
struct Header<'a> {
    /// All rows of a batch come from one node, and so have the same cause.
    cause: usize,
    readers: [&'a [i64]; 2],
}

impl<'a> Header<'a> {
    /// The batch must not be empty.
    fn of(batch: &'a Batch) -> Self {
        let [cause, low, high] = batch.columns.last_chunk::<{ HEADER.len() }>().expect("a star's rows have a header");
        Self {
            cause: cause.as_primitive::<Int32Type>().value(0) as usize,
            readers: [low, high].map(|half| &half.as_primitive::<Int64Type>().values()[..]),
        }
    }

    fn readers(&self, row: usize) -> Readers {
        Readers::from_halves([self.readers[0][row], self.readers[1][row]])
    }

    /// The readers that any row concerns.
    fn all_readers(&self) -> Readers {
        Readers::from_halves(self.readers.map(|halves| halves.iter().fold(0, |all, half| all | half)))
    }
}
