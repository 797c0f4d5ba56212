//! Moves vnodes within one replica, until each member has the share that its speed and its vnodes' costs call for.

use freshet_placement::{Cost, Relief, Size, relieve};
use freshet_protocol::team::Replica;
use freshet_protocol::{Generation, Name, Owners, Rank};

use super::draft::Draft;
use super::lag::{Regrets, TIDINESS_WORTH, lag, lag_caused};

/// State is evened out only if some member has this much. It counts from half of that on, or the next move would undo this one.
const STATE_BYTES_MIN: f64 = (256 << 20) as f64;
/// Bursts fall on other vnodes all the time, so some member always has about this [burden](Spread::burdens).
const USUAL_BURDEN: f64 = 1.2;
/// As [`super::lag::DOUBT`]. One step moves few vnodes, so it can gain little.
const DOUBT_OF_RELIEF: f64 = 1.04;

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
}

/// A move that has paid for itself.
pub struct Relieving {
    pub replica: Replica,
    pub generation: Generation,
    pub relief: Relief,
    pub reason: String,
}

impl Spread {
    /// By rank, the sum of this cost over its vnodes.
    fn totals(&self, owners: &[Rank], cost: fn(&Cost) -> f64) -> Vec<f64> {
        let mut totals = vec![0.0; self.members.len()];
        owners.iter().zip(&self.costs).for_each(|(owner, of_vnode)| totals[owner.index()] += cost(of_vnode));
        totals
    }

    /// By rank, the time that it needs for its vnodes, as a multiple of what it would if all needed the same.
    fn burdens(&self, owners: &[Rank]) -> Vec<f64> {
        let totals = self.totals(owners, |cost| cost.time);
        let even = totals.iter().sum::<f64>() / self.members.iter().map(|(_, size)| size.cores()).sum::<f64>();
        let burden = |(total, (_, size)): (&f64, &(Name, Size))| total / size.cores() / even.max(f64::MIN_POSITIVE);
        totals.iter().zip(&self.members).map(burden).collect()
    }

    /// The most state that a core must load for these owners.
    fn bytes_a_core(&self, owners: &[Rank]) -> f64 {
        let mut loaded = vec![0.0; self.members.len()];
        for ((old, new), cost) in self.owners.iter().zip(owners).zip(&self.costs) {
            loaded[new.index()] += if old == new { 0.0 } else { cost.state / self.members[new.index()].1.cores() };
        }
        loaded.into_iter().fold(0.0, f64::max)
    }

    /// The strain already allows for a busiest member with the usual burden.
    fn lag(&self, owners: &[Rank], (strain, friction): (f64, f64), doubt: f64) -> f64 {
        let burden = self.burdens(owners).into_iter().fold(0.0, f64::max);
        lag((strain - friction) * (burden / USUAL_BURDEN).max(1.0) * doubt + friction)
    }

    /// The best move, the lag that it would save, and why it is made. `strain` comes with the part that is friction.
    fn best_relief(&self, strain: (f64, f64)) -> Option<(Relief, f64, String)> {
        let present = self.lag(&self.owners, strain, 1.0);
        let most_bytes = self.totals(&self.owners, |cost| cost.state).into_iter().fold(0.0, f64::max);
        let state_matters = most_bytes > STATE_BYTES_MIN;
        // The time of an idle worker is mostly noise, which must not keep state from being evened out.
        let time_matters = present > TIDINESS_WORTH || !state_matters;
        let counted = |cost: &Cost| Cost {
            time: if time_matters { cost.time } else { 0.0 },
            state: if most_bytes > STATE_BYTES_MIN / 2.0 { cost.state } else { 0.0 },
        };
        let sizes = Vec::from_iter(self.members.iter().map(|(_, size)| *size));
        let relief = relieve(&self.owners, &Vec::from_iter(self.costs.iter().map(counted)), &sizes)?;
        let helped = relief.helped[0].index();
        let ((name, size), burden) = (&self.members[helped], self.burdens(&self.owners)[helped]);
        let [had, has] =
            [&self.owners[..], &relief.owners].map(|all| all.iter().filter(|it| it.index() == helped).count());
        let saved = present - self.lag(&relief.owners, strain, DOUBT_OF_RELIEF);
        let speed = 100.0 * size.speed;
        let (saved, why) = if has > had {
            (saved.max(0.0) + TIDINESS_WORTH / 2.0, format!("it had only {:.0}% of an even load", 100.0 * burden))
        } else if state_matters && saved < TIDINESS_WORTH && !relief.is_for_time {
            (if self.is_tight { lag(1.0) } else { TIDINESS_WORTH }, "it had far more state than the others".to_owned())
        } else {
            (saved, format!("it had {:.0}% of an even load, at {speed:.0}% of the usual speed", 100.0 * burden))
        };
        Some((relief, saved, format!("{name} went from {had} to {has} vnodes of {}, since {why}", self.replica)))
    }
}

/// A replica that has no spread just now, as while it moves, begins to count anew.
pub fn relieve_all(draft: &Draft, regrets: &mut Regrets) -> Vec<Relieving> {
    let (survey, strains) = (draft.survey, draft.strains());
    let (before, mut reliefs) = (std::mem::take(&mut regrets.reliefs), Vec::new());
    for spread in &survey.spreads {
        let strain = strains.get(&spread.replica).copied().unwrap_or(0.0);
        let team = survey.teams.iter().find(|team| team.id == spread.replica.team);
        let friction = team.map_or(0.0, |team| team.friction).min(strain);
        let Some((relief, saved, reason)) = spread.best_relief((strain, friction)) else { continue };
        let mut regret = before.get(&spread.replica).copied().unwrap_or_default();
        if regret.pays(survey.elapsed, saved, lag_caused(survey, spread.bytes_a_core(&relief.owners), strain)) {
            reliefs.push(Relieving { replica: spread.replica.clone(), generation: spread.generation, relief, reason });
        }
        regrets.reliefs.insert(spread.replica.clone(), regret);
    }
    reliefs
}
