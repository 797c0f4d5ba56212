//! How each pool computes its views: the part of the catalog that the planner derives from the definitions.
//!
//! Every pool has a plan of its own, and the default pool's is like any other. A [`PoolCatalog`] is the catalog as one
//! pool sees it, so that the planner and the workers deal with one set of views and one graph, and know nothing of pools.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use freshet_protocol::kept::KeptId;
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Name, TableId, Timestamp, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Graph, NodeId, Op, Task};

/// The plans of all pools.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plans {
    /// A pool that is not listed computes nothing.
    pub by_pool: BTreeMap<Name, PoolPlan>,
    /// The next node gets this id. Ids are unique across all pools, and are never used again.
    pub next_node: NodeId,
}

/// The stored form of [`PoolCatalog::graph`] and [`PoolCatalog::build`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolPlan {
    pub graph: Graph,
    pub build: Option<Build>,
}

/// The catalog as one pool sees it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PoolCatalog {
    /// It has no plans, and of the materialized views only those that the pool computes. Each of those appears to have
    /// been created when the pool got it.
    pub definitions: Catalog,
    /// The pool's dataflow, as it runs once the newest backfill has ended.
    pub graph: Graph,
    /// The pool's newest backfill, which may have ended already.
    pub build: Option<Build>,
    /// The views that only other pools compute.
    pub elsewhere: BTreeSet<ViewId>,
    /// The views that several pools compute.
    pub replicated: BTreeSet<ViewId>,
}

/// A backfill: the period in which new operators are fed the rows that arrived before they existed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub version: CatalogVersion,
    /// The dataflow to run until the backfill ends: the older views as they were, and the new ones on nodes of their
    /// own. At the end, each node that is also in [`PoolCatalog::graph`] keeps its state, although its inputs may be
    /// switched to older nodes that by then have the same contents. All other nodes are dropped.
    pub graph: Graph,
    pub seeds: Vec<Seed>,
}

/// How a backfill continues views that were stopped, from what the log has [kept](freshet_protocol::kept) of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seed {
    /// The checkpoint to copy state from. Without one, only `logs` is set.
    pub kept: Option<KeptId>,
    /// The views' nodes in that checkpoint, each with the node that takes over its state and its errors.
    pub nodes: BTreeMap<NodeId, NodeId>,
    /// The ids under which the checkpoint stores the views' rows, each with the view's present id.
    pub views: Vec<(ViewId, ViewId)>,
    /// The gates of keyed tables and views, each with the name of that relation in the checkpoint. Such a gate gets the old
    /// rows as its state, and yields only how the present ones differ.
    pub relations: BTreeMap<NodeId, Source>,
    /// The gates of append-only tables and of their late rows. Each yields the input that was sealed after this time.
    pub logs: BTreeMap<NodeId, Timestamp>,
}

impl Build {
    /// Whether any view reads this table during the backfill.
    pub fn reads(&self, table: TableId) -> bool {
        let reads = |task: &Task| matches!(task, Task::Op(Op::Table(read) | Op::Late(read)) if *read == table);
        self.graph.nodes.values().any(|node| reads(&node.task))
    }
}

impl Plans {
    /// The version that started the newest backfill of any pool.
    pub fn newest_build(&self) -> Option<CatalogVersion> {
        self.by_pool.values().flat_map(|plan| &plan.build).map(|build| build.version).max()
    }

    /// The newest backfill of a pool, which may have ended.
    pub fn build_in(&self, pool: &str) -> Option<&Build> {
        self.by_pool.get(pool)?.build.as_ref()
    }
}

impl Catalog {
    pub fn into_pool(mut self, pool: &str) -> PoolCatalog {
        let Plans { mut by_pool, next_node } = std::mem::take(&mut self.plans);
        let PoolPlan { mut graph, build } = by_pool.remove(pool).unwrap_or_default();
        graph.next = next_node;
        self.sinks.by_name.retain(|_, sink| *sink.pool == *pool);
        let (mut elsewhere, mut replicated) = (BTreeSet::new(), BTreeSet::new());
        self.views.retain(|id, view| {
            let is_here = match self.pools.replicas.get_mut(id) {
                Some(replicas) => {
                    replicated.extend((replicas.len() > 1).then_some(*id));
                    replicas.retain(|replica| *replica.pool == *pool);
                    view.created = replicas.first().map_or(view.created, |replica| replica.since);
                    !replicas.is_empty()
                }
                None => pool == DEFAULT_POOL || view.materialized.is_none(),
            };
            if !is_here {
                elsewhere.insert(*id);
            }
            is_here
        });
        PoolCatalog { definitions: self, graph, build, elsewhere, replicated }
    }

    /// The catalog as the first of the pools that serve a view sees it.
    pub fn as_computed(&self, view: ViewId) -> PoolCatalog {
        self.clone().into_pool(self.serving_replicas(view).first().map_or(DEFAULT_POOL, |replica| &replica.pool))
    }
}

impl PoolCatalog {
    /// These definitions, before anything has been planned for them.
    pub fn unplanned(definitions: Catalog) -> PoolCatalog {
        PoolCatalog { definitions, ..PoolCatalog::default() }
    }

    /// The catalog of a cluster that has only this pool, as its default one.
    pub fn into_cluster(self) -> Catalog {
        let (next_node, plan) = (self.graph.next, PoolPlan { graph: self.graph, build: self.build });
        Catalog { plans: Plans { by_pool: [(DEFAULT_POOL.into(), plan)].into(), next_node }, ..self.definitions }
    }

    /// The id under which the pool stores a view's rows.
    pub fn stored_as(&self, view: ViewId) -> ViewId {
        self.pools.replicas.get(&view).and_then(|replicas| replicas.first()).map_or(view, |replica| replica.stored_as)
    }

    /// The views that are stopped, each with the reason: the views that the pool has stopped, the views that have
    /// missed input of a stopped table, and all readers of either.
    pub fn stopped_views(&self, views: &[Failure], tables: &[StoppedTable]) -> BTreeMap<ViewId, Failure> {
        self.stopped_among(views, tables, |id| {
            self.views.get(&id).filter(|view| view.materialized.is_some()).map(|view| view.created)
        })
    }
}

impl Deref for PoolCatalog {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.definitions
    }
}

impl DerefMut for PoolCatalog {
    fn deref_mut(&mut self) -> &mut Catalog {
        &mut self.definitions
    }
}
