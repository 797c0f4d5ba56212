# 5585: A test of the planner, of preloads and of resuming

This is an independent test of [5500](5500-narrow-teams-and-few-moves.md), of the decoding beside the lanes in [5393](5393-narrow-teams-on-300-cores.md), and of [5483](5483-a-vnode-returned-without-its-recent-changes.md). The machine had a load of 90 to 170 on 32 cores, so no time limit was judged. No answer was wrong.

## What was found and mended
| Fault | Cause | Fix |
| --- | --- | --- |
| A straggler that had got well stayed out for two minutes, or came back with two thirds of its share. At `d3e48a0e` it had all of it after 8 to 13 s. | Since the threads are shared, only tasks tell a process its speed, and a straggler has none. So it went on reporting its last, worst reading. This is probably what 5500 saw twice and could not prove. | The reading lapses after a second without a task. `stragglers.well_straggler_stays_out` shows it on real processes. |
| The status called that worker `joining`. | A worker without vnodes had the state of its seat in the first team, which was not the one that had put it out. | Any seat's verdict counts. The simulator counts verdicts by the status too, so its earlier counts may be too low. |
| Two of the 100 seeds of `--skew` moved vnodes to and from one worker without end. | A worker with few but large vnodes has little to do, so it was given more. Then it had the most state, and gave them up again. | A move to an underused worker is not made if the next would undo it. |
| In a lasting drill, two workers without the store were still members after 30 s. | They had needed nothing of the store until they succeeded their machine's other workers, and only then began their own 15 s of doubt. | Once a machine has such a verdict, its other workers get the short patience of 2 s, if another machine is served. |

## What held
The promise check's judge compared every message, and every event of a webhook and a Parquet sink, with SQLite.

- 20 workers, whose twins ended under a flood while 14 faults struck.
- 14 workers of 32 MiB that were killed down to one, as one team and as two.
- Joins, leaves and kills in the middle of moves, with twenty vnodes of several MiB, on workers of 1 GiB and of 64 MiB that spilled. No counter shows how many vnodes were decoded beside the lanes.
- Over 1,000 subscriptions that resumed while joiners were killed, paused or left within milliseconds of their first generation. **That test also passes without the fix of 5483**, so it says little of that kind of fault. Only a team with copies keeps the vnodes that leave, and only about 60 of those subscriptions had one. Reading `history/` showed no second instance.

## Tests that 5500 changed
The test of workers at half speed asked that four of them have under 3.4 shares together. They now have 3.6: two in a team with time to spare keep a whole share, and the others 0.75 and 0.85. The planner can't meet the old limit, since by design it moves nothing that saves no lag. The test's limit on the lag is twice as strict as it was.
The manual promised about half a share, which no run shows, and now says what happens.

Several unit tests of the planner got other loads or limits (9 workers for 10, 2 s for 1, 5 s for 4, a load of 2.6 for 3.0). They follow the new model of costs, and the first three are slightly weaker.
