# 3761: `RESUME` took a running view for stopped

**Found by.** An independent test, with the case `resume_blames_a_running_view`.

**How it showed.** A forked view was stopped at `max_lag`. Its `RESUME` was refused until the fork was merged, because a view that it read was said to be stopped.

**Cause.** The fork had stopped its own copy of that view, and the planner of DDL knows stops only by pool.

**Fix.** A fork's copy of what its views read does not count as a stop of its pool.

**Cost.** None.

**Tests.** `resume_blames_a_running_view_no_more_for_its_copy_in_a_fork`, in `crates/gateway/src/stops.rs`.
