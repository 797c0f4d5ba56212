# 3350: A review of portions, bundles and wider placements

We read the changes of 3240, 3241, 3260 and 3340, and the loader's of 3341. We also compared real clusters' views with DuckDB while a client kept writing. **No row was wrong, and no code was changed.**

## What was run

| Cluster | What happened to it | Comparisons of all views |
| --- | --- | ---: |
| Two workers, with a store imported from ee39a249 | kills around backfills and moves, `ALTER`, `DROP`, a retention, backups and restores | 29 |
| Two workers that spill beyond 24 MiB | the same | 28 |
| 33 workers | a join, a fall to ten, new views, a second pool and a restart | 7 |
| 2 workers, then 33, then 4 | views of both widths in one fork | 5 |

The 7 to 43 views had extremes and a top-N of long texts whose first rows kept being deleted, `ntile`, rankings, kernels, and a join with 30% of its rows under one key.
The faults came at random times, so we do not know how many fell between two portions. The last cluster's fork became a team of its own, so no merge was seen.
Its time ran out in a `RESUME` behind 1,500 costly rows. With 70 such rows it finished, and the views were right.

## The changed tests

`scripts/test` still runs every test program, and fails if any does. The check in `has_forks_to_merge` ([3210](3210-a-seed-is-the-same-run-on-the-real-engine.md)) excuses more forks, but only those that are not yet due for a merge. These tests have lost a little:

- `a_seed_replays_exactly` compares the timing of messages, and no longer the counts in the outcome. It covers many more kinds of runs.
- `demo.cjs` takes `recovered` for `join`.
- `a_view_over_a_retention_loses_nothing..` no longer needs its `CREATE` to succeed within a minute.
- `a_view_that_is_costly_in_every_epoch..` counts states, and nobody has shown that it fails if a fork skips no epochs.

## Open questions

- No real cluster has merged a fork with wide placements in this review.
