//! Reads the batches that an append-only table retains. No worker keeps their rows, so they come straight from the store.
//!
//! The newest come first. The first read is of one slice, and each further one is twice as large, so a reader who wants only
//! a few rows costs little, and one who wants all is not held up by the store's latency.

use std::ops::Range;

use bytes::Bytes;
use freshet_protocol::gateway::Retained;
use freshet_protocol::work::{Input, Page, Slice};
use freshet_protocol::{Epoch, Extent, TableId, Timestamp};
use freshet_store::StoreError;

use crate::Uplink;

/// One read ends with the slice that takes it past this size.
const READ_BYTES_MAX: u64 = 4 << 20;

/// Encoded slices, each with what the log says of it.
type Slices = Vec<(Bytes, Listed)>;

/// An epoch, and an [`Input::position`] in it. A slice keeps it wherever it is moved.
pub type LogPosition = (Epoch, u64);

/// What the log says of a slice.
#[derive(Clone, Copy)]
pub struct Listed {
    pub epoch: Epoch,
    pub time: Timestamp,
    pub input: Input,
}

impl Listed {
    fn position(&self) -> LogPosition {
        (self.epoch, self.input.position)
    }

    /// About what it costs to read and compute, in bytes. Narrow rows and small slices cost more than their size.
    pub fn weight(&self) -> u64 {
        const ROW_WEIGHT: u64 = 32;
        const SLICE_WEIGHT: u64 = 1024;
        u64::from(self.input.slice.bytes).max(ROW_WEIGHT * u64::from(self.input.slice.rows)).max(SLICE_WEIGHT)
    }
}

/// Tells the slices that need not be read.
type Skips<'a> = &'a (dyn Fn(&Slice) -> bool + Sync);

/// A cursor over one table's slices.
#[derive(Clone)]
pub struct RetainedSlices {
    uplink: Uplink,
    table: TableId,
    upto: Epoch,
    /// Where the slices are that it has yet to read.
    unread: Range<LogPosition>,
    /// Those in these spans are left out. The spans are in order, and apart.
    left_out: Vec<Range<LogPosition>>,
    expired: Option<Timestamp>,
    /// As [`Retained::is_whole`].
    pub is_whole: bool,
    /// The table's pages, of which the first `unlisted_pages` have not been read.
    pages: Vec<Extent>,
    unlisted_pages: usize,
    /// The slices that have been listed but not read. The newest is last.
    inputs: Vec<Listed>,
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
            upto,
            unread: (after.map_or(Epoch(0), Epoch::next), 0)..(upto.next(), 0),
            left_out: Vec::new(),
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

    /// The slices that arrived up to this time have passed the retention.
    pub fn expired(&self) -> Option<Timestamp> {
        self.expired
    }

    /// Where the slices are that it has yet to read.
    pub fn unread(&self) -> Range<LogPosition> {
        self.unread.clone()
    }

    /// Those of them that it has found so far, the newest last. For [a part](Self::split_off), that is all.
    pub fn listed(&self) -> &[Listed] {
        &self.inputs
    }

    /// Has it leave out the slices in some spans, which must be in order and apart. Call it once, before it has read any.
    pub fn leave_out(&mut self, spans: Vec<Range<LogPosition>>) {
        for span in &spans {
            if span.contains(&self.unread.start) {
                self.unread.start = span.end;
            }
        }
        self.left_out = spans;
        // What it has listed is newer than all pages.
        if self.inputs.first().is_some_and(|oldest| oldest.position() <= self.unread.start) {
            self.unlisted_pages = 0;
        }
        self.inputs = std::mem::take(&mut self.inputs).into_iter().filter(|it| self.is_due(it)).collect();
    }

    fn is_due(&self, slice: &Listed) -> bool {
        let position = slice.position();
        let span = self.left_out.get(self.left_out.partition_point(|span| span.end <= position));
        self.unread.contains(&position) && Some(slice.time) > self.expired && span.is_none_or(|it| position < it.start)
    }

    fn locate(&mut self, retained: Retained) {
        (self.unlisted_pages, self.pages) = (retained.pages.len(), retained.pages);
        self.list(retained.recent);
    }

    fn list(&mut self, page: Page) {
        if page.first().is_some_and(|oldest| (oldest.epoch, 0) <= self.unread.start) {
            self.unlisted_pages = 0;
        }
        let listed = page.into_iter().flat_map(|past| {
            past.inputs.into_iter().map(move |input| Listed { epoch: past.epoch, time: past.time, input })
        });
        self.inputs = listed.filter(|it| it.input.table == self.table && self.is_due(it)).collect();
    }

    /// Lists the next page if it has to. Returns false if there is none.
    async fn list_more(&mut self) -> Result<bool, StoreError> {
        if self.inputs.is_empty() {
            let Some(last) = self.unlisted_pages.checked_sub(1) else { return Ok(false) };
            let page = self.uplink.store.read_value(self.pages[last]).await?;
            self.unlisted_pages = last;
            self.list(page);
        }
        Ok(true)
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

    /// Leaves its next slices to a cursor of their own, without reading them. `None` after the last. There is at least one, and
    /// more only within the [weight](Listed::weight). The spans of all parts add up to that of this cursor.
    pub async fn split_off(&mut self, skips: Skips<'_>, weight_max: u64) -> Result<Option<RetainedSlices>, StoreError> {
        loop {
            match self.take_part(skips, weight_max).await {
                Err(StoreError::Missing(_)) if self.follow_merges().await => {}
                outcome => return outcome,
            }
        }
    }

    async fn take_part(&mut self, skips: Skips<'_>, weight_max: u64) -> Result<Option<RetainedSlices>, StoreError> {
        let (mut inputs, mut weight, mut start) = (Vec::<Listed>::new(), 0, self.unread.start);
        while self.list_more().await? {
            let Some(next) = self.inputs.last().copied() else { continue };
            if !skips(&next.input.slice) {
                weight += next.weight();
                if let Some(last) = inputs.last().filter(|_| weight > weight_max) {
                    start = last.position();
                    break;
                }
                inputs.push(next);
            }
            self.inputs.pop();
        }
        inputs.reverse();
        let unread = start..std::mem::replace(&mut self.unread.end, start);
        let (uplink, pages, left_out) = (self.uplink.clone(), self.pages.clone(), self.left_out.clone());
        let part = RetainedSlices {
            uplink,
            pages,
            left_out,
            unread,
            unlisted_pages: 0,
            slices_max: inputs.len(),
            inputs,
            ..*self
        };
        Ok((!part.inputs.is_empty()).then_some(part))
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
        if !self.list_more().await? {
            return Ok(None);
        }
        let (mut wanted, mut bytes, mut read_from) = (Vec::new(), 0, self.unread.end);
        while let Some(next) = self.inputs.pop_if(|_| wanted.len() < self.slices_max && bytes < READ_BYTES_MAX) {
            read_from = next.position();
            if !skips(&next.input.slice) {
                bytes += u64::from(next.input.slice.bytes);
                wanted.push(next);
            }
        }
        let (store, mut slices) = (&self.uplink.store, Vec::new());
        let blocks = store.read(&Vec::from_iter(wanted.iter().map(|it| it.input.slice.extent))).await?;
        for (listed, block) in wanted.iter().zip(&blocks) {
            slices.extend(store.pieces(&listed.input.slice, block)?.into_iter().map(|piece| (piece, *listed)));
        }
        (self.unread.end, self.slices_max) = (read_from, self.slices_max.max(2 * wanted.len()));
        Ok(Some(slices))
    }
}
