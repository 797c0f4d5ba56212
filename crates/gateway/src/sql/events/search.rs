//! Finds a query's rows in the runs of an index, and says which stretches of the log that has covered.

use std::ops::Range;
use std::sync::Arc;

use freshet_protocol::{Extent, Timestamp};
use freshet_rows::lookup::{Lookup, Span};
use freshet_uplink::{LogPosition, RetainedSlices};
use futures::future::join_all;

use super::runs::{Directory, Run, START};
use crate::Gateway;
use crate::sql::reader::{Form, Page};
use crate::sql::select::Input;

/// So many directories are read at once, and then the blocks of so many runs within `READ_BYTES`.
const RUNS_AT_ONCE: usize = 32;
const READ_BYTES: u64 = 4 << 20;
/// If a query needs more than these few blocks of a run, and more than one in so many, the workers scan its slices sooner.
const FEW_BLOCKS: usize = 4;
const SCANNED_FROM_ONE_IN: usize = 8;

pub(super) struct Search {
    gateway: Gateway,
    spans: Vec<Span>,
    expired: Option<Timestamp>,
    /// The runs whose directories have yet to be read, the newest last.
    unread: Vec<Arc<Run>>,
    /// Those whose blocks have yet to be.
    found: Vec<(Arc<Run>, Vec<Extent>)>,
    covered: Vec<Range<LogPosition>>,
}

impl Search {
    /// `None` if no index has a column that the lookup tests.
    pub fn of(gateway: &Gateway, input: &Input, lookup: &Lookup, slices: &RetainedSlices) -> Option<Search> {
        let tests = |column: &usize| lookup.conditions.iter().any(|it| it.column == *column);
        // The time that a search takes would tell of the rows that row security hides.
        let usable =
            input.stored_indexes.iter().filter(|it| input.row_filter.is_none() && it.columns.iter().any(tests));
        let index = usable.max_by_key(|index| {
            let listed = index.columns.iter().take_while(|column| lookup.values(**column).is_some()).count();
            (listed, index.columns.get(listed).is_some_and(tests))
        })?;
        let (spans, expired) = (lookup.spans(&index.columns), slices.expired());
        let (unread, found, covered) = Default::default();
        let mut search = Search { gateway: gateway.clone(), spans, expired, unread, found, covered };
        let is_usable = |run: &Arc<Run>| run.summary.span.end <= slices.unread().end && run.summary.expired <= expired;
        for run in gateway.sql.runs.chain(index.id).into_iter().filter(is_usable) {
            let is_outside = index.columns.iter().zip(&run.summary.ranges).any(|(column, range)| {
                let mut tests = lookup.conditions.iter().filter(|it| it.column == *column);
                range.is_none_or(|range| tests.any(|it| range.fails(&it.test)))
            });
            if is_outside || Some(run.summary.newest) <= expired {
                search.cover(&run);
            } else if search.spans != [Span(Vec::new(), None)] {
                search.unread.push(run);
            }
        }
        Some(search)
    }

    fn cover(&mut self, run: &Run) {
        let Range { start, end } = run.summary.span;
        self.covered.push(if run.summary.preceded <= self.expired { START } else { start }..end);
    }

    /// The stretches whose rows it has given, as far as they matter. They are in order, and apart.
    pub fn covered(mut self) -> Vec<Range<LogPosition>> {
        self.covered.sort_by_key(|span| span.start);
        self.covered.dedup_by(|later, kept| {
            let adjoins = later.start <= kept.end;
            kept.end = if adjoins { kept.end.max(later.end) } else { kept.end };
            adjoins
        });
        self.covered
    }

    /// The next blocks, or `None` after the last. Of each run it gives all that matter, or none.
    pub async fn next(&mut self) -> Option<Vec<Page>> {
        let gateway = self.gateway.clone();
        let (store, known) = (gateway.uplink.store(), &gateway.sql.runs);
        while self.found.is_empty() {
            let runs = self.unread.split_off(self.unread.len().checked_sub(1)?.saturating_sub(RUNS_AT_ONCE - 1));
            let directories = join_all(runs.iter().map(|run| store.read_value(run.directory))).await;
            for (run, directory) in runs.into_iter().zip(directories) {
                match directory {
                    Ok(directory) => self.found.extend(self.blocks(&run, &directory).map(|blocks| (run, blocks))),
                    Err(error) => known.discard(store, run.key(), &error).await,
                }
            }
        }
        let (mut taken, mut bytes, mut pages) = (Vec::new(), 0, Vec::new());
        while let Some((run, blocks)) = self.found.pop_if(|_| bytes < READ_BYTES) {
            bytes += blocks.iter().map(|block| u64::from(block.len)).sum::<u64>();
            taken.push((run, blocks));
        }
        let read = join_all(taken.iter().map(|(_, blocks)| store.read(blocks))).await;
        for ((run, _), blocks) in taken.iter().zip(read) {
            match blocks {
                Ok(blocks) => {
                    pages.extend(blocks.into_iter().map(|bytes| Page { bytes, form: Form::Block(self.expired) }));
                    self.cover(run);
                }
                Err(error) => known.discard(store, run.key(), &error).await,
            }
        }
        Some(pages)
    }

    /// `None` if they are too many.
    fn blocks(&self, run: &Run, directory: &Directory) -> Option<Vec<Extent>> {
        let (mut extent, mut blocks) = (run.directory, Vec::new());
        for (keys, len) in directory {
            extent = Extent { offset: extent.offset + u64::from(extent.len), len: *len, ..extent };
            blocks.extend(keys.meets(&self.spans).then_some(extent));
        }
        (blocks.len() <= FEW_BLOCKS.max(directory.len() / SCANNED_FROM_ONE_IN)).then_some(blocks)
    }
}
