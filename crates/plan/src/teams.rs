//! The teams that have been split off their pools' first teams. See [`freshet_protocol::team`].

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::{Generation, Name, TableId, TeamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Op, Task, TeamPlan, Width};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Teams {
    /// No first team is listed. The planner removes a team that has no view and no backlog any more.
    pub by_id: BTreeMap<TeamId, Team>,
    /// How many have ever been made.
    pub made: u32,
    /// It has adopted the forks that are named after generations up to this one.
    pub adopted: Generation,
    /// A split or a merge has been taken back, and none begins before this time.
    pub resting_until: Timestamp,
    /// How many threads each pool's workers had when this version was planned.
    pub pool_workers: BTreeMap<Name, usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Team {
    /// It was made for the views over this table of facts, and gets the new ones. A fork has none.
    pub facts: Option<TableId>,
    /// The keyed tables that it has let go of. It can never get them back, so no view that reads one comes to it.
    pub lacks: BTreeSet<TableId>,
    pub phase: TeamPhase,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TeamPhase {
    /// The first team serves its views too, until it has caught up. It is expected to take this share of that team's work.
    Starting {
        share: f32,
    },
    Running,
    /// It serves its views only until its [successor](Teams::successor) has copied them.
    Merging,
}

impl Teams {
    /// How far this version's new nodes in a pool are spread.
    pub fn width(&self, pool: &str) -> Width {
        Width::of_pool(self.pool_workers.get(pool).copied().unwrap_or_default())
    }

    pub fn of_pool(&self, pool: &str) -> impl Iterator<Item = (&TeamId, &Team)> {
        self.by_id.iter().filter(move |(id, _)| id.pool() == pool)
    }

    /// The team whose state a team of the next version begins with: its own, unless that version splits it off.
    pub fn ancestor(&self, team: &TeamId) -> TeamId {
        if team.is_first() || self.by_id.contains_key(team) { team.clone() } else { team.parent() }
    }

    /// The team whose plan a team runs under this catalog: its own, unless it is a fork that only a later catalog adopts.
    pub fn planned_as(&self, team: &TeamId) -> TeamId {
        match team.forked_from() {
            Some((parent, generation)) if generation > self.adopted => self.planned_as(&parent),
            _ => team.clone(),
        }
    }

    /// The team that takes a team's views in a merge.
    pub fn successor(&self, team: &TeamId) -> TeamId {
        let trunk = team.trunk();
        let is_running = self.by_id.get(&trunk).is_some_and(|trunk| trunk.phase == TeamPhase::Running);
        if team.is_fork() && is_running { trunk } else { team.first_of_pool() }
    }

    pub fn is_merging(&self, team: &TeamId) -> bool {
        self.by_id.get(team).is_some_and(|team| team.phase == TeamPhase::Merging)
    }
}

impl TeamPlan {
    /// The tables that its nodes read, during the backfill or after it.
    pub fn tables(&self) -> BTreeSet<TableId> {
        let graphs = self.build.iter().map(|build| &build.graph).chain([&self.graph]);
        let tables = graphs.flat_map(|graph| graph.nodes.values()).filter_map(|node| match node.task {
            Task::Op(Op::Table(table) | Op::Late(table)) => Some(table),
            _ => None,
        });
        tables.collect()
    }
}

impl Catalog {
    /// The one team that counts a table's late rows, and whose samples of it count. It is sent all of the table's input.
    pub fn team_counting(&self, table: TableId) -> TeamId {
        let is_append_only = self.tables.get(&table).is_some_and(|table| table.key.is_none());
        let counts = |(id, team): &(&TeamId, &Team)| {
            is_append_only && team.facts == Some(table) && team.phase == TeamPhase::Running && id.is_in_default_pool()
        };
        self.pools.teams.by_id.iter().find(counts).map(|(id, _)| id.clone()).unwrap_or_default()
    }

    /// The tables whose input is of no use to a team.
    pub fn ignored_by(&self, team: &TeamId) -> BTreeSet<TableId> {
        let read = self.plans.by_team.get(team).map(TeamPlan::tables).unwrap_or_default();
        let split_off = self.pools.teams.by_id.get(team);
        let is_ignored = |table: &TableId| match self.tables[table].key {
            Some(_) => split_off.map_or(!team.is_first(), |team| team.lacks.contains(table)),
            None => !read.contains(table) && self.team_counting(*table) != *team,
        };
        self.tables.keys().copied().filter(is_ignored).collect()
    }
}
