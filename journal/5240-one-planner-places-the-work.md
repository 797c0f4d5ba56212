# 5240: One planner places the work

## The problem
The dealer, twinning, the gauge, turns, skew and the verdicts of slowness each had thresholds and doubling waits of their own, and undid each other's work. On 25 uneven machines, six minutes without a fault brought 26 verdicts of slowness and 49 generations. On 300 cores that were offered 2M events a second, twins outlasted four minutes in which half of the load was refused, one team then grew to 118 workers and got slower, and `workers_needed` fell to 26 as the cluster collapsed. The last commit with those controllers is 6e37a777.

## The decision
`planner::plan` is a pure function from a survey and the last layout to the next one. What can't wait is done at once: a new worker or team gets a home, an empty home gets workers, and twins end that are impossible. Everything else obeys one rule.

**A move is made once the lag that it would have saved exceeds the lag that it causes.** That is the ski-rental rule. The saved lag is summed over time and fades in three minutes. It replaces every patience, every cost class and the turns.

| Part | Model | Source |
| --- | --- | --- |
| Load | Busy cores at full speed, times the offered rows for each computed row (0.5 to 2), over 8 s. | |
| Strain | Load over cores, times the members to the power 0.32, plus friction. | 0.17 fits a slowest member 2.3 times the mean among 75 (journal 3240); 0.15 for fixed costs is a guess |
| Friction | Strain that a team shows by staying behind, and that the load does not explain. More members do not lower it. | below |
| Lag | None under a strain of 0.25, then a cubic up to 1 s at 1, and 20 s for each further 1. A pool has that of its worst team. | a guess |
| A move | 1 + T²/2 over the spare share, if a core loads for T seconds at 80 MB/s. | below |
| A twin | It is worth 0.25 s of lag. | chosen so that twins are made under a strain of 0.58, and end above 0.72 |

- **Large workers serve up to three teams**, and those teams form a *group* with the same workers. Each worker then has the same share of each, so a shift of load within a group needs no move. We first thought of dealing out thirds of workers, which needs a second kind of weight in every placement.
- **Speed is a weight.** `relieve` now evens out time by each member's measured speed, with costs that are scaled to full speed and outlast generations. So a slow machine and a hot vnode are one mechanism. A worker is put out only below a quarter of the usual speed, or if it is stopped for over 60% of the time, since it then holds up each barrier whatever it owns.
- **Twins are made for each group**, the lightest first, from what leaves all teams under the strain of 0.58.

## What we guessed wrongly
- *A move's cost was linear in its bytes.* On 24 simulated workers at 160,000 events a second, the end of three twins came with a deal, which took 10 s. Its backlog looked like load, and four more deals followed: the p99 was 17 s, against 1.7 s before the planner. A team gets little done while its members load, so the cost is quadratic. Nothing is measured during a move, no deal counts its savings until as long again has passed, and the end of twins brings no deal with it. The same seed's minutes then had a p99 of 3.3, 0.8, 1.5, 1.1, 1.9 and 10.5 s. The last was a deal near the limit, which led to the factor for the spare share.
- *The speed of loading can be learned from earlier moves.* Those of a young cluster load next to nothing and still take seconds, so the speed seemed a fraction of the real one. No deal paid any more, and one seed stayed 4 s behind with four workers in each team. Being stuck is worse than moving too soon, so the speed is a constant.
- *Friction was a factor on the load.* A team whose bursts kept it behind at 15% busy went from 11 large workers to 22, loaded 25 GiB, and was no faster. The real run's team of 118 was the same mistake. Friction is now a term that more members leave alone.
- *An idle worker's report says how fast it is.* It repeats its last job, which may have met a stall. Idle workers were found to run at a quarter of their speed, and lost vnodes. A bad report now counts by how busy the worker was.
- *A vnode that was hot will be hot.* On 24 real workers, six moves in a minute took 2 to 51 vnodes each, after bursts that had already ended, and each cost 1.5 to 5 s. The strain already allows for a busiest member at 1.2 times the mean, so only what lies beyond that is now counted as saved. The fixed cost of a move also rises with the strain.
- *A large worker's busy share counts for all its threads.* It is the time in which any of them computes. Workers now report their busy threads too.
- *A new leader sees its pool.* At its first plan no worker has called yet, so it would have formed other groups and moved most workers. The survey now has the members of the log.
- *Spreading teams changes no verdict.* A machine that damages what it reads now has workers in many teams, which find the damage at different times. Only the first were blamed, and the others stopped their teams for good. The same machine may now be blamed again.
- *The twentieth worker could become the twin by itself*, so that no vnode of twin A moves. But the next joiner would then take half of twin B's vnodes. Making twins or teams can't be kept within one worker's share. So it is a move of its own: joiners count for it after five minutes, or once they are a quarter of the pool, and a pool that shrinks keeps both down to ten workers. That spares a pool whose size swings about twenty, and only postpones the move for one that stays.

## What was measured
No run had a quiet machine, and the epochs' pacing changed at the same time, so no row shows the planner's gain by itself. Each simulated row is of seeds 1 to 3, unless it says otherwise.

| Simulated | Before | With the planner |
| --- | --- | --- |
| 150 one-thread workers on drifting machines, 400,000 events a second for 5 minutes: verdicts of slowness | 9, 4, 23 | 0, 0, 0 |
| The same: median lag, s | 2.4, 4.2, 11.4 | 1.2, 1.1, 4.8 |
| The same: p99, s | 18, 22, 46 | 17, 14, 24 |
| The same: generations | 28, 14, 25 | 71, 92, 111 |
| 24 even workers with twins allowed, a steady 160,000 a second for 6 minutes: p99, s | 1.7, 33, 1.6 | 3.5, 3.8, 3.6 |
| The same: median lag, s | 0.6, 9.7, 0.6 | 0.4, 0.4, 0.4 |
| 24 workers at 150,000 a second, four at half speed and one at a fifth, seed 1: p99 in each minute, s | not run | 2.7, 0.8, 1.0 |

The first four rows are of the first version, before all the corrections above. On 24 workers, the planner makes twins while the average of a load that has just begun is still low, and ends them half a minute later. That is probably why two of its seeds are worse than before.

**The simulator's large workers reach their limit at 13% busy, whatever the layout.** Fifty workers of six threads fell behind at 600,000 events a second in the third minute, with one team for each worker and with three. The first moved 24 workers and loaded 27 GiB on the way, and the second moved none and loaded 2.5. By estimate, bursts of over 20 ms on a single vnode keep the largest team waiting for over half of its time, and more members do not shorten them. So the aim of 65% useful work can't be met by placement in this model.

A plan that weighs moves took up to 19 ms for 300 workers and 77 ms for 1,000, on a machine with a load of over 100. It runs twice a second, in the leader's own thread.

## What remains
- Nothing has run on 24 idle cores or on many machines. The constants of the model are guesses that one simulator has checked.
- Teams of a few one-thread workers can't be evened out more finely than by whole workers. On 24 such workers, members had no epoch to work on for a quarter of their time.
- The gateways still decide which teams exist. They scale their guesses by each team's measured load, but do not know what a table costs within a team.
- The decisions in the status are lost with the leader.
