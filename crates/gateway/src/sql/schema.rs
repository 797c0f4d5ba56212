//! The catalog as a transaction sees it.
//!
//! A transaction's DDL is tried on a copy of the catalog, which no other session sees, and is applied to the real one only
//! by the commit. Until then the workers know nothing of it: a new table has only the transaction's own rows, and a query
//! of a new materialized view runs that view's plan.

use std::sync::Arc;

use freshet_delivery::Version;
use freshet_plan::{Catalog, Op, Plan, Relation};
use freshet_protocol::ViewId;
use freshet_sql::Statement;

use super::Running;
use crate::Result;

/// What one statement is bound to.
#[derive(Clone)]
pub(super) struct Schema {
    /// What the workers have.
    pub stored: Arc<Version>,
    /// That catalog after the transaction's DDL, if it has any.
    own: Option<Arc<Catalog>>,
    /// Whether that DDL has a `CREATE MATERIALIZED VIEW`.
    makes_views: bool,
}

impl From<Arc<Version>> for Schema {
    fn from(stored: Arc<Version>) -> Schema {
        Schema { stored, own: None, makes_views: false }
    }
}

impl Schema {
    pub fn catalog(&self) -> &Catalog {
        self.own.as_deref().unwrap_or(&self.stored.catalog)
    }

    pub fn is_stored(&self, view: ViewId) -> bool {
        self.stored.catalog.views.contains_key(&view)
    }

    /// Rewrites a plan so that it reads no view that only the transaction has.
    pub fn resolve_views(&self, plan: &mut Plan) {
        let Some(own) = &self.own else { return };
        while let Op::View(id) = plan.op
            && !self.is_stored(id)
        {
            let view = &own.views[&id];
            match self.stored.find(&view.name) {
                // `TRUNCATE` has made it again. Like any view, it shows nothing of the transaction.
                Some(Relation::View(old))
                    if let before = &self.stored.catalog.views[&old]
                        && !self.makes_views
                        && before.materialized.is_some()
                        && (&before.sql, &before.columns) == (&view.sql, &view.columns) =>
                {
                    plan.op = Op::View(old);
                }
                _ => *plan = view.materialized.as_ref().expect("plans read only materialized views").plan.clone(),
            }
        }
        plan.inputs.iter_mut().for_each(|input| self.resolve_views(input));
    }
}

/// The DDL of an open transaction.
pub(super) struct Ddl {
    /// The newest catalog at its first DDL. It sees none of others' later DDL.
    base: Arc<Version>,
    /// Consecutive statements of a request are one run.
    pub runs: Vec<Arc<[Statement]>>,
    /// `base` after the runs. It is made again after an error or a `ROLLBACK TO`, and then has the same ids.
    catalog: Option<Arc<Catalog>>,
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
        self.catalog = Some(running.compute(move || define(Arc::unwrap_or_clone(catalog), &[statements])).await?);
        self.runs.push(run);
        Ok(())
    }

    /// Takes the last run back.
    pub fn pop(&mut self) {
        self.runs.pop();
        self.catalog = None;
    }

    pub async fn schema(&mut self, running: &Running) -> Result<Schema> {
        if self.catalog.is_none() {
            let (base, runs) = (self.base.clone(), self.runs.clone());
            let again = move || define(Catalog { version: base.catalog.version.next(), ..base.catalog.clone() }, &runs);
            self.catalog = Some(running.compute(again).await?);
        }
        let makes_views = self.statements().any(|statement| statement.tag() == "CREATE MATERIALIZED VIEW");
        Ok(Schema { stored: self.base.clone(), own: self.catalog.clone(), makes_views })
    }
}

fn define(mut catalog: Catalog, runs: &[Arc<[Statement]>]) -> Result<Arc<Catalog>> {
    for run in runs {
        freshet_sql::define(&mut catalog, run)?;
    }
    Ok(catalog.into())
}
