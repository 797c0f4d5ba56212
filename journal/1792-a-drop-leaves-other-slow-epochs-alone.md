# 1792: A DROP leaves other views' slow epochs alone

Case: `promises.drop_restarts_slow_epoch`.

**How it showed.** An idle view was dropped during an epoch of 6 s, and that epoch was begun again after 5 s ([1565](1565-a-drop-restarts-a-slow-epoch.md)).

**Cause.** The leader knew only each worker's strongest suspect, which may be from an earlier epoch. So it could not rule out that the workers were stuck on what had been dropped.

**Fix.** While no epoch finishes, each heartbeat says what one of the worker's threads is working for at that moment. The leader leaves out what was dropped once the workers have spent a second more on that than on anything else.
Work that a remaining view shares does not count, unless it is that of an exploding join, which may then be narrowed. Suspects count only while no engine is working. The rule of five seconds is gone.

**Test.** `drop_restarts_slow_epoch_only_if_the_time_goes_into_what_was_dropped`, in `coordinator/src/steer/warden.rs`.

**Cost.** `Vitals` has a new field. A `DROP` of the view that a pool has long been stuck on takes effect a second later than it did.
