//! Runs a query that needs all its input before it gives a row, as one with a join, an aggregate or an order does.
//!
//! If it aggregates a large append-only table, or takes its first rows, the workers do that for most of the table's slices.
//! Their results are then one more input.

use std::sync::Arc;

use freshet_dataflow::Streamed;
use freshet_delivery::Route;
use freshet_live::RowFilter;
use freshet_protocol::Timestamp;
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Source;
use freshet_rows::{BATCH_ROWS_MAX, Changes, Codec};
use freshet_scans::{PARTS, Split, Task, split};
use freshet_sql::Select;
use tokio::sync::mpsc;

use super::buffer::Overlays;
use super::gather::Read;
use super::reader::{Decoder, Form, Page, Reader, size_of_pages};
use super::select::{Input, Stop, sorted_rows, sources};
use super::{Rows, Running};
use crate::{Error, Result};

/// The workers join a relation to the table's rows only if the query needs at most this much of it, since each part brings it.
const SENT_BYTES_MAX: usize = 256 << 10;

impl Running {
    pub(super) async fn run_whole(
        &self,
        (select, overlays): (Arc<Select>, Overlays),
        Read { pages: mut read, narrowed, claim }: Read,
        inputs: &[Input],
        routes: &[Route],
        at: Sealed,
    ) -> Result<Rows, Stop> {
        let mut retained = Vec::new();
        for (position, input) in inputs.iter().enumerate().filter(|(at, _)| read.iter().all(|it| it.0 != *at)) {
            let mut reader = Reader::open(self.gateway(), input, &routes[position], at.epoch).await?;
            if let (Reader::Store(events), Some(lookup)) = (&mut reader, &narrowed[position]) {
                events.narrow(input, lookup);
            }
            retained.push((position, reader));
        }
        read.sort_by_key(|(_, pages)| size_of_pages(pages));
        let last = retained.last().map(|(position, _)| *position).or(read.last().map(|(position, _)| *position));
        let last = last.map(|position| inputs[position].source).filter(|_| overlays.is_empty());
        let mut accepted = None;
        if let (Some((_, Reader::Store(events))), Some(table)) = (retained.last_mut(), last)
            && events.may_ask_workers()
            && let Some((split, task)) = self.task_for_workers(&select, table, (inputs, &read), at.time).await?
        {
            accepted = Box::pin(events.try_task(task)).await?.then_some(split);
        }
        let (more, mut arrivals) = mpsc::channel(1);
        let read_retained = async move {
            for (position, mut reader) in retained {
                while let Some(pages) = reader.next().await? {
                    _ = more.send(Some((position, pages))).await;
                }
            }
            _ = more.send(None).await;
            Ok::<_, Stop>(())
        };
        let feeds: Vec<_> = inputs.iter().map(|it| (it.source, Decoder::new(it), it.row_filter.clone())).collect();
        let run = move || {
            let plan = accepted.as_ref().map_or(&select.plan, |split| &split.whole);
            let (mut query, mut read) = (Streamed::new(plan, at.time, last), read.into_iter());
            let mut next = || read.next().map(Some).or_else(|| arrivals.blocking_recv());
            while let Some((position, pages)) = next().ok_or_else(|| Error::unavailable("the query was abandoned"))? {
                let (source, decoder, row_filter) = &feeds[position];
                let row_filter = row_filter.as_ref().map(RowFilter::new);
                decoder.decode(&pages, |batch| {
                    let batch = overlays.get(source).iter().fold(batch, |batch, overlay| overlay.remaining(batch));
                    Ok(query.feed(*source, row_filter.iter().fold(batch, |batch, filter| filter.apply(&batch)))?)
                })?;
                let mut results =
                    pages.iter().filter(|it| it.form == Form::Part).flat_map(|it| Changes::read(&it.bytes)).peekable();
                while results.peek().is_some() {
                    let codec = Codec::rows(&accepted.as_ref().expect("only a split query has parts").part.types);
                    query.feed_above(Source::Table(PARTS), codec.batch(results.by_ref().take(BATCH_ROWS_MAX)));
                }
            }
            for (source, overlay) in &overlays {
                let row_filter = feeds.iter().find(|feed| feed.0 == *source).and_then(|feed| feed.2.as_ref());
                let row_filter = row_filter.map(RowFilter::new);
                for batch in overlay.rows() {
                    query.feed(*source, row_filter.iter().fold(batch, |batch, filter| filter.apply(&batch)))?;
                }
            }
            Ok(sorted_rows(&select, query.finish()?, at.epoch))
        };
        let ((), rows) = tokio::try_join!(biased; read_retained, async { Ok(self.compute(run).await?) })?;
        Ok(rows.claiming(claim))
    }

    /// The part of the query that can run on any share of a table's slices, if it has one.
    async fn task_for_workers(
        &self,
        select: &Arc<Select>,
        table: Source,
        (inputs, read): (&[Input], &[(usize, Vec<Page>)]),
        now: Timestamp,
    ) -> Result<Option<(Split, Task)>> {
        let Source::Table(table) = table else { return Ok(None) };
        let small = read.iter().filter(|(_, pages)| size_of_pages(pages) <= SENT_BYTES_MAX);
        let small = small.map(|(position, pages)| (&inputs[*position], pages.clone()));
        let small =
            Vec::from_iter(small.map(|(it, pages)| (it.source, Decoder::new(it), it.row_filter.clone(), pages)));
        let select = select.clone();
        let prepare = move || {
            let is_at_hand = |source| small.iter().any(|it| it.0 == source);
            let Some(split) = split(&select.plan, table, &is_at_hand) else { return Ok(None) };
            let mut others = Vec::<(Source, _, _)>::new();
            for (source, types) in sources(&split.part) {
                let Some((_, decoder, row_filter, pages)) = small.iter().find(|it| it.0 == source) else { continue };
                if others.iter().any(|(other, ..)| *other == source) {
                    return Ok(None);
                }
                let (row_filter, codec) = (row_filter.as_ref().map(RowFilter::new), Codec::rows(&types));
                let mut rows = Changes::default();
                decoder.decode(pages, |batch| {
                    let visible = row_filter.iter().fold(batch, |batch, filter| filter.apply(&batch));
                    rows.append(&Changes::from_batch(&codec, &visible));
                    Ok(())
                })?;
                others.push((source, types, rows.into_bytes()));
            }
            let task = Task::Run { plan: split.part.clone(), now, others };
            Ok(Some((split, task)))
        };
        self.compute(prepare).await
    }
}
