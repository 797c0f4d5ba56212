//! Moves vnodes within the replicas of one home, until each worker has the share that its speed and its vnodes' costs call for.
//!
//! Some member always has the most to do, and some move would always have helped in hindsight. So a move is first put on
//! [`Trial`], and only what it would have saved from then on counts. All replicas of a home move at once, so
//! their pauses overlap.

use std::collections::BTreeMap;

use freshet_placement::{Cost, Relief, Size, relieve};
use freshet_protocol::team::Replica;
use freshet_protocol::{Generation, Name, Owners, Rank};

use super::Home;
use super::draft::Draft;
use super::lag::{Regret, Regrets, TIDINESS_WORTH, lag, lag_caused};

/// State is evened out only if some member has this much. It counts from half of that on, or the next move would undo this one.
const STATE_BYTES_MIN: f64 = (256 << 20) as f64;
/// Bursts fall on other vnodes all the time, so some member always has about this [burden](burdens).
const USUAL_BURDEN: f64 = 1.2;
/// A worker that is mostly idle holds its team up by more than its own work, and a move does nothing about that. So the burden
/// after a move is taken to be this much higher if the busiest worker is idle, and no higher if it is always busy.
const DOUBT_IF_IDLE: f64 = 0.3;
/// A move is tried in place of an earlier one if it promises this many times as much.
const FAR_BETTER: f64 = 2.0;

/// How one replica's vnodes are spread over its members.
#[derive(Clone)]
pub struct Spread {
    pub replica: Replica,
    pub generation: Generation,
    /// By rank.
    pub members: Vec<(Name, Size)>,
    pub owners: Owners,
    /// Some member's state takes over half of its memory.
    pub is_tight: bool,
    /// By vnode: its time at full speed, and its bytes.
    pub costs: Vec<Cost>,
    /// By vnode: its time in the latest report alone.
    pub latest: Vec<f64>,
}

/// A move that has paid for itself.
pub struct Relieving {
    pub replica: Replica,
    pub generation: Generation,
    pub relief: Relief,
    pub reason: String,
}

/// Other owners for some replicas, each in place of those of one generation.
type Placements = BTreeMap<Replica, (Generation, Owners)>;

/// A move that was chosen earlier, and the lag that such moves would have saved since they were chosen.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trial {
    placements: Placements,
    regret: Regret,
}

/// A vnode's time, on average or just now.
type Time = fn(&Spread, usize) -> f64;
const USUAL: Time = |spread, vnode| spread.costs[vnode].time;
const LATEST: Time = |spread, vnode| spread.latest[vnode];

/// For each worker, the time of its vnodes of all these, and its cores.
fn times<'a>(spreads: &[&'a Spread], placements: &Placements, time: Time) -> BTreeMap<&'a Name, (f64, f64)> {
    let mut workers = BTreeMap::<&Name, (f64, f64)>::new();
    for spread in spreads {
        let placed = placements.get(&spread.replica);
        let totals = spread.totals(placed.map_or(&spread.owners, |(_, owners)| owners), |vnode| time(spread, vnode));
        for ((name, size), total) in spread.members.iter().zip(totals) {
            workers.entry(name).or_insert((0.0, size.cores())).0 += total;
        }
    }
    workers
}

/// For each worker, the time that it needs for those, as a multiple of what it would if all needed the same.
fn burdens<'a>(spreads: &[&'a Spread], placements: &Placements, time: Time) -> BTreeMap<&'a Name, f64> {
    let workers = times(spreads, placements, time);
    let even = workers.values().map(|it| it.0).sum::<f64>() / workers.values().map(|it| it.1).sum::<f64>();
    workers.into_iter().map(|(name, (total, cores))| (name, total / cores / even.max(f64::MIN_POSITIVE))).collect()
}

impl Spread {
    /// By rank, the sum of this cost over its vnodes.
    fn totals(&self, owners: &[Rank], cost: impl Fn(usize) -> f64) -> Vec<f64> {
        let mut totals = vec![0.0; self.members.len()];
        owners.iter().enumerate().for_each(|(vnode, owner)| totals[owner.index()] += cost(vnode));
        totals
    }

    /// The most state that a core must load for these owners.
    fn bytes_a_core(&self, owners: &[Rank]) -> f64 {
        let moved = |vnode: usize| if owners[vnode] == self.owners[vnode] { 0.0 } else { self.costs[vnode].state };
        let loaded = self.totals(owners, moved).into_iter().zip(&self.members);
        loaded.map(|(bytes, (_, size))| bytes / size.cores()).fold(0.0, f64::max)
    }

    /// The best move, and what it is worth apart from the lag that it saves.
    fn best_relief(&self, causes_lag: bool) -> Option<(Relieving, f64)> {
        let most_bytes = self.totals(&self.owners, |vnode| self.costs[vnode].state).into_iter().fold(0.0, f64::max);
        let state_matters = most_bytes > STATE_BYTES_MIN;
        // The time of an idle worker is mostly noise, which must not keep state from being evened out.
        let counted = |cost: &Cost| Cost {
            time: if causes_lag || !state_matters { cost.time } else { 0.0 },
            state: if most_bytes > STATE_BYTES_MIN / 2.0 { cost.state } else { 0.0 },
        };
        let sizes = Vec::from_iter(self.members.iter().map(|(_, size)| *size));
        let relief = relieve(&self.owners, &Vec::from_iter(self.costs.iter().map(counted)), &sizes)?;
        let helped = relief.helped[0].index();
        let (name, size) = &self.members[helped];
        let [had, has] =
            [&self.owners[..], &relief.owners].map(|all| all.iter().filter(|it| it.index() == helped).count());
        let (burden, speed) = (100.0 * burdens(&[self], &Placements::new(), USUAL)[name], 100.0 * size.speed);
        let (worth, why) = if has > had {
            // One with few but large vnodes has little to do, and would give up again what it gets.
            let states = Vec::from_iter(self.costs.iter().map(|cost| Cost { time: 0.0, ..counted(cost) }));
            if relieve(&relief.owners, &states, &sizes).is_some_and(|next| next.helped.contains(&relief.helped[0])) {
                return None;
            }
            (TIDINESS_WORTH / 2.0, format!("it had only {burden:.0}% of an even load"))
        } else if state_matters && !relief.is_for_time {
            (if self.is_tight { lag(1.0) } else { TIDINESS_WORTH }, "it had far more state than the others".to_owned())
        } else {
            (0.0, format!("it had {burden:.0}% of an even load, at {speed:.0}% of the usual speed"))
        };
        let reason = format!("{name} went from {had} to {has} vnodes of {}, since {why}", self.replica);
        Some((Relieving { replica: self.replica.clone(), generation: self.generation, relief, reason }, worth))
    }
}

/// Goes on with the trial of one home's replicas, and gives their moves if those have paid for themselves.
fn relieve_home(draft: &Draft, spreads: &[&Spread], strain: f64, trial: &mut Trial) -> Vec<Relieving> {
    let (survey, unmoved) = (draft.survey, Placements::new());
    let teams = survey.teams.iter().filter(|team| spreads.iter().any(|spread| spread.replica.team == team.id));
    let friction = teams.map(|team| team.friction).fold(0.0, f64::max).min(strain);
    let of_worker = times(spreads, &unmoved, USUAL).into_values().map(|(time, cores)| time / cores);
    let doubt = 1.0 + DOUBT_IF_IDLE * (1.0 - of_worker.fold(0.0, f64::max)).max(0.0);
    // The strain already allows for a busiest worker with the usual burden.
    let lag_with = |placements: &Placements, time| {
        let burden = |placements| burdens(spreads, placements, time).into_values().fold(0.0, f64::max) / USUAL_BURDEN;
        let (old, new) = (burden(&unmoved).max(1.0), burden(placements).max(1.0));
        lag((strain - friction) * if new < old { old.min(doubt * new) } else { new } + friction)
    };
    let present = lag_with(&unmoved, USUAL);
    let (mut reliefs, mut placements, mut worth, mut bytes_a_core) = (Vec::new(), Placements::new(), 0.0f64, 0.0);
    for spread in spreads {
        let Some((relieving, its_worth)) = spread.best_relief(present > TIDINESS_WORTH) else { continue };
        placements.insert(spread.replica.clone(), (spread.generation, relieving.relief.owners.clone().into()));
        (worth, bytes_a_core) = (worth.max(its_worth), bytes_a_core + spread.bytes_a_core(&relieving.relief.owners));
        reliefs.push(relieving);
    }
    let proven = lag_with(&unmoved, LATEST) - lag_with(&trial.placements, LATEST);
    trial.regret.add(survey.elapsed, proven + worth);
    let promised = present - lag_with(&placements, USUAL);
    let still_promised = present - lag_with(&trial.placements, USUAL);
    // What a move has saved counts for a better one only if that has the same cause.
    if promised > 0.0 && still_promised <= 0.0 && worth == 0.0 {
        trial.regret = Regret::default();
    }
    if trial.regret.is_none() || promised > FAR_BETTER * still_promised {
        trial.placements = placements;
    }
    let pays = trial.regret.covers(promised.max(0.0) + worth, lag_caused(survey, bytes_a_core, strain));
    if pays { reliefs } else { Vec::new() }
}

/// A home that has no spread just now, as while it moves, begins to count anew.
pub fn relieve_all(draft: &Draft, regrets: &mut Regrets) -> Vec<Relieving> {
    let (mut by_home, strains) = (BTreeMap::<Home, Vec<&Spread>>::new(), draft.strains());
    for spread in &draft.survey.spreads {
        let group = draft.groups.iter().position(|group| group.teams.contains(&spread.replica.team));
        let group = group.filter(|_| !draft.is_shared).unwrap_or(0);
        by_home.entry(Home { group, twin: spread.replica.twin }).or_default().push(spread);
    }
    let (mut before, mut reliefs) = (std::mem::take(&mut regrets.reliefs), Vec::new());
    for (home, spreads) in by_home {
        let strain = spreads.iter().filter_map(|spread| strains.get(&spread.replica)).copied().fold(0.0, f64::max);
        let is_of_present = |trial: &Trial| {
            let is_present = |(replica, (generation, _)): (&Replica, &(Generation, _))| {
                spreads.iter().any(|spread| (&spread.replica, spread.generation) == (replica, *generation))
            };
            trial.placements.iter().all(is_present)
        };
        let mut trial = before.remove(&home).filter(is_of_present).unwrap_or_default();
        reliefs.extend(relieve_home(draft, &spreads, strain, &mut trial));
        regrets.reliefs.insert(home, trial);
    }
    reliefs
}
