# 5390: Unpacking goes by the unpacked size

## The problem

Since [5261](5261-successors-keep-copies.md), several threads unpack a worker's links, while the thread that sends its heartbeats waits for them. Each thread took 1 MiB of *packed* links at a time, which was thought to take a few milliseconds. Padded text packs fifty times or more, so a batch could be hundreds of megabytes.

- In a pool of 21 workers of four threads, a worker with `--memory 512MiB` reached 667 MiB while it loaded a new twin. Those with 128 MiB swapped, were silent for over a second, and were given up.
- The time in which that thread waits counts as time in which the process stands still. So a joiner of two threads on crowded cores was judged slow, which ends its join. That happened in one of ten joins here. Earlier it had happened four times in a row, and a join took 113 s.

## What changed

- A batch is bounded by the sizes that its frames state, at 2 MiB for each thread.
- Only a recovery unpacks on several threads. A preload can wait, so it takes one, and lets heartbeats through after each frame, as copies did already.

## Measured

Two workers of four threads hold 300,000 rows with 1,000 bytes of padding. Two more join, one after the other, and then all four are restarted. The figures are peak resident sizes in MiB, and each worker ends with 157 MiB of state.

| | 6e37a777, one run | Before, two runs | After, two runs |
| --- | --- | --- | --- |
| The first joiner | 307 | 593, 502 | 360, 365 |
| The second joiner | 243 | 483, 466 | 287, 285 |
| The restarted workers | 248 to 256 | 450 to 504 | 300 to 315 |

The restart took 1.8 or 1.9 s in every run. The slow verdict is too rare here to show that it is gone, so its cause is known only from the code.

## What else was tried

- 23,000 random histories of a pool tripped no assertion of `planner::plan`. They mixed sizes, memories, machines, splits, merges and new leaders.
- Kills, leaves, joins and changes of leader gave no wrong answer, with copies in place, with workers that serve several teams, and with twins for only some teams.

## What remains

Workers that load far more than their memory swap until their heartbeats stop, and each one that is given up leaves more to the others. It was seen in two ways:

- Six workers of four threads and 128 MiB had six teams in three groups, with `--teams-from 4`. One left, so all the others began to serve all teams at once. The pool had not recovered after 40 s in four runs of four, one of them with this change. 6e37a777 had all workers in all teams from the start, and was not harmed.
- Four workers of two threads and 330 MiB, with about 290 MiB of state each, forked a view off. That ended the same way in one run of two.
