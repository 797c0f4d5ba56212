//! Follows the log as it is written, and notices at once if it names an object that the bucket lacks.
//!
//! A node would notice only if it had to read that object before a later checkpoint replaced it. This shares no code with the collector.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use freshet_coordinator::{Entry, Ledger};
use freshet_protocol::index::Index;
use freshet_protocol::{Epoch, Extent, Kind, version};
use freshet_store::Block;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

#[derive(Clone, Default)]
pub struct References {
    ledger: Ledger,
    /// The indexes of the ledger's checkpoints, each with the paths of the objects that it needs.
    indexes: BTreeMap<Extent, BTreeSet<String>>,
    /// For each of the ledger's pins, by its entry: the indexes just before it.
    pinned: BTreeMap<u64, BTreeMap<Extent, BTreeSet<String>>>,
    /// Each state object, and when it was written or an index last let go of it.
    state: BTreeMap<String, (Bytes, Instant)>,
}

fn decode<T: DeserializeOwned>(stored: &Bytes, path: &str, offset: u64) -> T {
    let bytes = Block::unpack(stored, path, offset).expect("only reads are damaged");
    version::decode(&bytes).expect("nodes write what they can read")
}

impl References {
    /// Notes a write that has taken effect. The error says what is missing now.
    pub fn put(&mut self, path: &str, bytes: Bytes) -> Result<(), String> {
        if path.starts_with(Kind::State.folder()) {
            let earlier = self.state.insert(path.to_owned(), (bytes.clone(), Instant::now()));
            if earlier.is_some_and(|(earlier, _)| earlier != bytes) {
                return Err(format!("two objects have the key {path}"));
            }
        } else if path.strip_prefix("log/").is_some_and(|number| number.parse() == Ok(self.ledger.next_entry)) {
            self.ledger.apply(&decode::<Entry>(&bytes, path, 0));
            self.follow_pins();
            self.read_indexes()?;
        }
        Ok(())
    }

    /// Notes a deletion that has taken effect. The error says who still needs the object.
    pub fn delete(&mut self, path: &str) -> Result<(), String> {
        match self.state.remove(path).and_then(|_| self.index_that_needs(path)) {
            Some(index) => Err(format!("{path} was deleted, although the checkpoint with {index:?} needs it")),
            None => Ok(()),
        }
    }

    fn index_that_needs(&self, path: &str) -> Option<Extent> {
        let mut indexes = self.indexes.iter().chain(self.pinned.values().flatten());
        indexes.find(|(_, needed)| needed.contains(path)).map(|(index, _)| *index)
    }

    fn follow_pins(&mut self) {
        let ended = self.pinned.extract_if(.., |entry, _| self.ledger.pins.iter().all(|pin| pin.entry != *entry));
        for path in ended.flat_map(|(_, indexes)| indexes.into_values().flatten()) {
            self.state.entry(path).and_modify(|(_, since)| *since = Instant::now());
        }
        for pin in &self.ledger.pins {
            self.pinned.entry(pin.entry).or_insert_with(|| self.indexes.clone());
        }
    }

    /// Whether the store keeps what a leap of the time has expired.
    pub fn is_pinned(&self) -> bool {
        !self.pinned.is_empty()
    }

    fn read_indexes(&mut self) -> Result<(), String> {
        let Ledger { replicas, keep, steps, .. } = &self.ledger;
        let running = replicas.0.values().flat_map(|replica| replica.partial.iter().chain([&replica.checkpoint]));
        let parts = running.chain(keep.checkpoints().map(|(_, kept)| kept)).flat_map(|checkpoint| &checkpoint.parts);
        let restores = steps.values().flat_map(BTreeMap::values).flat_map(|step| step.restores.iter().flatten());
        let restored = restores.flat_map(|restore| &restore.sources.indexes).map(|(index, _)| *index);
        let named: BTreeSet<Extent> = parts.map(|(_, index)| *index).chain(restored).collect();
        for path in self.indexes.extract_if(.., |index, _| !named.contains(index)).flat_map(|(_, needed)| needed) {
            self.state.entry(path).and_modify(|(_, since)| *since = Instant::now());
        }
        for extent in named {
            if self.indexes.contains_key(&extent) {
                continue;
            }
            let find = |path: &String| self.state.get(path).ok_or_else(|| format!("a new checkpoint lacks {path}"));
            let (path, start) = (extent.object.to_string(), extent.offset as usize);
            let index: Index = decode(&find(&path)?.0.slice(start..start + extent.len as usize), &path, extent.offset);
            let needed: BTreeSet<String> = index.objects().iter().map(ToString::to_string).chain([path]).collect();
            needed.iter().try_for_each(|path| find(path).map(drop))?;
            self.indexes.insert(extent, needed);
        }
        Ok(())
    }

    pub fn oldest_checkpoint(&self) -> Epoch {
        self.ledger.oldest_checkpoint()
    }

    pub fn state_bytes(&self) -> usize {
        self.state.values().map(|(bytes, _)| bytes.len()).sum()
    }

    /// The state objects that no checkpoint has needed for this long.
    pub fn garbage(&self, age: Duration) -> Vec<String> {
        let old = self.state.iter().filter(|(_, (_, since))| since.elapsed() > age).map(|(path, _)| path);
        old.filter(|path| self.index_that_needs(path).is_none()).cloned().collect()
    }
}
