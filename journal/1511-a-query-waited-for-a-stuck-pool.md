# 1511: A query waited for a stuck pool that its view had left

**How it showed.** A review of [1523](1523-a-query-waited-for-a-pool-that-its-view-had-left.md) let the pool's only worker run, but took its open files away.
A query then waited its full 60 s and failed, though its view had been moved or dropped (`query_waits_for_stuck_pool`).

**Cause.** The statement was bound again only if the pool had no worker. This one had, and never came to the epoch at which it would have said that the view had left.

**Fix.** It is also bound again if, after 2 s, none of the view's former pools has computed that epoch.

**Test.** `query_waits_for_stuck_pool` in `crates/freshet/tests/it/requests.rs`.

**Cost.** A query that has no rows yet starts again if its view leaves a pool that lags by over 2 s.
