# 0248: Changes through crashes, an upgrade and backups, measured

All runs had Tidewater's 1,200 views and 100 subscribers, on four cores of one machine that was busy with other work. In each, all 1,200 views were right at the end.

## Each change, with a node killed in its middle

`scripts/bench-changes` sends 15 statements in each of four rounds, at 20,000 events a second. The kill comes up to 20 ms after the gateway has stored the new catalog, or up to 400 ms if the
statement builds views, and always before the answer. No subscription ended, and all 11,062 messages of `freshet check` were right. "Bystander" is the greatest age that an unrelated view's epoch reached.

| killed | columns, names, retention: took | a move | `CREATE OR REPLACE` | `TRUNCATE` | bystander |
| --- | --- | --- | --- | --- | --- |
| nobody | 0.09-0.17 s | 2.2-2.3 s | 1.1-1.6 s | 0.4 s | 0.22 s |
| the request's gateway | 0.12-0.24 s | 2.2-2.4 s | 3.9-4.2 s | 2.2 s | 1.45 s |
| the leader | 0.11-0.48 s | 2.7-2.8 s | 1.6-1.9 s | 0.6 s | 0.36 s |
| a worker | 0.11-0.19 s | 3.2-3.8 s | 2.3-2.8 s | 0.7 s | 0.60 s |

The benchmark's own worst freshness was 1,194 ms. Both that and the 1.45 s came when a gateway was killed.

An earlier run showed a move that took only 1.07 s after its gateway's death. The statement had been sent again, had found nothing to change, and was answered while the old pool
still served the view. It now waits for the move. The audit's `replaced_in_pools` then showed that a replacement got a 400 while a pool of its view was down. It now gets a 503.

## An upgrade between two builds

`scripts/build-next-version` makes a build with a new format, a new field in a worker's greeting, in the ledger and in the catalog, and another plan for lookups. `scripts/bench-upgrade` replaces half of 2 coordinators,
2 gateways and 8 workers, creates a view with the new planner, rolls back, replaces all and raises the format. That is 24 restarts in 45 s, at 50,000 events a second.

| two runs | p50 | p99 | max | resumed with deltas | with a snapshot |
| --- | --- | --- | --- | --- | --- |
| freshness in ms | 144, 143 | 332, 351 | 1,164, 1,183 | 150, 150 | 0, 0 |

Our first next version only changed two of the planner's thresholds, and `EXPLAIN` showed that it planned the view exactly as the old build did. Its two runs (at worst 1,175 and 1,163 ms) tested no
difference of plans. The figures above are of a build whose plan is a star join where the old one aggregates first.

## Backups while the collector deletes

Backups of 70 to 300 MiB took under a second from a directory, so 32 of them in a row never met the collector. `scripts/bench-backup` therefore freezes each new backup for 25 s, once it has chosen its epoch. It restores the
backup beside the running original, and compares seven views with what a subscriber of the original held at that epoch. The load was 50,000 events a second, with two cores for each store.

| store | restores that held exactly their epoch | backups that lost an object to the collector, and moved on | a restore took | the original's p99 |
| --- | --- | --- | --- | --- |
| a directory | 3 of 3 | 1 | 0.5 s for 55 MiB, 2.2 s for 416 MiB | 327 ms |
| S3 (SeaweedFS) | 3 of 3 | 1 | 1.8 s for 55 MiB, 11.1 s for 532 MiB | 355 ms |
