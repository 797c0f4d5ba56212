//! Says what a pool's load needs, what limits the pool, and why the planner has moved what it has.

use freshet_protocol::status::PlanStatus;
use freshet_protocol::team::Twin;

use super::{Crew, Leader};
use crate::planner::workers_needed;

impl Leader {
    /// The cores of the mean member of these crews, at its measured speed.
    fn cores_each<'a>(&'a self, crews: impl Iterator<Item = &'a Crew>) -> f64 {
        let members = crews.flat_map(|crew| self.members_of(crew));
        let cores = Vec::from_iter(members.map(|known| f64::from(known.identity.threads.max(1)) * known.speed));
        if cores.is_empty() { 1.0 } else { cores.iter().sum::<f64>() / cores.len() as f64 }
    }

    /// How many of its members' worth of time the replica has lately spent computing.
    pub(super) fn busy_workers(&self, crew: &Crew) -> f64 {
        crew.meter.busy_cores() / self.cores_each([crew].into_iter())
    }

    /// For these replicas together. Nobody knows how much more the producers of overloaded ones would send, but those need more
    /// workers than they have.
    pub(super) fn workers_needed(&self, crews: &[&Crew], is_overloaded: bool) -> u32 {
        let members = crews.iter().flat_map(|crew| &self.ledger.replica(&crew.id).members.workers);
        let present = std::collections::BTreeSet::from_iter(members.map(|member| &member.name)).len() as u32;
        let of_crew = |crew: &&Crew| crew.meter.needed_cores().or(crew.id.team.is_fork().then_some(0.0));
        let cores: Option<f64> = crews.iter().map(of_crew).sum();
        let for_load = cores.map_or(present, |cores| workers_needed(cores, self.cores_each(crews.iter().copied())));
        for_load.max(if is_overloaded { present + 1 } else { 1 })
    }

    pub(super) fn plan_status(&self, pool: &str, is_overloaded: bool) -> PlanStatus {
        let is_needed = |crew: &&Crew| {
            let ledger = self.ledger.replica(&crew.id);
            crew.id.twin == Twin::A && !ledger.is_starting() && !ledger.is_closing()
        };
        let crews = Vec::from_iter(self.crews_with_forks(pool).filter(is_needed));
        let strained = self.crews_of(pool).filter_map(|crew| Some((crew, crew.meter.strain?)));
        PlanStatus {
            workers_needed: self.workers_needed(&crews, is_overloaded),
            limit: strained.max_by(|a, b| a.1.total_cmp(&b.1)).map(|it| self.describe_limit(it)).unwrap_or_default(),
            decisions: self.plan_of(pool).iter().flat_map(|plan| &plan.decisions).cloned().collect(),
        }
    }

    fn describe_limit(&self, (crew, strain): (&Crew, f64)) -> String {
        let mut limit = format!("{} has {:.0}% of the load that its workers can carry", crew.id, 100.0 * strain);
        if let Some(known) = self.members_of(crew).max_by(|a, b| a.busy.total_cmp(&b.busy)) {
            let (name, busy, speed) = (&known.identity.name, 100.0 * known.busy, 100.0 * known.speed);
            limit += &format!(", and its busiest, {name}, is {busy:.0}% busy at {speed:.0}% of the usual speed");
        }
        limit
    }
}
