//! Reads the batches that an append-only table retains. No worker keeps their rows, so they come straight from the store.
//!
//! The newest come first. The first read is of one slice, and each further one is twice as large, so a reader who wants only
//! a few rows costs little, and one who wants all is not held up by the store's latency.

use bytes::Bytes;
use freshet_protocol::gateway::Retained;
use freshet_protocol::work::{Input, Page, Slice};
use freshet_protocol::{Epoch, Extent, TableId, Timestamp};
use freshet_store::StoreError;

use crate::Uplink;

/// One read ends with the slice that takes it past this size.
const READ_BYTES_MAX: u64 = 4 << 20;

/// Encoded slices, each with what the log says of it.
type Slices = Vec<(Bytes, Input)>;

/// Tells the slices that need not be read.
type Skips<'a> = &'a (dyn Fn(&Slice) -> bool + Sync);

/// A cursor over one table's slices.
#[derive(Clone)]
pub struct RetainedSlices {
    uplink: Uplink,
    table: TableId,
    after: Option<Epoch>,
    upto: Epoch,
    /// The epoch and the position from which on all slices have been read.
    read_from: (Epoch, u64),
    expired: Option<Timestamp>,
    /// As [`Retained::is_whole`].
    pub is_whole: bool,
    /// The table's pages, of which the first `unlisted_pages` have not been read.
    pages: Vec<Extent>,
    unlisted_pages: usize,
    /// The slices that have been listed but not read. The newest is last.
    inputs: Vec<(Epoch, Input)>,
    /// How many slices the next read may have.
    slices_max: usize,
}

impl RetainedSlices {
    pub(crate) fn new(
        uplink: Uplink,
        table: TableId,
        upto: Epoch,
        after: Option<Epoch>,
        retained: Retained,
    ) -> RetainedSlices {
        let mut slices = RetainedSlices {
            uplink,
            table,
            after,
            upto,
            read_from: (upto.next(), 0),
            expired: retained.expired,
            is_whole: retained.is_whole,
            pages: Vec::new(),
            unlisted_pages: 0,
            inputs: Vec::new(),
            slices_max: 1,
        };
        slices.locate(retained);
        slices
    }

    /// The newest epoch that it covers.
    pub fn upto(&self) -> Epoch {
        self.upto
    }

    fn locate(&mut self, retained: Retained) {
        (self.unlisted_pages, self.pages) = (retained.pages.len(), retained.pages);
        self.list(retained.recent);
    }

    fn list(&mut self, mut page: Page) {
        page.retain(|past| Some(past.epoch) > self.after && Some(past.time) > self.expired);
        let inputs = page.into_iter().flat_map(|past| past.inputs.into_iter().map(move |input| (past.epoch, input)));
        let is_due = |(epoch, it): &(Epoch, Input)| it.table == self.table && (*epoch, it.position) < self.read_from;
        self.inputs = inputs.filter(is_due).collect();
    }

    /// The next slices, of which there may be none, or `None` after the last.
    ///
    /// An object is missing if it has passed the retention, and has been deleted, since the cursor was made.
    pub async fn next(&mut self, skips: Skips<'_>) -> Result<Option<Slices>, StoreError> {
        loop {
            match self.read(skips).await {
                Err(StoreError::Missing(_)) if self.follow_merges().await => {}
                outcome => return outcome,
            }
        }
    }

    /// Asks again where the slices are. Returns whether they may have moved, and are all still listed.
    async fn follow_merges(&mut self) -> bool {
        let retained = self.uplink.ask_retained(self.table, self.upto).await.ok().flatten();
        // A merge leaves out expired slices, and only the oldest page can have any.
        let has_all =
            |now: &Retained| now.is_whole || now.expired == self.expired || now.pages.first() == self.pages.first();
        let moved = retained.filter(|now| now.pages != self.pages && has_all(now));
        moved.map(|now| self.locate(now)).is_some()
    }

    async fn read(&mut self, skips: Skips<'_>) -> Result<Option<Slices>, StoreError> {
        let store = self.uplink.store.clone();
        if self.inputs.is_empty() {
            let Some(page) = self.unlisted_pages.checked_sub(1) else { return Ok(None) };
            self.list(store.read_value(self.pages[page]).await?);
            self.unlisted_pages = page;
        }
        let (mut inputs, mut bytes, mut read_from) = (Vec::new(), 0, self.read_from);
        while let Some((epoch, input)) =
            self.inputs.pop_if(|_| inputs.len() < self.slices_max && bytes < READ_BYTES_MAX)
        {
            read_from = (epoch, input.position);
            if !skips(&input.slice) {
                bytes += u64::from(input.slice.bytes);
                inputs.push(input);
            }
        }
        let blocks = store.read(&Vec::from_iter(inputs.iter().map(|input| input.slice.extent))).await?;
        let mut slices = Vec::new();
        for (input, block) in inputs.iter().zip(&blocks) {
            slices.extend(store.pieces(&input.slice, block)?.into_iter().map(|piece| (piece, *input)));
        }
        (self.read_from, self.slices_max) = (read_from, self.slices_max.max(2 * inputs.len()));
        Ok(Some(slices))
    }
}
