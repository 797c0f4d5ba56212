# 0550: A timestamp beside a timestamptz

**How it showed.** Outside UTC, `timestamptz - timestamp`, `age` and `date_bin` were off by the zone's offset. A join on `b - a < '1 day'` was wrong across a change of the clocks (`session_zone_arithmetic`).

**Cause.** These functions took both kinds of timestamp as they were, which is right only in UTC. The planner rewrote the join as `b < a + '1 day'`, and added that day by the session's clock.

**Fix.** Outside UTC a `timestamp` beside a `timestamptz` is first converted in the session's zone. The join's bound is computed in UTC.

**Test.** `session_zone_arithmetic`, in `sql`.

**Cost.** None.

The fuzzer's new mode `sessions` calls functions in other zones, and with parameters. It found that `to_timestamp('09:05', 'HH24:MI')::time` was refused outside UTC, which is fixed too.
