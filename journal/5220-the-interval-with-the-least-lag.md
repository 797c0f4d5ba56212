# 5220: The epochs' interval is the one with the least lag

## The problem
[0262](0262-epochs-that-lengthen.md) tried a longer interval for two seconds, and kept it if a row cost 12% less. A handover restarted the trial, another team could take the lead in the middle of it, and each failure doubled the wait.
So a cluster that was minutes behind had an interval of 100 ms. Five saturated workers on plain Courier went back and forth between 100 and 320 ms for half a minute.

## The design
`seal/pacing.rs` is one pure function from each team's costs to an interval. For an interval T, an epoch's work is `fixed + rows × T`, and the lag is `T + idle path + unevenness × work / (1 − work / T)`.
It takes the T at which the worst team lags least, and the longest if some team can't keep up at any. Rows that wait count as load, as if they had to be worked off in three seconds.
That last term is what catches a large team, which is at its limit while its busiest member is half idle.

`seal/epoch_costs.rs` measures the terms. The unevenness is chosen so that the model gives the latency that was just seen, which makes most errors of the model cancel.

- **The costs are shares of time, and not times for a row.** After a lone write, the time for a row is that of a whole epoch. A first design multiplied that by the offered rate, which would have given one ordinary batch the longest interval.
- **The fixed share is learnt only when epochs change in size.** 0262 rejected a regression, since a paced load's epochs are all alike. This one is on the differences between periods, so equal epochs teach it nothing and leave the last estimate alone.
  It starts at 40%. In the engine alone, epochs four times as long cost 16% to 33% less, which is a fixed share of 21% to 44%, and barriers come on top.

Ten constants, the trials, the leading team and the inherited interval are gone. Six constants have come.

## What it gains
These ran on a quiet machine of 32 cores, with 24 workers of one thread and no twins. Each figure is one run, and the answers were not checked. The first column has `--epoch-interval-max 100ms`, which is what the old controller mostly chose.

| | A fixed 100 ms | The new function |
| --- | --- | --- |
| `--forever`, 400,000 events a second offered for 35 s: taken a second | 338,000 | 392,000, which is all |
| Its CPU time an event, µs | 51.6 | 42.6 |
| `--forever` at 180,000 a second for 3,200 subscribers: p50 and p99, ms | 233, 466 | 214, 407 |
| Its interval, ms | 100 | 100 to 104 |
| Plain Courier at full speed, events a second | 329,000 | **307,000** |

**The last row was a loss.** At full speed the producers wait for each acknowledgement, so a longer interval brings no more rows. `seal/rounds.rs` seals their epochs early, but let every sixteenth take the whole interval, which was now 500 ms.
A lengthened interval now ends once no batch has come for a third of it.

## Long epochs need more in flight
We expected the longest interval to raise the simulator's peak too. It did nothing, and a longest interval of a second did nothing either. Admission was the limit:

- An epoch was full with 1.25 intervals of the *busiest worker's* time. In a team that is half idle, that is 1.25 s of rows, and only two such epochs fit into the three seconds that may wait.
- Acknowledgements were withheld while more than one epoch was ahead ([1521](1521-acknowledgements-keep-the-workers-pace.md)). Two epochs in flight keep two busy workers busy, but not fifty.

An epoch is now sized by the rate that was seen, and up to five may be ahead as far as the workers wait and epochs do overlap. Fully busy workers get what they got before.

| `freshet-sim 1 --costs --steady --seconds 60`, thousand events a second | 150 cores, 2M offered | 24 cores, 600,000 offered |
| --- | --- | --- |
| Before | 1,293 | 352 |
| The new interval alone | 1,273 | 341 |
| With a longest interval of 1 s | 1,296 | 342 |
| **With more epochs in flight** | 1,430 | 339 |
| With five in flight, whatever the workers' load | 1,525 | 340 |

The last row was not taken, since it triples the lag of an overloaded small cluster for nothing. On 24 cores the limit is the busiest team, which is never idle. The simulator's rows do not get cheaper in larger epochs, as real ones do.

## Not done
- The rate that producers *would* send can't be seen while they are held back. `seal/offered.rs` gives what arrives, what waits and for how long.
- Each team could compute several epochs as one, and so have an interval of its own. `may_skip` forbids that over a retention.
