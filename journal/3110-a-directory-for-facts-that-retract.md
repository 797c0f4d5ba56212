# 3110: Facts that may be retracted fill shards too, and a directory finds them

## Problem
TPC-DS with keyed facts took twice the CPU time of ee39a249, and 1.23 times the state ([3100](3100-a-join-keeps-logs.md)). Such facts had 256 fixed shards, by the hash of their identity, and each shard has its own copies of dimension rows.
So the dozen lines of one receipt went to a dozen shards, and each of those asked for the same customer, address and time. For 800,000 events, the dimensions sent 7.9M messages.

## Options
| | |
| --- | --- |
| Fewer fixed shards | Not built. It limits how many workers share a table, and shards grow without bound. |
| A shard by the key of one lookup | Not built. The planner can't tell which key has many values, and a busy key would make one huge shard. |
| No kernel for such facts | Not built. Courier's orders are keyed, and many views read them. |
| **A directory** | Chosen. |

The hash still picks one of 256 vnodes, the fact's *home*. The thread that has the home puts new facts into its open shard, as it does with appended ones, and notes that shard and a count under the hash.
The directory is ordinary state of the home, so homes and shards move apart freely, and a retraction is sent to wherever its shard is.

A small table that was loaded on one worker has one shard, which would then get all updates after the cluster has grown. So an update whose old version is on another thread puts the new one into the home's open shard.

## What it gains by itself
These are single runs of `engine_cost`, side by side on a busy machine, in epochs of 50,000 events. The digests were equal.

| | before | after |
| --- | --- | --- |
| TPC-DS with keyed facts, one member: messages from dimensions | 7.9M | 1.0M |
| seconds in dimensions, by the wall clock | 7.0 | 1.2 |
| seconds in kernels, by the wall clock | 8.2 | 5.2 |
| CPU-seconds in all | 16.3 | 12.9 |
| MB of state | 1,719 | 1,043 |
| All of Courier over 1M events, four members: CPU-seconds | 29.6 | 27.5 |
| MB of state | 754 | 739 |

With `freshet bench` and two workers, in turn, the workers of ee39a249 took 17.7, 25.9 and 26.8 CPU-seconds, and the new ones took 22.1, 25.9 and 31.4. Only the release was built with link-time optimization.
The state was 1,206 to 1,269 bytes an event, and is 1,054 to 1,092. All 99 answers were checked in the first run. **So the state is now below the release's, and the CPU time is still about an eighth above it.**

## Cost
Each change probes one more map. With 600,000 narrow facts and a dimension of ten rows, where there are no copies to save, loading took 1.8 CPU-seconds, and changing two thirds of the foreign keys took 1.6. The build of ed9770cb took 1.7 and 1.5.
**On a worker of 48 MiB, where the state spills, they took 2.7 and 7.6, against 1.7 and 5.1.** These are single runs.

## Open questions
- The lists of each key's facts take about a sixth of the time that is left. All lookups of a shard share one log, so an edit of one dimension indexes the lists of all, and one retraction has a checkpoint net the log's whole end.
- The directory could hold each fact's id. Facts could then be packed in pages, and their lists be written as gaps.
