//! Some rewrites pay for a few views of a source, and no longer when there are many.
//!
//! Views are normalized one by one, so they are counted as they go. If a rewrite turns out to be crowded, all are
//! normalized again without it. Any such rewrite gives the same answers and errors whether it is done or not.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{AggregateCall, Fingerprint, Width};

use crate::sources::Conjuncts;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rewrite {
    /// If the keys are many, each such aggregate costs about as much as all would by sharing the lookups.
    AggregateBeforeLookups,
    /// Views that differ only in their HAVING share one aggregate, unless it is pruned for each of them.
    PruneAfterHaving,
    /// Many top-Ns spread over the workers by themselves.
    Shortlist,
    /// Views whose constants stay below an aggregate or the like each have the joins above it to themselves.
    KeepPins,
    /// Views that join the same two sources each get a join of their own if they look up other things beforehand.
    SeparateJoins,
    /// A top-N without partitions has all its work on one vnode. Such top-Ns spread only once they outnumber a pool's threads.
    WholeShortlist,
    /// Too many aggregates to each go before its lookup may have [`SharedCells`].
    ShareCells,
}

/// One aggregate by a lookup's key that serves views with different filters and calls.
#[derive(Clone, Default, PartialEq)]
pub struct SharedCells {
    pub filters: BTreeSet<Conjuncts>,
    /// Each has its view's filter.
    pub calls: Vec<AggregateCall>,
}

impl SharedCells {
    /// Each cell that changes is sent and stored whole, which costs more than a kernel would if the keys are many.
    const CALLS_MAX: usize = 32;
}

impl Rewrite {
    /// Names this rewrite of one source.
    fn of(self, source: Fingerprint) -> Fingerprint {
        Fingerprint(source.0 ^ self as u128)
    }

    fn uses_max(self, width: Width) -> usize {
        match self {
            Self::AggregateBeforeLookups | Self::ShareCells => 4,
            Self::PruneAfterHaving => 4,
            Self::Shortlist => 32,
            Self::WholeShortlist => 32 * width.times(),
            Self::KeepPins => 4,
            Self::SeparateJoins => 8,
        }
    }
}

#[derive(Default)]
pub struct Crowds {
    /// As [`freshet_plan::Graph::crowded`].
    pub crowded: BTreeSet<Fingerprint>,
    /// That of the pool.
    pub width: Width,
    /// The distinct sources that each has made.
    uses: BTreeMap<(Rewrite, Fingerprint), BTreeSet<Fingerprint>>,
    /// By their sources and groups.
    cells: BTreeMap<Fingerprint, SharedCells>,
    /// Whether any of those have grown, so that the views before do not share them with those after.
    has_grown: bool,
}

impl Crowds {
    pub fn allow(&self, rewrite: Rewrite, source: Fingerprint) -> bool {
        !self.crowded.contains(&rewrite.of(source))
    }

    pub fn count(&mut self, rewrite: Rewrite, source: Fingerprint, made: Fingerprint) {
        self.uses.entry((rewrite, source)).or_default().insert(made);
    }

    pub fn cells(&self, name: Fingerprint) -> SharedCells {
        self.cells.get(&name).cloned().unwrap_or_default()
    }

    /// Notes what some of a source's shared cells have become with another view.
    pub fn share_cells(&mut self, source: Fingerprint, name: Fingerprint, shared: &SharedCells) {
        self.count(Rewrite::ShareCells, source, name);
        if shared.calls.len() > SharedCells::CALLS_MAX {
            self.crowded.insert(Rewrite::ShareCells.of(source));
        }
        self.has_grown |= self.cells.insert(name, shared.clone()).as_ref() != Some(shared);
    }

    /// Forbids the rewrites that were used too often or in vain, and starts counting anew. Returns whether the views must be
    /// normalized again.
    ///
    /// Aggregating first is in vain for a source that `is_stored` for other views anyway.
    pub fn thin(&mut self, is_stored: impl Fn(Fingerprint) -> bool) -> bool {
        let before = self.crowded.len();
        let pooled = self.uses.keys().any(|it| it.0 == Rewrite::ShareCells); // TRIAL
        let uses = std::mem::take(&mut self.uses).into_iter();
        for ((rewrite, source), made) in uses {
            let is_vain = matches!(rewrite, Rewrite::AggregateBeforeLookups | Rewrite::ShareCells) && is_stored(source);
            if made.len() > rewrite.uses_max(self.width) || is_vain {
                self.crowded.insert(rewrite.of(source));
            }
            // Nor could they share their cells.
            if is_vain {
                self.crowded.insert(Rewrite::ShareCells.of(source));
            }
        }
        if !self.has_grown && self.crowded.len() == before && pooled && let Ok(f) = std::env::var("POOLLOG") { use std::io::Write; _ = std::fs::OpenOptions::new().append(true).create(true).open(f).unwrap().write_all(format!("{:?}\n", std::thread::current().name()).as_bytes()); } // TRIAL
        std::mem::take(&mut self.has_grown) || self.crowded.len() > before
    }
}
