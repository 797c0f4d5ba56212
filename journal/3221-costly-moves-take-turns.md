# 3221: Costly moves take turns

## The problem

On 300 workers at 1M Courier events a second, results lagged 0.5 to 0.8 s while nothing moved. Nearly every delay of 2 to 8 s came from the leader's own moves.

- A deal changed all seven teams at once, although none was over 45% busy. Its reads swamped the store, so that every team waited 1 to 3 s for its input, for 30 to 60 s.
- At 400,000 a second, ten such moves drew a recovery out to 26 s. The next fault hit that team's other twin. All twins were then ended, 150 workers moved, and no input was taken for 95 s.
- Freed workers went to the teams one by one, so each machine served six teams. A new leader gave 61 workers to a team that needed three: those that it had not reached yet counted for no team, so the same team stayed the neediest.
- The epochs' interval jumped between 100 and 390 ms. Each replica made trials of its own, and the longest interval counted for all.

## The decision

Below 4 GiB of state, moves are as before. That figure is a guess: the harm was seen from about 20 GB on. Above it, these were the rules, until [5240](5240-one-planner-places-the-work.md) replaced them.

- **One early deal, and then only for need.** The first deal goes by the number of views, and gave 102 of 150 workers to a team that needed 19. At 400,000 a second, a deal at 22 GB took 3 to 6 s, and the next one took 20. No threshold in bytes tells them apart, since 1M a second reaches 22 GB within seconds. So a deal is early while the state is 1.5 times its average of the last 10 s.
- **Two replicas move at a time, and none during a recovery.** Preloads that are called off stop reading at once.
- **Workers that come together are dealt in runs**, and one that has never been fit has no lasting home.
- **Only the busiest team tries other intervals**, and a new leader goes on with the last one. Until its busiest member is 85% busy, that counts as at most 1.3 times the mean.

## What was run

On 24 workers with the threshold lowered, the early deal moved one side and then the other within 4 s ([3220](3220-one-measure-for-twins.md) has the delays). The later deals each moved one worker.
In the simulator, every move counts as costly in a third of the seeds with twins. Of 262 new seeds, one failed: its sides had such unequal memory that twin B could never be opened, and a worker stayed idle. Twins now go by the memory of the smaller side.
No change was measured by itself.

On 300 workers at 600,000 events a second, with other changes to loading, each side was dealt twice within 17 s and then never again. No fault ended the twins, and a machine's loss was recovered in 4 s.
**But we had guessed wrongly that a team at its limit is over 60% busy.** One of 35 workers was at its limit at 55%, since each stage waits for another member. Both its twins stayed 1 to 11 s behind for minutes, and got no workers.
A team that stays a second behind without catching up now counts as strained for deals, whatever its busy share. That change has not run on 300 workers.

## Open questions

- In that run, a twin that had been cut from 45 workers to 25 stayed 10 to 20 s behind for two minutes. We did not find out why.
- One side was dealt workers while a twin on the other was still behind after a crash, whose recovery had formally ended. It should wait for that too.
- Preloads still read as fast as they can.
- Twin B saves as often as twin A. Together they wrote 600 MB a second, against 350 without twins. Saving less often lengthens the replay after a fault, and we did not try it.
