# 5575: An independent test of rankings, leases, tiles and moving values

It tested [5441](5441-a-small-operator-runs-in-few-lanes.md), [5460](5460-leases-and-what-is-left-in-a-replay.md), [5480](5480-no-step-as-large-as-the-state.md) and [5481](5481-what-else-sat-on-one-vnode.md), and the shared cells of journal 5461 before those were taken back.
**It found no wrong row.** It found one stall, which is not mended.

## The method
Real clusters and PostgreSQL 18 got the same random writes, and each view was compared whole after each step. That made about 29,000 comparisons in 25 runs, on 1 to 15 workers of 1 to 16 threads.
Between the steps, workers were killed, paused, added and removed. Views were created, replaced, dropped, forked off, stopped and resumed, or given another pool, and clusters were restored from backups. A dozen runs began on 8af3d21d and were upgraded.

| Mechanism | What the views and the rows had |
| --- | --- |
| Shortlists and rankings | ties, NULLs, offsets, errors, and deletes of the first rows or of all |
| An `ntile` in ranges | infinities, NaN, the extremes of `bigint`, constant and failing keys, more tiles than rows, and one `ntile` over another |
| Swept heaps | hundreds of thousands of scattered numbers and texts, with and without shortlists |
| Leases and parted replays | windows over a watermark and over `now()`, edits on all paths between the batches, a retention, and 40 MiB of memory |
| Moving values | random conditions of comparisons and their opposites, in inner and outer joins, with values that go back or become NULL |

Rows with up to 6.5 × 10¹⁵ copies were compared with a calculation. Six fuzzers ran 369 new seeds between them, and found nothing. Sinks, subscribers and policies were not tested.

**The first runs reached no lease.** One reader without a window keeps a whole kernel from forgetting, and a random mix of views nearly always has one. `EXPLAIN` showed that, and later runs had only readers with windows.

## A fork that has its workers given up in turn
Three workers of 1 GiB and one to three threads held about 650 MB of heaps, from a store of 2 GB. Four views were then forked off, and the workers passed their `--memory`.
Each was silent for over a second and was given up, which left more to the others. Statements failed after waiting 60 s for the workers. That happened in both runs, on a machine with a load of 70 to 100.
A restart from that store gave up members 15 times, and took about 90 s to catch up.

In that restart, the threads that send heartbeats spent about half of their samples in `mmap` and `mremap`, and a sixth on checksums. Those are the calls that bring a block back from the swap file.
So [5401](5401-a-swapping-worker-keeps-its-heartbeat.md) has not removed all of their misses. We did not find out which allocations those are.

In one run, d3e48a0e gave up a member only twice, but refused writes as overloaded at the same step. A control with 3 GiB did not get so far in its time.
