# 1523: A query waited for a dead pool that its view had left

Case: `statements.dropped_view_holds_up_script`.

**How it showed.** A script had moved rows and was reading a view of a dead pool when its gateway died. The gateway that took it over waited for that pool too, and other DDL got 503, with the hint to drop the pool's views.
But after the `DROP` the script went on waiting, and held up DDL for another minute. A plain `SELECT` also waited its full 60 s for a view that had been dropped, or moved to a pool that ran.

**Cause.** Only a pool's workers said that a view had left it, and a dead pool has none.

**Fix.** A waiting query looks at the newest catalog twice a second. If a view that it reads has been dropped or moved, and its pools have no worker, the statement is bound again.

**Test.** `a_query_waits_for_a_dead_pool_only_until_its_view_has_left`, in `freshet/tests/it/requests.rs`.

**Cost.** None.

**What held.** Beside a dead pool, with or without backpressure, a script that had lost its gateway was undone within seconds if that lost no value. It had made a table, a column, or a view whose backfill was stuck in that pool.
One that had to be run to its end did so when the pool came back, and ended when `max_lag` stopped the view.
