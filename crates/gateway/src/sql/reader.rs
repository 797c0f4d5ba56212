//! Reads all rows of a relation at one epoch: from the workers, or from the store if it is an append-only table.
//!
//! A [`Reader`] only waits, and gives pages of bytes. A [`Decoder`] turns them into rows on a statement's thread.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::new_null_array;
use bytes::Bytes;
use freshet_dataflow::without_late_rows;
use freshet_delivery::{Continuation, CutShort, Route};
use freshet_plan::Type;
use freshet_protocol::results::Source;
use freshet_protocol::work::{self, Slice};
use freshet_protocol::{Epoch, Timestamp};
use freshet_rows::lookup::Sieve;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec, data_type, decode_columns};
use freshet_uplink::{Contents, RetainedSlices};

use super::ranges::RangeFilter;
use super::select::{Input, Stop, patiently};
use super::snapshot::{Moment, out_of_date};
use crate::{Error, Gateway, Result};

/// Where a relation's rows are kept.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Keeper {
    Workers,
    /// As the slices that they came in, with the late rows still among them.
    Store {
        watermark_column: Option<usize>,
    },
}

pub(super) enum Reader {
    Workers {
        contents: Contents,
        hides_error_values: bool,
    },
    /// What is left of a read from the workers, after they have lost its epoch.
    Continued(Continuation),
    /// The cursors are read from last to first. `is_snapshot` says that one is from a transaction's [`Moment`].
    Store {
        cursors: Vec<RetainedSlices>,
        is_snapshot: bool,
        ranges: Option<Arc<RangeFilter>>,
    },
}

pub(super) struct Page {
    pub bytes: Bytes,
    /// If it is from the store, the slice that it is, and the watermark which that was judged by when it came.
    pub stored: Option<(Slice, Option<Timestamp>)>,
}

impl From<Bytes> for Page {
    fn from(bytes: Bytes) -> Page {
        Page { bytes, stored: None }
    }
}

pub(super) fn size_of_pages(pages: &[Page]) -> usize {
    pages.iter().map(|page| page.bytes.len()).sum()
}

impl Reader {
    pub async fn open(gateway: &Gateway, input: &Input, route: &Route, epoch: Epoch) -> Result<Reader, Stop> {
        let (Source::Table(table), Keeper::Store { .. }) = (input.source, input.keeper) else {
            let contents = gateway.uplink.among(route.teams()).contents(input.source, epoch);
            let contents = contents.up_to(gateway.delivery.page_bytes_max());
            let contents = contents.through(input.sieve.as_ref().map(|sieve| sieve.encode().into()));
            return Ok(Reader::Workers { contents, hides_error_values: input.hides_error_values });
        };
        let moment: Option<&Moment> = input.moment.as_deref();
        let mut cursors = Vec::from_iter(moment.and_then(|moment| moment.get(table)));
        let listed = cursors.first().map(RetainedSlices::upto);
        if listed < Some(epoch) {
            let newer = gateway.uplink.retained_after(table, listed, epoch).await.map_err(Error::from)?;
            let newer = newer.ok_or(Stop::TooOld)?;
            if let Some(moment) = moment {
                moment.offer(table, &newer);
            }
            cursors.push(newer);
        }
        Ok(Reader::Store { cursors, is_snapshot: listed.is_some(), ranges: input.ranges.clone() })
    }

    /// See [`Contents::note_claimed`].
    pub fn note_claimed(&mut self) {
        match self {
            Reader::Workers { contents, .. } => contents.note_claimed(),
            Reader::Continued(rest) => rest.note_claimed(),
            Reader::Store { .. } => {}
        }
    }

    pub async fn next(&mut self) -> Result<Option<Vec<Page>>, Stop> {
        Ok(match self {
            Reader::Workers { contents, hides_error_values } => {
                let pages = patiently("the workers", contents.next())
                    .await?
                    .map_err(|unread| Stop::of(unread, *hides_error_values))?;
                pages.map(|pages| pages.into_iter().map(Page::from).collect())
            }
            Reader::Continued(rest) => {
                let pages = patiently("the workers", rest.next()).await?.map_err(|CutShort| Stop::TooOld)?;
                pages.map(|pages| pages.into_iter().map(Page::from).collect())
            }
            Reader::Store { cursors, is_snapshot, ranges } => loop {
                let Some(cursor) = cursors.last_mut() else { break None };
                let unreadable = |error| {
                    if *is_snapshot {
                        return out_of_date(&format!("deleted rows that passed their retention, or else {error}"));
                    }
                    Error::unavailable(format!(
                        "rows passed their table's retention while they were read, or else {error}"
                    ))
                };
                let skips = |slice: &Slice| ranges.as_ref().is_some_and(|it| it.skips(slice));
                if let Some(slices) = patiently("the store", cursor.next(&skips)).await?.map_err(unreadable)? {
                    let page = |(bytes, it): (_, work::Input)| Page { bytes, stored: Some((it.slice, it.watermark)) };
                    break Some(slices.into_iter().map(page).collect());
                }
                cursors.pop();
            },
        })
    }
}

pub(super) struct Decoder {
    types: Vec<Type>,
    /// For the workers' pages. With a sieve it is that of the sieve's columns, and the others become NULL.
    codec: Codec,
    sieve: Option<Sieve>,
    keeper: Keeper,
    ranges: Option<Arc<RangeFilter>>,
}

impl Decoder {
    pub fn new(input: &Input) -> Decoder {
        let Input { types, sieve, keeper, ranges, .. } = input;
        let sent = sieve.as_ref().map(|sieve| Vec::from_iter(sieve.columns.iter().map(|column| types[*column])));
        let codec = Codec::rows(sent.as_ref().unwrap_or(types));
        Decoder { types: types.clone(), codec, sieve: sieve.clone(), keeper: *keeper, ranges: ranges.clone() }
    }

    pub fn decode(&self, pages: &[Page], mut take: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        let of_workers = pages.iter().filter(|page| page.stored.is_none());
        let mut changes = of_workers.flat_map(|page| Changes::read(&page.bytes)).peekable();
        while changes.peek().is_some() {
            take(self.sieve.iter().fold(self.codec.batch(changes.by_ref().take(BATCH_ROWS_MAX)), widen))?;
        }
        let Keeper::Store { watermark_column } = self.keeper else { return Ok(()) };
        let is_tested = |at| self.ranges.iter().flat_map(|it| it.columns()).any(|it| it == at);
        let is_read = |at| self.sieve.as_ref().is_none_or(|sieve| sieve.columns.binary_search(&at).is_ok());
        let is_wanted = |at| is_read(at) || is_tested(at) || watermark_column == Some(at);
        for (bytes, (slice, watermark)) in pages.iter().filter_map(|page| Some((&page.bytes, page.stored?))) {
            let columns = decode_columns(bytes.clone(), &self.types, is_wanted).map_err(Error::internal)?;
            self.ranges.iter().for_each(|ranges| ranges.note_slice(&slice, &self.types, &columns));
            let len = columns[0].len();
            for rows in Batch::inserts(columns, len).chunks() {
                let rows = match watermark_column.zip(watermark) {
                    Some((column, watermark)) => without_late_rows(&rows, column, watermark),
                    None => rows,
                };
                self.ranges.iter().for_each(|ranges| ranges.note_rows(&self.types, &rows));
                take(rows)?;
            }
        }
        Ok(())
    }
}

/// Puts the sieve's columns back in their places.
fn widen(batch: Batch, sieve: &Sieve) -> Batch {
    let mut nulls = HashMap::new();
    let column = |(position, ty): (usize, &Type)| match sieve.columns.binary_search(&position) {
        Ok(found) => batch.columns[found].clone(),
        Err(_) => nulls.entry(*ty).or_insert_with(|| new_null_array(&data_type(*ty), batch.len())).clone(),
    };
    Batch::new(sieve.types.iter().enumerate().map(column).collect(), batch.counts.clone())
}
