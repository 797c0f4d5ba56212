# 5223: Short stages go first

## The problem
On 300 workers, 64% of the lateness of a stage's last member was another epoch's job ([5190](5190-where-the-time-goes-on-300-cores.md)). A worker of one thread can't interrupt a stage. But it can choose among those that could run, and it always took the oldest epoch's.
So a member that was behind put one long stage after another, while the others waited for a millisecond of its time in a later epoch.

## The options
We tried the orders in a model of one team. It has 14 stages in Courier's proportions, and 30% of the work comes in bursts with a Pareto distribution. A member's mean work is 150 ms an epoch. Each figure is the mean of four seeds.

| Order | 5 members, hops of 1 ms: % busy with 3 and 6 epochs in flight | Median lag at 71% load, ms | 30 members, hops of 10 ms: % busy | Median lag at 43% load, ms |
| --- | --- | --- | --- | --- |
| The oldest epoch first, as before | 66, 74 | 1,604 | 33, 44 | 2,683 |
| The shortest stage first, by its recent times on this member | 72, 82 | 994 | 42, 49 | 1,879 |
| **The same, if it is 1.5 times shorter for each epoch that it passes** | 70, 82 | 1,012 | 40, 48 | 1,922 |
| The same, at twice | 68, 80 | 1,062 | 38, 47 | 2,107 |
| The youngest epoch first | 73, 80 | 1,417 | 46, 60 | 2,263 |
| The oldest first, and no long stage begins while an older epoch is in its short last ones | 66, 76 | 1,379 | 34, 45 | 2,234 |

With the oldest first, three epochs in flight were worse than two. We had not expected that.

- *The youngest first* carries the most in a large team, because the epochs then move as one and their bursts average out. But it was the only order that made a moderate load later, by up to half in the slowest epochs.
- *Holding long stages back* took 15% to 20% off the lag of a moderate load, and added no capacity. It leaves a worker idle on a guess, and lost most of the gain when it was combined with the shortest first.

We took the third. Its factor keeps epochs of a few costly stages from finishing in a bunch. A lone member keeps the old order, since nobody waits for it, and so does one that is short of memory.

## Not built
Stages that are nearly empty still cost a barrier each. A member could pass an empty one without its engine, but only Courier's last two stages are empty on most members.
