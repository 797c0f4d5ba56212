//! A column that is added to a table which follows PostgreSQL is NULL until the table has been copied again. Queries and
//! subscriptions of that column fail meanwhile, and those of the table's other columns go on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use freshet_plan::{Catalog, Plan};
use freshet_protocol::results::Source;
use freshet_protocol::{Epoch, TableId, ViewId};

use crate::sources::{COLUMNS_MASK, copy_incomplete, copy_mark};
use crate::sql::columns_read;
use crate::{Gateway, Result};

/// For each table, how many columns it is known to have been copied with, and an epoch that has that copy.
#[derive(Default)]
pub(crate) struct CopiedColumns(Mutex<BTreeMap<TableId, (usize, Epoch)>>);

impl Gateway {
    /// An epoch from which all added columns that this plan reads have their values. Fails if one has none yet.
    pub(crate) async fn columns_copied_by(&self, catalog: &Catalog, plan: &Plan) -> Result<Epoch> {
        let mut least = Epoch(0);
        if catalog.sources.keys().all(|id| catalog.tables[id].alterations.added.is_empty()) {
            return Ok(least);
        }
        for (id, last) in last_columns_read(catalog, plan) {
            let Some(source) = catalog.followed(id) else { continue };
            let table = &catalog.tables[&id];
            if last < table.columns.len() - table.alterations.added.len() {
                continue;
            }
            let needed = table.live_columns().take_while(|(index, _)| *index <= last).count();
            let known = self.followers.columns.0.lock().unwrap().get(&id).copied();
            if let Some((_, epoch)) = known.filter(|(count, _)| *count >= needed) {
                least = least.max(epoch);
                continue;
            }
            // It is 0 after a restore or a failover, and then does not tell.
            let count = (self.position(&copy_mark(source.database.slot, id)).await? & COLUMNS_MASK) as usize;
            if (1..needed).contains(&count) {
                return Err(copy_incomplete(format!("the copy of a new column of table \"{}\"", table.name)));
            }
            let epoch = self.uplink.cluster().sealed_epoch().unwrap_or_default();
            self.followers.columns.0.lock().unwrap().insert(id, (count, epoch));
            least = least.max(epoch);
        }
        Ok(least)
    }
}

/// The position of the last column that a plan may read of each table, directly or through views.
fn last_columns_read(catalog: &Catalog, plan: &Plan) -> BTreeMap<TableId, usize> {
    let (mut last, mut seen) = (BTreeMap::<TableId, usize>::new(), BTreeSet::<ViewId>::new());
    let mut unvisited = vec![plan];
    while let Some(plan) = unvisited.pop() {
        for (source, columns) in columns_read(plan) {
            match source {
                Source::Table(id) => {
                    let known = last.entry(id).or_default();
                    *known = columns.last().copied().unwrap_or_default().max(*known);
                }
                Source::View(id) if seen.insert(id) => {
                    unvisited.extend(catalog.views.get(&id).and_then(|view| Some(&*view.materialized.as_ref()?.plan)));
                }
                _ => {}
            }
        }
    }
    last
}
