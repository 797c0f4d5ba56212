//! Which pools compute which views.
//!
//! Each pool has a dataflow of its own. [`Catalog::into_pool`] gives the catalog as one pool sees it, so that planning
//! and the workers deal with one set of views and one graph, and need to know nothing of pools.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Name, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Build, Catalog, Graph, Move};

/// The catalog's information about pools. It is empty in a cluster that uses only the default pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pools {
    /// What `ALTER POOL` has set.
    pub settings: BTreeMap<Name, PoolSettings>,
    /// The pools that compute each materialized view. A view that is not listed has been only in the default pool since
    /// its creation. The planner derives this from [`crate::Materialized::pools`] when it builds the graphs.
    pub replicas: BTreeMap<ViewId, Vec<Replica>>,
    /// The views that have a [`Purpose::Leaving`] replica.
    pub moves: BTreeMap<ViewId, Move>,
    /// The dataflow of each pool that has views. The default pool's is in [`Catalog::graph`] and [`Catalog::build`]
    /// instead.
    pub dataflows: BTreeMap<Name, PoolDataflow>,
    /// After [`Catalog::into_pool`]: the views that only other pools compute.
    #[serde(skip)]
    pub elsewhere: BTreeSet<ViewId>,
    /// Likewise, the views that several pools compute.
    #[serde(skip)]
    pub replicated: BTreeSet<ViewId>,
}

/// One pool's computation of one view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    pub pool: Name,
    /// The version whose backfill added the view to the pool.
    pub since: CatalogVersion,
    /// The id under which the pool stores the view's rows. It is the view's own id, unless the pool got the view after
    /// its creation. In that case the pool's checkpoints may still hold stale rows under the view's id, so a fresh id
    /// is used.
    pub stored_as: ViewId,
    pub purpose: Purpose,
}

/// Why a pool computes a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The view is assigned to the pool.
    Serving,
    /// The view has been moved, and the pool serves it until the new pools have taken over.
    Leaving,
    /// Other views of the pool read the view. Gateways do not ask this pool for it.
    Input,
}

/// One pool's equivalent of [`Catalog::graph`] and [`Catalog::build`]. Node ids are unique across all pools.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolDataflow {
    pub graph: Graph,
    pub build: Option<Build>,
}

/// Whether `name` is a valid name for a pool. Commas are excluded because a view lists its pools with commas between
/// them.
pub fn is_pool_name(name: &str) -> bool {
    let is_allowed = |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit() || "_-".contains(letter);
    (1..=63).contains(&name.len()) && name.chars().all(is_allowed)
}

impl Catalog {
    /// All replicas of a materialized view. A plain view, or one that does not exist, has none.
    pub fn replicas(&self, id: ViewId) -> Cow<'_, [Replica]> {
        match (self.pools.replicas.get(&id), self.views.get(&id)) {
            (Some(replicas), Some(_)) => Cow::Borrowed(replicas),
            (None, Some(view)) if view.materialized.is_some() => Cow::Owned(vec![Replica::original(id, view.created)]),
            _ => Cow::Borrowed(&[]),
        }
    }

    /// The replicas that gateways may ask for a view's rows.
    pub fn serving_replicas(&self, id: ViewId) -> Vec<Replica> {
        self.replicas(id).iter().filter(|replica| replica.purpose != Purpose::Input).cloned().collect()
    }

    /// The version that started the newest backfill of any pool.
    pub fn newest_build(&self) -> Option<CatalogVersion> {
        let others = self.pools.dataflows.values().map(|dataflow| &dataflow.build);
        others.chain([&self.build]).flatten().map(|build| build.version).max()
    }

    /// The newest backfill of a pool, which may have ended.
    pub fn build_in(&self, pool: &str) -> Option<&Build> {
        if pool == DEFAULT_POOL { self.build.as_ref() } else { self.pools.dataflows.get(pool)?.build.as_ref() }
    }

    /// The catalog as one pool sees it. It has the pool's own `graph` and `build`, and only the materialized views that
    /// the pool computes. Each of those appears to have been created when the pool got it.
    pub fn into_pool(mut self, pool: &str) -> Catalog {
        if pool != DEFAULT_POOL {
            let PoolDataflow { graph, build } = self.pools.dataflows.remove(pool).unwrap_or_default();
            self.graph = graph;
            self.build = build;
        }
        let Pools { replicas, dataflows, elsewhere, replicated, .. } = &mut self.pools;
        dataflows.clear();
        self.views.retain(|id, view| {
            let is_here = match replicas.get_mut(id) {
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
        self
    }

    /// The catalog as the first of the pools that serve a view sees it.
    pub fn as_computed(&self, view: ViewId) -> Cow<'_, Catalog> {
        match self.serving_replicas(view).first() {
            Some(replica) if !self.pools.replicas.is_empty() => Cow::Owned(self.clone().into_pool(&replica.pool)),
            _ => Cow::Borrowed(self),
        }
    }

    /// The id under which the pool stores a view's rows. Call this on the result of [`Catalog::into_pool`].
    pub fn stored_as(&self, view: ViewId) -> ViewId {
        self.pools.replicas.get(&view).and_then(|replicas| replicas.first()).map_or(view, |replica| replica.stored_as)
    }
}

impl Replica {
    /// The replica of a view that has been only in the default pool since its creation.
    pub fn original(view: ViewId, created: CatalogVersion) -> Replica {
        Replica { pool: DEFAULT_POOL.into(), since: created, stored_as: view, purpose: Purpose::Serving }
    }
}
