# Twenty-four workers were limited by ten epochs a second

## The problem

At full speed, 24 workers carried 2.1 times the Courier events of four. We expected stragglers, and looked for the slowest member of each stage.

## The engine is not the cause

`engine_cost` ran the same 800,000 events on four members with all views, and on four members for each of six teams. These are single runs, in CPU time, and the teams were divided by hand.

| | CPU-seconds | slowest members against the mean, summed over the stages |
| --- | --- | --- |
| one team, epochs of 40,000 | 27.8 | 1.12 |
| six teams, epochs of 100,000 | 21.5 | 1.08 to 1.24 |

That would allow over six times the rate.

## The interval is

At full speed the benchmark sends a step, waits for its acknowledgement, and sends the next. So does any producer with one batch in flight. Epochs were at least 100 ms apart above 20,000 rows a second, so a run of 600 steps took a minute on any cluster.
With only three views and steps of 6,666 events, four workers carried 64,500 events a second and were 9% busy. Without steps they carried 1,014,000.

An epoch is now sealed as soon as it has nine tenths of the rows that a whole interval brings, if those came early and the workers keep up. Every sixteenth epoch takes its whole interval, to measure that again. Even input gets no more epochs than before.

| three views, single runs on a busy machine | before | after |
| --- | --- | --- |
| steps of 6,666 | 64,500 | 111,600 |
| steps of 20,000 | at most 200,000, by the arithmetic | 311,900 |

We also considered trying a shorter interval, and keeping it if the rate rises. Under an even load each such trial would raise the fixed costs for seconds, which could end the twins.

## Smaller slices do not help

With 24 members in one team and epochs of 200,000 events, slices of 1,024 rows in place of 4,096 took an epoch's computing from 100 to 103 ms for the pings, and from 121 to 113 ms for the app events. The second run also had a tenth less CPU time in stages that slices do not touch, so both are noise.
Reading is only 5% to 8% of the work. Slices stay as they are.

What is uneven in so large a team is the owners' stage after the kernel, where the slowest member has three times the mean. One member spent 28 ms of each epoch on the totals of `release_health_1`, and the mean member 50 ms on everything.

## The pause at a change of the catalog

A profile of six `CREATE TABLE`s on 24 workers gave each worker about 28 ms of decoding and 11 ms of compiling for one change. The pauses of 0.5 to 1.3 s seen earlier were that, for 24 workers on four cores.
The stored catalog now has the views' queries and each team's plan as sections, and a worker decodes only its own plan. The same profile then gave 4 ms of decoding and 7 of compiling, on a machine that was less busy.

## Open questions

- 24 workers against four have not been measured since, for lack of idle cores.
- A round still takes about 50 ms here, of which a gateway lets a segment linger for up to 20, and the leader's tick adds up to 10.
- Every change of the catalog still compiles a team's whole circuit, even if its plan is the same.
