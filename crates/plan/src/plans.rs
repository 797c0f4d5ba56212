//! How each team computes its views: the part of the catalog that the planner derives from the definitions.
//!
//! Every team has a plan of its own, and the default team's is like any other. A [`TeamCatalog`] is the catalog as one
//! team sees it, so that the planner and the workers deal with one set of views and one graph, and know nothing of teams.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use freshet_protocol::kept::KeptId;
use freshet_protocol::results::{Failure, Source};
use freshet_protocol::stop::StoppedTable;
use freshet_protocol::{CatalogVersion, DEFAULT_TEAM, TableId, TeamId, Timestamp, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Graph, NodeId, Op, Task};

/// The plans of all teams.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plans {
    /// A team that is not listed computes nothing.
    pub by_team: BTreeMap<TeamId, TeamPlan>,
    /// The next node gets this id. Ids are unique across all teams, and are never used again.
    pub next_node: NodeId,
}

/// The stored form of [`TeamCatalog::graph`] and [`TeamCatalog::build`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TeamPlan {
    pub graph: Graph,
    pub build: Option<Build>,
}

/// The catalog as one team sees it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TeamCatalog {
    /// It has no plans, and of the materialized views only those that the team computes. Each of those appears to have
    /// been created when the team got it.
    pub definitions: Catalog,
    /// The team's dataflow, as it runs once the newest backfill has ended.
    pub graph: Graph,
    /// The team's newest backfill, which may have ended already.
    pub build: Option<Build>,
    /// The views that only other teams compute.
    pub elsewhere: BTreeSet<ViewId>,
    /// The views that several teams compute.
    pub replicated: BTreeSet<ViewId>,
    /// The tables whose input the team is not sent. It keeps no state of those that are keyed.
    pub ignored: BTreeSet<TableId>,
    /// The tables whose late rows another team of its pool counts.
    pub uncounted: BTreeSet<TableId>,
    /// The team is a fork that this version has yet to adopt, so these are its parent's views.
    pub is_parents: bool,
}

/// A backfill: the period in which new operators are fed the rows that arrived before they existed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Build {
    pub version: CatalogVersion,
    /// The dataflow to run until the backfill ends: the older views as they were, and the new ones on nodes of their
    /// own. At the end, each node that is also in [`TeamCatalog::graph`] keeps its state, although its inputs may be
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
    /// The version that started the newest backfill of any team.
    pub fn newest_build(&self) -> Option<CatalogVersion> {
        self.by_team.values().flat_map(|plan| &plan.build).map(|build| build.version).max()
    }

    /// The newest backfill of a team, which may have ended.
    pub fn build_in(&self, team: &TeamId) -> Option<&Build> {
        self.by_team.get(team)?.build.as_ref()
    }
}

impl Catalog {
    pub fn into_team(mut self, team: &TeamId) -> TeamCatalog {
        let uncounted = self.tables.keys().copied().filter(|table| self.team_counting(*table) != *team).collect();
        let planned_as = self.pools.teams.planned_as(team);
        self.sinks.keep_those_of(&planned_as);
        let (is_parents, team) = (planned_as != *team, &planned_as);
        let ignored = self.ignored_by(team);
        let Plans { mut by_team, next_node } = std::mem::take(&mut self.plans);
        let TeamPlan { mut graph, build } = by_team.remove(team).unwrap_or_default();
        graph.next = next_node;
        let (mut elsewhere, mut replicated) = (BTreeSet::new(), BTreeSet::new());
        self.views.retain(|id, view| {
            let is_here = match self.pools.replicas.get_mut(id) {
                Some(replicas) => {
                    replicated.extend((replicas.len() > 1).then_some(*id));
                    replicas.retain(|replica| replica.team == *team);
                    if let Some(replica) = replicas.first().filter(|replica| replica.since != view.created) {
                        // What the view covers does not depend on when the team got it.
                        self.origins.entry(*id).or_insert((*id, view.created));
                        view.created = replica.since;
                    }
                    !replicas.is_empty()
                }
                None => team.is_default() || view.materialized.is_none(),
            };
            if !is_here {
                elsewhere.insert(*id);
            }
            is_here
        });
        TeamCatalog { definitions: self, graph, build, elsewhere, replicated, ignored, uncounted, is_parents }
    }

    /// The catalog as the first of the teams that serve a view sees it.
    pub fn as_computed(&self, view: ViewId) -> TeamCatalog {
        self.clone().into_team(self.serving_replicas(view).first().map_or(&DEFAULT_TEAM, |replica| &replica.team))
    }
}

impl TeamCatalog {
    /// These definitions, before anything has been planned for them.
    pub fn unplanned(definitions: Catalog) -> TeamCatalog {
        TeamCatalog { definitions, ..TeamCatalog::default() }
    }

    /// The catalog of a cluster that has only this team, as its default one.
    pub fn into_cluster(self) -> Catalog {
        let (next_node, plan) = (self.graph.next, TeamPlan { graph: self.graph, build: self.build });
        Catalog { plans: Plans { by_team: [(TeamId::default(), plan)].into(), next_node }, ..self.definitions }
    }

    /// The id under which the team stores a view's rows.
    pub fn stored_as(&self, view: ViewId) -> ViewId {
        self.pools.replicas.get(&view).and_then(|replicas| replicas.first()).map_or(view, |replica| replica.stored_as)
    }

    /// The views that are stopped, each with the reason: the views that the team has stopped, the views that have
    /// missed input of a stopped table, and all readers of either.
    pub fn stopped_views(&self, views: &[Failure], tables: &[StoppedTable]) -> BTreeMap<ViewId, Failure> {
        self.stopped_among(views, tables, |id| {
            self.views.get(&id).filter(|view| view.materialized.is_some()).map(|view| view.created)
        })
    }
}

impl Deref for TeamCatalog {
    type Target = Catalog;

    fn deref(&self) -> &Catalog {
        &self.definitions
    }
}

impl DerefMut for TeamCatalog {
    fn deref_mut(&mut self) -> &mut Catalog {
        &mut self.definitions
    }
}
