# 0591: A pool without backpressure does not stop a table's producers

**How it showed.** In `idle_pool_stops_producers`, a small worker in a pool without views could not apply a batch. The table then refused all writes, although only `default` may hold producers back.

**Cause.** The log held only the batches from before a stop, so a table that any pool had stopped could take no more.

**Fix.** The log also holds the later batches for a pool without backpressure. After `RESUME` it feeds them in order, and then lets new ones pass in their own epochs, so the table catches up under load.
A pool without views starts again from the default pool's checkpoint. That is not done to a pool with views, since all of them would be stopped.

**Test.** `idle_pool_stops_producers_no_more_and_catches_up_while_they_write`. The simulator's fragile table takes these paths under faults.

**Cost.** The ledger's format changes. It holds up to 100,000 slices for each such table, about 10 MB, and beyond that the table refuses batches as before.
