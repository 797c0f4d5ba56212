# 3909: `max_lag` spares a sink's view that another pool shows

The case `screens_and_sinks.other_pools_alerts_are_not_sent` found it. A sink's pool was away past `max_lag` while a second pool showed three alerts. Since [3461](3461-a-sink-passed-over-another-pools-epochs.md) the sink named those epochs, but it never sent the alerts.

Only the sink's pool has a backlog, and `max_lag` had stopped the view there. That stop freed nothing, since the log is kept for a pool with a backlog in any case.

A team's rules now list the views that a sink of events follows while a second pool has them, and all views behind those. `max_lag` stops only the others. The pool computes the missed epochs when it is back, and `max_backlog` still bounds the wait. `TeamRules::outlasting` is new in format 4, and the import fills it in.

Such a pool takes longer to catch up. If a fault of its own stops the view in the sink's pool alone, those epochs can't be computed there. The sink then still names them, and waits.

The test is `sink_gaps::other_pools_alerts_are_not_sent`. `other_pools_alerts_hold_sink` now stops the view before the second pool gets it, and asserts the same wait as before. The case had lost an assertion, so that any stall counted as its failure. It has that again.
