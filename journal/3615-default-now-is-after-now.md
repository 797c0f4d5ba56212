# 3615: A statement had two values of `now()`

**Found by.** The review of applications, with the case `default_now_is_after_now`.

**How it showed.** `CHECK (updated_at >= created_at)` refused every row that had `now()` for the one and a default for the other.

**Cause.** Defaults read the gateway's clock, and the statement's own `now()` an epoch's time.

**Fix.** A write to a table with such a default gets one constant for both: the snapshot's time, or else that of the newest epoch. The session then follows that epoch, so no later query has an earlier `now()`. The gateway's clock would not do, since it is ahead of every epoch.

**Cost.** The constant may be up to an epoch older than before. If no epoch has been sealed for 2 s, it is 2 s behind the clock, so that a stall backdates no row by more.

**Tests.** `default_now_is_after_now`, alone and at both levels.

That constant lost rows, and 3622 replaced it with the clock.
