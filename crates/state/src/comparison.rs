//! Compares what two states hold, however each has laid it out. Tests check by it that a rollback equals a reload.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::NodeId;
use freshet_protocol::Vnode;
use freshet_protocol::step::Step;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::state::State;
use crate::table::{Kind, TableName};

impl State {
    /// Names a table and a vnode in which a node has other contents than it has in `other`, if there are any. It looks only at
    /// the `wanted` vnodes that both own, and leaves out the rows that have expired here.
    pub fn find_difference(
        &mut self,
        other: &mut State,
        node: NodeId,
        wanted: impl Fn(Vnode) -> bool,
    ) -> Option<String> {
        let tables = [&*self, &*other].into_iter().filter_map(|state| state.nodes.get(&node));
        let names: BTreeSet<TableName> = tables.flat_map(|it| it.tables_to_read().map(|table| table.name)).collect();
        names.into_iter().find_map(|name| {
            let bound = self.nodes.entry(node).or_default().table(name).expired_below().unwrap_or_default().to_vec();
            let (ours, theirs) = (self.digests(name, &bound), other.digests(name, &bound));
            let counts = |it: &&Vnode| wanted(**it) && self.vnodes.owned[it.index()] && other.vnodes.owned[it.index()];
            let vnode = ours.keys().chain(theirs.keys()).filter(counts).find(|it| ours.get(it) != theirs.get(it))?;
            Some(format!("{:?} {} of {node:?}, in vnode {vnode}", name.kind(), name.slot()))
        })
    }

    /// For each vnode that has any, the sum of the hashes of a table's rows from `bound` on.
    fn digests(&mut self, name: TableName, bound: &[u8]) -> BTreeMap<Vnode, u64> {
        let (tables, mut digests) = (self.tables(name.node(), Step::default()), BTreeMap::<Vnode, u64>::new());
        let mut add = |vnode, key: &[u8], row: &[u8], count: i64| {
            if row >= bound {
                let digest = digests.entry(vnode).or_default();
                *digest = digest.wrapping_add(xxh3_64_with_seed(row, xxh3_64(key)).wrapping_mul(count.cast_unsigned()));
            }
        };
        if name.kind() == Kind::Map {
            let map = tables.map(name.slot());
            for vnode in map.vnodes() {
                map.for_each(vnode, |key, value| add(vnode, key, value, 1));
            }
        } else {
            let index = if name.kind() == Kind::Bag { tables.bag(name.slot()).0 } else { tables.index(name.slot()) };
            for vnode in index.vnodes() {
                index.for_each_term(vnode, u64::MAX, |key, row, count| add(vnode, key.bytes(), row, count));
            }
        }
        digests.retain(|_, digest| *digest != 0);
        digests
    }
}
