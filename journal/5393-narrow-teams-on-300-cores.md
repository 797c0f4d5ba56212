# 5393: Narrow teams on 300 cores

## The question
After [5391](5391-which-guesses-bind-on-300-cores.md), a large worker serves one team, starved machines stay out, a process has one pool of threads, barriers are cheaper, and relays take the place of most checkpoints. Do 300 cores now hold a rate once facts leave the windows, with default settings, and are the answers right? What binds at 2M?

## Run G1
The build is `6a3a0de4`, with default settings, and the machines and the method are those of [5190](5190-where-the-time-goes-on-300-cores.md). It was offered 1M `--forever` events a second for eight minutes, with seed 8302 and 40,000 subscribers. It was made once.
**These machines were far more crowded than any before.** The median one lost a quarter of the CPU time that it asked for, against a twentieth in 5391, and the store's metadata server lost 60%. So the rates can't be compared with earlier runs.

**The rate was not held**, so no view was compared with DuckDB's. `freshet check` found no wrong row in 9,300 epochs, through 52 generations.

| | Minutes 1 and 2 | Minutes 7 and 8 |
| --- | --- | --- |
| Taken in a second | 860,000 | 140,000 in minute 7, and 510,000 in minute 8 |
| Workers' µs an event | 64 | 380 in minute 7 |
| Workers that were out for being starved | 5 | 9 |
| A typical epoch of the five quicker teams, ms | 270 to 630 | 260 to 330 |
| That of the slowest team; its slowest 1% | 1,050; 3,250 | 1,190; 3,380 |
| The median machine: user, kernel, idle and stolen, in % | 12, 7, 73, 6 | 12, 5, 78, 4 |

Narrow teams did what 5391 promised: most epochs took a third to a half of their earlier time, and an event cost a quarter less. No view was forked. But all teams wait for the slowest, and that was slow for two reasons.

1. **The planner left the pings' team at 105% to 145% of what it could carry for three minutes**, beside teams at 35% and 65%. Meanwhile it made seven moves of a few percent of one worker's vnodes, which paused a team for up to 3 s each.
2. **Loading one successor's copy kept a lane from all stages for up to 4.3 s.** That began whenever the order items' team had a new member, whose vnodes have long chains. It is the collapse of minute 7. Nobody had loaded vnodes of that size beside running epochs: at the target, even an ordinary one has 10 to 20 MB.

## Decoding beside the lanes
A vnode that is new to a worker, and only preloaded, is now decoded, netted and indexed on a thread of low priority. The engine then only takes in its finished tables. That serves successors' copies and planned moves alike. Later changes to a copy are still applied in the lane.

| Option | Verdict |
| --- | --- |
| Leave large vnodes packed. | Their owner's crash would cost those seconds, and at the target most vnodes are large. |
| Decode in the engine's job, but outside the lane. | Answers to gateways wait for that job, and no stage starts beside one that is half a second old. |
| **The loader has the engine's pure function run beside it.** | The engine decodes whatever comes unprepared, so the simulator needs no threads. |

## The question of run G2
With that, and a planner that deals sooner, do 300 cores hold 700,000 events a second, of which run D of 5191 took 510,000? Are the views equal to DuckDB's?

## Runs G2 and G3
The build is `4bcc126b` with the decoding above, without PGO, and the settings were the defaults. These were new machines, of which the median lost a thirtieth of the time that it asked for, and five lost over 30%. Each run was made once. The planner's later changes and the decoding were not timed apart.

**G2 took all 336M events of 700,000 a second in 489 s, where the schedule had 480.** It was falling behind in its last minute. Its seed was 8304.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median freshness, s | 1.0 | 0.75 | 0.78 | 0.75 | 0.92 | 1.2 | 1.3 | 2.4 |
| p99, s | 4.4 | 1.7 | 1.7 | 3.6 | 4.7 | 4.0 | 2.9 | 8.7 |

| | G2, minutes 2 to 4 | G2, minutes 7 and 8 | G3: 2M offered for two minutes, seed 8303 |
| --- | --- | --- | --- |
| Taken in a second | 700,000 | about 680,000 | **1,170,000** |
| Times as long as the limits of 5190 allow, 3.4M and 33M | 4.9 and 47 | 5.0 and 49 | 2.9 and 28 |
| Workers' µs an event | 117 | 151 | 70 |
| From one epoch to the next; writing its log entry, ms | 215; 69 | 447; 92 | 432; 52 |
| A typical epoch of the quickest and the slowest team, ms | 210; 350 | 420; 880 | 230; 1,230 |
| The median machine: user, kernel, idle and stolen, in % | 22, 7, 68, 1 | 28, 11, 59, 2 | 18, 10, 69, 2 |

In G2's last two minutes, members computed stages for 28% of their time, and loaded, saved or tidied for 11%. They waited for an epoch for 28%, for slower members for 21%, and for records for 11%.
The longest load in the sampled sixth of the time took 0.6 s, against 4.3 in G1. It had 47 generations, against 195 in run D. Its subscribers reconnected 19,594 times, always with deltas, and we did not find out why.

**G2's oracle said that 3 of 12 views were wrong.** All three read `orders`, and had fewer rows or lower counts than it expected. `scripts/full-run` turns `CREATE TABLE` into `CREATE TABLE IF NOT EXISTS`, and the oracle then missed the table's expiry, and kept every order. It now reads that form, and fails if it overlooks an expiry. G2's records were gone by then, so those three views remain unchecked.

## What stands in the way
1. **A team is at its limit when its workers use 2 to 3 of their six cores.** Its eleven to thirteen stages follow each other, and each waits for its slowest member. More members don't help beyond twelve, so the two heavy teams bind at 2M, while the others are a fifth busy. Dividing those two by views is the step that is left.
2. **Moves are the p99.** A planned one paused its team for up to 2 s in G2, and up to 4.6 s in G3. Seven of G2's nine moves for one worker's load shifted under 6% of its vnodes.
3. **Up to seven workers were out for being starved**, and their teams were not refilled at once.
4. **An event costs 151 µs once facts leave the windows.** That is all that the target allows, with no core ever idle. Kernels and readers are 40% of the engine's time, and no loop has over 2% ([5460](5460-leases-and-what-is-left-in-a-replay.md)).

## The question of run G4
G2's oracle kept the expired orders, by a fault of its own. Are the views right with a sound one, also through a kill, a leave and a join?

## Run G4
The build is `eb2d5d00`, without PGO, on new machines again. The median one lost an eighth of the time that it asked for, and ten lost over 30%. It was offered 600,000 events a second for seven minutes, with seed 8305, and was made once.

**It took all 252M events in 424 s, and all 24 sampled views equalled DuckDB's.** `freshet check` passed. The workers used 119 µs an event, and 509 bytes were written for each.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Median freshness, s | 1.1 | 0.91 | 1.1 | 1.1 | 1.3 | 1.6 | 4.4 |
| p99, s | 3.9 | 1.9 | 2.6 | 2.4 | 3.6 | 4.5 | 12 |

The worst freshness was 3.3 s in the minute after a kill, from which the team resumed at a relay. It was 6.2 s after a leave and 5.3 s after a join, which other moves overlapped. By the end, only 41 workers were members, and the run was falling behind.
