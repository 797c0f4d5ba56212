//! Which rows of a table with a retention each view covers, as far as the planner knows.
//!
//! A view covers the rows that were retained when it was created, and all later ones. Only the log knows which those are,
//! so a gateway copies it here whenever it changes the catalog. Knowing less is always safe: views then share less.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::{CatalogVersion, Epoch, TableId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Op, Plan};

/// What the log had told of the tables with a retention when a version of the catalog was planned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// The tables of which no row had expired. All their views cover the same rows, and a backfill that begins with this
    /// version reads all of those. The coordinator refuses the version if that has ceased to be true.
    pub whole: BTreeSet<TableId>,
    /// For the views of an earlier version, the first epoch whose rows of a table they cover.
    pub first_epochs: BTreeMap<(CatalogVersion, TableId), Epoch>,
}

impl Catalog {
    /// Whether a backfill that begins with this version gives a relation all the rows that its older readers have had.
    pub fn can_replay(&self, relation: &Op) -> bool {
        let keeps_all = |table| self.tables.get(table).is_none_or(|table| table.retention.is_none());
        match relation {
            Op::Table(table) => keeps_all(table) || self.coverage.whole.contains(table),
            // Late rows and versions are read from the workers, where they go on expiring during a backfill.
            Op::Late(table) => keeps_all(table) && self.tables.get(table).is_none_or(|table| table.history.is_none()),
            _ => true,
        }
    }

    /// Whether that is so for every table that the plan reads.
    pub fn can_rebuild(&self, plan: &Plan) -> bool {
        self.can_replay(&plan.op) && plan.inputs.iter().all(|input| self.can_rebuild(input))
    }
}
