# 0241: Pools follow one log

**Problem.** All views shared one barrier. One costly view, or one slow worker, made every view late.

| option | outcome |
| --- | --- |
| A cluster for each purpose | Possible before. Producers must send everything twice, and the clusters' epochs can't be compared. |
| A barrier for each view on the same workers | Not built. The views would still share threads and memory, and a lost worker would stall all of them. |
| **Sets of workers that follow one log, each with its own members and checkpoints** | Chosen (`7a28d9e`, `e52f10e`, `40bb3b4`). |

A view at an epoch is a function of the log, so two pools give the same answer without talking to each other. Placement, recovery and admission
kept their code, and run once for each pool. Workers know almost nothing of pools.

- **A new pool starts from the default pool's checkpoint.** The input of keyed tables is not kept, so it can't start from the log. It costs a load of
  state that is dropped at once.
- **One build serves all pools.** A build's steps are in the log. A pool that has no part in one leaves them out. It is simple, but a stalled pool's
  build holds up other `CREATE` statements.
- **A move is two versions of the catalog**: one adds the new pool, and the other removes the old one once the build has ended. Any gateway can take the second step.

## Measurements

`scripts/bench-pools`: 1,200 views, 50,000 events a second for 20 s, 100 subscribers, and three workers in each pool. All processes were on one
machine, which had a load of 35 to 50 on 32 cores from other work. So the pools were not isolated in CPU or disk, and each line is a single run. Freshness is in ms.

| the measured views are in | what happens | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| `default` | there is no other pool | 137 | 214 | 245 |
| `default` | the other pool has a light view | 139 | 219 | 248 |
| `default` | the other pool loses a worker | 140 | 218 | 254 |
| `default` | the other pool can't keep up (in the second run it ended 17 s behind) | 145, 151 | 233, 268 | 323, 374 |
| `default` | a view of the other pool explodes | 145, 182 | 288, 584 | 394, 780 |
| `default` | one of its workers is killed | 152 | 276 | 338 |
| `default` | one of its workers is frozen | 152 | 1,305 | 1,509 |
| `default` | one of its workers runs a fifth of the time | 207 | 647 | 756 |
| both | nothing | 138 | 214 | 242 |
| both | a worker of `default` is killed | 168 | 283 | 337 |
| both | it runs a fifth of the time | 133 | 213 | 243 |
| both | it is frozen, before `c40c5a8` | 158 | 387 | 547 |
| both | it is frozen, since `c40c5a8` (three runs) | 123, 121, 148 | 207, 196, 244 | 249, 233, 278 |

## Wrong guesses

- We expected a second copy to hide a frozen worker by itself. But the frozen pool held producers back, so the healthy pool had nothing fresh to serve. Since
  `c40c5a8` producers keep the healthy pool's pace for up to 3 s.
- To let subscribers resume across a move, workers remembered a view's last stay in a pool. The audit moved views back and forth within a minute, and got
  snapshots. They now remember every recent stay (`a16b99f`).
- A pool that passes its `max_lag` starts again from the default pool's checkpoint, with its views stopped. We stopped only those that it had then. A view that
  had been dropped since that checkpoint was computed again without its state, and a reader who was behind got wrong rows. One simulator seed in 5,000 showed it.
