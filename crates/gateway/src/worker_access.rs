//! Tells operators and load balancers that this gateway can't reach workers that the rest of the cluster can.

use std::time::Duration;

use freshet_protocol::gateway::WorkerAccess;
use freshet_protocol::{Epoch, Name, TeamId};

use crate::Gateway;

/// A team is lost to a gateway that can't reach some of its workers, once an epoch that it has computed is unseen this long.
const UNSEEN_MAX: Duration = Duration::from_secs(10);
/// A sentence names no more workers than this.
const NAMES_MAX: usize = 4;

/// What this gateway has of one team.
struct Contact {
    team: TeamId,
    unreached: Vec<Name>,
    is_behind: bool,
}

fn summarize(gateway: &str, contacts: Vec<Contact>, others: &[WorkerAccess]) -> WorkerAccess {
    let mut access = WorkerAccess::default();
    for Contact { team, unreached, is_behind } in contacts {
        if !unreached.is_empty() {
            let named = unreached[..unreached.len().min(NAMES_MAX)].join(", ");
            let more = if unreached.len() > NAMES_MAX { " and others" } else { "" };
            let outcome = match is_behind {
                true => "and gets no results of that team",
                false => "and asks through other workers",
            };
            access.problems.push(format!("gateway {gateway} can't reach {named}{more} of the team {team}, {outcome}"));
        }
        if is_behind && !unreached.is_empty() {
            access.lost_teams.push(team);
        } else if !is_behind && others.iter().any(|other| other.lost_teams.contains(&team)) {
            access.served_teams.push(team);
        }
    }
    access
}

/// If all gateways turned clients away for one pool that none can reach, the other pools' clients would have nowhere to go.
fn is_served_elsewhere(own: &WorkerAccess, others: &[WorkerAccess]) -> bool {
    let serves_more = |other: &WorkerAccess| {
        other.lost_teams.is_empty() && own.lost_teams.iter().any(|team| other.served_teams.contains(team))
    };
    others.iter().any(serves_more)
}

impl Gateway {
    pub(crate) fn worker_access(&self) -> WorkerAccess {
        let status = self.uplink.cluster().status().cloned().unwrap_or_default();
        let contact = |(team, computed): (&TeamId, Epoch)| {
            let visible = self.delivery.visible_in(team).map_or(Epoch(0), |sealed| sealed.epoch);
            let (now, cluster) = (self.uplink.now(), self.uplink.cluster());
            let unseen = cluster.at_or_after(visible.next()).filter(|_| computed > visible);
            let is_behind = unseen.is_some_and(|sealed| now.since(sealed.time) > UNSEEN_MAX);
            Contact { team: team.clone(), unreached: cluster.unreached_workers(team), is_behind }
        };
        let contacts = status.teams.iter().map(|team| (&team.name, team.computed_epoch)).map(contact).collect();
        summarize(&self.name, contacts, &self.worker_access_of_others())
    }

    /// Those of all gateways.
    pub(crate) fn problems_of_worker_access(&self) -> Vec<String> {
        let all = std::iter::once(self.worker_access()).chain(self.worker_access_of_others());
        all.flat_map(|access| access.problems).collect()
    }

    /// Whether this gateway gets no results of some team, while another gateway gets those of all.
    pub(crate) fn has_lost_team_that_others_serve(&self) -> bool {
        is_served_elsewhere(&self.worker_access(), &self.worker_access_of_others())
    }

    fn worker_access_of_others(&self) -> Vec<WorkerAccess> {
        self.uplink.cluster().problems().map(|problems| problems.of_workers.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn access(gateway: &str, unreached: &[&str], is_behind: bool, others: &[WorkerAccess]) -> WorkerAccess {
        let unreached = unreached.iter().map(|name| Name::from(*name)).collect();
        summarize(gateway, vec![Contact { team: TeamId::first("side"), unreached, is_behind }], others)
    }

    #[test]
    fn a_gateway_without_a_way_to_a_team_says_so_and_is_unready_only_if_another_has_one() {
        let lost = [access("g1", &["s1", "s2"], true, &[])];
        assert_eq!(
            lost[0].problems,
            ["gateway g1 can't reach s1, s2 of the team side, and gets no results of that team"]
        );
        assert!(is_served_elsewhere(&lost[0], &[access("g2", &[], false, &lost)]));
        assert!(!is_served_elsewhere(&lost[0], &[access("g2", &["s1"], true, &lost)]));
        assert!(!is_served_elsewhere(&lost[0], &[]));
    }

    #[test]
    fn a_detour_is_named_and_a_team_that_is_only_behind_is_not() {
        let diverted = access("g1", &["s1"], false, &[]);
        assert_eq!((diverted.problems.len(), diverted.lost_teams.len()), (1, 0));
        assert_eq!(access("g1", &[], true, &[]), WorkerAccess::default());
    }
}
