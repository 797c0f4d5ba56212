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

## The question of run G4
G2's oracle kept the expired orders, by a fault of its own. Are the views right with a sound one, also through a kill, a leave and a join?
