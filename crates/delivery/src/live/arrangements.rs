//! One source's recent epochs, each sorted once for every kind of live query that reads it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use freshet_limits::{Budget, Claim};
use freshet_live::{Arrangement, ArrangementKey};
use freshet_protocol::Epoch;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Fewer changes than this are quicker to look through than to search.
const SORTED_BYTES_MIN: usize = 1024;
/// Longer than a subscriber waits for her turn, so every prompt query has come by before an arrangement goes.
const UNUSED_MAX: Duration = Duration::from_secs(1);

/// Filled by the first who needs it.
pub struct SharedArrangement {
    pub cell: OnceLock<Arrangement>,
    /// Those who need a large one wait here, and not on their threads.
    pub filled: OnceCell<()>,
    _memory: Claim,
}

#[derive(Default)]
pub(crate) struct Arrangements(HashMap<ArrangementKey, BTreeMap<Epoch, Entry>>);

struct Entry {
    used: Instant,
    /// There is none until a second query has asked, since sorting costs several times as much as one look at each row.
    arrangement: Option<Arc<SharedArrangement>>,
}

impl Arrangements {
    /// For an epoch whose changes have so many bytes. `None` if they are to be looked through.
    pub fn get(
        &mut self,
        key: &ArrangementKey,
        epoch: Epoch,
        bytes: usize,
        memory: &Budget,
    ) -> Option<Arc<SharedArrangement>> {
        if bytes < SORTED_BYTES_MIN {
            return None;
        }
        let (epochs, used) = (self.epochs(key), Instant::now());
        let Some(entry) = epochs.get_mut(&epoch) else {
            epochs.insert(epoch, Entry { used, arrangement: None });
            return None;
        };
        entry.used = used;
        if entry.arrangement.is_none() {
            // An entry is about as large as a narrow row.
            let mut _memory = memory.claim();
            _memory.resize(bytes).ok()?;
            entry.arrangement =
                Some(SharedArrangement { cell: OnceLock::new(), filled: OnceCell::new(), _memory }.into());
        }
        entry.arrangement.clone()
    }

    fn epochs(&mut self, key: &ArrangementKey) -> &mut BTreeMap<Epoch, Entry> {
        if !self.0.contains_key(key) {
            self.0.insert(key.clone(), BTreeMap::new());
        }
        self.0.get_mut(key).expect("it was just made")
    }

    pub fn forget_unused(&mut self, now: Instant) {
        self.0.retain(|_, epochs| {
            epochs.retain(|_, entry| now < entry.used + UNUSED_MAX);
            !epochs.is_empty()
        });
    }
}
