//! The kinds of route. More hops mean fewer messages, but the same bytes are sent more often.

use std::collections::BTreeSet;
use std::str::FromStr;

use freshet_protocol::Rank;
use freshet_protocol::control::Topology;

/// From this many members on, hubs within machines save two thirds of the messages or more.
const HUB_MEMBERS_MIN: usize = 6;
/// A hub may serve this many members, however small the cluster is.
const GROUP_MEMBERS: usize = 8;
/// Up to this many members, no hop between machines is added to save messages.
const DIRECT_MEMBERS_MAX: usize = 32;
/// With more machines than this, a hub for each would have too many others to talk to, so groups span machines.
const HUB_MACHINES_MAX: usize = 64;
/// With fewer members than this on the average machine, a hub for each machine saves too little, so groups span
/// machines.
const MACHINE_MEMBERS_MIN: usize = 2;

/// How the members of a generation reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routing {
    /// Every member sends directly to every other.
    Direct,
    /// One member of each machine, its hub, relays that machine's traffic, and sends directly to the other hubs.
    Hubs,
}

impl Routing {
    /// Every kind of routing.
    pub const ALL: [Routing; 2] = [Self::Direct, Self::Hubs];

    /// The name by which flags refer to this routing.
    pub fn name(self) -> &'static str {
        match self {
            Self::Direct => "direct",
            Self::Hubs => "hubs",
        }
    }

    /// The one that suits these members. `machines` names each member's machine.
    pub fn suiting(machines: &[impl Ord]) -> Routing {
        match machines.len() {
            ..HUB_MEMBERS_MIN => Self::Direct,
            members if members <= DIRECT_MEMBERS_MAX && !are_shared(machines) => Self::Direct,
            _ => Self::Hubs,
        }
    }

    /// The topology of this routing. `machines` names each member's machine, by rank.
    pub fn topology(self, machines: &[impl Ord]) -> Topology {
        let mut hub_of: Vec<Rank> = (0..machines.len() as u16).map(Rank).collect();
        if self == Self::Hubs {
            for group in groups(machines) {
                group.iter().for_each(|member| hub_of[member.index()] = group[0]);
            }
        }
        Topology { hub_of }
    }
}

fn are_shared(machines: &[impl Ord]) -> bool {
    BTreeSet::from_iter(machines).len() * MACHINE_MEMBERS_MIN <= machines.len()
}

/// Divides the members into groups that each get a hub. A group is one machine's members where possible, since a
/// message within a machine costs far less. In a large cluster no group is larger than the square root of its size, at which a
/// hub has as many members to serve as other hubs to talk to.
fn groups(machines: &[impl Ord]) -> Vec<Vec<Rank>> {
    let mut ranks: Vec<Rank> = (0..machines.len() as u16).map(Rank).collect();
    ranks.sort_by_key(|rank| &machines[rank.index()]);
    let mut by_machine: Vec<&[Rank]> = ranks.chunk_by(|a, b| machines[a.index()] == machines[b.index()]).collect();
    if !are_shared(machines) || by_machine.len() > HUB_MACHINES_MAX {
        by_machine = vec![&ranks];
    }
    let size_max = GROUP_MEMBERS.max((ranks.len() - 1).isqrt() + 1);
    let evenly = |members: &[Rank]| members.len().div_ceil(members.len().div_ceil(size_max));
    by_machine.into_iter().flat_map(|members| members.chunks(evenly(members))).map(<[Rank]>::to_vec).collect()
}

impl FromStr for Routing {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = Self::ALL.into_iter().find(|routing| routing.name() == name);
        known.ok_or_else(|| format!("use one of {}", Self::ALL.map(Self::name).join(", ")))
    }
}
