# 3310: Benchmarks before the first release

These runs stood in the manual until kernels, teams, steps and logs of joins had replaced much of the engine that they measured. They were made at different commits, so do not compare figures between sections.
[0400](0400-earlier-benchmarks.md) has still earlier runs, and [3311](3311-the-first-release-against-cells-and-early-epochs.md) the next ones.

The machine is a virtual one with 32 AMD EPYC cores and 125 GiB of memory. It ran only the cluster and its load, but its host had other tenants. The store is a local directory, with fsync. Unless a section says otherwise,
settings are the defaults, input is Arrow, and the views are Tidewater's 1,200. Each cell lists three runs, in order.

There are three workloads, each with 1,200 views:

- **Tidewater** is a freight company whose views have only a few shapes, and so share most of their work.
- **The BI mix** has over 500 shapes of view over the same events.
- **[Courier](../workloads/courier)** has views as a company's staff and its BI tool would write them, with many joins, edited dimensions and sliding windows. It is the most realistic, and by far the most expensive.

## What the corrections cost

These runs compare `c444caf` with `4cf69a98`, which has [the corrections](3312-changes-before-the-first-release.md#the-corrections-since-c444caf). The two builds took turns, and both had thin link-time optimization.
The four benchmarks ran at the same time, each with four one-thread workers on eight cores of its own, and `--worker-memory 7GiB`.

    workloads/courier/generate --seed 9201 --views-seed 81 --events 2000000 --out a
    workloads/courier/generate --seed 9202 --views-seed 82 --events 400000 --rate 10000 --out b
    freshet bench --spawn --rate max --events 60M --seed 9203
    freshet bench --spawn --rate 500k --duration 30s --seed 9204
    freshet bench --spawn --workload a --oracle workloads/oracle --verify-views 40 --rate max --step 50000
    freshet bench --spawn --workload b --oracle workloads/oracle --verify-views 40 --rate 10k --subscribers 1000

| Workload | Figure | `c444caf` | `4cf69a98` |
| --- | --- | --- | --- |
| Tidewater at full speed | CPU µs an event | 1.19, 0.92, 0.87 | 1.15, 1.06, 0.94 |
| | Bytes of state an event | 26, 26, 26 | 29, 28, 28 |
| Tidewater at 500,000 a second | CPU µs an event | 2.60, 2.45, 2.56 | 2.73, 2.56, 2.53 |
| | p99 freshness in ms | 300, 290, 257 | 293, 284, 281 |
| Courier at full speed | CPU µs an event | 80, 75, 66 | 72, 66, 62 |
| | Bytes of state an event | 1,018, 986, 1,045 | 799, 781, 798 |
| Courier at 10,000 a second | CPU µs an event | 271, 231, 209 | 214, 203, 194 |
| | p99 freshness in ms | 462, 478, 488 | 475, 488, 488 |

In every run, all of Tidewater's views and 40 of Courier's were checked, and were right. `c444caf` did not wedge in runs this short.
Tidewater's state has grown by about a tenth. Its median CPU time at full speed has grown by 15%. That is within the spread of the runs, but series with `e426007a` and `696b0915` showed 9% and 13%, so it is probably real. The later build also has improvements to the planner, which may hide a cost on Courier.

These runs have ample memory and a directory as their store. Two costs show only elsewhere. Workers that are short of memory [swap](1060-a-swap-file-that-is-verified.md), and Courier on workers of 64 MiB then takes about 1.7 times the CPU time.
In a bucket, each acknowledgement takes [more round trips](3312-changes-before-the-first-release.md#the-store), which we have not timed.

## Real dashboards

These runs are of commit `c61eba0`, built with thin link-time optimization as releases are. The four benchmarks ran at the same time, each with four one-thread workers on eight cores of its own, and `--worker-memory 7GiB`.

    workloads/courier/generate --seed 8101 --views-seed 61 --events 3000000 --out a
    workloads/courier/generate --seed 8102 --views-seed 62 --events 1200000 --rate 20000 --out b
    freshet bench --spawn --workload a --oracle workloads/oracle --verify-views 60 --rate max --step 50000
    freshet bench --spawn --workload b --oracle workloads/oracle --verify-views 60 --rate 20k --subscribers 1000
    freshet bench --spawn --mix bi --rate max --events 8M --seed 8103 --verify-views 0
    freshet bench --spawn --rate max --seed 8104

| Workload | CPU µs an event | Thousand events a second | Bytes of state an event | Bytes written an event |
| --- | --- | --- | --- | --- |
| Courier at full speed | 57, 63, 59 | 74, 66, 70 | 725, 777, 725 | 718, 733, 705 |
| Courier at 20,000 a second | 135, 149, 148 | 19.9, 19.9, 19.8 | 1,089, 1,109, 1,107 | 1,517, 1,530, 1,542 |
| The BI mix | 9.4, 10.3, 10.0 | 487, 439, 456 | 421, 379, 361 | 252, 259, 255 |
| Tidewater | 0.93, 0.99, 0.94 | 4,392, 4,324, 4,081 | 25, 26, 24 | 32, 32, 32 |

At 20,000 events a second, Courier's p99 freshness was 712, 751 and 747 ms. In every run, 60 of Courier's views and all of Tidewater's were checked, and were right. The BI mix was not checked in these runs.

**Courier and the BI mix miss their targets.** The goal was a fifth of the CPU time, the state and the bytes written of `29569e8`. Courier takes about 38%, 42% and 30% of them, and the BI mix 74%, 70% and 84%.
Four workers do not sustain the 100,000 Courier events a second that we aimed for. [Journal 0173](0173-a-flat-profile.md) has the comparison and the causes.

These runs are also short. In longer ones the cost of an event grows, because edits of dimensions replay more facts. At 8,000 events a second on a busy machine, Courier's p99 went from 0.5 s in the first minute to 1.8 s in the tenth
([journal 0172](0172-replans-that-pay.md)). After 50M events of the BI mix, one edit of the busiest dimension row takes about 42 CPU-seconds, where the goal was 2 s of freshness.

## TPC-DS

All 99 queries of [TPC-DS](../workloads/tpcds) run as standing views at the same time, over about 790,000 facts. These runs are of commit `a8b21c5`, built without link-time optimization.
Two one-thread workers shared two cores with the gateway and the load, and the machine was busy with other work. All 99 answers were right in every run.

    workloads/tpcds/generate --seed 7101 --out a
    workloads/tpcds/generate --seed 2 --keyed-facts --updates 0.05 --out b
    freshet bench --spawn --workers 2 --workload a --oracle workloads/oracle --rate max --step 20000 --subscribers 0

| Facts | Thousand events a CPU-second | Bytes of state an event | Bytes written an event |
| --- | --- | --- | --- |
| Append-only, with 1% updates of dimensions | 65.9, 64.9, 61.1 | 1,237, 1,200, 1,214 | 447, 447, 446 |
| Keyed, with 5% updates of all tables | 45.2, 43.5, 49.2 | 1,282, 1,286, 1,186 | 569, 581, 565 |

The state includes the dimensions, and the last seconds' changes, which are kept for undoing. Once the cluster was idle, the first workload held 967 bytes an event.
The target was half the CPU time and half the state of `29569e8`. With append-only facts that is met, for the state only just. **With keyed facts the CPU time misses it**, at 58%.
[Journal 0310](0310-lookups-before-other-joins.md) has the comparison.

## Sliding windows

These are single runs of 100 views of the BI mix on two workers, with and without windows of four lengths.

| Load | Without windows, CPU µs an event | With a window over a scalar subquery |
| --- | --- | --- |
| 30,000 events a second | 14.8 | 22.0 |
| Full speed | 4.4 | 14.6 |

**At full speed, windows miss their target** of 1.5 times the cost without. [Journal 0311](0311-spellings-of-a-window.md) has other kinds of bound, and the causes.

## Cost by input format

These runs are of commit `61bd4a9`, with four workers. The host was busy during the first run of each. All answers were right, except that the BI mix was not checked.

    freshet bench --spawn --rate max --subscribers 0 --events 60M
    freshet bench --spawn --rate max --subscribers 0 --events 20M --format ndjson
    freshet bench --spawn --rate max --subscribers 0 --events 8M --mix bi

| Workload | Thousand events a CPU-second | Million events a second | State, GB | Workers' peak memory, GB |
| --- | --- | --- | --- | --- |
| Tidewater as Arrow | 1,205, 1,361, 1,249 | 5.24, 5.99, 5.51 | 1.65, 1.52, 1.59 | 3.40, 3.70, 3.32 |
| Tidewater as NDJSON | 768, 858, 799 | 4.22, 4.56, 4.37 | 0.66, 0.76, 0.81 | 1.76, 1.80, 1.76 |
| The BI mix | 87, 96, 92 | 0.39, 0.44, 0.42 | 4.35, 4.41, 4.30 | 6.80, 6.95, 6.60 |

The NDJSON run shared the machine with the start of the BI run.

## Compared with Flink

Commit `9d7769f` was run alternately with Flink, using the first command above with 40M events.

| Engine | Thousand events a CPU-second | Million events a second | Peak memory, GiB |
| --- | --- | --- | --- |
| Freshet | 1,355, 1,358, 1,253 | 5.76, 5.84, 5.27 | workers 2.8, 3.4, 2.8; gateway 0.3 at most |
| Flink 2.3.0, warm | 67, 74, 67 | 0.74, 0.82, 0.74 | 22.2, 22.3, 22.5 |
| Flink 2.3.0, cold | 24, 23, 31 | 0.27, 0.26, 0.34 | 17.7, 17.8, 17.2 |

By the medians, Freshet did 20 times as much with a CPU-second as a warm Flink. The two did not do the same work, so take that ratio as rough:

- Flink ran 10M of Tidewater's events, from CSV files to a sink that discards them. It stored no input and served no reads. In an earlier run on a shared machine, reading the CSV alone took about 2 of the
  13 to 15 CPU-seconds that a million events cost it.
- For Flink, each family of views was rewritten by hand into one grouped query. That favours Flink, since Freshet gets all 1,200 views as they are written.
- Flink had 12 cores, Java 17, and a 24 GiB heap, which its memory figure mostly reflects. It kept its state on the heap, and used exactly-once checkpoints every 10 s, mini-batches of 1 s and two-phase aggregation.
  "Warm" is the second job in the same JVMs. Planning and deploying the job are not counted.
- Flink's answers were not checked in these runs, and its version of the workload is not in this repository.

## Freshness at two million events a second

These runs are of commit `61bd4a9`.

    freshet bench --spawn --rate 2M --duration 20s --workers 12 --gateways 2 --subscribers 1000

| Store | Median, ms | p99, ms | Worst, ms | Thousand events a CPU-second |
| --- | --- | --- | --- | --- |
| The local directory | 164, 157, 159 | 254, 243, 252 | 476, 460, 485 | 510, 607, 570 |
| With 100 ms added to each write, for 10 s | –, 365, 365 | –, 647, 644 | –, 1,060, 1,056 | –, 605, 584 |

[`scripts/slow-fsync.c`](../scripts/slow-fsync.c) adds the delay. It shows twice in the median, because an event waits first for its batch to be written and then for its log entry.
The run marked – was cut off by a time limit.

## Faults near the peak rate

Each run of commit `61bd4a9` measured the peak rate of eight workers, and then offered 80% of it while a worker was killed, restarted and slowed down.

    size="--spawn --workers 8 --gateways 2 --producers 4 --per-minute 5M"
    freshet bench $size --rate max --events 40M --subscribers 0
    freshet bench $size --rate RATE --duration 45s --subscribers 200 --faults 10s:kill:w2,16s:restart:w2,25s:slow:w4 --json faults.json

The run that measures the peak lasts only 4 s, and ends with under a third of the state. So the load was probably more than 80% of what the workers can sustain. The straggler runs at a fifth of its speed until the end.
The cluster has *recovered* once newly due events have a p99 under 2 s. "Never" means not before the next fault or the end of the load.

| Figure | Three runs |
| --- | --- |
| Peak rate, million events a second | 9.75, 10.09, 8.96 |
| Offered rate, million events a second | 7.80, 8.08, 7.16 |
| Worst freshness after a worker is killed, s | **5.7**, 2.7, 2.0 |
| Seconds until it has recovered | **never**, 4, 0 |
| Worst freshness after that worker returns, s | 6.6, 1.5, 0.6 |
| Worst freshness after a worker becomes a straggler, s | **12.2**, 5.6, 5.4 |
| Seconds until it has recovered | **never**, 8, 9 |

The host was busy during the first run, in which results never got back under 2 s after the kill. [The page on many machines](3321-runs-on-many-machines-before-the-first-release.md#faults-over-a-large-state) has a kill and a pause at a lower rate.

## Many subscribers

These runs are of commit `ee57f1c`, at 200,000 events a second. The host was busy during the first run of each, most of all in the larger ones. All answers were right, and no subscriber needed a second snapshot.

    DURATION=45 scripts/bench-crowd
    DURATION=15 RUNS=steady GATEWAYS=7 scripts/bench-crowd 100000      # and 12 gateways for 200000

| Subscribers | Gateways | p99, ms | Worst, ms | Gateway cores | Gateway memory a subscriber, kB |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 4 | 501, 503, 502 | 613, 584, 595 | 2.9, 3.4, 3.1 | 16, 17, 17 |
| 40,000, of which 2% stop reading | 4 | 500, 499, 500 | 597, 591, 576 | 3.0, 3.3, 3.3 | 17, 17, 17 |
| The same, and a gateway is killed | 4 | 560, 546, 543 | 1,645, 1,647, 1,618 | 3.4, 3.3, 3.1 | 18, 18, 18 |
| 100,000 | 7 | 610, 565, 565 | 771, 644, 634 | 11.1, 7.6, 7.2 | 11, 11, 11 |
| 200,000 | 12 | 1,635, 580, 565 | 4,599, 756, 648 | 16.5, 16.2, 15.2 | 10, 9, 9 |

The killed gateway's 9,801 subscribers all resumed with deltas, and the slowest took 1.5 s in each run. The last column is the gateways' whole memory, divided by the number of subscribers.

Most of the p99 comes from pacing. A gateway sends 30,000 messages a second, so each of its 10,000 subscribers gets one every 333 ms. With `FRESHET_MESSAGE_RATE=50000`, the p99 was 371 to 375 ms,
on 3.5 to 4.1 cores ([journal 0140](0140-a-line-instead-of-waves.md)).

In `scripts/bench-snapshots`, 20 clients at once read a view of 5M rows, which is 193 MiB of JSON for each of them.

| Read as | Seconds | Growth of the gateway's memory, MiB |
| --- | --- | --- |
| a snapshot | 6.0, 4.7, 4.9 | 176, 174, 174 |
| `SELECT *` | 4.5, 4.0, 3.7 | 151, 137, 181 |

## Live queries

40,000 subscribers on 4 gateways each have a JWT and a query of their own (an equality, a range, an order and a limit of 50), under a
policy. The view has 10M rows, of which 100,000 change a second, on 4 workers of one thread. Then come lookups on one gateway, and then a
gateway is killed.

    scripts/bench-live --phase 10s

These are three runs in a row of 0c7c3fa on an otherwise idle machine with 32 cores, built without link-time optimization. In each, over 247,000 pages were checked and none was wrong.

| | three runs | goal |
| --- | --- | --- |
| freshness p99, ms | 453, 449, 448 | under 1,000 |
| gateway cores | 4.5, 4.3, 4.6 | at most 8 |
| a new query's first rows, p99, ms | 34, 29, 35 | 100 |
| the longest time without news after a gateway's death, s | 1.4, 1.5, 1.5 | 5 |
| lookups a second, over HTTP and over PostgreSQL's protocol | 20,000 each time | 20,000 |
| their p99 over HTTP, ms | **12.0, 11.3**, 8.7 | under 10 |
| their p99 over PostgreSQL's protocol, ms | **10.2**, 8.7, 8.7 | under 10 |
| freshness p99 during the lookups, ms | 447 to 458 | no delay |

Three of the six measurements of lookups miss their goal, by up to 2 ms. The median is 2.3 ms. Each lookup goes to every worker and waits for the slowest,
on a gateway that also serves 10,000 subscribers. With cores that are shared with other work, the p99 was 33 to 77 ms ([journal 0236](0236-lookups-on-a-second-thread.md)).
The worst freshness in the last phase of lookups was 1.5 s in each run. That phase ends with the gateway's death, so its last events may have been counted in it.

## Against the goals

| Goal | Outcome |
| --- | --- |
| 1M events a CPU-second with 4 workers | Met, in runs of 11 s. With 12 workers and 1,000 subscribers, the figure is only 0.5M to 0.6M. |
| 400,000 events a CPU-second with NDJSON | Met, at about twice that. |
| 125,000 events a CPU-second with the BI mix, at no more than 8 times Tidewater's cost | **Missed**: 98,000 to 106,000, at 10 times the cost. |
| 2M events a second with a p99 under 1 s, and under 2 s with slow store writes | Met, in runs of 20 and 10 s. The store's reads were not slowed. |
| At half the peak rate: at worst 5 s through a crash (ideally 2 s), and back under 2 s within 15 s of a worker becoming a straggler | Not run at exactly half. Commit `9d7769f` met it at 5.33M events a second. At 80% of the peak it was met in two runs of three, in which crashes took 2.0 and 2.7 s. **On the busy host a crash took 5.7 s, and results fell up to 12 s behind and did not recover.** |
| At most 4 GB over all workers after 60M events | Met: 1.5 to 1.7 GB of state, in processes that peak at 3.3 to 3.7 GB. |
| 40,000 subscribers on 4 gateway cores | Met, on 2.9 to 3.4 cores. A shorter run on a busy host took 3.7. |

## State on disk

**Spilling keeps a cluster running and its answers right, but a workload that reads its old state becomes many times slower.** Size `--memory` for the keys that are in use, and let the disk hold the rest.
These runs had very small workers, used `--direct-io`, and were made once each with `scripts/bench-spilling`.

| | Measured | Goal |
| --- | --- | --- |
| Events a CPU-second where the state fits, against the version before spilling | Tidewater 92% at full speed and 88% paced | 90% |
| The same with state that would take about ten times `--memory`, against the run that fits | **Tidewater 4%, Courier 10%** | 50% and 30% |
| Nexmark q20 at a hundred times | **26%** | 70% |
| Worst freshness through a join, a kill and a leave, with state about the size of `--memory` and a store 30 ms away | 1.8 s | 2 s |
| The same at about ten times | **2.9 s for q20, 6 s for Tidewater near its peak rate, and 29 s for an overloaded Courier** | 2 s |
| A restart of everything over 53 GB of q20's state, with the disks kept | Caught up in 3.4 s | 10 s |
| The same with empty disks | **First results after 27 s** | 10 s |
| [An hour of Courier](0256-an-hour-of-courier-on-disk.md) at 1,500 events a second | Level memory and right answers, but **only 5.7 times `--memory`, and a p99 over 2 s from the ninth minute on, up to 125 s** | Ten times, and 2 s |
| Bytes written to the store for each byte changed | 2.9 to 4.3 | 5 |
| Bytes in the store for each live byte | 1.3 to 1.7 at the end of long runs, **and up to 2.8 before** | 2 |
| A process's peak beyond `--memory` | **Up to 216 MiB.** The heap's limit was lowered by 16 MiB afterwards, and two more runs stayed within 184. | 200 MiB |

## Following PostgreSQL

`scripts/bench-replication` measures replication with pgbench, into two workers and one gateway. These figures are from one run of 12 s for each load, on a machine whose 28 cores were busy with
other work, and with PostgreSQL's `fsync` off:

| Load | Rows a second | Median freshness | p99 freshness |
| --- | --- | --- | --- |
| the first copy, of 2,000,000 rows | 490,000 | | |
| pgbench's own transactions, as fast as 8 clients went | 32,600 | 168 ms | 235 ms |
| updates of 100 rows each, paced | 100,500 | 173 ms | 235 ms |
| the same, at a higher rate | 299,000 | 474 ms | 803 ms |

In a second run, with the machine three times as busy, the copy was half as fast, and the three p99 figures were 425, 295 and 896 ms.

## Nexmark

Each run sends 2 million events as Arrow to a new cluster with four workers of one thread, as fast as it takes them, with
durable acknowledgements and checkpoints and no subscribers. The CPU time is that of all its processes. In every run
the view's rows were compared with those of DataFusion's batch engine, and were right.

| query | rows in the view | events a CPU-second, three runs | state |
| --- | ---: | ---: | ---: |
| q0 | 1,840,000 | 167k / 311k / 320k | 675 MB |
| q1 | 1,840,000 | 231k / 297k / 348k | 488 MB |
| q2 | 14,407 | 701k / 926k / 1,048k | 1 MB |
| q3 | 12,374 | 542k / 580k / 1,056k | 6 MB |
| q4 | 5 | 355k / 450k / 615k | 110 MB |
| q5 | 119 | 265k / 328k / 367k | 117 MB |
| q6 | 111,934 | 371k / 384k / 469k | 154 MB |
| q7 | 21 | 411k / 474k / 563k | 171 MB |
| q8 | 16,839 | 689k / 765k / 1,042k | 14 MB |
| q9 | 111,934 | 127k / 144k / 147k | 896 MB |
| q11 | 39,928 | 215k / 218k / 260k | 208 MB |
| q15 | 1 | 502k / 601k / 800k | 45 MB |
| q16 | 10,004 | 181k / 243k / 261k | 413 MB |
| q17 | 119,958 | 507k / 835k / 895k | 57 MB |
| q18 | 586,180 | 200k / 218k / 238k | 601 MB |
| q19 | 883,005 | 103k / 106k / 125k | 785 MB |
| q20 | 359,443 | 121k / 130k / 202k | 1,070 MB |

These figures were measured at commit `dc3a1b5`, on a 32-core virtual machine that was shared and heavily overloaded (a load of 60 to over 100). That is
why runs of one query differ by up to a factor of two: take them as orders of magnitude.
