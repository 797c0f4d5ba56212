//! Which checkpoints the log keeps for stopped views.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::replica::ReplicaLedger;
use crate::common::*;
use crate::epochs::*;
use crate::log::*;

type Saved = BTreeMap<ViewId, (ViewId, TeamId, Arc<Checkpoint>)>;

const LOAN_TIME: Duration = Duration::from_secs(30);

impl Ledger {
    pub(crate) fn saved_views(&self) -> Saved {
        let mut saved = Saved::new();
        let firsts = self.replicas().filter(|replica| replica.id.twin == Twin::A);
        for (replica, rules) in firsts.filter_map(|it| Some((it, self.rules_of(&it.id.team)?))) {
            for view in rules.forgetful.iter().filter(|view| replica.has_saved(view)) {
                if saved.get(&view.origin).is_none_or(|(.., other)| other.epoch < replica.checkpoint.epoch) {
                    saved.insert(view.origin, (view.view, rules.name.clone(), Arc::clone(replica.checkpoint)));
                }
            }
        }
        saved
    }

    pub(crate) fn keep_unsaved_views(&mut self, before: &Saved) {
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
                    None => None,
                };
                kept.input.add(table, after.unwrap_or(InputAfter::BEGINNING));
            }
        }
        keep.items.extend(new.into_values());
        self.keep = keep;
    }

    pub(crate) fn time_of(&self, checkpoint: &Checkpoint) -> Timestamp {
        let next = self.epochs_after(checkpoint.epoch).next();
        next.map_or(self.sealed().time, |next| next.time - Duration::from_micros(1))
    }

    pub(crate) fn lend(&mut self, replica: &Replica) {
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
}

impl Checkpoint {
    pub fn kept_state(&self, team: &TeamId) -> KeptState {
        KeptState { team: team.clone(), epoch: self.epoch, catalog: self.catalog, built: self.built }
    }
}

impl Keep {
    pub fn iter(&self) -> impl Iterator<Item = &Kept> {
        self.items.iter().map(|(kept, _)| kept)
    }
}

impl ReplicaLedger<'_> {
    pub(crate) fn has_saved(&self, view: &Forgetful) -> bool {
        let mut table_stops = self.members.stopped_tables.iter();
        let is_stopped = view.is_left_stopped
            || view.sources.iter().chain([&view.view]).any(|view| self.members.has_stopped(*view))
            || table_stops.any(|stop| view.tables.get(&stop.table).is_some_and(|since| stop.stops_view_of(*since)));
        !is_stopped && view.since <= self.checkpoint.built
    }
}
