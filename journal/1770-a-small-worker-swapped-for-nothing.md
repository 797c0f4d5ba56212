# 1770: A small worker swapped for memory that it had no use for

This continues [1603](1603-a-small-worker-falls-behind.md). Case: `dashboards.small_worker_falls_behind`, which still stands.

**How it showed.** The outside checker's `chaos` on Courier, at 5,000 events a second with 64 MiB for each worker and the seed 52711, missed its limits on freshness.

**Cause.** The workers paged all the time, although the swap file is meant for peaks. A worker with 130 MiB of allocations was at its limit of 240 MiB, and spent as much CPU time in the kernel as outside it.
Without a swap file, two such workers kept up, and peaked at 252 MiB. So a few megabytes more or less decided the outcome, which may be why later builds seemed worse. Neither [1408](1408-threads-that-flush-while-they-swap.md), which does nothing with one thread,
nor [1506](1506-recent-changes-on-a-small-workers-disk.md), which put about 2 MiB on the disk, showed in a profile. A heap profile found these, none of which a budget counts:

| What | Fix | Saves |
| --- | --- | --- |
| The catalog had every view's plan and text, and the graph of a backfill that had ended. Each recovery decoded a second copy. | `lean_catalog.rs` drops them, and brings the graph back if a recovery needs it. | 10 MiB |
| Each partial aggregate kept a table of up to 1 MiB for numbering groups. | A thread has one. | 10 MiB |
| Pages of the program that only its start had used stayed mapped. | They are unmapped once, when the process reaches `--memory`. | 9 MiB |
| A full heap was not allocated from. What it freed stayed resident and counted as overhead, so its limit sank further, and the data in use moved to the swap file's arena. | Allocations of up to 16 KiB reuse what the heap has held before, up to 32 MiB past its limit, unless the swap file has over 192 MiB. | 20 to 25 MiB |

| That `chaos`, on five cores of a machine with a load average of 45 to 150 | Before, two runs | After, two runs |
| --- | --- | --- |
| 99% of the results when calm (2 s are allowed) | 4.4 and 4.7 s | 0.6 and 0.5 s |
| After the kill of a worker, at worst (5 s) | 12.8 and 13.5 s | 3.2 and 2.5 s |
| CPU-seconds for a million events | 587 and 591 | 469 and 457 |

**Tests.** The four whose names begin with `small_worker_falls_behind`, in `allocator/tests/swap.rs`, `dataflow/src/lean_catalog.rs` and `operators/src/aggregate/grouping.rs`.

**Cost.** A worker decodes the catalog once more when a backfill ends. While the heap is past its limit, the arena has that much less room.

**What still stands.** Two workers of 64 MiB are nearly always busy at this rate, and a fifth of their time goes into reading sorted runs. One alone can't keep up, which is the case above.
The seed 11743 passes too. The seed 8 leaves two workers for the 7 s of a pause, and on that busy machine its results then took up to 7.3 s, where 5 s are allowed.
`chaos` comes to a single worker if a worker leaves and two more are killed, as with the seed 12. The state then needed 81 MiB, so results waited for more workers, as [the guarantees](../docs/guarantees.md) say.
We tried giving the survivor the state all the same. It stayed within its bound, but its results were up to 23 s late, so that change was not kept.
