# 5581: Old against new on 24 cores, once more

## The question
[Journal 5192](5192-old-against-new-on-24-cores.md) missed its aims, and its long run was falling behind at the end. What have the changes since then given?

The old build is `8af3d21d` and the new one `0dd75954`, both with 16 codegen units, and without link-time or profile-guided optimization. The machine had 32 idle cores, the seeds were new, and the settings were the defaults.
Every run took all its events, and every checked view was right. What Courier's subscribers held was not checked.

## The form that runs for ever
This is one run of the new build, with 12 checked views. The nodes could use all 32 cores. The last column had other seeds and ran at another time, so it is no paired comparison.

    workloads/courier/generate --forever --seed 8201 --views-seed 8202 --events 96000000 --rate 160000 --out w
    freshet bench --spawn --workload w --rate 160000 --workers 4 --threads 6 --worker-memory 24GiB --gateways 2 --subscribers 3200 --grace 30s --oracle workloads/oracle --verify-views 12

| Four workers of six at 160,000 a second | Now | In journal 5192 |
| --- | --- | --- |
| p99 in each minute, s | 0.70, 1.0, 1.1, 1.3, 1.8, **3.4**, 1.9, 2.6, 1.6, **3.5** | 0.65, 1.6, 2.2, 1.7, 2.0, 3.6, 2.6, 3.3, 4.8, 11 |
| The median in each minute, s | 0.24, 0.33, 0.34, 0.46, 0.58, 1.2, 0.69, 0.99, 0.71, 1.0 | |
| Median, p99 and worst of the whole run, s | 0.60, 2.7, 4.9 | 1.3, 4.8, 17.5 |
| Cores that the workers used | 20.9 | 18.9 |
| All nodes' µs an event | **137** | 125 |
| The same in each tenth of the run | 98, 129, 133, 143, 135, 146, 143, 150, 143, 153 | |
| Bytes written an event | 357 | 659 |
| State at the end, and the workers' peak memory, GiB | 21; 54 | 22; 52 |
| Moves | none | 1 |

**The p99 of 1 s is missed from the third minute on.** The tail is about half as long as before, but an event took a tenth more CPU time.
From the sixth minute on, an event costs 143 to 153 µs, which is 23 to 24 cores for all nodes. The workers were 80 to 95% busy in our samples, and the interval between epochs was 420 to 500 ms.
So the cost of an event binds, and leaves almost no slack to catch up after a slow epoch. The state still grew from 17 to 20 GiB in the last four minutes, so ten minutes do not show that this rate can be held.

Among the slow epochs, one worker took 819 ms for stage 6, of which 353 ms were one operator of `unknown_couriers_1`, mostly on one vnode. Another took 450 ms for stage 7, with 184 ms in `adhoc_141`.

## Plain Courier at full speed
Each of three rounds had its own seeds (8302 and 8312, then 8303 and 8313, then 8304 and 8314), and ran the layouts in this order. The nodes and the load shared 24 of the cores, and 16 views were checked in each run.

    workloads/courier/generate --seed 8302 --views-seed 8312 --events 6000000 --out c
    taskset -c 0-23 freshet bench --spawn --workload c --rate max --subscribers 0 --workers W --threads T --oracle workloads/oracle --verify-views 16

| Rounds 1, 2 and 3 | Thousand events a second | Times the old | All nodes' µs an event | Bytes written an event | Workers' peak, GiB | Moves, by worker |
| --- | --- | --- | --- | --- | --- | --- |
| Old, 24 workers of one thread | 115, 117, 135 | | 149, 150, 121 | 678, 594, 558 | 17.9, 14.4, 14.2 | 15, 28, 27 |
| Four workers of six | 172, 159, 173 | 1.49, 1.36, 1.28 | 117, 127, 116 | 217, 226, 215 | 9.9, 9.8, 10.4 | 0, 0, 0 |
| One worker of 24 | 191, 177, 188 | 1.65, 1.51, 1.40 | 96, 105, 99 | 342, 349, 367 | 6.3, 6.3, 6.8 | 0, 0, 0 |
| 24 workers of one | 184, 171, 188 | 1.60, 1.46, 1.39 | 103, 107, 101 | 225, 260, 229 | 16.4, 17.8, 16.9 | 23, 24, 23 |

**No layout reaches twice the old rate, and none reaches 1.5 times in every round.** By the size of its state, the old build had twins in round 1, which flatters that round.
Four workers of six are now the slowest and costliest of the new layouts. We did not find out why.
The steps here have 10,000 events. With steps of 50,000, half as many events and link-time optimization, four workers of six took about 60 µs ([5580](5580-a-trained-release-on-idle-cores.md)), so we still infer that small epochs are costly.

## Tidewater
All 1,200 views, and 310 that subscribers held, were checked in each run. The seeds were 8405 to 8407.

    freshet bench --spawn --workers 4 --rate max --events 40M --seed 8405

| Rounds 1, 2 and 3 | Million events a second | µs an event | Bytes written an event | Workers' peak, GiB |
| --- | --- | --- | --- | --- |
| Old | 6.14, 6.10, 5.82 | 0.85, 0.84, 0.84 | 30, 30, 30 | 2.7, 2.7, 2.8 |
| New | 6.58, 6.81, 6.44 | 0.87, 0.85, 0.86 | 19, 23, 20 | **4.2, 4.2, 4.1** |

The rate is 7 to 12% higher, for 1 to 2% more CPU time. **The workers' peak memory is half as large again**, and we did not look for the cause.

## Not measured
There was no time for 24 workers of one thread on `--forever`, or for `engine_cost` in its steady state.
