# 5192: Old against new on 24 cores

## The question
The entries on threads, epochs, kernels and state each timed their own change, mostly without checking answers. What do they give together, with default settings and checked answers?

The old build is `8af3d21d` and the new one `c6a31423`, both without link-time optimization and with 16 codegen units. The machine had 32 idle cores. Every run took all its events, and every sampled view equalled DuckDB's. What subscribers held was not checked.

## Plain Courier at full speed
Each of three rounds had its own seeds, and ran the layouts in this order. The nodes had 24 of the cores, and 16 views were checked in each run.

    workloads/courier/generate --seed 7101 --views-seed 7111 --events 6000000 --out c
    freshet bench --spawn --workload c --rate max --subscribers 0 --workers W --threads T --oracle workloads/oracle --verify-views 16

| Rounds 1, 2 and 3 | Thousand events a second | Times the old | All nodes' µs an event | Bytes written an event | Workers' peak, GiB |
| --- | --- | --- | --- | --- | --- |
| Old, 24 workers of one thread | 106, 112, 123 | | 177, 162, 141 | 745, 693, 550 | 18.9, 17.5, 12.6 |
| Four workers of six | 153, 147, 135 | 1.44, 1.31, 1.10 | 127, 132, 144 | 399, 385, 421 | 9.4, 8.8, 9.4 |
| One worker of 24 | 161, 166, 146 | 1.52, 1.48, 1.19 | 118, 113, 131 | 378, 355, 401 | 7.6, 6.9, 7.3 |
| 24 workers of one | 126, 152, 122 | 1.19, 1.35, 0.99 | 140, 123, 147 | 599, 529, 606 | 15.9, 15.5, 15.5 |

**The aims of twice and 1.5 times the old rate are missed.** [Journal 5200](5200-any-thread-takes-any-task.md) found 1.9 and 2.3 times for the large workers. It sent steps of 80,000 events, where the default here is 10,000, so we infer that small epochs are still costly. By the size of its state, the old build had twins in rounds 1 and 2, which would account for much of the gain there.

## The form that runs for ever
Each column is one run of the new build, with two gateways, 3,200 subscribers and 12 checked views. The nodes could use all 32 cores.

    workloads/courier/generate --forever --seed 7201 --views-seed 7202 --events 96000000 --rate 160000 --out w
    freshet bench --spawn --workload w --rate 160000 --workers 4 --threads 6 --worker-memory 24GiB --gateways 2 --subscribers 3200 --grace 30s --oracle workloads/oracle --verify-views 12

| | Four workers of six at 160,000 a second | 24 workers of one at 80,000, with 4 GiB and seeds 7301 and 7302 |
| --- | --- | --- |
| p99 in each minute, s | 0.65, 1.6, 2.2, 1.7, 2.0, 3.6, 2.6, 3.3, 4.8, **11** | 0.39, 1.4, 1.2, 0.69, 0.61, 0.82, 1.6, 0.67 |
| Median, p99 and worst of the whole run, s | 1.3, 4.8, 17.5 | 0.28, 1.2, 2.3 |
| Cores that the workers used | 18.9 | 15.8 |
| All nodes' µs, and bytes written, for each event | 125; 659 | 219; 1,144 |
| State at the end, and the workers' peak memory, GiB | 22; 52 | 11; 47 |
| Moves, counted by worker; the longest | 1; 5.6 s | 22; 19 s |
| Twins | none | for about two minutes |

**Neither keeps its p99 within 1 s**, and the first was falling behind at the end, when all nodes used 23 cores. Its slowest epochs were mostly computing, so here the cost of an event binds, and no longer the waiting.
An earlier run of `8af3d21d` on 24 workers of one, with other seeds and link-time optimization, took 134,000 of the 160,000, with a p99 of 12 to 88 s. At 80,000 its p99 was 1.3 to 33 s.

## A check that raced
`sink_gaps::stopped_table_drops_shown_alerts` failed once in a whole run, after it had found that the sink lacked nothing. It demands that the screen has shown an epoch before the stop, but left that to a subscriber that starts in the background just as the worker is restarted.
With 48 runs at a time, it failed in 3 of 48 on `6e37a777`, each time with no shown epoch before the gap, and in none of 48 on the new build. It now makes and shows three alerts first, as its neighbours do, and passed 96 of 96 on each build.

## Alerts that a sink did not send
`unsent_events.smaller_pool_cannot_build_sinks_view` failed in one of five whole runs: the webhook never got the alerts 2 and 3. With 28 runs at a time, it failed in 1 of 14 on the new build and in none of 14 on `6e37a777`, which is too few to say whether the fault is new.
The case resumes the sink until it has caught up, so we don't know whether the sink named those epochs. The cause is not found. The case is unchanged, and is now among the README's known issues.
