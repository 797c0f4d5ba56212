# 2781: Small payloads go through hubs, and large ones past them

**Problem.** Up to 32 members sent a frame to every other in every stage, mostly just for the barrier. We profiled 24 real workers with Courier's 1,200 views, at 5,000 events in each epoch of a second. A worker sent 308 TCP segments in an epoch.

| Where its CPU time went | Share |
| --- | --- |
| The engine's thread, in a flat profile of operators with a few rows each | about 50% |
| The thread with the sockets | 34% |
| Measuring the state, twice a second | about 7% |
| The spin that detects a crowded machine | 6% |
| Threads that watch the resident memory | 2% |

**Options.** All figures are CPU time on four cores of a busy machine, and no oracle checked the answers. The routes that we had gave these, in one run each:

| 24 workers | µs an event | the sockets' thread, ms an epoch | segments | MB sent |
| --- | --- | --- | --- | --- |
| direct | 357 | 25.7 | 308 | 179 |
| grid | 318 | 17.6 | 111 | 300 |
| hubs | 322 | 14.4 | 55 | 416 |

Hubs save frames but send each byte over twice, so under load a small team would have to change its route, which starts a generation. Instead the choice is now made for each payload. One of 12 KiB or more goes directly, and a notice of one byte takes its place through the hubs, so that their barriers still say what to wait for. We estimated that size from about 50 µs for a frame and 3 ns for a relayed byte, and tried no other.

| 16 workers, 4,000 events an epoch, two runs each in turn | µs an event | the sockets' thread, ms an epoch | segments |
| --- | --- | --- | --- |
| before | 416, 438 | 30.2, 33.1 | 203 |
| hubs with shortcuts | 330, 326 | 17.5, 17.4 | 53 |

The second build also buffered its reads under TLS, checked its resident memory less often, and had smaller checkpoints. We did not measure those apart, so the first table is the better guide to the route alone: about 10%. On six workers, hubs alone took an event from 348 µs to 302.

**Decision.** A team of six or more uses hubs if its members share machines, since the added hops then stay within a machine. Shortcuts exist up to 64 members. Only the bytes that hubs would relay count towards a change of route. The first 16 stages now have equal reserves of credit, since Courier has 14.

With this and automatic teams, the load of the first table cost 24 workers 288 µs an event and four workers 128, in a build with less optimization. That is 2.25 times, where it had been 3.8 (357 and 95), and our aim is 2. Each figure is from one run.

**Price.** A barrier has two or three hops in place of one. We have not measured that latency on an idle machine, nor the route at full speed.

**A wrong guess.** To save polling for SIGTERM at every turn of the loop, a worker looked for it only at each tick. The saving was under 0.3%. A fault test that kills one worker 50 ms after it drains another then failed once, with a leave that was said to have moved half of all vnodes. We took the delay out, but have not shown that it was the cause.

## Open questions
- Most of what remains is the number of calls of operators, which only teams and small results on few vnodes lower.
- A reading of the meter walks all tables twice. Journals now know their sizes, which had been 2% of the profile.
- Each stage passes from the sockets' thread to the engine's and back.
- Slices of 1,024 rows would deal the input more evenly. In `engine_cost`, with six members and epochs of 40,000 events, they took an epoch's computing from 486 ms to 460, with the same digest and no more CPU time. That is one run each. Slices still have 4,096 rows, since a view's credit counts slices and the tests of stops were not run with smaller ones.
