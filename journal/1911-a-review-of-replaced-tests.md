# 1911: A review of replaced tests

Somebody who had written neither change read the old and the new tests side by side.

**[1790](1790-a-spinner-is-stopped-within-seconds.md), three assertions in `blame.rs`.** The replacements are justified. The old assertions demanded that a view is not stopped which spins for 40, 50 and 100 s, against P58.
Each old workload is still run with the same rows and costs, and must now be stopped and give its result after `RESUME`. The assertions that a view *is* stopped are kept, and two of them now also hold at a lower cost for each step, which is stricter.
The assertions that a view is *not* stopped are weaker, at 12.5, 35 and 30 s. That is the change of behaviour itself, and 1790 records it as a cost.

**[1900](1900-a-test-raced-with-the-closing-of-a-pool.md), `query_waits_for_stuck_pool`.** The replacement is justified and as strict. It demands the same answer, and that the stuck worker is listed and not down.
It only looks when the query is answered, and no longer after the move too. A query that is freed only by the closing of the pool still fails it. The move must still succeed.
