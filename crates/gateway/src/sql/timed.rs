//! Refuses to copy rows by one time, and to remove or mark them by another.

use freshet_protocol::Epoch;
use freshet_protocol::work::Operation;
use freshet_sql::{Condition, Write};

use super::now::has_view_over_now;
use super::schema::Schema;
use super::time_uses::{Columns, Flow, Uses};
use super::write::{relations_read, tables_behind};
use super::{Running, Session};
use crate::{Error, Result};

/// The earliest time by which a transaction has chosen rows of a table, to copy them to another.
#[derive(Clone, Copy)]
pub(super) enum ChosenBy {
    OwnTime,
    /// That of this epoch, through a view over `now()`.
    View(Epoch),
}

impl Session {
    /// Fails if a `DELETE` or an `UPDATE` goes by another time than that by which the transaction has copied rows
    /// of its table. The write has read this epoch.
    pub(super) fn check_copied_in_time(
        &mut self,
        running: &Running,
        schema: &Schema,
        write: &Write,
        epoch: Epoch,
    ) -> Result<()> {
        let catalog = &schema.stored.catalog;
        let is_by_view = self.settings.snapshot().is_none() && has_view_over_now(catalog, relations_read(write));
        let is_by_now = Uses::of(&write.plan, &Flow::MayDiffer, &Columns::new()).is_in_condition;
        let is_copied = |it: &_| *it != write.table && write.operation != Operation::Delete;
        for table in tables_behind(catalog, relations_read(write)).into_iter().filter(is_copied) {
            if is_by_now {
                self.note_copy(table, ChosenBy::OwnTime);
            } else if is_by_view && !self.transaction.copied.contains_key(&table) {
                self.note_copy(table, ChosenBy::View(epoch));
            }
        }
        if running.statement().get().is_none_or(|it| it.tag() == "INSERT") {
            return Ok(());
        }
        let name = &schema.catalog().tables[&write.table].name;
        let message = format!(
            "a view over now() has a time of its own, so this goes by another than the one by which the transaction copied rows of \"{name}\""
        );
        let refusal = |message| Error::from(freshet_sql::Error::new(Condition::NOT_IN_PREREQUISITE_STATE, message));
        let error = match self.transaction.copied.get(&write.table) {
            Some(ChosenBy::OwnTime) if is_by_view => refusal(message),
            Some(ChosenBy::View(then)) if is_by_view && *then < epoch => Error::conflict(message),
            Some(ChosenBy::View(_)) if !is_by_view && is_by_now => refusal(message),
            Some(ChosenBy::OwnTime | ChosenBy::View(_)) | None => return Ok(()),
        };
        Err(error.hint("This would change rows uncopied. Use REPEATABLE READ, or only the same condition on now()."))
    }
}
