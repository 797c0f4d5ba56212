//! Refuses to copy rows by one time, and to remove or mark them by another.

use freshet_plan::{Catalog, Relation};
use freshet_protocol::Epoch;
use freshet_protocol::work::Operation;
use freshet_sql::{Condition, Write};

use super::Session;
use super::now::has_view_over_now;
use super::schema::Schema;
use super::time_uses::{Flow, Uses, only_gains};
use super::write::{relations_read, tables_behind};
use crate::{Error, Result};

/// The times by which a transaction has chosen rows of a table, to copy them to another.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct ChosenBy {
    own_time: bool,
    /// The first epoch at which it has gone by a view over `now()`.
    view: Option<Epoch>,
}

impl Session {
    /// Fails if a write to a keyed table goes by another time than that by which the transaction has copied rows
    /// of its table. The write has read this epoch.
    pub(super) fn check_copied_in_time(&mut self, schema: &Schema, write: &Write, epoch: Epoch) -> Result<()> {
        let catalog = &schema.stored.catalog;
        let is_by_view = self.settings.snapshot().is_none() && has_view_over_now(catalog, relations_read(write));
        let Uses { columns, is_in_condition: is_by_now } =
            Uses::of(&write.plan, &Flow::MayDiffer, &self.transaction.timed);
        if write.operation != Operation::Delete {
            // A view that only gains rows still has all that the transaction's own time chooses.
            let is_whole = |relation| !has_view_over_now(catalog, [relation]) || has_only_gained(catalog, relation);
            let goes_by_epoch = is_by_view && !(is_by_now && relations_read(write).all(is_whole));
            self.transaction
                .timed
                .extend((0..columns.len()).filter(|at| columns[*at].moves()).map(|at| (write.table, at)));
            for table in tables_behind(catalog, relations_read(write)).into_iter().filter(|it| *it != write.table) {
                let before = self.transaction.copied.get(&table).copied().unwrap_or_default();
                let by = ChosenBy {
                    own_time: before.own_time || is_by_now,
                    view: before.view.or(goes_by_epoch.then_some(epoch)),
                };
                if by != before {
                    self.note_copy(table, by);
                }
            }
        }
        let is_keyed = schema.catalog().tables[&write.table].key.is_some();
        let Some(chosen) = self.transaction.copied.get(&write.table).filter(|_| is_keyed) else { return Ok(()) };
        let name = &schema.catalog().tables[&write.table].name;
        let message = format!(
            "a view over now() has a time of its own, so this goes by another than the one by which the transaction copied rows of \"{name}\""
        );
        let refusal = |message| Error::from(freshet_sql::Error::new(Condition::NOT_IN_PREREQUISITE_STATE, message));
        let error = match chosen {
            ChosenBy { own_time: true, .. } if is_by_view => refusal(message),
            ChosenBy { view: Some(then), .. } if is_by_view && *then < epoch => Error::conflict(message),
            ChosenBy { view: Some(_), .. } if !is_by_view && is_by_now => refusal(message),
            _ => return Ok(()),
        };
        Err(error.hint("This would change rows uncopied. Use REPEATABLE READ, or only the same condition on now()."))
    }
}

fn has_only_gained(catalog: &Catalog, relation: Relation) -> bool {
    let Relation::View(id) = relation else { return true };
    let view = &catalog.views[&id];
    view.materialized.as_ref().is_some_and(|it| only_gains(&it.plan))
        && !has_view_over_now(catalog, view.reads.iter().copied())
}
