# 3402: A query sees every answered statement

## Who found it
The cases `admitted.query_misses_answered_insert`, `records.read_goes_back_after_restart` and `admitted.cut_off_gateway_serves_old_rows`.

## How it showed
After a large `INSERT`, another connection counted 0 rows. After a restart, a count gave 10,500 of 90,000 rows. A gateway without a leader answered with old rows, also to a reader whose right had been revoked.

## Cause
Two timeouts of a second ended in old rows: the wait for the last statement's epoch, and the wait for the leader to vouch for the gateway. One who resumed waited only 50 ms.

## Fix
`gateway/src/sql/epoch.rs` chooses every query's epoch, which is never before the last statement's. A query that has waited 200 ms asks the leader when its own tables were last written, so that a pool which is behind still answers if the statement wrote something else.
`Catalogs::confirmed` waits 10 s for a leader and then fails, for statements, polls and new subscriptions.

## Cost
Availability. Nothing new can be read without a leader, and a view that is far behind a statement's write fails its queries after 60 s.

## Tests
`reads.rs` in `crates/serve/tests` has one for each case.
