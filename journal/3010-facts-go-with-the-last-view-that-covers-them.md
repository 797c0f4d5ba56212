# 3010: Facts go with the last view that covers them

## The problem

The views over a retention share one store, and each reads the epochs that it covers ([2741](2741-coverage-is-a-filter-on-the-epoch.md)). The store lived as long as it had any reader.
So somebody who replaced the views one by one, in order to give up old rows, freed nothing, and each edit went on replaying those rows.

## The choice

The plan names the first epoch that any reader of a store covers. When that rises, the store forgets the earlier blocks, in the first epoch of the new plan. Each shard knows whether it has any, so the others are not read.
A view moves only to a store that still has its epochs. That matters for a resumed view, whose former store has forgotten its rows by then. The later views move to the resumed one's copy in that case.

The copies of dimension rows had to go too, since they are most of a shard's bytes. But a shard of appended facts does not count its references, and asks for no key of which it sees a copy, even one that is about to be dropped.
So a shard begins to count references by block when it first loses facts. Only the beginning of a plan allows that, since the kernel has then stored exactly the earlier epochs.

- *Rejected on paper: counting references in all shards.* Each block would then request all its keys, also where no view is ever dropped.
- *Rejected on paper: forgetting a little in each epoch.* The change of counting has to read the shard at once anyway.

## Figures

Courier ran on two workers with a retention of 25 s. After 420,000 events, the 500 oldest views were dropped. The state went from 268 MiB to 225, although 40,000 more events had come. The time for forgetting was not measured.

## Open questions

- Forgetting takes one long epoch, in proportion to the facts that go. Time it on a store of many gigabytes.
- A kernel that forgets by windows keeps uncovered facts until they have left those.
- A shard that has lost facts is not filled again before the thread's others are as full as it once was.
- A view that has yet to move keeps a store of its own if the shared one has forgotten some of its epochs.
