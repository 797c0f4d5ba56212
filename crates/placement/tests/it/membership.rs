//! The promises of `GET /v1/placement`, for any order of joins and leaves.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::{Name, VNODES};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::{Table, candidate};

/// Checks that workers of equal weight hold equally many vnodes, give or take one, and that none holds fewer than its
/// share rounded down.
fn assert_balanced(table: &Table) {
    let total: usize = table.members.iter().map(|member| member.weight as usize).sum();
    let mut by_weight: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
    for (member, count) in table.members.iter().zip(table.counts()) {
        assert!(count >= VNODES * member.weight as usize / total);
        by_weight.entry(member.weight).or_default().push(count);
    }
    assert!(by_weight.values().all(|counts| counts.iter().max().unwrap() - counts.iter().min().unwrap() <= 1));
}

/// Checks that vnodes moved only to `changed` or only from it, and returns how many.
fn moved(before: &Table, after: &Table, changed: &Name) -> usize {
    assert_balanced(after);
    let moves: Vec<_> = before.names().zip(after.names()).filter(|(from, to)| from != to).collect();
    assert!(moves.iter().all(|(from, _)| *from == changed) || moves.iter().all(|(_, to)| *to == changed));
    moves.len()
}

/// Adds a worker of this weight at `index`, or else removes the one there. Returns the new table and who changed.
fn join_or_leave(table: &Table, id: usize, joiner: Option<u32>, index: Index) -> (Table, Name) {
    let rank = index.index(table.members.len());
    if joiner.is_none() && table.members.len() > 1 {
        return (table.without(rank), table.members[rank].name.clone());
    }
    let mut members = table.members.clone();
    members.insert(rank, candidate(id, joiner.unwrap_or(1000)));
    (table.with(members.clone()), members[rank].name.clone())
}

fn weight() -> impl Strategy<Value = u32> {
    prop_oneof![select(vec![200, 1000, 2000, 8000]), 1..64_000u32]
}

fn size() -> impl Strategy<Value = usize> {
    prop_oneof![1..10usize, 1..=1000usize]
}

#[test]
fn growing_to_1000_workers_and_back_moves_the_least_at_every_step() {
    let mut table = Table::new([1000]);
    for id in 1..1000 {
        let after = table.with(table.members.iter().cloned().chain([candidate(id, 1000)]).collect());
        assert!(moved(&table, &after, &after.members[id].name) <= VNODES.div_ceil(id + 1));
        table = after;
    }
    for size in (2..=1000).rev() {
        let rank = 7919 % size;
        let after = table.without(rank);
        assert!(moved(&table, &after, &table.members[rank].name) <= VNODES.div_ceil(size));
        table = after;
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn one_change_among_equals_moves_at_most_a_share(size in size(), changes in vec(any::<(bool, Index)>(), 30)) {
        let mut table = Table::new(vec![1000; size]);
        for (id, (joins, index)) in (size..).zip(changes) {
            let (after, changed) = join_or_leave(&table, id, joins.then_some(1000), index);
            let workers = table.members.len().max(after.members.len());
            prop_assert!(moved(&table, &after, &changed) <= VNODES.div_ceil(workers));
            table = after;
        }
    }

    #[test]
    fn with_any_weights_only_the_changed_worker_gains_or_loses(
        weights in size().prop_flat_map(|size| vec(weight(), size)),
        changes in vec((proptest::option::of(weight()), any::<Index>(), weight()), 15),
    ) {
        let mut table = Table::new(weights);
        for (id, (joiner, index, new_weight)) in (1000..).zip(changes) {
            let (after, changed) = join_or_leave(&table, id, joiner, index);
            moved(&table, &after, &changed);
            let mut members = after.members.clone();
            let reweighed = index.get_mut(&mut members);
            reweighed.weight = new_weight;
            let changed = reweighed.name.clone();
            table = after.with(members);
            moved(&after, &table, &changed);
        }
    }

    #[test]
    fn many_changes_at_once_move_nothing_both_to_and_from_a_worker(size in size(), stay in vec(any::<bool>(), 1200)) {
        let before = Table::new(vec![1000; size]);
        let after = before.with((0..1200).filter(|&id| stay[id]).map(|id| candidate(id, 1000)).collect());
        assert_balanced(&after);
        let moves = before.names().zip(after.names()).filter(|(from, to)| from != to);
        let (givers, takers): (BTreeSet<_>, BTreeSet<_>) = moves.unzip();
        prop_assert!(givers.is_disjoint(&takers));
    }

    #[test]
    fn neither_the_order_of_candidates_nor_asking_again_matters(weights in vec(weight(), 1..40)) {
        let table = Table::new(weights);
        let reversed: Vec<_> = table.members.iter().rev().cloned().collect();
        prop_assert!(table.names().eq(Table::default().with(reversed.clone()).names()));
        prop_assert!(table.names().eq(table.with(reversed).names()));
    }
}

#[test]
fn a_move_that_is_planned_again_after_a_crash_keeps_most_of_what_the_joiners_have_loaded() {
    let before = Table::new([1000; 53]);
    let [first, second] = [0, 1].map(|lost| before.with((lost..105).map(|id| candidate(id, 1000)).collect()));
    let moves = before.names().zip(first.names().zip(second.names())).filter(|(old, (new, _))| old != new);
    let (kept, wasted): (Vec<_>, Vec<_>) = moves.partition(|(_, (first, second))| first == second);
    assert!(kept.len() > 3 * wasted.len(), "{} are kept, and {} wasted", kept.len(), wasted.len());
}
