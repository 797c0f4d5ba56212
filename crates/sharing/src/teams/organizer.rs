//! Decides when a pool's teams are split and merged. Every gateway has an [`Organizer`], and the first to act wins.
//!
//! A table's *weight* is the share of the pool's load that the views take which have it as their facts. While the pool is
//! busy, each team has the load that the leader has measured. Within a team, and in an idle pool, the weight is guessed from
//! the number of those views times the rows that the table has ever had. The leader's planner gives the teams their workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_plan::{Catalog, Purpose, Relation, Replica, Team, TeamPhase};
use freshet_protocol::results::Failure;
use freshet_protocol::status::{ClusterState, Status, TeamStatus, WorkerState, WorkerStatus};
use freshet_protocol::team::{SettledSize, replica_workers_min};
use freshet_protocol::{CatalogVersion, Name, TableId, TeamId, Timestamp, ViewId};

use super::facts::Facts;
use super::forks::ForkWatch;
use super::placing::has_sink;

/// A pool with fewer workers makes no teams, and one with under half as many becomes one team again.
pub const TEAMS_FROM_WORKERS: usize = 20;
/// If most workers have so many threads, two thirds as many make teams, since an event costs more with each core of its team.
const LARGE_THREADS: u16 = 4;
/// A pool has no more teams than this, and no more than this many for each [`TEAMS_FROM_WORKERS`] workers.
const TEAMS_MAX: usize = 12;
const TEAMS_AT_FIRST: usize = 5;
/// Every table counts as having so many more rows. Views on empty tables are thus divided by their numbers, before the load comes.
const PRESUMED_ROWS: f64 = 1e6;
/// A team keeps its copy of a keyed table that it has no use for yet, unless that has had more rows than this.
const SPARE_ROWS_MAX: u64 = 1_000_000;
/// A table gets a team if its weight would keep the smallest team this busy, relative to the others.
const SPLIT_ABOVE: f64 = 0.75;
/// It loses the team below this, if the measured load agrees.
const MERGE_BELOW: f64 = 0.25;
/// Or if there is no room for another team, and a table without one is this many times as heavy.
const DISPLACING_FACTOR: f64 = 2.0;
/// A split must have been due for this long, so that a run of DDL or of joins ends first.
const SPLIT_PATIENCE: Duration = Duration::from_secs(1);
/// A pool that is at work and has teams already gets another only if that has been due for this long.
const BUSY_SPLIT_PATIENCE: Duration = Duration::from_secs(30);
/// A load that has only just begun shows in this lag, before it does in any strain.
const BUSY_LAG_MS: u64 = 500;
/// The teams' measured loads say something once one has this strain. Above the second, a split waits for no joiner to settle.
const STRAIN_TO_MEASURE: f32 = 0.3;
const STRAIN_TO_HURRY: f32 = 0.75;
/// A merge must have been due for this long, since lost workers often come back.
const MERGE_PATIENCE: Duration = Duration::from_secs(60);
/// Or for this long, if the pool has under half of the workers that teams need.
const SHRUNK_PATIENCE: Duration = Duration::from_secs(10);
/// A team keeps a busy keyed table that it does not use for this long, since views are often made just after a bulk load.
const UNBURDEN_PATIENCE: Duration = Duration::from_secs(30);
/// After a split or a merge has been taken back.
const REST: Duration = Duration::from_secs(600);

/// A change of one pool's teams.
#[derive(Clone, Debug, PartialEq)]
pub struct Regrouping {
    /// The catalog that it was worked out for.
    base: CatalogVersion,
    pool: Name,
    step: Step,
    resting_until: Timestamp,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// Each new team, with the views that it is to serve.
    Split(Vec<(Team, Vec<ViewId>)>),
    /// The views that the teams have `stopped` stay stopped.
    Merge { teams: Vec<TeamId>, stopped: Vec<Failure> },
    /// Their successors could not take the views of these teams, so they keep them.
    CancelMerge(Vec<TeamId>),
    /// Each of these teams lets go of these keyed tables, which have become busy and which it does not use.
    Unburden(Vec<(TeamId, BTreeSet<TableId>)>),
}

impl Regrouping {
    /// Changes the draft of the next catalog, and says so, unless another change has come first.
    pub fn apply(&self, catalog: &mut Catalog) -> bool {
        if catalog.version != self.base.next() {
            return false;
        }
        let first = TeamId::first(&self.pool);
        catalog.pools.teams.resting_until = self.resting_until;
        let set_phase = |catalog: &mut Catalog, teams: &[TeamId], phase| {
            for team in teams {
                catalog.pools.teams.by_id.get_mut(team).expect("it is of this catalog").phase = phase;
            }
        };
        match &self.step {
            Step::Split(teams) => {
                for (team, views) in teams {
                    catalog.pools.teams.made += 1;
                    let id = TeamId::numbered(&self.pool, catalog.pools.teams.made);
                    for view in views {
                        let mut replicas = catalog.replicas(*view).into_owned();
                        let old = replicas.iter_mut().find(|it| it.team == first).expect("the first team serves it");
                        let new = Replica { team: id.clone(), ..*old };
                        old.purpose = Purpose::Leaving;
                        replicas.push(new);
                        catalog.pools.replicas.insert(*view, replicas);
                    }
                    catalog.pools.teams.by_id.insert(id, team.clone());
                }
            }
            Step::Merge { teams, stopped } => {
                set_phase(catalog, teams, TeamPhase::Merging);
                catalog.left_stopped.extend(stopped.iter().map(|failure| (failure.view, failure.clone())));
            }
            Step::Unburden(teams) => {
                for (team, tables) in teams {
                    catalog.pools.teams.by_id.get_mut(team).expect("it is of this catalog").lacks.extend(tables);
                }
            }
            Step::CancelMerge(teams) => {
                set_phase(catalog, teams, TeamPhase::Running);
                for replicas in catalog.pools.replicas.values_mut() {
                    let is_leaving = |it: &&mut Replica| it.purpose == Purpose::Leaving && teams.contains(&it.team);
                    if let Some(old) = replicas.iter_mut().find(is_leaving) {
                        old.purpose = Purpose::Serving;
                        let successor = catalog.pools.teams.successor(&old.team);
                        replicas.retain(|replica| replica.team != successor);
                    }
                }
            }
        }
        true
    }
}

impl std::fmt::Display for Regrouping {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (verb, count) = match &self.step {
            Step::Split(teams) => ("splitting off", teams.len()),
            Step::Merge { teams, .. } => ("merging", teams.len()),
            Step::Unburden(teams) => ("dropping unused keyed tables from", teams.len()),
            Step::CancelMerge(teams) => ("giving up the merge of", teams.len()),
        };
        write!(f, "{verb} {count} of the teams of the pool {}", self.pool)
    }
}

/// Watches the pools, and proposes a [`Regrouping`] once it has been due for long enough.
#[derive(Clone)]
pub struct Organizer {
    /// It is [`TEAMS_FROM_WORKERS`], except in tests.
    from_workers: usize,
    /// By pool: how long the change that is due must wait, and since when it has.
    due: BTreeMap<Name, (Duration, Timestamp)>,
    /// By pool. A new catalog may have its teams at once, so it begins these anew.
    sizes: BTreeMap<Name, SettledSize>,
    /// The catalog and the time of the last review.
    version: CatalogVersion,
    reviewed: Timestamp,
    forks: ForkWatch,
}

impl Organizer {
    pub fn new(from_workers: usize) -> Organizer {
        let (due, sizes, version, reviewed, forks) = Default::default();
        Organizer { from_workers, due, sizes, version, reviewed, forks }
    }

    /// A quick test that spares small clusters the [review](Self::review).
    pub fn is_needed(&self, status: &Status) -> bool {
        !self.due.is_empty()
            || 2 * status.workers.len() >= self.from_workers
            || status.teams.iter().any(|team| !team.name.is_first())
    }

    /// Whether some pool is about to split teams off, or is doing so.
    pub fn is_splitting(&self, now: Timestamp, catalog: &Catalog, status: &Status) -> bool {
        status.teams.iter().filter(|team| team.name.is_first()).any(|first| {
            let pool = Pool::new(catalog, status, first, self.from_workers);
            let is_split = |(step, _): (Step, _)| matches!(step, Step::Split(_)) && pool.is_ready_for(&step);
            // Large workers may serve several teams for good.
            let is_shedding_workers = pool.workers.iter().any(|worker| worker.teams.len() > 1)
                && pool.size >= pool.splits_from()
                && pool.statuses().any(|team| team.state == ClusterState::Rebalancing)
                || pool.statuses().any(|team| team.is_in_transit);
            now >= catalog.pools.teams.resting_until && pool.due_step().is_some_and(is_split)
                || pool.teams().any(|(_, team)| matches!(team.phase, TeamPhase::Starting { .. }) || is_shedding_workers)
        })
    }

    pub fn review(&mut self, now: Timestamp, catalog: &Catalog, status: &Status) -> Option<Regrouping> {
        let (before, resting_until) = (std::mem::take(&mut self.due), catalog.pools.teams.resting_until);
        let (mut chosen, is_new_catalog) =
            (None, std::mem::replace(&mut self.version, catalog.version) != catalog.version);
        let elapsed = now.since(std::mem::replace(&mut self.reviewed, now));
        self.sizes.retain(|_, _| !is_new_catalog);
        let cheap_forks = self.forks.review(now, catalog, status);
        for first in status.teams.iter().filter(|team| team.name.is_first()) {
            let mut pool = Pool::new(catalog, status, first, self.from_workers);
            let name = Name::from(pool.name);
            self.sizes.retain(|other, _| *other != name || pool.size >= pool.splits_from());
            let settled_size = self.sizes.entry(name.clone()).or_default().follow(pool.size, elapsed);
            pool.settled_size = if first.strain > STRAIN_TO_HURRY { pool.size } else { settled_size };
            let regrouping =
                |step, resting_until| Regrouping { base: catalog.version, pool: name.clone(), step, resting_until };
            if let Some(step) = pool.take_back() {
                return Some(regrouping(step, now + REST));
            }
            if let Some(step) = pool.merge_forks(&cheap_forks).filter(|_| now >= resting_until) {
                return Some(regrouping(step, resting_until));
            }
            let Some((step, patience)) = pool.due_step() else { continue };
            let starts_anew = is_new_catalog && matches!(step, Step::Split(_));
            let since = before
                .get(&name)
                .filter(|(waited_for, _)| *waited_for == patience && !starts_anew)
                .map_or(now, |it| it.1);
            if now.since(since) >= patience && now >= resting_until && pool.is_ready_for(&step) {
                chosen = Some(regrouping(step, resting_until));
            }
            self.due.insert(name, (patience, since));
        }
        chosen
    }
}

/// One pool, as a catalog and a status describe it.
#[derive(Clone)]
struct Pool<'a> {
    name: &'a str,
    catalog: &'a Catalog,
    status: &'a Status,
    first: &'a TeamStatus,
    /// Those that are running, and mean to stay.
    workers: Vec<&'a WorkerStatus>,
    /// Their number, and that which counts for a split.
    size: usize,
    settled_size: usize,
    from_workers: usize,
}

/// The views that one team serves, and that have one table of facts.
struct Group {
    team: TeamId,
    /// `None` for views that must stay where they are.
    facts: Option<TableId>,
    views: Vec<ViewId>,
    /// Of the pool's weight.
    share: f64,
}

impl<'a> Pool<'a> {
    fn new(catalog: &'a Catalog, status: &'a Status, first: &'a TeamStatus, from_workers: usize) -> Self {
        let name = first.name.pool();
        let stays =
            |it: &&WorkerStatus| *it.pool == *name && !matches!(it.state, WorkerState::Down | WorkerState::Draining);
        let workers = Vec::from_iter(status.workers.iter().filter(stays));
        Pool { name, catalog, status, first, size: workers.len(), settled_size: workers.len(), workers, from_workers }
    }

    /// The fewest workers with which it makes teams.
    fn splits_from(&self) -> usize {
        let large = self.workers.iter().filter(|worker| worker.threads >= LARGE_THREADS).count();
        if 2 * large > self.workers.len() { (2 * self.from_workers).div_ceil(3) } else { self.from_workers }
    }

    /// Those that were split off. Forks have no workers of their own, so they count neither here nor in the statuses.
    fn teams(&self) -> impl Iterator<Item = (&TeamId, &Team)> {
        self.catalog.pools.teams.of_pool(self.name).filter(|(id, _)| !id.is_fork())
    }

    fn statuses(&self) -> impl Iterator<Item = &TeamStatus> {
        self.status.teams.iter().filter(|team| team.name.pool() == self.name && !team.name.is_fork())
    }

    fn stopped_in(&self, team: &TeamId) -> BTreeMap<ViewId, Failure> {
        let status = self.status.teams.iter().find(|status| status.name == *team);
        status.map(|status| self.catalog.stopped_in(status)).unwrap_or_default()
    }

    fn rows(&self, table: TableId) -> u64 {
        self.status.table_rows.iter().find(|(id, _)| *id == table).map_or(0, |(_, rows)| *rows)
    }

    /// Nobody has asked for a split or a merge, so one that gets a view stopped is taken back while the old team still runs it.
    fn take_back(&self) -> Option<Step> {
        let has_failed = |from: &TeamId, to: &TeamId| {
            let (stopped_before, stopped) = (self.stopped_in(from), self.stopped_in(to));
            let leaves =
                |view| self.catalog.replicas(view).iter().any(|it| it.team == *from && it.purpose == Purpose::Leaving);
            stopped.into_keys().any(|view| leaves(view) && !stopped_before.contains_key(&view))
        };
        self.catalog.pools.teams.of_pool(self.name).find_map(|(id, team)| match team.phase {
            TeamPhase::Starting { .. } if has_failed(&self.first.name, id) => {
                Some(Step::Merge { teams: vec![id.clone()], stopped: Vec::new() })
            }
            TeamPhase::Merging if has_failed(id, &self.catalog.pools.teams.successor(id)) => {
                Some(Step::CancelMerge(vec![id.clone()]))
            }
            _ => None,
        })
    }

    /// Merges those of these forks that are this pool's, and whose successors can take their views at once.
    fn merge_forks(&self, forks: &[TeamId]) -> Option<Step> {
        let can_be_taken = |fork: &&TeamId| {
            let is_its_view = |view: &ViewId| self.catalog.replicas(*view).iter().any(|it| it.team == **fork);
            let successor = self.statuses().find(|team| team.name == self.catalog.pools.teams.successor(fork));
            successor.is_some_and(|team| !team.is_building && !team.forked_views.iter().any(is_its_view))
        };
        let forks = forks.iter().filter(can_be_taken).filter(|fork| !self.would_revive_for_screens(fork));
        self.merge(forks.cloned().collect()).filter(|step| self.is_ready_for(step))
    }

    /// Whether a merge would copy a stopped view from a pool that computes it for a sink of events. That pool could then not
    /// tell whether screens will have the epochs that it fails in, so the view waits for `RESUME`.
    fn would_revive_for_screens(&self, fork: &TeamId) -> bool {
        let stopped = self.stopped_in(fork);
        let mut others = self.status.teams.iter().map(|team| &team.name).filter(|team| team.pool() != self.name);
        !stopped.is_empty()
            && others.any(|team| {
                let (shared, stopped_there) = (self.catalog.outlasting_views(team), self.stopped_in(team));
                stopped.keys().any(|view| shared.contains(*view) && !stopped_there.contains_key(view))
            })
    }

    /// With how long it must have been due.
    fn due_step(&self) -> Option<(Step, Duration)> {
        if 2 * self.size < self.from_workers {
            let teams = self.teams().filter(|(_, team)| team.phase != TeamPhase::Merging).map(|(id, _)| id.clone());
            return self.merge(teams.collect()).filter(|_| !self.workers.is_empty()).zip(Some(SHRUNK_PATIENCE));
        }
        if self.teams().any(|(_, team)| team.phase != TeamPhase::Running) {
            return None;
        }
        let groups = self.groups();
        Some(Pool { size: self.settled_size, ..self.clone() })
            .filter(|settled| settled.size >= self.splits_from())
            .and_then(|settled| settled.split(&groups))
            .zip(self.split_patience())
            .or_else(|| self.merge(self.needless_teams(&groups)).zip(Some(MERGE_PATIENCE)))
            .or_else(|| self.unburden().zip(Some(UNBURDEN_PATIENCE)))
    }

    /// Under load a split takes workers from every team, and helps only by narrowing the first. So that must be the heaviest.
    fn split_patience(&self) -> Option<Duration> {
        let is_busy = self.statuses().any(|team| team.strain >= STRAIN_TO_MEASURE || team.lag_ms >= BUSY_LAG_MS);
        match is_busy && self.teams().next().is_some() {
            true => self.statuses().all(|team| team.load <= self.first.load).then_some(BUSY_SPLIT_PATIENCE),
            false => Some(SPLIT_PATIENCE),
        }
    }

    fn is_ready_for(&self, step: &Step) -> bool {
        let is_well = |team: &TeamStatus| {
            let mut stopped_tables = team.table_stops.iter().filter(|stop| stop.is_stopped());
            matches!(team.state, ClusterState::Healthy | ClusterState::Overloaded | ClusterState::Rebalancing)
                && !stopped_tables.any(|stop| self.catalog.tables.contains_key(&stop.table))
        };
        let has_room = !matches!(step, Step::Split(_)) || self.workers.iter().all(|worker| worker.has_spare_room);
        let is_building = match step {
            Step::Unburden(_) => self.statuses().any(|team| team.is_building),
            _ => self.first.is_building,
        };
        has_room && !is_building && self.catalog.pending.is_empty() && self.statuses().all(is_well)
    }

    /// The heaviest comes first.
    fn groups(&self) -> Vec<Group> {
        let (facts, stopped) = (Facts::of(self.catalog), self.stopped_in(&self.first.name));
        let (mut groups, mut total) = (BTreeMap::<_, (Vec<ViewId>, f64)>::new(), 0.0);
        for &view in self.catalog.views.keys() {
            let replicas = self.catalog.replicas(view);
            let serves = |replica: &&Replica| replica.purpose == Purpose::Serving && replica.team.pool() == self.name;
            let Some(Replica { team, .. }) = replicas.iter().find(serves) else { continue };
            let table = facts.main(view, |table| self.rows(table));
            let is_moving = replicas.iter().any(|replica| replica.purpose == Purpose::Leaving);
            let must_stay = is_moving || stopped.contains_key(&view) || has_sink(self.catalog, view, self.name);
            let (views, weight) = groups.entry((team.clone(), table.filter(|_| !must_stay))).or_default();
            let rows = table.map_or(0, |table| self.rows(table)) as f64 + PRESUMED_ROWS;
            views.push(view);
            *weight += rows;
            total += rows;
        }
        let group =
            |((team, facts), (views, weight)): (_, (_, f64))| Group { team, facts, views, share: weight / total };
        let mut groups: Vec<Group> = groups.into_iter().map(group).collect();
        self.weigh_by_load(&mut groups);
        groups.sort_by(|a, b| b.share.total_cmp(&a.share));
        groups
    }

    /// Scales the guessed shares of each team's groups to that team's share of the measured load.
    fn weigh_by_load(&self, groups: &mut [Group]) {
        let is_measured = |team: &TeamStatus| team.load > 0.0 && !team.is_in_transit && !team.is_building;
        if !self.statuses().all(is_measured) || self.statuses().all(|team| team.strain < STRAIN_TO_MEASURE) {
            return;
        }
        let load: f32 = self.statuses().map(|team| team.load).sum();
        for team in self.statuses() {
            let guessed: f64 = groups.iter().filter(|group| group.team == team.name).map(|group| group.share).sum();
            for group in groups.iter_mut().filter(|group| group.team == team.name) {
                group.share *= f64::from(team.load / load) / guessed;
            }
        }
    }

    /// The share of the pool's workers that each of so many teams has at least.
    fn smallest_share(&self, teams: usize) -> f64 {
        // With a lower threshold, a small pool is divided as a large one would be.
        let workers = self.size * TEAMS_FROM_WORKERS / self.from_workers;
        replica_workers_min(workers, teams, 1).max(2) as f64 / workers as f64
    }

    fn teams_max(&self) -> usize {
        (self.size * TEAMS_AT_FIRST / self.from_workers).min(TEAMS_MAX)
    }

    /// Gives teams to as many of the first team's heaviest tables as deserve one, and leaves that team enough to do.
    fn split(&self, groups: &[Group]) -> Option<Step> {
        let of_first = || groups.iter().filter(|group| group.team.is_first());
        let has_team = |table| self.teams().any(|(_, team)| team.facts == Some(table));
        let candidates: Vec<_> =
            of_first().filter_map(|group| Some((group.facts.filter(|table| !has_team(*table))?, group))).collect();
        let (present, first_share) = (self.teams().count() + 1, of_first().map(|group| group.share).sum::<f64>());
        let is_worthwhile = |count: &usize| {
            let shares = || candidates[..*count].iter().map(|(_, group)| group.share);
            let mut shares = shares().chain([first_share - shares().sum::<f64>()]);
            shares.all(|share| share >= SPLIT_ABOVE * self.smallest_share(present + count))
        };
        let count = (1..=candidates.len().min(self.teams_max().saturating_sub(present))).rfind(is_worthwhile)?;
        let is_busy = |table: &TableId| {
            let has_team = has_team(*table) || candidates[..count].iter().any(|(facts, _)| facts == table);
            self.catalog.tables[table].key.is_some() && (has_team || self.rows(*table) > SPARE_ROWS_MAX)
        };
        let busy: BTreeSet<TableId> = self.catalog.tables.keys().copied().filter(is_busy).collect();
        let team = |&(facts, group): &(TableId, &Group)| {
            let used = self.catalog.relations_behind(group.views.iter().copied().map(Relation::View));
            let lacks = busy.iter().copied().filter(|table| !used.contains(&Relation::Table(*table))).collect();
            let phase = TeamPhase::Starting { share: (group.share / first_share) as f32 };
            (Team { facts: Some(facts), lacks, phase }, group.views.clone())
        };
        Some(Step::Split(candidates[..count].iter().map(team).collect()))
    }

    /// The teams that have too little to do or for which the pool has become too small, and those whose table has more
    /// views in the first team than in them. The last are split off again afterwards, with all of those.
    fn needless_teams(&self, groups: &[Group]) -> Vec<TeamId> {
        let share =
            |counts: &dyn Fn(&Group) -> bool| groups.iter().filter(|it| counts(it)).map(|it| it.share).sum::<f64>();
        let mut teams: Vec<_> = self.teams().map(|(id, team)| (id, team, share(&|group| group.team == *id))).collect();
        teams.sort_by(|a, b| b.2.total_cmp(&a.2));
        let light = MERGE_BELOW * self.smallest_share(teams.len() + 1);
        let load: f32 = self.statuses().map(|team| team.load).sum();
        let displaced = teams.last().filter(|(.., own)| self.is_displaced(*own, groups)).map(|(id, ..)| *id);
        let is_needless = |&(rank, (id, team, own)): &(usize, (&TeamId, &Team, f64))| {
            let is_idle =
                self.statuses().any(|it| it.name == *id && f64::from(it.load) <= 2.0 * light * f64::from(load));
            let strays = share(&|group| group.team.is_first() && group.facts == team.facts);
            // One team more than a split would make is let be, so that a single worker's leaving merges nothing.
            own < light && is_idle
                || rank >= self.teams_max()
                || strays > own && self.size >= self.splits_from()
                || displaced == Some(id)
        };
        teams.into_iter().enumerate().filter(is_needless).map(|(_, (id, ..))| id.clone()).collect()
    }

    /// Whether a team with this share is all that keeps a far heavier table from getting one.
    fn is_displaced(&self, share: f64, groups: &[Group]) -> bool {
        let (of_first, present) = (|| groups.iter().filter(|group| group.team.is_first()), self.teams().count() + 1);
        let lacks_team = |group: &&Group| group.facts.is_some() && self.teams().all(|(_, it)| it.facts != group.facts);
        let Some(heaviest) = of_first().find(lacks_team) else { return false };
        let rest = of_first().map(|group| group.share).sum::<f64>() + share - heaviest.share;
        heaviest.share > DISPLACING_FACTOR * share
            && heaviest.share.min(rest) >= SPLIT_ABOVE * self.smallest_share(present)
            && present <= self.teams_max()
            && self.settled_size >= self.splits_from()
            && self.workers.iter().all(|worker| worker.has_spare_room)
    }

    fn unburden(&self) -> Option<Step> {
        let is_busy = |table: &TableId| self.catalog.tables[table].key.is_some() && self.rows(*table) > SPARE_ROWS_MAX;
        let busy: BTreeSet<TableId> = self.catalog.tables.keys().copied().filter(is_busy).collect();
        let burden = |(id, team): (&TeamId, &Team)| {
            let mut unused = &(&busy - &team.lacks) - &self.catalog.plans.by_team.get(id)?.tables();
            if !unused.is_empty() {
                // A stopped view has no operators, and needs its tables when it is resumed.
                let is_here = |view: &ViewId| self.catalog.replicas(*view).iter().any(|replica| replica.team == *id);
                let used = self
                    .catalog
                    .relations_behind(self.catalog.views.keys().copied().filter(is_here).map(Relation::View));
                unused.retain(|table| !used.contains(&Relation::Table(*table)));
            }
            (!unused.is_empty()).then(|| (id.clone(), unused))
        };
        // A fork's views will come back, and need their tables then.
        let has_fork = |id: &TeamId| self.catalog.pools.teams.by_id.keys().any(|it| it.is_fork() && it.trunk() == *id);
        let teams: Vec<_> = self.teams().filter(|(id, _)| !has_fork(id)).filter_map(burden).collect();
        (!teams.is_empty()).then_some(Step::Unburden(teams))
    }

    fn merge(&self, teams: Vec<TeamId>) -> Option<Step> {
        let stops =
            BTreeMap::from_iter(self.status.teams.iter().map(|team| (&team.name, self.catalog.stopped_in(team))));
        let is_stopped_everywhere = |view: ViewId| {
            let has_stopped = |replica: &Replica| stops.get(&replica.team).is_some_and(|it| it.contains_key(&view));
            let replicas = self.catalog.replicas(view);
            !replicas.is_empty() && replicas.iter().all(has_stopped)
        };
        // A view that is stopped only for its source is resumed with that.
        let is_cause = |failure: &&Failure| {
            let is_stopped_source = |source| matches!(source, Relation::View(view) if is_stopped_everywhere(view));
            is_stopped_everywhere(failure.view)
                && !self.catalog.sources_of(failure.view).into_iter().any(is_stopped_source)
        };
        let stopped = teams.iter().filter_map(|team| stops.get(team)).flat_map(BTreeMap::values);
        let stopped = stopped.filter(is_cause).cloned().collect();
        (!teams.is_empty()).then_some(Step::Merge { teams, stopped })
    }
}
