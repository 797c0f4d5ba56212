# 2660: A review of restores, and the ninth check of the promises

**Problem.** Journals 2600 to 2602 changed what a restored cluster shows, how a backup keeps its objects, and who may join. Nobody but their author had tried them. The list of promises also lacked every feature since `ee39a249`.

## A fault test's timing had been changed
The simulator's stuck joiner had been given 150 ms in place of 100 ms before its store hangs. We looked at its state in the status, in the test's 24 runs.

| The store hangs after | The joiner | The test |
| --- | --- | --- |
| 60 ms | is never admitted in 6 runs | passes, and those 6 test nothing |
| 100 ms or 150 ms | is stuck in its join in all 24 | passes |
| 200 ms | is a member in 6 of the first 12 | fails in 4 of those 12, with stalls of 9 to 19 s |

So the change was needless. The test has its 100 ms again, and now asserts that the joiner is stuck in its join.
The last row is another drill, which no test has: **a member whose store hangs, beside a slow worker, stalls results for up to 20 s.** No answer was wrong. We have not mended it, nor tried it on `ee39a249`.

## What held
| Trial | Outcome |
| --- | --- |
| A restored cluster is read from before its first worker, by queries, lookups, `SUBSCRIBE`, polls and live queries. One pool lagged in the backup and gets its worker 12 s late, and a backfill was running. | Every answer had all 40,000 rows, also from a backup of format 2. |
| A view over a retention is stopped, backed up, restored and resumed. | It showed nothing until `RESUME`, and then all rows, also from format 2. |
| A backup is killed. | Its lease ended after 60 to 75 s. An empty draft of one may stay for an hour, and claims nothing. |
| A backup is paused for 210 s. | It moved on to a newer epoch, and could be restored. |
| Two backups go to one place at once, eight times. | All succeeded, and each result could be restored. |
| A copy of a store that has leases is restored. | The new store has none. |
| A gateway and a worker restart while another file fills the store's disk. | Both joined, and a `DROP` got in, since the store keeps room for its log. |
| A clone that can't be recognized runs beside the original, and takes its PostgreSQL slot. It also drops one followed table, and then the other. | The original lost no change. It was `degraded`, with a growing `source_lag_ms`, and caught up once it had the slot again. A dropped slot was named. But `problems` does not say who holds the slot. |

## What did not
On a store that is read-only, a restarted gateway of `ee39a249` served the last results. Now it can't be admitted, and it said only that it heard from no coordinator. It now names the store's trouble.
We did not build an admission for reading only, on proof of the last durable entry. It would need a second kind of challenge, and would gain only frozen results, which running gateways still serve and which one restarted worker takes away.

## The check
P93 to P111 are new, and five new scenarios check P93 to P100 and P102. Each of the five fails on `ee39a249`, though `stalled_source` does so only for want of the field.
On this build they passed with two seeds each, and `transactions` with three. Those three runs had 3,063 commits under 139 faults. Of 166 commits with an unknown outcome, 23 were applied, each of them whole.

All 38 older scenarios passed on `2b87fb10` with seed 1, under loads of up to 191 on 32 cores. Three missed time limits, which are not judged under such a load, so they ran again on `1c427df5` under a load of 19.
`slow_worker` and `overload` passed. **`large_deltas` broke P21**: a subscriber heard nothing for 2.1 s, where 2 s are allowed, during a crash with a message of 120 MB under way.
To see whether that is new, we ran it three more times on each of this build and `ee39a249`, and all six passed. Journals 1850 and 2141 have the same miss, and the checker counts a message only once all of it has arrived. It is not mended.
