# 0253: What a miss costs without the page cache

**Problem.** The figures of [0250](0250-sorted-runs.md) were served by the page cache, so they counted the machine's spare memory as free.
We wanted, at ten times the memory, 50% of the speed in memory on Tidewater and 30% on Courier, and 70% on Nexmark q20 at a hundred times.

## Reading past the page cache
`--direct-io` reads the runs with `O_DIRECT` through `io_uring`, and drops what was written from the page cache twice a second. It is off by default, since spare memory is worth using.
`scripts/bench-spilling` runs the benchmark that way. The virtual disks here gave 75,000 to 100,000 reads a second. We can't tell how many of those their host served from its own memory.

## What we changed
| What a profile or a count showed | Change |
| --- | --- |
| The cache held 20 MiB of indexes, of which 5 belonged to runs that still existed. That left about 1 MiB for records. | Indexes get at most 1.6 times what the live ones need (292c797). |
| The cache's hash table took 4% of the budget, whatever the records got. | It follows the memory that they really have. |
| A wait for the disk served 12 reads. | A table that is partly on disk is announced 512 keys at a time, not 64 (1c762d0). |
| A map read the indexes of all runs, although the newest often has the key. | Indexes that are not cached are read only for the keys that are still missing. |
| A replay of a large key read each block by itself. | Neighbouring blocks are one read, and a bag is read 32 blocks at a time from the start (589a952). |
| Each checkpoint flushed a few vnodes, and visited all shards and recent changes for that. | A flush waits until it frees 6% of the budget. |
| The heap settled 130 MiB or more past the budget, so the [swap file](0223-a-swap-file-for-large-epochs.md) was always in use, for 28% of the CPU time. | A heap that stays a little too large may grow by 20 MiB. With 36 MiB that share was 17% or more, but processes peaked up to 216 MiB past their budget. |

These are 800,000 Courier events at full speed on three workers of 128 MiB, one run each, on one virtual machine. Other work on the operators landed between the builds too,
and so did the swap file. Answers were not checked.

| Build | Events a second | µs of CPU time an event | Bytes written an event | Peak past the budget |
| --- | ---: | ---: | ---: | ---: |
| 20ba391, with direct reads alone | 5,973 | 352 | 3,503 | 242 MiB |
| bd6c69b | 7,444 | 306 | 2,463 | 192 MiB |
| 589a952 | 8,683 | 280 | 2,406 | 190 MiB |

## Where it stands
These are bd6c69b on virtual machines of six cores, one run each. The two runs of a row had different machines, except for q20, and processors differ between those.
The first ratio is the state's size when it fits, over the memory. The second is `state_bytes` of the run that spills, where it is packed more tightly.

| | Workers | State over memory | µs an event when it fits | When it spills | Share | Wanted | Answers |
| --- | --- | --- | ---: | ---: | ---: | ---: | --- |
| Tidewater at full speed, 100M events | 3 of 64 MiB | 11, 6 | 0.69 | 16 | **4%** | 50% | Right when it fits. The other run was cut off at 93M events, and counts only the workers. |
| Courier at full speed, 3M events | 3 of 96 MiB | 8, 5 | 67 | 706 | **10%** | 30% | 100 views right in both. |
| q20 at 50,000 a second, 11M events | 1 of 32 MiB | 108, 91 | 8.3 | 32 | **26%** | 70% | Not checked. |

All three miss by far, and are worse than 0250 made them look. Tidewater ended at about 77,000 events a second, and Courier at about 2,000.

## Why
- **A read costs several microseconds of CPU time**, between the kernel, the filters, the checksum and decompression. In [0252](0252-a-log-of-fingerprints-and-swap.md) a uniform key took 8 µs for one read.
  A whole Tidewater event takes 0.7 µs in memory, so half the speed allows one read in ten events. But a tenth of its events update one of 20M shipments, half of them uniformly,
  and a fifth touch one of 20M containers. We counted about 0.2 reads an event at under three times the memory. No cache can help with that.
- **Little of a small budget is cache.** A Courier worker of 224 MiB held 27 MiB in directories and descriptions of runs, 18 in recent changes, 17 to 50 in journals, about 30 in small tables,
  31 to 45 in unflushed shards and 33 in its cache. Filters come first in that, and at ten times the memory they want more than all of it. On Tidewater 98% of the keys that were not in a shard missed the cache.
- **Courier reads its hot groups again in every epoch** once they do not fit. That was about 4 reads an event at full speed, and 16 to 40 in the small epochs of a paced run.
- **Small runs are merged often.** Each of one worker's 4,096 vnodes has runs of its own, so with 32 MiB a flush writes a few kilobytes for each.

Larger budgets should do better, since the first 60 MiB or so are the same for any budget. We have not shown that: filling ten times a larger budget takes hours.

## What to try next
- Keep the greatest key of each table in a run's description. Keys that rise with time would then need no filter at all.
- Choose the tables that stay in memory by their reads for each byte, and not by size.
- Count the compiled views and the allocator's free space against the budget, so that a worker in a steady state never needs the swap file.
- Let other epochs run during a read. A Courier worker spent about half of its time waiting.
