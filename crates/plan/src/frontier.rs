//! Frontiers: times that never go back, and below which a column will never change again.

use std::collections::BTreeSet;

use freshet_protocol::TableId;
use serde::{Deserialize, Serialize};

use crate::{Expr, Type};

/// A time that the log gives for each epoch, and that never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Clock {
    /// The epoch's time, which is `now()`.
    Time,
    /// The time of the epoch before. A worker does not know it in a generation's first epoch, so no answer may depend on it.
    PreviousTime,
    /// A table's watermark. It has none before its first row.
    Watermark(TableId),
}

/// The least of some times, each computed from a clock, which is its column 0. Where a zone's clocks make such a time
/// fall, the least that it can still become counts.
///
/// As the frontier of a column it is a promise: no net change in this epoch or a later one, be it an insertion or a retraction,
/// has a lesser value there. NULLs may still come. A column that is always NULL has a frontier without any times.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Frontier(pub BTreeSet<(Clock, Expr)>);

impl Frontier {
    /// The clock itself.
    pub fn at(clock: Clock, ty: Type) -> Self {
        Self([(clock, Expr::column(0, ty))].into())
    }

    pub fn clocks(&self) -> impl Iterator<Item = Clock> {
        self.0.iter().map(|(clock, _)| *clock)
    }
}
