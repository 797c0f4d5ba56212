# 1520: Each pool has a backfill of its own

**How it showed.** A pool stalled during a backfill, and a `CREATE MATERIALIZED VIEW` in the default pool got no answer (`stalled_pool_holds_up_create`).
So it was if the stalled request was a replacement, or a script of several changes. A script that read a dead pool and had lost its gateway blocked other DDL for as long as the pool was down.

**Cause.** The ledger had one backfill, and one number told gateways which views were ready. A gateway also kept its turn to build while it waited. All DDL that creates views waited for any pending swap or script.

**Fix.** The ledger has a backfill for each pool, with steps and a pace of its own, and each sealed epoch lists the pools that are building. Only a replan's backfills end together, so that it can still be cancelled as a whole.
A statement queues up only for a pool that it needs. A change of a retention waits only for the building pools that read the table.

A view in two pools can now be ready in one of them. The other says that it has no changes of the view to give, as the new pool of a move does.

A `CREATE` passes a pending swap if it names nothing that the swap changes, and the swap can still be made after it. It passes a script if the two name no table or view in common.
Other DDL waits for a script that has been taken over for 30 s, and then gets 503.

**Tests.** `stalled_pool_holds_up_create_no_more` and `a_view_that_one_pool_has_built_is_served_while_another_still_builds_it`, in `freshet/tests/it/requests.rs`. The simulator runs and judges a backfill for each pool.

**Cost.** Log entries, the ledger and sealed epochs have changed. A view in several pools has its backfill's steps in the log once for each.
A second replacement, a second script, and an `ALTER` still wait for a replacement or a script that a stalled pool holds up, until its `max_lag` or a `DROP`.
