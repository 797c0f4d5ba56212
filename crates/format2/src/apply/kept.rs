//! What the ledger keeps for stopped views over a retention.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::common::*;
use crate::epochs::*;
use crate::log::*;

type Saved = BTreeMap<ViewId, (ViewId, Name, Arc<Checkpoint>)>;

impl Keep {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Kept> {
        self.items.iter().map(|(kept, _)| kept)
    }
}

impl PoolState {
    pub(crate) fn has_saved(&self, view: &Forgetful) -> bool {
        let mut table_stops = self.members.stopped_tables.iter();
        let is_stopped = view.is_left_stopped
            || view.sources.iter().chain([&view.view]).any(|view| self.members.has_stopped(*view))
            || table_stops.any(|stop| view.tables.get(&stop.table).is_some_and(|since| stop.stops_view_of(*since)));
        !is_stopped && view.since <= self.checkpoint.built
    }
}

impl Ledger {
    pub(crate) fn saved_views(&self) -> Saved {
        let mut saved = Saved::new();
        for rules in &self.pool_rules {
            let Some(pool) = self.pool(&rules.name) else { continue };
            for view in rules.forgetful.iter().filter(|view| pool.has_saved(view)) {
                // Of two checkpoints the newer one needs less input.
                if saved.get(&view.origin).is_none_or(|(.., other)| other.epoch < pool.checkpoint.epoch) {
                    saved.insert(view.origin, (view.view, rules.name.clone(), Arc::clone(&pool.checkpoint)));
                }
            }
        }
        saved
    }

    pub(crate) fn keep_unsaved_views(&mut self, before: &Saved) {
        let (saved, mut keep) = (self.saved_views(), std::mem::take(&mut self.keep));
        let views = self.pool_rules.iter().flat_map(|rules| &rules.forgetful);
        let unsaved = views.filter(|view| !saved.contains_key(&view.origin));
        let mut unsaved: BTreeMap<ViewId, &Forgetful> = unsaved.map(|view| (view.origin, view)).collect();
        keep.items.retain_mut(|(kept, _)| {
            let mut tables = BTreeSet::<TableId>::new();
            kept.views.retain(|origin, _| unsaved.remove(origin).map(|view| tables.extend(&view.logged)).is_some());
            kept.input.0.retain(|table, _| tables.contains(table));
            // One pool may have saved the views while another is still copying them.
            !kept.views.is_empty() || self.builds.values().any(|build| build.restoring.contains(&kept.id))
        });

        let mut new = BTreeMap::new();
        for (origin, view) in unsaved {
            let last = before.get(&origin);
            let is_new = origin == view.view && view.since == self.sealed().catalog.version;
            let (kept, _) = new.entry((last.map(|(_, pool, _)| pool), is_new && last.is_none())).or_insert_with(|| {
                keep.next_id += 1;
                let state = last.map(|(_, pool, checkpoint)| {
                    let Checkpoint { epoch, catalog, built, .. } = **checkpoint;
                    KeptState { pool: pool.clone(), epoch, catalog, built }
                });
                let kept = Kept { id: KeptId(keep.next_id), state, ..Kept::default() };
                (kept, last.map(|(.., checkpoint)| Arc::clone(checkpoint)))
            });
            kept.views.insert(origin, last.map_or(view.view, |(id, ..)| *id));
            for &table in &view.logged {
                let after = match last {
                    Some((.., checkpoint)) => Some(self.time_of(checkpoint)),
                    None if is_new => self.tables.get(&table).and_then(|table| table.expired_at(self.sealed().time)),
                    // Its table has only now been given a retention.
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
}
