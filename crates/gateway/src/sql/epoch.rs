//! Chooses the epoch that a query reads. It has every answered statement, and in it every name stands for what it was bound to.
//! A query that can't have such an epoch waits or fails.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_delivery::{Route, Unreadable, Version};
use freshet_plan::{Catalog, Plan, Relation, cut_name};
use freshet_protocol::gateway::{Keys, Sealed};
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::status::{WorkerState, WorkerStatus};
use freshet_protocol::{DEFAULT_POOL, Epoch};
use freshet_sql::Statement;
use freshet_uplink::Cluster;
use tokio::time::sleep;

use super::Running;
use super::now::has_view_over_now;
use super::select::{patiently, stored_sources};
use super::write::tables_behind;
use crate::rest::reads_now;
use crate::{Error, Gateway, Grant, Kind, Result, copies};

/// A query that has waited this long for the last statement asks the leader whether that wrote anything which it reads.
const UNQUESTIONED_WAIT: Duration = Duration::from_millis(200);

/// What one query reads, and the epochs that will do for it.
pub(super) struct Reading<'a> {
    gateway: &'a Gateway,
    bound: &'a Version,
    pub sources: Vec<Source>,
    /// One for each of the `sources`.
    pub routes: Vec<Route>,
    complete_from: Epoch,
    pub least: Epoch,
    /// Whether it reads `now()`, or fixes that for its transaction.
    pub needs_time: bool,
}

impl Gateway {
    /// For these plans together, which were bound in this version. Fails if they read something that has yet to be copied, or is in doubt.
    pub(super) async fn reading<'a>(
        &'a self,
        bound: &'a Version,
        (plans, grant): (&[&Plan], &Grant),
        least: Epoch,
    ) -> Result<Reading<'a>> {
        let mut complete_from = Epoch(0);
        for plan in plans {
            complete_from =
                complete_from.max(copies::complete_from(bound, plan, |it| grant.row_filter(&bound.catalog, it))?);
        }
        let sources = Vec::from_iter(plans.iter().flat_map(|it| stored_sources(it, bound)).map(|(source, _)| source));
        let is_read = |failure: &Failure| sources.iter().any(|source| source.changes_id() == Some(failure.view));
        if let Some(failure) = self.delivery.disagreements().into_iter().find(is_read) {
            return Err(failure.into());
        }
        let least = if sources.is_empty() { least } else { least.max(bound.since) };
        let needs_time = plans.iter().any(|plan| reads_now(plan));
        let mut reading =
            Reading { gateway: self, bound, sources, routes: Vec::new(), complete_from, least, needs_time };
        reading.route_by(&bound.catalog);
        Ok(reading)
    }
}

impl Reading<'_> {
    pub fn route_by(&mut self, catalog: &Catalog) {
        self.routes = self.sources.iter().map(|it| Route::of(catalog, *it).complete_from(self.complete_from)).collect();
    }

    /// The `pinned` epoch if it can be read, and otherwise the newest. Its time may become the query's `now()`.
    pub async fn epoch(&self, pinned: Option<&Sealed>) -> Result<Sealed> {
        let uplink = &self.gateway.uplink;
        let at = match pinned.map(|at| self.routes.iter().try_for_each(|route| route.readable_at(at)).map(|()| at)) {
            Some(Ok(at)) => {
                patiently(format!("epoch {}", uplink.public(self.least)), self.published(self.least)).await?;
                at.clone()
            }
            Some(Err(Unreadable::Uncopied)) => {
                return Err(Error::conflict(
                    "the transaction's snapshot is from before a table or a column was copied",
                ));
            }
            None | Some(Err(Unreadable::Unborn | Unreadable::Elsewhere | Unreadable::Skipped | Unreadable::Ended)) => {
                let awaited = uplink.public(self.least.max(uplink.last_statement()));
                patiently(format!("epoch {awaited}"), self.present()).await?
            }
        };
        let time = uplink.cluster().current_until(&at);
        Ok(Sealed { time, ..at })
    }

    /// An epoch with all answered statements. If the cluster has rested after it, the gateway must have heard until when.
    /// That is not asked of a view that may fall behind, whose time is its own.
    async fn present(&self) -> Sealed {
        let mut at = self.after_statements().await;
        let keeps_pace = self.routes.iter().all(|route| route.teams().any(|team| team.is_default()));
        while self.needs_time && keeps_pace && at.may_rest {
            let has_rested = |cluster: &Cluster| {
                let has_rested = cluster.has_rested_after(at.epoch);
                (has_rested || cluster.sealed_epoch() > Some(at.epoch)).then_some(has_rested)
            };
            if self.gateway.uplink.until(has_rested).await {
                break;
            }
            at = self.published(at.epoch.next()).await;
        }
        at
    }

    /// A client's next statement may come by another connection of its pool, so those of all connections count.
    async fn after_statements(&self) -> Sealed {
        let uplink = &self.gateway.uplink;
        let last_statement = uplink.last_statement();
        if self.routes.is_empty() {
            // It needs no worker for a later epoch, and must not name one at which a plain view meant something else.
            let least = self.published(self.least).await.epoch.max(self.bound.since);
            let least = if self.needs_time { least.max(last_statement) } else { least };
            return uplink.until(|cluster| cluster.at_or_after(least)).await;
        }
        let after_last_write = async {
            sleep(UNQUESTIONED_WAIT).await;
            Some(self.published(self.least.max(Box::pin(self.last_write()).await?)).await)
        };
        tokio::select! {
            biased;
            at = self.published(self.least.max(last_statement)) => at,
            Some(at) = after_last_write => at,
        }
    }

    /// An epoch after which nothing has changed the result. `None` if time does, or if the leader does not answer.
    async fn last_write(&self) -> Option<Epoch> {
        let (catalog, read) = (&self.bound.catalog, Vec::from_iter(self.sources.iter().map(|it| Relation::from(*it))));
        if self.needs_time || has_view_over_now(catalog, read.clone()) {
            return None;
        }
        let tables = tables_behind(catalog, read.into_iter()).into_iter().map(|table| (table, Keys::Any)).collect();
        self.gateway.uplink.last_write_of_others(tables, rand::random()).await.ok()
    }

    /// An epoch from `least` on that the routes have published. A query without any has the epoch of the default pool, but
    /// does not wait for that pool while it is down.
    async fn published(&self, least: Epoch) -> Sealed {
        let without_workers = self.gateway.uplink.until(|cluster| {
            let is_up = |worker: &WorkerStatus| *worker.pool == *DEFAULT_POOL && worker.state != WorkerState::Down;
            cluster.status().filter(|status| !status.workers.iter().any(is_up))?;
            cluster.at_or_after(least)
        });
        tokio::select! {
            biased;
            readable = self.gateway.delivery.until_readable(&self.routes, least) => readable,
            sealed = without_workers, if self.routes.is_empty() => sealed,
        }
    }

    /// An epoch must not be read under other names, columns or policies than its own. The error has the statement bound again.
    pub async fn check_binding(&self, at: &Sealed, running: &Running) -> Result<()> {
        if at.catalog.version <= self.bound.catalog.version {
            return Ok(());
        }
        let newest = self.gateway.delivery.catalogs().newest().await?;
        let has_other_functions = newest.catalog.functions.changed != self.bound.catalog.functions.changed;
        if has_other_functions && running.statement_to_bind_again().is_some() {
            return Err(Error::new(Kind::NotFound, "undefined_object", "a function has just changed"));
        }
        let changed = changed_relations(self.bound, &newest, running);
        let read = self.sources.iter().map(|source| Relation::from(*source));
        let named =
            running.statement_to_bind_again().into_iter().flat_map(|it| named_relations(&self.bound.catalog, it));
        if changed.is_empty() || !read.chain(named).any(|relation| changed.contains(&relation)) {
            return Ok(());
        }
        Err(Error::new(Kind::NotFound, "undefined_object", "something that the query reads has just changed"))
    }
}

fn relations(catalog: &Catalog) -> impl Iterator<Item = (Relation, &str)> {
    let tables = catalog.tables.iter().map(|(id, table)| (Relation::Table(*id), &*table.name));
    tables.chain(catalog.views.iter().map(|(id, view)| (Relation::View(*id), &*view.name)))
}

/// All that a statement may name, also through plain views. Its plan has neither those nor what the optimizer has left out.
fn named_relations(catalog: &Catalog, statement: &Statement) -> BTreeSet<Relation> {
    let words = BTreeSet::from_iter(statement.words().iter().map(|word| cut_name(word).to_owned()));
    let named = relations(catalog).filter(|(_, name)| words.contains(catalog.split_name(name).1));
    let (mut unvisited, mut found) = (Vec::from_iter(named.map(|(relation, _)| relation)), BTreeSet::new());
    while let Some(relation) = unvisited.pop() {
        if let (true, Relation::View(id)) = (found.insert(relation), relation) {
            let plain = catalog.views.get(&id).filter(|view| view.materialized.is_none());
            unvisited.extend(plain.into_iter().flat_map(|view| &view.reads));
        }
    }
    found
}

/// Those of the `bound` version whose names have not meant the same in all versions up to the `newest`.
fn changed_relations(bound: &Version, newest: &Version, running: &Running) -> BTreeSet<Relation> {
    let (obeys_policies, searches_again) =
        (running.grant().reader().is_some(), running.statement_to_bind_again().is_some());
    let (then, now) = (&bound.catalog, &newest.catalog);
    // Versions are compared, since a name or a policy may have been changed and changed back.
    let history = |catalog: &Catalog, relation: Relation| {
        let named =
            if let Relation::View(id) = relation { catalog.views.get(&id).map(|it| it.definition.named) } else { None };
        catalog.defined_in(relation).map(|it| (it, named, obeys_policies && catalog.derives_from_protected(relation)))
    };
    // A commit reads the keyed tables to which it has just staged more columns. A slice can't be read without all of its own.
    let has_only_grown = |relation: Relation| {
        let Relation::Table(id) = relation else { return false };
        let added = now.tables.get(&id).and_then(|table| table.columns.strip_prefix(&then.tables[&id].columns[..]));
        !obeys_policies && then.tables[&id].key.is_some() && added.is_some_and(|added| !added.is_empty())
    };
    // A namesake in another schema may come first on the search path.
    let new_names = relations(now).filter(|(_, name)| bound.find(name).is_none() && newest.find(name).is_some());
    let new_names = BTreeSet::from_iter(new_names.map(|(_, name)| now.split_name(name).1));
    let has_changed = |&(relation, name): &(Relation, &str)| {
        history(then, relation) != history(now, relation) && !has_only_grown(relation)
            || bound.find(name) != newest.find(name)
            || searches_again && new_names.contains(then.split_name(name).1)
    };
    relations(then).filter(has_changed).map(|(relation, _)| relation).collect()
}
