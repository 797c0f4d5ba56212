//! A stand-in for the store and the local disk, with which tests spill without a worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use freshet_protocol::runs::{RunError, RunReader, RunWriter};
use freshet_protocol::{Epoch, Extent, Kind, ObjectKey};

/// Every so many reads are first given damaged bytes, as a bad local disk would.
const DAMAGE_PERIOD: u64 = 13;
/// Objects are small, so that runs span several.
const OBJECT_BYTES: usize = 100_000;

/// Holds sorted runs in memory. Clones share them.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    objects: BTreeMap<ObjectKey, Vec<u8>>,
    /// The object that is being appended to.
    open: Option<ObjectKey>,
    nonces: u64,
    reads: u64,
    is_disk_full: bool,
}

impl MemoryStore {
    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// Deletes the objects that none of these extents is in.
    pub fn collect_garbage<'a>(&self, live: impl IntoIterator<Item = &'a Extent>) {
        let (live, mut shared): (BTreeSet<_>, _) =
            (live.into_iter().map(|extent| extent.object).collect(), self.lock());
        shared.objects.retain(|key, _| live.contains(key));
        shared.open = None;
    }

    /// From now on it says that the disk is full.
    pub fn fill_disk(&self) {
        self.lock().is_disk_full = true;
    }

    /// How many extents have been read.
    pub fn reads(&self) -> u64 {
        self.lock().reads
    }
}

impl RunReader for MemoryStore {
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        for (number, extent) in extents.iter().enumerate().rev() {
            let mut shared = self.lock();
            shared.reads += 1;
            let range = extent.offset as usize..extent.offset as usize + extent.len as usize;
            let bytes = shared.objects.get(&extent.object).and_then(|object| object.get(range));
            let (bytes, reads) = (bytes.unwrap_or_default().to_vec(), shared.reads);
            drop(shared);
            if reads.is_multiple_of(DAMAGE_PERIOD) && !bytes.is_empty() {
                let mut damaged = bytes.clone();
                damaged[reads as usize % bytes.len()] ^= 1 << (reads % 8);
                assert!(!accept(number, &damaged), "a flipped bit in a sorted run went unnoticed");
            }
            if !accept(number, &bytes) {
                return Err(RunError(format!("the object {} is missing or damaged", extent.object)));
            }
        }
        Ok(())
    }

    fn is_disk_full(&self) -> bool {
        self.lock().is_disk_full
    }
}

impl RunWriter for MemoryStore {
    fn append(&mut self, bytes: &[u8]) -> Result<Extent, RunError> {
        let fresh = ObjectKey { kind: Kind::State, born: Epoch(0), nonce: self.nonce() };
        let mut shared = self.lock();
        let object = shared.open.filter(|open| shared.objects[open].len() < OBJECT_BYTES).unwrap_or(fresh);
        shared.open = Some(object);
        let contents = shared.objects.entry(object).or_default();
        let extent = Extent { object, offset: contents.len() as u64, len: bytes.len() as u32 };
        contents.extend_from_slice(bytes);
        Ok(extent)
    }

    fn nonce(&mut self) -> u64 {
        let mut shared = self.lock();
        shared.nonces += 1;
        shared.nonces.wrapping_mul(0x9E37_79B9_7F4A_7C15)
    }
}
