//! Who talks to whom. A level costs a message for each link, so a large cluster relays through a grid.
//!
//! A rank is read as a number with one digit for each hop, and hop `h` corrects digit `h` to the destination's. Unless
//! the members fill the grid, its last slab has holes; the member just below a hole does its relaying.

use freshet_protocol::Rank;

/// Up to this many members, each sends directly to every other.
const DIRECT_MEMBERS_MAX: usize = 32;

/// Up to this many members, one relay is enough. Beyond, a second saves more messages than it costs.
const TWO_HOP_MEMBERS_MAX: usize = 400;

/// The paths between the members of one generation. All of them must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    members: usize,
    hops: u8,
    /// The base of all digits but the last.
    side: usize,
}

/// One end's name for a direction of traffic between two members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link {
    pub hop: u8,
    pub peer: Rank,
}

impl Route {
    /// Takes fewer than `hops` if there are too few members for so many dimensions.
    pub fn new(members: usize, hops: u8) -> Self {
        assert!((1..=usize::from(u16::MAX)).contains(&members) && (1..=3).contains(&hops));
        let side = (1..).find(|side: &usize| side.pow(hops.into()) >= members).expect("some side is long enough");
        let route = Self { members, hops, side };
        if hops > 1 && route.stride(hops - 1) >= members { Self::new(members, hops - 1) } else { route }
    }

    /// The number of hops that suits a cluster of this size.
    pub fn hops_for(members: usize) -> u8 {
        1 + u8::from(members > DIRECT_MEMBERS_MAX) + u8::from(members > TWO_HOP_MEMBERS_MAX)
    }

    pub fn members(&self) -> usize {
        self.members
    }

    pub fn hops(&self) -> u8 {
        self.hops
    }

    /// Everyone that `me` ever sends a frame to, who are also those that send to it. Sorted, and without `me`.
    pub fn peers(&self, me: Rank) -> Vec<Rank> {
        let mut peers: Vec<Rank> = self.outbound(me).chain(self.inbound(me)).map(|link| link.peer).collect();
        peers.sort_unstable();
        peers.dedup();
        peers
    }

    /// Where bytes for `to` are after hop `hop`, if they were at `at` before it. That may be `at` again.
    pub(crate) fn next(&self, at: Rank, to: Rank, hop: u8) -> Rank {
        let position = self.with_digit(at, hop, self.digit(to, hop));
        self.host(position)
    }

    /// The links on which `me` sends.
    pub(crate) fn outbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        (0..self.hops).flat_map(move |hop| {
            (0..self.side)
                .map(move |digit| self.with_digit(me, hop, digit))
                .filter(move |&position| position < self.members || hop + 1 < self.hops)
                .map(move |position| Link { hop, peer: self.host(position) })
                .filter(move |link| link.peer != me)
        })
    }

    /// The links on which `me` receives.
    pub(crate) fn inbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        (0..self.hops).flat_map(move |hop| {
            let senders = (0..self.members as u16).map(Rank).filter(move |&peer| peer != me);
            senders.filter(move |&peer| self.next(peer, me, hop) == me).map(move |peer| Link { hop, peer })
        })
    }

    /// No member has more inbound links than this. One that stands in for a hole has that hole's too.
    pub(crate) fn inbound_max(&self) -> usize {
        let is_full = self.members.is_multiple_of(self.stride(self.hops - 1));
        let relaying_hops = usize::from(self.hops - 1);
        (self.side - 1) * (1 + relaying_hops * if is_full { 1 } else { 2 })
    }

    fn stride(&self, hop: u8) -> usize {
        self.side.pow(hop.into())
    }

    fn digit(&self, rank: Rank, hop: u8) -> usize {
        rank.index() / self.stride(hop) % self.side
    }

    fn with_digit(&self, rank: Rank, hop: u8, digit: usize) -> usize {
        rank.index() - self.digit(rank, hop) * self.stride(hop) + digit * self.stride(hop)
    }

    /// The member that acts for a position of the grid.
    fn host(&self, position: usize) -> Rank {
        let below = if position < self.members { 0 } else { self.stride(self.hops - 1) };
        Rank((position - below) as u16)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_path_arrives_over_links_that_both_ends_know() {
        for (members, hops) in (1..=70).chain([127, 300]).flat_map(|members| [1, 2, 3].map(|hops| (members, hops))) {
            let route = Route::new(members, hops);
            let ranks = || (0..members as u16).map(Rank);
            let sent: BTreeSet<_> =
                ranks().flat_map(|me| route.outbound(me).map(move |l| (me, l.peer, l.hop))).collect();
            let heard: BTreeSet<_> =
                ranks().flat_map(|me| route.inbound(me).map(move |l| (l.peer, me, l.hop))).collect();
            assert_eq!(sent, heard, "{route:?}");
            assert!(ranks().all(|me| route.inbound(me).count() <= route.inbound_max()), "{route:?}");
            for (from, to) in ranks().flat_map(|from| ranks().map(move |to| (from, to))) {
                let end = (0..route.hops).fold(from, |at, hop| {
                    let next = route.next(at, to, hop);
                    assert!(next == at || sent.contains(&(at, next, hop)), "{route:?}");
                    next
                });
                assert_eq!(end, to, "{route:?}");
            }
        }
    }
}
