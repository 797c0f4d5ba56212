# 0007: The admission window, and why 64 workers are not 16 times 4

**Problem.** On the BI mix, 64 workers made 3.9 times the rate of 4, and we wanted 8. We blamed unequal machines and keys, and
meant to build placement that follows load. First we logged every level of every epoch on 64 real workers.

They were 22% busy. The window of rows that may wait was the measured rate over the busiest worker's share, *in the last 200 ms*.
Among 64, somebody is always fully busy for a moment. So the window never grew, and sank to its floor; and the rate was that floor
over an epoch's latency. Epochs were also uneven: two large ones, a sliver, and a pause of 800 ms.

## What we tried
Single runs of about 30 s on shared machines, four workers to a machine of 8 cores. Thousands of events a second.

| | 4 workers | 64 workers | busiest of 64 over the mean |
| --- | --- | --- | --- |
| before (other machines, one worker each) | 343 | 1,321 | 2.12 |
| a smoothed share, full epochs of a quarter window, and hot keys spread wider ([0112](0112-cost-of-the-bi-mix.md)) | 293 | 1,524 | 1.56 |
| the same over the full mesh | | 1,530 | 1.32 |
| the same with a window of 1.6 s, for larger and cheaper epochs | 291 | 1,516 | 1.32 |
| the same from one sending machine, lest the senders' lockstep be the limit | | did not finish | |
| without checkpoints | | did not finish: admission stops after 15 s unsaved | |

The workers are now about half busy, and the rate is 1.5M whatever we do to routes and epochs. The store then takes 420 to 440 MiB a
second, nearly all of it checkpoints, since this mix keeps about 300 bytes for each event. A checkpoint took 2.3 to 3 s, and the
slowest read of an epoch often 300 to 800 ms behind it. So we think that this store is the limit, although the run that would have
proved it failed. An event also costs half as much again on 64 workers as on 4, since each gets smaller batches to shrink.

**Placement by load was not built.** At 1.3 to 1.6 times the mean, the busiest worker is not what limits the rate.

## The window's own history
Making the pipeline full showed that the window had been protected by its own faults. An independent flood test, with a view that
takes 13,000 to 35,000 rows a second, found acknowledgements 26 s ahead of the results. It took four attempts.

1. Epochs often finish in a bunch, long after the work on them began, and the last 400 ms then looked ten times faster than the
   workers were. Rows and busy time are now summed apart, and divided last.
2. The floor, 25,000 rows a member, was eight seconds of that view. It now holds only until the workers have been seen at their limit.
3. A new leader began from that floor again. Each epoch's entry now carries the window, and the window is measured at every
   finished epoch, so that the first guess could be halved.
4. The floor came back at once whenever the workers seemed idle, a sixfold jump. It now comes back step by step.

The test had failed one run in four before the last of these, and has passed five of five since, on a less crowded machine.

**Price.** A burst from idle is admitted more slowly. On a store with 100 ms writes, the first second of a run at 2M events/s took in
330,000 to 620,000 rows where it had taken 1M, and its worst freshness was 0.9 to 2.8 s instead of 0.6 (three runs against one, on a
noisy disk). Nothing tells a cheap row from a costly one before the first of them has been computed, and we chose the bound.
