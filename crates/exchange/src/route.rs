//! The links between workers. Each stage costs one message on each link, so a large cluster uses relays to have fewer
//! links.
//!
//! The *hubs* reach each other through a [`Grid`]. If some members are not hubs, there are two more hops. In the first,
//! those members send all their output to their hub. In the last, they get all their input from it.
//!
//! Relaying a large payload costs more than a message of its own would. So a route with hubs, and with few enough members,
//! also has a *shortcut* from each member to every other. A shortcut carries a frame only when it has such a payload.

use std::sync::Arc;

use freshet_protocol::Rank;
use freshet_protocol::control::Topology;

use crate::grid::Grid;

/// Shortcuts are dialed when they are first needed. With more members than this, a burst would open too many at once.
pub(crate) const SHORTCUT_MEMBERS_MAX: usize = 64;

/// The paths between the members of one generation. All members must use the same route.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// The hubs' ranks, by their positions in the grid.
    hubs: Arc<[Rank]>,
    /// For each member, its hub's position in the grid.
    positions: Arc<[Rank]>,
    grid: Grid,
    /// The number of hops before the grid's, and also after them: 0 if every member is a hub, and otherwise 1.
    spokes: u8,
    /// No member has more inbound links than this.
    inbound_max: usize,
}

/// One direction of traffic between two members in one hop, as one of its ends names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link {
    pub hop: u8,
    pub peer: Rank,
}

impl Route {
    /// The route for the topology that the coordinator has chosen.
    pub fn new(Topology { hub_of, hops }: &Topology) -> Self {
        let hubs: Arc<[Rank]> = (0..).map(Rank).zip(hub_of).filter(|(rank, hub)| rank == *hub).map(|it| it.0).collect();
        let position = |hub| Rank(hubs.binary_search(hub).expect("a hub is its own hub") as u16);
        let positions: Arc<[Rank]> = hub_of.iter().map(position).collect();
        let mut group_sizes = vec![0; hubs.len()];
        for position in positions.iter() {
            group_sizes[position.index()] += 1;
        }
        let grid = Grid::new(hubs.len(), *hops);
        let inbound_max = grid.inbound_max() + group_sizes.into_iter().max().unwrap_or(1) - 1;
        Self { spokes: u8::from(hubs.len() < hub_of.len()), hubs, positions, grid, inbound_max }
    }

    /// The number of members in the generation.
    pub fn members(&self) -> usize {
        self.positions.len()
    }

    /// The most hops that any bytes take.
    pub fn hops(&self) -> u8 {
        self.grid.hops + 2 * self.spokes
    }

    pub(crate) fn has_shortcuts(&self) -> bool {
        self.spokes > 0 && self.members() <= SHORTCUT_MEMBERS_MAX
    }

    /// The shortcut between `me` and `peer`, if there is one. It counts as a hop after the last.
    pub(crate) fn shortcut(&self, me: Rank, peer: Rank) -> Option<Link> {
        (self.has_shortcuts() && peer != me && peer.index() < self.members()).then(|| Link { hop: self.hops(), peer })
    }

    /// The members that `me` may exchange frames with, in both directions. The list is sorted, and does not include `me`.
    pub fn peers(&self, me: Rank) -> Vec<Rank> {
        if self.has_shortcuts() {
            return (0..self.members() as u16).map(Rank).filter(|peer| *peer != me).collect();
        }
        let mut peers: Vec<Rank> = self.outbound(me).chain(self.inbound(me)).map(|link| link.peer).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    /// The member that holds bytes for `to` after hop `hop`, if `at` held them before it. That may be `at` again.
    pub(crate) fn next(&self, at: Rank, to: Rank, hop: u8) -> Rank {
        if at == to || hop == self.spokes + self.grid.hops {
            to
        } else if hop < self.spokes {
            self.hub_of(at)
        } else {
            self.hubs[self.grid.next(self.positions[at.index()], self.positions[to.index()], hop - self.spokes).index()]
        }
    }

    /// The links on which `me` sends.
    pub(crate) fn outbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        self.links(me, self.grid.outbound(self.positions[me.index()]), 0, self.hops() - 1)
    }

    /// The links on which `me` receives.
    pub(crate) fn inbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        self.links(me, self.grid.inbound(self.positions[me.index()]), self.hops() - 1, 0)
    }

    pub(crate) fn inbound_max(&self) -> usize {
        self.inbound_max
    }

    fn hub_of(&self, member: Rank) -> Rank {
        self.hubs[self.positions[member.index()].index()]
    }

    /// The links of `me` in one direction. A hub has those in the grid and those with its group, and any other member
    /// has one with its hub. `with_hub` and `with_group` are the hops of those two kinds of link.
    fn links(
        &self,
        me: Rank,
        in_grid: impl Iterator<Item = Link>,
        with_hub: u8,
        with_group: u8,
    ) -> impl Iterator<Item = Link> {
        let hub = self.hub_of(me);
        let in_grid = in_grid.map(|link| Link { hop: link.hop + self.spokes, peer: self.hubs[link.peer.index()] });
        let group = (0..self.members() as u16).map(Rank).filter(move |&peer| peer != me && self.hub_of(peer) == me);
        let as_hub = (hub == me).then(|| in_grid.chain(group.map(move |peer| Link { hop: with_group, peer })));
        as_hub.into_iter().flatten().chain((hub != me).then_some(Link { hop: with_hub, peer: hub }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Routing;

    #[test]
    fn every_path_arrives_over_links_that_both_ends_know() {
        for (members, routing) in (1..=70).chain([127, 300]).flat_map(|members| Routing::ALL.map(|it| (members, it))) {
            let machines: Vec<usize> = (0..members).map(|rank| rank * rank % (members / 2 + 1)).collect();
            let route = Route::new(&routing.topology(&machines));
            let ranks = || (0..members as u16).map(Rank);
            let sent: BTreeSet<_> =
                ranks().flat_map(|me| route.outbound(me).map(move |l| (me, l.peer, l.hop))).collect();
            let heard: BTreeSet<_> =
                ranks().flat_map(|me| route.inbound(me).map(move |l| (l.peer, me, l.hop))).collect();
            assert_eq!(sent, heard, "{route:?}");
            assert!(ranks().all(|me| route.inbound(me).count() <= route.inbound_max()), "{route:?}");
            for (from, to) in ranks().flat_map(|from| ranks().map(move |to| (from, to))) {
                let end = (0..route.hops()).fold(from, |at, hop| {
                    let next = route.next(at, to, hop);
                    assert!(next == at || sent.contains(&(at, next, hop)), "{route:?}");
                    next
                });
                assert_eq!(end, to, "{route:?}");
            }
        }
    }
}
