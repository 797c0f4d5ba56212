//! Collects the rows that a query needs of a relation with a policy.
//!
//! The outcome and its size depend only on the rows that the reader may see: not on the hidden rows that her conditions
//! find, nor on whether those were too many for a lookup. So a refusal for memory tells her nothing about them.

use std::sync::Arc;

use freshet_delivery::{Route, Version};
use freshet_limits::Claim;
use freshet_live::EncodedRowFilter;
use freshet_protocol::gateway::Sealed;
use freshet_rows::Changes;
use freshet_rows::lookup::{Collected, Collector, Lookup, RowLayout};
use tokio::task::spawn_blocking;

use super::Running;
use super::reader::{Page, Reader};
use super::select::{Input, Stop};
use crate::Error;

/// How many bytes of visible rows may be collected.
pub(super) enum Room<'a> {
    UpTo(usize),
    /// As many as this claim can grow by.
    Claimed(&'a mut Claim),
}

impl Running {
    /// The visible rows that pass a lookup, in the order of their bytes. `None` if they are beyond a [`Room::UpTo`].
    pub(super) async fn visible_rows(
        &self,
        version: &Version,
        (input, route): (&Input, &Route),
        lookup: &Lookup,
        at: Sealed,
        mut room: Room<'_>,
    ) -> Result<Option<Collected>, Stop> {
        let (gateway, layout) = (self.gateway(), RowLayout::new(&input.types));
        let (mut found, mut reader) = (None, None);
        let of_policy = input.visible.lookup();
        let asked = if input.visible.is_partial { &of_policy } else { lookup };
        match self.look_up(version, input.source, (asked, &input.visible), at.clone()).await? {
            Some(rows) => found = Some(vec![Page::from(rows.rows.into_bytes())]),
            None => reader = Some(Reader::open(gateway, input, route, at.epoch).await?),
        }
        let predicate = input.row_filter.as_ref().expect("the relation has a policy");
        let filter = Arc::new((EncodedRowFilter::new(&input.types, predicate), of_policy, layout.clone()));
        let (mut collector, mut claimed) = (Collector::new(lookup.clone(), layout), 0);
        while let Some(pages) = match &mut reader {
            Some(reader) => reader.next().await?,
            None => found.take(),
        } {
            let filter = filter.clone();
            // This has no supervisor, whose limit on memory would count the hidden rows.
            let collect = move || {
                let (filter, of_policy, layout) = &*filter;
                let rows = pages.iter().flat_map(|page| Changes::read(&page.bytes));
                filter.pass(
                    |offer| rows.filter(|(row, _)| of_policy.matches(layout, row)).for_each(|(row, n)| offer(row, n)),
                    |row, count| _ = collector.add(row, count),
                );
                collector
            };
            collector = spawn_blocking(collect).await.map_err(Error::internal)?;
            match &mut room {
                Room::UpTo(bytes_max) if collector.bytes() > *bytes_max => return Ok(None),
                Room::UpTo(_) => {}
                Room::Claimed(claim) => {
                    let others = claim.bytes() - std::mem::replace(&mut claimed, collector.bytes());
                    claim.resize_patiently(others + claimed).await.map_err(Error::from)?;
                }
            }
        }
        let finish = move || {
            let Collected { rows, bound } = collector.finish();
            Collected { rows: rows.consolidate(), bound }
        };
        Ok(Some(spawn_blocking(finish).await.map_err(Error::internal)?))
    }
}
