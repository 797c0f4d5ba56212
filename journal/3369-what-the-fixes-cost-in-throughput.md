# 3369: What the first fixes cost in throughput

f4be3051 and 1b8bd707 ran alternately, three times each, on 32 idle cores of an AMD EPYC. Both were built without link-time optimization, and all answers that were checked were right.

    workloads/courier/generate --seed 6101 --views-seed 6102 --events 1000000 --out a
    bench="freshet bench --spawn --workers 4 --rate max"
    $bench --events 40M --seed 6103
    $bench --workload a --oracle workloads/oracle --verify-views 20 --step 50000

| CPU µs an event | f4be3051 | 1b8bd707 |
| --- | --- | --- |
| Tidewater | 1.31, 1.02, 0.98 | 1.00, 1.07, 0.93 |
| Courier | 32.6, 35.9, 28.9 | 34.3, 31.9, 31.0 |

The differences are within the spread of the runs. Small reads and writes, sinks and sources were not timed, and several fixes add work there. Their pages say what.

## After the changes to the collector, forks and transactions

f4be3051 and 003d982f ran in the same way, with the seeds 7101 to 7103. Only the totals of both workloads were kept, which include making and checking the rows. All answers that were checked were right.

| | f4be3051 | 003d982f |
| --- | --- | --- |
| Seconds | 30.4, 26.7, 26.8 | 26.8, 28.4, 27.2 |
| CPU-seconds | 135, 110, 108 | 111, 120, 115 |

These differences are within the spread too. The store was a directory, so the cost of an object for each table in a bucket is not known.
