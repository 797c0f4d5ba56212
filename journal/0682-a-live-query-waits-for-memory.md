# 0682: A live query waits for memory that others hold

**How it showed.** While another view's large epochs filled a gateway's budget, live queries of a few rows were ended with `query_too_costly`
(`small_live_query_is_ended`, `big_epoch_ends_bystanders`).

**Cause.** Any claim that failed ended its query, whoever held the memory.

**Fix.** `QueryMemory` counts what the live queries want together. They have 8 MiB whatever else the budget holds, and beyond that they wait. A query
is ended only if it passes half of the budget, or if the live queries together do so, no room comes for 3 s, and it is one of the large ones.

**Test.** `small_live_query_is_ended`, in `delivery/tests/it/streams.rs`.

**Cost.** The budget for delivery may be overdrawn by 8 MiB more.
