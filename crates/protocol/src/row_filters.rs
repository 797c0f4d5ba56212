//! Under which row filters the holders of JWTs have lately been sent rows.
//!
//! A subscriber resumes with nothing but an epoch, and her renewed JWT may have other claims. She may get a delta only if her
//! rows of that epoch came through the filter that she has now. So gateways tell each other, through the leader, what they serve.
//! None of it is stored. Where it is not known, she gets a snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// A use is remembered for this long, which outlasts the changes that workers retain.
const MEMORY: Duration = Duration::from_secs(300);
const USES_A_MESSAGE_MAX: usize = 1 << 14;

/// Two hashes, which are the same on every gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowFilterId {
    /// Of who reads, and of which definition of which relation.
    pub reader: u64,
    pub filter: u64,
}

/// Rows may have been sent through a filter for the epochs whose times are `from ..= until`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FilterUse {
    pub id: RowFilterId,
    pub from: Timestamp,
    pub until: Timestamp,
}

/// `newest` is everywhere the time of the newest epoch.
#[derive(Debug, Default)]
pub struct FilterUses {
    by_id: BTreeMap<RowFilterId, FilterUse>,
    /// The uses that ended before this time may have been forgotten.
    horizon: Timestamp,
}

impl FilterUses {
    pub fn add(&mut self, uses: &[FilterUse], newest: Timestamp) {
        for told in uses {
            let known = self.by_id.entry(told.id).or_insert(*told);
            (known.from, known.until) = (known.from.min(told.from), known.until.max(told.until));
        }
        if newest.since(self.horizon) > 2 * MEMORY {
            self.horizon = newest - MEMORY;
            self.by_id.retain(|_, known| known.until >= self.horizon);
        }
    }

    pub fn covers(&self, id: RowFilterId, time: Timestamp) -> bool {
        self.by_id.get(&id).is_some_and(|known| (known.from..=known.until).contains(&time))
    }

    /// Whether the reader had this filter at the epoch of this time, and no other.
    pub fn was_only(&self, id: RowFilterId, time: Timestamp, newest: Timestamp) -> bool {
        newest.since(time) < MEMORY && self.covers(id, time) && !self.had_other(id, time)
    }

    /// Whether the reader is known to have had another filter than this at the epoch of this time.
    pub fn had_other(&self, id: RowFilterId, time: Timestamp) -> bool {
        let hers = self.by_id.range(RowFilterId { filter: 0, ..id }..=RowFilterId { filter: u64::MAX, ..id });
        hers.map(|(other, _)| *other).any(|other| other != id && self.covers(other, time))
    }

    /// All of them, in lists that each fit into a message.
    pub fn lists(&self) -> Vec<Vec<FilterUse>> {
        Vec::from_iter(self.by_id.values().copied()).chunks(USES_A_MESSAGE_MAX).map(Vec::from).collect()
    }
}
