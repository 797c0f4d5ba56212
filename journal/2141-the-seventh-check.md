# 2141: The seventh check

A checker who had written none of the code repeated [the list of promises](../audit/promises/README.md) on `e426007a`, with the new seed 90127. **No run found a wrong answer, a lost or doubled row, or a message out of order.**
Each ran once. They shared four cores with each other, with the cases of [2140](2140-ten-caveats-that-are-bugs.md) and later with a compiler, at load averages of 25 to 120 on 32 cores.

| Checker | Result |
| --- | --- |
| `check.py` | All 38 scenarios passed. Three missed time limits, which it does not judge above a load of 30. |
| the outside checker's eight scenarios, on all 1,200 of Tidewater's views | All passed, within their time limits. Results took at most 0.6 s in a join, a leave or a crash, 1.5 s in a pause, and 2.0 s when every process was killed. |
| its `overload`, on all of Courier's views at 40,000 events a second | It ended after 2,680,000 events, and every `SELECT` and subscriber was right. **It failed on freshness.** |
| its `overload`, `crash`, `rebalance` and `slow` on Courier at 10,000 a second | Every answer was right, and no status named a stopped view. The first three passed. **`slow` failed on freshness.** |
| its `chaos` on Courier at 5,000 a second, with 64 MiB for each worker and the seed 11743 | It passed. Results took at most 3.7 s. |
| 14 PostgreSQL tools | All work. |
| 18 of the 19 earlier attacks | All are gone. `big_delete` and the stall `hot_edit` were not run, for lack of memory. **The stall `long_epochs` stood.** |
| the 39 statements that once had wrong answers, or set those up | 32 are as in PostgreSQL, six are refused, and `upper('ö')` is a listed difference. |
| the README's commands and both tutorials, at `129dbb13` | All worked as printed, from a fresh clone and for a user who is not root. The build took 41 minutes of CPU time. |

These are the missed limits. None was tried again on idle cores, so load is the likely cause, but not a proven one.

| Run | Load | What happened |
| --- | --- | --- |
| `slow_worker` | 80 | From 8 s in, results took 2.7 s and 4.1 s, where 2 s are allowed (P39). |
| `overload` | 81 | After the flood, results took 2.3 s (P36). One subscriber heard nothing for 5.3 s (P21). |
| `large_deltas` | 39 | A subscriber of three views that changed by 40 MB each heard nothing for 3.1 s, and later for 2.4 s (P21). |
| Courier's `slow` | 85 | The slow worker was relieved after 1.3 s. From 15 s in, results still took up to 2.6 s (P39). |
| `long_epochs` | 74 | Its worker must use 70% of a core, and got 54%. |
| Courier's `overload` at 40,000 | 45 to 104 | Outside the flood, results took up to 5.1 s (P36). At that rate Courier needs three cores of its own. In the flood, where the workers run a fortieth of the time, the backlog reached 22.6 s, which is the known issue `costly_epoch_outruns_results` (P29). |

## The changed tests

| Test | Verdict |
| --- | --- |
| `long_names.slt` now expects a table with another's cut name to be refused ([2120](2120-more-ways-in-which-a-cut-name-misled.md)). | Justified: PostgreSQL 15 refuses it too. The views' answers are still compared, and the case is still gone. |
| `copy_splits_or_skips_rows` no longer takes mixed line breaks for sound ([2022](2022-copy-took-a-stray-newline-for-a-row.md)). | Justified: PostgreSQL 15 refuses both mixtures, as text and as CSV. |
| `runaway_stops_slow_neighbour` can say that it could not run ([2102](2102-a-slow-neighbour-that-needed-the-whole-limit.md)). | As strict: with the same code, a stop at half of the limit still stands. |
| `takeover_stops_table` also compares the answer and the peak of memory. | Stricter. |
