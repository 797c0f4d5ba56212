//! Brings an operator's state into line with a plan that has other paths than the last.
//!
//! What is stored for a path begins with a small number. The registry lists the paths and their numbers, in the shared vnode.
//! When they change, each vnode is *adapted* before it gets any other record. That takes as many steps as it needs.

use std::collections::{BTreeMap, BTreeSet};

use freshet_operators::{Emit, OverBudget, Record};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::varint;
use freshet_state::{Key, Map};
use serde::{Deserialize, Serialize};

/// See [`crate::shape::Path::id`].
pub type PathId = u128;

/// A deferred [`PlanChange`] begins with this byte, and no other record of the three operators does.
const ADAPT: u8 = 0;

#[derive(Serialize, Deserialize)]
pub struct PlanChange {
    /// For each of the plan's paths, whether nothing is stored for it yet.
    pub is_new: Vec<bool>,
    /// The numbers of the paths that the plan no longer has.
    pub retired: Vec<u64>,
    /// Whether its readers cover fewer epochs than those of the last plan.
    pub covers_less: bool,
}

/// Makes these the current paths, and returns their numbers. Those depend only on the series of plans.
pub fn register(mut registry: Map, paths: &[PathId]) -> (Vec<u64>, PlanChange) {
    let key = Key::new(Vnode::SHARED, &[]);
    let read = |bytes| postcard::from_bytes(bytes).expect("a registry was stored");
    let known: Vec<(PathId, u64)> = registry.get(key).map(read).unwrap_or_default();
    let number_of = |path: &PathId| known.iter().find(|(id, _)| id == path).map(|(_, number)| *number);
    let mut unused = (0..).filter(|number| known.iter().all(|(_, used)| used != number));
    let numbers: Vec<u64> = paths.iter().filter_map(|path| number_of(path).or_else(|| unused.next())).collect();
    let current: Vec<(&PathId, &u64)> = paths.iter().zip(&numbers).collect();
    registry.put(key, &postcard::to_stdvec(&current).expect("it is plain data"));
    let is_new = paths.iter().map(|path| number_of(path).is_none()).collect();
    let retired = known.iter().filter(|(id, _)| !paths.contains(id)).map(|(_, number)| *number).collect();
    (numbers, PlanChange { is_new, retired, covers_less: false })
}

/// Notes the first epoch that the plan's readers cover, and returns whether that of the last plan was another.
pub fn register_first_epoch(mut registry: Map, first: Epoch) -> bool {
    let (key, bytes) = (Key::new(Vnode::SHARED, &[0]), first.0.to_le_bytes());
    let is_other = registry.get(key).unwrap_or(&[0; 8]) != bytes;
    if is_other {
        registry.put(key, &bytes);
    }
    is_other
}

impl PlanChange {
    /// Whether these bytes begin with the number of a retired path.
    pub fn has_retired(&self, mut bytes: &[u8]) -> bool {
        varint::take(&mut bytes).is_some_and(|number| self.retired.contains(&number))
    }

    /// Copies the entries of retired paths out of a scan. `numbered` picks the key or the row, whichever has the number.
    pub fn retired_entries(
        &self,
        scan: impl FnOnce(&mut dyn FnMut(Key, &[u8], i64)),
        numbered: for<'a> fn(&'a [u8], &'a [u8]) -> &'a [u8],
        out: &mut dyn Emit,
    ) -> Vec<(Vec<u8>, Vec<u8>, i64)> {
        let (mut retired, mut bytes) = (BTreeMap::<_, i64>::new(), 0);
        if !self.retired.is_empty() {
            scan(&mut |key, row, count| {
                bytes += key.bytes().len() + row.len();
                if self.has_retired(numbered(key.bytes(), row)) {
                    let sum = retired.entry((key.bytes().to_vec(), row.to_vec())).or_default();
                    *sum = sum.wrapping_add(count);
                }
            });
            out.has_read(retired.len(), bytes);
        }
        // A scan also has the terms that cancel each other. To discard those too would double them with each retirement.
        retired.into_iter().filter(|(_, count)| *count != 0).map(|((key, row), count)| (key, row, count)).collect()
    }
}

/// The vnodes of two tables. A shard's copies may outlast its facts.
pub fn union(these: Vec<Vnode>, those: Vec<Vnode>) -> Vec<Vnode> {
    Vec::from_iter(BTreeSet::from_iter(these.into_iter().chain(those)))
}

/// Adapts the vnodes that are `due` for a change of the plan, and those that earlier steps have left.
///
/// Returns the other records. If the fuel runs out first, they are deferred too.
pub fn adapt<'r, 'b>(
    due: Option<(PlanChange, Vec<Vnode>)>,
    records: &'r mut [Record<'b>],
    out: &mut dyn Emit,
    mut adapt_one: impl FnMut(Vnode, &PlanChange, &mut dyn Emit) -> Result<(), OverBudget>,
) -> Result<&'r mut [Record<'b>], OverBudget> {
    let is_change = |record: &Record| record.bytes[0] == ADAPT;
    let left = records.iter().filter(|record| is_change(record)).count();
    if left > 0 {
        records.sort_by_key(|record| !is_change(record));
    }
    let (left, others) = records.split_at_mut(left);
    let encode = |(change, vnodes)| (postcard::to_extend(&change, vec![ADAPT]).expect("it is plain data"), vnodes);
    let due =
        due.filter(|(change, _)| change.covers_less || change.is_new.contains(&true) || !change.retired.is_empty());
    let (bytes, vnodes): (Vec<u8>, Vec<Vnode>) = due.map(encode).unwrap_or_default();
    let mut changes = vnodes.into_iter().map(|vnode| Record { vnode, bytes: &bytes }).chain(left.iter().copied());
    while let Some(Record { vnode, bytes }) = changes.next() {
        adapt_one(vnode, &postcard::from_bytes(&bytes[1..]).expect("a change was encoded"), out)?;
        if !out.has_fuel() {
            changes.chain(others.iter().copied()).for_each(|record| out.defer(record.vnode, &[record.bytes]));
            return Ok(&mut []);
        }
    }
    Ok(others)
}
