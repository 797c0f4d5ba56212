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
