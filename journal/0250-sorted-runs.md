# 0250: State beyond memory is sorted runs under the tables, written by checkpoints

**Problem.** All state had to fit in memory, and ingestion stopped when it did not.

## Libraries
A sketch played 8M entries of 32 bytes in 64 vnodes, with equal answers. These are CPU nanoseconds an event on a shared machine.
The libraries were run once each, with little tuning.

| | new keys | recent keys | Zipf | uniform | append, 1 probe in 1,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| our tables | 253 | 223 | 75 | 147 | 220 |
| the sketch's runs, with a tenth in memory | 599 | 438 | 1,024 | 3,282 | 198 |
| RocksDB 7.8, cache of 1 GiB | 6,400 | 6,700 | 5,500 | 11,100 | not run |
| fjall 3.1, cache of 1 GiB | 5,900 | 4,700 | 4,600 | 12,300 | 3,100 |

Neither library knows a bucket or a vnode, and the standard mix has 400,000 shards, so a tree for each is out. We took lz4 and xxh3
from libraries, and wrote the runs.

## Decision
A table in a vnode is that vnode's immutable runs, with the shard on top. **The shard holds only what changed since the last flush**, and
**a separate cache holds only what the runs say**. So undo, saves and loads are as before, and eviction needs no bookkeeping: the cache
is a circular log. A table that was never flushed pays one test of a null pointer.

A flush is a vnode saved whole, with its large tables set aside and sorted off the engine's thread. The engine takes the run over only once
the log has named the checkpoint, so it never reads a run that a restart could undo. Small tables stay in the sections.

The sketch differed in three ways, and we changed each on paper, without building both:
- It marked each entry as whole, absent or partial, and kept clean entries in the shard. That lets a state be flushed and stay fast, but
  a whole save of such an index can't tell its additions from its fetched rows.
- It made runs from the saved sections, which would read every byte back from the store.
- It announced a whole stage's keys and let other epochs run meanwhile. We block in `prefetch`, on 64 keys at a time. Operators need no
  second pass, but a read from the store stalls the thread. That is why heirs mirror runs.

Reads go through the page cache, with a hint for all of a batch's misses before the first one waits. We did not build the rival, a log with
an index of fingerprints, and did not time swap: the machine had none. Both were done later, in [0252](0252-a-log-of-fingerprints-and-swap.md).
[0253](0253-misses-without-the-page-cache.md) and [0254](0254-faults-with-spilled-state.md) supersede the measurements below.

## Measurements
Two one-thread workers on two cores of their own, unless it says otherwise. The rest of the machine had a load of 50 to 110 on 32 cores, so
single runs differ by a fifth. **The runs were in the page cache**, so these count a miss's CPU time and not the wait for a disk.

| where the state fits; events a CPU-second, alternately | before (77b18df's parent) | after (77b18df) |
| --- | --- | --- |
| standard mix, 30M events | 1,049k, 1,271k, 1,272k | 1,103k, 1,165k, 1,035k |
| BI mix, 1.5M events | 79.9k, 78.0k, 75.9k | 68.4k, 85.8k, 76.4k |

| at full speed (59525d9, one run each) | state when it fits | `--memory` in all | fits | spills | share | answers checked |
| --- | --- | --- | --- | --- | --- | --- |
| standard mix, 60M events | 1.42 GiB | 192 MiB | 1,224k | 308k | 25% | all 1,200 views |
| Courier, 1.5M events, 3 workers on shared cores | 1.67 GiB | 384 MiB | 10.1k | 3.3k | 33% | 100 views |

We wanted 50% and 30% at ten times the memory. The standard mix misses that, and Courier was measured only at four times. The spilling
runs wrote 4.3 and 6.7 GiB to the store, where the others wrote 1.8 and 2.2.

**Nexmark q20** ran at 60,000 events a second on one worker of 32 MiB for three minutes, until its state was 89 times that (f125519, answers
not checked). It did 47k events a CPU-second, against 164k in a run of 20 s that fit: 29%, where we wanted 70%. The p99 was 6.6 s. With 4,096
vnodes in so little memory a run is a few kilobytes, and is merged many times: the store took 1,695 bytes an event against 343, and 170 requests a
second against 102. It held 3,091 MiB of state objects at the end, for 2,423 MiB that were live. The process grew to 357 MiB.

**Faults.** Three workers of 48 MiB ran q20 at 80,000 events a second, with their own disks, 30 ms added to each store request, and all processes
on two cores. That was before 59525d9. At ten to twelve times their memory, a join, a kill and a leave had worst freshnesses of 1.9, 5.9 and 12.0 s. The kill itself was
over in 1.4 s, and loaded 14 MiB. The rest was producers being held back for memory ([0251](0251-what-spilling-holds-in-memory.md)),
which had cost up to 3.7 s before any fault. We wanted 2 s.

## Wrong guesses
- **Filters were going to be 4% of the state.** The standard mix stores about 17 bytes an event in narrow entries, and with 128 MiB in all its
  workers made over 350,000 reads a second for 300,000 events. Most must have been filters, since the cache had shrunk to 5 MiB a worker. That run
  (40M events) kept 14%. Records of a spilled node are now taken in the order of their vnodes, blocks have 2 KiB and not 4, filters 10 bits
  and not 12, and the cache keeps twice as much. We made those changes together, and did not repeat that run.
- **Runs that are written together were going to die together.** Courier's cache held 1,235 MiB for 603 MiB of live checkpoint. Runs in the
  emptiest objects are now written again.
- **Each worker could count whole files.** After a move every worker needed a little of each, so five joiners relieved a full disk of nothing.
  A worker now counts its own ranges, and punches out the rest when no other node uses the file.

## What is left
Snapshots and backfills go by whole vnodes. The views' recent changes stay in memory, and each flush writes its vnode's again. Tables are
chosen for flushing by size alone, although a bag that is never read is the better choice. A map looks at every run's filter even when the newest has the key.
