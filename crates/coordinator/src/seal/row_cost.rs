//! Estimates what a row costs the costliest view, so that a sudden flood does not get that view stopped.
//!
//! While input trickles, the workers' busy time says nothing about a row, because most of it is the epochs' fixed cost.
//! The time of one view has far less of that in it.

use std::time::Duration;

use freshet_protocol::CatalogVersion;

/// Rows are taken to have cost at least this much, so that a few of them promise little.
const SECONDS_MIN: f64 = 0.02;
/// Earlier rows count half each time that the view has taken this much more.
const HALF_LIFE_SECONDS: f64 = 1.0;

#[derive(Default)]
pub struct RowCost {
    catalog: CatalogVersion,
    rows: f64,
    seconds: f64,
}

impl RowCost {
    /// So many rows have been computed in the `elapsed` time, of which one view has taken this `share` on some worker.
    pub fn observe(&mut self, rows: u64, elapsed: Duration, share: f32) {
        let seconds = elapsed.as_secs_f64() * f64::from(share);
        let kept = 0.5_f64.powf(seconds / HALF_LIFE_SECONDS);
        self.rows = self.rows * kept + rows as f64;
        self.seconds = self.seconds * kept + seconds;
    }

    /// Nothing is known about the views of a new catalog.
    pub fn note_catalog(&mut self, catalog: CatalogVersion) {
        if catalog != self.catalog {
            *self = RowCost { catalog, ..RowCost::default() };
        }
    }

    /// How many rows every view has shown that it can do in a second.
    pub fn rows_per_second(&self) -> f64 {
        self.rows / self.seconds.max(SECONDS_MIN)
    }

    /// The same, once some view has taken long enough to tell.
    pub fn measured_rows_per_second(&self) -> Option<f64> {
        (self.seconds > SECONDS_MIN).then(|| self.rows_per_second())
    }
}
