# 1773: A review of 1770 and 1771

An independent review tried to break [1770](1770-a-small-worker-swapped-for-nothing.md) and [1771](1771-a-cache-passed-its-size.md). It changed no code.

**What a worker's catalog lacks.** Only `Catalog::logged_tables` reads a view's plan, and no worker calls it. Nothing in a worker reads a view's text. Whatever reads a backfill's graph first checks that the backfill has not ended,
and a worker's circuit is compiled only in `begin`, after the graph has been brought back. `Engine::trim` decodes the whole catalog for itself.

**With real processes.** Two to four workers of 64 MiB computed a join with a `count(DISTINCT ..)` of 150,000 rows. About 70 times such a view was created or replaced, and 20 times it was moved between two pools.
Each time a worker, all workers or the coordinator was killed, or a worker joined, either within 1.2 s of the start or just after the end. Every result was exact, no node panicked, and a view in error kept its message.
Replans and `RESUME` were tried only by the fuzzers, in one process: about 500 replans and 30 scenarios of stops, with no finding. `Engine::trim` was only read.

**The cache.** With `--cache-size 48MiB`, a frozen worker's folder took at most 24 KiB more than that, in 81 files. Measurements of a running worker, which are not atomic, showed up to 0.2 MiB more.
That fits what 1771 says: until the next measurement a write counts by its bytes, and the file system rounds each file up to whole pages.

**The six unit tests** all fail without their fixes. Three were run against the code as it had been: the one of free blocks, and the two of the cache. The other three use new functions, so the line that does the work was taken out of each.
