# 1886: Slow UPDATEs starved each other

Case: `security.slow_updates_starve_each_other`.

**How it showed.** Three limited tokens each sent an `UPDATE` of one row that took about 5 s, and met one conflict. In one run none had an answer after 40 s, and in another one failed with `serialization_failure` after a minute, although nobody wrote the row again. [1883](1883-a-slow-update-held-up-producers.md) had caused this.

**Cause.** Each lock expired after 3 s and passed to the next statement. So whenever one was done, another held the lock, and the coordinator turned its rows away as a conflict.

**Fix.** A limited token's statement asks for no lock if its last attempt took longer than a lock lasts. It just runs again, and the first to finish wins. The check for conflicts keeps the outcome right, as before.

**Test.** The case's name, in the gateway's `writes.rs`. It measures the machine to make its statements long enough to show the bug.
That is a weak guard, since a statement can slip through between two locks. In its one run without the fix, on a loaded machine, the test took 60 s in place of 24 s, and still passed. The case stood without the fix, and is gone with it.
So the rule itself now has a test of the same name in `gateway/src/sql/write.rs`, which needs no clock.

**Cost.** A statement that was slow only once has one more attempt without a lock.

## What else an independent review tried

| Fix | What was tried | Result |
| --- | --- | --- |
| 1883 | Two administrators added to a counter while two limited tokens' `UPDATE`s of it outlasted their locks. | The counter was the sum of the answered updates. The coordinator checks for conflicts whether or not a lock is still held. |
| 1881 | 500 random queries under a policy that is more than comparisons, on a table and a view, with keys, indexes, pages and aggregates | Each `SELECT` and each live query's snapshot equalled an administrator's query with the policy written out. |
| 1756 | 39 Parquet files from pyarrow, with `INT96` or nanoseconds, NULLs, zones, dictionaries, lists, structs and maps | All were loaded, with the right values. |
| 1880, 1882, 1755, 1757 to 1759, 1870, 1871 | The changes were only read. | Nothing was found. The query of 1871 leaves partitioned tables out, and a partition can't be inherited from. |
