//! A view over a table with a retention or a history covers rows that the table no longer has: the view's *history*. A
//! backfill can't bring those back, so a replacement keeps the view if its query is unchanged, and otherwise needs leave to
//! discard them.

use freshet_plan::{Definition, Relation, Type, Value, View};
use freshet_protocol::ViewId;
use sqlparser::ast::SqlOption;

use super::Definer;
use super::copies::over_originals;
use super::pools::constant;
use crate::syntax::identifier;
use crate::{Condition, Result};

/// Whether a view's options have `history = 'discard'`, and its other options.
pub fn split_option(options: &[SqlOption]) -> Result<(bool, Vec<SqlOption>)> {
    let (mut discards, mut others) = (false, Vec::new());
    for option in options {
        match option {
            SqlOption::KeyValue { key, value } if identifier(key) == "history" => {
                discards = matches!(constant(value, Type::Text)?, Value::Text(word) if word == "discard");
                Condition::INVALID_PARAMETER.unless(discards, "the option history can only be 'discard'")?;
            }
            _ => others.push(option.clone()),
        }
    }
    Ok((discards, others))
}

impl Definer<'_> {
    /// Whether `new` should leave the old view running, because it has the same rows, and a backfill would either lose
    /// history or build what is there already.
    pub(super) fn can_stand_for(&self, old: ViewId, new: &View) -> bool {
        let has_history = |view: &ViewId| {
            let materialized = self.catalog.views[&self.catalog.original(*view)].materialized.as_ref();
            materialized.is_some_and(|it| self.forgetful_table(&it.plan).is_some())
        };
        // Replacing is a way to start a stopped view again. Its readers are stopped too, and keep their history.
        let spares_readers =
            || !self.stops.views.contains_key(&old) && self.all_readers([Relation::View(old)]).iter().any(has_history);
        let is_up_to_date = || {
            let plan = |view: &View| view.materialized.as_ref().map(|it| over_originals(self.catalog, &it.plan));
            let mut affected = self.all_readers([Relation::View(old)]).into_iter().chain([old]);
            let is_imported = |id| self.catalog.tables.values().any(|it| it.alterations.finite_for.contains_key(&id));
            // One of several pools may have stopped the view, or disagree with the others. Replacing it mends that.
            let has_one_pool = self.catalog.views[&old].materialized.as_ref().is_none_or(|it| it.pools.len() <= 1);
            has_one_pool
                && plan(&self.catalog.views[&self.catalog.original(old)]) == plan(new)
                && !affected.any(|id| self.is_stopped(id) || is_imported(self.catalog.origin(id)))
        };
        if !has_history(&old) && !spares_readers() && !is_up_to_date() {
            return false;
        }
        // The old view's own plan may be from an earlier release, or from before its tables got more columns.
        let (Ok(before), Ok(after)) = (self.bind_again(old, true), self.bind_stored(new, true)) else {
            return false;
        };
        let (view, [plan, new_plan]) = (&self.catalog.views[&old], [before, after].map(|it| Some(it.optimized?.plan)));
        plan == new_plan
            && (&view.columns, &view.reads) == (&new.columns, &new.reads)
            && view.definition.declared == new.definition.declared
    }

    /// Gives a view the text and the pools of one that it [can stand for](Self::can_stand_for). Tells whether they differ.
    pub(super) fn restate(&mut self, id: ViewId, new: View) -> bool {
        let view = self.catalog.views.get_mut(&id).expect("it has a name");
        let definition = Definition { named: view.definition.named, ..new.definition };
        let is_restated = view.sql != new.sql
            || view.definition != Definition { next_id: view.definition.next_id, ..definition.clone() };
        if is_restated {
            (view.sql, view.definition) = (new.sql, definition);
        }
        is_restated | new.materialized.is_some_and(|new| self.place(id, new.pools))
    }

    /// Notes the tables that must still have all their rows if this view is replaced. Only the log knows whether they do.
    pub(super) fn note_history_at_stake(&mut self, view: ViewId) {
        let Some(materialized) = &self.catalog.views[&self.catalog.original(view)].materialized else { return };
        let mut tables = self.catalog.pasts_read_by(&materialized.plan);
        tables.retain(|table| table.0 < self.first_id && self.is_from_before(view));
        let name = &self.catalog.views[&view].name;
        self.history_at_stake.extend(tables.into_iter().map(|table| (table, name.clone())));
    }
}
