# 0400: Earlier benchmarks on one machine

This is the record of the benchmarks up to commit `c444caf`, with the comparisons between commits. [The benchmarks](../docs/explanation/benchmarks.md) have only the latest figures.

[Scale](../docs/explanation/scale.md) has many machines, overload, the soak and the cost of each mix. [Bench and check](../docs/how-to/bench-and-check.md)
defines the figures.

The machine is a virtual one with 32 AMD EPYC cores and 125 GiB, which ran only the cluster and its load; its host had other
tenants. The store is a local folder, with fsync. Settings are the defaults, input is Arrow, and the views are Tidewater's
1,200. Commits 61bd4a9 and bafd6a2 took turns three times, with seeds 7301 to 7303; the host was busy in the first round.
Earlier, 9d7769f took turns with [the baseline](0004-baseline.md), 466aec1, and Flink. Compare only within those groups.
Cells list all three runs in order. All 1,200 answers were right in every run that ended, but for the BI mix, which was not checked:
that takes a build with the batch engine.

    cargo build --release -p freshet      # target/release/freshet

## Real dashboards

[Courier](../workloads/courier) has 1,200 views as a company's staff and BI tool would write them. Commit 29569e8 took turns with
79394d8, which has [star joins](0170-star-joins.md), three times. The newer one was built with thin link-time optimization, as
releases now are. The four benchmarks ran at the same time, each with four one-thread workers on eight cores of its own. The seeds were new.

    workloads/courier/generate --seed 8101 --views-seed 8102 --events 2000000 --out a
    workloads/courier/generate --seed 8103 --views-seed 8104 --events 1000000 --rate 20000 --out b
    freshet bench --spawn --workload a --oracle workloads/oracle --verify-views 40 --rate max --step 50000 --subscribers 0
    freshet bench --spawn --workload b --oracle workloads/oracle --verify-views 40 --rate 20k --subscribers 1000
    freshet bench --spawn --mix bi --rate max --events 8M --subscribers 0 --seed 8105 --verify-views 0
    freshet bench --spawn --rate max --events 60M --subscribers 0 --seed 8106

| | commit | µs an event | thousand events a second | bytes of state an event | bytes written an event |
| --- | --- | --- | --- | --- | --- |
| Courier at full speed | 79394d8 | **64, 77, 78** | 66, 55, 53 | 1,062, 1,132, 1,089 | 894, 916, 933 |
| | 29569e8 | 161, 146, 156 | 25, 28, 26 | 2,088, 2,124, 2,716 | 2,217, 2,143, 2,081 |
| Courier at 20,000 a second | 79394d8 | **146, 169, 162** | 19.9, 19.8, 19.8 | 1,329, 1,331, 1,362 | 1,544, 1,543, 1,514 |
| | 29569e8 | 222, 222, 222 | 18.2, 18.5, 18.5 | 2,527, 2,478, 2,413 | 2,161, 2,457, 2,208 |
| the BI mix | 79394d8 | 12.0, 14.0, 13.7 | 362, 309, 310 | 513, 504, 507 | 280, 284, 279 |
| | 29569e8 | 15.1, 12.1, 13.8 | 284, 361, 312 | 510, 514, 534 | 308, 302, 303 |
| Tidewater | 79394d8 | 0.87, 0.92, 0.98 | 4,769, 4,406, 4,162 | 26, 27, 26 | 31, 32, 32 |
| | 29569e8 | 1.11, 0.84, 0.90 | 3,985, 5,063, 4,797 | 26, 25, 28 | 31, 31, 31 |

In every run, 40 of Courier's views and all of Tidewater's were checked and right. The BI mix was not checked.

**Courier costs half as much at full speed, and holds half the state. The goal was a fifth of each.** The BI mix and Tidewater have not
changed by more than the runs differ. These runs are short. Over longer ones the cost of an event still grows, because
edits of dimensions replay more facts. Four workers don't hold the 100,000 events a second that we aimed for: offered
50,000 for a minute, an earlier build took 43,000 to 44,000.

The sections below are older, unless they say otherwise.

## Cost

    freshet bench --spawn --rate max --subscribers 0 --events 60M      # 4 workers
    freshet bench --spawn --rate max --subscribers 0 --events 20M --format ndjson
    freshet bench --spawn --rate max --subscribers 0 --events 8M --mix bi

| | commit | thousand events a CPU-second | million events a second | state, GB | workers' peak, GB |
| --- | --- | --- | --- | --- | --- |
| standard | 61bd4a9 | **1,205, 1,361, 1,249** | 5.24, 5.99, 5.51 | 1.65, 1.52, 1.59 | 3.40, 3.70, 3.32 |
| | bafd6a2 | 1,024, 1,424, 1,375 | 4.39, 6.35, 6.20 | 1.92, 1.95, 1.96 | 3.65, 4.17, 3.85 |
| NDJSON | 61bd4a9 | **768, 858, 799** | 4.22, 4.56, 4.37 | 0.66, 0.76, 0.81 | 1.76, 1.80, 1.76 |
| | bafd6a2 | 782, 866, 830 | 4.18, 4.49, 4.41 | 1.11, 1.17, 1.21 | 2.19, 2.09, 2.16 |
| BI | 61bd4a9 | **87, 96, 92** | 0.39, 0.44, 0.42 | 4.35, 4.41, 4.30 | 6.80, 6.95, 6.60 |
| | bafd6a2 | 56, 74, 74 | 0.25, 0.32, 0.33 | 5.38, 5.76, 5.55 | 9.87, 12.88, 12.37 |

The BI mix does a quarter more with a CPU-second, and every mix holds less. **The standard mix may have slowed**: it did 4% and 9%
less in the two quiet rounds, though its median is within the older commit's range. The NDJSON run shared the machine with the
start of the BI run.

The comparison with the baseline and Flink is older. It used the first command, with 40M events.

| | thousand events a CPU-second | million events a second | memory at the peak, GiB |
| --- | --- | --- | --- |
| Freshet, 9d7769f | 1,355, 1,358, 1,253 | 5.76, 5.84, 5.27 | workers 2.8, 3.4, 2.8; gateway 0.3 at most |
| the baseline | 695, 937, 855 | 3.75, 4.75, 4.20 | workers 3.1, 3.5, 3.2; gateway 0.5 at most |
| Flink 2.3.0, warm | 67, 74, 67 | 0.74, 0.82, 0.74 | 22.2, 22.3, 22.5 |
| Flink 2.3.0, cold | 24, 23, 31 | 0.27, 0.26, 0.34 | 17.7, 17.8, 17.2 |

By the medians, a CPU-second did 1.6 times as much as in the baseline, and 20 times as much as in a warm Flink.

Flink's job is not the same work, so take that ratio as rough:
- It ran 10M of Tidewater's events, from CSV files to a sink that discards them. It stored no input and served no reads.
  In an earlier run on a shared machine, reading the CSV alone took about 2 of the 13 to 15 CPU-seconds that a million events cost.
- The 1,200 views were folded by hand, each family into one grouped query. That favours Flink: Freshet gets them as written.
- It had 12 cores, Java 17, a 24 GiB heap (which its memory mostly reflects), state on the heap, exactly-once checkpoints every
  10 s, 1 s mini-batches and two-phase aggregation. Warm is the second job in the same JVMs. Planning and deploying are not counted.
- Its answers were not checked in these runs, and its port and driver are not in this repository.

## Two million events a second

    freshet bench --spawn --rate 2M --duration 20s --workers 12 --gateways 2 --subscribers 1000

| | p50, ms | p99, ms | max, ms | thousand events a CPU-second |
| --- | --- | --- | --- | --- |
| 61bd4a9 | 164, 157, 159 | **254, 243, 252** | 476, 460, 485 | 510, 607, 570 |
| bafd6a2 | 164, 162, 158 | 257, 267, 239 | 375, 481, 371 | 500, 545, 560 |
| 9d7769f | 157, 161, 165 | 239, 252, 244 | 405, 482, 361 | 548, 518, 481 |
| the baseline | 175, 172, 182 | 272, 256, 326 | 347, 299, 505 | 383, 399, 340 |
| with 100 ms added to each store write: | | | | |
| 61bd4a9, for 10 s | –, 365, 365 | –, **647, 644** | –, 1,060, 1,056 | –, 605, 584 |
| bafd6a2, for 10 s | 368, 362, 361 | 448, 486, 446 | 522, 697, 618 | 528, 593, 585 |
| 9d7769f | 364, 376, 364 | 439, 470, 451 | 511, 777, 698 | 544, 461, 538 |

[`scripts/slow-fsync.c`](../scripts/slow-fsync.c) adds the delay. It shows twice in the median, since an event waits for its
segment and then for its log entry. On that slow store, two things have **got slower** since bafd6a2:
- The p99 is 200 ms higher. It is most likely the run's first second, in which admission now starts more carefully
  ([journal 0007](0007-the-window.md)).
- The whole command takes 34 s instead of 18. That fits 0.2 s more for each of the check's 1,200 `SELECT`s, 16 at a time: since
  e7a8c80 a query first has the coordinator confirm its catalog. The run marked – was cut off by its round's time limit.

## Faults near the peak
Each round measures the peak of eight workers, and then offers 80% of it.

    size="--spawn --workers 8 --gateways 2 --producers 4 --per-minute 5M"
    freshet bench $size --rate max --events 40M --subscribers 0
    freshet bench $size --rate RATE --duration 45s --subscribers 200 --faults 10s:kill:w2,16s:restart:w2,25s:slow:w4 --json faults.json

The peak's run lasts 4 s and ends with under a third of the state, so the share of what the workers can keep up is probably above 80%.
The slow worker runs at a fifth of its speed, for good. A fault is over once newly due events have a p99 under 2 s, and "never" means
not before the next fault or the end of the load.

| | 61bd4a9 | bafd6a2 | 9d7769f, at a lower rate |
| --- | --- | --- | --- |
| the peak, million events a second | 9.75, 10.09, 8.96 | 9.12, 10.16, 9.69 | not measured |
| offered | 7.80, 8.08, 7.16 | 7.30, 8.13, 7.75 | 5.33 |
| a worker is killed: worst freshness, s | **5.7, 2.7, 2.0** | 7.4, 4.2, 4.5 | 2.03, 1.96, 1.90 |
| seconds until it is over | **never**, 4, 0 | never, 4, 6 | 0, 0, 0 |
| it comes back: worst freshness, s | 6.6, 1.5, 0.6 | 6.5, 1.3, 2.4 | 0.62, 0.69, 0.61 |
| a worker slows: worst freshness, s | **12.2, 5.6, 5.4** | 17.2, 7.7, 10.0 | 5.41, 7.96, 5.75 |
| seconds until it is over | **never**, 8, 9 | never, never, 19 | 9, 12, 7 |

In the first round, on the busy host, neither commit got back under 2 s after the kill. [Scale](0401-earlier-runs-on-many-machines.md#faults-over-a-large-state)
has a kill and a pause at 3.8M events a second.

## Many subscribers
Commit ee57f1c, at 200,000 events a second, with a new seed for each round. The host was busy during the first round, most of all
in its larger runs. All answers were right, and nobody got a second snapshot.

    DURATION=45 scripts/bench-crowd
    DURATION=15 RUNS=steady GATEWAYS=7 scripts/bench-crowd 100000      # and 12 for 200000

| subscribers | gateways | p99, ms | worst, ms | gateway cores | kB each |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 4 | **501, 503, 502** | 613, 584, 595 | **2.9, 3.4, 3.1** | 16, 17, 17 |
| 40,000; 2% stop reading | 4 | 500, 499, 500 | 597, 591, 576 | 3.0, 3.3, 3.3 | 17, 17, 17 |
| the same, and a gateway is killed | 4 | 560, 546, 543 | 1,645, 1,647, 1,618 | 3.4, 3.3, 3.1 | 18, 18, 18 |
| 100,000 | 7 | 610, 565, 565 | 771, 644, 634 | 11.1, 7.6, 7.2 | 11, 11, 11 |
| 200,000 | 12 | 1,635, 580, 565 | 4,599, 756, 648 | 16.5, 16.2, 15.2 | 10, 9, 9 |

The killed gateway's 9,801 readers all resumed with deltas, the slowest after 1.5 s in each run. The memory is the gateways' whole.

Most of that p99 is pacing: a gateway sends 30,000 messages a second, so each of 10,000 subscribers gets one every 333 ms. With
`FRESHET_MESSAGE_RATE=50000` it was 371 to 375 ms, on 3.5 to 4.1 cores ([journal 0140](0140-a-line-instead-of-waves.md)).

In `scripts/bench-snapshots`, 20 clients at once take a view of 5M rows, which is 193 MiB of JSON for each.

| | seconds | the gateway grew by, MiB |
| --- | --- | --- |
| as a snapshot | 6.0, 4.7, 4.9 | 176, 174, 174 |
| by `SELECT *` | 4.5, 4.0, 3.7 | 151, 137, 181 |

## Live queries
40,000 subscribers on 4 gateways each have a JWT and a query of their own (an equality, a range, an order and a limit of 50), under a
policy. The view has 10M rows, of which 100,000 change a second, on 4 workers of one thread. Then come lookups on one gateway, and then a
gateway is killed.

    scripts/bench-live --phase 10s

These are three runs in a row on an otherwise idle machine, built without link-time optimization. In each, over 251,000 pages were checked and none was wrong.

| | three runs | goal |
| --- | --- | --- |
| freshness p99, ms | 446, 444, 444 | under 1,000 |
| gateway cores | 4.4, 4.3, 4.7 | at most 8 |
| a new query's first rows, p99, ms | 48, 48, 46 | 100 |
| the longest time without news after a gateway's death, s | 1.5, 1.5, 1.5 | 5 |
| lookups a second over HTTP, of 20,000 offered | 19,883, 19,999, 20,000 | 20,000 |
| their p99, ms | **78, 88, 74** | under 10 |
| lookups a second over PostgreSQL's protocol | 20,000 each time | 20,000 |
| their p99, ms | **104, 87, 84** | under 10 |
| freshness p99 during the lookups, ms | 465 to 491, and once in each run as late as 1,500 | no delay |

**The lookups' p99 misses its goal**, though the median is 2.3 ms. A worker answers lookups on the thread that computes its epochs, and only between
two steps, so a lookup waits for a step or a checkpoint that is under way.

Earlier builds also ran beside compilers and other clusters, at a load average of 60 to 90. No page was wrong there either, but freshness
had a p99 of 0.7 to 19.7 s, and subscribers waited up to 33 s after a gateway's death. Four runs gave up, because a new query got no rows within
10 s ([journal 0232](0232-live-queries.md)).

## Against the goals
| goal | outcome |
| --- | --- |
| 1M events a CPU-second with 4 workers | met, in runs of 11 s; 12 workers with 1,000 subscribers make only 0.5M to 0.6M |
| 400,000 with NDJSON | met, at about twice that |
| 125,000 with the BI mix, at no more than 8 times the standard mix's cost | **missed**: 87,000 to 96,000, and 14 times |
| 2M events a second with a p99 under 1 s, and under 2 s with slow store writes | met, in runs of 20 and 10 s; the store's reads were not slowed |
| at half the peak: at worst 5 s through a crash (aim: 2 s), and under 2 s within 15 s of a worker slowing | not run at exactly half. Met by 9d7769f at 5.33M a second, and at 80% of the peak in two runs of three, where crashes took 2.0 and 2.7 s; **on the busy host a crash took 5.7 s, and results fell up to 12 s behind and did not recover** |
| 4 GB over all workers after 60M events | met: 1.5 to 1.7 GB of state, in processes that peak at 3.3 to 3.7 GB |
| 40,000 subscribers on 4 gateway cores | met, on 2.9 to 3.4; 3.7 in a shorter run on a busy host |
