# 0256: An hour of Courier on disk stays right and level, but not fresh

**Question.** Does Courier run paced for an hour, until its state is ten times the memory, with level memory and every minute's p99 under 2 s?

**Answer.** No. The memory stayed level and the answers were right, but the p99 passed 2 s in the ninth minute, and the state reached only 5.7 times the memory.

## The run
Three workers of 160 MiB had four cores of a shared machine, whose load average was between 20 and 110. They read past the page cache, from a disk that others used too.
The build was from a few minutes before bd6c69b, so it lacks 589a952's joined reads. There were 200 subscribers.

    workloads/courier/generate --seed 2 --events 5400000 --rate 30000 --out /tmp/courier
    scripts/bench-spilling /var/tmp/run 160MiB --workers 3 --workload /tmp/courier --rate 1500 --subscribers 200 --oracle workloads/oracle --verify-views 100

The events were generated for 30,000 a second and sent at 1,500. So edits and ticks of the clock came twenty times less often than in a real paced run, which makes this one easier.

| Minute | `state_bytes` | Resident size of the processes | p99 |
| ---: | ---: | ---: | ---: |
| 5 | 588 MiB | 323 to 333 MiB | 1.0 s |
| 10 | 814 MiB | 321 to 334 MiB | 4.5 s |
| 20 | 1,222 MiB | 317 to 339 MiB | 21 s |
| 30 | 1,612 MiB | 307 to 338 MiB | 37 s |
| 40 | 1,916 MiB | 317 to 326 MiB | 123 s |
| 50 | 2,319 MiB | 316 to 324 MiB | 90 s |
| 60 | 2,756 MiB | 328 to 339 MiB | 107 s |

No worker restarted and no view was stopped. All events were in after 3,693 s, and 100 views agreed with DuckDB. The largest process peaked at 370 MiB.
An event cost 1.1 ms of CPU time. The step between minutes 33 and 35 is our own doing: another benchmark used the same disk then.

## Why
The workers were over 90% busy from the ninth minute on, and only just kept the pace. In the twelfth minute one of them read 70 MB a second and waited for the disk about 2,000 times a second.
The groups that every epoch touches did not fit in what [is left for the cache](0253-misses-without-the-page-cache.md), so each epoch read them again.

## What else we tried
We could not find a size that both reaches ten times and keeps up on four cores. Each of these was overloaded within four minutes, and we ended it. All but the last were made before the heap's limit could grow.

| Workers | Events a second |
| --- | ---: |
| 3 of 128 MiB, with edits at their real pace | 2,500 |
| 2 of 288 MiB with two threads each, with edits at their real pace | 4,000 |
| 3 of 144 MiB | 2,500 |
| 3 of 80 MiB | 1,500 |
