# 5090: Another pool revived a view that the sink's pool had stopped

This mends a hole in [5080](5080-a-fork-replays-what-a-sink-is-owed.md).

**The problem.** A fork that has stopped a view is merged, and the merge copies the view from any pool that still runs it. 5080 saw that as an endless cycle, and so did not count such a build as going on. The sink's pool could therefore stop the view during one. If the build then succeeded, screens had alerts for which no replay was kept.
A probe met it by chance, when a view kept killing the workers of the sink's pool. `other_pool_revives_stopped_view` shows it: a screen had the alerts 50, 1 and 2, and the webhook only 2.

| Option | Verdict |
| --- | --- |
| Count every build as going on. | Alone, it makes two small pools wait for each other for ever, as 5080 found. |
| Stop the view in all pools once the sink's has. | Screens could show epochs before that catalog arrives. |
| **Count every build, and merge no fork whose stopped view another pool runs for a sink of events.** | The cycle is gone for those views, so the exception is too. |

**Cost.** The second pool no longer gets such a view back by itself, and the fork's other views stay in it until `RESUME CASCADE`. The sink's pool serves the view meanwhile. Other views are copied as before, which the third release did too.

**What held.** While a replay waited, we changed the leader, restarted all nodes, truncated the table, added and dropped columns, replaced the view, took its second pool away and lowered `max_lag` to a second. We also tried a sink with three views, and a pool that died during a backfill, which held the other pool's screens for 9.5 s. Every alert was sent.
