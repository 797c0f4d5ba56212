# 1041: A query that reads nothing needs no pool

**How it showed.** With the default pool down, `SELECT 1` hung on a connection that had read a view of another pool (`constant_waits_for_default_pool`).

**Cause.** Such a query takes its epoch from the default pool, and waited for that pool to reach the newest epoch that its connection had seen.

**Fix.** While the default pool has no worker, the query takes that epoch as soon as it is sealed. Otherwise it still waits, so `SELECT 1` with a `min_epoch` remains a way to wait for the workers.

**Test.** `constant_waits_for_default_pool`, in the gateway's tests.

**Cost.** None.
