//! How the cluster gets past an epoch that can't be computed: it stops the views or the table that are to blame.
//!
//! A stop is part of a generation. It holds for the epochs after that generation's checkpoint, so the replay leaves out
//! whatever was in the way. [`StoppedSince`] has the exception.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::results::Failure;
use crate::{CatalogVersion, Epoch, Generation, TableId, ViewId};

/// The error code for a write to a stopped table, or a read of it.
pub const TABLE_STOPPED: &str = "table_stopped";

/// The code with which something that was dropped is stopped in older epochs.
pub const DROPPED: &str = "view_dropped";

/// The stops that do not hold for all of a replay. A table is listed under its number, which no view has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoppedSince(BTreeMap<ViewId, Onset>);

/// Where a stop begins to hold.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Onset {
    /// The epochs of older catalogs have finished once. A view that was made after them may share the stopped view's state,
    /// which must therefore be kept up until the catalog has that newer view. It means nothing for a table.
    pub catalog: CatalogVersion,
    /// Screens may have shown the epochs before this one, so a table still has them, and so does a view that a sink needs.
    /// It is an epoch of `catalog`, or zero in a team without sinks.
    pub epoch: Epoch,
}

impl StoppedSince {
    /// Whether the stop of a view holds in the epochs with this catalog, unless it [spares](Self::spares) them.
    pub fn holds(&self, view: ViewId, catalog: CatalogVersion) -> bool {
        self.0.get(&view).is_none_or(|onset| onset.catalog <= catalog)
    }

    /// Whether this epoch is still computed for sinks, although the view or table is stopped.
    pub fn spares(&self, stopped: ViewId, epoch: Epoch) -> bool {
        self.0.get(&stopped).is_some_and(|onset| epoch < onset.epoch)
    }

    /// The epochs with which the dataflow changes because a stop no longer spares them.
    pub fn epochs(&self) -> impl Iterator<Item = Epoch> {
        self.0.values().map(|onset| onset.epoch)
    }

    /// Notes that `views` are stopped for an epoch with the catalog `stuck`. One that was stopped `before` has then been in
    /// the way of an older epoch too, and is left out of all.
    pub fn add(&mut self, views: &[Failure], before: &[Failure], stuck: CatalogVersion) {
        self.0.extend(views.iter().map(|stop| (stop.view, Onset { catalog: stuck, epoch: Epoch(0) })));
        let again = before.iter().filter(|earlier| views.iter().any(|stop| stop.view == earlier.view));
        again.for_each(|stop| self.hold_throughout(stop.view));
    }

    pub fn defer(&mut self, stopped: ViewId, onset: Onset) {
        self.0.insert(stopped, onset);
    }

    pub fn hold_throughout(&mut self, stopped: ViewId) {
        self.0.remove(&stopped);
    }

    pub fn bring_forward(&mut self, stopped: ViewId, latest: Onset) {
        if let Some(onset) = self.0.get_mut(&stopped) {
            *onset = Onset { catalog: onset.catalog.min(latest.catalog), epoch: onset.epoch.min(latest.epoch) };
        }
    }

    /// For a restore.
    pub fn renumber(&mut self, renumber: impl Fn(Epoch) -> Epoch) {
        self.0
            .values_mut()
            .filter(|onset| onset.epoch > Epoch(0))
            .for_each(|onset| onset.epoch = renumber(onset.epoch));
    }

    /// Only the stops of these tables.
    pub fn of_tables(&self, tables: &[StoppedTable]) -> StoppedSince {
        let ids = tables.iter().map(|stop| ViewId(stop.table.0));
        StoppedSince(ids.filter_map(|id| Some((id, *self.0.get(&id)?))).collect())
    }

    /// No replay goes back before the checkpoint with this catalog and this epoch any more.
    pub fn forget(&mut self, catalog: CatalogVersion, epoch: Epoch) {
        self.0.retain(|_, onset| onset.catalog > catalog || onset.epoch > epoch.next());
    }
}

/// What some work was done for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Culprit {
    /// In ascending order.
    Views(Vec<ViewId>),
    /// Keeping the rows of a keyed table, or the late rows of an append-only one.
    Table(TableId),
}

/// What a worker tells the coordinator in advance, because a process that is killed has no last words.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspect {
    pub epoch: Epoch,
    pub culprit: Culprit,
    pub evidence: Evidence,
}

/// What one thread of a worker was working for at some moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupation {
    pub culprit: Culprit,
    /// The work is that of an exploding join, which may be narrowed as soon as one of its views has gone. Any other work
    /// ends only with the last of them.
    pub is_explosion: bool,
}

/// Why a [`Suspect`] is one, from the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Evidence {
    /// It has been running for long, and the epoch has not finished.
    Running,
    /// As the next, but it is too little memory to kill a worker that keeps to its budget.
    Swelling,
    /// It has allocated far more memory than it has read, in an epoch that is not in a checkpoint yet.
    Growing,
}

/// A table whose input the workers are not given. Its state stays as it was at the checkpoint before the stop, and the
/// log keeps the batches after that until the table is resumed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoppedTable {
    pub table: TableId,
    /// The interface's error code, such as `out_of_memory`.
    pub code: String,
    pub message: String,
    /// The generation that stopped it, and the catalog version after which a `RESUME` counts for it.
    pub generation: Generation,
    pub version: CatalogVersion,
    /// Set once the table has caught up and runs again. The views made up to this catalog version have missed some of
    /// its input, so they stay stopped.
    pub resumed: Option<CatalogVersion>,
}

impl StoppedTable {
    /// Whether it has not been resumed.
    pub fn is_stopped(&self) -> bool {
        self.resumed.is_none()
    }

    /// The answer to a question about its rows. It bears the table's number, which no view has.
    pub fn failure(&self) -> Failure {
        let message = format!("the table was stopped ({}): {}", self.code, self.message);
        Failure::stopped(ViewId(self.table.0), TABLE_STOPPED, &message)
    }

    /// Whether a view that reads the table, and was made in this catalog version, is stopped with it.
    pub fn stops_view_of(&self, created: CatalogVersion) -> bool {
        self.resumed.is_none_or(|resumed| created <= resumed)
    }
}
