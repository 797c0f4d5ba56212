//! A view over a table with a retention or a history covers rows that the table no longer has: the view's *history*. A
//! backfill can't bring those back. So a replacement keeps the view if its query is unchanged, and no request may give a
//! name to a view that lacks its history, unless that view says `history = 'discard'`.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Catalog, Definition, JoinKind, Op, Plan, Relation, Type, Value, View};
use freshet_protocol::{TableId, ViewId};
use freshet_scalar::{Zone, in_time_zone};
use sqlparser::ast::SqlOption;

use super::Definer;
use super::copies::over_originals;
use super::pools::constant;
use crate::bind::{Binder, Parameters};
use crate::optimize::optimize;
use crate::rel::Context;
use crate::syntax::{RelationKind, identifier};
use crate::{Condition, Error, Result};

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
        let has_history = |view: &ViewId| self.has_history(*view);
        // Replacing is a way to start a stopped view again. Its readers are stopped too, and keep their history.
        let spares_readers =
            || !self.stops.views.contains_key(&old) && self.all_readers([Relation::View(old)]).iter().any(has_history);
        let is_up_to_date = || {
            let mut affected = self.all_readers([Relation::View(old)]).into_iter().chain([old]);
            let is_imported = |id| self.catalog.tables.values().any(|it| it.alterations.finite_for.contains_key(&id));
            // One of several pools may have stopped the view, or disagree with the others. Replacing it mends that.
            let has_one_pool = self.catalog.views[&old].materialized.as_ref().is_none_or(|it| it.pools.len() <= 1);
            has_one_pool
                && new.materialized.as_ref().is_none_or(|new| self.runs_plan(old, &new.plan))
                && !affected.any(|id| self.is_stopped(id) || is_imported(self.catalog.origin(id)))
        };
        if !has_history(&old) && !spares_readers() && !is_up_to_date() {
            return false;
        }
        let Some(planned) = self.bind_stored(new, true).ok().and_then(|bound| bound.optimized) else { return false };
        let view = &self.catalog.views[&old];
        self.is_same_query(old, &planned.plan)
            && (&view.columns, view.named_reads()) == (&new.columns, &new.reads[..])
            && view.definition.declared == new.definition.declared
            && (view.materialized.is_some()
                || matches!((self.order_of(view), self.order_of(new)), (Ok(one), Ok(other)) if one == other))
    }

    /// The order that a plain view hands on to its readers, which its own plan does not have.
    fn order_of(&self, view: &View) -> Result<Order> {
        let plan = |context: &mut Context| {
            let find = |name: &str| self.names.get(name).copied();
            let mut binder = Binder::new(context, &find, Parameters::Given(&[]));
            binder.written_at = view.definition.next_id;
            let query = binder.view_query(view)?;
            let directions = query.order.iter().map(|key| (key.descending, key.nulls_first)).collect();
            let outputs = query.outputs.into_iter().chain(query.order.into_iter().map(|key| key.expr)).collect();
            Ok(Order { plan: optimize(context, query.rel, outputs)?.plan, directions })
        };
        in_time_zone(&Zone::stored(&view.definition.time_zone), || Context::planning(self.catalog, plan))
    }

    pub(super) fn has_history(&self, view: ViewId) -> bool {
        self.running_plan(view).is_some_and(|plan| self.forgetful_table(plan).is_some())
    }

    /// The plan that computes a materialized view's rows. For a copy it is that of the original.
    fn running_plan(&self, view: ViewId) -> Option<&Plan> {
        Some(&self.catalog.views[&self.catalog.original(view)].materialized.as_ref()?.plan)
    }

    /// Whether this very plan computes the view's rows.
    pub(super) fn runs_plan(&self, view: ViewId, plan: &Plan) -> bool {
        self.running_plan(view).is_some_and(|own| self.are_equal(own, plan))
    }

    /// The one definition of "the same query": the view runs this plan, or its SQL would get it today. Its own plan may be
    /// from an earlier release, or from before its tables got more columns.
    pub(super) fn is_same_query(&self, view: ViewId, plan: &Plan) -> bool {
        let planned_anew = || self.bind_again(view, true).ok()?.optimized;
        self.runs_plan(view, plan)
            || self.running_plan(view).is_none_or(|own| own.types == plan.types)
                && planned_anew().is_some_and(|anew| self.are_equal(&anew.plan, plan))
    }

    fn are_equal(&self, one: &Plan, other: &Plan) -> bool {
        over_originals(self.catalog, one) == over_originals(self.catalog, other)
    }

    /// Gives a view the text and the pools of one that it [can stand for](Self::can_stand_for). Tells whether they differ.
    pub(super) fn restate(&mut self, id: ViewId, new: View) -> bool {
        let view = self.catalog.views.get_mut(&id).expect("it has a name");
        let Definition { named, is_copy, is_withheld, discards_history, .. } = view.definition;
        let definition = Definition { named, is_copy, is_withheld, discards_history, ..new.definition };
        let is_restated = view.sql != new.sql
            || view.definition != Definition { next_id: view.definition.next_id, ..definition.clone() };
        if is_restated {
            (view.sql, view.definition) = (new.sql, definition);
        }
        is_restated | new.materialized.is_some_and(|new| self.place(id, new.pools))
    }

    /// Compares what each name covered `before` the request with what it covers now. Returns the tables that must still
    /// have all their rows for no history to be lost, each with one such name. Only the log knows whether they do.
    ///
    /// It fails at once for a view that is built again although no statement names it, unless that is for an outdated one.
    pub(super) fn history_at_stake(&self, before: &Catalog) -> Result<BTreeMap<TableId, String>> {
        let (after, mut at_stake) = (&*self.catalog, BTreeMap::new());
        let change = Change { before, after, refilled: &self.refilled };
        let named = before.views.iter().filter(|(id, it)| it.index.is_none() && before.is_named(Relation::View(**id)));
        let present = named.clone().map(|(id, it)| (&it.name, *id));
        let by_query = present.clone().filter_map(|(name, old)| Some((name, old, *self.names.get(name)?)));
        // Subscribers follow a former name until another materialized view takes it, as the second of two renames does.
        let followed = present.filter(|(name, _)| !before.former_names.contains_key(*name));
        let followed = followed.chain(before.former_names.iter().map(|(name, it)| (name, it.view)));
        let by_subscription = followed.filter_map(|(name, old)| {
            let renamed = after.former_names.get(name).map(|it| Relation::View(it.view));
            let bearer = self.names.get(name).filter(|it| self.describe(**it).1 == RelationKind::MaterializedView);
            Some((name, old, renamed.or(bearer.copied())?))
        });
        let by_name = by_query.chain(by_subscription).filter(|(name, ..)| !self.dropped_names.contains(*name));
        // A view may also have been replaced under another name than the one that it had.
        let successors = BTreeMap::from_iter(self.predecessors.iter().map(|(new, old)| (*old, Relation::View(*new))));
        let by_replacement = named.filter_map(|(old, _)| {
            let new = *successors.get(&before.origin(*old)).filter(|new| after.is_named(**new))?;
            Some((after.describe(new).0, *old, new))
        });
        for (name, old, new) in by_name.map(|(name, old, new)| (&name[..], old, new)).chain(by_replacement) {
            if new == Relation::View(old) {
                continue;
            }
            for table in change.lost_pasts(old, new) {
                if change.is_made_again(old, new) && !self.is_rebuilding {
                    return Err(built_again(name, &after.tables[&table]));
                }
                at_stake.insert(table, name.to_owned());
            }
        }
        // An earlier request may have vacated the name. Queries go by its next bearer, of whichever kind that is.
        for (name, (old, _)) in &before.vacated_names {
            let name = name.trim_start_matches(Catalog::LAPSED);
            let (Relation::View(old), Some(&new)) = (*old, self.names.get(name)) else { continue };
            let read = after.relations_behind([new]);
            let lost = change.lost_pasts(old, new).into_iter().filter(|it| read.contains(&Relation::Table(*it)));
            at_stake.extend(lost.map(|table| (table, name.to_owned())));
        }
        Ok(at_stake)
    }
}

#[derive(PartialEq)]
struct Order {
    /// It gives the view's columns, and then the values that they are sorted by.
    plan: Plan,
    /// For each of those, whether it descends and whether NULL comes first.
    directions: Vec<(bool, bool)>,
}

fn built_again(view: &str, table: &freshet_plan::Table) -> Error {
    let (limit, table) = (table.limit_of_past().expect("its past expires"), &table.name);
    Condition::NOT_IN_PREREQUISITE_STATE
        .error(format!("view \"{view}\" would be built again, and would lose the rows that are past the {limit} of \"{table}\""))
        .hint("If it may lose them, drop it and create it again in the same request. DELETE empties a keyed table without building anything.")
}

/// What one request has made of the catalog.
struct Change<'a> {
    before: &'a Catalog,
    after: &'a Catalog,
    /// As [`Definer::refilled`].
    refilled: &'a BTreeSet<TableId>,
}

impl Change<'_> {
    /// The tables of whose past the name's `new` bearer covers less than its `old` one did, without having said so.
    fn lost_pasts(&self, old: ViewId, new: Relation) -> Vec<TableId> {
        let Change { before, after, .. } = *self;
        let (had, has) = (views_behind(before, Relation::View(old)), views_behind(after, new));
        let own = before.original(old);
        let discards = |view: ViewId| after.views[&view].definition.discards_history;
        if let Relation::View(new) = new {
            // A swap also gives the older view the name of the newer one, which is the one that can say so.
            let is_exchanged = before.views[&old].definition.discards_history
                && after.covers_as_of(after.original(new)) <= before.covers_as_of(own);
            if discards(new) || is_exchanged {
                return Vec::new();
            }
        }
        // The views that it reads have names of their own. But a rename puts others in their places without naming them.
        let is_renamed = after.is_named(Relation::View(old));
        let left = had.iter().filter(|(origin, view)| !has.contains_key(origin) && (**view == own || is_renamed));
        let mut lost = Vec::new();
        for (_, &view) in left {
            for table in before.views[&view].materialized.iter().flat_map(|it| self.pasts_at_stake(&it.plan)) {
                let added = has.iter().filter(|(origin, _)| !had.contains_key(origin)).map(|(_, heir)| *heir);
                let heirs = Vec::from_iter(added.filter(|heir| after.forgetful_tables(*heir).any(|it| it == table)));
                let is_covered =
                    is_renamed && heirs.iter().any(|heir| after.covers_as_of(*heir) <= before.covers_as_of(view));
                let is_given_up = view != own && heirs.iter().copied().all(discards) && !shows_table(after, new, table);
                lost.extend((!is_covered && !is_given_up).then_some(table));
            }
        }
        lost
    }

    fn is_made_again(&self, old: ViewId, new: Relation) -> bool {
        let written = |view: &View| (view.definition.next_id, view.sql.clone());
        matches!(new, Relation::View(new) if written(&self.before.views[&old]) == written(&self.after.views[&new]))
    }

    /// The tables whose expired rows count for an earlier plan's result, even after the request.
    fn pasts_at_stake(&self, plan: &Plan) -> Vec<TableId> {
        match (&plan.op, &plan.inputs[..]) {
            (_, []) => self.before.expiring_pasts(plan).filter(|it| self.after.tables.contains_key(it)).collect(),
            (Op::AsOf(_), [facts, right]) if self.is_emptied(facts) => {
                let tables = self.pasts_at_stake(right).into_iter();
                tables.filter(|it| self.before.tables[it].history.is_none()).chain(self.pasts_at_stake(facts)).collect()
            }
            (_, inputs) => inputs.iter().flat_map(|input| self.pasts_at_stake(input)).collect(),
        }
    }

    /// Whether each row of an earlier plan needs one of a table that the request has truncated.
    fn is_emptied(&self, plan: &Plan) -> bool {
        match &plan.op {
            Op::Table(table) => !self.after.tables.contains_key(table) && !self.refilled.contains(table),
            Op::Join(join) if join.kind == JoinKind::Inner => plan.inputs.iter().any(|input| self.is_emptied(input)),
            Op::Join(join) if join.kind != JoinKind::Full => self.is_emptied(&plan.inputs[0]),
            Op::AsOf(_) => self.is_emptied(&plan.inputs[0]),
            _ => !plan.inputs.is_empty() && plan.inputs.iter().all(|input| self.is_emptied(input)),
        }
    }
}

/// Whether a query of the relation reads the table itself, and so none of its past.
fn shows_table(catalog: &Catalog, relation: Relation, table: TableId) -> bool {
    let (mut seen, mut unvisited) = (BTreeSet::new(), vec![relation]);
    while let Some(relation) = unvisited.pop() {
        if let (true, Relation::View(id)) = (seen.insert(relation), relation)
            && catalog.views[&id].materialized.is_none()
        {
            unvisited.extend(&catalog.views[&id].reads);
        }
    }
    seen.contains(&Relation::Table(table))
}

/// The views that a relation is or is computed from, by their origins, which `RESUME` keeps.
fn views_behind(catalog: &Catalog, relation: Relation) -> BTreeMap<ViewId, ViewId> {
    let view = |relation| if let Relation::View(id) = relation { Some((catalog.origin(id), id)) } else { None };
    catalog.relations_behind([relation]).into_iter().filter_map(view).collect()
}
