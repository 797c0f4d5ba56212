//! Merges the history's pages, and gathers their small slices into [bundles](freshet_protocol::bundle). So neither the ledger
//! nor the requests of a backfill grow with the time that a table has taken to get its rows.
//!
//! A merge changes only where slices lie. Each keeps its epoch, its time and its position, so a retention still ends at the same
//! batch, and a running backfill goes on from its cursor.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::bundle::{self, Bundled};
use freshet_protocol::work::{Page, Slice};
use freshet_protocol::{Epoch, Extent, Kind, ObjectKey, TableId};
use freshet_store::{Block, Store, StoreError};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::{Ledger, PageRef};

/// How many pages become one.
const FAN_IN: RangeInclusive<usize> = 8..=64;
/// A page is merged by itself if it has so many small slices in blocks of their own.
const LOOSE_SLICES_MIN: u64 = 256;
/// The limits of one merge. They bound its memory, and leave the pages of a busy cluster alone.
const SLICES_MAX: u64 = 65_536;
const SMALL_BYTES_MAX: u64 = 16 << 20;
/// A block of this size as stored is worth a request, and stays where it is.
const LARGE_BLOCK_BYTES: u32 = 32 << 10;
/// A bundle is closed at either of these sizes, since one worker reads all of it.
const BUNDLE_ROWS_FULL: u32 = 8192;
const BUNDLE_BYTES_FULL: u32 = 256 << 10;
/// A bundle stays in the store until its newest row has expired. So a merged page spans at most one part in so many of any
/// retention, and no more than `SPAN_MAX`, since a table may yet be given one.
const SPANS_IN_RETENTION: u32 = 64;
const SPAN_MAX: Duration = Duration::from_secs(20 * 3600);

/// What it would take to merge a page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    slices: u64,
    /// The small slices that are in no bundle.
    loose_slices: u64,
    /// Of all slices in small blocks, before compression.
    small_bytes: u64,
}

impl Census {
    pub fn of(page: &Page) -> Census {
        let mut census = Census::default();
        for slice in page.iter().flat_map(|past| &past.inputs).map(|input| &input.slice) {
            census.slices += 1;
            if is_small(slice) {
                census.loose_slices += u64::from(slice.bundled.is_none());
                census.small_bytes += u64::from(slice.bytes);
            }
        }
        census
    }
}

fn is_small(slice: &Slice) -> bool {
    slice.extent.len < LARGE_BLOCK_BYTES && slice.bytes < BUNDLE_BYTES_FULL
}

/// One page takes the place of several consecutive ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merged {
    pub replaced: Vec<Extent>,
    pub page: PageRef,
    /// The objects with its new bundles.
    pub segments: Vec<ObjectKey>,
}

impl Ledger {
    /// Where the pages are that a merge replaces. `None` if any of them has expired or been merged since.
    pub fn replaced_pages(&self, merged: &Merged) -> Option<Range<usize>> {
        let is_replaced = |pages: &[PageRef]| pages.iter().map(|page| &page.extent).eq(&merged.replaced);
        let first = self.pages.windows(merged.replaced.len()).rposition(is_replaced)?;
        Some(first..first + merged.replaced.len())
    }

    /// The newest pages that are worth merging, other than the `unreadable` ones.
    pub fn pages_to_merge(&self, unreadable: &BTreeSet<Extent>) -> Option<Vec<PageRef>> {
        (1..=self.pages.len()).rev().find_map(|end| {
            let runs = (0..end).rev().take(*FAN_IN.end()).map(|start| &self.pages[start..end]);
            let runs = runs.take_while(|run| !unreadable.contains(&run[0].extent) && self.fit_one_page(run));
            runs.filter(|run| is_worth_merging(run)).last().map(<[PageRef]>::to_vec)
        })
    }

    fn fit_one_page(&self, pages: &[PageRef]) -> bool {
        let tables = pages.iter().flat_map(|page| page.rows.iter().map(|(table, _)| (*table, page.time)));
        // Rows that have expired are left out, so they must not keep those of other tables from being merged.
        let retained = tables.filter(|(table, time)| self.retains(*table, *time));
        let spans = retained.filter_map(|(table, _)| Some(self.tables[&table].rules.retention? / SPANS_IN_RETENTION));
        pages.iter().map(|page| page.census.slices).sum::<u64>() <= SLICES_MAX
            && pages.iter().map(|page| page.census.small_bytes).sum::<u64>() <= SMALL_BYTES_MAX
            && pages[pages.len() - 1].time <= pages[0].first_time + spans.fold(SPAN_MAX, Duration::min)
    }
}

fn is_worth_merging(pages: &[PageRef]) -> bool {
    if let [page] = pages {
        return page.census.loose_slices >= LOOSE_SLICES_MIN;
    }
    // A slice's page grows fourfold whenever it is rewritten, so that happens only a few times.
    let slices: u64 = pages.iter().map(|page| page.census.slices).sum();
    FAN_IN.contains(&pages.len()) && pages.iter().all(|page| 4 * page.census.slices <= slices)
}

/// Where an input is in a page: the position of its epoch, and its own there.
type Place = (usize, usize);

/// A merge that has read all it needs. Reading may take longer than the log waits for a new object, so that is a step apart.
pub struct Merge {
    pages: Vec<PageRef>,
    epochs: Page,
    /// The new bundles of each table, each with the inputs whose slices it holds.
    bundles: BTreeMap<TableId, Vec<(Block, Vec<Place>)>>,
}

impl Merge {
    pub async fn read(store: &Store, ledger: &Ledger, pages: Vec<PageRef>) -> Result<Merge, StoreError> {
        let mut epochs = try_join_all(pages.iter().map(|page| store.read_value::<Page>(page.extent))).await?.concat();
        ledger.drop_expired(&mut epochs);
        let places = epochs.iter().enumerate().flat_map(|(at, past)| (0..past.inputs.len()).map(move |it| (at, it)));
        let input = |(epoch, input): Place| &epochs[epoch].inputs[input];
        let mut small: Vec<Place> = places.filter(|place| is_small(&input(*place).slice)).collect();
        small.sort_by_key(|place| input(*place).table);
        let blocks = store.read(&Vec::from_iter(small.iter().map(|place| input(*place).slice.extent))).await?;

        let (mut small, mut bundles) = (small.into_iter().zip(blocks).peekable(), BTreeMap::<_, Vec<_>>::new());
        while let Some(table) = small.peek().map(|(place, _)| input(*place).table) {
            let (mut pieces, mut places, mut rows, mut bytes) = (Vec::<Bytes>::new(), Vec::new(), 0, 0);
            while rows < BUNDLE_ROWS_FULL
                && bytes < BUNDLE_BYTES_FULL
                && let Some((place, block)) = small.next_if(|(place, _)| input(*place).table == table)
            {
                let slice = &input(place).slice;
                pieces.extend(store.pieces(slice, &block)?);
                places.push(place);
                (rows, bytes) = (rows + slice.rows.max(1), bytes + slice.bytes);
            }
            assert_eq!(pieces.len(), places.len(), "a page lists each slice by itself");
            bundles.entry(table).or_default().push((Block::pack(&bundle::encode(&pieces)), places));
            // The leader runs on this task too.
            tokio::task::yield_now().await;
        }
        Ok(Merge { pages, epochs, bundles })
    }

    /// Each table gets a segment of its own, which can go when that table's rows expire.
    pub async fn write(self, store: &Store, born: Epoch) -> Merged {
        let Merge { pages, mut epochs, bundles } = self;
        let mut objects = Vec::new();
        for bundles in bundles.into_values() {
            let mut segment = store.object(Kind::Segment, born);
            for (block, places) in bundles {
                let extent = segment.push(block);
                for ((epoch, input), first) in places.into_iter().zip(0..) {
                    let slice = &mut epochs[epoch].inputs[input].slice;
                    *slice = Slice { extent, bundled: Some(Bundled { first, count: 1 }), ..*slice };
                }
            }
            objects.push(segment);
        }
        let segments = objects.iter().map(|segment| segment.key()).collect();
        store.put_all(objects, false).await;
        let (oldest, newest) = (&pages[0], &pages[pages.len() - 1]);
        let span = (oldest.first, oldest.first_time)..=(newest.last, newest.time);
        let page = PageRef::write(store, born, &epochs, span).await;
        Merged { replaced: pages.iter().map(|page| page.extent).collect(), page, segments }
    }
}
