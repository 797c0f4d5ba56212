# 1460: An older copy of the store used epochs' numbers again

**How it showed.** The store and the coordinator's cache were put back from a snapshot while no node ran. The cluster sealed the lost epochs' numbers again, so a subscriber who held rows 1 and 2 got a delta,
while the view had rows 1 and 3 (`whole_disk_snapshot_is_taken_for_original`).

**Cause.** Only the coordinator's bookmark could tell such a copy ([1181](1181-copies-that-can-be-told-apart.md)), and nothing can once that is gone.

**Fix.** The copy need not be detected. A coordinator that takes over a log which it has not seen grow leaves a gap in the numbers, of one for each microsecond since the last epoch. All epochs that the original
could have sealed meanwhile are in that gap, even if it left gaps itself. If the clock is wrong, the lost numbers are still a hundred thousand times rarer than the skipped ones.

The gap exists only for clients. The ledger has a `Numbering`, gateways get it when they connect, and they translate every epoch that they show or are given.

- One who resumes from a number in a gap gets a snapshot. Until then her `progress` repeats her own number, so she never holds a real epoch with the wrong rows. Deltas from before a gap lead across it.
- A `min_epoch` in a gap stands for the first epoch after it. It can't be refused, since a client may ask for the number after one that she has seen.
- A producer's `seq` needs nothing: the next batch is refused with the one that is expected.

**What lost.** Renumbering the ledger, as a restore does, is safe only if no worker or gateway still runs, which a new leader can't know. It also costs every subscriber a snapshot.
Real gaps would have touched about forty places that count epochs, from the workers' pipelines to the collector. A gap of random size would leave half of the lost numbers in the future, where their holders wait for ever.

The bookmark stays. It is no longer needed for right answers, but it keeps a cluster off a copy while the original, with its acknowledged rows, may still be found.

**Tests.** `whole_disk_snapshot_is_taken_for_original_and_repeats_no_epoch` in `crates/freshet/tests/it/stores.rs`, and those in `protocol/src/numbering.rs`. The simulator's subscriber resumes across gaps.

**Cost.** The log has a new record, the ledger a new field, which grows by about ten bytes with each such start, and gateways a new notice. After one, the epochs in the nodes' logs differ from those that clients see.
A request of nothing but DDL now waits for its `min_epoch` too.
