# 1104: Long lists of keys passed the limits of a statement

**How it showed.** `ORDER BY x, x, ..` with 1,590 keys over 4 MB of text took a gateway of 256 MiB past 1,200 MiB. Under a limit of 1 s, 10,000 different keys took 11 s, and `SELECT DISTINCT x, x, ..` gave no answer in 12 s.

**Cause.** The keys share one column until they are encoded, in a single allocation that no supervisor saw in time. Two searches of the planner had no interruption point.

**Fix.** An encoding of over 64 MiB is announced first, and both searches can be interrupted. So can an aggregate with such an `ORDER BY`, once it has written that much.

**Tests.** `repeated_keys_fill_memory` in `rows`, and `many_sort_keys_outlive_limit` and `many_equal_columns_outlive_limit` in `sql`.

**Cost.** A view that encodes over 64 MiB at once is charged for it before, where it used to be charged after.
