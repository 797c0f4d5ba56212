# 5580: A trained release on idle cores

## The question
[Journal 5462](5462-releases-are-trained.md) timed profile-guided optimization (PGO) on a busy machine, without link-time optimization or checked answers. Does it still gain in the profile `shipped`?

**These figures are of another script than `scripts/build-trained`, which they do not test.** That other script, in commit `d231dc09`, was written at the same time and is not merged. It ran from end to end within `scripts/release`, in 16 minutes on 32 cores.

It trains on Courier's `--forever` form, Tidewater and the BI mix, with seeds of its own, in 45 s. It lets `freshet bench --spawn` kill the nodes, and keeps their counters in mapped files.
That failed in 5462 with "truncated profile data", and the guess there was right: it works with `-Cllvm-args=-disable-vp`, which turns off the profiles of values. `scripts/build-trained` keeps those, and we did not measure what they add.

## The gain
`676c82f7` with the profile `shipped` ran in turn with the trained binary of the same source, on 32 idle cores. Six views of Courier and 20 of TPC-DS were checked in each run, and were right.

    workloads/courier/generate --seed 8101 --views-seed 8111 --events 3000000 --out c    # then 8102 and 8112, and so on
    workloads/tpcds/generate --seed 8120 --out t
    bench="freshet bench --spawn --rate max --subscribers 0 --oracle workloads/oracle"
    $bench --workload c --workers 4 --threads 6 --step 50000 --verify-views 6
    $bench --workload t --workers 2 --threads 2 --step 20000 --verify-views 20

| Rounds 1, 2 and 3 | µs an event without | With PGO | Change | Thousand events a second without | With PGO |
| --- | --- | --- | --- | --- | --- |
| Plain Courier | 61.0, 59.9, 61.1 | 52.2, 56.4, 52.8 | −14%, −6%, −13% | 356, 385, 379 | 434, 407, 427 |
| TPC-DS, which is not in the training | 19.2, 18.3, 19.4 | 17.2, 17.6, 17.2 | −11%, −4%, −12% | 262, 272, 266 | 296, 286, 291 |

The runs last only 3 to 8 s. The steady state of `--forever` was not timed with PGO, and neither was anything that the training leaves cold, such as recovery, sinks and the PostgreSQL protocol.
