# 1602: A test wrote to a pool that was still busy with its set-up

**How it showed.** `relay_beside_lagging_pool_is_cut` failed once beside other load. With 14 copies on four cores, it failed in 25 of 28 runs, since its first `INSERT` got 429.

**Cause.** The set-up makes 120 MB of rows in the default pool, but waited only for the other pool. The status showed that the default pool's worker had then been busy with that one epoch for 5 s. It is right to refuse batches in that state.

**Fix.** The set-up also waits for the default pool's checkpoint of that epoch. The fault, the workload and the assertions are the same.

**Cost.** None.
