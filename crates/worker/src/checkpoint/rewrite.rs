//! Chooses the vnodes to save whole, which starts their chains afresh.
//!
//! A chain comes due only when about as much has been added to it as a rewrite costs, or when it keeps far more in the store.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use freshet_protocol::{Epoch, Vnode};
use tokio::time::Instant;

use super::{Save, distinct_links};

/// What a chain may hold beyond its vnode, for each byte of that. More makes loads slower, and less makes more rewrites.
/// Within these limits it is as much as lets each successor's thread load [`SUCCESSOR_BYTES`] of a lost worker's chains.
/// Successors that keep copies have loaded the rest beforehand, so with them it is the most.
const WASTE_MAX: RangeInclusive<f64> = 1.25..=3.0;
/// Unpacked. It takes one thread about a third of a second.
const SUCCESSOR_BYTES: f64 = 48e6;
/// And this much more in any case.
const SLACK_BYTES: f64 = 8.0 * 1024.0;
/// But only this much once the chains are smaller than their links, which they keep in the store for next to nothing.
const SPARSE_SLACK_BYTES: f64 = 128.0;
/// A chain that began this long ago is rewritten however lean it is, since it keeps whole objects alive.
const CHAIN_AGE_MAX: Duration = Duration::from_secs(3000);
/// But it lasts for at least this many epochs.
const CHAIN_EPOCHS_MIN: u64 = 30_000;
/// A checkpoint rewrites at most so many times the changes of the last, so many chains that come due together never
/// take more of the engine than the input does.
const BYTES_PER_CHANGED_BYTE: u64 = 2;
/// Below this, rewriting takes too little time to ration.
const BYTES_MIN: u64 = 2 * 1024 * 1024;
/// A chain that is so much too long or too old does not wait for others.
const URGENT: f64 = 1.25;
/// The oldest chains are rewritten if that frees so many times their size in the store, and this much more.
const FREED_PER_REWRITTEN_BYTE: u64 = 4;
const FREED_BYTES_MIN: u64 = 8 << 20;

/// When the recent checkpoints were taken. A chain knows only its first epoch, and these tell how fast epochs pass.
#[derive(Default)]
pub struct RecentSaves(VecDeque<(Instant, Epoch)>);

impl RecentSaves {
    /// Notes a checkpoint, and returns how many epochs pass in [`CHAIN_AGE_MAX`] at the recent rate.
    pub fn note(&mut self, now: Instant, epoch: Epoch) -> u64 {
        self.0.retain(|(taken, _)| now - *taken <= CHAIN_AGE_MAX);
        self.0.push_back((now, epoch));
        let (since, first) = self.0[0];
        epoch.0.saturating_sub(first.0).saturating_mul(CHAIN_AGE_MAX.as_secs()) / (now - since).as_secs().max(1)
    }
}

/// Whether the links hold mostly sections that no chain needs any more, as after a `DROP`.
fn has_sparse_links(save: &Save) -> bool {
    let link_bytes: u64 = distinct_links(&save.chains).iter().map(|link| u64::from(link.len)).sum();
    link_bytes > save.chains.values().fold(BYTES_MIN, |sum, chain| sum.saturating_add(chain.bytes))
}

/// The oldest chains, if they are small, and alone keep large objects in the store. One that gets a few bytes in each
/// checkpoint would otherwise keep all of those checkpoints whole.
fn hoarders(save: &Save, size: impl Fn(Vnode) -> u64) -> Vec<Vnode> {
    let mut by_age =
        Vec::from_iter(save.chains.iter().filter_map(|(vnode, chain)| Some((chain.links.first()?.object, *vnode))));
    by_age.sort_unstable();
    let (mut objects, mut freed, mut cost, mut worthwhile) = (save.object_bytes.iter().peekable(), 0, 0, 0);
    for (position, (_, vnode)) in by_age.iter().enumerate() {
        cost += size(*vnode);
        if cost > BYTES_MIN || save.is_leaving(*vnode) {
            break;
        }
        let oldest_left = by_age.get(position + 1).map(|(object, _)| object);
        while let Some((_, bytes)) = objects.next_if(|(object, _)| oldest_left.is_none_or(|left| *object < left)) {
            freed += bytes;
        }
        if freed >= FREED_PER_REWRITTEN_BYTE * cost + FREED_BYTES_MIN {
            worthwhile = position + 1;
        }
    }
    by_age[..worthwhile].iter().map(|(_, vnode)| *vnode).collect()
}

/// Each once, and the most useful first.
pub fn due(save: &Save, links_max: usize, size: impl Fn(Vnode) -> u64) -> Vec<Vnode> {
    let mut seen = BTreeSet::new();
    hoarders(save, &size).into_iter().chain(overdue(save, links_max, &size)).filter(|it| seen.insert(*it)).collect()
}

/// The most overdue first.
fn overdue(save: &Save, links_max: usize, size: impl Fn(Vnode) -> u64) -> Vec<Vnode> {
    let (mut overdue, mut overdue_bytes, mut is_urgent) = (Vec::new(), 0u64, false);
    let state_bytes: u64 = save.chains.keys().map(|vnode| size(*vnode)).sum();
    let affordable = SUCCESSOR_BYTES * save.other_threads.min(save.chains.len()) as f64 / state_bytes.max(1) as f64;
    let affordable = if save.has_copies { f64::INFINITY } else { affordable };
    let waste_max = (affordable - 1.0).clamp(*WASTE_MAX.start(), *WASTE_MAX.end());
    let are_links_sparse = save.changed_bytes < BYTES_MIN && has_sparse_links(save);
    let slack_bytes = if are_links_sparse { SPARSE_SLACK_BYTES } else { SLACK_BYTES };
    for (&vnode, chain) in
        save.chains.iter().filter(|(vnode, chain)| !chain.links.is_empty() && !save.is_leaving(**vnode))
    {
        let waste = (chain.bytes as f64 - size(vnode) as f64) / (waste_max * size(vnode) as f64 + slack_bytes);
        let length = chain.links.len() as f64 / links_max as f64;
        let age = (save.upto.epoch.0 - chain.since.0) as f64 / save.chain_epochs_max.max(CHAIN_EPOCHS_MIN) as f64;
        // Limits differ between vnodes, or all would come due in the same checkpoint.
        let urgency = waste.max(length).max(age) / (1.0 - f64::from(vnode.0 % 64) / 256.0);
        if urgency >= 1.0 {
            overdue.push((urgency, vnode));
            overdue_bytes = overdue_bytes.saturating_add(chain.bytes);
            is_urgent |= length.max(age) >= URGENT;
        }
    }
    let mut room = (save.changed_bytes * BYTES_PER_CHANGED_BYTE).max(BYTES_MIN);
    // To save any vnode whole, the engine reads through the recent changes of all. So a few wait for company, until they
    // would fill the room, or their chains would slow a successor down.
    let company_bytes = room.max(
        (save.changed_bytes as f64 * BYTES_PER_CHANGED_BYTE as f64 * (1.0 + waste_max)).min(SUCCESSOR_BYTES / 2.0)
            as u64,
    );
    if overdue_bytes < company_bytes && !is_urgent && !are_links_sparse {
        return Vec::new();
    }
    overdue.sort_by(|a, b| b.0.total_cmp(&a.0));
    let fits = |vnode: &Vnode| {
        let before = room;
        room = room.saturating_sub(size(*vnode));
        before > 0
    };
    overdue.into_iter().map(|(_, vnode)| vnode).take_while(fits).collect()
}

#[cfg(test)]
mod tests {
    use freshet_protocol::index::Chain;
    use freshet_protocol::{Extent, Kind, ObjectKey};

    use super::*;

    const MIB: u64 = 1 << 20;

    /// How many of so many vnodes are rewritten, if each has a chain of so many bytes.
    fn rewritten(vnodes: usize, bytes: u64, size: u64, changed_bytes: u64) -> usize {
        due(&save_of(vnodes, bytes, changed_bytes), 64, |_| size).len()
    }

    fn save_of(vnodes: usize, bytes: u64, changed_bytes: u64) -> Save {
        let link = Extent { object: ObjectKey { kind: Kind::State, born: Epoch(1), nonce: 0 }, offset: 0, len: 1 };
        let chains = Vnode::all()
            .take(vnodes)
            .map(|vnode| (vnode, Chain { since: Epoch(1), bytes, links: vec![link], runs: Vec::new() }))
            .collect();
        Save { after: Epoch(1).into(), upto: Epoch(2).into(), chains, changed_bytes, ..Save::default() }
    }

    #[test]
    fn short_epochs_do_not_age_a_chain_faster() {
        let minutes_until_rewritten = |epochs_a_second: u64| {
            let (began, mut saves) = (Instant::now(), RecentSaves::default());
            (0..1000).find(|minute| {
                let epoch = Epoch(1 + 60 * minute * epochs_a_second);
                let chain_epochs_max = saves.note(began + Duration::from_secs(60 * minute), epoch);
                !due(&Save { upto: epoch.into(), chain_epochs_max, ..save_of(1, 2 * MIB, 0) }, 64, |_| 2 * MIB)
                    .is_empty()
            })
        };
        assert_eq!([2, 10, 500].map(minutes_until_rewritten), [250, 50, 50].map(Some));
    }

    #[test]
    fn more_successors_can_load_more_waste() {
        let rewritten =
            |other_threads| due(&Save { other_threads, ..save_of(100, 3 * MIB, 100 * MIB) }, 64, |_| MIB).len();
        assert_eq!([1, 20].map(rewritten), [100, 0]);
    }

    #[test]
    fn a_move_spares_only_the_vnodes_that_leave() {
        let mut save = Save { is_moving: true, ..save_of(3, 9 * MIB, 2 * MIB) };
        save.arrangement.regroup(&[vec![Vnode(0), Vnode(1), Vnode(2)]]);
        save.arrangement.regroup(&[vec![Vnode(0)], vec![Vnode(2)]]);
        assert_eq!(due(&save, 64, |_| MIB), [Vnode(1)]);
    }

    #[test]
    fn rewriting_follows_the_changes_and_not_the_state() {
        assert_eq!(rewritten(4096, MIB, MIB, 100 * MIB), 0);
        assert_eq!([0, 10 * MIB, 100 * MIB].map(|changed| rewritten(4096, 3 * MIB, MIB, changed)), [2, 20, 200]);
    }

    #[test]
    fn small_chains_are_rewritten_if_they_keep_a_large_link_alive() {
        let mut save = save_of(10, 2000, 0);
        assert_eq!(due(&save, 64, |_| 0).len(), 0);
        save.chains.values_mut().for_each(|chain| chain.links[0].len = 3 << 20);
        assert_eq!(due(&save, 64, |_| 0).len(), 10);
    }

    #[test]
    fn a_small_chain_does_not_keep_dozens_of_large_checkpoints() {
        let due_after = |checkpoints: u64| {
            let mut save = save_of(2, 100, 0);
            let link = |born| Extent {
                object: ObjectKey { kind: Kind::State, born: Epoch(born), nonce: 0 },
                offset: 0,
                len: 1,
            };
            save.object_bytes = (1..=checkpoints).map(|born| (link(born).object, MIB)).collect();
            save.chains.get_mut(&Vnode(0)).unwrap().links = vec![link(checkpoints)];
            save.chains.get_mut(&Vnode(1)).unwrap().links = (1..=checkpoints).map(link).collect();
            due(&save, 64, |vnode| if vnode == Vnode(0) { 3 * MIB } else { 100 })
        };
        assert_eq!([5, 12].map(due_after), [vec![], vec![Vnode(1)]]);
    }

    #[test]
    fn a_little_waste_waits_however_wasteful_its_chain() {
        assert_eq!(rewritten(1, MIB, 100, 0), 0);
        assert_eq!(rewritten(3, MIB, 100, 0), 3);
    }
}
