# 5462: Releases are trained

**The problem.** The engine's profile is flat, so no change to one loop gains much ([5460](5460-leases-and-what-is-left-in-a-replay.md)). Profile-guided optimization helps all of them.

`scripts/build-trained` trains the whole program on a cluster of four processes. It runs both forms of Courier with seeds of its own, and Tidewater's core. The BI mix and TPC-DS are left out, so that they show what carries over.

## The gain

Both builds are of d3e48a0e, without link-time optimization and with 16 codegen units. They ran at the same time on the same cores of a busy machine, with `freshet bench --spawn --workers 2 --rate max --subscribers 0`. No answers were checked.

| Events a CPU-second of all nodes | Untrained | Trained | Gain |
| --- | ---: | ---: | ---: |
| Plain Courier, with other seeds for events and views | 9,648 | 10,760 | 11.5% |
| The BI mix, 4M events | 70,736 | 78,556 | 11.1% |
| The BI mix, 2M events | 86,712 | 88,773 | 2.4% |
| TPC-DS at scale 0.1 | 12,332 | 13,592 | 10.2% |

Each row is one run. The gain beside the link-time optimization of `shipped` was not measured. It does not count towards any comparison with equal build settings.

## What failed

The first script let `freshet bench --spawn` start the nodes. That kills them, so it kept their counters in mapped files. `llvm-profdata` refused all of those as truncated, probably because that mode writes no profiles of values.
The script now starts the nodes itself, and asks them to stop. The measured build was trained that way, but with the first script's counting binary, so the script has not yet run from end to end.

The training has no fault, so recovery is compiled as code that seldom runs. What that costs was not measured.
