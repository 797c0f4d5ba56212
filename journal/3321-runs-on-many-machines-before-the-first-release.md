# 3321: Runs on many machines before the first release

These were the last runs of each kind before the first release. They were made at different commits, which each section names. [Journal 0401](0401-earlier-runs-on-many-machines.md) has the earlier runs.
[The benchmarks on one machine](../docs/explanation/benchmarks.md) describe the workloads, and [the guide to `freshet bench`](../docs/how-to/bench-and-check.md) defines the figures.

The runs used virtual machines in a shared cloud, with 4 GiB of memory for each core. They were connected by network tunnels that use the machines' own cores. The machines' speeds differ by a factor of two or more,
and now and then one freezes for a second. The store was SeaweedFS 4.48, with fsync on and no replication, with one machine for its metadata and, unless a section says otherwise, eleven for data.
Unless a section says otherwise, settings are the defaults, and each figure is from one run.

## Courier

[`scripts/full-run`](../scripts/full-run) has every step of a run of [Courier](../workloads/courier) on many machines. It starts the store, generates the events, starts the cluster, and runs the load with `freshet check` beside it.
It then injects the faults, and writes a report in which 240 views are checked against DuckDB. Each step is run on all machines at once.

    export STORE_HOSTS=.. COORDINATOR_HOSTS=.. GATEWAY_HOSTS=.. WORKER_HOSTS=.. LOAD_HOSTS=.. ORACLE_HOSTS=.. SCRATCH_DIR=.. RESULTS_DIR=..
    export RUN=one SEED=11 RATE=200000 DURATION_S=600 SUBSCRIBERS=40000 WORKERS_PER_HOST=6 WORKER_MEMORY=4GiB SLOW_FOR_S=30
    scripts/full-run store       # then generate, start, load, the faults, report and stop
    scripts/plot RESULTS_DIR/one/report.json out.png "Title"

### 300 workers for ten minutes

These two runs of commit `debbc74` had 300 one-thread workers on 50 machines of 7 cores, two coordinators, six gateways, 40,000 subscribers, and 21 machines of 3 cores for the store.
**Our target was 2M events a second, with a p99 of at most 2 s in calm minutes and no subscriber more than 3 s behind. We missed all of it**, even at a twentieth of that rate.

We chose 200,000 a second after short runs at 300,000 and 400,000 had shown no slack. It had none either, so the second run has half of that.
In both runs every event was accepted, the 239 views that were compared with DuckDB were right, `freshet check` passed, and no healthy worker was declared dead.

| | 200,000 events a second, seed 11 | 100,000 events a second, seed 12 |
| --- | --- | --- |
| Freshness over the whole run: median, p99 and worst | 2.0 s, 14.4 s, 24.7 s | 1.3 s, 3.6 s, 5.8 s |
| p99 in minutes 1, 6 and 10, which had no fault | 2.3 s, 3.6 s, 20.2 s | 1.8 s, 2.2 s, 2.6 s |
| Worst freshness after a worker joins | 4.6 s | 2.4 s |
| after one leaves | 3.7 s | 2.5 s |
| after one is killed | 7.6 s | 4.3 s |
| after one slows to a fifth of its speed | 5.9 s | 3.8 s |
| after a machine loses power | 13.8 s | 5.8 s |
| after a machine is cut off for 10 s, and comes back | 17.2 s | 4.7 s |
| after a gateway is killed (its 6,664 subscribers all resumed with deltas) | 13.6 s | 3.3 s |
| after the leading coordinator is killed | 8.3 s | 3.0 s |
| Cores that the workers used | 93 | 78 |
| CPU time an event | 490 µs | 810 µs |
| State at the end, and bytes written to the store | 65 GiB, 213 GiB | 37 GiB, 163 GiB |
| The busiest worker's CPU time over the mean (target: 1.5) | 1.84 | 2.00 |
| The fullest worker's state over the mean (target: 1.5) | 1.37 | 1.33 |

![Freshness of Courier on 300 workers at 200,000 events a second](../docs/images/courier-300-workers-200k.png)

![Freshness of Courier on 300 workers at 100,000 events a second](../docs/images/courier-300-workers-100k.png)

- **The workers are under a third busy, and wait for each other.** An epoch has 15 stages, and each waits for the slowest of 300 workers and for the network. Even an epoch of one row takes about 280 ms.
- **Most of the cost does not depend on the events.** Half of the rate saved a sixth of the CPU time, although on other views. Every worker calls many of the operators in every epoch, each for a few rows.
  Four workers that were about as busy, with 2,000 events a second on one faster machine, spent 671 µs on an event.
- **The busiest workers are the hubs**, which relay their machines' records. In the second run, the busiest of the others had 1.55 times the mean, and the next 1.19.
- **The first run was still catching up** when its gateway was killed. Its last peak came when `freshet check` dropped its own views, for which the cluster then stepped back to a checkpoint. A later commit avoids that.

[Journal 0323](0323-the-full-run-of-courier.md) goes through the stalls with their critical paths, and has the four worse runs that came before these.

### From 4 workers to 64

| Run | Result | Target |
| --- | --- | --- |
| 8M events at full speed, with four workers on each machine of 5 cores and four machines for the store (`PACE=max`, commit `debbc74`). 200 views were right in each run. | 4 workers: 52,000 events a second at 75 µs each. 64 workers: 214,000 at 139 µs. That is **4.1 times**. | 10 times |
| 20,000 events a second for 30 s, on 12 cores of one busy machine, which keeps 8 workers half busy. Two runs each, of commit `96510d9` without link-time optimization. The answers were not checked. | 8 workers: 206 and 196 µs an event. 64 workers: 444 and 452 µs. That is **2.2 and 2.3 times**. | at most twice |

The 64 workers at full speed were under half busy, and their slowest epochs waited 0.6 to 0.9 s for the store. An earlier commit reached 341,000 a second on other machines, with a larger store and the events offered at a fixed rate.

### Faults at 80% of the peak

`scripts/bench-recovery` ran with seeds 21 to 23, at commit `debbc74`, with 8 workers on 12 cores of a shared machine. It measures the peak rate and then sends 80% of it for 30 s. 200 views were right in each run.

| | Seed 21 | Seed 22 | Seed 23 |
| --- | --- | --- | --- |
| Peak rate, events a second | 62,000 | 74,000 | 75,000 |
| Worst freshness after a worker is killed | 1.8 s | 1.8 s | 2.0 s |
| Worst freshness after one slows to a fifth of its speed | 2.3 s | 2.7 s | 3.5 s |
| Seconds from then until the p99 stays under 2 s (target: 10) | 3 | 3 | 5 |

After a kill, no second's p99 was over 2 s.

## The full run of Tidewater

This run of commit `debbc74` used the same machines and the same eight faults as Courier's, but lasted seven minutes. It used `scripts/full-run` with these settings:

    export MIX=standard SEED=13 RATE=2000000 DURATION_S=420 SUBSCRIBERS=40000 WORKERS_PER_HOST=6 WORKER_MEMORY=2GiB SLOW_FOR_S=30

The cluster accepted all 840M events. All 1,200 views were right, `freshet check` passed, and no healthy worker was declared dead.
**Over the whole run, including the faults, freshness was 424 ms at the median, 966 ms at p99 and 2.2 s at worst.**

![Freshness of Tidewater on 300 workers](../docs/images/tidewater-300-workers.png)

| Fault | Worst freshness |
| --- | --- |
| A 301st worker joins. | 1.0 s |
| A worker leaves. | 1.0 s |
| A worker is killed. | 1.3 s |
| A worker runs at a fifth of its speed. Its vnodes were moved after 4 s. | 1.6 s |
| A machine loses power. | 2.0 s |
| A machine is cut off for 10 s. | 2.2 s |
| A gateway is killed. Its 6,664 subscribers all resumed with deltas. | 2.0 s |
| The leading coordinator is killed. | 1.2 s |

- **The three minutes without a fault had a p99 of 641, 718 and 732 ms, and so miss our aim of 500 ms.** Up to 220 ms of that comes from pacing the messages to 6,667 subscribers on each gateway.
- **The workers used 33.4 cores, where we wanted 13.** A run of commit `f0c832c` on other machines had used 26.2, with a p99 of 546 to 630 ms in most calm minutes ([journal 0401](0401-earlier-runs-on-many-machines.md)).
  Checkpoints now come twice as often, but we have not measured how much of the difference that explains. 300 workers are far more than this load needs, and an event costs 19 µs where four workers spend 1.
- Three epochs took over a second. Two waited for the recoveries from the loss of power and from the partition. In the third, one worker spent 860 ms in one operator.

The gateways used 4.1 cores and the coordinator 0.25. The store took 584 writes and 1,133 reads a second, and 49 GiB. At S3's prices of $0.005 for a thousand writes and $0.0004 for a thousand reads, those requests would cost $12 an hour.
A longer `--checkpoint-interval` saves a large part of them, at the price of slower recoveries.

## 1,000 workers

This run of commit `602ca80` had ten workers on each of 100 machines, with Tidewater's 2M events a second, views and 40,000 subscribers, for three minutes. All views were right.

![Freshness with 1,000 workers](../docs/images/thousand-workers.png)

- Freshness was 402 ms at the median and **1.1 s at p99**. When a worker was killed, it was 2.6 s at worst.
- The coordinator used 0.33 of a core and 116 MiB. The workers used 50 cores.
- At 5M events a second, with 4,000 subscribers for 35 s, the workers kept up and were right, but the p99 was 3.1 s. So the highest rate that they sustain within 2 s is between 2M and 5M.

## Scaling

These runs used `freshet bench --mix bi --rate max` for 20 to 40 s, with four workers on each machine of 8 cores. The answers were not checked.

![Peak rate against the number of workers](../docs/images/scaling.png)

| Workers | Events a second at `8cdabde` | Events a CPU-second | Busiest worker over the mean | Events a second at `ccd8ce4` |
| --- | --- | --- | --- | --- |
| 1 | 93,000 | 82,000 | | |
| 4 | 205,000 | 54,000 | 1.09 | 293,000 |
| 16 | 733,000 | 59,000 | 1.14 | |
| 64 | 1,512,000 | 49,000 | 1.38 | 1,524,000 |

**64 workers reach 5.2 times the rate of 4, where we wanted 8.** The ratio of 7.4 at `8cdabde` is too flattering, because that commit did not use huge pages, and its four workers were unusually slow.
The 64 workers are idle half of the time, most likely waiting for a store that has to take 430 MiB of checkpoints a second ([journal 0007](0007-the-window.md)).
One more run with 64 workers did not finish within 70 s. Two workers fell silent and were declared dead, and since checkpoints were far behind, one recovery took 15 s.

## Cost of each mix of views

These runs of commit `c780875` used `freshet bench --spawn --rate max --subscribers 0`, with 4 workers on otherwise idle machines of 8 cores, and seeds 1 to 3. The cost includes every Freshet process, with durability on.
All answers were checked, except for the BI mix's. [The benchmarks on one machine](../docs/explanation/benchmarks.md) have later figures for Tidewater, NDJSON, the BI mix and memory.

| Views | Events | Events a CPU-second | Target |
| --- | --- | --- | --- |
| Tidewater's 1,200, as Arrow | 60M | 1.39M, 1.85M, 1.77M | 1M. |
| Only 27 of them (`--mix core`) | 60M | 2.35M, 2.25M, 2.30M | All 1,200 should cost at most 1.5 times this. They cost 1.69, 1.22 and 1.30 times. |
| Tidewater's 1,200, as NDJSON | 30M | 1.12M, 1.39M, 1.43M | 400,000. |
| 10,000 views from Tidewater's families, created in 1.2 s | 30M | 1.58M, 1.63M, 1.59M | |
| Tidewater with 30% of events on one key, on 8 workers | 40M | 1.95M, 1.95M, 1.76M | The busiest worker should use at most 1.3 times the mean. It used 1.05, 1.10 and 1.07 times. |
| The BI mix | 20M | **88,000, 104,000, 102,000** | 125,000, and 8 times Tidewater's cost. It cost **17 to 23 times** as much. |

An idle worker with 1,200 views took 57 MiB and 0.8% of a core.

## Overload

`scripts/bench-overload` ran at commit `602ca80`, on an idle machine of 4 cores. Its single worker runs only a third of the time, so that ten minutes of input fit on the disk. The worker's peak rate was 735,000 events a second.
It was offered five times that for ten minutes, and then half of its peak for 90 s.

Under the overload it kept up 91% of its peak rate, and stayed within its 8 GiB. Every view was right for the events that had been acknowledged, and the producers counted the rest as abandoned.
The p99 was back under 2 s three seconds after the overload ended. **But from the 44th second it was over 2 s again for three seconds**, at 3.5 s at worst, and we have not found the cause.
On a machine with much other work, an earlier commit kept up only 77%, and did not stay under 2 s.

## A backfill under load

On one busy machine, with 4 workers, Tidewater's 1,200 views and 400,000 events a second, we created a view that joins 11M old pings to their ports and counts distinct trucks. Its backfill took 6.7 s, and its result was right.
The other views' p99 was 1.07 s in their worst second. Keyed tables are backfilled first, which spreads the work evenly here. A join of two large append-only tables may still be uneven.

## An hour's soak test

`scripts/soak` ran at commit `ccd8ce4`, on an idle machine of 4 cores. It sent 45,000 events a second into 460 views with bounded state, over tables with a retention of five minutes. Meanwhile 29 workers joined, 20 left and 9 were killed.
All views were right. Every minute's p99 was between 181 and 191 ms, and the worst freshness of the hour was 366 ms.

| The six minutes up to minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The workers' mean memory, MiB | 781 | 1,337 | 1,527 | 1,452 | 1,615 | 1,500 | 1,376 | 1,517 | 1,664 | 1,428 |
| The gateway's, MiB | 110 | 116 | 120 | 123 | 122 | 121 | 123 | 124 | 126 | 126 |
| The store's size at the end, MiB | 552 | 585 | 623 | 564 | 603 | 564 | 595 | 608 | 581 | 600 |

The workers' memory stays level, but is over ten times their 113 MiB of state ([journal 0122](0122-memory.md)). No worker lives longer than eight minutes in this test, so it says little about a slow leak in one.
The gateway's memory grew by 6 MiB after minute 18. Another hour, at commit `bafd6a2` on a busy machine, was right and level too, but had one stall of 15 s, around which the machine's clock jumped.

## Pools

Each node had a machine of its own, and the load was 50,000 events a second over 1,200 views. [Journal 0244](0244-pools-on-separate-machines.md) has every run.

- With the views in two pools, a worker that was killed, frozen or slowed five times left the worst freshness at 228 to 300 ms, in 18 runs. An earlier series on a smaller store was over 500 ms in 4 runs of 22, at worst 589 ms.
- A runaway view, an overload or a dead worker in another pool raised the default pool's p99 by at most 45 ms in 13 runs of 14. In the other, one slow read from the store raised it by 105 ms.

## Faults over a large state

`scripts/bench-faults` ran three times on a quiet machine of 32 cores, with 8 workers, 3.8M events a second and 5.7 GiB of state. The answers were not checked.
The worst freshness was 1.3 to 1.6 s when a worker was killed, and 1.7 to 2.0 s when one was paused. An older commit on a busy machine took 4.4 and 4.95 s.
