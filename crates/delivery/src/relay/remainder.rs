//! Tells which rows a relayed snapshot still lacks, so that it can go on from other workers and from a later epoch.
//!
//! A page has whole vnodes, and a view's row has the same vnode in every team. So a new read leaves out the vnodes that have
//! been given, and takes back the changes that the others have had since the snapshot's epoch.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_plan::{Catalog, Placement, Type};
use freshet_protocol::results::Source;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::lookup::{RowLayout, Sieve};
use freshet_rows::{Changes, Field, Partitioner, key_hash};

use super::CutShort;

pub(super) struct Remainder {
    layout: RowLayout,
    key: Vec<usize>,
    partitioner: Partitioner,
    /// For each vnode, whether its rows have been given.
    given: Vec<bool>,
    given_digest: u64,
    /// What is given, and each digest, is only what passes this.
    sieve: Option<Sieve>,
    /// `None` during the first read.
    reread: Option<Reread>,
}

struct Reread {
    /// What leads from each vnode's rows in this read back to those of the snapshot, unless it has been given.
    undo: BTreeMap<Vnode, Changes>,
    /// Of all that has been read, and of all changes taken back. In the end it is that of the whole snapshot.
    digest: u64,
}

impl Remainder {
    /// `None` unless the catalog has such a view or keyed table.
    pub fn of(catalog: &Catalog, source: Source) -> Option<Remainder> {
        let (columns, key) = match source {
            Source::View(id) => {
                let view = catalog.views.get(&id)?;
                (&view.columns, view.materialized.as_ref()?.key.clone())
            }
            Source::Table(id) => {
                let table = catalog.tables.get(&id)?;
                (&table.columns, Some(table.key.clone()?))
            }
            Source::Late(_) => return None,
        };
        let types = Vec::from_iter(columns.iter().map(|column| column.ty));
        Some(Remainder::new(&types, key, catalog.placement(source)))
    }

    /// For a view with these columns, and this [`freshet_plan::Materialized::key`] and placement.
    fn new(types: &[Type], key: Option<Vec<usize>>, placement: Placement) -> Remainder {
        let key = key.unwrap_or_else(|| (0..types.len()).collect());
        let fields = Vec::from_iter(key.iter().map(|column| Field::key(types[*column])));
        let (layout, partitioner) = (RowLayout::new(types), Partitioner::new(placement, &fields));
        Remainder { layout, key, partitioner, given: vec![false; VNODES], given_digest: 0, sieve: None, reread: None }
    }

    /// Takes over from a first read that went through this sieve, and gave these vnodes, whose rows had this [`digest`].
    pub fn after(self, sieve: Option<Sieve>, given: Vec<bool>, given_digest: u64) -> Remainder {
        assert!(sieve.as_ref().is_none_or(|sieve| sieve.lookup.limit.is_none()), "a page's limit does not add up");
        Remainder { sieve, given, given_digest, ..self }
    }

    /// The next pages are of a new read, at an epoch that these changes lead to from the snapshot's.
    pub fn begin_again(&mut self, since: &[Bytes]) {
        let (mut reread, mut key) = (Reread { undo: BTreeMap::new(), digest: 0 }, Vec::new());
        for changes in since {
            reread.digest = reread.digest.wrapping_sub(digest(&sift(&self.sieve, changes.clone())));
            for (row, count) in Changes::read(changes) {
                let vnode = self.vnode(row, &mut key);
                if !self.given[vnode.index()] {
                    reread.undo.entry(vnode).or_default().push(row, -count);
                }
            }
        }
        self.reread = Some(reread);
    }

    /// The snapshot's rows in those of a page's vnodes that have not been given yet.
    pub fn take(&mut self, page: Bytes) -> Result<Bytes, CutShort> {
        let (mut vnodes, mut rows, mut key) = (Vec::new(), Changes::default(), Vec::new());
        for (row, count) in Changes::read(&page) {
            let vnode = self.vnode(row, &mut key);
            if !self.given[vnode.index()] {
                vnodes.push(vnode);
                rows.extend(self.reread.is_some().then_some((row, count)));
            }
        }
        drop(key);
        vnodes.iter().for_each(|vnode| self.given[vnode.index()] = true);
        let Some(reread) = &mut self.reread else { return self.give(page) };
        reread.digest = reread.digest.wrapping_add(digest(&sift(&self.sieve, page)));
        vnodes.iter().filter_map(|vnode| reread.undo.remove(vnode)).for_each(|undo| rows.append(&undo));
        self.give(rows.consolidate().into_bytes())
    }

    /// After the last page, the snapshot's rows in the vnodes that have become empty. `None` if there is no more to give.
    pub fn finish(&mut self) -> Result<Option<Vec<Bytes>>, CutShort> {
        let Some(Reread { undo, digest }) = self.reread.take() else { return Ok(None) };
        let rest = undo.into_values().map(|rows| self.give(rows.consolidate().into_bytes()));
        let rest = rest.collect::<Result<_, _>>()?;
        if digest == self.given_digest { Ok(Some(rest)) } else { Err(mismatch()) }
    }

    fn give(&mut self, rows: Bytes) -> Result<Bytes, CutShort> {
        if Changes::read(&rows).any(|(_, count)| count <= 0) {
            return Err(mismatch());
        }
        let rows = sift(&self.sieve, rows);
        self.given_digest = self.given_digest.wrapping_add(digest(&rows));
        Ok(rows)
    }

    fn vnode(&self, row: &[u8], key: &mut Vec<u8>) -> Vnode {
        key.clear();
        self.layout.write_key(row, &self.key, key);
        self.partitioner.vnode(key)
    }
}

/// What a worker would send of these rows.
fn sift(sieve: &Option<Sieve>, rows: Bytes) -> Bytes {
    let Some(mut page) = sieve.as_ref().map(Sieve::page) else { return rows };
    Changes::read(&rows).for_each(|(row, count)| page.offer(row, count));
    page.finish().into_bytes()
}

/// Such a message is never closed, so no client applies it.
fn mismatch() -> CutShort {
    tracing::error!("the parts of a relayed snapshot do not add up to the view's rows");
    CutShort
}

/// The digests of several lists of changes add up to that of their sum.
pub(super) fn digest(rows: &[u8]) -> u64 {
    Changes::read(rows).fold(0, |sum, (row, count)| sum.wrapping_add(key_hash(row).wrapping_mul(count as u64)))
}

#[cfg(test)]
mod tests {
    use freshet_plan::Value;
    use freshet_rows::Codec;

    use super::*;

    #[test]
    fn a_snapshot_whose_reads_do_not_add_up_is_never_finished() {
        let types = [Type::Int8; 2];
        let page = |value| {
            let row = Codec::rows(&types).encode_values(&[Value::Int(1), Value::Int(value)]);
            Changes::from_iter([(&row[..], 1)]).into_bytes()
        };
        for (value, is_whole) in [(7, true), (8, false)] {
            let mut remainder = Remainder::new(&types, Some(vec![0]), Placement::BY_HASH);
            assert_eq!(remainder.take(page(7)).unwrap(), page(7));
            remainder.begin_again(&[]);
            assert!(remainder.take(page(value)).unwrap().is_empty());
            assert_eq!(remainder.finish().is_ok(), is_whole);
        }
    }
}
