# 3170: Twenty-four workers on idle cores

A release build of `d16d33ca` ran Courier three times on an idle machine of 32 virtual cores, with new seeds. Twenty views of each run were compared with DuckDB, and all were right. No view was forked off.

## Full speed, over 16M events

| Workers | Thousand events a second | Times four workers | µs of CPU an event | Busy |
| --- | --- | --- | --- | --- |
| 4 | 108, 103, 97 | | 42, 45, 48 | 92% |
| 24 | 257, 274, 275 | 2.4, 2.7, 2.9 | 64, 62, 62 | 70% |
| 24, with `--no-twins` | 304, 306, 299 | 2.8, 3.0, 3.1 | 59, 56, 58 | 71% |

The target is 4.5 times. Journal 3041 had guessed that the benchmark's producer was the limit, but here it sent only three steps a second. An event costs 1.3 times as much on 24 workers, and the busiest of them has 1.3 times the mean.

## 160,000 events a second, for 70 s

One of 24 workers was killed after 30 s. Another was frozen after 50 s, for 7 s. There were 1,000 subscribers.

| | Run 1 | Run 2 | Run 3 | Target |
| --- | --- | --- | --- | --- |
| Twins at the faults | probably not | probably not | yes | |
| p99, s | 1.9 | 2.3 | 1.0 | 0.4 |
| The worst delay after the kill, s | 2.1 | 0.9 | 0.7 | 1 |
| after the freeze | 2.6 | 3.1 | 0.6 | 1 |
| after the thaw | 0.7 | 0.9 | 1.7 | 1 |
| µs of CPU an event | 89 | 90 | 118 | |
| Bytes written an event | 522 | 548 | 709 | 300 |

**Twins hide a fault, but at this load they do not last, and trying them does harm.** In the first two runs they ended, were made again 10 s later, and ended after 4 s more. Subscribers were 2.5 s behind then, without any fault.
Twins are made when the mean worker is under half busy, and end when one member is over 90% busy. With uneven members both hold at once.

## 20,000 events a second, without twins

An event cost 24 workers 204 to 206 µs, and four 107 to 129. That is 1.6 to 1.9 times, where 2 is allowed. The p99 was 0.2 s on 24.

## Open questions

- Twins should be made by the busiest member's load, and after a failure only once the load has fallen.
- Why does a frozen worker's return cost 1.7 s with twins?
