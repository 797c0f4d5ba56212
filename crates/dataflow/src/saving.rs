//! A lane's part of a checkpoint. A section is the state's, then the history's, then the length of that in four bytes.
//!
//! The changes are described at once. A vnode that is saved whole or flushed may be a hundred times as large, and all members
//! would wait for it. So it is copied in *portions*, between which epochs may run.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_protocol::runs::{Capture, RunChange, RunJob};
use freshet_protocol::step::Step;
use freshet_protocol::{ObjectKey, ViewId, Vnode};

use crate::history::Excerpt;
use crate::lane::Lane;

/// How a section ends that has no recent changes.
const NO_HISTORY: [u8; 4] = [0; 4];
/// Copying less than this holds nobody up.
const PORTION_BYTES_MIN: u64 = 2 << 20;

/// A save that has begun.
pub struct Saving {
    state: freshet_state::Saving,
    /// Of the vnodes that are saved by their changes, and of the whole ones.
    history: (Excerpt, Excerpt),
    portion_bytes: u64,
}

impl Lane {
    pub fn save(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> Vec<(Vnode, Bytes)> {
        let whole = self.saved_here(whole);
        let mut history = self.begin_history(after, upto, &whole);
        self.history.continue_save(&mut history.1, &self.dropped_views(), u64::MAX);
        self.add_history(self.state.save(after, upto, &whole), history)
    }

    /// Gives up any earlier save.
    pub fn begin_save(&mut self, after: Step, upto: Step, whole: &[Vnode], is_moving: bool) {
        self.saving = None;
        let (mut whole, history_bytes) = (self.saved_here(whole), self.history.footprint());
        let state = self.state.begin_save(after, upto, &whole, history_bytes, is_moving);
        whole.extend(&state.flushed);
        let bytes = state.bytes + if whole.is_empty() { 0 } else { history_bytes };
        let portion_bytes = (bytes / u64::from(Capture::PORTIONS)).max(PORTION_BYTES_MIN.min(self.fuel.bytes));
        self.saving = Some(Saving { state, history: self.begin_history(after, upto, &whole), portion_bytes });
    }

    /// Copies a portion, and gives the result after the last.
    pub fn continue_save(&mut self) -> Option<Capture> {
        let is_dropped = self.dropped_views();
        let Saving { state, history, portion_bytes } = self.saving.as_mut().expect("a save has begun");
        let is_copied = self.state.continue_save(state, *portion_bytes)
            && self.history.continue_save(&mut history.1, &is_dropped, *portion_bytes);
        is_copied.then(|| self.finish_save())
    }

    fn finish_save(&mut self) -> Capture {
        let Saving { state, history, .. } = self.saving.take().expect("a save has begun");
        let capture = self.state.finish_save(state);
        let sections = self.add_history(capture.sections, history);
        Capture { sections, jobs: capture.jobs.into_iter().map(without_history).collect(), ..capture }
    }

    pub fn plan_merges(&mut self, sparse: &BTreeSet<ObjectKey>) -> Option<RunJob> {
        self.state.plan_merges(sparse).map(without_history)
    }

    pub fn adopt<'a>(&mut self, checkpoint: Step, changes: impl Iterator<Item = &'a RunChange>) {
        let state_part = |change: &'a RunChange| &change.section[..change.section.len() - NO_HISTORY.len()];
        self.state.adopt(checkpoint, changes.map(|change| (change.vnode, state_part(change))));
        self.stirred = true;
    }

    fn saved_here(&self, vnodes: &[Vnode]) -> Vec<Vnode> {
        vnodes.iter().copied().filter(|vnode| *vnode != Vnode::SHARED || self.owned[0]).collect()
    }

    fn dropped_views(&self) -> impl Fn(ViewId) -> bool + use<> {
        let (views, catalog) = (self.views.clone(), self.catalog.clone());
        move |view| !views.contains(view) && !catalog.elsewhere.contains(&view)
    }

    fn begin_history(&mut self, after: Step, upto: Step, whole: &[Vnode]) -> (Excerpt, Excerpt) {
        self.history.begin_save(after.whole_epoch(), upto.whole_epoch(), whole, &self.dropped_views())
    }

    fn add_history(&self, sections: Vec<(Vnode, Bytes)>, (changes, whole): (Excerpt, Excerpt)) -> Vec<(Vnode, Bytes)> {
        let mut parts: BTreeMap<Vnode, (Vec<u8>, Vec<u8>)> = BTreeMap::new();
        for (vnode, state) in sections {
            parts.entry(vnode).or_default().0 = state.into();
        }
        for (vnode, history) in changes.finish().chain(whole.finish()) {
            parts.entry(vnode).or_default().1 = history;
        }
        // All copies of the shared vnode are equal, so one is saved.
        if !self.owned[0] {
            parts.remove(&Vnode::SHARED);
        }
        parts.into_iter().map(|(vnode, (state, history))| (vnode, join(state, &history))).collect()
    }
}

fn join(mut section: Vec<u8>, history: &[u8]) -> Bytes {
    section.reserve_exact(history.len() + size_of::<u32>());
    section.extend_from_slice(history);
    section.extend_from_slice(&u32::try_from(history.len()).expect("a vnode under 4 GiB").to_le_bytes());
    section.into()
}

/// A [`freshet_protocol::engine::Summation`]. Recent changes are kept by epoch, so all of them stay.
pub fn sum_sections(sections: &[Bytes]) -> Option<Bytes> {
    let (state, history) = crate::lane::split_sections(Vnode(0), sections).ok()?;
    Some(join(freshet_state::sum_sections(&state).ok()?, &history.concat()))
}

/// Makes the sections of a job of the state into the lane's.
fn without_history(job: RunJob) -> RunJob {
    Box::new(|out| {
        let frame =
            |change: RunChange| RunChange { section: [&change.section[..], &NO_HISTORY].concat().into(), ..change };
        Ok(job(out)?.into_iter().map(frame).collect())
    })
}
