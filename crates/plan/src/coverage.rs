//! Which rows of a table with a retention each view covers, as far as the planner knows.
//!
//! A view covers the rows that were retained when it was created, and all later ones. Only the log knows which those are,
//! so a gateway copies it here whenever it changes the catalog. Knowing less is always safe: views then share less.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::{CatalogVersion, Epoch, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Op, Plan, Table};

/// What the log had told of the tables with a retention when a version of the catalog was planned.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// The tables of which no row had expired. All their views cover the same rows, and a backfill that begins with this
    /// version reads all of those. The coordinator refuses the version if that has ceased to be true.
    pub whole: BTreeSet<TableId>,
    /// For the views of an earlier version, the first epoch whose rows of a table they cover.
    pub first_epochs: BTreeMap<(CatalogVersion, TableId), Epoch>,
}

impl Table {
    /// The name of the option by which its past expires, if it has one.
    pub fn limit_of_past(&self) -> Option<&'static str> {
        self.retention.map(|_| "retention").or(self.history.map(|_| "history"))
    }
}

impl Catalog {
    /// The append-only tables that a plan reads, and the keyed ones whose history it does.
    pub fn pasts_read_by(&self, plan: &Plan) -> BTreeSet<TableId> {
        let (mut tables, mut unvisited) = (BTreeSet::new(), vec![plan]);
        while let Some(plan) = unvisited.pop() {
            match plan.op {
                Op::Table(table) if self.tables[&table].key.is_some() => {}
                Op::Table(table) | Op::Late(table) => _ = tables.insert(table),
                _ => unvisited.extend(&plan.inputs),
            }
        }
        tables
    }

    /// Those of them whose past expires, so that a backfill may lack some of what a running view has had.
    pub fn expiring_pasts(&self, plan: &Plan) -> impl Iterator<Item = TableId> {
        let expires = |table: &TableId| self.tables[table].limit_of_past().is_some();
        self.pasts_read_by(plan).into_iter().filter(expires)
    }

    /// The tables that make a view [forgetful](freshet_protocol::kept).
    pub fn forgetful_tables(&self, view: ViewId) -> impl Iterator<Item = TableId> {
        self.views[&view].materialized.iter().flat_map(|view| self.expiring_pasts(&view.plan))
    }

    /// The append-only tables that a materialized view's own plan reads.
    pub fn logged_tables(&self, view: ViewId) -> BTreeSet<TableId> {
        let tables = self.views[&view].materialized.iter().flat_map(|view| self.pasts_read_by(&view.plan));
        tables.filter(|table| self.tables[table].key.is_none()).collect()
    }

    /// Whether a backfill that begins with this version gives a relation all the rows that its older readers have had.
    pub fn can_replay(&self, relation: &Op) -> bool {
        let keeps_all = |table| self.tables.get(table).is_none_or(|table| table.retention.is_none());
        match relation {
            Op::Table(table) => keeps_all(table) || self.coverage.whole.contains(table),
            // Late rows and versions are read from the workers, and the log does not know whether any have expired.
            Op::Late(table) => keeps_all(table) && self.tables.get(table).is_none_or(|table| table.history.is_none()),
            _ => true,
        }
    }

    /// Whether that is so for every table that the plan reads.
    pub fn can_rebuild(&self, plan: &Plan) -> bool {
        self.can_replay(&plan.op) && plan.inputs.iter().all(|input| self.can_rebuild(input))
    }
}
