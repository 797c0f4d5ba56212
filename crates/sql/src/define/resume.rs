//! `ALTER .. RESUME`. A view over a retention goes on from what the log has [kept](freshet_protocol::kept) of it, and any
//! other is backfilled again. Neither is done to a view that runs in any pool, nor the first to one that is not named.
//! A view that runs is only built again, beside itself, if it is outdated.
//!
//! The catalog does not know what is stopped, so the caller says that, by id.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{FormerName, Op, Plan, Relation, assigned_pools};
use freshet_protocol::results::Failure;
use freshet_protocol::{Name, TableId, ViewId};

use super::Definer;
use crate::syntax::RelationKind;
use crate::{Condition, Error, Result};

/// The message of the stop with which `RESUME` takes a view out of its fork. Any gateway resumes a view that has it.
pub const BEING_RESUMED: &str = "it was behind in its fork, and is being resumed";

impl Definer<'_> {
    pub(super) fn resume(&mut self, kind: RelationKind, name: &str, cascades: bool) -> Result<bool> {
        let nameless =
            || self.catalog.views.iter().find(|(_, view)| view.name == name).map(|(id, _)| Relation::View(*id));
        let Some(relation) = self.names.get(name).copied().or_else(nameless) else {
            return Err(Condition::UNDEFINED_TABLE.error(format!("{} \"{name}\" does not exist", kind.name())));
        };
        Condition::WRONG_OBJECT_TYPE
            .unless(self.describe(relation).1 == kind, format_args!("\"{name}\" is not a {}", kind.name()))?;
        match relation {
            Relation::Table(table) if self.stops.tables.contains(&table) => {
                self.catalog.resumed.insert(table, self.catalog.version);
                // The table applies its held batches in other epochs than before, so no delta leads across the stop.
                self.catalog.redefined.insert(relation, self.catalog.version);
                self.resumed.insert(table);
            }
            Relation::Table(table) => return Ok(self.renew_indexes(table)),
            Relation::View(view) if cascades => return self.stop_everywhere(view),
            Relation::View(view) if self.is_stopped(view) => {
                self.check_sources(view)?;
                self.check_readers(view)?;
                self.renew(view);
            }
            Relation::View(view) if self.is_stuck(view) => return self.stop_everywhere(view),
            Relation::View(view) => {
                return match self.pools_of(view).into_iter().find(|pool| self.is_stopped_in(view, pool)) {
                    Some(pool) => Err(would_interrupt(
                        name,
                        format!("the pool \"{pool}\" has stopped \"{name}\", which another pool still serves"),
                    )),
                    None => self.rebuild_if_outdated(view),
                };
            }
        }
        Ok(true)
    }

    /// Builds an [outdated](freshet_plan::Catalog::outdated) view and its readers again, unless one of them is stopped. Tells
    /// whether it did. As with a replacement, the caller must see that no [history](Self::history_at_stake) is lost.
    fn rebuild_if_outdated(&mut self, view: ViewId) -> Result<bool> {
        let views = Vec::from_iter([view].into_iter().chain(self.all_readers([Relation::View(view)])));
        let must_stay = |id: &ViewId| self.stops.views.contains_key(id);
        if !self.catalog.is_outdated(view)
            || self.catalog.views[&view].definition.is_nameless
            || views.iter().any(must_stay)
        {
            return Ok(false);
        }
        self.is_rebuilding = true;
        views.into_iter().try_for_each(|id| self.make_again(id))?;
        Ok(true)
    }

    /// The first step of `RESUME CASCADE`. If any pool has stopped the view, all do, and so they stop its readers. The log
    /// then keeps those that are over a retention, and none of them runs any more when it is resumed.
    fn stop_everywhere(&mut self, view: ViewId) -> Result<bool> {
        self.check_sources(view)?;
        let catalog = &*self.catalog;
        let plan_of = |view: &ViewId| catalog.views[view].materialized.as_ref().map(|view| &view.plan);
        let must_be_named =
            |id: &ViewId| *id == view || plan_of(id).is_some_and(|plan| self.forgetful_table(plan).is_some());
        let readers = catalog.with_readers(&[view]);
        self.to_resume = readers.iter().filter(|id| must_be_named(id)).map(|id| catalog.origin(*id)).collect();
        let failure = self.stops.views.get(&view).and_then(|pools| pools.values().next());
        let stuck = Failure::stopped(view, "cpu_limit_exceeded", BEING_RESUMED);
        let failure = failure.or(self.stops.stuck.contains(&view).then_some(&stuck));
        Ok(failure.is_some_and(|failure| self.catalog.left_stopped.insert(view, failure.clone()).is_none()))
    }

    /// Builds the stopped indexes of a running table again, and tells whether there were any.
    fn renew_indexes(&mut self, table: TableId) -> bool {
        let indexes = self.catalog.indexes(Relation::Table(table)).map(|(index, _)| index);
        let stopped: Vec<ViewId> = indexes.filter(|index| self.is_stopped(*index)).collect();
        stopped.iter().for_each(|index| self.renew(*index));
        !stopped.is_empty()
    }

    /// Whether the only team that serves the view is a fork that it keeps behind.
    fn is_stuck(&self, view: ViewId) -> bool {
        self.stops.stuck.contains(&view) && self.catalog.serving_replicas(view).iter().all(|it| it.team.is_fork())
    }

    pub(super) fn is_stopped_in(&self, view: ViewId, pool: &str) -> bool {
        self.stops.views.get(&view).is_some_and(|pools| pools.contains_key(pool))
    }

    /// The pools that a view is assigned to.
    fn pools_of(&self, view: ViewId) -> BTreeSet<Name> {
        self.catalog.views[&view].materialized.iter().flat_map(|view| assigned_pools(&view.pools)).collect()
    }

    /// A pool that serves the view, and has not stopped it.
    fn running_in(&self, view: ViewId) -> Option<Name> {
        let replicas = self.catalog.serving_replicas(view).into_iter().filter(|_| view.0 < self.first_id);
        replicas.map(|replica| Name::from(replica.team.pool())).find(|pool| !self.is_stopped_in(view, pool))
    }

    /// Why the view is stopped, if no pool serves it.
    pub(super) fn failure(&self, view: ViewId) -> Option<&Failure> {
        if view.0 >= self.first_id {
            return self.catalog.left_stopped.get(&view);
        }
        self.stops.views.get(&view)?.values().next().filter(|_| self.running_in(view).is_none())
    }

    pub(super) fn is_stopped(&self, view: ViewId) -> bool {
        self.failure(view).is_some()
    }

    /// A view's readers get new ids with it. One of them may be running in another pool, on that pool's own copy.
    fn check_readers(&self, view: ViewId) -> Result<()> {
        for reader in self.catalog.with_readers(&[view]) {
            if let Some(pool) = self.running_in(reader) {
                let (name, reader) = (&self.catalog.views[&view].name, &self.catalog.views[&reader].name);
                return Err(would_interrupt(
                    name,
                    format!("\"{name}\" is read by \"{reader}\", which the pool \"{pool}\" still serves"),
                ));
            }
        }
        Ok(())
    }

    /// A view can't be resumed while something that it reads is stopped, be it only in one of the view's own pools.
    fn check_sources(&self, view: ViewId) -> Result<()> {
        let mut pools = self.pools_of(view);
        if view.0 < self.first_id {
            pools.extend(self.catalog.replicas(view).iter().map(|replica| replica.team.pool().into()));
        }
        for source in self.catalog.sources_of(view) {
            match source {
                Relation::Table(table) if !self.stops.tables.contains(&table) => {}
                Relation::View(source) if !self.is_stopped(source) => {
                    let Some(pool) = pools.iter().find(|pool| self.is_stopped_in(source, pool)) else { continue };
                    let (reader, name) = (&self.catalog.views[&view].name, &self.catalog.views[&source].name);
                    return Err(Condition::NOT_IN_PREREQUISITE_STATE
                        .error(format!("\"{reader}\" reads \"{name}\", which the pool \"{pool}\" has stopped"))
                        .hint(cascade_hint(name)));
                }
                _ => return Err(self.reads_stopped(view, source)),
            }
        }
        Ok(())
    }

    fn reads_stopped(&self, view: ViewId, source: Relation) -> Error {
        let (reader, (name, kind)) = (&self.catalog.views[&view].name, self.describe(source));
        Condition::NOT_IN_PREREQUISITE_STATE
            .error(format!("\"{reader}\" reads \"{name}\", which is stopped"))
            .hint(format!("First send ALTER {} {name} RESUME, in a request of its own.", kind.name().to_uppercase()))
    }

    /// A table catches up only after the request that resumes it, so a view that this request makes would miss its rows.
    pub(super) fn check_no_new_view_reads_resumed_table(&self) -> Result<()> {
        let new_views = self.catalog.views.range(ViewId(self.first_id)..).filter(|_| !self.resumed.is_empty());
        for (&view, _) in new_views.filter(|(_, view)| view.materialized.is_some()) {
            let sources = self.catalog.sources_of(view);
            if let Some(table) = self.resumed.iter().map(|id| Relation::Table(*id)).find(|it| sources.contains(it)) {
                return Err(self.reads_stopped(view, table));
            }
        }
        Ok(())
    }

    /// Notes that a new view takes the place of an old one, which some pools may have stopped.
    pub(super) fn pass_stops(&mut self, old: ViewId, new: ViewId) {
        let own = self.stops.views.get(&old).map(|pools| pools.keys().cloned().collect());
        if let Some(pools) = self.stopped_before.remove(&old).or(own) {
            self.stopped_before.insert(new, pools);
        }
    }

    /// Gives a view and all its readers new ids, as if they were created now. Views are stopped by id, so the new ones
    /// run. But a reader over a retention is left stopped, with its readers, until it is named itself.
    fn renew(&mut self, named: ViewId) {
        let old_ids = self.catalog.with_readers(&[named]);
        let mut left_stopped = BTreeMap::new();
        for &id in old_ids.iter().filter(|id| **id != named) {
            let Some(materialized) = &self.catalog.views[&id].materialized else { continue };
            if let Some(failure) = self.failure(id).filter(|_| self.forgetful_table(&materialized.plan).is_some()) {
                left_stopped.extend(self.catalog.with_readers(&[id]).into_iter().map(|view| (view, failure.clone())));
            }
        }
        let new_ids: BTreeMap<ViewId, ViewId> = old_ids.into_iter().map(|old| (old, ViewId(self.next_id()))).collect();
        for (old, new) in &new_ids {
            let mut view = self.catalog.views.remove(old).expect("it was just listed");
            let origin = self.catalog.origins.remove(old).or((old.0 < self.first_id).then_some((*old, view.created)));
            self.catalog.origins.extend(origin.filter(|_| view.materialized.is_some()).map(|origin| (*new, origin)));
            view.created = self.catalog.version;
            for read in &mut view.reads {
                if let Relation::View(id) = read {
                    *id = *new_ids.get(id).unwrap_or(id);
                }
            }
            if let Some(materialized) = &mut view.materialized {
                renumber(std::sync::Arc::make_mut(&mut materialized.plan), &new_ids);
                let failure = left_stopped.remove(old).map(|failure| (*new, Failure { view: *new, ..failure }));
                self.catalog.left_stopped.extend(failure);
            }
            if !view.definition.is_nameless {
                view.named_reads().iter().for_each(|read| self.readers.entry(*read).or_default().push(*new));
                self.names.insert(view.name.clone(), Relation::View(*new));
            }
            self.catalog.views.insert(*new, view);
            self.pass_policies(Relation::View(*old), Relation::View(*new));
            self.pass_vacated_names(Relation::View(*old), Relation::View(*new));
            self.pass_stops(*old, *new);
            if self.successors.remove(old) {
                self.successors.insert(*new);
            }
            if old.0 < self.first_id || self.renewed.remove(old) {
                self.renewed.insert(*new);
            }
        }
        for former in self.catalog.former_names.values_mut() {
            if let Some(new) = new_ids.get(&former.view) {
                *former = FormerName { view: *new, named: self.catalog.version };
            }
        }
    }
}

/// Refuses a `RESUME` that would build a running view again. That would end the view's subscriptions.
fn would_interrupt(view: &str, message: String) -> Error {
    Condition::NOT_IN_PREREQUISITE_STATE.error(message).hint(cascade_hint(view))
}

fn cascade_hint(view: &str) -> String {
    format!(
        "ALTER MATERIALIZED VIEW {view} RESUME CASCADE stops that view and its readers in all pools, and resumes them. \
         They lose no rows, but their subscriptions end."
    )
}

pub(super) fn renumber(plan: &mut Plan, new_ids: &BTreeMap<ViewId, ViewId>) {
    if let Op::View(id) = &mut plan.op {
        *id = *new_ids.get(id).unwrap_or(id);
    }
    for input in &mut plan.inputs {
        renumber(input, new_ids);
    }
}
