# 0004: The baseline is 466aec1

**Problem.** A gain needs a fixed point to be measured from. Ours is 466aec1, the first commit that is complete and has
`freshet bench`.

**Measurement.** It took turns with 9d7769f, three times, each with its own binary and its own `freshet bench`, on an
otherwise idle virtual machine of 32 cores. All 1,200 answers were right in every run.

    freshet bench --spawn --rate max --events 40M --subscribers 0

| | 466aec1 | 9d7769f |
| --- | --- | --- |
| thousand events a CPU-second | 695, 937, 855 | 1,355, 1,358, 1,253 |
| million events a second | 3.75, 4.75, 4.20 | 5.76, 5.84, 5.27 |
| workers' CPU-seconds | 46.3, 35.0, 38.8 | 25.8, 25.6, 27.8 |
| gateway's CPU-seconds | 11.0, 7.5, 7.7 | 3.6, 3.7, 4.0 |
| workers' peak memory, GiB | 3.14, 3.47, 3.23 | 2.84, 3.37, 2.79 |
| written to the store, GiB | 1.43, 1.40, 1.42 | 1.13, 1.13, 1.11 |

    freshet bench --spawn --rate 2M --duration 20s --workers 12 --gateways 2 --subscribers 1000

| | 466aec1 | 9d7769f |
| --- | --- | --- |
| p50 freshness, ms | 175, 172, 182 | 157, 161, 165 |
| p99, ms | 272, 256, 326 | 239, 252, 244 |
| max, ms | 347, 299, 505 | 405, 482, 361 |
| thousand events a CPU-second | 383, 399, 340 | 548, 518, 481 |
| workers' peak memory, GiB | 4.62, 4.70, 4.69 | 2.94, 2.95, 2.95 |

**Reading.** By the medians, a CPU-second does 1.6 times as much at the peak rate, and 1.35 times as much at 2M a second.
Both gains are larger than the baseline's own spread. The gain in p99, 28 ms, is not, and the worst freshness is no better.
The load generator also changed between the commits; its CPU is not counted.

[The benchmarks](../docs/explanation/benchmarks.md) have the other runs of this series.
