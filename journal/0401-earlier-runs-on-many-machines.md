# 0401: Earlier runs on many machines

This is the record of the runs up to commit `c444caf`, with the comparisons between commits. [The page on many machines](3321-runs-on-many-machines-before-the-first-release.md) has only the latest figures.

All of this ran on virtual machines of a shared cloud, with 4 GiB a core, joined by tunnels that use the machines' own cores.
Their speeds differ by a factor of two or more, and now and then one freezes for a second. The store was SeaweedFS 4.48 with
fsync on and one copy, on machines of 4 cores: one for its metadata and eleven for data. Settings are the defaults unless stated.
Each figure is of one run. [Benchmarks](../docs/explanation/benchmarks.md) has those for one machine, and [bench-and-check](../docs/how-to/bench-and-check.md) the tools.

## Courier
[`scripts/full-run`](../scripts/full-run) has every step of a run of [Courier](../workloads/courier) on many machines: the store, the events, the cluster, the load with
`freshet check` beside it, the faults, and the report, with 240 views checked against DuckDB. Each step is run on all machines at once.

    export STORE_HOSTS=.. COORDINATOR_HOSTS=.. GATEWAY_HOSTS=.. WORKER_HOSTS=.. LOAD_HOSTS=.. ORACLE_HOSTS=.. SCRATCH_DIR=.. RESULTS_DIR=..
    export RATE=100000 DURATION_S=200 SUBSCRIBERS=8500 WORKERS_PER_HOST=4
    scripts/full-run store       # then generate, start, load, the faults, report and stop
    scripts/plot RESULTS_DIR/run/report.json out.png "Title"

These runs had 64 one-thread workers on 16 machines of 5 cores, two gateways, and seven machines for the store, soon after the star join was added.
**Courier does not scale as Tidewater does**, and [journal 0263](0263-placement-by-load.md) says why.

| run | taken, a second | freshness p50 / p99 | µs an event | answers |
| --- | --- | --- | --- | --- |
| Courier, 4 workers on one machine, overloaded | 61,000 | | 60 | not checked |
| Courier, 400,000 offered for 20 s | 229,000 | | 115 | not checked |
| Courier, 400,000 offered for 50 s, 8,500 subscribers | 191,000 | 20 s / 54 s | 143 | 239 views, right |
| Courier at 100,000, 8,500 subscribers: the first minute | all | 1.2 s / 3.0 s | | |
| the same over 200 s, with eight faults 11 to 28 s apart | 89,000 | 3.1 s / 36 s | 287 | 239 views, right; `freshet check` passed |
| Tidewater at 430,000, 8,500 subscribers, for 40 s | all | 0.30 s / 0.43 s | 22 | all, right |
| *At commit `abf2f2c`, on another set of machines:* | | | | |
| Courier, 400,000 offered for 20 s, 300 subscribers | 341,000 | 2.2 s / 4.6 s | 102 | not checked |
| Courier at 100,000, 300 subscribers, for 36 s | all | 0.51 s / 0.98 s | 249 | not checked |

We do not know how much of that gain is the commit's and how much the machines'. The plot and the faults are of the earlier commit.

![Freshness of Courier on 64 workers](../docs/images/courier-64-workers.png)

The worst freshness was 3.7 s through a leave, 7.0 s through a join, 10.1 s through a kill and 9.5 s with a slow worker. After a machine lost power, and
another was cut off 19 s later, the cluster did not catch up before the run ended. The store was overloaded then, and one healthy worker was given up for waiting 3 s on it.

## The full run of Tidewater
300 workers on 50 machines of 4 cores, two coordinators, six gateways and four load machines; commit `f0c832c`.

    freshet worker --store s3://.. --name .. --listen .. --threads 1 --memory 2GiB      # six a machine
    freshet bench --gateway .. --rate 2M --duration 15m --subscribers 40k --producers 16 --seed 11 --shard I/4 --record ..
    freshet check --gateway .. --duration 15m --producers 4 --name full --shard I/2 --record ..

It took 1.8 billion events at 1,997,895 a second. All 1,200 views were right, and `freshet check` passed on the history.
**Over the whole run, faults included, freshness was 385 ms at the median, 797 ms at p99 and 2.5 s at worst.**

![Freshness over the full run](../docs/images/full-run.png)

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fault | | join | leave | | kill | slow | | power | | gateway | | leader | | | |
| p99, ms | 546 | 601 | 573 | 575 | 1,106 | 764 | 1,461 | 1,783 | 579 | 628 | 630 | 677 | 587 | 1,864 | 624 |

| fault | vnodes moved | worst second's p50 | its p99 | worst subscriber | in the first run |
| --- | --- | --- | --- | --- | --- |
| a 301st worker joins | 13 | 0.4 s | 0.8 s | 0.8 s | 2.8 s |
| one leaves | 13 | 0.4 s | 0.8 s | 0.8 s | 4.5 s |
| one is killed | 14 | 1.2 s | 1.7 s | 1.8 s | 3.7 s |
| one runs 5x slow (relieved after 5 s) | 13 | 0.7 s | 0.9 s | 1.0 s | 4.4 s |
| a machine loses power | 83 | 1.8 s | 2.4 s | 2.5 s | 5.0 s |
| a gateway is killed; its 6,668 subscribers all resume with deltas | | 0.4 s | 1.2 s | 1.8 s | 7.4 s |
| the leader is killed | | 0.5 s | 1.0 s | 1.2 s | 4.6 s |

- **Calm minutes are within the limit of 2 s, but not our aim of 500 ms.** Up to 220 ms of their p99 is the pacing of 6,667
  subscribers on each gateway.
- **Results stood still four times with no planned fault**, for 1.2 to 2.5 s, which shows in minutes 7, 8 and 14. Nobody was
  given up, and we do not know whether a read or a link hung.
- **The first run was worse**: at `69fd1a9`, with four gateways, p99 was 2.3 s, and two calm minutes were over 2 s. Bursts of 10,000
  writes overflowed the gateways' tunnels ([journal 0140](0140-a-line-instead-of-waves.md)), and frozen workers were
  given up four times. So the gain is partly from more gateways, and perhaps from quieter machines.

It used 26.2 cores for the workers (19.6 in the first run), 3.9 for the gateways and 0.19 for the coordinator. That is 66,000 events
a CPU-second: 300 workers are far more than this load needs, and most of their time goes to barriers and to answering gateways.

The store took 409 writes and 909 reads a second, and 90 GiB. At S3's $0.005 for a thousand writes and $0.0004 for a thousand
reads, the requests would cost $8.67 an hour. `--checkpoint-interval` trades a large part of them against a recovery's time.

## 1,000 workers
Ten on each of 100 machines, with the same input, views and 40,000 subscribers, for three minutes; commit `602ca80`.
All views were right.

![Freshness with 1,000 workers](../docs/images/thousand-workers.png)

- Freshness was 402 ms at the median and **1.1 s at p99**. Through a `kill -9` it was 2.6 s at worst.
- The coordinator used 0.33 of a core and 116 MiB. The workers used 50 cores.
- At 5M events a second, with 4,000 subscribers for 35 s, they kept up and were right, but p99 was 3.1 s. So the highest rate
  that they hold within 2 s lies between 2M and 5M. Unpaced, an earlier commit took 7.2M.
- An earlier run, at `c780875`, had a p99 of 6.1 s from one stall of 7 s ([journal 0006](0006-finding-the-one-who-holds-all-up.md)).

## Scaling
`freshet bench --mix bi --rate max`, for 20 to 40 s, with four workers on each machine of 8 cores. Answers were not checked.

![Peak rate against workers](../docs/images/scaling.png)

| workers | events a second | events a CPU-second | busiest worker over the mean | events a second at `ccd8ce4` |
| --- | --- | --- | --- | --- |
| 1 | 93,000 | 82,000 | | |
| 4 | 205,000 | 54,000 | 1.09 | 293,000 |
| 16 | 733,000 | 59,000 | 1.14 | |
| 64 | 1,512,000 | 49,000 | 1.38 | 1,524,000 |

**64 workers reach 5.2 times the rate of 4, where we wanted 8.** The first column's 7.4 times flatters: that commit, `8cdabde`, did
without huge pages, and its four workers were unusually slow. The 64 are half idle, most likely waiting for a store that takes 430 MiB of
checkpoints a second ([journal 0007](0007-the-window.md)). One more run of 64 did not finish within 70 s: two workers fell
silent and were given up, and with checkpoints far behind, one replay took 15 s.

## Cost, by mix
`freshet bench --spawn --rate max --subscribers 0`, 4 workers, on otherwise idle machines of 8 cores; commit `c780875`; seeds 1
to 3, with mixes alternating. Every Freshet process counts, with durability on. All answers but the BI mix's were checked.
[Benchmarks](../docs/explanation/benchmarks.md) has later figures for the standard mix, NDJSON, the BI mix and memory.

| | events | events a CPU-second | target |
| --- | --- | --- | --- |
| standard, Arrow | 60M | 1.39M, 1.85M, 1.77M | 1M |
| core: 27 views | 60M | 2.35M, 2.25M, 2.30M | standard costs 1.69, 1.22, 1.30 times this; at most 1.5 |
| standard, NDJSON | 30M | 1.12M, 1.39M, 1.43M | 400,000 |
| 10,000 family views, made in 1.2 s | 30M | 1.58M, 1.63M, 1.59M | |
| 30% on one key, 8 workers | 40M | 1.95M, 1.95M, 1.76M | the busiest used 1.05, 1.10, 1.07 times the mean; at most 1.3 |
| BI-style | 20M | **88,000, 104,000, 102,000** | 125,000; and it costs **17 to 23 times** the standard mix, not 8 |

After 60M events the workers held 1.8 to 2.0 GiB of state, in processes of 3.7 to 4.0 GiB at their peak. After 20M events of the
BI mix they held 10 to 13 GiB. An idle worker with 1,200 views took 57 MiB and 0.8% of a core.

## Overload
`scripts/bench-overload`, on an idle machine of 4 cores. Its one worker runs a third of the time, so that ten minutes of input fit on
the disk. It is offered five times its peak for ten minutes, and then half of it for 90 s. In each run every view was right for what
was acknowledged, the rest was abandoned and counted, and the worker stayed within its 8 GiB.

| commit | peak, events a second | kept | p99 under 2 s after | and then |
| --- | --- | --- | --- | --- |
| `602ca80` | 735,000 | 91% | 3 s | **over 2 s again for three seconds**, from the 44th, at 3.5 s at worst |
| `f0c832c`, without huge pages | 394,000 | 106% | 9 s | stayed there |
| `ccd8ce4` | 655,000 | 86% | 6 s | rose again from the 54th second, to 9.7 s |
| `c780875`, by hand | 516,000 | 95% | 30 s | rose again to 5 s, and settled after 43 s |

The slow recovery came from checkpoints whose cost followed the state and not the changes
([journal 0120](0120-checkpoints-by-the-changes.md)). We have not found the cause of the last hump. On a machine with
much other work, a commit between the second and the third kept 77%, and did not stay under 2 s.

## A new view over old data
On one busy machine, with 4 workers, the 1,200 views and 400,000 events a second, we created a view that joins 11M old pings to
their ports and counts distinct trucks. It took 6.7 s and was right. The other views' p99 was 1.07 s in their worst second.

In the run before, it was 3.2 s: the 500 ports were fed last, and met all the pings in one epoch. Keyed tables now go first.
(A run between the two was spoilt by other work on the machine.) A join of two large append-only tables may still be uneven.

## An hour's soak
`scripts/soak`, on an idle machine of 4 cores, at `ccd8ce4`: 45,000 events a second into 460 bounded views, over tables that keep
five minutes, with 29 joins, 20 leaves and 9 kills. All views were right. Every minute's p99 was between 181 and 191 ms, and the
worst freshness of the hour was 366 ms.

| six minutes up to minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| workers' mean, MiB | 781 | 1,337 | 1,527 | 1,452 | 1,615 | 1,500 | 1,376 | 1,517 | 1,664 | 1,428 |
| the gateway's, MiB | 110 | 116 | 120 | 123 | 122 | 121 | 123 | 124 | 126 | 126 |
| the store at the end, MiB | 552 | 585 | 623 | 564 | 603 | 564 | 595 | 608 | 581 | 600 |

The workers' memory is level, but over ten times their 113 MiB of state ([journal 0122](0122-memory.md)). No worker lives
longer than eight minutes here, so the run says little about a slow leak in one. The gateway crept up by 6 MiB after minute 18.

An hour at `bafd6a2`, on a busy machine, was right and level too, but had one stall of 15 s, around which the machine's clock jumped.

## Faults over a large state
`scripts/bench-faults` on a quiet machine of 32 cores: 8 workers at 3.8M events a second, with 5.7 GiB of state; three runs, answers
not checked. The worst freshness was 1.3 to 1.6 s through a kill, and 1.7 to 2.0 s through a pause. An older commit on a busy machine
had 4.4 and 4.95 s, and on the quiet one 1.5 to 1.7 and 2.5 to 3.3 s.
