//! Reads the batches that an append-only table retains. No worker keeps their rows, so they come straight from the store.
//!
//! The newest come first. The first read is of one slice, and each further one is twice as large, so a reader who wants only
//! a few rows costs little, and one who wants all is not held up by the store's latency.

use bytes::Bytes;
use freshet_protocol::gateway::Retained;
use freshet_protocol::work::{Input, Page};
use freshet_protocol::{Epoch, Extent, TableId, Timestamp};
use freshet_store::{Store, StoreError};

/// One read ends with the slice that takes it past this size.
const READ_BYTES_MAX: u64 = 4 << 20;

/// A cursor over one table's slices.
#[derive(Clone)]
pub struct RetainedSlices {
    store: Store,
    table: TableId,
    after: Option<Epoch>,
    upto: Epoch,
    expired: Option<Timestamp>,
    /// As [`Retained::is_whole`].
    pub is_whole: bool,
    /// The pages that have not been read, and the slices that have been listed but not read. The newest is last in each.
    pages: Vec<Extent>,
    inputs: Vec<Input>,
    /// How many slices the next read may have.
    slices_max: usize,
}

impl RetainedSlices {
    pub(crate) fn new(
        store: Store,
        table: TableId,
        upto: Epoch,
        after: Option<Epoch>,
        retained: Retained,
    ) -> RetainedSlices {
        let Retained { expired, is_whole, pages, recent, .. } = retained;
        let mut slices =
            RetainedSlices { store, table, after, upto, expired, is_whole, pages, inputs: Vec::new(), slices_max: 1 };
        slices.list(recent);
        slices
    }

    /// The newest epoch that it covers.
    pub fn upto(&self) -> Epoch {
        self.upto
    }

    fn list(&mut self, mut page: Page) {
        page.retain(|past| Some(past.epoch) > self.after && past.epoch <= self.upto && Some(past.time) > self.expired);
        self.inputs = page.into_iter().flat_map(|past| past.inputs).filter(|input| input.table == self.table).collect();
    }

    /// The next slices, each with the watermark behind which its rows are late, or `None` after the last.
    ///
    /// An object is missing if it has passed the retention, and has been deleted, since the cursor was made.
    pub async fn next(&mut self) -> Result<Option<Vec<(Bytes, Option<Timestamp>)>>, StoreError> {
        while self.inputs.is_empty() {
            let Some(page) = self.pages.pop() else { return Ok(None) };
            self.list(self.store.read_value(page).await?);
        }
        let (mut extents, mut watermarks, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(input) = self.inputs.pop_if(|_| extents.len() < self.slices_max && bytes < READ_BYTES_MAX) {
            bytes += u64::from(input.slice.extent.len);
            extents.push(input.slice.extent);
            watermarks.push(input.watermark);
        }
        self.slices_max = 2 * extents.len();
        Ok(Some(self.store.read(&extents).await?.into_iter().zip(watermarks).collect()))
    }
}
