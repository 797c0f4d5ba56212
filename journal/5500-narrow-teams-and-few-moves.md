# 5500: Narrow teams, and few moves

## The problem
On 300 cores the [planner](5240-one-planner-places-the-work.md) was one of the things that bound ([5191](5191-300-cores-with-shared-threads-and-the-planner.md)). The logs and statuses of those runs, and of three shorter ones, showed these causes.

| Seen | Cause |
| --- | --- |
| Twins lasted 30 to 50 s into an overload. | Three seconds into the load, the first row counts made a gateway split another team off. No choice was made while any team was unmeasured, and no team was measured while it moved. The averages also still held the idle time before the load. |
| An event cost 72 to 81 µs, against 45 in teams of 3 to 16. | Groups of three teams were 21 to 32 workers wide. |
| 13 workers went to a group, and 10 came back. | The forecast had the taker scale too well, and the donor meet no friction. |
| Moves of 3 to 20 of a worker's 190 vnodes, dozens of times. | Some member always has the most to do, and each replica summed up what moves would have saved in hindsight. |
| 33 to 66 verdicts of slowness, taken back after 5 s. | An epoch that is 0.5 s late shortened the patience to 0.8 s, and under overload one always is. Many verdicts were true, too: hosts withheld 60 to 80% of some machines' time, and those looked well once they idled. |

**Where a generation's time goes.** In 19 planned moves that fell into traced windows, the median member had nothing to compute for 0.1 to 0.95 s, and twice for over 2 s. That is the wait for the last member's checkpoint and for the log. Saving took it at most 0.11 s of computing, and the restart 0.01 to 0.3 s.
The waits of 4 to 9 s followed verdicts of slowness, which step back to the last checkpoint, at times twice to the same one. Or they were the backlog that a handover first lets its members finish. So we made moves rarer, and left the handover as it is.

**What width costs.** In run D two groups went from 17 and 28 workers to 29 and 15, and then to 19 and 25. The ratio of their CPU times an event followed the ratio of their widths to the powers 0.29 and 0.23. The model had guessed 0.15, and now has 0.3. A group that went from 16 workers to 32 gained nothing.

## The decisions
- **A worker serves one team**, unless the pool has under six workers for each team. New teams get workers by the roots of their guessed shares, since views say little: the orders had 32% of the views and 18% of the work, and the app events 16% and 33%.
- **A leap of the offered rate starts all measurements anew**, and for a minute the load is *young*. A deal that is light is then judged as if the pool were at its limit, and comes in the move that ends the twins. All twins end if producers wait for busy workers.
- **A twin that is giving way no longer sets the pace.** In the simulator, twin A otherwise fell ever further behind B, which kept its workers for 73 s.
- **A deal must pay in the worst case.** The taker pays for its width, up to no gain at 16 large workers. The donor gains nothing by being narrower, and meets the taker's friction. That replaces a doubt of twins, and half of that of deals.
- **A move within a team is put on trial.** Only what it would have saved in later reports counts, summed over all teams of a worker, and less if the busiest worker is mostly idle. A deal for the load also sets the weights by the speeds.
- **A move's pause is measured**, from the latest checkpoints. A verdict on speed waits for as long as two of those take.
- **A machine that its host starves stays out.** The sign is the stolen time in `/proc/stat`.
- **A pool under load splits another team off only if its first is the heaviest.** Gateways still make the teams, since only they can read a catalog.
- **All workers serve all teams only once a team can't have one**, and until each can have two.

## What we guessed wrongly
- *The stolen share of the wanted time shows a bad machine even while it idles.* It does, and it shows many good ones too. We replayed the rule on the machines' records of six runs, just after it had landed with a limit of 55%. It would have had up to 24 of 50 workers out. With 61%, and a quarter of all the machine's time, the most were 11, 3, 4, 5, 4 and 0. The replay does not know that a machine idles once it is out.
- *The simulator's large workers saturate at 13% because of bursts.* They ran one stage at a time, and its 64 producers could not even offer the load once epochs were 500 ms apart, so nothing seemed to be held back. They now run stages side by side, and a row costs more with the width to the power 0.35, which is on purpose not the planner's.
- *A checkpoint's time is the pause of a move.* Under overload it was 6 s, most of it backlog and competing epochs, and then no deal paid.
- *A young load should end all twins from a strain of 0.48.* A steady load at a fifth of the capacity lost them, and got them back over four minutes. Now it ends them all only if it will outgrow them.
- *A straggler should be well for as long as its return takes to pay.* On crowded cores one report in many is bad, and a worker that had got well was still out after a minute, in two runs of two. That time now counts from the verdict. The next run passed, but had twice the cores, so the cause is not proven.
- *The best deal is the one that saves the most.* It gave a team 17 workers in place of 9 for a tenth less strain. It now stops at four fifths of the best saving.

## What was measured
The table is simulated. Both columns have the new simulator, and the first has the coordinator of `1fd02cfa`. So the rows show the planner's changes together, and only the last two each show one by itself. Those two are of earlier states of this change.

    freshet-sim 11 --count 4 --costs --cores 300 --cores-per-worker 6 --twins --seconds 180 --rate 1300000 [--robbed-machines]

| Seeds 11 to 14 | Before | After |
| --- | --- | --- |
| Drifting machines: thousand events a second | 1,287, 1,268, 1,290, 1,259 | 1,272, 1,254, 1,283, 1,264 |
| The same: p99, s | 14.3, 10.5, 3.6, 6.0 | 5.0, 10.3, 6.2, 6.5 |
| The same: generations | 43, 36, 53, 51 | 15, 17, 15, 17 |
| The same: the workers' busy share, % | 47, 40, 48, 45 | 32, 31, 33, 32 |
| With five starved machines: thousand events a second | 952, 935, 899, 891 | 1,280, 1,267, 1,237, 1,231 |
| The same: p99, s | 48, 51, 54, 56 | 4.7, 4.7, 12.0, 9.8 |
| Seed 1 with five starved machines for two minutes, without and with the sign of stolen time: thousand events a second | 802 | 1,265 |
| 16 workers of six threads that are offered 700,000, seeds 21 and 22, as one team and as four: thousand events a second | 593, 560 | 690, 686 |

So without starved machines the lag is no better, with a third of the generations and two thirds of the CPU time. The simulator's costs of width and of starved machines are fitted to the real runs, and those rows show no more than that the planner acts on them. Its starved machines are also found before the load begins, and real ones only under it.
Twins ended 2.3 to 3.8 s into these loads in the runs that we read. A first model of width, which rose with its square, left one seed's overloaded team at 8 workers beside 14 that were half idle. The fourth power, with friction that eases as a busy team grows, took 0.6% more events in eight runs, which is within their scatter.

- **Offered 2M, 300 cores take 1.28 and 1.34M in four minutes**, at 29 to 30% useful work. Run E took 1.26M. **The aim of 65% within 1 s is missed**, and the workers are only a third busy.
- With a lasting fault of a machine each minute, four seeds held 900,000 a second with a p99 of 2.0 to 4.8 s. One seed on 1,002 cores held 2M with 2.1 s.
- 24 workers of one thread at a steady 80,000 had a p99 of at most 0.9 s in each of ten minutes. Twins ended in the first minute and in the seventh, as the state grew, and nothing else moved.
- 24 real workers on four crowded cores took 3,000 events a second for 270 s, with a p99 of 0.65 s and no verdict of slowness. Their twins ended while the views were made, and one team got twins again after a minute. Nothing else moved, and no answer was checked.

## What remains
- None of this has run on many machines, or on 24 idle cores. The power, the limit of width and the growth of a young load are fitted to few runs or guessed.
- A team that is bound by latency at 12 to 16 workers can only be helped by dividing its views. That costs 27 to 43% more CPU time, and while no worker uses over 3.2 of its 6 cores we estimate that it gains next to nothing at 300 cores. It would also need a split from another team than the first.
- A handover under load first waits for the checkpoint that is being written, and then for the backlog. So the first deal took effect 8 s after it was planned in the heaviest simulated team.
- Each seat of a worker still has a verdict of its own, and a new leader forgets which machines were starved.
