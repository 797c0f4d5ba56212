//! The kinds of route, which trade messages against hops and bytes.

use std::str::FromStr;

use freshet_protocol::Rank;
use freshet_protocol::control::Topology;
use serde::{Deserialize, Serialize};

/// Up to this many members, each sends directly to every other.
const DIRECT_MEMBERS_MAX: usize = 32;
/// Up to this many members, one relay is enough. Beyond, a second saves more messages than it costs.
const GRID2_MEMBERS_MAX: usize = 400;
/// Up to this many hubs, each sends directly to every other.
const DIRECT_HUBS_MAX: usize = 64;
/// With fewer members than this to a machine, a hub for each saves too little, and groups span machines.
const MACHINE_MEMBERS_MIN: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Routing {
    #[default]
    Direct,
    Grid2,
    Grid3,
    /// One member of each machine speaks for it, directly to those of the others.
    Hubs,
    /// Likewise, but the hubs form a grid of two dimensions.
    HubGrid,
}

impl Routing {
    pub const ALL: [Routing; 5] = [Self::Direct, Self::Grid2, Self::Grid3, Self::Hubs, Self::HubGrid];

    pub fn name(self) -> &'static str {
        match self {
            Self::Direct => "direct",
            Self::Grid2 => "grid2",
            Self::Grid3 => "grid3",
            Self::Hubs => "hubs",
            Self::HubGrid => "hub-grid",
        }
    }

    /// The best for members on these machines while levels carry little, and wait for messages.
    pub fn for_latency(machines: &[impl Ord]) -> Routing {
        match machines.len() {
            ..=DIRECT_MEMBERS_MAX => Self::Direct,
            _ if groups(machines).len() <= DIRECT_HUBS_MAX => Self::Hubs,
            _ => Self::HubGrid,
        }
    }

    /// The best of those in which all members share the relaying.
    pub fn for_bulk(members: usize) -> Routing {
        match members {
            ..=DIRECT_MEMBERS_MAX => Self::Direct,
            _ if members <= GRID2_MEMBERS_MAX => Self::Grid2,
            _ => Self::Grid3,
        }
    }

    /// `machines` names the machine of each member, by rank.
    pub fn topology(self, machines: &[impl Ord]) -> Topology {
        let hops = match self {
            Self::Direct | Self::Hubs => 1,
            Self::Grid2 | Self::HubGrid => 2,
            Self::Grid3 => 3,
        };
        let mut hub_of: Vec<Rank> = (0..machines.len() as u16).map(Rank).collect();
        if matches!(self, Self::Hubs | Self::HubGrid) {
            for group in groups(machines) {
                group.iter().for_each(|member| hub_of[member.index()] = group[0]);
            }
        }
        Topology { hub_of, hops }
    }
}

/// A machine's members if that will do, since a message within one costs far less. No group is larger than the square
/// root of the cluster, at which a hub has as many members to serve as other hubs to talk to.
fn groups(machines: &[impl Ord]) -> Vec<Vec<Rank>> {
    let mut ranks: Vec<Rank> = (0..machines.len() as u16).map(Rank).collect();
    ranks.sort_by_key(|rank| &machines[rank.index()]);
    let mut by_machine: Vec<&[Rank]> = ranks.chunk_by(|a, b| machines[a.index()] == machines[b.index()]).collect();
    if by_machine.len() * MACHINE_MEMBERS_MIN > ranks.len() {
        by_machine = vec![&ranks];
    }
    let size_max = (ranks.len() - 1).isqrt() + 1;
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
