# 4206: What the other known issues of memory and the store need

These were judged from the code and from earlier measurements. None was attempted here.

| Issue | Why it is so | What it needs |
| --- | --- | --- |
| `small_worker_falls_behind` | [1770](1770-a-small-worker-swapped-for-nothing.md) removed the needless paging. What is left is CPU time for reading sorted runs. | Cheaper reads of runs. |
| `replaced_workers_delay_results` | Each new owner has an empty disk, and reads from the store until it has its runs. Mirrors are not ready when a worker is lost every 2 s. | Faster downloads, or a second mirror. |
| An edit of a dimension row reads 4 KiB for each fact | Facts lie in the order of their arrival. | A copy that is sorted by each dimension's key. |
| A large batch for one window partition | The partition is sorted in runs on one thread. | An order that is kept on disk and changed in place. |
| `broadcast_side_stays_in_memory` | The shared vnode has one writer and is copied to all, so it has no runs. Each row of the other side reads all of it. A worker of 32 MiB took 21 MB, and then refused batches without losing any. | Runs that all members adopt, and a join that reads them once for a whole batch. |
| A backfill forgets nothing | It feeds old batches in no order, so any may be behind a frontier. Forgetting would give wrong rows. | Replaying in order, with each batch's own watermark, as [3120](3120-frontiers-and-sweeps.md) says. |
| A coordinator grows with the retained batches | The ledger lists each merged page. | Pages that list pages. |
| `deleted_row_stays_in_store` | A row stays in its link or run, and that object stays while any other vnode needs it. Rewrites go by waste and by epochs, and a resting cluster has neither. | Rewriting all state within each deadline, also at rest. That is a new feature with a steady cost, and no page promises it. |

## Facts that no view wants

`unwanted_facts_stop_view_over_retention` is a trade and no oversight: the kernel keeps all facts so that later views can share them. Lifting the one test that keeps it from being narrowed would risk wrong rows.
Only the workers' state records a narrowing. A copy that `RESUME` or a merge of teams makes lacks that record, and the catalog would still call the store complete. A later view would then be moved onto facts that had been purged.

A safe fix first changes the catalog to say that the store is complete no more, and purges only from that epoch on. Workers can't ask for a change of the catalog today.

## C14

The guide said that a deleted row leaves every answer, and also that a view keeps its matches in a history. Both were true of different things: an as-of join answers with the version that was current then. The first sentence now says so.
