//! Tells a worker's disk what it need not keep of the backlogs. Those are read only at their fronts, so no length of backlog
//! has to crowd out the state that epochs read.

use freshet_protocol::runs::ColdRuns;
use freshet_protocol::{Epoch, Vnode};
use freshet_state::Key;

use super::node_of_rows;
use super::queue::{ENTRY_SLOTS, Queues};
use crate::lane::Lane;

/// So much of each queue stays in any case, which is the partition that is being read and the next.
const WARM_BYTES_MIN: u64 = 64 << 10;

/// The fronts of all queues may take about `warm_bytes` together.
pub fn cold_runs(lanes: &mut [Lane], warm_bytes: u64) -> ColdRuns {
    let (mut extents, mut of_backlogs, mut all, of_lane) = (Vec::new(), 0, 0, warm_bytes / lanes.len() as u64);
    for Lane { backlogs, state, owned, .. } in lanes {
        let (nodes, mut fronts) = (Vec::from_iter(backlogs.all.iter().map(|it| node_of_rows(it.id))), Vec::new());
        for &node in &nodes {
            let queues = Queues::open(state.tables(node, Epoch(0)));
            fronts.extend(
                Vnode::all()
                    .filter(|vnode| owned[vnode.index()])
                    .filter_map(|vnode| Some((node, vnode, queues.head(vnode).front()?))),
            );
        }
        let of_queue = (of_lane / (ENTRY_SLOTS.len() * fronts.len()).max(1) as u64).max(WARM_BYTES_MIN);
        for (node, vnode, front) in &fronts {
            extents.extend(
                ENTRY_SLOTS.iter().flat_map(|slot| state.cold_extents(*node, *slot, Key::new(*vnode, front), of_queue)),
            );
        }
        let bytes = state.stored_bytes_of(&nodes);
        (of_backlogs, all) = (of_backlogs + bytes.0, all + bytes.1);
    }
    extents.sort_unstable_by_key(|extent| (extent.object, extent.offset));
    ColdRuns { extents, share: of_backlogs as f64 / all.max(1) as f64 }
}
