# 0254: Faults and restarts with spilled state

**Problem.** At ten times the memory, a kill had cost 5.9 s of freshness and a leave 12 s, where we want 2 s with 30 ms added to every request to the store.
Nobody had restarted a large state.

## What was wrong
**Small workers stopped and started.** While a checkpoint was written, the journals took a worker of 48 MiB past 90% of its budget. Producers were held back until those had been cut,
and then the worker idled until the next epoch came. Three workers used 1.4 cores while they fell behind. Now up to 32 MiB of journals, recent changes and caches do not count
towards holding producers back, and unsaved journals may take 4 MiB more (061bada).

| q20 at 80,000 events a second on three workers of 48 MiB; worst freshness | Join | Kill | Leave |
| --- | ---: | ---: | ---: |
| Before | 0.8 s | 4.1 s | 14.7 s |
| After | 0.7 s | 2.4 s | 2.0 s |

**Each heir read nearly all of a lost worker's checkpoints.** Placement scatters an heir's vnodes, and reads that are close together are joined. On eight machines with a store 30 ms away,
loading took 1.0 s. The coordinator now tells each owner its heirs, or the new owners of a planned move, and the owner writes their vnodes side by side (7e984ca).
Small reads are also made up to 64 at a time, and not 16. We did not repeat that run, so the gain is not measured by itself.

**A run was deleted from the disk before the engine had finished with it.** The cache let go of a merge's inputs at the commit, while a stage might still read them. That stage then read from the store.
One worker that was held up for 20 s found the object collected, and had to load its state again. The inputs now stay until the engine has adopted the merge. No answer could be wrong.

**Vnodes that were only cold were moved again.** After a leave and a join, Courier had three moves for load within a minute, each with an epoch of about 3 s. A pool that spills now waits 30 s before it measures.

**Judging an epoch's CPU time could take over the epoch** (73f23a2). It stopped five innocent Courier views in a row, and only showed because misses make epochs long.

## Where it stands
Each row is one run with `SLOW=1 scripts/bench-spilling`: every worker has its own cache and reads past the page cache. The figures are the worst freshness.

| Workload | Events a second | Workers | `state_bytes` over memory | Join | Kill | Leave | Answers |
| --- | ---: | --- | ---: | ---: | ---: | ---: | --- |
| Tidewater | 400,000 | 4 of 256 MiB | 1 to 1.5 | 1.0 s | 1.7 s | 0.7 s | 1,200 views right |
| Courier | 5,000 | 4 of 256 MiB | About 1 | 1.5 s | 1.8 s | 1.7 s | 100 views right |
| q20 | 45,000 | 3 of 48 MiB | 12 to 25 | 0.5 s | 0.9 s | **2.9 s** | Not checked |
| Tidewater | 70,000 | 3 of 64 MiB | 6 | **2.6 s** | **6.0 s** | **5.9 s** | Not checked |
| Courier | 1,500 | 3 of 96 MiB | 4 | **29 s** | **20 s** | **28 s** | Not checked |

The q20 row is 21c542a on a shared machine, and its leave left two workers. The others are bd6c69b on virtual machines.

**So the goal holds while the state is about the size of the memory, and is missed well beyond that.** The last two rows were meant to be at half of the peak rate, but we guessed the peak too high.
Tidewater's was about 77,000 a second, and Courier was overloaded before any fault. Tidewater's new generation had caught up 1.6 s after the kill, but the workers had nothing to spare for the producers' backlog.
We repeated Tidewater at 35,000 a second on the shared machine. There the disk was busy with another run, results were 3 to 9 s late before any fault, and a kill cost 24 s.
The cause is the cost of misses, which [0253](0253-misses-without-the-page-cache.md) describes. We have no run with these faults at a hundred times the memory.

## A restart of everything
Sixteen workers of 32 MiB, each on its own virtual machine, ran q20 against SeaweedFS on 15 more, with no added delay. They took about 285,000 events a second, which was less than was offered.
All processes were killed at once and started again within about a second. This is bd6c69b, one run.

| Disks | State | Over memory | Caught up with all acknowledged events after |
| --- | ---: | ---: | ---: |
| Kept | 53 GB | 100 times | 3.4 s |
| Empty | 55 GB | 102 times | **27 s** |

`freshet check` ran beside it and found every promise kept. Its results were up to 7.1 s late around the first restart and 33 s around the second. They were often 3 to 6 s late at other times too,
since its batches waited among the overload. The rows of q20 itself were not checked.

With empty disks we wanted results within 10 s, and there were none for 27 s. The status did report the lag throughout. The state was loaded after 2.3 s, and the rest was the first few epochs.
We believe that they waited for filters: a new key must pass one in each of its vnode's runs, and each is a request to the store. We did not count those requests.
The workers downloaded 0.7 to 1.1 GB a second together. At least five were briefly taken for slow meanwhile, and a move began that was not needed.

A key range for each table in a run's description would spare rising keys those reads. So would keeping the filters of an object together, and downloading those first.

## Wrong guesses
- We blamed the 12 s of the leave on guests that fill the memory. The workers were mostly idle.
- We took a stall of 20 s for a slow disk, until its counters showed that it had hardly been busy. We did not find the cause. That build still had the fault in judging CPU time.
