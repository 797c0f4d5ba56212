# 0586: A dead pool holds up DDL only until its max_lag

**How it showed.** In `dead_pool_holds_build` and `dead_pool_holds_swap`, a pool died during a backfill. Even after `max_lag` had stopped its views, no view could be created in any pool.

**Cause.** The build kept the pace of the dead pool, and the swap waited for that pool before it looked for stops.

**Fix.** A pool without members whose views are all stopped paces no build, and no statement waits for it. A swap looks for stops while it waits.
A pool that paces a build is held to its `max_lag` even if none of its views runs.

**Tests.** `dead_pool_holds_build_only_until_its_max_lag` and `dead_pool_holds_swap_only_until_its_max_lag`.

**Cost.** None.
