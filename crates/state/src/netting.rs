//! Sums up a table's changes, so that a checkpoint holds one record for a key that changed in every epoch, and none
//! for a row that came and went.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use freshet_protocol::Vnode;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::journal::Change;
use crate::record::{Reader, Record};

struct Sum<'a> {
    vnode: Vnode,
    hash: u64,
    record: Record<'a>,
    /// What a map's key had before its first change.
    before: Option<&'a [u8]>,
}

/// What two records must have in common to be summed.
fn subject(vnode: Vnode, record: Record<'_>) -> (u16, &[u8], &[u8]) {
    match record {
        Record::Set { key, .. } => (vnode.0, key, &[]),
        Record::Add { key, row, .. } => (vnode.0, key, row),
    }
}

/// The fewest records that have the effect of these changes, in the order in which their subjects first changed.
pub(crate) fn net<'a>(
    changes: impl Iterator<Item = Change<'a>>,
    expected: usize,
) -> impl Iterator<Item = (Vnode, Record<'a>)> {
    let (mut sums, mut positions) = (Vec::<Sum>::with_capacity(expected), HashTable::with_capacity(expected));
    for Change { vnode, forward, inverse } in changes {
        let record = Record::read(&mut Reader(forward)).expect("the journal holds records");
        let hash = FixedState::default().hash_one(subject(vnode, record));
        let is_same = |&at: &usize| subject(sums[at].vnode, sums[at].record) == subject(vnode, record);
        match positions.entry(hash, is_same, |&at| sums[at].hash) {
            Entry::Occupied(at) => match (&mut sums[*at.get()].record, record) {
                (Record::Add { count, .. }, Record::Add { count: more, .. }) => *count = count.wrapping_add(more),
                (sum, record) => *sum = record,
            },
            Entry::Vacant(position) => {
                position.insert(sums.len());
                let before = if let Record::Set { value, .. } = inverse { value } else { None };
                sums.push(Sum { vnode, hash, record, before });
            }
        }
    }
    let has_effect = |sum: &Sum| match sum.record {
        Record::Set { value, .. } => value != sum.before,
        Record::Add { count, .. } => count != 0,
    };
    sums.into_iter().filter(has_effect).map(|sum| (sum.vnode, sum.record))
}
