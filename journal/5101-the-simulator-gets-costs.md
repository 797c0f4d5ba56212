# 5101: The simulator gets costs

**The problem.** A simulated job took a random time whatever its rows, so no controller had ever met a load there. On 150 real workers, Courier saturated the cluster while the mean worker was under a third busy, and six minutes without a fault brought 26 verdicts of slowness and 49 generations. A planner needs that situation on demand.

**The choice.** `freshet-sim --costs` runs the real coordinators, workers, uplinks, feeds and organizer around an engine that computes nothing. `costs/workload.rs` has the model's figures, and `costs/processor.rs` those of the machines.

| Part | Model | Source |
| --- | --- | --- |
| An event | 31 µs, which grows by 85% as the state fills, and 10 µs to save its 460 bytes. | fitted; the bytes were measured |
| An epoch | 14 stages. It costs each member 3 ms, and its team's share of 20 ms for all views. | the code, and an earlier queueing model |
| Bursts | A third of the work falls on single vnodes, in pieces from 0.2 ms to 0.7 s with a heavy tail. | replays were a third of the CPU time; the sizes are fitted |
| The load | Seven tables. Each rate changes by up to a fifth every 15 s. | the measured teams; the shifts are a guess |
| A machine | Its speed drifts between a quarter and full, around 0.83 at the median. Its host takes the processor away for 6 ms at a time. | the measured stolen time; the 6 ms are fitted |
| A move | 12 µs for each kilobyte that is loaded, in one job for each vnode. | a guess |

## The fit
All rows are 150 one-thread workers on 25 machines, without twins, for six minutes. Each real row is one run.

| Offered 1M a second | Thousand events a second: minute 1, then minutes 2 to 6 | Mean busy, by minute | Verdicts of slowness | Generations |
| --- | --- | --- | --- | --- |
| Real | 826, then 397 to 550 | 24 to 30% | 26 | 49 |
| Seed 1 | 635, then 358 to 609 | 25 to 31% | 10 | 27 |
| Seed 2 | 606, then 368 to 569 | 24 to 31% | 14 | 28 |
| Seed 3 | 515, then 353 to 471 | 24 to 27% | 51 | 57 |

Offered 400,000, the real cluster held for five minutes, 20 to 28% busy and with a p99 of 2.1 to 2.7 s, and then fell 37 s behind. Seed 2 holds for two, 22% busy and with a p99 of 1.9 s, and is 35 s behind in the sixth. The real run had better machines, which the model does not have.

With `--steady`, seed 1 takes 987,000, 855,000 and 756,000 a second in its three minutes, and is still only a third busy. So in this model uneven machines cost about a third of the rate, and bursts behind barriers cause most of the idle time. No real run has checked that.

## What failed
- *The first guess* had stalls of 20 ms, and bursts of 1 ms and more from the start. It took only 269,000 of 400,000 events at 15% busy. Each of an epoch's 14 barriers waits for some member's stall, so the stalls' length matters as much as their sum.
- *State as a share of the offered load* made an overloaded run cheaper than one that kept up. It now follows the events that were taken, for each core.
- *Charging a job's cost to the next job* would have needed no change to the worker. But a stage's cost would then pass unseen while the member waits at the barrier. `Compute::poll_paid` holds a job's outcome back instead.
- *The real engine* was not tried at this size, since it would compute every row on one thread.

## What it leaves out
Payloads are empty, so routes and the network's bandwidth play no part. The store has a latency and no limit on its throughput, so moves are cheaper than the real one of 74 s. Nothing spills, no view is forked, and gateways have no subscribers. The first minute is slower than the real one. No answers are checked, which the other modes do. Nobody has shown that any placement reaches 65% of useful work in this model.

## Real time
These are CPU times of a build at `opt-level = 1` on a busy machine, with the cluster's start. On 150 workers the profile is flat, and lookups by name are its largest part.

| Cluster | CPU seconds for each second of load |
| --- | --- |
| 150 workers | 0.8 |
| 300 workers, with twins and faults | 1.9 |
| 167 workers of six cores, with faults | 1.0 |
| 1,000 workers, over only 30 s | 7.8 |
