# 1813: A `CREATE` that was sent again waited for ever

Case: `promises.resent_create_waits_for_ever`.

**How it showed.** A review of [1604](1604-a-resent-create-did-not-wait.md) suspected it. A view was built after the last checkpoint, its only worker died, and the coordinator and the gateway restarted. `CREATE MATERIALIZED VIEW IF NOT EXISTS` then got no answer.

**Cause.** The statement waited as for a backfill, which has no time limit, though the log already had the whole backfill.

**Fix.** Once the log has it, the statement waits for the workers only as long as a `SELECT` does, and then gets status 503.

The review also suspected that DDL takes a pool which has just been opened for one that is closed, and answers before its view is built. Both are missing from the last status.
We could not make that happen: a statement is refused unless the status lists the pool's workers, so the pool would have to be closed and opened again while the statement is planned.
All the same, a pool now counts as closed only if the log has also ended its build, and a pool of which nothing is known is waited for.

**Tests.** The case, which takes a minute and so is not in `scripts/test`, and `a_pool_that_the_status_lacks_is_not_gone_while_it_builds` in `gateway/src/sql/pools.rs`.

**Cost.** The statement also gets status 503 if the view's pool is over a minute behind the end of the backfill. It can be sent again.
