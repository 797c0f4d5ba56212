//! The links between workers. Each stage costs one message on each link, so a large cluster uses relays to have fewer
//! links.
//!
//! The *hubs* send directly to each other. If some members are not hubs, there are two more hops. In the first,
//! those members send all their output to their hub. In the last, they get all their input from it.
//!
//! Relaying a large payload costs more than a message of its own would. So a route with hubs, and with few enough members,
//! also has a *shortcut* from each member to every other. A shortcut carries a frame only when it has such a payload.

use std::sync::Arc;

use freshet_protocol::Rank;
use freshet_protocol::control::Topology;

/// Shortcuts are dialed when they are first needed. With more members than this, a burst would open too many at once.
const SHORTCUT_MEMBERS_MAX: usize = 64;

/// The paths between the members of one generation. All members must use the same route.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// As [`Topology::hub_of`].
    hub_of: Arc<[Rank]>,
    /// The number of hops before the one between hubs, and also after it: 0 if every member is a hub, and otherwise 1.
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
    pub fn new(Topology { hub_of }: &Topology) -> Self {
        assert!(hub_of.iter().all(|hub| hub_of[hub.index()] == *hub), "a hub is its own hub");
        let mut group_sizes = vec![0; hub_of.len()];
        hub_of.iter().for_each(|hub| group_sizes[hub.index()] += 1);
        group_sizes.retain(|size| *size > 0);
        let (hubs, group_max) = (group_sizes.len(), group_sizes.into_iter().max().expect("there is a member"));
        Self { hub_of: hub_of[..].into(), spokes: u8::from(hubs < hub_of.len()), inbound_max: hubs + group_max - 2 }
    }

    /// The number of members in the generation.
    pub fn members(&self) -> usize {
        self.hub_of.len()
    }

    /// The most hops that any bytes take.
    pub fn hops(&self) -> u8 {
        1 + 2 * self.spokes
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
        if at == to || hop > self.spokes {
            to
        } else if hop < self.spokes {
            self.hub_of(at)
        } else {
            self.hub_of(to)
        }
    }

    /// The links on which `me` sends.
    pub(crate) fn outbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        self.links(me, 0, self.hops() - 1)
    }

    /// The links on which `me` receives.
    pub(crate) fn inbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        self.links(me, self.hops() - 1, 0)
    }

    pub(crate) fn inbound_max(&self) -> usize {
        self.inbound_max
    }

    fn hub_of(&self, member: Rank) -> Rank {
        self.hub_of[member.index()]
    }

    /// The links of `me` in one direction. A hub has those with the other hubs and those with its group, and any other member
    /// has one with its hub. `with_hub` and `with_group` are the hops of the last two kinds.
    fn links(&self, me: Rank, with_hub: u8, with_group: u8) -> impl Iterator<Item = Link> {
        let own_hub = self.hub_of(me);
        (0..self.members() as u16).map(Rank).filter(move |&peer| peer != me).filter_map(move |peer| {
            let hop = match self.hub_of(peer) {
                _ if peer == own_hub => with_hub,
                hub if hub == me => with_group,
                hub if hub == peer && own_hub == me => self.spokes,
                _ => return None,
            };
            Some(Link { hop, peer })
        })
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
