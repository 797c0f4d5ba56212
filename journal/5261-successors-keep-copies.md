# Successors keep copies, packed as far as they can unpack them in time

## The problem

Without twins a kill cost about 10 s for each GiB that a successor's thread had to load. Twins hide that with twice the CPU time, which the target load does not leave.

## Which form?

The aim was a form that is small, and that computes within a second at 3 GiB. These were weighed by the studies' figures, and only the last was built.

| Form | Memory, of the owner's | Takeover of 1.5 GiB on one thread | Why not |
| --- | --- | --- | --- |
| Loaded | 97% | nothing | It doubles the memory, and takes a tenth of the owner's CPU time. |
| The chains' links, as in the store | 27% to 60%, by their waste | 11 s | Too slow, unless many threads share it. |
| Shards without buckets | 63% | about 1 s | Tight tables have 75%, so it gains little. |
| Compressed shards, thawed when first read | about 32% | 1.5 s or more, spread over the first seconds | A few seconds of input touch nearly all large shards. Changes would have to be logged beside each, and compacted. |
| Sorted runs in memory | 27% | nothing, but a miss for each old key | The successor would have to flush and merge. Workers that spill take 3.7 times the CPU time in a flood. |
| **Links for what its threads unpack in a third of a second, and the rest loaded** | between the first two | a third of a second | |

No form is both small and instant for one thread. But a loss is shared: in a team of eight workers of six threads, each successor keeps 288 MiB of sections packed for each owner. By estimate that is a little over half of a worker of 3.6 GB, so the memory grows by about 1.7 times there. With three workers of one thread it nearly doubles. **So the aim of not doubling the memory is missed for small teams with large state.** What bounds the harm is that copies use only spare memory.

Packed copies need the unpacking to be parallel too. It ran on the worker's one network thread, and now uses as many as the engine has.

## Whose copies?

Placement was left alone. A worker keeps what `Target::new` would give it for the loss of each other worker, and of each other machine. With one worker on each machine those are the same. Otherwise a vnode may have two successors, of which one is always on another machine.
The alternative was to place lost vnodes only on other machines. That changes the weights at each crash, and breaks the promise that a change moves only its own share.

A joiner makes its copies before it joins. A member has little time to spare for that, and the next fault may come at once. It made a rejoin take 18 s in place of 10. A worker also keeps the vnodes that it gives up, since it is their successor.

## They may only cost time

The engine leaves copies out of every figure by which state is flushed, producers are held back or views are blamed. Their memory is estimated from their share of the vnodes' sizes. A failed read is not reported, and a copy is an ordinary preloaded vnode to the new owner.
Two things had assumed that preloads are brief. Their recent changes never aged, and counted against each view's budget, which would have shortened the owner's own window for resuming.

## Measured

`recovery.py --events 6e6 --runs 2 --also drain`: three workers of one thread with 0.7 GiB each, at 4,000 events a second. The machine had a load of 25 during the first run and of 55 during the second, and the workers shared their cores with other tests.

| | 6e37a777 | With copies |
| --- | --- | --- |
| Load after a kill, s | 3.08, 3.10 | 0.48, 0.47, 0.40 |
| Worst freshness after a kill, s | 5.65, 4.43 | 2.32, 1.85, 2.05 |
| The same in a drain, s | 2.97 | 1.95 |
| Until results stayed under 1 s | 12, 8, 15 | 28, 26, 36, over 40 |
| CPU time in a flood, µs an event | 37 | 44, 42 |
| Resident size, GiB | 1.3 to 1.5 | 2.1 to 2.6 |

**The first version was later for longer.** The two survivors were 80% busy, and loaded their new copies at 24 MiB a second all the same. That rate now falls to an eighth between 60% and 80% busy.

With copies, or with many threads, a chain may hold three times its size in waste. Before, a large one held 1.25.

## Frequent changes to successors, and rare checkpoints to the store
That is built on the branch `relays`, which ends at 2cd989b3 and has its design in a journal entry of its own, 5262. It is not in the product, since it has had only about 100 of its own seeds in the simulator, and no independent test. Its commits are in the history without their changes, so take them up with `git cherry-pick f93b6a7c..2cd989b3`.
At 0.7 GiB and 3,000 events a second, two kills cost it 0.84 and 0.95 s, and a flood wrote 172 bytes an event in place of 372.
