# 3958: The past was refused after a write

**Found by.** The independent test of requests with writes, with `past_is_refused_after_a_write`.

**How it showed.** `DELETE FROM t; INSERT INTO t SELECT * FROM t FOR SYSTEM_TIME AS OF '..'` failed with 55000.

**Cause.** A history lacks the open transaction's writes, and so was refused whatever the time.

**Fix.** The commit is later than the cluster's time at any statement, so constant times up to that are taken. A time from a column may be later, and is still refused.

**Cost.** None.

**Test.** `past_is_refused_after_a_write`.
