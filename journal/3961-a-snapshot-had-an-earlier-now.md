# 3961: A snapshot had an earlier epoch's `now()`

**Found by.** An independent test of the core, with `snapshot_has_an_earlier_now`.

**How it showed.** In 2 to 4% of the transactions that began with a write, a view over `now()` differed from its own query.

**Cause.** A first statement that read nothing ran at the newest published epoch. The snapshot was then moved to the newest sealed one, and kept its time.

**Fix.** That epoch is chosen before the statement runs.

**Cost.** None.

**Test.** `snapshot_has_an_earlier_now`.
