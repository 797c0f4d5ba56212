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
