//! What the log keeps of stopped views over a retention. Here an epoch's number stands for its time.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_plan::Catalog;
use freshet_protocol::engine::Load;
use freshet_protocol::kept::{InputAfter, Kept, KeptId, KeptState};
use freshet_protocol::{DEFAULT_TEAM, Epoch, Extent, TeamId, Timestamp, ViewId, Vnode};
use freshet_sharing::Resumable;

use super::log::Log;

/// Nothing is ever removed, so a [`KeptId`] is a position.
#[derive(Default)]
pub struct Keep(Vec<Item>);

struct Item {
    kept: Kept,
    sections: BTreeMap<Vnode, Vec<Bytes>>,
    runs: Vec<Extent>,
}

impl Keep {
    /// These views are about to be stopped at a checkpoint with these sections and sorted runs.
    pub fn add(
        &mut self,
        log: &Log,
        views: &BTreeSet<ViewId>,
        checkpoint: Epoch,
        sections: &BTreeMap<Vnode, Vec<Bytes>>,
        runs: &[Extent],
    ) {
        let (work, catalog) = (&log.epochs[checkpoint.0 as usize], &log.catalog);
        let state =
            KeptState { team: TeamId::default(), epoch: checkpoint, catalog: work.catalog, built: work.ready() };
        // The views that are in no checkpoint are fed alike, so they are kept together only if they cover the same rows.
        let versions: BTreeSet<_> = catalog.views.keys().map(|view| catalog.covers_as_of(*view)).collect();
        let unsaved = versions.into_iter().map(|version| (None, InputAfter::BEGINNING, Some(version)));
        for (state, after, version) in [(Some(state), Timestamp(checkpoint.0 as i64), None)].into_iter().chain(unsaved)
        {
            let mut kept = Kept { id: KeptId(self.0.len() as u64), state, ..Kept::default() };
            for &view in views.iter().filter(|view| catalog.views.contains_key(view)) {
                let (origin, tables) = (catalog.origin(view), catalog.logged_tables(view));
                let is_saved =
                    catalog.views[&view].created <= work.ready() && !catalog.left_stopped.contains_key(&view);
                let is_kept = self.0.iter().any(|item| item.kept.views.contains_key(&origin));
                let is_forgetful = catalog.forgetful_tables(view).next().is_some();
                if is_forgetful && version.map_or(is_saved, |it| !is_kept && it == catalog.covers_as_of(view)) {
                    self.0.iter_mut().for_each(|item| _ = item.kept.views.remove(&origin));
                    kept.views.insert(origin, view);
                    for table in tables {
                        let first = log.first_epochs.get(&(catalog.covers_as_of(view), table));
                        kept.input.add(table, first.map_or(after, |first| after.max(Timestamp(first.0 as i64 - 1))));
                    }
                }
            }
            if !kept.views.is_empty() {
                self.0.push(Item { kept, sections: sections.clone(), runs: runs.to_vec() });
            }
        }
    }

    pub fn runs(&self) -> impl Iterator<Item = &Extent> {
        self.0.iter().flat_map(|item| &item.runs)
    }

    pub fn resumables(&self, log: &Log) -> Vec<Resumable> {
        let catalog = |state: &KeptState| {
            Catalog::decode(&log.catalogs[state.catalog.version.0 as usize]).ok().map(|it| it.into_team(&DEFAULT_TEAM))
        };
        let kept = self.0.iter().map(|item| item.kept.clone());
        kept.map(|kept| Resumable { catalog: kept.state.as_ref().and_then(catalog), kept }).collect()
    }

    pub fn loads(&self, kept: KeptId, vnodes: impl Iterator<Item = Vnode>) -> Vec<Load> {
        let sections = &self.0[kept.0 as usize].sections;
        vnodes
            .filter_map(|vnode| {
                Some(Load { vnode, fresh: true, sections: sections.get(&vnode)?.clone(), prepared: Default::default() })
            })
            .collect()
    }
}
