//! Decides what becomes of the views that the members have found costly. See [`freshet_protocol::fork`].

use std::collections::BTreeSet;

use freshet_protocol::ViewId;
use freshet_protocol::fork::{Fork, ForkCause};
use freshet_protocol::results::Failure;
use freshet_protocol::stop::Culprit;

use super::warden::{DROPPED, OUT_OF_MEMORY, Reason, Stops};
use crate::log::ReplicaLedger;

/// Each fork takes threads and connections on every worker of its team.
const FORKS_PER_TEAM_MAX: usize = 32;

const NO_FORK_LEFT: Reason =
    ("cpu_limit_exceeded", "it held up the other views, and their workers have no room for another fork");

/// What lets costly views go on.
#[derive(Debug, PartialEq)]
pub enum Remedy {
    Fork(Fork),
    /// They are in a fork already, which now becomes [frugal](crate::log::Members::is_frugal).
    Frugality,
}

impl Remedy {
    /// What has the parent leave the views out, and tell gateways to look for them elsewhere.
    pub fn stops(&self) -> Vec<Failure> {
        match self {
            // The stops that it is a remedy for stay.
            Remedy::Fork(Fork { cause: ForkCause::Replay, .. }) | Remedy::Frugality => Vec::new(),
            Remedy::Fork(fork) => fork.views.iter().copied().map(Failure::elsewhere).collect(),
        }
    }
}

/// Forks off all the views that any member has asked for, at once.
pub fn decide(requests: &[&Fork], ledger: &ReplicaLedger, stops: &mut Stops) {
    let Some(cause) = requests.iter().map(|fork| fork.cause).max() else { return };
    let mut views: BTreeSet<ViewId> = requests.iter().flat_map(|fork| &fork.views).copied().collect();
    views.retain(|view| stops.views.iter().all(|stop| stop.view != *view));
    let reason = if cause == ForkCause::Memory { OUT_OF_MEMORY } else { NO_FORK_LEFT };
    stops.lacks_memory |= cause == ForkCause::Memory;
    // Nobody has asked for a replan, or for pairs that no view wants, so those are simply given up.
    let unwanted = views.extract_if(.., |view| view.is_replan() || view.is_narrowing());
    stops.add(&Culprit::Views(unwanted.collect()), reason);
    // A replay computes a view under the catalogs before its stop. Repeating the stop ends that.
    stops.views.extend(ledger.members.stopped.iter().filter(|stop| views.remove(&stop.view)).cloned());
    stops.add(&Culprit::Views(views.extract_if(.., |view| !ledger.computes(*view)).collect()), DROPPED);
    if views.is_empty() {
        return;
    }
    let (views, trunk) = (Vec::from_iter(views), ledger.id.team.trunk());
    let forks = ledger.replicas().filter(|other| other.id.team.is_fork() && other.id.team.trunk() == trunk);
    if cause == ForkCause::Memory && ledger.id.team.is_fork() {
        stops.remedy = Some(Remedy::Frugality);
    } else if forks.count() < FORKS_PER_TEAM_MAX {
        stops.remedy = Some(Remedy::Fork(Fork { views, cause }));
    } else {
        stops.add(&Culprit::Views(views), reason);
    }
}

/// Frees the sinks that wait for a fork's former views, while one of its other views stands still. Those go on in a new
/// fork, so that this one can save the epochs that it has finished, and pass the rest.
pub fn make_way_for_sinks(ledger: &ReplicaLedger, stops: &mut Stops) {
    let views = ledger.rules_of(&ledger.id.team).into_iter().flat_map(|rules| rules.views.iter());
    let views = Vec::from_iter(views.filter(|view| !ledger.members.has_stopped(*view)));
    let owed = ledger.views_owed_to_sinks();
    if stops.is_empty() && !views.is_empty() && !owed.is_empty() {
        stops.add(&Culprit::Views(owed), DROPPED);
        stops.remedy = Some(Remedy::Fork(Fork { views, cause: ForkCause::Cpu }));
    }
}
