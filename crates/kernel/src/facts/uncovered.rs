//! Forgets the facts that only dropped views covered, and the copies that only those facts reach.
//!
//! Until a shard is first *trimmed*, it has one reference to each of its keys, and asks for no key that it has a copy of. That
//! would go wrong while copies are on their way out. So from then on each block has references of its own.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use freshet_operators::{Emit, OverBudget};
use freshet_protocol::{Epoch, Vnode};
use freshet_rows::varint;
use freshet_rowstore::{Blocks, Rows};
use freshet_state::Tables;

use super::{Facts, Fill, References};
use crate::message::{Audience, Messages, Request};
use crate::registry::PlanChange;
use crate::shards::slot;

impl Facts {
    /// When the last of these facts arrived. Only a backfill puts those of several epochs into one block.
    pub(super) fn last_epoch(&self, block: &Rows) -> u64 {
        let epochs = block.columns(&self.shape.fact_types[..1], |_| true);
        epochs[0].as_primitive::<Int64Type>().values().iter().max().map_or(0, |last| *last as u64)
    }

    /// Forgets a shard's blocks that end before the `first` epoch, and requests the rows of new paths.
    pub(super) fn trim(
        &self,
        tables: Tables,
        (shard, fill): (Vnode, Fill),
        first: Epoch,
        change: &PlanChange,
        out: &mut dyn Emit,
    ) -> Result<(), OverBudget> {
        // This epoch's edits may still replay the facts that go, so those need their copies too.
        self.request_new_paths(tables, shard, change, References::OfBlock(1), out)?;
        let (counted, uncounted): (Vec<_>, Vec<_>) =
            self.shape.roots().partition(|path| fill.is_trimmed || change.is_new[*path]);
        let (blocks, mut messages) = (Blocks(tables.map(slot::PAGES)), Messages::new(0, Audience::Kernel));
        let mut covered_until = u64::MAX;
        for block in blocks.all(shard) {
            let (_, rows) = blocks.rows(shard, block);
            out.has_read(rows.len(), rows.bytes());
            let (last, facts) = (self.last_epoch(&rows), (&vec![shard; rows.len()][..], &rows));
            if last < first.0 {
                self.request(tables, counted.iter().copied(), facts, References::OfBlock(-1), out)?;
                messages.forget(shard, block, out)?;
            } else {
                self.request(tables, uncounted.iter().copied(), facts, References::OfBlock(1), out)?;
                covered_until = covered_until.min(last);
            }
        }
        uncounted.into_iter().try_for_each(|path| self.release_copies(tables, shard, path, out))?;
        Fill { covered_until, is_trimmed: true, ..fill }.store(&mut tables.map(slot::FILLS), shard);
        messages.flush(out)
    }

    /// Gives up one reference for each of a shard's copies on a path.
    fn release_copies(&self, tables: Tables, shard: Vnode, path: usize, out: &mut dyn Emit) -> Result<(), OverBudget> {
        let (copies, number) =
            (tables.map(slot::COPIES), self.numbers.as_ref().expect("the paths are registered")[path]);
        let mut keys = Vec::new();
        copies
            .for_each(shard, |mut key, _| keys.extend((varint::take(&mut key) == Some(number)).then(|| key.to_vec())));
        out.has_read(keys.len(), copies.size(shard) as usize);
        let mut messages = Messages::new(0, Audience::Dimension(path));
        keys.iter().try_for_each(|key| messages.request(Request { shard, key, references: -1 }, out))?;
        messages.flush(out)
    }
}
