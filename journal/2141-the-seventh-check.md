# 2141: The seventh check

A checker who had written none of the code repeated [the list of promises](../audit/promises/README.md) on `e426007a`, with the new seed 90127. **No run found a wrong answer, a lost or doubled row, or a message out of order.**
Each ran once. Two scenarios of `check.py`, one of the outside checker and the cases of [2140](2140-ten-caveats-that-are-bugs.md) shared four cores, at load averages of 25 to 120 on 32 cores.

| Checker | Result |
| --- | --- |
| `check.py` | All 38 scenarios passed. Three missed time limits, which it does not judge above a load of 30. |
| the outside checker's eight scenarios, on all 1,200 of Tidewater's views | All passed, within their time limits. Results took at most 0.6 s in a join, a leave or a crash, 1.5 s in a pause, and 2.0 s when every process was killed. |
| its `overload`, on all of Courier's views at 40,000 events a second | It ended after 2,680,000 events, and every `SELECT` and subscriber was right. **It failed on freshness.** |
| 14 PostgreSQL tools | All work. |

These are the missed limits:

| Run | Load | What happened |
| --- | --- | --- |
| `slow_worker` | 80 | From 8 s in, results took 2.7 s and 4.1 s, where 2 s are allowed (P39). |
| `overload` | 81 | After the flood, results took 2.3 s (P36). One subscriber heard nothing for 5.3 s (P21). |
| `large_deltas` | 39 | A subscriber of three views that changed by 40 MB each heard nothing for 3.1 s, and later for 2.4 s (P21). |
| Courier's `overload` | 45 to 104 | Outside the flood, results took up to 5.1 s (P36). At that rate Courier needs three cores of its own. In the flood, where the workers run a fortieth of the time, the backlog reached 22.6 s, which is the known issue `costly_epoch_outruns_results` (P29). |
