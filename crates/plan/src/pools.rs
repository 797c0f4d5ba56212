//! Which teams of which pools compute which views.

use std::borrow::Cow;
use std::collections::BTreeMap;

use freshet_protocol::gateway::PoolSettings;
use freshet_protocol::{CatalogVersion, Name, TeamId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Move, Teams};

/// The catalog's information about pools. It is empty in a cluster that has only the default team.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pools {
    /// What `ALTER POOL` has set.
    pub settings: BTreeMap<Name, PoolSettings>,
    /// The teams that compute each materialized view. A view that is not listed has been only in the default team since
    /// its creation. The planner derives this from [`crate::Materialized::pools`] when it builds the graphs.
    pub replicas: BTreeMap<ViewId, Vec<Replica>>,
    /// The views that have a [`Purpose::Leaving`] replica.
    pub moves: BTreeMap<ViewId, Move>,
    pub teams: Teams,
}

/// One team's computation of one view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replica {
    pub team: TeamId,
    /// The version whose backfill added the view to the team.
    pub since: CatalogVersion,
    /// The id under which the team stores the view's rows. It is the view's own id, unless the team got the view after
    /// its creation. In that case the team's checkpoints may still hold stale rows under the view's id, so a fresh id
    /// is used.
    pub stored_as: ViewId,
    pub purpose: Purpose,
}

/// Why a team computes a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The view is assigned to the team.
    Serving,
    /// The view has been moved, and the team serves it until the new teams have taken over.
    Leaving,
    /// Other views of the team read the view. Gateways do not ask this team for it.
    Input,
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
}

impl Replica {
    /// The replica of a view that has been only in the default team since its creation.
    pub fn original(view: ViewId, created: CatalogVersion) -> Replica {
        Replica { team: TeamId::default(), since: created, stored_as: view, purpose: Purpose::Serving }
    }
}
