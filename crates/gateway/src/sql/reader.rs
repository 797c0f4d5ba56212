//! Reads all rows of a relation at one epoch: from the workers, or from the store if it is an append-only table.
//!
//! A [`Reader`] only waits, and gives pages of bytes. A [`Decoder`] turns them into rows on a statement's thread.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::new_null_array;
use bytes::Bytes;
use freshet_delivery::{Continuation, CutShort, Route};
use freshet_plan::Type;
use freshet_protocol::work::Slice;
use freshet_protocol::{Epoch, Timestamp};
use freshet_rows::lookup::Sieve;
use freshet_rows::{BATCH_ROWS_MAX, Batch, Changes, Codec, data_type};
use freshet_scans::{StoredTable, rows_of_block};
use freshet_uplink::Contents;

use super::events::EventReader;
use super::ranges::RangeFilter;
use super::select::{Input, Stop, patiently};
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
    Store(Box<EventReader>),
    Finished,
}

#[derive(Clone)]
pub(super) struct Page {
    pub bytes: Bytes,
    pub form: Form,
}

/// What a page's bytes are.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    /// Rows from a worker, with only the sieve's columns if there is one.
    Rows,
    /// With the watermark that it was judged by when it came.
    Slice(Slice, Option<Timestamp>),
    /// A block of an index in the store, with the time up to which its rows have expired.
    Block(Option<Timestamp>),
    /// The result of a [`freshet_scans::Split::part`], and no rows of the relation.
    Part,
}

impl From<Bytes> for Page {
    fn from(bytes: Bytes) -> Page {
        Page { bytes, form: Form::Rows }
    }
}

pub(super) fn size_of_pages(pages: &[Page]) -> usize {
    pages.iter().map(|page| page.bytes.len()).sum()
}

impl Reader {
    pub async fn open(gateway: &Gateway, input: &Input, route: &Route, epoch: Epoch) -> Result<Reader, Stop> {
        if let Some(table) = input.stored_table() {
            return Ok(Reader::Store(EventReader::open(gateway, table, input, epoch).await?.into()));
        }
        let contents = gateway.uplink.among(route.teams()).contents(input.source, epoch);
        let contents = contents.up_to(gateway.delivery.page_bytes_max());
        let contents = contents.through(input.sieve.as_ref().map(|sieve| sieve.encode().into()));
        Ok(Reader::Workers { contents, hides_error_values: input.hides_error_values })
    }

    /// See [`Contents::note_claimed`].
    pub fn note_claimed(&mut self) {
        match self {
            Reader::Workers { contents, .. } => contents.note_claimed(),
            Reader::Continued(rest) => rest.note_claimed(),
            Reader::Store(_) | Reader::Finished => {}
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
            Reader::Store(events) => events.next().await?,
            Reader::Finished => None,
        })
    }
}

pub(super) struct Decoder {
    /// For the workers' pages. With a sieve it is that of the sieve's columns, and the others become NULL.
    codec: Codec,
    sieve: Option<Sieve>,
    table: Option<StoredTable>,
    ranges: Option<Arc<RangeFilter>>,
}

impl Decoder {
    pub fn new(input: &Input) -> Decoder {
        let Input { types, sieve, ranges, .. } = input;
        let sent = sieve.as_ref().map(|sieve| Vec::from_iter(sieve.columns.iter().map(|column| types[*column])));
        let codec = Codec::rows(sent.as_ref().unwrap_or(types));
        Decoder { codec, sieve: sieve.clone(), table: input.stored_table(), ranges: ranges.clone() }
    }

    pub fn decode(&self, pages: &[Page], mut take: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        let of_workers = pages.iter().filter(|page| page.form == Form::Rows);
        let mut changes = of_workers.flat_map(|page| Changes::read(&page.bytes)).peekable();
        while changes.peek().is_some() {
            take(self.sieve.iter().fold(self.codec.batch(changes.by_ref().take(BATCH_ROWS_MAX)), widen))?;
        }
        let Some(table) = &self.table else { return Ok(()) };
        let is_tested = |at| self.ranges.iter().flat_map(|it| it.columns()).any(|it| it == at);
        let is_read = |at| self.sieve.as_ref().is_none_or(|sieve| sieve.columns.binary_search(&at).is_ok());
        let is_wanted = |at| is_read(at) || is_tested(at);
        for Page { bytes, form } in pages {
            let rows = match *form {
                Form::Rows | Form::Part => continue,
                Form::Slice(slice, watermark) => {
                    let columns = table.columns(bytes.clone(), is_wanted).map_err(Error::internal)?;
                    self.ranges.iter().for_each(|ranges| ranges.note_slice(&slice, &table.types, &columns));
                    table.timely_rows(columns, watermark)
                }
                Form::Block(expired) => {
                    rows_of_block(bytes.clone(), &table.types, is_wanted, expired).map_err(Error::internal)?
                }
            };
            for rows in rows.chunks() {
                self.ranges.iter().for_each(|ranges| ranges.note_rows(&table.types, &rows));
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
