# 1507: A live query takes in a large epoch part by part

**How it showed.** On a gateway of 256 MiB, a query that selected 10 MB from an epoch of 40 MB got a snapshot (`big_epoch_restarts_live_query`).
A page of ten rows, and a sum of seven groups, were even ended as too costly by an epoch of 30 MB (`big_epoch_ends_small_query`).

**Cause.** A query copied all that it selected from an epoch, and applied it in one step, which copied it again.

**Fix.** If it selects over 4 MiB, it gets the epoch in parts of 512 KiB, first the removals and then the additions (`delivery/src/live/parts.rs`). The parts' results are netted into one change.
A query that is loaded at an earlier epoch takes such changes back in parts too. Each part's memory is claimed before it is made: with larger parts and no claims, 20 queries took the gateway to 490 MiB, and now they take it to 279.
A query's change in one epoch is net, so it may now have a lean delta, as a view's does.

**Test.** `big_epoch_restarts_live_query` in `crates/freshet/tests/it/large_epochs.rs`.

**Cost.** Such a query passes over the whole epoch twice more, without the arrangement that it shares with others. It may use the gateway's overdraft meanwhile, as a view's delta does.

**What still stands.** The epoch's changes, the queries' rows and the changes of their results must fit together. If they do not, a query starts afresh, and may then be ended for the memory that loading takes (`full_gateway_restarts_live_query`).
A result's change can only be netted once it is whole, and a gateway has no disk to keep it on. [1812](1812-live-queries-take-turns-for-a-large-epoch.md) has since narrowed this to the queries of one subscription.
