# 2207: The sixth check

It was of `a357581a`, with seed 74219. The checkers ran side by side on 32 cores, each once, and all time limits were judged. Six of those cores also compiled for some minutes.

| Checker | Result |
| --- | --- |
| `check.py` | All 38 scenarios passed. |
| the audit | All 65 scenarios passed. 2,667,305 answers were compared. |
| the outside checker's `chaos`, on Courier's 1,200 views at 10,000 events a second | It passed. Results took at most 1.9 s. |
| the same at 5,000 a second, with 64 MiB for each worker | **It failed.** With one worker left, no results came in 90 s. Every answer until then was right. |
| that run with its earlier seed, 11743 | It passed. |
| 14 PostgreSQL tools | All work. |
| the fuzzer's `queries`, from seed 74,219,000 | 41,195 queries gave no finding. |
| the simulator with `--mixed`, from seed 7,421,900 | 1,000 seeds passed. A first try at 3,000 was ended after four minutes, with no result. |

Two fixes of [long names](1915-a-subquery-took-one-long-name-for-another.md) came after `a357581a`. Only the last four runs had them.
