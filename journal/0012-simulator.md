# 0012: The simulator runs the shipped futures, and times them too

**Problem.** The protocol's bugs lie in orders of events that real processes meet rarely, and never twice.

**Decision.** Run the coordinator, the worker and the uplink as they ship, on one paused tokio thread, over a network and a
store in memory. Driving only their state machines would have left out the loops around them, where retries and
cancellation live. The engine is a model, so a seed takes about a third of a CPU-second and nothing needs Arrow. The price:
the real operators, delivery and TCP are not in it. Seeds below refer to the commits beside them, since a change to the
scenario reshuffles them.

## Storms
A seed picks up to 300 workers, a route, tiny or usual limits, and some of 16 kinds of fault, which overlap. Every delta and
snapshot is compared with a batch computation, every verdict with the epochs that the engines were given, and afterwards the
cluster must become whole, fresh and free of garbage by itself.

At 3fe3157 seeds 0 to 9,999 pass: 1.87M epochs, 2.24M batches and 7.04M readings, on up to 289 workers. Storms found two
bugs, both within the first 200 seeds: the shared vnode was saved by one worker and kept by another (b7898aa), and one damaged
read of the log ended a coordinator (e7995de). After one later change to builds (3ee6242), only seeds 0 to 1,499 were run
again, and pass.

## Planted bugs
`crates/sim/planted/run` applies each patch to a copy of the source. Of 400 seeds with four workers:

| bug | seeds that fail |
| --- | --- |
| the collector takes objects that a chain leads through | 318 |
| a retry in the same epoch counts twice | 144 |
| sealed time follows a new leader's clock backwards | 100 |
| a guest catches up across a rewritten chain | 17 |
| acknowledging before the entry is durable | 12 |
| a relay waits for a barrier that has no credit to come | 10 |
| the log names an object old enough to be collected | 7 |
| answering for a generation that has not begun here | 7 |
| trusting an entry in a retired block | 4 |

The guest's bug was missed at first, until some scenarios rewrote every chain at every checkpoint. Three more were missed and
are not in the folder: accepting a frame after a gap, accepting frames of an older generation, and keeping vnodes across a
missed checkpoint. By our reading a second defence masks each, but the simulator does not vouch for those three checks.

## Drills
We expected the storms to find most bugs. But they only ask for recovery once the faults have stopped, and the worse bugs were
faults that do not stop. A drill holds one fault for 30 s, sends a batch every 100 ms, and allows 5 s until it is published,
or 2 s for a planned change. These were the stalls that it found, in simulated seconds:

| fault | before | after | fix |
| --- | --- | --- | --- |
| a worker 50 times slow, whose hand-over waited for its backlog | 23.6 | 4.0 | 65a89de |
| a leader that hears but is not heard | 7.3 | 2.4 | 734819f |
| a worker behind a slow link | 20.8 | 4.4 | 734819f, f1d5b8e, b267a4a |
| a worker whose reads are all damaged | 32.1 | 3.6 | 56688a1 |
| a worker that can read but not write | 17.1 | 0.5 | e9980e0 |
| a restore that hangs while input is read ahead | 8.1 | 3.3 | fb3f9df |

Forty seeds of each drill, on 4 to 11 workers, at fb3f9df. The model computes in almost no time, so this is the protocol's
share of a stall: median and worst, in seconds.

| fault | of a worker | of the leader |
| --- | --- | --- |
| join, SIGTERM, drain | 0.2, 0.2 | |
| kill | 0.2, 0.4 | 1.6, 1.8 |
| restarting again and again | 0.3, 0.4 | 1.4, 2.2 |
| power loss | 1.1, 1.6 | 1.6, 1.9 |
| pause | 1.2, 1.5 | 1.6, 1.9 |
| partition | 1.1, 1.6 | 2.1, 2.5 |
| one-way partition | 1.6, 1.9 | 2.3, 2.8 |
| cut off from one worker | 3.1, 3.5 | 1.2, 3.7 |
| connections broken silently | 1.3, 2.7 | 1.2, 3.4 |
| slow processor | 0.3, 4.1 | |
| delayed messages | 1.1, **7.0** | |
| trouble with the store | 0.9, **5.8** | 0.4, 3.4 |

Two of those 1,040 seeds exceeded the limit. At a0fde91, reshuffled, one of seeds 10,000 to 11,039 did, and so did 6 of 480
seeds of only those two drills. The cause was common: a rule wanted three unbroken seconds of evidence, while several shorter
spells can hold up one batch. Quicker rules would also be quicker to act on noise, so 62500dd asks for other evidence instead:

| fault | seed | before | after | now |
| --- | --- | --- | --- | --- |
| store requests that take seconds | 10961 | 5.4 | 4.0 | overdue time adds up, for a member that is alone in having any |
| two reads in five are damaged | 15017 | 5.5 | at most 3.5 | a run of complaints survives a lull of a second |
| an erratic round trip | 13014 | 7.5 | 4.0 | 1.5 s is enough once results have stalled with nobody busy |

Adding up alone made seed 10935 worse, from 3.6 to 5.4: the worker came back uncured, with a clean record. So one that was put
out is allowed a quarter as much for a minute. On 600 seeds of the two drills that we had not looked at (26,014 and 26,015,
and every 26th after each), failures fell from 7 to 2, and the runs in which a worker was put out went from 305 to 303. Other
changes to the coordinator lie between those two builds. Real noise, such as a crowded machine's, is not in the simulator.

At 3fe3157 drills 10,000 to 11,039 all pass, and the worst stall is 4.6 s.

**Still failing** at 3fe3157, from those 600 (both pass since [0132](0132-what-is-waited-for.md)):
- 30902, 6.6 s. A worker's round trip is erratic, and it takes over seven seconds to be found slow.
- 27809, 5.2 s. Two in five of a worker's store requests hang. No checkpoint completes for some twenty seconds, so putting it
  out is followed by a long replay. By our reading every attempt of one upload hangs, which is not yet an error and does not
  count as a wait.
