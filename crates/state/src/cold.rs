//! Finds the parts of sorted runs that a disk can do without, because they hold the middle of a long queue.

use freshet_plan::NodeId;
use freshet_protocol::Extent;

use crate::key::Key;
use crate::sorted::fences::Position;
use crate::state::State;
use crate::table::{Kind, TableName};

impl State {
    /// For a map that is appended to in the order of its keys, and read from the key `front` on: the whole partitions of that
    /// key's vnode that are before the front, or over `warm_bytes` after it.
    pub fn cold_extents(&self, node: NodeId, slot: u8, front: Key, warm_bytes: u64) -> Vec<Extent> {
        let [table, next_table] = [slot, slot + 1].map(|slot| TableName::new(node, Kind::Map, slot));
        let (mut cold, mut bytes) = (Vec::<Extent>::new(), 0);
        for run in self.vnodes.disk.stacks.get(front.vnode.index()).into_iter().flat_map(|stack| &stack.runs) {
            let locate = |table, key| run.fences().locate(Position::of_key(table, key));
            // The partitions at its two ends may have other tables too.
            let whole = locate(table, &[]).map_or(0, |first| first + 1)..locate(next_table, &[]).unwrap_or(0);
            let first_unread = locate(table, front.bytes).unwrap_or(0);
            for number in whole {
                let partition = &run.partitions[number];
                let extent = run.extent_of(number, 0..partition.blocks_len + partition.index_len);
                if number >= first_unread && bytes < warm_bytes {
                    bytes += u64::from(extent.len);
                } else if let Some(last) = cold.last_mut()
                    && (last.object, last.offset + u64::from(last.len)) == (extent.object, extent.offset)
                {
                    last.len += extent.len;
                } else {
                    cold.push(extent);
                }
            }
        }
        cold
    }

    /// The size of the records in sorted runs: of those that belong to these nodes or to dropped ones, and of all.
    pub fn stored_bytes_of(&self, nodes: &[NodeId]) -> (u64, u64) {
        let tables = self.vnodes.disk.stacks.iter().flat_map(|stack| &stack.runs).flat_map(|run| run.tables());
        tables.fold((0, 0), |(of_nodes, all), it| {
            let is_meant = nodes.contains(&it.table.node()) || !self.nodes.contains_key(&it.table.node());
            (of_nodes + it.bytes * u64::from(is_meant), all + it.bytes)
        })
    }
}
