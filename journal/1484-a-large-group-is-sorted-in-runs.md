# 1484: A very large group is sorted in runs

Cases: `workers.large_sort_passes_memory`, which [1060](1060-a-swap-file-that-is-verified.md) left open, `workers.large_partition_passes_memory` and `workers.large_ordered_key_passes_memory`.

**How it showed.** A million texts of 182 bytes under one key held up a worker of 32 MiB for about a minute. They then took it to 380 MiB in a window, and to 664 MiB in a join with an inequality, whose view was stopped.

**Cause.** The rows were sorted, or filed in the key's tree, where they lay. Nearly every comparison missed a page, until the guard against thrashing raised the limit.
And each leaf of the tree had two rows and a bound of 150 bytes. Allocations that small are never swapped, so the bounds alone took 80 MiB.

**Fix.** Over 16 MiB of changes to one vnode, or to one group of an aggregate, are sorted in runs of 8 MiB. Each run's bytes are copied in their order, so that the merge and the operator read every copy from its start to its end.
Windows, top-Ns, the ordered sides of joins and the aggregates that keep all values do so. A leaf is not split before it is 32 times as long as its bound.

| A million texts under one key | Time | Peak, which may be 232 MiB |
| --- | --- | --- |
| `percentile_disc` | 13 s | 208 MiB, and 276 with the sort alone |
| `lag` | 19 s | 208 MiB |
| A join with an inequality | 17 s | 208 MiB |

**Tests.** `large_sort_passes_memory_never` in `freshet`, and the two tests in `operators` and `state` whose names begin so.

**Cost.** One more copy of such changes, also on a worker that has room for them. A leaf of rows that begin alike is up to 16 KiB long, and is searched linearly.
