//! Keeps the last checkpoint of each forgetful view that is stopped, and its input since. See [`freshet_protocol::kept`].
//!
//! This follows from the log's other records, so it has none of its own, and no stop can be durable without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::kept::{Forgetful, InputAfter, Kept, KeptId, KeptState, Resumed};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{TableId, TeamId, Timestamp, ViewId};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Ledger, ReplicaLedger};

/// A gateway has at least half of this time to plan with a loan.
const LOAN_TIME: Duration = Duration::from_secs(30);

/// All that the ledger keeps for forgetful views.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keep {
    items: Vec<(Kept, Option<Arc<Checkpoint>>)>,
    next_id: u64,
}

/// By their origins, the forgetful views that run and are in a checkpoint, each with its id, its team and that checkpoint.
pub(super) type Saved = BTreeMap<ViewId, (ViewId, TeamId, Arc<Checkpoint>)>;

impl Keep {
    pub fn iter(&self) -> impl Iterator<Item = &Kept> {
        self.items.iter().map(|(kept, _)| kept)
    }

    pub fn checkpoints(&self) -> impl Iterator<Item = (KeptId, &Arc<Checkpoint>)> {
        self.items.iter().filter_map(|(kept, checkpoint)| Some((kept.id, checkpoint.as_ref()?)))
    }

    /// Gives out no id that the other has given out.
    pub(super) fn skip_ids_of(&mut self, other: &Keep) {
        self.next_id = self.next_id.max(other.next_id);
    }

    /// Whether a build can still have what it was planned with.
    pub fn has(&self, resumed: &Resumed) -> bool {
        resumed.views.iter().all(|(origin, id)| {
            self.iter().any(|it| it.id == *id && (it.lent_until.is_some() || it.views.contains_key(origin)))
        })
    }
}

impl Checkpoint {
    fn kept_state(&self, team: &TeamId) -> KeptState {
        KeptState { team: team.clone(), epoch: self.epoch, catalog: self.catalog, built: self.built }
    }
}

impl ReplicaLedger<'_> {
    /// Whether the view runs here, and was complete at the team's checkpoint.
    fn has_saved(&self, view: &Forgetful) -> bool {
        let mut table_stops = self.members.stopped_tables.iter();
        let is_stopped = view.is_left_stopped
            || view.sources.iter().chain([&view.view]).any(|view| self.members.has_stopped(*view))
            || table_stops.any(|stop| view.tables.get(&stop.table).is_some_and(|since| stop.stops_view_of(*since)));
        !is_stopped && view.since <= self.checkpoint.built
    }
}

impl Ledger {
    pub(super) fn saved_views(&self) -> Saved {
        let mut saved = Saved::new();
        let firsts = self.replicas().filter(|replica| replica.id.twin == Twin::A);
        for (replica, rules) in firsts.filter_map(|it| Some((it, self.rules_of(&it.id.team)?))) {
            for view in rules.forgetful.iter().filter(|view| replica.has_saved(view)) {
                // Of two checkpoints the newer one needs less input.
                if saved.get(&view.origin).is_none_or(|(.., other)| other.epoch < replica.checkpoint.epoch) {
                    saved.insert(view.origin, (view.view, rules.name.clone(), Arc::clone(replica.checkpoint)));
                }
            }
        }
        saved
    }

    /// Keeps what the unsaved views need, and lets go of the rest. `before` was saved until the last record.
    pub(super) fn keep_unsaved_views(&mut self, before: &Saved) {
        let (saved, mut keep) = (self.saved_views(), std::mem::take(&mut self.keep));
        let views = self.team_rules.iter().flat_map(|rules| &rules.forgetful);
        let unsaved = views.filter(|view| !saved.contains_key(&view.origin));
        let mut unsaved: BTreeMap<ViewId, &Forgetful> = unsaved.map(|view| (view.origin, view)).collect();
        keep.items.retain_mut(|(kept, _)| {
            let is_being_copied = self.builds.values().any(|build| build.restoring.contains(&kept.id));
            if let Some(until) = kept.lent_until {
                return is_being_copied || self.sealed().time < until;
            }
            let mut tables = BTreeSet::<TableId>::new();
            kept.views.retain(|origin, _| unsaved.remove(origin).map(|view| tables.extend(&view.logged)).is_some());
            kept.input.0.retain(|table, _| tables.contains(table));
            // One team may have saved the views while another is still copying them.
            !kept.views.is_empty() || is_being_copied
        });

        let mut new = BTreeMap::new();
        for (origin, view) in unsaved {
            let last = before.get(&origin);
            let is_new = origin == view.view && view.since == self.sealed().catalog.version;
            let (kept, _) = new.entry((last.map(|(_, team, _)| team), is_new && last.is_none())).or_insert_with(|| {
                keep.next_id += 1;
                let state = last.map(|(_, team, checkpoint)| checkpoint.kept_state(team));
                let kept = Kept { id: KeptId(keep.next_id), state, ..Kept::default() };
                (kept, last.map(|(.., checkpoint)| Arc::clone(checkpoint)))
            });
            kept.views.insert(origin, last.map_or(view.view, |(id, ..)| *id));
            for &table in &view.logged {
                let after = match last {
                    Some((.., checkpoint)) => Some(self.time_of(checkpoint)),
                    None if is_new => {
                        let logged = self.tables.get(&table).filter(|table| table.rules.history.is_none());
                        logged.and_then(|table| table.expired_at(self.sealed().time, &self.leaps))
                    }
                    // Its table has only now been given a retention.
                    None => None,
                };
                kept.input.add(table, after.unwrap_or(InputAfter::BEGINNING));
            }
        }
        keep.items.extend(new.into_values());
        self.keep = keep;
    }

    /// Keeps a replica's checkpoint and all input since, unless a loan that has the same views will last long enough.
    pub(super) fn lend(&mut self, replica: &Replica) {
        let (checkpoint, now) = (Arc::clone(self.replica(replica).checkpoint), self.sealed().time);
        let state = checkpoint.kept_state(&replica.team);
        let will_do = |kept: &Kept| {
            let is_alike = |other: &KeptState| (&other.team, other.built) == (&state.team, state.built);
            kept.lent_until > Some(now + LOAN_TIME / 2) && kept.state.as_ref().is_some_and(is_alike)
        };
        if !self.keep.iter().any(will_do) {
            self.keep.next_id += 1;
            let kept = Kept {
                id: KeptId(self.keep.next_id),
                views: BTreeMap::new(),
                state: Some(state),
                input: InputAfter(self.tables.keys().map(|table| (*table, self.time_of(&checkpoint))).collect()),
                lent_until: Some(now + LOAN_TIME),
            };
            self.keep.items.push((kept, Some(checkpoint)));
        }
    }

    /// As [`Work::kept_versions`](freshet_protocol::work::Work::kept_versions) of the next epoch.
    pub fn kept_versions(&self) -> InputAfter {
        let mut versions = InputAfter::default();
        for (&table, _) in self.tables.iter().filter(|(_, table)| table.rules.history.is_some()) {
            // Any team's checkpoint may be kept or lent with the next record.
            self.replicas().for_each(|replica| versions.add(table, self.time_of(replica.checkpoint)));
            // A build takes the versions after it has copied the state, and a loan may have ended by then.
            let for_builds = (!self.builds.is_empty()).then_some(&InputAfter::BEGINNING);
            let kept = self.keep.iter().filter_map(|kept| kept.input.0.get(&table));
            kept.chain(for_builds).for_each(|after| versions.add(table, *after));
        }
        versions
    }

    /// A time that divides the epochs up to a team's checkpoint from the later ones.
    fn time_of(&self, checkpoint: &Checkpoint) -> Timestamp {
        let next = self.epochs_after(checkpoint.epoch).next();
        next.map_or(self.sealed().time, |next| next.time - Duration::from_micros(1))
    }
}
