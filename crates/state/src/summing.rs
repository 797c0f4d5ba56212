//! Makes one section of several consecutive ones, so that a key which changed in each of them is stored once.
//!
//! It needs no [`State`](crate::State), and works on one vnode's table at a time, which stays in the processor's cache. Sections do
//! not say what a key had before, so one that came and went keeps its removal.

use std::hash::BuildHasher;

use bytes::Bytes;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::record::{Malformed, Reader, Record};
use crate::section::{Stretch, write_name};
use crate::table::Kind;

/// What two records of a table must have in common to be summed.
fn subject<'a>(record: &Record<'a>) -> (&'a [u8], &'a [u8]) {
    match *record {
        Record::Set { key, .. } => (key, &[]),
        Record::Add { key, row, .. } => (key, row),
    }
}

/// Sums sections of changes, oldest first. None may describe a sorted run.
pub fn sum_sections(sections: &[Bytes]) -> Result<Vec<u8>, Malformed> {
    let mut stretches = Vec::new();
    for section in sections {
        let mut input = Reader(section);
        while !input.0.is_empty() {
            stretches.push(Stretch::read(&mut input)?);
        }
    }
    stretches.sort_by_key(|stretch| stretch.table);
    let mut out = Vec::with_capacity(sections.iter().map(Bytes::len).sum::<usize>() / 2);
    let (mut sums, hash) = (Vec::<Record>::new(), |record: &Record| FixedState::default().hash_one(subject(record)));
    for stretches in stretches.chunk_by(|a, b| a.table == b.table) {
        let table = stretches[0].table;
        if let [stretch] = stretches {
            write_name(&mut out, table);
            out.extend_from_slice(stretch.records);
            continue;
        }
        let mut places = HashTable::<u32>::with_capacity(stretches.iter().map(|stretch| stretch.len).sum());
        for record in stretches.iter().flat_map(Stretch::records) {
            let is_same = |place: &u32| subject(&sums[*place as usize]) == subject(&record);
            match places.entry(hash(&record), is_same, |place| hash(&sums[*place as usize])) {
                Entry::Vacant(entry) => {
                    entry.insert(sums.len() as u32);
                    sums.push(record);
                }
                Entry::Occupied(entry) => match (&mut sums[*entry.get() as usize], record) {
                    (Record::Add { count, .. }, Record::Add { count: more, .. }) => *count = count.wrapping_add(more),
                    (sum, last) => *sum = last,
                },
            }
        }
        sums.retain(|sum| !matches!(sum, Record::Add { count: 0, .. }));
        if !sums.is_empty() {
            write_name(&mut out, table);
        }
        // The short form is how a bag that is stored as an index is told from an index.
        let is_log = table.kind() == Kind::Bag || stretches.iter().any(Stretch::is_from_log);
        sums.drain(..).for_each(|sum| if is_log { sum.write_briefly(&mut out) } else { sum.write(&mut out) });
    }
    Ok(out)
}

#[cfg(test)]
mod tests {
    use freshet_plan::NodeId;
    use freshet_protocol::{Epoch, Vnode};

    use super::*;
    use crate::{Key, State};

    #[test]
    fn a_sum_has_each_key_once_and_removes_what_was_there_before() {
        let (mut state, mut copy, key) = (State::default(), State::default(), |bytes| Key::new(Vnode(3), bytes));
        state.tables(NodeId(1), Epoch(1)).map(0).put(key(b"gone"), b"old");
        copy.load(Vnode(3), true, &[state.save(Epoch(0), Epoch(1), &[]).remove(0).1]).unwrap();
        let mut sections = Vec::new();
        for epoch in 2..50u8 {
            let tables = state.tables(NodeId(1), Epoch(epoch.into()));
            tables.map(0).put(key(b"count"), &[epoch]);
            if epoch == 7 {
                tables.map(0).put(key(b"gone"), b"again")
            } else {
                tables.map(0).remove(key(b"gone"))
            }
            tables.index(0).add(key(b"rows"), &[epoch], 1);
            tables.index(0).add(key(b"rows"), &[epoch - 1], -1);
            sections.push(state.save(Epoch(u64::from(epoch) - 1), Epoch(epoch.into()), &[]).remove(0).1);
        }
        let sum = sum_sections(&sections).unwrap();
        assert!(sum.len() < 2 * sections[0].len(), "{} bytes", sum.len());
        copy.load(Vnode(3), false, &[sum.into()]).unwrap();
        let tables = copy.tables(NodeId(1), Epoch(50));
        let (map, index) = (tables.map(0), tables.index(0));
        assert_eq!([map.get(key(b"count")), map.get(key(b"gone"))], [Some(&[49][..]), None]);
        assert_eq!(Vec::from_iter(index.rows(key(b"rows")).iter()), [(&[1][..], -1), (&[49][..], 1)]);
    }
}
