//! The epochs that a reply has named beside rows which are not theirs.
//!
//! A request that writes and then reads must name its commit's epoch, but has the rows that its transaction saw. A
//! subscriber resumes with nothing but an epoch, so whoever comes with that one may hold those rows, and gets a snapshot.
//! This is in the log before the reply is sent.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::results::Source;
use crate::{EPOCHS_A_SECOND_MAX, Epoch};

/// An entry is forgotten for one that is so many epochs later. It has then outlasted the changes that workers retain.
const EPOCHS_KEPT: u64 = 130 * EPOCHS_A_SECOND_MAX;

/// What a reply may have had other rows of than its epoch has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    Everything,
    Rows(Source),
    /// Only the queries of this relation that read `now()`.
    Time(Source),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Disowned(BTreeSet<(Epoch, Doubt)>);

impl Disowned {
    pub fn new(epoch: Epoch, doubts: impl IntoIterator<Item = Doubt>) -> Disowned {
        Disowned(doubts.into_iter().map(|doubt| (epoch, doubt)).collect())
    }

    /// Puts this epoch and all before it beyond the horizon. The one later epoch that marks it costs a needless snapshot.
    pub fn up_to(epoch: Epoch) -> Disowned {
        Disowned::new(Epoch(epoch.0.saturating_add(1 + EPOCHS_KEPT)), [Doubt::Everything])
    }

    pub fn add(&mut self, more: &Disowned) {
        self.0.extend(&more.0);
        self.0 = self.0.split_off(&(self.horizon(), Doubt::Everything));
    }

    /// Nothing is known of the epochs before this one.
    fn horizon(&self) -> Epoch {
        Epoch(self.0.last().map_or(0, |(newest, _)| newest.0.saturating_sub(EPOCHS_KEPT)))
    }

    /// Whether one who follows this relation from this epoch may hold other rows than it has there.
    pub fn has_doubt(&self, epoch: Epoch, source: Source, follows_time: bool) -> bool {
        let mut doubts =
            [Doubt::Everything, Doubt::Rows(source)].into_iter().chain(follows_time.then_some(Doubt::Time(source)));
        epoch < self.horizon() || doubts.any(|doubt| self.0.contains(&(epoch, doubt)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewId;

    #[test]
    fn what_is_forgotten_is_in_doubt() {
        let [one, other] = [1, 2].map(|id| Source::View(ViewId(id)));
        let mut disowned = Disowned::new(Epoch(5), [Doubt::Time(one)]);
        let asked = [(5, one, true), (5, one, false), (5, other, true), (6, one, true)];
        let doubts = |it: &Disowned| asked.map(|(epoch, source, time)| it.has_doubt(Epoch(epoch), source, time));
        assert_eq!(doubts(&disowned), [true, false, false, false]);
        disowned.add(&Disowned::new(Epoch(6 + EPOCHS_KEPT), [Doubt::Everything]));
        assert_eq!((doubts(&disowned), disowned.0.len()), ([true, true, true, false], 1));
    }
}
