//! Decides which of a pool's workers serve which teams, which teams have twins, and which vnodes move for their load.
//!
//! [`plan`] is a pure function, from what the leader has measured and the last [`Layout`] to the next one. None of it is
//! durable: a new leader starts from who the members are.
//!
//! Teams are in *groups*, and each worker has one *home*: a group, or one twin of it. It serves all teams of that group. A
//! group is one team, unless the workers are large enough to compute for one team while they wait for another.
//!
//! - `housing` does what can't wait: it gives each new worker a home, and each home without workers some.
//! - `choices` and `relief` make every other move, and only once it has paid for itself. `lag` has that rule and its model.
//!
//! These always hold, and are asserted:
//! - The same measurements move nothing a second time.
//! - A worker that joins or leaves changes the home of no other worker, unless it leaves a home empty.
//! - No move for the load leaves a home with less memory than its state needs.

mod choices;
mod draft;
mod housing;
mod lag;
mod relief;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{Name, TeamId};

pub use lag::{STRAIN_WITHOUT_LAG, load_of_one};
pub use relief::{Relieving, Spread};

/// `workers_needed` is the number of workers that would be this busy. The rest is what a recovery runs on.
const BUSY_TARGET: f64 = 0.6;

/// What the leader knows of one pool just now.
#[derive(Clone, Default)]
pub struct Survey {
    pub workers: Vec<Worker>,
    /// Those that need workers, without the forks. The pool's first team comes first.
    pub teams: Vec<Team>,
    /// The replicas whose vnodes may move just now.
    pub spreads: Vec<Spread>,
    /// The time that these measurements stand for. With none, only what can't wait is done.
    pub elapsed: Duration,
    /// Until then a team's workers may only have yet to call, so none is replaced.
    pub has_heard_all: bool,
    /// Workers are still on their way to the homes that an earlier plan gave them, or work off the backlog from that.
    pub is_moving: bool,
    /// The pool has no view, so it has no load and no state to move.
    pub is_unused: bool,
    /// The load has only just begun, or leapt. Its rows will cost more once the state has grown, and so will moves.
    pub is_young: bool,
    /// Producers are kept waiting, so nobody knows how much more they would send.
    pub holds_back: bool,
    /// For how long a move holds a team up that has next to nothing to load.
    pub pause: Duration,
    /// The pool has too few fit workers to make twins.
    pub is_small: bool,
    /// It has too few by its [settled size](freshet_protocol::team::SettledSize).
    pub has_just_grown: bool,
    /// Why no team may have twins, whatever the load.
    pub twins_obstacle: Option<&'static str>,
    /// As [`crate::Config::forces_twins`].
    pub forces_twins: bool,
    /// As [`crate::Config::move_lag`].
    pub move_lag: f64,
}

#[derive(Clone, Default)]
pub struct Worker {
    pub name: Name,
    pub machine: Name,
    pub threads: u16,
    /// As a share of that of the pool's faster workers.
    pub speed: f64,
    pub memory_bytes: f64,
    /// Whether its teams can count on it. One that is down, straggling or leaving keeps its home, in case it comes back.
    pub is_fit: bool,
    pub member_of: Vec<Replica>,
}

#[derive(Clone, Default)]
pub struct Team {
    pub id: TeamId,
    /// As [`freshet_protocol::gateway::TeamRules::starting_share`].
    pub starting_share: Option<f32>,
    /// The cores that one worker would need for the input that is offered to it. `None` until that has been measured.
    pub load: Option<f64>,
    /// The strain that it has shown beyond what that load explains. A team whose work comes in bursts is at its limit while its
    /// members are mostly idle, and more members help little with that part.
    pub friction: f64,
    pub state_bytes: f64,
    /// The part of that which must be in memory.
    pub essential_bytes: f64,
    /// Its workers hold producers back for lack of memory, or can't begin at all.
    pub lacks_memory: bool,
    /// Its twin B is open.
    pub has_twin: bool,
    /// One of its twins is so far behind the other that it hides no fault.
    pub has_straggling_twin: bool,
}

/// The workers of one twin of a group. A group without twins has only [`Twin::A`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Home {
    group: usize,
    twin: Twin,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Group {
    teams: Vec<TeamId>,
    has_twins: bool,
    /// Why it has none.
    obstacle: &'static str,
}

/// Who is meant to serve what, and what the planner remembers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layout {
    /// That of the first team comes first.
    groups: Vec<Group>,
    homes: BTreeMap<Name, Home>,
    /// The pool has too few workers to give each group some, so all of them serve every team.
    is_shared: bool,
    /// Each team's share of the work: the cores of its last load that said anything, or an estimate.
    weights: BTreeMap<TeamId, f64>,
    regrets: lag::Regrets,
}

#[derive(Default)]
pub struct Plan {
    pub layout: Layout,
    /// Why workers have changed their homes, in an operator's words.
    pub reasons: Vec<String>,
    pub reliefs: Vec<Relieving>,
    /// For each replica, its load as a share of the most that its workers could keep up with.
    pub strains: BTreeMap<Replica, f64>,
}

pub fn plan(survey: &Survey, before: &Layout) -> Plan {
    let mut draft = housing::house(survey, before);
    let mut regrets = before.regrets.clone();
    let mut reliefs = Vec::new();
    if !survey.elapsed.is_zero() && survey.has_heard_all {
        let housed = draft.clone();
        choices::choose(&mut draft, &mut regrets);
        draft.assert_memory_is_kept(&housed);
        housing::mend(&mut draft);
        // A team makes one move at a time, and a greater one is about to come.
        let must_end_twins = !regrets.ending_twins.is_none();
        if !must_end_twins && draft.homes == housed.homes {
            reliefs = relief::relieve_all(&housed, &mut regrets);
        }
    }
    let (strains, reasons) = (draft.strains(), std::mem::take(&mut draft.reasons));
    let layout = draft.into_layout(regrets);
    if (&layout.groups, &layout.homes) != (&before.groups, &before.homes) {
        let again = housing::house(survey, &layout).into_layout(Default::default());
        assert_eq!(again.homes, layout.homes, "the same measurements move workers again");
    }
    Plan { layout, reasons, reliefs, strains }
}

/// How many workers with so many cores each would be [`BUSY_TARGET`] busy with this load.
pub fn workers_needed(busy_cores: f64, cores_each: f64) -> u32 {
    (busy_cores / BUSY_TARGET / cores_each).ceil().max(1.0) as u32
}

impl Layout {
    fn group_of(&self, team: &TeamId) -> Option<usize> {
        self.groups.iter().position(|group| group.teams.contains(team))
    }

    /// The replicas that a worker is meant to be a member of. One that has never been fit is meant for the first team.
    pub fn seats(&self, worker: &Name) -> impl Iterator<Item = Replica> {
        let home = self.homes.get(worker).copied().unwrap_or_default();
        let groups = self.groups.iter().enumerate().filter(move |(group, _)| self.is_shared || *group == home.group);
        groups.flat_map(|(_, group)| &group.teams).map(move |team| Replica { team: team.clone(), twin: home.twin })
    }

    /// Whether the replica is among the worker's [seats](Self::seats).
    pub fn deals(&self, worker: &Name, replica: &Replica) -> bool {
        let home = self.homes.get(worker).copied().unwrap_or_default();
        home.twin == replica.twin
            && self.group_of(&replica.team).is_some_and(|group| self.is_shared || group == home.group)
    }

    /// The other teams that are meant to have the same workers.
    pub fn neighbours<'a>(&'a self, team: &'a TeamId) -> impl Iterator<Item = &'a TeamId> {
        let groups = self.groups.iter().filter(move |group| self.is_shared || group.teams.contains(team));
        groups.flat_map(|group| &group.teams).filter(move |other| *other != team)
    }

    pub fn has_team(&self, team: &TeamId) -> bool {
        self.group_of(team).is_some()
    }

    pub fn has_twins(&self, team: &TeamId) -> bool {
        self.group_of(team).is_some_and(|group| self.groups[group].has_twins)
    }

    /// Whether the team has no twins since the load needs their workers.
    pub fn is_too_busy_for_twins(&self, team: &TeamId) -> bool {
        self.twins_reason(team) == choices::TOO_BUSY
    }

    /// Why the team has twins, or why it has none.
    pub fn twins_reason(&self, team: &TeamId) -> &'static str {
        match self.group_of(team).map(|group| &self.groups[group]) {
            Some(Group { has_twins: true, .. }) => {
                "half of the workers can carry the load, so the other half hides their faults"
            }
            group => group.map_or("", |group| group.obstacle),
        }
    }
}
