//! Decides which worker owns each vnode, by weighted rendezvous hashing (Ceph's straw2) within quotas.
//!
//! Each worker's weight gives it a quota of vnodes. Each worker also draws a *straw*, a pseudo-random score, for each
//! vnode. A worker over its quota gives up the vnodes for which it drew the shortest straws, and each free vnode goes
//! to the worker with the longest straw among those that have room.
//! - Workers of equal weight hold equally many vnodes, give or take one.
//! - When one worker joins, leaves or changes its weight, vnodes move only to it or only from it.
//! - The result depends on names, weights and the previous table alone. All arithmetic is on integers.
//!
//! In a large team, the straws only decide how many vnodes each worker gives or takes. Those then move in bundles.
//!
//! [`place`] assumes that all vnodes cost the same. When measurements say otherwise, [`relieve`] moves some. If the
//! workers are then given weights in proportion to their numbers of vnodes, [`place`] leaves that assignment as it is.

mod bundle;
mod places;
mod quota;
mod skew;
mod straw;

use std::collections::BTreeMap;

use freshet_protocol::{Name, Rank, VNODES, Vnode};

pub use crate::bundle::UNBUNDLED_WORKERS_MAX;
pub use crate::places::take_places;
use crate::quota::Quotas;
pub use crate::skew::{Cost, EXTRA_VNODES_MAX, Relief, Size, relieve};
use crate::straw::Drawer;

/// A worker that can be given vnodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Candidate {
    pub name: Name,
    /// The worker's capacity, in any unit that all candidates share. It is never zero.
    pub weight: u32,
}

/// The owner of each vnode, as an index into `after`, which must not be empty.
///
/// `before` is the previous table, of indexes into `before_names`. It is empty for a new cluster.
pub fn place(before_names: &[Name], before: &[Rank], after: &[Candidate]) -> Vec<Rank> {
    assert!(before.is_empty() || before.len() == VNODES, "a table has an owner for every vnode");
    let ranks: BTreeMap<&Name, Rank> = after.iter().zip(0..).map(|(worker, rank)| (&worker.name, Rank(rank))).collect();
    assert_eq!(ranks.len(), after.len(), "candidates have distinct names");
    let staying: Vec<Option<Rank>> = before_names.iter().map(|name| ranks.get(name).copied()).collect();

    let drawers: Vec<Drawer> = after.iter().map(Drawer::new).collect();
    let held = Vnode::all().zip(before).filter_map(|(vnode, owner)| Some((vnode, staying[owner.index()]?)));
    let drawn = settle(&drawers, &longest_first(&drawers, held));
    if before.is_empty() || before_names.len().max(after.len()) <= UNBUNDLED_WORKERS_MAX {
        return drawn;
    }
    bundle::bundle(before_names, before, &staying, after, &drawn)
}

/// Sorts the owned vnodes by their owners' straws, longest first, so that a worker whose quota is full gives up its
/// shortest.
fn longest_first(drawers: &[Drawer], held: impl Iterator<Item = (Vnode, Rank)>) -> Vec<(Vnode, Rank)> {
    let mut held: Vec<_> = held.collect();
    held.sort_by_cached_key(|&(vnode, holder)| std::cmp::Reverse(drawers[holder.index()].draw(vnode)));
    held
}

/// Lets each owner keep as many vnodes as its quota allows, and then assigns the others.
fn settle(drawers: &[Drawer], held: &[(Vnode, Rank)]) -> Vec<Rank> {
    let mut quotas = Quotas::new(&drawers.iter().map(|drawer| drawer.weight).collect::<Vec<_>>());

    let mut kept = vec![None; VNODES];
    for &(vnode, holder) in held {
        if quotas.has_room(holder) {
            quotas.fill(holder);
            kept[vnode.index()] = Some(holder);
        }
    }

    let mut takers: Vec<Rank> = (0..drawers.len() as u16).map(Rank).collect();
    let mut deal = |vnode: Vnode| {
        takers.retain(|&rank| quotas.has_room(rank));
        let winner = takers.iter().copied().max_by_key(|rank| drawers[rank.index()].draw(vnode));
        let winner = winner.expect("the quotas add up to the number of vnodes");
        quotas.fill(winner);
        winner
    };
    Vnode::all().zip(kept).map(|(vnode, holder)| holder.unwrap_or_else(|| deal(vnode))).collect()
}
