//! Reads what an append-only table retains, which is in the store.
//!
//! An [index](runs) gives the rows of the stretches of the log that it covers. The other slices are read here while they are
//! few, and beyond that are dealt out to [the workers](helpers). Each slice is taken in exactly one of these ways, and
//! whatever an index or a worker fails to give is read here after all.

mod builder;
mod helpers;
mod runs;
mod search;

use std::sync::Arc;

use freshet_protocol::Epoch;
use freshet_protocol::work::Slice;
use freshet_rows::lookup::Lookup;
use freshet_scans::{Job, StoredTable, Task};
use freshet_store::StoreError;
use freshet_uplink::{Listed, RetainedSlices};

use self::helpers::Helpers;
pub(super) use self::runs::{KnownRuns, StoredIndex, stored_indexes};
use self::search::Search;
use super::ranges::RangeFilter;
use super::reader::{Form, Page, size_of_pages};
use super::select::{Input, Stop, patiently};
use super::snapshot::{Moment, out_of_date};
use crate::{Error, Gateway};

/// Slices of up to this [weight](Listed::weight) are read here before any worker is asked, which would take as long.
const OWN_WEIGHT: u64 = 2 << 20;
/// A worker is given so much at a time. Setting a job up then takes about a tenth of its time.
const PART_WEIGHT: u64 = 8 << 20;

pub(super) struct EventReader {
    gateway: Gateway,
    /// They are read from last to first.
    cursors: Vec<RetainedSlices>,
    /// Whether the first is from a transaction's [`Moment`].
    is_snapshot: bool,
    ranges: Option<Arc<RangeFilter>>,
    /// Of the first cursor's slices.
    search: Option<Search>,
    /// What the workers may be asked, with the task of sifting. It is taken when they first are.
    job: Option<Job>,
    helpers: Option<Helpers>,
    /// The parts that workers have declined.
    declined: Vec<RetainedSlices>,
    /// Of the slices that have been read here.
    own_weight: u64,
    /// Pages that have been read ahead.
    early: Vec<Page>,
}

impl EventReader {
    pub async fn open(gateway: &Gateway, table: StoredTable, input: &Input, epoch: Epoch) -> Result<EventReader, Stop> {
        let moment: Option<&Moment> = input.moment.as_deref();
        let mut cursors = Vec::from_iter(moment.and_then(|moment| moment.get(table.id)));
        let listed = cursors.first().map(RetainedSlices::upto);
        if listed < Some(epoch) {
            let newer = gateway.uplink.retained_after(table.id, listed, epoch).await.map_err(Error::from)?;
            let newer = newer.ok_or(Stop::TooOld)?;
            if let Some(moment) = moment {
                moment.offer(table.id, &newer);
            }
            cursors.push(newer);
        }
        let (ranges, condition) = (input.ranges.clone(), input.condition.clone());
        let job = Job {
            columns: input.sieve.as_ref().map_or_else(|| (0..table.types.len()).collect(), |it| it.columns.clone()),
            row_filter: input.row_filter.clone(),
            ranged: ranges.iter().flat_map(|it| it.columns()).collect(),
            task: Task::Sift(condition),
            table,
        };
        Ok(EventReader {
            gateway: gateway.clone(),
            cursors,
            is_snapshot: listed.is_some(),
            search: None,
            // The first few rows in an order mostly need only the first few slices.
            job: Some(job).filter(|_| !ranges.as_ref().is_some_and(|it| it.goes_by_rows())),
            ranges,
            helpers: None,
            declined: Vec::new(),
            own_weight: 0,
            early: Vec::new(),
        })
    }

    /// Has it use an index, if one helps with what all rows that matter pass. Call it before any are read.
    pub fn narrow(&mut self, input: &Input, lookup: &Lookup) {
        self.search = Search::of(&self.gateway, input, lookup, &self.cursors[0]);
    }

    /// Whether it may come to ask workers.
    pub fn may_ask_workers(&self) -> bool {
        self.job.is_some()
    }

    /// Tries whether the workers will run a task, in place of sifting. If so, some of its pages will be of [`Form::Part`].
    pub async fn try_task(&mut self, task: Task) -> Result<bool, Stop> {
        let Some(sifting) = self.job.clone() else { return Ok(false) };
        self.job = Some(Job { task, ..sifting.clone() });
        // Only one part is out until the first has come back.
        while (self.job.is_some() || self.helpers.as_ref().is_some_and(Helpers::is_untried))
            && size_of_pages(&self.early) as u64 <= PART_WEIGHT
            && let Some(pages) = self.read().await?
        {
            self.early.extend(pages);
        }
        let is_accepted = self.early.iter().any(|page| page.form == Form::Part);
        if !is_accepted {
            assert!(self.helpers.take().is_none_or(|helpers| helpers.is_idle()), "a part would be lost");
            self.job = Some(sifting);
        }
        Ok(is_accepted)
    }

    /// The next pages, of which there may be none, or `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Vec<Page>>, Stop> {
        if self.early.is_empty() { self.read().await } else { Ok(Some(std::mem::take(&mut self.early))) }
    }

    async fn read(&mut self) -> Result<Option<Vec<Page>>, Stop> {
        if let Some(search) = &mut self.search {
            if let Some(pages) = patiently("the store", search.next()).await? {
                return Ok(Some(pages));
            }
            self.cursors[0].leave_out(self.search.take().expect("it was just there").covered());
        }
        if let Some(job) = self.job.take_if(|_| self.own_weight >= OWN_WEIGHT) {
            let has_nothing_to_do = matches!(job, Job { task: Task::Sift(None), row_filter: None, .. });
            self.helpers = (!has_nothing_to_do).then(|| Helpers::new(&self.gateway, job, self.ranges.clone()));
        }
        let (ranges, is_snapshot) = (self.ranges.clone(), self.is_snapshot);
        let skips = |slice: &Slice| ranges.as_ref().is_some_and(|it| it.skips(slice));
        if let Some(helpers) = &mut self.helpers {
            while helpers.has_room()
                && let Some(cursor) = self.cursors.last_mut()
            {
                let part = patiently("the store", cursor.split_off(&skips, PART_WEIGHT)).await?;
                match part.map_err(|error| unreadable(error, is_snapshot))? {
                    Some(part) => helpers.ask(part),
                    None => _ = self.cursors.pop(),
                }
            }
            if self.declined.is_empty()
                && let Some(outcome) = helpers.next().await
            {
                return Ok(Some(Vec::from_iter(outcome.map_err(|part| self.declined.push(*part)).ok())));
            }
        }
        let cursors = if self.declined.is_empty() { &mut self.cursors } else { &mut self.declined };
        let Some(cursor) = cursors.last_mut() else { return Ok(None) };
        let slices =
            patiently("the store", cursor.next(&skips)).await?.map_err(|error| unreadable(error, is_snapshot))?;
        if slices.is_none() {
            cursors.pop();
        }
        self.own_weight += slices.iter().flatten().map(|(_, listed)| listed.weight()).sum::<u64>();
        let page = |(bytes, Listed { input, .. })| Page { bytes, form: Form::Slice(input.slice, input.watermark) };
        Ok(Some(slices.into_iter().flatten().map(page).collect()))
    }
}

fn unreadable(error: StoreError, is_snapshot: bool) -> Error {
    if is_snapshot {
        return out_of_date(&format!("deleted rows that passed their retention, or else {error}"));
    }
    Error::unavailable(format!("rows passed their table's retention while they were read, or else {error}"))
}
