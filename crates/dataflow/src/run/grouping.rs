//! Divides the records of a very large epoch by their vnodes, so that they can be worked on piece by piece.

use freshet_limits::interruption_point;
use freshet_operators::Records;
use freshet_protocol::{VNODES, Vnode};
use freshet_rows::Malformed;

use super::Run;

/// About how large a group is. A table or a sink needs many times this much while it works on one.
pub const GROUP_BYTES: usize = 4 << 20;
/// An operator that takes all its records at once gets them group after group if they have more bytes than this. It then
/// works on the state of a few vnodes at a time, and does not thrash the swap file.
pub const UNORDERED_BYTES_MAX: usize = 16 << 20;
/// More groups would make copying into them slow.
const GROUPS_MAX: usize = 256;

impl Run<'_> {
    /// Copies the records that are for this lane into groups, each of which has all records of a range of vnodes.
    pub(super) fn group_by_vnode(&mut self, runs: &[Records]) -> Result<Vec<Vec<u8>>, Malformed> {
        let owned = self.owned;
        let (mut sizes, mut records) = (vec![0; VNODES + 1], 0);
        for run in runs {
            run.visit(|record| {
                if owned[record.vnode.index()] {
                    sizes[record.vnode.index()] += record.encoded_bytes();
                    records += 1;
                }
            })?;
            interruption_point();
        }
        let bytes: usize = sizes.iter().sum();
        let count = bytes.div_ceil(GROUP_BYTES).clamp(1, GROUPS_MAX);
        let group_of = |vnode: Vnode| vnode.index() * count / (VNODES + 1);
        let mut capacities = vec![0; count];
        for (vnode, size) in (0..).map(Vnode).zip(sizes) {
            capacities[group_of(vnode)] += size;
        }

        self.begin_receiving(records, bytes);
        let mut groups: Vec<Vec<u8>> = capacities.into_iter().map(Vec::with_capacity).collect();
        for run in runs {
            run.visit(|record| {
                if owned[record.vnode.index()] {
                    record.encode(&mut groups[group_of(record.vnode)]);
                    interruption_point();
                }
            })?;
        }
        self.end_receiving();
        Ok(groups)
    }
}
