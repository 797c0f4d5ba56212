//! Which pools compute which views.
//!
//! Each pool has a dataflow of its own. [`Catalog::into_pool`] gives the catalog as one pool sees it, so that planning
//! and the workers deal with one set of views and one graph, and need to know nothing of pools.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Name, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Build, Catalog, Graph};

/// All that the catalog says of pools. It is empty in a cluster that uses only the default pool.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pools {
    /// What `ALTER POOL` has set.
    pub settings: BTreeMap<Name, PoolSettings>,
    /// Where materialized views are computed. One that is not listed has been in the default pool alone since its
    /// creation. This follows from [`crate::Materialized::pools`], and is filled in with the graphs.
    pub replicas: BTreeMap<ViewId, Vec<Replica>>,
    /// Of each pool that has views, but for the default pool, whose are [`Catalog::graph`] and [`Catalog::build`].
    pub dataflows: BTreeMap<Name, PoolDataflow>,
    /// After [`Catalog::into_pool`]: the views that only other pools compute.
    #[serde(skip)]
    pub elsewhere: BTreeSet<ViewId>,
}

/// One pool's computation of one view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    pub pool: Name,
    /// The version whose build gave it to the pool.
    pub since: CatalogVersion,
    /// The name under which the pool keeps its rows. It is the view's own id unless the pool got the view later. Then
    /// the pool's checkpoints may still hold older rows under that id, which must not be added to.
    pub stored_as: ViewId,
    pub purpose: Purpose,
}

/// Why a pool computes a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The view names the pool.
    Serving,
    /// The view has been moved, and the pool serves it until the new pools have taken over.
    Leaving,
    /// Other views of the pool read it. Gateways do not ask for it there.
    Input,
}

/// As [`Catalog::graph`] and [`Catalog::build`], for one pool. No two pools' nodes have the same id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PoolDataflow {
    pub graph: Graph,
    pub build: Option<Build>,
}

/// Whether `name` can be that of a pool. A view lists its pools with commas between them.
pub fn is_pool_name(name: &str) -> bool {
    let is_allowed = |letter: char| letter.is_ascii_lowercase() || letter.is_ascii_digit() || "_-".contains(letter);
    (1..=63).contains(&name.len()) && name.chars().all(is_allowed)
}

impl Catalog {
    /// Every computation of a materialized view. There is none of a plain view, or of one that does not exist.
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

    /// The version that started the newest build of any pool.
    pub fn newest_build(&self) -> Option<CatalogVersion> {
        let others = self.pools.dataflows.values().map(|dataflow| &dataflow.build);
        others.chain([&self.build]).flatten().map(|build| build.version).max()
    }

    /// The catalog as one pool sees it: with only the materialized views that it computes, each as if it had been
    /// created when the pool got it, and with the pool's own `graph` and `build`.
    pub fn into_pool(mut self, pool: &str) -> Catalog {
        if pool != DEFAULT_POOL {
            let PoolDataflow { graph, build } = self.pools.dataflows.remove(pool).unwrap_or_default();
            self.graph = graph;
            self.build = build;
        }
        let Pools { replicas, dataflows, elsewhere, .. } = &mut self.pools;
        dataflows.clear();
        self.views.retain(|id, view| {
            let is_here = match replicas.get_mut(id) {
                Some(replicas) => {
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

    /// After [`Catalog::into_pool`]: the name under which the pool keeps a view's rows.
    pub fn stored_as(&self, view: ViewId) -> ViewId {
        self.pools.replicas.get(&view).and_then(|replicas| replicas.first()).map_or(view, |replica| replica.stored_as)
    }
}

impl Replica {
    /// That of a view which has been in the default pool alone since its creation.
    pub fn original(view: ViewId, created: CatalogVersion) -> Replica {
        Replica { pool: DEFAULT_POOL.into(), since: created, stored_as: view, purpose: Purpose::Serving }
    }
}
