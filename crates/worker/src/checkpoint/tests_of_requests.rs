//! Counts the requests that the new owners make for one checkpoint's links, when a large team's members change.

use std::ops::Range;
use std::sync::Arc;

use freshet_placement::{Candidate, place};
use freshet_store::{Bulk, Store};
use object_store::memory::InMemory;

use super::*;

/// Each of 33 members then writes 3 MB.
const SECTION_WORDS: usize = 3000;

/// The workers are known by their numbers.
async fn requests(before: Range<usize>, after: Range<usize>) -> u64 {
    let candidate = |number| Candidate { name: format!("w{number}").into(), weight: 1000 };
    let [old, new] = [&before, &after].map(|numbers| Vec::from_iter(numbers.clone().map(candidate)));
    let old_owners = place(&[], &[], &old);
    let new_owners = place(&Vec::from_iter(old.into_iter().map(|worker| worker.name)), &old_owners, &new);
    let giver = |vnode: &Vnode| before.start + old_owners[vnode.index()].index();
    let taker = |vnode: &Vnode| after.start + new_owners[vnode.index()].index();
    let moved = Vec::from_iter(Vnode::all().filter(|vnode| giver(vnode) != taker(vnode)));

    let (store, mut chains) = (Store::over(Arc::new(InMemory::new()), 0), Chains::new());
    for worker in BTreeSet::from_iter(moved.iter().map(giver)) {
        let section =
            || Vec::from_iter((0..SECTION_WORDS).map(|_| store.nonce().to_le_bytes())).into_flattened().into();
        let sections = Vnode::all().filter(|vnode| giver(vnode) == worker).map(|vnode| (vnode, section())).collect();
        let destination = tests::destination(&store, Arrangement::default());
        chains.extend(Captured { sections, ..Captured::default() }.upload(destination).await.unwrap().chains);
    }
    for worker in after.clone() {
        let links = moved.iter().filter(|vnode| taker(vnode) == worker).map(|vnode| chains[vnode].links[0]);
        store.read_bulk(&Vec::from_iter(links), &Bulk::default()).await.unwrap();
    }
    store.usage().store_reads
}

#[tokio::test]
async fn there_are_fewer_requests_than_workers_however_many_come_or_go() {
    for (before, after) in [(0..33, 6..33), (0..33, 0..34), (0..53, 0..105)] {
        let (workers, requests) = (after.end as u64, requests(before, after).await);
        assert!(requests < workers, "{requests} requests among {workers} workers");
    }
}
