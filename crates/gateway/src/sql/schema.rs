//! The catalog as a transaction sees it.
//!
//! A transaction's DDL is tried on a copy of the catalog, which no other session sees, and is applied to the real one only
//! by the commit. Until then the workers know nothing of it: a new table has only the transaction's own rows, and a query
//! of a new materialized view runs that view's plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_delivery::Version;
use freshet_plan::{Catalog, GivenUp, Op, Plan, Relation};
use freshet_protocol::{CatalogVersion, TableId, ViewId};
use freshet_sql::{Defined, Statement, abandon_swap};

use super::Running;
use super::commit::conflict;
use crate::{Result, copies};

/// What one statement is bound to.
#[derive(Clone)]
pub(super) struct Schema {
    /// What the workers have.
    pub stored: Arc<Version>,
    /// That catalog after the transaction's DDL, if it has any.
    own: Option<Arc<OwnCatalog>>,
}

#[derive(Clone)]
struct OwnCatalog {
    catalog: Catalog,
    /// As [`Defined::predecessors`], over all of the transaction's DDL.
    predecessors: BTreeMap<ViewId, ViewId>,
}

impl OwnCatalog {
    /// What other requests have only staged is not there for a transaction. Its commit waits for them if it must.
    fn new(mut catalog: Catalog) -> OwnCatalog {
        while let Some(request) = catalog.pending.last().map(|it| it.version) {
            abandon_swap(&mut catalog, request, GivenUp::Request(String::new()));
        }
        OwnCatalog { catalog, predecessors: BTreeMap::new() }
    }
}

impl From<Arc<Version>> for Schema {
    fn from(stored: Arc<Version>) -> Schema {
        Schema { stored, own: None }
    }
}

impl Schema {
    pub fn catalog(&self) -> &Catalog {
        self.own.as_ref().map_or(&self.stored.catalog, |own| &own.catalog)
    }

    pub fn is_stored(&self, view: ViewId) -> bool {
        self.stored.catalog.views.contains_key(&view)
    }

    /// Whether the transaction has dropped or truncated this stored table, or has dropped one of its columns.
    pub fn discards(&self, id: TableId) -> bool {
        !self.stored.catalog.is_staged(Relation::Table(id))
            && self.catalog().tables.get(&id).is_none_or(|table| {
                self.stored.catalog.tables[&id].live_columns().any(|(at, _)| table.columns[at].name.is_empty())
            })
    }

    /// Fails if the plan reads something that the transaction's DDL leaves to a copy, which begins only with the commit.
    pub fn check_copied(&self, plan: &Plan) -> Result<()> {
        self.own.as_ref().map_or(Ok(()), |own| copies::complete_since(&own.catalog, plan).map(drop))
    }

    /// Rewrites a plan so that it reads no view that only the transaction has.
    pub fn resolve_views(&self, plan: &mut Plan) {
        let Some(own) = &self.own else { return };
        while let Op::View(id) = plan.op
            && !self.is_stored(id)
        {
            match self.shown_for(own, id) {
                Some(stored) => plan.op = Op::View(stored),
                None => {
                    let view = own.catalog.views[&id].materialized.as_ref();
                    *plan = view.expect("plans read only materialized views").plan.as_ref().clone();
                }
            }
        }
        plan.inputs.iter_mut().for_each(|input| self.resolve_views(input));
    }

    /// The stored view whose rows this one shows, if it was only made again, as by `TRUNCATE`. Like any view, it then shows
    /// nothing of the transaction.
    fn shown_for(&self, own: &OwnCatalog, id: ViewId) -> Option<ViewId> {
        let stored = &self.stored.catalog;
        let with_same_query = |id: ViewId| {
            let (origin, view) = (own.predecessors.get(&id)?, &own.catalog.views[&id]);
            let mut named = stored.views.iter().filter(|(old, _)| stored.is_named(Relation::View(**old)));
            let (old, before) = named.find(|(old, _)| stored.origin(**old) == *origin)?;
            // A rename changes the text of a query, but not when it was written.
            let is_same = view.definition.next_id < stored.next_id || view.sql == before.sql;
            let has_same_shape = (&view.columns, view.materialized.is_some(), &view.definition.time_zone)
                == (&before.columns, before.materialized.is_some(), &before.definition.time_zone);
            let has_same_body = |id| own.catalog.functions.all.get(id) == stored.functions.all.get(id);
            (is_same
                && view.definition.calls.iter().all(has_same_body)
                && has_same_shape
                && view.definition.next_id == before.definition.next_id)
                .then_some(*old)
        };
        let is_rewritten =
            |it| matches!(it, Relation::View(id) if !self.is_stored(id) && with_same_query(id).is_none());
        with_same_query(id)
            .filter(|_| !own.catalog.relations_behind([Relation::View(id)]).into_iter().any(is_rewritten))
    }
}

/// The DDL of an open transaction.
pub(super) struct Ddl {
    /// The newest catalog at its first DDL. It sees none of others' later DDL.
    base: Arc<Version>,
    /// Consecutive statements of a request are one run.
    pub runs: Vec<Arc<[Statement]>>,
    /// `base` after the runs. It is made again after an error or a `ROLLBACK TO`, and then has the same ids.
    catalog: Option<Arc<OwnCatalog>>,
}

impl Ddl {
    pub fn new(base: Arc<Version>) -> Ddl {
        Ddl { base, runs: Vec::new(), catalog: None }
    }

    pub fn statements(&self) -> impl Iterator<Item = &Statement> {
        self.runs.iter().flat_map(|run| run.iter())
    }

    /// Adds statements, unless they are invalid.
    pub async fn push(&mut self, running: &Running, run: Arc<[Statement]>) -> Result<()> {
        self.schema(running).await?;
        let (catalog, statements) = (self.catalog.take().expect("it was just made"), run.clone());
        let base = self.base.clone();
        self.catalog =
            Some(running.compute(move || define(&base.catalog, Arc::unwrap_or_clone(catalog), &[statements])).await?);
        self.runs.push(run);
        Ok(())
    }

    /// Takes the last run back.
    pub fn pop(&mut self) {
        self.runs.pop();
        self.catalog = None;
    }

    pub async fn schema(&mut self, running: &Running) -> Result<Schema> {
        running.stay_with_catalog();
        if self.catalog.is_none() {
            let (base, runs) = (self.base.clone(), self.runs.clone());
            let again = move || {
                let catalog = Catalog { version: base.catalog.version.next(), ..base.catalog.clone() };
                define(&base.catalog, OwnCatalog::new(catalog), &runs)
            };
            self.catalog = Some(running.compute(again).await?);
        }
        Ok(Schema { stored: self.base.clone(), own: self.catalog.clone() })
    }
}

/// The relations that a transaction's DDL has affected in its own catalog. The commit binds that DDL's names again, and
/// must not reach any others by them.
pub(super) struct Scope {
    base: CatalogVersion,
    runs: Vec<Arc<[Statement]>>,
    affected: BTreeSet<Relation>,
}

impl Scope {
    pub fn of(ddl: &Ddl, schema: &Schema) -> Scope {
        let base = &schema.stored.catalog;
        let affected = affected(base, schema.catalog()).map(|(relation, _)| relation).collect();
        Scope { base: base.version, runs: ddl.runs.clone(), affected }
    }

    /// `draft` is the newest catalog, with the number of its successor.
    pub fn check(&self, draft: &Catalog) -> Result<()> {
        if draft.version == self.base.next() {
            return Ok(());
        }
        let after = define(draft, OwnCatalog::new(draft.clone()), &self.runs)?;
        let Some((_, name)) = affected(draft, &after.catalog).find(|(it, _)| !self.affected.contains(it)) else {
            return Ok(());
        };
        Err(conflict(&format!("others have made, renamed or replaced \"{name}\", which its DDL would now change")))
    }
}

/// The tables that are gone or altered, and the views that are gone or renamed, each with its old name. A view is given
/// by its origin, which a replan keeps.
fn affected<'a>(before: &'a Catalog, after: &'a Catalog) -> impl Iterator<Item = (Relation, &'a String)> {
    let tables = before
        .tables
        .iter()
        .filter(|(id, table)| !before.is_staged(Relation::Table(**id)) && after.tables.get(id) != Some(table));
    let views = before.views.iter().filter(|(id, view)| {
        !view.definition.is_automatic
            && !before.is_staged(Relation::View(**id))
            && after.views.get(id).is_none_or(|it| it.name != view.name)
    });
    let views = views.map(|(id, view)| (Relation::View(before.origin(*id)), &view.name));
    tables.map(|(id, table)| (Relation::Table(*id), &table.name)).chain(views)
}

fn define(base: &Catalog, mut own: OwnCatalog, runs: &[Arc<[Statement]>]) -> Result<Arc<OwnCatalog>> {
    for run in runs {
        for (view, old) in Defined::without_staging(&mut own.catalog, run)?.predecessors {
            own.predecessors.insert(view, own.predecessors.get(&old).copied().unwrap_or(old));
        }
    }
    copies::note_copies(base, &mut own.catalog);
    Ok(own.into())
}
