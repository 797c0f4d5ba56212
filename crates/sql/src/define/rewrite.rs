//! The changes of a table that its stored rows must be tested for, or changed for.
//!
//! The catalog changes at once, and the caller does the rest in the same transaction. A keyed table whose columns keep
//! their types has its rows updated. Any other is replaced by an empty one, as by `TRUNCATE`, and gets its rows again.

use std::collections::BTreeMap;

use freshet_plan::{Expr, Formula, Table};
use freshet_protocol::TableId;

use super::Definer;
use crate::error::refuse;
use crate::{Result, Statement};

/// What one `ALTER TABLE` needs done with all rows of its table. Nobody else may write to that in between.
#[derive(Clone, Debug)]
pub struct Rewrite {
    /// As it was before the statement.
    pub id: TableId,
    pub before: Table,
    /// The table afterwards, by which the rows get their generated columns and are tested. It has only the checks of new and
    /// converted columns, since the rows need not pass one that was `NOT VALID`.
    pub after: Table,
    /// For each column that gets another type, its value over the old row.
    pub converted: BTreeMap<usize, Expr>,
    /// The added columns' defaults, even if the statement has gone on to change them.
    pub defaults: BTreeMap<usize, Formula>,
    /// Whether the rows must be written. Otherwise they are only tested.
    pub writes: bool,
    /// Whether the table gets another id.
    pub replaces: bool,
    /// Whether an added column has a check.
    pub(super) has_new_checks: bool,
}

impl Rewrite {
    pub(super) fn of(id: TableId, before: &Table) -> Rewrite {
        let (before, after, converted, defaults) = (before.clone(), before.clone(), BTreeMap::new(), BTreeMap::new());
        Rewrite { id, before, after, converted, defaults, writes: false, replaces: false, has_new_checks: false }
    }
}

impl Definer<'_> {
    pub(crate) fn rewrite_for(mut self, statement: &Statement) -> Result<Option<Rewrite>> {
        self.apply_alone(statement)?;
        Ok(self.rewrite)
    }

    /// Ends an `ALTER TABLE` whose actions have noted what they need in `rewrite`.
    pub(super) fn finish_rewrite(&mut self, mut rewrite: Rewrite) -> Result<()> {
        let (id, table, before) = (rewrite.id, &self.catalog.tables[&rewrite.id], &rewrite.before);
        rewrite.after = table.clone();
        let is_new = |at: &usize| *at >= before.columns.len() || rewrite.converted.contains_key(at);
        rewrite.after.constraints.checks.retain(|_, check| check.expr.columns().iter().any(is_new));
        let requires_more = table.required.iter().any(|at| !before.required.contains(at));
        if !rewrite.writes && !requires_more && !rewrite.has_new_checks {
            return Ok(());
        }
        rewrite.replaces |= rewrite.writes && table.key.is_none();
        let is_of_events =
            table.watermark.is_some() || table.retention.is_some() || self.catalog.sources.contains_key(&id);
        refuse(
            is_of_events,
            "changing or testing the stored rows of a table with a watermark, a retention or a source",
        )
        .map_err(|error| error.hint("Add a column without constraints, and then SET DEFAULT for new rows."))?;
        let changes_history = table.history.is_some() && (rewrite.replaces || requires_more);
        refuse(changes_history, "changing a type or adding NOT NULL in a table with a history")?;
        if rewrite.replaces {
            let name = table.name.clone();
            self.refilled.insert(id);
            self.truncate(&[name])?;
        }
        self.rewrite = Some(rewrite);
        Ok(())
    }
}
