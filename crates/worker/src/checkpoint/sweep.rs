//! Gives the waste in checkpoints back to a store that is short of room.
//!
//! An object is deleted only when no chain leads through it, so rewriting the most wasteful chains frees nothing, and
//! there may be no room for a second copy of all. A *sweep* rewrites every chain, in the order in which they lie in their
//! objects, and as many at a time as fit. Each step frees the objects that it has passed, which makes room for the next.

use std::collections::BTreeMap;

use freshet_protocol::{Epoch, Vnode};
use freshet_store::Room;

use super::{Save, distinct_links};

/// A sweep is worth its writes if it frees one part in so many of the stored bytes, and at least this many.
const WASTE_SHARE_MIN: u64 = 8;
const WASTE_BYTES_MIN: u64 = 256 * 1024;
/// One step takes no more of the engine than this, however much room there is.
const STEP_BYTES_MAX: u64 = 16 << 20;

#[derive(Clone, Copy, Default)]
pub struct Sweep {
    /// While one is running, the chains that began before this epoch are still to be rewritten.
    since: Option<Epoch>,
    /// What still looked like waste after the last one, since a vnode's size is only an estimate.
    residue: u64,
    /// The room that the next step needs.
    needed_bytes: Option<u64>,
}

/// About how many bytes the chains keep in the store, and how many of those a sweep would free.
fn stored_and_wasted(save: &Save, size: impl Fn(Vnode) -> u64) -> (u64, u64) {
    let (mut ends, mut link_bytes) = (BTreeMap::new(), 0.0);
    for link in distinct_links(&save.chains) {
        ends.insert(link.object, link.offset + u64::from(link.len));
        link_bytes += f64::from(link.len);
    }
    let chain_bytes: f64 = save.chains.values().map(|chain| chain.bytes as f64).sum();
    let live_bytes: f64 = save.chains.iter().map(|(vnode, chain)| chain.bytes.min(size(*vnode)) as f64).sum();
    let live = link_bytes * live_bytes / chain_bytes.max(1.0);
    let stored: u64 = ends.values().sum();
    (stored, stored.saturating_sub(live as u64))
}

impl Sweep {
    /// Whether a checkpoint would get further with this much room.
    pub fn can_advance(&self, room: u64) -> bool {
        self.needed_bytes.is_some_and(|needed| needed <= room)
    }

    /// A sweep begins once the waste is more than the room that is left for batches.
    fn is_due(&self, room: Room, stored: u64, wasted: u64) -> bool {
        wasted > room.for_batches && wasted.saturating_sub(self.residue) > WASTE_BYTES_MIN.max(stored / WASTE_SHARE_MIN)
    }

    /// Whether one is running, or will be once the engine has let go of its `dropped_bytes`, which takes checkpoints too.
    pub fn is_ahead(&self, save: &Save, size: impl Fn(Vnode) -> u64, dropped_bytes: u64) -> bool {
        let Some(room) = save.room else { return false };
        let (stored, wasted) = stored_and_wasted(save, size);
        self.since.is_some() || self.is_due(room, stored, stored.min(wasted + dropped_bytes))
    }

    /// The vnodes to save whole.
    pub fn step(&mut self, save: &Save, size: impl Fn(Vnode) -> u64) -> Vec<Vnode> {
        let Some(room) = save.room else { return Vec::new() };
        let (stored, wasted) = stored_and_wasted(save, &size);
        self.residue = self.residue.min(wasted);
        if self.is_due(room, stored, wasted) {
            self.since.get_or_insert(save.upto.epoch);
        }
        let Some(since) = self.since else { return Vec::new() };
        let old = save.chains.iter().filter(|(_, chain)| !chain.links.is_empty() && chain.since < since);
        let mut old: Vec<Vnode> = old.map(|(vnode, _)| *vnode).collect();
        old.sort_by_key(|vnode| save.arrangement.position_of(*vnode));
        *self = match old.iter().map(|vnode| size(*vnode)).min() {
            None => Sweep { residue: wasted, ..Sweep::default() },
            needed_bytes => Sweep { needed_bytes, ..*self },
        };
        let mut taken = 0;
        let is_in_step = |vnode: &Vnode| {
            let before = taken;
            taken += size(*vnode);
            before < STEP_BYTES_MAX
        };
        save.fitting(old, &size).into_iter().take_while(is_in_step).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use freshet_protocol::ObjectKey;
    use freshet_store::Store;

    use super::super::tests::destination;
    use super::super::{Arrangement, Captured, Chains};
    use super::*;

    const KIB: u64 = 1024;

    /// Saves these vnodes whole, with bytes that can't be compressed.
    async fn rewrite(store: &Store, mut save: Save, vnodes: &[Vnode], bytes: u64) -> Chains {
        save.chains.retain(|vnode, _| !vnodes.contains(vnode));
        let section = || (0..bytes / 8).flat_map(|_| store.nonce().to_le_bytes()).collect();
        let sections = vnodes.iter().map(|vnode| (*vnode, section())).collect();
        let captured = Captured { save, sections, ..Captured::default() };
        captured.upload(destination(store, Arrangement::default())).await.unwrap().chains
    }

    #[tokio::test]
    async fn drop_leaves_store_full() {
        let directory = tempfile::tempdir().unwrap();
        let store = freshet_store::Found::at(directory.path().to_str().unwrap()).await.unwrap().store;
        let vnodes = Vec::from_iter((0..128).map(Vnode));
        let mut chains = rewrite(&store, Save { upto: Epoch(1).into(), ..Save::default() }, &vnodes, 64 * KIB).await;
        let stored = |chains: &Chains| {
            let links = chains.values().flat_map(|chain| &chain.links);
            let ends: BTreeSet<(ObjectKey, u64)> = links.map(|it| (it.object, it.offset + u64::from(it.len))).collect();
            BTreeMap::from_iter(ends).values().sum::<u64>()
        };

        // A DROP leaves 2 MiB of the 8, and there is room for a quarter of that.
        let (capacity, size, mut sweep) = (stored(&chains) + 512 * KIB, |_| 16 * KIB, Sweep::default());
        for epoch in 2..8 {
            let room = Room { for_batches: 0, for_checkpoint: capacity - stored(&chains), for_freeing: 0 };
            let save = Save { upto: Epoch(epoch).into(), chains, room: Some(room), ..Save::default() };
            let whole = sweep.step(&save, size);
            assert!(whole.len() as u64 * 16 * KIB <= room.for_checkpoint);
            chains = rewrite(&store, save, &whole, 16 * KIB).await;
        }
        assert!(stored(&chains) < 2100 * KIB && !sweep.can_advance(u64::MAX), "{}", stored(&chains));
    }

    #[tokio::test]
    async fn own_checkpoints_take_the_room_for_a_sweep() {
        let directory = tempfile::tempdir().unwrap();
        let store = freshet_store::Found::at(directory.path().to_str().unwrap()).await.unwrap().store;
        let vnodes = Vec::from_iter((0..32).map(Vnode));
        let chains = rewrite(&store, Save { upto: Epoch(1).into(), ..Save::default() }, &vnodes, 64 * KIB).await;
        let room = Room { for_batches: 0, for_checkpoint: 0, for_freeing: 64 * KIB };
        let plan = |size, dropped_bytes| {
            let (chains, chain_links_max) = (chains.clone(), Some(64));
            let mut save = Save { upto: Epoch(2).into(), chains, chain_links_max, room: Some(room), ..Save::default() };
            let whole = save.choose_rewrites(|_| size, dropped_bytes);
            (save.frees_room, whole.len())
        };
        // Before a DROP, while the engine still holds what was dropped, and afterwards.
        assert_eq!(
            [plan(64 * KIB, 0), plan(64 * KIB, 1536 * KIB), plan(16 * KIB, 0)],
            [(false, 0), (true, 0), (true, 4)]
        );
    }
}
