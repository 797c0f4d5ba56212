# 4156: The 33rd costly view is still stopped

**Found by.** A comparison of the manual with the promises (W21, C12), and then the case `many_spinners_get_views_stopped`.

**How it shows.** Of 36 views that spin, four are stopped with `cpu_limit_exceeded`.

**Cause.** A team can have 32 forks, since each takes threads and connections on every worker.

**The attempt.** We removed the limit. All 36 views then ran in forks, and another view waited at most 0.7 s. But on the way to 150 spinners, on five busy cores, that other view got no epoch for over a minute. We did not trace why.
That is worse than a stop, which loses no row, so the limit is back.

To leave the view in its team would let one more spinner hold up all results. It can't join a fork that exists, since the two begin from different checkpoints.

**What it needs.** All forks of a worker together must take a bounded share of its threads and its memory. Today each takes its own.
