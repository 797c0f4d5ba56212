//! Follows what other pools show of the views and tables that one team's sinks of events need. See [`super::owed`].

use std::collections::BTreeMap;

use freshet_protocol::results::Failure;
use freshet_protocol::team::Replica;
use freshet_protocol::{CatalogVersion, Epoch, TableId, TeamId, ViewId};

use crate::log::ReplicaLedger;

#[derive(Clone, Default)]
pub struct Elsewhere {
    /// A table goes by its own number.
    sightings: BTreeMap<ViewId, Sighting>,
    /// What the first look finds is taken to be built.
    has_looked: bool,
}

#[derive(Clone, Default)]
struct Sighting {
    upto: Epoch,
    /// The last epoch in which the catalog had it in both pools.
    until: Epoch,
    /// Whether another pool may yet show epochs that are not sealed.
    goes_on: bool,
    /// A fork goes by its trunk.
    gains: BTreeMap<TeamId, Gain>,
}

/// How a team has come by a view.
#[derive(Clone, Copy, Default)]
struct Gain {
    /// The version in which it last did.
    since: CatalogVersion,
    still_has: bool,
}

impl Elsewhere {
    /// `finished` gives the newest epoch that a replica is known to have finished.
    pub fn observe(&mut self, ledger: &ReplicaLedger, finished: impl Fn(&Replica) -> Epoch) {
        let shared = ledger.rules_of(&ledger.id.team).map(|rules| &rules.outlasting);
        for id in shared.into_iter().flat_map(|shared| shared.iter()) {
            self.sightings.entry(id).or_default().until = ledger.sealed().epoch;
        }
        let has_looked = std::mem::replace(&mut self.has_looked, true);
        let version = if has_looked { ledger.sealed().catalog.version } else { CatalogVersion(0) };
        self.sightings.retain(|id, sighting| {
            let is_shared = shared.is_some_and(|shared| shared.contains(*id));
            sighting.goes_on = false;
            for other in ledger.replicas().filter(|other| other.id.team.pool() != ledger.id.team.pool()) {
                sighting.follow(*id, &other, finished(other.id), version);
            }
            sighting.goes_on &= is_shared;
            is_shared || sighting.until > ledger.checkpoint.epoch
        });
    }

    pub fn upto(&self, id: ViewId) -> Epoch {
        self.sightings.get(&id).map(|sighting| sighting.upto).unwrap_or_default()
    }

    /// The newest epoch of any that no other pool goes on showing.
    pub fn of_ended(&self) -> Epoch {
        self.sightings.values().filter(|it| !it.goes_on).map(|it| it.upto).max().unwrap_or_default()
    }

    pub fn goes_on(&self, id: ViewId) -> bool {
        self.sightings.get(&id).is_some_and(|sighting| sighting.goes_on)
    }

    pub fn any_goes_on(&self) -> bool {
        self.sightings.values().any(|sighting| sighting.goes_on)
    }
}

impl Sighting {
    fn follow(&mut self, id: ViewId, other: &ReplicaLedger, finished: Epoch, version: CatalogVersion) {
        let (team, table) = (&other.id.team, TableId(id.0));
        let reads = other.rules_of(team).is_some_and(|rules| rules.replicates && !rules.ignored.contains(&table));
        let has = other.computes(id) || reads && other.tables.contains_key(&table);
        if !team.is_fork() {
            let gain = self.gains.entry(team.clone()).or_default();
            if !std::mem::replace(&mut gain.still_has, has) && has {
                gain.since = version;
            }
        }
        let gain = self.gains.get(&team.trunk()).copied().unwrap_or_default();
        let built =
            if finished > other.checkpoint.epoch { other.work(finished).ready() } else { other.checkpoint.built };
        let stop = other.members.stopped.iter().find(|stop| stop.view == id);
        let runs = stop.is_none() && !other.members.has_stopped_table(table);
        if runs && built >= gain.since && (has || other.state.dropped.iter().any(|(_, dropped)| *dropped == id)) {
            self.upto = self.upto.max(finished.min(self.until));
        }
        // The fork that it has gone to may have yet to be adopted.
        self.goes_on |= has && (runs || stop.is_some_and(Failure::is_elsewhere));
    }
}
