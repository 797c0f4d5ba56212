//! What the cluster keeps of a stopped view that its tables could not give back.
//!
//! A view is *forgetful* if it reads a table with a retention, or the history of a keyed one.
//!
//! At all times, either a team's checkpoint has such a view, or
//! the log has a [`Kept`] for it: the last checkpoint that had it, and the input since. `RESUME` copies the view's state out
//! of that checkpoint, and then feeds it what it has missed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::control::Sources;
use crate::{CatalogRef, CatalogVersion, Epoch, TableId, TeamId, Timestamp, ViewId};

/// What the coordinator must know of a forgetful view, to tell whether a team's checkpoint has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forgetful {
    pub view: ViewId,
    /// The id that it was created with. Each `RESUME` gives it another.
    pub origin: ViewId,
    /// The version from which the team computes it.
    pub since: CatalogVersion,
    /// Whether the catalog itself has it stopped.
    pub is_left_stopped: bool,
    /// The views that it reads, directly or not.
    pub sources: Vec<ViewId>,
    /// The tables that it reads, directly or not, each with the least `since` of the views by which it does.
    pub tables: BTreeMap<TableId, CatalogVersion>,
    /// The append-only tables that its own plan reads, and the keyed ones whose history it does.
    pub logged: Vec<TableId>,
}

/// Names a [`Kept`]. None is used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeptId(pub u64);

/// What is kept for some forgetful views that left the checkpoints together, or have yet to be in one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    pub id: KeptId,
    /// By their origins, the ids that the views had then.
    pub views: BTreeMap<ViewId, ViewId>,
    /// `None` if no checkpoint has had them, so that they are made from input alone.
    pub state: Option<KeptState>,
    pub input: InputAfter,
    /// Set for a *loan*: a running team's checkpoint, from which another team may copy any view, just as `RESUME` would.
    /// The log lists no `views` for it. The copying must begin by this time.
    pub lent_until: Option<Timestamp>,
}

/// The checkpoint of a [`Kept`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptState {
    pub team: TeamId,
    pub epoch: Epoch,
    pub catalog: CatalogRef,
    /// As [`crate::work::Work::ready`] of that epoch.
    pub built: CatalogVersion,
}

/// The input of some tables: for each, that of the epochs after a time. No two epochs have the same time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputAfter(pub BTreeMap<TableId, Timestamp>);

impl InputAfter {
    /// The time before all input.
    pub const BEGINNING: Timestamp = Timestamp(i64::MIN);

    pub fn includes(&self, table: TableId, sealed: Timestamp) -> bool {
        self.0.get(&table).is_some_and(|after| sealed > *after)
    }

    /// Makes it include this input too.
    pub fn add(&mut self, table: TableId, after: Timestamp) {
        self.0.entry(table).and_modify(|earlier| *earlier = after.min(*earlier)).or_insert(after);
    }
}

/// What a build needs for the forgetful views that it resumes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resumed {
    /// By their origins. If the log does not keep one of them there, the verdict is `Conflict`.
    pub views: BTreeMap<ViewId, KeptId>,
    pub input: InputAfter,
}

/// Some vnodes of a kept checkpoint, from which a step of a build copies the state of resumed views.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub kept: KeptId,
    pub sources: Sources,
}
