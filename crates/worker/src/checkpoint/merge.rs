//! Keeps the chains of a large state with few changes short: now and then a checkpoint takes the sections of the last
//! few into its own links.
//!
//! The links that one checkpoint wrote are a *layer*. All vnodes merge at once, so a layer is read in a few requests
//! and its object is garbage afterwards. Layers grow by a factor until they are full, so a byte is copied a few times
//! at most, and the links of a chain are about as many as the full layers.

use std::collections::BTreeMap;

use freshet_protocol::{Epoch, Extent, Vnode};
use freshet_store::Store;

use super::link::{self, Found};
use super::{Chains, distinct_links};

/// A layer is merged into one that is so many times as large, or else is full.
const GROWTH: u64 = 8;
/// A layer is full at one part in so many of all layers. That bounds the memory that merging takes, and how late it
/// makes its checkpoint.
const FULL_SHARE: u64 = 20;
/// But not before it is worth a request.
const FULL_BYTES_MIN: u64 = 1024 * 1024;
/// Nor after it has this size, since it is in memory unpacked while it is merged.
const FULL_BYTES_MAX: u64 = 64 * 1024 * 1024;

/// Without merging, all of the state is rewritten once in `links_max` checkpoints. With it, the changes are written twice.
pub fn is_cheaper_than_rewriting(changed_bytes: u64, state_bytes: u64, links_max: usize) -> bool {
    changed_bytes.saturating_mul(links_max as u64) < state_bytes
}

/// The oldest of the layers that are to be merged with a new one.
fn oldest_due(layers: &BTreeMap<Epoch, u64>, full: u64) -> Option<Epoch> {
    let (mut oldest, mut merged) = (None, 0);
    // One that is half full is left alone, or it would be copied again whenever the chains have grown a little.
    for (&layer, &bytes) in layers.iter().rev().take_while(|(_, bytes)| **bytes < full / 2) {
        merged += bytes;
        if merged >= full.min(bytes * GROWTH) {
            oldest = Some(layer);
        }
        if merged >= full {
            break;
        }
    }
    oldest
}

/// Takes the links that are due off their chains, and gives what they hold, unless that is more than the `room`.
pub async fn take_newest(store: &Store, chains: &mut Chains, room: u64) -> Vec<(Vnode, Found)> {
    let mut layers = BTreeMap::new();
    for link in distinct_links(chains) {
        *layers.entry(link.object.born).or_default() += u64::from(link.len);
    }
    let full = (layers.values().sum::<u64>() / FULL_SHARE).clamp(FULL_BYTES_MIN, FULL_BYTES_MAX);
    let fits = |oldest: &Epoch| layers.range(oldest..).map(|(_, bytes)| bytes).sum::<u64>() <= room;
    let Some(oldest) = oldest_due(&layers, full).filter(fits) else { return Vec::new() };
    let kept = |links: &[Extent]| links.partition_point(|link| link.object.born < oldest);
    let mut due = Vec::from_iter(chains.iter_mut().filter(|(_, chain)| kept(&chain.links) < chain.links.len()));
    let wanted = Vec::from_iter(due.iter().map(|(vnode, chain)| (**vnode, &chain.links[kept(&chain.links)..])));
    match link::read(store, &wanted).await {
        Ok(found) => {
            due.iter_mut().for_each(|(_, chain)| chain.links.truncate(kept(&chain.links)));
            due.into_iter().map(|(vnode, _)| *vnode).zip(found).collect()
        }
        Err(error) => {
            // The state is still in memory. Chains that count as all waste are rewritten first, and then need none of it.
            due.into_iter().for_each(|(_, chain)| chain.bytes = u64::MAX);
            tracing::error!("{error}");
            Vec::new()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most layers that there ever are, and how many times the average byte is written.
    fn grow(changes: impl Iterator<Item = u64>, full: u64) -> (usize, u64) {
        let (mut layers, mut most, mut written) = (BTreeMap::new(), 0, 0);
        for (new_bytes, epoch) in changes.zip(1..) {
            let merged = oldest_due(&layers, full).map(|oldest| layers.split_off(&oldest));
            let bytes = new_bytes + merged.iter().flat_map(BTreeMap::values).sum::<u64>();
            layers.insert(Epoch(epoch), bytes);
            (most, written) = (most.max(layers.len()), written + bytes);
        }
        (most, written / layers.values().sum::<u64>())
    }

    #[test]
    fn layers_stay_few_and_bytes_are_copied_seldom() {
        // 4,096 is the growth to the fourth.
        let steady = grow(std::iter::repeat_n(100, 4096), 1 << 20);
        let uneven = grow((0..4096).map(|step| 1 + step * step % 199), 1 << 20);
        assert!(
            [steady, uneven].iter().all(|&(layers, writes)| layers <= 7 * 4 + 1 && writes <= 4 + 1),
            "{steady:?} {uneven:?}"
        );
        assert_eq!(grow(std::iter::repeat_n(100, 50), 200), (50, 1), "full layers are left alone");
    }
}
