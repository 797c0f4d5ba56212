# 0122: The memory that is not state

**Problem.** After 60M events of the standard mix, four workers held 1.8 to 2.0 GiB of state, but their processes peaked at up to
4.3 GB, against a limit of 4. In a soak, workers with 25 MB of state each took 200 to 500 MB.

**Where it was.** We counted live allocations by size in one worker. Of 765 MiB at the peak, 370 were there at rest: tables, recent
changes and journals. About 155 were input, payloads and checkpoints on their way, and the other 240 were the allocator's and the
program's. Most shards are 8 to 64 KiB then, and we think that they leave half-empty pages behind as they grow from size to size.

**What helped.** A checkpoint every second halves the journals and the sections, and a small table now uses all of the block that
it is given. On a quiet machine, three runs each, alternately:

| | bafd6a2 | bac845b |
| --- | --- | --- |
| the workers' peak, GiB | 3.79, 3.74, 3.56 | 3.10, 3.18, 2.95 |
| events a CPU-second | 1.10M, 1.43M, 1.45M | 1.43M, 1.36M, 1.35M |

Since then only blocks of up to 16 KiB are rounded ([0120](0120-checkpoints-by-the-changes.md)). With eight workers and 5.7 GiB of
state, through two crashes, the sum of the peaks did not fall: 10.6-11.1 GiB against 10.2-10.7.

**Threads.** One worker in a soak had 173 threads. A restore from a directory starts one for each read, each keeps a heap, and
since they take turns none ever times out. They are now at most 32. Soaks of bounded views with a join and a loss every minute:

| all workers, MiB, at minute | 3 | 7 | 11 | 15 | 21 |
| --- | --- | --- | --- | --- | --- |
| before | 1,010 | 1,472 | 1,759 | 1,565 | 1,915 |
| 32 threads, and no huge pages | 618 | 715 | 696 | 693 | 751 |

The store was level in both from the seventh minute, at 550 to 630 MiB. What does grow for ever is one empty marker in `retired/`
for every 256 log entries.

## What did not help
- Giving memory back sooner (`MIMALLOC_PURGE_DELAY=100`) saved 5% in one run, and nothing in small workers.
- **Doing without transparent huge pages** (64fe5ce, taken back in 3e5b9cf). On the shared machine it saved 15 to 33% of the workers'
  CPU time in five pairs of five. On a quiet one the standard mix made 1.19, 1.26 and 1.28M events a CPU-second without them and 1.34,
  1.30 and 1.41M with, and the BI mix was level (76-84k against 68-91k). It does save small workers a third of their memory, so
  `MIMALLOC_ALLOW_THP=0` suits a machine with many.
