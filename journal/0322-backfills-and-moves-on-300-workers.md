# 0322: Rules for small clusters that did harm on 300 workers

The first runs of Courier on 300 workers failed for reasons that had nothing to do with their speed. Each was a rule that had been tuned on a few workers, where an idle
worker means spare capacity and an epoch takes 50 ms. On 300, the workers are a fifth busy at the limit, and an empty epoch takes 280 ms.

## A backfill that never ended
At 200,000 events a second, a replan began after about 8 s because no worker was busy. It had done 2% after 25 s, and results were 4 s late for the rest of the run.
- **Every epoch of a backfill waited for all earlier ones.** Only a step that reads state needs that, and the last one. The others now overlap like any input.
- **Steps shrank unless an epoch with one took under 400 ms**, which none did. They are now sized by the time that they add to an epoch. With these two changes, the next run's first
  backfill ended within a minute, and epochs took 0.6 to 1 s meanwhile.
- **The least step was 2,000 rows.** In a third run, at 300,000 a second, a machine failed during the backfill and the steps sank to that. It is one vnode, and so one worker.
  The backfill did 0.3% in 100 s, and results fell 20 s behind. The least step is now 250 rows for each worker.
- **A cluster whose epochs take over 300 ms now counts as busy**, and so waits four times as long before it replans. This avoids the problem more than it solves it:
  we have not seen a backfill end on 300 workers that were near their limit.

## Moves for load
With the workers a fifth busy and the busiest at 35 to 40%, vnodes were moved for load every 40 s. Each move made results about a second later. One was under way when a worker
became slow, which then took 5 s to be rid of. Time is now evened out only once some worker is half busy.

## Recovery
- A crash replays everything since the last checkpoint. On 300 workers those came every 2 s, to save requests. They now come every second up to 333 workers. That is 150 more writes a second.
- A worker that ran a fifth of the time measured as 3.3 to 3.4 times slower, just under the 3.5 at which it is relieved quickly. The limit is now 3, and it was found slow after 1.1 s where it had taken over 3.
- A healthy worker had been given up for waiting 3 s on an overloaded store. Once three machines have been served late within 30 s, the store is taken to be at fault, and a worker may wait 15 s.
  No healthy worker was given up in any run since, but the same overload was not repeated, so only a unit test shows the rule at work.

## Wrong guesses
- In the first run, hubs stood still for 200 to 470 ms about once a second, and we prepared to look for page faults. On the next set of machines no worker stood still for even 60 ms. The cause is unknown.
- We expected larger epochs to help a backlog drain. With epochs twice as large while batches waited, seven workers at 80% of their peak were no fresher through a kill: 1.9 and 2.0 s at worst, against 1.6 and 1.4 s,
  on other machines and so at other rates. It was not landed.
