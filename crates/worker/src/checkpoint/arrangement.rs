//! The order in which vnodes are written to objects.
//!
//! In a small team, placement scatters the vnodes that one successor would get. In the order of their numbers, each successor would have to read
//! nearly all of every object to get its part, or make a request for each vnode. Grouped by successor, it reads one range.
//! Within a group they go by [`Vnode::position`], which is all that a large team needs: it hands them over in stretches of that order.

use std::sync::Arc;

use freshet_protocol::{VNODES, Vnode};

/// A group for each vnode. Any arrangement gives the same answers. Clones are cheap.
#[derive(Clone, Default)]
pub struct Arrangement {
    /// By vnode. Those that were never listed are in group zero.
    groups: Arc<Vec<u32>>,
    /// The groups that they were in before. A move regroups the vnodes that leave, which still have their successors.
    older_groups: Arc<Vec<u32>>,
    last_group: u32,
    /// The last group before the latest lists.
    last_older_group: u32,
}

impl Arrangement {
    /// Makes a new group of each list of vnodes. The vnodes that are not listed stay in theirs.
    pub fn regroup(&mut self, lists: &[Vec<Vnode>]) {
        let (groups, older_groups) = (Arc::make_mut(&mut self.groups), Arc::make_mut(&mut self.older_groups));
        self.last_older_group = self.last_group;
        for list in lists {
            self.last_group = self.last_group.wrapping_add(1);
            for vnode in list {
                groups.resize(groups.len().max(vnode.index() + 1), 0);
                older_groups.resize(groups.len(), 0);
                older_groups[vnode.index()] = std::mem::replace(&mut groups[vnode.index()], self.last_group);
            }
        }
    }

    /// Whether the vnode was in one of the latest lists.
    pub fn is_newly_grouped(&self, vnode: Vnode) -> bool {
        self.groups.get(vnode.index()) > Some(&self.last_older_group)
    }

    /// Vnodes belong in the order of these numbers.
    pub fn position_of(&self, vnode: Vnode) -> u32 {
        self.group_of(vnode) << VNODES.ilog2() | u32::from(vnode.position())
    }

    /// Vnodes with equal numbers are read together.
    pub fn group_of(&self, vnode: Vnode) -> u32 {
        let [group, older] = [&self.groups, &self.older_groups].map(|it| it.get(vnode.index()).copied().unwrap_or(0));
        group << 8 | older & 0xff
    }
}
