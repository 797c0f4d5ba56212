# 0263: Placement follows load, and 64 workers are still not 16 times 4

**Problem.** On 300 workers the busiest had four times the mean load and three times the median's state, and a slower machine kept a whole share or lost it all.

**Options for the measure.** A probe of fixed work tells a slow machine from a hot vnode, but says how fast one loop runs, not the queries. Time on the clock needs no such distinction:
either way the worker should give up vnodes. Workers share out each operator call's time by its records' vnodes, and the leader spreads the rest evenly over a worker's vnodes.

**Options for the move.** *Swapping* vnodes keeps equal workers' counts equal, but can't make room beside a hot vnode, or halve a share. *Lowering a weight* gives up
arbitrary vnodes, perhaps the hot one, which only moves the trouble. So the leader chooses the vnodes, and then sets each weight in proportion to the worker's count. Placement by weight
then leaves everything where it is, and a later join or leave still moves only its own share. Only this was built.

**What we measured.** With exact costs, a machine of half the speed ends with 0.45 to 0.7 of a share, and a hot vnode alone on its worker. On 64 real workers we have no run with and
without. In runs of Courier with such moves, the busiest worker had 1.24 to 1.39 times the mean CPU. **Each move paused results**, for 0.8 s at 100,000 events a second and 2.4 to 3.0 s under
overload, much of which was the wait for the backlog. So moves that can wait are now put off while checkpoints take over 1.2 s, unless results are late anyway. That rule has not been measured by itself.
At `abf2f2c`, on other machines, three moves at 100,000 events a second left every second's p99 under 1.4 s.

## What limits 64 workers
One run each, with 8M Courier events offered at 400,000 a second to 64 one-thread workers on 16 machines.

| | events a second | µs an event | fullest worker's state over the mean |
| --- | --- | --- | --- |
| windows and hot keys over 128 vnodes | 239,000 | 121 | 1.47 |
| over 32 vnodes for each worker | 229,000 | 115 | 1.31 |
| the same, with slices of 1,024 rows and not 4,096 | 207,000 | 135 | 1.15 |

We had expected the wider spread to raise the rate, since a few workers held most of each window. It evened out the state and no more. We kept it because 128 vnodes can't
cover 300 workers. Smaller slices were no better, so readers keep 4,096 rows.

The workers are under half busy at this limit. An epoch has 15 stages, each of which waits for its slowest worker. And an event costs twice what it does on four workers, or
nearly five times at 100,000 events a second, because every worker runs the operators of all 1,200 views on a few rows each. A profile is flat: partial aggregates are 19%, their totals 15%, and the star join itself less.
The remedy must be in the plans: fewer stages, and small aggregates that meet on a few workers.
