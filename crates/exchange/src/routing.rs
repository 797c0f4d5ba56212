//! The kinds of route. More hops mean fewer messages, but the same bytes are sent more often.

use std::collections::BTreeSet;
use std::str::FromStr;

use freshet_protocol::Rank;
use freshet_protocol::control::Topology;
use serde::{Deserialize, Serialize};

/// From this many members on, hubs within machines save two thirds of the messages or more.
const HUB_MEMBERS_MIN: usize = 6;
/// A hub may serve this many members, however small the cluster is.
const GROUP_MEMBERS: usize = 8;
/// Up to this many members, no hop between machines is added to save messages.
const DIRECT_MEMBERS_MAX: usize = 32;
/// Up to this many members, one relay on each path is enough. With more members, a second relay saves more messages
/// than it costs.
const GRID2_MEMBERS_MAX: usize = 400;
/// Up to this many hubs, each sends directly to every other.
const DIRECT_HUBS_MAX: usize = 64;
/// With fewer members than this on the average machine, a hub for each machine saves too little, so groups span
/// machines.
const MACHINE_MEMBERS_MIN: usize = 2;

/// How the members of a generation reach each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Routing {
    /// Every member sends directly to every other.
    #[default]
    Direct,
    /// All members form a grid of two dimensions, so a path has at most one relay.
    Grid2,
    /// All members form a grid of three dimensions, so a path has at most two relays.
    Grid3,
    /// One member of each machine, its hub, relays that machine's traffic, and sends directly to the other hubs.
    Hubs,
    /// Like `Hubs`, but the hubs form a grid of two dimensions.
    HubGrid,
}

impl Routing {
    /// Every kind of routing.
    pub const ALL: [Routing; 5] = [Self::Direct, Self::Grid2, Self::Grid3, Self::Hubs, Self::HubGrid];

    /// The name by which flags and status reports refer to this routing.
    pub fn name(self) -> &'static str {
        match self {
            Self::Direct => "direct",
            Self::Grid2 => "grid2",
            Self::Grid3 => "grid3",
            Self::Hubs => "hubs",
            Self::HubGrid => "hub-grid",
        }
    }

    /// The best routing while stages carry little data, so that the number of messages decides their latency.
    /// `machines` names each member's machine.
    pub fn for_latency(machines: &[impl Ord]) -> Routing {
        match machines.len() {
            ..HUB_MEMBERS_MIN => Self::Direct,
            members if members <= DIRECT_MEMBERS_MAX && !are_shared(machines) => Self::Direct,
            _ if groups(machines).len() <= DIRECT_HUBS_MAX => Self::Hubs,
            _ => Self::HubGrid,
        }
    }

    /// The best routing while stages carry much data. All members then share the relaying, so that no hub is a
    /// bottleneck.
    pub fn for_bulk(members: usize) -> Routing {
        match members {
            ..=DIRECT_MEMBERS_MAX => Self::Direct,
            _ if members <= GRID2_MEMBERS_MAX => Self::Grid2,
            _ => Self::Grid3,
        }
    }

    /// The topology of this routing. `machines` names each member's machine, by rank.
    pub fn topology(self, machines: &[impl Ord]) -> Topology {
        let hops = match self {
            Self::Direct | Self::Hubs => 1,
            Self::Grid2 | Self::HubGrid => 2,
            Self::Grid3 => 3,
        };
        let mut hub_of: Vec<Rank> = (0..machines.len() as u16).map(Rank).collect();
        if matches!(self, Self::Hubs | Self::HubGrid) {
            for group in groups(machines) {
                for member in group.iter() {
                    hub_of[member.index()] = group[0];
                }
            }
        }
        Topology { hub_of, hops }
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
    if !are_shared(machines) {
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
