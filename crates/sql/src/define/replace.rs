//! `CREATE OR REPLACE` and `TRUNCATE`. Both put a new relation, with a new id, in the place of an old one.
//!
//! Every view that reads the old one, directly or indirectly, is then created again from its SQL. So no state is ever
//! edited: the new views are backfilled like any others, and the old ones are removed like any that are dropped.

use std::collections::BTreeSet;

use freshet_plan::{Definition, FormerName, Plan, Relation, View};
use freshet_protocol::results::Failure;
use freshet_protocol::{TableId, ViewId};

use super::Definer;
use super::resume::renumber;
use crate::syntax::RelationKind;
use crate::{Condition, Error, Result};

impl Definer<'_> {
    pub(super) fn replace_view(&mut self, old: ViewId, view: View) -> Result<()> {
        let readers = self.all_readers([Relation::View(old)]);
        let leads_back =
            |read: &Relation| matches!(read, Relation::View(read) if *read == old || readers.contains(read));
        Condition::INVALID_OBJECT_DEFINITION
            .unless(!view.reads.iter().any(leads_back), "the view would read itself")?;
        self.succeed(old, view);
        for reader in readers {
            self.make_again(reader)?;
        }
        Ok(())
    }

    pub(super) fn truncate(&mut self, names: &[String]) -> Result<bool> {
        let mut tables = BTreeSet::new();
        for name in names {
            let Relation::Table(id) = self.existing(name, RelationKind::Table)? else {
                return Err(Condition::WRONG_OBJECT_TYPE.error(format!("\"{name}\" is not a table")));
            };
            self.check_not_errors_table(id)?;
            if self.catalog.followed(id).is_some() {
                let message = format!("\"{name}\" follows a table of PostgreSQL");
                return Err(Condition::WRONG_OBJECT_TYPE.error(message).hint("Truncate it there."));
            }
            tables.insert(id);
        }
        let readers = self.all_readers(tables.iter().copied().map(Relation::Table));
        for old in tables {
            let (id, table) = (TableId(self.next_id()), self.catalog.tables.remove(&old).expect("it has a name"));
            if let Some(source) = self.catalog.sources.remove(&old) {
                self.catalog.sources.insert(id, source);
            }
            self.pass_policies(Relation::Table(old), Relation::Table(id));
            self.pass_vacated_names(Relation::Table(old), Relation::Table(id));
            self.truncated.insert(old, table.name.clone());
            self.add_table(id, table);
        }
        for reader in readers {
            self.make_again(reader)?;
        }
        Ok(true)
    }

    /// The views that read any of these relations, directly or not. Each comes after those that it reads.
    pub(super) fn all_readers(&self, relations: impl IntoIterator<Item = Relation>) -> BTreeSet<ViewId> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(relations));
        while let Some(relation) = unvisited.pop() {
            let new = self.readers_of(relation).into_iter().filter(|reader| found.insert(*reader));
            unvisited.extend(new.map(Relation::View));
        }
        found
    }

    /// Replaces a view with a new one of the same SQL, bound to the relations that have those names now.
    pub(super) fn make_again(&mut self, id: ViewId) -> Result<()> {
        let old = self.catalog.views[&id].clone();
        let (name, kind) = self.describe(Relation::View(id));
        let invalid = |error: Error| Error {
            message: format!("{} \"{name}\" would no longer be valid: {}", kind.name(), error.message),
            ..error.hint("Change that first, or drop it and create it again in the same request.")
        };
        if let Some(indexed) = &old.index {
            // The indexed relation may have a new id by now, so find it by the name in the index's SQL.
            let (on, _) = self.describe(self.bind_again(id, false).map_err(invalid)?.reads[0]);
            match self.index(old.name.clone(), &on, indexed) {
                Ok(mut index) => {
                    index.definition.is_automatic = old.definition.is_automatic;
                    self.succeed(id, index);
                }
                Err(_) if old.definition.is_automatic => self.remove(Relation::View(id)),
                Err(error) => return Err(invalid(error)),
            }
            return Ok(());
        }
        let bound = self.bind_again(id, old.materialized.is_some()).map_err(invalid)?;
        if let Some(name) = name_with_other_meaning(&old.definition.outer_names, &bound.outer_names) {
            let message = format!("\"{name}\" in its subquery would mean a column of another table");
            return Err(invalid(Condition::AMBIGUOUS_COLUMN.error(message)));
        }
        let forgetful = bound.optimized.as_ref().and_then(|optimized| self.forgetful_table(&optimized.plan));
        let keeps_rows = forgetful.is_some() && self.is_stopped(id) && self.reads_same_rows(&old);
        if keeps_rows {
            self.carry_over(id, bound.reads);
            return Ok(());
        }
        let mut materialized = old.materialized.clone();
        if let Some((materialized, optimized)) = materialized.as_mut().zip(bound.optimized) {
            materialized.placement = super::placement::of_new_view(self.catalog, &optimized.plan, Some(&old));
            materialized.plan = optimized.plan.into();
            materialized.key = optimized.key;
        }
        let definition = Definition {
            named: self.catalog.version,
            declared: bound.declared,
            calls: bound.calls,
            is_copy: false,
            discards_history: old.definition.discards_history && id.0 >= self.first_id,
            ..old.definition.clone()
        };
        let (columns, reads, created) = (bound.columns, bound.reads, self.catalog.version);
        self.succeed(id, View { definition, columns, reads, created, materialized, ..old });
        Ok(())
    }

    /// Whether all that a view reads is still there, or has been replaced by a view with the same rows, and
    /// the functions that it calls are as they were.
    fn reads_same_rows(&self, view: &View) -> bool {
        view.definition.calls.is_disjoint(&self.replaced_functions)
            && view.named_reads().iter().all(|read| match read {
                Relation::Table(table) => self.catalog.tables.contains_key(table),
                Relation::View(view) => self.catalog.views.contains_key(view) || self.with_same_rows.contains_key(view),
            })
    }

    /// Has a stopped view over a retention read the successors of its sources. It stays stopped, and keeps what is kept of it.
    fn carry_over(&mut self, old: ViewId, reads: Vec<Relation>) {
        let failure = self.failure(old).expect("it is stopped").clone();
        let origin = (self.catalog.origin(old), self.catalog.covers_as_of(old));
        let mut view = View { reads, created: self.catalog.version, ..self.catalog.views[&old].clone() };
        view.definition.named = self.catalog.version;
        view.materialized
            .iter_mut()
            .for_each(|materialized| renumber(std::sync::Arc::make_mut(&mut materialized.plan), &self.with_same_rows));
        view.reads.extend(view.original().map(Relation::View));
        let new = self.succeed(old, view);
        self.with_same_rows.insert(old, new);
        self.catalog.origins.insert(new, origin);
        self.catalog.left_stopped.insert(new, Failure { view: new, ..failure });
    }

    /// Whether the view, or one that it has replaced, existed before the first statement.
    pub(super) fn is_from_before(&self, view: ViewId) -> bool {
        view.0 < self.first_id || self.successors.contains(&view) || self.renewed.contains(&view)
    }

    /// A table with a retention or a history that the plan reads, unless these statements have created or truncated it.
    /// Backfilling from such a table would miss its expired rows.
    pub(super) fn forgetful_table(&self, plan: &Plan) -> Option<TableId> {
        self.catalog.expiring_pasts(plan).find(|table| table.0 < self.first_id)
    }

    /// Lets live queries that read `old` by an earlier name go on with its successor.
    pub(super) fn pass_vacated_names(&mut self, old: Relation, new: Relation) {
        for meaning in self.catalog.vacated_names.values_mut().filter(|(bearer, _)| *bearer == old) {
            *meaning = (new, self.catalog.version);
        }
    }

    /// Replaces an old view with a new one, which takes over its policies and its former names.
    fn succeed(&mut self, old: ViewId, mut view: View) -> ViewId {
        view.definition.is_withheld = self.must_withhold(&view, Some(old));
        let has_subscribers = view.materialized.is_some() && self.is_from_before(old);
        let before = self.catalog.views.remove(&old).expect("it is being replaced");
        let key = |view: &View| view.materialized.as_ref().map(|materialized| materialized.key.clone());
        let has_same_rows = (&before.sql, &before.columns, key(&before)) == (&view.sql, &view.columns, key(&view))
            && before.definition.outer_names == view.definition.outer_names
            && before.definition.time_zone == view.definition.time_zone
            && self.reads_same_rows(&before)
            && view.materialized.as_ref().is_none_or(|view| self.forgetful_table(&view.plan).is_none());
        self.removed_views.insert(old, before);
        let id = self.add_view(view);
        let first = self.predecessors.remove(&old).unwrap_or(self.catalog.origin(old));
        self.predecessors.insert(id, first);
        self.with_same_rows.extend(has_same_rows.then_some((old, id)));
        self.pass_policies(Relation::View(old), Relation::View(id));
        self.pass_vacated_names(Relation::View(old), Relation::View(id));
        self.pass_stops(old, id);
        if has_subscribers {
            self.successors.insert(id);
        }
        for former in self.catalog.former_names.values_mut().filter(|former| former.view == old) {
            *former = FormerName { view: id, named: self.catalog.version };
        }
        id
    }
}

/// A name that two bindings of one text have found at different depths, by their [`Definition::outer_names`].
pub(super) fn name_with_other_meaning<'a>(
    before: &'a [(String, usize)],
    after: &'a [(String, usize)],
) -> Option<&'a str> {
    let count = |names: &[(String, usize)], name| names.iter().filter(|other| *other == name).count();
    before.iter().chain(after).find(|name| count(before, *name) != count(after, *name)).map(|(name, _)| &name[..])
}
