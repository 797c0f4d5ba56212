# 1508: An engine that was stuck between two jobs stopped all results

**How it showed.** A review stopped each kind of thread of one worker in turn. With the engine's thread stopped while it was idle, results stood still for good, and the status blamed overload (`stuck_engine_is_kept`).

**Cause.** A worker measured its pace from the moment at which that thread took a job up. One that took none up seemed idle and well.

**Fix.** A job that has been left waiting for a whole heartbeat counts as running. The worker is then relieved as a slow one.

**Test.** `stuck_engine_is_kept_no_longer_..` in `worker/src/thread.rs`.

**Cost.** None.
