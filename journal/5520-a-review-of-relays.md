# 5520: A review of relays

## The problem
The relays of [5262](5262-relays-in-place-of-frequent-checkpoints.md) had had about a hundred seeds, and no second reader. We read all of them, asking what a second fault does at each point, and what they cost among 50 workers.

## What was wrong
| What | Its harm | The mend |
| --- | --- | --- |
| `Holdings::start` took every owned vnode for having run up to the newest relay. A generation that had only resumed counted as having relayed its start. | **Lost data.** If a second fault came while a copy was still being brought to the relay, the next generation kept it as it was, and ran on without a second or more of its changes. | A vnode has passed a relay only if it stood at or after the last generation's start. |
| A worker that had missed a generation trusted its relays up to the new checkpoint. | That generation may have computed those epochs with other state. It needed a lost `Rest` too. | It trusts them only if it knew that checkpoint. |
| A stop that was put off could take effect between the checkpoint and the relay. | We saw none, but no generation had ever started after such an onset without forgetting it. | No relay until the checkpoint has every onset. |
| A new leader needed a report from every member to know the newest relay. | If the leader and a worker died together, as with their machine, all members loaded their state again. | Members report the newest relay that a leader has settled. |
| A new leader's first checkpoint was not relayed. | All loaded copies were loaded again. | It finds the successors at once. |
| Relays ended when a move began, though its first checkpoint sums up to 30 s. | A crash meanwhile replayed seconds. | They go on until that checkpoint is written. |
| The limit on what stays packed left the tails out. | In a small team they can be twice that limit. | They count, at their recent peak. |

The first two have unit tests. The simulator had passed about 200 seeds with the first in place, and we found it by reading.
The audit's scenarios never relayed, whatever their state, since their views come and go every few seconds. `lost_successors` and `lost_relays` pause that, and wait until a checkpoint is over 5 s old before each fault.

## What they cost on many machines
- **Bursts.** A relay was packed whole and then queued at once, heir after heir, on the connections that frames use. At the target that is about 40 MB a second from each worker, and all owners began with the same heir. Now a message of about 150 KB leaves as soon as it is packed, heirs take turns, and each owner begins with another.
- **Bytes.** zstd's level -4 gave 27% more bytes than level 1 on Courier's sections. Relays now have level 1, as large checkpoints do.
- **The shared vnode** went to every heir of its writer. Only those of vnode 0 need it.
- **Summing** takes seconds of CPU time at once, on all members. Its threads now have a niceness of 5.
- **Unpacking** stopped the worker's own thread while others helped, and left any link of over 2 MiB to that thread alone. At the target a vnode has about 8 MiB, so a takeover would have been unpacked on one thread, and decoded one or two vnodes at a time. Links of any size are now unpacked beside that thread, and a job takes two vnodes for each thread.

The last follows from the sizes. We could not make vnodes that large on one machine.
