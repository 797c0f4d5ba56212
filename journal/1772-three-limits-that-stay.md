# 1772: Three limits that stay

Cases: `workers.full_swap_passes_memory` and `delivery.restart_shortens_resuming`, and the test `pages_outgrow_ledger`. All three stand.

## An epoch that fits neither memory nor disk

The case's batch adds 180 MB to a view, and its copies take [up to 980 MiB](1060-a-swap-file-that-is-verified.md). Fewer copies, or compressed pages, would only move the size at which it shows.
An epoch can't be divided. If it is larger than `--memory` and `--cache-size` together, the rest must go to the store, stay in memory, or be given up with its view.

We tried the best case for paging to the store: a swap file with ample room, each call on which is delayed as a request would be.

| Delay of each call | Time for the case | Peak, where 232 MiB are allowed |
| --- | --- | --- |
| None | | 208 MiB |
| 5 ms | 85 s | 1,055 MiB |
| 20 ms | 110 s | 989 MiB |

The guard against thrashing took the memory, since the pool would otherwise have stood still for longer yet. So paging to the store trades this promise for the one that unrelated views go on.
What is left is for operators, journals and checkpoints to write sorted runs in the course of an epoch, which [was judged too large](0223-a-swap-file-for-large-epochs.md) and has not been built.

## Recent changes on a worker's disk

Each epoch's changes are in some checkpoint. They are lost when a vnode is saved whole, since that takes only what is in memory, and not [what is on the disk](1506-recent-changes-on-a-small-workers-disk.md).
We tried reading those back into each whole save. The case then passed. But the pieces are by view and epoch, so every checkpoint that saves any vnode whole reads all of them, on the thread that computes.
With eight views that each changed by 45 MB, a worker of 64 MiB took 38 s of CPU time in place of 3.7 s, and the hundred writes took 28 s in place of 11 s.
A new owner would also load all of it into memory, and a survivor whose vnodes change would still lose its own. Late results are worse than a snapshot, so this was not kept.

A fix needs the pieces in objects of their own, which a checkpoint's index lists with their vnodes and which an heir reads on demand. There was no time for that.

## The ledger's list of pages

While there is input, a leader logs a page of history every 20 s. The ledger lists each one for as long as any of its rows is retained, which is for good in a table without a key or a retention.
The leader copies the ledger twice in 10 s, and stores all of it every 256 entries. These are made-up ledgers of ten tables, on a busy machine:

| Steady input for | In memory | Stored | One copy | One copy, and encoding it |
| --- | --- | --- | --- | --- |
| A month | 35 MB | 8 MiB | 0.04 s | 0.1 s |
| A year | 430 MB | 107 MiB | 0.36 s | 0.9 s |

The memory is worked out from the sizes of the types. So after about a year a leader pauses for as long as the default failure timeout. We have not run a cluster on such a ledger.

Longer pages would be a small change, but input is freed only once it is in a page, so retention and `DROP TABLE` would free the store later. A fix needs pages that list older pages, which backfills, queries, backups and the collector all follow.
The collector's count for each 64 epochs grows in the same way. There was no time for an attempt.
