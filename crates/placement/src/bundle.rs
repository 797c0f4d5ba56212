//! Gathers the vnodes that change hands into few *bundles*, each from one giver to one taker.
//!
//! A taker makes a request for every object of every giver, however little it needs of it. Straws pair nearly every giver
//! with every taker. Bundles make fewer pairs than there are givers and takers, and each is one range of its giver's objects.

use freshet_protocol::{Name, Rank, Vnode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Candidate;

/// Up to this many workers, straws alone decide. They make few pairs then, and a vnode mostly has the same successor
/// whoever is lost together with its owner, so the successors' mirrors stay of use.
pub const UNBUNDLED_WORKERS_MAX: usize = 8;

/// A table in which each worker gives and takes as many vnodes as in `drawn`. `staying` has the new rank of each old one.
pub fn bundle(
    before_names: &[Name],
    before: &[Rank],
    staying: &[Option<Rank>],
    after: &[Candidate],
    drawn: &[Rank],
) -> Vec<Rank> {
    let (mut to_give, mut to_take) = (vec![0; staying.len()], vec![0; after.len()]);
    let mut held = vec![Vec::new(); staying.len()];
    for (vnode, (old, new)) in Vnode::all().zip(before.iter().zip(drawn)) {
        held[old.index()].push(vnode);
        if staying[old.index()] != Some(*new) {
            to_give[old.index()] += 1;
            to_take[new.index()] += 1;
        }
    }
    held.iter_mut().for_each(|vnodes| vnodes.sort_unstable_by_key(|vnode| vnode.position()));

    let involved = |counts: &[usize]| Vec::from_iter((0..counts.len()).filter(|&worker| counts[worker] > 0));
    let (givers, takers) = (involved(&to_give), involved(&to_take));
    let mut pairs = Vec::from_iter(givers.iter().flat_map(|&giver| takers.iter().map(move |&taker| (giver, taker))));
    // The order depends on the names alone. So a move that is planned again after a failure keeps most of its bundles.
    pairs.sort_by_cached_key(|&(giver, taker)| {
        xxh3_64_with_seed(after[taker].name.as_bytes(), xxh3_64(before_names[giver].as_bytes()))
    });
    let mut owners = Vec::from_iter(before.iter().map(|old| staying[old.index()]));
    for (giver, taker) in pairs {
        let count = to_give[giver].min(to_take[taker]);
        to_give[giver] -= count;
        to_take[taker] -= count;
        held[giver].drain(..count).for_each(|vnode| owners[vnode.index()] = Some(Rank(taker as u16)));
    }
    owners.into_iter().map(|owner| owner.expect("a worker that goes gives all its vnodes")).collect()
}
