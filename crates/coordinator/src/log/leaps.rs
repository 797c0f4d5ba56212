//! What the log keeps because of a [leap](Leap) of the cluster's time, which may be downtime or a wrong clock.
//!
//! A leap *pins* the store: nothing is deleted that the ledger before it needs, and no later entry, batch or catalog. So
//! whatever the leap has made any operator forget, [`rewind`](super::rewind) can compute again with the right times.
//!
//! - A pin lasts for as long as its leap was long. By then the rows that it expired are due by any clock.
//! - That time does not pass while the cluster's time is ahead of the clocks, which shows that some leap was a mistake.
//! - In a store that is nearly full, the leader may end the pins sooner, with a [`Record::Unpinned`](super::Record::Unpinned).
//! - A pin follows from the log's other records. No leap can be durable without it.

use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::{Epoch, Leap, Timestamp};
use freshet_store::StoreError;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::{ENTRIES, Entry, Ledger, Log, READ_AHEAD, SNAPSHOTS, Seal, path};

/// Every epoch repeats its leaps. Beyond this many, the shortest counts as time that has passed.
pub const LEAPS_MAX: usize = 16;
/// No pin lasts longer than this while the clocks agree with the cluster. The store grows by its input meanwhile.
const PIN_TIME_MAX: Duration = Duration::from_secs(24 * 3600);

/// It refers to the log's entries, so a ledger that goes into another store or format must be without its pins.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    /// The number of the entry with the leap.
    pub entry: u64,
    /// The time of the epoch before the leap.
    pub before: Timestamp,
    /// How much longer it lasts.
    pub left: Duration,
}

impl Pin {
    /// The snapshot from which its ledger is added up. The numbers must be in order, and 0 stands for an empty ledger.
    pub(super) fn snapshot_among(&self, snapshots: &[u64]) -> u64 {
        snapshots.iter().copied().rfind(|number| *number <= self.entry).unwrap_or(0)
    }
}

impl Seal {
    /// How much of the time since the last epoch was a leap.
    pub(super) fn leap(&self) -> Duration {
        self.work.leaps.last().filter(|leap| leap.to == self.work.time).map_or(Duration::ZERO, |leap| leap.length)
    }
}

impl Ledger {
    /// The leaps that still matter, and the new one unless it is empty.
    pub fn leaps_with(&self, new: Leap) -> Arc<[Leap]> {
        let mut leaps = self.leaps.to_vec();
        // A backfill goes by the retention at its own beginning.
        if self.builds.is_empty() && !leaps.is_empty() {
            let (now, tables) = (self.sealed().time, self.tables.values());
            let histories = tables.clone().filter_map(|table| Some(now.ago(table.rules.history?, &leaps)));
            let expired = tables.filter_map(|table| table.expired_at(now, &leaps)).chain(histories).min();
            leaps.retain(|leap| expired.is_none_or(|expired| expired < leap.to));
            leaps.sort_by_key(|leap| std::cmp::Reverse(leap.length));
            leaps.truncate(LEAPS_MAX);
            leaps.sort_by_key(|leap| leap.to);
        }
        leaps.extend((!new.length.is_zero()).then_some(new));
        leaps.into()
    }

    /// There is one if the time can be set back to `now`.
    pub fn oldest_pin_before(&self, now: Timestamp) -> Option<&Pin> {
        self.pins.first().filter(|pin| pin.before < now)
    }

    /// Ages the pins by an epoch of the entry that is being applied, and adds one if that leaps.
    pub(super) fn update_pins(&mut self, seal: &Seal) {
        let (last, leap) = (self.sealed(), seal.leap());
        if seal.ahead_by.is_zero() {
            let passed = seal.work.time.since(last.time).saturating_sub(leap);
            self.pins.iter_mut().for_each(|pin| pin.left = pin.left.saturating_sub(passed));
            self.pins.retain(|pin| !pin.left.is_zero());
        }
        // A new cluster's first epoch leaps from 1970, and there is nothing before it to go back to.
        if !leap.is_zero() && last.epoch > Epoch(0) {
            self.pins.push(Pin { entry: self.next_entry - 1, before: last.time, left: leap.min(PIN_TIME_MAX) });
        }
    }
}

impl Log {
    /// The ledger as it was just before the pin's leap.
    pub(super) async fn load_pinned(&self, pin: &Pin) -> Result<Ledger, StoreError> {
        let mut ledger = match pin.snapshot_among(&self.numbers(SNAPSHOTS).await) {
            0 => Ledger::default(),
            number => {
                let name = path(SNAPSHOTS, number);
                self.store.get(&name).await?.ok_or_else(|| StoreError::Missing(self.store.stored_name(name)))?
            }
        };
        for entry in self.entries(ledger.next_entry..pin.entry).await? {
            self.apply(&mut ledger, &entry)?;
        }
        Ok(ledger)
    }

    /// Entries that a pin keeps.
    pub(super) async fn entries(&self, numbers: std::ops::Range<u64>) -> Result<Vec<Entry>, StoreError> {
        let read = |number| async move {
            self.store.get::<Entry>(&path(ENTRIES, number)).await?.ok_or_else(|| self.missing_entry(number))
        };
        stream::iter(numbers).map(read).buffered(READ_AHEAD).try_collect().await
    }
}
