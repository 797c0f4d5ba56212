//! Reads a relation's rows or changes in pages of bounded size, which any generation and either twin can continue.
//!
//! A relation's rows are placed on vnodes by their keys, so each vnode's part of a snapshot or of a delta is net by itself.
//! A [`Cursor`] therefore says only which vnodes are left, and how far each has been read. It names no worker.
//!
//! - Each member is sent the whole cursor, and answers for the vnodes that it owns.
//! - Within a vnode, rows come in the order of their encoded keys, and a page never ends between two rows of one key.
//! - [`Cursor::advance`] takes each row exactly once, in whatever order pages come, and however often.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::results::Source;
use crate::{Epoch, VNODES, Vnode};

/// What is read of a relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reading {
    /// Its rows at this epoch.
    Snapshot(Epoch),
    /// Its net change in the epochs `after + 1 ..= upto`.
    Delta { after: Epoch, upto: Epoch },
}

/// How far one read has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    pub source: Source,
    pub reading: Reading,
    unread: VnodeSet,
    /// For each unread vnode of which a part has been taken, the last key of that part.
    begun: BTreeMap<Vnode, Bytes>,
}

/// One member's answer to a cursor.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The vnodes that have no more rows than the cursor had read. Most of a small relation's are such.
    pub exhausted: VnodeSet,
    pub parts: Vec<Part>,
}

/// Consecutive rows of one vnode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub vnode: Vnode,
    /// They follow this key, as [`Cursor::unread`] gave it.
    pub after: Option<Bytes>,
    /// Whole rows with signed counts, as `freshet_rows::Changes`.
    pub rows: Bytes,
    /// Their last key, unless they are the vnode's last rows.
    pub more_after: Option<Bytes>,
}

impl Cursor {
    pub fn new(source: Source, reading: Reading) -> Cursor {
        Cursor { source, reading, unread: Vnode::all().collect(), begun: BTreeMap::new() }
    }

    pub fn is_finished(&self) -> bool {
        self.unread().next().is_none()
    }

    /// The vnodes that are left, in order, each with the key after which to go on, if it has been begun.
    pub fn unread(&self) -> impl Iterator<Item = (Vnode, Option<&Bytes>)> {
        self.unread.iter().map(|vnode| (vnode, self.begun.get(&vnode)))
    }

    /// Takes an answer to this cursor as it is or once was, and gives the rows that are new.
    pub fn advance(&mut self, page: Page) -> Vec<Bytes> {
        let mut rows = Vec::new();
        for part in page.parts {
            if self.unread.contains(part.vnode) && self.begun.get(&part.vnode) == part.after.as_ref() {
                rows.push(part.rows);
                match part.more_after {
                    Some(key) => drop(self.begun.insert(part.vnode, key)),
                    None => self.finish(part.vnode),
                }
            }
        }
        page.exhausted.iter().for_each(|vnode| self.finish(vnode));
        rows
    }

    fn finish(&mut self, vnode: Vnode) {
        self.unread.remove(vnode);
        self.begun.remove(&vnode);
    }
}

/// A set of placed vnodes, as a bit for each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VnodeSet(Vec<u64>);

impl VnodeSet {
    pub fn contains(&self, vnode: Vnode) -> bool {
        self.0.get(vnode.index() / 64).is_some_and(|word| word >> (vnode.index() % 64) & 1 == 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = Vnode> {
        Vnode::all().filter(|vnode| self.contains(*vnode))
    }

    fn remove(&mut self, vnode: Vnode) {
        if let Some(word) = self.0.get_mut(vnode.index() / 64) {
            *word &= !(1 << (vnode.index() % 64));
        }
    }
}

impl FromIterator<Vnode> for VnodeSet {
    fn from_iter<I: IntoIterator<Item = Vnode>>(vnodes: I) -> VnodeSet {
        let mut words = vec![0; VNODES / 64];
        for vnode in vnodes {
            words[vnode.index() / 64] |= 1 << (vnode.index() % 64);
        }
        VnodeSet(words)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::ViewId;

    /// Every 64th vnode has some rows. A row is three bytes, and is its own key.
    fn rows_of(vnode: Vnode) -> Vec<Vec<u8>> {
        let count = if vnode.0.is_multiple_of(64) { (vnode.0 / 64 % 9) as u8 } else { 0 };
        (0..count).map(|row| [&vnode.0.to_be_bytes()[..], &[row]].concat()).collect()
    }

    /// The answer of the member with this rank among so many, in at most `room` rows.
    fn answer(cursor: &Cursor, (rank, members): (u16, u16), mut room: usize) -> Page {
        let (mut exhausted, mut parts) = (Vec::new(), Vec::new());
        for (vnode, after) in cursor.unread().filter(|(vnode, _)| vnode.0 / 64 % members == rank) {
            let mut rows = rows_of(vnode);
            rows.retain(|row| after.is_none_or(|after| row[..] > after[..]));
            let taken = rows.len().min(room);
            room -= taken;
            if rows.is_empty() {
                exhausted.push(vnode);
            } else if taken > 0 {
                let more_after = (taken < rows.len()).then(|| rows[taken - 1].clone().into());
                parts.push(Part { vnode, after: after.cloned(), rows: rows[..taken].concat().into(), more_after });
            }
        }
        Page { exhausted: exhausted.into_iter().collect(), parts }
    }

    #[test]
    fn each_row_comes_once_although_members_change_and_pages_are_lost_late_and_repeated() {
        for seed in 0..10 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut cursor = Cursor::new(Source::View(ViewId(1)), Reading::Snapshot(Epoch(1)));
            let (mut sent, mut read) = (Vec::new(), Vec::new());
            while !cursor.is_finished() {
                let members = rng.random_range(1..6);
                sent.push(answer(&cursor, (rng.random_range(0..members), members), rng.random_range(1..12)));
                let page = sent[rng.random_range(sent.len().saturating_sub(4)..sent.len())].clone();
                read.extend(cursor.advance(page).concat().chunks(3).map(<[u8]>::to_vec));
            }
            read.sort();
            assert_eq!(read, Vec::from_iter(Vnode::all().flat_map(rows_of)), "seed {seed}");
        }
    }
}
