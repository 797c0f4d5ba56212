//! Paths through a grid of one, two or three dimensions. With one dimension, every member sends directly to every
//! other.
//!
//! A rank is read as a number with one digit for each hop, and hop `h` changes digit `h` to the destination's. If the
//! members do not fill the grid, its last row or plane has holes. The member just below a hole does the hole's
//! relaying.

use freshet_protocol::Rank;

use crate::route::Link;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grid {
    members: usize,
    pub hops: u8,
    /// The base of all digits but the last.
    side: usize,
}

impl Grid {
    /// A grid with `hops` dimensions, or with fewer if there are too few members for so many.
    pub fn new(members: usize, hops: u8) -> Self {
        assert!((1..=usize::from(u16::MAX)).contains(&members) && (1..=3).contains(&hops));
        let side = (1..).find(|side: &usize| side.pow(hops.into()) >= members).expect("some side is long enough");
        let grid = Self { members, hops, side };
        if hops > 1 && grid.stride(hops - 1) >= members { Self::new(members, hops - 1) } else { grid }
    }

    /// The member that holds bytes for `to` after hop `hop`, if `at` held them before it. That may be `at` again.
    pub fn next(&self, at: Rank, to: Rank, hop: u8) -> Rank {
        let position = self.with_digit(at, hop, self.digit(to, hop));
        self.host(position)
    }

    /// The links on which `me` sends.
    pub fn outbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        (0..self.hops).flat_map(move |hop| {
            (0..self.side)
                .map(move |digit| self.with_digit(me, hop, digit))
                .filter(move |&position| position < self.members || hop + 1 < self.hops)
                .map(move |position| Link { hop, peer: self.host(position) })
                .filter(move |link| link.peer != me)
        })
    }

    /// The links on which `me` receives.
    pub fn inbound(&self, me: Rank) -> impl Iterator<Item = Link> {
        (0..self.hops).flat_map(move |hop| {
            let senders = (0..self.members as u16).map(Rank).filter(move |&peer| peer != me);
            senders.filter(move |&peer| self.next(peer, me, hop) == me).map(move |peer| Link { hop, peer })
        })
    }

    /// An upper bound on any member's inbound links. A member that stands in for a hole also has the hole's links.
    pub fn inbound_max(&self) -> usize {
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
