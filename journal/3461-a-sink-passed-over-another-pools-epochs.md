# 3461: A sink passed over epochs that another pool had shown

The case `screens_and_sinks.other_pools_alerts_are_not_sent` found it. A view was in two pools, and the sink's pool passed `max_lag` while the other showed three alerts. The sink named those epochs, and went on without the alerts.

The view's `RESUME` counted as the word to go on, since no screen shows a stopped view. That is false where a second pool serves it.

The catalog now remembers which of a run's views have ever been in a second pool, and the sink waits before each stop or backfill of those. The present pools would not do, since the second may have lost the view by the time that the sink reaches the gap.

**The alerts are still not sent.** Only the sink's pool has a backlog, and it does not compute the epochs of its stop. The sink also waits if both pools had stopped the view. `Nettings::shown_elsewhere` is new in format 4.

The test is `sink_gaps::other_pools_alerts_hold_sink`.
