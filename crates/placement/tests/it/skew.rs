use std::collections::BTreeSet;

use freshet_placement::swaps;
use freshet_protocol::{Rank, VNODES};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::Table;

fn peak(owners: &[Rank], load: &[u64]) -> u64 {
    let mut sums = vec![0; VNODES];
    owners.iter().zip(load).for_each(|(owner, load)| sums[owner.index()] += load);
    sums.into_iter().max().unwrap()
}

#[test]
fn hot_vnodes_on_one_worker_are_parted() {
    let Table { members, mut owners } = Table::new(vec![1000; 50]);
    let mut load = vec![100; VNODES];
    (0..VNODES).filter(|&vnode| owners[vnode] == Rank(3)).take(4).for_each(|vnode| load[vnode] = 50_000);
    for (hot, cold) in swaps(&owners, &load, &members, 3) {
        owners.swap(hot.index(), cold.index());
    }
    assert!(peak(&owners, &load) < 60_000);
    assert_eq!(swaps(&owners, &load, &members, 8), [], "a lone hot vnode is as hot anywhere");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn noise_moves_nothing(size in 1..=300usize, busy in vec(900..1100u64, VNODES), idle in vec(0..3u64, VNODES)) {
        let table = Table::new(vec![1000; size]);
        prop_assert_eq!(swaps(&table.owners, &busy, &table.members, 16), []);
        prop_assert_eq!(swaps(&table.owners, &idle, &table.members, 16), []);
    }

    #[test]
    fn swaps_are_disjoint_and_lower_the_peak(size in 1..=300usize, ranks in vec(1..4096u64, VNODES)) {
        let Table { members, mut owners } = Table::new(vec![1000; size]);
        let load: Vec<u64> = ranks.iter().map(|rank| 1_000_000 / (rank + 20)).collect();
        let (before, swaps) = (peak(&owners, &load), swaps(&owners, &load, &members, 16));
        prop_assert_eq!(swaps.iter().flat_map(|&(a, b)| [a, b]).collect::<BTreeSet<_>>().len(), 2 * swaps.len());
        swaps.iter().for_each(|(hot, cold)| owners.swap(hot.index(), cold.index()));
        prop_assert!(swaps.is_empty() || peak(&owners, &load) * 10 <= before * 9 + 10);
    }
}
