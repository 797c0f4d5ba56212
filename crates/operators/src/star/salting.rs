//! Spreads the stored facts of a hot key over many vnodes, so that no one worker has to keep and replay them all.
//!
//! Senders run ahead of receivers, so they can't all change their ways in one epoch:
//! 1. The key's owner notices that it is hot, and broadcasts that.
//! 2. From when it hears this, each worker broadcasts the key's dimension changes.
//! 3. [`BEGUN_EPOCHS_MAX`] epochs later all workers do so. From then on the key's facts are salted.
//!
//! Facts that were stored before stay where they are. A key stays hot for good.

use foldhash::fast::FixedState;
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::{Epoch, VNODES, Vnode};
use freshet_rows::vnode_of;
use freshet_state::{Key, Map};
use hashbrown::HashMap;

/// A hot key's appended facts are spread over this many vnodes for each worker. Vnodes are placed at random, so with
/// only a few, some workers would have several times their share. With all of them, a small cluster would probe too many.
const SALTS_PER_WORKER: usize = 32;
const SALTS_MIN: usize = 128;
/// Facts that may be retracted have a fixed number of salts, so that a retraction meets its row in any cluster.
pub const RETRACTABLE_SALTS: usize = 512;
/// The distance between those vnodes. It is a prime, so that they fall to different threads of a worker.
const SALT_STRIDE: usize = 31;
/// Of one lookup. The facts of further hot keys stay with their owner.
const HOT_KEYS_MAX: usize = 1024;
/// One in so many of the facts that arrive is sampled.
const SAMPLE_STRIDE: usize = 16;
/// A key is hot if it has [`HOT_SAMPLES`] of this many samples in a row: a 32nd of this worker's facts.
const WINDOW_SAMPLES: usize = 1024;
const HOT_SAMPLES: u32 = 32;

/// How many salts appended facts get in a cluster of so many workers.
pub fn salts_among(workers: usize) -> usize {
    (workers * SALTS_PER_WORKER).clamp(SALTS_MIN, VNODES)
}

/// The vnode for one of a key's `salts`. Salt 0 is the key's own vnode.
pub fn salted(key: &[u8], salt: u64, salts: usize) -> Vnode {
    Vnode(((vnode_of(key).index() + salt as usize % salts * SALT_STRIDE) % VNODES) as u16)
}

/// A cache of the hot keys, which are stored in the shared vnode, and the samples by which new ones are found.
#[derive(Default)]
pub struct HotKeys {
    /// The epoch in which all workers heard of each.
    since: HashMap<Box<[u8]>, Epoch, FixedState>,
    /// The newest epoch that was received here.
    received: Epoch,
    /// Keys for the sending half to broadcast.
    pub unannounced: Vec<Box<[u8]>>,
    samples: HashMap<Vec<u8>, u32, FixedState>,
    facts_seen: usize,
}

impl HotKeys {
    pub fn load(&mut self, stored: &Map) {
        for (key, epoch) in stored.scan(Vnode::SHARED) {
            self.since.insert(key.into(), Epoch(u64::from_le_bytes(epoch.try_into().expect("an epoch was stored"))));
        }
    }

    /// Whether changes of this key's dimension row must be broadcast.
    pub fn is_hot(&self, key: &[u8]) -> bool {
        self.since.contains_key(key)
    }

    /// Whether this key's facts may be salted.
    #[inline]
    pub fn is_salted(&self, key: &[u8]) -> bool {
        self.is_salted_at(key, self.received)
    }

    /// Whether every worker broadcasts this key's dimension changes in this epoch and all later ones.
    #[inline]
    pub fn is_salted_at(&self, key: &[u8], epoch: Epoch) -> bool {
        self.since.get(key).is_some_and(|since| since.0 + BEGUN_EPOCHS_MAX as u64 <= epoch.0)
    }

    /// Takes an epoch's announcements. They are the same on every worker, and so are the keys that become hot.
    pub fn receive(&mut self, epoch: Epoch, mut announced: Vec<&[u8]>, stored: &mut Map) {
        self.received = epoch;
        announced.sort_unstable();
        for key in announced {
            if self.since.len() < HOT_KEYS_MAX && !self.is_hot(key) {
                self.since.insert(key.into(), epoch);
                stored.put(Key::new(Vnode::SHARED, key), &epoch.0.to_le_bytes());
            }
        }
    }

    /// Counts a fact that has arrived here.
    #[inline]
    pub fn sample(&mut self, key: &[u8]) {
        self.facts_seen += 1;
        if !self.facts_seen.is_multiple_of(SAMPLE_STRIDE) || self.since.len() >= HOT_KEYS_MAX {
            return;
        }
        if !self.is_hot(key) {
            let samples = self.samples.entry_ref(key).or_default();
            *samples += 1;
            if *samples == HOT_SAMPLES {
                self.unannounced.push(key.into());
            }
        }
        if self.facts_seen.is_multiple_of(SAMPLE_STRIDE * WINDOW_SAMPLES) {
            self.samples.clear();
        }
    }
}
