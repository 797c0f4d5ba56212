//! Some rewrites pay for a few views of a source, and no longer when there are many.
//!
//! Views are normalized one by one, so they are counted as they go. If a rewrite turns out to be crowded, all are
//! normalized again without it. Any such rewrite gives the same answers and errors whether it is done or not.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{Fingerprint, Width};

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
}

impl Rewrite {
    /// Names this rewrite of one source.
    fn of(self, source: Fingerprint) -> Fingerprint {
        Fingerprint(source.0 ^ self as u128)
    }

    fn uses_max(self, width: Width) -> usize {
        match self {
            Self::AggregateBeforeLookups => 4,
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
}

impl Crowds {
    pub fn allow(&self, rewrite: Rewrite, source: Fingerprint) -> bool {
        !self.crowded.contains(&rewrite.of(source))
    }

    pub fn count(&mut self, rewrite: Rewrite, source: Fingerprint, made: Fingerprint) {
        self.uses.entry((rewrite, source)).or_default().insert(made);
    }

    /// Forbids the rewrites that were used too often or in vain, and starts counting anew. Returns whether there were any.
    ///
    /// Aggregating first is in vain for a source that `is_stored` for other views anyway.
    pub fn thin(&mut self, is_stored: impl Fn(Fingerprint) -> bool) -> bool {
        let before = self.crowded.len();
        let uses = std::mem::take(&mut self.uses).into_iter();
        for ((rewrite, source), made) in uses {
            if made.len() > rewrite.uses_max(self.width)
                || rewrite == Rewrite::AggregateBeforeLookups && is_stored(source)
            {
                self.crowded.insert(rewrite.of(source));
            }
        }
        self.crowded.len() > before
    }
}
