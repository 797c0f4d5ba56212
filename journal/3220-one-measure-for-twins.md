# 3220: One measure makes twins and ends them

## The problem

Twins were made when the mean worker was under half busy, and ended when one member was over 90% busy. Both held at once on 24 workers at 160,000 events a second ([3170](3170-twenty-four-workers-on-idle-cores.md)).
Two other findings of that run seem to have the same cause. We read this from its timeline, and did not repeat it.

- **The 47 rebalances.** The status lists one for each worker that moves. Ending twins of 12, making them and ending them again is 48. We had suspected deals that chase noise.
- **The 1.7 s after a frozen worker's return.** That run's twins ended just then, 30 s after the kill, because the twin that had lost a worker never caught up. Its busy time could not show that it needed another.

## The decision

- **A replica's load is its busy time divided by its pace**, which is how many seconds of input it computes in a second. So a team that falls behind shows how many workers it needs, and one that catches up does not seem to need more. A strained team is dealt workers once that would have saved it 0.4 s.
- **The measure for twins is the busiest member's load.** Without twins it is forecast for the teams' sizes on the smaller side. Half as many workers count as 1.7 times as busy, where [3040](3040-twins.md) measured 1.3 to 1.5. Twins are made up to 80% and are strained from 90%. If they did not last, the next ones need a fifth less.
- **Strain ends twins after 2 to 20 s**, by how long they would take at their usual load to work off an outage of 8 s. Producers keep their backlog to themselves, so we found nothing but time that tells it from a flood. The price is that a real flood is held back for longer.
- **Where moves are costly, lateness ends twins soon only if the members are half busy on average.** On 300 workers a slow store had ended twins at 20% to 45%.

We did not keep twin B open while A takes its workers. They are 90% busy then, so loading A's vnodes would put B behind, and it could hide nothing.

## Figures

These are single runs of Courier on 24 workers and six cores of a crowded machine, without an oracle. A temporary change made each job sleep until it had taken several times its CPU time, so that each worker behaved as a slow core of its own.
The last two had the threshold of [3221](3221-costly-moves-take-turns.md) lowered to 100 and 40 MB.

| Load | Twins | Worst delay |
| --- | --- | --- |
| 12,000 a second at eight times: too much for twins | ended once, about 20 s after they fell behind | 5.7 s until then, and 18 s when a kill and a freeze met their ending |
| 8,000 at seven times: the busiest worker at 83% to 97% | lasted | 1.1 s through a kill, a freeze, a thaw (0.9 s) and a join; 5.4 s after the leader's death, when they were overloaded |
| 8,000 at five times, with 450 cheap views that mislead the first deal | lasted | 1.1 s before the first deal for load; 0.7 s through the same four faults; 0.9 s after the leader's death |

At first, lateness did not count while the pace was over 1. But at full speed the backlog swings between 1 and 2 s, so that held half of the time, and twins outlasted a flood of 42 s. Judging that over 10 s was not enough, probably because the two sides were dealt differently and so were held up by different teams. While moves are cheap, one strained team on each side now counts. The same flood then ended twins after 35 s, in one run on six crowded cores. Before all these changes a flood took 9 to 15 s on idle cores, so short runs at full speed are probably slower now.

## Views that are created one at a time

Courier's 1,200 `CREATE`s took 8 minutes on those 24 workers, from 0.16 s each at first to 0.65 s at the end, and 1.3 s at worst. With a pause after every hundredth, four of the five teams that were split off had the same tables and numbers of views as after one request.
The fifth went to `ratings` (110 views) in place of `payments` (172), since all five were taken by then. The workers stayed dealt by the shares at each split, 1/6/2/1/1/1, which only a load corrects.

## Open questions

- Twins have not run at 160,000 events a second on idle cores since.
- A twin that is far behind computes all the epochs that it was sent before it takes new workers. That took 12 s in the first run. It could step back instead.
- A leader with a bad way to the store still stalls results for over 5 s in 5 of 300 drills, and for 7.4 s at worst (`1000003991 --drill`). In all five, two fifths of its requests got status 503, and the standby took over only after 10 to 23 s. A retry is quick, so the reads probably seem sound, while the leader spaces its entries out as for a throttling store. Its complaint should count that spacing, without changing leaders when the store throttles everybody.
- Workers that seem slow by turns can still restart a large epoch. A move is now called off if its slow worker is well again, but we did not run that case.
