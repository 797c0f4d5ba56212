//! The records of a pre-aggregation, on their way to the owners of their groups.
//!
//! Until it is sent, a record has the [entropy](freshet_rows::key_entropy) of its key in front. Then come the key, after its
//! length, and what the group gains.

use std::sync::Arc;

use arrow::array::{AsArray, BinaryArray};
use arrow::buffer::OffsetBuffer;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Spread};

use super::group::take_bytes;
use crate::{Emit, Outbox, OverBudget};

/// Records are emitted when they take this much, while they are still in the processor's cache.
const BATCH_BYTES_MAX: usize = 15 * 1024;

/// The rows of one output of a pre-aggregation. It has thousands of outputs, most with few rows, for which making a [`Batch`] and
/// passing that on would cost more than the rows do.
#[derive(Clone, Copy)]
pub struct PartialRecords<'a> {
    bytes: &'a [u8],
    /// Where the first record starts, and where each one ends.
    offsets: &'a [i32],
}

impl<'a> PartialRecords<'a> {
    /// Undoes [`PartialRecords::to_batch`].
    pub fn of(batch: &'a Batch) -> Self {
        let records = batch.columns[0].as_binary::<i32>();
        Self { bytes: records.value_data(), offsets: records.value_offsets() }
    }

    pub fn to_batch(self) -> Batch {
        let records = BinaryArray::new(OffsetBuffer::new(self.offsets.to_vec().into()), self.bytes.into(), None);
        Batch::inserts(vec![Arc::new(records)], self.rows())
    }

    /// How many they are.
    pub fn rows(self) -> usize {
        self.offsets.len() - 1
    }

    /// Sends each to the vnode of its key. `limit` may give the most vnodes for a key and its entropy.
    pub(super) fn send(self, limit: impl Fn(&[u8], u8) -> Option<usize>, outbox: &mut Outbox) {
        let spread = Spread::new(outbox.placement());
        for (entropy, key, record) in self.iter() {
            outbox.send_short(spread.vnode(key, entropy, limit(key, entropy)), [record, &[], &[]]);
        }
    }

    /// Each one's entropy, its key, and all that is to be sent of it.
    #[inline]
    pub(super) fn iter(self) -> impl Iterator<Item = (u8, &'a [u8], &'a [u8])> {
        self.offsets.array_windows().map(move |&[start, end]| {
            let (entropy, record) = self.bytes[start as usize..end as usize].split_first().expect("a whole record");
            (*entropy, take_bytes(&mut &*record), record)
        })
    }
}

/// The records for one output, while they are written. It is used for one output after another.
pub struct Records {
    pub bytes: Vec<u8>,
    offsets: Vec<i32>,
}

impl Records {
    pub fn new() -> Self {
        let mut offsets = Vec::with_capacity(1024);
        offsets.push(0);
        Self { bytes: Vec::with_capacity(BATCH_BYTES_MAX.next_power_of_two()), offsets }
    }

    /// Takes back what was written since the last record.
    pub fn discard(&mut self) {
        self.bytes.truncate(self.offsets[self.offsets.len() - 1] as usize);
    }

    /// Ends the record that was written, and emits all if they are many.
    #[inline]
    pub fn close(&mut self, output: u32, out: &mut dyn Emit) -> Result<(), OverBudget> {
        self.offsets.push(i32::try_from(self.bytes.len()).expect("a chunk is far smaller"));
        let is_full = self.offsets.len() > BATCH_ROWS_MAX || self.bytes.len() > BATCH_BYTES_MAX;
        if is_full { self.emit(output, out) } else { Ok(()) }
    }

    /// Leaves none.
    pub fn emit(&mut self, output: u32, out: &mut dyn Emit) -> Result<(), OverBudget> {
        if self.offsets.len() > 1 {
            out.emit_records(output, PartialRecords { bytes: &self.bytes, offsets: &self.offsets })?;
            self.bytes.clear();
            self.offsets.truncate(1);
        }
        Ok(())
    }
}
