//! The model's state: for each vnode, every change that was ever made to it.
//!
//! Saved sections hold changes too, never sums. So a section that is skipped or applied twice spoils every later answer.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_protocol::{Epoch, ViewId, Vnode};
use serde::{Deserialize, Serialize};

use super::{Key, decode, encode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Relation {
    Keyed,
    Fragile,
    /// Counted from 1.
    Stage(ViewId, u8),
    /// How many epochs there have been. It is what the shared vnode holds.
    Epochs,
}

impl Relation {
    /// Whether a record replaces its key's value, instead of adding to it.
    pub fn is_keyed(self) -> bool {
        matches!(self, Relation::Keyed | Relation::Fragile)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Change {
    pub epoch: Epoch,
    pub relation: Relation,
    pub key: Key,
    pub amount: i64,
}

#[derive(Default)]
pub struct VnodeState {
    changes: Vec<Change>,
    sums: BTreeMap<(Relation, Key), i64>,
}

impl VnodeState {
    pub fn get(&self, relation: Relation, key: Key) -> i64 {
        self.sums.get(&(relation, key)).copied().unwrap_or(0)
    }

    pub fn entries(&self, relation: Relation) -> impl Iterator<Item = (Key, i64)> {
        self.sums.range((relation, 0)..=(relation, Key::MAX)).map(|(&(_, key), &sum)| (key, sum))
    }

    pub fn apply(&mut self, change: Change) {
        *self.sums.entry((change.relation, change.key)).or_default() += change.amount;
        self.changes.push(change);
    }

    /// Those of the epochs `after + 1 ..= upto`.
    pub fn changes(&self, after: Epoch, upto: Epoch) -> impl Iterator<Item = &Change> {
        self.changes.iter().filter(move |change| after < change.epoch && change.epoch <= upto)
    }

    pub fn undo_after(&mut self, epoch: Epoch) {
        for change in self.changes.extract_if(.., |change| change.epoch > epoch) {
            *self.sums.entry((change.relation, change.key)).or_default() -= change.amount;
        }
    }

    /// `None` if nothing changed.
    pub fn save(&self, after: Epoch, upto: Epoch) -> Option<Bytes> {
        let changes: Vec<&Change> = self.changes(after, upto).collect();
        (!changes.is_empty()).then(|| encode(&changes))
    }

    pub fn load(&mut self, vnode: Vnode, section: &[u8]) {
        let newest = self.changes.iter().map(|change| change.epoch).max();
        for change in decode::<Vec<Change>>(section) {
            assert!(Some(change.epoch) > newest, "vnode {vnode} is given epoch {} on top of {newest:?}", change.epoch);
            self.apply(change);
        }
    }

    pub fn size(&self) -> u64 {
        8 * self.changes.len() as u64
    }
}
