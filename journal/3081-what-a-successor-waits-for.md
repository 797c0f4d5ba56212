# 3081: What a successor waits for

The conditions of [3080](3080-what-a-checkpoint-costs.md) hold here too: single runs on four cores of an overloaded machine.

## The breakdown

Three workers held 600 MiB of Courier in memory, at 6,000 events a second, and one was killed. Results were 2.3 s late. These are a survivor's CPU times until the cluster had caught up. They are scaled from the half of the samples whose stacks could be read.

| | Milliseconds |
| --- | ---: |
| rolling back | 20 |
| decompressing | 65 |
| building shards | 300 |
| checking the views' recent changes, and merging them into its logs | 190 |
| compiling the circuit | 90 |
| replaying, and working off the backlog | 460 |

Detecting a kill takes under 0.1 s, and a silent worker takes 1 s. **We had suspected the rollback and the making of tiny shards.** Both are small, and nobody had counted the recent changes.

## The decision

- **Recent changes are merged only when somebody needs them**: a subscriber who resumes from before the checkpoint, a rewrite, or the first trimming, two checkpoints later.
- **Sections are decoded on up to four threads.** They end with each job, since an idle thread's pages could not be used again.
- **A link is unpacked when its first vnode is due.** The engine's first wait for a directory store fell from 138 ms to 23.
- **Filters and pre-aggregations survive a restart** that cut no stage short, and a generation takes the catalog's bytes from the last.
- **Sorted runs are downloaded while their vnodes load**, and no longer after that.

The same kill then loaded in 0.6 s, as before, and results were 2.6 s late. The load average had gone from 74 to 179, and there was no spare core. **So no gain in elapsed time is shown.**

## Loading on demand was not built

What is in sorted runs is read on demand already, so a worker of 256 MiB loads a bounded amount whatever its state. For the part in memory we weighed two designs on paper.

- *Decoding a shard at its first use.* Three seconds of Courier at 6,000 events a second change about 180 keys in each vnode, and the large tables are large because they get most of those. Nearly all bytes would be decoded before the first new result anyway.
- *Saving large tables as sorted runs although they fit into memory.* That alone would make the wait independent of the state. But every cluster would pay for sorting, merging and mirroring, and a successor would then run at the speed of one that spills, just when it has to catch up.

So without twins, a recovery still takes time in proportion to the lost worker's memory, divided by the number of successors.

## With state on disk

Four workers of 64 MiB took Courier at 2,000 events a second, with a bucket 20 ms away. Each had 80 MiB of state at the first fault, and the store had 531 MiB at the last. The cores were 97% busy, and the median freshness without faults was 0.5 s. This is far below the 2 GiB a worker that the aim names. Every answer was right.

| Fault | Worst freshness | Limit |
| --- | ---: | ---: |
| a kill | 1.9 s | 2 s |
| a join, twice | 1.6 s, 1.5 s | 2 s |
| a leave | 2.3 s | 2 s |
| a worker that runs a fifth of the time | 3.0 s | 2 s |
| a worker that is frozen for 5 s, 3 s after a join | 7.8 s | 2 s |
| a restart of everything with empty disks | 16.9 s | 10 s |

After the restart the first epoch was done 7.3 s after the new generation began to be awaited. Of that, 3 s went into reading chains, and 1.5 s into gateways' snapshots.
The frozen worker came back, was found slow while it loaded, was given its vnodes all the same, and lost them again. A move is now called off when that happens, and waiting for the decoding threads no longer counts as slowness. Those two changes and the earlier download came after this run.

## Other faults on Courier

| Worst freshness | `ee39a249`, on an earlier day | Now | Limit |
| --- | ---: | ---: | ---: |
| half of the workers silent, with state on disk | 4.6 s | 5.6 s | 5 s |
| one link between workers cut in one direction | 1.8 s | 2.1 s | 2 s |
| a frozen worker, or leader, returns | 1.5 s | 1.7 s | 2 s |
| a worker loses the store | 3.2 s | 1.3 s | 2 s |
| a restart with empty disks and a small state | 3.2 s | 3.4 s | 10 s |

**The first two now miss their limits.** We can't tell how much of that is the machine's load. The longer chains of workers that spill are a suspect for the first.

## Open questions

- Repeat all of this on idle cores, and with gigabytes on each worker.
- A chain of a hundred links is a hundred requests, for each group of vnodes. That was 0.4 to 1 s of a recovery from a bucket. Successors could mirror links as they mirror runs.
