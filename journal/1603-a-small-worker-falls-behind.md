# 1603: A small worker falls behind

Case: `dashboards.small_worker_falls_behind`, which stands. [1770](1770-a-small-worker-swapped-for-nothing.md) has the cause and the fixes that came later.

**How it showed.** The outside checker's `chaos` on Courier, at 5,000 events a second with 64 MiB for each worker, missed its limits on freshness with the new seed 52711. Every answer was right. Seed 11743 passes.

**Cause.** It has not been examined. The state does not fit into memory, and such a cluster [is known to be many times slower](../docs/explanation/memory-and-disk.md). One worker with 4 GiB keeps up with about half a core.

**What the other fixes cost.** The bug is also in `9d063b6`, but the fixes since then seem to have made it worse. These are single runs on a shared machine, and we have not found out which fix is the reason.

| | `9d063b6` | `7723435` |
| --- | --- | --- |
| That `chaos`: 99% of the results when calm, and after the kill of a worker | 1.4 s and 5.9 s | 3.5 s and 11.5 s |
| Its CPU-seconds for a million events | 535 | 678 |
| The case: 99% of the results | 58 s | 81 s |

**Fix.** None yet. There was no time for an attempt.

**Test.** The case runs as expected to fail.
