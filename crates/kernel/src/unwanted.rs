//! Finds out which readers want a kernel's facts, and deletes those that none wants any more.
//!
//! Only the kernel's own tables change. The facts' references stay, and with them the copies of dimension rows.

use arrow::array::AsArray;
use freshet_operators::StoredInput;
use freshet_protocol::Vnode;
use freshet_rowstore::{Presence, RowId, Rows};
use freshet_scalar::Program;

use crate::shards::IndexedFacts;

/// A sample of a shard ends with the part that takes it past so many bytes.
const SAMPLE_BYTES: usize = 256 << 10;

impl IndexedFacts<'_> {
    fn test(&self, facts: &Rows, conditions: &[Option<&Program>]) -> Vec<Vec<bool>> {
        let columns = facts.columns(&self.plan.shape.fact_types, |_| true);
        let test = |condition: &Program| {
            Vec::from_iter(condition.evaluate(&columns, facts.len()).0.as_boolean().iter().map(|it| it == Some(true)))
        };
        conditions.iter().map(|condition| condition.map_or_else(|| vec![true; facts.len()], test)).collect()
    }

    /// The facts that stay get other ids, so the whole block is indexed again.
    fn thin_block(&mut self, shard: Vnode, block: u64, stays: &[bool]) {
        let roots = Vec::from_iter(self.plan.shape.roots());
        self.index_part(&roots, shard, &[block], -1);
        self.facts.blocks().retain(shard, block, &self.plan.shape.fact_types, stays);
        self.index_part(&roots, shard, &[block], 1);
    }

    fn remove_facts(&mut self, ids: &[(Vnode, RowId)]) {
        let roots = Vec::from_iter(self.plan.shape.roots());
        let columns = self.plan.decode(&self.facts.read(ids).0, &roots);
        ids.iter().for_each(|(shard, id)| self.facts.pages().remove(*shard, *id));
        let gone = Vec::from_iter(ids.iter().map(|(shard, id)| (*shard, *id, Presence::Went)));
        roots.into_iter().for_each(|path| self.index_changes(path, &gone, &columns));
    }
}

impl StoredInput for IndexedFacts<'_> {
    fn size(&self, shard: Vnode) -> u64 {
        self.facts.size(shard)
    }

    fn shares(&self, shard: Vnode, conditions: &[Option<Program>]) -> Vec<f64> {
        let conditions = Vec::from_iter(conditions.iter().map(Option::as_ref));
        let (mut passing, mut total) = (vec![0; conditions.len()], 0);
        for part in self.facts.parts(shard) {
            let (_, facts) = self.facts.part(shard, &part);
            for (bytes, passes) in passing.iter_mut().zip(self.test(&facts, &conditions)) {
                *bytes += facts.bytes() * passes.iter().filter(|it| **it).count() / facts.len().max(1);
            }
            total += facts.bytes();
            if total > SAMPLE_BYTES {
                break;
            }
        }
        passing.into_iter().map(|bytes| bytes as f64 / total.max(1) as f64).collect()
    }

    fn retain(&mut self, shard: Vnode, wanted: &Program) {
        for part in self.facts.parts(shard) {
            let (ids, facts) = self.facts.part(shard, &part);
            let mut stays = self.test(&facts, &[Some(wanted)]).remove(0);
            // A block without facts would count as one that has yet to be stored.
            if !stays.contains(&true) {
                stays.iter_mut().take(1).for_each(|first| *first = true);
            }
            let going =
                Vec::from_iter(ids.iter().zip(&stays).filter(|(_, stays)| !**stays).map(|(id, _)| (shard, *id)));
            match self.plan.append_only {
                _ if going.is_empty() => {}
                true => self.thin_block(shard, part[0], &stays),
                false => self.remove_facts(&going),
            }
        }
    }
}
