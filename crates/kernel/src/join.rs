//! Joins a chunk of facts to their shards' copies, and hands it to the readers that it concerns.
//!
//! Each distinct key is looked up once, and only the paths and columns are read that a concerned reader needs.

use std::sync::Arc;

use arrow::array::{ArrayRef, DictionaryArray, UInt32Array};
use arrow::compute::concat;
use freshet_operators::{Emit, OverBudget, counts};
use freshet_protocol::Vnode;
use freshet_rows::{BATCH_BYTES_MAX, Batch};
use freshet_rowstore::StoredRow;
use freshet_state::Key;
use hashbrown::HashMap;

use crate::columns::{decode, unread};
use crate::readers::{ReaderSets, Readers};
use crate::shards::Shards;

/// A batch is cut so that its columns would take no more than this if a reader copied out all its dimension values.
const JOINED_BYTES_MAX: usize = 8 * BATCH_BYTES_MAX;

/// Facts that are joined together. The three lists are equally long.
pub struct Chunk<'a> {
    pub shards: &'a [Vnode],
    pub rows: &'a [StoredRow<'a>],
    /// The position of each fact's set among the `sets` of concerned readers.
    pub concerns: &'a [u32],
    pub sets: &'a ReaderSets,
    /// The facts' columns, if they have been decoded for all readers already.
    pub columns: Option<&'a [ArrayRef]>,
}

/// Copies of one path that are about to change, with their new versions.
pub struct Pending<'a> {
    pub path: usize,
    pub versions: HashMap<Key<'a>, &'a [u8]>,
}

/// The copies that a chunk reaches on one path. The first is a row of NULLs, for the facts that reach none.
struct Reached {
    /// For each row of the output, the position of its copy.
    positions: UInt32Array,
    shards: Vec<Vnode>,
    columns: Vec<ArrayRef>,
    /// The size of each copy.
    sizes: Vec<usize>,
}

impl Shards<'_> {
    /// Emits the facts. With `pending` edits, it retracts them as they were joined, and then adds them as they will be.
    pub fn join(&self, chunk: &Chunk, pending: Option<&Pending>, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (shape, interests) = (&self.plan.shape, &self.plan.interests);
        let times = 1 + usize::from(pending.is_some());
        let (concerned, concerns) = chunk.sets.columns(&chunk.concerns.repeat(times), interests.readers);
        if !concerned.overlaps(&interests.running) {
            return Ok(());
        }
        let is_wanted = |column: usize| interests.facts.columns[column].overlaps(&concerned);
        let decode = || decode(&shape.fact_types, chunk.rows.iter().map(|row| row.bytes).collect(), is_wanted);
        let facts = chunk.columns.map_or_else(decode, <[ArrayRef]>::to_vec);

        let mut columns = vec![unread(times * chunk.rows.len()); shape.width];
        for (at, column) in facts.iter().enumerate().filter(|(at, _)| is_wanted(*at)) {
            columns[at] = concat(&vec![&**column; times]).expect("a bounded chunk");
        }
        let mut reached: Vec<Option<Reached>> = Vec::with_capacity(shape.paths.len());
        for (at, (path, interest)) in shape.paths.iter().zip(&interests.paths).enumerate() {
            if !interest.users.overlaps(&concerned) {
                reached.push(None);
                continue;
            }
            let parent = path.parent.map(|parent| reached[parent].as_ref().expect("its users use its parent"));
            let own = self.reach(at, (chunk, &facts), parent, pending, &concerned);
            let dictionary = DictionaryArray::new(own.positions.clone(), unread(own.shards.len()));
            for ((value, values), users) in path.copied.iter().zip(&own.columns).zip(&interest.columns) {
                if users.overlaps(&concerned) {
                    columns[path.first_column + value] = Arc::new(dictionary.with_values(values.clone()));
                }
            }
            reached.push(Some(own));
        }
        columns.extend(concerns);

        let added = chunk.rows.iter().map(|row| row.count);
        let retracted = added.clone().take((times - 1) * chunk.rows.len()).map(|count| counts::multiply(count, -1));
        let joined = Batch::new(columns, retracted.chain(added).collect::<Vec<i64>>());
        if pending.is_some() {
            out.replaying(joined.len());
        }
        emit(joined, &reached.into_iter().flatten().collect::<Vec<_>>(), out)
    }

    fn reach(
        &self,
        path: usize,
        (chunk, facts): (&Chunk, &[ArrayRef]),
        parent: Option<&Reached>,
        pending: Option<&Pending>,
        concerned: &Readers,
    ) -> Reached {
        let (columns, shards) = parent.map_or((facts, chunk.shards), |parent| (&parent.columns, &parent.shards));
        let distinct = self.plan.keys[path].distinct(columns, shards);
        let stored = distinct.stored(self.numbers[path]);
        let (keys, edited) = (stored.hashed(), pending.filter(|pending| pending.path == path));

        // For each key, the position of its copy as it is, and as it will be.
        let (mut old, mut new) = (vec![0; distinct.shards.len()], vec![0; distinct.shards.len()]);
        let (mut copies, mut shards) = (vec![&[][..]], vec![Vnode::default()]);
        for (((at, shard, _), key), copy) in distinct.valid().zip(&keys).zip(self.copies_of(&keys)) {
            let mut place = |copy| {
                if <[u8]>::is_empty(copy) {
                    return 0;
                }
                copies.push(copy);
                shards.push(shard);
                copies.len() as u32 - 1
            };
            old[at] = place(copy);
            new[at] = edited.and_then(|edited| edited.versions.get(key)).map_or(old[at], |version| place(*version));
        }

        let len = chunk.rows.len();
        let mut positions = Vec::with_capacity(2 * len);
        for (half, of_key) in [old, new].iter().enumerate().take(1 + usize::from(pending.is_some())) {
            let of_row = distinct.of_row.iter().map(|key| of_key[*key as usize]);
            match parent {
                None => positions.extend(of_row),
                Some(parent) => {
                    let of_parent: Vec<u32> = of_row.collect();
                    let rows = &parent.positions.values()[half * len..][..len];
                    positions.extend(rows.iter().map(|position| of_parent[*position as usize]));
                }
            }
        }
        let (sizes, users) = (copies.iter().map(|copy| copy.len()).collect(), &self.plan.interests.paths[path].columns);
        let columns = decode(&self.plan.shape.paths[path].types, copies, |column| users[column].overlaps(concerned));
        Reached { positions: positions.into(), shards, columns, sizes }
    }
}

fn emit(joined: Batch, reached: &[Reached], out: &mut dyn Emit) -> Result<(), OverBudget> {
    let widest: usize = reached.iter().filter_map(|path| path.sizes.iter().max()).sum();
    if widest * joined.len() <= JOINED_BYTES_MAX {
        return out.emit(0, joined);
    }
    let (mut start, mut bytes) = (0, 0);
    for row in 0..joined.len() {
        bytes += reached.iter().map(|path| path.sizes[path.positions.value(row) as usize]).sum::<usize>();
        if bytes >= JOINED_BYTES_MAX || row + 1 == joined.len() {
            out.emit(0, joined.slice(start..row + 1))?;
            (start, bytes) = (row + 1, 0);
        }
    }
    Ok(())
}
