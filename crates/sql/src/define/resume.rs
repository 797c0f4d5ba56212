//! `ALTER .. RESUME`. The catalog does not know what is stopped, so the caller must skip the statement if its table or
//! view is running. Backfilling a running view again would lose the rows that are past its table's retention.

use std::collections::BTreeMap;

use freshet_plan::{FormerName, Op, Plan, Relation};
use freshet_protocol::ViewId;

use super::Definer;
use crate::syntax::RelationKind;
use crate::{Condition, Result};

impl Definer<'_> {
    pub(super) fn resume(&mut self, kind: RelationKind, name: &str) -> Result<bool> {
        let Some(&relation) = self.names.get(name) else {
            return Err(Condition::UNDEFINED_TABLE.error(format!("{} \"{name}\" does not exist", kind.name())));
        };
        Condition::WRONG_OBJECT_TYPE
            .unless(self.describe(relation).1 == kind, format_args!("\"{name}\" is not a {}", kind.name()))?;
        match relation {
            Relation::Table(table) => {
                self.catalog.resumed.insert(table, self.catalog.version);
            }
            Relation::View(view) => self.renew(view),
        }
        Ok(true)
    }

    /// Gives a view and all its readers new ids, as if they were created now. Views are stopped by id, so the new ones
    /// run, and are backfilled from scratch.
    fn renew(&mut self, view: ViewId) {
        let old_ids = self.catalog.with_readers(&[view]);
        let new_ids: BTreeMap<ViewId, ViewId> = old_ids.into_iter().map(|old| (old, ViewId(self.next_id()))).collect();
        for (old, new) in &new_ids {
            let mut view = self.catalog.views.remove(old).expect("it was just listed");
            view.created = self.catalog.version;
            for read in &mut view.reads {
                if let Relation::View(id) = read {
                    *id = *new_ids.get(id).unwrap_or(id);
                }
                self.readers.entry(*read).or_default().push(*new);
            }
            if let Some(materialized) = &mut view.materialized {
                renumber(&mut materialized.plan, &new_ids);
            }
            self.names.insert(view.name.clone(), Relation::View(*new));
            self.catalog.views.insert(*new, view);
            self.pass_policies(Relation::View(*old), Relation::View(*new));
        }
        for former in self.catalog.former_names.values_mut() {
            if let Some(new) = new_ids.get(&former.view) {
                *former = FormerName { view: *new, named: self.catalog.version };
            }
        }
    }
}

fn renumber(plan: &mut Plan, new_ids: &BTreeMap<ViewId, ViewId>) {
    if let Op::View(id) = &mut plan.op {
        *id = *new_ids.get(id).unwrap_or(id);
    }
    for input in &mut plan.inputs {
        renumber(input, new_ids);
    }
}
