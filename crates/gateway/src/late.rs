//! Rows that are stored, but not in the table that they were sent to: late rows, and the records that a source rejects.
//!
//! Whoever sends late rows is told how many. The status names each table that has lately had either kind.

use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Date32Type, TimestampMicrosecondType};
use freshet_plan::{Catalog, LATE_SUFFIX, Relation, Table};
use freshet_protocol::gateway::EventBounds;
use freshet_protocol::status::Diversion;
use freshet_protocol::{Epoch, TableId, Timestamp};
use freshet_scalar::calendar::is_infinite;

use crate::Gateway;

/// Diverted rows are a problem in the status for this long after the last.
const RECENT: Duration = Duration::from_secs(600);
const DAY_MICROS: i64 = 24 * 3600 * 1_000_000;

/// The event times of a write, kept until its epoch is known, since the epoch decides which of them are late.
#[derive(Clone, Debug, Default)]
pub struct EventTimes(Vec<ArrayRef>);

impl EventTimes {
    /// Adds those of a slice that has all of the table's columns. A table without a watermark has none.
    pub fn add(&mut self, table: &Table, columns: &[ArrayRef]) {
        self.0.extend(table.watermark.map(|watermark| columns[watermark.column].clone()));
    }

    /// The least, and the greatest that is finite and not beyond the horizon.
    pub(crate) fn bounds(&self, horizon: Timestamp) -> EventBounds {
        let (least, greatest): (Vec<_>, Vec<_>) = self.0.iter().map(|column| bounds(column, horizon)).unzip();
        let newest = greatest.into_iter().flatten().max().filter(|time| !is_infinite(time.0));
        EventBounds { oldest: least.into_iter().flatten().min(), newest }
    }

    fn count_before(&self, watermark: Timestamp) -> u64 {
        self.0.iter().flat_map(|column| times(column)).filter(|time| *time < watermark).count() as u64
    }
}

/// The values of a column of dates or timestamps, without its NULLs.
fn times(column: &dyn Array) -> Box<dyn Iterator<Item = Timestamp> + '_> {
    if column.data_type() == &DataType::Date32 {
        let days = column.as_primitive::<Date32Type>().iter().flatten();
        Box::new(days.map(|day| Timestamp(i64::from(day).saturating_mul(DAY_MICROS))))
    } else {
        Box::new(column.as_primitive::<TimestampMicrosecondType>().iter().flatten().map(Timestamp))
    }
}

/// As [`EventTimes::bounds`]. Arrow's kernels serve the usual case, which is on the path of every event.
fn bounds(column: &dyn Array, horizon: Timestamp) -> (Option<Timestamp>, Option<Timestamp>) {
    if let Some(micros) = column.as_primitive_opt::<TimestampMicrosecondType>()
        && let Some(greatest) = arrow::compute::max(micros).map(Timestamp).filter(|greatest| *greatest <= horizon)
    {
        return (arrow::compute::min(micros).map(Timestamp), Some(greatest));
    }
    (times(column).min(), times(column).filter(|time| *time <= horizon).max())
}

impl Gateway {
    /// How many of these were late. `epoch` is the one in which this gateway was just told that they were applied.
    pub fn count_late_rows(&self, table: TableId, times: &EventTimes, epoch: Epoch) -> u64 {
        let watermark = self.uplink.cluster().watermark_missed(table, epoch);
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
