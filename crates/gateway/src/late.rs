//! Rows that are stored, but not in the table that they were sent to: late rows, and the records that a source rejects.
//!
//! Whoever sends late rows is told how many. The status names each table that has lately had either kind.

use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::TimestampMicrosecondType;
use freshet_plan::{Catalog, LATE_SUFFIX, Relation, Table};
use freshet_protocol::gateway::{EventBounds, Sequence};
use freshet_protocol::status::Diversion;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_scalar::Program;
use freshet_scalar::calendar::is_infinite;

use crate::{FUTURE_MAX, Gateway};

/// Diverted rows are a problem in the status for this long after the last.
const RECENT: Duration = Duration::from_secs(600);
/// Times that are further ahead than this never move a watermark, even if a table gets no others.
const PLAUSIBLE_MAX: Duration = Duration::from_secs(30 * 24 * 3600);

/// The event times of a write, kept until its epoch is known, since the epoch decides which of them are late.
#[derive(Clone, Debug, Default)]
pub struct EventTimes {
    times: Vec<ArrayRef>,
    /// When its rows expire.
    expiries: Vec<ArrayRef>,
}

/// The times by which a write's own are judged.
#[derive(Clone, Copy)]
pub struct Present {
    /// Event times beyond this one are from the future, and hardly move the watermark.
    pub horizon: Timestamp,
    /// What most clocks show.
    calendar: Timestamp,
}

impl EventTimes {
    /// Adds those of a slice that has all of the table's columns. A table without a watermark has none.
    pub fn add(&mut self, table: &Table, columns: &[ArrayRef]) {
        self.times.extend(table.watermark.map(|watermark| columns[watermark.column].clone()));
        let expiry = table.expiry.as_ref().map(|expiry| Program::compile(&expiry.time));
        self.expiries.extend(expiry.map(|expiry| expiry.evaluate(columns, columns[0].len()).0));
    }

    /// The least, and the time that the write counts as for the watermark. Times beyond the horizon do not count.
    pub(crate) fn bounds(&self, Present { horizon, calendar }: Present) -> EventBounds {
        let oldest = self.columns().filter_map(arrow::compute::min).min().map(Timestamp);
        // Arrow's kernel serves the usual case, which is on the path of every event.
        let greatest = self.columns().filter_map(arrow::compute::max).max().map(Timestamp);
        let is_present = |time: &Timestamp| *time <= horizon && !is_infinite(time.0);
        let is_plausible = |time: Timestamp| time > horizon && time <= horizon + PLAUSIBLE_MAX;
        let newest = greatest.filter(is_present).or_else(|| self.times().filter(is_present).max());
        let expiries = self.expiries.iter().flat_map(|column| column.as_primitive::<TimestampMicrosecondType>());
        let next_expiry = expiries.flatten().map(Timestamp).filter(|expiry| *expiry >= calendar).min();
        EventBounds { oldest, newest, is_ahead: newest.is_none() && self.times().any(is_plausible), next_expiry }
    }

    fn count_before(&self, watermark: Timestamp) -> u64 {
        self.times().filter(|time| *time < watermark).count() as u64
    }

    fn columns(&self) -> impl Iterator<Item = &TimestampMicrosecondArray> {
        self.times.iter().map(|column| column.as_primitive())
    }

    /// Without the NULLs.
    fn times(&self) -> impl Iterator<Item = Timestamp> {
        self.columns().flatten().flatten().map(Timestamp)
    }
}

impl Gateway {
    pub fn present(&self) -> Present {
        Present { horizon: self.uplink.now() + FUTURE_MAX, calendar: self.uplink.clock().calendar() }
    }

    /// How many of these were late. `epoch` is the one in which this gateway was just told that they were applied.
    pub fn count_late_rows(&self, table: TableId, times: &EventTimes, epoch: Epoch) -> u64 {
        let watermark = self.uplink.cluster().watermark_missed(table, epoch);
        watermark.map_or(0, |watermark| times.count_before(watermark))
    }

    /// The same for a batch that this gateway was just told is a duplicate.
    pub(crate) fn recount_late_rows(&self, sequence: &Sequence, times: &EventTimes) -> u64 {
        let watermark = self.uplink.cluster().watermark_missed_by(sequence);
        watermark.map_or(0, |watermark| times.count_before(watermark))
    }
}

/// The problem of a table that has lately had rows diverted. It quotes none of them.
pub(crate) fn problem(diversion: &Diversion, catalog: &Catalog, now: Timestamp) -> Option<String> {
    let seconds = Some(now.since(diversion.last)).filter(|age| *age < RECENT)?.as_secs();
    let name = &catalog.tables.get(&diversion.table)?.name;
    Some(match rejecting_table(catalog, diversion.table) {
        Some(source) => {
            format!("{name} has got records that {source} could not take, the last {seconds} s ago. It says why")
        }
        None => format!(
            "{name}{LATE_SUFFIX} has got rows that were behind the watermark of {name}, the last {seconds} s ago. \
             They are in no view of {name}"
        ),
    })
}

/// The name of the table whose rejected records go to this one.
pub(crate) fn rejecting_table(catalog: &Catalog, errors: TableId) -> Option<&str> {
    let has_it = |table: &&TableId| catalog.errors_table(Relation::Table(**table)) == Some(Relation::Table(errors));
    catalog.sources.keys().find(has_it).map(|table| &*catalog.tables[table].name)
}
