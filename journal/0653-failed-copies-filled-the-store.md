# 0653: Failed copies filled the store

**How it showed.** One `NaN` made a copy fail every 5 s, and the store grew by 259 MiB in a minute (`pg_failing_copy_fills_the_store`).

**Cause.** The collector spares a staged segment for two hours, since its batch may still come.

**Fix.** A staged segment is deleted as soon as its writes are dropped without having been offered. That covers large transactions too. A failed copy rests for as long as it took, if that is more than 5 s.

**Test.** `replication::pg_failing_copy_fills_the_store`.

**Cost.** After a long copy has failed, the correction is noticed later.
