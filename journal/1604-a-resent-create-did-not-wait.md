# 1604: A `CREATE` that was sent again did not wait for its backfill

**How it showed.** The audit's `power_cuts` failed once. A `CREATE MATERIALIZED VIEW IF NOT EXISTS` lost its gateway, was sent again after the restart, and was answered before any worker had caught up.
The catalog then said nothing of what the view covers, since that is recorded at the end of its backfill. The view's rows were right.

**Cause.** Such a statement waits if the view that it finds is not ready at the newest visible epoch. A gateway that has just started has no visible epoch, and took that to mean that there was nothing to wait for.

**Fix.** That gateway goes by the epoch that the pool is said to have computed.

**Test.** `resent_create_waits_for_its_backfill_on_a_new_gateway`, in `crates/gateway/tests/it/changes.rs`.

**Cost.** On a new gateway, the statement can wait for a recovery if its view is newer than the last checkpoint.
