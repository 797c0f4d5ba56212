# 0788: The way to a worker is timed

**How it showed.** A delay of 0.4 s on the connections to one worker kept results 3 s late, and the worker kept its vnodes (`slow_link_is_never_found`).

**Cause.** Only the worker's own connection to the leader was timed.

**Fix.** While an epoch has waited for a second and no worker is busy, the leader dials every worker's advertised address every 2 s. A worker is slow after three answers in a row that took over 300 ms and 2.6 times the median. It is dialed until it answers promptly again.

**Test.** `slow_link_is_never_found`, in `coordinator/src/steer/slow.rs`.

**Cost.** One connection to each worker every 2 s during such a stall. It takes about 6 s to be sure. A link that is slow only between two workers is not found this way.
