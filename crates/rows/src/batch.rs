use arrow::array::ArrayRef;
use arrow::buffer::ScalarBuffer;

/// A change to a bag of rows: row `i` is added `counts[i]` times, or removed if that is negative.
#[derive(Clone, Debug)]
pub struct Batch {
    pub columns: Vec<ArrayRef>,
    pub counts: ScalarBuffer<i64>,
}

impl Batch {
    pub fn len(&self) -> usize {
        self.counts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }
}
